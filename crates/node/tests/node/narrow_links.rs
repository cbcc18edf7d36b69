//! Copying over a link that is narrow, and whose queue holds seconds of traffic.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Address;
use thistle_protocol::{Message, replication};
use thistle_world::{Id, Verdict, World};

use crate::long_cells::{assert_all_saved, crash_and_lose_cursors, filled_with};
use crate::record;

/// Linux's usual 1,000 packets.
const QUEUE_BYTES: u32 = 1_200_000;

/// Lets `node` receive only so fast. Returns the bytes of the answers that have been sent to it.
fn narrow(world: &mut World, node: Id, kbit_per_s: u32) -> Rc<Cell<u32>> {
    let (offered, byte_time) = (Rc::new(Cell::new(0)), Duration::from_millis(8) / kbit_per_s);
    let (tap, mut free_at) = (Rc::clone(&offered), Duration::ZERO);
    world.filter(move |envelope| {
        if envelope.to != node {
            return Verdict::Pass;
        }
        let bytes = envelope.message.encode().len() as u32;
        if matches!(envelope.message, Message::Replication(replication::Message::Answer { .. })) {
            tap.update(|sum| sum + bytes);
        }
        let wait = free_at.saturating_sub(envelope.sent_at) + byte_time * bytes;
        if wait > byte_time * QUEUE_BYTES {
            return Verdict::Drop;
        }
        free_at = envelope.sent_at + wait;
        Verdict::Delay(wait)
    });
    offered
}

/// The bytes and the time that the first node needs for the records that it `lacks`, by number.
fn repair(lacks: fn(usize) -> bool, kbit_per_s: u32, limit: Duration) -> (u32, Duration) {
    let (mut world, nodes, addresses) =
        filled_with(12_000, |node, number, record| (node > 0 || !lacks(number)).then_some(record));
    let node = nodes[0];
    crash_and_lose_cursors(&mut world, node);
    let (offered, start) = (narrow(&mut world, node, kbit_per_s), world.now());
    world.restart(node);
    let is_done = |world: &World| {
        let holds = |address: &Address| record(world, node, *address).is_some();
        let status = world.node(node).unwrap().status();
        status.is_serving() && status.repair_backlog == 0 && addresses.iter().all(holds)
    };
    while !is_done(&world) {
        assert!(world.now() - start < limit, "unfinished after {limit:?} at {kbit_per_s} kbit/s");
        world.run_for(Duration::from_secs(1));
    }
    assert_all_saved(&world, node, &addresses);
    (offered.get(), world.now() - start)
}

/// It may take twice as long as the link needs for the bytes that a wide one carries.
fn keeps_pace(lacks: fn(usize) -> bool) {
    let (bytes, _) = repair(lacks, 1_000_000, Duration::from_secs(60));
    for kbit_per_s in [2000, 500] {
        let needed = Duration::from_millis(8) * bytes / kbit_per_s;
        let (offered, took) = repair(lacks, kbit_per_s, needed * 2);
        println!("{kbit_per_s} kbit/s: {offered} bytes for {bytes}, {took:?} for {needed:?}");
    }
}

#[test]
fn a_copy_in_chunks_does_not_flood_its_own_link() {
    keeps_pace(|_| true);
}

#[test]
fn nor_does_a_comparison_of_ranges() {
    keeps_pace(|number| number % 10 == 0);
}
