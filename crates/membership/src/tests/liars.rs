//! What two colluding members of a group cannot do.

use rand::RngExt;
use thistle_crypto::{Signature, hash};
use thistle_overlay::{Position, Prefix, Seat, Stage};

use super::fleet::{Fleet, secret};
use super::wire::{address, millis, seconds};
use crate::fetching::pages::page_digest;
use crate::message::{Extent, Message, Need, Span};
use crate::roster::fact::{Certificate, Fact, Vouch};

fn vouch(fleet: &Fleet, juror: usize, fact: Fact) -> Message {
    Message::Vouch { fact, vouch: fleet.vouch(juror, &fact), again: true }
}

fn certificate(fleet: &Fleet, signers: &[usize], fact: &Fact) -> Certificate {
    fleet.certificate(&signers.iter().map(|signer| fleet.seat(*signer)).collect::<Vec<_>>(), fact)
}

fn invented_seat(position: Position) -> Fact {
    let seat =
        Seat { position, key: secret(999).public(), stage: Stage::FOUNDER, address: address(999) };
    Fact { seat, moves: 0 }
}

#[test]
fn two_jurors_can_plant_nothing() {
    let mut fleet = Fleet::found(30, 1);
    let jury = fleet.jury(10);
    let liars = [jury[0], jury[1]];
    let lies = [fleet.fact(10).left(), invented_seat(Position(fleet.seat(10).position.0 ^ 1))];
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Holds { id, held } if liars.contains(&from) => {
            Some(Message::Holds { id, held: vec![true; held.len()] })
        }
        other => Some(other),
    }));
    let strangers: Vec<_> =
        (0..30).filter(|number| *number != 10 && !jury.contains(number)).collect();
    for fact in lies {
        let mut stolen_names = certificate(&fleet, &jury[..5], &fact);
        stolen_names[2..].iter_mut().for_each(|(_, vouch)| vouch.signature = Signature([0; 64]));
        let certificates = [
            certificate(&fleet, &liars, &fact),
            certificate(&fleet, &[jury[0], jury[1], jury[0], jury[1], jury[0]], &fact),
            certificate(&fleet, &[&liars, &strangers[..3]].concat(), &fact),
            stolen_names,
        ];
        for (liar, victim) in liars.into_iter().flat_map(|liar| (0..30).map(move |to| (liar, to))) {
            let mut messages = vec![
                Message::Endorse(fact),
                vouch(&fleet, liar, fact),
                Message::Compare {
                    extent: Extent::Current,
                    prefix: Prefix::ROOT,
                    sum: 1,
                    need: Need::Mutual,
                },
            ];
            let news = |certificate| Message::News { fact, certificate, relay: Some(1) };
            messages.extend(certificates.iter().cloned().map(news));
            messages.extend(vec![Message::Facts(vec![fact]); 5]);
            messages.iter().for_each(|message| fleet.forge(liar, victim, message));
        }
        fleet.run_for(seconds(30));
    }
    assert!(fleet.running().iter().all(|number| fleet.node(*number).roster().version() == 0));
}

#[test]
fn endorsements_from_different_times_do_not_add_up() {
    let mut fleet = Fleet::found(30, 2);
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    for honest in jury[2..].iter().copied() {
        fleet.cut(move |from, to| (from, to) == (10, honest));
        for _ in 0..16 {
            for (liar, to) in
                jury[..2].iter().flat_map(|liar| jury.iter().map(move |to| (liar, to)))
            {
                fleet.forge(*liar, *to, &Message::Endorse(fact));
                fleet.forge(*liar, *to, &vouch(&fleet, *liar, fact));
            }
            fleet.run_for(seconds(5));
        }
    }
    assert!(fleet.is_untouched());
}

/// The liars let just three honest jurors vouch, and then show the certificate to one outsider.
#[test]
fn a_certificate_shown_to_one_isolated_node_still_reaches_all() {
    let mut fleet = Fleet::found(30, 3);
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    let loner = (0..30).find(|number| *number != 10 && !jury.contains(number)).unwrap();
    let (liars, fooled) = (jury[..2].to_vec(), jury[2..5].to_vec());
    liars.iter().for_each(|liar| fleet.kill(*liar));
    fleet.filter = Some(Box::new(move |from, _, message| {
        (from != loner && !matches!(message, Message::Vouch { .. })).then_some(message)
    }));
    let petition = Message::Petition { fact, admission: None };
    for juror in &fooled {
        fleet.forge(10, *juror, &petition);
        liars.iter().for_each(|liar| fleet.forge(*liar, *juror, &Message::Endorse(fact)));
    }
    fleet.nodes[10].is_eager = false;
    fleet.run_for(millis(200));
    let news =
        Message::News { fact, certificate: certificate(&fleet, &jury[..5], &fact), relay: None };
    fleet.forge(liars[0], loner, &news);
    fleet.run_for(seconds(20));
    let holds = |fleet: &Fleet, number: usize| fleet.stage_at(number, 10) == fact.seat.stage;
    assert_eq!(
        fleet.running().into_iter().filter(|it| holds(&fleet, *it)).collect::<Vec<_>>(),
        [loner]
    );

    for juror in fooled {
        fleet.kill(juror);
        fleet.start(juror);
    }
    fleet.cut(move |from, to| from == loner || to == loner);
    fleet.run_until(seconds(2), |fleet| fleet.all_see(10, |stage| stage == fact.seat.stage));
}

#[test]
fn forged_vouches_spoil_no_certificate() {
    let mut fleet = Fleet::found(30, 4);
    let liars = fleet.jury(10)[..2].to_vec();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Vouch { fact, vouch, again } if liars.contains(&from) => Some(Message::Vouch {
            fact,
            vouch: Vouch { signature: Signature([1; 64]), ..vouch },
            again,
        }),
        Message::News { .. } if liars.contains(&from) => None,
        other => Some(other),
    }));
    fleet.act(10, |node, now| node.retire(now));
    fleet.run_until(millis(201), |fleet| fleet.all_see(10, |stage| !stage.is_live()));
}

#[test]
fn two_lying_seeds_can_neither_add_nor_hide_a_seat() {
    let mut fleet = Fleet::found(40, 5);
    let whole = Span { first: Position(0), last: Position(u64::MAX) };
    let mut facts: Vec<_> = (0..20).map(|number| fleet.fact(number)).collect();
    facts.push(invented_seat(Position(5)));
    facts.sort();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Page { id, .. } if from == 0 => Some(Message::Page {
            id,
            cutoff: 0,
            digest: page_digest(whole, 0, &facts),
            facts: Some(facts.clone()),
        }),
        // The true digest with a false page.
        Message::Page { id, digest, .. } if from == 1 => {
            Some(Message::Page { id, cutoff: 0, digest, facts: Some(facts.clone()) })
        }
        other => Some(other),
    }));
    fleet.nodes[30].is_eager = false;
    fleet.wipe(30);
    fleet.run_until(seconds(1), |fleet| fleet.node(30).waiting_for().is_none());
    assert!(fleet.agrees() && fleet.is_untouched());
}

#[test]
fn two_seeds_alone_are_not_believed() {
    // With quick eviction the wiped node loses its seat meanwhile.
    for (mut fleet, live) in [(Fleet::found_patient(12, 8), 12), (Fleet::found(12, 8), 11)] {
        fleet.cut(|from, to| to == 10 && from >= 2);
        fleet.wipe(10);
        fleet.run_for(seconds(20));
        assert!(fleet.node(10).roster().live().is_empty());
        fleet.cut(|from, to| to == 10 && from >= 3);
        fleet.run_until(seconds(3), |fleet| fleet.node(10).roster().live().len() == live);
    }
}

#[test]
fn mangled_messages_cause_no_panic_and_no_change() {
    let mut fleet = Fleet::found(12, 6);
    let mut samples = super::formats::samples(fleet.fact(3));
    // The pinned one is of the first level, and would have its sender evicted as a straggler.
    samples[0] = Message::Pong { nonce: 1, levels: Default::default() };
    for round in 0..20_000 {
        let mut bytes = samples[round % samples.len()].encode();
        let random = &mut fleet.wire.random;
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..bytes.len());
            bytes[index] = [0, 1, 64, 255, random.random()][random.random_range(0..5)];
        }
        if random.random_ratio(1, 10) {
            bytes.truncate(random.random_range(0..bytes.len()));
        }
        let to = fleet.nodes[random.random_range(0..12)].peer;
        fleet.wire.send(fleet.nodes[round % 2].peer, to, bytes);
        fleet.run_for(millis(1));
    }
    fleet.run_for(seconds(5));
    assert!(fleet.is_settled() && fleet.is_untouched());
}

#[test]
fn a_flood_is_cut_off_and_starves_nobody_else() {
    let mut fleet = Fleet::found(12, 7);
    let flooder = fleet.add();
    let span = Span { first: Position::of(&hash("any", &0u8)), last: Position(u64::MAX) };
    let before = fleet.delivered_messages;
    (0..10_000).for_each(|id| {
        fleet.forge(
            flooder,
            0,
            &Message::Fetch { id, extent: Extent::Current, span, with_facts: true },
        )
    });
    fleet.kill(1);
    fleet.start(1);
    fleet.run_for(millis(200));
    assert!(fleet.is_member(1));
    let answers = fleet.delivered_messages - before - 10_000;
    assert!((1..1_000).contains(&answers), "{answers} answers");
}

/// Two liars in the seat's group and a third just outside it are within the premise.
#[test]
fn three_liars_in_a_jury_but_in_no_group_can_plant_nothing() {
    let mut fleet = Fleet::found(60, 9);
    let shares_no_group = |liars: &[usize]| {
        let positions: Vec<_> = fleet.roster().live().iter().map(|seat| seat.position).collect();
        let liars: Vec<_> = liars.iter().map(|liar| fleet.seat(*liar).position).collect();
        let groups = thistle_overlay::cells(&positions, 7, thistle_overlay::Cell::ALL);
        groups.iter().all(|(_, members)| !liars.iter().all(|liar| members.contains(liar)))
    };
    let picks = (0..60).flat_map(|victim| (1..6).map(move |rank| (victim, rank)));
    let (victim, liars) = picks
        .map(|(victim, rank)| (victim, [0, rank, 6].map(|rank| fleet.jury(victim)[rank])))
        .find(|(_, liars)| shares_no_group(liars))
        .unwrap();
    fleet.filter = Some(Box::new(move |from, _, message| match message {
        Message::Holds { id, held } if liars.contains(&from) => {
            Some(Message::Holds { id, held: vec![true; held.len()] })
        }
        other => Some(other),
    }));
    let puppet = invented_seat(Position(fleet.seat(victim).position.0 ^ 1));
    for fact in [fleet.fact(victim).left(), puppet] {
        for (liar, to) in liars.into_iter().flat_map(|liar| (0..60).map(move |to| (liar, to))) {
            let news = Message::News {
                fact,
                certificate: certificate(&fleet, &liars, &fact),
                relay: None,
            };
            for message in [Message::Endorse(fact), vouch(&fleet, liar, fact), news] {
                fleet.forge(liar, to, &message);
            }
        }
        fleet.run_for(seconds(20));
    }
    assert!(fleet.running().iter().all(|number| fleet.node(*number).roster().version() == 0));
}

#[test]
fn a_juror_that_alone_holds_a_fact_still_votes_for_it() {
    let mut fleet = Fleet::found(30, 10);
    let (jury, fact) = (fleet.jury(10), fleet.fact(10).left());
    let (liars, holder) = (jury[..2].to_vec(), jury[6]);
    liars.iter().for_each(|liar| fleet.kill(*liar));
    fleet.cut(move |from, _| from == holder);
    let certificate = certificate(&fleet, &jury[..5], &fact);
    fleet.forge(liars[0], holder, &Message::News { fact, certificate, relay: None });
    fleet.run_for(millis(200));
    fleet.filter = None;
    fleet.kill(holder);
    fleet.start(holder);
    fleet.act(10, |node, now| node.retire(now));
    fleet.run_until(seconds(2), |fleet| fleet.all_see(10, |stage| stage == fact.seat.stage));
}
