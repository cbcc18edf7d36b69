//! What a wallet has.

use thistle_money::Amount;

use crate::Wallet;

/// What a wallet has. Incoming money that its payer could still destroy is never spendable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// Final money that no payment is using. Merging coins does not change it.
    pub spendable: Amount,
    /// Change on its way back. In a watch-only wallet, also payments that have yet to be settled.
    pub pending: Amount,
    /// Whether this copy is up to date. If not, the amounts may be too high or too low.
    pub complete: bool,
}

impl Wallet {
    /// The balance as of this copy's last look at the network. [`Wallet::checked_balance`] looks again.
    pub fn balance(&self) -> Balance {
        let complete = self.is_up_to_date();
        let totals = &self.0.books.borrow().totals;
        let (unavailable, returning) = self.0.pool.borrow().units_in_flight();
        Balance {
            spendable: Amount(totals.unspent_units.saturating_sub(unavailable)),
            pending: Amount(returning.saturating_add(totals.unsettled_units)),
            complete,
        }
    }
}
