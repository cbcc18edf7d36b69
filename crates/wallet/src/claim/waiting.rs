//! Settles that wait at the nodes for the payer's spends, which is how a payment overlaps its settle.
//!
//! A client has few places for them in each group, and a note that is never paid keeps its place for
//! the whole of [`HOLD`]. A few hundred such notes would keep honest ones out for minutes. So one
//! refusal sends all that have waited as long to read instead, and after many of those a wallet reads
//! first for a while, which costs an honest payment about two round trips.
//!
//! Nodes also ration a client whose settles they refuse. So only a few listed notes are settled unread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{Either, Shared, select};
use thistle_client::Client;
use thistle_client::sync::Notify;
use thistle_money::TxId;
use thistle_protocol::Time;
use thistle_protocol::limits::HOLD;

use super::state::Finding;
use crate::WalletError;

/// So many notes that waited in vain are a flood, for this long after the last.
const FLOOD_NOTES: u32 = 32;
const FLOOD_MEMORY: Duration = Duration::from_secs(60);
/// A payer needs three round trips after its note, and should not then queue with the parked junk.
const READS_IN_FLOOD: u32 = 4;
const READ_GAP: Duration = Duration::from_millis(20);
/// One note's reading may fail for a reason of its own, so another's is tried before all are put off.
const UNANSWERED_READINGS: u32 = 2;

#[derive(Default)]
pub(super) struct Waiting {
    refused: Notify,
    unpaid: Cell<u32>,
    forget_at: Cell<Option<Time>>,
    /// Listed notes whose settles are being written unread.
    unread: Cell<u32>,
    /// Transactions that are being read for one of their notes, and what that found.
    readings: RefCell<BTreeMap<TxId, Shared<oneshot::Receiver<Option<Finding>>>>>,
}

impl Waiting {
    fn count_unpaid(&self, client: &Client) -> u32 {
        if self.forget_at.get().is_some_and(|time| time <= client.now()) {
            self.unpaid.set(0);
        }
        self.unpaid.get()
    }

    fn note_unpaid(&self, client: &Client) {
        self.unpaid.update(|count| count.saturating_add(1));
        self.forget_at.set(Some(client.now() + FLOOD_MEMORY));
    }

    /// For a note whose payer has had time to pay: the finding of `write`, or of `read` if that could make a flood.
    pub async fn attempt_listed(
        &self,
        client: &Client,
        transaction: TxId,
        write: impl Future<Output = Result<Finding, WalletError>>,
        read: impl Future<Output = Result<Finding, WalletError>>,
    ) -> Result<Finding, WalletError> {
        if self.count_unpaid(client).saturating_add(self.unread.get()) < FLOOD_NOTES {
            self.unread.update(|count| count + 1);
            let finding = write.await;
            self.unread.update(|count| count - 1);
            if finding == Ok(Finding::Unpaid) {
                self.note_unpaid(client);
            }
            return finding;
        }
        // A payout's spend is large, and one reading speaks for all its notes.
        let mut unanswered = 0;
        while let Some(reading) = { self.readings.borrow().get(&transaction).cloned() } {
            match reading.await {
                Ok(Some(Finding::Credited)) => return write.await,
                Ok(Some(Finding::Unknown)) => unanswered += 1,
                _ => return read.await,
            }
            if unanswered == UNANSWERED_READINGS {
                return Ok(Finding::Unknown);
            }
        }
        let (sender, reading) = oneshot::channel();
        self.readings.borrow_mut().insert(transaction, reading.shared());
        let finding = read.await;
        self.readings.borrow_mut().remove(&transaction);
        let _ = sender.send(finding.as_ref().ok().copied());
        finding
    }

    /// The finding of `write`, which waits at the nodes, or of `read` if junk has the places.
    pub async fn attempt(
        &self,
        client: &Client,
        write: impl Future<Output = Result<Finding, WalletError>>,
        read: impl AsyncFn() -> Result<Finding, WalletError>,
    ) -> Result<Finding, WalletError> {
        if self.count_unpaid(client) >= FLOOD_NOTES {
            for _ in 1..READS_IN_FLOOD {
                match read().await? {
                    Finding::Unpaid => client.sleep(READ_GAP).await,
                    finding => return Ok(finding),
                }
            }
            return read().await;
        }
        let sent_away = async {
            client.sleep(HOLD).await;
            self.refused.notified().await;
        };
        let written = match select(pin!(write), pin!(sent_away)).await {
            Either::Left((finding, _)) => Some(finding?),
            Either::Right(_) => None,
        };
        let finding = match written {
            Some(finding) => finding,
            None => read().await?,
        };
        // Busy nodes are no excuse: they ration a wallet for this very junk.
        if finding == Finding::Unpaid {
            self.note_unpaid(client);
            if written.is_some() {
                self.refused.notify_all();
            }
        }
        Ok(finding)
    }
}
