//! Keeps what leavers have said of their groups, for [rulings](super::rulings) that come after they have gone.
//!
//! A farewell names no groups. So a leaver is held until it has named them for each open case.

use std::collections::{BTreeMap, BTreeSet};

use thistle_crypto::PublicKey;
use thistle_overlay::Stage;
use thistle_protocol::Time;

use super::doubts::LONGEST_WAIT;
use super::open_case::{LeaverAccount, OpenCase};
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
pub(super) struct LeaverAccounts {
    debts: BTreeMap<PublicKey, Debt>,
}

impl LeaverAccounts {
    /// Notes which leavers an open case in the present view has heard, and which it has not.
    pub fn note(&mut self, shared: &mut Shared, open_case: &OpenCase) -> Result {
        let (spend, leavers) = (open_case.question.spend, open_case.leavers(shared));
        for leaver in leavers {
            let kept = shared.records.leaver_account::<LeaverAccount>(&spend, &leaver.key)?;
            if kept.is_some_and(|it| it.left == leaver.stage) {
                continue;
            }
            if let Some(leaver_account) = open_case.leaver_account(&leaver) {
                shared.records.save_leaver_account(&spend, &leaver.key, &leaver_account);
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
        Ok(())
    }

    fn settle(&mut self, leaver: &PublicKey, spend: &SpendName) {
        let Some(debt) = self.debts.get_mut(leaver) else { return };
        debt.spends.remove(spend);
        if debt.spends.is_empty() {
            self.debts.remove(leaver);
        }
    }

    /// No ruling on `spend` needs a leaver any more.
    pub fn forget(&mut self, shared: &mut Shared, spend: &SpendName) -> Result {
        self.debts.retain(|_, debt| !debt.spends.remove(spend) || !debt.spends.is_empty());
        shared.records.forget_leaver_accounts(spend)
    }

    /// The leavers that are held. One that is never heard is let go in the end.
    pub fn awaited(&self, now: Time) -> impl Iterator<Item = &PublicKey> {
        self.debts.iter().filter(move |(_, it)| now - it.since < LONGEST_WAIT).map(|(key, _)| key)
    }
}
