//! Whether a key has been spent: a majority of one group speaks for its spend.
//!
//! Before release 0.5.0 that was also the test of a final payment to the key, and it still is for the
//! payments of those releases that were collected then. Any other is final by its settles.

use futures_util::future::{join_all, try_join_all};
use thistle_client::{Client, Error, Standing};
use thistle_money::{Assembled, OneTimeKey, TxId};
use thistle_protocol::ShortId;

use super::Result;

/// Whether an output has moved on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// The recipient has moved the money on, in this transaction.
    Final(TxId),
    /// A majority lacks the mark, which rules that out.
    NotYet,
    /// The recipient has burnt the paid key by signing twice, perhaps after the payment was final.
    Forfeited,
    /// There is no majority either way. It may have moved on.
    Unknown,
}

/// Asks whether the output to `key` has moved on. It takes one round trip unless the members disagree,
/// and needs no wallet.
pub async fn finality(client: &Client, key: OneTimeKey) -> Finality {
    match client.standing(key).await {
        Ok(Standing::Saved(transaction)) => Finality::Final(transaction),
        Ok(Standing::Unsaved) => Finality::NotYet,
        Ok(Standing::Burnt) => Finality::Forfeited,
        Err(_) => Finality::Unknown,
    }
}

/// Whether a transaction of an earlier release is settled, or any of its outputs has moved on. Once an input
/// is burnt, nothing else shows that it was saved first.
pub(crate) async fn has_moved_on(client: &Client, assembled: &Assembled) -> Result<bool, Error> {
    if !try_join_all(assembled.locks().map(|lock| client.is_settled(lock))).await?.contains(&false)
    {
        return Ok(true);
    }
    let outputs = assembled.transaction().outputs().iter();
    let parents = join_all(outputs.map(|output| client.parent_of(output.key))).await;
    if parents.contains(&Ok(Some(ShortId::of(assembled.id())))) {
        return Ok(true);
    }
    parents.into_iter().try_for_each(|parent| parent.map(drop)).map(|()| false)
}
