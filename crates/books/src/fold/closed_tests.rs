//! The dates around a close, one kind of entry at a time.

use std::rc::Rc;

use thistle_crypto::Hash;
use thistle_money::{Amount, Input, NetworkId, Source, Steering};
use thistle_store::{MemoryStore, StoreExt};

use super::DAY_MS;
use super::tables::HEAD;
use crate::books::Books;
use crate::log::{Intent, Record};
use crate::plan::{Built, Plan};
use crate::{Keyring, Order, Payment, Power, Seed, address_of};

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

fn keys() -> Keyring {
    Keyring { power: Power::Watch, ..Keyring::of_seed(&Seed([2; 32]), NETWORK) }
}

fn open(disk: &MemoryStore) -> Books {
    Books::open(Box::new(disk.clone()), &keys(), false).unwrap()
}

fn coin() -> Input {
    keys().view.own_output(Source::Genesis, 0, Amount(100)).as_input(Source::Genesis, 0)
}

/// It is planned on day 3.
fn payment(books: &Books) -> Rc<Built> {
    let payment = Payment::to(address_of(&Seed([5; 32]), NETWORK), Amount(1));
    let plan = Plan {
        entropy: Hash([3; 32]),
        unix_ms: 3 * DAY_MS,
        inputs: vec![coin()],
        orders: vec![Order::new(&payment, NETWORK).unwrap()],
        change: vec![Amount(99)],
        steering: Steering::default(),
    };
    books.build(plan).unwrap()
}

fn fold(books: &mut Books, records: impl IntoIterator<Item = Record>) {
    records.into_iter().for_each(|it| books.fold(it, None, 0).unwrap());
}

fn days(books: &Books) -> Vec<u64> {
    let postings = books.postings(0, 10).unwrap().into_iter();
    postings.map(|(_, it)| books.shown(it).unwrap().unix_ms / DAY_MS).collect()
}

fn closed(days: u32) -> Record {
    Record::Closed { days }
}

#[test]
fn a_transaction_has_the_floor_of_its_intent_whether_it_pays_or_burns_also_after_a_restart() {
    for (is_burnt, first_close, day) in [(false, 5, 5), (true, 5, 5), (false, 2, 3), (true, 2, 3)] {
        let disk = MemoryStore::new();
        let mut books = open(&disk);
        let built = payment(&books);
        let intent = Record::Intent(Intent::new(&built, []));
        fold(&mut books, [closed(first_close), closed(1), intent, closed(9)]);
        books.sync().unwrap();
        let mut books = open(&disk);
        fold(&mut books, [Record::Ended { transaction: built.id(), is_burnt }]);
        assert_eq!(days(&books), [day]);
    }
}

#[test]
fn a_previewed_payment_follows_the_floor_until_the_fold_has_its_intent() {
    for (first_close, day) in [(5, 5), (2, 3)] {
        let mut books = open(&MemoryStore::new());
        let built = payment(&books);
        books.preview_transfer(Rc::clone(&built)).unwrap();
        books.close_transfer(&built.id(), false).unwrap();
        fold(&mut books, [closed(first_close)]);
        assert_eq!(days(&books), [day]);
        fold(&mut books, [Record::Intent(Intent::new(&built, [])), closed(9)]);
        assert_eq!(days(&books), [day]);
    }
}

#[test]
fn so_does_a_loss_that_a_watcher_has_seen_first() {
    let mut books = open(&MemoryStore::new());
    books.record_lost(coin(), 3 * DAY_MS).unwrap();
    fold(&mut books, [closed(5)]);
    assert_eq!(days(&books), [5]);
    fold(&mut books, [Record::Lost { coin: coin(), unix_ms: 4 * DAY_MS }, closed(9)]);
    assert_eq!(days(&books), [5]);
}

#[test]
fn a_close_keeps_its_encoding_and_gives_the_store_a_format_that_0_7_0_refuses() {
    assert_eq!(closed(258).encode(), [15, 2, 1, 0, 0]);
    let disk = MemoryStore::new();
    let mut books = open(&disk);
    fold(&mut books, [closed(0)]);
    books.sync().unwrap();
    assert_eq!(open(&disk).floor_ms(), Some(0));
    assert_eq!(disk.load(HEAD, b"format"), Ok(Some(6_u32)));
}
