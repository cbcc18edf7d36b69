//! Copies the parts of cells that this node mostly lacks, chunk by chunk.
//!
//! That only fills the store. The scans wait meanwhile, and then compare everything with each neighbour.
//! So a liar can slow this down, but hide nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::SliceRandom;
use thistle_crypto::PublicKey;
use thistle_overlay::Cell;
use thistle_protocol::replication::{Chunk, Key};
use thistle_protocol::{Time, position_of};

use super::chunk_copy::{ChunkCopy, Outcome};
use super::run::{Stride, stripes};
use super::schedule::Schedule;
use super::touches;
use crate::Result;
use crate::holdings::Holdings;
use crate::records::CHUNK_BYTES;
use crate::shared::Shared;

/// Copying in chunks stops at a chunk of which less than one item in this many was new.
const LEAST_NEW_SHARE: usize = 8;
/// It also stops at a range that has failed this often. The scans then copy that item by item.
const MAX_FAILURES: u32 = 4;
/// About 3 MB. One source is asked for a third of that, which its stream holds.
const MAX_UNDER_WAY: usize = 96;
const MAX_FROM_ONE: usize = 28;
/// A long inbox is copied in stripes of about so many chunks. The last of each reaches into the next stripe.
const STRIPE_CHUNKS: u128 = 16;
/// How long a part that has been tried is not tried again.
const MEMORY: Duration = Duration::from_secs(120);

/// A standby that is next in line is all that its cell has in reserve, so it refills this much faster.
pub const NEXT_IN_LINE_HASTE: u32 = 4;

/// How soon a part is needed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Someone may wait for it.
    Pressing,
    /// After one more loss.
    Next,
    #[default]
    Spare,
}

impl Need {
    fn of(cell: Cell, holdings: &Holdings) -> Self {
        if touches(&holdings.close, cell) {
            Self::Pressing
        } else if touches(&holdings.next, cell) {
            Self::Next
        } else {
            Self::Spare
        }
    }
}

#[derive(Default)]
struct Part {
    /// The highest key from which a chunk has been tried, or is about to be.
    after: Option<Key>,
    /// How many stripes it has in the queue or under way.
    stripes: usize,
    is_exhausted: bool,
    need: Need,
}

impl Part {
    fn is_running(&self) -> bool {
        self.stripes > 0
    }
}

/// A range whose chunks are taken one after another. It is all of a part, unless that has a long inbox.
struct Stripe {
    cell: Cell,
    /// Where the next chunk starts.
    after: Option<Key>,
    until: Option<Key>,
    /// Its next chunk may have come with the stripe before it.
    may_overlap: bool,
    failures: u32,
    /// The members that agreed last time, which are the best sources.
    agreeing: Vec<PublicKey>,
}

#[derive(Default)]
pub(super) struct ChunkCopies {
    parts: BTreeMap<Cell, Part>,
    /// Those that wait for a source, in order of need.
    queue: VecDeque<Stripe>,
    /// Oldest first.
    under_way: Vec<(Stripe, ChunkCopy)>,
    /// The sources of the first in the queue have all that they can be asked for.
    are_sources_full: bool,
    /// The last few sources that failed. A liar would, so they are asked only for digests.
    passed: Vec<PublicKey>,
    schedule: Schedule,
    holdings: Holdings,
    /// When a standby's next chunk may be asked for.
    refill_at: Time,
    active_at: Time,
    /// Some part has stopped since this was last taken.
    pub has_ended: bool,
}

impl ChunkCopies {
    /// Starts on `cell` above `after`, unless that has been tried. Returns whether it is running.
    pub fn start(&mut self, cell: Cell, after: Option<Key>) -> bool {
        let is_new = !self.parts.contains_key(&cell);
        let part = self.parts.entry(cell).or_default();
        if !part.is_running() && !part.is_exhausted && (is_new || after > part.after) {
            (part.after, part.stripes) = (after, 1);
            part.need = Need::of(cell, &self.holdings);
            if part.need == Need::Pressing {
                self.schedule.plan(cell, after);
            }
            let need = part.need;
            let place = self.queue.partition_point(|other| self.need(&other.cell) <= need);
            let (until, agreeing) = (None, Vec::new());
            let stripe = Stripe { cell, after, until, may_overlap: false, failures: 0, agreeing };
            self.queue.insert(place, stripe);
        }
        self.parts[&cell].is_running()
    }

    /// The awaited cells that are being copied, with those of their parts that are done.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        let is_pressed = self.is_pressed();
        let parts = self.parts.iter().take_while(move |_| is_pressed);
        parts.filter(|(_, part)| part.need == Need::Pressing).map(|(cell, _)| *cell)
    }

    fn is_pressed(&self) -> bool {
        !self.is_idle()
            && self.parts.values().any(|part| part.is_running() && part.need == Need::Pressing)
    }

    fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.under_way.is_empty()
    }

    /// Each link asks this about each of its waiting scans, and most of those are a part exactly.
    pub fn is_running_in(&self, cell: Cell) -> bool {
        let mut running = self.queue.iter().chain(self.under_way.iter().map(|(own, _)| own));
        self.parts.get(&cell).is_some_and(Part::is_running)
            || running.any(|own| own.cell.intersection(cell).is_some())
    }

    /// Drops the work in cells that are no longer held, and what is too old to be of use.
    pub fn keep_to(&mut self, now: Time, holdings: &Holdings) {
        let is_idle = self.is_idle();
        if is_idle && now - self.active_at >= MEMORY {
            *self = Self { has_ended: self.has_ended, ..Self::default() };
        }
        if !self.is_pressed() {
            self.schedule = Schedule::default();
        }
        if *holdings != self.holdings {
            self.holdings = holdings.clone();
        }
        for (cell, part) in self.parts.iter_mut().filter(|(_, part)| part.is_running()) {
            let before = std::mem::replace(&mut part.need, Need::of(*cell, holdings));
            if part.need == Need::Pressing && before != Need::Pressing {
                self.schedule.plan(*cell, part.after);
            }
        }
        self.are_sources_full = false;
        let count = self.parts.len();
        self.parts.retain(|cell, _| cell.without(holdings.cells()).is_empty());
        self.has_ended |= self.parts.len() < count;
        self.queue.retain(|stripe| self.parts.contains_key(&stripe.cell));
        self.queue.make_contiguous().sort_by_key(|stripe| self.parts[&stripe.cell].need);
        self.under_way.retain(|(stripe, _)| self.parts.contains_key(&stripe.cell));
    }

    pub fn hear(
        &mut self,
        shared: &Shared,
        from: PublicKey,
        id: u64,
        chunk: Chunk,
        items: Option<Vec<u8>>,
    ) {
        if let Some((_, copy)) = self.under_way.iter_mut().find(|(_, copy)| copy.id == id) {
            copy.hear(shared.now, from, chunk, items);
            self.are_sources_full &= from != copy.source;
        }
    }

    /// Stores the oldest agreed chunk, and returns whether there was one.
    pub fn store_next(&mut self, shared: &mut Shared, last_copied: &mut Time) -> Result<bool> {
        let agreed = |(index, (_, copy)): (usize, &(Stripe, ChunkCopy))| match copy.outcome(shared)
        {
            Outcome::Agreed(chunk) => Some((index, chunk)),
            _ => None,
        };
        let Some((index, chunk)) = self.under_way.iter().enumerate().find_map(agreed) else {
            return Ok(false);
        };
        let (stripe, mut copy) = self.under_way.remove(index);
        let bytes = copy.bytes();
        let Some((new, total)) = copy.store(shared)? else {
            self.fail(shared, stripe, &copy);
            return Ok(true);
        };
        let Stripe { cell, until, .. } = stripe;
        if self.need(&cell) == Need::Pressing {
            self.schedule.note_stored(&chunk, bytes);
            if new > 0 {
                *last_copied = shared.now;
            }
        }
        let part = self.parts.entry(cell).or_default();
        part.after = part.after.max(chunk.through);
        part.is_exhausted |= chunk.through.is_none();
        let is_left = chunk.through.is_some() && until.is_none_or(|end| chunk.through < Some(end));
        if !is_left || new * LEAST_NEW_SHARE < total && !stripe.may_overlap {
            self.end(cell);
            return Ok(true);
        }
        let stride = Stride::of(chunk.after, chunk.through);
        let cuts = stride.map(|stride| stride.cuts(until, STRIPE_CHUNKS)).unwrap_or_default();
        part.after = part.after.max(cuts.last().copied());
        part.stripes += cuts.len();
        for (after, until) in stripes(chunk.through, &cuts, until).rev() {
            let (may_overlap, agreeing) = (after != chunk.through, copy.holders(chunk).collect());
            self.go_on(Stripe { cell, after, until, may_overlap, failures: 0, agreeing });
        }
        Ok(true)
    }

    fn fail(&mut self, shared: &Shared, stripe: Stripe, copy: &ChunkCopy) {
        self.are_sources_full = false;
        self.passed.retain(|source| *source != copy.source);
        self.passed.insert(0, copy.source);
        self.passed.truncate(shared.network.quorum().faults());
        match stripe.failures + 1 {
            MAX_FAILURES => self.end(stripe.cell),
            failures => self.go_on(Stripe { failures, agreeing: copy.most_alike(), ..stripe }),
        }
    }

    /// Few parts at a time keep the new items close together, which spares the store merges.
    fn go_on(&mut self, stripe: Stripe) {
        let need = self.need(&stripe.cell);
        self.queue.insert(self.queue.partition_point(|it| self.need(&it.cell) < need), stripe);
    }

    /// Ends one of the stripes of `cell`.
    fn end(&mut self, cell: Cell) {
        if let Some(part) = self.parts.get_mut(&cell) {
            part.stripes -= 1;
            self.has_ended |= !part.is_running();
        }
    }

    /// Asks again where answers are missing, and starts on more chunks.
    pub fn advance(&mut self, shared: &mut Shared) {
        let has_failed = |(_, copy): &mut (Stripe, ChunkCopy)| match copy.outcome(shared) {
            Outcome::Waiting(_) | Outcome::Agreed(_) => false,
            Outcome::Late => !copy.ask(shared),
            Outcome::Disputed => true,
        };
        for (stripe, copy) in Vec::from_iter(self.under_way.extract_if(.., has_failed)) {
            self.fail(shared, stripe, &copy);
        }
        self.schedule.pacer.begin_turn(shared.now);
        while self.next_start().is_some_and(|at| at <= shared.now)
            && let Some(stripe) = self.queue.pop_front()
        {
            match self.next_copy(shared, &stripe) {
                Some(copy) => self.under_way.push((stripe, copy)),
                None if self.are_sources_full => self.go_on(stripe),
                None => self.end(stripe.cell),
            }
        }
    }

    fn need(&self, cell: &Cell) -> Need {
        self.parts.get(cell).map_or(Need::Spare, |part| part.need)
    }

    /// When the first part of the queue may go, if there is room.
    fn next_start(&self) -> Option<Time> {
        let has_room = self.under_way.len() < MAX_UNDER_WAY && !self.are_sources_full;
        let first = self.queue.front().filter(|_| has_room)?;
        let is_pressing = self.need(&first.cell) == Need::Pressing;
        Some(if is_pressing { self.schedule.pacer.free_at() } else { self.refill_at })
    }

    fn next_copy(&mut self, shared: &mut Shared, stripe: &Stripe) -> Option<ChunkCopy> {
        let Stripe { cell, after, failures, .. } = *stripe;
        let part = self.parts.get(&cell)?;
        let position = after.and_then(|key| cell.next_from(position_of(&key.address)));
        let size = shared.network.quorum().size();
        let group = shared.roster().nearest(position.unwrap_or(cell.first()), size);
        let is_silent = |key: &PublicKey| shared.membership.is_silent(shared.now, key);
        // A full link loses or delays the pongs of all at once, and that must not end the copy.
        let is_asked = |key: &PublicKey| {
            *key != shared.key && (!is_silent(key) || shared.pipelines.is_heard(shared.now, key))
        };
        let mut members = Vec::from_iter(group.iter().map(|seat| seat.key).filter(is_asked));
        members.shuffle(&mut shared.rng);
        // A slow source has more chunks under way and less room, and so is given fewer.
        let rank = |member: &PublicKey| {
            let load = self.under_way.iter().filter(|(_, copy)| copy.awaits_items(member)).count();
            let is_full = load >= shared.pipelines.pages(member).min(MAX_FROM_ONE);
            let doubts = (
                is_silent(member),
                self.passed.contains(member),
                !stripe.agreeing.contains(member),
            );
            (doubts, is_full, load)
        };
        let source = members.iter().copied().min_by_key(rank)?;
        (_, self.are_sources_full, _) = rank(&source);
        if self.are_sources_full {
            return None;
        }
        self.active_at = shared.now;
        if part.need != Need::Pressing {
            let each = Duration::from_secs(CHUNK_BYTES as u64) / shared.config.refill_bytes_per_s;
            let each = if part.need == Need::Next { each / NEXT_IN_LINE_HASTE } else { each };
            // A late turn does not slow it down, and a pause saves nothing up.
            self.refill_at = (self.refill_at + each).max(shared.now + each / 2);
        } else if members.iter().filter(|member| !is_silent(member)).count() + 1 >= size {
            // A group that is short of a second member cannot wait.
            self.schedule
                .note_asked(shared.now, self.holdings.close.iter().map(|cell| cell.share()).sum());
        }
        Some(ChunkCopy::start(shared, (cell, after), &members, source, failures))
    }

    pub fn next_deadline(&self, shared: &Shared) -> Option<Time> {
        let due = |(_, copy): &(Stripe, ChunkCopy)| match copy.outcome(shared) {
            Outcome::Waiting(due) => due,
            Outcome::Agreed(_) => shared.pacer.free_at(),
            Outcome::Late | Outcome::Disputed => shared.now,
        };
        let next = self.next_start();
        self.under_way.iter().map(due).chain(next).chain(self.has_ended.then_some(shared.now)).min()
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::time::Instant;

    use thistle_overlay::Prefix;

    use super::*;

    /// The best of many tries, so that a busy machine cannot lengthen it.
    fn quickest(ask: impl Fn() -> bool) -> Duration {
        let time = |_| {
            let start = Instant::now();
            assert!(black_box(ask()));
            start.elapsed()
        };
        (0..200).map(time).min().unwrap()
    }

    /// Virtual time charges nothing for a search, so this is timed, against a search on the same machine.
    #[test]
    fn a_waiting_scan_finds_its_running_part_without_a_search_of_all_parts() {
        let cells = Vec::from_iter(Prefix::ROOT.parts(15).into_iter().map(Prefix::cell));
        let mut chunk_copies = ChunkCopies::default();
        cells.iter().for_each(|cell| assert!(chunk_copies.start(*cell, None)));
        let last = *cells.iter().max().unwrap();
        let search =
            quickest(|| cells.iter().any(|own| black_box(own).intersection(last).is_some()));
        let lookup = quickest(|| black_box(&chunk_copies).is_running_in(last));
        assert!(lookup * 10 < search, "{lookup:?}, and {search:?} for a search");
    }
}
