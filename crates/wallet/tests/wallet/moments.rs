//! An answer rests on a look that began after its question, and adds up what was there at one moment.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Inbox, spare_inbox};
use thistle_crypto::hash;
use thistle_money::{Amount, WalletKeys};
use thistle_protocol::Request;
use thistle_wallet::{Balance, Kind, Waiting};
use thistle_world::Verdict;

use crate::completeness::look;
use crate::freshness::drop_requests;
use crate::hostile::{Loose, loosen, pay};
use crate::restoring::watch_only;
use crate::town::{Holder, ROUND_TRIP, Town, named, plain, request, seed, seeds, settled, silence};

const SECOND: Duration = Duration::from_secs(1);

fn total(balance: Balance) -> u64 {
    balance.spendable.0 + balance.pending.0 + balance.frozen.0
}

/// One copy pays 100 and is paid 100 in turn, so the wallet has 900 or 1,000 at every moment. Each kind of
/// request of the copy that is asked is slow in its own measure.
#[test]
fn a_complete_balance_has_all_that_was_final_and_no_more_than_the_wallet_ever_had() {
    for world_seed in seeds("THISTLE_MOMENT_SEEDS", 0..8) {
        let mut town = Town::new(world_seed, 7, &[(1, 1000), (2, 1_000_000)]);
        let (near, bank) = (town.create(1), town.create(2));
        let far = if world_seed % 2 == 0 { town.restore(1) } else { watch_only(&mut town, 1) };
        town.sync(&far);
        [&near, &bank, &far].into_iter().for_each(|it| town.go_online(it));
        let id = far.id;
        town.world.filter(move |it| {
            let kind = match request(it).filter(|_| it.from == id) {
                Some(Request::Peek(_)) => 0,
                Some(Request::List { .. }) => 1,
                Some(Request::Check(_)) => 2,
                _ => return Verdict::Pass,
            };
            let delay_ms = 3 * u64::from(hash("delays", &world_seed).0[kind]);
            Verdict::Delay(Duration::from_millis(delay_ms))
        });
        // How many payments out have begun, and how many in have ended.
        let counts = Rc::new(RefCell::new((0, 0)));
        let (tally, payers) = (Rc::clone(&counts), (near.wallet.clone(), bank.wallet.clone()));
        let (out, back) = (plain(&bank, 100), plain(&near, 100));
        let _trade = town.world.spawn(near.id, async move {
            loop {
                tally.borrow_mut().0 += 1;
                payers.0.send(out.clone()).await.unwrap();
                payers.1.send(back.clone()).await.unwrap();
                tally.borrow_mut().1 += 1;
            }
        });
        let mut completed = 0;
        for _ in 0..20 {
            let came = counts.borrow().1;
            let balance = look(&mut town, &far);
            if balance.complete {
                let (shown, went) = (total(balance), counts.borrow().0);
                assert!(shown <= 1000, "seed {world_seed}: it never had {balance:?}");
                assert!(shown + 100 * went >= 1000 + 100 * came, "seed {world_seed}: {balance:?}");
                completed += 1;
            }
        }
        assert!(completed >= 10, "seed {world_seed}: only {completed} were complete");
    }
}

#[test]
fn a_payment_that_the_log_may_yet_refuse_is_still_in_the_balance() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    town.world.run_for(5 * SECOND);
    drop_requests(&mut town, &payer, |it| matches!(it, Request::Accept { .. }));
    let _order = town.start(&payer, plain(&shop, 100));
    town.world.run_for(SECOND / 2);
    let whole = Balance { pending: Amount(1000), ..settled(0) };
    assert_eq!(look(&mut town, &payer), whole, "it is taken off");
    assert_eq!(payer.wallet.funds(), Amount(900));
}

#[test]
fn a_payment_that_a_synced_backup_lacks_never_comes_back() {
    let mut town = Town::new(1, 7, &[(1, 100)]);
    let (first, shop) = (town.create(1), town.create(2));
    let laptop = town.restore(first.name);
    town.world.run_for(SECOND);
    laptop.wallet.flush().unwrap();
    let backup = town.open(1, laptop.disk.snapshot());
    let (lone, from) = (town.world.nodes()[0], laptop.id);
    town.world.filter(move |it| match request(it) {
        Some(Request::Accept { .. }) if it.from == from && it.to != lone => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let _lost = town.start(&laptop, plain(&shop, 5));
    town.world.run_for(SECOND);
    town.crash(&laptop);

    town.world.partition(&[backup.id], &[lone]);
    town.sync(&backup);
    assert_eq!(backup.balance(), settled(100));
    let command = town.run_again(&backup);
    town.world.partition(&[command.id], &town.world.nodes()[5..]);
    town.send(&command, plain(&shop, 5)).unwrap();
    town.sync(&command);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(5), "it came back");
}

#[test]
fn an_earlier_orders_check_does_not_serve_a_later_one() {
    let mut town = Town::new(1, 7, &[(1, 100), (1, 100)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    let ids = [(); 2].map(|()| payer.wallet.new_id().unwrap());
    town.world.run_for(5 * SECOND);
    let order = |town: &mut Town, id: &str, units| {
        payer.wallet.check_before_paying(id.into());
        town.start(&payer, named(id, &shop, units))
    };
    let _earlier = order(&mut town, &ids[0], 1);
    town.world.run_for(ROUND_TRIP * 3 / 4);
    let outage = drop_requests(&mut town, &payer, |_| true);
    let _later = order(&mut town, &ids[1], 30);
    town.world.run_for(5 * SECOND);
    let later = payer.wallet.orders().unwrap().into_iter().find(|it| it.id == ids[1]).unwrap();
    assert_eq!(later.waiting, Waiting::Network, "it had been proposed");
    let wallet = payer.wallet.clone();
    let cancel = town.world.spawn(payer.id, async move { wallet.cancel(later.id).await });
    town.world.run_for(SECOND);
    town.world.lift(outage);
    assert_eq!(town.world.finish(cancel), Ok(false));
    town.sync(&payer);
    town.drain(&shop, 1);
}

#[test]
fn a_server_that_has_seen_no_stall_is_told_of_a_note_in_its_spare() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.serve(&shop);
    town.world.run_for(5 * SECOND);
    pay_into_the_spare(&mut town, &payer, &shop);
    town.world.run_for(SECOND);
    assert_eq!(shop.balance(), settled(100), "it is not credited");
}

pub fn pay_into_the_spare(town: &mut Town, payer: &Holder, shop: &Holder) {
    let (spend, note) = loosen(town, payer, 100).promise(town, shop, 0);
    assert!(pay(town, spend));
    let (client, first) = (town.world.client(payer.id), Inbox::of(&shop.wallet.address()));
    let spare = Inbox { key: spare_inbox(&first.key).1, ..first };
    town.world.block_on(payer.id, async move { client.post(spare, &note).await }).unwrap();
}

/// Alice has coins of 900 and 100, and other software has spent the first.
fn spend_a_coin_by_hand() -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 900), (1, 100)]);
    let alice = town.create(1);
    spend_the_first_coin(&mut town);
    (town, alice)
}

pub fn spend_the_first_coin(town: &mut Town) {
    let shop = town.create(2);
    let keys = WalletKeys::from_seed(&seed(1).0);
    let (input, origin) = town.world.genesis().output(0).unwrap();
    let coin = keys.view().own_coin(input, origin).unwrap();
    let (spend, _) = Loose { secret: keys.secret(&coin), coin }.promise(town, &shop, 0);
    assert!(pay(town, spend));
}

#[test]
fn no_sync_counts_a_coin_that_other_software_has_spent() {
    let copies: [fn(&mut Town, &Holder) -> Holder; 3] = [
        |town, it| town.open(1, it.disk.snapshot()),
        |town, _| town.seed_only(1),
        |town, _| watch_only(town, 1),
    ];
    for copy in copies {
        let (mut town, alice) = spend_a_coin_by_hand();
        let copy = copy(&mut town, &alice);
        for synced in [&copy, &alice, &copy] {
            town.sync(synced);
            assert_eq!(synced.balance(), settled(100), "a spent coin counts");
            assert_eq!(synced.history().iter().filter(|it| it.kind == Kind::Lost).count(), 1);
        }
    }
}

#[test]
fn nor_does_a_look_at_the_balance() {
    for is_watch_only in [false, true] {
        let mut town = Town::new(1, 7, &[(1, 900), (1, 100)]);
        let mut alice = town.create(1);
        if is_watch_only {
            alice = watch_only(&mut town, 1);
            town.sync(&alice);
        }
        spend_the_first_coin(&mut town);
        assert!(!look(&mut town, &alice).complete, "a spent coin counts");
        town.go_online(&alice);
        assert_eq!(look(&mut town, &alice), settled(100), "a spent coin counts");
    }
}

/// At 128 for each round trip, they take longer than a served balance waits for a silent network.
#[test]
fn a_shop_with_thousands_of_coins_has_a_complete_balance() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), watch_only(&mut town, 2));
    crate::freshness::shower(&mut town, &payer, &shop, 5000, 1);
    town.sync(&shop);
    assert_eq!(town.ask(&shop, async |it| it.checked_balance(SECOND * 2).await), settled(5000));
    crate::crowds::serve_and_look(&mut town, &shop);
}

#[test]
#[should_panic(expected = "it is not complete")] // Known bug: undecided-junk-never-sleeps
fn so_has_one_with_very_many_that_is_far_away() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), watch_only(&mut town, 2));
    crate::freshness::shower(&mut town, &payer, &shop, 8000, 1);
    town.sync(&shop);
    town.move_away(&shop, 3);
    crate::crowds::serve_and_look(&mut town, &shop);
}

#[test]
fn a_silent_coin_leaves_a_served_balance_incomplete_and_its_receipts_complete() {
    let mut town = Town::new(1, 7, &[(1, 900)]);
    let alice = town.create(1);
    town.go_online(&alice);
    let quiet = silence(&mut town, &alice, vec![alice.wallet.coins().unwrap()[0].key.address()]);
    for _ in 0..8 {
        let start = town.world.now();
        assert!(!look(&mut town, &alice).complete, "it may be spent");
        assert!(town.world.now() - start < SECOND * 6, "silence has prolonged the wait");
        assert!(crate::completeness::has_all_receipts(&mut town, &alice));
    }
    town.world.lift(quiet);
    assert_eq!(look(&mut town, &alice), settled(900));
}

#[test]
fn no_sync_is_complete_while_a_coins_group_is_silent() {
    let mut town = Town::new(1, 7, &[(1, 900)]);
    let alice = town.create(1);
    let quiet = silence(&mut town, &alice, vec![alice.wallet.coins().unwrap()[0].key.address()]);
    let unfinished = town.try_sync(&alice).unwrap().unfinished;
    assert_eq!((unfinished, alice.balance().complete), (1, false), "it may be spent");
    town.world.lift(quiet);
    town.drain(&alice, 900);
}
