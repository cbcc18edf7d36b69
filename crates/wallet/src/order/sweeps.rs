//! Whether an id's amount stood for the whole balance, so that asking for all again is its repeat.
//!
//! An intent holds only the amount, and release 0.5.0 could read no other form. So an attachment says the rest.

use thistle_money::Amount;

use crate::books::IdState;
use crate::{Wallet, WalletError};

fn name_of_note(id: &str, amount: Amount, is_all: bool) -> String {
    format!("{}:{}:{id}", if is_all { "all" } else { "given" }, amount.0)
}

impl Wallet {
    /// Notes, before an id is ordered, whether its amount was given or `is_all` that the wallet has.
    pub fn note_amount(&self, id: &str, amount: Amount, is_all: bool) -> Result<(), WalletError> {
        self.attach_later(name_of_note(id, amount, is_all), Vec::new())?;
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

    /// Whether this amount of the id counts as all. It does unless copies have noted only that it was given:
    /// releases up to 0.5.0 noted nothing, and the history cannot tell what a sweep saw.
    pub fn was_whole_balance(&self, id: &str, amount: Amount) -> Result<bool, WalletError> {
        let note = |is_all| self.read(|books| books.attachment(&name_of_note(id, amount, is_all)));
        Ok(note(true)?.is_some() || note(false)?.is_none())
    }
}
