//! A node finds its way back by itself, and is evicted and readmitted in the stated times.

use std::time::Duration;

use super::fleet::Fleet;
use super::wire::{address, millis, seconds};
use crate::message::Message;
use crate::roster::fact::Fact;

fn is_within(fleet: &mut Fleet, limit: Duration, is_done: impl Fn(&Fleet) -> bool) -> bool {
    let end = fleet.wire.now + limit;
    while !is_done(fleet) && fleet.wire.now < end {
        fleet.run_for(millis(100));
    }
    is_done(fleet)
}

fn relocate(fleet: &mut Fleet, number: usize) {
    fleet.kill(number);
    fleet.nodes[number].peer.address = address(500 + number);
    fleet.start(number);
    fleet.run_for(seconds(5));
}

/// Node 8 hears nothing while all the others move. Then it is given their addresses as seeds.
fn oversleep(fleet: &mut Fleet, meanwhile: impl FnOnce(&mut Fleet)) {
    let asleep = fleet.nodes[8].running.take();
    fleet.run_until(seconds(120), |fleet| !fleet.stage_at(0, 8).is_live());
    meanwhile(fleet);
    (0..8).for_each(|number| relocate(fleet, number));
    fleet.run_for(seconds(60));
    fleet.nodes[8].running = asleep;
    let seeds: Vec<_> = fleet.nodes[..7].iter().map(|node| node.peer).collect();
    fleet.act(8, |node, _| node.set_seeds(&seeds, &[]));
}

#[test]
fn a_node_that_missed_its_eviction_and_every_move_returns_through_the_seeds() {
    for seed in 0..4 {
        let mut fleet = Fleet::found(9, seed);
        fleet.run_for(seconds(5));
        oversleep(&mut fleet, |_| {});
        assert!(is_within(&mut fleet, seconds(120), Fleet::is_settled), "it stays out");
    }
}

#[test]
fn a_lonely_node_tries_its_seeds_at_every_tick_although_its_other_contacts_have_gone() {
    for seed in 0..10 {
        let mut fleet = Fleet::found(9, seed);
        fleet.nodes[8].config.contacts = fleet.node(8).neighbours();
        fleet.kill(8);
        fleet.start(8);
        fleet.run_for(seconds(5));
        oversleep(&mut fleet, |_| {});
        let is_out = |fleet: &Fleet| !fleet.stage_at(0, 8).is_live();
        fleet.run_until(seconds(60), |fleet| fleet.node(8).needs_seeds() || !is_out(fleet));
        assert!(is_within(&mut fleet, seconds(10), Fleet::is_settled), "it leaves that to chance");
    }
}

#[test]
fn a_node_that_asks_for_nothing_and_missed_every_move_learns_that_a_copy_has_its_seat() {
    for seed in 0..4 {
        let mut fleet = Fleet::found(9, seed);
        fleet.step_out([8]);
        let copy = fleet.copy(8);
        oversleep(&mut fleet, |fleet| {
            fleet.start(copy);
            fleet.run_until(seconds(30), |fleet| fleet.is_member(copy));
        });
        let has_stopped = |fleet: &Fleet| fleet.node(8).whereabouts().displaced_by.is_some();
        assert!(is_within(&mut fleet, seconds(120), has_stopped), "both run");
    }
}

/// The transport keeps one address for a key, so only its asides get past the copy's traffic.
#[test]
fn so_does_one_whose_ordinary_messages_get_no_answer() {
    for seed in 0..4 {
        let mut fleet = Fleet::found(9, seed);
        fleet.run_for(seconds(5));
        let copy = fleet.copy(8);
        oversleep(&mut fleet, |fleet| {
            fleet.start(copy);
            fleet.run_until(seconds(30), |fleet| fleet.is_member(copy));
        });
        fleet.filter = Some(Box::new(|_, to, message| {
            // The filter sees each aside as a pong.
            (to != 8 || matches!(message, Message::Pong { .. })).then_some(message)
        }));
        let has_stopped = |fleet: &Fleet| fleet.node(8).whereabouts().displaced_by.is_some();
        assert!(is_within(&mut fleet, seconds(120), has_stopped), "both run");
        assert_eq!(fleet.node(copy).whereabouts().displaced_by, None);
    }
}

/// The real disk has taken its seat back, and a copy at the old address has yet to hear of that.
#[test]
fn no_incarnation_goes_to_an_address_that_the_seat_has_just_left() {
    let mut fleet = Fleet::found(9, 1);
    let mut fact = fleet.fact(8);
    fact.seat.stage = fact.seat.stage.next(0).unwrap();
    relocate(&mut fleet, 8);
    fleet.nodes[8].relay = Some(fact.seat.address);
    for juror in fleet.jury(8) {
        fleet.forge(8, juror, &Message::Petition { fact, admission: None });
    }
    fleet.run_for(seconds(5));
    assert_eq!(fleet.seat(8).stage.incarnations(), 1, "the real disk is voided");
}

#[test]
fn a_node_that_its_group_answers_never_takes_the_seeds_word() {
    let mut fleet = Fleet::found(40, 1);
    fleet.step_out([8]);
    for _ in 0..300 {
        fleet.run_for(seconds(2));
        assert!(fleet.running().into_iter().all(|number| !fleet.node(number).needs_seeds()));
    }
}

/// The seeds have retired, and their keys have passed into other hands.
#[test]
fn nor_do_five_of_seven_believe_three_former_seeds() {
    let mut fleet = Fleet::found(10, 1);
    for seed in 0..3 {
        fleet.act(seed, |node, now| node.retire(now));
        fleet.run_until(seconds(60), |fleet| fleet.all_see(seed, |stage| !stage.is_live()));
    }
    [8, 9].into_iter().for_each(|number| fleet.kill(number));
    fleet.filter = Some(Box::new(|from, _, message| match message {
        Message::Holds { id, .. } if from < 3 => Some(Message::Holds { id, held: vec![true] }),
        other => Some(other),
    }));
    let lie = fleet.fact(7).left();
    for _ in 0..30 {
        fleet.forge(0, 6, &Message::Found(vec![lie]));
        fleet.run_for(seconds(5));
        assert!(fleet.stage_at(6, 7) < lie.seat.stage, "it believes them");
    }
}

/// It asks for nothing, as a node does until it has copied.
#[test]
fn a_node_outside_that_hears_only_other_groups_turns_to_the_seeds() {
    let mut fleet = Fleet::found(40, 1);
    fleet.step_out([8]);
    let group = fleet.numbers_of(fleet.roster().group(fleet.seat(8).position).members());
    fleet.filter = Some(Box::new(move |from, to, message| {
        (to != 8 || !group.contains(&from)).then_some(message)
    }));
    let others = fleet.running();
    let has_turned = (0..60).any(|_| {
        for other in others.iter().filter(|other| **other != 8) {
            fleet.forge(*other, 8, &Message::Seek(Vec::new()));
        }
        fleet.run_for(seconds(1));
        fleet.node(8).needs_seeds()
    });
    assert!(has_turned, "it waits for its group for ever");
}

#[test]
fn a_node_that_had_two_new_disks_is_evicted_as_quickly_as_any() {
    for steps_out in [false, true] {
        let mut fleet = Fleet::found(10, 1);
        for _ in 0..2 {
            fleet.step_out(steps_out.then_some(9));
            fleet.nodes[9].is_eager = true;
            fleet.wipe(9);
            fleet.run_until(seconds(10), Fleet::is_settled);
        }
        fleet.run_for(seconds(20));
        fleet.kill(9);
        assert!(is_within(&mut fleet, seconds(6), Fleet::is_settled), "it got the grace period");
    }
}

#[test]
fn the_evictions_of_a_node_that_once_moved_add_nothing_to_its_back_off() {
    let mut fleet = Fleet::found(9, 1);
    relocate(&mut fleet, 8);
    for _ in 0..3 {
        fleet.run_for(seconds(10));
        fleet.kill(8);
        fleet.run_until(seconds(60), Fleet::is_settled);
        fleet.start(8);
        assert!(is_within(&mut fleet, seconds(2), Fleet::is_settled), "it was kept waiting");
    }
}

/// One node adopts the departure of node 10, on the signatures of a group that only it has had.
fn strand_holder() -> Fleet {
    strand_holder_of(|fleet| fleet.fact(10).left())
}

fn strand_holder_of(lone: impl FnOnce(&mut Fleet) -> Fact) -> Fleet {
    let mut fleet = Fleet::found(30, 1);
    let row = fleet.roster().nearest(fleet.seat(10).position, 17);
    let (numbers, lone) = (fleet.numbers_of(&row), lone(&mut fleet));
    let (bearer, holder) = (numbers[1], numbers[16]);
    // In the common order, no three of the signers are ever in one group.
    let (signers, common, own) = (&row[7..12], [1, 7, 8, 9, 2, 3, 4], [1, 2, 3, 4, 0, 7, 8, 9]);
    let mut facts = Vec::from_iter(numbers.iter().map(|number| fleet.fact(*number).left()));
    facts[0] = lone;
    common.into_iter().for_each(|leaver| fleet.kill(numbers[leaver]));
    fleet.cut(move |from, _| from != bearer);
    for turn in 0..own.len() {
        for to in fleet.running() {
            let Some(&leaver) = (if to == holder { &own[..] } else { &common }).get(turn) else {
                continue;
            };
            let (fact, roster) = (facts[leaver], fleet.node(to).roster());
            let jury = roster.nearest(fact.position(), 6);
            let signers = if fact == lone { signers } else { &jury[1..] };
            let certificate = fleet.certificate_among(roster, signers, &fact);
            fleet.forge(bearer, to, &Message::News { fact, certificate, relay: None });
        }
        fleet.run_for(millis(200));
    }
    assert_eq!(fleet.stage_at(holder, 10), lone.seat.stage);
    fleet.filter = None;
    fleet
}

#[test]
fn rosters_agree_again_after_a_fact_from_a_group_that_only_its_holder_had() {
    let mut fleet = strand_holder();
    assert!(is_within(&mut fleet, seconds(300), Fleet::agrees), "its holder stays alone");
    assert!(fleet.is_member(10));
}

#[test]
#[should_panic(expected = "its holder stays alone")] // Known bug: lone-roster-fact
fn so_they_do_if_the_seat_is_a_liar_that_does_not_help() {
    let mut fleet = strand_holder();
    fleet.filter = Some(Box::new(|from, _, message| {
        let is_help = matches!(message, Message::Petition { .. } | Message::Endorse(_));
        (from != 10 || !is_help).then_some(message)
    }));
    assert!(is_within(&mut fleet, seconds(300), Fleet::agrees), "its holder stays alone");
}

/// Release 0.5.0 does so, and liars can make the certificate.
#[test]
fn a_seat_that_is_heard_and_ignores_its_group_is_not_evicted() {
    let mut fleet = strand_holder();
    fleet.filter = Some(Box::new(|_, to, message| {
        (to != 10 || !matches!(message, Message::News { .. })).then_some(message)
    }));
    fleet.run_for(seconds(600));
    let seat = fleet.seat(10).position;
    let has_left = |number: &&usize| {
        fleet
            .node(**number)
            .roster()
            .at(seat)
            .is_some_and(|it| it.stage != thistle_overlay::Stage::FOUNDER)
    };
    assert_eq!(fleet.running().iter().filter(has_left).count(), 1, "it was evicted");
}

#[test]
fn an_honest_seat_that_sees_no_cause_itself_obeys_its_group_and_stays() {
    let mut fleet = strand_holder();
    fleet.filter = Some(Box::new(|_, to, mut message| {
        if let (10, Message::News { certificate, .. }) = (to, &mut message) {
            certificate.truncate(1);
        }
        Some(message)
    }));
    fleet.nodes[10].is_eager = false;
    fleet.run_for(seconds(600));
    assert!(fleet.agrees() && fleet.is_member(10));
    assert_eq!(fleet.seat(10).stage.incarnations(), 2);
}

#[test]
#[should_panic(expected = "its holder stays alone")] // Known bug: lone-roster-fact
fn rosters_agree_again_if_only_one_holds_the_return_of_a_seat_that_has_died() {
    let mut fleet = strand_holder_of(|fleet| {
        fleet.step_out([10]);
        fleet.kill(10);
        let mut fact = fleet.fact(10);
        fact.seat.stage = fact.seat.stage.next(1).unwrap();
        fact
    });
    assert!(is_within(&mut fleet, seconds(300), Fleet::agrees), "its holder stays alone");
}
