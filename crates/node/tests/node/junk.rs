//! What one lying member can make its neighbours store.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{PublicKey, hash};
use thistle_money::{Address, Compact, Effect, Input, Lock, OneTimeKey, Signed, Transaction, TxId};
use thistle_node::Config;
use thistle_overlay::GroupId;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::limits::{MAX_MESSAGE_BYTES, MAX_PAGE_ENTRIES};
use thistle_protocol::replication::{
    Answer, Entry, Item, Key, Kind, Message as Replication, Query, Word,
};
use thistle_protocol::{Held, Message, Record, Request, ShortId, position_of};
use thistle_store::{Store, Table, encode};
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::inboxes::note;
use crate::{SOON, Scene, is_burnt, item, lock, record};

const WITNESSES: thistle_store::Table = thistle_store::Table(26);

const LINKS: Table = Table(5);
const LONE: Table = Table(25);

type Items = BTreeMap<Key, Item>;

/// The first node adds `listed` to the pages of its log, and hands them out.
fn list(scene: &mut Scene, listed: &Items) {
    let nodes = scene.world.nodes();
    list_to_each(scene, nodes[0], nodes[1..].iter().map(|node| (*node, listed)).collect());
}

fn list_to_each(scene: &mut Scene, liar: Id, listed: BTreeMap<Id, &Items>) {
    let caught = Rc::new(RefCell::new(Vec::new()));
    let (catch, readers) = (caught.clone(), Vec::from_iter(listed.keys().copied()));
    let filter = scene.world.filter(move |envelope| {
        let Message::Replication(message) = &envelope.message else { return Verdict::Pass };
        let reader =
            match message {
                Replication::Answer {
                    body: Answer::Tail { .. } | Answer::Brief { .. }, ..
                } if envelope.from == liar => envelope.to,
                Replication::Query(_, Query::Fetch(_)) if envelope.to == liar => envelope.from,
                _ => return Verdict::Pass,
            };
        if !readers.contains(&reader) {
            return Verdict::Pass;
        }
        catch.borrow_mut().push((reader, message.clone()));
        Verdict::Drop
    });
    let mut unread =
        BTreeMap::from_iter(listed.iter().map(|(reader, items)| (*reader, items.iter())));
    let (end, mut disk) = (scene.world.now() + 3 * SOON, (0, 0));
    while scene.world.now() < end {
        scene.world.run_for(Duration::from_millis(10));
        for (reader, message) in caught.take() {
            let (id, body) = match message {
                Replication::Answer { id, log, drops, mut body } => {
                    let (Answer::Tail { entries, .. } | Answer::Brief { entries, .. }) = &mut body
                    else {
                        unreachable!()
                    };
                    let page = unread.get_mut(&reader).unwrap().take(MAX_PAGE_ENTRIES);
                    entries
                        .extend(page.map(|(key, it)| Entry { key: *key, version: it.version() }));
                    disk = (log, drops);
                    (id, body)
                }
                Replication::Query(id, Query::Fetch(keys)) => {
                    let find = |key| listed[&reader].get(key).cloned();
                    (id, Answer::Items(keys.iter().map(find).collect()))
                }
                _ => unreachable!(),
            };
            let answer = Replication::Answer { id, log: disk.0, drops: disk.1, body };
            scene.world.deliver(liar, reader, Message::Replication(answer));
        }
        for reader in listed.keys().filter(|reader| unread[reader].len() > 0) {
            scene.world.deliver(liar, *reader, Message::Replication(Replication::Changed));
        }
    }
    scene.world.lift(filter);
}

/// The most of `items` that any node but the first holds.
fn most_held(scene: &Scene, items: &Items) -> usize {
    let held = |node: &Id| {
        items.keys().filter_map(|key| item(&scene.world, *node, key.address, key.kind)).count()
    };
    scene.world.nodes()[1..].iter().map(held).max().unwrap()
}

fn made_up(number: u32) -> Lock {
    Lock { key: OneTimeKey(PublicKey(hash("key", &number).0)), tx: TxId(hash("tx", &number)) }
}

/// The first node's word.
fn word(scene: &Scene, address: Address, tx: TxId) -> (Key, Item) {
    let word = Word { tx: ShortId::of(tx), speaker: scene.world.peer(scene.world.nodes()[0]).key };
    (word.key(address), Item::Word(word))
}

fn bare_words(scene: &Scene, count: u32) -> Items {
    (0..count).map(made_up).map(|lock| word(scene, lock.address(), lock.tx)).collect()
}

fn filed(record: Record) -> (Key, Item) {
    (Key { address: record.address(), kind: Kind::Spend }, Item::Spend(record))
}

/// The spend of a coin that nobody has paid.
fn orphan(scene: &Scene, name: u64) -> Record {
    let spend = scene.world.purse(0).pay(name).1.pay(0).0;
    Record { tx: lock(&spend).tx, held: Held::Bare(spend.compact()), rival: None }
}

fn retire_after(mut scene: Scene, junk: &Items) {
    list(&mut scene, junk);
    let nodes = scene.world.nodes();
    scene.world.crash(nodes[0]);
    scene.world.run_for(2 * SOON);
    scene.world.retire(nodes[1]);
    let has_retired = scene.world.run_until(3 * SOON, |world| world.has_retired(nodes[1]));
    assert!(has_retired, "junk holds up a retirement");
}

#[test]
fn words_with_no_record_behind_them_are_not_copied() {
    let mut scene = Scene::new(7);
    let words = bare_words(&scene, 1000);
    list(&mut scene, &words);
    assert_eq!(most_held(&scene, &words), 0, "words with no record");
}

#[test]
fn a_word_that_is_listed_ahead_of_its_record_is_copied() {
    // Both are made up, so each uses its lister's allowance.
    for lone_allowance in [600, Config::default().lone_allowance] {
        let mut scene = Scene::of(tight(7, lone_allowance, Config::default().lone_entries));
        let records = Vec::from_iter((100..400).map(|name| orphan(&scene, name)));
        let words = Items::from_iter(records.iter().map(|it| word(&scene, it.address(), it.tx)));
        list(&mut scene, &words);
        list(&mut scene, &records.into_iter().map(filed).collect());
        assert_eq!(most_held(&scene, &words), lone_allowance - 300);
    }
}

#[test]
fn words_with_no_record_behind_them_hold_up_no_retirement() {
    let scene = Scene::new(9);
    let words = bare_words(&scene, 30_000);
    retire_after(scene, &words);
}

fn marked_settles(numbers: Range<u32>) -> Items {
    let settle =
        |Lock { key, tx }| Record { tx, held: Held::Settle { key, is_marked: true }, rival: None };
    numbers.map(made_up).map(settle).map(filed).collect()
}

#[test]
fn marks_on_made_up_settles_hold_up_no_retirement() {
    retire_after(Scene::new(9), &marked_settles(0..30_000));
}

#[test]
fn marks_on_made_up_settles_leave_a_bounded_number_of_words() {
    let mut scene = Scene::new(7);
    list(&mut scene, &marked_settles(0..5000));
    assert!(
        most_held(&scene, &bare_words(&scene, 5000)) <= Config::default().lone_allowance,
        "every word is kept"
    );
}

#[test]
fn a_member_cannot_plant_any_number_of_spends_of_coins_that_never_were() {
    let mut scene = Scene::new(7);
    let nodes = scene.world.nodes();
    let junk = Vec::from_iter((100..4100).map(|name| orphan(&scene, name)));
    for (id, parcel) in (0..).zip(junk.chunks(100)) {
        let offer = Replication::Query(id, Query::Keep(parcel.to_vec()));
        scene.world.send(nodes[0], nodes[1], Message::Replication(offer));
        scene.world.run_for(Duration::from_millis(100));
    }
    scene.world.run_for(12 * SOON);
    let relayed = junk.iter().filter_map(|it| record(&scene.world, nodes[2], it.address()));
    assert!(relayed.count() <= Config::default().lone_allowance, "every spend is kept");
}

#[test]
#[should_panic(expected = "unpaid notes")] // Known bug: one-liar-fills-an-inbox-with-no-toll
fn a_member_cannot_plant_any_number_of_unpaid_notes() {
    let (mut scene, address) = (Scene::new(7), Address::of(&Purse::secret(900).public()));
    let file =
        |note| (Key { address, kind: Kind::Note(NoteId::of(&note)) }, Item::Note(Box::new(note)));
    let notes = Items::from_iter((0..8000).map(note).map(file));
    // One call has time for about half of them.
    for numbers in [0..4000, 4000..8000] {
        list(&mut scene, &numbers.map(note).map(file).collect());
    }
    assert!(most_held(&scene, &notes) <= 4096, "unpaid notes pass the cheap size");
}

/// A network whose nodes take `lone_allowance` items on one neighbour's word, and remember `lone_entries` more.
pub fn tight(nodes: usize, lone_allowance: usize, lone_entries: usize) -> Plan {
    let config = Config { lone_allowance, lone_entries, ..Config::default() };
    Plan { nodes, outputs: Purse::outputs(64), config, ..Plan::default() }
}

/// `liar` lists other marked settles to each of the rest, and this returns them all.
fn flood(scene: &mut Scene, liar: Id, each: u32) -> Items {
    let nodes = scene.world.nodes();
    let first = nodes.iter().position(|it| *it == liar).unwrap() as u32 * 1_000_000;
    let share = |index| marked_settles(first + index * each..first + (index + 1) * each);
    let shares = Vec::from_iter((0..nodes.len() as u32).map(share));
    list_to_each(scene, liar, nodes.into_iter().filter(|it| *it != liar).zip(&shares).collect());
    shares.into_iter().flatten().collect()
}

/// Has `marker` alone mark the spends of some genesis coins, and returns their addresses.
fn lone_marks(scene: &mut Scene, marker: Id, coins: impl Iterator<Item = u32>) -> Vec<Address> {
    let spends = Vec::from_iter(coins.map(|it| scene.world.purse(it).pay(100 + u64::from(it)).0));
    spends.iter().for_each(|spend| drop(scene.offer(marker, spend)));
    // It loses their witnesses, as release 0.7.0 could. By those the others would mark them too.
    scene.world.crash(marker);
    let mut disk = scene.world.disk(marker);
    spends.iter().for_each(|spend| disk.delete(WITNESSES, &spend.address().0.0));
    disk.sync().unwrap();
    scene.world.restart(marker);
    spends.iter().map(|spend| spend.address()).collect()
}

fn is_sealed(world: &World, node: Id, address: &Address) -> bool {
    world.node(node).is_some_and(|it| it.sealed_group(position_of(address)).is_some())
}

/// Restarts `members`, which then need each other's reports, and runs until they have sealed at `addresses`.
fn reseal(scene: &mut Scene, members: &[Id], addresses: &[Address]) {
    members.iter().for_each(|node| scene.world.restart(*node));
    let are_sealed = |world: &World| {
        members.iter().all(|it| addresses.iter().all(|at| is_sealed(world, *it, at)))
    };
    assert!(scene.world.run_until(6 * SOON, are_sealed));
}

/// The two that are silent may be honest markers, and two of those that are heard may have lied.
#[test]
fn a_member_that_hears_only_a_majority_seals_with_all_that_any_of_them_holds() {
    for seed in 0..12 {
        let mut scene = Scene::of(Plan { seed, ..tight(7, 0, [1, 8, 1000][seed as usize % 3]) });
        let nodes = scene.world.nodes();
        let mut lone = lone_marks(&mut scene, nodes[0], 0..20);
        lone.extend(lone_marks(&mut scene, nodes[1], 10..30));
        // The later seeds' links are saved before the restart.
        scene.world.run_for(SOON * seed as u32);
        assert!(lone.iter().all(|address| record(&scene.world, nodes[2], *address).is_none()));
        nodes[5..].iter().for_each(|node| scene.world.crash(*node));
        reseal(&mut scene, &nodes[..5], &lone);
        for address in lone {
            assert!(record(&scene.world, nodes[2], address).is_some(), "hidden in seed {seed}");
        }
    }
}

#[test]
fn seals_beside_two_liars_take_none_of_their_junk_although_the_honest_have_lone_items_too() {
    for each in [50, 500] {
        let mut scene = Scene::of(tight(7, 0, 100));
        let nodes = scene.world.nodes();
        let mut junk = flood(&mut scene, nodes[0], each);
        junk.extend(flood(&mut scene, nodes[1], each));
        for (coin, node) in (0..).zip(&nodes[2..]) {
            lone_marks(&mut scene, *node, coin..coin + 1);
        }
        scene.world.run_for(4 * SOON);
        let places = Vec::from_iter((0..64).map(|number| made_up(number).address()));
        (0..3).for_each(|_| reseal(&mut scene, &nodes[2..], &places));
        assert_eq!(most_held(&scene, &junk), 0);
    }
}

#[test]
fn a_leaver_is_released_however_many_lone_items_it_has() {
    for lone_entries in [2, 1000] {
        let mut scene = Scene::of(tight(9, 0, lone_entries));
        let leaver = scene.world.nodes()[0];
        lone_marks(&mut scene, leaver, 0..40);
        scene.world.run_for(SOON);
        scene.world.retire(leaver);
        assert!(scene.world.run_until(3 * SOON, |world| world.has_retired(leaver)));
    }
}

fn has_lone_rows(world: &World, node: Id) -> bool {
    let mut is_found = false;
    let mut find = |_: &[u8], _: &[u8]| {
        is_found = true;
        ControlFlow::Break(())
    };
    world.disk(node).scan(LONE, &[], &mut find).unwrap();
    is_found
}

/// A later start, whose roster has the lister again, would take the cursor for a full copy.
#[test]
fn a_cursor_goes_with_its_lone_entries_if_the_roster_lacks_their_lister() {
    let mut scene = Scene::new(7);
    scene.world.run_for(4 * SOON);
    let (world, stranger) = (&mut scene.world, Purse::secret(900).public());
    let [reader, other, ..] = world.nodes()[..] else { unreachable!() };
    world.crash(reader);
    let (mut disk, alias) = (world.disk(reader), stranger.0.map(|byte| !byte));
    let (key, item) = filed(Record::of_settle(made_up(0)));
    let entry = Entry { key, version: item.version() };
    let name = (key, stranger, hash("thistle/lone", &entry));
    disk.put(LONE, &encode(&name), encode(&(stranger, entry)));
    disk.put(LINKS, &alias, disk.get(LINKS, &world.peer(other).key.0).unwrap().unwrap());
    disk.sync().unwrap();
    world.restart(reader);
    assert!(world.run_until(6 * SOON, |world| !has_lone_rows(world, reader)));
    assert_eq!(world.disk(reader).get(LINKS, &alias), Ok(None), "the cursor outlives them");
}

#[test]
fn what_was_waived_for_an_evicted_member_is_needed_again_once_it_is_back() {
    for is_restarted in [false, true] {
        let mut scene = Scene::of(tight(8, 0, 1000));
        let address = scene.world.purse(0).key().address();
        let group = scene.world.group(address);
        let (marker, reader) = (group[0], group[1]);
        let has_put_off = |world: &World| has_lone_rows(world, reader);
        lone_marks(&mut scene, marker, 0..1);
        assert!(scene.world.run_until(SOON, has_put_off));
        scene.world.run_for(4 * SOON);
        scene.isolate(marker);
        assert!(scene.world.run_until(12 * SOON, |it| !it.group(address).contains(&marker)));
        scene.world.run_for(SOON);
        // It stays out for as long as it cannot copy.
        let blind = scene.world.filter(move |envelope| match envelope.message {
            Message::Replication(Replication::Answer { .. }) if envelope.to == marker => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        scene.world.heal();
        assert!(scene.world.run_until(3 * SOON, |world| !has_put_off(world)), "nothing is waived");
        if is_restarted {
            scene.world.run_for(Duration::from_millis(50));
            scene.world.crash(reader);
        }
        scene.world.lift(blind);
        assert!(scene.world.run_until(12 * SOON, |it| it.group(address).contains(&marker)));
        if is_restarted {
            scene.world.restart(reader);
        }
        assert!(scene.world.run_until(6 * SOON, has_put_off), "its mark is forgotten");
    }
}

/// Each honest node has more of the liar's junk, with its words, than its neighbours take from it.
#[test]
fn junk_that_honest_nodes_relay_stops_no_handover() {
    let mut scene = Scene::of(tight(10, 32, 1000));
    let nodes = scene.world.nodes();
    let junk = flood(&mut scene, nodes[0], 2000);
    scene.world.run_for(3 * SOON);
    // The liar has one allowance where it is a member, and one elsewhere.
    assert!(most_held(&scene, &junk) <= nodes.len() * 2 * 32);
    nodes[..2].iter().for_each(|node| scene.world.crash(*node));
    scene.world.run_for(6 * SOON);
    scene.world.retire(nodes[2]);
    assert!(scene.world.run_until(6 * SOON, |world| world.has_retired(nodes[2])));
    for coin in 0..16 {
        scene.write(&scene.world.purse(coin).pay(100 + u64::from(coin)).0).unwrap();
    }
}

#[test]
fn nor_does_it_crowd_out_a_mark_or_a_burn_that_one_member_has() {
    let mut scene = Scene::of(tight(7, 8, 1000));
    let nodes = scene.world.nodes();
    // It passes none on, so that it does not come to have three holders.
    let (relay, others) = (nodes[1], nodes[3..].to_vec());
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Replication(Replication::Answer {
            body: Answer::Tail { .. } | Answer::Brief { .. },
            ..
        }) if others.contains(&envelope.to) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    list_to_each(&mut scene, nodes[0], [(relay, &marked_settles(0..100))].into());
    let witnessed = scene.world.purse(1).pay(101).0;
    scene.offer(relay, &witnessed);
    scene.await_records(&nodes[2..3], witnessed.address(), Record::is_marked);

    let coin = scene.paid(100);
    for half in [101, 102].map(|name| Request::write(Box::new(coin.pay(name).0))) {
        scene.world.deliver(scene.client, relay, Message::request(1, GroupId::NONE, half));
    }
    let is_unmarked_burn = |it: &Record| is_burnt(it) && !it.is_marked();
    scene.await_records(&nodes[1..3], coin.key().address(), is_unmarked_burn);

    // With no witness, nobody else can mark it.
    let marked = lone_marks(&mut scene, relay, 3..4)[0];
    scene.await_records(&nodes[2..3], marked, |_| true);
}

#[test]
fn unpaid_notes_fill_no_store_and_make_no_toll_unpayable() {
    let config = Config { unbacked_quota_bytes: 32 * 10_000, ..Config::default() };
    let mut scene = Scene::of(Plan { nodes: 7, config, ..Plan::default() });
    let inbox = Purse::secret(900).public();
    let key = |note: &_| Key { address: Address::of(&inbox), kind: Kind::Note(NoteId::of(note)) };
    let notes = Items::from_iter((0..1000).map(note).map(|it| (key(&it), Item::Note(it.into()))));
    list(&mut scene, &notes);
    assert!(most_held(&scene, &notes) < 200);
    let client = scene.world.client(scene.client);
    let post = async move { client.post(inbox, &note(1000)).await };
    scene.world.block_on(scene.client, post).unwrap();
}

#[test]
fn a_member_with_no_allowance_left_still_catches_up_from_the_logs_alone() {
    let mut scene = Scene::of(tight(7, 0, 4));
    let sleeper = scene.world.nodes()[0];
    scene.world.run_for(4 * SOON);
    scene.world.crash(sleeper);
    let spends = Vec::from_iter((0..40).map(|it| scene.world.purse(it).pay(100 + u64::from(it)).0));
    spends.iter().for_each(|spend| scene.write(spend).unwrap());
    scene.world.filter(|envelope| {
        let Message::Replication(message) = &envelope.message else { return Verdict::Pass };
        assert!(!matches!(message, Replication::Query(_, Query::Range { .. })), "it compares all");
        Verdict::Pass
    });
    let addresses = Vec::from_iter(spends.iter().map(|spend| spend.address()));
    reseal(&mut scene, &[sleeper], &addresses);
    addresses.iter().for_each(|at| scene.await_records(&[sleeper], *at, Record::is_marked));
}

#[test]
#[should_panic(expected = "junk came in")] // Known bug: a-seal-that-needs-a-crowded-member-takes-junk
fn a_seal_takes_no_junk_beside_an_honest_member_with_more_lone_marks_than_are_remembered() {
    let mut scene = Scene::of(tight(7, 0, 8));
    let nodes = scene.world.nodes();
    let lone = lone_marks(&mut scene, nodes[2], 0..20);
    let junk = marked_settles(0..100);
    for liar in &nodes[..2] {
        scene.world.crash(*liar);
    }
    // One liar falls silent, and the other has the junk on its disk.
    let mut disk = scene.world.disk(nodes[0]);
    for item in junk.values() {
        let Item::Spend(record) = item else { unreachable!() };
        thistle_world::plant(&mut disk, scene.world.network().id(), record.clone());
    }
    disk.sync().unwrap();
    scene.world.restart(nodes[0]);
    list(&mut scene, &junk);
    reseal(&mut scene, &nodes[2..], &lone);
    assert_eq!(most_held(&scene, &junk), 0, "junk came in");
}

#[test]
fn settles_whose_ids_begin_like_that_of_a_saved_spend_use_up_the_allowance() {
    let mut scene = Scene::of(tight(7, 8, 1000));
    let spend = scene.world.purse(0).pay(100).0;
    scene.write(&spend).unwrap();
    let twin = |number: u128| {
        let mut twin = lock(&spend);
        twin.tx.0.0[16..].copy_from_slice(&number.to_be_bytes());
        filed(Record::of_settle(twin))
    };
    let twins = Items::from_iter((0..100).map(twin));
    list(&mut scene, &twins);
    assert_eq!(most_held(&scene, &twins), 8);
}

#[test]
fn a_spend_that_one_member_took_reaches_all_with_no_allowance_left() {
    let mut scene = Scene::of(tight(7, 0, 1000));
    let (nodes, spend) = (scene.world.nodes(), scene.paid(100).pay(101).0);
    scene.offer(nodes[0], &spend);
    scene.await_records(&nodes, spend.address(), Record::is_marked);
}

/// One member takes a spend, and `befall` happens before any other can read its log.
fn assert_spreads_after(befall: impl FnOnce(&mut Scene, Id)) {
    let mut scene = Scene::of(Plan { outputs: Purse::outputs(2000), ..tight(7, 0, 1000) });
    let (nodes, spend) = (scene.world.nodes(), scene.paid(5000).pay(5001).0);
    let marker = nodes[0];
    let gag = scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == marker => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.offer(marker, &spend);
    befall(&mut scene, marker);
    scene.world.lift(gag);
    scene.world.run_for(SOON);
    scene.await_records(&nodes, spend.address(), Record::is_marked);
}

#[test]
fn so_does_one_whose_member_loses_power_some_seconds_later() {
    assert_spreads_after(|scene, marker| {
        scene.world.run_for(SOON / 2);
        scene.world.restart(marker);
    });
}

#[test]
fn and_one_whose_member_is_stopped_at_once() {
    assert_spreads_after(|scene, marker| {
        scene.world.stop(marker);
        scene.world.restart(marker);
    });
}

#[test]
fn and_one_whose_member_at_once_takes_more_writes_than_it_keeps_witnesses_in_memory() {
    assert_spreads_after(|scene, marker| {
        for coin in 1..2000 {
            let write = Request::write(Box::new(scene.world.purse(coin).pay(1).0));
            let message = Message::request(coin.into(), GroupId::NONE, write);
            scene.world.send(scene.client, marker, message);
            scene.world.run_for(Duration::from_micros(500));
        }
    });
}

#[test]
fn a_witness_is_stored_from_its_mark_until_its_settle() {
    let mut scene = Scene::new(7);
    let stored = |scene: &Scene| {
        let (disk, mut rows) = (scene.world.disk(scene.world.nodes()[0]), 0);
        let count = &mut |_: &[u8], _: &[u8]| {
            rows += 1;
            std::ops::ControlFlow::Continue(())
        };
        disk.scan(WITNESSES, &[], count).unwrap();
        rows
    };
    let spend = scene.paid(100).pay(101).0;
    for _ in 0..100 {
        scene.world.run_for(SOON / 100);
        assert_eq!(stored(&scene), 0);
    }
    scene.vouches(&spend);
    scene.world.run_for(SOON);
    assert_eq!(stored(&scene), 1);
    scene.world.restart(scene.world.nodes()[0]);
    scene.world.settle();
    assert_eq!(stored(&scene), 1);
    scene.write(&spend).unwrap();
    scene.world.run_for(SOON);
    assert_eq!(stored(&scene), 0);
}

#[test]
fn a_spend_whose_only_member_loses_power_as_it_answers_reaches_all_with_no_allowance_left() {
    let mut scene = Scene::of(tight(7, 0, 1000));
    let nodes = scene.world.nodes();
    let spend = scene.world.purse(0).pay(100).0;
    let address = spend.address();
    scene.offer(nodes[0], &spend);
    scene.world.restart(nodes[0]);
    let has_spread = scene.world.run_until(6 * SOON, |it| record(it, nodes[1], address).is_some());
    assert!(has_spread, "it reached no other");
}

fn give_all_a_history(scene: &mut Scene) {
    let (nodes, network) = (scene.world.nodes(), scene.world.network().id());
    let old = Vec::from_iter((0..3000).map(made_up).map(Record::of_settle));
    for node in &nodes {
        scene.world.crash(*node);
        let mut disk = scene.world.disk(*node);
        old.iter().for_each(|it| thistle_world::plant(&mut disk, network, it.clone()));
        disk.sync().unwrap();
        scene.world.restart(*node);
    }
    scene.world.settle();
}

#[test]
fn an_entry_that_overflows_is_found_again_although_its_range_was_lately_copied_in_chunks() {
    let mut scene = Scene::of(tight(7, 0, 1));
    let nodes = scene.world.nodes();
    let (marker, reader) = (nodes[0], nodes[1]);
    give_all_a_history(&mut scene);
    scene.world.wipe(reader);
    scene.world.run_for(3 * SOON);
    let compared = Rc::new(RefCell::new(Vec::new()));
    let seen = compared.clone();
    scene.world.filter(move |envelope| {
        if let Message::Replication(Replication::Answer { body, .. }) = &envelope.message
            && let Answer::Range { entries, .. } = body
            && (envelope.from, envelope.to) == (marker, reader)
        {
            seen.borrow_mut().extend(entries.iter().map(|entry| entry.key.address));
        }
        Verdict::Pass
    });
    // The first page of a cell is not copied in chunks.
    let mut coins = Vec::from_iter(0..64);
    coins.sort_by_key(|coin| scene.world.purse(*coin).key().address());
    let lone = lone_marks(&mut scene, marker, coins.into_iter().skip(62));
    scene.world.run_for(SOON);
    assert!(lone.iter().any(|address| compared.borrow().contains(address)), "it was skipped");
}

#[test]
fn a_chunk_in_a_neighbours_log_is_compared_although_that_neighbour_lately_named_its_range() {
    let mut scene = Scene::new(7);
    let [holder, reader, ..] = scene.world.nodes()[..] else { unreachable!() };
    give_all_a_history(&mut scene);
    let (answers, holds_tails) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(false)));
    let (seen, holds) = (answers.clone(), holds_tails.clone());
    scene.world.filter(move |envelope| match &envelope.message {
        Message::Replication(answer @ Replication::Answer { body, .. })
            if (envelope.from, envelope.to) == (holder, reader) =>
        {
            seen.borrow_mut().push(answer.clone());
            let is_held =
                matches!(body, Answer::Tail { .. } | Answer::Brief { .. }) && holds.take();
            if is_held { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    scene.world.wipe(reader);
    scene.world.run_for(3 * SOON);
    let named = answers.take().into_iter().find_map(|answer| match answer {
        Replication::Answer { body: Answer::Chunk { chunk, .. }, .. } => Some(chunk),
        _ => None,
    });

    // The holder's log says that it has since taken a chunk of that range.
    holds_tails.replace(true);
    assert!(scene.world.run_until(SOON, |_| !*holds_tails.borrow()));
    let mut tail = answers.take().pop().unwrap();
    let Replication::Answer {
        body: Answer::Tail { chunks, .. } | Answer::Brief { chunks, .. },
        ..
    } = &mut tail
    else {
        unreachable!()
    };
    chunks.push(named.expect("the holder named a chunk"));
    scene.world.send(holder, reader, Message::Replication(tail));
    scene.world.run_for(SOON);
    let is_range =
        |it: &Replication| matches!(it, Replication::Answer { body: Answer::Range { .. }, .. });
    assert!(answers.borrow().iter().any(is_range), "it was skipped");
}

fn padded_draw(scene: &Scene, name: u64, bytes: usize) -> Record {
    let (network, secret) = (scene.world.network().id(), Purse::secret(name));
    let transaction = Transaction {
        inputs: vec![Input::of_draw(OneTimeKey(secret.public()), made_up(0).key)],
        effect: Effect::Draw(hash("draw", &name), vec![7; bytes].into()),
    };
    let Signed { tx, signature } = Signed::new(network, transaction.id(network).unwrap(), &secret);
    let held = Held::Bare(Compact::Lead { transaction, signature, shortcuts: Vec::new() });
    Record { tx, held, rival: None }
}

#[test]
fn a_spend_that_would_not_fit_an_answer_is_not_taken() {
    let mut scene = Scene::new(7);
    let draw = Items::from([filed(padded_draw(&scene, 900, MAX_MESSAGE_BYTES - 500))]);
    list(&mut scene, &draw);
    assert_eq!(most_held(&scene, &draw), 0, "it is stored");
}

#[test]
fn nor_does_one_that_an_earlier_release_took_stop_a_copy_or_hide_its_burn() {
    let mut scene = Scene::new(7);
    let (nodes, network) = (scene.world.nodes(), scene.world.network().id());
    let mut draws = Vec::from_iter((900..910).map(|name| padded_draw(&scene, name, 1000)));
    let last = (0..10).max_by_key(|index| draws[*index].address()).unwrap();
    let large = padded_draw(&scene, 900 + last as u64, MAX_MESSAGE_BYTES - 500);
    draws[last] = Record { rival: draws[last].signed(), ..large };
    for node in &nodes[1..] {
        scene.world.crash(*node);
        let mut disk = scene.world.disk(*node);
        draws.iter().for_each(|it| thistle_world::plant(&mut disk, network, it.clone()));
        disk.sync().unwrap();
        scene.world.restart(*node);
    }
    scene.world.wipe(nodes[0]);
    let address = draws[last].address();
    let is_copied = |world: &World| {
        is_sealed(world, nodes[0], &address)
            && record(world, nodes[0], address).is_some_and(|it| is_burnt(&it))
    };
    assert!(scene.world.run_until(6 * SOON, is_copied), "it is never copied");
}
