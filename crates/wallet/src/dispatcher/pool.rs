//! What this run is doing with its unspent coins. None of it is stored, and safety rests on none of it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use thistle_books::{Built, Life};
use thistle_log::Appending;
use thistle_money::{OneTimeKey, TxId};
use thistle_protocol::Time;

/// A coin whose groups have taken this long to answer is passed over for others.
pub(crate) const SILENT_AFTER: Duration = Duration::from_secs(1);
/// How long an answer stands. It outlasts the wait for a turn at the log.
const ANSWER_STANDS: Duration = Duration::from_secs(10);

/// An intent of this run that the fold has not seen.
pub(crate) struct Proposal {
    pub built: Rc<Built>,
    pub lives: Vec<Life>,
    pub appending: Appending,
    /// Makes the notes of payouts give way.
    pub _single: Option<Rc<()>>,
}

#[derive(Clone, Copy)]
enum Probe {
    Asked(Time),
    Answered(Time),
}

/// An online wallet with coins asks for the turn at the log once, ahead of its first payment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Bid {
    #[default]
    NotYet,
    /// It will ask as it reads the log, which the same messages then serve.
    WithReading,
    Asked,
    Won,
}

#[derive(Default)]
pub(crate) struct Pool {
    proposals: BTreeMap<TxId, Proposal>,
    /// Their coins.
    held: BTreeMap<OneTimeKey, TxId>,
    probes: BTreeMap<OneTimeKey, Probe>,
    /// Merges that have started, and are neither saved nor stuck.
    pub merges: usize,
    /// Their coins, until the log has them. A payment may still take one, but no other merge.
    pub earmarked: BTreeSet<OneTimeKey>,
    /// How many have been given up on, or have not counted.
    pub failed_merges: usize,
    /// When money last came in.
    pub last_payment_at: Option<Time>,
    pub bid: Bid,
    pub is_checking_old_coins: bool,
}

impl Pool {
    pub fn proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.proposals.values()
    }

    pub fn merge_proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.proposals().filter(|it| it.built.plan.orders.is_empty())
    }

    pub fn is_proposed(&self, transaction: &TxId) -> bool {
        self.proposals.contains_key(transaction)
    }

    pub fn propose(&mut self, proposal: Proposal) {
        let id = proposal.built.id();
        self.held.extend(proposal.built.plan.inputs.iter().map(|input| (input.key, id)));
        self.proposals.insert(id, proposal);
    }

    /// Undoes [`Pool::propose`], once the intent counts or never can.
    pub fn conclude(&mut self, transaction: &TxId) -> Option<Proposal> {
        let proposal = self.proposals.remove(transaction)?;
        for input in &proposal.built.plan.inputs {
            self.held.remove(&input.key);
        }
        Some(proposal)
    }

    pub fn is_held(&self, key: &OneTimeKey) -> bool {
        self.held.contains_key(key)
    }

    pub fn is_usable(&self, key: &OneTimeKey, now: Time) -> bool {
        let is_silent =
            matches!(self.probes.get(key), Some(Probe::Asked(at)) if now >= *at + SILENT_AFTER);
        !is_silent && !self.is_held(key)
    }

    pub fn has_answered(&self, key: &OneTimeKey, now: Time) -> bool {
        matches!(self.probes.get(key), Some(Probe::Answered(at)) if now < *at + ANSWER_STANDS)
    }

    pub fn is_asked(&self, key: &OneTimeKey) -> bool {
        matches!(self.probes.get(key), Some(Probe::Asked(_)))
    }

    /// False if a probe is under way, or needless.
    pub fn begin_probe(&mut self, key: OneTimeKey, now: Time) -> bool {
        let is_due = !self.is_asked(&key) && !self.has_answered(&key, now);
        if is_due {
            self.probes.insert(key, Probe::Asked(now));
        }
        is_due
    }

    pub fn end_probe(&mut self, key: &OneTimeKey, now: Time) {
        self.probes.entry(*key).and_modify(|probe| *probe = Probe::Answered(now));
    }

    /// The coin has left the balance, or is frozen.
    pub fn forget(&mut self, key: &OneTimeKey) {
        self.probes.remove(key);
    }
}
