//! Nodes whose roster is empty, stale or a moment behind.

use std::cell::Cell;
use std::rc::Rc;

use thistle_overlay::{Prefix, Stage, cells};

use super::fleet::Fleet;
use super::wire::{millis, seconds};
use crate::message::Message;
use crate::{Standing, Wait};

fn replace(fleet: &mut Fleet, leavers: impl IntoIterator<Item = usize>) {
    for number in leavers {
        fleet.join();
        fleet.run_until(seconds(10), |fleet| fleet.is_member(fleet.nodes.len() - 1));
        fleet.act(number, |node, now| node.retire(now));
        fleet.run_until(seconds(10), |fleet| !fleet.is_member(number));
        fleet.kill(number);
    }
}

#[test]
fn a_node_that_was_away_while_all_its_neighbours_left_returns() {
    let mut fleet = Fleet::found(60, 1);
    let seat = fleet.seat(59);
    let around = fleet.numbers_of(&fleet.roster().nearest(seat.position, 25));
    fleet.kill(59);
    fleet.run_until(seconds(60), Fleet::is_settled);
    let seeds: Vec<_> = fleet.running().into_iter().rev().take(7).collect();
    fleet.network.seeds = seeds.iter().map(|number| fleet.nodes[*number].peer).collect();
    let away_with = fleet.network.seeds.clone();
    replace(&mut fleet, around[1..].iter().copied());
    // Its seeds are of no use either.
    fleet.network.seeds = around[1..8].iter().map(|number| fleet.nodes[*number].peer).collect();
    assert_ne!(fleet.network.seeds, away_with);
    fleet.start(59);
    fleet.run_until(seconds(30), Fleet::is_settled);
    assert!(matches!(
        fleet.node(59).standing(),
        Standing::Placed { since: Some(Stage::FOUNDER), .. }
    ));
}

#[test]
fn a_node_that_knows_no_living_member_returns_through_fresh_seeds() {
    let mut fleet = Fleet::found(10, 2);
    fleet.kill(9);
    fleet.run_until(seconds(60), Fleet::is_settled);
    replace(&mut fleet, 7..9);
    for leaver in 0..7 {
        let stayers = fleet.running().into_iter().rev().take(7);
        fleet.network.seeds = stayers.map(|number| fleet.nodes[number].peer).collect();
        replace(&mut fleet, [leaver]);
    }
    fleet.start(9);
    fleet.run_until(seconds(30), Fleet::is_settled);
}

/// Node 15 is no member, and all the members that it knows have gone.
fn strand(is_retiring: bool) -> Fleet {
    let mut fleet = Fleet::found(16, 9);
    fleet.step_out((0..7).chain([15]));
    if is_retiring {
        fleet.act(15, |node, now| node.retire(now));
        fleet.run_until(seconds(60), |fleet| fleet.node(15).is_retired());
    }
    fleet.cut(|from, to| from == 15 || to == 15);
    (0..7).for_each(|seed| fleet.step_in(seed));
    fleet.run_until(seconds(60), |fleet| (0..7).all(|seed| fleet.stage_at(0, seed).is_live()));
    for leaver in 7..15 {
        fleet.act(leaver, |node, now| node.retire(now));
        fleet.run_until(seconds(60), |fleet| !fleet.stage_at(0, leaver).is_live());
        fleet.run_for(seconds(1));
        fleet.kill(leaver);
    }
    fleet.filter = None;
    fleet
}

#[test]
fn an_evicted_node_whose_members_have_all_gone_returns_through_the_seeds_without_a_restart() {
    let mut fleet = strand(false);
    fleet.step_in(15);
    fleet.run_until(seconds(120), Fleet::is_settled);
}

#[test]
fn a_leaver_whose_members_have_all_gone_finds_their_successors_through_the_seeds() {
    let mut fleet = strand(true);
    fleet.run_until(seconds(120), |fleet| {
        fleet.node(15).roster().live() == fleet.node(0).roster().live()
    });
}

/// Of the 7 members that it knows, two have retired and two deny every fact. Two honest words prove nothing.
#[test]
fn a_member_that_missed_two_retirements_catches_up_although_two_liars_keep_it_company() {
    let behind = Vec::from_iter((0..40).filter(|seed| !catches_up_beside_two_liars(*seed)));
    assert!(behind.is_empty(), "it stays behind in {behind:?}");
}

fn catches_up_beside_two_liars(seed: u64) -> bool {
    let (sleeper, liars, leavers) = (9, [7, 8], [5, 6]);
    let mut fleet = Fleet::found(10, seed);
    fleet.step_out(0..3);
    let asleep = fleet.nodes[sleeper].running.take();
    // Facts that were made at once cannot be adopted on their certificates alone.
    (0..3).for_each(|number| fleet.step_in(number));
    fleet
        .run_until(seconds(60), |fleet| (0..3).all(|number| fleet.all_see(number, Stage::is_live)));
    leavers.into_iter().for_each(|leaver| retire_for_good(&mut fleet, leaver));
    fleet.filter = Some(Box::new(move |from, to, message| {
        let is_word = matches!(message, Message::Holds { .. } | Message::Members(_));
        (!(is_word && to == sleeper && liars.contains(&from))).then_some(message)
    }));
    fleet.run_for(seconds(10));
    fleet.nodes[sleeper].running = asleep;
    fleet.act(sleeper, |_, _| {});
    fleet.run_for(seconds(120));
    fleet.is_settled()
}

fn retire_for_good(fleet: &mut Fleet, leaver: usize) {
    fleet.act(leaver, |node, now| node.retire(now));
    fleet.run_until(seconds(60), |fleet| fleet.all_see(leaver, |stage| !stage.is_live()));
    fleet.kill(leaver);
}

/// Node 0 sleeps through `changes`, and is shown no certificate afterwards. No seed is of use to it.
fn oversleep(fleet: &mut Fleet, mute: usize, changes: impl FnOnce(&mut Fleet)) {
    let asleep = fleet.nodes[0].running.take();
    changes(fleet);
    fleet.run_for(seconds(1));
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::News { .. } => None,
        Message::Holds { .. } | Message::Members(_) if from == mute => None,
        other => Some(other),
    }));
    fleet.nodes[0].running = asleep;
    fleet.act(0, |node, _| node.set_seeds(&[], &[]));
    fleet.run_for(seconds(300));
}

#[test]
fn so_does_one_whose_two_witnesses_share_any_group_of_its_roster() {
    let mut tried = 0;
    for seed in 0..40 {
        let mut fleet = Fleet::found_patient_with(7, 1, seed);
        let positions = Vec::from_iter(fleet.roster().live().iter().map(|seat| seat.position));
        let witnesses = [1, 2].map(|number| fleet.seat(number).position);
        let groups = cells(&positions, 4, Prefix::ROOT.cell());
        if groups.iter().any(|(_, group)| witnesses.iter().all(|it| group.contains(it))) {
            oversleep(&mut fleet, 3, |fleet| (4..7).for_each(|it| retire_for_good(fleet, it)));
            assert!(fleet.is_settled(), "it stays behind in layout {seed}");
            tried += 1;
        }
    }
    assert!(tried >= 20);
}

/// In its only group, one member lies and another has been replaced.
fn sleep_through_a_replacement() -> Fleet {
    let mut fleet = Fleet::found_patient_with(5, 1, 1);
    fleet.step_out([4]);
    oversleep(&mut fleet, 3, |fleet| {
        fleet.step_in(4);
        fleet.run_until(seconds(10), |fleet| fleet.all_see(4, Stage::is_live));
        retire_for_good(fleet, 2);
    });
    fleet
}

#[test]
#[should_panic(expected = "it stays behind")] // Known bug: member-never-serves-again
fn so_does_one_that_missed_a_replacement_beside_a_liar() {
    assert!(sleep_through_a_replacement().is_settled(), "it stays behind");
}

#[test]
fn that_one_asks_for_seeds_and_catches_up_on_fresh_ones() {
    let mut fleet = sleep_through_a_replacement();
    assert!(fleet.node(0).needs_seeds());
    let fresh = [0, 1, 3, 4].map(|number| fleet.nodes[number].peer);
    fleet.act(0, |node, _| node.set_seeds(&fresh, &[]));
    fleet.run_until(seconds(60), Fleet::is_settled);
}

#[test]
fn a_wiped_node_returns_through_its_saved_neighbours_when_the_seeds_are_gone() {
    let mut fleet = Fleet::found(30, 3);
    for seed in 0..7 {
        fleet.act(seed, |node, now| node.retire(now));
        fleet.run_for(seconds(1));
        fleet.kill(seed);
    }
    let neighbours = fleet.node(20).neighbours();
    fleet.wipe(20);
    fleet.run_for(seconds(10));
    assert_eq!(fleet.node(20).waiting_for(), Some(Wait::Roster));
    fleet.nodes[20].config.contacts = neighbours;
    fleet.wipe(20);
    fleet.run_until(seconds(1), Fleet::is_settled);
}

#[test]
fn a_roster_of_many_pages_is_fetched_with_loss_while_it_changes() {
    let mut fleet = Fleet::found(400, 4);
    fleet.wire.loss = 0.1;
    fleet.wipe(399);
    for leaver in 100..110 {
        fleet.act(leaver, |node, now| node.retire(now));
        fleet.run_for(millis(100));
    }
    fleet.run_until(seconds(10), |fleet| fleet.is_member(399));
    assert_eq!(fleet.node(399).roster().seats_under(Prefix::ROOT).count(), 400);
}

#[test]
fn a_fact_reaches_a_large_fleet_in_a_few_trips_and_few_copies() {
    let mut fleet = Fleet::found(600, 5);
    let copies = Rc::new(Cell::new(0));
    let counter = copies.clone();
    fleet.filter = Some(Box::new(move |_, _, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::News { .. })));
        Some(message)
    }));
    fleet.act(300, |node, now| node.retire(now));
    // Petition, endorsement, vouch, and two trips down the tree.
    fleet.run_for(millis(5 * 50));
    assert!(fleet.all_see(300, |stage| !stage.is_live()));
    assert!(copies.get() < 3 * 600, "{} copies", copies.get());
}

#[test]
fn a_bare_fact_makes_a_node_fetch_the_certificate_that_it_missed() {
    let mut fleet = Fleet::found(600, 8);
    let mut seen = vec![false; 600];
    fleet.filter = Some(Box::new(move |_, to, message| match &message {
        Message::News { certificate, relay: None, .. } if !certificate.is_empty() => {
            (to % 5 != 0 || std::mem::replace(&mut seen[to], true)).then_some(message)
        }
        Message::Holds { .. } => None,
        _ => Some(message),
    }));
    fleet.act(301, |node, now| node.retire(now));
    fleet.run_until(millis(700), |fleet| fleet.all_see(301, |stage| !stage.is_live()));
}

#[test]
fn reconciling_brings_a_missed_fact_at_once_in_either_direction() {
    for is_asker_behind in [true, false] {
        let mut fleet = Fleet::found(20, 6);
        let outsider = (1..20).find(|number| !fleet.jury(0).contains(number)).unwrap();
        fleet.cut(move |_, to| to == outsider);
        fleet.act(0, |node, now| node.retire(now));
        fleet.run_for(millis(300));
        fleet.filter = None;
        assert!(fleet.stage_at(outsider, 0).is_live());
        let informed = fleet.jury(0)[0];
        let (asker, peer) =
            if is_asker_behind { (outsider, informed) } else { (informed, outsider) };
        let (peer, prefix) = (fleet.nodes[peer].peer, Prefix::of(fleet.seat(0).position, 1));
        fleet.act(asker, |node, now| node.reconcile(now, peer, prefix));
        fleet.run_until(millis(if is_asker_behind { 101 } else { 151 }), Fleet::agrees);
    }
}

#[test]
fn gossip_alone_brings_a_fact_to_everyone() {
    let mut fleet = Fleet::found(100, 7);
    fleet.filter = Some(Box::new(|_, _, message| {
        (!matches!(message, Message::News { .. })).then_some(message)
    }));
    fleet.act(50, |node, now| node.retire(now));
    fleet.run_until(seconds(90), |fleet| fleet.all_see(50, |stage| !stage.is_live()));
}
