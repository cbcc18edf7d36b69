//! What a fact that does not fit at once costs the far nodes of a large fleet.

use std::cell::RefCell;
use std::rc::Rc;

use thistle_overlay::{Position, Prefix};

use super::fleet::Fleet;
use super::wire::{millis, seconds};
use crate::adopting::surroundings::Surroundings;
use crate::message::Message;
use crate::spreading::tree::target;

const NODES: usize = 300;

/// Counts the polls that each node gets from now on.
fn count_polls(fleet: &mut Fleet) -> Rc<RefCell<Vec<usize>>> {
    let counts = Rc::new(RefCell::new(vec![0; fleet.nodes.len()]));
    let counted = counts.clone();
    fleet.filter = Some(Box::new(move |_, to, message| {
        counted.borrow_mut()[to] += usize::from(matches!(message, Message::AskMembers(_)));
        Some(message)
    }));
    counts
}

#[test]
fn a_certificate_that_fits_nowhere_costs_a_few_polls_each_and_few_turn_to_its_jury() {
    let mut fleet = Fleet::found_patient(NODES, 1);
    let (leaver, jury) = (100, fleet.jury(100));
    let fact = fleet.fact(leaver).left();
    let signers = Vec::from_iter(jury[..5].iter().map(|juror| fleet.seat(*juror)));
    let mut certificate = fleet.certificate(&signers, &fact);
    let mut other = fleet.roster().clone();
    other.merge(fleet.fact(jury[1]).left().seat);
    certificate[0] = fleet.certificate_among(&other, &signers, &fact)[0];
    fleet.kill(leaver);
    let polls = count_polls(&mut fleet);
    fleet.forge(jury[6], jury[0], &Message::News { fact, certificate, relay: None });
    fleet.run_until(seconds(3), |it| it.all_see(leaver, |stage| !stage.is_live()));
    assert!(fleet.counted("pending.certificate") >= NODES as u64 * 9 / 10);
    let polls = polls.take();
    let (all, most) = (polls.iter().sum::<usize>(), polls.into_iter().max());
    assert!(all <= 6 * NODES && most <= Some(NODES / 3), "{all} polls, {most:?} at one node");
}

#[test]
fn neighbours_facts_that_bulletins_bring_in_the_wrong_order_need_no_poll() {
    let mut fleet = Fleet::found_patient(60, 2);
    let (first, second) = (fleet.fact(10).left(), fleet.fact(fleet.jury(10)[0]).left());
    let mut between = fleet.roster().clone();
    between.merge(first.seat);
    let words = [(second, Surroundings::of(&between, second.position())), fleet.word(first)];
    let tellers = words.map(|(fact, _)| {
        let group = fleet.roster().group(target(fleet.network.id(), &fact, Prefix::ROOT));
        let stays = |number: &usize| ![10, fleet.jury(10)[0]].contains(number);
        Vec::from_iter(fleet.numbers_of(group.members()).into_iter().filter(stays).take(3))
    });
    let is_bystander = |it: &usize| !tellers.concat().contains(it) && !fleet.jury(10).contains(it);
    let listener = (11..60).find(is_bystander).unwrap();
    fleet.cut(move |from, _| from == listener);
    for (word, tellers) in words.into_iter().zip(tellers) {
        assert_eq!(fleet.node(listener).roster().live().len(), 60);
        for teller in tellers {
            fleet.forge(teller, listener, &Message::Bulletin { depth: 0, facts: vec![word] });
        }
        fleet.run_for(millis(100));
    }
    assert_eq!(fleet.node(listener).roster().live().len(), 58);
}

/// Nobody else hears of the facts or answers, as when the fleet is overloaded.
#[test]
fn far_polls_that_go_unanswered_keep_to_their_rate() {
    let mut fleet = Fleet::found_patient(NODES, 3);
    let members = fleet.numbers_of(fleet.roster().live());
    let (asker, sent) = (members[20], Rc::new(RefCell::new(0)));
    let counted = sent.clone();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::AskMembers(_) if from == asker => {
            *counted.borrow_mut() += 1;
            None
        }
        Message::Facts(_) | Message::Found(_) => None,
        message => Some(message),
    }));
    let mut other = fleet.roster().clone();
    for leaver in members.into_iter().skip(NODES / 2).step_by(15) {
        let (fact, jury) = (fleet.fact(leaver).left(), fleet.jury(leaver));
        let signers = Vec::from_iter(jury[..5].iter().map(|juror| fleet.seat(*juror)));
        other.merge(fleet.fact(jury[0]).left().seat);
        let certificate = fleet.certificate_among(&other, &signers, &fact);
        fleet.forge(jury[0], asker, &Message::News { fact, certificate, relay: None });
        fleet.run_for(millis(400));
    }
    fleet.run_for(seconds(76));
    assert_eq!(fleet.counted("pending.certificate"), 10);
    // Two a second, the debt that is allowed, and a last round.
    assert!((20..=160 + 20 + 21).contains(&*sent.borrow()), "{} polls in 80 s", sent.borrow());
}

#[test]
fn a_node_whose_certificate_is_late_asks_the_relay_for_it_and_nobody_else() {
    let mut fleet = Fleet::found_patient(NODES, 4);
    let members = fleet.numbers_of(fleet.roster().live());
    let (leaver, relay, late) = (members[NODES - 1], members[1], members[2]);
    let (fact, jury) = (fleet.fact(leaver).left(), fleet.jury(leaver));
    let signers = Vec::from_iter(jury[..5].iter().map(|juror| fleet.seat(*juror)));
    let certificate = fleet.certificate(&signers, &fact);
    let asks = Rc::new(RefCell::new(0));
    let counted = asks.clone();
    fleet.filter = Some(Box::new(move |from, to, message| {
        let is_ask = matches!(message, Message::Ask { .. } | Message::AskMembers(_));
        *counted.borrow_mut() += usize::from(from == late && is_ask);
        // The list overtakes the certificate, which is several times its size.
        let is_held = to == late
            && matches!(&message, Message::News { certificate, .. } if !certificate.is_empty());
        (!is_held).then_some(message)
    }));
    fleet.forge(jury[0], relay, &Message::News { fact, certificate, relay: None });
    fleet.forge(relay, late, &Message::News { fact, certificate: Vec::new(), relay: None });
    fleet.run_for(millis(800));
    assert_eq!(*asks.borrow(), 0);

    fleet.filter = None;
    fleet.forge(relay, late, &Message::News { fact, certificate: Vec::new(), relay: None });
    fleet.run_until(millis(800), |it| !it.stage_at(late, leaver).is_live());
}

/// Has a far node hold a true fact pending, which all others have adopted. So many of the group that it polls are
/// `deaf`. Gives that node, and the leaver.
fn pending_behind(fleet: &mut Fleet, deaf: usize) -> (usize, usize) {
    let members = fleet.numbers_of(fleet.roster().live());
    let (asker, leaver) = (members[20], members[NODES - 20]);
    let upstream = fleet.numbers_of(fleet.roster().group(Position(0)).members());
    let (fact, jury) = (fleet.fact(leaver).left(), fleet.jury(leaver));
    let signers = Vec::from_iter(jury[..5].iter().map(|juror| fleet.seat(*juror)));
    let fitting = fleet.certificate(&signers, &fact);
    let mut other = fleet.roster().clone();
    other.merge(fleet.fact(jury[1]).left().seat);
    let mut misfit = fitting.clone();
    misfit[0] = fleet.certificate_among(&other, &signers, &fact)[0];
    fleet.kill(leaver);
    fleet.filter = Some(Box::new(move |from, to, message| match message {
        Message::News { fact, relay, .. } if to == asker => {
            Some(Message::News { fact, certificate: misfit.clone(), relay })
        }
        Message::Members(_) if to == asker && upstream[..deaf].contains(&from) => None,
        message => Some(message),
    }));
    fleet.forge(jury[6], jury[0], &Message::News { fact, certificate: fitting, relay: None });
    fleet.run_until(seconds(2), |fleet| fleet.counted("asked.certificate.far") > 0);
    fleet.run_for(millis(200));
    (asker, leaver)
}

#[test]
fn a_far_fact_is_adopted_although_the_polled_group_is_silent() {
    for (deaf, within_s) in [(2, 3), (7, 20)] {
        let mut fleet = Fleet::found_patient(NODES, 5);
        let (asker, leaver) = pending_behind(&mut fleet, deaf);
        assert!(deaf < 7 || fleet.stage_at(asker, leaver).is_live());
        fleet.run_until(seconds(within_s), |it| !it.stage_at(asker, leaver).is_live());
    }
}

#[test]
fn a_request_that_needs_a_far_fact_does_not_wait_for_that_silent_group() {
    let mut fleet = Fleet::found_patient(NODES, 5);
    let (asker, leaver) = pending_behind(&mut fleet, 7);
    assert!(fleet.stage_at(asker, leaver).is_live());
    let peer = fleet.nodes[fleet.jury(leaver)[0]].peer;
    let prefix = Prefix::of(fleet.seat(leaver).position, 5);
    fleet.act(asker, |node, now| node.reconcile(now, peer, prefix));
    let took = fleet.run_until(seconds(20), |it| !it.stage_at(asker, leaver).is_live());
    assert!(took < millis(500), "{took:?}");
}
