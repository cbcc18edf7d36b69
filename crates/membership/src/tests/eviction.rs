//! Who is made to leave, and who is not.

use thistle_crypto::Hash;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Stage};
use thistle_protocol::{Acknowledgement, Statement};
use thistle_store::MemoryStore;

use super::fleet::{Fleet, secret};
use super::wire::{millis, seconds};
use crate::message::Message;
use crate::{Standing, Wait};

fn has_left(stage: Stage) -> bool {
    !stage.is_live()
}

#[test]
fn a_dead_node_is_noticed_early_and_evicted_after_the_grace_period() {
    let mut fleet = Fleet::found_patient(40, 1);
    let seat = fleet.seat(20);
    let standby = fleet.numbers_of(&fleet.roster().nearest(seat.position, 12))[11];
    fleet.kill(20);
    fleet.run_for(seconds(25));
    assert!(fleet.node(standby).is_silent(fleet.wire.now, &seat.key));
    fleet.run_until(seconds(30), |fleet| fleet.all_see(20, has_left));
    assert!(fleet.wire.now.0 >= 45_000_000 && fleet.is_settled());
}

#[test]
fn half_a_minute_of_downtime_is_within_the_grace_period() {
    for seed in 0..10 {
        let mut fleet = Fleet::found_patient(16, seed);
        fleet.run_for(millis(20_000 + 1_700 * seed));
        fleet.kill(5);
        fleet.run_for(seconds(30));
        fleet.start(5);
        fleet.run_for(seconds(60));
        assert!(fleet.is_untouched(), "seed {seed}");
    }
}

#[test]
fn three_dead_neighbours_are_all_evicted() {
    for seed in 0..10 {
        let mut fleet = Fleet::found(30, seed);
        let jury = fleet.jury(12);
        for number in [12, jury[0], jury[6]] {
            fleet.kill(number);
        }
        fleet.run_until(seconds(60), Fleet::is_settled);
    }
}

#[test]
fn a_quarter_of_the_fleet_is_evicted_when_no_jury_lost_its_majority() {
    let mut fleet = Fleet::found(100, 2);
    let by_position = fleet.numbers_of(fleet.roster().live());
    by_position.iter().step_by(4).for_each(|number| fleet.kill(*number));
    fleet.run_until(seconds(90), Fleet::is_settled);
}

#[test]
fn an_even_partition_evicts_nobody() {
    for seed in 0..4 {
        let mut fleet = Fleet::found(60, seed);
        // Along a prefix, whole juries are on one side. By number, they are split.
        let by_position = fleet.numbers_of(fleet.roster().live());
        let side = if seed % 2 == 0 { by_position[..30].to_vec() } else { (0..30).collect() };
        fleet.cut(move |from, to| side.contains(&from) != side.contains(&to));
        fleet.run_for(seconds(600));
        fleet.filter = None;
        fleet.run_for(seconds(60));
        assert!(fleet.is_untouched(), "seed {seed}");
    }
}

#[test]
fn a_cut_off_minority_evicts_nobody_and_returns_with_its_life() {
    let mut fleet = Fleet::found(40, 3);
    let before = fleet.node(39).standing();
    fleet.cut(|from, to| (from >= 34) != (to >= 34));
    fleet.run_for(seconds(300));
    assert_eq!((fleet.node(0).roster().live().len(), fleet.node(39).roster().version()), (34, 0));
    fleet.filter = None;
    fleet.run_until(seconds(20), Fleet::is_settled);
    assert_eq!(fleet.node(39).standing(), before);
    assert_eq!(fleet.seat(39).stage.incarnations(), 2);
}

#[test]
fn a_one_way_partition_evicts_nobody_on_its_larger_side() {
    for is_mute in [false, true] {
        let mut fleet = Fleet::found(30, 4);
        fleet.cut(
            move |from, to| if is_mute { from < 12 && to >= 12 } else { from >= 12 && to < 12 },
        );
        fleet.run_for(seconds(300));
        assert!((12..30).all(|number| fleet.all_see(number, |stage| stage == Stage::FOUNDER)));
        fleet.filter = None;
        fleet.run_until(seconds(30), Fleet::is_settled);
    }
}

#[test]
fn a_node_that_talks_but_hears_nothing_is_evicted_after_two_grace_periods() {
    let mut fleet = Fleet::found(20, 9);
    fleet.cut(|_, to| to == 10);
    fleet.run_until(seconds(100), |fleet| has_left(fleet.stage_at(0, 10)));
    fleet.filter = None;
    fleet.run_until(seconds(10), Fleet::is_settled);
}

#[test]
fn a_jury_that_was_paused_accuses_nobody() {
    let mut fleet = Fleet::found(12, 5);
    fleet.nodes.iter_mut().for_each(|node| node.is_paused = true);
    fleet.run_for(seconds(3600));
    for number in 0..12 {
        fleet.nodes[number].is_paused = false;
        fleet.act(number, |_, _| {});
        fleet.run_for(seconds(2));
    }
    fleet.run_for(seconds(100));
    assert!(fleet.is_untouched());
}

#[test]
fn the_roster_never_shrinks_below_one_group() {
    let mut fleet = Fleet::found(8, 6);
    fleet.kill(6);
    fleet.kill(7);
    fleet.run_for(seconds(200));
    fleet.act(0, |node, now| node.retire(now));
    fleet.run_for(seconds(20));
    assert!(fleet.agrees());
    assert_eq!(fleet.roster().live().len(), 7);
}

#[test]
fn a_whole_group_retires_at_once_and_stays_away() {
    let mut fleet = Fleet::found(30, 7);
    let group = fleet.numbers_of(fleet.roster().group(fleet.seat(0).position).members());
    group.iter().for_each(|number| fleet.act(*number, |node, now| node.retire(now)));
    fleet
        .run_until(seconds(1), |fleet| group.iter().all(|number| fleet.all_see(*number, has_left)));
    fleet.kill(0);
    fleet.start(0);
    fleet.run_for(seconds(60));
    assert!(matches!(fleet.node(0).standing(), Standing::Placed { retiring: true, .. }));
    assert_eq!(fleet.roster().live().len(), 23);
}

#[test]
fn only_a_true_equivocation_evicts() {
    let mut fleet = Fleet::found(20, 8);
    fleet.nodes[4].is_eager = false;
    let network = fleet.network.id();
    let sign = |signer: usize, stage, address: u8, tx: u8| {
        let (address, tx) = (Address(Hash([address; 32])), TxId(Hash([tx; 32])));
        let statement = Statement { address, tx, group: GroupId::NONE };
        Acknowledgement::sign_all(network, &secret(signer), stage, &[statement]).remove(0)
    };
    let first = sign(4, Stage::FOUNDER, 1, 1);
    let harmless = [
        first.clone(),
        sign(4, Stage::FOUNDER, 2, 2),
        sign(4, Stage::FOUNDER.next(0).unwrap(), 1, 2),
        sign(5, Stage::FOUNDER, 1, 2),
        Acknowledgement { signer: first.signer, ..sign(5, Stage::FOUNDER, 1, 2) },
    ];
    for second in harmless {
        fleet.act(9, |node, now| node.report(now, first.clone(), second));
    }
    fleet.run_for(seconds(5));
    assert!(fleet.is_untouched());
    fleet.act(9, |node, now| node.report(now, first, sign(4, Stage::FOUNDER, 1, 2)));
    fleet.run_until(millis(250), |fleet| fleet.all_see(4, has_left));
}

/// The news that a node has left, signed by its jury.
fn departure(fleet: &Fleet, number: usize) -> Message {
    let (fact, jury) = (fleet.fact(number).left(), fleet.jury(number));
    let signers: Vec<_> = jury[..5].iter().map(|juror| fleet.seat(*juror)).collect();
    Message::News { fact, certificate: fleet.certificate(&signers, &fact), relay: None }
}

#[test]
fn a_fleet_that_fell_below_one_group_refills_with_two_members_down() {
    let mut fleet = Fleet::found(8, 10);
    // Two juries that each took its own departure for the last one allowed.
    let departures = [6, 7].map(|number| departure(&fleet, number));
    [0, 1, 6, 7].into_iter().for_each(|number| fleet.kill(number));
    departures.iter().for_each(|news| (2..6).for_each(|to| fleet.forge(0, to, news)));
    fleet.run_until(seconds(1), |fleet| fleet.agrees() && fleet.roster().live().len() == 6);
    fleet.start(6);
    fleet.start(7);
    let is_back = |fleet: &Fleet, number| fleet.seat(number).stage.incarnations() == 2;
    fleet.run_until(seconds(10), |fleet| fleet.agrees() && is_back(fleet, 6) && is_back(fleet, 7));
}

#[test]
fn a_backup_from_before_a_retirement_stays_out_of_a_fleet_below_one_group() {
    let mut fleet = Fleet::found(9, 10);
    let backup = fleet.nodes[8].disk.snapshot();
    fleet.act(8, |node, now| node.retire(now));
    fleet.run_until(seconds(5), |fleet| fleet.agrees() && fleet.node(8).is_retired());
    fleet.kill(8);
    let departures = [6, 7].map(|number| departure(&fleet, number));
    [6, 7].into_iter().for_each(|number| fleet.kill(number));
    departures.iter().for_each(|news| (0..6).for_each(|to| fleet.forge(6, to, news)));
    fleet.run_until(seconds(1), |fleet| fleet.agrees() && fleet.roster().live().len() == 6);
    for disk in [backup, MemoryStore::new()] {
        fleet.swap_disk(8, disk, 0);
        fleet.run_for(seconds(300));
        assert_eq!(fleet.node(8).waiting_for(), Some(Wait::Retired));
        assert_eq!(fleet.roster().live().len(), 6);
    }
}

#[test]
fn leavers_that_raced_below_one_group_come_back_to_fill_it() {
    for seed in 0..20 {
        let mut fleet = Fleet::found_with(12, 1, seed);
        (2..12).for_each(|number| fleet.act(number, |node, now| node.retire(now)));
        fleet.run_for(seconds(300));
        assert!(fleet.agrees());
        assert_eq!(fleet.roster().live().len(), 4, "seed {seed}");
    }
}

#[test]
fn a_node_that_retires_while_it_announces_itself_is_not_left_behind_as_a_member() {
    let mut fleet = Fleet::found(12, 11);
    let joiner = fleet.join();
    fleet.nodes[joiner].is_eager = false;
    fleet.run_for(seconds(1));
    fleet.act(joiner, |node, now| node.announce(now));
    fleet.act(joiner, |node, now| node.retire(now));
    fleet.run_until(seconds(1), |fleet| {
        matches!(fleet.node(joiner).standing(), Standing::Placed { retiring: true, .. })
            && has_left(fleet.stage_at(joiner, joiner))
    });
    fleet.kill(joiner);
    fleet.run_for(seconds(1));
    assert!(fleet.is_settled());
}

#[test]
fn two_liars_that_leave_at_once_cannot_take_the_fleet_below_one_group() {
    let mut fleet = Fleet::found(8, 12);
    let departures = [fleet.fact(6).left(), fleet.fact(7).left()];
    fleet.kill(6);
    fleet.kill(7);
    // Half of the honest members hear each petition first, and the liars back both.
    for turn in 0..2 {
        for to in 0..6 {
            let leaver = (to + turn) % 2;
            let petition = Message::Petition { fact: departures[leaver], admission: None };
            fleet.forge(6 + leaver, to, &petition);
            departures.iter().for_each(|fact| fleet.forge(6 + turn, to, &Message::Endorse(*fact)));
        }
        fleet.run_for(millis(30));
    }
    fleet.run_for(seconds(200));
    assert!(fleet.agrees());
    assert_eq!(fleet.roster().live().len(), 7);
}

#[test]
fn a_pong_cancels_no_word_of_absence_that_it_was_sent_with() {
    let mut fleet = Fleet::found_patient(7, 1);
    fleet.run_for(seconds(20));
    let key = fleet.seat(1).key;
    let is_missing_after = |fleet: &mut Fleet, message: Message| {
        fleet.forge(1, 0, &message);
        fleet.run_for(millis(100));
        fleet.node(0).is_missing(fleet.wire.now, &key)
    };
    assert!(is_missing_after(&mut fleet, Message::Absent));
    assert!(is_missing_after(&mut fleet, Message::Pong { nonce: 0, levels: Default::default() }));
    fleet.run_for(millis(500));
    assert!(!is_missing_after(&mut fleet, Message::Pong { nonce: 0, levels: Default::default() }));
}

#[test]
fn jurors_and_leavers_count_why_a_member_left() {
    let mut fleet = Fleet::found(30, 1);
    fleet.run_for(seconds(60));
    fleet.step_out([4]);
    fleet.run_until(seconds(10), |fleet| fleet.all_see(4, has_left));
    assert_eq!((fleet.counted("left"), fleet.counted("left.not_ready")), (1, 1));
    assert!((5..=8).contains(&fleet.counted("endorsed.request")));

    fleet.cut(|from, to| from == 9 || to == 9);
    fleet.run_for(seconds(15));
    fleet.cut(|_, _| false);
    fleet.run_until(seconds(60), |fleet| fleet.counted("left.evicted") == 1);
    assert!((5..=7).contains(&fleet.counted("endorsed.quick_silence")));
    assert!(fleet.counted("pending.rumour") > 0 && fleet.counted("asked.rumour") > 0);
}
