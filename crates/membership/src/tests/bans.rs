//! What becomes of a seat that has acknowledged two spends of one key.

use thistle_crypto::Hash;
use thistle_money::{Address, TxId};
use thistle_overlay::GroupId;
use thistle_protocol::{Acknowledgement, Statement};

use super::fleet::{Fleet, secret};
use super::wire::seconds;
use crate::voting::bans::TERM;

const CULPRIT: usize = 9;

fn expose(fleet: &mut Fleet, culprit: usize) {
    let (network, stage) = (fleet.network.id(), fleet.seat(culprit).stage);
    let [first, second] = [1, 2].map(|tx| {
        let (address, tx) = (Address(Hash([0; 32])), TxId(Hash([tx; 32])));
        let statement = Statement { address, tx, group: GroupId::NONE };
        Acknowledgement::sign_all(network, &secret(culprit), stage, &[statement]).remove(0)
    });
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
