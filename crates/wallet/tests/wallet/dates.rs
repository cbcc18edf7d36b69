//! Dates follow the wall clock, wherever it jumps.

use std::cell::Cell;
use std::time::Duration;

use thistle_protocol::Request;
use thistle_store::MemoryStore;
use thistle_wallet::{Clock, Config, Payment, Wallet};
use thistle_world::Verdict;

use crate::completeness::look;
use crate::many_coins::recent;
use crate::town::{Holder, Town, plain, recipient};

const DAY_MS: u64 = 24 * 3600 * 1000;

thread_local!(static WALL_MS: Cell<u64> = const { Cell::new(0) });

#[test]
fn a_wallet_that_stays_open_dates_each_payment_by_the_clock_of_that_moment() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let disk = town.create(1).disk.snapshot();
    WALL_MS.set(100 * DAY_MS);
    let config = Config { clock: Clock::Wall(|| WALL_MS.get()), ..Config::default() };
    let payer = town.open_with(1, disk, config.clone());
    let shop = town.open_with(2, MemoryStore::new(), config);
    for day in [103, 50] {
        WALL_MS.set(day * DAY_MS);
        town.send(&payer, plain(&shop, 10)).unwrap();
        town.sync(&shop);
        town.send(&shop, plain(&payer, 1)).unwrap();
    }
    town.sync(&shop);
    for copy in [&town.restore(2), &shop] {
        let history = copy.wallet.history(0, 10).unwrap();
        let mut days = Vec::from_iter(history.iter().map(|entry| entry.unix_ms / DAY_MS));
        days.sort_unstable();
        assert_eq!(days, [50, 50, 103, 103]);
    }
}

#[test]
fn a_payment_that_came_while_its_wallet_was_closed_has_the_day_that_it_came() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let config = Config { clock: Clock::Wall(|| WALL_MS.get()), ..Config::default() };
    let disk = town.create(1).disk.snapshot();
    WALL_MS.set(99 * DAY_MS);
    let payer = town.open_with(1, disk, config.clone());
    let shop = town.open_with(2, MemoryStore::new(), config);
    WALL_MS.set(100 * DAY_MS);
    town.send(&payer, plain(&shop, 10)).unwrap();
    WALL_MS.set(103 * DAY_MS);
    town.sync(&shop);
    assert_eq!(shop.history()[0].unix_ms / DAY_MS, 100, "it has the day of the sync");
}

fn on(day: u64) -> Config {
    Config { clock: Clock::Simulated { unix_ms_at_open: day * DAY_MS }, ..Config::default() }
}

/// A shop that last synced on day 90, is paid by clocks that show these `days`, and opens on day 103. Returns the
/// amounts and days in its history. Each amount is the payment's place in `days`, from 1.
fn history_after(days: &[u64], open: fn(&mut Town, &Holder), is_open: bool) -> Vec<(u64, u64)> {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.open_with(2, MemoryStore::new(), on(90)));
    town.sync(&shop);
    let shop = town.open_with(2, shop.disk.snapshot(), on(103));
    if is_open {
        open(&mut town, &shop);
    }
    for (units, day) in (1..).zip(days) {
        let payer = town.open_with(1, payer.disk.snapshot(), on(*day));
        town.send(&payer, plain(&shop, units)).unwrap();
    }
    open(&mut town, &shop);
    town.world.run_for(Duration::from_secs(5));
    Vec::from_iter(shop.history().iter().map(|it| (it.amount.0, it.unix_ms / DAY_MS)))
}

const SYNC: fn(&mut Town, &Holder) = |town, shop| _ = town.sync(shop);

#[test]
fn such_payments_are_listed_in_the_order_that_they_came() {
    let days = Vec::from_iter(91..103);
    for open in [SYNC, Town::go_online] {
        assert_eq!(history_after(&days, open, false), Vec::from_iter((1..).zip(91..103)));
    }
}

#[test]
fn no_payer_dates_a_payment_outside_the_time_that_its_wallet_was_closed() {
    assert_eq!(history_after(&[89, 104], SYNC, false), [(1, 90), (2, 103)]);
    assert_eq!(history_after(&[95], Town::go_online, true), [(1, 103)]);
}

#[test]
fn a_wrong_clock_gives_a_payment_the_nearest_date_that_is_possible() {
    for open in [SYNC, Town::go_online] {
        let history = history_after(&[0, 89, 95, 104, 9000], open, false);
        assert_eq!(history, [(1, 90), (2, 90), (3, 95), (4, 103), (5, 103)]);
    }
}

#[test]
fn syncs_under_a_fast_clock_do_not_date_later_payments_by_their_collection() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, mut shop) = (town.create(1), town.open_with(2, MemoryStore::new(), on(90)));
    for day in [90, 5000, 5001] {
        shop = town.open_with(2, shop.disk.snapshot(), on(day));
        town.sync(&shop);
        shop.wallet.flush().unwrap();
    }
    let payer = town.open_with(1, payer.disk.snapshot(), on(95));
    town.send(&payer, plain(&shop, 1)).unwrap();
    let shop = town.open_with(2, shop.disk.snapshot(), on(460));
    town.sync(&shop);
    assert_eq!(shop.history()[0].unix_ms / DAY_MS, 95);
}

/// The days that a copy which is restored on day 400 gives to payments by clocks that show days 0, 95 and 9000.
fn days_after_restore(before: fn(&mut Town, &Holder, &Holder)) -> Vec<u64> {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.open_with(2, MemoryStore::new(), on(90)));
    before(&mut town, &payer, &shop);
    for day in [0, 95, 9000] {
        let payer = town.open_with(1, payer.disk.snapshot(), on(day));
        town.send(&payer, plain(&shop, 1)).unwrap();
    }
    let restored = town.open_with(2, MemoryStore::new(), Config { restoring: true, ..on(400) });
    town.sync(&restored);
    let paid = restored.history().into_iter().filter(|it| it.amount.0 == 1);
    paid.map(|it| it.unix_ms / DAY_MS).collect()
}

#[test]
fn a_restored_copy_lets_no_payer_date_a_payment_before_the_last_income_or_close_in_the_log() {
    let days = days_after_restore(|town, payer, shop| {
        town.send(payer, plain(shop, 2)).unwrap();
        town.sync(shop);
    });
    assert_eq!(days, [90, 95, 400]);
    let days =
        days_after_restore(|town, _, shop| _ = crate::closing::up_to(town, shop, 89).unwrap());
    assert_eq!(days, [90, 95, 400]);
}

#[test]
fn nor_before_the_first_sync_of_a_wallet_that_has_had_no_income() {
    let days = days_after_restore(|town, _, shop| {
        town.sync(shop);
        town.world.run_for(Duration::from_secs(5));
    });
    assert_eq!(days, [90, 95, 400]);
}

#[test]
#[should_panic(expected = "the payer has dated it")] // Known bug: payers-clock-dates-a-receipt-a-year-back
fn no_payer_dates_a_payment_at_a_copy_that_does_not_know_when_it_last_looked() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.send(&payer, plain(&shop, 1)).unwrap();
    let restored = crate::junk::open_on(&mut town, 2, 400, MemoryStore::new());
    town.sync(&restored);
    assert_eq!(restored.history()[0].unix_ms / DAY_MS, 400, "the payer has dated it");
}

#[test]
fn that_order_does_not_hold_up_a_sync_of_more_notes_than_it_tries_at_once() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), crate::restoring::watch_only(&mut town, 2));
    let recipients = vec![crate::town::recipient(shop.wallet.address(), 1, ""); 20];
    for _ in 0..450 {
        town.send(&payer, thistle_wallet::Payment { id: None, recipients: recipients.clone() })
            .unwrap();
    }
    // The earliest payment is slow to answer.
    let id = shop.id;
    let earliest = payer.history().iter().find_map(|it| match it.kind {
        thistle_wallet::Kind::Sent { transaction, .. } => Some(transaction),
        _ => None,
    });
    town.world.filter(move |it| match crate::town::request(it) {
        Some(Request::Settle { lock, .. }) if it.from == id && Some(lock.tx) == earliest => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let wallet = shop.wallet.clone();
    let _sync = town.world.spawn(id, async move { wallet.sync().await });
    let has_most =
        town.world.run_until(Duration::from_secs(15), |_| shop.wallet.entries_made() > 5000);
    assert!(has_most, "they wait in line");
}

#[test]
fn the_date_of_a_check_of_the_coins_follows_a_clock_that_is_set_right() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let recipients = vec![recipient(shop.wallet.address(), 1, ""); 300];
    town.send(&payer, Payment { id: None, recipients }).unwrap();
    let (id, view) = (town.world.add_client(), shop.wallet.view_keys().clone());
    let config =
        Config { clock: Clock::Wall(|| WALL_MS.get()), restoring: true, ..Config::default() };
    let (client, disk) = (town.world.client(id), MemoryStore::new());
    let wallet =
        Wallet::open_watch_only(client, Box::new(disk.clone()), view, true, config).unwrap();
    let watcher = Holder { id, name: 2, wallet, disk };
    town.serve(&watcher);
    for day in [101, 100] {
        WALL_MS.set(day * DAY_MS);
        assert!(look(&mut town, &watcher).complete);
        assert_eq!(recent(&mut town, &watcher).coins_checked_unix_ms, Some(day * DAY_MS));
    }
}
