//! The lives of an id, and why an order ends unpaid.
//!
//! A refusal ends one life of an id and begins the next. An order belongs to one life, so a copy that
//! comes late sees from the number alone that its order was refused.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHex;
use thistle_crypto::PublicKey;
use thistle_money::{Amount, PaymentUri};

use crate::books::is_of_request;
use crate::fold::payout::Batch;
use crate::{Payment, Recipient, SendError};

/// The stored form keeps these low bits free.
const SPARE_BITS: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Life(u32);

impl Life {
    pub const FIRST: Self = Self(0);
    /// The last life, in which nothing is paid. Four million refusals lead there too.
    pub const CLOSED: Self = Self(u32::MAX >> SPARE_BITS);

    pub fn new(number: u32) -> Self {
        Self(number).min(Self::CLOSED)
    }

    pub fn number(self) -> u32 {
        self.0
    }

    pub fn is_closed(self) -> bool {
        self == Self::CLOSED
    }

    pub fn after(self, stop: Stop) -> Self {
        match stop {
            Stop::Refuse => Self::new(self.0 + 1),
            Stop::Close => Self::CLOSED,
        }
    }

    /// Why an id that goes on here has ended unpaid: that it is closed outweighs any other reason.
    pub fn explain(self, refusal: Refusal) -> Refusal {
        if self.is_closed() { Refusal::Closed } else { refusal }
    }
}

impl BorshSerialize for Life {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0 << SPARE_BITS).serialize(writer)
    }
}

impl BorshDeserialize for Life {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        u32::deserialize_reader(reader).map(|stored| Self(stored >> SPARE_BITS))
    }
}

/// How an id is ended unpaid. It is stored: add variants at the end, and change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stop {
    /// Until it is asked for again.
    Refuse,
    /// For good.
    Close,
}

/// Why an order ended unpaid. It is stored and logged: add variants at the end, and change nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    Insufficient { needed: Amount, available: Amount },
    Withdrawn,
    IdReused,
    Burnt,
    Frozen { needed: Amount, available: Amount, frozen: Amount },
    Stalled,
    Closed,
    RequestPaid,
    Reserved,
    Twins(Vec<String>),
}

impl Refusal {
    pub const NOTE_PREFIX: &str = "refusal:";

    /// A stop's record has no room for its reason, so an attachment with this name goes ahead of it.
    pub fn name_of_note(nonce: [u8; 8]) -> String {
        format!("{}{}", Self::NOTE_PREFIX, hex::encode(nonce))
    }

    /// Whether the order could be paid if every stalled cell reopened.
    pub fn ends_with_a_stall(&self) -> bool {
        match self {
            Self::Frozen { needed, available, frozen } => {
                needed.0 <= available.0.saturating_add(frozen.0)
            }
            other => *other == Self::Stalled,
        }
    }
}

/// It is stored: change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remark {
    pub is_all: bool,
}

impl From<Refusal> for SendError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Insufficient { needed, available } => Self::Insufficient { needed, available },
            Refusal::Frozen { needed, available, frozen } => {
                Self::Frozen { needed, available, frozen }
            }
            Refusal::Stalled => Self::Stalled,
            Refusal::Withdrawn => Self::Withdrawn,
            Refusal::Closed => Self::IdClosed,
            Refusal::IdReused => Self::IdReused,
            Refusal::RequestPaid => Self::RequestPaid,
            Refusal::Reserved => Self::Reserved,
            Refusal::Twins(ids) => Self::Twins(ids),
            Refusal::Burnt => Self::Burnt,
        }
    }
}

/// Whether the id has the form of one that is derived from a payment request, a payout's file or a
/// node's key. Their users cannot take another, so no cancel closes one.
pub fn is_derived(id: &str) -> bool {
    let batch = id.strip_prefix("payout-").and_then(|rest| rest.split_once('-'));
    PaymentUri::is_payment_id(id)
        || Batch::of(id).is_some()
        || batch.is_some_and(|(digest, number)| {
            <[u8; 16]>::from_hex(digest).is_ok() && number.parse::<usize>().is_ok()
        })
        || id.strip_prefix("ticket:").is_some_and(|key| key.parse::<PublicKey>().is_ok())
}

/// What a cancel does to the id.
pub fn cancel_of(id: &str) -> Stop {
    if is_derived(id) { Stop::Refuse } else { Stop::Close }
}

/// Whether `id` has the form of a derived one, and is not that of a request for these terms.
pub fn is_lookalike(id: &str, recipients: &[Recipient]) -> bool {
    is_derived(id) && !is_of_request(id, recipients)
}

impl Payment {
    /// Whether its id only looks like a derived one, so that `Wallet::send_chosen` follows no refusal.
    pub fn has_lookalike_id(&self) -> bool {
        self.id.as_ref().is_some_and(|id| is_lookalike(id, &self.recipients))
    }
}
