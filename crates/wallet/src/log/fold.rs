//! What each record does to the books.
//!
//! Whether a record counts may depend only on the tables of `books/logged.rs` and those of payouts and
//! of the importer, which are the same at every copy. The rest of the books may be ahead of the log.

use std::rc::Rc;

use thistle_log::Cursor;
use thistle_money::TxId;

use super::{Arrival, Income, Intent, Record};
use crate::claim::{Claim, Collector};
use crate::plan::{Built, Plan};
use crate::transfer::Author;
use crate::{Wallet, WalletError};

impl Wallet {
    pub(super) fn fold(&self, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), WalletError> {
        let mut may_void_proposals = false;
        for entry in entries {
            let record = Record::decode(entry)?;
            may_void_proposals |= match &record {
                Record::Intent(intent) => !self.0.pool.borrow().is_proposed(&intent.transaction),
                Record::Stopped { .. } | Record::Payout(_) | Record::Old(_) => true,
                Record::Fence | Record::Ended { is_burnt: true, .. } => true,
                _ => false,
            };
            self.fold_record(record)?;
        }
        self.change(|books| books.save_cursor(cursor))?;
        if may_void_proposals {
            self.drop_void_proposals()?;
        }
        if !entries.is_empty() {
            self.coins_changed();
        }
        Ok(())
    }

    fn fold_record(&self, record: Record) -> Result<(), WalletError> {
        match record {
            Record::Intent(intent) => self.fold_intent(&intent),
            Record::Ended { transaction, is_burnt } => {
                if is_burnt {
                    self.change(|books| books.log_burn(&transaction))?;
                }
                self.write(|books| books.log_end(&transaction))?;
                self.write(|books| books.fold_end(&transaction, is_burnt))?;
                self.close_transfer(&transaction, is_burnt).map(drop)
            }
            Record::Stopped { id, life, stop, nonce } => {
                self.write(|books| books.log_stop(&id.0, life, stop))?;
                self.write(|books| books.log_reason(&id.0, nonce))
            }
            Record::Received(income) => self.fold_income(&income),
            Record::Parked { address_number, note, since_unix_ms } => {
                Collector(self).adopt(Claim::new(address_number, *note), since_unix_ms)
            }
            Record::Dropped(claim) => Collector(self).abandon(&claim),
            Record::Address { number, nonce } => {
                self.write(|books| books.log_address(number, nonce))?;
                self.watch_inboxes()
            }
            Record::Attached { name, value } => {
                self.write(|books| books.log_attachment(&name.0, &value.0).map(drop))
            }
            Record::Lost { coin, unix_ms } => self.write(|books| {
                if books.is_coin_used(&coin.key)? {
                    return Ok(());
                }
                books.log_use(&coin.key);
                books.record_lost(coin, unix_ms)
            }),
            Record::Payout(record) => self.write(|books| books.fold_payout(record)),
            Record::Old(record) => {
                self.fold_old(record)?;
                self.write(|books| if books.is_fenced { books.adopt_late() } else { Ok(()) })
            }
            Record::Fence => self.write(|books| books.fold_fence()),
        }
    }

    fn fold_intent(&self, intent: &Intent) -> Result<(), WalletError> {
        let own = self.0.pool.borrow_mut().conclude(&intent.transaction);
        let plan = self.plan_of(intent)?;
        if !self.read(|books| books.admits(&plan, &intent.lives(&plan)))? {
            return Ok(());
        }
        if !plan.orders.is_empty() && !intent.follows_income(&plan) {
            self.0.moments.count_unordered();
        }
        let built = match &own {
            Some(own) => Rc::clone(&own.built),
            None => self.rebuild(plan, intent.transaction)?,
        };
        self.write(|books| {
            let mut remarks = built.plan.ids().zip(intent.remarks(&built.plan));
            remarks.try_for_each(|(id, remark)| books.set_remark(id, remark))?;
            books.log_intent(&built);
            if own.is_some() && built.plan.ids().next().is_some() {
                books.note_own_intent(&built.id());
            }
            built.plan.orders.iter().try_for_each(|order| books.fold_order(order, built.id()))
        })?;
        self.open_transfer(built, if own.is_some() { Author::ThisRun } else { Author::Another })
    }

    pub(crate) fn plan_of(&self, intent: &Intent) -> Result<Plan, WalletError> {
        self.read(|books| intent.plan(books))?.ok_or(WalletError::NewerFormat)
    }

    pub(crate) fn rebuild(&self, plan: Plan, transaction: TxId) -> Result<Rc<Built>, WalletError> {
        let built = self.build(plan)?;
        (built.id() == transaction).then_some(built).ok_or(WalletError::NewerFormat)
    }

    pub(crate) fn fold_income(&self, income: &Income) -> Result<(), WalletError> {
        let arrival = self.credit_income(income)?;
        let key = arrival.output.key;
        self.write(|books| books.forget_kept_note(&key))?;
        if income.may_be_old() && self.hidden_sales()? > 0 {
            self.write(|books| books.log_collected(&arrival.posting()))?;
        }
        self.write(|books| books.log_income(&key, arrival.unix_ms))
    }

    pub(crate) fn credit_income(&self, income: &Income) -> Result<Arrival, WalletError> {
        let arrival = income.arrival(&self.0.keys.view);
        if !self.read(|books| books.is_credited(&arrival.output.key))? {
            let coin = income.coin(&arrival, &self.0.keys)?;
            self.write(|books| {
                books.record_received(arrival.posting(), &coin, income.may_be_old())
            })?;
        }
        Ok(arrival)
    }
}
