//! A balance is right, or says that it is not up to date.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::{Amount, WalletKeys};
use thistle_protocol::Request;
use thistle_store::MemoryStore;
use thistle_wallet::{Balance, Config, Payment, Wallet, treasury_delivery};
use thistle_world::{Filter, PATIENCE, Plan, Verdict, World};

use crate::town::{Holder, ROUND_TRIP, Town, named, plain, recipient, request, seed, settled};

const LOOK: Duration = Duration::from_secs(2);

fn checked(town: &mut Town, holder: &Holder) -> Balance {
    let wallet = holder.wallet.clone();
    town.world.block_on(holder.id, async move { wallet.checked_balance(LOOK).await })
}

/// Pays the holder `count` coins of `units`.
pub fn shower(town: &mut Town, payer: &Holder, to: &Holder, count: usize, units: u64) {
    for batch in vec![recipient(to.wallet.address(), units, ""); count].chunks(1000) {
        town.send(payer, Payment { id: None, recipients: batch.to_vec() }).unwrap();
    }
}

pub fn drop_requests(
    town: &mut Town,
    from: &Holder,
    is_dropped: impl Fn(&Request) -> bool + 'static,
) -> Filter {
    let id = from.id;
    town.world.filter(move |envelope| match request(envelope) {
        Some(request) if envelope.from == id && is_dropped(request) => Verdict::Drop,
        _ => Verdict::Pass,
    })
}

#[test]
fn one_sync_checks_every_coin_however_many() {
    let mut town = Town::new(1, 7, &[(1, 10_000_000)]);
    let (payer, first, second, other) =
        (town.create(1), town.create(2), town.restore(2), town.create(3));
    town.go_online(&first);
    shower(&mut town, &payer, &first, 300, 1000);
    shower(&mut town, &payer, &first, 2000, 1);
    for number in 0..140 {
        town.send(&payer, plain(&first, 1)).unwrap();
        town.send(&first, named(&format!("p{number}"), &other, 2)).unwrap();
        if number == 129 {
            town.try_sync(&second).unwrap();
        }
    }
    town.world.run_for(Duration::from_millis(500));
    town.crash(&first);
    town.sync(&second);
    assert_eq!(second.balance(), settled(302_000 - 140));
}

#[test]
fn a_copy_that_is_offline_looks_and_changes_nothing() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 500)]);
    let (alice, bob) = (town.create(1), town.create(2));
    let backup = alice.disk.snapshot();
    let look = |town: &mut Town| {
        let copy = town.open(1, backup.snapshot());
        assert!(!copy.balance().complete);
        let id = copy.id;
        town.world.filter(move |envelope| {
            use Request::{Check, List, Locate, Peek, Take};
            let only_reads = matches!(
                request(envelope),
                None | Some(Locate(_) | List { .. } | Take { .. } | Peek(_) | Check { .. })
            );
            assert!(envelope.from != id || only_reads);
            Verdict::Pass
        });
        checked(town, &copy)
    };
    assert_eq!(look(&mut town), settled(1000));
    town.send(&alice, plain(&bob, 10)).unwrap();
    assert_eq!(look(&mut town), settled(990), "a coin is spent");
    town.sync(&bob);
    town.send(&alice, plain(&bob, 10)).unwrap();
    assert!(!checked(&mut town, &bob).complete, "a note is waiting");
    town.sync(&bob);
    assert_eq!(checked(&mut town, &bob), settled(520));
    town.world.cut(&town.world.nodes()[..3], &town.world.clients());
    assert!(!checked(&mut town, &bob).complete, "the network is down");
}

#[test]
fn two_served_copies_never_show_too_much_across_an_outage() {
    for world_seed in 1..=3 {
        let mut town = Town::new(world_seed, 7, &[(1, 100_000)]);
        let (payer, other) = (town.create(1), town.create(3));
        let copies = [town.create(2), town.restore(2)];
        copies.iter().for_each(|copy| town.go_online(copy));
        let mut truth = 0;
        for round in 0..4 {
            let (busy, absent) = (&copies[round % 2], &copies[1 - round % 2]);
            town.world.cut(&town.world.nodes(), &[absent.id]);
            for _ in 0..5 {
                town.send(&payer, plain(busy, 1000)).unwrap();
                town.wait_for(busy, truth + 1000);
                town.send(busy, plain(&other, 900)).unwrap();
                truth += 100;
            }
            assert!(!checked(&mut town, absent).complete);
            town.world.run_for(Duration::from_secs(25 * round as u64));
            town.world.heal();
            let start = town.world.now();
            loop {
                let balance = checked(&mut town, absent);
                assert!(
                    !balance.complete || balance.spendable.0 + balance.pending.0 <= truth,
                    "{balance:?}"
                );
                if balance == settled(truth) {
                    break;
                }
                assert!(
                    town.world.now() - start < Duration::from_secs(60),
                    "{balance:?}, not {truth}"
                );
            }
        }
    }
}

#[test]
fn a_backup_from_before_the_first_payment_catches_up_at_once() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let backup = shop.disk.snapshot();
    town.send(&payer, plain(&shop, 70)).unwrap();
    town.sync(&shop);
    town.crash(&shop);
    let (again, start) = (town.open(2, backup), town.world.now());
    assert!(!again.balance().complete);
    town.go_online(&again);
    assert!(town.world.run_until(PATIENCE, |_| again.balance().complete));
    assert_eq!(again.balance(), settled(70));
    assert!(town.world.now() - start < Duration::from_secs(2));
}

#[test]
fn two_copies_never_hand_out_the_same_fresh_address() {
    for world_seed in 1..=5 {
        let mut town = Town::new(world_seed, 7, &[(1, 1000)]);
        let copies = [town.create(1), town.restore(1)];
        let ask = |copy: &Holder| {
            let wallet = copy.wallet.clone();
            town.world.spawn(copy.id, async move { wallet.fresh_address().await })
        };
        let tasks: Vec<_> = copies.iter().cycle().take(6).map(ask).collect();
        let addresses: Vec<_> =
            tasks.into_iter().map(|task| town.world.finish(task).unwrap()).collect();
        assert_eq!(BTreeSet::from_iter(addresses.iter().map(ToString::to_string)).len(), 6);
        let recipients = addresses.iter().map(|address| recipient(*address, 1, "")).collect();
        town.send(&copies[0], Payment { id: None, recipients }).unwrap();
        assert_eq!(town.restore(1).balance(), settled(1000));
    }
}

/// Leaves 4,000 paid notes, and cuts off 3 of 7 nodes for 70 s once `collect` has got under way.
fn interrupt_collection(collect: impl FnOnce(&mut Town, &Holder)) -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &shop, 4000, 1);
    // The notes of one transaction share one answer, so only the first transaction gets its own in time.
    let mut first = None;
    let slow = town.world.filter(move |it| match request(it) {
        Some(Request::Settle { lock, .. }) if first.get_or_insert(*lock) != lock => Verdict::Drop,
        _ => Verdict::Pass,
    });
    collect(&mut town, &shop);
    assert!(town.world.run_until(PATIENCE, |_| shop.wallet.last_sequence() > 0));
    let (nodes, mut others) = (town.world.nodes(), town.world.clients());
    others.extend(&nodes[3..]);
    town.world.cut(&nodes[..3], &others);
    town.world.lift(slow);
    town.world.run_for(Duration::from_secs(70));
    assert!(!shop.balance().complete && shop.wallet.last_sequence() < 3000);
    town.world.heal();
    (town, shop)
}

#[test]
fn one_sync_after_an_outage_brings_all() {
    let (mut town, shop) = interrupt_collection(|town, shop| {
        let wallet = shop.wallet.clone();
        town.world.spawn(shop.id, async move { wallet.sync().await });
    });
    shop.wallet.flush().unwrap();
    town.crash(&shop);
    let shop = town.open(2, shop.disk.clone());
    assert_eq!(town.sync(&shop).waiting_notes, 0);
    assert_eq!(shop.balance(), settled(4000));
}

#[test]
fn a_server_catches_up_soon_after_an_outage() {
    let (mut town, shop) = interrupt_collection(|town, shop| town.go_online(shop));
    let start = town.world.now();
    town.wait_for(&shop, 4000);
    assert!(town.world.now() - start < Duration::from_secs(20), "{:?}", town.world.now() - start);
}

#[test]
fn a_note_without_an_answer_is_unknown_and_not_unpaid() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, plain(&shop, 70)).unwrap();
    let filter = drop_requests(&mut town, &shop, |it| matches!(it, Request::Settle { .. }));
    let report = town.try_sync(&shop).unwrap();
    assert_eq!((report.unknown_notes, report.unfinished, report.waiting_notes), (1, 1, 0));
    assert!(!shop.balance().complete);
    town.world.lift(filter);
    town.drain(&shop, 70);
}

#[test]
fn merges_never_lower_the_balance_wherever_a_sync_is_cut_short() {
    // A merge can stop before its intent is decided, which leaves no spend, or before it is saved.
    let stops: [fn(&Request) -> bool; 2] = [
        |it| matches!(it, Request::Accept { .. }),
        |it| matches!(it, Request::Write { spend, .. } if spend.compact().transaction().is_none_or(|tx| tx.inputs.len() > 1)),
    ];
    for stop in stops {
        let mut town = Town::new(1, 7, &[(1, 10_000)]);
        let (payer, shop) = (town.create(1), town.create(2));
        shower(&mut town, &payer, &shop, 400, 5);
        let filter = drop_requests(&mut town, &shop, stop);
        let wallet = shop.wallet.clone();
        let sync = town.world.spawn(shop.id, async move { wallet.sync().await });
        let amounts = |shop: &Holder| (shop.balance().spendable.0, shop.balance().pending.0);
        assert!(town.world.run_until(PATIENCE, |_| amounts(&shop) == (2000, 0)));
        while !sync.is_finished() {
            town.world.step();
            assert_eq!(amounts(&shop), (2000, 0));
        }
        // The next sync begins more merges, beside those that are stuck.
        town.go_online(&shop);
        town.world.run_for(Duration::from_secs(30));
        assert_eq!(amounts(&shop), (2000, 0));
        shop.wallet.flush().unwrap();
        town.crash(&shop);
        town.world.lift(filter);
        let shop = town.open(2, shop.disk.clone());
        assert_eq!(amounts(&shop), (2000, 0));
        assert!(shop.wallet.coins().unwrap().len() > 1);
        town.drain(&shop, 2000);
    }
}

#[test]
fn a_coin_costs_a_complete_balance_and_an_idle_sync_one_question() {
    for coins in [10, 4000] {
        let mut town = Town::new(1, 7, &[(1, 10_000)]);
        let (payer, shop) = (town.create(1), town.create(2));
        shower(&mut town, &payer, &shop, coins, 1);
        town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
        let requests = Rc::new(Cell::new(0));
        let mut shop = town.run_again(&shop);
        let (count, others) = (Rc::clone(&requests), [town.world.nodes(), vec![payer.id]].concat());
        town.world.filter(move |it| {
            let is_work = request(it).is_some_and(|it| !matches!(it, Request::Locate(_)));
            count.update(|count| count + u32::from(is_work && !others.contains(&it.from)));
            Verdict::Pass
        });
        // Two inboxes, and two homes. The first reading also looks them up.
        let held = shop.wallet.coins().unwrap().len() as u32;
        assert!(held as usize > coins / 2);
        for round_trips in [3, 2] {
            let start = town.world.now();
            assert_eq!(checked(&mut town, &shop), settled(coins as u64));
            assert_eq!(requests.take(), 7 * (2 + 2 + held), "with {coins} coins");
            assert!(
                town.world.now() - start
                    < ROUND_TRIP * (2 * (round_trips + held.div_ceil(128)) + 1) / 2
            );
        }
        shop = town.run_again(&shop);
        // A view key keeps the coins that the seed then merges.
        for copy in [&crate::restoring::watch_only(&mut town, 2), &shop] {
            town.sync(copy);
            let (start, _, held) =
                (town.world.now(), requests.take(), copy.wallet.count_coins() as u32);
            town.sync(copy);
            // Two inboxes, a reading and a head (or a second reading) for two homes, the coins, and the first notes.
            // A client asks 128 at once.
            let third_home = u32::from(!copy.wallet.is_watch_only());
            assert_eq!(
                requests.take(),
                7 * (2 + 2 * 2 + third_home + held) + 1,
                "with {coins} coins"
            );
            let took = town.world.now() - start;
            assert!(
                took < ROUND_TRIP * (9 + 2 * held.div_ceil(128)) / 2,
                "{took:?} for {held} coins"
            );
        }
        town.send(&payer, plain(&shop, 1)).unwrap();
        let start = town.world.now();
        assert_eq!(town.sync(&shop).received, 1);
        assert!(coins > 10 || town.world.now() - start < ROUND_TRIP * 8);
    }
}

#[test]
fn the_seed_alone_finds_a_treasury_that_never_synced() {
    let delivery =
        treasury_delivery(WalletKeys::from_seed(&seed(1).0).view(), Amount(1000)).unwrap();
    let mut world =
        World::found(Plan { outputs: vec![delivery.input().output()], ..Plan::default() });
    world.settle();
    for (name, units) in [(1, 1000), (2, 0), (1, 1000)] {
        let (id, config) = (world.add_client(), Config { restoring: true, ..Config::default() });
        let wallet =
            Wallet::open(world.client(id), Box::new(MemoryStore::new()), &seed(name), config)
                .unwrap();
        let copy = wallet.clone();
        world.block_on(id, async move { copy.sync().await }).unwrap();
        assert_eq!(
            Balance { complete: wallet.was_up_to_date(), ..wallet.balance().into() },
            settled(units)
        );
    }
}

#[test]
fn merges_that_the_log_never_took_lower_no_balance() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &shop, 3600, 1);
    town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
    let filter = drop_requests(&mut town, &shop, |it| matches!(it, Request::Accept { .. }));
    for round in 1..=3 {
        shower(&mut town, &payer, &shop, 1, 1);
        assert_eq!(town.try_sync(&shop).err(), Some(thistle_wallet::WalletError::Unavailable));
        assert_eq!(shop.balance(), Balance { complete: false, ..settled(3600 + round) });
    }
    town.world.lift(filter);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(3603));
}

#[test]
fn stuck_merges_that_wrote_no_spend_add_up_over_syncs_and_lower_no_balance() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &shop, 3600, 1);
    let [coins, later] = [(); 2].map(|()| {
        town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
        shop.wallet.count_coins()
    });
    assert_eq!(later, coins, "an idle refresh has merged");
    drop_requests(&mut town, &shop, |it| {
        let is_settle = |it: &thistle_money::Transaction| it.inputs.len() == 1;
        matches!(it, Request::Write { spend, .. } if !spend.transaction().is_some_and(is_settle))
    });
    let stuck_merges = [1, 2].map(|round| {
        shower(&mut town, &payer, &shop, 1, 1);
        let unfinished = town.try_sync(&shop).unwrap().unfinished;
        assert_eq!(shop.balance(), settled(3600 + round));
        unfinished
    });
    // One sync leaves at most 64 merges stuck, of 16 coins each.
    assert!(stuck_merges[0] <= 64 && stuck_merges[1] >= 128, "{stuck_merges:?}");
}

#[test]
fn a_check_finds_what_another_copy_has_just_settled() {
    for is_push_lost in [true, false] {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (payer, served, other) = (town.create(1), town.create(2), town.restore(2));
        town.go_online(&served);
        let (spend, note) =
            crate::hostile::loosen(&mut town, &payer, 100).promise(&town, &served, 0);
        town.world.run_for(Duration::from_secs(60));
        if is_push_lost {
            town.world.cut(&town.world.nodes(), &[served.id]);
        }
        let contest =
            (!is_push_lost).then(|| crate::troubling_notes::contest(&mut town, spend.clone()));
        crate::hostile::post(&mut town, &served, vec![note]);
        // Otherwise the note is parked as contested, and its next turn is seconds away.
        town.world.run_for(Duration::from_secs(if is_push_lost { 0 } else { 50 }));
        let behind = drop_requests(&mut town, &served, |it| matches!(it, Request::Settle { .. }));
        contest.into_iter().flatten().for_each(|filter| town.world.lift(filter));
        assert!(crate::hostile::write(&mut town, spend));
        town.go_online(&other);
        town.wait_for(&other, 100);
        town.world.lift(behind);
        town.world.heal();
        assert_eq!(served.balance(), settled(0), "the test needs a copy that is behind");
        let wallet = served.wallet.clone();
        assert!(town.world.block_on(served.id, async move { wallet.has_all_receipts(LOOK).await }));
        assert_eq!(served.received(), ["cheat"]);
    }
}

#[test]
fn a_look_misses_no_payment_that_another_copy_moves_to_the_archive_meanwhile() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, collector, looker) = (town.create(1), town.create(2), town.restore(2));
    town.send(&payer, plain(&collector, 30)).unwrap();
    let late = drop_requests(&mut town, &looker, |it| matches!(it, Request::List { .. }));
    let wallet = looker.wallet.clone();
    let look = async move { wallet.checked_balance(Duration::from_secs(10)).await };
    let look = town.world.spawn(looker.id, look);
    town.world.run_for(Duration::from_millis(200));
    town.sync(&collector);
    town.world.lift(late);
    let balance = town.world.finish(look);
    assert!(!balance.complete || balance == settled(30), "{balance:?}");
}

#[test]
fn a_busy_shop_waits_longer_before_it_calls_an_invoice_unknown() {
    let mut town = Town::new(1, 7, &[]);
    let shop = town.create(2);
    town.serve(&shop);
    let client = town.world.client(shop.id);
    let mut look = |patience| {
        town.world.run_for(Duration::from_secs(1));
        let (wallet, client) = (shop.wallet.clone(), client.clone());
        town.world.block_on(shop.id, async move {
            let start = client.now();
            (wallet.has_receipts_with("invoice:a", patience).await, client.now() - start)
        })
    };
    let (is_known, took) = look(Duration::from_secs(2));
    assert!(is_known && !look(took / 4).0);
    client.set_host_busy(true);
    assert!(look(took / 4).0, "load alone has made it unknown");
    assert!(!look(took / 100).0, "it waits without a limit");
}
