//! Storms in which nodes share machines, and whole machines fail.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_overlay::{Cell, MachineShare, Seat, cells, crowding_machines};
use thistle_world::Id;

use crate::failure::Checked;
use crate::recovery::REPAIR_LIMIT;
use crate::trial::Trial;

/// How many payments, reads and departures meet the last loss.
const LAST_STEPS: usize = 12;
/// Time for two nodes to show each other that they share a machine.
const PROOF_TRIP: Duration = Duration::from_secs(1);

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

    /// A machine that can be spread, and has over `f` honest members in a group.
    fn crowding(&self) -> Option<String> {
        let (roster, quorum) = (self.world.roster(), self.shape.quorum);
        let positions = Vec::from_iter(roster.live().iter().map(|seat| seat.position));
        let can_go = |(id, _): &(Id, _)| !self.is_hemmed_in(*id, &roster);
        let free = Vec::from_iter(self.world.honest_nodes().filter(can_go).map(|(id, _)| id));
        let is_honest = |seat: &&Seat| {
            let id = self.world.id_of(&seat.key);
            id.is_some_and(|id| free.contains(&id) || self.churn.gone.contains(&id))
        };
        cells(&positions, quorum.size(), Cell::ALL).into_iter().find_map(|(cell, members)| {
            let honest = members.iter().filter_map(|it| roster.at(*it)).filter(is_honest);
            let mut machines = crowding_machines(honest.map(Seat::peer), quorum).into_iter();
            machines.find(|it| self.can_be_spread(*it)).map(|it| format!("{it} crowds {cell}"))
        })
    }

    /// Requires a settled network to be spread, and settled again. It may rest crowded only while
    /// proofs travel. Those that were lost before the healing are asked for at the next review.
    pub fn require_spread(&mut self, healed: Duration) -> Checked {
        let end = healed + REPAIR_LIMIT;
        let reviewed = healed + thistle_node::Config::default().poll_interval;
        while self.crowding().is_some() {
            let shown = reviewed.max(self.world.now()) + PROOF_TRIP;
            self.wait_until("crowded", shown.min(end) - self.world.now(), |trial| {
                trial.crowding().filter(|_| trial.unsettled().is_none())
            })?;
            self.wait_until("stuck", end - self.world.now(), Self::unsettled)?;
        }
        Ok(())
    }

    /// Destroys a machine of a settled network amid payments, and requires all progress again.
    /// The premise excuses nothing here, since keeping within it is now the network's own job.
    pub fn survive_a_machine(&mut self) -> Checked {
        let fits = |trial: &Self, it| trial.can_do_without(it) && trial.can_be_spread(it);
        if self.shape.machines == 0 || self.shape.liars > 0 {
            return Ok(());
        }
        // Nodes that stand aside meanwhile can leave too few for the machine to be spread.
        self.wait_until("stuck", REPAIR_LIMIT, Self::unsettled)?;
        let Some(machine) = self.any_machine(fits) else { return Ok(()) };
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

#[cfg(test)]
mod tests {
    use thistle_overlay::Quorum;
    use thistle_protocol::{Message, Notice};
    use thistle_world::{Filter, Verdict};

    use super::*;
    use crate::failure::Stop;
    use crate::shape::Shape;

    /// A fleet that is at rest and crowded, since every proof of a shared machine is lost.
    fn without_proofs() -> (Trial, Filter) {
        let quorum = Quorum::new(1).unwrap();
        let shape = Shape { quorum, founders: 28, machines: 7, ..Shape::draw(0) };
        let mut trial = Trial::new(0, shape, false);
        let filter = trial.world.filter(|envelope| match envelope.message {
            Message::Notice(Notice::SameMachine { .. }) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        trial.wait_until("stuck", REPAIR_LIMIT, Trial::unsettled).unwrap();
        assert!(trial.crowding().is_some());
        (trial, filter)
    }

    #[test]
    fn a_fleet_whose_proofs_were_lost_until_now_gets_one_review_to_spread() {
        let (mut trial, filter) = without_proofs();
        trial.world.lift(filter);
        trial.require_spread(trial.world.now()).unwrap();
        assert_eq!((trial.crowding(), trial.unsettled()), (None, None));
    }

    #[test]
    fn a_fleet_that_stays_crowded_fails_after_one_review() {
        let (mut trial, _) = without_proofs();
        let start = trial.world.now();
        let result = trial.require_spread(start);
        assert!(matches!(result, Err(Stop::Failed(failure)) if failure.check == "crowded"));
        assert_eq!(trial.world.now() - start, Duration::from_secs(4));
    }

    #[test]
    fn long_after_the_healing_it_gets_only_the_time_for_a_proof() {
        let (mut trial, _) = without_proofs();
        trial.run_for(Duration::from_secs(3)).unwrap();
        let start = trial.world.now();
        let result = trial.require_spread(Duration::ZERO);
        assert!(matches!(result, Err(Stop::Failed(failure)) if failure.check == "crowded"));
        assert_eq!(trial.world.now() - start, PROOF_TRIP);
    }
}
