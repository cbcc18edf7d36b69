//! Whether the balance is known well enough to refuse a payment.

use std::cell::Cell;

use crate::{Wallet, WalletError};

#[derive(Default)]
pub(crate) struct Sends {
    /// A sync has ended in this run, and no coin has since been found spent by an unknown transaction.
    pub knows_balance: Cell<bool>,
    /// How often such a coin has been found.
    pub doubts: Cell<u64>,
    is_searching: Cell<bool>,
}

impl Sends {
    pub fn doubt_balance(&self) {
        self.knows_balance.set(false);
        self.doubts.update(|count| count + 1);
    }
}

impl Wallet {
    /// The money may be in an inbox, or in change that this copy has not seen. One sync serves all
    /// the payments that wait for it.
    pub(crate) async fn learn_balance(&self) -> Result<(), WalletError> {
        let sends = &self.0.sends;
        if sends.is_searching.replace(true) {
            return self.until(|| Ok(!sends.is_searching.get())).await;
        }
        let synced = self.sync_now().await;
        if !sends.knows_balance.get() {
            // What it did find may be enough, so the payment is tried again before the next sync.
            self.client().backoff().wait().await;
        }

        sends.is_searching.set(false);
        self.0.progress.notify_all();
        match synced {
            Ok(_) | Err(WalletError::Unavailable) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
