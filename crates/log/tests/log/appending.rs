//! Heads that are appended to, and answers that leave out what the asker has.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use thistle_log::{Cursor, Reading};
use thistle_protocol::limits::MAX_KNOWN_BYTES;
use thistle_protocol::{Level, Message, Reply, Request};
use thistle_world::{Plan, Purse, Verdict, World};

use crate::stage::{
    Copy, count, entry, keys, longest, lose, members, millis, page_slots, set_round_trip,
    stop_copying, world,
};

/// The bytes of all messages between `copy` and the nodes.
fn bytes_of(world: &mut World, copy: &Copy) -> Rc<Cell<usize>> {
    let (id, total) = (copy.id, Rc::new(Cell::new(0)));
    let own = Rc::clone(&total);
    world.filter(move |it| {
        if it.from == id || it.to == id {
            own.update(|total| total + it.message.encode().len());
        }
        Verdict::Pass
    });
    total
}

fn first_level() -> World {
    let mut config = thistle_node::Config::default();
    config.membership.levels.highest = Level::FIRST;
    world(Plan { level: Level::FIRST, config, ..Plan::default() })
}

/// The bytes, `Accept`s and stored bytes of pages for each of many entries of a payment's size.
fn bill(world: &mut World, mut copy: Copy, reopens: bool) -> [usize; 3] {
    const ENTRIES: usize = 120;
    copy.learn_routes(world);
    let (bytes, accepts) = (bytes_of(world, &copy), count(world, |sent| sent.is_accept()));
    let stored = Rc::new(Cell::new(0));
    let own = Rc::clone(&stored);
    lose(world, move |sent| {
        if sent.home.is_none() && sent.is_accept() {
            own.update(|total| total + borsh::object_length(sent.request).unwrap());
        }
        false
    });
    for number in 0..ENTRIES {
        if reopens {
            copy.finish(world);
            copy.restart(world);
            copy.read(world).unwrap();
        }
        copy.append_traceable(world, entry(number as u64, 300));
        world.run_for(millis(1000));
    }
    let bill = [bytes, accepts, stored].map(|total| total.get() / ENTRIES);
    let watcher = Copy::watcher(world);
    assert!(watcher.read(world) == Ok(Reading::default()) && watcher.entries() == copy.entries());
    println!("appends: {}, reopens: {reopens}, {bill:?}", copy.appends);
    bill
}

#[test]
fn an_entry_costs_its_own_bytes_however_long_the_head_is() {
    for (reopens, most_bytes) in [(false, 21_000), (true, 36_000)] {
        let whole = &mut first_level();
        let copy = Copy::new(whole);
        let [whole_bytes, _, whole_stored] = bill(whole, copy, reopens);
        let abridged = &mut world(Plan::default());
        let copy = Copy::new(abridged);
        let [abridged_bytes, ..] = bill(abridged, copy, reopens);
        assert!(
            !reopens || abridged_bytes < whole_bytes * 4 / 5,
            "an answer repeated a known head"
        );
        let appended = &mut world(Plan::default());
        let copy = Copy::appender(appended);
        let [bytes, accepts, stored] = bill(appended, copy, reopens);
        assert!(bytes < most_bytes && accepts <= 16 + 7 && stored < whole_stored * 7 / 8);
    }
}

#[test]
fn members_that_lack_a_heads_start_get_all_of_it_at_once() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (copy, watcher, nodes) = (Copy::appender(world), Copy::watcher(world), world.nodes());
    stop_copying(world);
    copy.append(world, entry(0, 100));
    set_round_trip(world, millis(20));
    for number in 1..20 {
        let absent = [0, 1].map(|index| nodes[(2 * number + index) % 7]);
        let filter = lose(world, move |sent| absent.contains(&sent.to));
        let took = copy.append(world, entry(number as u64, 100));
        assert!(took < millis(45), "a member waited for the start: {took:?}");
        world.lift(filter);
    }
    watcher.read(world).unwrap();
    assert!(watcher.entries() == copy.entries());
}

/// A stranded addition and the decided one have the same length.
#[test]
fn a_member_whose_head_has_another_start_takes_and_shows_only_whole_ones() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (first, second) = (Copy::appender(world), Copy::appender(world));
    let nodes = members(world, 0);
    stop_copying(world);
    first.confirm(world).unwrap();
    let (from, holders) = (first.id, [nodes[0], nodes[1]]);
    lose(world, move |sent| sent.from == from && !holders.contains(&sent.to));
    first.log.append(entry(0, 8)).unwrap();
    world.run_for(millis(100));
    world.crash(first.id);
    let blind = lose(world, move |sent| holders.contains(&sent.to));
    second.append_traceable(world, entry(1, 8));
    world.lift(blind);
    lose(world, move |sent| nodes[5..].contains(&sent.to));
    let log = second.log.clone();
    let done = world.spawn(second.id, async move {
        log.read().await.unwrap();
        log.append(entry(2, 8)).unwrap().outcome().await.unwrap()
    });
    assert!(world.run_until(millis(200), |_| done.is_finished()), "a false start was used");
    let watcher = Copy::watcher(world);
    watcher.read(world).unwrap();
    assert_eq!(watcher.entries(), [entry(1, 8), entry(2, 8)]);
}

/// Release 0.6.0 opens a value as one ciphertext, which is 16 bytes over a multiple of 256.
#[test]
fn a_copy_that_may_not_append_writes_only_what_the_release_before_reads() {
    expect_whole_heads(&mut world(Plan::default()), Copy::new);
}

#[test]
fn no_copy_appends_at_the_first_level() {
    expect_whole_heads(&mut first_level(), Copy::appender);
}

fn expect_whole_heads(world: &mut World, add: fn(&mut World) -> Copy) {
    let (copy, lengths) = (add(world), Rc::new(RefCell::new(Vec::new())));
    let seen = Rc::clone(&lengths);
    world.filter(move |it| {
        if let Message::Request { body, .. } = &it.message
            && let Request::Accept { proposal, .. } = body.inner()
        {
            seen.borrow_mut().push(proposal.value.len() % 256);
        }
        Verdict::Pass
    });
    for first in [0, 20] {
        world.finish(copy.stream(world, first..first + 20, 100, millis(20_000)));
    }
    assert!(lengths.take().iter().all(|rest| *rest == 16), "a head was appended to");
}

#[test]
fn at_the_first_level_a_folder_loses_one_round_trip_a_day() {
    let world = &mut first_level();
    let mut copy = Copy::appender(world);
    copy.learn_routes(world);
    set_round_trip(world, millis(20));
    let mut slow_runs = Vec::new();
    for number in 0..8 {
        if number == 5 {
            copy.clock.set(|ms| crate::stage::EPOCH_MS + ms + 25 * 3_600_000);
        }
        copy.restart(world);
        let took = copy.append_traceable(world, entry(number, 50));
        assert!(took < millis(70), "it waited for a refusal to end: {took:?}");
        slow_runs.extend((took > millis(50)).then_some(number));
    }
    assert_eq!(slow_runs, [0, 5]);
    let watcher = Copy::watcher(world);
    assert!(watcher.read(world) == Ok(Reading::default()) && watcher.entries() == copy.entries());
}

#[test]
fn a_copy_goes_on_appending_while_the_network_switches() {
    let world = &mut world(Plan { level: Level::FIRST, ..Plan::default() });
    let (copy, watcher) = (Copy::appender(world), Copy::watcher(world));
    let level = |world: &World| world.node(world.nodes()[0]).unwrap().level();
    assert_eq!(level(world), Level::FIRST);
    // A copy that was refused tries again after ten minutes.
    for first in (0..700).step_by(100) {
        world.finish(copy.stream(world, first..first + 100, 300, millis(1000)));
    }
    assert_eq!(level(world), Level::SECOND);
    copy.read(world).unwrap();
    let slots = page_slots(world);
    world.finish(copy.stream(world, 700..740, 300, millis(100)));
    assert!(slots.take().len() <= 3 * 3, "its pages stayed small");
    watcher.read(world).unwrap();
    assert!(watcher.entries() == copy.entries());
}

#[test]
fn no_entry_of_a_busy_copy_that_appends_waits_for_a_page() {
    let world = &mut world(Plan { nodes: 40, ..Plan::default() });
    let copy = Copy::appender(world);
    copy.learn_routes(world);
    set_round_trip(world, millis(80));
    copy.confirm(world).unwrap();
    let times = world.finish(copy.stream(world, 0..1000, 300, millis(20)));
    assert!(longest(&times) < millis(100), "{:?}", longest(&times));
}

#[test]
fn liars_cannot_make_a_copy_stop_abridging() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (copy, liars) = (Copy::appender(world), world.nodes()[..2].to_vec());
    let refusals = Rc::new(RefCell::new(Vec::new()));
    let (owed, client) = (Rc::clone(&refusals), copy.id);
    world.filter(move |it| match it.message {
        Message::Request { id, group, .. } if it.from == client && liars.contains(&it.to) => {
            let refusal = thistle_protocol::Refusal::Unsupported(thistle_protocol::Levels::SPOKEN);
            let body = Reply::Refused(refusal);
            owed.borrow_mut().push((it.to, Message::Reply { id, group, body }));
            Verdict::Drop
        }
        Message::Reply { body: Reply::Done, .. } => Verdict::Delay(millis(30)),
        _ => Verdict::Pass,
    });
    let (stream, mut sent) = (copy.stream(world, 0..10, 50, millis(100)), 0);
    while !stream.is_finished() {
        world.run_for(millis(1));
        for (liar, reply) in refusals.take() {
            world.send(liar, client, reply);
            sent += 1;
        }
    }
    assert!(world.client(client).has_abridged(), "two members spoke for the network");
    assert!((40..200).contains(&sent), "a liar was asked {sent} times");
}

#[test]
fn a_cursor_of_the_release_before_opens_and_a_damaged_one_does_not() {
    let world = &mut world(Plan::default());
    let mut copy = Copy::appender(world);
    copy.append(world, entry(0, 8));
    let bytes = borsh::to_vec(&copy.disk.borrow().cursor).unwrap();
    assert!(borsh::from_slice::<Cursor>(&bytes[..bytes.len() - 1]).is_err());
    let old = borsh::from_slice(&bytes[..54]).unwrap();
    copy.restart_with(world, thistle_log::Log::new(keys(true), old));
    copy.append(world, entry(1, 8));
    assert_eq!(copy.entries(), [entry(0, 8), entry(1, 8)]);
}

/// What is left of a value without its last addition is an earlier head, which opens.
#[test]
fn a_head_that_liars_have_cut_back_is_not_adopted() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (first, liars) = (Copy::appender(world), world.nodes()[..2].to_vec());
    (0..3).for_each(|number| _ = first.append_traceable(world, entry(number, 8)));
    world.crash(first.id);
    let (second, lies) = (Copy::appender(world), Rc::new(RefCell::new(Vec::new())));
    let (owed, client) = (Rc::clone(&lies), second.id);
    world.filter(move |it| match it.message.clone() {
        Message::Reply { id, group, body: Reply::Abridged { mut slot, is_cut, .. } }
            if it.to == client && liars.contains(&it.from) =>
        {
            let value = slot.accepted.as_mut().map(|it| &mut it.value).unwrap();
            value.truncate(value.len().saturating_sub(128 + 16 + 2));
            let body = Reply::Abridged { slot, is_cut, had_voted: true };
            owed.borrow_mut().push((it.from, Message::Reply { id, group, body }));
            Verdict::Drop
        }
        Message::Reply { .. } if it.to == client => Verdict::Delay(millis(10)),
        _ => Verdict::Pass,
    });
    let (stream, mut told) = (second.stream(world, 3..4, 8, millis(0)), 0);
    while !stream.is_finished() {
        world.run_for(millis(1));
        for (liar, reply) in lies.take() {
            world.deliver(liar, client, reply);
            told += 1;
        }
    }
    assert!(told >= 4, "the liars were not asked");
    assert_eq!(second.entries(), [0, 1, 2, 3].map(|it| entry(it, 8)), "the copies differ");
}

#[test]
fn members_whose_disks_went_back_to_a_start_of_the_head_lose_no_entry() {
    let world = &mut world(Plan { nodes: 7, ..Plan::default() });
    let (first, second, nodes) = (Copy::appender(world), Copy::appender(world), world.nodes());
    first.append_traceable(world, entry(0, 8));
    let (copying, disks) = (stop_copying(world), [0, 1].map(|it| world.snapshot(nodes[it])));
    let (late, sound) = (nodes[5..].to_vec(), nodes[2..4].to_vec());
    let filter = lose(world, move |sent| late.contains(&sent.to));
    first.append_traceable(world, entry(1, 8));
    world.pause(first.id);
    nodes.iter().zip(disks).for_each(|(node, disk)| world.rollback(*node, disk));
    [filter, copying].into_iter().for_each(|filter| world.lift(filter));
    lose(world, move |sent| sound.contains(&sent.to));
    second.append_traceable(world, entry(2, 8));
    world.resume(first.id);
    first.append(world, entry(3, 8));
    assert_eq!(first.entries(), [0, 1, 2, 3].map(|it| entry(it, 8)), "the copies differ");
}

#[test]
fn an_appended_head_outlives_all_its_first_members() {
    let world = &mut world(Plan { nodes: 7, outputs: Purse::outputs(7), ..Plan::default() });
    let (copies, buyer) = ([Copy::appender(world), Copy::appender(world)], world.add_client());
    copies[0].confirm(world).unwrap();
    let founders = world.nodes();
    let joiners = Vec::from_iter((0..7).map(|purse| world.join(buyer, world.purse(purse))));
    for (number, founder) in (0..).zip(founders) {
        let streams = [0, 1].map(|it| {
            let first = number * 10 + it as u64 * 5;
            copies[it].stream(world, first..first + 5, 20, millis(700))
        });
        world.settle();
        world.retire(founder);
        streams.into_iter().for_each(|stream| drop(world.finish(stream)));
        assert!(world.run_until(millis(60_000), |world| world.has_retired(founder)));
    }
    world.set_seeds(&joiners);
    let watcher = Copy::watcher(world);
    assert_eq!(watcher.read(world), Ok(Reading::default()));
    assert_eq!(watcher.entries().len(), 70);
    assert!(copies.iter().all(|copy| watcher.entries().starts_with(&copy.entries())));
}

/// No page can be stored, so each head is as long as one can be.
#[test]
fn the_longest_head_can_be_abridged_and_a_copy_that_may_not_append_takes_it_over() {
    for bytes in [8, 60, 90, 105, 240, 4000] {
        let world = &mut world(Plan { nodes: 7, ..Plan::default() });
        let (first, second) = (Copy::appender(world), Copy::new(world));
        // The links to these pages take room too.
        (0..63).for_each(|number| _ = first.append(world, entry(number, 4091)));
        world.run_for(millis(1000));
        let (pages, most) = (lose(world, |sent| sent.home.is_none()), Rc::new(Cell::new(0)));
        let seen = Rc::clone(&most);
        world.filter(move |it| {
            if let Message::Request { body: Request::Abridged(known, inner), .. } = &it.message
                && let Request::Accept { proposal, .. } = &**inner
            {
                seen.update(|most| most.max(usize::from(known.bytes) + proposal.value.len()));
            }
            Verdict::Pass
        });
        for number in 0..16_000 / bytes as u64 {
            first.log.append(entry(number, bytes)).unwrap();
            world.run_for(millis(30));
        }
        assert!((12_000..MAX_KNOWN_BYTES).contains(&most.get()), "{} of {bytes}", most.get());
        world.crash(first.id);
        world.lift(pages);
        second.append(world, entry(u64::MAX, 8));
        assert_eq!(second.entries(), [first.entries(), vec![entry(u64::MAX, 8)]].concat());
    }
}

#[test]
fn a_busy_leaders_entries_wait_for_no_page_and_no_earlier_head() {
    let world = &mut world(Plan { nodes: 40, ..Plan::default() });
    let (copy, watcher) = (Copy::appender(world), Copy::watcher(world));
    copy.learn_routes(world);
    set_round_trip(world, millis(100));
    copy.confirm(world).unwrap();
    let times = world.finish(copy.stream(world, 0..300, 700, millis(15)));
    let took = longest(&times[100..]);
    assert!(took < millis(110), "an entry waited: {took:?}");
    watcher.read(world).unwrap();
    assert!(watcher.entries() == copy.entries());
}
