//! Choosing victims, and doing things to them.

use anyhow::{Context, Result, bail, ensure};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_history::{Event, FaultKind};
use thistle_overlay::Position;

use crate::{
    Condition, Fleet,
    fleet::lock,
    node_process::Role,
    site::{Number, Order},
    state::State,
};

/// The nodes that a fault hit.
#[derive(Clone, Debug, Default)]
pub struct Struck {
    /// Fewer than `wanted` if too few qualified.
    pub nodes: Vec<PublicKey>,
    /// The fault's share of the starting fleet, rounded up.
    pub wanted: usize,
    /// An address of each group that now has more than `f` faulty members.
    pub broken_groups: Vec<Position>,
}

/// The faults that can still be undone.
pub(crate) struct Standing {
    /// Oldest first.
    faults: Vec<(FaultKind, Vec<PublicKey>)>,
    random: ChaCha8Rng,
}

impl Standing {
    pub fn new(seed: u64) -> Self {
        Self { faults: Vec::new(), random: ChaCha8Rng::seed_from_u64(seed) }
    }
}

impl Fleet {
    /// `fraction` of `nodes`, rounded up.
    pub fn share(nodes: usize, fraction: f64) -> usize {
        // In floating point 0.07 of 100 is a little over 7.
        (nodes as f64 * fraction - 1e-9).ceil() as usize
    }

    /// Strikes `fraction` of the starting fleet, or undoes the last fault that `kind` undoes.
    pub fn fault(&self, kind: FaultKind, fraction: f64) -> Result<Struck> {
        let mut wanted = Self::share(self.0.plan.nodes, fraction);
        let mut standing = lock(&self.0.standing);
        let nodes = match kind {
            FaultKind::Join => self.join(wanted)?,
            FaultKind::Loss => {
                wanted = 0;
                self.change_conditions(|conditions| conditions.loss = fraction.clamp(0.0, 1.0))?;
                self.record(Event::Fault { at_us: self.now_us(), kind, nodes: Vec::new() });
                Vec::new()
            }
            _ if kind.is_undoing() => {
                wanted = 0;
                let last = standing
                    .faults
                    .iter()
                    .rposition(|(earlier, _)| earlier.undone_by() == Some(kind));
                let Some(last) = last else { return Ok(Struck::default()) };
                let nodes = standing.faults.remove(last).1;
                self.apply(kind, &nodes)?;
                nodes
            }
            _ => {
                let nodes = self.choose(kind, wanted, &mut standing.random, |state, number| {
                    // A disk is copied some time before its rollback, whose victim must stay till then.
                    match kind {
                        FaultKind::Rollback => state.members[number].has_old_disk,
                        FaultKind::Retire | FaultKind::Leave => !state.members[number].has_old_disk,
                        _ => true,
                    }
                });
                self.apply(kind, &nodes)?;
                standing.faults.extend(kind.undone_by().map(|_| (kind, nodes.clone())));
                nodes
            }
        };
        Ok(Struck { nodes, wanted, broken_groups: self.find_broken_groups() })
    }

    /// Strikes every running node of the next `count` doomed sites, whatever that does to their groups.
    /// A `leave` destroys them.
    pub fn strike_machines(&self, kind: FaultKind, count: usize) -> Result<Struck> {
        let nodes: Vec<PublicKey> = {
            let mut state = self.state();
            let first = state.destroyed;
            state.destroyed += if kind == FaultKind::Leave { count } else { 0 };
            let (ranks, sites) = (&state.doomed[first..], state.sites);
            let is_running = |number: &Number| match state.condition(*number) {
                Condition::Gone => false,
                _ if kind == FaultKind::Leave => true,
                Condition::Killed | Condition::Paused => false,
                _ => state.members[*number].is_started,
            };
            let numbers = ranks
                .iter()
                .take(count)
                .flat_map(|rank| (*rank..state.members.len()).step_by(sites));
            numbers.filter(is_running).map(|number| state.members[number].peer.key).collect()
        };
        self.strike(kind, &nodes)?;
        Ok(Struck { wanted: nodes.len(), nodes, broken_groups: self.find_broken_groups() })
    }

    /// Strikes exactly these nodes, whatever that does to their groups. A heal ends the last partition.
    pub fn strike(&self, kind: FaultKind, nodes: &[PublicKey]) -> Result<()> {
        let mut standing = lock(&self.0.standing);
        standing
            .faults
            .retain(|(earlier, victims)| earlier.undone_by() != Some(kind) || victims != nodes);
        standing.faults.extend(kind.undone_by().map(|_| (kind, nodes.to_vec())));
        self.apply(kind, nodes)
    }

    /// The kinds that would undo the standing faults, in the order in which to apply them.
    pub fn undoings(&self) -> Vec<FaultKind> {
        lock(&self.0.standing)
            .faults
            .iter()
            .rev()
            .filter_map(|(kind, _)| kind.undone_by())
            .collect()
    }

    /// Whether a partition of any kind stands.
    pub fn is_partitioned(&self) -> bool {
        !self.state().conditions.cuts.is_empty()
    }

    /// Picks the victims of a later rollback, and copies their disks. Each is frozen meanwhile.
    pub fn copy_disks(&self, fraction: f64) -> Result<()> {
        let mut standing = lock(&self.0.standing);
        let wanted = Self::share(self.0.plan.nodes, fraction);
        let nodes = self.numbers(&self.choose(
            FaultKind::Rollback,
            wanted,
            &mut standing.random,
            |_, _| true,
        ))?;
        self.order(&Order::CopyDisk, &nodes)?;
        self.update(&nodes, |member| member.has_old_disk = true);
        Ok(())
    }

    fn choose(
        &self,
        kind: FaultKind,
        wanted: usize,
        random: &mut ChaCha8Rng,
        is_fit: impl Fn(&State, Number) -> bool,
    ) -> Vec<PublicKey> {
        let seeds = self.current_network().seeds;
        self.state().forget_sealed_changes();
        let state = self.state();
        let is_bound = !self.0.plan.beyond_premise || kind == FaultKind::Lie;
        let is_candidate = |number: &Number| {
            let is_running = match state.condition(*number) {
                Condition::Working | Condition::Recovering => true,
                Condition::Lying => kind != FaultKind::Lie && kind != FaultKind::Retire,
                Condition::CutOff | Condition::Retiring | Condition::Joining => {
                    !is_bound && kind.undone_by().is_some() && state.members[*number].is_started
                }
                Condition::Gone | Condition::Killed | Condition::Paused => false,
            };
            is_running && is_fit(&state, *number)
        };
        let mut candidates: Vec<Number> = (0..state.members.len()).filter(is_candidate).collect();
        candidates.shuffle(random);
        let (faulty, sound): (Vec<Number>, Vec<Number>) =
            candidates.iter().partition(|number| state.is_faulty(**number));
        let mut chosen = if kind == FaultKind::Retire {
            choose_retirees(&state, &sound, wanted, is_bound)
        } else if is_bound {
            let positions =
                sound.iter().filter_map(|number| state.seat(*number)).map(|seat| seat.position);
            let present = state.premise(&seeds, &[]);
            let positions = Vec::from_iter(positions.filter(|node| present.has_room(*node)));
            let mut premise = state.premise_after_doom(&seeds, &[]);
            let picked = if self.0.plan.is_scattered {
                positions.iter().flat_map(|node| premise.pick(&[*node], 1)).take(wanted).collect()
            } else {
                premise.pick(&positions, wanted)
            };
            let picked = picked.into_iter().filter_map(|position| state.roster.at(position));
            // Striking a node that already counts as faulty adds nothing to its groups.
            let again =
                faulty.into_iter().filter(|number| state.condition(*number) != Condition::Lying);
            picked.map(|seat| state.numbers[&seat.key]).chain(again).collect()
        } else if kind == FaultKind::Leave {
            // Liars must never exceed `f`, even beyond the premise.
            choose_harmless(&candidates, wanted, |leaving| state.captured_groups(leaving))
        } else {
            candidates
        };
        chosen.truncate(wanted);
        chosen.into_iter().map(|number| state.members[number].peer.key).collect()
    }

    fn numbers(&self, nodes: &[PublicKey]) -> Result<Vec<Number>> {
        let state = self.state();
        nodes
            .iter()
            .map(|node| {
                state
                    .numbers
                    .get(node)
                    .copied()
                    .with_context(|| format!("{node} is not in the fleet"))
            })
            .collect()
    }

    fn apply(&self, kind: FaultKind, keys: &[PublicKey]) -> Result<()> {
        let began_us = self.now_us();
        let nodes = &self.numbers(keys)?;
        let mark = |condition, applies| self.update(nodes, |member| member.set(condition, applies));
        match kind {
            FaultKind::Kill | FaultKind::Leave => {
                mark(
                    if kind == FaultKind::Kill { Condition::Killed } else { Condition::Gone },
                    true,
                );
                self.order(&Order::Kill, nodes)?;
            }
            FaultKind::Restart => self.start_nodes(nodes)?,
            FaultKind::Pause | FaultKind::Resume => {
                mark(Condition::Paused, kind == FaultKind::Pause);
                self.order(
                    if kind == FaultKind::Pause { &Order::Pause } else { &Order::Resume },
                    nodes,
                )?;
            }
            FaultKind::Partition | FaultKind::Mute | FaultKind::Deafen => {
                let mut keys = std::collections::BTreeSet::new();
                self.update(nodes, |member| _ = keys.insert(member.peer.key));
                self.change_conditions(|conditions| conditions.cuts.push((kind, keys)))?;
            }
            FaultKind::Heal => self.change_conditions(|conditions| _ = conditions.cuts.pop())?,
            FaultKind::Wipe => {
                self.swap_disks(nodes, &Order::Wipe { network: self.current_network().to_toml() })?
            }
            FaultKind::Rollback => {
                let (roster, mut are_copied) = (self.roster(), true);
                self.update(nodes, |member| {
                    are_copied &= std::mem::take(&mut member.has_old_disk);
                    member.rolled_back_at = roster.get(&member.peer.key).map(|seat| seat.stage);
                });
                ensure!(
                    are_copied,
                    "a rollback needs an old copy of the disk: call copy_disks first"
                );
                self.swap_disks(nodes, &Order::RestoreDisk)?;
            }
            FaultKind::Retire => {
                mark(Condition::Retiring, true);
                self.order(&Order::Cast(Role::Retiring), nodes)?;
            }
            FaultKind::Lie => {
                mark(Condition::Lying, true);
                let (liars, seeds) = self.state().liars();
                self.order(&Order::Cast(Role::Lying(seeds)), &liars)?;
            }
            FaultKind::Join | FaultKind::Loss => bail!("{kind:?} is not done to chosen nodes"),
        }
        let at_us = if kind.is_undoing() { began_us } else { self.now_us() };
        self.record(Event::Fault { at_us, kind, nodes: keys.to_vec() });
        Ok(())
    }

    fn swap_disks(&self, nodes: &[Number], swap: &Order) -> Result<()> {
        self.order(&Order::Kill, nodes)?;
        self.order(swap, nodes)?;
        self.start_nodes(nodes)
    }
}

/// A retiring node is not faulty, but its going can bring faulty ones together, or leave too few.
fn choose_retirees(state: &State, sound: &[Number], wanted: usize, is_bound: bool) -> Vec<Number> {
    let stays = |number: &Number| {
        let member = &state.members[*number];
        let is_live = state.seat(*number).is_some_and(|seat| seat.stage.is_live());
        is_live && !member.is(Condition::Gone) && !member.is(Condition::Retiring)
    };
    let spare =
        (0..state.members.len()).filter(stays).count().saturating_sub(state.roster.quorum().size());
    let candidates: Vec<Number> = sound.iter().copied().filter(stays).collect();
    let broken = |leaving: &[Number]| {
        if is_bound {
            state.premise(&[], leaving).broken_groups()
                + state.premise_after_doom(&[], leaving).broken_groups()
        } else {
            state.captured_groups(leaving)
        }
    };
    choose_harmless(&candidates, wanted.min(spare), broken)
}

/// Takes up to `wanted` candidates whose going together does not raise the count of `broken` groups.
fn choose_harmless(
    candidates: &[Number],
    wanted: usize,
    broken: impl Fn(&[Number]) -> usize,
) -> Vec<Number> {
    let (mut chosen, mut rest, broken_before) = (Vec::new(), candidates, broken(&[]));
    // Laying out the groups is dear in a large fleet, so try many at once, and fewer after a failure.
    let mut stride = wanted;
    while chosen.len() < wanted && !rest.is_empty() {
        let batch = &rest[..stride.min(wanted - chosen.len()).min(rest.len())];
        let trial = [&chosen, batch].concat();
        if broken(&trial) <= broken_before {
            (chosen, rest, stride) = (trial, &rest[batch.len()..], batch.len() * 2);
        } else if batch.len() == 1 {
            rest = &rest[1..];
        } else {
            stride = batch.len() / 2;
        }
    }
    chosen
}
