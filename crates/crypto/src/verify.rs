//! Signature checks under ZIP-215, whose verdicts are the same alone and in a batch.
//!
//! Nodes that disagreed about one signature would disagree about a spend.

use ed25519_zebra::{VerificationKeyBytes, batch};
use rand_chacha::{ChaCha8Rng, rand_core::SeedableRng};

use crate::{Hash, PublicKey, Signature, hash};

/// That this key made this signature of this digest.
pub type Claim = (PublicKey, Hash, Signature);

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

fn all_verify(items: &[Claim]) -> bool {
    let mut verifier = batch::Verifier::new();
    for (key, digest, signature) in items {
        verifier.queue(item(key, digest, signature));
    }
    // The weights depend on every byte of the batch, so a forger cannot aim at them.
    verifier.verify(ChaCha8Rng::from_seed(hash("thistle/batch", items).0)).is_ok()
}

fn item(key: &PublicKey, digest: &Hash, signature: &Signature) -> batch::Item {
    (
        VerificationKeyBytes::from(key.0),
        ed25519_zebra::Signature::from_bytes(&signature.0),
        &digest.0,
    )
        .into()
}
