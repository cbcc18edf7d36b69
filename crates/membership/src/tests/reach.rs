//! Addresses that change or are walled off, and copies of a running node.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use thistle_crypto::Hash;
use thistle_overlay::{Peer, Prefix, Stage};
use thistle_protocol::reach::{Message, Occupancy, Reason};

use super::fleet::Fleet;
use super::wire::{Event, address, millis, seconds};
use crate::{Action, Reach, Standing};

/// It names a later fact than any.
pub fn forged_occupancy() -> Occupancy {
    Occupancy { fact: (Stage(u64::MAX), 0, address(600)), seal: Hash([1; 32]) }
}

/// The node's router gets another address, and nobody tells the node.
fn renumber(fleet: &mut Fleet, number: usize, to: SocketAddr) {
    let node = &mut fleet.nodes[number];
    node.advertised.get_or_insert(node.peer.address);
    node.peer.address = to;
}

fn forge(fleet: &mut Fleet, from: usize, to: usize, message: Message) {
    let (from, to) = (fleet.nodes[from].peer, fleet.nodes[to].peer);
    fleet.wire.launch(Event::Aside { from, to, message });
}

/// The run that the node names when it asks, as any of its jurors learns it.
fn restart_and_overhear(fleet: &mut Fleet, number: usize) -> u64 {
    fleet.kill(number);
    fleet.start(number);
    fleet.wire.asked_run(fleet.nodes[number].peer).expect("a node asks when it starts")
}

#[test]
fn three_nodes_whose_addresses_change_move_by_themselves_and_stay_members() {
    for seed in 0..20 {
        let mut fleet = Fleet::found(10, seed);
        fleet.wire.loss = 0.05;
        (0..3).for_each(|number| renumber(&mut fleet, number, address(500 + number)));
        let have_moved =
            |fleet: &Fleet| (0..3).all(|it| fleet.seat(it).address == address(500 + it));
        fleet.run_until(seconds(35), |fleet| have_moved(fleet) && fleet.is_settled());
        // The settings still name the dead address.
        fleet.kill(0);
        fleet.start(0);
        fleet.run_for(seconds(120));
        assert!(have_moved(&fleet) && fleet.is_settled() && fleet.is_untouched(), "seed {seed}");
        let whereabouts = fleet.node(0).whereabouts();
        assert_eq!((whereabouts.address, whereabouts.reach), (address(500), Reach::Reached));
    }
}

#[test]
fn a_whole_group_whose_addresses_change_at_once_learns_them_from_other_groups() {
    for seed in 0..5 {
        let mut fleet = Fleet::found(40, seed);
        let group = fleet.numbers_of(fleet.roster().group(fleet.seat(20).position).members());
        group.iter().for_each(|&number| renumber(&mut fleet, number, address(500 + number)));
        fleet.run_until(seconds(120), |fleet| {
            group.iter().all(|&it| fleet.seat(it).address == address(500 + it))
                && fleet.is_settled()
        });
    }
}

#[test]
fn a_whole_group_that_moves_from_public_addresses_to_private_ones_finds_itself_again() {
    let public = |number: usize| SocketAddr::from(([198, 51, 100, number as u8], 7000));
    for (count, faults, seed) in [(7, 1, 0), (7, 1, 1), (12, 2, 2), (40, 2, 3)] {
        let mut fleet = Fleet::found_at(public, count, faults, seed);
        let group = fleet.numbers_of(fleet.roster().group(fleet.seat(6).position).members());
        group.iter().for_each(|&number| renumber(&mut fleet, number, address(500 + number)));
        fleet.run_until(seconds(120), |fleet| {
            group.iter().all(|&it| fleet.seat(it).address == address(500 + it))
                && fleet.is_settled()
        });
    }
}

#[test]
fn five_of_seven_that_move_to_private_addresses_find_each_other_through_the_two_that_stay() {
    for seed in 0..5 {
        move_to_private_addresses(2, seed).run_until(seconds(30), |fleet| {
            (2..7).all(|it| fleet.seat(it).address == address(500 + it)) && fleet.is_settled()
        });
    }
}

/// This pins a limit. A mover hears from the two just what two liars could say of any private address.
#[test]
fn the_one_that_stays_and_a_mover_cannot_send_another_mover_to_a_private_address() {
    let mut fleet = move_to_private_addresses(1, 0);
    fleet.filter = Some(Box::new(|from, to, message| {
        assert!(from == 0 || to == 0 || from == to, "{from} has sent to {to}");
        Some(message)
    }));
    fleet.run_for(seconds(30));
}

fn move_to_private_addresses(staying: usize, seed: u64) -> Fleet {
    let public = |number: usize| SocketAddr::from(([198, 51, 100, number as u8], 7000));
    let mut fleet = Fleet::found_at(public, 7, 2, seed);
    (staying..7).for_each(|number| fleet.kill(number));
    for number in staying..7 {
        fleet.nodes[number].peer.address = address(500 + number);
        fleet.start(number);
    }
    fleet
}

#[test]
fn a_node_returns_to_its_operators_address_when_only_that_works() {
    let mut fleet = Fleet::found(12, 1);
    for to in [SocketAddr::new(address(500).ip(), 31_000), address(4)] {
        renumber(&mut fleet, 4, to);
        fleet.run_until(seconds(30), |fleet| fleet.seat(4).address == to && fleet.is_settled());
    }
    assert!(fleet.is_untouched());
}

#[test]
fn a_node_that_strangers_cannot_reach_is_out_until_they_can_and_knows_why() {
    for (is_renumbered, limit) in [(false, 100), (true, 55)] {
        let mut fleet = Fleet::found(12, 2);
        fleet.nodes[4].is_walled = true;
        if is_renumbered {
            renumber(&mut fleet, 4, address(500));
        }
        for _ in 0..limit {
            fleet.write(4);
            fleet.run_for(seconds(1));
        }
        for _ in 0..600 {
            assert_eq!(fleet.stage_at(0, 4), Stage::FOUNDER.left());
            fleet.run_for(seconds(1));
        }
        let whereabouts = fleet.node(4).whereabouts();
        assert_eq!(whereabouts.reach, Reach::Blocked);
        assert_eq!(whereabouts.seen_at, Some(fleet.nodes[4].peer.address));
        fleet.nodes[4].is_walled = false;
        fleet.run_until(seconds(20), Fleet::is_settled);
        assert_eq!(fleet.seat(4).peer(), fleet.nodes[4].peer);
    }
}

#[test]
fn a_walled_newcomer_gets_no_seat() {
    let mut fleet = Fleet::found(12, 3);
    let joiner = fleet.join();
    fleet.nodes[joiner].is_walled = true;
    fleet.run_for(seconds(60));
    assert_eq!(fleet.stage_at(0, joiner), Stage::ABSENT);
    assert_eq!(fleet.node(joiner).whereabouts().reach, Reach::Blocked);
}

#[test]
fn two_liars_can_neither_move_nor_stop_nor_reassure_a_node_and_three_can_move_it() {
    for count in [2, 3] {
        let mut fleet = Fleet::found(12, 4);
        fleet.nodes[4].is_walled = true;
        let (liars, relay) = (fleet.jury(4), address(600));
        let run = restart_and_overhear(&mut fleet, 4);
        for _ in 0..100 {
            for &liar in &liars[..count] {
                forge(&mut fleet, liar, 4, Message::Seen { run, address: relay });
                forge(&mut fleet, liar, 4, Message::Taken { proof: forged_occupancy() });
                // A liar's own traffic gets through the wall.
                let (from, mut disk) = (fleet.nodes[liar].peer, fleet.nodes[4].disk.clone());
                let knock =
                    Message::Knock { address: relay, reason: Reason::Asked { run, asker: relay } };
                let claims = [
                    knock,
                    Message::Knock {
                        address: address(4),
                        reason: Reason::Check { nonce: 0, reply_to: relay },
                    },
                ];
                for &message in &claims[..if count == 2 { 2 } else { 1 }] {
                    fleet.act(4, |node, now| {
                        node.handle_aside(now, from, message, &mut disk).unwrap()
                    });
                }
            }
            fleet.run_for(millis(100));
        }
        let whereabouts = fleet.node(4).whereabouts();
        let expected =
            if count == 2 { (address(4), Reach::Blocked) } else { (relay, Reach::Reached) };
        assert_eq!((whereabouts.address, whereabouts.reach), expected);
        assert_eq!((whereabouts.displaced_by, fleet.seat(4).address), (None, address(4)));
    }
}

#[test]
fn a_copy_stops_before_it_serves_or_moves_the_seat_and_both_name_the_other() {
    for (keeps_settings, is_wiped) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fleet = Fleet::found(12, 5);
        let copy = fleet.copy(4);
        (0..10).for_each(|_| fleet.write(4));
        fleet.run_for(seconds(5));
        fleet.nodes[copy].advertised = keeps_settings.then_some(address(4));
        if is_wiped {
            fleet.wipe(copy)
        } else {
            fleet.start(copy)
        }
        for _ in 0..3_000 {
            fleet.run_for(millis(10));
            assert!(keeps_settings || fleet.node(copy).standing() == Standing::Starting);
        }
        assert_eq!(fleet.node(copy).standing(), Standing::Starting);
        assert_eq!(fleet.node(copy).whereabouts().displaced_by, Some(address(4)));
        assert_eq!(fleet.node(4).whereabouts().copy_at, Some(address(copy)));
        fleet.kill(copy);
        assert!(fleet.is_settled() && fleet.is_untouched() && fleet.seat(4).address == address(4));
        fleet.run_for(seconds(60));
        assert_eq!(fleet.node(4).whereabouts().copy_at, None);
    }
}

#[test]
fn a_node_that_wakes_to_find_its_seat_with_a_copy_stops_and_does_not_fight() {
    let mut fleet = Fleet::found(12, 6);
    let copy = fleet.copy(4);
    fleet.nodes[4].is_paused = true;
    fleet.start(copy);
    fleet.run_until(seconds(5), |fleet| {
        fleet.node(0).roster().get(&fleet.nodes[4].peer.key).unwrap().address == address(copy)
    });
    fleet.nodes[4].is_paused = false;
    fleet.act(4, |_, _| {});
    fleet.run_until(seconds(30), |fleet| {
        fleet.node(4).whereabouts().displaced_by == Some(address(copy))
    });
    fleet.kill(4);
    fleet.run_for(seconds(120));
    assert!(fleet.is_settled() && fleet.seat(4).address == address(copy));
}

#[test]
fn a_copy_with_no_incarnation_keeps_the_seat_only_from_another_with_none() {
    for (seed, is_first_wiped) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut fleet = Fleet::found(12, seed);
        let copy = fleet.copy(4);
        (fleet.nodes[4].is_eager, fleet.nodes[copy].is_eager) = (!is_first_wiped, false);
        if is_first_wiped {
            fleet.wipe(4);
        }
        fleet.run_for(seconds(2));
        fleet.nodes[4].is_paused = true;
        fleet.wipe(copy);
        let key = fleet.nodes[4].peer.key;
        fleet.run_until(seconds(10), |fleet| {
            fleet.node(0).roster().get(&key).unwrap().address == address(copy)
        });
        fleet.run_for(seconds(2));
        fleet.nodes[4].is_paused = false;
        fleet.act(4, |_, _| {});
        fleet.run_for(seconds(30));
        let (stays, stops) = if is_first_wiped { (copy, 4) } else { (4, copy) };
        let displaced_by = [stays, stops].map(|it| fleet.node(it).whereabouts().displaced_by);
        assert_eq!(displaced_by, [None, Some(address(stays))], "the wrong process stops");
    }
}

/// The first has found its seat at the copy's address, and ignores a copy that has no incarnation.
#[test]
fn a_node_whose_copy_becomes_a_member_just_as_it_looks_for_it_stops_and_takes_no_incarnation() {
    for delay in (0..1000).step_by(50) {
        let mut fleet = Fleet::found(12, 11);
        fleet.wire.delay = millis(2);
        let (copy, key) = (fleet.copy(4), fleet.nodes[4].peer.key);
        fleet.nodes[copy].is_eager = false;
        fleet.nodes[4].is_paused = true;
        fleet.wipe(copy);
        let is_at_copy =
            |fleet: &Fleet, it| fleet.node(it).roster().get(&key).unwrap().address == address(copy);
        fleet.run_until(seconds(10), |fleet| is_at_copy(fleet, 0));
        fleet.run_for(seconds(2));
        fleet.nodes[4].is_paused = false;
        fleet.act(4, |_, _| {});
        while !is_at_copy(&fleet, 4) {
            fleet.run_for(millis(5));
        }
        fleet.run_for(millis(delay));
        fleet.step_in(copy);
        // News of the seat goes to the copy, so the first hears of it by comparing.
        fleet.run_for(millis(20));
        for juror in fleet.jury(4) {
            let juror = fleet.nodes[juror].peer;
            fleet.act(4, |node, now| node.reconcile(now, juror, Prefix::ROOT));
            fleet.run_for(millis(20));
        }
        fleet.run_for(seconds(30));
        let has_stopped = |it| fleet.node(it).whereabouts().displaced_by.is_some();
        assert_ne!(has_stopped(4), has_stopped(copy), "after {delay} ms");
        assert!(fleet.stage_at(0, 4).incarnations() <= 2, "a third incarnation after {delay} ms");
    }
}

#[test]
fn a_restart_is_never_taken_for_a_copy() {
    let mut fleet = Fleet::found(12, 7);
    for pause in 0..200 {
        fleet.kill(4);
        fleet.start(4);
        fleet.run_for(millis(pause));
        let whereabouts = fleet.node(4).whereabouts();
        assert_eq!((whereabouts.displaced_by, whereabouts.copy_at), (None, None));
    }
}

#[test]
fn a_stranger_gets_no_knock_into_a_members_own_machine_or_site() {
    let mut fleet = Fleet::found(7, 8);
    let stranger = Peer { address: "198.51.100.7:1".parse().unwrap(), ..fleet.nodes[1].peer };
    for (target, is_knocked) in [
        ("203.0.113.5:7400", true),
        ("127.0.0.1:53", false),
        ("192.168.1.1:53", false),
        ("[::ffff:10.0.0.1]:53", false),
        ("[fe80::1]:53", false),
        ("224.0.0.1:53", false),
    ] {
        let (address, mut disk) = (target.parse().unwrap(), fleet.nodes[0].disk.clone());
        fleet.act(0, |node, now| {
            node.handle_aside(now, stranger, Message::Ask { run: 1, address }, &mut disk).unwrap();
            let sent: Vec<_> = std::iter::from_fn(|| node.poll_action()).collect();
            let is_knock =
                |it: &Action| matches!(it, Action::SendAside(to, _) if to.address == address);
            assert_eq!(sent.iter().any(is_knock), is_knocked, "{target}");
        });
    }
}

#[test]
fn a_healthy_fleet_makes_no_survey_after_its_start() {
    for is_busy in [false, true] {
        let mut fleet = Fleet::found(30, 9);
        let asked = fleet.wire.asks;
        for _ in 0..600 {
            (0..30).filter(|_| is_busy).for_each(|number| fleet.write(number));
            fleet.run_for(seconds(1));
        }
        assert_eq!((asked > 0, fleet.wire.asks), (true, asked));
    }
}

#[test]
fn a_liars_answer_does_not_keep_a_node_from_asking_other_groups() {
    let mut fleet = Fleet::found_with(30, 1, 10);
    let jury = fleet.jury(20);
    let (liar, out_of_reach) = (jury[0], [jury[0], jury[2], jury[3]]);
    fleet.cut(move |from, to| from == 20 && out_of_reach.contains(&to));
    renumber(&mut fleet, 20, address(500));
    let run = restart_and_overhear(&mut fleet, 20);
    forge(&mut fleet, liar, 20, Message::Seen { run, address: address(600) });
    fleet.run_until(seconds(7), |fleet| fleet.node(20).whereabouts().address == address(500));
}

#[test]
fn members_that_all_change_address_find_each_other_through_seeds_that_are_no_members() {
    for restarts in [true, false] {
        let mut fleet = Fleet::found(15, 21);
        fleet.step_out(0..7);
        for number in 7..15 {
            renumber(&mut fleet, number, address(100 + number));
        }
        if restarts {
            (7..15).for_each(|number| fleet.kill(number));
            (7..15).for_each(|number| fleet.start(number));
        }
        fleet.run_for(seconds(120));
        (0..7).for_each(|seed| fleet.step_in(seed));
        fleet.run_until(seconds(60), Fleet::is_settled);
        for number in 7..15 {
            assert_eq!(fleet.seat(number).address, address(100 + number), "restarts: {restarts}");
        }
    }
}

/// Node 4 has been walled off and evicted, and asks to return.
fn with_a_claim_behind_a_wall() -> Fleet {
    let mut fleet = Fleet::found(12, 5);
    fleet.nodes[4].is_walled = true;
    fleet.run_until(seconds(300), |fleet| fleet.node(4).is_entering());
    fleet.run_for(seconds(20));
    assert_eq!(fleet.seat(4).stage, Stage::FOUNDER.left());
    fleet
}

#[test]
fn a_walled_node_that_has_asked_to_return_can_retire_or_leave() {
    for keeps_seat in [false, true] {
        let mut fleet = with_a_claim_behind_a_wall();
        let mut disk = fleet.nodes[4].disk.clone();
        fleet.act(4, |node, now| {
            node.set_keeps_seat(keeps_seat, &mut disk);
            node.retire(now);
        });
        fleet.run_until(seconds(20), |fleet| fleet.node(4).has_departed() && fleet.agrees());
        fleet.nodes[4].is_walled = false;
        fleet.run_for(seconds(60));
        assert!(!fleet.seat(4).stage.is_live());
        assert_eq!(fleet.node(4).is_retired(), !keeps_seat);
    }
}

#[test]
fn a_leaver_sees_its_claim_through_if_its_jury_knows_of_no_withdrawal() {
    let mut fleet = with_a_claim_behind_a_wall();
    let has_entered = Rc::new(Cell::new(false));
    let is_in = has_entered.clone();
    fleet.filter = Some(Box::new(move |_, _, message| match &message {
        crate::message::Message::Petition { fact, .. } if fact.is_departure() && !is_in.get() => {
            None
        }
        _ => Some(message),
    }));
    fleet.act(4, |node, now| node.retire(now));
    fleet.run_for(seconds(7));
    fleet.nodes[4].is_walled = false;
    fleet.run_until(seconds(20), |fleet| fleet.seat(4).stage.is_live());
    has_entered.set(true);
    fleet.run_until(seconds(20), |fleet| fleet.node(4).is_retired());
}

#[test]
fn a_liar_that_withdraws_again_and_again_is_slowed_down_as_one_that_returns() {
    let mut fleet = with_a_claim_behind_a_wall();
    fleet.kill(4);
    for _ in 0..300 {
        let mut fact = fleet.fact(4);
        fact.seat.stage = fact.seat.stage.next(1).unwrap().left();
        let petition = crate::message::Message::Petition { fact, admission: None };
        fleet.jury(4).into_iter().for_each(|juror| fleet.forge(4, juror, &petition));
        fleet.run_for(seconds(1));
    }
    let count = fleet.seat(4).stage.incarnations();
    assert!((3..12).contains(&count), "{count} incarnations");
}
