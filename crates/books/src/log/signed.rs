//! How the log holds transactions that were signed elsewhere.
//!
//! These encodings stay in the overlay for ever: change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Signature, sealed};
use thistle_money::{DeskSecret, TxId};
use thistle_store::short::List;

use super::record::Intent;

/// The transactions of one trip to the signer. Each comes after those whose change it spends.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Signed(pub List<(Intent, Signatures)>);

impl Signed {
    pub fn intents(&self) -> impl Iterator<Item = &Intent> {
        self.0.0.iter().map(|(intent, _)| intent)
    }
}

/// One for each input of a transaction. They are sealed, or a view key could send those of a record that did not count.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Signatures(List<u8>);

const TAG: &str = "thistle/logged-signatures";

impl Signatures {
    pub fn seal(signatures: &[Signature], transaction: TxId, secret: DeskSecret) -> Self {
        let plain = borsh::to_vec(signatures).expect("memory takes any encoding");
        Self(List(sealed::seal(&secret.derive(TAG, &transaction), &plain)))
    }

    pub fn open(&self, transaction: TxId, secret: DeskSecret) -> Option<Vec<Signature>> {
        borsh::from_slice(&sealed::open(&secret.derive(TAG, &transaction), &self.0.0)?).ok()
    }
}
