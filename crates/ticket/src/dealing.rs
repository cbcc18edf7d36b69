//! One member's contribution to one joiner's draw.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash, sealed};
use thistle_money::NetworkId;
use thistle_overlay::Quorum;

use crate::{
    Share,
    sharing::{Commitment, Polynomial},
};

type SealedShare = [u8; size_of::<Share>() + sealed::OVERHEAD_BYTES];

/// A secret, shared among a group so that any `f+1` holders can recover it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// The member that dealt.
    pub dealer: PublicKey,
    /// The commitments to the polynomial. The first is to the secret.
    pub commitments: Vec<Commitment>,
    /// Each holder, in key order, with its share encrypted to it.
    pub shares: Vec<(PublicKey, SealedShare)>,
    /// The dealer's signature of all this, the network and the draw's key.
    pub signature: Signature,
}

/// What a dealer signs. `body` stands for the commitments and shares, which an admission leaves out.
pub(crate) fn signed_digest(
    network: NetworkId,
    draw_key: &PublicKey,
    dealer: &PublicKey,
    secret: &Commitment,
    body: &Hash,
) -> Hash {
    hash("thistle/draw/dealing/1", &(network, draw_key, dealer, secret, body))
}

/// The draw's key is part of it, so that a share cannot be opened by a ticket for another key.
fn share_key(network: NetworkId, draw_key: &PublicKey, dealer: &PublicKey, shared: &Hash) -> Hash {
    hash("thistle/draw/share", &(network, draw_key, dealer, shared))
}

fn sorted(group: &[PublicKey]) -> Vec<PublicKey> {
    let mut holders = group.to_vec();
    holders.sort_unstable();
    holders
}

impl Dealing {
    /// The same arguments always give the same dealing, so a dealer need store nothing.
    pub(crate) fn new(
        secret: &SecretKey,
        network: NetworkId,
        quorum: Quorum,
        draw_key: &PublicKey,
        group: &[PublicKey],
    ) -> Self {
        Self::with_secret(secret, network, quorum, draw_key, group).0
    }

    /// The same, and the secret that it shares.
    pub(crate) fn with_secret(
        secret: &SecretKey,
        network: NetworkId,
        quorum: Quorum,
        draw_key: &PublicKey,
        group: &[PublicKey],
    ) -> (Self, Share) {
        let (dealer, holders) = (secret.public(), sorted(group));
        // With another group comes another secret: the liars of two groups must not pool shares.
        let seed = secret.derive("thistle/draw/polynomial", &(network, draw_key, &holders));
        let polynomial = Polynomial::derive(&seed, quorum.witnesses());
        let seal = |(index, holder): (usize, PublicKey)| {
            // A holder whose key is unusable gets no share, and counts as one of the faulty.
            let sealed = secret.shared(&holder).and_then(|shared| {
                let key = share_key(network, draw_key, &dealer, &shared);
                sealed::seal(&key, &polynomial.share(index).0).try_into().ok()
            });
            (holder, sealed.unwrap_or([0; _]))
        };
        let shares = holders.into_iter().enumerate().map(seal).collect();
        let commitments = polynomial.commitments();
        let mut dealing = Self { dealer, commitments, shares, signature: Signature([0; 64]) };
        dealing.signature = secret.sign(&dealing.digest(network, draw_key));
        (dealing, polynomial.secret())
    }

    /// Whether a member of `group` dealt this, to that group, for `draw_key`. Only its holder can tell
    /// whether a share is good.
    pub fn is_well_formed(
        &self,
        network: NetworkId,
        quorum: Quorum,
        draw_key: &PublicKey,
        group: &[PublicKey],
    ) -> bool {
        self.has_shape(quorum)
            && self.holders().eq(sorted(group))
            && group.contains(&self.dealer)
            && self.dealer.verify(&self.digest(network, draw_key), &self.signature)
    }

    pub(crate) fn has_shape(&self, quorum: Quorum) -> bool {
        self.commitments.len() == quorum.witnesses() && self.shares.len() <= quorum.size()
    }

    pub(crate) fn holders(&self) -> impl Iterator<Item = PublicKey> {
        self.shares.iter().map(|(holder, _)| *holder)
    }

    pub(crate) fn index_of(&self, holder: &PublicKey) -> Option<usize> {
        self.holders().position(|key| key == *holder)
    }

    pub(crate) fn body(&self) -> Hash {
        hash("thistle/draw/body", &(&self.commitments, &self.shares))
    }

    pub(crate) fn digest(&self, network: NetworkId, draw_key: &PublicKey) -> Hash {
        let secret = self.commitments.first().copied().unwrap_or_default();
        signed_digest(network, draw_key, &self.dealer, &secret, &self.body())
    }

    /// The share of the owner of `secret`, if it has one that matches the commitments.
    pub(crate) fn open(
        &self,
        secret: &SecretKey,
        network: NetworkId,
        draw_key: &PublicKey,
    ) -> Option<Share> {
        let index = self.index_of(&secret.public())?;
        let key = share_key(network, draw_key, &self.dealer, &secret.shared(&self.dealer)?);
        let share = Share(sealed::open(&key, &self.shares[index].1)?.try_into().ok()?);
        share.matches(index, &self.commitments).then_some(share)
    }
}
