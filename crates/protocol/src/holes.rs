//! Word of the cells that have been stalled for long. It is a hint that can be taken back: wallets use it
//! to keep new money out of those cells, and no safety rule rests on it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::Address;
use thistle_overlay::Cell;

use crate::limits::MAX_HOLES;
use crate::position_of;

/// A set of stalled cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Holes(Vec<Cell>);

impl Holes {
    /// The [`MAX_HOLES`] widest of `cells`.
    pub fn new(cells: impl IntoIterator<Item = Cell>) -> Self {
        let mut cells = Vec::from_iter(cells);
        cells.sort_unstable_by_key(Self::rank);
        cells.dedup();
        cells.truncate(MAX_HOLES);
        Self(cells)
    }

    fn rank(cell: &Cell) -> (u32, Cell) {
        (cell.fixed_bits(), *cell)
    }

    /// The cells, the widest first.
    pub fn cells(&self) -> &[Cell] {
        &self.0
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this very cell is one of them.
    pub fn lists(&self, cell: &Cell) -> bool {
        self.0.binary_search_by_key(&Self::rank(cell), Self::rank).is_ok()
    }

    /// Whether `address` lies in one of them.
    pub fn contains(&self, address: &Address) -> bool {
        self.0.iter().any(|cell| cell.contains(position_of(address)))
    }

    /// The cells that only one of the two sets lists.
    pub fn difference<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Cell> + 'a {
        let both = self.0.iter().chain(&other.0).copied();
        both.filter(|cell| self.lists(cell) != other.lists(cell))
    }

    /// Lets a client say what it believes in four bytes. The empty set's is 0.
    pub fn digest(&self) -> u32 {
        let [a, b, c, d, ..] = hash("thistle/holes", self).0;
        if self.is_empty() { 0 } else { u32::from_le_bytes([a, b, c, d]).max(1) }
    }
}

impl BorshDeserialize for Holes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let cells = Vec::<Cell>::deserialize_reader(reader)?;
        if cells.len() > MAX_HOLES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "too many stalled cells"));
        }
        Ok(Self::new(cells))
    }
}

/// What is said of stalled cells.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From one node to another, which answers with [`Message::Own`].
    Ask,
    /// The cells in which the sender is itself a stalled member.
    Own(Holes),
    /// The sender's whole list. A node that hears it only learns whom to ask.
    Rumour(Holes),
    /// The sender's whole list, for a client whose request showed another.
    Hint {
        /// The request's id.
        id: u64,
        /// The list.
        holes: Holes,
    },
}
