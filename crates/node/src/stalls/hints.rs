//! How much of the link the lists that go to clients may take.

use thistle_protocol::stalls::Stalls;

use super::CELLS_PER_DATAGRAM;
use crate::pacer::Pacer;
use crate::shared::Shared;

/// At 16 bytes a cell.
const CELLS_PER_S: u32 = 500_000;
/// While lists differ, every request draws one. Long ones would then keep a full link full, and the lists apart.
const CELLS_PER_STRAINED_S: u32 = 4 * CELLS_PER_DATAGRAM as u32;
/// A list of up to this many cells leaves room for an answer in its datagram.
const SHORT_LIST: usize = CELLS_PER_DATAGRAM / 2;

pub(super) struct Hints {
    all: Pacer,
    bulky: Pacer,
}

impl Hints {
    pub fn new() -> Self {
        Self { all: Pacer::new(CELLS_PER_S), bulky: Pacer::new(CELLS_PER_STRAINED_S) }
    }

    /// Whether two copies of `list` may go to a client that showed `digest`. If so, they are charged.
    pub fn admit(&mut self, shared: &Shared, list: &Stalls, digest: u32) -> bool {
        let (now, cells) = (shared.now, list.cells().len());
        // A client that has no list at all would pay into any dead cell, so it does not wait.
        let may_wait = cells > SHORT_LIST
            && shared.strain.is_strained(now)
            && digest != Stalls::default().digest();
        let pacer = if may_wait { &mut self.bulky } else { &mut self.all };
        let is_free = pacer.is_free(now);
        if is_free {
            pacer.charge(now, 2 * cells);
        }
        is_free
    }
}
