//! What a wallet has.

use thistle_money::Amount;

use crate::books::UNTOLD;
use crate::{Wallet, WalletError};

/// What a wallet has. Incoming money that its payer could still destroy is never spendable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// Final money that no payment is using. Merging coins does not change it.
    pub spendable: Amount,
    /// Change on its way back. In a watch-only wallet, also payments that have yet to be settled.
    /// In any, payments that cannot be settled outside a stalled cell.
    pub pending: Amount,
    /// Coins whose key or a parent is in a stalled cell. They are spendable again if it reopens.
    pub frozen: Amount,
    /// A stalled cell holds an inbox, a page of the archive, a coin's key or a key that a note pays, and may
    /// hide payments from before it stalled. No sync makes the balance `complete` until it reopens.
    pub has_stalled_records: bool,
    /// Whether this copy is up to date. If not, the amounts may be too high or too low.
    pub complete: bool,
}

impl Wallet {
    /// The balance as of this copy's last look at the network. [`Wallet::checked_balance`] looks again.
    pub fn balance(&self) -> Balance {
        let complete = self.is_up_to_date();
        let has_untold = self.read(|books| books.count(UNTOLD, 1)) != Ok(0);
        let (books, pool) = (self.0.books.borrow(), self.0.pool.borrow());
        let (totals, (unavailable, returning)) = (&books.totals, pool.units_in_flight(has_untold));
        let idle = books.frost.coins.iter().filter(|(key, _)| !pool.is_in_flight(key));
        let frozen = idle.fold(0, |total: u64, (_, units)| total.saturating_add(*units));
        Balance {
            spendable: Amount(
                totals.unspent_units.saturating_sub(unavailable).saturating_sub(frozen),
            ),
            pending: Amount(returning.saturating_add(totals.unsettled_units)),
            frozen: Amount(frozen),
            has_stalled_records: self.hides_records(),
            complete,
        }
    }

    /// What is spendable, with the change that is on its way back. Pending income may never come.
    pub fn funds(&self) -> Amount {
        let Balance { spendable, pending, .. } = self.balance();
        let income = self.0.books.borrow().totals.unsettled_units;
        Amount(spendable.0.saturating_add(pending.0.saturating_sub(income)))
    }

    /// Returns what is spendable and in no merge, once that is `needed` or no more change comes back. A
    /// stalled cell may hold it for good.
    pub async fn await_change(&self, needed: Amount) -> Result<Amount, WalletError> {
        let lacking = || needed.min(self.funds()).0.saturating_sub(self.at_hand().0);
        self.wait_while_progressing(|| Ok(lacking())).await.map(|()| self.at_hand())
    }

    fn at_hand(&self) -> Amount {
        let spendable = self.balance().spendable;
        let (books, pool) = (self.0.books.borrow(), self.0.pool.borrow());
        let merging = pool.in_merges().filter(|(key, _)| !books.is_frozen(key));
        Amount(merging.fold(spendable.0, |left, (_, units)| left.saturating_sub(units)))
    }
}
