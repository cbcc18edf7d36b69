//! Word of the cells that have been stalled for long. It is a hint that can be taken back: wallets use it
//! to keep new money out of those cells, and no safety rule rests on it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::Address;
use thistle_overlay::Cell;

use crate::limits::MAX_STALLS;
use crate::position_of;

/// A set of stalled cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Stalls(Vec<Cell>);

impl Stalls {
    /// The [`MAX_STALLS`] widest of `cells`.
    pub fn new(cells: impl IntoIterator<Item = Cell>) -> Self {
        let mut cells = Vec::from_iter(cells);
        cells.sort_unstable_by_key(Self::rank);
        cells.dedup();
        cells.truncate(MAX_STALLS);
        Self(cells)
    }

    /// The same, without those that lie within another.
    pub fn outermost(cells: impl IntoIterator<Item = Cell>) -> Self {
        let (mut cells, mut kept) = (Vec::from_iter(cells), Self::default());
        cells.sort_unstable_by_key(Self::rank);
        for cell in cells {
            if kept.0.len() < MAX_STALLS && !kept.covers(cell) {
                kept.0.push(cell);
            }
        }
        kept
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

    /// Whether all of `cell` lies in one of them.
    pub fn covers(&self, cell: Cell) -> bool {
        self.lists(&cell) || self.0.iter().any(|own| own.covers(cell))
    }

    /// Whether any of `cell` lies in one of them.
    pub fn touches(&self, cell: Cell) -> bool {
        self.lists(&cell) || self.0.iter().any(|own| own.intersection(cell).is_some())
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

impl BorshDeserialize for Stalls {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let cells = Vec::<Cell>::deserialize_reader(reader)?;
        if cells.len() > MAX_STALLS {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "too many stalled cells"));
        }
        Ok(Self::new(cells))
    }
}

/// What a member says of its own cells. It names neither way one that it is not yet sure of.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Where it has long been stalled.
    pub stalled: Stalls,
    /// Where it is sealed, and misses too few members to be stalled.
    pub working: Stalls,
}

/// What is said of stalled cells.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From one node to another, which answers with [`Message::Own`].
    Ask,
    /// How the sender stands in its own cells.
    Own(Report),
    /// The sender's whole list. A node that hears it only learns whom to ask.
    Rumour(Stalls),
    /// The sender's whole list, for a client whose request showed another.
    Hint {
        /// The request's id.
        id: u64,
        /// The list.
        stalls: Stalls,
    },
}
