//! The history, which is also the stream of events.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Amount, Input, NetworkId, OneTimeKey, PublicKeys, TxId, WalletAddress};

/// Money that came in or went out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Counts from 1 without gaps. A wallet restored from its seed numbers its entries anew.
    pub sequence: u64,
    /// When it happened, by the clock of the copy that recorded it. A payment that came while that copy was away
    /// has its payer's date, if that lies in this time. Nothing is dated in a day that was closed before the log had it.
    pub unix_ms: u64,
    /// What happened.
    pub kind: Kind,
    /// How much.
    pub amount: Amount,
    /// The output that was paid. Payer and recipient see the same key, and no other payment has it.
    pub key: OneTimeKey,
    /// The payer's words.
    pub memo: String,
}

/// The kinds of [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An incoming payment is final: its payer can no longer destroy it.
    Received {
        /// Which of the wallet's addresses was paid. The main one is 0.
        address_index: u32,
    },
    /// The spends that pay one recipient are saved.
    Sent {
        /// The transaction that paid.
        transaction: TxId,
        /// `None` for a bare key, or if an earlier release has lost whom it paid.
        to: Option<WalletAddress>,
        /// The idempotency key.
        id: Option<String>,
    },
    /// Other software signed twice with this wallet's keys, and burnt this coin.
    Lost,
}

/// An entry as it is stored.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub unix_ms: u64,
    pub output: Input,
    pub memo: String,
    pub cause: Cause,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    Received {
        address_number: u32,
    },
    Sent {
        transaction: TxId,
        /// The recipient, and the secret that proves it.
        to: Option<(PublicKeys, Hash)>,
        id: Option<String>,
    },
    Lost,
}

impl Cause {
    /// With the output's key, this names a posting: a wallet that pays itself has two for one key.
    pub fn direction(&self) -> Direction {
        match self {
            Cause::Received { .. } => Direction::In,
            Cause::Sent { .. } => Direction::Out,
            Cause::Lost => Direction::Lost,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Direction {
    In = 0,
    Out = 1,
    Lost = 2,
}

impl Posting {
    pub fn entry(self, sequence: u64, network: NetworkId) -> Entry {
        let kind = match self.cause {
            Cause::Received { address_number } => Kind::Received { address_index: address_number },
            Cause::Sent { transaction, to, id } => {
                Kind::Sent { transaction, to: to.map(|(keys, _)| keys.address(network)), id }
            }
            Cause::Lost => Kind::Lost,
        };
        let Input { key, amount, .. } = self.output;
        Entry { sequence, unix_ms: self.unix_ms, kind, amount, key, memo: self.memo }
    }
}
