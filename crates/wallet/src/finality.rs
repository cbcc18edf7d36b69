//! The one test of "final": a majority of one group speaks for the spend of the paid key.
//!
//! Less will not do. Of `f+1` marks `f` may be lies, and once the payer has burnt a parent the other
//! members may never mark it. A majority is what the coin's next spend needs, so a payment is final
//! exactly when its money can move on. A write's acknowledgements are such a majority.

use futures_util::future::join_all;
use thistle_client::{Client, Error, Standing};
use thistle_money::{Assembled, OneTimeKey, TxId};
use thistle_protocol::ShortId;

/// Whether the payer of an output can still destroy it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// The recipient has moved the money on, in this transaction.
    Final(TxId),
    /// A majority lacks the mark, which rules a final payment out.
    NotYet,
    /// The recipient has burnt the paid key by signing twice, perhaps after the payment was final.
    Forfeited,
    /// There is no majority either way. The payment may be final.
    Unknown,
}

/// Asks whether the payment to `key` is final. It takes one round trip unless the members disagree,
/// and needs no wallet.
pub async fn finality(client: &Client, key: OneTimeKey) -> Finality {
    match client.standing(key).await {
        Ok(Standing::Saved(transaction)) => Finality::Final(transaction),
        Ok(Standing::Unsaved) => Finality::NotYet,
        Ok(Standing::Burnt) => Finality::Forfeited,
        Err(_) => Finality::Unknown,
    }
}

/// Whether any output of a transaction has moved on. Once an input is burnt, nothing else shows
/// that the transaction was saved first.
pub(crate) async fn has_moved_on(client: &Client, assembled: &Assembled) -> Result<bool, Error> {
    let outputs = assembled.transaction().outputs().iter();
    let parents = join_all(outputs.map(|output| client.parent_of(output.key))).await;
    if parents.contains(&Ok(Some(ShortId::of(assembled.id())))) {
        return Ok(true);
    }
    parents.into_iter().try_for_each(|parent| parent.map(drop)).map(|()| false)
}
