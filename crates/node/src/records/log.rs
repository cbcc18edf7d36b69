//! The log of changes, which lets a neighbour catch up at the cost of the difference.
//!
//! One row holds the entries of one sync, under the number of entries up to its end. A chunk
//! counts as one entry, and has a row of its own, whose key ends in [`CHUNK_ROW`].

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::slice;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use thistle_crypto::Hash;
use thistle_overlay::Cell;
use thistle_protocol::limits::{MAX_LONG_PAGE_ENTRIES, MAX_PAGE_ENTRIES};
use thistle_protocol::replication::{Answer, Chunk, Cursor, Entry, Key, Kind, Salt, Tagged};
use thistle_protocol::{Time, position_of};
use thistle_store::{StoreExt, decode};

use super::{LOG, Records};
use crate::Result;

/// About 35 MB, and a day at a real node's peak. A neighbour that is further behind compares ranges.
const KEPT_ENTRIES: u64 = 512 * 1024;
const FAR_BEHIND_ENTRIES: u64 = KEPT_ENTRIES / 32;
const TRIM_STEP_ENTRIES: u64 = 1024;
const MAX_ROW_ENTRIES: usize = 128;
const CHUNK_ROW: u8 = 1;
/// Their tags go without a stream.
const BRIEF_PAGE_ENTRIES: usize = 2 * MAX_PAGE_ENTRIES;
/// The most entries read for one page, in or out of the asker's cells.
const MAX_READ_ENTRIES: u64 = 8192;
/// Younger entries are most likely on their way to the neighbour anyway.
const SETTLING: Duration = Duration::from_millis(500);
/// What the busiest node logs while entries settle, and until they are asked for. Six neighbours
/// read each of them.
const NEWEST_ENTRIES: usize = 64 * 1024;
/// A busy log is read every second, so beyond this many the entries go once they are [`NEWEST_FOR`] old.
const LASTING_ENTRIES: usize = 8000;
const NEWEST_FOR: Duration = Duration::from_secs(2);
const MARK_INTERVAL: Duration = Duration::from_millis(100);

const _: () = assert!(NEWEST_ENTRIES as u64 <= KEPT_ENTRIES);

#[derive(Default)]
pub(super) struct Log {
    unwritten: Vec<Entry>,
    /// A copy of the log's end, back to the last chunk at most, with each entry's digest.
    newest: VecDeque<(Entry, Hash)>,
    /// How many entries have come since it was last aged.
    young: usize,
    /// Where the log ended at some recent times.
    marks: VecDeque<(Time, u64)>,
    /// The marks that have settled.
    older_marks: VecDeque<(Time, u64)>,
}

impl Log {
    /// Forgets the entries that were there when it was last aged.
    pub fn age(&mut self) {
        self.newest.drain(..self.newest.len().saturating_sub(std::mem::take(&mut self.young)));
        self.newest.shrink_to(2 * self.newest.len());
    }
}

/// How a page names its entries.
#[derive(Clone, Copy)]
pub(crate) enum Form<'a> {
    Whole,
    /// By tags in `served`, but for the newest.
    Brief {
        served: &'a [Cell],
        salt: Salt,
    },
    /// It ends at `until`, and leaves out those that are `held`.
    Rest {
        until: u64,
        held: &'a Tagged,
        salt: Salt,
    },
}

struct Listed {
    entry: Entry,
    /// Where its row ends in the log.
    number: u64,
    digest: Option<Hash>,
}

impl Listed {
    fn digest(&self) -> Hash {
        self.digest.unwrap_or_else(|| self.entry.digest())
    }
}

/// The entries of a page. An intent and its spend are usually in one page, and the last
/// says it all, so the others take no room.
#[derive(Default)]
struct Latest {
    entries: Vec<Option<Listed>>,
    places: HashMap<Key, usize>,
    has_slots: bool,
}

impl Latest {
    fn len(&self) -> usize {
        self.places.len()
    }

    fn push(&mut self, listed: Listed) {
        let Entry { key, version } = listed.entry;
        self.has_slots |= key.kind == Kind::Slot;
        let ends_slot = self.has_slots && version.spend().is_some_and(|spend| spend.is_marked());
        let slot = ends_slot.then(|| self.places.remove(&Key { kind: Kind::Slot, ..key }));
        for place in self.places.insert(key, self.entries.len()).into_iter().chain(slot.flatten()) {
            self.entries[place] = None;
        }
        self.entries.push(Some(listed));
    }

    /// The entries that are not tagged, and the digests of those that are. The newest come first.
    fn split(&self, is_tagged: impl Fn(&Listed) -> bool) -> (Vec<Entry>, Vec<Hash>) {
        let (mut entries, mut digests) = (Vec::new(), Vec::new());
        for listed in self.entries.iter().rev().flatten() {
            if is_tagged(listed) {
                digests.push(listed.digest())
            } else {
                entries.push(listed.entry)
            }
        }
        (entries, digests)
    }
}

impl Records {
    pub(super) fn append_to_log(&mut self, entry: Entry) {
        self.totals.log_end += 1;
        if self.log.newest.len() == NEWEST_ENTRIES {
            self.log.newest.pop_front();
        }
        let digest = entry.digest();
        self.known.insert(digest);
        self.log.newest.push_back((entry, digest));
        self.log.young += 1;
        self.log.unwritten.push(entry);
        if self.log.unwritten.len() == MAX_ROW_ENTRIES {
            self.flush_log();
        }
    }

    pub(super) fn append_chunk_to_log(&mut self, chunk: &Chunk) {
        self.flush_log();
        self.log.newest.clear();
        self.totals.log_end += 1;
        let key = [&self.totals.log_end.to_be_bytes()[..], &[CHUNK_ROW]].concat();
        self.store.save(LOG, &key, chunk);
    }

    pub(super) fn flush_log(&mut self) {
        if !self.log.unwritten.is_empty() {
            self.store.save(LOG, &self.totals.log_end.to_be_bytes(), &self.log.unwritten);
            self.log.unwritten.clear();
        }
    }

    pub(super) fn trim_log(&mut self) -> Result {
        let start = self.totals.log_start;
        if self.totals.log_end - start < KEPT_ENTRIES + TRIM_STEP_ENTRIES {
            return Ok(());
        }
        let limit = self.totals.log_end - KEPT_ENTRIES;
        let mut rows = Vec::new();
        self.scan_log(start, |end, key, _| {
            rows.push((end, key.to_vec()));
            Ok(end < limit)
        })?;
        for (end, key) in rows {
            self.store.delete(LOG, &key);
            self.totals.log_start = end;
        }
        Ok(())
    }

    /// Visits the end, key and value of the rows that end above `after`, while `visit` returns true.
    fn scan_log(
        &self,
        after: u64,
        mut visit: impl FnMut(u64, &[u8], &[u8]) -> Result<bool>,
    ) -> Result {
        let mut outcome = Ok(true);
        self.store.scan(LOG, &(after + 1).to_be_bytes(), &mut |key, row| {
            let end = decode(LOG, key.get(..8).unwrap_or(key)).map(u64::from_be_bytes);
            outcome = end.and_then(|end| visit(end, key, row));
            if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        outcome.map(drop)
    }

    /// Notes where the log ends at the start of a turn.
    pub fn mark_log(&mut self, now: Time) {
        let Log { marks, older_marks, newest, .. } = &mut self.log;
        while let Some(mark) = marks.pop_front_if(|(time, _)| now - *time > SETTLING) {
            older_marks.push_back(mark);
        }
        while let Some((_, end)) = older_marks.pop_front_if(|(time, _)| now - *time > NEWEST_FOR) {
            let kept = LASTING_ENTRIES.max((self.totals.log_end - end) as usize);
            newest.drain(..newest.len().saturating_sub(kept));
        }
        if marks.back().is_none_or(|(time, _)| now - *time >= MARK_INTERVAL) {
            marks.push_back((now, self.totals.log_end));
        }
    }

    /// The entries since `after`, as far as they are still in memory. Moves it to the end.
    pub fn newest_entries(&self, after: &mut u64) -> impl Iterator<Item = &Entry> + use<'_> {
        let count = self.totals.log_end.saturating_sub(*after) as usize;
        *after = self.totals.log_end;
        self.log.newest.range(self.log.newest.len().saturating_sub(count)..).map(|(entry, _)| entry)
    }

    /// The next page of the log for a neighbour that has read up to `after`.
    pub fn tail(
        &mut self,
        after: Option<Cursor>,
        cells: &[Cell],
        is_urgent: bool,
        form: Form,
    ) -> Result<Answer> {
        let end = self.log_end();
        let Some(after) = after.filter(|after| self.keeps(after)) else {
            return Ok(Answer::Start(end));
        };
        let settled = self.log.marks.front().map_or(end.entries, |(_, entries)| *entries);
        let goal = match form {
            Form::Rest { until, .. } => until.min(end.entries),
            _ if is_urgent => end.entries,
            _ => settled,
        };
        // Saturated nodes write more than a page in each round trip. The reader would fall off the
        // log, and then compare all its cells when it can least afford to.
        let is_far_behind = goal.saturating_sub(after.entries) > FAR_BEHIND_ENTRIES;
        // A quiet log is read rarely, so a hearing early in a burst finds seconds of it unread.
        let most = match form {
            Form::Whole if !is_far_behind && !is_urgent => MAX_PAGE_ENTRIES,
            Form::Brief { .. } if !is_far_behind && !is_urgent => BRIEF_PAGE_ENTRIES,
            _ => MAX_LONG_PAGE_ENTRIES,
        };
        let (listed, chunks, reached) = self.read_log(after.entries..goal, cells, most)?;
        let (end, more) = (Cursor { entries: reached, ..end }, reached < goal);
        let (entries, digests) = match form {
            Form::Whole => listed.split(|_| false),
            Form::Brief { served, .. } => {
                listed.split(|it| it.number <= settled && is_in(served, &it.entry))
            }
            Form::Rest { held, salt, .. } => {
                let tags = HashSet::from_iter(&held.tags);
                let parts = listed.split(|it| tags.contains(&salt.tag(&it.digest())));
                if Tagged::of(salt, &parts.1) == *held { parts } else { listed.split(|_| false) }
            }
        };
        Ok(match form {
            Form::Brief { salt, .. } if !digests.is_empty() => {
                Answer::Brief { tagged: Tagged::of(salt, &digests), entries, chunks, end, more }
            }
            _ => Answer::Tail { entries, chunks, end, more },
        })
    }

    /// A page of all that has changed since `after`, which it [keeps](Self::keeps), and where that ends.
    pub fn changed_since(&mut self, after: Cursor) -> Result<(Vec<Entry>, Vec<Chunk>, Cursor)> {
        let span = after.entries..self.totals.log_end;
        let (listed, chunks, entries) = self.read_log(span, &[Cell::ALL], MAX_PAGE_ENTRIES)?;
        Ok((listed.split(|_| false).0, chunks, Cursor { entries, ..after }))
    }

    /// Whether the log can be read from `place` on.
    pub fn keeps(&self, place: &Cursor) -> bool {
        let end = self.log_end();
        place.log == end.log && (self.totals.log_start..=end.entries).contains(&place.entries)
    }

    /// Up to `most` of the entries and chunks in `cells` that follow the start of `span`, and how far that got.
    fn read_log(
        &mut self,
        Range { start, end: goal }: Range<u64>,
        cells: &[Cell],
        most: usize,
    ) -> Result<(Latest, Vec<Chunk>, u64)> {
        let (mut listed, mut chunks, mut reached) = (Latest::default(), Vec::new(), start);
        let mut take = |row_end: u64, row: &[Entry], digest: Option<Hash>, chunk: Option<Chunk>| {
            let seen = row.len().saturating_sub((row_end - reached) as usize);
            for entry in row[seen..].iter().filter(|entry| is_in(cells, entry)) {
                listed.push(Listed { entry: *entry, number: row_end, digest });
            }
            let is_wanted =
                |chunk: &Chunk| cells.iter().any(|cell| cell.intersection(chunk.cell).is_some());
            chunks.extend(chunk.filter(is_wanted));
            reached = row_end;
            // Chunks are larger than entries, and a long page of them would not fit a message.
            let has_room = listed.len() + chunks.len() + MAX_ROW_ENTRIES <= most
                && chunks.len() + MAX_ROW_ENTRIES <= MAX_PAGE_ENTRIES;
            has_room && reached < goal && reached - start < MAX_READ_ENTRIES
        };
        if start < goal {
            self.flush_log();
            let newest = &self.log.newest;
            match (newest.len() as u64).checked_sub(self.totals.log_end - start) {
                Some(first) => {
                    let mut rows = (start + 1..).zip(newest.range(first as usize..));
                    rows.all(|(end, (it, digest))| {
                        take(end, slice::from_ref(it), Some(*digest), None)
                    });
                }
                None => self.scan_log(start, |row_end, key, row| {
                    Ok(match key.get(8) {
                        Some(&CHUNK_ROW) => take(row_end, &[], None, Some(decode(LOG, row)?)),
                        _ => take(row_end, &decode::<Vec<Entry>>(LOG, row)?, None, None),
                    })
                })?,
            }
        }
        Ok((listed, chunks, reached))
    }
}

fn is_in(cells: &[Cell], entry: &Entry) -> bool {
    let position = position_of(&entry.key.address);
    cells.iter().any(|cell| cell.contains(position))
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;
    use thistle_money::Address;
    use thistle_money::TxId;
    use thistle_protocol::inbox::NoteId;
    use thistle_protocol::limits::MAX_MESSAGE_BYTES;
    use thistle_protocol::replication::{Detail, SpendVersion, Version};
    use thistle_store::MemoryStore;

    use thistle_protocol::Mark;

    use super::*;
    use crate::records::Known;

    const NETWORK: thistle_money::NetworkId =
        thistle_money::NetworkId(thistle_crypto::Hash([1; 32]));

    #[test]
    fn a_page_is_filled_with_the_last_word_on_each_spend() {
        let mut records = Records::open(Box::new(MemoryStore::new()), NETWORK).unwrap();
        let (start, mut marks) = (records.log_end(), Vec::new());
        for number in 0..300 {
            let key = Key { address: Address(hash("entry", &number)), kind: Kind::Spend };
            let (tx, detail) = (TxId(key.address.0), Detail::Signature);
            let [bare, mark] = [Mark::None, Mark::Passed(None)].map(|mark| {
                let spend = SpendVersion { tx, detail, has_witness: false, mark, is_burnt: false };
                Entry { key, version: Version::Spend(spend) }
            });
            let version = Version::Slot { highest: None, accepted: None };
            let intent = Entry { key: Key { kind: Kind::Slot, ..key }, version };
            [intent, bare, mark].into_iter().for_each(|entry| records.append_to_log(entry));
            marks.insert(0, mark);
        }
        let whole = Answer::Tail {
            entries: marks,
            chunks: Vec::new(),
            end: records.log_end(),
            more: false,
        };
        assert_eq!(records.tail(Some(start), &[Cell::ALL], true, Form::Whole), Ok(whole));
    }

    #[test]
    fn a_busy_log_keeps_two_seconds_in_memory_and_the_rest_can_still_be_read() {
        let mut records = Records::open(Box::new(MemoryStore::new()), NETWORK).unwrap();
        let mut cursor = records.log_end();
        for number in 0..100_000 {
            records.mark_log(Time(0) + Duration::from_secs(1) / 5000 * number);
            let key = Key { address: Address(hash("entry", &number)), kind: Kind::Slot };
            records.append_to_log(Entry { key, version: Version::Fixed });
        }
        assert!((10_000..=11_000).contains(&records.log.newest.len()));
        let mut count = 0;
        while cursor != records.log_end() {
            let (entries, _, next) = records.changed_since(cursor).unwrap();
            (count, cursor) = (count + entries.len(), next);
        }
        assert_eq!(count, 100_000);
    }

    #[test]
    fn an_entry_with_the_tag_of_a_known_one_is_not_taken_for_it() {
        let (salt, mut seen) = (Salt(0x9e37_79b9_7f4a_7c15), HashMap::default());
        let note = |number: u32| {
            let (address, kind) = (Address(hash("entry", &number)), Kind::Note(NoteId([0; 16])));
            Entry { key: Key { address, kind }, version: Version::Fixed }
        };
        let twin_of = |it: Entry| Some([seen.insert(salt.tag(&it.digest()), it)?, it]);
        let ([held, twin], other) = ((1..).map(note).find_map(twin_of).unwrap(), note(0));
        let mut known = Known::new(salt);
        known.insert(held.digest());

        let mut records = Records::open(Box::new(MemoryStore::new()), NETWORK).unwrap();
        let mut rest_of = |entries: [Entry; 2]| {
            let (start, all) = (Some(records.log_end()), &[Cell::ALL]);
            entries.into_iter().for_each(|entry| records.append_to_log(entry));
            let page = records.tail(start, all, false, Form::Brief { served: all, salt });
            let Ok(Answer::Brief { tagged, end, .. }) = page else { panic!("{page:?}") };
            let held = &known.find(&tagged.tags);
            assert_ne!(*held, tagged);
            let rest =
                records.tail(start, all, false, Form::Rest { until: end.entries, held, salt });
            let Ok(Answer::Tail { entries, .. }) = rest else { panic!("{rest:?}") };
            entries
        };
        assert_eq!(rest_of([held, other]), [other]);
        assert_eq!(rest_of([twin, other]), [other, twin]);
        assert_eq!(rest_of([twin, twin]), [twin]);
    }

    #[test]
    fn only_a_reader_that_is_far_behind_or_at_a_hearing_gets_long_pages_and_they_fit_a_message() {
        let mut records = Records::open(Box::new(MemoryStore::new()), NETWORK).unwrap();
        let start = records.log_end();
        for number in 0..2 * FAR_BEHIND_ENTRIES {
            let id = hash("entry", &number);
            let key = Key { address: Address(id), kind: Kind::Note(NoteId([0; 16])) };
            records.append_to_log(Entry { key, version: Version::Fixed });
        }
        let mut page_after = |skipped, is_urgent| {
            let after = Cursor { entries: start.entries + skipped, ..start };
            let page = records.tail(Some(after), &[Cell::ALL], is_urgent, Form::Whole).unwrap();
            assert!(borsh::object_length(&page).unwrap() < MAX_MESSAGE_BYTES);
            let Answer::Tail { entries, .. } = page else { panic!("{page:?}") };
            entries.len()
        };
        assert!(page_after(0, false) > 3 * MAX_PAGE_ENTRIES);
        assert!(page_after(FAR_BEHIND_ENTRIES, false) <= MAX_PAGE_ENTRIES);
        assert!(page_after(FAR_BEHIND_ENTRIES, true) > 3 * MAX_PAGE_ENTRIES);
    }
}
