//! Copying over a link that is narrow, and whose queue holds seconds of traffic or hardly one answer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::puzzle;
use thistle_money::{Address, OneTimeKey};
use thistle_protocol::replication::Kind;
use thistle_protocol::slot::{Ballot, Proposal, base_work, toll_subject};
use thistle_protocol::{Message, Request, position_of, replication};
use thistle_world::{Id, Links, Purse, Verdict, Width, World};

use crate::long_cells::{assert_all_saved, crash_and_lose_cursors, filled_with};
use crate::{item, record};

/// Linux's usual 1,000 packets.
const QUEUE_BYTES: u32 = 1_200_000;

/// Gives `node` a link of this speed. Returns the bytes of the answers that have been sent to it.
fn narrow(world: &mut World, node: Id, kbit_per_s: u32) -> Rc<Cell<u32>> {
    let queue = Duration::from_millis(8) * QUEUE_BYTES / kbit_per_s;
    world.narrow(&[node], Width { kbit_per_s, queue });
    let offered = Rc::new(Cell::new(0));
    let tap = Rc::clone(&offered);
    world.filter(move |envelope| {
        if envelope.to == node
            && matches!(envelope.message, Message::Replication(replication::Message::Answer { .. }))
        {
            tap.update(|sum| sum + envelope.message.encode().len() as u32);
        }
        Verdict::Pass
    });
    offered
}

/// A fleet whose first node is down, and `lacks` some records, by number.
fn damaged(lacks: fn(usize) -> bool) -> (World, Id, Vec<Address>) {
    let (mut world, nodes, addresses) =
        filled_with(12_000, |node, number, record| (node > 0 || !lacks(number)).then_some(record));
    crash_and_lose_cursors(&mut world, nodes[0]);
    (world, nodes[0], addresses)
}

/// The bytes and the time that the first node needs for the records that it `lacks`.
fn repair(lacks: fn(usize) -> bool, kbit_per_s: u32, limit: Duration) -> (u32, Duration) {
    let (mut world, node, addresses) = damaged(lacks);
    let offered = narrow(&mut world, node, kbit_per_s);
    let took = restart(&mut world, node, &addresses, limit);
    (offered.get(), took)
}

/// How long `node` takes to be whole.
fn restart(world: &mut World, node: Id, addresses: &[Address], limit: Duration) -> Duration {
    let start = world.now();
    world.restart(node);
    let is_done = |world: &World| {
        let holds = |address: &Address| record(world, node, *address).is_some();
        let status = world.node(node).unwrap().status();
        status.is_serving() && status.repair_backlog == 0 && addresses.iter().all(holds)
    };
    while !is_done(world) {
        assert!(world.now() - start < limit, "unfinished after {limit:?}");
        world.run_for(Duration::from_secs(1));
    }
    assert_all_saved(world, node, addresses);
    world.now() - start
}

/// It may take twice as long as the link needs for the bytes that a wide one carries. Those beyond
/// `most_bytes` earn no time.
fn keeps_pace(lacks: fn(usize) -> bool, most_bytes: u32) {
    let bytes = repair(lacks, 1_000_000, Duration::from_secs(60)).0.min(most_bytes);
    for kbit_per_s in [2000, 500] {
        let needed = Duration::from_millis(8) * bytes / kbit_per_s;
        let (offered, took) = repair(lacks, kbit_per_s, needed * 2);
        println!("{kbit_per_s} kbit/s: {offered} bytes for {bytes}, {took:?} for {needed:?}");
    }
}

#[test]
fn a_copy_in_chunks_does_not_flood_its_own_link() {
    keeps_pace(|_| true, 2_500_000);
}

#[test]
fn nor_does_a_comparison_of_ranges() {
    keeps_pace(|number| number % 10 == 0, 5_500_000);
}

/// Has the running nodes fill a slot as large as a page of a payout, which is two chunks' worth.
fn fill_slot(world: &mut World, client: Id, number: u64) -> Address {
    let (owner, value) = (Purse::secret(100_000 + number), vec![7; 68 * 1024]);
    let ballot = Ballot { generation: 0, round: 1, nonce: 7 };
    let nonce = puzzle::solve(&toll_subject(&owner.public(), ballot), base_work(value.len()));
    let proposal = Box::new(Proposal::new(world.network().id(), &owner, ballot, value));
    let address = OneTimeKey(owner.public()).address();
    let accept = Request::Accept { owner: owner.public(), proposal, nonce };
    let group = world.roster().group(position_of(&address)).id();
    for node in world.nodes() {
        world.send(client, node, Message::request(number, group, accept.clone()));
    }
    world.run_for(Duration::from_millis(100));
    address
}

/// The time for what the first node `lacks` and for some large slots, behind a link of this `width`.
fn repair_behind(lacks: fn(usize) -> bool, width: Width, limit: Duration) -> Duration {
    let (mut world, node, addresses) = damaged(lacks);
    let client = world.add_client();
    let slots = Vec::from_iter((0..40).map(|number| fill_slot(&mut world, client, number)));
    world.set_links(Links::default());
    let link = world.narrow(&[node], width);
    let took = restart(&mut world, node, &addresses, limit);
    assert!(slots.iter().all(|slot| item(&world, node, *slot, Kind::Slot).is_some()));
    println!("{:?}: {} bytes, {took:?}", width.queue, link.offered_bytes());
    took
}

/// The brief allows 10 minutes, which is three times what this link needs for a history of 47 MB.
/// The first queue holds a little less than one slot, and the second a third of one.
fn keeps_pace_behind_a_short_queue(lacks: fn(usize) -> bool) {
    let width = |queue| Width { kbit_per_s: 2000, queue };
    let needed = repair_behind(lacks, width(Duration::MAX), Duration::from_secs(600));
    for (queue_ms, slack) in [(250, 3), (100, 4)] {
        repair_behind(lacks, width(Duration::from_millis(queue_ms)), needed * slack);
    }
}

#[test]
fn a_copy_in_chunks_does_not_flood_a_short_queue() {
    keeps_pace_behind_a_short_queue(|_| true);
}

#[test]
fn a_comparison_of_ranges_does_not_flood_a_short_queue() {
    keeps_pace_behind_a_short_queue(|number| number % 10 == 0);
}

#[test]
fn a_copy_that_a_narrower_link_carries_in_minutes_ends_within_ten_behind_a_short_queue() {
    let width = Width { kbit_per_s: 500, queue: Duration::from_millis(100) };
    repair_behind(|_| true, width, Duration::from_secs(600));
}

/// A few bytes decide whether all is sent twice, so one speed alone shows little.
#[test]
fn a_copy_over_a_narrower_link_keeps_pace_behind_a_long_queue() {
    for kbit_per_s in 494..=506 {
        let width = Width { kbit_per_s, queue: Duration::from_secs(4) };
        repair_behind(|_| true, width, Duration::from_secs(200));
    }
}

/// 75 MB of large slots, over a path of 1 Gbit/s and 80 ms that loses this share of its datagrams.
fn repair_slots_in_ten_minutes(loss: f64) {
    let (mut world, node, addresses) = damaged(|_| true);
    let client = world.add_client();
    let slots = Vec::from_iter((0..1100).map(|number| fill_slot(&mut world, client, number)));
    world.set_links(Links { delay: Duration::from_millis(40), ..Links::default() });
    world.narrow(&[node], Width { kbit_per_s: 1_000_000, queue: Duration::MAX }).lose(loss);
    let took = restart(&mut world, node, &addresses, Duration::from_secs(600));
    assert!(slots.iter().all(|slot| item(&world, node, *slot, Kind::Slot).is_some()));
    println!("{loss}: {took:?}");
}

#[test]
fn slight_loss_leaves_a_copy_within_ten_minutes() {
    repair_slots_in_ten_minutes(0.02);
}

#[test]
fn so_does_a_loss_of_one_datagram_in_ten() {
    repair_slots_in_ten_minutes(0.1);
}
