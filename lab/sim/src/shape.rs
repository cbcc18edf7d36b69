//! What kind of trial a seed is.
//!
//! Each seed turns some faults off and others far up. A storm with a little of everything keeps
//! the network too broken to reach any deep state.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_liar::Tactic;
use thistle_overlay::{Quorum, STANDBYS};
use thistle_world::Links;

use crate::scripts::{EXTRAS, Script};
use crate::storm::{ACTIONS, Action};

#[derive(Debug)]
pub struct Shape {
    /// See [`crate::siege`].
    pub is_siege: bool,
    /// Takes the place of the random steps.
    pub script: Option<&'static Script>,
    pub quorum: Quorum,
    pub founders: usize,
    /// How many machines the nodes share. With 0, each has its own.
    pub machines: usize,
    /// Whether nodes behave as in a fleet of over 256: trees, bulletins and staggered returns.
    pub acts_large: bool,
    /// Their copies can hide a fault of the handover, so a quarter of the seeds has none.
    pub standbys: usize,
    pub standby_interval: Duration,
    pub joiners: usize,
    pub liars: usize,
    pub tactics: Vec<Tactic>,
    /// A liar that is out can break no rule, so most seeds let it return at once. Those that do not are a block of
    /// every kind, which a search adds to the others.
    pub has_bans: bool,
    /// Whether nodes may be lost for good even where that stalls a group.
    pub is_reckless: bool,
    /// Whether nodes join and retire without waiting for their neighbours to seal.
    pub is_rushed: bool,
    /// Short, so that evictions fit in a storm.
    pub grace: Duration,
    /// The longest pause between two steps.
    pub lull: Duration,
    pub links: Links,
    pub longest_fsync: Duration,
    pub owners: usize,
    pub duels: usize,
    pub has_recovery: bool,
    pub checks_successors: bool,
    pub shelves: bool,
    /// Each incarnation makes a date.
    pub is_aged: bool,
    /// Nodes have no allowance for lone items, and remember few.
    pub is_flooded: bool,
    /// See [`thistle_liar::Plot::junk`].
    pub junk: u64,
    /// Nodes leave where they would retire, and their seats are used again.
    pub has_heirs: bool,
    pub steps: usize,
    /// Each with its share.
    pub actions: Vec<(Action, u32)>,
}

impl Shape {
    pub fn draw(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(1);
        let is_siege = seed % 2 == 1;
        let faults = match random.random_range(0..100) {
            0..60 => 1,
            60..97 => 2,
            _ => 3,
        };
        let quorum = Quorum::new(faults).expect("f is in range");
        let (f, size) = (quorum.faults(), quorum.size());
        let founders = size + random.random_range(1..=(2 * size).min(10));
        let liars = match random.random_range(0..10) {
            0..2 => random.random_range(0..f),
            2..4 if founders >= 2 * size => f + 1,
            _ => f,
        };
        let tactics = match random.random_range(0..4) {
            0 | 1 => vec![Tactic::Deny],
            2 => Tactic::ALL.sample(&mut random, 2).copied().collect(),
            _ => Tactic::ALL.to_vec(),
        };
        let mut milliseconds = |choices: &[u64]| {
            Duration::from_millis(*choices.choose(&mut random).expect("there are choices"))
        };
        let (grace, delay) = (milliseconds(&[1800, 2700, 4500]), milliseconds(&[1, 5, 20, 40]));
        let longest_fsync = milliseconds(&[1, 1, 5, 30]);
        let weigh = |action: &Action| {
            let factor = [0, 1, 1, 3][random.random_range(usize::from(action.is_essential)..4)];
            (*action, action.weights[usize::from(is_siege)] * factor)
        };
        let usual = ACTIONS.iter().filter(|action| action.weights != [0, 0]);
        let actions = usual.map(weigh).collect();
        let storm = Self {
            is_siege,
            script: None,
            quorum,
            founders,
            machines: 0,
            acts_large: false,
            standbys: if (seed / 32).is_multiple_of(4) { 0 } else { STANDBYS },
            standby_interval: Duration::from_secs([1, 10, 300][(seed / 128 % 3) as usize]),
            joiners: if random.random_bool(0.5) { random.random_range(1..=size.min(5)) } else { 0 },
            liars,
            tactics,
            has_bans: seed % 512 >= 448,
            is_reckless: random.random_ratio(1, 10),
            is_rushed: !seed.is_multiple_of(10),
            grace,
            lull: grace * 2,
            links: Links { delay, jitter: delay, loss: 0.0, duplication: 0.0 },
            longest_fsync,
            owners: if random.random_bool(0.5) { random.random_range(2..=3) } else { 0 },
            duels: random.random_range(2..=8),
            has_recovery: true,
            checks_successors: true,
            shelves: false,
            is_aged: false,
            is_flooded: false,
            junk: 0,
            has_heirs: false,
            steps: random.random_range(40..=160),
            actions,
        };
        match seed % 32 {
            _ if is_siege => storm.into_siege(&mut random),
            6 | 22 => storm.into_large(&mut random),
            14 => storm.onto_machines(&mut random),
            30 => Self { acts_large: true, ..storm.onto_machines(&mut random) },
            _ => storm,
        }
    }

    /// Enough nodes for a tree of several leaves, which go in crowds, and liars that forge bulletins.
    fn into_large(mut self, random: &mut ChaCha8Rng) -> Self {
        self.tactics.push(Tactic::Misreport);
        let crowds = ACTIONS.iter().filter(|action| action.name == "crash_crowd");
        self.actions.extend(crowds.map(|action| (*action, 4)));
        Self { acts_large: true, founders: random.random_range(16..=28), ..self }
    }

    pub fn of_script(script: &'static Script) -> Self {
        let quorum = Quorum::new(1).expect("f is in range");
        Self {
            script: Some(script),
            quorum,
            founders: EXTRAS + script.cast,
            acts_large: script.name == crate::burst_scripts::BULLETINS,
            is_aged: script.cast == crate::age_scripts::CROWD,
            has_heirs: false,
            liars: 1,
            duels: 1,
            owners: if script.name.starts_with(crate::owners::scripts::PREFIX) { 2 } else { 0 },
            ..Self::draw(1)
        }
    }

    /// From too few machines to spread a group, to enough. Liars would use up what the loss of a
    /// machine needs, so most of these storms have none.
    fn onto_machines(mut self, random: &mut ChaCha8Rng) -> Self {
        let (faults, size) = (self.quorum.faults(), self.quorum.size());
        let machines = random.random_range(4..=size + 3);
        let rare = ACTIONS.iter().filter(|action| action.name.ends_with("_machine"));
        self.actions.extend(rare.map(|action| (*action, random.random_range(1..=2))));
        Self {
            machines,
            founders: (machines * random.random_range(faults + 1..=faults + 3)).min(36),
            joiners: random.random_range(0..=5),
            liars: if random.random_ratio(1, 4) { self.liars } else { 0 },
            owners: random.random_range(2..=3),
            ..self
        }
    }

    /// A siege needs spare nodes, and neither tickets, wallets nor real evictions.
    fn into_siege(self, random: &mut ChaCha8Rng) -> Self {
        let (size, delay) = (self.quorum.size(), Duration::from_millis(5));
        Self {
            founders: size + random.random_range(2..=(2 * size).min(10)),
            liars: self.quorum.faults(),
            tactics: vec![Tactic::Deny],
            joiners: 0,
            owners: 0,
            grace: thistle_node::Config::default().membership.grace,
            lull: Duration::from_millis(600),
            links: Links { delay, jitter: delay, ..self.links },
            longest_fsync: Duration::from_millis(1),
            ..self
        }
    }
}
