//! What one lying member can make its neighbours store.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{PublicKey, hash};
use thistle_money::{Address, Lock, OneTimeKey, TxId};
use thistle_protocol::inbox::NoteId;
use thistle_protocol::limits::MAX_PAGE_ENTRIES;
use thistle_protocol::replication::{
    Answer, Entry, Item, Key, Kind, Message as Replication, Query, Word,
};
use thistle_protocol::{Held, Message, Record, ShortId};
use thistle_world::{Id, Purse, Verdict};

use crate::inboxes::note;
use crate::{SOON, Scene, item, lock, record};

type Items = BTreeMap<Key, Item>;

/// The first node adds `listed` to the pages of its log, and hands out those and `unlisted`.
fn list(scene: &mut Scene, listed: &Items, unlisted: &Items) {
    let (nodes, caught) = (scene.world.nodes(), Rc::new(RefCell::new(Vec::new())));
    let (liar, catch) = (nodes[0], caught.clone());
    let filter = scene.world.filter(move |envelope| {
        let Message::Replication(message) = &envelope.message else { return Verdict::Pass };
        let reader = match message {
            Replication::Answer { body: Answer::Tail { .. }, .. } if envelope.from == liar => {
                envelope.to
            }
            Replication::Query(_, Query::Fetch(_)) if envelope.to == liar => envelope.from,
            _ => return Verdict::Pass,
        };
        catch.borrow_mut().push((reader, message.clone()));
        Verdict::Drop
    });
    let mut unread = BTreeMap::from_iter(nodes.iter().map(|node| (*node, listed.iter())));
    let (end, mut disk) = (scene.world.now() + 3 * SOON, (0, 0));
    while scene.world.now() < end {
        scene.world.run_for(Duration::from_millis(10));
        for (reader, message) in caught.take() {
            let (id, body) = match message {
                Replication::Answer { id, log, drops, mut body } => {
                    let Answer::Tail { entries, .. } = &mut body else { unreachable!() };
                    let page = unread.get_mut(&reader).unwrap().take(MAX_PAGE_ENTRIES);
                    entries
                        .extend(page.map(|(key, it)| Entry { key: *key, version: it.version() }));
                    disk = (log, drops);
                    (id, body)
                }
                Replication::Query(id, Query::Fetch(keys)) => {
                    let find = |key| listed.get(key).or(unlisted.get(key)).cloned();
                    (id, Answer::Items(keys.iter().map(find).collect()))
                }
                _ => unreachable!(),
            };
            let answer = Replication::Answer { id, log: disk.0, drops: disk.1, body };
            scene.world.deliver(liar, reader, Message::Replication(answer));
        }
        for reader in nodes[1..].iter().filter(|reader| unread[reader].len() > 0) {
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
    list(&mut scene, junk, &Items::new());
    let nodes = scene.world.nodes();
    scene.world.crash(nodes[0]);
    scene.world.run_for(2 * SOON);
    scene.world.retire(nodes[1]);
    let has_retired = scene.world.run_until(3 * SOON, |world| world.has_retired(nodes[1]));
    assert!(has_retired, "junk holds up a retirement");
}

#[test]
#[should_panic(expected = "words with no record")] // Known bug: one-liars-words-stop-the-network
fn words_with_no_record_behind_them_are_not_copied() {
    let mut scene = Scene::new(7);
    let words = bare_words(&scene, 1000);
    list(&mut scene, &words, &Items::new());
    assert_eq!(most_held(&scene, &words), 0, "words with no record");
}

#[test]
fn a_word_that_is_listed_ahead_of_its_record_is_copied() {
    let mut scene = Scene::new(7);
    let records = Vec::from_iter((100..400).map(|name| orphan(&scene, name)));
    let words = Items::from_iter(records.iter().map(|it| word(&scene, it.address(), it.tx)));
    list(&mut scene, &words, &records.into_iter().map(filed).collect());
    assert_eq!(most_held(&scene, &words), words.len());
}

#[test]
#[should_panic(expected = "holds up")] // Known bug: one-liars-words-hold-up-every-retirement
fn words_with_no_record_behind_them_hold_up_no_retirement() {
    let scene = Scene::new(9);
    let words = bare_words(&scene, 30_000);
    retire_after(scene, &words);
}

fn marked_settles(count: u32) -> Items {
    let settle =
        |Lock { key, tx }| Record { tx, held: Held::Settle { key, is_marked: true }, rival: None };
    (0..count).map(made_up).map(settle).map(filed).collect()
}

#[test]
#[should_panic(expected = "holds up")] // Known bug: one-liars-words-hold-up-every-retirement
fn marks_on_made_up_settles_hold_up_no_retirement() {
    retire_after(Scene::new(9), &marked_settles(30_000));
}

#[test]
#[should_panic(expected = "every word")] // Known bug: one-liars-words-stop-the-network
fn marks_on_made_up_settles_leave_a_bounded_number_of_words() {
    let mut scene = Scene::new(7);
    list(&mut scene, &marked_settles(5000), &Items::new());
    assert!(most_held(&scene, &bare_words(&scene, 5000)) < 5000, "every word is kept");
}

#[test]
#[should_panic(expected = "every spend")] // Known bug: one-liar-fills-its-neighbours-disks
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
    assert!(relayed.count() < junk.len(), "every spend is kept");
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
        list(&mut scene, &numbers.map(note).map(file).collect(), &Items::new());
    }
    assert!(most_held(&scene, &notes) <= 4096, "unpaid notes pass the cheap size");
}
