//! What the seed alone, or the view key alone, leads to.

use thistle_client::{Access, Inbox};
use thistle_money::{Amount, Note, WalletKeys};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payment, SendError, Wallet, WalletError};

use crate::town::{Holder, Town, named, plain, seed, settled};

pub fn inbox(town: &mut Town, holder: &Holder) -> Vec<Note> {
    let secret = holder.wallet.view_keys().inbox_secret(town.world.network().id());
    let (client, keeper) =
        (town.world.client(holder.id), Inbox::of(&holder.wallet.address()).keeper);
    town.world
        .block_on(holder.id, async move { client.list(Access { secret: &secret, keeper }).await })
        .unwrap()
}

pub fn watch_only(town: &mut Town, name: u32) -> Holder {
    watch_only_on(town, name, MemoryStore::new())
}

pub fn watch_only_on(town: &mut Town, name: u32, disk: MemoryStore) -> Holder {
    let id = town.world.add_client();
    let view = WalletKeys::from_seed(&seed(name).0).view().clone();
    let config = Config { restoring: true, ..Config::default() };
    let wallet = Wallet::open_watch_only(
        town.world.client(id),
        Box::new(disk.clone()),
        view,
        seed(name).is_new(),
        config,
    );
    Holder { id, name, wallet: wallet.unwrap(), disk }
}

#[test]
fn the_seed_restores_the_balance_and_the_very_same_history() {
    let mut town = Town::new(1, 9, &[(1, 1000), (2, 500)]);
    let (alice, bob) = (town.create(1), town.create(2));
    let wallet = alice.wallet.clone();
    let fresh = town.world.block_on(alice.id, async move { wallet.fresh_address().await }).unwrap();
    assert_ne!(fresh, alice.wallet.address());
    for round in 0..6 {
        town.send(&alice, named(&format!("to bob {round}"), &bob, 100)).unwrap();
        town.send(&bob, named(&format!("to alice {round}"), &alice, 20)).unwrap();
        town.send(&bob, Payment::to(fresh, Amount(1))).unwrap();
        town.sync(&alice);
    }
    assert_eq!(inbox(&mut town, &alice), []);
    let restored = town.seed_only(1);
    assert!(!restored.balance().complete);
    town.sync(&restored);
    assert_eq!(restored.history(), alice.history());
    assert!(town.send(&restored, named("to bob 3", &bob, 100)).unwrap().repeated);
    town.send(&bob, Payment::to(fresh, Amount(4))).unwrap();
    town.drain(&restored, 1000 - 600 + 126 + 4);
}

#[test]
fn a_restore_has_each_payment_and_its_proof_as_soon_as_it_is_made() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 500)]);
    let (alice, bob) = (town.create(1), town.create(2));
    town.go_online(&alice);
    town.send(&bob, plain(&alice, 500)).unwrap();
    town.wait_for(&alice, 1500);
    for units in [10, 20, 1200, 30] {
        town.send(&alice, plain(&bob, units)).unwrap();
    }
    let restored = town.restore(1);
    let facts = |holder: &Holder| {
        let mut facts: Vec<_> =
            holder.history().iter().map(|entry| (entry.key, entry.amount)).collect();
        facts.sort();
        facts
    };
    assert_eq!((restored.balance(), facts(&restored)), (settled(240), facts(&alice)));
    let key = alice.history().last().unwrap().key;
    assert_eq!(restored.wallet.prove(&key).unwrap().unwrap().to, bob.wallet.address());
}

#[test]
fn a_note_that_comes_again_credits_once() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, plain(&shop, 10)).unwrap();
    let note = inbox(&mut town, &shop).remove(0);
    assert!(matches!(payer.wallet.import(&note), Err(WalletError::Note(_))));
    for _ in 0..2 {
        shop.wallet.import(&note).unwrap();
        town.sync(&shop);
    }
    town.drain(&shop, 10);
    let copy = town.open(2, MemoryStore::new());
    copy.wallet.import(&note).unwrap();
    town.sync(&copy);
    assert_eq!((copy.balance(), copy.received().len()), (settled(0), 1));
}

#[test]
fn a_watch_only_wallet_follows_the_balance_and_changes_nothing() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 500)]);
    let (alice, bob) = (town.create(1), town.create(2));
    let watcher = watch_only(&mut town, 1);
    town.send(&bob, plain(&alice, 70)).unwrap();
    town.sync(&watcher);
    assert_eq!(watcher.balance(), settled(1070));
    assert_eq!(inbox(&mut town, &alice).len(), 1);
    town.go_online(&alice);
    town.wait_for(&alice, 1070);
    town.send(&alice, plain(&bob, 1050)).unwrap();
    town.sync(&watcher);
    assert_eq!(watcher.balance(), settled(20));
    assert_eq!(town.send(&watcher, plain(&bob, 1)), Err(SendError::WatchOnly));
    town.sync(&alice);
    let late = watch_only(&mut town, 1);
    town.sync(&late);
    assert_eq!((late.balance(), late.history()), (settled(20), alice.history()));
}

#[test]
fn a_store_opens_only_with_its_own_seed() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let alice = town.create(1);
    let opened = Wallet::open(
        town.world.client(alice.id),
        Box::new(alice.disk),
        &seed(2),
        Config::default(),
    );
    assert_eq!(opened.err(), Some(WalletError::WrongStore));
}

#[test]
fn wide_payments_are_restored_alike() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    for units in 1..=8 {
        crate::freshness::shower(&mut town, &payer, &shop, 70, units);
    }
    town.sync(&payer);
    let copy = town.restore(1);
    assert_eq!((copy.history(), copy.wallet.coins()), (payer.history(), payer.wallet.coins()));
    town.drain(&copy, 10_000 - 70 * 36);
}

#[test]
fn a_restore_says_how_much_of_the_log_it_has_read() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    crate::freshness::shower(&mut town, &payer, &shop, 2000, 1);
    town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
    let copy = watch_only(&mut town, 2);
    let wallet = copy.wallet.clone();
    let (sync, mut seen) =
        (town.world.spawn(copy.id, async move { wallet.sync().await }), Vec::new());
    while !sync.is_finished() {
        town.world.step();
        seen.extend(copy.wallet.percent_read());
    }
    seen.dedup();
    assert!(seen.len() > 1 && seen.is_sorted() && seen[seen.len() - 1] < 100, "{seen:?}");
    assert_eq!(copy.wallet.percent_read(), None);
}
