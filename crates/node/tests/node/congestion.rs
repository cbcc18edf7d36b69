//! All nodes share one link, which carries less than their retries could send.

use std::time::Duration;

use thistle_money::Spend;
use thistle_protocol::{Message, Reply, Request};
use thistle_world::{Id, Links, Plan, Purse, Verdict, World};

use crate::{Scene, record};

const NODES: usize = 28;
/// A hundred messages a second for each node, about what the machines of the full-size run carried.
const MESSAGE_TIME: Duration = Duration::from_micros(10_000 / NODES as u64);
const LONGEST_QUEUE: Duration = Duration::from_secs(2);

#[test]
fn writes_that_pile_up_in_an_outage_do_not_keep_a_narrow_link_full() {
    drain(220, Duration::from_secs(60));
}

/// Saving these takes the link 100 s at best.
#[test]
fn nor_does_the_pile_of_a_long_outage() {
    drain(2000, Duration::from_secs(600));
}

/// Each node waits with a quarter of the `writes`.
fn drain(writes: u32, limit: Duration) {
    let outputs = Purse::outputs(writes);
    let mut scene = Scene::of(Plan { nodes: NODES, outputs, ..Plan::default() });
    let child = |index| {
        let (parent, coin) = scene.world.purse(index).pay(u64::from(writes.max(1000) + index));
        scene.write(&parent).unwrap();
        coin.pay(10_000 + u64::from(index)).0
    };
    let children = Vec::from_iter((0..writes).map(child));
    let nodes = scene.world.nodes();
    let outage = scene.world.filter({
        let nodes = nodes.clone();
        move |envelope| match envelope.message {
            Message::Request { .. } if nodes.contains(&envelope.from) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    });
    for spend in &children {
        scene.world.group(spend.address()).iter().for_each(|node| scene.send_write(*node, spend));
    }
    scene.world.run_for(Duration::from_secs(5));
    scene.world.lift(outage);
    let mut free_at = Duration::ZERO;
    scene.world.filter(move |envelope| {
        let wait = free_at.saturating_sub(envelope.sent_at);
        if wait > LONGEST_QUEUE {
            return Verdict::Drop;
        }
        free_at = envelope.sent_at + wait + MESSAGE_TIME;
        Verdict::Delay(wait)
    });
    let are_idle = |world: &World| {
        let is_idle = |node: &Id| world.node(*node).unwrap().status().writes_in_flight == 0;
        nodes.iter().all(is_idle)
    };
    assert!(scene.world.run_until(limit, are_idle));
    for address in children.iter().map(Spend::address) {
        let is_saved =
            |node: &&Id| record(&scene.world, **node, address).is_some_and(|it| it.is_marked());
        assert!(scene.world.group(address).iter().filter(is_saved).count() >= 5);
    }
}

#[test]
fn a_calm_node_soon_asks_again_for_a_lost_answer() {
    let mut scene = Scene::of(Plan { outputs: Purse::outputs(1), ..Plan::default() });
    let spend = scene.paid(100).pay(1000).0;
    scene.world.run_for(Duration::from_secs(60));
    let lost_until = scene.world.now() + Duration::from_millis(100);
    scene.world.filter(move |envelope| match envelope.message {
        Message::Reply { .. } if envelope.sent_at < lost_until => Verdict::Drop,
        Message::Replication(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let group = scene.world.group(spend.address());
    group.iter().for_each(|node| scene.send_write(*node, &spend));
    let is_marked =
        |world: &World| record(world, group[0], spend.address()).is_some_and(|it| it.is_marked());
    assert!(!scene.world.run_until(Duration::from_millis(100), is_marked));
    assert!(scene.world.run_until(Duration::from_secs(1), is_marked));
}

/// How long a write takes if the first message that `is_lost` picks is lost, in one-way delays.
/// With two members down, each of the other five is needed. A timeout would add 10 or more.
fn delays_of_a_write(is_lost: fn(&Message) -> bool) -> f64 {
    let mut scene = Scene::new(7);
    let delay = Duration::from_millis(40);
    scene.world.set_links(Links { delay, jitter: Duration::ZERO, ..Links::default() });
    let spend = scene.paid(100).pay(1000).0;
    scene.world.run_for(Duration::from_secs(1));
    let down = scene.world.nodes()[..2].to_vec();
    down.iter().for_each(|node| scene.world.crash(*node));
    let mut is_first = true;
    scene.world.filter(move |envelope| {
        let may_be_lost = is_lost(&envelope.message) && !down.contains(&envelope.to);
        if may_be_lost && std::mem::take(&mut is_first) { Verdict::Drop } else { Verdict::Pass }
    });
    let start = scene.world.now();
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move { client.write(&spend).await }).unwrap();
    (scene.world.now() - start).div_duration_f64(delay)
}

#[test]
fn a_lost_vouch_or_acknowledgement_costs_little_more_than_a_round_trip() {
    let losses: [fn(&Message) -> bool; 2] = [
        |message| matches!(message, Message::Reply { body: Reply::State(_), .. }),
        |message| matches!(message, Message::Reply { body: Reply::Acknowledged(_), .. }),
    ];
    let unharmed = delays_of_a_write(|_| false);
    assert!((4.0..4.1).contains(&unharmed), "{unharmed}");
    let costs = losses.map(|is_lost| delays_of_a_write(is_lost) - unharmed);
    assert!((2.0..3.0).contains(&costs[0]) && (3.0..3.5).contains(&costs[1]), "{costs:?}");
}

/// A member may check the parents only once it has the write.
#[test]
fn a_lost_write_costs_its_parent_check_too() {
    let is_write =
        |it: &Message| matches!(it, Message::Request { body: Request::Write { .. }, .. });
    let cost = delays_of_a_write(is_write) - delays_of_a_write(|_| false);
    assert!((5.0..5.5).contains(&cost), "{cost}");
}
