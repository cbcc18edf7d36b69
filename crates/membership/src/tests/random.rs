//! Random faults, then calm: everyone must end up a member, with one roster.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::fleet::Fleet;
use super::wire::{address, millis, seconds};

fn disturb(fleet: &mut Fleet, down: &mut Vec<usize>, retiring: &mut Vec<usize>) {
    // The seeds stay, so that there is always a way to a roster.
    let mut running = fleet.running();
    running.retain(|number| *number >= 7 && !retiring.contains(number));
    let Some(&number) = running.choose(&mut fleet.wire.random) else { return };
    match fleet.wire.random.random_range(0..10) {
        0 => {
            fleet.kill(number);
            down.push(number);
        }
        1 => down.drain(..).for_each(|number| fleet.start(number)),
        2 => fleet.wipe(number),
        3 | 4 => drop(fleet.join()),
        5 if fleet.is_member(number) && running.len() > 4 => {
            fleet.act(number, |node, now| node.retire(now));
            retiring.push(number);
        }
        6 => {
            fleet.kill(number);
            fleet.nodes[number].peer.address =
                address(fleet.wire.random.random_range(1000..1 << 20));
            fleet.start(number);
        }
        7 => {
            let (sides, is_one_way): (u64, bool) = fleet.wire.random.random();
            let side = move |number: usize| sides >> (2 * number % 64) & 3 == 0;
            fleet.cut(move |from, to| side(from) != side(to) && (side(from) || !is_one_way));
        }
        _ => fleet.filter = None,
    }
}

fn run(seed: u64) {
    run_fleet(Fleet::found(14 + seed as usize % 20, seed), seed);
}

fn run_fleet(mut fleet: Fleet, seed: u64) {
    fleet.wire.loss = [0.0, 0.02, 0.2][seed as usize % 3];
    let (mut down, mut retiring) = (Vec::new(), Vec::new());
    for _ in 0..30 {
        disturb(&mut fleet, &mut down, &mut retiring);
        let wait = [0, 60, 500, 30_000].choose(&mut fleet.wire.random).unwrap();
        fleet.run_for(millis(*wait));
    }
    (fleet.filter, fleet.wire.loss) = (None, 0.0);
    down.into_iter().for_each(|number| fleet.start(number));
    println!("seed {seed}");
    fleet.run_until(seconds(120), |fleet| {
        let is_right = |number: &usize| fleet.is_member(*number) != retiring.contains(number);
        fleet.running().iter().all(is_right) && fleet.agrees()
    });
}

#[test]
fn every_random_schedule_ends_in_agreement() {
    (0..40).for_each(run);
}

#[test]
fn so_does_each_when_idle_seats_go_straight_to_the_disk() {
    for seed in 0..40 {
        let mut fleet = Fleet::found(14 + seed as usize % 20, seed);
        fleet.give_shelves();
        run_fleet(fleet, seed);
    }
}

#[test]
fn and_each_when_dates_pass_quickly() {
    for seed in 0..40 {
        let mut fleet = Fleet::found(14 + seed as usize % 20, seed);
        fleet.hasten_dates(1 + seed as usize % 2);
        run_fleet(fleet, seed);
    }
}

#[test]
#[ignore = "takes minutes"]
fn many_more_random_schedules_end_in_agreement() {
    std::thread::scope(|scope| {
        for first in 40..48 {
            scope.spawn(move || (first..4000).step_by(8).for_each(run));
        }
    });
}
