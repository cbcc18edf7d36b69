//! Comparing a cell with one neighbour's copy of it, range by range.

use thistle_overlay::Cell;
use thistle_protocol::replication::{Chunk, Key, Query};

use super::chunk_copies::ChunkCopies;
use super::costs::LISTING_COST;
use super::run::{Stride, stripes};
use super::schedule::share;
use crate::Result;
use crate::shared::Shared;

/// A long cell is copied in parts, since one stream of pages mostly waits for round trips.
const PART_BITS: usize = 5;
/// The parts take this many round trips anyway, and a question each.
const MOST_PAGES_IN_TURN: f64 = PART_BITS as f64;
/// A long inbox is compared in stripes of about so many pages.
const STRIPE_PAGES: u128 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Extent {
    /// A cell that may turn out long.
    Whole,
    /// One of the parts of a cell, or a stripe of that. The part is covered once all its stripes are.
    Part,
    /// A chunk in the neighbour's log, which this node may lack.
    Chunk,
}

/// What is left to compare: the items of `cell` above `after`, and up to `until`.
#[derive(Clone, Copy)]
pub(super) struct Scan {
    pub cell: Cell,
    pub after: Option<Key>,
    until: Option<Key>,
    pub extent: Extent,
}

impl Scan {
    pub fn of_cell(cell: Cell) -> Self {
        Self { cell, after: None, until: None, extent: Extent::Whole }
    }

    pub fn of_chunk(chunk: &Chunk) -> Self {
        Self { cell: chunk.cell, after: chunk.after, until: chunk.through, extent: Extent::Chunk }
    }

    /// Of all of `cell`, for the sake of entries in the log that there was no room for.
    pub fn of_overflow(cell: Cell) -> impl Iterator<Item = Self> {
        Self::of_cell(cell).parts().into_iter().map(|part| Self { extent: Extent::Chunk, ..part })
    }

    /// Whether it is such a one, and has not begun.
    pub fn is_of_overflow(&self) -> bool {
        self.is_of_chunk() && self.after.is_none() && self.until.is_none()
    }

    pub fn is_of_chunk(&self) -> bool {
        self.extent == Extent::Chunk
    }

    /// What is left once all is compared through `through`.
    pub fn beyond(self, through: Option<Key>) -> Option<Self> {
        let is_left = through.is_some() && self.until.is_none_or(|end| through < Some(end));
        is_left.then_some(Self { after: through, ..self })
    }

    /// Whether it had better go on in parts, now that its page `through` there has shown how dense the cell is.
    pub fn is_long(&self, through: Option<Key>) -> bool {
        let [page, left] =
            [(self.after, through), (through, None)].map(|(from, to)| share(self.cell, from, to));
        self.extent == Extent::Whole && left > page * MOST_PAGES_IN_TURN
    }

    /// Where to cut the rest, if its page `through` there has shown a long inbox.
    pub fn cuts(&self, through: Option<Key>) -> Vec<Key> {
        let stride = Stride::of(self.after, through).filter(|_| self.extent != Extent::Whole);
        stride.map(|stride| stride.cuts(self.until, STRIPE_PAGES)).unwrap_or_default()
    }

    pub fn stripes(self, cuts: &[Key]) -> impl Iterator<Item = Self> {
        let ranges = stripes(self.after, cuts, self.until);
        ranges.map(move |(after, until)| Self { after, until, ..self })
    }

    /// Grows to take in the chunk that follows, and returns whether `next` is that.
    pub fn join(&mut self, next: Self) -> bool {
        let follows = self.is_of_chunk()
            && self.cell == next.cell
            && next.after.is_some()
            && self.until == next.after;
        if follows {
            self.until = next.until;
        }
        follows
    }

    /// Its pieces in the cells `held`.
    pub fn within(self, held: &[Cell]) -> impl Iterator<Item = Self> {
        held.iter()
            .filter_map(move |cell| Some(Self { cell: cell.intersection(self.cell)?, ..self }))
    }

    /// Itself, or the parts of a whole cell, divided by its first free bits.
    pub fn parts(self) -> Vec<Self> {
        if self.extent != Extent::Whole {
            return vec![self];
        }
        let halves = |cell: Cell, bit: u64| {
            [0, bit].into_iter().filter_map(move |value| cell.intersection(Cell::new(bit, value)))
        };
        let is_free = |bit: &u64| halves(self.cell, *bit).count() == 2;
        let free_bits = (0..64).rev().map(|index| 1 << index).filter(is_free);
        let cells = free_bits.take(PART_BITS).fold(vec![self.cell], |parts, bit| {
            parts.into_iter().flat_map(|part| halves(part, bit)).collect()
        });
        cells.into_iter().map(|cell| Self { cell, extent: Extent::Part, ..self }).collect()
    }

    /// Has the rest copied in chunks, and returns whether that is under way. The cell of a logged
    /// chunk is the neighbour's choice, so it starts nothing.
    pub fn copy_in_chunks(self, chunk_copies: &mut ChunkCopies) -> bool {
        let parts = self.parts().into_iter().filter(|part| !part.is_of_chunk());
        parts.filter(|part| chunk_copies.start(part.cell, part.after)).count() > 0
    }

    /// The question about its next range, and how many entries this node has there.
    pub fn query(self, shared: &mut Shared) -> Result<(Query, usize)> {
        let Self { cell, after, .. } = self;
        let (own, listed) = shared.records.summary(cell, after, self.until)?;
        shared.pacer.charge(shared.now, listed * LISTING_COST + 1);
        Ok((Query::Range { cell, after, until: own.through, digest: own.digest }, own.count))
    }
}
