//! Secret keys, and keys derived from other keys.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::IsIdentity};
use ed25519_dalek::{VerifyingKey, hazmat::ExpandedSecretKey};
use sha2::{Digest, Sha512};

use crate::{Hash, PublicKey, Signature, hash};

static AGREEMENTS: AtomicU64 = AtomicU64::new(0);

/// How many Diffie-Hellman secrets this process has computed.
pub fn agreements() -> u64 {
    AGREEMENTS.load(Ordering::Relaxed)
}

/// An Ed25519 secret scalar. It is wiped from memory when dropped.
pub struct SecretKey {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl SecretKey {
    /// The key that RFC 8032 derives from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::with_public(ExpandedSecretKey::from(seed))
    }

    fn with_public(secret: ExpandedSecretKey) -> Self {
        Self { public: VerifyingKey::from(&secret), secret }
    }

    /// The public half. It is stored, so this costs nothing.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.public.to_bytes())
    }

    /// Signs the 32 bytes of `digest`. The same key and digest always give the same signature.
    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(
            ed25519_dalek::hazmat::raw_sign::<Sha512>(&self.secret, &digest.0, &self.public)
                .to_bytes(),
        )
    }

    /// The secret half of `self.public().tweaked(tweak)`.
    ///
    /// Whoever learns both the tweak and the tweaked secret learns this secret too.
    pub fn tweaked(&self, tweak: &Hash) -> SecretKey {
        Self::with_public(ExpandedSecretKey {
            scalar: self.secret.scalar + tweak_scalar(tweak),
            // Two related keys that shared a nonce would give away both scalars.
            hash_prefix: hash("thistle/nonce", &(&self.secret.hash_prefix, tweak)).0,
        })
    }

    /// The Diffie-Hellman secret shared with the owner of `other`.
    ///
    /// `None` if `other` is not a curve point, or is one that would make the result public.
    pub fn shared(&self, other: &PublicKey) -> Option<Hash> {
        agree(&self.secret, other)
    }

    /// `from_seed(seed).shared(other)`, without the cost of the public half.
    pub fn shared_by_seed(seed: &[u8; 32], other: &PublicKey) -> Option<Hash> {
        agree(&ExpandedSecretKey::from(seed), other)
    }

    /// A secret for another purpose, which does not give away this key.
    pub fn derive(&self, tag: &str, context: &impl borsh::BorshSerialize) -> Hash {
        hash(tag, &(self.secret.scalar.as_bytes(), context))
    }
}

impl Clone for SecretKey {
    fn clone(&self) -> Self {
        let secret =
            ExpandedSecretKey { scalar: self.secret.scalar, hash_prefix: self.secret.hash_prefix };
        Self { secret, public: self.public }
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(of {})", self.public())
    }
}

impl PublicKey {
    /// This key plus `tweak` times the base point. `None` if this key is not a curve point.
    ///
    /// Without the tweak, the result cannot be linked to this key.
    pub fn tweaked(&self, tweak: &Hash) -> Option<PublicKey> {
        Some(PublicKey((self.point()? + EdwardsPoint::mul_base(&tweak_scalar(tweak))).compress().0))
    }

    /// Whether this is a curve point with which a secret can be shared.
    pub fn is_well_formed(&self) -> bool {
        self.point().is_some_and(|point| !point.is_small_order())
    }

    pub(crate) fn point(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0).decompress()
    }
}

fn agree(secret: &ExpandedSecretKey, other: &PublicKey) -> Option<Hash> {
    AGREEMENTS.fetch_add(1, Ordering::Relaxed);
    let point = (other.point()? * secret.scalar).mul_by_cofactor();
    (!point.is_identity()).then(|| hash("thistle/shared", point.compress().as_bytes()))
}

/// Widened first, so that the scalar is uniform.
fn tweak_scalar(tweak: &Hash) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(tweak.0).into())
}
