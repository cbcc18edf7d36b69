//! Losses and restarts during a long stall, in groups of seven. A cell must reopen once five disks of
//! its last working view are back.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_overlay::{Position, Seat};

use crate::world::World;

const ADDRESS: Position = Position(0);
/// In 256ths of the space: the group, those next in line, and a joiner that is nearer than all.
const PLACES: [u64; 14] = [8, 16, 24, 32, 40, 48, 130, 140, 150, 160, 170, 180, 190, 1];
const JOINER: usize = 13;
/// Trips enough for a hearing to end, and for a silence to be noticed.
const LULL: usize = 70;

struct Fleet {
    world: World,
    facts: Vec<Seat>,
    down: BTreeSet<usize>,
    lost: BTreeSet<usize>,
    last_working: Vec<usize>,
}

impl Fleet {
    fn new(seed: u64) -> Self {
        let mut world = World::new(2, &PLACES.map(|place| Position(place << 56)), JOINER, seed);
        world.run(12, |_| true);
        (0..7).for_each(|node| world.write(node, ADDRESS, 1));
        assert!(world.saved.contains_key(&ADDRESS));
        let (facts, down, lost) = Default::default();
        Self { world, facts, down, lost, last_working: (0..7).collect() }
    }

    fn is_up(&self, node: usize) -> bool {
        !self.down.contains(&node) && !self.lost.contains(&node)
    }

    fn is_live(&self, node: usize) -> bool {
        self.world.seat(node).stage.is_live()
    }

    fn group(&self) -> Vec<usize> {
        self.world.group(&self.world.issued, ADDRESS)
    }

    fn works(&self) -> bool {
        let serves = |node: &usize| self.is_up(*node) && self.world.nodes[*node].is_sealed(ADDRESS);
        self.group().into_iter().filter(serves).count() >= self.world.quorum.majority()
    }

    /// Those that are up learn every fact, and act on it.
    fn settle(&mut self) {
        let up = Vec::from_iter((0..PLACES.len()).filter(|node| self.is_up(*node)));
        up.iter().for_each(|node| _ = self.world.nodes[*node].learn(self.facts.iter().copied()));
        self.world.run(LULL, |node| up.contains(&node));
        if self.works() {
            self.last_working = self.group();
        }
        assert_eq!(self.world.violation(ADDRESS), None);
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
    let (mut fleet, beside) = (Fleet::new(1), Position(12 << 56));
    fleet.down.insert(0);
    fleet.lost.extend([1, 6]);
    fleet.evict(0);
    assert!(!fleet.works() && fleet.world.nodes[2].is_sealed(beside));
    fleet.lost.insert(7);
    assert!(fleet.reopens(), "the cell stays shut");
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
        let disks = fleet.last_working.iter().filter(|node| !fleet.lost.contains(node));
        if disks.count() >= fleet.world.quorum.majority() {
            stalls += usize::from(is_stalled);
            frozen.extend((!has_reopened).then_some(seed));
        }
    }
    assert!(frozen.is_empty(), "the cell stays shut in {frozen:?}, of {stalls} stalls");
    assert!(stalls >= 20, "{stalls} stalls show too little");
}
