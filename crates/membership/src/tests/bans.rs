//! What becomes of a seat that has acknowledged two spends of one key.

use std::time::Duration;

use thistle_crypto::Hash;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Stage};
use thistle_protocol::{Acknowledgement, Statement};

use super::fleet::{Fleet, secret};
use super::wire::seconds;
use crate::message::Message;
use crate::voting::bans::TERM;

const CULPRIT: usize = 9;

fn two_words(fleet: &Fleet, culprit: usize) -> [Acknowledgement; 2] {
    let (network, stage) = (fleet.network.id(), fleet.seat(culprit).stage);
    [1, 2].map(|tx| {
        let (address, tx) = (Address(Hash([0; 32])), TxId(Hash([tx; 32])));
        let statement = Statement { address, tx, group: GroupId::NONE };
        Acknowledgement::sign_all(network, &secret(culprit), stage, &[statement]).remove(0)
    })
}

fn proof_against(fleet: &Fleet, culprit: usize) -> Message {
    Message::Equivocation(Box::new(two_words(fleet, culprit)))
}

fn expose(fleet: &mut Fleet, culprit: usize) {
    let [first, second] = two_words(fleet, culprit);
    fleet.act(0, |node, now| node.report(now, first, second));
    fleet.run_for(seconds(5));
}

fn is_out(fleet: &Fleet) -> bool {
    fleet.all_see(CULPRIT, |stage| stage.has_left() && stage.incarnations() == 1)
}

#[test]
fn a_culprit_that_keeps_asking_stays_out_through_restarts_of_its_jury_until_the_term_ends() {
    let mut fleet = Fleet::found(10, 1);
    expose(&mut fleet, CULPRIT);
    // It forgets its own ban, as a liar would.
    fleet.wipe(CULPRIT);
    fleet.run_for(seconds(60));
    assert!(is_out(&fleet) && fleet.node(CULPRIT).ban().is_none());
    for juror in fleet.jury(CULPRIT) {
        fleet.kill(juror);
        fleet.start(juror);
        fleet.run_for(seconds(10));
    }
    fleet.run_for(TERM - seconds(300));
    assert!(is_out(&fleet));
    fleet.run_until(seconds(900), |fleet| fleet.is_member(CULPRIT));
}

#[test]
fn a_culprit_that_knows_of_its_ban_says_so_and_returns_by_itself() {
    let mut fleet = Fleet::found(10, 2);
    expose(&mut fleet, CULPRIT);
    assert!(fleet.node(CULPRIT).ban().is_some_and(|left| left > TERM - seconds(10)));
    fleet.run_for(TERM - seconds(60));
    assert!(is_out(&fleet));
    fleet.run_until(seconds(90), |fleet| fleet.is_member(CULPRIT));
}

#[test]
fn a_banned_seat_can_retire() {
    let mut fleet = Fleet::found(10, 3);
    expose(&mut fleet, CULPRIT);
    assert!(is_out(&fleet));
    fleet.act(CULPRIT, |node, now| node.retire(now));
    fleet.run_until(seconds(5), |fleet| fleet.node(CULPRIT).is_retired());
}

#[test]
fn a_fleet_that_is_down_to_one_group_takes_a_banned_seat_back() {
    let mut fleet = Fleet::found(10, 4);
    expose(&mut fleet, CULPRIT);
    assert!(is_out(&fleet));
    fleet.step_out([7, 8]);
    fleet.run_until(seconds(30), |fleet| fleet.is_member(CULPRIT));
}

#[test]
fn a_seat_that_was_taken_back_is_banned_no_longer() {
    let mut fleet = Fleet::found(10, 4);
    expose(&mut fleet, CULPRIT);
    fleet.step_out([7, 8]);
    fleet.run_until(seconds(30), |fleet| fleet.is_member(CULPRIT));
    [7, 8].into_iter().for_each(|number| fleet.step_in(number));
    fleet.run_until(seconds(60), Fleet::is_settled);
    let told = fleet.node(CULPRIT).ban();
    fleet.step_out([CULPRIT]);
    fleet.step_in(CULPRIT);
    fleet.run_until(seconds(60), Fleet::is_settled);
    assert_eq!(told, None);
}

/// One juror is down throughout, so the proof is news to it afterwards.
#[test]
fn an_old_proof_does_not_ban_a_seat_again() {
    let mut fleet = Fleet::found(12, 5);
    let (proof, jury) = (proof_against(&fleet, CULPRIT), fleet.jury(CULPRIT));
    let (sleeper, liars) = (jury[0], [jury[1], jury[2]]);
    fleet.kill(sleeper);
    fleet.run_for(seconds(60));
    fleet.forge(liars[0], liars[1], &proof);
    fleet.run_until(seconds(30), is_out);
    for _ in 0..13 {
        fleet.running().into_iter().for_each(|to| fleet.forge(liars[0], to, &proof));
        fleet.run_for(TERM / 12);
    }
    assert!(fleet.is_member(CULPRIT));
    fleet.start(sleeper);
    fleet.forge(liars[0], sleeper, &proof);
    fleet.run_until(seconds(120), Fleet::is_settled);
    fleet.step_out([CULPRIT]);
    fleet.cut(move |from, _| liars.contains(&from));
    fleet.step_in(CULPRIT);
    fleet.run_until(seconds(10), |fleet| fleet.is_member(CULPRIT));
}

#[test]
fn jurors_that_differ_about_a_ban_agree_on_the_roster() {
    for remembering in 0..=7 {
        let mut fleet = Fleet::found(12, 6);
        let forgetful = fleet.jury(CULPRIT).into_iter().skip(remembering).chain([CULPRIT]);
        for number in forgetful {
            fleet.kill(number);
            fleet.nodes[number].config.ban = Duration::ZERO;
            fleet.start(number);
            fleet.run_for(seconds(2));
        }
        expose(&mut fleet, CULPRIT);
        fleet.run_for(seconds(120));
        assert!(fleet.agrees() && fleet.seat(CULPRIT).stage != Stage::FOUNDER);
        assert_eq!(is_out(&fleet), remembering > 3, "{remembering} jurors remember");
    }
}

#[test]
fn a_small_fleet_with_a_banned_seat_replaces_two_that_die() {
    for nodes in 9..=12 {
        let mut fleet = Fleet::found(nodes, 7);
        expose(&mut fleet, 8);
        let jury = fleet.jury(8);
        jury[..2].iter().for_each(|number| fleet.kill(*number));
        fleet.run_until(seconds(300), |fleet| {
            let live = fleet.numbers_of(fleet.roster().live());
            live.len() >= 7 && live.iter().all(|it| fleet.running().contains(it)) && fleet.agrees()
        });
    }
}
