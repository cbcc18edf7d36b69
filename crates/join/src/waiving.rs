//! Gives up the first draw key, whose signature an earlier release may have left with liars.

use thistle_client::{Client, Error};
use thistle_money::{Spend, TxId};
use thistle_protocol::{Refusal, ShortId};

use crate::{JoinError, error::unless_final};

/// Returns whether the key of `waiver`, which may have signed `draws`, is now void.
pub(crate) async fn waive(
    client: &Client,
    waiver: &Spend,
    draws: &[TxId],
) -> Result<bool, JoinError> {
    let are_denied = async || {
        for tx in draws {
            if client.marked(waiver.key, ShortId::of(*tx)).await != Ok(None) {
                return false;
            }
        }
        true
    };
    // A draw that cannot be denied has to be finished, which the waiver would prevent.
    if !are_denied().await {
        return Ok(false);
    }
    match client.write(waiver).await {
        // No member marks a waiver, so one that holds it refuses it.
        Err(Error::Refused(Refusal::UnfitDraw) | Error::Burnt(_)) => Ok(are_denied().await),
        Err(Error::Refused(Refusal::ParentUnsaved)) => Ok(false),
        result => unless_final(result).map(|_| false),
    }
}
