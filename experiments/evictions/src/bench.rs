//! The product's nodes on the virtual network at 80 ms, idle or at the full size's load.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_client::Task;
use thistle_world::{Id, Links, Plan, Purse, World};

/// 18,000 spends a second on 40,000 nodes.
const SPENDS_PER_NODE_S: f64 = 0.45;
pub const STEP: Duration = Duration::from_millis(20);

pub fn secs(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub is_quick: bool,
    pub is_busy: bool,
    pub nodes: usize,
    pub machines: usize,
    pub loss: f64,
    pub seed: u64,
}

pub struct Bench {
    pub world: World,
    pub nodes: Vec<Id>,
    /// Of all nodes together.
    pub turns: u64,
    client: Id,
    spends_per_step: f64,
    owed: f64,
    names: u64,
    coins: VecDeque<Purse>,
    writes: VecDeque<Task<()>>,
}

impl Bench {
    pub fn new(setting: Setting) -> Self {
        let Setting { is_quick, is_busy, nodes, machines, loss, seed } = setting;
        let links = Links { delay: secs(0.036), jitter: secs(0.008), ..Links::default() };
        let coins = 30 * nodes as u32;
        let outputs = Purse::outputs(if is_busy { coins } else { 1 });
        let mut plan = Plan { seed, nodes, machines, links, outputs, ..Plan::default() };
        plan.config.membership.quick_eviction.take_if(|_| !is_quick);
        let mut world = World::found(plan);
        world.run_for(secs(10.0));
        world.settle();
        world.set_links(Links { loss, ..links });
        let rate = if is_busy { SPENDS_PER_NODE_S * nodes as f64 } else { 0.0 };
        let mut bench = Self {
            nodes: world.nodes(),
            turns: 0,
            client: world.add_client(),
            spends_per_step: rate * STEP.as_secs_f64(),
            owed: 0.0,
            names: 1 << 32,
            coins: (0..coins).filter(|_| is_busy).map(|index| world.purse(index)).collect(),
            writes: VecDeque::new(),
            world,
        };
        bench.run(50.0);
        bench
    }

    pub fn step(&mut self) {
        self.owed += self.spends_per_step;
        while self.owed >= 1.0 {
            (self.owed, self.names) = (self.owed - 1.0, self.names + 1);
            let (spend, next) = self.coins.pop_front().unwrap().pay(self.names);
            self.coins.push_back(next);
            let client = self.world.client(self.client);
            let write = async move { drop(client.write(&spend).await) };
            self.writes.push_back(self.world.spawn(self.client, write));
            self.writes.drain(..self.writes.len().saturating_sub(self.coins.len()));
        }
        let end = self.world.now() + STEP;
        while let Some(id) = self.world.step_before(end) {
            self.turns += u64::from(id != self.client);
        }
    }

    pub fn run(&mut self, seconds: f64) {
        (0..(seconds / STEP.as_secs_f64()).round() as usize).for_each(|_| self.step());
    }

    /// The seconds until `is_done`, or `limit`.
    pub fn time(&mut self, limit: f64, is_done: impl Fn(&Self) -> bool) -> f64 {
        let start = self.world.now();
        while !is_done(self) && self.world.now() - start < secs(limit) {
            self.step();
        }
        (self.world.now() - start).as_secs_f64()
    }

    /// The members nearest to `id`, itself first.
    pub fn nearest(&self, id: Id, count: usize) -> Vec<Id> {
        let roster = self.world.node(id).unwrap().roster();
        let seats = roster.nearest(roster.get(&self.world.peer(id).key).unwrap().position, count);
        seats.iter().map(|seat| self.world.id_of(&seat.key).unwrap()).collect()
    }

    pub fn has_left(&self, id: Id, observer: Id) -> bool {
        let roster = self.world.node(observer).unwrap().roster();
        !roster.get(&self.world.peer(id).key).unwrap().stage.is_live()
    }

    /// How many incarnations have ended, by the node that knows most.
    pub fn departures(&self) -> u32 {
        let roster = self.world.roster();
        let stages = self.nodes.iter().map(|id| roster.get(&self.world.peer(*id).key).unwrap().stage);
        stages.map(|stage| stage.incarnations() - u32::from(stage.is_live())).sum()
    }
}
