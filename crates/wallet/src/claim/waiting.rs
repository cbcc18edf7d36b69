//! Settles that wait at the nodes for the payer's spends, which is how a payment overlaps its settle.
//!
//! A client has few places for them in each group, and a note that is never paid keeps its place for
//! the whole of [`HOLD`]. A few hundred such notes would keep honest ones out for minutes. So one
//! refusal sends all that have waited as long to read instead, and after many of those a wallet reads
//! first for a while, which costs an honest payment about two round trips.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use thistle_client::Client;
use thistle_client::sync::Notify;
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

#[derive(Default)]
pub(super) struct Waiting {
    refused: Notify,
    unpaid: Cell<u32>,
    forget_at: Cell<Option<Time>>,
}

impl Waiting {
    /// The finding of `write`, which waits at the nodes, or of `read` if junk has the places.
    pub async fn attempt(
        &self,
        client: &Client,
        write: impl Future<Output = Result<Finding, WalletError>>,
        read: impl AsyncFn() -> Result<Finding, WalletError>,
    ) -> Result<Finding, WalletError> {
        if self.forget_at.get().is_some_and(|time| time <= client.now()) {
            self.unpaid.set(0);
        }
        if self.unpaid.get() >= FLOOD_NOTES {
            for _ in 1..READS_IN_FLOOD {
                match read().await? {
                    Finding::Unpaid | Finding::Begun => client.sleep(READ_GAP).await,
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
            self.unpaid.update(|count| count.saturating_add(1));
            self.forget_at.set(Some(client.now() + FLOOD_MEMORY));
            if written.is_some() {
                self.refused.notify_all();
            }
        }
        Ok(finding)
    }
}
