//! Reads the tree's files through a list of our own.
//!
//! The library locks its list while it writes a new one to disk, which takes several syncs. A read
//! through the library would wait for that after every flush and merge.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, KvPair, SeqNo, Table, UserKey};

use super::diagnosis;
use super::key::Key;
use crate::StoreError;

/// The tree's files at one moment. A file that a merge has replaced stays until no list names it.
#[derive(Default)]
pub struct Files {
    /// Newest first. The files of one run are in order, and do not overlap.
    runs: Vec<Vec<Table>>,
    pub unmerged_flushes: usize,
}

/// The newest [`Files`].
#[derive(Default)]
pub struct Listing {
    files: Mutex<Arc<Files>>,
    /// Keeps one thread from putting an older list over another's.
    renewing: Mutex<()>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Listing {
    pub fn files(&self) -> Arc<Files> {
        lock(&self.files).clone()
    }

    /// Must follow every change of `tree`.
    pub fn renew(&self, tree: &AnyTree) {
        let _renewing = lock(&self.renewing);
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec());
        let files = Files { runs: runs.collect(), unmerged_flushes: version.l0().run_count() };
        // Dropping the old list deletes files, which readers must not wait for.
        let _old = std::mem::replace(&mut *lock(&self.files), Arc::new(files));
    }
}

impl Files {
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.runs.iter().flatten()
    }

    /// What `error` means, which may have come of reading any of them.
    pub fn diagnose(&self, error: lsm_tree::Error) -> StoreError {
        diagnosis::of(error, self.tables())
    }

    /// Of each run, the files that end at `key` or above.
    fn reaching(&self, key: &[u8]) -> impl Iterator<Item = &[Table]> {
        let is_below = |file: &Table| **file.metadata.key_range.max() < *key;
        self.runs.iter().map(move |run| &run[run.partition_point(is_below)..])
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let hash = Builder::get_hash(key);
        let files = self.reaching(key).filter_map(<[Table]>::first);
        for file in files.filter(|file| **file.metadata.key_range.min() <= *key) {
            if let Some(found) =
                file.get(key, SeqNo::MAX, hash).map_err(|it| diagnosis::of(it, [file]))?
            {
                return Ok((!found.is_tombstone()).then(|| found.value.to_vec()));
            }
        }
        Ok(None)
    }

    /// The records of `first`'s table from `first` on, in order.
    pub fn from(&self, first: &Key) -> Result<Records<'_>, StoreError> {
        let range = UserKey::from(first.bytes())..UserKey::from(first.table_end());
        let mut records = Records { runs: Vec::new() };
        for files in self.reaching(first.bytes()) {
            let count = files.partition_point(|file| *file.metadata.key_range.min() < range.end);
            let range = range.clone();
            let mut rest = files[..count].iter().flat_map(move |file| {
                file.range(range.clone())
                    .map(move |read| read.map_err(|it| diagnosis::of(it, [file])))
            });
            if let Some(head) = rest.next().transpose()? {
                records.runs.push((head, Box::new(rest)));
            }
        }
        Ok(records)
    }
}

type Rest<'a> = Box<dyn Iterator<Item = Result<InternalValue, StoreError>> + 'a>;

pub struct Records<'a> {
    /// The runs that have more, newest first, each with its next write.
    runs: Vec<(InternalValue, Rest<'a>)>,
}

impl Records<'_> {
    pub fn next(&mut self) -> Result<Option<KvPair>, StoreError> {
        loop {
            // Of equal keys, this takes the first.
            let heads = self.runs.iter().map(|(head, _)| head);
            let Some(newest) = heads.min_by_key(|head| &*head.key.user_key).cloned() else {
                return Ok(None);
            };
            let mut index = 0;
            while let Some((head, rest)) = self.runs.get_mut(index) {
                if head.key.user_key != newest.key.user_key {
                    index += 1;
                } else if let Some(next) = rest.next().transpose()? {
                    *head = next;
                } else {
                    drop(self.runs.remove(index));
                }
            }
            if !newest.is_tombstone() {
                return Ok(Some((newest.key.user_key, newest.value)));
            }
        }
    }
}
