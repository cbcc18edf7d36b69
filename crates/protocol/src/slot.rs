//! Slots: registers in which the copies of one wallet agree on one value, by single-decree Paxos.
//!
//! A slot lies at its owner key's address. The owner signs every ballot and value, so a lying
//! member can hide them but not invent them, and any two majorities share an honest member.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash};
use thistle_money::NetworkId;

use crate::Request;

/// Orders the attempts on one slot, field by field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// Which decision this is. The owner starts the next only when this one's value is void.
    pub generation: u32,
    /// Raised to outbid a rival.
    pub round: u32,
    /// Random, and never stored, so that copies of a wallet never share a ballot.
    pub nonce: u64,
}

/// The owner's request that no lower ballot be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Promise {
    /// The ballot.
    pub ballot: Ballot,
    /// By the owner.
    pub signature: Signature,
}

impl Promise {
    /// Signs `ballot`.
    pub fn new(network: NetworkId, owner: &SecretKey, ballot: Ballot) -> Self {
        Self { ballot, signature: owner.sign(&Self::digest(network, ballot)) }
    }

    fn digest(network: NetworkId, ballot: Ballot) -> Hash {
        hash("thistle/slot-promise", &(network, ballot))
    }

    /// What to verify, for [`thistle_crypto::verify_batch`].
    pub fn batch_item(
        &self,
        network: NetworkId,
        owner: &PublicKey,
    ) -> (PublicKey, Hash, Signature) {
        (*owner, Self::digest(network, self.ballot), self.signature)
    }

    /// Whether `owner` signed this.
    pub fn verify(&self, network: NetworkId, owner: &PublicKey) -> bool {
        owner.verify(&Self::digest(network, self.ballot), &self.signature)
    }
}

/// The value that the owner puts forward at one ballot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The ballot.
    pub ballot: Ballot,
    /// Encrypted by the owner. At most [`MAX_SLOT_VALUE_BYTES`](crate::limits::MAX_SLOT_VALUE_BYTES).
    pub value: Vec<u8>,
    /// By the owner.
    pub signature: Signature,
}

impl Proposal {
    /// Signs `value` at `ballot`.
    pub fn new(network: NetworkId, owner: &SecretKey, ballot: Ballot, value: Vec<u8>) -> Self {
        let signature = owner.sign(&Self::digest(network, ballot, &value));
        Self { ballot, value, signature }
    }

    fn digest(network: NetworkId, ballot: Ballot, value: &[u8]) -> Hash {
        hash("thistle/slot-proposal", &(network, ballot, value))
    }

    /// What to verify, for [`thistle_crypto::verify_batch`].
    pub fn batch_item(
        &self,
        network: NetworkId,
        owner: &PublicKey,
    ) -> (PublicKey, Hash, Signature) {
        (*owner, Self::digest(network, self.ballot, &self.value), self.signature)
    }

    /// Whether `owner` signed this.
    pub fn verify(&self, network: NetworkId, owner: &PublicKey) -> bool {
        owner.verify(&Self::digest(network, self.ballot, &self.value), &self.signature)
    }
}

/// One member's part of a slot. Members merge slots by taking the higher of each half.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    /// The key that signs for it.
    pub owner: PublicKey,
    /// The highest promise, if it is above the proposal.
    pub promised: Option<Promise>,
    /// The highest proposal known. The member has voted for it only if nothing is promised.
    pub accepted: Option<Proposal>,
}

impl Slot {
    /// A slot that nobody has used.
    pub fn empty(owner: PublicKey) -> Self {
        Self { owner, promised: None, accepted: None }
    }

    /// The ballot of the proposal.
    pub fn accepted_ballot(&self) -> Option<Ballot> {
        self.accepted.as_ref().map(|proposal| proposal.ballot)
    }

    /// The same, unless the member may have been handed that proposal after it promised to refuse it.
    pub fn vote(&self) -> Option<Ballot> {
        self.accepted_ballot().filter(|_| self.promised.is_none())
    }

    /// The ballot below which the member accepts nothing.
    pub fn highest(&self) -> Option<Ballot> {
        self.promised.map(|promise| promise.ballot).max(self.accepted_ballot())
    }

    /// Whether the owner signed both halves.
    pub fn verify(&self, network: NetworkId) -> bool {
        self.promised.is_none_or(|promise| promise.verify(network, &self.owner))
            && self.accepted.as_ref().is_none_or(|proposal| proposal.verify(network, &self.owner))
    }
}

/// Names the start of a value, which both ends are thought to hold. It proves nothing: the owner's
/// signature covers the whole value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Known {
    /// Its length, which is at most [`MAX_KNOWN_BYTES`](crate::limits::MAX_KNOWN_BYTES).
    pub bytes: u16,
    digest: [u8; 8],
}

impl Known {
    /// `None` if `start` is too long.
    pub fn of(start: &[u8]) -> Option<Self> {
        (start.len() <= crate::limits::MAX_KNOWN_BYTES).then(|| {
            let digest = hash("thistle/slot-known", start);
            Self { bytes: start.len() as u16, digest: std::array::from_fn(|index| digest.0[index]) }
        })
    }

    /// That start, if `value` has it.
    pub fn within(self, value: &[u8]) -> Option<&[u8]> {
        value.get(..self.bytes.into()).filter(|start| Self::of(start) == Some(self))
    }
}

/// The tags of [`Request::Prepare`], [`Request::Accept`] and [`Request::Peek`].
const REQUEST_TAGS: std::ops::RangeInclusive<u8> = 6..=8;

/// Reads one of those three. To read any other would let requests nest without end.
pub(crate) fn read_request(reader: &mut impl Read) -> io::Result<Box<Request>> {
    let tag = [u8::deserialize_reader(reader)?];
    if !REQUEST_TAGS.contains(&tag[0]) {
        return Err(io::Error::other("only a request for a slot can be abridged"));
    }
    let mut whole: &mut dyn Read = &mut tag.as_slice().chain(reader);
    Request::deserialize_reader(&mut whole).map(Box::new)
}

/// What the puzzle that pays for a Prepare or an Accept is about.
pub fn toll_subject(owner: &PublicKey, ballot: Ballot) -> Hash {
    hash("thistle/slot-toll", &(owner, ballot))
}

/// The work that an Accept of `value_bytes` costs at a quiet node. A Prepare has none.
pub fn base_work(value_bytes: usize) -> u64 {
    crate::limits::BASE_WORK * (1 + value_bytes as u64 / 2048)
}
