//! Junk notes cost less and less, delay nobody, and take no late payer's money with them.

use std::ops::ControlFlow;
use std::time::Duration;

use thistle_money::{NOTE_BYTES, Note};
use thistle_protocol::Request;
use thistle_store::{MemoryStore, Store, Table};
use thistle_wallet::{Clock, Config};
use thistle_world::Verdict;

use crate::hostile::{loosen, post, write};
use crate::restoring::inbox;
use crate::settling::die_before;
use crate::town::{Holder, ROUND_TRIP, Town, plain, request, settled};

const DAY_MS: u64 = 24 * 3600 * 1000;
pub const LATER_VERSION: u8 = 9;

pub fn rubbish(version: u8, count: u32) -> Vec<Note> {
    let note = |number: u32| {
        let mut note = Note([version; NOTE_BYTES]);
        note.0[4..8].copy_from_slice(&number.to_le_bytes());
        note
    };
    (0..count).map(note).collect()
}

pub fn parked(holder: &Holder) -> usize {
    let mut rows = 0;
    let mut count = |_: &[u8], _: &[u8]| {
        rows += 1;
        ControlFlow::Continue(())
    };
    holder.disk.scan(Table(12), &[], &mut count).unwrap();
    rows
}

pub fn open_on(town: &mut Town, name: u32, day: u64, disk: MemoryStore) -> Holder {
    let clock = Clock::Simulated { unix_ms_at_open: day * DAY_MS };
    let config = Config { clock, restoring: true, ..Config::default() };
    town.open_with(name, disk, config)
}

/// Opens the holder's store on that day, and syncs.
pub fn visit(town: &mut Town, holder: &Holder, day: u64) -> Holder {
    holder.wallet.close();
    let again = open_on(town, holder.name, day, holder.disk.clone());
    town.sync(&again);
    again
}

#[test]
fn junk_of_every_kind_soon_leaves_the_inbox_and_the_store() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    town.go_online(&shop);
    let mut notes: Vec<_> =
        (0..200).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    notes.extend(
        [(0, 1000), (2, 100), (LATER_VERSION, 100)]
            .into_iter()
            .flat_map(|(version, count)| rubbish(version, count)),
    );
    post(&mut town, &shop, notes);
    town.world.run_for(Duration::from_secs(300));
    assert_eq!((inbox(&mut town, &shop), parked(&shop)), (vec![], 0));
    let restored = town.seed_only(2);
    for copy in [shop, restored] {
        assert_eq!(town.sync(&copy).waiting_notes, 0);
        assert_eq!((parked(&copy), copy.balance()), (0, settled(0)));
    }
}

#[test]
fn promises_whose_coin_went_elsewhere_end_at_once() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let (spends, notes): (Vec<_>, _) =
        (0..20).map(|variant| loose.promise(&town, &shop, variant)).unzip();
    post(&mut town, &shop, notes);
    assert!(write(&mut town, spends[7].clone()));
    town.sync(&shop);
    assert_eq!((parked(&shop), inbox(&mut town, &shop), shop.balance()), (0, vec![], settled(100)));
}

#[test]
fn a_payer_who_comes_back_after_a_year_still_pays() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, mut shop) = (town.create(1), town.create(2));
    die_before(&mut town, &payer, plain(&shop, 100), |it| matches!(it, Request::Write { .. }));
    for day in [0, 1, 31, 365] {
        shop = visit(&mut town, &shop, day);
    }
    assert_eq!((parked(&shop), inbox(&mut town, &shop)), (0, vec![]));
    town.restore(1);
    let shop = visit(&mut town, &shop, 366);
    assert_eq!(shop.balance(), settled(100));
}

/// Leaves 4,000 pieces of junk, and an honest payer that is held up. It has paid on return.
fn bury_an_honest_note(town: &mut Town, shop: &Holder, meanwhile: impl FnOnce(&mut Town)) {
    let payer = town.create(1);
    let loose = loosen(town, &payer, 100);
    let mut notes: Vec<_> = (0..600).map(|variant| loose.promise(town, shop, variant).1).collect();
    notes.extend(rubbish(LATER_VERSION, 3400));
    post(town, shop, notes);
    town.world.run_for(Duration::from_secs(60));
    let id = payer.id;
    let filter = town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Write { .. }) if envelope.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let task = town.start(&payer, plain(shop, 70));
    town.world.run_for(Duration::from_secs(5));
    meanwhile(town);
    town.world.lift(filter);
    town.world.finish(task).unwrap();
}

#[test]
fn one_sync_finds_a_late_payment_under_any_amount_of_junk() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let shop = town.create(2);
    bury_an_honest_note(&mut town, &shop, |town| assert_eq!(town.sync(&shop).waiting_notes, 0));
    assert_eq!(town.sync(&shop).received, 1);
    assert_eq!(shop.balance(), settled(70));
}

#[test]
fn junk_does_not_delay_an_online_wallets_late_payment() {
    let mut town = Town::new(2, 7, &[(1, 1000)]);
    let shop = town.create(2);
    town.go_online(&shop);
    bury_an_honest_note(&mut town, &shop, |_| ());
    let start = town.world.now();
    town.wait_for(&shop, 70);
    assert!(town.world.now() - start < ROUND_TRIP * 12, "{:?}", town.world.now() - start);
}

#[test]
fn a_flood_of_empty_promises_holds_up_payments_for_seconds_at_most() {
    let mut town = Town::new(3, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    [&payer, &shop].into_iter().for_each(|holder| town.go_online(holder));
    let mut waits = Vec::new();
    for round in 0..10 {
        let notes =
            (0..100).map(|index| loose.promise(&town, &shop, round * 100 + index).1).collect();
        post(&mut town, &shop, notes);
        let start = town.world.now();
        town.start(&payer, plain(&shop, 1));
        town.wait_for(&shop, u64::from(round) + 1);
        waits.push(town.world.now() - start);
    }
    // One payment may meet the flood before the wallet has noticed it.
    waits.sort();
    assert!(waits[9] < Duration::from_secs(5), "{waits:?}");
    assert!(waits[..9].iter().all(|wait| *wait < ROUND_TRIP * 15), "{waits:?}");
}

#[test]
fn a_restore_tries_a_note_that_another_copy_archives_meanwhile() {
    for trips in 0..40 {
        let mut town = Town::new(1, 7, &[(1, 1000)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let note = loosen(&mut town, &payer, 100).promise(&town, &shop, 0).1;
        // The restored copy has this to log, and so reads the log once more.
        town.send(&payer, plain(&shop, 70)).unwrap();
        let (restored, other) = (town.seed_only(2), shop.wallet.clone());
        let wallet = restored.wallet.clone();
        let sync = town.world.spawn(restored.id, async move { wallet.sync().await });
        town.world.run_for(ROUND_TRIP * trips / 2);
        other.import(&note).unwrap();
        let _archiving = town.world.spawn(shop.id, async move { other.archive().await });
        let report = town.world.finish(sync).unwrap();
        assert_eq!((report.unknown_notes, report.unfinished), (0, 0), "after {trips}");
        assert_eq!(restored.balance(), settled(70), "after {trips}");
    }
}
