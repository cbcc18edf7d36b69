//! The calls that move no money.

use std::time::Duration;

use thistle_money::WalletAddress;
use thistle_wallet::{Balance, Entry, OpenOrder, SyncReport};

use crate::{Error, Handle, Reply};

/// How long a balance waits to be confirmed, before it says that it is not.
const BALANCE_PATIENCE: Duration = Duration::from_secs(2);

impl Handle {
    /// The balance. It is [`complete`](Balance::complete) if the network confirms it within 2 seconds.
    pub fn balance(&self) -> Reply<Balance> {
        let patience = self.patience.min(BALANCE_PATIENCE);
        self.call(async move |wallet, _| {
            let balance = wallet.checked_balance(patience).await;
            wallet.durable().await?;
            Ok(balance)
        })
    }

    /// Catches up with the network now. An open wallet does so by itself; this waits for it.
    ///
    /// It gives up on a silent network, and otherwise takes as long as the history needs.
    pub fn sync(&self) -> Reply<SyncReport> {
        self.call(async |wallet, _| Ok(wallet.sync().await?))
    }

    /// A new address, which nobody can link to the wallet's others. A wallet has at most 1,000.
    pub fn fresh_address(&self) -> Reply<WalletAddress> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            Ok(client
                .timeout(patience, wallet.fresh_address())
                .await
                .ok_or(Error::Unavailable)??)
        })
    }

    /// Up to `limit` payments, in and out, whose [numbers](Entry::sequence) come after `after`.
    pub fn history(&self, after: u64, limit: usize) -> Reply<Vec<Entry>> {
        self.call(async move |wallet, _| Ok(wallet.history(after, limit)?))
    }

    /// The payments that this copy has under way, and what each waits for.
    pub fn orders(&self) -> Reply<Vec<OpenOrder>> {
        self.call(async |wallet, _| Ok(wallet.orders()?))
    }
}
