//! Losses and restarts during a long stall, in groups of seven. A cell must reopen once five disks of
//! its last working view are back.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_overlay::{Cell, Position, Seat};
use thistle_protocol::Level;
use thistle_protocol::handover::{Ask, Claim, Message};
use thistle_protocol::limits::MAX_CELLS;

use crate::world::{Packet, World};

const ADDRESS: Position = Position(0);
/// Its first group has node 7 in place of node 6.
const BESIDE: Position = Position(12 << 56);
/// In 256ths of the space: the group, those next in line, and a joiner that is nearer than all.
const PLACES: [u64; 14] = [8, 16, 24, 32, 40, 48, 130, 140, 150, 160, 170, 180, 190, 1];
const JOINER: usize = 13;
/// Trips enough for a hearing to end, and for a silence to be noticed.
const LULL: usize = 70;

/// One in each 64th of the space, [`ADDRESS`] and [`BESIDE`] among them.
fn addresses() -> impl Iterator<Item = Position> {
    (0..64).map(|part| Position(part << 58))
}

struct Fleet {
    world: World,
    facts: Vec<Seat>,
    down: BTreeSet<usize>,
    lost: BTreeSet<usize>,
    last_working: BTreeMap<Position, Vec<usize>>,
}

impl Fleet {
    fn new(seed: u64) -> Self {
        Self::laid_out(PLACES, seed)
    }

    fn laid_out(places: [u64; 14], seed: u64) -> Self {
        let mut world = World::new(2, &places.map(|place| Position(place << 56)), JOINER, seed);
        world.run(12, |_| true);
        let mut last_working = BTreeMap::new();
        for address in addresses() {
            let group = world.group(&world.issued, address);
            group.iter().for_each(|node| world.write(*node, address, 1));
            assert!(world.saved.contains_key(&address));
            last_working.insert(address, group);
        }
        let (facts, down, lost) = Default::default();
        Self { world, facts, down, lost, last_working }
    }

    fn is_up(&self, node: usize) -> bool {
        !self.down.contains(&node) && !self.lost.contains(&node)
    }

    fn is_live(&self, node: usize) -> bool {
        self.world.seat(node).stage.is_live()
    }

    fn group(&self, address: Position) -> Vec<usize> {
        self.world.group(&self.world.issued, address)
    }

    fn works(&self) -> bool {
        self.works_at(ADDRESS)
    }

    fn works_at(&self, address: Position) -> bool {
        let serves = |node: &usize| self.is_up(*node) && self.world.nodes[*node].is_sealed(address);
        self.group(address).into_iter().filter(serves).count() >= self.world.quorum.majority()
    }

    /// Whether a majority of the last working view at `address` have their disks.
    fn has_disks(&self, address: Position) -> bool {
        let disks = self.last_working[&address].iter().filter(|node| !self.lost.contains(node));
        disks.count() >= self.world.quorum.majority()
    }

    /// One that has the disks to work, and does not.
    fn shut_address(&self) -> Option<Position> {
        addresses().find(|it| self.has_disks(*it) && !self.works_at(*it))
    }

    /// Those that are up learn every fact, and act on it.
    fn settle(&mut self) {
        let up = Vec::from_iter((0..PLACES.len()).filter(|node| self.is_up(*node)));
        up.iter().for_each(|node| _ = self.world.nodes[*node].learn(self.facts.iter().copied()));
        self.world.run(LULL, |node| up.contains(&node));
        for address in addresses() {
            if self.works_at(address) {
                self.last_working.insert(address, self.group(address));
            }
            assert_eq!(self.world.violation(address), None);
        }
    }

    fn evict(&mut self, node: usize) {
        if self.is_live(node) && self.world.issued.live().len() > self.world.quorum.size() {
            self.facts.push(self.world.leave(node, false));
            self.settle();
        }
    }

    fn admit(&mut self, node: usize) {
        if !self.is_live(node) {
            self.facts.push(self.world.enter(node));
            self.settle();
        }
    }

    fn restart(&mut self, node: usize) {
        self.down.remove(&node);
        self.world.nodes[node].restart(self.world.random.random());
        self.settle();
    }

    /// All that have their disks return, and the rest are evicted.
    fn reopens(&mut self) -> bool {
        self.lost.clone().into_iter().for_each(|node| self.evict(node));
        for node in &self.down - &self.lost {
            self.restart(node);
            self.admit(node);
        }
        self.lost.clone().into_iter().for_each(|node| self.evict(node));
        self.works()
    }

    /// Three members of some group fail, and the one that keeps its disk is evicted.
    fn stalled_anywhere(seed: u64, random: &mut ChaCha8Rng) -> Self {
        let mut fleet = Self::new(seed);
        let group = fleet.group(Position(random.random()));
        let failed = Vec::from_iter(group.sample(random, 3).copied());
        fleet.down.insert(failed[0]);
        fleet.lost.extend(&failed[1..]);
        fleet.evict(failed[0]);
        fleet
    }

    /// Runs until `node` sends a report whose claims at [`ADDRESS`] and [`BESIDE`] are `wanted`. That report is lost.
    /// Like a real node, it saves before each of its turns ends.
    fn await_claims(&mut self, node: usize, wanted: impl Fn(&[Claim; 2]) -> bool) -> [Claim; 2] {
        let up = Vec::from_iter((0..PLACES.len()).filter(|node| self.is_up(*node)));
        up.iter().for_each(|node| _ = self.world.nodes[*node].learn(self.facts.iter().copied()));
        for _ in 0..LULL {
            self.world.turn(node);
            self.world.nodes[node].save();
            let claims = |(from, _, packet): &(usize, usize, Packet)| {
                let Packet::Handover(Message::Report(report)) = packet else { return None };
                let at =
                    |address| report.claims.iter().find(|it| it.cell.contains(address)).cloned();
                Some([at(ADDRESS)?, at(BESIDE)?]).filter(|claims| *from == node && wanted(claims))
            };
            if let Some(claims) = self.world.in_flight.iter().find_map(claims) {
                self.world.in_flight.clear();
                return claims;
            }
            self.world.run(1, |other| up.contains(&other));
        }
        panic!("node {node} sends no such report");
    }

    /// Member 0 is down and two more are lost. All three are evicted, so 7, 8 and 9 stand in.
    fn stalled(seed: u64) -> Self {
        let mut fleet = Self::new(seed);
        fleet.down.insert(0);
        fleet.lost.extend([1, 2]);
        (0..3).for_each(|node| fleet.evict(node));
        assert!(!fleet.works());
        fleet
    }

    fn suffer(&mut self, random: &mut ChaCha8Rng) {
        let node = random.random_range(0..PLACES.len());
        match random.random_range(0..10) {
            0..2 if self.down.insert(node) => self.settle(),
            2..4 if self.lost.len() < 6 && self.lost.insert(node) => self.settle(),
            4..7 => {
                let is_silent = |node: &usize| self.is_live(*node) && !self.is_up(*node);
                let silent = Vec::from_iter((0..PLACES.len()).filter(is_silent));
                silent.choose(random).into_iter().for_each(|node| self.evict(*node));
            }
            7.. if !self.lost.contains(&node) => {
                self.restart(node);
                // It may fail again while its jury votes.
                self.down.extend(random.random_ratio(1, 4).then_some(node));
                self.admit(node);
                self.settle();
            }
            _ => {}
        }
    }
}

#[test]
fn a_cell_reopens_although_a_survivor_restarted_while_a_dead_node_stood_in() {
    let mut fleet = Fleet::new(1);
    fleet.down.insert(0);
    fleet.lost.extend([1, 2, 7]);
    fleet.evict(0);
    fleet.restart(3);
    assert!(fleet.reopens(), "the cell stays shut");
}

#[test]
fn a_cell_reopens_although_a_stand_in_was_lost() {
    let mut fleet = Fleet::stalled(1);
    fleet.lost.insert(7);
    assert!(fleet.reopens(), "the cell stays shut");
}

/// The cell beside it has node 7 in place of node 6, and so goes on working. The eviction gives both one group.
#[test]
fn a_cell_reopens_although_it_came_to_share_its_group_with_one_that_worked() {
    let mut fleet = Fleet::new(1);
    fleet.down.insert(0);
    fleet.lost.extend([1, 6]);
    fleet.evict(0);
    assert!(!fleet.works() && fleet.world.nodes[2].is_sealed(BESIDE));
    fleet.lost.insert(7);
    assert!(fleet.reopens(), "the cell stays shut");
}

#[test]
fn a_node_that_crashes_as_it_binds_itself_in_one_of_two_cells_owes_that_view_there_alone() {
    let mut fleet = Fleet::new(1);
    fleet.lost.extend([0, 1, 6]);
    fleet.facts.push(fleet.world.leave(0, false));
    let [stalled, bound] = fleet.await_claims(2, |[_, beside]| beside.is_binding);
    assert!(!stalled.is_binding);
    assert_eq!([stalled.owed.len(), bound.owed.len()], [1, 1]);

    fleet.world.nodes[2].restart(2);
    fleet.facts.push(fleet.world.leave(1, false));
    let claims = fleet.await_claims(2, |_| true);
    assert_eq!(claims.map(|claim| claim.owed.len()), [1, 2]);
}

#[test]
#[should_panic(expected = "it must copy again")] // Known bug: piecewise-binding-costs-a-copy
fn a_member_seals_on_its_first_copies_although_the_others_bound_themselves_in_one_of_two_cells() {
    let (mut fleet, slow) = (Fleet::new(1), 2);
    let (world, is_up) = (&mut fleet.world, |node| ![0, 1, 6].contains(&node));
    let fact = world.leave(0, false);
    world.tell_all(&[fact]);
    // It has the first reports and their records. Then the others write on, and its link is slow.
    world.run(2, is_up);
    world.nodes.iter_mut().for_each(|node| node.shelf.own.entries += 1);
    let mut late = Vec::new();
    for _ in 0..4 {
        (0..PLACES.len()).filter(|node| is_up(*node)).for_each(|node| world.turn(node));
        late.extend(world.in_flight.extract_if(.., |(_, to, _)| *to == slow));
        world.run(1, is_up);
    }
    assert!(world.nodes[3].is_sealed(BESIDE) && !world.nodes[slow].is_sealed(BESIDE));
    late.retain(|(_, _, packet)| matches!(packet, Packet::Handover(_)));
    late.into_iter().for_each(|packet| world.deliver(packet));
    world.turn(slow);
    assert!(world.nodes[slow].is_sealed(BESIDE), "it must copy again");
}

/// The two cells have one group, then two, and then one again. Node 0 is the fifth disk of the stalled one,
/// and wakes while the fourth is down.
fn reopens_after_a_shared_group(sleeps_through_the_split: bool) -> bool {
    let mut fleet = Fleet::new(1);
    fleet.admit(JOINER);
    assert_eq!(fleet.group(ADDRESS), fleet.group(BESIDE));
    fleet.down.extend(sleeps_through_the_split.then_some(0));
    fleet.lost.insert(JOINER);
    fleet.evict(JOINER);
    assert!(fleet.works() && fleet.group(ADDRESS) != fleet.group(BESIDE));
    fleet.down.extend([0, 3]);
    fleet.lost.extend([1, 6]);
    fleet.evict(3);
    fleet.restart(0);
    assert!(!fleet.works() && fleet.works_at(BESIDE));
    fleet.lost.insert(7);
    assert!(fleet.has_disks(ADDRESS));
    fleet.reopens()
}

#[test]
fn a_cell_reopens_although_its_fifth_disk_woke_beside_one_that_could_seal() {
    assert!(reopens_after_a_shared_group(false), "the cell stays shut");
}

#[test]
fn a_cell_reopens_although_its_fifth_disk_slept_through_the_view_that_told_the_two_apart() {
    assert!(reopens_after_a_shared_group(true), "the cell stays shut");
}

#[test]
fn a_cell_reopens_although_a_joiner_died_as_it_entered() {
    let mut fleet = Fleet::new(1);
    fleet.lost.extend([1, 2, JOINER]);
    fleet.admit(JOINER);
    assert!(fleet.reopens(), "the cell stays shut");
}

#[test]
fn a_cell_reopens_although_a_stand_in_ran_on_an_empty_disk() {
    let mut fleet = Fleet::new(1);
    fleet.lost.extend([1, 2]);
    fleet.world.wipe(7);
    fleet.evict(0);
    fleet.lost.insert(7);
    assert!(fleet.reopens(), "the cell stays shut");
}

/// Node 7 is drawn into the last working view while it is down.
fn with_a_member_that_never_sealed() -> Fleet {
    let mut fleet = Fleet::new(1);
    fleet.down.insert(7);
    fleet.lost.insert(6);
    fleet.evict(6);
    assert!(fleet.works());
    fleet.lost.extend([1, 2]);
    fleet.down.remove(&7);
    fleet
}

#[test]
fn a_cell_reopens_on_the_voice_of_a_member_that_never_sealed() {
    let mut fleet = with_a_member_that_never_sealed();
    fleet.down.insert(0);
    (0..3).for_each(|node| fleet.evict(node));
    fleet.lost.insert(8);
    assert!(fleet.reopens(), "the cell stays shut");
}

#[test]
fn so_it_does_if_the_rest_could_have_sealed_in_a_group_with_three_dead() {
    let mut fleet = with_a_member_that_never_sealed();
    fleet.lost.insert(8);
    fleet.evict(0);
    assert!(fleet.reopens(), "the cell stays shut");
}

#[test]
fn a_cell_reopens_although_its_fifth_member_came_only_after_the_fourth_had_gone() {
    let mut fleet = Fleet::stalled(1);
    fleet.down.insert(3);
    fleet.settle();
    fleet.restart(0);
    fleet.lost.extend([7, 8, 9]);
    assert!(fleet.reopens(), "the cell stays shut");
}

#[test]
fn a_cell_reopens_after_any_faults_that_leave_five_disks_of_its_last_working_view() {
    let (mut stalls, mut frozen) = (0, Vec::new());
    for seed in 0..150 {
        let mut fleet = if seed % 2 == 0 { Fleet::new(seed) } else { Fleet::stalled(seed) };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        (0..16).for_each(|_| fleet.suffer(&mut random));
        let (is_stalled, has_reopened) = (!fleet.works(), fleet.reopens());
        if fleet.has_disks(ADDRESS) {
            stalls += usize::from(is_stalled);
            frozen.extend((!has_reopened).then_some(seed));
        }
    }
    assert!(frozen.is_empty(), "the cell stays shut in {frozen:?}, of {stalls} stalls");
    assert!(stalls >= 20, "{stalls} stalls show too little");
}

/// Some cell stalls, and loses a stand-in. Random faults follow, after a lull if it `is_missed_first`.
fn judge_all_cells(is_missed_first: bool) {
    let (mut stalls, mut frozen) = (0, Vec::new());
    for seed in 0..150 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fleet = Fleet::stalled_anywhere(seed, &mut random);
        let stalled = addresses().find(|address| !fleet.works_at(*address)).unwrap();
        let is_stand_in = |node: &usize| !fleet.last_working[&stalled].contains(node);
        fleet.lost.extend(fleet.group(stalled).into_iter().find(is_stand_in));
        if is_missed_first {
            fleet.settle();
        }
        (0..seed % 6).for_each(|_| fleet.suffer(&mut random));
        stalls += usize::from(fleet.shut_address().is_some());
        fleet.reopens();
        frozen.extend(fleet.shut_address().map(|address| (seed, address)));
    }
    assert!(stalls >= 100, "{stalls} stalls show too little");
    assert!(frozen.is_empty(), "cells stay shut in {frozen:?}, of {stalls} stalls");
}

#[test]
fn every_cell_reopens_that_keeps_five_disks_of_its_last_working_view() {
    judge_all_cells(true);
}

/// Both have reported within seconds, but they never ran together.
#[test]
fn every_cell_reopens_although_its_fifth_disk_may_return_just_as_a_stand_in_is_lost() {
    judge_all_cells(false);
}

/// A fleet at random places, with a stalled cell at the address. The node has slept since before that cell's
/// last working view. Two members of that view are lost, and one more is down.
fn with_a_sleeper(seed: u64) -> (Fleet, Position, usize) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut places = Vec::from_iter((0..256).step_by(4));
    places.shuffle(&mut random);
    let mut fleet = Fleet::laid_out(std::array::from_fn(|node| places[node]), seed);
    fleet.admit(JOINER);
    let address = Position(random.random_range(0..64) << 58);
    let mut group = fleet.group(address);
    group.shuffle(&mut random);
    let (sleeper, replaced, late) = (group[0], group[1], group[2]);
    fleet.down.insert(sleeper);
    fleet.lost.insert(replaced);
    fleet.evict(replaced);
    fleet.down.insert(late);
    let awake = Vec::from_iter(fleet.group(address).into_iter().filter(|it| fleet.is_up(*it)));
    fleet.lost.extend(awake.sample(&mut random, 2));
    if random.random() {
        fleet.evict(sleeper);
    }
    fleet.evict(late);
    (fleet, address, sleeper)
}

#[test]
fn every_cell_reopens_whoever_slept_through_its_last_working_view() {
    let (mut stalls, mut frozen) = (0, Vec::new());
    for seed in 0..150 {
        let (mut fleet, address, sleeper) = with_a_sleeper(seed);
        fleet.restart(sleeper);
        let is_stand_in = |node: &usize| !fleet.last_working[&address].contains(node);
        fleet.lost.extend(fleet.group(address).into_iter().find(is_stand_in));
        fleet.settle();
        stalls += usize::from(fleet.shut_address().is_some());
        fleet.reopens();
        frozen.extend(fleet.shut_address().map(|_| seed));
    }
    assert!(stalls >= 100, "{stalls} stalls show too little");
    assert!(frozen.is_empty(), "cells stay shut in {frozen:?}, of {stalls} stalls");
}

#[test]
fn liars_that_could_seal_in_many_odd_cells_do_not_fill_a_report() {
    let mut longest = 0;
    for seed in 0..40 {
        let (mut fleet, address, sleeper) = with_a_sleeper(seed);
        let mut liars = fleet.group(address);
        liars.retain(|node| fleet.lost.contains(node));
        fleet.down.remove(&sleeper);
        let up = Vec::from_iter((0..PLACES.len()).filter(|node| fleet.is_up(*node)));
        let (world, mut random) = (&mut fleet.world, ChaCha8Rng::seed_from_u64(seed));
        world.nodes[sleeper].restart(seed);
        world.nodes[sleeper].learn(fleet.facts.iter().copied());
        for _ in 0..LULL / 4 {
            for liar in &liars {
                let mut odd = || {
                    let [a, b, c, value] = random.random::<[u64; 4]>();
                    Cell::new(a & b & c, value)
                };
                let ask = Ask {
                    id: 1,
                    zone: world.issued.zone_prefix(address),
                    view: world.issued.view(address).digest(),
                    handing_over: None,
                    missing: Vec::new(),
                    left: None,
                    sealable: (0..MAX_CELLS).map(|_| odd()).collect(),
                    level: Level::FIRST,
                };
                world.deliver((*liar, sleeper, Packet::Handover(Message::Ask(ask))));
            }
            world.turn(sleeper);
            for (_, _, packet) in world.in_flight.iter().filter(|(from, ..)| *from == sleeper) {
                if let Packet::Handover(Message::Report(report)) = packet {
                    longest = longest.max(report.claims.len());
                }
            }
            world.run(1, |node| up.contains(&node));
        }
    }
    assert!(longest > MAX_CELLS / 8, "the liars cut nothing: {longest} claims");
    assert!(longest <= MAX_CELLS / 2, "{longest} claims");
}
