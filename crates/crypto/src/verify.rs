//! Signature checks under ZIP-215, whose verdicts are the same alone and in a batch.
//!
//! Nodes that disagreed about one signature would disagree about a spend.

use ed25519_zebra::{VerificationKeyBytes, batch};

use crate::batch::{Claim, all_verify};
use crate::{Hash, PublicKey, Signature};

impl PublicKey {
    /// Whether `signature` is this key's signature of `digest`.
    #[must_use]
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        item(self, digest, signature).verify_single().is_ok()
    }
}

/// The verdict of [`PublicKey::verify`] for each item, at about half the cost when all are good.
///
/// A batch with a bad item is checked again one by one, so forgeries cost at most one wasted batch.
pub fn verify_batch(items: &[Claim]) -> Vec<bool> {
    if items.len() > 1 && all_verify(items) {
        return vec![true; items.len()];
    }
    items.iter().map(|(key, digest, signature)| key.verify(digest, signature)).collect()
}

fn item(key: &PublicKey, digest: &Hash, signature: &Signature) -> batch::Item {
    (
        VerificationKeyBytes::from(key.0),
        ed25519_zebra::Signature::from_bytes(&signature.0),
        &digest.0,
    )
        .into()
}
