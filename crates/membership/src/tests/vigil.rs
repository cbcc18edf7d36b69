//! The wait on a store of an earlier release.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use thistle_overlay::Peer;
use thistle_protocol::{Machine, Message, Time};

use super::fleet::Fleet;
use super::wire::seconds;
use crate::{Vigil, message};

/// The nodes of a fleet that have stopped, and come back as this release.
#[derive(Default)]
struct Upgraded {
    waiting: BTreeMap<usize, Vigil>,
    /// They answer every ping, as started nodes and liars do.
    started: Vec<usize>,
    /// Those that are no longer at their seats' addresses.
    moved: BTreeMap<usize, SocketAddr>,
    now: Time,
}

impl Upgraded {
    fn take(&mut self, fleet: &mut Fleet, numbers: impl IntoIterator<Item = usize>) {
        for number in numbers {
            self.waiting.insert(number, fleet.nodes[number].running.as_mut().unwrap().vigil());
            fleet.kill(number);
        }
    }

    /// Returns how many may start after so many seconds.
    fn run(&mut self, fleet: &Fleet, rounds: u32) -> usize {
        let numbers = BTreeMap::from_iter(fleet.nodes.iter().map(|it| it.peer.key).zip(0..));
        let pong = message::Message::Pong { nonce: 0, levels: Default::default() }.encode();
        let whereabouts = |number: usize| {
            let peer = fleet.nodes[number].peer;
            Peer { address: self.moved.get(&number).copied().unwrap_or(peer.address), ..peer }
        };
        for _ in 0..rounds {
            self.now = self.now.max(fleet.wire.now) + seconds(1);
            let mut stirred = Vec::from_iter(self.waiting.keys().copied());
            while let Some(from) = stirred.pop() {
                let vigil = self.waiting.get_mut(&from).unwrap();
                vigil.advance(self.now);
                for (peer, message) in Vec::from_iter(std::iter::from_fn(|| vigil.poll_transmit()))
                {
                    let (from, to, message) = match numbers[&peer.key] {
                        to if whereabouts(to) != peer => continue,
                        to if self.started.contains(&to) => {
                            (to, from, Message::Membership(pong.clone()))
                        }
                        to => (from, to, message),
                    };
                    if let Some(vigil) = self.waiting.get_mut(&to) {
                        vigil.handle(self.now, whereabouts(from), message);
                        stirred.retain(|it| *it != to);
                        stirred.insert(0, to);
                    }
                }
            }
        }
        self.waiting.values().filter(|vigil| vigil.is_over()).count()
    }
}

#[test]
fn all_start_once_two_thirds_wait_and_one_that_went_back_does_not_count() {
    let (mut fleet, mut upgraded) = (Fleet::found(30, 1), Upgraded::default());
    upgraded.take(&mut fleet, 0..19);
    assert_eq!(upgraded.run(&fleet, 30), 0);
    assert_eq!(upgraded.waiting[&0].muster().upgraded, 19);
    upgraded.waiting.remove(&18);
    upgraded.run(&fleet, 11);
    upgraded.take(&mut fleet, [19]);
    assert_eq!(upgraded.run(&fleet, 30), 0);
    upgraded.take(&mut fleet, [20]);
    assert_eq!(upgraded.run(&fleet, 1), 20);
}

#[test]
fn half_of_a_large_fleet_does_not_start_however_long_it_waits() {
    let (mut fleet, mut upgraded) = (Fleet::found_partly(600, 300, 2, 2), Upgraded::default());
    upgraded.take(&mut fleet, 0..300);
    assert_eq!(upgraded.run(&fleet, 40), 0);
}

#[test]
fn nodes_that_were_evicted_one_by_one_never_add_up_to_a_start() {
    let (mut fleet, mut upgraded) = (Fleet::found(30, 3), Upgraded::default());
    for number in 0..23 {
        upgraded.take(&mut fleet, [number]);
        fleet.run_until(seconds(120), |fleet| fleet.all_see(number, |stage| !stage.is_live()));
    }
    assert_eq!(upgraded.run(&fleet, 30), 0);
}

#[test]
fn a_latecomer_starts_on_the_word_of_three_seeds_or_of_three_in_a_group_but_not_of_two() {
    let mut fleet = Fleet::found(60, 4);
    let group = fleet.numbers_of(fleet.roster().group(fleet.seat(30).position).members());
    let members = Vec::from_iter(group.into_iter().filter(|it| (7..58).contains(it)));
    for (latecomer, started) in [(58, vec![0, 1, 2]), (59, members)] {
        let mut upgraded = Upgraded { started: started[..2].to_vec(), ..Upgraded::default() };
        upgraded.take(&mut fleet, [latecomer]);
        assert_eq!(upgraded.run(&fleet, 30), 0);
        upgraded.started.push(started[2]);
        assert_eq!(upgraded.run(&fleet, 1), 1);
    }
}

#[test]
fn one_that_has_just_gone_back_does_not_count_with_a_latecomer() {
    for gap_s in 0..12 {
        let (mut fleet, mut upgraded) = (Fleet::found(9, 5), Upgraded::default());
        upgraded.take(&mut fleet, 0..5);
        upgraded.run(&fleet, 3);
        upgraded.waiting.remove(&0);
        upgraded.run(&fleet, gap_s);
        upgraded.take(&mut fleet, [5]);
        assert_eq!(upgraded.run(&fleet, 2), 0, "two thirds never waited at once");
        upgraded.take(&mut fleet, [6]);
        assert_eq!(upgraded.run(&fleet, 4), 6);
    }
}

#[test]
fn a_node_with_a_new_address_counts_and_is_counted() {
    let (mut fleet, mut upgraded) = (Fleet::found(9, 6), Upgraded::default());
    let mut address = fleet.nodes[8].peer.address;
    address.set_port(address.port() + 100);
    upgraded.moved.insert(0, address);
    upgraded.take(&mut fleet, 0..6);
    assert_eq!(upgraded.run(&fleet, 10), 6, "nobody answers at the new address");
}
