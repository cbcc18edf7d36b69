//! The one test of "final": a majority of one group marks the spend of the paid key.
//!
//! Less will not do. A reading is valid on `f+1` marks, of which `f` may be lies, and once the payer
//! has burnt a parent the other members may never mark it. A majority is what the coin's next spend
//! needs, so a payment is final exactly when its money can move on.

use thistle_client::{Client, Error};
use thistle_money::{OneTimeKey, Spend, TxId};

/// Whether the payer of an output can still destroy it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// The recipient has moved the money on, in this transaction.
    Final(TxId),
    /// Too many members lack the mark.
    NotYet,
    /// Too few members answered.
    Unknown,
}

/// Asks whether the payment to `key` is final. It takes one round trip, and needs no wallet.
pub async fn finality(client: &Client, key: OneTimeKey) -> Finality {
    match client.saved(key).await {
        Ok(Some(transaction)) => Finality::Final(transaction),
        Ok(None) => Finality::NotYet,
        Err(_) => Finality::Unknown,
    }
}

/// Writes a settle, and returns once it is final: the replies to a write carry the same marks.
pub(crate) async fn make_final(
    client: &Client,
    settle: &Spend,
    wait_for_parents: bool,
) -> Result<(), Error> {
    client
        .write_with(
            settle,
            thistle_client::Payer::Other { inbox: settle.address() /* FIXME */ },
            wait_for_parents,
        )
        .await
        .map(drop)
}
