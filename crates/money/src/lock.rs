//! What stands between a spend and the outputs of its transaction.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;

use crate::{Address, OneTimeKey, Parents, TxId};

/// The single-use key that one input's spend pays. It has no secret, and one valid spend: its *settle*, which
/// pays on to the transaction's outputs. So anyone may write a settle, and nobody can burn it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Lock {
    /// The input. Its spend is the settle's parent.
    pub key: OneTimeKey,
    /// The transaction that it signed.
    pub tx: TxId,
}

impl Lock {
    /// The locks of a transaction. It is final once all their settles are saved.
    pub fn all((tx, keys): &Parents) -> impl Iterator<Item = Self> + Clone {
        keys.iter().map(|key| Self { key: *key, tx: *tx })
    }

    /// Where the settle is kept. It has its parent's position, so the two always have one group.
    ///
    /// The rest is as long as it can be. A payer can grind the two parts apart, and two locks with one
    /// address would keep each other from being saved.
    pub fn address(&self) -> Address {
        let mut address = self.key.address();
        address.0.0[8..].copy_from_slice(&hash("thistle/lock", self).0[..24]);
        address
    }
}
