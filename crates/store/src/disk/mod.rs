//! The store on a real disk: a journal for durability in front of a log-structured tree.
//!
//! | File | Holds |
//! |---|---|
//! | `head` | the format version, and the number of the last completed sync |
//! | `journal-0`, `journal-1` | one checksummed frame for each sync that the tree may lack |
//! | `tree/` | everything older, in sorted files of checksummed blocks |
//! | `parity/` | what mends a few bad pages in each of those files |
//! | `spare/` | second copies of the other small files and the journals, if the owner keeps them |
//! | `origin` | which files these were when the owner last [marked](origin) them |
//! | `synced.N` | its own identity, under the number of the last sync, if the owner [follows](origin::follow) the store |
//! | `copied-at` | in a copy, how many syncs it had when it was made |
//! | `strays/` | what other programs left in `tree/`, and tables that cannot be opened |
//!
//! A sync costs one `fdatasync`, and in a followed store an `fsync` of the folder too. When a journal is full,
//! the store moves on to the other one while a thread writes the full one's records into the tree.

mod contents;
pub mod damaged;
mod diagnosis;
mod file_system;
mod files;
mod head;
mod identity;
pub(crate) mod journal;
mod key;
pub mod origin;
mod owner;
mod pages;
mod parity;
mod private;
mod progress;
mod recent;
mod scan;
mod scrub;
mod small_tables;
mod spare;
mod strays;
mod stripe;
mod trace;
mod tree;
mod trickle;
mod writer;

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use crate::{Store, StoreError, Table, Visitor};
use head::Head;
use journal::Journal;
use key::Key;
use progress::Progress;
use recent::Recent;
pub use scrub::Scrub;
use tree::{Checkpoint, Tree};
use writer::{Commit, Writer};

/// When a journal is full. Twice this bounds both the records held in memory and the replay at
/// start; a smaller value makes the tree rewrite its records more often.
const JOURNAL_BYTES: u64 = 2 << 20;
/// An owner that syncs in the background must not wait for the tree. So its journal grows up to this size while
/// the last flush is under way, or is younger than [`RUSH`]. So does that of a busy inbox, whose notes are then
/// cleared before they reach the tree.
const RUSHED_JOURNAL_BYTES: u64 = 16 << 20;
const RUSH: Duration = Duration::from_secs(2);
/// A flush costs its share of a merge, however small it is. So the journal of a busy node grows up to this size
/// while it is younger than once to twice [`BUSY`], by its salt. Nodes that share a disk then flush at different times.
const BUSY_JOURNAL_BYTES: u64 = 8 << 20;
const BUSY: Duration = Duration::from_secs(12);
/// The block cache. The operating system's cache does the rest, and gives way when memory is short.
const CACHE_BYTES: u64 = 2 << 20;
const LARGE_CACHE_BYTES: u64 = 64 << 20;
/// A small store's cache, and the size and the syncs at which its journal is full.
const SMALL_CACHE_BYTES: u64 = 256 << 10;
const SMALL_JOURNAL_BYTES: u64 = 128 << 10;
const SMALL_JOURNAL_SYNCS: u64 = 16;
/// A store that has this row has had a [`Progress`] file, so a backup that leaves that out shows.
const KEEPS_PROGRESS: (Table, &[u8]) = (Table(u8::MAX), b"keeps-progress");

/// A store in a directory, which one process at a time may have open.
///
/// It either serves every completed sync or reports [`StoreError::Damaged`]. The one exception is
/// damage to the very last sync during a power cut, which looks the same as a sync cut short.
pub struct DiskStore {
    head: Head,
    journals: [Journal; 2],
    /// Which journal takes the next frame.
    active: usize,
    turned_at: Instant,
    writer: Writer,
    /// The number of the last sync, which the writer may still have.
    synced: u64,
    progress: Option<Progress>,
    has_kept_progress: bool,
    is_small: bool,
    grows_when_busy: bool,
    /// The active journal's writes, and the unsynced ones.
    recent: Recent,
    /// The other journal's, until the tree has them.
    flushing: Arc<Recent>,
    tree: Tree,
    /// A journal, the head or the list of files is damaged. Memory has all that they hold, and after a sync
    /// with a checkpoint nothing rests on the damaged bytes.
    needs_checkpoint: Arc<AtomicBool>,
    failure: Option<StoreError>,
    // Last, so that they outlive the tree's threads.
    _locks: [Lock; 2],
}

impl DiskStore {
    /// Opens the store in the directory `path`, making an empty one if there is none.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::open_as(path.as_ref(), CACHE_BYTES)
    }

    /// The same, in less memory, for a store that is seldom read or synced.
    pub fn open_small(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::open_as(path.as_ref(), SMALL_CACHE_BYTES)
    }

    /// The same, for a store that may be asked for thousands of absent keys a second. Its cache holds the
    /// filters of tens of millions of records, and takes memory only as it is used.
    pub fn open_large(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::open_as(path.as_ref(), LARGE_CACHE_BYTES)
    }

    /// Spends up to about 15 MiB more while it is busy, and so merges a quarter as often. It spends up to 50 while
    /// records are deleted almost as fast as they are written, which keeps most of those out of the tree.
    #[must_use]
    pub fn growing_when_busy(mut self) -> Self {
        self.grows_when_busy = true;
        self
    }

    /// Starts looking for damage in what nobody reads, and mending it.
    pub fn scrub(&self) -> Result<Scrub, StoreError> {
        let journals = self.journals.each_ref().map(|it| Arc::downgrade(&it.file()));
        Ok(self.tree.scrub(journals, self.needs_checkpoint.clone())?)
    }

    /// Whether the folder `path` holds a store, or what is left of one. An empty mount point does not.
    pub fn exists(path: &Path) -> Result<bool, StoreError> {
        Ok(Head::exists(path)? || Journal::exists(path)?)
    }

    /// Whether it has never been synced.
    pub fn is_new(&self) -> bool {
        self.synced == 0
    }

    fn open_as(path: &Path, cache_bytes: u64) -> Result<Self, StoreError> {
        Self::open_files(path, cache_bytes).map_err(|error| owner::blame(path, error))
    }

    fn open_files(path: &Path, cache_bytes: u64) -> Result<Self, StoreError> {
        fs::create_dir_all(path)?;
        let lock = Lock::take(File::open(path)?.into())?;
        owner::keep_root_out(path)?;
        if damaged::is_half_moved(path)? {
            return Err(StoreError::Damaged("it was being set aside".into()));
        }
        let journals = [Journal::open(path, 0)?, Journal::open(path, 1)?];
        // On NFS a directory's lock binds only one machine, and a file's binds all.
        let locks = [Lock::take(journals[0].file())?, lock];
        // The head is made last, so without it and without frames nothing was ever synced.
        if !Head::exists(path)? && journals.iter().all(Journal::was_never_written) {
            Tree::create(path)?;
            Head::create(path)?;
        }
        let head = Head::open(path)?;
        origin::doubt_unfollowed(path, head.synced())?;
        let tree = Tree::open(path, cache_bytes)?;
        let checkpoint = Checkpoint::of(&tree.files())?;
        let mut store = Self {
            head,
            journals,
            active: usize::from(checkpoint.second_journal),
            turned_at: Instant::now(),
            writer: Writer::default(),
            synced: checkpoint.synced,
            progress: None,
            has_kept_progress: false,
            grows_when_busy: false,
            is_small: cache_bytes == SMALL_CACHE_BYTES,
            recent: Recent::default(),
            flushing: Arc::default(),
            tree,
            needs_checkpoint: Arc::default(),
            failure: None,
            _locks: locks,
        };
        store.recover(path)?;
        progress::catch_up(path, store.synced)?;
        store.head.put_right(store.synced)?;
        Ok(store)
    }

    /// Writes new records, in order of key, straight into the tree, durably. Benchmarks make a long
    /// history with it, in a store that is too young to have filled a journal.
    #[doc(hidden)]
    pub fn import(
        &mut self,
        table: Table,
        sorted: impl Iterator<Item = (Vec<u8>, Vec<u8>)>,
    ) -> Result<(), StoreError> {
        self.tree.import(sorted.map(|(key, value)| (Key::new(table, &key), value)))
    }

    /// Replays the syncs that the tree lacks, and proves that none is missing.
    fn recover(&mut self, path: &Path) -> Result<(), StoreError> {
        let salt = self.head.salt();
        let [first, second] = [self.active, 1 - self.active];
        let older = self.journals[first].recover(salt, self.synced)?;
        let newer = self.journals[second].recover(salt, older.last)?;
        let reached = self.head.synced().max(older.beyond_gap).max(newer.beyond_gap);
        // A disk that fails to read may work again, so it neither ends a run of frames nor counts as damage.
        for (index, journal) in [(first, &older), (second, &newer)] {
            if journal.has_unreadable && reached > newer.last
                || journal.may_hide_frame && !progress::ends_by(path, newer.last)?
            {
                return Err(pages::beyond_mending(&journal::path(path, index)).into());
            }
        }
        if reached > newer.last {
            return Err(StoreError::Damaged(format!(
                "it completed {reached} syncs, but only {} can be read",
                newer.last
            )));
        }
        if self.journals[first].resume(&older)? | self.journals[second].resume(&newer)? {
            self.tree.files().parity.count_mend();
        }
        // Each start searches all that a rush has left.
        self.journals.iter_mut().try_for_each(|journal| journal.trim(2 * JOURNAL_BYTES))?;
        older.replay(&mut self.recent)?;
        self.synced = older.last;
        if newer.last > older.last {
            self.checkpoint()?;
            newer.replay(&mut self.recent)?;
            self.synced = newer.last;
        }
        Ok(())
    }

    /// From now on keeps second copies of the files that have no parity. `path` is the store's folder.
    pub fn keep_spares(&mut self, path: &Path) -> Result<(), StoreError> {
        _ = private::make_folder(&spare::folder(path));
        self.head.keep_spare(path);
        self.tree.keep_spare();
        self.journals.iter_mut().try_for_each(Journal::keep_spare)
    }

    /// Starts moving the active journal's records into the tree, and turns to the other journal.
    fn checkpoint(&mut self) -> Result<(), StoreError> {
        self.active = 1 - self.active;
        self.tree.finish_flush()?;
        self.flushing = Arc::new(std::mem::take(&mut self.recent));
        // Only the pages that are used take memory. The allocator gives a block of the larger size back to the
        // system, where one that grew by steps would leave holes in the heap.
        let has_grown = self.flushing.bytes() as u64 > 2 * JOURNAL_BYTES;
        let likely_bytes = if has_grown { RUSHED_JOURNAL_BYTES } else { JOURNAL_BYTES };
        self.recent = Recent::with_capacity(2 * likely_bytes as usize);
        let checkpoint = Checkpoint { synced: self.synced, second_journal: self.active == 1 };
        self.tree.start_flush(self.flushing.clone(), &checkpoint)
    }

    fn commit(&mut self, is_in_background: bool) -> Result<(), StoreError> {
        self.finish_commit()?;
        if !self.is_dirty() {
            return Ok(());
        }
        let has_flushed = self.tree.has_flushed()?;
        if has_flushed && !self.flushing.is_empty() {
            self.flushing = Arc::default();
        }
        if let Some(progress) = self.progress.as_mut().filter(|_| !self.has_kept_progress) {
            progress.begin(self.synced)?;
            self.recent.write(KEEPS_PROGRESS.0, KEEPS_PROGRESS.1, Some(&[]));
            self.has_kept_progress = true;
        }
        self.synced += 1;
        let frame = self.recent.seal(self.head.salt(), self.synced);
        let place = self.journals[self.active].extend(self.head.salt(), frame.len());
        let commit =
            Commit { place, rename: self.progress.as_mut().map(|it| it.advance(self.synced)) };
        if is_in_background {
            self.writer.start(commit, frame);
        } else {
            commit.write(frame)?;
            self.head.record(self.synced)?;
        }
        let may_rush = is_in_background || (self.grows_when_busy && self.recent.has_turnover());
        let age = self.turned_at.elapsed();
        let is_rushed = may_rush && (!has_flushed || age < RUSH);
        let full = if is_rushed { RUSHED_JOURNAL_BYTES } else { self.full_bytes(age) };
        let used_bytes = self.journals[self.active].used_bytes();
        let is_damaged = self.needs_checkpoint.swap(false, Ordering::Relaxed);
        if is_damaged {
            self.journals.iter_mut().for_each(Journal::suspect);
        }
        if is_damaged
            || used_bytes >= full
            || self.is_small && self.synced.is_multiple_of(SMALL_JOURNAL_SYNCS)
        {
            // This waits for the flush before, so the other journal is free to be overwritten. The tree may
            // get the last frame before this journal does, which is as good.
            self.checkpoint()?;
            let kept_bytes = match (may_rush, self.grows_when_busy) {
                (true, _) => used_bytes,
                (false, true) => used_bytes.clamp(JOURNAL_BYTES, BUSY_JOURNAL_BYTES),
                (false, false) => full,
            };
            self.journals[self.active].reuse(2 * kept_bytes.min(RUSHED_JOURNAL_BYTES))?;
            self.turned_at = Instant::now();
        }
        Ok(())
    }

    /// The size at which a journal of this `age` is full, unless it is rushed.
    fn full_bytes(&self, age: Duration) -> u64 {
        let luck = (self.head.salt() % 64) as u32;
        if self.is_small {
            SMALL_JOURNAL_BYTES
        } else if self.grows_when_busy && age < BUSY + BUSY * luck / 64 {
            BUSY_JOURNAL_BYTES
        } else {
            JOURNAL_BYTES
        }
    }

    fn finish_commit(&mut self) -> Result<(), StoreError> {
        self.writer.finish().map_or(Ok(()), |it| it.and_then(|()| self.head.record(self.synced)))
    }

    fn unless_failed(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if self.failure.is_none() {
            self.failure = step(self).err();
        }
        self.check()
    }

    fn check(&self) -> Result<(), StoreError> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

impl Store for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.check()?;
        match self.recent.get(table, key).or_else(|| self.flushing.get(table, key)) {
            Some(written) => Ok(written.map(<[u8]>::to_vec)),
            None => self.tree.files().get(Key::new(table, key).bytes()),
        }
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        self.recent.write(table, key, Some(&value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.recent.write(table, key, None);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        self.check()?;
        let first = Key::new(table, from);
        scan::merge(&first, [&self.recent, &self.flushing], self.tree.files().from(&first)?, visit)
    }

    fn is_dirty(&self) -> bool {
        self.recent.is_dirty()
            || self.needs_checkpoint.load(Ordering::Relaxed)
            || self.progress.is_some() && !self.has_kept_progress
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.unless_failed(|store| store.commit(false))
    }

    fn start_sync(&mut self) -> Result<(), StoreError> {
        self.unless_failed(|store| store.commit(true))
    }

    fn poll_sync(&mut self, waker: &Waker) -> Poll<Result<(), StoreError>> {
        self.writer.poll(waker).map(|()| self.unless_failed(Self::finish_commit))
    }
}

/// An exclusive lock, which the operating system drops if the process dies.
struct Lock(Arc<File>);

impl Lock {
    fn take(file: Arc<File>) -> Result<Self, StoreError> {
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread is spawning holds a copy of the file.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_journal_that_may_grow_and_fills_quickly_takes_more_memory() {
        let folder = tempfile::tempdir().unwrap();
        let sizes = |store: &DiskStore| [BUSY / 2, BUSY * 2].map(|age| store.full_bytes(age));
        let store = DiskStore::open(&folder).unwrap();
        assert_eq!(sizes(&store), [JOURNAL_BYTES; 2]);
        assert_eq!(sizes(&store.growing_when_busy()), [BUSY_JOURNAL_BYTES, JOURNAL_BYTES]);
    }
}
