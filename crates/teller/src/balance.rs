//! The balance.

use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::Handle;

use crate::failure::Failure;
use crate::limits::NETWORK_PATIENCE;

/// It is renewed up to 4 times while answers keep coming, which stays below [`PATIENCE`](crate::limits::PATIENCE).
const CHECK_PATIENCE: Duration = Duration::from_secs(6);

/// How a balance is asked for.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BalanceQuery {
    /// Every coin is asked after now, however many there are.
    #[serde(default)]
    check_coins: bool,
}

/// What the wallet has, and whether the network confirmed that in time.
pub async fn balance(wallet: &Handle, query: BalanceQuery) -> Result<Value, Failure> {
    let balance = wallet.run(async move |wallet, _| match query.check_coins {
        true => wallet.checked_balance(CHECK_PATIENCE).await,
        false => wallet.recent_balance(NETWORK_PATIENCE).await,
    });
    let balance = balance.await?;
    let mut answer = json!({
        "spendable": balance.spendable,
        "pending": balance.pending,
        "frozen": balance.frozen,
        "complete": balance.complete,
        "has_stalled_records": balance.has_stalled_records,
    });
    if let Some(unix_ms) = balance.coins_checked_unix_ms {
        answer["coins_checked_unix_ms"] = unix_ms.into();
    }
    Ok(answer)
}
