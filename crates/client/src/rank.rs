//! The one order of priority: what somebody waits for goes before *upkeep*.
//!
//! Work has its [`Rank`] on the host's thread, in the queue for each group, and on the link. Upkeep keeps a share of
//! each, so work that turns out to need it is only delayed. When it may *begin* is the business of `line`.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::Context;

use crate::Client;

/// Where both ranks wait, upkeep has one turn in so many.
pub(crate) const UPKEEP_SHARE: usize = 8;

/// Whether somebody waits for a piece of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rank {
    /// A caller, a payer or a payee does. All work has this rank unless it is given the other.
    #[default]
    Awaited,
    /// It must be done, but nobody notices when.
    Upkeep,
}

/// A queue in which awaited items pass upkeep, but for its share.
pub struct Ranked<T> {
    awaited: VecDeque<T>,
    upkeep: VecDeque<T>,
    /// How many have passed the first upkeep.
    passed: usize,
}

impl<T> Default for Ranked<T> {
    fn default() -> Self {
        Self { awaited: VecDeque::new(), upkeep: VecDeque::new(), passed: 0 }
    }
}

impl<T> Ranked<T> {
    /// Those of one rank, in their order.
    pub fn of(&self, rank: Rank) -> &VecDeque<T> {
        if rank == Rank::Awaited { &self.awaited } else { &self.upkeep }
    }

    /// The same, to add to.
    pub fn of_mut(&mut self, rank: Rank) -> &mut VecDeque<T> {
        if rank == Rank::Awaited { &mut self.awaited } else { &mut self.upkeep }
    }

    /// Whether neither rank has any.
    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty() && self.upkeep.is_empty()
    }

    /// The item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let is_upkeep = self.awaited.is_empty() || self.passed + 1 >= UPKEEP_SHARE;
        self.passed = if is_upkeep || self.upkeep.is_empty() { 0 } else { self.passed + 1 };
        is_upkeep.then(|| self.upkeep.pop_front()).flatten().or_else(|| self.awaited.pop_front())
    }
}

impl Client {
    /// The rank of the work that is running.
    pub fn rank(&self) -> Rank {
        self.shared.executor.rank.get()
    }

    /// Does `work` as [upkeep](Rank::Upkeep), with all its requests, whichever of the host's clients makes them.
    /// A task that it spawns is awaited work again, since others may come to share that.
    pub fn as_upkeep<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        self.ranked(|| Rank::Upkeep, work)
    }

    /// The same for work that somebody may come to wait for. Its `rank` is asked before each of its steps.
    pub fn ranked<R: Fn() -> Rank, F: Future>(
        &self,
        rank: R,
        work: F,
    ) -> impl Future<Output = F::Output> + use<R, F> {
        // An `async` block would hold two copies of it.
        let (executor, mut work) = (self.shared.executor.clone(), Box::pin(work));
        async move {
            let deferral = executor.deferral();
            poll_fn(|context| {
                let outer = executor.rank.replace(rank());
                let poll = match executor.rank.get() {
                    Rank::Awaited => work.as_mut().poll(context),
                    Rank::Upkeep => {
                        work.as_mut().poll(&mut Context::from_waker(&deferral.of(context.waker())))
                    }
                };
                executor.rank.set(outer);
                poll
            })
            .await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upkeep_is_passed_but_keeps_its_share() {
        let mut queue = Ranked::default();
        queue.of_mut(Rank::Upkeep).extend([100, 101, 102]);
        queue.of_mut(Rank::Awaited).extend(0..9);
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(order, [0, 1, 2, 3, 4, 5, 6, 100, 7, 8, 101, 102]);
    }
}
