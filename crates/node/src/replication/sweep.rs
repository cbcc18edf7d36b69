//! Drops the records of released cells, a little at a time.

use std::collections::VecDeque;
use std::time::Duration;

use thistle_overlay::Cell;
use thistle_protocol::Time;
use thistle_protocol::replication::Key;

use crate::Result;
use crate::shared::Shared;

const STEP_ITEMS: usize = 256;
/// A node that only copied ahead hands nothing over, yet a liar may have shown it alone half of a
/// conflict. So its copy stays for as long as its members take to read a quiet log three times.
const LINGER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Sweeper {
    /// Released and not held.
    unwanted: Vec<Cell>,
    /// Those that may still hold something, each with when to start and how far it has been swept.
    /// The earliest is first.
    unswept: VecDeque<(Cell, Time, Option<Key>)>,
    /// The cells that become unwanted next have been handed over, and need not linger.
    pub has_handed_over: bool,
}

impl Sweeper {
    /// Sets the cells to empty. It must be called whenever one stops being unwanted.
    pub fn aim(&mut self, now: Time, unwanted: Vec<Cell>) {
        self.unswept.retain(|(cell, ..)| unwanted.contains(cell));
        let new = unwanted.iter().filter(|cell| !self.unwanted.contains(cell));
        let start = if std::mem::take(&mut self.has_handed_over) { now } else { now + LINGER };
        self.unswept.extend(new.map(|cell| (*cell, start, None)));
        self.unswept.make_contiguous().sort_by_key(|(_, start, _)| *start);
        self.unwanted = unwanted;
    }

    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        if self.next_deadline(shared).is_some_and(|due| due <= shared.now)
            && let Some((cell, start, after)) = self.unswept.pop_front()
        {
            let (count, through) = shared.records.purge_items(cell, after, STEP_ITEMS)?;
            shared.pacer.charge(shared.now, 4 * count);
            if through.is_some() {
                self.unswept.push_front((cell, start, through));
            }
        }
        Ok(())
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        self.unswept.front().map(|(_, start, _)| shared.pacer.free_at().max(*start))
    }
}
