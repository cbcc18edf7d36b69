//! Random faults while long cells are being copied. The simulator's cells are too short for chunks.

use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_liar::{Plot, Tactic};
use thistle_money::Address;
use thistle_protocol::{Record, position_of};
use thistle_store::Store;
use thistle_world::{Id, Links, Plan, Purse, World};

use crate::long_cells::old_spend;
use crate::standbys::nearest;
use crate::{SOON, Scene, record, without_standbys};

const RECORDS: u64 = 6000;
const LIMIT: Duration = Duration::from_secs(600);

struct Storm {
    scene: Scene,
    random: ChaCha8Rng,
    saved: Vec<Address>,
    purse: Purse,
    seed: u64,
}

impl Storm {
    fn new(seed: u64, plan: Plan) -> Self {
        let holders = 7 + plan.config.standbys;
        let mut scene =
            Scene::of(Plan { seed, nodes: holders + 2, outputs: Purse::outputs(4), ..plan });
        let (world, mut random) = (&mut scene.world, ChaCha8Rng::seed_from_u64(seed));
        world.run_for(SOON);
        world.nodes().into_iter().for_each(|node| world.pause(node));
        let mut saved = Vec::new();
        for number in 0..RECORDS {
            let spend = old_spend(world.network().id(), number);
            let address = spend.held.key().address();
            for node in nearest(world, address, holders) {
                thistle_world::plant(&mut world.disk(node), world.network().id(), spend.clone());
            }
            saved.push(address);
        }
        for node in world.nodes() {
            world.disk(node).sync().unwrap();
            world.resume(node);
            world.crash(node);
            world.restart(node);
        }
        world.settle();
        let delay = Duration::from_millis(random.random_range(1..60));
        world.set_links(Links { delay, loss: random.random_range(0.0..0.08), ..Links::default() });
        Self { purse: world.purse(0), scene, random, saved, seed }
    }

    fn any_honest(&mut self) -> Id {
        let nodes = Vec::from_iter(self.scene.world.honest_nodes().map(|(id, _)| id));
        *nodes.choose(&mut self.random).unwrap()
    }

    /// Whoever would answer a read of an old spend holds it. A new one was written to a majority, so
    /// only `f` members may answer without it.
    fn check_sealed(&self) {
        let world = &self.scene.world;
        for (number, address) in (0..).zip(&self.saved) {
            let lacking = world.honest_nodes().filter(|(id, node)| {
                node.sealed_group(position_of(address)).is_some()
                    && record(world, *id, *address).is_none()
            });
            let allowed = if number < RECORDS { 0 } else { world.network().quorum().faults() };
            assert!(lacking.count() <= allowed, "seed {}: spend {number} is lacking", self.seed);
        }
    }

    /// Crashes or pauses one node in the middle of the copying, and saves one more spend.
    fn disturb(&mut self) {
        let copied = |world: &World| -> u64 {
            world.honest_nodes().map(|(_, node)| node.counters().copied).sum()
        };
        let goal = copied(&self.scene.world) + self.random.random_range(1..RECORDS / 6);
        // The copying may be over already.
        let _ = self.scene.world.run_until(3 * SOON, |world| copied(world) >= goal);
        let (victim, is_crash) = (self.any_honest(), self.random.random());
        let world = &mut self.scene.world;
        if is_crash {
            world.crash(victim)
        } else {
            world.pause(victim)
        }
        world.run_for(Duration::from_millis(self.random.random_range(0..1500)));
        if is_crash {
            world.restart(victim)
        } else {
            world.resume(victim)
        }
        self.check_sealed();
        let (spend, next) = self.purse.pay(1_000_000 + self.saved.len() as u64);
        self.scene.write(&spend).unwrap();
        self.saved.push(spend.address());
        self.purse = next;
    }

    fn await_full_replication(&mut self) {
        let deadline = self.scene.world.now() + LIMIT;
        let is_replicated =
            |world: &World, address: &Address| {
                world.group(*address).into_iter().filter(|node| !world.is_lying(*node)).all(
                    |node| record(world, node, *address).as_ref().is_some_and(Record::is_marked),
                )
            };
        let mut lacking = self.saved.clone();
        while !lacking.is_empty() || !self.scene.world.is_settled() {
            assert!(self.scene.world.now() < deadline, "seed {}: not repaired", self.seed);
            self.scene.world.run_for(SOON / 2);
            self.check_sealed();
            lacking.retain(|address| !is_replicated(&self.scene.world, address));
        }
    }
}

fn search(seeds: Range<u64>, plan: &Plan) {
    for seed in seeds {
        let mut storm = Storm::new(seed, plan.clone());
        let liar = storm.any_honest();
        let tactic = [Tactic::Deny, Tactic::Stall, Tactic::Silent].choose(&mut storm.random);
        let plot = Plot::new(seed, vec![storm.scene.world.secret(liar).clone()]);
        storm.scene.world.corrupt(liar, plot.only(*tactic.unwrap()));
        for round in 0..2 {
            let (victim, Scene { world, client }) = (storm.any_honest(), &mut storm.scene);
            match (seed + round) % 4 {
                0 => world.wipe(victim),
                1 => world.crash(victim),
                2 => drop(world.join(*client, world.purse(1))),
                _ => world.retire(victim),
            }
            storm.disturb();
            storm.disturb();
            storm.await_full_replication();
        }
    }
}

#[test]
fn no_fault_in_the_middle_of_a_long_copy_leaves_a_sealed_member_without_a_spend() {
    search(0..2, &without_standbys());
}

#[test]
fn nor_while_standbys_refill() {
    search(0..2, &Plan::default());
}

#[test]
#[ignore = "takes several minutes"]
fn nor_in_many_more_seeds() {
    search(2..200, &without_standbys());
    search(2..200, &Plan::default());
}
