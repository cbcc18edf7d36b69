//! What a member says of a settle, and the short form in which a client brings a majority's word.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, Signature};
use thistle_money::{Address, BurnProof, TxId};
use thistle_overlay::{Group, GroupId, MAX_LEFT_OUT, Quorum};

use crate::acknowledgement::{MAX_DEPTH, VOUCH, narrowest};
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
    /// The name of its group that leaves out whomever any of its signers does.
    pub group: GroupId,
    /// Exactly a majority, in the order of the group's members.
    pub signatures: Vec<ShortAcknowledgement>,
}

/// One part of a [`ShortCertificate`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortAcknowledgement {
    /// The signer's place in the group. Above that is a bit for each member that the certificate leaves out, which
    /// is set if the signer's own name does.
    pub member: u8,
    /// Without the sibling that makes a vouch.
    #[borsh(deserialize_with = "crate::bounded::first::<MAX_DEPTH, _>")]
    pub path: Vec<Hash>,
    /// As in [`Acknowledgement`].
    pub signature: Signature,
}

const PLACE_BITS: usize = u8::BITS as usize - MAX_LEFT_OUT;

const _: () = assert!(3 * (Quorum::MAX_FAULTS as usize) < 1 << PLACE_BITS);

impl ShortAcknowledgement {
    /// The signer's place in the group.
    pub fn place(&self) -> usize {
        usize::from(self.member) % (1 << PLACE_BITS)
    }
}

impl ShortCertificate {
    /// The short form of a certificate of `group`, whose acknowledgements are all vouches, or none.
    pub fn new(certificate: &Certificate, quorum: Quorum, group: &Group) -> Self {
        let name = narrowest(group, &certificate.acknowledgements);
        let shorten = |it: &Acknowledgement| {
            let path = it.path.iter().skip(it.is_vouch().into()).take(MAX_DEPTH).copied().collect();
            let own = Vec::from_iter(group.left_out(it.statement.group)?);
            let shared = (PLACE_BITS..).zip(group.left_out(name)?).filter(|it| own.contains(&it.1));
            let member = shared.fold(group.index_of(&it.signer)?, |all, (bit, _)| all | 1 << bit);
            let member = member.try_into().ok()?;
            Some(ShortAcknowledgement { member, path, signature: it.signature })
        };
        let mut signatures =
            Vec::from_iter(certificate.acknowledgements.iter().filter_map(shorten));
        signatures.sort_by_key(ShortAcknowledgement::place);
        signatures.truncate(quorum.majority());
        Self { group: name, signatures }
    }

    /// The unverified acknowledgements of `tx` at `address` that it stands for. `None` unless it *fits*: it
    /// names `group`, and a majority of the members that it does not leave out.
    pub fn expand(
        &self,
        quorum: Quorum,
        group: &Group,
        (address, tx): (Address, TxId),
        are_vouches: bool,
    ) -> Option<Vec<Acknowledgement>> {
        let fits = group.is_named(self.group)
            && self.signatures.len() == quorum.majority()
            && self.signatures.is_sorted_by(|one, next| one.place() < next.place());
        let expand = |short: &ShortAcknowledgement| {
            let vouch = are_vouches.then_some(VOUCH);
            let seat = group.members().get(short.place())?;
            let left_out = (PLACE_BITS..).zip(group.left_out(self.group)?);
            let own = left_out.filter(|(bit, _)| short.member >> bit & 1 == 1);
            let named = group.name_without(own.map(|(_, place)| place));
            group.counts(self.group, &seat.key, named).then_some(())?;
            Some(Acknowledgement {
                statement: Statement { address, tx, group: named },
                signer: seat.key,
                stage: seat.stage,
                path: vouch.into_iter().chain(short.path.iter().take(MAX_DEPTH).copied()).collect(),
                signature: short.signature,
            })
        };
        fits.then(|| self.signatures.iter().map(expand).collect())?
    }
}
