//! Why a join stopped. An unreachable network is no error: the join waits for it.

use thistle_client::Error;
use thistle_store::StoreError;
use thistle_ticket::AdmissionError;
use thistle_wallet::SendError;

/// A failure that waiting is unlikely to cure.
#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    /// The wallet refused to pay the price, or cannot tell whether it is paid.
    #[error("{}", payment_failure(.0))]
    Payment(#[from] SendError),
    /// Another wallet may have paid, and only it can tell.
    #[error(
        "this join was begun with another wallet, which may have paid. Nothing was paid now: join \
         again with that wallet, or one restored from its seed words"
    )]
    OtherWallet,
    /// Release 0.1.0 may have begun the join with another wallet, and left no sign of that.
    #[error(
        "an earlier release began this join, and this wallet has not paid for it. Another one may \
         have, so nothing was paid now: join again with the wallet that began it"
    )]
    UnknownWallet,
    /// An address that follows from the node key is in a cell that is listed as stalled.
    #[error(
        "this node key needs a cell of the network that is stalled, so the join has stopped, and \
         pays nothing more. Run it again if that cell reopens. A join in an empty directory takes \
         a key that avoids the cell, and pays for a ticket of its own"
    )]
    Stalled,
    /// A seat of the keyring may be idle, and the network does not show whether it is.
    #[error(
        "nothing was paid, since a seat of the keyring may be idle, as said above. Run this again \
         once `thistle node seats` can tell, or add --new-seat to buy a ticket anyway"
    )]
    SeatUnknown,
    /// The node key is a founder's.
    #[error(
        "this node key has a seat already, so nothing was paid. Put the network's file in the \
         node's directory as network.toml, and start the node"
    )]
    Seated,
    /// The seat has been [renounced](crate::renounce).
    #[error(
        "this seat is being retired, which cannot be taken back. Run `thistle node retire` again"
    )]
    Retiring,
    /// A later node has the seat.
    #[error(
        "this seat has since been given to another node. If that one is gone, first run `thistle \
         node keep --wallet DIR` for this one"
    )]
    PassedOn,
    /// Progress could not be read or recorded.
    #[error("{0}. Repair that and join again: what was paid is not paid twice")]
    Store(#[from] StoreError),
    /// The node key has signed a transaction that no join made.
    #[error(
        "this node key has been used to spend, so it cannot buy a ticket. Start with a new key"
    )]
    KeyUsed,
    /// The order in the overlay does not decode.
    #[error("a newer release began this node's join. Upgrade, and join again")]
    NewerFormat,
    /// The coin given to [`redeem`](crate::redeem) cannot buy a ticket, or its draw did not verify.
    #[error("the coin buys no seat: {0}")]
    Unfit(#[from] AdmissionError),
    /// The ticket's group will never save it.
    #[error("the network will not take the ticket: {0}. Start again with a new key")]
    Rejected(Error),
}

fn payment_failure(error: &SendError) -> String {
    if error.is_refusal() {
        return format!("the ticket's price was not paid: {error}");
    }
    format!(
        "whether the ticket's price is paid is unknown. Keep the node's directory and join again \
         in it, which does not pay twice. The wallet says: {error}"
    )
}

/// `None` for a failure that may pass.
pub(crate) fn unless_final<T>(result: Result<T, Error>) -> Result<Option<T>, JoinError> {
    match result {
        Err(error) if error.is_final() => Err(JoinError::Rejected(error)),
        result => Ok(result.ok()),
    }
}

#[cfg(test)]
mod tests {
    use thistle_wallet::WalletError;

    use super::*;

    #[test]
    fn only_a_refused_price_is_called_unpaid() {
        let said = |error| JoinError::Payment(error).to_string();
        assert!(said(SendError::Stalled).contains("was not paid"));
        let stopped = WalletError::Store(StoreError::Damaged("a bad block".into()));
        for text in [SendError::Wallet(stopped), SendError::Busy, SendError::IdInUse].map(said) {
            assert!(!text.contains("was not paid"), "{text}");
            assert!(text.contains("Keep the node's directory"), "{text}");
        }
    }
}
