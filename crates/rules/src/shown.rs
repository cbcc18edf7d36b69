//! A majority's signed word, which a client brings so that the member need ask nobody.
//!
//! Only the present group counts, since the keys of former members may have been stolen.

use thistle_crypto::Claim;
use thistle_money::{Address, Lock, NetworkId, TxId};
use thistle_overlay::{Group, Quorum};
use thistle_protocol::ShortCertificate;

use crate::Vouched;

/// Proof that a majority has vouched for a settle: its parent is saved, and it was sent before that read as burnt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vouches(pub(crate) Lock);

/// What a certificate proves, once its signatures are verified.
pub struct Shown<T> {
    claims: Vec<Claim>,
    proof: T,
}

impl Shown<Vouched> {
    /// That the settle of `lock` is saved, if the certificate fits the `present` group there. It needs no
    /// freshness, since a settle never burns.
    pub fn settle(
        (network, quorum): (NetworkId, Quorum),
        present: &Group,
        lock: Lock,
        certificate: &ShortCertificate,
    ) -> Option<Self> {
        let (address, tx) = (lock.address(), lock.tx);
        let claims = claims((network, quorum), present, (address, tx), certificate, false)?;
        Some(Self { claims, proof: Vouched { address, tx } })
    }
}

impl Shown<Vouches> {
    /// That the settle of `lock` may be marked, if the vouches are of the group in which the member is `sealed`.
    ///
    /// Plain acknowledgements would not do. After a burnt reading `f` honest members may lack the proof, and
    /// one's mark spreads with the liars' words.
    pub fn vouches(
        (network, quorum): (NetworkId, Quorum),
        sealed: &Group,
        lock: Lock,
        vouches: &ShortCertificate,
    ) -> Option<Self> {
        let claims =
            claims((network, quorum), sealed, (lock.key.address(), lock.tx), vouches, true)?;
        Some(Self { claims, proof: Vouches(lock) })
    }
}

impl<T> Shown<T> {
    /// The signatures that it rests on.
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    /// The proof, if each of them `is_good`.
    pub fn verified(self, is_good: impl Fn(&Claim) -> bool) -> Option<T> {
        self.claims.iter().all(is_good).then_some(self.proof)
    }
}

fn claims(
    (network, quorum): (NetworkId, Quorum),
    group: &Group,
    subject: (Address, TxId),
    certificate: &ShortCertificate,
    are_vouches: bool,
) -> Option<Vec<Claim>> {
    let acknowledgements = certificate.expand(quorum, group, subject, are_vouches)?;
    Some(acknowledgements.iter().map(|it| it.batch_item(network)).collect())
}
