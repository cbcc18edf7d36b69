//! A majority's signed word, which a client brings so that the member need ask nobody.
//!
//! Only present members count, since the keys of former ones may have been stolen. They may have signed in an earlier
//! group: they were a majority of that, and `f+1` of them are still honest.

use thistle_crypto::Claim;
use thistle_money::{Address, Lock, NetworkId, TxId};
use thistle_overlay::{Group, Roster};
use thistle_protocol::{ShortCertificate, position_of};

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
    /// That the settle of `lock` is saved, if the certificate fits `roster`. It needs no freshness, since a settle
    /// never burns.
    pub fn settle(
        network: NetworkId,
        roster: &Roster,
        lock: Lock,
        certificate: &ShortCertificate,
    ) -> Option<Self> {
        let (address, tx) = (lock.address(), lock.tx);
        let claims = claims(network, roster, (address, tx), certificate, false)?;
        Some(Self { claims, proof: Vouched { address, tx } })
    }
}

impl Shown<Vouches> {
    /// That the settle of `lock` may be marked, if the vouches fit `roster`.
    ///
    /// Plain acknowledgements would not do. After a burnt reading `f` honest members may lack the proof, and
    /// one's mark spreads with the liars' words.
    pub fn vouches(
        network: NetworkId,
        roster: &Roster,
        lock: Lock,
        vouches: &ShortCertificate,
    ) -> Option<Self> {
        let claims = claims(network, roster, (lock.key.address(), lock.tx), vouches, true)?;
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
    network: NetworkId,
    roster: &Roster,
    subject: (Address, TxId),
    certificate: &ShortCertificate,
    are_vouches: bool,
) -> Option<Vec<Claim>> {
    let position = position_of(&subject.0);
    let present = roster.group(position);
    let expand = |group: &Group| certificate.expand(roster.quorum(), group, subject, are_vouches);
    let signed = if present.is_named(certificate.group) {
        expand(&present)?
    } else {
        roster.known_groups(position).iter().find_map(expand)?
    };
    let are_members = signed.iter().all(|it| it.is_from(&present));
    are_members.then(|| signed.iter().map(|it| it.batch_item(network)).collect())
}
