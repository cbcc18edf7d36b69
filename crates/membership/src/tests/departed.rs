//! Old left facts move to a store of their own, and no answer changes.

use std::ops::ControlFlow;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{PublicKey, hash};
use thistle_overlay::{Peer, Position, Prefix, Quorum, Seat, Stage, View};
use thistle_store::{MemoryStore, Store, StoreError, Table};

use super::fleet::{Fleet, Node, departed, founding};
use super::wire::{address, seconds};
use crate::fetching::pages::page;
use crate::message::{Extent, Message, Span};
use crate::roster::book::{Book, save_fact};
use crate::roster::fact::{Certificate, Fact};
use crate::tables;

fn left(position: Position) -> Fact {
    let key = PublicKey(hash("test-leaver", &position).0);
    let seat = Seat { position, key, stage: Stage::FOUNDER.left(), address: address(0) };
    Fact { seat, moves: 0 }
}

fn leavers(count: u64) -> impl Iterator<Item = Fact> {
    (0..count).map(|number| left(Position::of(&hash("test-leaver-position", &number))))
}

/// A disk with 40 founders and `departures`, as a release without a shelf leaves it.
fn aged(departures: u64) -> MemoryStore {
    let mut disk = MemoryStore::new();
    let founders = founding(40, 2, 1).1.into_iter().map(|seat| Fact { seat, moves: 0 });
    founders.chain(leavers(departures)).for_each(|fact| save_fact(&mut disk, &fact));
    disk.sync().unwrap();
    disk
}

fn open(disk: &MemoryStore, shelf: Option<&crate::Departed>) -> Result<Book, StoreError> {
    Book::load(disk, Quorum::default())?.extend_with(disk, shelf)
}

fn rows(store: &MemoryStore, table: Table) -> usize {
    let mut count = 0;
    let mut visit = |_: &[u8], _: &[u8]| {
        count += 1;
        ControlFlow::Continue(())
    };
    store.scan(table, &[], &mut visit).unwrap();
    count
}

fn facts_under(book: &Book, prefix: Prefix) -> Vec<Fact> {
    book.page(Extent::Whole, prefix.into(), usize::MAX)
}

fn assert_alike(book: &Book, plain: &Book, around: &Fact) {
    let (position, key) = (around.position(), &around.seat.key);
    assert_eq!((book.at(position), book.get(key)), (plain.at(position), plain.get(key)));
    let (roster, whole) = (book.roster(), plain.roster());
    assert_eq!((roster.at(position), roster.get(key)), (whole.at(position), whole.get(key)));
    assert_eq!(roster.known_groups(position), whole.known_groups(position));
    assert_eq!(roster.version(), whole.version());

    let view = whole.view(position);
    assert_eq!(roster.view(position), view);
    assert!(roster.includes(&view));
    let held = whole.at(position).map_or(Stage::ABSENT, |seat| seat.stage);
    let stages = || whole.seats_under(view.scope()).map(|seat| (seat.position, seat.stage));
    assert_eq!(View::new(view.scope(), stages()), view);
    for unknown in [(position, Stage(held.0 + 2)), (Position(position.0 ^ 1), Stage::FOUNDER)] {
        let other = View::new(view.scope(), [unknown].into_iter().chain(stages()));
        assert_eq!(roster.includes(&other), whole.includes(&other));
    }
    for prefix in [0, 5, 8, 9, 12, 13, 16, 17, 40, 64].map(|depth| Prefix::of(position, depth)) {
        assert_eq!(book.sum(Extent::Whole, prefix), plain.sum(Extent::Whole, prefix), "{prefix:?}");
        assert!(roster.seats_under(prefix).eq(whole.seats_under(prefix)));
        assert_eq!(facts_under(book, prefix), facts_under(plain, prefix));
    }
    let span = Span { first: position, last: Position(u64::MAX) };
    assert_eq!(
        page(book, 0, Extent::Current, span, true),
        page(plain, 0, Extent::Current, span, true)
    );
}

/// A change to `held`, an old fact of its seat, or an attempt to give its key or position to another.
fn offer(held: Fact, random: &mut ChaCha8Rng) -> Fact {
    let mut fact = held;
    // Close by, so that deep prefixes hold several.
    let beside = Position(held.position().0 ^ random.random::<u64>() >> random.random_range(0..30));
    match random.random_range(0..9) {
        0 => fact.seat.stage = held.seat.stage.next(random.random()).unwrap(),
        1 | 2 => fact = held.left(),
        3 => fact.moves += 1,
        4 => (fact.seat.address, fact.moves) = (address(random.random_range(0..9)), held.moves + 1),
        5 => fact.seat.stage = Stage::FOUNDER,
        6 => fact.seat.position = beside,
        7 => (fact.seat.key, fact.moves) = (left(beside).seat.key, held.moves + 1),
        _ => fact = left(beside),
    }
    fact
}

#[test]
fn a_book_with_a_shelf_answers_as_one_without_through_changes_and_restarts() {
    for seed in 0..12 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut disk, mut plain_disk) = (aged(200), aged(200));
        let shelf = departed(&MemoryStore::new(), [0, 3, 64][seed as usize % 3]);
        let mut book = open(&disk, Some(&shelf)).unwrap();
        let mut plain = open(&plain_disk, None).unwrap();
        for _ in 0..300 {
            // A few seats get most of the changes, so that they go to and fro.
            let facts = facts_under(&plain, Prefix::ROOT);
            let count = if random.random() { 12 } else { facts.len() };
            let fact = offer(*facts[..count].choose(&mut random).unwrap(), &mut random);
            assert_eq!(book.lacks(&fact), plain.lacks(&fact));
            match random.random_range(0..20) {
                0..4 => book.shelve(&mut disk).unwrap(),
                4 => {
                    let peer =
                        Peer { key: fact.seat.key, address: address(random.random_range(0..2)) };
                    assert_eq!(book.reroute(peer), plain.reroute(peer));
                }
                5 => {
                    book.save(&mut disk);
                    plain.save(&mut plain_disk);
                    disk.sync().unwrap();
                    // The shelf has taken the facts, and the main store has yet to let go of them.
                    book.shelve(&mut disk).unwrap();
                    disk.crash();
                    book = open(&disk, Some(&shelf)).unwrap();
                    plain = open(&plain_disk, None).unwrap();
                }
                _ => [&mut book, &mut plain]
                    .into_iter()
                    .for_each(|it| it.adopt(fact, &Certificate::new())),
            }
            assert_alike(&book, &plain, &fact);
            book.end_loans();
        }
        assert!(book.roster().idle_count() < plain.roster().idle_count() / 2);
    }
}

#[test]
fn a_store_from_before_the_shelf_opens_whole_and_keeps_only_a_few_idle_seats() {
    let (mut disk, shelf) = (aged(10_000), departed(&MemoryStore::new(), 128));
    let plain = open(&disk, None).unwrap();
    open(&disk, Some(&shelf)).unwrap().shelve(&mut disk).unwrap();
    let book = open(&disk, Some(&shelf)).unwrap();
    assert_eq!((book.roster().idle_count(), rows(&disk, tables::FACTS)), (128, 40 + 128));
    leavers(5).for_each(|fact| assert_alike(&book, &plain, &fact));
}

#[test]
fn a_shelf_that_is_missing_or_an_old_copy_is_damage() {
    let (mut disk, store) = (aged(100), MemoryStore::new());
    let mut book = open(&disk, Some(&departed(&store, 0))).unwrap();
    book.shelve(&mut disk).unwrap();
    let old_copy = store.snapshot();
    book.adopt(left(Position(5)), &Certificate::new());
    book.shelve(&mut disk).unwrap();
    for shelf in [None, Some(departed(&MemoryStore::new(), 0)), Some(departed(&old_copy, 0))] {
        assert!(matches!(open(&disk, shelf.as_ref()), Err(StoreError::Damaged(_))));
    }
    assert!(open(&disk, Some(&departed(&store, 0))).is_ok());
}

#[test]
fn a_full_disk_loses_no_fact() {
    let (mut disk, store) = (aged(100), MemoryStore::new());
    let shelf = departed(&store, 0);
    store.fail_next_sync();
    assert!(open(&disk, Some(&shelf)).unwrap().shelve(&mut disk).is_err());
    assert!(shelf.check().is_err());
    assert_eq!(rows(&disk, tables::FACTS), 140);
}

/// A fleet with shelves in which node 12 has joined and left, and its certificate as a member.
fn with_a_leaver() -> (Fleet, usize, Message) {
    with_one_that(crate::Membership::retire)
}

fn with_one_that(
    leaves: fn(&mut crate::Membership, thistle_protocol::Time),
) -> (Fleet, usize, Message) {
    let mut fleet = Fleet::found(12, 1);
    fleet.give_shelves();
    let leaver = fleet.join();
    fleet.run_until(seconds(10), Fleet::is_settled);
    let fact = fleet.fact(leaver);
    let jury: Vec<_> = fleet.jury(leaver).into_iter().map(|juror| fleet.seat(juror)).collect();
    let news =
        Message::News { fact, certificate: fleet.certificate(&jury[..5], &fact), relay: None };
    fleet.nodes[leaver].is_eager = false;
    fleet.act(leaver, leaves);
    fleet.run_until(seconds(10), |fleet| fleet.all_see(leaver, |stage| !stage.is_live()));
    fleet.kill(leaver);
    fleet.nodes[leaver].is_eager = true;
    fleet.run_for(seconds(10));
    (fleet, leaver, news)
}

#[test]
fn an_old_certificate_is_refused_from_the_shelf_also_after_a_restart_or_a_wipe() {
    let (mut fleet, leaver, replay) = with_a_leaver();
    fleet.kill(8);
    fleet.start(8);
    fleet.wipe(9);
    fleet.run_for(seconds(20));
    for number in fleet.running() {
        assert_eq!(fleet.node(number).roster().idle_count(), 0);
        fleet.forge((number + 1) % 12, number, &replay);
    }
    fleet.run_for(seconds(1));
    assert!(fleet.all_see(leaver, |stage| stage != Stage::ABSENT && !stage.is_live()));
}

#[test]
fn a_node_that_cannot_read_its_shelf_stops_instead_of_taking_an_old_certificate() {
    let (mut fleet, leaver, replay) = with_a_leaver();
    let (row, from, now) = (fleet.seat(leaver).position.0, fleet.nodes[1].peer, fleet.wire.now);
    let node = &mut fleet.nodes[0];
    node.shelf.as_mut().unwrap().put(Table(1), &row.to_be_bytes(), vec![0]);
    let outcome =
        node.running.as_mut().unwrap().handle(now, from, &replay.encode(), &mut node.disk);
    assert!(matches!(outcome, Err(StoreError::Damaged(_))));
}

#[test]
fn a_shelved_node_finds_its_seat_and_returns_with_an_empty_disk_at_a_new_address() {
    let (mut fleet, leaver, _) = with_one_that(crate::Membership::step_out);
    let position = fleet.seat(leaver).position;
    (fleet.nodes[leaver].admission, fleet.nodes[leaver].peer.address) = (None, address(1000));
    fleet.wipe(leaver);
    fleet.run_until(seconds(20), Fleet::is_settled);
    assert_eq!(fleet.seat(leaver).position, position);
}

#[test]
fn a_retired_seat_is_refused_from_the_shelf_whatever_its_key_asks_for() {
    let (mut fleet, leaver, _) = with_a_leaver();
    let left = fleet.fact(leaver);
    fleet.wipe(leaver);
    fleet.run_for(seconds(20));
    assert_eq!(fleet.node(leaver).waiting_for(), Some(crate::Wait::Retired));
    let seat = Seat { stage: left.seat.stage.next(0).unwrap(), ..left.seat };
    for moves in [0, 1, left.retired().moves, left.retired().moves + 1] {
        let petition = Message::Petition { fact: Fact { seat, moves }, admission: None };
        fleet.jury(leaver).into_iter().for_each(|juror| fleet.forge(leaver, juror, &petition));
        fleet.run_for(seconds(20));
        assert!(fleet.all_see(leaver, |stage| stage == left.seat.stage));
    }
}

#[test]
fn a_first_roster_goes_to_the_shelf_as_it_comes_and_survives_an_interruption() {
    let mut fleet = Fleet::found(8, 1);
    for node in &mut fleet.nodes {
        leavers(6_000).for_each(|fact| save_fact(&mut node.disk, &fact));
        node.disk.sync().unwrap();
    }
    fleet.give_shelves();
    let newcomer = fleet.add();
    let shelf = departed(fleet.nodes[newcomer].shelf.as_ref().unwrap(), 0);
    fleet.start(newcomer);
    fleet.run_until(seconds(3), |_| shelf.tally().seats > 1_000);
    fleet.kill(newcomer);
    fleet.start(newcomer);
    assert!(fleet.node(newcomer).roster().get(&leavers(1).next().unwrap().seat.key).is_none());
    fleet.run_until(seconds(5), |fleet| !fleet.node(newcomer).roster().live().is_empty());
    assert!(fleet.node(newcomer).roster().idle_count() <= 128);
    assert!(fleet.agrees());
    let sum = |node: &Node| {
        let shelf = departed(node.shelf.as_ref().unwrap(), 0);
        open(&node.disk, Some(&shelf)).unwrap().sum(Extent::Whole, Prefix::ROOT)
    };
    assert_eq!(sum(&fleet.nodes[newcomer]), sum(&fleet.nodes[0]));
}
