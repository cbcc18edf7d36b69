//! What a payment is waiting for.

use std::fmt;

/// What an order is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// The nodes that hold the wallet's log.
    Network,
    /// Coins that the wallet has, but cannot use yet.
    Coins,
    /// Money that the wallet has not found.
    Funds,
    /// Its transaction, which has been proposed.
    Saving,
    /// The nodes' record of its refusal. Until then another copy may pay it.
    Refusal,
    /// A stalled cell that holds one of its coins, both inboxes of a recipient, or an old record of its id.
    Stalled,
    /// The inboxes of its recipients, who are paid and do not know.
    Telling,
}

impl Waiting {
    /// One word, for programs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Network => "network",
            Self::Coins => "coins",
            Self::Funds => "funds",
            Self::Saving => "saving",
            Self::Refusal => "refusal",
            Self::Stalled => "stalled",
            Self::Telling => "telling",
        }
    }
}

impl fmt::Display for Waiting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Network => "waiting for the network",
            Self::Coins => "waiting for coins that are in use, or whose nodes have not answered",
            Self::Funds => "looking for enough money",
            Self::Saving => "waiting for the network to save it",
            Self::Refusal => "waiting for the network to record that it is refused",
            Self::Stalled => "waiting for a stalled cell",
            Self::Telling => "paid, and waiting for its recipient's inbox to take the note",
        })
    }
}
