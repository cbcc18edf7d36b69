//! Dates follow the wall clock, wherever it jumps.

use std::cell::Cell;

use thistle_store::MemoryStore;
use thistle_wallet::{Clock, Config};

use crate::town::{Town, plain};

const DAY_MS: u64 = 24 * 3600 * 1000;

thread_local!(static WALL_MS: Cell<u64> = const { Cell::new(0) });

#[test]
fn a_wallet_that_stays_open_dates_each_payment_by_the_clock_of_that_moment() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let payer = town.create(1);
    WALL_MS.set(100 * DAY_MS);
    let config = Config { clock: Clock::Wall(|| WALL_MS.get()), ..Config::default() };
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
#[should_panic(expected = "it has the day of the sync")] // Known bug: history-dates-by-collection
fn a_payment_that_came_while_its_wallet_was_closed_has_the_day_that_it_came() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let config = Config { clock: Clock::Wall(|| WALL_MS.get()), ..Config::default() };
    let disk = town.create(1).disk.snapshot();
    let payer = town.open_with(1, disk, config.clone());
    let shop = town.open_with(2, MemoryStore::new(), config);
    WALL_MS.set(100 * DAY_MS);
    town.send(&payer, plain(&shop, 10)).unwrap();
    WALL_MS.set(103 * DAY_MS);
    town.sync(&shop);
    assert_eq!(shop.history()[0].unix_ms / DAY_MS, 100, "it has the day of the sync");
}
