//! Which losses are evicted in seconds, and which must wait for the grace period.

use thistle_overlay::Stage;

use super::fleet::Fleet;
use super::wire::{millis, seconds};
use crate::message::Message;

fn has_left(stage: Stage) -> bool {
    !stage.is_live()
}

/// One whose lookouts have all heard their wards, at a moment that the seed picks.
fn running_fleet(count: usize, seed: u64) -> Fleet {
    let mut fleet = Fleet::found(count, seed);
    fleet.run_for(millis(50_000 + 370 * seed));
    fleet
}

#[test]
fn an_isolated_loss_is_evicted_within_six_seconds() {
    for (seed, count) in (0..12).zip([8, 16, 40, 100].into_iter().cycle()) {
        let mut fleet = running_fleet(count, seed);
        fleet.kill(7);
        fleet.run_until(seconds(6), |fleet| fleet.all_see(7, has_left));
        assert!(fleet.is_settled(), "seed {seed}");
    }
}

#[test]
fn a_node_that_is_lost_with_its_first_lookout_is_found_by_the_others() {
    for seed in 0..8 {
        let mut fleet = running_fleet(30, seed);
        let quick_eviction = fleet.jury(7)[0];
        [7, quick_eviction].into_iter().for_each(|number| fleet.kill(number));
        fleet.run_until(seconds(10), Fleet::is_settled);
    }
}

#[test]
fn an_isolated_loss_is_evicted_quickly_on_links_that_lose_a_tenth() {
    for seed in 0..8 {
        let mut fleet = running_fleet(80, seed);
        fleet.wire.loss = 0.1;
        fleet.run_for(seconds(300));
        assert!(fleet.is_untouched(), "seed {seed}");
        fleet.kill(7);
        fleet.run_until(seconds(8), |fleet| has_left(fleet.stage_at(fleet.jury(7)[0], 7)));
    }
}

#[test]
fn so_is_one_just_after_an_alarm_that_only_its_lookouts_still_follow() {
    for seed in 0..8 {
        let mut fleet = running_fleet(30, seed);
        let (jury, position) = (fleet.jury(7), fleet.seat(7).position);
        fleet.kill(7);
        jury[..3].iter().for_each(|it| fleet.forge(jury[3], *it, &Message::Silent { position }));
        fleet.run_until(seconds(6), |fleet| fleet.all_see(7, has_left));
    }
}

#[test]
fn restarts_and_pauses_of_two_seconds_evict_nobody() {
    let mut fleet = running_fleet(16, 1);
    for number in (0..16).cycle().take(64) {
        fleet.kill(number);
        fleet.run_for(seconds(2));
        fleet.start(number);
        fleet.run_for(millis(700));
        fleet.nodes[15 - number].is_paused = true;
        fleet.run_for(seconds(2));
        fleet.nodes[15 - number].is_paused = false;
        fleet.act(15 - number, |_, _| {});
        fleet.run_for(millis(700));
    }
    assert!(fleet.is_untouched());
}

#[test]
fn a_tenth_of_the_fleet_that_is_cut_off_for_half_a_minute_stays() {
    for seed in 0..4 {
        let mut fleet = running_fleet(100, seed);
        fleet.cut(|from, to| (from >= 90) != (to >= 90));
        fleet.run_for(seconds(30));
        fleet.filter = None;
        fleet.run_for(seconds(60));
        assert!(fleet.is_untouched(), "seed {seed}");
    }
}

#[test]
fn a_founder_that_starts_half_a_minute_late_keeps_its_seat() {
    let mut fleet = Fleet::found_partly(16, 15, 2, 1);
    fleet.run_for(seconds(30));
    assert!(fleet.is_untouched());
}

#[test]
fn a_node_that_keeps_stalling_is_evicted_quickly_only_twice() {
    let mut fleet = running_fleet(16, 2);
    for _ in 0..8 {
        fleet.kill(7);
        fleet.run_for(seconds(10));
        fleet.start(7);
        fleet.run_for(seconds(60));
    }
    assert!(fleet.is_settled());
    assert_eq!(fleet.seat(7).stage.incarnations(), 3);
}

#[test]
fn neighbours_that_are_forced_out_one_by_one_soon_get_the_grace_period() {
    let mut fleet = running_fleet(60, 3);
    let victims = fleet.numbers_of(&fleet.roster().nearest(fleet.seat(0).position, 10));
    let started = fleet.wire.now;
    for victim in victims {
        fleet.kill(victim);
        fleet.run_until(seconds(60), Fleet::is_settled);
    }
    assert!(fleet.wire.now - started > seconds(90), "{:?}", fleet.wire.now - started);
}

#[test]
fn two_liars_that_raise_alarms_and_endorse_evict_nobody() {
    let mut fleet = running_fleet(20, 4);
    let (jury, fact) = (fleet.jury(7), fleet.fact(7).left());
    fleet.wire.loss = 0.1;
    for _ in 0..600 {
        for (liar, to) in jury[..2].iter().flat_map(|liar| jury.iter().map(move |to| (liar, to))) {
            fleet.forge(*liar, *to, &Message::Silent { position: fact.position() });
            fleet.forge(*liar, *to, &Message::Endorse(fact));
        }
        fleet.run_for(millis(200));
    }
    assert!(fleet.is_untouched());
}

#[test]
fn an_empty_disk_that_gets_no_roster_is_evicted_though_it_talks() {
    let mut fleet = running_fleet(16, 5);
    fleet.filter = Some(Box::new(|_, _, message| {
        (!matches!(message, Message::Page { .. })).then_some(message)
    }));
    fleet.nodes[9].config.contacts = fleet.node(9).neighbours();
    fleet.wipe(9);
    fleet.run_until(seconds(6), |fleet| has_left(fleet.stage_at(0, 9)));
}
