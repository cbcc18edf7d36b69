//! The balance.

use serde_json::{Value, json};
use thistle_embed::Handle;

use crate::failure::Failure;
use crate::limits::NETWORK_PATIENCE;

/// What the wallet has, and whether the network confirmed that in time.
pub async fn balance(wallet: &Handle) -> Result<Value, Failure> {
    let balance =
        wallet.run(async |wallet, _| wallet.checked_balance(NETWORK_PATIENCE).await).await?;
    Ok(json!({
        "spendable": balance.spendable,
        "pending": balance.pending,
        "frozen": balance.frozen,
        "complete": balance.complete,
        "has_stalled_records": balance.has_stalled_records,
    }))
}
