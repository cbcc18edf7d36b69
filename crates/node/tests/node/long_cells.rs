//! Copying cells that are many pages long, which goes in parts and in chunks.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_money::{
    Address, Amount, Compact, Effect, NetworkId, OneTimeKey, Output, Signed, Source, Transaction,
};
use thistle_protocol::inbox::NoteId;
use thistle_protocol::limits::BASE_WORK;
use thistle_protocol::replication::{Answer, Item, Key, Kind, Message as Copying, Query};
use thistle_protocol::{Held, Message, Record, Refusal, Reply, Request, position_of};
use thistle_store::{Store, Table};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::inboxes::{note, post};
use crate::{SOON, Scene, item, record};

/// Enough for two chunks in each part of a cell.
const RECORDS: u64 = 12_000;

/// Seven nodes, 80 ms apart, that all hold the same old spends.
fn filled() -> (World, Vec<Id>, Vec<Address>) {
    filled_with(RECORDS, |_, _, record| Some(record))
}

/// Each node holds what `version` makes of each old spend, given the node's and the spend's numbers.
/// None of that is in a log, so the nodes do not notice where they differ.
pub fn filled_with(
    count: u64,
    version: impl Fn(usize, usize, Record) -> Option<Record>,
) -> (World, Vec<Id>, Vec<Address>) {
    let mut world =
        World::found(Plan { seed: 1, nodes: 7, outputs: Purse::outputs(1), ..Plan::default() });
    world.settle();
    world.run_for(Duration::from_secs(10));
    let nodes = world.nodes();
    let records = Vec::from_iter((0..count).map(|number| old_spend(world.network().id(), number)));
    for (index, node) in nodes.iter().enumerate() {
        world.crash(*node);
        let mut disk = world.disk(*node);
        let own = records.iter().enumerate();
        own.filter_map(|(number, record)| version(index, number, record.clone()))
            .for_each(|record| thistle_world::plant(&mut disk, world.network().id(), record));
        disk.sync().unwrap();
        world.restart(*node);
    }
    world.settle();
    world.set_links(Links { delay: Duration::from_millis(40), ..Links::default() });
    (world, nodes, records.iter().map(|record| record.held.key().address()).collect())
}

/// Counts the bytes of the answers about copying that `counts` picks by sender and receiver.
fn meter(world: &mut World, counts: impl Fn(Id, Id) -> bool + 'static) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let tap = Rc::clone(&total);
    world.filter(move |envelope| {
        if matches!(envelope.message, Message::Replication(Copying::Answer { .. }))
            && counts(envelope.from, envelope.to)
        {
            tap.update(|bytes| bytes + envelope.message.encode().len());
        }
        Verdict::Pass
    });
    total
}

/// It must then compare everything, as a new neighbour does.
pub fn crash_and_lose_cursors(world: &mut World, node: Id) {
    const LINKS: Table = Table(5);
    world.crash(node);
    let mut disk = world.disk(node);
    world.nodes().iter().for_each(|other| disk.delete(LINKS, &world.peer(*other).key.0));
    disk.sync().unwrap();
}

fn stored_bytes(world: &World, addresses: &[Address]) -> usize {
    let key = Key { address: addresses[0], kind: Kind::Spend };
    let item = Item::Spend(old_spend(world.network().id(), 0));
    addresses.len() * borsh::object_length(&(key, item)).unwrap()
}

fn with_false_signature(mut record: Record) -> Record {
    if let Held::Saved(Compact::Lead { signature, .. })
    | Held::Marked(Compact::Lead { signature, .. }, _) = &mut record.held
    {
        signature.0[0] ^= 1;
    }
    record
}

fn unmarked(record: Record) -> Record {
    Record { held: Held::Bare(record.held.compact().unwrap()), ..record }
}

pub fn old_spend(network: NetworkId, number: u64) -> Record {
    let secret = Purse::secret(1000 + number);
    let output = Output { key: OneTimeKey(secret.public()), amount: Amount(1) };
    let transaction = Transaction {
        inputs: vec![output.as_input(Source::Genesis, 0)],
        effect: Effect::Pay(vec![output]),
    };
    let Signed { tx, signature } = Signed::new(network, transaction.id(network).unwrap(), &secret);
    Record {
        tx,
        held: Held::Saved(Compact::Lead { transaction, signature, shortcuts: Vec::new() }),
        rival: None,
    }
}

pub fn assert_all_saved(world: &World, node: Id, addresses: &[Address]) {
    let is_saved = |address: &&Address| {
        record(world, node, **address).is_some_and(|record| record.is_marked())
    };
    assert_eq!(addresses.iter().filter(is_saved).count(), addresses.len());
}

#[test]
fn a_wiped_node_is_sent_each_record_about_once_and_its_neighbours_next_to_nothing() {
    let (mut world, nodes, addresses) = filled();
    let wiped = nodes[0];
    let received = meter(&mut world, move |_, to| to == wiped);
    let passed_on = meter(&mut world, move |from, _| from == wiped);
    world.wipe(wiped);
    world.settle();
    world.run_for(SOON);
    assert_all_saved(&world, wiped, &addresses);
    let (all, received, passed_on) =
        (stored_bytes(&world, &addresses), received.get(), passed_on.get());
    assert!(received < all * 12 / 10 && passed_on < all / 20, "{received}, {passed_on} of {all}");
}

#[test]
fn a_new_neighbour_that_lacks_little_is_sent_little() {
    let (mut world, nodes, addresses) =
        filled_with(RECORDS, |node, number, record| (node > 0 || number >= 3).then_some(record));
    let laggard = nodes[0];
    crash_and_lose_cursors(&mut world, laggard);
    let received = meter(&mut world, move |_, to| to == laggard);
    world.restart(laggard);
    world.settle();
    assert_all_saved(&world, laggard, &addresses);
    assert!(received.get() < stored_bytes(&world, &addresses) / 5, "{}", received.get());
}

#[test]
fn two_members_with_one_story_neither_plant_nor_hide_anything_in_a_chunk() {
    withstands(|_| None, Some);
    withstands(|record| Some(with_false_signature(record)), |_| None);
    withstands(|record| Some(with_false_signature(record)), Some);
    withstands(Some, |record| Some(unmarked(record)));
}

/// In place of some records, two quick members hold `story` and the others hold `truth`.
fn withstands(story: fn(Record) -> Option<Record>, truth: fn(Record) -> Option<Record>) {
    let (mut world, nodes, addresses) = filled_with(2000, |node, number, record| match node {
        _ if number % 50 > 0 => Some(record),
        1 | 2 => story(record),
        _ => truth(record),
    });
    let liars = [nodes[1], nodes[2]];
    let has_told = Rc::new(Cell::new(false));
    let tap = Rc::clone(&has_told);
    world.filter(move |envelope| match &envelope.message {
        _ if !liars.contains(&envelope.from) => Verdict::Delay(Duration::from_millis(20)),
        Message::Replication(Copying::Answer { body: Answer::Chunk { items, .. }, .. }) => {
            tap.set(tap.get() || items.is_some());
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.wipe(nodes[0]);
    world.settle();
    world.run_for(SOON);
    assert!(has_told.get(), "the two were never asked for a chunk");
    for (number, address) in (0..).zip(addresses) {
        let old = old_spend(world.network().id(), number);
        let expected = if number % 50 > 0 { Some(old) } else { truth(old) };
        assert_eq!(record(&world, nodes[0], address), expected);
    }
}

#[test]
fn it_takes_a_majority_to_spare_the_check_of_signatures() {
    let (mut world, nodes, addresses) = filled_with(2000, |node, number, record| {
        Some(if node <= 4 && number % 50 == 0 { with_false_signature(record) } else { record })
    });
    world.wipe(nodes[0]);
    world.settle();
    world.run_for(SOON);
    for address in addresses {
        let held = record(&world, nodes[0], address).map(unmarked);
        assert_eq!(held, record(&world, nodes[6], address).map(unmarked));
    }
}

#[test]
fn what_one_member_alone_holds_is_not_skipped_with_the_chunks_around_it() {
    let (mut world, nodes, addresses) = filled_with(RECORDS, |node, number, record| {
        if number < 30 { (node == 1 + number % 6).then(|| unmarked(record)) } else { Some(record) }
    });
    world.wipe(nodes[0]);
    world.settle();
    world.run_for(SOON);
    assert!(addresses.iter().all(|address| record(&world, nodes[0], *address).is_some()));
}

#[test]
fn a_member_learns_what_a_neighbour_took_in_chunks_even_across_a_restart() {
    let (mut world, nodes, addresses) =
        filled_with(4000, |node, number, record| (node != 1 || number % 100 > 0).then_some(record));
    let laggard = nodes[1];
    world.wipe(nodes[0]);
    // The laggard compares all with the wiped node while that is empty, so only its log can tell.
    let chunks = world.filter(|envelope| match envelope.message {
        Message::Replication(Copying::Query(_, Query::Chunk { .. })) => Verdict::Hold,
        Message::Replication(Copying::Answer {
            body: Answer::Range { ref entries, .. }, ..
        }) if entries.len() > 1 => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.run_for(2 * SOON);
    let comparisons = world.filter(move |envelope| match envelope.message {
        Message::Replication(Copying::Query(_, Query::Range { .. }))
            if envelope.from == laggard =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.lift(chunks);
    // Long enough for cursors to be saved.
    world.run_for(5 * SOON);
    assert_eq!(record(&world, laggard, addresses[0]), None);
    world.crash(laggard);
    world.lift(comparisons);
    world.restart(laggard);
    world.run_for(2 * SOON);
    assert_all_saved(&world, laggard, &addresses);
}

#[test]
fn chunks_bring_notes_and_clearances_through_crashes_of_the_copier_and_a_source() {
    let (mut world, nodes, addresses) = filled();
    let mut scene = Scene { client: world.add_client(), world };
    let inbox = Purse::secret(900);
    for number in [1, 2] {
        post(&mut scene, nodes[1], &inbox, note(number), BASE_WORK);
    }
    let (client, owner) = (scene.world.client(scene.client), inbox.clone());
    let clearing = async move { client.clear(&owner, &[NoteId::of(&note(1))]).await };
    scene.world.block_on(scene.client, clearing).unwrap();
    scene.world.run_for(SOON);

    let (world, wiped) = (&mut scene.world, nodes[0]);
    world.wipe(wiped);
    for victim in [wiped, nodes[1], wiped] {
        let copied = |world: &World| world.node(wiped).map_or(0, |node| node.counters().copied);
        let goal = copied(world) + RECORDS / 5;
        assert!(world.run_until(6 * SOON, |world| copied(world) >= goal));
        world.crash(victim);
        world.restart(victim);
    }
    world.settle();
    assert_all_saved(world, wiped, &addresses);
    post(&mut scene, wiped, &inbox, note(1), BASE_WORK);
    let holds = |number| {
        let kind = Kind::Note(NoteId::of(&note(number)));
        item(&scene.world, wiped, Address::of(&inbox.public()), kind).is_some()
    };
    assert_eq!((holds(1), holds(2)), (false, true));
}

#[test]
fn a_member_in_the_middle_of_a_long_copy_refuses_at_once() {
    let (mut world, nodes, addresses) =
        filled_with(4000, |node, _, record| (node > 0).then_some(record));
    crash_and_lose_cursors(&mut world, nodes[0]);
    let mut scene = Scene { client: world.add_client(), world };
    scene.world.filter(|envelope| match envelope.message {
        Message::Replication(Copying::Query(_, Query::Chunk { .. })) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.restart(nodes[0]);
    scene.world.run_for(Duration::from_secs(3));
    let spend = Box::new(scene.world.purse(0).pay(1).0);
    let check = Request::Check(addresses[0]);
    for request in [check, Request::write(spend)] {
        let start = scene.world.now();
        assert_eq!(scene.ask(nodes[0], request), Reply::Refused(Refusal::NotSealed));
        assert!(scene.world.now() - start < Duration::from_millis(300));
    }
}

#[test]
fn two_liars_that_answer_first_cannot_leave_a_gap_under_loss() {
    for tactic in [Tactic::Deny, Tactic::Stall, Tactic::ForgeBurn] {
        let (mut world, nodes, addresses) = filled();
        let liars = [nodes[1], nodes[2]];
        let plot = Plot::new(1, liars.iter().map(|liar| world.secret(*liar).clone()).collect())
            .only(tactic);
        liars.iter().for_each(|liar| world.corrupt(*liar, plot.clone()));
        world.set_links(Links { delay: Duration::from_millis(20), loss: 0.05, ..Links::default() });
        world.filter(move |envelope| match liars.contains(&envelope.from) {
            true => Verdict::Pass,
            false => Verdict::Delay(Duration::from_millis(20)),
        });
        let client = world.add_client();
        let joiner = world.join(client, world.purse(0));
        let is_member = |world: &World, address: &Address| world.group(*address).contains(&joiner);
        let is_sealed = |world: &World, address: &Address| {
            world.node(joiner).is_some_and(|node| node.sealed_group(position_of(address)).is_some())
        };
        let has_joined = |world: &World| {
            let mut own =
                addresses[..32].iter().filter(|address| is_member(world, address)).peekable();
            own.peek().is_some() && own.all(|address| is_sealed(world, address))
        };
        assert!(world.run_until(Duration::from_secs(600), has_joined), "{tactic:?}");
        world.run_for(Duration::from_secs(120));
        let own =
            Vec::from_iter(addresses.iter().copied().filter(|address| is_member(&world, address)));
        assert_all_saved(&world, joiner, &own);
    }
}
