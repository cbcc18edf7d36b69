//! ZIP-215's equation for a whole batch.
//!
//! Nearly half of a batch is the square roots that turn keys and commitments into points. Most signatures
//! are by the same few members, so their points are remembered, which no library's batch allows.

use std::cell::RefCell;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{Hash, PublicKey, Signature, hash};

/// That this key made this signature of this digest.
pub type Claim = (PublicKey, Hash, Signature);

/// 100 KB for each thread that verifies. A key has one place, and takes it from any other.
const REMEMBERED_KEYS: usize = 512;

thread_local! {
    static POINTS: RefCell<Vec<Option<(PublicKey, EdwardsPoint)>>> = RefCell::new(vec![None; REMEMBERED_KEYS]);
}

fn point_of(key: PublicKey) -> Option<EdwardsPoint> {
    POINTS.with_borrow_mut(|points| {
        let place =
            &mut points[usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % REMEMBERED_KEYS];
        if place.as_ref().is_none_or(|(known, _)| *known != key) {
            *place = Some((key, key.point()?));
        }
        place.map(|(_, point)| point)
    })
}

pub(crate) fn all_verify(claims: &[Claim]) -> bool {
    weighted_errors(claims).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// The sum of `z (R + k A - s B)` over the claims, each with a weight `z` of 128 bits. `None` if one is malformed.
fn weighted_errors(claims: &[Claim]) -> Option<EdwardsPoint> {
    // The weights depend on every byte of the batch, so a forger cannot aim at them.
    let seed = hash("thistle/batch", claims);
    let mut by_key = Vec::from_iter(claims.iter().zip(0_u64..));
    by_key.sort_unstable_by_key(|((key, ..), _)| key);
    let most = 1 + 2 * claims.len();
    let (mut scalars, mut points) = (Vec::with_capacity(most), Vec::with_capacity(most));
    let mut of_base = Scalar::ZERO;
    for same_key in by_key.chunk_by(|(one, _), (next, _)| one.0 == next.0) {
        let mut of_key = Scalar::ZERO;
        for ((key, digest, signature), number) in same_key {
            let (commitment, response) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
            let challenge =
                Sha512::new().chain_update(commitment).chain_update(key.0).chain_update(digest.0);
            let weight = Scalar::from(u128::from_le_bytes(
                *hash("thistle/weight", &(seed, number)).0.first_chunk()?,
            ));
            of_base -= weight * Scalar::from_canonical_bytes(response).into_option()?;
            of_key += weight * Scalar::from_bytes_mod_order_wide(&challenge.finalize().into());
            scalars.push(weight);
            points.push(CompressedEdwardsY(commitment).decompress()?);
        }
        scalars.push(of_key);
        points.push(point_of(same_key[0].0.0)?);
    }
    scalars.push(of_base);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::SecretKey;

    fn signed(signer: u32, number: u32) -> Claim {
        let (secret, digest) =
            (SecretKey::from_seed(&hash("key", &signer).0), hash("digest", &number));
        (secret.public(), digest, secret.sign(&digest))
    }

    #[test]
    fn good_batches_pass_with_repeated_keys_and_with_more_than_are_remembered() {
        let claims = Vec::from_iter((0..1500).map(|number| signed(number / 2 % 700, number)));
        assert!([2, 9, 1500].iter().all(|size| claims.chunks(*size).all(all_verify)));
    }

    #[test]
    fn a_changed_or_odd_claim_gets_the_verdict_of_the_librarys_single_check() {
        let good @ (key, digest, signature) = signed(1, 1);
        let mut claims = Vec::from_iter((0..1024).map(|bit| {
            let mut claim = good;
            let mut bytes = claim.0.0.iter_mut().chain(&mut claim.1.0).chain(&mut claim.2.0);
            *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            claim
        }));
        // The response plus the group's order.
        let (mut unreduced, mut carry) = (signature, 1);
        for (byte, added) in unreduced.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(added) + u16::from(carry)).to_le_bytes();
        }
        claims.push((key, digest, unreduced));
        // Points of small order, and the encodings from the field's prime on, each with both signs.
        let wrapped =
            (0xed..=0xff).map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
        let odd = EIGHT_TORSION.iter().map(|point| point.compress().0).chain(wrapped);
        for (mut point, sign) in odd.flat_map(|point| [(point, 0), (point, 0x80)]) {
            point[31] ^= sign;
            let signature =
                Signature(std::array::from_fn(|at| point.get(at).copied().unwrap_or(0)));
            claims.extend([PublicKey(point), key].map(|key| (key, digest, signature)));
        }
        for claim in claims {
            assert_eq!(
                all_verify(&[good, claim, signed(2, 2)]),
                claim.0.verify(&claim.1, &claim.2),
                "{claim:?}"
            );
        }
    }
}
