//! Drops the records of released cells, a little at a time.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_overlay::Cell;
use thistle_protocol::Time;
use thistle_protocol::replication::Key;

use crate::Result;
use crate::shared::Shared;

const STEP_ITEMS: usize = 256;
/// A cell that was only copied ahead stays this long, since a neighbour that was silent once often is again.
const LINGER: Duration = Duration::from_secs(20);

/// A cell that may still hold something.
struct Unswept {
    cell: Cell,
    start: Time,
    swept_through: Option<Key>,
}

#[derive(Default)]
pub(crate) struct Sweeper {
    /// Released and not held.
    unwanted: Vec<Cell>,
    /// The earliest is first.
    unswept: VecDeque<Unswept>,
    /// The cells that become unwanted next have been handed over, and need not linger.
    pub has_handed_over: bool,
}

impl Sweeper {
    /// Sets the cells to empty. It must be called whenever one stops being unwanted.
    pub fn aim(&mut self, now: Time, unwanted: Vec<Cell>) {
        self.unswept.retain(|it| unwanted.contains(&it.cell));
        let new = unwanted.iter().filter(|cell| !self.unwanted.contains(cell));
        let is_handed_over = std::mem::take(&mut self.has_handed_over);
        let start = if is_handed_over { now } else { now + LINGER };
        self.unswept.extend(new.map(|&cell| Unswept { cell, start, swept_through: None }));
        self.unswept.make_contiguous().sort_by_key(|it| it.start);
        self.unwanted = unwanted;
    }

    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        if self.next_deadline(shared).is_some_and(|due| due <= shared.now)
            && let Some(next) = self.unswept.pop_front()
        {
            let (count, swept_through) =
                shared.records.purge_items(next.cell, next.swept_through, STEP_ITEMS)?;
            shared.pacer.charge(shared.now, 4 * count);
            if swept_through.is_some() {
                self.unswept.push_front(Unswept { swept_through, ..next });
            }
        }
        Ok(())
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        self.unswept.front().map(|it| shared.pacer.free_at().max(it.start))
    }
}
