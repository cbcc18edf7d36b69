//! How soon conflicts burn after an outage that outlasts the eviction grace.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::{Address, Spend};
use thistle_protocol::replication::Query;
use thistle_protocol::{Message, position_of, replication};
use thistle_world::{Filter, Id, Links, Plan, Purse, Verdict, World};

use crate::{SOON, Scene, is_burnt, record, without_standbys};

const CONFLICTS: u32 = 32;
const OUTAGE: Duration = Duration::from_secs(60);

fn shows_burnt(world: &World, address: Address) -> bool {
    world.group(address).into_iter().all(|id| {
        world.node(id).is_some_and(|node| node.sealed_group(position_of(&address)).is_some())
            && record(world, id, address).is_some_and(|record| is_burnt(&record))
    })
}

/// Strikes the first `victims` of 30 nodes just as another retires, and returns how long the last
/// conflict took to burn after that was over. Each half reaches one node.
fn time_burns(seed: u64, victims: usize, is_partition: bool) -> Duration {
    let outputs = Purse::outputs(CONFLICTS);
    let mut scene = Scene::of(Plan { seed, nodes: 30, outputs, ..Plan::default() });
    let mut fund = |index| {
        let (parent, coin) = scene.world.purse(index).pay(100 + u64::from(index));
        scene.write(&parent).unwrap();
        [200, 201].map(|to| coin.pay(to).0)
    };
    let conflicts: Vec<[Spend; 2]> = (0..CONFLICTS).map(&mut fund).collect();
    let nodes = scene.world.nodes();
    let (struck, spared) = nodes.split_at(victims);
    scene.world.retire(nodes[29]);
    if is_partition {
        scene.world.partition(struck, spared);
    } else {
        struck.iter().for_each(|node| scene.world.crash(*node));
    }
    let mut addresses = Vec::new();
    for [first, second] in &conflicts {
        let mut group: Vec<Id> = scene.world.group(first.address());
        group.retain(|node| scene.world.is_running(*node));
        group.sort_unstable();
        if let (Some(one), Some(other)) = (group.first(), group.last()) {
            scene.send_write(*one, first);
            scene.send_write(*other, second);
            addresses.push(first.address());
        }
        scene.world.run_for(OUTAGE / CONFLICTS);
    }
    scene.world.heal();
    struck.iter().filter(|_| !is_partition).for_each(|node| scene.world.restart(*node));
    let healed = scene.world.now();
    while !addresses.is_empty() && scene.world.now() < healed + 6 * SOON {
        scene.world.run_for(Duration::from_millis(100));
        addresses.retain(|address| !shows_burnt(&scene.world, *address));
    }
    scene.world.now() - healed
}

/// Under the 6 s after which a quiet log is read anyway.
const LIMIT: Duration = Duration::from_secs(5);

#[test]
fn conflicts_burn_within_seconds_of_a_restart_of_12_nodes_in_30() {
    let waited = time_burns(0, 12, false);
    assert!(waited < LIMIT, "{waited:?}");
}

#[test]
fn conflicts_burn_within_seconds_of_the_return_of_9_evicted_nodes_in_30() {
    let waited = time_burns(4, 9, true);
    assert!(waited < LIMIT, "{waited:?}");
}

/// A standby that has stood down. It alone holds one spend of a key, and no member reads its log.
struct Stray {
    scene: Scene,
    members: Vec<Id>,
    standby: Id,
    /// The key's other spend.
    rival: Spend,
    /// Keeps the standby from giving its spend back.
    gag: Filter,
}

fn stray(is_rival_saved: bool) -> Stray {
    let mut scene =
        Scene::patient(Plan { nodes: 20, outputs: Purse::outputs(64), ..without_standbys() });
    let [rival, shown] = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let address = rival.address();
    let nearest = scene.world.roster().nearest(position_of(&address), 8);
    let nearest: Vec<Id> =
        nearest.iter().map(|seat| scene.world.id_of(&seat.key).unwrap()).collect();
    let (source, napper, standby) = (nearest[0], nearest[6], nearest[7]);
    if is_rival_saved {
        scene.write(&rival).unwrap();
    }
    // The source does as a liar would: it shows its spend to the standby alone, and then denies it.
    scene.world.filter(move |envelope| match envelope.message {
        Message::Replication(_) if envelope.from == source && envelope.to != standby => {
            Verdict::Drop
        }
        Message::Replication(replication::Message::Answer { .. }) if envelope.from == standby => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let gag = scene.world.filter(|envelope| match envelope.message {
        Message::Replication(replication::Message::Query(_, Query::Keep(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.send_write(source, &shown);
    scene.world.pause(napper);
    let has_copied = |world: &World| {
        record(world, standby, address).is_some_and(|it| is_burnt(&it) == is_rival_saved)
    };
    assert!(scene.world.run_until(4 * SOON, has_copied));
    scene.world.resume(napper);
    scene.world.run_for(SOON);
    let knows = |node: &Id| {
        record(&scene.world, *node, address).is_some_and(|it| is_burnt(&it) || !is_rival_saved)
    };
    assert!(!nearest[1..7].iter().any(knows));
    Stray { scene, members: nearest[1..7].to_vec(), standby, rival, gag }
}

#[test]
fn a_burn_that_only_a_standby_knows_reaches_the_group_before_it_drops_its_copy() {
    let Stray { mut scene, members, standby, rival, gag } = stray(true);
    scene.world.lift(gag);
    scene.await_records(&members, rival.address(), is_burnt);
    assert!(record(&scene.world, standby, rival.address()).is_some());
}

/// Keeps the standby from its group until it has dropped its copy, and restarts it.
fn drop_the_copy(scene: &mut Scene, standby: Id, address: Address) {
    assert!(scene.world.run_until(4 * SOON, |world| record(world, standby, address).is_none()));
    scene.world.run_for(SOON);
    scene.world.restart(standby);
}

#[test]
fn a_burn_outlasts_a_standbys_copy_and_a_restart() {
    let Stray { mut scene, members, standby, rival, gag } = stray(true);
    drop_the_copy(&mut scene, standby, rival.address());
    scene.world.lift(gag);
    scene.await_records(&members, rival.address(), is_burnt);
}

#[test]
fn a_half_that_only_a_standby_copied_burns_the_key_when_the_other_comes() {
    let Stray { mut scene, members, standby, rival, gag } = stray(false);
    drop_the_copy(&mut scene, standby, rival.address());
    scene.world.lift(gag);
    scene.world.run_for(SOON);
    scene.send_write(members[0], &rival);
    scene.await_records(&members, rival.address(), is_burnt);

    scene.world.filter(|envelope| match envelope.message {
        Message::Replication(replication::Message::Query(_, Query::Keep(_))) => {
            panic!("a spend that its group has taken is offered again")
        }
        _ => Verdict::Pass,
    });
    scene.world.run_for(SOON);
}

#[test]
fn a_stream_of_announced_changes_does_not_stop_a_slow_link_from_copying() {
    let mut scene = Scene::new(7);
    let (nodes, spend) = (scene.world.nodes(), scene.world.purse(0).pay(100).0);
    let (source, reader) = (nodes[0], nodes[1]);
    scene.world.run_for(SOON);
    scene.world.partition(&nodes[..2], &nodes[2..]);
    scene.world.set_links(Links { delay: Duration::from_millis(500), ..Links::default() });
    scene.send_write(source, &spend);
    let end = scene.world.now() + SOON;
    while record(&scene.world, reader, spend.address()).is_none() {
        assert!(scene.world.now() < end);
        scene.world.deliver(source, reader, Message::Replication(replication::Message::Changed));
        scene.world.run_for(Duration::from_millis(250));
    }
}

#[test]
fn a_member_is_heard_in_a_handover_after_a_copy_of_it_has_dropped_more_cells() {
    let mut scene = Scene::new(9);
    let (world, answers) = (&mut scene.world, Rc::new(RefCell::new(Vec::new())));
    let (nodes, taken) = (world.nodes(), answers.clone());
    let copied = nodes[0];
    let tap = world.filter(move |envelope| match &envelope.message {
        Message::Replication(answer @ replication::Message::Answer { .. })
            if envelope.from == copied =>
        {
            taken.borrow_mut().push((envelope.to, answer.clone()));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    for _ in 0..200 {
        world.run_for(SOON / 100);
        for (to, mut answer) in answers.take() {
            if let replication::Message::Answer { drops, .. } = &mut answer {
                *drops += 5;
            }
            world.deliver(copied, to, Message::Replication(answer));
        }
    }
    world.lift(tap);
    nodes[1..3].iter().for_each(|node| world.crash(*node));
    assert!(world.run_until(30 * SOON, |world| world.roster().live().len() == 7));
    assert!(world.run_until(3 * SOON, World::is_settled));
}

#[test]
fn evicted_members_that_a_stall_awaits_find_neighbours_that_have_all_moved() {
    let mut scene = Scene::new(10);
    let spends = [100, 101].map(|to| scene.world.purse(0).pay(to).0);
    let (address, world) = (spends[0].address(), &mut scene.world);
    let away = world.group(address)[..3].to_vec();
    away.iter().for_each(|id| world.crash(*id));
    world.run_for(Duration::from_secs(90));
    assert_eq!(world.roster().live().len(), 7);
    let stayers = world.group(address);
    for id in &stayers {
        world.move_address(*id);
        world.run_for(Duration::from_secs(20));
    }
    spends.iter().for_each(|spend| scene.send_write(stayers[0], spend));
    away.iter().for_each(|id| scene.world.restart(*id));
    scene.world.run_for(Duration::from_secs(60));
    for id in scene.world.group(address) {
        let record = record(&scene.world, id, address);
        assert!(record.is_some_and(|it| is_burnt(&it)), "the burn is late at {id:?}");
    }
    assert!(scene.world.is_settled());
}
