//! Far left facts end, and no seat comes back for that.

use std::cell::Cell;
use std::rc::Rc;

use thistle_overlay::{Position, Prefix, Seat, Stage};

use super::fleet::Fleet;
use super::wire::seconds;
use crate::message::{Extent, Message};
use crate::roster::fact::Fact;
use crate::{Membership, Wait};

/// In groups of 4, so that a neighbourhood is about a quarter of them.
const FOUNDERS: usize = 80;
const SEEDS: usize = 4;
const LEAVER: usize = 10;

fn founded() -> Fleet {
    let mut fleet = Fleet::found_with(FOUNDERS, 1, 1);
    fleet.hasten_dates(1);
    fleet
}

/// The running nodes but the seeds that share the first `bits` of the leaver's position, or lack the very first.
fn around(fleet: &Fleet, seat: Seat, bits: u8) -> Vec<usize> {
    let is_wanted = |number: &usize| {
        let shared = fleet.seat(*number).position.distance(seat.position).leading_zeros();
        *number >= SEEDS
            && *number != LEAVER
            && if bits == 0 { shared == 0 } else { shared >= bits.into() }
    };
    fleet.running().into_iter().filter(is_wanted).collect()
}

fn have_the_same_members(fleet: &Fleet) -> bool {
    let live = |number: usize| fleet.node(number).roster().live();
    fleet.running().windows(2).all(|pair| live(pair[0]) == live(pair[1]))
}

fn leave(fleet: &mut Fleet, number: usize, how: fn(&mut Membership, thistle_protocol::Time)) {
    fleet.nodes[number].is_eager = false;
    fleet.act(number, how);
    fleet.run_until(seconds(20), |fleet| fleet.all_see(number, |stage| !stage.is_live()));
}

/// Each of `numbers` goes and comes back, which makes a date. Then all have time to forget.
fn pass_dates(fleet: &mut Fleet, numbers: impl IntoIterator<Item = usize>) {
    for number in numbers {
        leave(fleet, number, Membership::step_out);
        fleet.step_in(number);
        fleet.run_until(seconds(60), |fleet| fleet.all_see(number, Stage::is_live));
    }
    fleet.run_for(seconds(60));
}

/// A fleet that [`LEAVER`] left long ago, and the fact that it was a member.
fn aged(how: fn(&mut Membership, thistle_protocol::Time)) -> (Fleet, Fact) {
    let mut fleet = founded();
    let fact = fleet.fact(LEAVER);
    pass_dates(&mut fleet, 30..32);
    leave(&mut fleet, LEAVER, how);
    fleet.kill(LEAVER);
    pass_dates(&mut fleet, 20..22);
    let far = around(&fleet, fact.seat, 0);
    assert!(far.iter().all(|number| fleet.stage_at(*number, LEAVER) == Stage::ABSENT));
    let near = around(&fleet, fact.seat, 3);
    assert!(near.iter().all(|number| fleet.stage_at(*number, LEAVER) == fact.left().seat.stage));
    (fleet, fact)
}

#[test]
fn no_certificate_revives_a_forgotten_seat_also_after_a_restart_or_a_wipe() {
    let (mut fleet, fact) = aged(Membership::retire);
    let far = around(&fleet, fact.seat, 0);
    fleet.kill(far[0]);
    fleet.start(far[0]);
    fleet.wipe(far[1]);
    fleet.run_until(seconds(20), |fleet| fleet.is_member(far[1]));
    let jury = fleet.roster().nearest(fact.position(), 4);
    // An earlier idle fact must not open the way either.
    for fact in [Fact { seat: Seat { stage: Stage::SEATED, ..fact.seat }, ..fact }, fact] {
        let news =
            Message::News { fact, certificate: fleet.certificate(&jury, &fact), relay: None };
        fleet.running().into_iter().for_each(|number| fleet.forge(far[2], number, &news));
    }
    for _ in 0..40 {
        fleet.run_for(seconds(1) / 10);
        assert!(fleet.all_see(LEAVER, |stage| !stage.is_live()));
    }
}

#[test]
fn nor_does_the_word_of_all_but_a_majority_of_its_own_group() {
    let (mut fleet, fact) = aged(Membership::retire);
    let far = around(&fleet, fact.seat, 0);
    let honest = fleet.numbers_of(&fleet.roster().nearest(fact.position(), 2));
    let lies = Rc::new(Cell::new(0));
    let counted = lies.clone();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Holds { id, held } if !honest.contains(&from) => {
            counted.update(|count| count + 1);
            Some(Message::Holds { id, held: vec![true; held.len()] })
        }
        // They come last, so that the others' word is counted.
        Message::Holds { .. } => None,
        other => Some(other),
    }));
    for &number in &far[1..] {
        fleet.forge(far[0], number, &Message::Found(vec![fact]));
        let leaf = Prefix::of(fleet.seat(number).position, 2);
        for relay in fleet.numbers_of(fleet.roster().live_under(leaf)) {
            fleet.forge(
                relay,
                number,
                &Message::Bulletin { depth: 2, facts: vec![fleet.word(fact)] },
            );
        }
    }
    for _ in 0..40 {
        fleet.run_for(seconds(1) / 10);
        assert!(fleet.all_see(LEAVER, |stage| !stage.is_live()));
    }
    assert!(lies.get() >= far.len());
}

#[test]
fn a_true_incarnation_with_an_old_date_reaches_everyone_on_its_groups_word() {
    let (mut fleet, fact) = aged(Membership::step_out);
    let stage = fact.seat.stage.next(0).unwrap();
    let late = Fact { seat: Seat { stage, ..fact.seat }, ..fact };
    let jury = fleet.roster().nearest(fact.position(), 4);
    let news =
        Message::News { fact: late, certificate: fleet.certificate(&jury, &late), relay: None };
    fleet.numbers_of(&jury).into_iter().for_each(|juror| fleet.forge(0, juror, &news));
    fleet.run_until(seconds(40), |fleet| fleet.all_see(LEAVER, |held| held == stage));
}

#[test]
fn a_first_roster_has_the_old_facts_of_its_neighbourhood_and_no_others() {
    let (mut fleet, fact) = aged(Membership::retire);
    let (near, far) = (around(&fleet, fact.seat, 3), around(&fleet, fact.seat, 0));
    for number in [near[0], far[0]] {
        fleet.nodes[number].is_eager = false;
        fleet.wipe(number);
        fleet.run_until(seconds(2), |fleet| fleet.node(number).waiting_for().is_none());
    }
    let view = |fleet: &Fleet, number| fleet.node(number).roster().view(fact.position());
    assert_eq!(view(&fleet, near[0]), view(&fleet, near[1]));
    assert_eq!(fleet.stage_at(far[0], LEAVER), Stage::ABSENT);

    // It fetches those of a zone that it comes to follow, and then keeps them.
    let scope = view(&fleet, near[1]).scope();
    fleet.act(far[0], |node, _| node.keep(scope));
    fleet.run_until(seconds(2), |fleet| view(fleet, far[0]) == view(fleet, near[1]));
    fleet.kill(far[0]);
    fleet.start(far[0]);
    fleet.run_for(seconds(20));
    assert_eq!(fleet.stage_at(far[0], LEAVER), fact.left().seat.stage);
}

#[test]
fn a_liar_cannot_hide_an_old_fact_or_a_cutoff_from_a_newcomer() {
    let (mut fleet, fact) = aged(Membership::retire);
    let newcomer = around(&fleet, fact.seat, 3)[0];
    let keepers = fleet.numbers_of(&fleet.roster().nearest(fact.position(), 2));
    // One of the seeds, and one of the group.
    let liars = [0, keepers.into_iter().find(|keeper| *keeper != newcomer).unwrap()];
    let mut spans = std::collections::BTreeMap::new();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Fetch { id, extent, span, .. } => {
            spans.insert(id, (span, liars[usize::from(extent == Extent::Whole)]));
            Some(message)
        }
        Message::Page { id, facts, .. } if spans[&id].1 == from => {
            let mut facts = facts.unwrap_or_default();
            facts.retain(|fact| fact.seat.stage.is_live());
            let digest = crate::fetching::pages::page_digest(spans[&id].0, 0, &facts);
            Some(Message::Page { id, cutoff: 0, digest, facts: Some(facts) })
        }
        Message::Compare { .. } => None,
        other => Some(other),
    }));
    fleet.wipe(newcomer);
    fleet.run_until(seconds(4), |fleet| fleet.node(newcomer).waiting_for().is_none());
    assert_eq!(fleet.stage_at(newcomer, LEAVER), fact.left().seat.stage);
}

#[test]
fn a_node_that_slept_learns_of_departures_that_all_far_nodes_have_forgotten() {
    let mut fleet = founded();
    let seat = fleet.seat(LEAVER);
    let sleeper = around(&fleet, seat, 0)[0];
    fleet.kill(sleeper);
    pass_dates(&mut fleet, (30..33).filter(|number| *number != sleeper));
    for number in LEAVER..LEAVER + 8 {
        if number != sleeper {
            leave(&mut fleet, number, Membership::retire);
            fleet.kill(number);
        }
    }
    pass_dates(&mut fleet, (20..24).filter(|number| *number != sleeper));
    fleet.start(sleeper);
    fleet.run_until(seconds(30), |fleet| fleet.is_member(sleeper) && have_the_same_members(fleet));
}

#[test]
fn a_list_that_leaves_members_out_removes_none() {
    let (mut fleet, _) = aged(Membership::retire);
    let members = fleet.roster().live().to_vec();
    fleet.filter = Some(Box::new(|_, _, message| match message {
        Message::Compare { extent, prefix, need, .. } => {
            Some(Message::Compare { extent, prefix, need, sum: 1 })
        }
        Message::Parts { prefix, .. } => {
            Some(Message::Listed { prefix, cutoff: u16::MAX, facts: Vec::new() })
        }
        other => Some(other),
    }));
    fleet.run_for(seconds(20));
    assert!(
        fleet.running().into_iter().all(|number| fleet.node(number).roster().live() == members)
    );
}

#[test]
fn a_forgotten_founder_with_an_empty_disk_finds_its_seat_and_returns_unless_it_retired() {
    let (mut fleet, fact) = aged(Membership::step_out);
    fleet.nodes[LEAVER].is_eager = true;
    fleet.wipe(LEAVER);
    fleet.run_until(seconds(10), |fleet| fleet.all_see(LEAVER, Stage::is_live));
    assert_eq!(fleet.seat(LEAVER).position, fact.position());

    let (mut fleet, _) = aged(Membership::retire);
    fleet.nodes[LEAVER].is_eager = true;
    fleet.wipe(LEAVER);
    fleet.run_for(seconds(20));
    assert_eq!(fleet.node(LEAVER).waiting_for(), Some(Wait::Retired));
}

#[test]
fn jurors_refuse_a_date_that_is_far_ahead() {
    let mut fleet = founded();
    fleet.run_for(seconds(2));
    leave(&mut fleet, LEAVER, Membership::step_out);
    let left = fleet.fact(LEAVER);
    for (date, is_granted) in [(u16::MAX, false), (4, false), (3, true)] {
        let stage = left.seat.stage.next(0).unwrap().dated(date);
        let fact = Fact { seat: Seat { stage, ..left.seat }, ..left };
        let petition = Message::Petition { fact, admission: None };
        fleet.jury(LEAVER).into_iter().for_each(|juror| fleet.forge(LEAVER, juror, &petition));
        fleet.run_for(seconds(3));
        assert_eq!(fleet.all_see(LEAVER, |held| held == stage), is_granted, "{date}");
    }
}

#[test]
fn pages_that_lack_a_forgotten_left_fact_do_not_open_the_way_for_its_certificate() {
    let (mut fleet, fact) = aged(Membership::retire);
    let far = around(&fleet, fact.seat, 0)[0];
    let mut spans = std::collections::BTreeMap::new();
    fleet.filter = Some(Box::new(move |_, to, message| match message {
        Message::Fetch { id, span, .. } => {
            spans.insert(id, span);
            Some(message)
        }
        Message::Page { id, .. } => {
            let digest = crate::fetching::pages::page_digest(spans[&id], 0, &[fact]);
            Some(Message::Page { id, cutoff: 0, digest, facts: Some(vec![fact]) })
        }
        Message::Facts(_) if to == far => None,
        other => Some(other),
    }));
    fleet.act(far, |node, _| node.keep(Prefix::ROOT));
    fleet.run_for(seconds(2));
    let jury = fleet.roster().nearest(fact.position(), 4);
    let news = Message::News { fact, certificate: fleet.certificate(&jury, &fact), relay: None };
    fleet.forge(0, far, &news);
    fleet.run_for(seconds(2));
    assert_eq!(fleet.stage_at(far, LEAVER), Stage::ABSENT);
}

#[test]
fn a_claim_that_has_grown_old_takes_a_new_date_and_keeps_its_life() {
    let mut fleet = founded();
    fleet.run_for(seconds(2));
    leave(&mut fleet, LEAVER, Membership::step_out);
    fleet.cut(|from, _| from == LEAVER);
    fleet.step_in(LEAVER);
    let before = fleet.node(LEAVER).standing();
    fleet.kill(LEAVER);
    fleet.filter = None;
    pass_dates(&mut fleet, 20..24);
    // Its first petitions are lost, so that it has caught up before one is heard.
    fleet.filter =
        Some(Box::new(|_, _, it| (!matches!(it, Message::Petition { .. })).then_some(it)));
    fleet.start(LEAVER);
    fleet.run_for(seconds(10));
    fleet.filter = None;
    fleet.run_until(seconds(10), |fleet| fleet.all_see(LEAVER, Stage::is_live));
    // It first asked with date 1. The cutoff is now 3, and it renews as soon as it sees that one has passed.
    assert!((3..=5).contains(&fleet.seat(LEAVER).stage.date()));
    assert_eq!(fleet.node(LEAVER).standing(), before);
}

#[test]
fn a_forgotten_founder_that_gets_a_second_seat_splits_no_view() {
    let (mut fleet, first) = aged(Membership::retire);
    let (near, far) = (around(&fleet, first.seat, 3), around(&fleet, first.seat, 0));
    let position = Position(fleet.seat(far[0]).position.0 ^ 1);
    let stage = Stage::FOUNDER.dated(fleet.seat(21).stage.date());
    let second = Fact { seat: Seat { position, stage, ..first.seat }, ..first };
    let certificate = fleet.certificate(&fleet.roster().nearest(position, 4), &second);
    let news = Message::News { fact: second, certificate, relay: None };
    fleet.running().into_iter().for_each(|number| fleet.forge(far[0], number, &news));
    fleet.run_for(seconds(1));
    fleet.nodes[near[0]].is_eager = false;
    fleet.wipe(near[0]);
    fleet.run_until(seconds(2), |fleet| fleet.node(near[0]).waiting_for().is_none());
    assert!(have_the_same_members(&fleet) && fleet.all_see(LEAVER, |held| held == stage));
    let view = |number| fleet.node(number).roster().view(first.position());
    assert_eq!(view(near[0]), view(near[1]));
    let old = fleet.node(near[0]).roster().at(first.position());
    assert_eq!(old, Some(&first.left().seat));
}

#[test]
fn jurors_refuse_a_later_date_with_a_lower_count() {
    let mut fleet = founded();
    pass_dates(&mut fleet, [LEAVER]);
    leave(&mut fleet, LEAVER, Membership::step_out);
    let left = fleet.fact(LEAVER);
    let fact = Fact { seat: Seat { stage: Stage::FOUNDER.dated(2), ..left.seat }, ..left };
    assert!(fact.supersedes(&left));
    let petition = Message::Petition { fact, admission: None };
    fleet.jury(LEAVER).into_iter().for_each(|juror| fleet.forge(LEAVER, juror, &petition));
    fleet.run_for(seconds(3));
    assert!(fleet.all_see(LEAVER, |held| held == left.seat.stage));
}

#[test]
fn a_forgotten_founder_cannot_split_the_rosters_with_a_ticket() {
    let (mut fleet, fact) = aged(Membership::retire);
    // Its jury is to lie in the other half. The dealers' order decides the draw.
    let mut dealers = fleet.ticket_group(LEAVER);
    let is_far = |at: Position| at.distance(fact.position()).leading_zeros() == 0;
    let mut draws = (0..4).map(|_| {
        dealers.rotate_left(1);
        fleet.draw(LEAVER, &dealers)
    });
    let (admission, tx) = draws.find(|(it, _)| is_far(it.position())).unwrap();
    fleet.saved_tickets.insert(tx);
    let position = admission.position();
    // It runs with the roster of a far node, which has forgotten it.
    fleet.nodes[LEAVER].admission = Some(admission);
    fleet.nodes[LEAVER].is_eager = true;
    fleet.filter = Some(Box::new(|_, to, message| {
        (to != LEAVER || !matches!(message, Message::Found(_))).then_some(message)
    }));
    fleet.wipe(LEAVER);
    fleet.run_for(seconds(60));
    let near = around(&fleet, fact.seat, 3);
    fleet.wipe(near[0]);
    fleet.run_for(seconds(60));
    let view = |number| fleet.node(number).roster().view(fact.position());
    assert_eq!(view(near[0]), view(near[1]));
    assert!(have_the_same_members(&fleet) && fleet.roster().at(position).is_some());
}
