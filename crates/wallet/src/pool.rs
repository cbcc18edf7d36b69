//! What this run is doing with its unspent coins. None of it is stored, and safety rests on one rule:
//! a ballot leaves the pool once, for one value.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_client::Ballot;
use thistle_crypto::Hash;
use thistle_money::{Amount, Input, OneTimeKey};
use thistle_protocol::Time;

use crate::intent::Plan;

/// A coin whose group has taken this long is passed over for others.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(1);

/// A slot in which we may go straight to Accept.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Opening {
    pub generation: u32,
    pub ballot: Ballot,
}

/// A coin that can go into a transaction at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub units: u64,
    pub key: OneTimeKey,
    /// False for change whose transaction is still being written.
    pub saved: bool,
}

/// An undecided intent that pays somebody.
struct Paying {
    inputs: Vec<OneTimeKey>,
    ids: BTreeSet<String>,
    change: u64,
    /// A decided transaction has one of the ids.
    has_lost_an_id: bool,
}

#[derive(Default)]
pub(crate) struct Pool {
    ready: BTreeMap<OneTimeKey, (u64, Opening)>,
    /// Coins whose slots are being opened, and since when.
    busy: BTreeMap<OneTimeKey, Time>,
    /// Coins in our undecided intents.
    proposed: BTreeMap<OneTimeKey, u64>,
    /// Change of decided transactions that are not yet saved, since when, and whether of a merge.
    unsaved: BTreeMap<OneTimeKey, (u64, Time, bool)>,
    /// Those of the proposed coins that are being merged. Whether that succeeds or dies, the money is ours.
    merging: BTreeSet<OneTimeKey>,
    /// Coins that are being prepared before their settles are committed.
    early: BTreeMap<OneTimeKey, Option<Opening>>,
    /// Our undecided intents, and the change that they will bring.
    pub proposals: usize,
    pub expected_coins: usize,
    pub expected_units: u64,
    /// Those of them that are no merges, by entropy.
    paying: BTreeMap<Hash, Paying>,
    /// How often [`Pool::drop_openings`] has done so.
    pub openings_dropped: u64,
    /// Merges that have started, and are neither decided nor stuck.
    pub merges: usize,
    /// When money last came in.
    pub last_payment_at: Option<Time>,
}

fn is_stuck(since: Time, now: Time) -> bool {
    Duration::from_micros(now.0.saturating_sub(since.0)) >= STUCK_AFTER
}

/// Whether one coin of change keeps all that the inputs hold.
fn is_merge(inputs: &[Input], change: Amount) -> bool {
    Amount::checked_sum(inputs.iter().map(|input| input.amount)) == Some(change)
}

fn merged_units(plan: &Plan) -> Option<u64> {
    plan.change.first().filter(|change| is_merge(&plan.inputs, **change)).map(|change| change.0)
}

impl Pool {
    /// What is unspent but not spendable, and what will be spendable again.
    ///
    /// `has_untold` says that the books hold a transaction whose ids are unknown.
    pub fn units_in_flight(&self, has_untold: bool) -> (u64, u64) {
        let is_paying =
            |key: &OneTimeKey| self.proposed.contains_key(key) && !self.merging.contains(key);
        let idle_change =
            self.unsaved.iter().filter(|(key, (.., is_merged))| !is_merged && !is_paying(key));
        let change: u64 = idle_change.map(|(_, (units, ..))| units).sum();
        let paying: u64 = self
            .proposed
            .iter()
            .filter(|(key, _)| !self.merging.contains(key))
            .map(|(_, units)| units)
            .sum();
        let returning: u64 =
            self.paying.values().map(|intent| self.returning(intent, has_untold)).sum();
        (change + paying, change + returning)
    }

    /// Once the books hold a transaction with one of its coins or ids, an intent adds nothing to them: it is
    /// dead, or it is that transaction. What comes back is then the rest of its coins, and not its change.
    /// An untold transaction may have any id, and the intent's coins are ours until it is decided.
    fn returning(&self, intent: &Paying, has_untold: bool) -> u64 {
        let held = intent.inputs.iter().filter_map(|key| self.proposed.get(key));
        let may_have_lost_an_id = intent.has_lost_an_id || (has_untold && !intent.ids.is_empty());
        let is_overtaken = may_have_lost_an_id || held.clone().count() < intent.inputs.len();
        if is_overtaken { held.sum() } else { intent.change }
    }

    /// A decided transaction has paid these ids.
    pub fn note_paid(&mut self, ids: &[&String]) {
        for intent in self.paying.values_mut() {
            intent.has_lost_an_id |= ids.iter().any(|id| intent.ids.contains(*id));
        }
    }

    /// Whether [`Pool::units_in_flight`] counts the coin as not spendable.
    pub fn is_in_flight(&self, key: &OneTimeKey) -> bool {
        (self.proposed.contains_key(key) && !self.merging.contains(key))
            || self.unsaved.get(key).is_some_and(|(.., is_merged)| !is_merged)
    }

    /// The coins that count as spendable, but wait for a merge: its inputs, and then its change.
    pub fn in_merges(&self) -> impl Iterator<Item = (&OneTimeKey, u64)> {
        let inputs = self.proposed.iter().filter(|(key, _)| self.merging.contains(key));
        let change = self.unsaved.iter().filter(|(key, _)| !self.proposed.contains_key(key));
        let all = inputs.map(|(key, units)| (key, *units));
        all.chain(change.map(|(key, it)| (key, it.0))).filter(|(key, _)| !self.is_in_flight(key))
    }

    /// The ready coins, largest first.
    pub fn candidates(&self, now: Time) -> Vec<Candidate> {
        let mut candidates: Vec<_> = (self.ready.iter())
            .filter(|(key, _)| self.is_usable(key, now))
            .map(|(&key, &(units, _))| Candidate { units, key, saved: self.is_saved(&key) })
            .collect();
        candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.units));
        candidates
    }

    /// Whether the coin is ready, or could soon be.
    pub fn is_usable(&self, key: &OneTimeKey, now: Time) -> bool {
        !self.proposed.contains_key(key)
            && !self.busy.get(key).is_some_and(|since| is_stuck(*since, now))
            && !self.unsaved.get(key).is_some_and(|(_, since, _)| is_stuck(*since, now))
    }

    pub fn is_saved(&self, key: &OneTimeKey) -> bool {
        !self.unsaved.contains_key(key)
    }

    pub fn is_ready(&self, key: &OneTimeKey) -> bool {
        self.ready.contains_key(key)
    }

    /// Whether some task is using the coin's slot.
    pub fn is_taken(&self, key: &OneTimeKey) -> bool {
        self.busy.contains_key(key) || self.proposed.contains_key(key)
    }

    pub fn is_busy(&self, key: &OneTimeKey) -> bool {
        self.busy.contains_key(key)
    }

    pub fn has_busy_coins(&self) -> bool {
        !self.busy.is_empty()
    }

    pub fn ready_units(&self) -> u64 {
        self.ready.values().fold(0, |total, (units, _)| total.saturating_add(*units))
    }

    pub fn make_ready(&mut self, input: &Input, opening: Opening) {
        if !self.is_taken(&input.key) {
            self.ready.insert(input.key, (input.amount.0, opening));
        }
    }

    /// Another copy has been at one coin, and so may have been at all. Finding that out coin by coin
    /// would take a dead intent for each. Intents made before the last drop say nothing new.
    pub fn drop_openings(&mut self, drops_before_intent: u64) {
        if drops_before_intent == self.openings_dropped {
            self.ready.clear();
            self.openings_dropped += 1;
        }
    }

    pub fn take_opening(&mut self, key: &OneTimeKey) -> Option<Opening> {
        self.ready.remove(key).map(|(_, opening)| opening)
    }

    pub fn expect_early(&mut self, key: OneTimeKey) {
        self.early.insert(key, None);
    }

    pub fn keep_early(&mut self, key: &OneTimeKey, opening: Opening) {
        if let Some(place) = self.early.get_mut(key) {
            *place = Some(opening);
        }
    }

    pub fn has_early(&self, key: &OneTimeKey) -> bool {
        matches!(self.early.get(key), Some(Some(_)))
    }

    pub fn take_early(&mut self, key: &OneTimeKey) -> Option<Opening> {
        self.early.remove(key).flatten()
    }

    /// Returns false if another task has the coin.
    pub fn reserve(&mut self, key: OneTimeKey, now: Time) -> bool {
        !self.is_taken(&key) && self.busy.insert(key, now).is_none()
    }

    pub fn release(&mut self, key: &OneTimeKey) {
        self.busy.remove(key);
    }

    pub fn propose(&mut self, unspent: impl Iterator<Item = Input>, plan: &Plan) {
        let (change, merged) = (&plan.change, merged_units(plan));
        for input in unspent {
            self.proposed.insert(input.key, input.amount.0);
            self.merging.extend(merged.map(|_| input.key));
        }
        let units = change.iter().map(|amount| amount.0).sum();
        if merged.is_none() {
            let inputs = plan.inputs.iter().map(|input| input.key).collect();
            let ids = plan.orders.iter().filter_map(|order| order.id.clone()).collect();
            let intent = Paying { inputs, ids, change: units, has_lost_an_id: false };
            self.paying.insert(plan.entropy, intent);
        }
        self.proposals += 1;
        self.expected_coins += change.len();
        self.expected_units += units;
    }

    /// Undoes [`Pool::propose`], once the intent is decided or dead.
    pub fn conclude(&mut self, plan: &Plan) {
        let change = &plan.change;
        for input in &plan.inputs {
            self.proposed.remove(&input.key);
            self.merging.remove(&input.key);
        }
        self.paying.remove(&plan.entropy);
        self.proposals -= 1;
        self.expected_coins -= change.len();
        self.expected_units -= change.iter().map(|amount| amount.0).sum::<u64>();
    }

    pub fn add_unsaved(&mut self, change: &Input, inputs: &[Input], now: Time) {
        self.unsaved.insert(change.key, (change.amount.0, now, is_merge(inputs, change.amount)));
    }

    pub fn mark_saved(&mut self, key: &OneTimeKey) {
        self.unsaved.remove(key);
    }

    /// The coin has left the balance.
    pub fn forget(&mut self, key: &OneTimeKey) {
        self.ready.remove(key);
        self.proposed.remove(key);
        self.unsaved.remove(key);
    }
}
