//! Nodes that run for a while on another disk than their own, and then get it back or do not.

use std::collections::BTreeSet;
use std::time::Duration;

use thistle_money::{Address, Spend};
use thistle_node::{Config, Phase};
use thistle_overlay::Stage;
use thistle_protocol::position_of;
use thistle_store::MemoryStore;
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene, record};

/// Longer than any patience, and than two grace periods.
const LONG: Duration = Duration::from_secs(180);

/// A saved spend, the three members of its group that will lose their disks, and the other four.
struct Case {
    scene: Scene,
    spend: Spend,
    struck: Vec<Id>,
    spared: Vec<Id>,
    /// Their disks from before the spend.
    backups: Vec<MemoryStore>,
}

fn sealed_members(world: &World, address: Address) -> usize {
    let is_sealed = |id: &Id| {
        world.node(*id).is_some_and(|node| node.sealed_group(position_of(&address)).is_some())
    };
    world.group(address).into_iter().filter(is_sealed).count()
}

fn empty() -> Vec<MemoryStore> {
    (0..3).map(|_| MemoryStore::new()).collect()
}

impl Case {
    fn new(seed: u64, nodes: usize) -> Self {
        println!("seed {seed}, {nodes} nodes");
        let mut scene =
            Scene::of(Plan { seed, nodes, outputs: Purse::outputs(64), ..Plan::default() });
        let spend = scene.world.purse(0).pay(100).0;
        let mut struck = scene.world.group(spend.address());
        let spared = struck.split_off(3);
        scene.world.run_for(SOON);
        let backups = struck.iter().map(|id| scene.world.snapshot(*id)).collect();
        scene.write(&spend).unwrap();
        scene.world.run_for(SOON);
        Self { scene, spend, struck, spared, backups }
    }

    /// Restarts the three on `disks`, `gap` apart, and returns the disks that they had.
    fn swap_slowly(&mut self, disks: Vec<MemoryStore>, gap: Duration) -> Vec<MemoryStore> {
        let world = &mut self.scene.world;
        let swap = |(id, disk): (&Id, MemoryStore)| {
            let taken = world.snapshot(*id);
            world.rollback(*id, disk);
            if !gap.is_zero() {
                world.run_for(gap);
            }
            taken
        };
        self.struck.iter().zip(disks).map(swap).collect()
    }

    fn swap(&mut self, disks: Vec<MemoryStore>) -> Vec<MemoryStore> {
        self.swap_slowly(disks, Duration::ZERO)
    }

    /// No majority seals for a long time, and then every member and each of the three says so.
    fn assert_shut(&mut self) {
        let (world, address) = (&mut self.scene.world, self.spend.address());
        assert!(!world.run_until(LONG, |world| sealed_members(world, address) >= 5));
        for id in world.group(address).iter().chain(&self.struck) {
            let status = world.node(*id).unwrap().status();
            assert!(!status.stalled.is_empty(), "{id:?}: {status:?}");
            assert_eq!(status.awaits_old_disk, self.struck.contains(id), "{id:?}: {status:?}");
        }
    }

    fn assert_reopens(&mut self) {
        let (world, address) = (&mut self.scene.world, self.spend.address());
        assert!(world.run_until(2 * SOON, |world| sealed_members(world, address) >= 5));
        world.settle();
        world.run_for(2 * SOON);
        for id in world.group(address) {
            assert!(record(world, id, address).is_some_and(|record| record.is_marked()));
        }
        assert!(world.honest_nodes().all(|(_, node)| node.status().stalled.is_empty()));
        let rival = world.purse(0).pay(101).0;
        assert!(self.scene.write(&rival).is_err());
    }
}

#[test]
fn a_group_is_shut_while_three_run_on_empty_disks_and_reopens_with_the_real_ones() {
    for (seed, nodes) in [(0, 7), (1, 8), (2, 9), (3, 12), (4, 30)] {
        let mut case = Case::new(seed, nodes);
        let real = case.swap(empty());
        case.assert_shut();
        case.swap(real);
        case.assert_reopens();
    }
}

#[test]
fn members_that_are_still_sealed_name_the_three_at_once() {
    let mut case = Case::new(0, 7);
    case.swap(empty());
    case.scene.world.run_for(Duration::from_secs(1));
    let struck: BTreeSet<_> = case.struck.iter().map(|id| case.scene.world.peer(*id)).collect();
    for id in &case.spared {
        let stalled = case.scene.world.node(*id).unwrap().status().stalled;
        assert!(!stalled.is_empty());
        for stall in stalled {
            assert_eq!(BTreeSet::from_iter(stall.silent), struck);
        }
    }
}

#[test]
fn old_backups_reopen_nothing_and_spoil_nothing_however_often_they_and_empty_disks_are_tried() {
    for (seed, nodes) in [(5, 7), (6, 12), (7, 30)] {
        let mut case = Case::new(seed, nodes);
        let backups = case.backups.iter().map(MemoryStore::snapshot).collect();
        let real = case.swap(backups);
        case.assert_shut();
        for _ in 0..2 {
            case.swap(empty());
            case.assert_shut();
        }
        case.swap(case.backups.clone());
        case.assert_shut();
        case.swap(real);
        case.assert_reopens();
    }
}

#[test]
fn one_real_disk_is_enough_and_the_other_two_nodes_then_copy() {
    for (seed, nodes) in [(8, 7), (9, 12)] {
        let mut case = Case::new(seed, nodes);
        let real = case.swap(empty()).remove(0);
        case.assert_shut();
        case.scene.world.rollback(case.struck[0], real);
        case.assert_reopens();
    }
}

/// With a gap, the first empty disks find the group open, copy it, and may take its votes over.
#[test]
fn whatever_the_gap_between_the_empty_starts_one_of_the_two_sets_of_disks_reopens_the_group() {
    for gap_ms in [20, 100, 300, 1000, 3000, 10_000] {
        let mut case = Case::new(gap_ms, if gap_ms % 3 == 0 { 12 } else { 7 });
        let real = case.swap_slowly(empty(), Duration::from_millis(gap_ms));
        let (world, address) = (&mut case.scene.world, case.spend.address());
        let is_taken_over = world.run_until(LONG, |world| sealed_members(world, address) == 7);
        if is_taken_over {
            case.scene.world.settle();
        }
        let stand_ins = case.swap(real);
        // They have missed what their stand-ins signed, so they are now old backups.
        if is_taken_over {
            case.assert_shut();
            case.swap(stand_ins);
        }
        case.assert_reopens();
    }
}

/// The first has its base while the group is open, and its turn comes when the group is not.
#[test]
fn a_disk_that_has_copied_takes_no_incarnation_once_two_more_are_gone() {
    let mut case = Case::new(10, 7);
    let before = case.scene.world.roster().live().to_vec();
    let real = case.swap_slowly(empty(), Duration::from_millis(120));
    case.assert_shut();
    assert_eq!(case.scene.world.roster().live(), before);
    case.swap(real);
    case.assert_reopens();
}

#[test]
fn what_an_empty_disk_acknowledged_outlives_the_return_of_the_real_one() {
    let mut case = Case::new(11, 12);
    let (world, first) = (&mut case.scene.world, case.struck[0]);
    let first_real = world.snapshot(first);
    world.wipe(first);
    world.run_for(SOON);
    world.settle();
    let spends = (1..64).map(|index| world.purse(index).pay(200 + u64::from(index)).0);
    let signed: Vec<_> = spends.filter(|it| world.group(it.address()).contains(&first)).collect();
    assert!(signed.len() > 10);
    signed.iter().for_each(|spend| case.scene.write(spend).unwrap());

    let mut real = case.swap(empty());
    real[0] = first_real;
    case.assert_shut();
    case.swap(real);
    case.assert_reopens();
    for address in signed.iter().map(Spend::address) {
        for id in case.scene.world.group(address) {
            assert!(record(&case.scene.world, id, address).is_some_and(|it| it.is_marked()));
        }
    }
}

#[test]
fn the_other_cells_of_the_three_get_seven_working_members() {
    let mut case = Case::new(12, 30);
    let spends: Vec<_> = (1..64).map(|index| case.scene.world.purse(index).pay(200).0).collect();
    let struck_in = |spend: &Spend| {
        let group = case.scene.world.group(spend.address());
        case.struck.iter().filter(|id| group.contains(id)).count()
    };
    let mut shared: Vec<_> = spends.iter().filter(|it| (1..3).contains(&struck_in(it))).collect();
    shared.truncate(8);
    assert!(!shared.is_empty());
    case.swap(empty());
    case.scene.world.run_for(3 * SOON);
    for spend in shared {
        assert_eq!(sealed_members(&case.scene.world, spend.address()), 7);
    }
}

#[test]
fn three_that_give_up_their_disks_are_members_again_and_the_group_stays_shut_and_says_so() {
    for (seed, nodes) in [(13, 7), (14, 12)] {
        let mut case = Case::new(seed, nodes);
        case.swap(empty());
        case.assert_shut();
        let (world, address) = (&mut case.scene.world, case.spend.address());
        case.struck.iter().for_each(|id| world.give_up_old_disk(*id));
        assert!(!world.run_until(LONG, |world| sealed_members(world, address) > 4));
        assert_eq!(world.roster().live().len(), nodes);
        for id in world.group(address) {
            let status = world.node(id).unwrap().status();
            assert!(status.phase == Phase::Member && !status.stalled.is_empty(), "{status:?}");
        }
    }
}

#[test]
fn a_backup_of_a_retired_node_stays_out_and_one_of_an_evicted_node_returns() {
    let mut scene = Scene::new(10);
    let [retired, evicted, witness] = [9, 8, 0].map(|index| scene.world.nodes()[index]);
    scene.world.run_for(SOON);
    let backup = scene.world.snapshot(retired);
    scene.world.retire(retired);
    assert!(scene.world.run_until(LONG, |world| world.has_retired(retired)));
    scene.world.crash(evicted);
    assert!(scene.world.run_until(LONG, |world| world.roster().live().len() == 8));
    scene.world.run_for(SOON);
    let listing = scene.world.node(witness).unwrap().listing();
    let away: Vec<_> = listing.away.iter().map(|seat| seat.peer()).collect();
    assert_eq!((listing.live.len(), away), (8, vec![scene.world.peer(evicted)]));

    scene.world.wipe(evicted);
    for disk in [MemoryStore::new(), backup] {
        scene.world.rollback(retired, disk);
        assert!(!scene.world.run_until(LONG, |world| world.roster().live().len() == 10));
        let status = scene.world.node(retired).unwrap().status();
        assert_eq!(status.phase, Phase::Starting);
        assert!(status.waiting_for.unwrap().contains("retired"));
    }
    assert!(scene.world.node(evicted).unwrap().status().is_serving());
}

#[test]
fn an_empty_disk_that_is_told_to_retire_serves_while_the_fleet_cannot_spare_it() {
    let mut scene = Scene::new(7);
    let (spend, leaver) = (scene.world.purse(0).pay(100).0, scene.world.nodes()[6]);
    scene.write(&spend).unwrap();
    scene.world.wipe(leaver);
    scene.world.retire(leaver);
    let is_whole = |world: &World| sealed_members(world, spend.address()) == 7;
    assert!(scene.world.run_until(LONG, is_whole), "the leaver fills a place and is idle");
    assert!(record(&scene.world, leaver, spend.address()).is_some_and(|it| it.is_marked()));
}

#[test]
fn a_node_that_is_told_to_leave_before_it_has_a_roster_keeps_its_seat_through_a_restart() {
    let mut world = Scene::new(9).world;
    let leaver = world.nodes()[8];
    let wall = world.filter(move |it| if it.to == leaver { Verdict::Drop } else { Verdict::Pass });
    world.wipe(leaver);
    world.leave(leaver);
    world.run_for(Duration::from_secs(1));
    assert!(world.node(leaver).unwrap().roster().live().is_empty());
    world.restart(leaver);
    world.lift(wall);
    assert!(world.run_until(LONG, |world| world.has_retired(leaver)));
    world.inherit(leaver);
    assert!(becomes_a_member(&mut world, leaver), "the seat was retired");
}

/// A founder leaves, three of its neighbours are lost for good, and an empty disk starts on its seat.
fn heir_beside_a_stall(seed: u64, handed_over: Option<Stage>) -> (World, Id) {
    let config = Config { handed_over, ..Config::default() };
    let mut world = World::found(Plan { seed, nodes: 24, config, ..Plan::default() });
    world.settle();
    let heir = world.nodes()[23];
    let position = world.roster().get(&world.peer(heir).key).unwrap().position;
    world.leave(heir);
    assert!(world.run_until(LONG, |world| world.has_retired(heir)));
    world.settle();
    let near = world.roster().nearest(position, 3);
    for id in Vec::from_iter(near.iter().map(|seat| world.id_of(&seat.key).unwrap())) {
        world.crash(id);
    }
    world.run_for(LONG);
    world.wipe(heir);
    (world, heir)
}

fn becomes_a_member(world: &mut World, id: Id) -> bool {
    world.run_for(LONG / 3);
    world.node(id).unwrap().status().phase == Phase::Member
}

#[test]
fn the_heir_of_a_node_that_has_handed_over_joins_beside_a_stall() {
    for seed in 0..3 {
        let (mut world, heir) = heir_beside_a_stall(seed, Some(Stage::FOUNDER.left()));
        assert!(becomes_a_member(&mut world, heir));
    }
}

#[test]
fn one_that_is_told_of_no_handover_or_of_another_says_why_it_waits_and_can_give_up() {
    for (seed, told) in [(0, None), (1, None), (2, Stage::FOUNDER.next(2).map(Stage::left))] {
        let (mut world, heir) = heir_beside_a_stall(seed, told);
        assert!(!becomes_a_member(&mut world, heir));
        assert!(world.node(heir).unwrap().status().awaits_old_disk);
        world.give_up_old_disk(heir);
        assert!(becomes_a_member(&mut world, heir));
    }
}
