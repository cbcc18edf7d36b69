//! A sync counts no coin that another copy has used.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_liar::Plot;
use thistle_money::{OneTimeKey, WalletKeys};
use thistle_protocol::Request;
use thistle_store::MemoryStore;
use thistle_world::{Links, Verdict};

use crate::copies::kill_after;
use crate::freshness::drop_requests;
use crate::town::{Holder, Town, named, plain, request, seed, seeds, settled};

type Keys = Rc<RefCell<BTreeSet<OneTimeKey>>>;

pub fn corrupt_two(town: &mut Town, seed: u64) {
    let liars = town.world.nodes()[..2].to_vec();
    let secrets: Vec<_> = liars.iter().map(|id| town.world.secret(*id).clone()).collect();
    liars.iter().for_each(|id| town.world.corrupt(*id, Plot::new(seed, secrets.clone())));
}

fn counted(holder: &Holder) -> BTreeSet<OneTimeKey> {
    holder.wallet.coins().unwrap().iter().map(|coin| coin.key).collect()
}

/// The other copy knows only the smaller coins, so only the log leads to its payment.
fn kill_a_spender_at_every_message(coins: &[u64], prepare: impl Fn(&mut Town, &Holder) -> Holder) {
    const MAX_MESSAGES: u32 = 240;
    let mut grants = vec![(0, 1_000_000)];
    grants
        .extend((1..=MAX_MESSAGES).flat_map(|name| coins.iter().map(move |units| (name, *units))));
    let mut town = Town::new(5, 7, &grants);
    corrupt_two(&mut town, 5);
    let bank = town.create(0);
    for messages in 0..MAX_MESSAGES {
        let (keeper, shop) =
            (town.create(messages + 1), town.open(1000 + messages, MemoryStore::new()));
        let spender = prepare(&mut town, &keeper);
        let keeper = town.run_again(&keeper);
        town.send(&bank, plain(&keeper, 1000)).unwrap();
        // The log would tell the other copy of the large coin.
        let no_page = drop_requests(&mut town, &keeper, |it| matches!(it, Request::Accept { .. }));
        town.try_sync(&keeper).unwrap_err();
        let keeper = town.run_again(&keeper);
        town.world.lift(no_page);
        // The members that each home's heads were sent to.
        let heads = Rc::<RefCell<BTreeMap<_, BTreeSet<_>>>>::default();
        let (noted, from, mut left) = (Rc::clone(&heads), spender.id, messages);
        let watch = town.world.filter(move |it| {
            if it.from == from && left > 0 {
                left -= 1;
                if let Some(Request::Accept { owner, .. }) = request(it) {
                    noted.borrow_mut().entry(*owner).or_default().insert(it.to);
                }
            }
            Verdict::Pass
        });
        let was_cut = kill_after(&mut town, &spender, messages, |town| {
            town.start(&spender, named("a", &shop, 70))
        });
        town.world.lift(watch);
        town.world.run_for(Duration::from_secs(1));

        let wallet = keeper.wallet.clone();
        let look = async move { wallet.checked_balance(Duration::from_secs(2)).await };
        let looked = town.world.block_on(keeper.id, look);
        town.sync(&keeper);
        town.sync(&shop);
        let paid = shop.balance().spendable.0;
        assert_eq!(keeper.balance(), settled(1100 - paid), "killed after {messages} messages");
        let shown = looked.spendable.0 + looked.pending.0;
        // No reading need show a head that two homes do not have.
        let is_unseen = heads.borrow().values().filter(|members| members.len() == 7).count() < 2;
        assert!(!looked.complete || shown == 1100 - paid || is_unseen, "after {messages} messages");
        town.send(&keeper, named("a", &shop, 70)).unwrap();
        town.drain(&keeper, 1030);
        if !was_cut {
            assert!(looked.complete && !is_unseen, "{looked:?}");
            return assert_eq!(paid, 70);
        }
    }
    panic!("the send never ended");
}

#[test]
fn a_copy_that_pays_is_found_out_wherever_it_is_killed() {
    kill_a_spender_at_every_message(&[60, 40], |town, keeper| {
        town.open(keeper.name, keeper.disk.snapshot())
    });
}

fn copy_with_the_turn(town: &mut Town, keeper: &Holder) -> Holder {
    let copy = town.open(keeper.name, keeper.disk.snapshot());
    town.go_online(&copy);
    copy.wallet.go_offline();
    town.world.run_for(Duration::from_secs(2));
    copy
}

#[test]
fn so_is_one_that_took_its_turn_long_before() {
    kill_a_spender_at_every_message(&[100], copy_with_the_turn);
}

#[test]
fn and_such_a_one_that_pays_with_two_coins() {
    kill_a_spender_at_every_message(&[60, 40], copy_with_the_turn);
}

/// Release 0.3.0 left such a promise in the slot of each resting coin.
#[test]
fn a_coin_under_a_very_high_promise_is_spent() {
    let mut town = Town::new(1, 7, &[(1, 500), (1, 40)]);
    let (holder, shop, keys) = (town.create(1), town.create(2), WalletKeys::from_seed(&seed(1).0));
    for index in 0..2 {
        let (input, origin) = town.world.genesis().output(index).unwrap();
        let owner = keys.secret(&keys.view().own_coin(input, origin).unwrap());
        let client = town.world.client(shop.id);
        let promise = async move { client.prepare_above(&owner, 0, (1 << 30) - 1).await };
        town.world.block_on(shop.id, promise).unwrap();
    }
    town.send(&holder, plain(&shop, 540)).unwrap();
    town.drain(&shop, 540);
}

fn coins_asked_after_by_a_sync(town: &mut Town, holder: &Holder) -> usize {
    let (asked, id, coins) = (Keys::default(), holder.id, counted(holder));
    let noted = Rc::clone(&asked);
    let filter = town.world.filter(move |envelope| {
        if let Some(request) = request(envelope).filter(|_| envelope.from == id) {
            noted.borrow_mut().extend(coins.iter().filter(|it| it.address() == request.address()));
        }
        Verdict::Pass
    });
    town.sync(holder);
    town.world.lift(filter);
    asked.take().len()
}

/// Has the holder write many pages in a row.
fn keep_house_alone(town: &mut Town, payer: &Holder, holder: &Holder) {
    for _ in 0..18 {
        town.send(payer, plain(holder, 1)).unwrap();
        _ = town.try_sync(holder);
    }
}

#[test]
fn a_watch_only_copy_asks_after_each_coin_and_follows_each_payment() {
    let mut town = Town::new(1, 7, &[(1, 500), (1, 40), (1, 30), (1, 20)]);
    let (owner, shop) = (town.create(1), town.create(2));
    let watcher = crate::restoring::watch_only(&mut town, 1);
    town.sync(&watcher);
    assert_eq!(coins_asked_after_by_a_sync(&mut town, &watcher), 4);
    for (units, left) in [(500, 90), (40, 50), (45, 5)] {
        town.send(&owner, plain(&shop, units)).unwrap();
        town.sync(&watcher);
        assert_eq!(watcher.balance(), settled(left));
    }
}

/// Three copies of one wallet run commands side by side, are killed, and come back from backups.
/// `SPENDER_SEEDS=0..5000` searches further.
#[test]
fn no_complete_sync_counts_a_coin_that_had_signed_when_it_began() {
    let mut complete_syncs = 0;
    for seed in seeds("SPENDER_SEEDS", 0..12) {
        let mut town = Town::new(seed, 10, &[(1, 1_000_000), (2, 50), (2, 40), (2, 30)]);
        let (bank, first) = (town.create(1), town.create(2));
        let mut backups = vec![first.disk.snapshot()];
        let mut copies = [town.open(2, backups[0].snapshot()), town.restore(2), first];
        corrupt_two(&mut town, seed);
        let (delay, jitter) = (Duration::from_millis(2), Duration::from_millis(60));
        town.world.set_links(Links { delay, jitter, loss: 0.03, duplication: 0.03 });
        let signed = Keys::default();
        let noted = Rc::clone(&signed);
        town.world.filter(move |envelope| {
            if let Some(Request::Write { spend, .. }) = request(envelope) {
                noted.borrow_mut().insert(spend.key());
            }
            Verdict::Pass
        });
        let mut syncs = BTreeMap::new();
        for step in 0..150u32 {
            if step % 30 == 0 {
                keep_house_alone(&mut town, &bank, &copies[step as usize / 30 % 3]);
            }
            let [what, copy, size, pause, ..] = hash("guards", &(seed, step)).0.map(usize::from);
            let (index, copy) = (copy % 3, &mut copies[copy % 3]);
            match what % 10 {
                0..3 => drop(town.start(&bank, plain(copy, 1 + step as u64 + size as u64))),
                3 | 4 => drop(town.start(copy, named(&step.to_string(), &bank, 1 + size as u64))),
                5 => {
                    backups.push(copy.disk.snapshot());
                    town.crash(copy);
                    syncs.retain(|_, (at, _)| *at != index);
                    *copy = town.open(2, backups[backups.len() - 1 - size % 2].snapshot());
                }
                _ => {
                    let (wallet, signed) = (copy.wallet.clone(), signed.borrow().clone());
                    let sync = town.world.spawn(copy.id, async move {
                        let is_complete = wallet.sync().await.is_ok_and(|it| it.balance.complete);
                        let is_spent = |key| signed.contains(key);
                        let coins = wallet.coins().unwrap();
                        assert!(
                            !is_complete || !coins.iter().any(|coin| is_spent(&coin.key)),
                            "seed {seed}, step {step}"
                        );
                        u32::from(is_complete)
                    });
                    syncs.insert(step, (index, sync));
                }
            }
            town.world.run_for(Duration::from_millis([0, 40, 250, 1000][pause % 4]));
        }
        complete_syncs += syncs.into_values().map(|(_, sync)| town.world.finish(sync)).sum::<u32>();
    }
    assert!(complete_syncs > 20, "{complete_syncs}");
}
