//! Books with more coins than they read at once.

use std::collections::BTreeSet;

use thistle_client::Stalls;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{Amount, Input, NetworkId, OneTimeKey, Source};
use thistle_overlay::Cell;
use thistle_protocol::{Time, position_of};
use thistle_store::MemoryStore;

use super::ranks::{MAX_RANKS, Rank};
use super::{Books, End};
use crate::plan::bare_coin;
use crate::{Keyring, Seed};

fn open(disk: &MemoryStore) -> Books {
    let keys = Keyring::of_seed(&Seed([2; 32]), NetworkId(Hash([1; 32])));
    Books::open(Box::new(disk.clone()), &keys, false).unwrap()
}

fn add(books: &mut Books, number: usize) -> Rank {
    let Hash(bytes) = hash("coin", &(number as u64));
    let (amount, key) = (Amount(1 + u64::from(bytes[0])), OneTimeKey(PublicKey(bytes)));
    let input = Input { key, amount, source: Source::Genesis, index: 0 };
    books.add_coin(&bare_coin(input), false).unwrap();
    (amount.0, key)
}

fn offered(books: &Books, end: End, least: u64, limit: usize) -> Vec<Rank> {
    books.usable_coins_from(end, least, limit, |_| true).unwrap()
}

#[test]
fn coins_are_offered_in_order_whichever_of_them_are_in_memory() {
    let books = &mut open(&MemoryStore::new());
    let mut coins = BTreeSet::from_iter((0..MAX_RANKS + 3000).map(|it| add(books, it)));
    let limits =
        [(0, 16), (200, 1), (0, 5000), (10, usize::MAX), (0, 100), (255, 900), (0, 65_000)];
    for (round, (least, limit)) in limits.into_iter().cycle().take(9).enumerate() {
        let expected = coins.iter().filter(|it| it.0 >= least).take(limit);
        let found = offered(books, End::Smallest, least, limit);
        assert!(found.iter().eq(expected), "in round {round}");
        // Equal amounts come in any order.
        let largest = offered(books, End::Largest, 0, 400);
        assert!(largest.iter().all(|it| coins.contains(it)));
        assert!(largest.iter().map(|it| it.0).eq(coins.iter().rev().take(400).map(|it| it.0)));
        for coin in found.iter().take(2000) {
            books.retire_coin(&coin.1).unwrap();
            coins.remove(coin);
        }
        coins.extend((0..1000).map(|it| add(books, (round + 1) * 100_000 + it)));
    }
}

#[test]
fn the_smallest_coins_are_found_without_stepping_over_spent_ones_again() {
    let books = &mut open(&MemoryStore::new());
    let coins = BTreeSet::from_iter((0..3000).map(|it| add(books, it)));
    for (_, key) in offered(books, End::Smallest, 0, 160) {
        books.retire_coin(&key).unwrap();
    }
    assert!(books.ranks.borrow().end() > coins.iter().nth(159).copied());
}

#[test]
fn the_first_stall_is_applied_in_steps_and_no_frozen_coin_is_offered_meanwhile() {
    let books = &mut open(&MemoryStore::new());
    let mut coins = Vec::from_iter((0..2000).map(|it| add(books, it)));
    let cell_of = |(_, key): Rank| Cell::new(7 << 61, position_of(&key.address()).0);
    let mut stalls = Stalls::new([cell_of(coins[0])]);
    books.set_stalls(Time(0), stalls.clone()).unwrap();
    let mut steps = 0;
    while !books.frost.is_whole() {
        let usable = offered(books, End::Smallest, 0, usize::MAX);
        let is_free = |(_, key): &&Rank| !stalls.contains(&key.address());
        assert!(usable.iter().eq(BTreeSet::from_iter(coins.iter().filter(is_free))));
        // Sales go on, and the list changes.
        steps += 1;
        coins.extend((0..50).map(|it| add(books, steps * 10_000 + it)));
        stalls = Stalls::new([cell_of(coins[steps / 2])]);
        books.set_stalls(Time(0), stalls.clone()).unwrap();
        books.read_for_frost().unwrap();
    }
    let frozen = coins.iter().map(|it| it.1).filter(|key| stalls.contains(&key.address()));
    assert!(books.frost.coins.keys().copied().eq(BTreeSet::from_iter(frozen)));
    assert!(steps >= 7 && books.frost.long_readings == 1, "{steps} steps");
}
