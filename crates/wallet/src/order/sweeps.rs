//! Whether an id's amount stood for the whole balance, so that asking for all again is its repeat.
//!
//! An intent holds only the amount, and release 0.5.0 could read no other form. So an attachment says the rest.

use thistle_money::Amount;

use crate::books::IdState;
use crate::history::{Cause, Posting};
use crate::{OrderState, Wallet, WalletError};

fn name_of_sweep(id: &str, amount: Amount) -> String {
    format!("all:{}:{id}", amount.0)
}

impl Wallet {
    /// Notes, before an id is ordered, whether its amount was given or `is_all` that the wallet has.
    pub fn note_amount(&self, id: &str, amount: Amount, is_all: bool) -> Result<(), WalletError> {
        if is_all {
            self.attach(name_of_sweep(id, amount), Vec::new())?;
        }
        self.change(|books| books.set_given_amount(id, (!is_all).then_some(amount.0)))
    }

    /// Whether this copy has [noted](Wallet::note_amount) that the id was given this amount.
    pub fn has_given_amount(&self, id: &str, amount: Amount) -> Result<bool, WalletError> {
        self.read(|books| books.has_given_amount(id, amount.0))
    }

    /// What the log has the id pay, if that [was the whole balance](Wallet::was_whole_balance).
    pub fn swept_by(&self, id: &str) -> Result<Option<Amount>, WalletError> {
        Ok(match self.read(|books| books.id_state(id))? {
            IdState::Taken { total, .. } if self.was_whole_balance(id, total)? => Some(total),
            _ => None,
        })
    }

    /// Whether some copy has noted that this amount of the id was all. Releases up to 0.5.0 logged no such
    /// thing, so it also counts if the history shows no more money at the time.
    pub fn was_whole_balance(&self, id: &str, amount: Amount) -> Result<bool, WalletError> {
        if self.read(|books| books.attachment(&name_of_sweep(id, amount)))?.is_some() {
            return Ok(true);
        }
        let mut date = match self.order(id)? {
            OrderState::UnderWay(order) => order.unix_ms,
            _ => u64::MAX,
        };
        self.write(|books| {
            let (state, last) = (books.id_state(id)?, books.totals.last_sequence);
            let is_own = |it: &Posting| match (&it.cause, state) {
                (Cause::Sent { id: Some(paid), .. }, _) => paid == id,
                (Cause::Sent { transaction: paid, .. }, IdState::Taken { transaction, .. }) => {
                    *paid == transaction
                }
                _ => false,
            };
            books.visit_postings(last, |_, it| {
                date = if is_own(&it) { it.unix_ms } else { date };
                Ok(())
            })?;
            let mut held = 0_i128;
            books.visit_postings(last, |_, it| {
                if it.unix_ms <= date && !is_own(&it) {
                    let units = i128::from(it.output.amount.0);
                    held += if let Cause::Received { .. } = it.cause { units } else { -units };
                }
                Ok(())
            })?;
            Ok(held <= amount.0.into())
        })
    }
}
