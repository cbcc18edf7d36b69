//! The pace at which the nodes of a lost machine go and come back.

use std::net::SocketAddr;

use super::fleet::Fleet;
use super::wire::seconds;

const NODES: usize = 320;
const MACHINES: usize = 8;

fn address(number: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, (number % MACHINES) as u8, 1], 1000 + number as u16))
}

/// A fleet that has just lost its last machine, which has 40 nodes and no seed.
fn struck(seed: u64) -> (Fleet, Vec<usize>) {
    let mut fleet = Fleet::found_spread(address, NODES, seed);
    fleet.run_for(seconds(3));
    let lost = Vec::from_iter((MACHINES - 1..NODES).step_by(MACHINES));
    lost.iter().for_each(|node| fleet.kill(*node));
    (fleet, lost)
}

/// The second in which each of `nodes` comes to be a member or none, in order.
fn changes(fleet: &mut Fleet, nodes: &[usize], is_live: bool) -> Vec<u64> {
    let juror = |node| fleet.jury(node).into_iter().find(|it| !nodes.contains(it)).unwrap();
    let jurors = Vec::from_iter(nodes.iter().map(|node| (juror(*node), *node)));
    let mut times = Vec::new();
    for second in 1..=300 {
        fleet.run_for(seconds(1));
        let done = jurors.iter().filter(|it| fleet.stage_at(it.0, it.1).is_live() == is_live);
        times.resize(done.count(), second);
        if times.len() == nodes.len() {
            return times;
        }
    }
    panic!("only {} of {} changed: {times:?}", times.len(), nodes.len());
}

fn most_in_ten_seconds(times: &[u64]) -> usize {
    let from = |start: &u64| times.iter().filter(|it| (*start..start + 10).contains(it)).count();
    times.iter().map(from).max().unwrap()
}

#[test]
fn a_machine_is_evicted_at_a_steady_pace_and_returns_at_the_same() {
    let (mut fleet, lost) = struck(1);
    let times = changes(&mut fleet, &lost, false);
    assert!(times[0] <= 60 && (150..=175).contains(&times[39]), "{times:?}");
    assert!(most_in_ten_seconds(&times) <= 6, "{times:?}");

    lost.iter().for_each(|node| fleet.start(*node));
    let times = changes(&mut fleet, &lost, true);
    assert!((90..=135).contains(&times[39]), "{times:?}");
    assert!(most_in_ten_seconds(&times) <= 9, "{times:?}");
}

#[test]
fn a_node_whose_group_loses_a_second_member_skips_the_queue() {
    let (mut fleet, lost) = struck(2);
    let last = *lost.iter().max_by_key(|node| fleet.nodes[**node].peer.key).unwrap();
    let jury = fleet.jury(last);
    fleet.run_for(seconds(20));
    fleet.kill(jury[0]);
    fleet.run_until(seconds(45), |fleet| !fleet.stage_at(jury[1], last).is_live());
}

#[test]
fn a_machine_that_starts_its_nodes_one_by_one_in_mid_eviction_keeps_those_that_are_still_in() {
    let (mut fleet, mut lost) = struck(3);
    lost.sort_by_key(|node| fleet.nodes[*node].peer.key);
    fleet.run_for(seconds(60));
    for node in &lost {
        fleet.start(*node);
        fleet.run_for(seconds(1) / 2);
    }
    fleet.run_for(seconds(10));
    let evicted =
        lost.iter().filter(|it| fleet.seat(**it).stage != thistle_overlay::Stage::FOUNDER);
    assert!((1..=7).contains(&evicted.count()));
}

#[test]
fn a_lost_provider_is_evicted_at_its_pace_and_with_few_pings() {
    let mut fleet = Fleet::found(400, 1);
    fleet.run_for(seconds(15));
    let (lost, before) = (fleet.lose_provider(), fleet.delivered_messages);
    let times = changes(&mut fleet, &lost, false);
    let messages = (fleet.delivered_messages - before) / fleet.running().len();
    assert!(messages < 1650 && times[lost.len() * 9 / 10] < 200, "{messages} messages, {times:?}");
    assert!(most_in_ten_seconds(&times) <= lost.len() / 5, "{times:?}");
}

#[test]
fn a_short_silence_evicts_a_node_of_a_large_machine_only_if_the_others_there_are_quick() {
    for is_slow in [false, true] {
        let mut fleet = Fleet::found_spread(address, NODES, 4);
        fleet.run_for(seconds(10));
        let (silent, juror) = (MACHINES * 20 + 7, MACHINES * 20 + 6);
        // Most of that machine's nodes answer a stranger only at its fourth ping.
        let mut pinged = std::collections::BTreeSet::new();
        let mut is_late = move |from: usize, to| {
            let tries = (0..3).find(|it| pinged.insert((from, to, *it)));
            from % MACHINES == 7 && !(from / MACHINES).is_multiple_of(4) && tries.is_some()
        };
        fleet.filter = Some(Box::new(move |from, to, message| {
            let is_pong = matches!(message, crate::message::Message::Pong { .. });
            let is_far = from.abs_diff(to) > 2 * MACHINES;
            (!(is_slow && is_pong && is_far && is_late(from, to))).then_some(message)
        }));
        fleet.kill(silent);
        fleet.run_for(seconds(10));
        assert_eq!(fleet.stage_at(juror, silent).is_live(), is_slow);
    }
}
