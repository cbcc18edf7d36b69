//! What each record does to the books.
//!
//! Whether a record counts may depend only on the logged tables, which are the same at every copy that has folded as far.
//! The rest of the books may be ahead of the log. `logged` has the rules for coins and ids, `payout` those for rows,
//! `moved` those for desks, and `closed` those for dates.
//!
//! No code outside this module can name a logged table, or call what writes one. Beside [`Books::fold`], the ways in
//! are an upgrade of the store, the previews, what `rescue` enters, and a join's ticket that explains a lost plan.

mod closed;
#[cfg(test)]
mod closed_tests;
mod fence;
#[cfg(test)]
mod formats;
mod logged;
mod moved;
#[cfg(test)]
mod moved_tests;
pub mod old;
pub mod payout;
mod rescue;
pub mod tables;

use std::rc::Rc;

use thistle_money::TxId;

pub use closed::DAY_MS;
pub(crate) use logged::CURSOR;
pub use logged::IdState;
pub use moved::Tree;
pub use rescue::Stage;

use crate::WalletError;
use crate::books::{Author, Books};
use crate::event::Event;
use crate::log::{Income, Intent, Record};
use crate::plan::{Built, Plan};

impl Books {
    /// Takes in the log's next [record](Self::record_in). `own` is its transaction, if it is an intent that this run has proposed.
    /// `now_unix_ms` dates only the notes of earlier releases that have no date.
    pub fn fold(
        &mut self,
        record: Record,
        own: Option<Rc<Built>>,
        now_unix_ms: u64,
    ) -> Result<(), WalletError> {
        match record {
            Record::Intent(intent) => self.fold_intent(&intent, own)?,
            Record::Ended { transaction, is_burnt } => {
                if is_burnt {
                    self.log_burn(&transaction);
                }
                self.log_end(&transaction)?;
                self.end_span(&transaction)?;
                self.fold_end(&transaction, is_burnt)?;
                self.fold_end_of_child(&transaction)?;
                self.close_transfer(&transaction, is_burnt)?;
            }
            Record::Stopped { id, life, stop, nonce } => {
                self.log_stop(&id.0, life, stop)?;
                self.log_reason(&id.0, nonce)?;
            }
            Record::Received(income) => self.fold_income(&income)?,
            Record::Parked { address_number, note, since_unix_ms } => {
                self.adopt_claim(address_number, *note, since_unix_ms)?;
            }
            Record::Dropped(id) => {
                let parked = self.drop_claim(&id)?;
                self.events.push(Event::Dropped(id, parked));
            }
            Record::Address { number, nonce } => {
                self.log_address(number, nonce)?;
                self.events.push(Event::Addresses);
            }
            Record::Attached { name, value } => {
                if self.log_attachment(&name.0, &value.0)? {
                    self.hear_of_attachment(&name.0, &value.0, now_unix_ms)?;
                }
            }
            Record::Lost { coin, .. } if self.is_coin_used(&coin.key)? => {}
            Record::Lost { coin, unix_ms } => {
                self.log_use(&coin.key);
                self.record_lost(coin, self.lift(unix_ms))?;
            }
            Record::Payout(record) => self.fold_payout(record)?,
            Record::Old(record) => self.fold_old(record, now_unix_ms)?,
            Record::Fence => self.fold_fence()?,
            Record::Moved(_) => self.fold_move(),
            Record::Approved { .. } => return Err(WalletError::NewerFormat),
            Record::Signed(signed) => self.fold_signed(signed)?,
            Record::Closed { days } => self.fold_closed(days),
        }
        Ok(())
    }

    fn fold_intent(&mut self, intent: &Intent, own: Option<Rc<Built>>) -> Result<(), WalletError> {
        let plan = self.plan_of(intent)?;
        self.events.extend(intent.sum(&plan).map(Event::Sum));
        if !self.admits(&plan, &intent.lives(&plan))? {
            return Ok(self.note_unadmitted(&plan, intent.transaction)?);
        }
        if !plan.orders.is_empty() && !intent.follows_income(&plan) {
            self.events.push(Event::Unordered);
        }
        let (built, author) = match own {
            Some(built) => (built, Author::ThisRun),
            None => (self.rebuild(plan, intent.transaction)?, Author::Another),
        };
        for (id, remark) in built.plan.ids().zip(intent.remarks(&built.plan)) {
            self.set_remark(id, remark)?;
        }
        self.commit(built, author)
    }

    /// Takes in a transaction that counts.
    fn commit(&mut self, built: Rc<Built>, author: Author) -> Result<(), WalletError> {
        self.log_intent(&built);
        self.log_date(&built)?;
        self.note_proposal(&built.id())?;
        if author == Author::ThisRun && built.plan.ids().next().is_some() {
            self.note_own_intent(&built.id());
        }
        built.plan.orders.iter().try_for_each(|order| self.fold_order(order, built.id()))?;
        Ok(self.open_transfer(built, author)?)
    }

    pub fn plan_of(&self, intent: &Intent) -> Result<Plan, WalletError> {
        intent.plan(self)?.ok_or(WalletError::NewerFormat)
    }

    /// A copy that builds another transaction from the plan must not sign.
    pub fn rebuild(&self, plan: Plan, transaction: TxId) -> Result<Rc<Built>, WalletError> {
        let built = self.build(plan)?;
        (built.id() == transaction).then_some(built).ok_or(WalletError::NewerFormat)
    }

    fn fold_income(&mut self, income: &Income) -> Result<(), WalletError> {
        let entries = self.totals.last_sequence;
        let arrival = self.credit_income(income)?;
        if self.totals.restoring && self.totals.last_sequence > entries {
            self.hear_of_listing(arrival.unix_ms)?;
        }
        self.forget_kept_note(&arrival.output.key)?;
        if income.may_be_old() && self.hidden_sales() > 0 {
            self.log_collected(&arrival.posting())?;
        }
        Ok(self.log_income(&arrival.output.key, arrival.unix_ms)?)
    }
}
