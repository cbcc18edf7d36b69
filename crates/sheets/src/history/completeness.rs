//! Whether a list is complete, and what its reader is told if not.

use std::time::Duration;

use thistle_wallet::{Incomplete, Wallet, WalletError};

use super::Query;

/// Brings the wallet as near to a complete answer as it can come. For a query with a last day, that
/// [closes the day](Wallet::close_period).
pub async fn complete(
    wallet: &Wallet,
    query: &Query,
    patience: Duration,
) -> Result<Option<Incomplete>, WalletError> {
    let balance = match (query.from, query.to) {
        (_, Some(to)) => return wallet.close_period(to.last_ms(), patience).await,
        // A closing balance has no room for the date of a pass.
        (Some(_), None) => wallet.checked_balance(wallet.on_this_link(patience)).await,
        (None, None) => wallet.recent_balance(patience).await,
    };
    let lack = if balance.has_stalled_records { Incomplete::Stalled } else { Incomplete::Behind };
    Ok((!balance.complete).then_some(lack))
}

/// The reason's name for programs.
pub(super) fn code_of(reason: Incomplete) -> &'static str {
    match reason {
        Incomplete::Behind => "behind",
        Incomplete::Stalled => "stalled",
        Incomplete::NotEnded => "not_ended",
        Incomplete::ClockIsAhead => "clock_is_ahead",
        Incomplete::Unclosed => "unclosed",
        Incomplete::NeedsUpgrade => "needs_upgrade",
        Incomplete::Unfinished => "unfinished",
    }
}

/// The reason and its remedy, for people. It is ASCII, so that a header can have it.
pub fn explain(reason: Incomplete) -> &'static str {
    match reason {
        Incomplete::Behind => {
            "The wallet is not up to date, so payments may be missing and the balances wrong. Run `sync`, \
             or at a server ask again."
        }
        Incomplete::Stalled => {
            "A stalled cell holds some of the wallet's records, so payments may be missing until it reopens."
        }
        Incomplete::NotEnded => {
            "The last day has not ended, so more payments may come. Ask again after its midnight in UTC."
        }
        Incomplete::ClockIsAhead => {
            "The last day has not ended by the nodes' clocks, so more payments may come. Check this \
             machine's clock, and ask again after that midnight in UTC."
        }
        Incomplete::Unclosed => {
            "The last day is not closed, so payments may yet be dated in it, and this copy cannot close \
             it. Ask for this statement once at a desk or a copy with the seed."
        }
        Incomplete::NeedsUpgrade => {
            "The last day is not closed, so payments may yet be dated in it. Install this release at every \
             copy of the wallet, run `thistle wallet upgrade` once, and ask again."
        }
        Incomplete::Unfinished => {
            "A payment of these days is unfinished, and will be dated in them. Run `sync` at a desk or a \
             copy with the seed, and ask again."
        }
    }
}
