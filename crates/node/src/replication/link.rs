//! How far one neighbour has been copied.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_overlay::Cell;
use thistle_protocol::Time;
use thistle_protocol::replication::{Answer, Chunk, Cursor, SpendVersion};
use thistle_store::StoreExt;

use super::arrears::Arrears;
use super::page_copy::{PageCopy, Progress, Task};
use super::scan::{Extent, Scan};
use super::{Common, touches};
use crate::Result;
use crate::records::LINKS;
use crate::shared::Shared;

const PARTS_AT_ONCE: usize = 16;
/// Of those that nobody waits for.
const IDLE_PARTS_AT_ONCE: usize = 2;
/// With more scans waiting than this, logged chunks are given up on, and all is compared afresh.
const MAX_WAITING: usize = 4096;
/// With so many, no scan is divided further. A liar could make every page look like a long inbox's.
const MAX_WAITING_TO_DIVIDE: usize = MAX_WAITING / 4;
/// The pause before each page of a review.
const REVIEW_PAUSE: Duration = Duration::from_millis(25);

/// The row of a link that has lone entries, and back. Release 0.5.0 knows none, and would take them for copied.
pub(super) fn alias(key: PublicKey) -> PublicKey {
    PublicKey(key.0.map(|byte| !byte))
}

/// All that the neighbour held in `cells` at `cursor` is held here or is lone, unless it dropped it first.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Coverage {
    cursor: Option<Cursor>,
    cells: Vec<Cell>,
    drops: u64,
}

pub(super) struct Link {
    peer: PublicKey,
    coverage: Coverage,
    saved: Coverage,
    /// That lies under the [`alias`].
    pub is_aliased: bool,
    /// The first follows the log. The rest compare cells, or fetch arrears.
    page_copies: Vec<PageCopy>,
    /// Parts of long cells and logged chunks, which wait for a page copy or for a copy of chunks to end.
    waiting: Vec<Scan>,
    /// The cursor when no logged chunk was still to be compared. A restart goes on from there.
    settled: Option<Cursor>,
    /// The next page of the log is wanted at once, with the newest entries.
    is_hurried: bool,
    /// The cursor last hurried toward. A liar's can never be reached, so each is chased only once.
    chased: Option<Cursor>,
    is_new: bool,
    /// As many pages of scans are under way as the path has room for.
    is_full: bool,
    pub keep_until: Time,
    pub answered_at: Option<Time>,
}

impl Link {
    pub fn new(peer: PublicKey, coverage: Coverage, keep_until: Time) -> Self {
        Self {
            peer,
            saved: coverage.clone(),
            is_aliased: false,
            settled: coverage.cursor,
            coverage,
            page_copies: vec![PageCopy::new(Task::Tail)],
            waiting: Vec::new(),
            is_hurried: false,
            chased: None,
            is_new: true,
            is_full: false,
            keep_until,
            answered_at: None,
        }
    }

    pub fn is_new(&self) -> bool {
        self.is_new
    }

    pub fn drops(&self) -> u64 {
        self.coverage.drops
    }

    pub fn hear_drops(&mut self, drops: u64) {
        self.coverage.drops = self.coverage.drops.max(drops);
    }

    pub fn scanned(&self) -> &[Cell] {
        &self.coverage.cells
    }

    pub fn covers(&self, common: &Common, cell: Cell) -> bool {
        let is_in_doubt = |scan: Scan| scan.is_of_chunk() && scan.cell.intersection(cell).is_some();
        self.has_scanned(cell)
            && !self.unfinished().any(is_in_doubt)
            && !common.arrears.any_in(&self.peer, cell)
    }

    fn unfinished(&self) -> impl Iterator<Item = Scan> {
        self.page_copies.iter().filter_map(PageCopy::scan).chain(self.waiting.iter().copied())
    }

    fn has_scanned(&self, cell: Cell) -> bool {
        let overlaps = |own: &Cell| own.intersection(cell).is_some();
        cell.without(self.coverage.cells.iter().copied().filter(overlaps)).is_empty()
    }

    pub fn has_reached(&self, goal: Cursor) -> bool {
        self.coverage.cursor.is_some_and(|own| own.log == goal.log && own.entries >= goal.entries)
    }

    pub fn follows_another_log(&self, log: u64) -> bool {
        self.coverage.cursor.is_some_and(|cursor| cursor.log != log)
    }

    pub fn scans(&self) -> usize {
        self.unfinished().count()
    }

    pub fn due(&self) -> Option<Time> {
        self.page_copies
            .iter()
            .filter(|page_copy| !(self.is_full && page_copy.needs_room()))
            .map(PageCopy::due)
            .min()
    }

    /// Returns whether that gave the link something to do.
    pub fn hurry(&mut self, now: Time, goal: Option<Cursor>) -> bool {
        if let Some(goal) = goal
            && (self.has_reached(goal) || self.chased.replace(goal) == Some(goal))
        {
            return false;
        }
        self.is_hurried = true;
        self.page_copies[0].hurry(now);
        true
    }

    /// Reads the log to its end soon. A question that is under way stands, or a stream of changes
    /// would let none be answered.
    pub fn hear_change(&mut self, now: Time) {
        self.is_hurried = true;
        self.poll_now(now);
    }

    pub fn poll_now(&mut self, now: Time) {
        self.page_copies[0].ask_now(now);
    }

    /// Has the next page of the log asked for, since the question has changed.
    pub fn end_feed(&mut self) {
        self.page_copies[0].end_feed();
    }

    pub fn poll_by(&mut self, time: Time) {
        self.page_copies[0].rest_until_at_most(time);
    }

    /// Fetches the arrears that are due, a page at a time.
    pub fn start_batch(&mut self, now: Time, arrears: &mut Arrears) {
        if !self.page_copies.iter().any(PageCopy::is_batch) {
            let entries = arrears.take_due(&self.peer);
            self.page_copies
                .extend((!entries.is_empty()).then(|| PageCopy::of(Task::Batch, now, entries)));
        }
    }

    /// Looks at the lone entries that are due, a page at a time.
    pub fn start_review(&mut self, now: Time, common: &mut Common) {
        if !self.page_copies.iter().any(PageCopy::is_review) {
            let entries = common.intake.lone.take_due(&self.peer);
            let start = now + REVIEW_PAUSE;
            self.page_copies
                .extend((!entries.is_empty()).then(|| PageCopy::of(Task::Review, start, entries)));
        }
    }

    /// Gives up all that is known of `cells`, and compares them afresh.
    pub fn uncover(&mut self, common: &mut Common, cells: &[Cell]) {
        let covered = std::mem::take(&mut self.coverage.cells).into_iter();
        self.coverage.cells = covered.flat_map(|own| own.without(cells.iter().copied())).collect();
        let is_spoilt = |scan: Scan| !scan.is_of_chunk() && touches(cells, scan.cell);
        self.waiting.retain(|scan| !is_spoilt(*scan));
        let spoilt = self.page_copies.extract_if(.., |it| it.scan().is_some_and(is_spoilt));
        spoilt.for_each(|page_copy| page_copy.abandon(common));
        self.plan_scans(common);
    }

    /// Fits the link to the cells that are now held.
    pub fn follow_held(&mut self, shared: &mut Shared, common: &mut Common) {
        self.is_new = false;
        self.trim_cells(&common.held);
        let held = common.held.clone();
        let is_dropped = |scan: Scan| !scan.cell.without(held.iter().copied()).is_empty();
        let mut dropped = Vec::from_iter(self.waiting.extract_if(.., |scan| is_dropped(*scan)));
        for page_copy in
            self.page_copies.extract_if(.., |page_copy| page_copy.scan().is_some_and(is_dropped))
        {
            dropped.extend(page_copy.scan());
            page_copy.abandon(common);
        }
        // What is left of any other scan is planned afresh.
        let chunks = dropped.into_iter().filter(Scan::is_of_chunk);
        self.waiting.extend(chunks.flat_map(|scan| scan.within(&held)));
        // A page that is still to be cut would leave out the new cells, behind their scans' backs.
        self.is_hurried |= self.page_copies[0].ask_afresh(shared.now);
        self.plan_scans(common);
        self.start_batch(shared.now, &mut common.arrears);
        if self.coverage.cells != self.saved.cells {
            self.save(shared, common);
        }
    }

    /// Keeps only the coverage of held cells, in as few pieces as they allow.
    fn trim_cells(&mut self, held: &[Cell]) {
        let pieces = |cell: &Cell| match self.has_scanned(*cell) {
            true => vec![*cell],
            false => self.coverage.cells.iter().filter_map(|own| own.intersection(*cell)).collect(),
        };
        self.coverage.cells = held.iter().flat_map(pieces).collect();
    }

    /// A scan finds what came before the cursor, so it starts only once there is one.
    fn plan_scans(&mut self, common: &Common) {
        for cell in common.held.iter().filter(|_| self.coverage.cursor.is_some()) {
            let scanned =
                self.unfinished().filter(|scan| !scan.is_of_chunk()).map(|scan| scan.cell);
            let missing = cell.without(self.coverage.cells.iter().copied().chain(scanned));
            let scan = |cell| Task::Scan(Scan::of_cell(cell));
            self.page_copies.extend(missing.into_iter().map(scan).map(PageCopy::new));
        }
        self.start_waiting(common);
    }

    pub fn start_waiting(&mut self, common: &Common) {
        for (is_pressing, most) in [(true, PARTS_AT_ONCE), (false, IDLE_PARTS_AT_ONCE)] {
            let is_alike = |scan: &Scan| common.is_pressing(&self.peer, scan.cell) == is_pressing;
            let scans = self.page_copies.iter().filter_map(PageCopy::scan).filter(is_alike);
            let running = scans.filter(|scan| scan.extent != Extent::Whole).count();
            let is_free =
                |scan: &mut Scan| is_alike(scan) && !common.chunk_copies.is_running_in(scan.cell);
            let next = self.waiting.extract_if(.., is_free).take(most.saturating_sub(running));
            self.page_copies.extend(next.map(|scan| PageCopy::new(Task::Scan(scan))));
        }
    }

    /// Forgets all that was compared, and starts again behind `cursor`.
    fn start_afresh(&mut self, common: &mut Common, cursor: Cursor, drops: u64) {
        self.coverage = Coverage { cursor: Some(cursor), cells: Vec::new(), drops };
        self.settled = Some(cursor);
        self.page_copies.drain(1..).for_each(|page_copy| page_copy.abandon(common));
        self.waiting.clear();
        common.arrears.forget(&self.peer);
        self.plan_scans(common);
    }

    /// Moves the cursor on. The cells of `chunks` and the `overflow` do not count as covered until they are compared.
    fn follow(
        &mut self,
        common: &mut Common,
        cursor: Cursor,
        chunks: &[Chunk],
        overflow: Option<Cell>,
    ) {
        common.has_grown |= self.coverage.cursor.replace(cursor) != Some(cursor);
        let is_planned = |scan: &Scan| {
            self.waiting.iter().any(|other| other.is_of_overflow() && other.cell.covers(scan.cell))
        };
        let overflow = common.held.iter().filter_map(|cell| cell.intersection(overflow?));
        let mut scans =
            Vec::from_iter(overflow.flat_map(Scan::of_overflow).filter(|it| !is_planned(it)));
        scans.extend(chunks.iter().flat_map(|chunk| Scan::of_chunk(chunk).within(&common.held)));
        for &scan in &scans {
            if !self.waiting.iter_mut().rev().any(|earlier| earlier.join(scan)) {
                self.waiting.push(scan);
            }
            if self.waiting.len() > MAX_WAITING {
                break;
            }
        }
        if !scans.is_empty() && self.waiting.len() > MAX_WAITING {
            self.start_afresh(common, cursor, self.coverage.drops);
        } else if !scans.is_empty() {
            self.start_waiting(common);
        }
        if !self.unfinished().any(|scan| scan.is_of_chunk()) {
            self.settled = Some(cursor);
        }
    }

    pub fn hear(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        id: u64,
        log: u64,
        drops: u64,
        answer: Answer,
    ) {
        // An older copy of a disk has the same log. None of its reports would count under the newer one's drops.
        let is_from_new_disk = self.follows_another_log(log) || drops < self.coverage.drops;
        let Some(page_copy) = self.page_copies.iter_mut().find(|page_copy| page_copy.awaits(id))
        else {
            return;
        };
        if is_from_new_disk && !matches!(answer, Answer::Start(_)) {
            // Its empty hands would pass for a copy of the old disk, whose report may yet count.
            self.page_copies.drain(..).for_each(|page_copy| page_copy.abandon(common));
            self.page_copies.push(PageCopy::new(Task::Tail));
            (self.coverage, self.settled) = (Coverage::default(), None);
            common.arrears.forget(&self.peer);
            return self.waiting.clear();
        }
        if let Some(waited) = page_copy.waited(shared) {
            shared.strain.answered(shared.now, waited);
        }
        let progress = page_copy.hear(shared, common, id, self.coverage.cursor, answer);
        self.hear_drops(drops);
        let Some(Progress::Restart(cursor)) = progress else { return };
        self.start_afresh(common, cursor, drops);
        if self.is_hurried {
            self.page_copies[0].hurry(shared.now);
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.answered_at.is_some() && self.page_copies[0].is_catching_up()
    }

    pub fn hear_versions(
        &mut self,
        shared: &Shared,
        from: PublicKey,
        id: u64,
        versions: &[Option<SpendVersion>],
    ) {
        for page_copy in self.page_copies.iter_mut().filter(|page_copy| page_copy.awaits(id)) {
            page_copy.hear_versions(shared, from, versions);
        }
    }

    pub fn wake_pages(&mut self, now: Time) {
        self.page_copies.iter_mut().for_each(|page_copy| page_copy.wake_page(now));
    }

    pub fn advance(&mut self, shared: &mut Shared, common: &mut Common) -> Result {
        let (mut index, mut has_room) = (0, false);
        let most = shared.pipelines.pages(&self.peer);
        let mut pages = self.page_copies.iter().filter(|page_copy| page_copy.takes_room()).count();
        loop {
            // Looking through the waiting scans is dear, so it is not done for each page copy that ends.
            if index == self.page_copies.len() && std::mem::take(&mut has_room) {
                self.start_waiting(common);
            }
            self.is_full = pages >= most;
            let Some(page_copy) = self.page_copies.get_mut(index) else { return Ok(()) };
            if self.is_full && page_copy.needs_room() {
                index += 1;
                continue;
            }
            let cursor = self.coverage.cursor;
            pages -= usize::from(page_copy.takes_room());
            let progress =
                page_copy.advance(shared, common, self.peer, cursor, &mut self.is_hurried)?;
            pages += usize::from(progress.is_none() && page_copy.takes_room());
            match progress {
                Some(Progress::Followed(cursor, chunks, overflow)) => {
                    self.follow(common, cursor, &chunks, overflow)
                }
                Some(Progress::Finished) => {
                    let page_copy = self.page_copies.remove(index);
                    if let Some(scan) = page_copy.scan().filter(|scan| !scan.is_of_chunk())
                        && !self.unfinished().any(|it| it.cell == scan.cell && !it.is_of_chunk())
                    {
                        self.coverage.cells.push(scan.cell);
                        self.trim_cells(&common.held);
                        // A scan can take minutes, so a restart must not have to repeat it.
                        self.save(shared, common);
                    }
                    if page_copy.is_batch() {
                        common.arrears.settle(&self.peer);
                        self.start_batch(shared.now, &mut common.arrears);
                    }
                    if page_copy.is_review() {
                        common.intake.lone.settle(shared.records.store_mut(), &self.peer);
                    }
                    page_copy.abandon(common);
                    (common.has_grown, has_room) = (true, true);
                    continue;
                }
                Some(Progress::Deferred(scan)) => {
                    self.page_copies.remove(index).abandon(common);
                    self.waiting.extend(scan.parts());
                    has_room = true;
                    continue;
                }
                Some(Progress::Divided(scan, cuts))
                    if self.waiting.len() < MAX_WAITING_TO_DIVIDE =>
                {
                    self.page_copies.remove(index).abandon(common);
                    self.waiting.extend(scan.stripes(&cuts));
                    has_room = true;
                    continue;
                }
                Some(Progress::Restart(_) | Progress::Divided(..)) | None => {}
            }
            index += 1;
        }
    }

    /// A saved coverage may be behind, but must never name a cell that has since been dropped.
    pub fn save(&mut self, shared: &mut Shared, common: &Common) {
        let earliest = common.arrears.earliest(&self.peer).unwrap_or(u64::MAX);
        let cursor = self.settled.map(|at| Cursor { entries: at.entries.min(earliest), ..at });
        let cells =
            self.coverage.cells.iter().flat_map(|it| it.without(common.intake.waived(&self.peer)));
        let coverage = Coverage { cursor, cells: cells.collect(), drops: self.coverage.drops };
        if self.saved != coverage {
            if self.is_aliased != (common.intake.lone.count(&self.peer) > 0) {
                shared.records.store_mut().delete(LINKS, &self.row().0);
                self.is_aliased = !self.is_aliased;
            }
            self.saved = coverage;
            shared.records.store_mut().save(LINKS, &self.row().0, &self.saved);
        }
    }

    fn row(&self) -> PublicKey {
        if self.is_aliased { alias(self.peer) } else { self.peer }
    }

    pub fn close(&mut self, shared: &mut Shared, common: &mut Common) {
        self.page_copies.drain(..).for_each(|page_copy| page_copy.abandon(common));
        common.arrears.forget(&self.peer);
        common.intake.lone.forget(shared.records.store_mut(), &self.peer);
        if self.saved != Coverage::default() {
            shared.records.store_mut().delete(LINKS, &self.row().0);
        }
    }
}
