//! One seat's state, and the proof that its jury agreed to it.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash};
use thistle_money::NetworkId;
use thistle_overlay::{Position, Roster, Seat, Stage};

use crate::adopting::surroundings::Surroundings;

/// The top bit of [`Fact::moves`]. No count reaches it, so a fact without it reads as it always has.
const RETIRED: u32 = 1 << 31;

/// What is known of one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Fact {
    /// Its position, key, stage and address.
    pub seat: Seat,
    /// Orders the addresses that the seat has had within one stage. The top bit is
    /// [`Self::is_retired`], so a retirement supersedes an eviction and changes no view.
    pub moves: u32,
}

/// One node's signed word for a fact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    /// The members that the signer had around the seat.
    pub surroundings: Surroundings,
    /// On the fact and those.
    pub signature: Signature,
}

/// The vouches for a fact, as a rule those of `2f+1` jurors. A signer is named by its position,
/// which is shorter than its key.
pub type Certificate = Vec<(Position, Vouch)>;

impl Vouch {
    /// That of a node with this `roster`.
    pub fn new(secret: &SecretKey, network: NetworkId, fact: &Fact, roster: &Roster) -> Self {
        let surroundings = Surroundings::of(roster, fact.position());
        Self { surroundings, signature: secret.sign(&signed(network, fact, surroundings)) }
    }

    /// What to verify, if `signer` is said to have given it.
    pub fn claim(
        &self,
        signer: PublicKey,
        network: NetworkId,
        fact: &Fact,
    ) -> (PublicKey, Hash, Signature) {
        (signer, signed(network, fact, self.surroundings), self.signature)
    }
}

fn signed(network: NetworkId, fact: &Fact, surroundings: Surroundings) -> Hash {
    match surroundings {
        Surroundings::UNKNOWN => fact.digest(network),
        _ => hash("thistle/fact-among", &(network, fact, surroundings)),
    }
}

impl Fact {
    /// Where the seat lies.
    pub fn position(&self) -> Position {
        self.seat.position
    }

    /// Whether this replaces `held`, the fact at the same position. The order is total, so jurors
    /// need no agreement: whichever rival facts are made, every roster ends with the same one.
    pub fn supersedes(&self, held: &Self) -> bool {
        self.seat.key == held.seat.key && self.rank() > held.rank()
    }

    /// Its place in that order.
    pub fn rank(&self) -> (Stage, u32, SocketAddr) {
        (self.seat.stage, self.moves, self.seat.address)
    }

    /// Whether it says that an incarnation left.
    pub fn is_departure(&self) -> bool {
        !self.seat.stage.is_live() && self.seat.stage != Stage::SEATED
    }

    /// The fact that this incarnation left.
    pub fn left(self) -> Self {
        Self { seat: Seat { stage: self.seat.stage.left(), ..self.seat }, ..self }
    }

    /// Whether the seat was given up for good. Every later fact about it says so too.
    pub fn is_retired(&self) -> bool {
        self.moves & RETIRED != 0
    }

    /// The fact that this incarnation left, and that the seat is given up.
    pub fn retired(self) -> Self {
        Self { moves: self.moves | RETIRED, ..self.left() }
    }

    /// How often its address has changed.
    pub fn move_count(&self) -> u32 {
        self.moves & !RETIRED
    }

    /// Names it. Before 0.5.0 this was all that a juror signed.
    pub fn digest(&self, network: NetworkId) -> Hash {
        hash("thistle/fact", &(network, self))
    }

    /// Its share in the sum by which two rosters are compared.
    pub fn summand(&self) -> u128 {
        let digest = hash("thistle/fact-sum", self).0;
        u128::from_le_bytes(std::array::from_fn(|index| digest[index]))
    }
}
