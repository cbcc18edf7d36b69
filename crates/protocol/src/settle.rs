//! What a member says of a settle, and the short form in which a client brings a majority's word.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, Signature};
use thistle_money::{Address, BurnProof, TxId};
use thistle_overlay::{Group, GroupId, Quorum};

use crate::acknowledgement::{MAX_DEPTH, VOUCH};
use crate::{Acknowledgement, Certificate, Statement};

/// One member's word on one spend.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stance<A = Box<Acknowledgement>> {
    /// It has marked the spend, and knows no rival.
    Speaks(A),
    /// It lacks the mark, and no earlier group can have saved the spend.
    Denies,
    /// It says neither.
    Abstains,
    /// The key has signed twice.
    Burnt(Box<BurnProof>),
}

impl<A> Stance<A> {
    /// The same stance, with what it speaks by turned into another form.
    pub fn map<B>(self, turn: impl FnOnce(A) -> B) -> Stance<B> {
        match self {
            Self::Speaks(word) => Stance::Speaks(turn(word)),
            Self::Denies => Stance::Denies,
            Self::Abstains => Stance::Abstains,
            Self::Burnt(proof) => Stance::Burnt(proof),
        }
    }
}

/// A [`Certificate`] without what its receiver knows: the statement, and the members' keys and incarnations.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortCertificate {
    /// The group that it names.
    pub group: GroupId,
    /// Exactly a majority, in the order of the group's members.
    pub signatures: Vec<ShortAcknowledgement>,
}

/// One part of a [`ShortCertificate`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortAcknowledgement {
    /// The signer's place in the group.
    pub member: u8,
    /// Without the sibling that makes a vouch.
    #[borsh(deserialize_with = "crate::bounded::first::<MAX_DEPTH, _>")]
    pub path: Vec<Hash>,
    /// As in [`Acknowledgement`].
    pub signature: Signature,
}

impl ShortCertificate {
    /// The short form of a certificate of `group`, whose acknowledgements are all vouches, or none.
    pub fn new(certificate: &Certificate, quorum: Quorum, group: &Group) -> Self {
        let shorten = |it: &Acknowledgement| {
            let path = it.path.iter().skip(it.is_vouch().into()).take(MAX_DEPTH).copied().collect();
            let member = group.index_of(&it.signer)?.try_into().ok()?;
            Some(ShortAcknowledgement { member, path, signature: it.signature })
        };
        let mut signatures =
            Vec::from_iter(certificate.acknowledgements.iter().filter_map(shorten));
        signatures.sort_by_key(|it| it.member);
        signatures.truncate(quorum.majority());
        Self { group: group.id(), signatures }
    }

    /// The unverified acknowledgements of `tx` at `address` that it stands for. `None` unless it *fits*: it
    /// names exactly `group`, and a majority of its members.
    pub fn expand(
        &self,
        quorum: Quorum,
        group: &Group,
        (address, tx): (Address, TxId),
        are_vouches: bool,
    ) -> Option<Vec<Acknowledgement>> {
        let fits = self.group == group.id()
            && self.signatures.len() == quorum.majority()
            && self.signatures.is_sorted_by(|one, next| one.member < next.member);
        let expand = |short: &ShortAcknowledgement| {
            let vouch = are_vouches.then_some(VOUCH);
            let seat = group.members().get(usize::from(short.member))?;
            Some(Acknowledgement {
                statement: Statement { address, tx, group: self.group },
                signer: seat.key,
                stage: seat.stage,
                path: vouch.into_iter().chain(short.path.iter().take(MAX_DEPTH).copied()).collect(),
                signature: short.signature,
            })
        };
        fits.then(|| self.signatures.iter().map(expand).collect())?
    }
}
