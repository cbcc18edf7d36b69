//! Addresses that change or are walled off, and second copies of running nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use thistle_protocol::{Message, reach};
use thistle_world::{Id, Verdict};

use crate::failure::{Checked, require};
use crate::trial::Trial;

/// How long two processes with one key may both run in a whole network.
const COPY_LIMIT: Duration = Duration::from_secs(60);

impl Trial {
    /// A node's router gets another address, and nobody tells the node.
    pub fn renumber(&mut self) -> Option<()> {
        self.movable_victim().map(|id| self.world.renumber(id))
    }

    /// A firewall lets in only replies. The node's neighbours get through, and wallets do not.
    pub fn wall(&mut self) -> Option<()> {
        let (id, mut stalls) = (self.running_victim()?, BTreeSet::new());
        self.world.trace(format_args!("wall {id:?}"));
        self.add_filter(move |envelope| {
            let is_knock = matches!(envelope.message, Message::Reach(reach::Message::Knock { .. }));
            if envelope.from == id && !is_knock {
                stalls.insert(envelope.to);
            }
            let is_stopped = envelope.to == id && (is_knock || !stalls.contains(&envelope.from));
            if is_stopped { Verdict::Drop } else { Verdict::Pass }
        });
        Some(())
    }

    /// In a storm the two may not hear of each other, so the node counts as a liar from now on.
    pub fn copy_node(&mut self) -> Option<()> {
        let id = self.victim(|trial, id| {
            trial.is_expendable(id)
                && trial.premise.has_room_for_liar(id)
                && !trial.churn.retiring.contains(&id)
                && trial.copies.iter().all(|(original, _)| *original != id)
        })?;
        self.premise.add_liar(id);
        self.premise.add_loss(id);
        self.oracle.absolve(id);
        self.copies.push((id, self.world.start_copy(id, self.random.random())));
        Some(())
    }

    /// Whether one of the two still runs, or ran until it had retired as its operator asked.
    fn has_kept_one(&self, (original, copy): (Id, Id)) -> bool {
        let may_retire = self.churn.retiring.contains(&original);
        let is_kept = |id| self.world.is_running(id) || may_retire && self.world.has_retired(id);
        is_kept(original) || is_kept(copy)
    }

    /// Requires that one of each pair gives way. The copies are then removed.
    pub fn remove_copies(&mut self) -> Checked {
        let pairs = std::mem::take(&mut self.copies);
        let running = |trial: &Self, (original, copy): (Id, Id)| {
            [original, copy].into_iter().filter(|id| trial.world.is_running(*id)).count()
        };
        let rivals = Vec::from_iter(pairs.iter().copied().filter(|pair| running(self, *pair) == 2));
        self.outcome.tally.add("rival_copies", rivals.len() as u64);
        self.wait_until("copy", COPY_LIMIT, |trial| {
            let pair = rivals.iter().find(|pair| running(trial, **pair) == 2);
            pair.filter(|_| trial.premise.promises_progress()).map(|it| format!("{it:?} both run"))
        })?;
        for pair in rivals {
            require!("copy", self.has_kept_one(pair), "{pair:?} both stopped");
        }
        for (original, copy) in pairs {
            self.world.crash(copy);
            if self.fleet().contains(&original) {
                self.revive_node(original);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::Shape;

    /// A node whose copy has given way.
    fn after_a_copy() -> (Trial, (Id, Id)) {
        let mut trial = Trial::new(0, Shape { founders: 12, ..Shape::draw(0) }, false);
        trial.world.settle();
        let original = trial.world.nodes()[11];
        let copy = trial.world.start_copy(original, true);
        assert!(trial.world.run_until(COPY_LIMIT, |world| !world.is_running(copy)));
        assert!(trial.has_kept_one((original, copy)));
        (trial, (original, copy))
    }

    #[test]
    fn the_survivor_may_exit_only_by_a_retirement_that_was_asked_for() {
        let (mut trial, pair) = after_a_copy();
        trial.retire_node(pair.0);
        assert!(trial.world.run_until(COPY_LIMIT, |world| world.has_retired(pair.0)));
        assert!(trial.has_kept_one(pair));
        trial.churn.retiring.clear();
        assert!(!trial.has_kept_one(pair));
    }

    #[test]
    fn a_survivor_that_stops_before_it_has_retired_is_not_excused() {
        let (mut trial, pair) = after_a_copy();
        trial.retire_node(pair.0);
        trial.world.crash(pair.0);
        assert!(!trial.has_kept_one(pair));
    }
}
