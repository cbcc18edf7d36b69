//! The lives of an id.
//!
//! A refusal ends one life of an id and begins the next. An order belongs to one life, so a copy that
//! comes late sees from the number alone that its order was refused.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Refusal;

/// The stored form keeps these low bits free.
const SPARE_BITS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Life(u32);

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
pub(crate) enum Stop {
    /// Until it is asked for again.
    Refuse,
    /// For good.
    Close,
}
