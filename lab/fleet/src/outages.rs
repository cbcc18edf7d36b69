//! Faults that the lab did not cause or cannot undo: lost sites, and groups that have lost too many.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use thistle_history::{Event, FaultKind};
use thistle_overlay::{Cell, MachineShare, Position, Roster, Seat, cells};

use crate::{
    Condition, Fleet, Struck,
    fleet::lock,
    node_process::Role,
    site::{Number, Order},
    state::State,
};

/// The most rosters kept in order to know which groups were broken.
const MAX_BROKEN_ROSTERS: usize = 16;

impl State {
    fn is_stalled(&self, roster: &Roster, position: Position) -> bool {
        let is_down = |number: &Number| match self.condition(*number) {
            Condition::Gone | Condition::Killed | Condition::Paused => self.is_faulty(*number),
            Condition::Lying => self.destroyed > 0 && !self.have_lies_ended,
            _ => false,
        };
        let (group, quorum) = (roster.group(position), roster.quorum());
        let down =
            group.members().iter().filter(|it| self.numbers.get(&it.key).is_some_and(is_down));
        let machines = Vec::from_iter(down.map(Seat::machine));
        // The network itself must keep one machine from stopping a group, so that is no excuse.
        let is_own_fault = || {
            machines.iter().all(|machine| *machine == machines[0])
                && MachineShare::of(machines[0], roster.live()).can_be_spread(quorum, false)
        };
        machines.len() > quorum.faults() && !is_own_fault()
    }

    fn is_down_or_lying(&self, number: Number) -> bool {
        match self.condition(number) {
            Condition::Gone | Condition::Killed | Condition::Paused => self.is_faulty(number),
            condition => condition == Condition::Lying && !self.have_lies_ended,
        }
    }

    /// Whether liars make up more than `f` faults in a group at `position` that a survey has found.
    pub fn is_held_by_liars(&self, position: Position) -> bool {
        let is_held = |group: &[Position]| {
            let seats = group.iter().filter_map(|member| self.roster.at(*member));
            let numbers = seats.filter_map(|seat| self.numbers.get(&seat.key).copied());
            let faulty = Vec::from_iter(numbers.filter(|it| self.is_down_or_lying(*it)));
            faulty.len() > self.roster.quorum().faults()
                && faulty.iter().any(|it| self.condition(*it) == Condition::Lying)
        };
        self.surveyed_breaches.at(position).any(|(_, group)| is_held(group))
    }

    pub fn stalled_cells(&self) -> Vec<Cell> {
        if self.broken_rosters.is_empty() {
            return Vec::new();
        }
        let mut stalled =
            Vec::from_iter(self.surveyed_breaches.all().iter().map(|(cell, _)| *cell));
        stalled.retain(|cell| self.is_held_by_liars(cell.first()));
        for roster in self.broken_rosters.iter().chain([&self.roster]) {
            let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
            let all = cells(&positions, roster.quorum().size(), Cell::ALL).into_iter();
            stalled.extend(all.map(|it| it.0).filter(|it| self.is_stalled(roster, it.first())));
        }
        stalled
    }

    pub fn is_beyond_premise(&self, position: Position) -> bool {
        let is_broken = |roster: &Arc<Roster>| {
            let group = roster.group(position);
            let numbers = group.members().iter().filter_map(|seat| self.numbers.get(&seat.key));
            numbers.filter(|it| self.is_faulty(**it)).count() > roster.quorum().faults()
        };
        self.broken_rosters.iter().chain([&self.roster]).any(is_broken)
            || self.is_held_by_liars(position)
    }

    fn has_stalled_jury(&self, seat: &Seat) -> bool {
        let quorum = self.roster.quorum();
        let jury = self.roster.nearest(seat.position, quorum.size() + 1);
        let jurors = jury.iter().filter(|it| it.key != seat.key);
        let numbers = jurors.filter_map(|it| self.numbers.get(&it.key));
        numbers.filter(|it| self.is_down_or_lying(**it)).count() > quorum.faults()
    }
}

impl Fleet {
    /// Whether more than `f` of those who would have to evict `seat` are down or lying.
    pub fn has_stalled_jury(&self, seat: &Seat) -> bool {
        self.state().has_stalled_jury(seat)
    }

    /// Whether a node that is gone is still a member, although its jury could evict it.
    pub fn awaits_evictions(&self) -> bool {
        let state = self.state();
        let gone = (0..state.members.len()).filter(|it| state.members[*it].is(Condition::Gone));
        let mut seats = gone.filter_map(|number| state.seat(number));
        seats.any(|seat| seat.stage.is_live() && !state.has_stalled_jury(seat))
    }

    /// Whether more than `f` members of a group at `position`, the present one or one that a fault broke, are
    /// down. No progress is promised there until they return, even once others have taken their places.
    pub fn is_stalled(&self, position: Position) -> bool {
        let state = self.state();
        state.broken_rosters.iter().any(|roster| state.is_stalled(roster, position))
            || state.is_held_by_liars(position)
    }

    /// Whether [`Self::is_stalled`] holds anywhere.
    pub fn has_stalled_groups(&self) -> bool {
        self.has_stalled_groups_in(Cell::ALL)
    }

    /// Whether it holds somewhere in `region`.
    pub fn has_stalled_groups_in(&self, region: Cell) -> bool {
        let state = self.state();
        state.broken_rosters.iter().any(|roster| {
            let positions: Vec<Position> = roster.live().iter().map(|seat| seat.position).collect();
            let cells = cells(&positions, roster.quorum().size(), region);
            cells.iter().any(|(cell, _)| state.is_stalled(roster, cell.first()))
        })
    }

    /// The cells in which it holds, and those of the present roster that have lost as many.
    pub fn stalled_cells(&self) -> Vec<Cell> {
        self.state().stalled_cells()
    }

    /// Those of `addresses` that still have a group with more than `f` faulty members.
    pub fn beyond_premise_among(&self, addresses: &[Position]) -> BTreeSet<Position> {
        let state = self.state();
        addresses.iter().copied().filter(|at| state.is_beyond_premise(*at)).collect()
    }

    /// The share of the addresses whose present group has more than `f` members that are down or lying,
    /// and an address of each such cell. Evictions make such groups too, so [`Self::is_stalled`] remembers them.
    pub fn cells_beyond_premise(&self) -> (f64, Vec<Position>) {
        let (roster, faulty) = {
            let state = self.state();
            let is_faulty = |number: &Number| state.is_down_or_lying(*number);
            let seats = (0..state.members.len()).filter(is_faulty).filter_map(|it| state.seat(it));
            (Arc::clone(&state.roster), BTreeSet::from_iter(seats.map(|seat| seat.position)))
        };
        let (live, quorum) = (roster.live().iter().map(|seat| seat.position), roster.quorum());
        let mut broken = cells(&Vec::from_iter(live), quorum.size(), Cell::ALL);
        broken.retain(|(_, group)| {
            group.iter().filter(|it| faulty.contains(it)).count() > quorum.faults()
        });
        let known = &mut self.state().surveyed_breaches;
        for breach in &broken {
            if known.at(breach.0.first()).all(|it| it != breach) {
                known.insert(breach.clone());
            }
        }
        let share = broken.iter().fold(0.0, |sum, (cell, _)| sum + cell.share());
        (share, broken.iter().map(|(cell, _)| cell.first()).collect())
    }

    /// Has the liars work again if a machine was destroyed, and returns whether there were any. Beside its
    /// nodes they can keep a group shut for good, and nothing there could then be checked.
    pub fn end_lies(&self) -> Result<bool> {
        let liars = {
            let mut state = self.state();
            state.have_lies_ended = state.destroyed > 0;
            if state.have_lies_ended { state.liars().0 } else { Vec::new() }
        };
        self.order(&Order::Cast(Role::Reformed), &liars)?;
        Ok(!liars.is_empty())
    }

    /// Forgets the groups that faults broke, if none is broken now and every member has sealed. Nothing is
    /// owed to them any more, so later losses must not add up against them.
    pub fn forget_recovered_groups(&self) {
        let mut state = self.state();
        if !state.broken_rosters.is_empty() && state.is_all_settled() {
            state.forget_sealed_changes();
            if state.premise(&[], &[]).broken_groups() == 0 {
                state.broken_rosters.clear();
            }
        }
    }

    /// An address of each group that has more than `f` faulty members now.
    pub(crate) fn find_broken_groups(&self) -> Vec<Position> {
        let mut state = self.state();
        state.forget_sealed_changes();
        let (broken, roster) =
            (state.premise(&[], &[]).broken_addresses(), Arc::clone(&state.roster));
        if !broken.is_empty() && !state.broken_rosters.iter().any(|kept| Arc::ptr_eq(kept, &roster))
        {
            state.broken_rosters.truncate(MAX_BROKEN_ROSTERS - 1);
            state.broken_rosters.push(roster);
        }
        broken
    }

    /// The sites that were lost (as a `Kill`) or came back (as a `Restart`) since this was last called.
    pub fn take_outages(&self) -> Vec<(FaultKind, Struck)> {
        std::mem::take(&mut self.state().outages)
    }

    /// `first` is the site's first node.
    pub(crate) fn mark_site(&self, first: Number, is_lost: bool) {
        let _standing = lock(&self.0.standing);
        let count = self.state().members.len();
        let nodes: Vec<Number> = (first..count).step_by(self.0.plan.sites.len().max(1)).collect();
        let mut keys = Vec::new();
        self.update(&nodes, |member| {
            member.is_lost = is_lost;
            keys.extend((!member.is(Condition::Gone)).then_some(member.peer.key));
        });
        // A machine whose nodes are all gone may be given back.
        if is_lost && keys.is_empty() {
            return;
        }
        // Its nodes may be running still, so the history may only call them cut off.
        let (kind, told) = if is_lost {
            (FaultKind::Kill, FaultKind::Partition)
        } else {
            (FaultKind::Restart, FaultKind::Heal)
        };
        self.record(Event::Fault { at_us: self.now_us(), kind: told, nodes: keys.clone() });
        let struck =
            Struck { wanted: keys.len(), nodes: keys, broken_groups: self.find_broken_groups() };
        if !is_lost && let Err(error) = self.put_right(&nodes) {
            self.state().crashes.push(format!("a site came back without its nodes: {error:#}"));
        }
        self.state().outages.push((kind, struck));
    }

    /// Repeats what the nodes of a site may have missed or forgotten.
    fn put_right(&self, nodes: &[Number]) -> Result<()> {
        let those = |conditions: &[Condition]| -> Vec<Number> {
            let state = self.state();
            nodes
                .iter()
                .copied()
                .filter(|node| conditions.iter().any(|it| state.members[*node].is(*it)))
                .collect()
        };
        let down = those(&[Condition::Gone, Condition::Killed]);
        let mut up = nodes.to_vec();
        up.retain(|node| !down.contains(node) && self.state().members[*node].is_started);
        let among_up = |condition| {
            Vec::from_iter(those(&[condition]).into_iter().filter(|node| up.contains(node)))
        };
        let (conditions, role) = {
            let state = self.state();
            let lying = || Role::Lying(state.liars().1);
            (state.conditions.clone(), if state.have_lies_ended { Role::Reformed } else { lying() })
        };
        self.order(&Order::SetConditions(conditions), nodes)?;
        self.order(&Order::Kill, &down)?;
        self.order(&Order::Cast(role), &among_up(Condition::Lying))?;
        self.order(&Order::Cast(Role::Retiring), &among_up(Condition::Retiring))?;
        self.order(&Order::Resume, &up)?;
        self.order(&Order::Start, &up)?;
        self.order(&Order::Pause, &among_up(Condition::Paused)).map(drop)
    }
}
