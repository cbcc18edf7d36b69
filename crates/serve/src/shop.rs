//! What every handler can reach, and the one test of whether the books have every payment.

use std::sync::Arc;
use std::time::Duration;

use thistle_embed::Handle;
use thistle_embed::local::JournalFolder;
pub(crate) use thistle_embed::local::unix_ms;
use thistle_money::{NetworkId, WalletAddress};
pub(crate) use thistle_teller::limits::{NETWORK_PATIENCE, page_limit};
use thistle_wallet::Wallet;
use tokio::sync::watch;

use crate::allowance::Allowance;
use crate::clerk::Clerk;
use crate::copying::Copied;
use crate::failure::Failure;
use crate::invoices::Unanswered;
use crate::log_order::LogOrder;
use crate::monitoring::Monitor;
use crate::names::Doubles;

/// How many times [`NETWORK_PATIENCE`] a question waits at most for the books to catch up with the wallet.
const COPYING_PATIENCES: u32 = 4;

#[derive(Clone)]
pub(crate) struct Shop {
    pub network: NetworkId,
    pub address: WalletAddress,
    pub is_watch_only: bool,
    pub allowances: Arc<[Allowance]>,
    pub monitor: Arc<Monitor>,
    pub wallet: Handle,
    pub journal: JournalFolder,
    pub clerk: Clerk,
    pub log_order: LogOrder,
    pub copied: watch::Receiver<Copied>,
    /// Follows the terms that this run offers, since another copy may offer the very same.
    pub nonce: [u8; 16],
    pub unanswered: Unanswered,
    pub doubles: Doubles,
    /// Why the webhook's last attempt failed, if it did. `None` if there is no webhook.
    pub webhook_error: Option<watch::Receiver<Option<String>>>,
}

/// The wallet's numbers of entries and of trades, once it has every payment that was final at the call: those with
/// this memo, or all.
pub(crate) async fn level(wallet: &Wallet, memo: Option<&str>) -> Option<(u64, u64)> {
    let has_all = match memo {
        Some(memo) => wallet.has_receipts_with(memo, NETWORK_PATIENCE).await,
        None => wallet.has_all_receipts(NETWORK_PATIENCE).await,
    };
    has_all.then(|| (wallet.entries_made(), wallet.trades_made()))
}

impl Shop {
    /// Whether the books have every incoming payment that was final at the call, at any copy.
    pub async fn has_all_payments(&self) -> Result<bool, Failure> {
        self.has_payments(None).await
    }

    /// The same for the payments to one invoice, or for all.
    pub async fn has_payments(&self, reference: Option<&str>) -> Result<bool, Failure> {
        let memo = reference.map(crate::invoice::memo_of);
        let level = self.wallet.run(async move |wallet, _| level(&wallet, memo.as_deref()).await);
        Ok(self.has_reached(level.await?).await)
    }

    /// Waits until the books have come to a [`level`], if there is one.
    pub async fn has_reached(&self, level: Option<(u64, u64)>) -> bool {
        let Some(level) = level else { return false };
        let place = || self.copied.borrow().last_entry;
        // Books that are getting on are only behind.
        for _ in 0..COPYING_PATIENCES {
            let before = place();
            if self.has_copied(level, NETWORK_PATIENCE).await {
                return true;
            } else if place() == before {
                break;
            }
        }
        false
    }

    /// Whether the log has all that only the books had when this run began.
    pub async fn has_shared(&self) -> bool {
        let mut copied = self.copied.clone();
        let shared = copied.wait_for(|it| it.is_shared);
        matches!(tokio::time::timeout(NETWORK_PATIENCE, shared).await, Ok(Ok(_)))
    }

    /// Waits until the books have the wallet's terms as it is now.
    pub async fn has_terms(&self, patience: Duration) -> Result<bool, Failure> {
        let last_trade = self.wallet.ask(Wallet::trades_made).await?;
        Ok(self.has_copied((0, last_trade), patience).await)
    }

    pub async fn has_copied(
        &self,
        (last_entry, last_trade): (u64, u64),
        patience: Duration,
    ) -> bool {
        let mut copied = self.copied.clone();
        let level =
            copied.wait_for(|it| it.last_entry >= last_entry && it.last_trade >= last_trade);
        matches!(tokio::time::timeout(patience, level).await, Ok(Ok(_)))
    }
}
