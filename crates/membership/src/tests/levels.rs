//! The way to the next level.

use std::cell::Cell;
use std::rc::Rc;

use thistle_crypto::{Signature, hash};
use thistle_overlay::{Position, Seat, Stage};
use thistle_protocol::{Level, Levels};
use thistle_store::{MemoryStore, Store, StoreError, StoreExt};

use super::fleet::{Fleet, secret};
use super::wire::seconds;
use crate::levels::{Announcement, Ascent, Proof};
use crate::message::Message;
use crate::roster::fact::Fact;
use crate::tables;

const NEXT: Level = Level(Levels::SPOKEN.highest.0 + 1);
const BOTH: Levels = Levels { lowest: Levels::SPOKEN.highest, highest: NEXT };

impl Fleet {
    fn install(&mut self, levels: Levels, numbers: impl IntoIterator<Item = usize>) {
        for number in numbers {
            self.kill(number);
            self.nodes[number].config.levels = levels;
            self.start(number);
            self.run_for(seconds(1) / 4);
        }
    }

    fn word_of(&self, number: usize) -> Signature {
        secret(number).sign(&hash("thistle/level-due", &(self.network.id(), NEXT)))
    }

    /// With the words of `signers`, for the group of node 0.
    fn proof_by(&self, signers: &[usize]) -> Proof {
        let words = signers.iter().map(|it| (self.seat(*it).position, self.word_of(*it)));
        Proof { position: self.seat(0).position, words: words.collect() }
    }

    fn first_group(&self) -> Vec<usize> {
        self.numbers_of(self.roster().group(self.seat(0).position).members())
    }

    /// Leaves a disk as a switch on `proof` does.
    fn write_switch(&mut self, number: usize, proof: &Proof) {
        let disk = &mut self.nodes[number].disk;
        disk.save(tables::LEVEL, &[], &NEXT);
        disk.save(tables::LEVEL, b"proof", proof);
        disk.sync().unwrap();
    }

    fn install_switched(&mut self, numbers: impl IntoIterator<Item = usize>) {
        let proof = self.proof_by(&self.first_group()[..3]);
        for number in numbers {
            self.kill(number);
            self.write_switch(number, &proof);
            self.install(BOTH, [number]);
        }
    }

    fn switched(&self) -> usize {
        self.running().iter().filter(|it| self.node(**it).level() == NEXT).count()
    }

    /// Has `liars` put `claim(receiver)` in their pongs.
    fn claim(&mut self, liars: Vec<usize>, claim: impl Fn(usize) -> Announcement + 'static) {
        self.filter = Some(Box::new(move |from, to, message| match message {
            Message::Pong { nonce, .. } if liars.contains(&from) => {
                Some(Message::Pong { nonce, levels: claim(to) })
            }
            message => Some(message),
        }));
    }
}

#[test]
fn a_small_fleet_switches_within_half_a_minute_of_its_last_upgrade_and_all_at_once() {
    for size in [7, 12, 30] {
        let mut fleet = Fleet::found(size, 1);
        fleet.install(BOTH, 0..size);
        fleet.run_until(seconds(30), |fleet| fleet.switched() > 0);
        fleet.run_until(seconds(1), |fleet| fleet.switched() == size);
        assert!(fleet.is_untouched());
    }
}

#[test]
fn no_group_of_a_larger_fleet_stays_partly_switched() {
    let mut fleet = Fleet::found(300, 2);
    fleet.install(BOTH, 0..300);
    let groups = Vec::from_iter(
        (0..300)
            .map(|it| fleet.numbers_of(fleet.roster().group(fleet.seat(it).position).members())),
    );
    let mut split_tenths = vec![0; groups.len()];
    for _ in 0..3000 {
        fleet.run_for(seconds(1) / 10);
        for (group, tenths) in groups.iter().zip(&mut split_tenths) {
            let level = |number: &usize| fleet.node(*number).level();
            *tenths += usize::from(group.iter().any(|it| level(it) != level(&group[0])));
        }
        if fleet.switched() == 300 {
            break;
        }
    }
    assert_eq!(fleet.switched(), 300);
    assert!(split_tenths.iter().all(|tenths| *tenths <= 5), "{split_tenths:?}");
}

#[test]
fn the_rest_follow_two_that_have_switched_alone_although_one_is_dead_and_all_are_unsealed() {
    for size in [7, 12] {
        let mut fleet = Fleet::found(size, 13);
        let group = fleet.first_group();
        let proof = fleet.proof_by(&group[..3]);
        fleet.kill(group[2]);
        for number in (0..size).filter(|it| *it != group[2]) {
            fleet.kill(number);
            if group[..2].contains(&number) {
                fleet.write_switch(number, &proof);
            }
            fleet.install(BOTH, [number]);
            fleet.act(number, |node, _| node.set_sealed(false));
        }
        fleet.run_until(seconds(10), |fleet| fleet.switched() == size - 1);
    }
}

#[test]
fn so_they_do_although_a_straggler_is_a_member() {
    let mut fleet = Fleet::found(8, 13);
    for number in 0..7 {
        match number < 2 {
            true => fleet.install_switched([number]),
            false => fleet.install(BOTH, [number]),
        }
        fleet.act(number, |node, _| node.set_sealed(false));
    }
    fleet.run_for(seconds(10));
    assert_eq!(fleet.switched(), 7, "the switch stays half made");
}

#[test]
fn so_they_do_in_one_group_that_is_sealed_and_too_split_to_answer() {
    let mut fleet = Fleet::found(7, 13);
    fleet.install_switched(0..2);
    fleet.install(BOTH, 2..6);
    fleet.kill(5);
    fleet.run_until(seconds(10), |fleet| fleet.switched() == 5);
}

#[test]
fn stragglers_that_a_switch_has_left_behind_go_although_they_keep_their_groups_unsealed() {
    let mut fleet = Fleet::found(15, 13);
    fleet.install_switched(0..2);
    fleet.install(BOTH, 2..13);
    (0..13).for_each(|number| fleet.act(number, |node, _| node.set_sealed(false)));
    fleet.run_until(seconds(10), |fleet| fleet.switched() == 13);
    fleet.run_until(seconds(60), |fleet| fleet.roster().live().len() == 13);
}

#[test]
fn two_liars_that_claim_a_split_leave_no_straggler_behind() {
    let mut fleet = Fleet::found(7, 13);
    fleet.install(BOTH, 0..6);
    fleet.claim(vec![0, 1], |_| Announcement::at(NEXT));
    fleet.run_for(seconds(600));
    assert_eq!(fleet.switched(), 0);
}

#[test]
fn nor_do_two_that_are_also_silent() {
    for (period, offset) in (3..6).flat_map(|period| (0..period).map(move |it| (period, it))) {
        let mut fleet = Fleet::found(7, 13);
        fleet.install(BOTH, 0..6);
        for tick in 0..60 {
            fleet.filter = Some(Box::new(move |from, _, message| match message {
                Message::Pong { nonce, .. } if from < 2 => (tick % period == offset)
                    .then_some(Message::Pong { nonce, levels: Announcement::at(NEXT) }),
                message => Some(message),
            }));
            fleet.run_for(seconds(5));
        }
        assert_eq!(fleet.switched(), 0, "a straggler is left behind");
    }
}

#[test]
fn at_four_fifths_nothing_changes_and_a_node_can_go_back() {
    let mut fleet = Fleet::found(40, 3);
    fleet.install(BOTH, 0..32);
    fleet.run_for(seconds(300));
    fleet.install(Levels::SPOKEN, [5]);
    fleet.run_for(seconds(300));
    assert!(fleet.is_untouched() && fleet.switched() == 0);
    assert!(fleet.node(39).level_status().next.is_some_and(|count| count.ready > 0));
}

#[test]
fn stragglers_that_fill_most_of_a_jury_go_one_at_a_time_and_return_once_upgraded() {
    let mut fleet = Fleet::found(100, 4);
    let stragglers = [&[50], &fleet.jury(50)[..3]].concat();
    fleet.install(BOTH, (0..100).filter(|it| !stragglers.contains(it)));
    let mut members = 100;
    while members > 96 {
        assert_eq!(fleet.switched(), 0);
        fleet.run_until(seconds(120), |fleet| fleet.roster().live().len() < members);
        members -= 1;
        assert_eq!(fleet.roster().live().len(), members);
    }
    fleet.run_until(seconds(120), |fleet| fleet.switched() == 96);
    fleet.run_for(seconds(120));
    for &straggler in &stragglers {
        assert_eq!(fleet.seat(straggler).stage, Stage::FOUNDER.left());
        assert!(fleet.node(straggler).level_status().is_outdated);
    }
    fleet.install(BOTH, stragglers);
    fleet.run_until(seconds(30), |fleet| fleet.is_settled() && fleet.switched() == 100);
}

#[test]
fn a_straggler_of_a_small_fleet_learns_why_it_is_out_although_it_had_heard_no_pong() {
    let mut fleet = Fleet::found(12, 14);
    // As under load, when its neighbours' other messages spare it all pings.
    fleet.filter = Some(Box::new(|_, to, message| match message {
        Message::Pong { nonce, .. } if to == 11 => {
            Some(Message::Pong { nonce, levels: Announcement::default() })
        }
        message => Some(message),
    }));
    fleet.install(BOTH, 0..11);
    fleet.run_until(seconds(60), |fleet| fleet.switched() == 11);
    fleet.filter = None;
    fleet.run_until(seconds(15), |fleet| fleet.node(11).level_status().is_outdated);
}

#[test]
fn an_unsealed_neighbourhood_keeps_its_straggler() {
    let mut fleet = Fleet::found(30, 5);
    fleet.install(BOTH, 1..27);
    for number in 1..30 {
        fleet.install(BOTH, (number >= 27).then_some(number));
        fleet.act(number, |node, _| node.set_sealed(false));
    }
    fleet.run_for(seconds(120));
    assert!(fleet.is_untouched());
    (1..30).for_each(|number| fleet.act(number, |node, _| node.set_sealed(true)));
    fleet.run_until(seconds(60), |fleet| fleet.switched() == 29);
}

/// 16 of 20 have upgraded, and the other four have been down until their eviction.
fn after_an_outage_of_the_stragglers() -> Fleet {
    let mut fleet = Fleet::found(20, 15);
    fleet.install(BOTH, 0..16);
    (16..20).for_each(|number| fleet.kill(number));
    fleet.run_until(seconds(300), |fleet| fleet.roster().live().len() == 16);
    fleet
}

#[test]
fn no_switch_follows_an_eviction_before_a_stall_could_be_listed() {
    let mut fleet = after_an_outage_of_the_stragglers();
    fleet.run_for(seconds(100));
    assert_eq!(fleet.switched(), 0);
    fleet.run_until(seconds(60), |fleet| fleet.switched() == 16);
}

#[test]
fn stragglers_that_were_evicted_in_a_stall_return_to_a_fleet_that_has_not_switched() {
    let mut fleet = after_an_outage_of_the_stragglers();
    (0..16).for_each(|number| fleet.act(number, |node, _| node.set_stalled(true)));
    fleet.run_for(seconds(4000));
    (0..16).for_each(|number| fleet.act(number, |node, _| node.set_stalled(false)));
    (16..20).for_each(|number| fleet.start(number));
    fleet.run_for(seconds(300));
    assert_eq!((fleet.switched(), fleet.roster().live().len()), (0, 20));
}

#[test]
fn members_out_of_reach_are_not_taken_for_ready() {
    let mut fleet = Fleet::found(40, 6);
    fleet.cut(|from, to| (from < 20) != (to < 20));
    fleet.install(BOTH, 0..20);
    fleet.run_for(seconds(4000));
    assert_eq!(fleet.switched(), 0);
}

#[test]
fn a_member_that_tells_some_jurors_otherwise_than_the_rest_delays_the_switch_by_an_hour() {
    let mut fleet = Fleet::found(12, 7);
    // Four jurors are too few to evict it. Two are too few to find the switch due, which the liars never do.
    let deceived = fleet.jury(0)[..3].to_vec();
    let liars = [0, deceived[0]];
    fleet.claim(vec![0], move |to| match deceived.contains(&to) {
        true => Announcement { highest: NEXT, ..Announcement::default() },
        false => Announcement::default(),
    });
    fleet.install(BOTH, 0..12);
    liars.into_iter().for_each(|liar| fleet.act(liar, |node, _| node.set_sealed(false)));
    fleet.run_for(seconds(3500));
    assert!(fleet.is_untouched() && fleet.switched() == 0);
    fleet.run_until(seconds(200), |fleet| fleet.switched() == 12);
}

#[test]
fn two_liars_that_claim_a_level_switch_nobody_and_evict_nobody() {
    let mut fleet = Fleet::found(30, 8);
    let liars = vec![0, fleet.jury(0)[0]];
    fleet.install(BOTH, 0..20);
    fleet.claim(liars.clone(), |_| Announcement::at(NEXT));
    let stranger = (0..30).find(|it| !fleet.first_group().contains(it)).unwrap();
    let mut forged = fleet.proof_by(&[0, liars[1], fleet.jury(0)[1]]);
    forged.words[2].1 = fleet.word_of(0);
    let by = |third| fleet.proof_by(&[0, liars[1], third]);
    let proofs = [fleet.proof_by(&liars), by(0), by(stranger), forged];
    for proof in proofs.into_iter().cycle().take(40) {
        let due = |liar| Message::Due {
            level: NEXT,
            word: fleet.word_of(liar),
            proof: Some(proof.clone()),
        };
        let switched = Message::Switched { level: NEXT, position: proof.position };
        let lies = [0, liars[1]].map(|liar| [(liar, due(liar)), (liar, switched.clone())]).concat();
        (0..30).for_each(|to| lies.iter().for_each(|(liar, lie)| fleet.forge(*liar, to, lie)));
        fleet.run_for(seconds(5));
    }
    assert!(fleet.is_untouched() && fleet.switched() == 0);
    assert!((0..30).all(|number| !fleet.node(number).level_status().is_outdated));
}

#[test]
fn strangers_that_claim_a_level_get_no_seat_and_count_for_nothing() {
    let mut fleet = Fleet::found(12, 9);
    fleet.install(BOTH, 0..9);
    let strangers = [(); 20].map(|()| fleet.add());
    for _ in 0..10 {
        for (stranger, to) in strangers.iter().flat_map(|it| (0..12).map(|to| (*it, to))) {
            let (peer, position) = (fleet.nodes[stranger].peer, Position(stranger as u64));
            let seat =
                Seat { position, key: peer.key, stage: Stage::SEATED, address: peer.address };
            let fact = Fact { seat, ..fleet.fact(0) };
            fleet.forge(stranger, to, &Message::Petition { fact, admission: None });
            fleet.forge(stranger, to, &Message::Pong { nonce: 0, levels: Announcement::at(NEXT) });
            let due = Message::Due { level: NEXT, word: fleet.word_of(stranger), proof: None };
            fleet.forge(stranger, to, &due);
            fleet.forge(stranger, to, &Message::Switched { level: NEXT, position });
        }
        fleet.run_for(seconds(5));
    }
    assert!(fleet.is_untouched() && fleet.switched() == 0);
}

#[test]
fn a_straggler_that_claims_the_level_keeps_just_the_seat_that_it_had() {
    let mut fleet = Fleet::found(30, 10);
    fleet.claim(vec![0], |_| Announcement::at(Level(u16::MAX)));
    fleet.install(BOTH, 1..30);
    fleet.run_until(seconds(30), |fleet| fleet.switched() == 29);
    fleet.run_for(seconds(120));
    assert!(fleet.is_untouched());
}

#[test]
fn a_liar_cannot_set_a_fleet_polling() {
    let traffic = |claim: Announcement| {
        let (mut fleet, pongs) = (Fleet::found(40, 11), Rc::new(Cell::new(0)));
        fleet.claim(vec![0], move |_| claim);
        let (mut lie, counted) = (fleet.filter.take().unwrap(), pongs.clone());
        fleet.filter = Some(Box::new(move |from, to, message| {
            counted.update(|it| it + usize::from(matches!(message, Message::Pong { .. })));
            lie(from, to, message)
        }));
        fleet.run_for(seconds(300));
        assert!((0..40).all(|number| fleet.node(number).level_status().next.is_none()));
        pongs.get()
    };
    assert!(traffic(Announcement::at(NEXT)) < traffic(Announcement::default()) * 5 / 4);
}

#[test]
fn after_the_switch_an_empty_disk_learns_the_level_and_an_old_program_stays_out() {
    let mut fleet = Fleet::found(20, 12);
    fleet.install(BOTH, 0..20);
    fleet.run_until(seconds(30), |fleet| fleet.switched() == 20);
    let refusal = Ascent::load(&fleet.nodes[0].disk, Levels::SPOKEN, true).err();
    assert!(matches!(refusal, Some(StoreError::Level { found, .. }) if found == NEXT.0));
    fleet.nodes[11].config.levels = Levels::SPOKEN;
    fleet.wipe(10);
    fleet.wipe(11);
    fleet.run_for(seconds(120));
    assert!(fleet.is_member(10) && fleet.switched() == 19);
    assert_eq!(fleet.seat(11).stage, Stage::FOUNDER.left());
}

#[test]
fn a_program_refuses_a_used_store_of_a_level_that_it_has_dropped() {
    let later = Levels { lowest: NEXT, highest: Level(NEXT.0 + 1) };
    let refusal = Ascent::load(&MemoryStore::new(), later, true).err().unwrap();
    assert!(refusal.to_string().contains("releases in between"));
    assert_eq!(Ascent::load(&MemoryStore::new(), later, false).unwrap().active(), NEXT);
}

#[test]
fn what_is_said_of_levels_keeps_its_bytes() {
    let levels = Announcement { highest: Level(4), active: Level(2), due: Level(3) };
    assert_eq!(
        Message::Pong { nonce: 9, levels }.encode(),
        [1, 0, 9, 0, 0, 0, 0, 0, 0, 0, 4, 0, 2, 0, 3, 0]
    );
    let switched = Message::Switched { level: Level(2), position: Position(9) };
    assert_eq!(switched.encode(), [1, 31, 2, 0, 9, 0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(Message::AskDue { level: Level(2) }.encode(), [1, 34, 2, 0]);
    let word = borsh::from_slice(&[7; 64]).unwrap();
    let proof = Some(Proof { position: Position(9), words: vec![(Position(0), word)] });
    assert_eq!(
        Message::Due { level: Level(2), word, proof }.encode(),
        [&[1, 35, 2, 0][..], &[7; 64], &[1, 9], &[0; 7], &[1], &[0; 11], &[7; 64]].concat()
    );
}
