//! One stream of pages from one neighbour: ask for a page, fetch what it shows is lacking, go on.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Cell;
use thistle_protocol::Time;
use thistle_protocol::limits::{MAX_LONG_PAGE_ENTRIES, MAX_PAGE_ENTRIES};
use thistle_protocol::replication::{
    Answer, Chunk, Cursor, Entry, Key, Query, SpendVersion, Tagged,
};

use super::fetch::Fetch;
use super::page::Page;
use super::scan::Scan;
use super::{Common, feeds};
use crate::Result;
use crate::shared::Shared;

/// A scan that lacks this much of a page has the rest copied in chunks.
const FEWEST_FOR_CHUNKS: usize = MAX_PAGE_ENTRIES / 4;
/// What an idle comparison counts as at least. An empty range here may be a full page at the neighbour.
const LEAST_LISTED: usize = MAX_PAGE_ENTRIES / 8;
/// A page copy that only asks about marks again gives up on a silent source after this many tries.
const RECONSIDER_TRIES: u32 = 3;
/// A neighbour ignores some ranges, and one that it has ignored this often keeps no other waiting.
const ROOM_TRIES: u32 = 4;
/// After a page this long, or when a hearing is near, the log is read again sooner. What is not
/// copied before a hearing must be copied while the cell pauses.
const LONG_PAGE_ENTRIES: usize = MAX_PAGE_ENTRIES / 3;
/// So many tags count as one entry. They take a twentieth of its room, but a page holds only twice as many.
const TAGS_PER_ENTRY: usize = 6;
const CLOSE_POLL: Duration = Duration::from_millis(100);
/// Members get a payment from its client, so a log seldom shows them anything new. One that shows
/// nothing, and lists an entry no more often than this, is read as rarely as an idle one.
const QUIET_ENTRY_GAP: Duration = Duration::from_millis(25);
/// Nobody waits for a quiet log, so its question is repeated as if it had been lost twice already.
const QUIET_TRIES: u32 = 2;
/// How often a page that waits for room among the lone entries looks for it.
const ROOM_POLL: Duration = Duration::from_millis(500);
/// With more writes waiting than this, the node's link may be full.
const CALM_WRITES: usize = 8;

#[derive(Clone, Copy)]
pub(super) enum Task {
    Tail,
    Scan(Scan),
    /// Fetches arrears.
    Batch,
    /// Looks at lone entries again.
    Review,
    Reconsider,
}

/// What a link learns from one of its page copies.
pub(super) enum Progress {
    /// The log does not reach back to the cursor, and ends here.
    Restart(Cursor),
    /// All of the log up to here is copied, except perhaps these chunks, and lone items in this cell.
    Followed(Cursor, Vec<Chunk>, Option<Cell>),
    /// The page copy is done, and so is its scan if it had one.
    Finished,
    /// The page copy is done, but this is still to be compared: in parts, and after any copy of chunks there.
    Deferred(Scan),
    /// The same, but in stripes between these keys.
    Divided(Scan, Vec<Key>),
}

/// What holds once a page is copied.
enum Goal {
    Tail { end: Cursor, chunks: Vec<Chunk>, more: bool, is_urgent: bool, length: usize },
    Scan { through: Option<Key> },
    None,
}

/// What a page of the log answers.
#[derive(Clone, Copy)]
struct Poll {
    after: Option<Cursor>,
    is_urgent: bool,
    wants_feed: bool,
}

impl Poll {
    fn of(query: &Query) -> Option<Self> {
        match *query {
            Query::Tail { after, is_urgent, wants_feed, .. } => {
                Some(Self { after, is_urgent, wants_feed })
            }
            Query::Brief { after, is_urgent, wants_feed, .. } => {
                Some(Self { after: Some(after), is_urgent, wants_feed })
            }
            _ => None,
        }
    }

    fn query(self, shared: &Shared, common: &Common) -> Query {
        let (Self { after, is_urgent, wants_feed }, cells) = (self, common.held.clone());
        let Some(after) = after.filter(|_| !common.served.is_empty()) else {
            return Query::Tail { after, cells, is_urgent, wants_feed };
        };
        let (served, salt) = (common.served.clone(), shared.records.known.salt());
        Query::Brief { after, cells, is_urgent, wants_feed, served, salt }
    }
}

enum Step {
    Resting,
    Asking {
        id: u64,
        query: Query,
    },
    /// For the entries of a brief page that it has no tags for.
    Completing {
        id: u64,
        query: Query,
        poll: Poll,
        end: Cursor,
        more: bool,
    },
    Copying(Box<Page>, Goal),
}

pub(super) struct PageCopy {
    task: Task,
    step: Step,
    due: Time,
    tries: u32,
    /// Someone waits for the page that is under way.
    is_awaited: bool,
    /// The log counts as busy until then. One empty page says little, as a cell may have paused.
    busy_until: Time,
    /// When the last page of the log was done, and whether this one has shown something lacking.
    read_at: Time,
    /// How many more times it must reach the log's end. What a long page left behind takes a second.
    ends_wanted: u8,
    has_news: bool,
    polled_at: Time,
    /// The id of the next page of the log, if that is to come unasked.
    fed_id: Option<u64>,
    /// When the last page came, which may be well before the turn that read it.
    heard_at: Time,
}

/// Only a poll shows how long answers take, so a node that must know that takes no fed pages.
fn is_calm(shared: &Shared) -> bool {
    shared.writes_in_flight <= CALM_WRITES && !shared.strain.is_strained(shared.now)
}

/// A fetch asks a whole group, and a poll draws a whole page from each neighbour. On a full link
/// their repeats would be what keeps the link full.
fn least_wait(shared: &Shared, is_awaited: bool) -> Duration {
    let is_patient = !is_awaited && shared.strain.is_strained(shared.now);
    if is_patient { shared.config.poll_interval * 2 } else { Duration::ZERO }
}

impl PageCopy {
    pub fn new(task: Task) -> Self {
        Self {
            task,
            step: Step::Resting,
            due: Time(0),
            tries: 0,
            is_awaited: false,
            busy_until: Time(0),
            read_at: Time(0),
            ends_wanted: 2,
            has_news: false,
            polled_at: Time(0),
            fed_id: None,
            heard_at: Time(0),
        }
    }

    /// A page copy that ends once nothing of `entries` is lacking.
    pub fn of(task: Task, now: Time, entries: Vec<Entry>) -> Self {
        let mut page_copy = Self::new(task);
        page_copy.begin_page(now, entries, Goal::None);
        page_copy
    }

    pub fn due(&self) -> Time {
        self.due
    }

    pub fn scan(&self) -> Option<Scan> {
        match self.task {
            Task::Scan(scan) => Some(scan),
            Task::Tail | Task::Batch | Task::Review | Task::Reconsider => None,
        }
    }

    /// How long the page of the log that has just come was waited for, if this is one.
    pub fn waited(&self, shared: &Shared) -> Option<Duration> {
        match self.step {
            Step::Resting => is_calm(shared).then_some(Duration::ZERO),
            _ => self.poll().map(|_| shared.now - self.polled_at),
        }
    }

    /// The question for a page of the log that is under way.
    fn poll(&self) -> Option<Poll> {
        if let Step::Asking { query, .. } = &self.step { Poll::of(query) } else { None }
    }

    /// Whether it has yet to copy most of what the log gained before this run.
    pub fn is_catching_up(&self) -> bool {
        self.ends_wanted > 0
    }

    pub fn is_batch(&self) -> bool {
        matches!(self.task, Task::Batch)
    }

    pub fn is_review(&self) -> bool {
        matches!(self.task, Task::Review)
    }

    /// Whether it is a scan between two pages.
    pub fn needs_room(&self) -> bool {
        matches!((self.task, &self.step), (Task::Scan(_), Step::Resting))
    }

    /// Whether it is a scan with a page under way.
    pub fn takes_room(&self) -> bool {
        let may_be_ignored = matches!(self.step, Step::Asking { .. }) && self.tries > ROOM_TRIES;
        self.scan().is_some() && !self.needs_room() && !may_be_ignored
    }

    pub fn awaits(&self, answered: u64) -> bool {
        self.awaited_id() == Some(answered)
    }

    fn awaited_id(&self) -> Option<u64> {
        match &self.step {
            Step::Asking { id, .. } | Step::Completing { id, .. } => Some(*id),
            Step::Copying(page, _) => page.fetch.as_ref().map(|fetch| fetch.id),
            Step::Resting => self.fed_id,
        }
    }

    /// Asks at once, unless an awaited page is already on its way or being copied.
    pub fn hurry(&mut self, now: Time) {
        match &self.step {
            Step::Copying(..) if self.is_awaited => {}
            Step::Copying(..) => self.due = now,
            Step::Asking { .. } | Step::Completing { .. } if self.is_awaited && self.tries <= 1 => {
            }
            _ => (self.step, self.due, self.tries) = (Step::Resting, now, 0),
        }
    }

    /// Ends a rest, or the pause before a resend.
    pub fn ask_now(&mut self, now: Time) {
        if !matches!(self.step, Step::Copying(..)) {
            self.due = now;
        }
    }

    pub fn rest_until_at_most(&mut self, time: Time) {
        if matches!(self.step, Step::Resting) && self.fed_id.is_none() {
            self.due = self.due.min(time);
        }
    }

    pub fn end_feed(&mut self) {
        self.fed_id = None;
    }

    /// Forgets the question that is under way, and returns whether it was awaited.
    pub fn ask_afresh(&mut self, now: Time) -> bool {
        self.fed_id = None;
        let (Step::Asking { .. } | Step::Completing { .. }) = &self.step else { return false };
        (self.step, self.due) = (Step::Resting, now);
        self.is_awaited
    }

    pub fn wake_page(&mut self, now: Time) {
        if matches!(&self.step, Step::Copying(page, _) if page.fetch.is_none()) && !self.is_review()
        {
            self.due = now;
        }
    }

    pub fn abandon(self, common: &mut Common) {
        if let Step::Copying(page, _) = self.step
            && let Some(fetch) = page.fetch
        {
            fetch.release(common);
        }
    }

    fn begin_page(&mut self, now: Time, entries: Vec<Entry>, goal: Goal) {
        let page = Box::new(Page::new(now, entries));
        (self.step, self.due, self.tries) = (Step::Copying(page, goal), now, 0);
    }

    /// Takes the answer that this page copy awaits. One of the wrong shape is ignored, like a lost one.
    /// The log has been read up to `cursor`.
    pub fn hear(
        &mut self,
        shared: &Shared,
        common: &Common,
        id: u64,
        cursor: Option<Cursor>,
        answer: Answer,
    ) -> Option<Progress> {
        let (now, poll) = (shared.now, self.poll());
        let is_completing = matches!(self.step, Step::Completing { .. });
        match (&mut self.step, answer) {
            (_, Answer::Start(cursor)) if poll.is_some() || is_completing => {
                self.fed_id = None;
                self.due = now + shared.config.poll_interval / 3;
                (self.step, self.tries, self.ends_wanted) = (Step::Resting, 0, 0);
                return Some(Progress::Restart(cursor));
            }
            (_, page) if poll.is_some() => self.hear_page(shared, common, id, poll?, page),
            (
                &mut Step::Completing { poll, end: until, more, .. },
                Answer::Tail { entries, chunks, end, .. },
            ) => {
                // The next fed page starts where the brief one ended.
                let (fed_id, more) = (self.fed_id.filter(|_| end == until), more || end != until);
                self.begin_tail(
                    shared,
                    poll,
                    fed_id,
                    0,
                    Answer::Tail { entries, chunks, end, more },
                );
            }
            (Step::Resting, page) if is_calm(shared) && now < self.due => {
                self.is_awaited = false;
                let poll = Poll { after: cursor, is_urgent: false, wants_feed: true };
                self.hear_page(shared, common, id, poll, page);
            }
            (
                &mut Step::Asking { query: Query::Range { after, .. }, .. },
                Answer::Range { entries, through },
            ) if entries.len() <= MAX_PAGE_ENTRIES + 1
                && (through.is_none() || through > after) =>
            {
                self.begin_page(now, entries, Goal::Scan { through });
            }
            (Step::Copying(page, _), Answer::Items(items)) => {
                let fetch = page.fetch.as_mut()?;
                fetch.hear_items(now, items);
                self.due = fetch.ready_at(shared).unwrap_or(self.due);
            }
            _ => {}
        }
        None
    }

    /// Takes the page with `id`, or asks for the rest of a brief one.
    fn hear_page(&mut self, shared: &Shared, common: &Common, id: u64, poll: Poll, page: Answer) {
        let (tagged, page) = match page {
            Answer::Brief { tagged, entries, chunks, end, more } => {
                (Some(tagged), Answer::Tail { entries, chunks, end, more })
            }
            page => (None, page),
        };
        let (&Answer::Tail { end, more, .. }, Some(after)) = (&page, poll.after) else { return };
        let tags = tagged.as_ref().map_or(&[][..], |tagged| &tagged.tags);
        if tags.len() > MAX_LONG_PAGE_ENTRIES {
            return;
        }
        let fed_id = poll.wants_feed.then(|| feeds::next_id(id, end));
        let known = &shared.records.known;
        let find = |tagged: &Tagged| Some(known.find(&tagged.tags)).filter(|held| held != tagged);
        let Some(held) = tagged.as_ref().and_then(find) else {
            return self.begin_tail(shared, poll, fed_id, tags.len(), page);
        };
        let cells = common.held.clone();
        let query = Query::Rest { after, until: end.entries, cells, held, salt: known.salt() };
        self.step = Step::Completing { id: feeds::rest_id(id), query, poll, end, more };
        (self.due, self.tries, self.fed_id) = (shared.now, 0, fed_id);
    }

    /// Starts on a page of the log, which also had so many `tags` of known entries.
    fn begin_tail(
        &mut self,
        shared: &Shared,
        poll: Poll,
        fed_id: Option<u64>,
        tags: usize,
        page: Answer,
    ) {
        let (Answer::Tail { entries, mut chunks, end, more }, Some(after)) = (page, poll.after)
        else {
            return;
        };
        if entries.len() + chunks.len() <= MAX_LONG_PAGE_ENTRIES && end.log == after.log {
            chunks.retain(|chunk| !shared.records.has_held_chunk(chunk));
            let more = more && end.entries > after.entries;
            let length = entries.len() + tags.div_ceil(TAGS_PER_ENTRY);
            (self.heard_at, self.fed_id) = (shared.now, fed_id);
            let goal = Goal::Tail { end, chunks, more, is_urgent: poll.is_urgent, length };
            self.begin_page(shared.now, entries, goal);
        }
    }

    pub fn hear_versions(
        &mut self,
        shared: &Shared,
        from: PublicKey,
        versions: &[Option<SpendVersion>],
    ) {
        if let Step::Copying(page, _) = &mut self.step
            && let Some(fetch) = &mut page.fetch
        {
            fetch.hear_versions(from, versions);
            self.due = fetch.ready_at(shared).unwrap_or(self.due);
        }
    }

    pub fn advance(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
        cursor: Option<Cursor>,
        is_hurried: &mut bool,
    ) -> Result<Option<Progress>> {
        if self.due > shared.now {
            return Ok(None);
        }
        // The next page lists all that this one does.
        if *is_hurried
            && !self.is_awaited
            && matches!(self.step, Step::Copying(_, Goal::Tail { .. }))
        {
            std::mem::replace(self, Self::new(self.task)).abandon(common);
        }
        if let (Step::Copying(page, Goal::Tail { .. }), Some(after)) = (&mut self.step, cursor) {
            page.put_off(shared.now, common, peer, after);
        }
        match (&self.step, self.task) {
            (Step::Copying(..), _) => return self.copy(shared, common, peer, is_hurried),
            (Step::Resting, Task::Scan(scan)) => {
                if common.chunk_copies.is_running_in(scan.cell) {
                    return Ok(Some(Progress::Deferred(scan)));
                }
                let is_idle = !common.is_pressing(&peer, scan.cell);
                let idle_at = if is_idle { common.idle_pacer.free_at() } else { Time(0) };
                self.due = shared.pacer.free_at().max(idle_at);
                if self.due > shared.now {
                    return Ok(None);
                }
                let (query, listed) = scan.query(shared)?;
                if is_idle {
                    common.idle_pacer.charge(shared.now, listed.max(LEAST_LISTED));
                } else if listed > 0 {
                    // A long comparison is progress too.
                    common.last_copied = shared.now;
                }
                self.step = Step::Asking { id: shared.request_id(), query };
            }
            (Step::Resting, _) => {
                self.is_awaited = std::mem::take(is_hurried);
                (self.polled_at, self.fed_id) = (shared.now, None);
                let is_urgent = self.is_awaited || common.expects_hearing(shared.now, &peer);
                let wants_feed = is_calm(shared) && !common.acquaintances.contains(&peer);
                let query = Poll { after: cursor, is_urgent, wants_feed }.query(shared, common);
                self.step = Step::Asking { id: shared.request_id(), query };
            }
            // The last send has had time to pass any queue. Were its loss to count as lateness, a
            // lossy link would seem full for good.
            (Step::Asking { .. }, _) if !least_wait(shared, self.is_awaited).is_zero() => {
                self.polled_at = shared.now;
            }
            (Step::Asking { .. } | Step::Completing { .. }, _) => {}
        }
        if let Step::Asking { id, query } | Step::Completing { id, query, .. } = &self.step {
            shared.query(&peer, *id, query.clone());
        }
        let is_quiet = shared.now >= self.busy_until
            && self.poll().is_some_and(|poll| poll.after.is_some() && !poll.is_urgent);
        if is_quiet && !*is_hurried {
            self.tries = self.tries.max(QUIET_TRIES);
        }
        self.await_answer(shared, &peer);
        Ok(None)
    }

    fn await_answer(&mut self, shared: &Shared, peer: &PublicKey) {
        let pause = shared.pipelines.resend_after(shared.now, peer, self.tries);
        self.due = shared.now + pause.max(least_wait(shared, self.is_awaited));
        self.tries = self.tries.saturating_add(1);
    }

    /// Works on the page until nothing in it is lacking.
    fn copy(
        &mut self,
        shared: &mut Shared,
        common: &mut Common,
        peer: PublicKey,
        is_hurried: &mut bool,
    ) -> Result<Option<Progress>> {
        let now = shared.now;
        let Step::Copying(page, goal) = &mut self.step else { return Ok(None) };
        if let Some(fetch) = page.fetch.as_ref().filter(|fetch| fetch.ready_at(shared).is_none()) {
            if matches!(self.task, Task::Reconsider) && self.tries >= RECONSIDER_TRIES {
                return Ok(Some(Progress::Finished));
            }
            fetch.ask(shared);
            self.await_answer(shared, &peer);
            return Ok(None);
        }
        if let Some(fetch) = &mut page.fetch
            && fetch.ask_late(shared, common)?
            && let Some(ready_at) = fetch.ready_at(shared).filter(|at| *at > now)
        {
            self.due = ready_at;
            return Ok(None);
        }
        let is_urgent = matches!(goal, Goal::Tail { is_urgent: true, .. });
        if (!is_urgent || page.is_bulk)
            && page.fetch.as_ref().is_some_and(Fetch::is_bulk)
            && !shared.pacer.is_free(now)
        {
            self.due = shared.pacer.free_at();
            return Ok(None);
        }
        page.is_awaited = self.is_awaited;
        page.is_idle = matches!(self.task, Task::Batch) && !common.awaited.contains_key(&peer);
        if page.is_idle {
            if !common.round_pacer.is_free(now) {
                self.due = common.round_pacer.free_at();
                return Ok(None);
            }
            common.round_pacer.charge(now, page.work());
        }
        let lacking = page.sift(shared, common, peer, matches!(self.task, Task::Scan(_)))?;
        if let (Task::Scan(scan), Goal::Scan { through: Some(_) }) = (self.task, goal)
            && lacking + std::mem::take(&mut page.lone) >= FEWEST_FOR_CHUNKS
            && scan.copy_in_chunks(&mut common.chunk_copies)
        {
            return Ok(Some(Progress::Deferred(scan)));
        }
        if lacking == 0 {
            // A log is read on, since half of a conflict may lie further on.
            if page.overflow().is_none() || matches!(self.task, Task::Tail) {
                return Ok(self.reach(shared, common, &peer, is_hurried));
            }
            self.due = now + ROOM_POLL;
            return Ok(None);
        }
        self.has_news = true;
        page.fetch(shared, common, peer, is_urgent)?;
        let Some(fetch) = &page.fetch else {
            self.due = page.patient_until(shared, &peer);
            return Ok(None);
        };
        let wait =
            shared.pipelines.resend_after(now, &peer, 0).max(least_wait(shared, self.is_awaited));
        self.due = fetch.ready_at(shared).unwrap_or(now + wait);
        self.tries = 1;
        Ok(None)
    }

    fn reach(
        &mut self,
        shared: &Shared,
        common: &Common,
        peer: &PublicKey,
        is_hurried: &mut bool,
    ) -> Option<Progress> {
        self.tries = 0;
        match (std::mem::replace(&mut self.step, Step::Resting), self.task) {
            (Step::Copying(page, Goal::Tail { end, chunks, more, is_urgent, length }), _) => {
                *is_hurried |= more && self.is_awaited;
                if !more {
                    self.ends_wanted =
                        u8::from(self.ends_wanted > 1 && length >= LONG_PAGE_ENTRIES);
                }
                let since = shared.now - std::mem::replace(&mut self.read_at, shared.now);
                let is_fast = QUIET_ENTRY_GAP * length as u32 > since;
                let has_news = std::mem::take(&mut self.has_news) || !chunks.is_empty();
                if has_news || is_fast || length > 0 && is_urgent && common.sources.contains(peer) {
                    self.busy_until = shared.now + shared.config.poll_interval / 2;
                }
                let is_at_once = more || *is_hurried;
                self.due = if is_at_once {
                    shared.now
                } else if common.acquaintances.contains(peer) {
                    // The next round comes sooner.
                    shared.now + shared.config.standby_interval * 2
                } else {
                    self.next_poll(shared, common.expects_hearing(shared.now, peer), length)
                };
                Some(Progress::Followed(end, chunks, page.overflow()))
            }
            (Step::Copying(_, Goal::Scan { through }), Task::Scan(scan)) => {
                let Some(rest) = scan.beyond(through) else { return Some(Progress::Finished) };
                self.task = Task::Scan(rest);
                let cuts = scan.cuts(through);
                match cuts.is_empty() {
                    true => scan.is_long(through).then_some(Progress::Deferred(rest)),
                    false => Some(Progress::Divided(rest, cuts)),
                }
            }
            _ => Some(Progress::Finished),
        }
    }

    fn next_poll(&self, shared: &Shared, expects_hearing: bool, length: usize) -> Time {
        let interval = shared.config.poll_interval;
        if shared.now < self.busy_until {
            let is_close = length >= LONG_PAGE_ENTRIES || expects_hearing;
            let pause = if is_close { CLOSE_POLL.min(interval / 3) } else { interval / 3 };
            return shared.now + pause.max(least_wait(shared, expects_hearing));
        }
        if self.fed_id.is_some() {
            return self.heard_at + feeds::patience(&shared.config);
        }
        // Quiet neighbours are all polled at the same moments, since waking up is most of the cost.
        let period_us = (Time(0) + interval * 2).0.max(1);
        Time((shared.now.0 / period_us + 1) * period_us)
    }
}
