//! The transactions that a following audit has yet to judge, so that it never scans its cache for them.

use foldhash::{HashMap, HashSet};
use thistle_money::{OneTimeKey, TxId};

/// Beside cells that stay out of reach, about so many of their descendants are judged again for each round.
const RETRIES_PER_ROUND: usize = 50_000;

/// Each is known by its first input.
#[derive(Default)]
pub(crate) struct Unjudged {
    /// Those that are new.
    pub leads: Vec<OneTimeKey>,
    /// Those that lack the spend of another input.
    pub unfinished: HashMap<TxId, OneTimeKey>,
    /// Those with an ancestor that its group has yet to tell of. Members are heard in turn, so the next round
    /// brings it, and reading it now would take a round trip for each link of a chain.
    pub deferred: HashSet<OneTimeKey>,
    /// Those that an earlier round has deferred.
    pub overdue: Vec<OneTimeKey>,
    /// Whether a missing ancestor defers a transaction, and is not read.
    pub is_deferring: bool,
    /// Those whose ancestors were out of reach.
    pub unverified: Vec<OneTimeKey>,
    rounds_since_retry: usize,
}

impl Unjudged {
    /// Takes a spend that has come into the cache.
    pub fn note(&mut self, key: OneTimeKey, tx: TxId, is_lead: bool) {
        self.leads.extend(if is_lead { Some(key) } else { self.unfinished.remove(&tx) });
    }

    /// In order of key, so that a run repeats.
    pub fn take_deferred(&mut self) -> Vec<OneTimeKey> {
        let mut leads = Vec::from_iter(self.deferred.drain());
        leads.sort_unstable();
        leads
    }

    /// Counts a round, and gives the unverified if they must be judged again or it is their turn.
    pub fn retries(&mut self, must: bool) -> Option<Vec<OneTimeKey>> {
        self.rounds_since_retry += 1;
        (must || self.unverified.len() <= self.rounds_since_retry * RETRIES_PER_ROUND).then(|| {
            self.rounds_since_retry = 0;
            std::mem::take(&mut self.unverified)
        })
    }
}
