//! A fact that one honest node has adopted reaches all the others.

use std::cell::Cell;

use thistle_crypto::Signature;
use thistle_overlay::{Position, Seat};

use super::fleet::Fleet;
use super::wire::{millis, seconds};
use crate::message::Message;
use crate::roster::fact::{Certificate, Fact};

fn certificate(fleet: &Fleet, signers: &[usize], fact: &Fact) -> Certificate {
    let seats: Vec<Seat> = signers.iter().map(|signer| fleet.seat(*signer)).collect();
    fleet.certificate(&seats, fact)
}

fn restart_all(fleet: &mut Fleet) {
    for number in fleet.running() {
        fleet.kill(number);
        fleet.start(number);
    }
}

/// Gives a fact about node 10 to `holder` alone, and cuts it off. No juror is pressing for it.
fn confide(fleet: &mut Fleet, holder: usize, fact: Fact, certificate: Certificate) {
    fleet.nodes[10].is_eager = false;
    fleet.cut(move |from, _| from == holder);
    fleet.forge(10, holder, &Message::News { fact, certificate, relay: None });
    fleet.run_for(millis(200));
    fleet.cut(move |from, to| from == holder || to == holder);
    assert!(fleet.node(holder).knows(&fact));
}

#[test]
fn a_lone_holder_convinces_all_after_the_signers_left_and_everyone_restarted() {
    for seed in 0..5 {
        let mut fleet = Fleet::found(30, seed);
        let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
        let signed = certificate(&fleet, &jury[..5], &fact);
        confide(&mut fleet, jury[5], fact, signed);
        for &signer in &jury[..5] {
            fleet.act(signer, |node, now| node.retire(now));
            fleet.run_until(seconds(5), |fleet| !fleet.is_member(signer));
            fleet.kill(signer);
        }
        restart_all(&mut fleet);
        fleet.filter = None;
        fleet.run_until(seconds(120), |fleet| fleet.all_see(10, |stage| stage == fact.seat.stage));
    }
}

#[test]
fn a_fact_taken_on_its_holders_word_outlives_their_disks() {
    let mut fleet = Fleet::found(30, 3);
    fleet.nodes[10].is_eager = false;
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    let (holders, heir) = (jury[..3].to_vec(), jury[3]);
    let certificate = certificate(&fleet, &jury[..5], &fact);
    // The heir hears no certificate before it has adopted the fact, and the rest hear nothing.
    let (circle, has_asked) = (jury[..4].to_vec(), Cell::new(false));
    fleet.filter = Some(Box::new(move |from, to, message| {
        has_asked.set(has_asked.get() || from == heir && matches!(message, Message::Ask { .. }));
        let is_proof =
            matches!(&message, Message::News { certificate, .. } if !certificate.is_empty());
        let is_early = to == heir && is_proof && !has_asked.get();
        let is_leak = circle.contains(&from) && !circle.contains(&to);
        (!is_early && !is_leak).then_some(message)
    }));
    for &holder in &holders {
        let certificate = certificate.clone();
        fleet.forge(10, holder, &Message::News { fact, certificate, relay: None });
    }
    fleet.run_for(millis(100));
    let rumour = Message::News { fact, certificate: Certificate::new(), relay: None };
    fleet.forge(holders[0], heir, &rumour);
    fleet.run_until(seconds(20), |fleet| fleet.stage_at(heir, 10) == fact.seat.stage);
    fleet.run_for(millis(300));
    holders.iter().for_each(|holder| fleet.kill(*holder));
    restart_all(&mut fleet);
    fleet.filter = None;
    fleet.run_until(seconds(120), |fleet| fleet.all_see(10, |stage| stage == fact.seat.stage));
}

#[test]
fn a_seat_whose_certificate_convinces_nobody_has_its_fact_voted_again() {
    let mut fleet = Fleet::found(30, 8);
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    let certificate = certificate(&fleet, &jury[..5], &fact);
    fleet.nodes[10].is_eager = false;
    fleet.filter = Some(Box::new(|from, _, message| {
        (from != 10 || !matches!(message, Message::News { .. })).then_some(message)
    }));
    fleet.forge(jury[0], 10, &Message::News { fact, certificate, relay: None });
    fleet.run_until(seconds(120), |fleet| fleet.all_see(10, |stage| stage == fact.seat.stage));
}

#[test]
fn false_signatures_beside_the_true_ones_do_not_strand_their_holder() {
    let mut fleet = Fleet::found(30, 5);
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    let mut signed = certificate(&fleet, &jury[..7], &fact);
    signed[..3].iter_mut().for_each(|(_, vouch)| vouch.signature = Signature([0; 64]));
    signed.push((Position(1), signed[0].1));
    confide(&mut fleet, jury[5], fact, signed);
    fleet.filter = None;
    fleet.run_until(seconds(120), |fleet| fleet.all_see(10, |stage| stage == fact.seat.stage));
}

#[test]
fn a_far_node_does_not_settle_for_three_signatures() {
    let mut fleet = Fleet::found(200, 6);
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    let far = fleet.numbers_of(&fleet.roster().nearest(Position(!fact.position().0), 1))[0];
    let certificate = certificate(&fleet, &jury[..3], &fact);
    fleet.forge(10, far, &Message::News { fact, certificate, relay: None });
    fleet.run_for(seconds(10));
    assert!(fleet.is_untouched());
}

#[test]
fn a_node_retires_with_two_of_its_group_and_the_next_member_down() {
    let mut fleet = Fleet::found(30, 7);
    let jury = fleet.jury(10);
    [jury[0], jury[1], jury[6]].into_iter().for_each(|number| fleet.kill(number));
    fleet.act(10, |node, now| node.retire(now));
    fleet.run_until(seconds(1), |fleet| fleet.all_see(10, |stage| !stage.is_live()));
}

#[test]
fn a_fleet_with_one_working_member_left_is_refilled_by_its_former_members() {
    let mut fleet = Fleet::found_with(8, 1, 8);
    let departures = (2..8).map(|number| {
        let fact = fleet.fact(number).left();
        let certificate = certificate(&fleet, &fleet.jury(number)[..3], &fact);
        Message::News { fact, certificate, relay: None }
    });
    let departures: Vec<_> = departures.collect();
    fleet.nodes.iter_mut().for_each(|node| node.is_eager = false);
    departures.iter().for_each(|news| (1..8).for_each(|to| fleet.forge(0, to, news)));
    fleet.kill(0);
    fleet.run_until(seconds(1), |fleet| fleet.agrees() && fleet.roster().live().len() == 2);
    fleet.nodes.iter_mut().for_each(|node| node.is_eager = true);
    restart_all(&mut fleet);
    fleet.run_until(seconds(20), |fleet| (1..8).all(|number| fleet.is_member(number)));
}

/// Asks `asker` twice, with time for answers in between.
fn were_grouped(fleet: &mut Fleet, asker: usize, position: Position, nodes: &[usize]) -> bool {
    let (keys, mut answer) = (nodes.iter().map(|it| fleet.nodes[*it].peer.key).collect(), false);
    for _ in 0..2 {
        fleet.act(asker, |node, now| answer = node.were_grouped(now, position, &keys));
        fleet.run_for(seconds(1));
    }
    answer
}

#[test]
fn neighbours_tell_a_node_of_a_group_that_it_missed_but_two_liars_cannot() {
    let mut fleet = Fleet::found(20, 9);
    let (position, row) = (fleet.seat(10).position, fleet.jury(10));
    let far = fleet.numbers_of(&fleet.roster().nearest(position, 20))[19];
    // The last of the row is in the group only after 10 has left, and the first only before it leaves.
    for leaver in [10, row[0]] {
        fleet.act(leaver, |node, now| node.retire(now));
        fleet.run_until(seconds(5), |fleet| fleet.all_see(leaver, |stage| !stage.is_live()));
    }
    fleet.wipe(row[1]);
    fleet.run_until(seconds(20), |fleet| fleet.is_member(row[1]));
    assert!(were_grouped(&mut fleet, row[1], position, &[row[0], row[2], row[6]]));

    // These two are asked an easier question, so they say yes.
    let keys_of_a_group: Vec<_> = row[2..5].iter().map(|it| fleet.nodes[*it].peer.key).collect();
    let (asker, liars) = (row[1], [row[2], row[3]]);
    fleet.filter = Some(Box::new(move |from, to, message| match message {
        Message::WereGrouped { id, .. } if from == asker && liars.contains(&to) => {
            Some(Message::WereGrouped { id, position, keys: keys_of_a_group.clone() })
        }
        other => Some(other),
    }));
    assert!(!were_grouped(&mut fleet, asker, position, &[row[2], row[3], far]));
}
