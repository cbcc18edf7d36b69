//! Keeps what leavers have said of their groups, for [rulings](super::rulings) that come after they have gone.
//!
//! A farewell names no groups. So a leaver is held until it has named them for each open case.

use std::collections::{BTreeMap, BTreeSet};

use thistle_crypto::PublicKey;
use thistle_overlay::Stage;
use thistle_protocol::Time;

use super::doubts::LONGEST_WAIT;
use super::inquest::{Inquest, Parting};
use crate::Result;
use crate::records::SpendName;
use crate::shared::Shared;

/// The spends about which a leaver has yet to be heard.
struct Debt {
    /// The stage that said that it had left. One that was evicted may return and leave again.
    left: Stage,
    since: Time,
    spends: BTreeSet<SpendName>,
}

#[derive(Default)]
pub(super) struct Partings {
    kept: BTreeMap<SpendName, BTreeMap<PublicKey, Parting>>,
    debts: BTreeMap<PublicKey, Debt>,
}

impl Partings {
    pub fn of(&self, spend: &SpendName) -> BTreeMap<PublicKey, Parting> {
        self.kept.get(spend).cloned().unwrap_or_default()
    }

    /// Notes which leavers an inquest in the present view has heard, and which it has not.
    pub fn note(&mut self, shared: &Shared, inquest: &Inquest) {
        let spend = inquest.question.spend;
        for leaver in inquest.leavers(shared) {
            let kept = self.kept.entry(spend).or_default();
            if kept.get(&leaver.key).is_some_and(|it| it.left == leaver.stage) {
                continue;
            }
            if let Some(parting) = inquest.parting(&leaver) {
                kept.insert(leaver.key, parting);
                self.settle(&leaver.key, &spend);
            } else {
                let new =
                    || Debt { left: leaver.stage, since: shared.now, spends: BTreeSet::new() };
                let debt = self.debts.entry(leaver.key).or_insert_with(new);
                if debt.left != leaver.stage {
                    *debt = new();
                }
                debt.spends.insert(spend);
            }
        }
    }

    fn settle(&mut self, leaver: &PublicKey, spend: &SpendName) {
        let Some(debt) = self.debts.get_mut(leaver) else { return };
        debt.spends.remove(spend);
        if debt.spends.is_empty() {
            self.debts.remove(leaver);
        }
    }

    pub fn forget(&mut self, spend: &SpendName) {
        if self.kept.remove(spend).is_some() {
            self.debts.retain(|_, debt| !debt.spends.remove(spend) || !debt.spends.is_empty());
        }
    }

    /// Forgets the spends whose cases are gone.
    pub fn prune(&mut self, shared: &Shared) -> Result {
        for spend in Vec::from_iter(self.kept.keys().copied()) {
            if shared.records.case(spend)?.is_none() {
                self.forget(&spend);
            }
        }
        Ok(())
    }

    /// The leavers that are held. One that is never heard is let go in the end.
    pub fn awaited(&self, now: Time) -> impl Iterator<Item = &PublicKey> {
        self.debts.iter().filter(move |(_, it)| now - it.since < LONGEST_WAIT).map(|(key, _)| key)
    }
}
