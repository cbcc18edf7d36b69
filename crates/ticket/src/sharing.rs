//! Feldman's verifiable secret sharing over Ristretto. Holder `i` gets the polynomial at `i + 1`.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{
    RistrettoPoint, Scalar, ristretto::CompressedRistretto, traits::VartimeMultiscalarMul,
};
use thistle_crypto::{Hash, hash};

/// A value of a dealer's polynomial: one holder's share, or the secret itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share(pub [u8; 32]);

/// A coefficient times the base point.
pub(crate) type Commitment = [u8; 32];

impl Share {
    /// Only the canonical encoding counts, or one secret would hash to several positions.
    fn scalar(&self) -> Option<Scalar> {
        Scalar::from_canonical_bytes(self.0).into()
    }

    pub(crate) fn commitment(&self) -> Option<Commitment> {
        self.scalar().as_ref().map(commit)
    }

    /// Whether this is `holder`'s value of the polynomial behind `commitments`.
    pub(crate) fn matches(&self, holder: usize, commitments: &[Commitment]) -> bool {
        let powers =
            std::iter::successors(Some(Scalar::ONE), |power| Some(power * abscissa(holder)));
        let powers: Vec<Scalar> = powers.take(commitments.len()).collect();
        let points = commitments.iter().map(|bytes| CompressedRistretto(*bytes).decompress());
        let expected = RistrettoPoint::optional_multiscalar_mul(powers, points);
        self.scalar().is_some_and(|value| expected == Some(RistrettoPoint::mul_base(&value)))
    }
}

pub(crate) struct Polynomial(Vec<Scalar>);

impl Polynomial {
    /// The polynomial that any `threshold` shares determine. Its coefficients follow from `seed`.
    pub fn derive(seed: &Hash, threshold: usize) -> Self {
        let coefficient = |degree: usize| {
            let half = |half: u8| hash("thistle/draw/coefficient", &(seed, degree as u64, half)).0;
            let wide = [half(0), half(1)];
            Scalar::from_bytes_mod_order_wide(&std::array::from_fn(|i| wide[i / 32][i % 32]))
        };
        Self((0..threshold).map(coefficient).collect())
    }

    pub fn commitments(&self) -> Vec<Commitment> {
        self.0.iter().map(commit).collect()
    }

    pub fn secret(&self) -> Share {
        Share(self.0[0].to_bytes())
    }

    pub fn share(&self, holder: usize) -> Share {
        let value =
            self.0.iter().rev().fold(Scalar::ZERO, |sum, next| sum * abscissa(holder) + next);
        Share(value.to_bytes())
    }
}

/// The secret, by Lagrange interpolation of a threshold of matching shares from distinct holders.
pub(crate) fn recover(shares: &[(usize, Share)]) -> Share {
    let term = |&(holder, share): &(usize, Share)| {
        let others = shares.iter().filter(|other| other.0 != holder).map(|other| abscissa(other.0));
        let numerator: Scalar = others.clone().product();
        let denominator: Scalar = others.map(|other| other - abscissa(holder)).product();
        Scalar::from_bytes_mod_order(share.0) * numerator * denominator.invert()
    };
    Share(shares.iter().map(term).sum::<Scalar>().to_bytes())
}

fn abscissa(holder: usize) -> Scalar {
    Scalar::from(holder as u64 + 1)
}

fn commit(value: &Scalar) -> Commitment {
    RistrettoPoint::mul_base(value).compress().0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_shares_recover_the_secret_and_two_do_not() {
        let polynomial = Polynomial::derive(&Hash([1; 32]), 3);
        let commitments = polynomial.commitments();
        for subset in 1..128u32 {
            let holders = (0..7).filter(|holder| subset >> holder & 1 == 1);
            let shares: Vec<_> = holders.map(|holder| (holder, polynomial.share(holder))).collect();
            let is_secret = recover(&shares).commitment() == Some(commitments[0]);
            assert_eq!(is_secret, shares.len() >= 3);
        }
        assert!(polynomial.share(4).matches(4, &commitments));
        assert!(!polynomial.share(4).matches(5, &commitments));
    }
}
