//! Starting from an intact, an old or an empty disk.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::Hash;
use thistle_overlay::{Peer, Position, Stage};
use thistle_store::Store;

use super::fleet::Fleet;
use super::wire::{address, millis, seconds};
use crate::message::Message;
use crate::own_seat::stamps::Stamp;
use crate::{Standing, Wait, tables};

fn life(fleet: &Fleet, number: usize) -> Option<(u64, Option<Stage>)> {
    match fleet.node(number).standing() {
        Standing::Placed { life, since, .. } => Some((life, since)),
        Standing::Starting => None,
    }
}

#[test]
fn a_whole_fleet_restarts_in_one_round_trip() {
    let mut fleet = Fleet::found(30, 1);
    (0..30).for_each(|number| fleet.write(number));
    fleet.run_for(seconds(10));
    let lives: Vec<_> = (0..30).map(|number| life(&fleet, number)).collect();
    (0..30).for_each(|number| fleet.kill(number));
    (0..30).for_each(|number| fleet.start(number));
    assert_eq!(fleet.node(0).waiting_for(), Some(Wait::Neighbours));
    fleet.run_until(millis(101), Fleet::is_settled);
    assert_eq!((0..30).map(|number| life(&fleet, number)).collect::<Vec<_>>(), lives);
}

#[test]
fn a_node_that_started_first_is_placed_as_soon_as_its_neighbours_start() {
    let mut fleet = Fleet::found(7, 2);
    (0..7).for_each(|number| fleet.kill(number));
    fleet.start(0);
    fleet.run_for(seconds(100));
    assert_eq!(fleet.node(0).standing(), Standing::Starting);
    (1..5).for_each(|number| fleet.start(number));
    fleet.run_until(millis(151), |fleet| (0..5).all(|number| fleet.is_member(number)));
}

#[test]
fn an_old_disk_is_exposed_before_it_is_used_although_two_jurors_deny_it() {
    let mut fleet = Fleet::found(20, 3);
    fleet.write(9);
    let (old_disk, old_life) = (fleet.nodes[9].disk.snapshot(), life(&fleet, 9));
    fleet.write(9);
    fleet.run_for(seconds(2));
    let liars = fleet.jury(9)[..2].to_vec();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Recalled { run, .. } if liars.contains(&from) => {
            Some(Message::Recalled { run, stamp: None })
        }
        other => Some(other),
    }));
    fleet.swap_disk(9, old_disk, 1);
    fleet.run_until(seconds(1), |fleet| life(fleet, 9).is_some());
    assert_ne!(life(&fleet, 9), old_life);
    fleet.run_until(seconds(1), Fleet::is_settled);
    assert_eq!(life(&fleet, 9).unwrap().1, Some(fleet.seat(9).stage));
    assert_eq!(fleet.seat(9).stage.incarnations(), 2);
}

/// The longest trip is 50 ms, and a step is 10.
#[test]
fn every_write_reaches_one_more_juror_every_250_ms_whatever_else_the_node_does() {
    for (steps_per_write, steps_per_turn) in [(1, 1), (9, 3), (40, 12), (40, 400), (300, 5)] {
        let mut fleet = Fleet::found(20, 3);
        let held = Rc::new(RefCell::new(BTreeMap::new()));
        let seen = held.clone();
        fleet.filter = Some(Box::new(move |from, to, message| {
            if let (9, Message::Stamp(stamp)) = (from, &message) {
                seen.borrow_mut().insert(to, stamp.progress.1);
            }
            Some(message)
        }));
        let (mut random, mut counters) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
        for step in 0..6000_usize {
            fleet.nodes[9].counter += u64::from(random.random_ratio(1, steps_per_write));
            let counter = fleet.nodes[9].counter;
            if counters.last() != Some(&counter) || random.random_ratio(1, steps_per_turn) {
                fleet.act(9, |_, _| {});
            }
            counters.push(counter);
            fleet.run_for(millis(10));
            for jurors in 1..=7 {
                let written = step.checked_sub(25 * jurors + 4).map_or(0, |then| counters[then]);
                let holders = held.borrow().values().filter(|it| **it >= written).count();
                assert!(written == 0 || holders >= jurors, "{holders} of {jurors} at step {step}");
            }
        }
    }
}

#[test]
fn a_juror_saves_a_stamp_within_a_tick_with_or_without_writes_of_its_own() {
    let mut fleet = Fleet::found(20, 3);
    let (key, jury) = (fleet.nodes[9].peer.key, fleet.jury(9));
    for round in 0..30 {
        fleet.write(9);
        // Seven stamps, the last one's trip, and a tick.
        for _ in 0..131 {
            fleet.run_for(millis(50));
            if round % 2 == 0 {
                let mut disk = fleet.nodes[jury[0]].disk.clone();
                disk.put(thistle_store::Table(0), b"own", vec![round]);
                fleet.act(jury[0], |node, _| node.save_roster(&mut disk));
            }
        }
        for juror in &jury {
            let bytes = fleet.nodes[*juror].disk.get(tables::STAMPS, &[]).unwrap().unwrap();
            let saved: BTreeMap<thistle_crypto::PublicKey, Stamp> =
                borsh::from_slice(&bytes).unwrap();
            assert_eq!(saved[&key].progress.1, fleet.nodes[9].counter);
        }
    }
}

#[test]
fn a_restart_waits_for_four_jurors() {
    let mut fleet = Fleet::found(20, 11);
    let jury = fleet.jury(9);
    fleet.kill(9);
    jury[3..].iter().for_each(|juror| fleet.kill(*juror));
    fleet.start(9);
    fleet.run_for(seconds(20));
    assert_eq!(fleet.node(9).waiting_for(), Some(Wait::Neighbours));
    fleet.start(jury[6]);
    fleet.run_until(seconds(3), |fleet| fleet.is_member(9));
}

#[test]
fn stamps_outlast_a_restart_of_the_whole_fleet() {
    let mut fleet = Fleet::found(12, 4);
    let old_disk = fleet.nodes[3].disk.snapshot();
    fleet.write(3);
    fleet.run_for(seconds(7));
    (0..12).for_each(|number| fleet.kill(number));
    (0..12).filter(|number| *number != 3).for_each(|number| fleet.start(number));
    fleet.swap_disk(3, old_disk, 0);
    fleet.run_until(seconds(1), Fleet::is_settled);
    assert_eq!(fleet.seat(3).stage.incarnations(), 2);
}

#[test]
fn jurors_that_stop_cleanly_keep_their_latest_stamps() {
    let mut fleet = Fleet::found(12, 4);
    fleet.write(3);
    fleet.run_for(seconds(2));
    let (old_disk, counter) = (fleet.nodes[3].disk.snapshot(), fleet.nodes[3].counter);
    fleet.write(3);
    fleet.run_for(seconds(2));
    for number in 0..12 {
        let mut disk = fleet.nodes[number].disk.clone();
        fleet.act(number, |node, _| node.save_all(&mut disk));
        fleet.kill(number);
    }
    (0..12).filter(|number| *number != 3).for_each(|number| fleet.start(number));
    fleet.swap_disk(3, old_disk, counter);
    fleet.run_until(seconds(1), Fleet::is_settled);
    assert_eq!(fleet.seat(3).stage.incarnations(), 2);
}

#[test]
fn a_disk_from_before_a_later_incarnation_starts_a_new_life() {
    let mut fleet = Fleet::found(12, 5);
    let old_disk = fleet.nodes[8].disk.snapshot();
    fleet.wipe(8);
    fleet.run_until(seconds(1), Fleet::is_settled);
    fleet.swap_disk(8, old_disk, 0);
    fleet.run_until(seconds(2), Fleet::is_settled);
    assert_eq!(life(&fleet, 8).unwrap().1.unwrap().incarnations(), 3);
}

#[test]
fn a_forged_stamp_costs_no_incarnation() {
    let mut fleet = Fleet::found(12, 6);
    fleet.filter = Some(Box::new(|_, _, message| match message {
        Message::Recalled { run, .. } => {
            let stamp = Stamp { progress: (Stage::FOUNDER, 99), run: 1, seal: Hash([7; 32]) };
            Some(Message::Recalled { run, stamp: Some(stamp) })
        }
        other => Some(other),
    }));
    fleet.kill(2);
    fleet.start(2);
    fleet.run_for(seconds(5));
    assert!(fleet.is_settled() && fleet.is_untouched());
}

#[test]
fn a_wiped_node_is_no_member_until_it_announces() {
    let mut fleet = Fleet::found(7, 7);
    let before = life(&fleet, 0).unwrap();
    fleet.nodes[0].is_eager = false;
    fleet.wipe(0);
    assert_eq!(fleet.node(0).waiting_for(), Some(Wait::Roster));
    fleet.run_for(seconds(100));
    let after = life(&fleet, 0).unwrap();
    assert!(after.0 != before.0 && after.1.is_none() && fleet.is_untouched());
    fleet.act(0, |node, now| node.announce(now));
    fleet.run_until(millis(250), Fleet::is_settled);
    assert_eq!(life(&fleet, 0), Some((after.0, Some(fleet.seat(0).stage))));
}

#[test]
fn a_claim_survives_a_crash() {
    let mut fleet = Fleet::found(12, 8);
    fleet.nodes[10].is_eager = false;
    fleet.wipe(10);
    fleet.run_for(seconds(1));
    fleet.act(10, |node, now| node.announce(now));
    fleet.kill(10);
    fleet.run_for(seconds(1));
    fleet.start(10);
    fleet.run_until(seconds(1), Fleet::is_settled);
    assert_eq!(fleet.seat(10).stage.incarnations(), 2);
}

#[test]
fn flapping_is_slowed_down_more_and_more() {
    let mut fleet = Fleet::found(12, 9);
    let mut wipe = || {
        fleet.wipe(11);
        fleet.run_until(seconds(200), Fleet::is_settled).as_secs()
    };
    let waits: Vec<_> = (0..8).map(|_| wipe()).collect();
    assert!(waits[1] <= 1 && waits[4] >= 8 && waits[7] >= 64, "{waits:?}");
    fleet.run_for(seconds(1900));
    fleet.wipe(11);
    fleet.run_until(seconds(1), Fleet::is_settled);
}

#[test]
fn a_new_address_spreads_without_a_new_incarnation() {
    let mut fleet = Fleet::found(20, 10);
    for moved in [address(500), address(15), "[2001:db8::1]:9".parse().unwrap()] {
        fleet.kill(15);
        fleet.nodes[15].peer.address = moved;
        fleet.start(15);
        fleet.run_until(seconds(5), |fleet| fleet.is_settled() && fleet.seat(15).address == moved);
    }
    assert!(fleet.is_untouched());
}

#[test]
fn all_but_one_node_move_at_once() {
    for count in [7, 12] {
        let mut fleet = Fleet::found(count, 12);
        (1..count).for_each(|number| fleet.kill(number));
        for number in 1..count {
            fleet.nodes[number].peer.address = address(500 + number);
            fleet.start(number);
        }
        fleet.run_until(seconds(10), Fleet::is_settled);
        // The new addresses have been voted on, so they outlast a restart.
        fleet.run_for(seconds(10));
        (0..count).for_each(|number| fleet.kill(number));
        (0..count).for_each(|number| fleet.start(number));
        fleet.run_until(millis(101), Fleet::is_settled);
        assert!(fleet.is_untouched());
    }
}

#[test]
fn a_node_is_not_reached_through_a_liars_relay() {
    let mut fleet = Fleet::found(12, 13);
    let (liar, victim, relay) = (1, fleet.nodes[2].peer, address(600));
    // The relay passes everything on, so the victim answers at both addresses.
    fleet.nodes[2].relay = Some(relay);
    (0..12)
        .for_each(|to| fleet.forge(liar, to, &Message::Sighted(Peer { address: relay, ..victim })));
    fleet.run_for(seconds(2));
    assert!(fleet.agrees() && fleet.seat(2).peer() == victim);
}

#[test]
fn a_node_that_moves_back_before_the_vote_is_found_again() {
    let mut fleet = Fleet::found(12, 14);
    fleet.filter = Some(Box::new(|_, _, message| {
        (!matches!(message, Message::Petition { .. })).then_some(message)
    }));
    for moved in [address(500), address(3)] {
        fleet.kill(3);
        fleet.nodes[3].peer.address = moved;
        fleet.start(3);
        let key = fleet.nodes[3].peer.key;
        let reaches =
            |fleet: &Fleet, other| fleet.node(other).roster().get(&key).unwrap().address == moved;
        fleet.run_until(seconds(6), |fleet| {
            (0..12).all(|other| other == 3 || reaches(fleet, other))
        });
    }
}

#[test]
fn a_neighbour_that_was_down_finds_a_mover_that_it_needs_as_a_witness() {
    let mut fleet = Fleet::found_with(4, 1, 15);
    fleet.kill(0);
    fleet.kill(1);
    fleet.nodes[1].peer.address = address(500);
    fleet.start(1);
    fleet.run_for(seconds(10));
    fleet.kill(2);
    fleet.start(0);
    fleet.run_until(seconds(30), |fleet| fleet.is_member(0) && fleet.agrees());
}

#[test]
fn a_leaver_that_cannot_be_spared_still_has_its_move_voted_on() {
    let mut fleet = Fleet::found(7, 16);
    fleet.act(3, |node, now| node.retire(now));
    fleet.kill(3);
    fleet.nodes[3].peer.address = address(500);
    fleet.start(3);
    fleet.run_for(seconds(5));
    // Only a fact outlasts a restart.
    fleet.kill(0);
    fleet.start(0);
    let mover = fleet.nodes[3].peer;
    assert_eq!(fleet.node(0).roster().get(&mover.key).unwrap().peer(), mover);
}

#[test]
fn a_near_fact_is_stored_at_once_and_a_far_one_within_a_tick() {
    let mut fleet = Fleet::found(200, 20);
    let position = fleet.seat(10).position;
    let near = fleet.jury(10)[0];
    let far = fleet.numbers_of(&fleet.roster().nearest(Position(!position.0), 1))[0];
    fleet.act(10, |node, now| node.retire(now));
    fleet.run_until(seconds(1), |fleet| fleet.all_see(10, |stage| !stage.is_live()));
    for (number, wait) in [(near, seconds(0)), (far, seconds(5))] {
        fleet.run_for(wait);
        fleet.kill(number);
        fleet.start(number);
        assert!(!fleet.stage_at(number, 10).is_live());
    }
}
