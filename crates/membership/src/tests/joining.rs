//! Who gets a seat.

use thistle_overlay::{Position, Seat, Stage};
use thistle_ticket::Admission;

use super::fleet::Fleet;
use super::wire::{address, millis, seconds};
use crate::message::Message;
use crate::roster::fact::Fact;
use crate::{Standing, Wait};

/// Sends a petition to every node, from a node that answers pings and does nothing else.
fn petition(fleet: &mut Fleet, from: usize, seat: Seat, admission: Option<Admission>) {
    let message =
        Message::Petition { fact: Fact { seat, moves: 0 }, admission: admission.map(Box::new) };
    for to in fleet.running() {
        fleet.forge(from, to, &message);
    }
    fleet.run_for(seconds(2));
}

/// A running node with no ticket in its setup, a paid ticket for it, and the seat that this buys.
fn applicant(fleet: &mut Fleet) -> (usize, Admission, Seat) {
    let joiner = fleet.add();
    let (admission, tx) = fleet.draw(joiner, &fleet.ticket_group(joiner));
    fleet.saved_tickets.insert(tx);
    fleet.nodes[joiner].is_eager = false;
    fleet.start(joiner);
    let (key, position) = (admission.node, admission.position());
    (joiner, admission, Seat { position, key, stage: Stage::SEATED, address: address(joiner) })
}

#[test]
fn a_joiner_is_seated_first_and_live_when_it_announces() {
    let mut fleet = Fleet::found(20, 1);
    let joiner = fleet.join();
    fleet.nodes[joiner].is_eager = false;
    fleet.run_until(millis(500), |fleet| fleet.all_see(joiner, |stage| stage == Stage::SEATED));
    let drawn = fleet.nodes[joiner].admission.as_ref().unwrap().position();
    assert!(matches!(fleet.node(joiner).standing(),
        Standing::Placed { position, since: None, .. } if position == drawn));
    fleet.act(joiner, |node, now| node.announce(now));
    fleet.run_until(millis(250), Fleet::is_settled);
}

#[test]
fn a_fleet_grows_eightfold_at_once() {
    let mut fleet = Fleet::found(10, 2);
    for _ in 0..70 {
        fleet.join();
    }
    fleet.run_until(seconds(20), Fleet::is_settled);
}

#[test]
fn groups_of_four_and_of_thirteen_work_too() {
    for faults in [1, 4] {
        let mut fleet = Fleet::found_with(30, faults, 3);
        let jury = fleet.jury(29);
        jury[..usize::from(faults)].iter().for_each(|number| fleet.kill(*number));
        fleet.kill(29);
        fleet.join();
        fleet.run_until(seconds(70), Fleet::is_settled);
    }
}

#[test]
fn only_the_drawn_position_of_ones_own_ticket_is_granted_and_only_once() {
    let mut fleet = Fleet::found(12, 4);
    let (joiner, admission, seat) = applicant(&mut fleet);
    let (thief, _, thiefs_seat) = applicant(&mut fleet);
    let chosen = Seat { position: Position(seat.position.0 ^ 1), ..seat };
    let ticket = || Some(admission.clone());
    petition(&mut fleet, joiner, seat, None);
    petition(&mut fleet, joiner, chosen, ticket());
    petition(&mut fleet, joiner, Seat { stage: Stage::FOUNDER, ..seat }, ticket());
    petition(&mut fleet, joiner, Seat { address: address(999), ..seat }, ticket());
    petition(&mut fleet, thief, seat, ticket());
    petition(&mut fleet, thief, Seat { position: seat.position, ..thiefs_seat }, ticket());
    assert!(fleet.is_untouched());
    assert_eq!(fleet.node(joiner).waiting_for(), Some(Wait::Ticket));

    petition(&mut fleet, joiner, seat, ticket());
    assert_eq!(fleet.seat(joiner), seat);
    let (second, tx) = fleet.draw(joiner, &fleet.ticket_group(joiner)[..5]);
    fleet.saved_tickets.insert(tx);
    let elsewhere = Seat { position: second.position(), ..seat };
    petition(&mut fleet, joiner, elsewhere, Some(second));
    assert!(elsewhere != seat && fleet.roster().at(elsewhere.position).is_none());
}

#[test]
fn an_unpaid_ticket_waits_until_it_is_saved() {
    let mut fleet = Fleet::found(12, 5);
    let joiner = fleet.join();
    let paid = std::mem::take(&mut fleet.saved_tickets);
    fleet.run_for(seconds(30));
    assert!(fleet.is_untouched());
    assert_eq!(fleet.node(joiner).waiting_for(), Some(Wait::Seat));
    fleet.saved_tickets = paid;
    fleet.run_until(seconds(6), Fleet::is_settled);
}

#[test]
fn a_draw_among_friends_is_refused() {
    let mut fleet = Fleet::found(30, 6);
    let joiner = fleet.add();
    let group = fleet.ticket_group(joiner);
    let outsiders = (0..30).filter(|number| !group.contains(number));
    let friends: Vec<_> = outsiders.take(5).chain(group[..2].iter().copied()).collect();
    let (admission, tx) = fleet.draw(joiner, &friends);
    fleet.saved_tickets.insert(tx);
    fleet.nodes[joiner].admission = Some(admission);
    fleet.start(joiner);
    fleet.run_for(seconds(30));
    assert!(fleet.is_untouched());
}

#[test]
fn a_member_cannot_skip_incarnations_or_claim_an_address_that_is_not_its_own() {
    let mut fleet = Fleet::found(12, 7);
    let seat = fleet.seat(3);
    petition(&mut fleet, 3, Seat { stage: Stage(u64::MAX - 1), ..seat }, None);
    petition(&mut fleet, 3, Seat { address: address(4), ..seat }, None);
    petition(&mut fleet, 4, Seat { stage: seat.stage.left(), ..seat }, None);
    assert_eq!(fleet.roster().version(), 0);
}
