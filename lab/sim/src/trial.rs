//! One seed, from the founding to the verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_liar::Plot;
use thistle_money::Amount;
use thistle_overlay::Prefix;
use thistle_store::Store;
use thistle_world::{Filter, Id, Plan, Purse, World};

use crate::churn::Churn;
use crate::duels::{Duels, PURSES_PER_DUEL};
use crate::failure::{Checked, Stop, require};
use crate::journal::Journal;
use crate::mounts::Mounts;
use crate::oracle::{Oracle, Sight};
use crate::owners::Owners;
use crate::premise::Premise;
use crate::recovery::REPAIR_LIMIT;
use crate::report::{Outcome, Promised};
use crate::scripts::{EXTRAS, line_up};
use crate::shape::Shape;
use crate::siege::Siege;
use crate::tickets::Tickets;

/// How often a condition that is being waited for is looked at.
const POLL: Duration = Duration::from_millis(100);

pub struct Trial {
    pub shape: Shape,
    pub world: World,
    pub random: ChaCha8Rng,
    pub premise: Premise,
    pub oracle: Oracle,
    pub journal: Journal,
    pub churn: Churn,
    pub mounts: Mounts,
    /// Nodes that were copied, each with its copy.
    pub copies: Vec<(Id, Id)>,
    pub tickets: Tickets,
    pub siege: Siege,
    pub duels: Duels,
    pub owners: Owners,
    pub filters: Vec<Filter>,
    pub plot: Plot,
    pub outcome: Outcome,
    /// Each running node, when it was last looked at.
    pub looked_at: BTreeMap<Id, Look>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Look {
    roster_version: u64,
    /// How many of those changes were of a stage.
    facts: usize,
    seals: u64,
}

impl Trial {
    pub fn new(seed: u64, shape: Shape, is_tracing: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(2);
        // Keys differ between seeds, or every seed would aim at the same addresses.
        let names: Vec<u64> =
            (0..PURSES_PER_DUEL * shape.duels + shape.joiners).map(|_| random.random()).collect();
        let mut outputs: Vec<_> =
            names.iter().map(|name| Purse::output(*name, Amount::TOKEN)).collect();
        let owners = Owners::new(shape.owners, &mut random, &mut outputs);
        let mut config = thistle_node::Config::default();
        config.membership.grace = shape.grace;
        (config.standbys, config.standby_interval) = (shape.standbys, shape.standby_interval);
        if !shape.is_siege {
            config.membership.quick_eviction = Some(shape.grace / 5);
        }
        if shape.acts_large {
            config.membership.small_fleet = 0;
        }
        if !shape.has_bans {
            config.membership.ban = Duration::ZERO;
        }
        if shape.is_flooded {
            (config.lone_allowance, config.lone_entries) = (0, 4);
        }
        if shape.is_aged {
            config.membership.seats_per_date = 1;
        }
        if shape.is_rushed {
            config.courtesy = Duration::ZERO;
        }
        let mut world = World::found(Plan {
            seed,
            nodes: shape.founders,
            positions: shape.script.map(|script| line_up(script, &outputs[0])).unwrap_or_default(),
            machines: shape.machines,
            faults: shape.quorum.into(),
            outputs,
            config,
            links: shape.links,
            longest_fsync: shape.longest_fsync,
            shelves: shape.shelves,
            ..Plan::default()
        });
        world.set_tracing(is_tracing);
        world.trace(format_args!("{shape:?}"));
        world.trace_nodes();
        let mut purses: Vec<_> = names
            .iter()
            .zip(0..)
            .map(|(name, index)| world.purse_of(index, Purse::secret(*name)))
            .collect();
        let journal = Journal::new(world.network());
        Self {
            premise: Premise::new(&world),
            oracle: Oracle::new(&mut world, owners.public_keys(), shape.checks_successors),
            churn: Churn::default(),
            mounts: Mounts::default(),
            copies: Vec::new(),
            siege: Siege::default(),
            tickets: Tickets::new(purses.split_off(PURSES_PER_DUEL * shape.duels)),
            duels: Duels::new(&mut world, &journal, purses),
            plot: Plot {
                seed,
                colluders: Vec::new(),
                tactics: shape.tactics.clone(),
                junk: shape.junk,
            },
            filters: Vec::new(),
            outcome: Outcome::default(),
            looked_at: BTreeMap::new(),
            owners,
            journal,
            shape,
            world,
            random,
        }
    }

    pub fn run(mut self) -> Outcome {
        let result = self.begin().and_then(|()| {
            self.shape.script.map_or(Self::storm as fn(&mut Self) -> Checked, |script| script.play)(
                &mut self,
            )
        });
        let result = result.and_then(|()| self.recover());
        match result.and_then(|()| self.journal.check(self.world.network())) {
            Ok(()) => {}
            Err(Stop::Failed(failure)) => self.outcome.failure = Some(failure),
            Err(Stop::TooManyLiars) => self.outcome.promised = Promised::Nothing,
        }
        self.world.trace_nodes();
        let traffic = self.world.traffic();
        self.outcome.tally.add("large_fleets", u64::from(self.shape.acts_large));
        self.outcome.tally.add("bulletins", self.oracle.bulletins);
        self.outcome.tally.add("forged_bulletins", self.oracle.forged_bulletins);
        self.outcome.tally.add("messages", traffic.messages);
        self.outcome.tally.add("roster_changes", self.journal.facts());
        self.outcome.tally.add("virtual_seconds", self.world.now().as_secs());
        let (settles, spends): (Vec<_>, Vec<_>) =
            self.oracle.saved_spends().partition(|(address, _)| self.oracle.is_settle(*address));
        self.outcome.tally.add("settles_saved", settles.len() as u64);
        self.outcome.tally.add("late_settles", self.oracle.late_settles());
        Outcome {
            spends_saved: spends.len() as u64,
            fingerprint: traffic.fingerprint,
            ..self.outcome
        }
    }

    fn begin(&mut self) -> Checked {
        let mut candidates = self.world.nodes();
        match self.shape.script {
            Some(script) => candidates = vec![candidates[EXTRAS + script.liar]],
            None => candidates.shuffle(&mut self.random),
        }
        for id in candidates {
            if self.plot.colluders.len() < self.shape.liars && self.premise.has_room_for_liar(id) {
                self.premise.add_liar(id);
                self.plot.colluders.push(self.world.secret(id).clone());
            }
        }
        self.spread_plot();
        self.choose_anchors();
        self.wait_until("stuck", REPAIR_LIMIT, Self::unsettled)?;
        self.deepen_purses()?;
        self.open_wallets();
        if self.shape.is_siege {
            self.lay_siege();
        }
        Ok(())
    }

    /// Gives every colluder the plot as it stands.
    pub fn spread_plot(&mut self) {
        for secret in &self.plot.colluders {
            let id = self.world.id_of(&secret.public()).expect("a colluder is a node");
            self.world.corrupt(id, self.plot.clone());
        }
    }

    /// A random time up to `longest`, and often far shorter.
    pub fn moment(&mut self, longest: Duration) -> Duration {
        let microseconds = self.random.random_range(0..=longest.as_micros() as u64);
        Duration::from_micros(microseconds >> self.random.random_range(0..6))
    }

    /// Lets time pass, and checks every turn.
    pub fn run_for(&mut self, duration: Duration) -> Checked {
        let end = self.world.now() + duration;
        while let Some(id) = self.world.step_before(end) {
            match self.after_turn(id) {
                Err(Stop::Failed(failure))
                    if failure.is_of_belief() && self.premise.is_misled(id) =>
                {
                    self.world
                        .trace(format_args!("{id:?} had too many liars in a group: {failure}"));
                    self.outcome.tally.add("misled_within_a_turn", 1);
                    return Err(Stop::TooManyLiars);
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Runs until nothing is `lacking`, and fails `check` with what is if `limit` comes first.
    pub fn wait_until(
        &mut self,
        check: &str,
        limit: Duration,
        lacking: impl Fn(&mut Self) -> Option<String>,
    ) -> Checked {
        let (start, end) = (self.world.now(), self.world.now() + limit);
        while let Some(lack) = lacking(self) {
            require!(check, self.world.now() < end, "after {} s, {lack}", limit.as_secs());
            self.run_for(POLL.max((self.world.now() - start) / 20).min(end - self.world.now()))?;
        }
        Ok(())
    }

    fn after_turn(&mut self, id: Id) -> Checked {
        self.note_takeover(id);
        let node =
            self.world.node(id).filter(|_| !self.world.is_lying(id) && !self.world.is_copy(id));
        let (before, mut state) = (self.looked_at.remove(&id), None);
        if let Some(node) = node {
            let (roster, seals) = (node.roster(), node.counters().seals);
            let mut facts = before.map_or(0, |before| before.facts);
            if before.is_none_or(|before| before.roster_version != roster.version()) {
                let seen =
                    std::mem::replace(&mut facts, roster.changes_under(Prefix::ROOT).count());
                self.premise.observe_between(&self.world, id, roster, facts.saturating_sub(seen));
                let mut seats = roster.seats_under(Prefix::ROOT);
                let forged = seats.find(|seat| self.world.id_of(&seat.key).is_none());
                if forged.is_none() {
                    self.premise.observe(&self.world, roster);
                }
                self.journal.observe(&self.world, roster);
                if !self.premise.promises_safety() {
                    return Err(Stop::TooManyLiars);
                }
                require!("forged_seat", forged.is_none(), "{id:?} believes in {forged:?}");
            }
            state = Some(Look { roster_version: roster.version(), facts, seals });
            self.looked_at.extend(state.map(|state| (id, state)));
        }
        let sight = Sight { world: &self.world, premise: &self.premise, mounts: &self.mounts };
        self.oracle.hear(sight)?;
        if let Some(node) = node.filter(|_| !self.world.disk(id).is_dirty()) {
            self.oracle.read_changes(sight, id, node)?;
        }
        if let Some(node) = node.filter(|_| before != state) {
            self.oracle.inspect(sight, id, node)?;
            self.ambush(id);
        }
        self.note_halves(id);
        self.check_receipts()?;
        if let Some((id, error)) = self.world.failures().first() {
            require!("fatal", false, "{id:?} stopped: {error}");
        }
        Ok(())
    }
}
