//! A wallet behind a slow link, on a healthy network.

use std::time::Duration;

use thistle_world::Width;

use crate::payouts::{heard, rows, run};
use crate::town::{Holder, Town, seeds, settled};

const PAYMENTS: u64 = 60;

/// A shop that one payout has paid many times, and that has not looked yet.
fn paid_shop(seed: u64, payments: u64) -> (Town, Holder) {
    let mut town = Town::new(seed, 8, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let rows = rows((0..payments).map(|row| (shop.wallet.address(), 1, format!("m{row}"))));
    let payout = run(payer.wallet.clone(), rows, "x".to_owned(), heard(&payer));
    assert!(town.world.block_on(payer.id, payout).unwrap().1.is_none());
    (town, shop)
}

fn sync_slowly(town: &mut Town, holder: &Holder, queue_ms: u64) {
    let width = Width { kbit_per_s: 256, queue: Duration::from_millis(queue_ms) };
    let (link, start) = (town.world.narrow(&[holder.id], width), town.world.now());
    let synced = town.try_sync(holder);
    println!("{queue_ms} ms: {} bytes, {:?}", link.offered_bytes(), town.world.now() - start);
    assert!(synced.is_ok(), "the sync failed behind a queue of {queue_ms} ms");
    assert_eq!(holder.balance(), settled(PAYMENTS));
}

/// They hold 11 and 40 KB.
const QUEUES_MS: [u64; 2] = [350, 1250];

#[test]
fn one_sync_collects_and_logs_many_payments() {
    for seed in seeds("NARROW_SEEDS", 0..4) {
        for queue_ms in QUEUES_MS {
            let (mut town, shop) = paid_shop(seed, PAYMENTS);
            sync_slowly(&mut town, &shop, queue_ms);
        }
    }
}

#[test]
fn one_sync_restores_many_payments() {
    for seed in seeds("NARROW_SEEDS", 0..4) {
        for queue_ms in QUEUES_MS {
            let (mut town, shop) = paid_shop(seed, PAYMENTS);
            town.sync(&shop);
            let restored = town.seed_only(2);
            sync_slowly(&mut town, &restored, queue_ms);
        }
    }
}

/// A gateway gives one wallet 8 Mbit/s, and each of its merges then takes far longer than one alone would.
#[test]
fn one_sync_at_a_gateways_rate_finishes_the_merges_of_a_thousand_payments() {
    let (mut town, shop) = paid_shop(0, 1000);
    town.world.narrow(&[shop.id], Width { kbit_per_s: 8000, queue: Duration::from_secs(1) });
    assert_eq!(town.try_sync(&shop).unwrap().unfinished, 0, "the sync left merges behind");
    assert_eq!(shop.balance(), settled(1000));
}

#[test]
fn a_sync_of_many_payments_at_slight_loss_leaves_nothing_unfinished() {
    for (loss, complaint) in [(0.0, "the control failed"), (0.03, "the sync left work")] {
        let (mut town, shop) = paid_shop(1, 1000);
        let wide = Width { kbit_per_s: 1_000_000, queue: Duration::from_secs(1) };
        town.world.narrow(&[shop.id], wide).lose(loss);
        let report = town.try_sync(&shop).unwrap();
        assert_eq!(report.received, 1000);
        assert_eq!(report.unfinished, 0, "{complaint}");
    }
}

#[test]
#[should_panic(expected = "the sync took")] // Known bug: lossy-sync-leaves-merges
fn a_sync_of_a_thousand_payments_at_one_megabit_ends_within_a_minute() {
    let (mut town, shop) = paid_shop(0, 1000);
    let width = Width { kbit_per_s: 1000, queue: Duration::from_secs(1) };
    let (link, start) = (town.world.narrow(&[shop.id], width), town.world.now());
    let report = town.try_sync(&shop);
    let (took, bytes) = (town.world.now() - start, link.offered_bytes());
    assert!(took < Duration::from_secs(60), "the sync took {took:?} and {bytes} bytes: {report:?}");
    assert_eq!(shop.balance(), settled(1000));
}

/// Most of the bytes are merges. No sync is quicker than its link carries what it sends over a wide one.
#[test]
fn a_sync_of_a_thousand_payments_at_one_megabit_with_loss_ends_right_and_wastes_little() {
    let [(needed, _), (bytes, took)] =
        [(1_000_000, 0.0), (1000, 0.03)].map(|(kbit_per_s, loss)| {
            let (mut town, shop) = paid_shop(0, 1000);
            let width = Width { kbit_per_s, queue: Duration::from_secs(1) };
            let (link, start) = (town.world.narrow(&[shop.id], width), town.world.now());
            link.lose(loss);
            assert_eq!((town.sync(&shop).received, shop.balance()), (1000, settled(1000)));
            (link.offered_bytes(), town.world.now() - start)
        });
    assert!(needed < 43_000_000, "a wide link carries {needed} bytes");
    let least = Duration::from_micros(needed * 8);
    assert!(bytes < needed * 5 / 4, "it sent {bytes} bytes, and needs {needed}");
    assert!(took < least * 5 / 4, "the sync took {took:?}, and its bytes take {least:?}");
}
