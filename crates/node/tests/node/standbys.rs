//! The nodes next in line for a group hold its cell, and follow it in rare rounds.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Address;
use thistle_overlay::Position;
use thistle_protocol::replication::{Message as Copying, Query};
use thistle_protocol::{Message, Record, position_of};
use thistle_store::Store;
use thistle_world::{Envelope, Filter, Id, Links, Plan, Purse, Verdict, World};

use crate::copying::chain;
use crate::long_cells::old_spend;
use crate::{SOON, Scene, record, without_standbys};

const ROUND: Duration = Duration::from_secs(320);

/// The nodes closest to `address`, in order.
pub fn nearest(world: &World, address: Address, count: usize) -> Vec<Id> {
    let seats = world.roster().nearest(position_of(&address), count);
    seats.iter().map(|seat| world.id_of(&seat.key).unwrap()).collect()
}

/// A fleet 80 ms apart, whose members and standbys hold so many old spends.
pub fn aged(plan: Plan, count: u64) -> (Scene, Vec<Address>) {
    age(Scene::of(Plan { outputs: Purse::outputs(1), ..plan }), count)
}

pub fn age(mut scene: Scene, count: u64) -> (Scene, Vec<Address>) {
    let world = &mut scene.world;
    world.run_for(SOON);
    let spends = Vec::from_iter((0..count).map(|number| old_spend(world.network().id(), number)));
    let addresses = Vec::from_iter(spends.iter().map(|spend| spend.held.key().address()));
    let holders = Vec::from_iter(addresses.iter().map(|address| nearest(world, *address, 9)));
    for node in world.nodes() {
        world.crash(node);
        let own = spends.iter().zip(&holders).filter(|(_, holders)| holders.contains(&node));
        own.for_each(|(spend, _)| {
            thistle_world::plant(&mut world.disk(node), world.network().id(), spend.clone())
        });
        world.disk(node).sync().unwrap();
        world.restart(node);
    }
    world.settle();
    world.set_links(Links { delay: Duration::from_millis(40), ..Links::default() });
    world.run_for(SOON);
    (scene, addresses)
}

pub fn is_saved_at(world: &World, node: Id, address: Address) -> bool {
    record(world, node, address).as_ref().is_some_and(Record::is_marked)
}

fn is_sealed(world: &World, node: Id, address: Address) -> bool {
    world.node(node).is_some_and(|node| node.sealed_group(position_of(&address)).is_some())
}

/// Whether the `count` closest nodes hold each of `addresses`.
pub fn are_held(world: &World, addresses: &[Address], count: usize) -> bool {
    let is_held =
        |at: &Address| nearest(world, *at, count).iter().all(|it| is_saved_at(world, *it, *at));
    addresses.iter().all(is_held)
}

fn query(envelope: &Envelope) -> Option<&Query> {
    match &envelope.message {
        Message::Replication(Copying::Query(_, query)) => Some(query),
        _ => None,
    }
}

fn drop_queries(world: &mut World, picks: impl Fn(Id, &Query) -> bool + 'static) -> Filter {
    world.filter(move |envelope| match query(envelope) {
        Some(query) if picks(envelope.from, query) => Verdict::Drop,
        _ => Verdict::Pass,
    })
}

/// A copy that never ends stands for a history of any length.
pub fn stop_copying_history(world: &mut World) -> Filter {
    drop_queries(world, |_, query| matches!(query, Query::Chunk { .. } | Query::Range { .. }))
}

fn count_messages(world: &mut World, picks: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<u32>> {
    let total = Rc::new(Cell::new(0));
    let tap = Rc::clone(&total);
    world.filter(move |envelope| {
        tap.update(|count| count + u32::from(picks(envelope)));
        Verdict::Pass
    });
    total
}

fn evict(world: &mut World, node: Id) {
    let key = world.peer(node).key;
    world.crash(node);
    assert!(world.run_until(6 * SOON, |world| !world.roster().get(&key).unwrap().stage.is_live()));
}

#[test]
fn two_losses_are_each_whole_a_second_after_their_eviction_with_no_history_copied() {
    let (mut scene, mut addresses) = aged(Plan { nodes: 24, ..Plan::default() }, 3000);
    addresses.extend(chain(&mut scene, 0, 40));
    let world = &mut scene.world;
    stop_copying_history(world);
    for victim in nearest(world, addresses[0], 2) {
        evict(world, victim);
        world.run_for(Duration::from_secs(1));
        assert!(world.is_settled() && are_held(world, &addresses, 7));
    }
}

#[test]
fn one_silent_loss_is_whole_within_15_s_with_no_history_copied_also_on_lossy_links() {
    for (seed, loss) in [(0, 0.0), (1, 0.0), (2, 0.01), (3, 0.01)] {
        let (mut scene, mut addresses) = aged(Plan { seed, nodes: 40, ..Plan::default() }, 3000);
        scene.world.run_for(ROUND);
        addresses.extend(chain(&mut scene, 0, 40));
        let world = &mut scene.world;
        world.set_links(Links { delay: Duration::from_millis(40), loss, ..Links::default() });
        stop_copying_history(world);
        let victim = nearest(world, addresses[0], 1)[0];
        world.crash(victim);
        world.run_for(Duration::from_secs(15));
        assert!(world.is_settled() && are_held(world, &addresses, 7), "seed {seed}");
    }
}

#[test]
fn standbys_refill_slowly_and_then_cover_further_losses() {
    let mut plan = Plan::default();
    plan.config.refill_bytes_per_s = 20_000;
    let (mut scene, addresses) = aged(plan, 12_000);
    let world = &mut scene.world;
    for victim in nearest(world, addresses[0], 3) {
        let history = stop_copying_history(world);
        evict(world, victim);
        world.run_for(SOON);
        assert!(world.is_settled() && are_held(world, &addresses, 7));
        world.lift(history);
        world.run_for(SOON);
        assert!(!are_held(world, &addresses, 9));
        world.run_for(2 * ROUND);
        assert!(are_held(world, &addresses, 9));
    }
}

#[test]
fn a_standby_does_not_seal_before_it_has_fetched_what_it_put_off_even_across_a_restart() {
    let mut plan = Plan { outputs: Purse::outputs(1), ..Plan::default() };
    plan.config.standby_interval = 1000 * ROUND;
    let mut scene = Scene::of(plan);
    scene.world.run_for(SOON);
    let address = chain(&mut scene, 0, 1)[0];
    let world = &mut scene.world;
    let near = nearest(world, address, 8);
    let standby = near[7];
    // Long enough for it to read the logs, and to save its cursors.
    world.run_for(7 * SOON);
    world.crash(standby);
    world.restart(standby);
    world.run_for(SOON);
    assert_eq!(record(world, standby, address), None);
    let fetches =
        drop_queries(world, move |from, it| from == standby && matches!(it, Query::Fetch(_)));
    evict(world, near[0]);
    assert!(!world.run_until(3 * SOON, |world| is_sealed(world, standby, address)));
    world.lift(fetches);
    assert!(world.run_until(SOON, |world| is_sealed(world, standby, address)));
    assert!(is_saved_at(world, standby, address));
}

#[test]
fn following_takes_few_messages_and_asks_no_witness() {
    let copying_messages = |plan: Plan| {
        let mut scene = Scene::of(Plan { nodes: 24, outputs: Purse::outputs(64), ..plan });
        scene.world.run_for(SOON);
        let all =
            count_messages(&mut scene.world, |it| matches!(it.message, Message::Replication(_)));
        let asks =
            count_messages(&mut scene.world, |it| matches!(query(it), Some(Query::Describe(_))));
        let mut addresses = Vec::new();
        for coin in 0..64 {
            addresses.extend(chain(&mut scene, coin, 10));
            scene.world.run_for(SOON);
        }
        scene.world.run_for(ROUND);
        assert_eq!(asks.get(), 0);
        (all.get(), are_held(&scene.world, &addresses, 9))
    };
    let (with, without) = (copying_messages(Plan::default()), copying_messages(without_standbys()));
    assert_eq!((with.1, without.1), (true, false));
    assert!(with.0 < without.0 * 105 / 100, "{with:?} against {without:?}");
}

#[test]
fn a_copy_is_kept_and_followed_until_its_holder_is_well_outside_the_group() {
    let first = Address::of(&Purse::secret(0).public());
    let positions = (1..=14).map(|rank| Position(position_of(&first).0 ^ (rank << 59))).collect();
    let mut scene =
        Scene::of(Plan { nodes: 14, positions, outputs: Purse::outputs(2), ..Plan::default() });
    let nodes = scene.world.nodes();
    nodes[..5].iter().for_each(|node| evict(&mut scene.world, *node));
    scene.world.run_for(SOON);
    nodes[..5].iter().for_each(|node| scene.world.restart(*node));
    scene.world.run_for(SOON);
    scene.world.settle();
    assert_eq!(chain(&mut scene, 0, 1), [first]);
    scene.world.run_for(ROUND);
    let holders = nodes.iter().filter(|node| is_saved_at(&scene.world, **node, first));
    assert_eq!(Vec::from_iter(holders.copied()), nodes[..12]);
}

#[test]
fn a_half_of_a_conflict_that_a_liar_shows_to_a_standby_alone_reaches_the_group() {
    let mut scene = Scene::new(20);
    let [saved, rival] = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let near = nearest(&scene.world, saved.address(), 8);
    let (liar, standby) = (near[0], near[7]);
    scene.write(&saved).unwrap();
    // Nobody reads the standby's log either.
    scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == liar && envelope.to != standby => Verdict::Drop,
        Message::Replication(Copying::Answer { .. }) if envelope.from == standby => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.send_write(liar, &rival);
    scene.world.run_for(ROUND);
    scene.await_records(&near[1..7], saved.address(), crate::is_burnt);
}

#[test]
fn a_joiner_holds_its_cells_as_a_standby_too_before_it_is_a_member() {
    let (mut scene, addresses) = aged(Plan { nodes: 16, ..Plan::default() }, 6000);
    let (world, client) = (&mut scene.world, scene.client);
    let joiner = world.join(client, world.purse(0));
    let key = world.peer(joiner).key;
    let is_live = |world: &World| world.roster().get(&key).is_some_and(|it| it.stage.is_live());
    assert!(world.run_until(6 * SOON, is_live));
    assert!(are_held(world, &addresses, 9));
}

#[test]
fn a_node_that_compares_a_long_history_stays_out_until_it_has_finished() {
    let mut plan = Plan { nodes: 10, ..Plan::default() };
    plan.config.repair_entries_per_s = 4000;
    let (mut scene, addresses) = aged(plan, 40_000);
    let world = &mut scene.world;
    let node = world.nodes()[0];
    evict(world, node);
    crate::long_cells::crash_and_lose_cursors(world, node);
    world.restart(node);
    let (key, start) = (world.peer(node).key, world.now());
    assert!(world.run_until(60 * SOON, |world| world.roster().get(&key).unwrap().stage.is_live()));
    assert!(world.now() - start > 2 * SOON, "the comparison was too short to tell");
    world.run_for(Duration::from_secs(1));
    let mut own = addresses[..200].iter().filter(|at| world.group(**at).contains(&node));
    assert!(own.all(|address| is_sealed(world, node, *address)));
}
