//! Storms in which nodes share machines, and whole machines fail.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_overlay::{Cell, MachineShare, Seat, cells, crowding_machines};
use thistle_world::Id;

use crate::failure::{Checked, require};
use crate::trial::Trial;

/// How many payments, reads and departures meet the last loss.
const LAST_STEPS: usize = 12;

impl Trial {
    fn nodes_on(&self, machine: IpAddr) -> Vec<Id> {
        let is_there = |id: &Id| self.world.peer(*id).machine() == machine;
        self.fleet().into_iter().filter(is_there).collect()
    }

    fn any_machine(&mut self, fits: impl Fn(&Self, IpAddr) -> bool) -> Option<IpAddr> {
        let all = BTreeSet::from_iter(self.fleet().iter().map(|id| self.world.peer(*id).machine()));
        let fitting = Vec::from_iter(all.into_iter().filter(|machine| fits(self, *machine)));
        fitting.choose(&mut self.random).copied()
    }

    /// Whether a first contact and more than a group would remain without `machine`. A disk that is
    /// away would come back, and start its node again.
    fn can_do_without(&self, machine: IpAddr) -> bool {
        let (lost, fleet) = (self.nodes_on(machine), self.fleet());
        let stays = |id: &&Id| !lost.contains(id) && !self.churn.retiring.contains(id);
        lost.iter().all(|id| !self.churn.anchors.contains(id) && !self.mounts.is_away(*id))
            && fleet.iter().filter(stays).count() > self.shape.quorum.size()
    }

    fn can_be_spread(&self, machine: IpAddr) -> bool {
        MachineShare::of(machine, self.world.roster().live())
            .can_be_spread(self.shape.quorum, false)
    }

    /// A power cut. Its nodes are revived one by one.
    pub fn crash_machine(&mut self) -> Option<()> {
        let machine = self.any_machine(|_, _| true)?;
        self.nodes_on(machine).into_iter().for_each(|id| self.world.crash(id));
        Some(())
    }

    /// A loss for good, whatever state its groups are in.
    pub fn destroy_machine(&mut self) -> Option<()> {
        let machine = self.any_machine(Self::can_do_without)?;
        self.destroy(machine);
        Some(())
    }

    fn destroy(&mut self, machine: IpAddr) {
        self.world.trace(format_args!("destroy {machine}"));
        self.nodes_on(machine).into_iter().for_each(|id| self.lose(id));
    }

    /// In a settled network, no machine that can be spread has over `f` honest members in a group.
    pub fn require_spread(&self) -> Checked {
        let (roster, quorum) = (self.world.roster(), self.shape.quorum);
        let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
        let is_honest =
            |seat: &&Seat| self.world.id_of(&seat.key).is_some_and(|id| !self.world.is_lying(id));
        for (cell, members) in cells(&positions, quorum.size(), Cell::ALL) {
            let honest = members.iter().filter_map(|it| roster.at(*it)).filter(is_honest);
            for machine in crowding_machines(honest.map(Seat::peer), quorum) {
                require!("crowded", !self.can_be_spread(machine), "{machine} crowds {cell}");
            }
        }
        Ok(())
    }

    /// Destroys a machine of a settled network amid payments, and requires all progress again.
    /// The premise excuses nothing here, since keeping within it is now the network's own job.
    pub fn survive_a_machine(&mut self) -> Checked {
        let fits = |trial: &Self, it| trial.can_do_without(it) && trial.can_be_spread(it);
        let is_due = self.shape.machines > 0 && self.shape.liars == 0;
        let Some(machine) = is_due.then(|| self.any_machine(fits)).flatten() else { return Ok(()) };
        self.wait_until("stuck", crate::recovery::REPAIR_LIMIT, Self::unsettled)?;
        self.oracle.marks.make_firm(self.shape.quorum);
        let moment = self.random.random_range(0..LAST_STEPS / 2);
        for step in 0..LAST_STEPS {
            if step == moment {
                self.destroy(machine);
                self.outcome.tally.add("last_machine", 1);
            }
            match self.random.random_range(0..6) {
                0 if step >= moment => _ = self.retire(),
                1 => _ = self.read(),
                _ => _ = self.pay(),
            }
            let pause = self.moment(self.shape.grace);
            self.run_for(pause)?;
        }
        self.require_progress()
    }
}
