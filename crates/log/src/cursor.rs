//! What a copy keeps between runs.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::format::Mark;
use crate::moving::Move;
use crate::text::Text;
use crate::turns::Bid;

/// All that a copy must remember between runs: how far it has folded, and its last turn.
/// Its encoding must be stored with nothing after it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    pub(crate) folded: Mark,
    pub(crate) last_bid: Option<Bid>,
    pub(crate) guesses: Guesses,
    pub(crate) moved: Option<Move>,
}

/// What only saves the next run bytes or time, and may be wrong. Release 0.6.0 kept none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Guesses {
    /// What the homes hold.
    pub text: Text,
    /// When the network last turned out to be at a level without abridged requests, in ms since 1970.
    pub refused_at: Option<u64>,
}

impl Cursor {
    /// How many entries have been folded.
    pub fn entries(&self) -> u64 {
        self.folded.entries
    }
}

impl BorshSerialize for Cursor {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        (self.folded, self.last_bid).serialize(writer)?;
        match self.moved {
            Some(moved) => (&self.guesses, moved).serialize(writer),
            None if self.guesses == Guesses::default() => Ok(()),
            None => self.guesses.serialize(writer),
        }
    }
}

impl BorshDeserialize for Cursor {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let ((folded, last_bid), mut rest) =
            (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut rest)?;
        let rest = &mut &rest[..];
        let guesses =
            if rest.is_empty() { Guesses::default() } else { Guesses::deserialize(rest)? };
        let moved = if rest.is_empty() { None } else { Some(borsh::from_slice(rest)?) };
        Ok(Self { folded, last_bid, guesses, moved })
    }
}
