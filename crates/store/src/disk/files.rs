//! Reads the tree's files through a list of our own.
//!
//! The library locks its list while it writes a new one to disk, which takes several syncs. A read
//! through the library would wait for that after every flush and merge.

use std::collections::BTreeSet;
use std::io;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, KvPair, SeqNo, Table, UserKey};

use super::diagnosis;
use super::key::Key;
use super::parity::{Name, Parity};
use super::small_tables::SmallTables;
use super::spare;
use crate::StoreError;

/// The tree's files at one moment. A file that a merge has replaced stays until no list names it.
pub struct Files {
    /// Newest first. The files of one run are in order, and do not overlap.
    runs: Vec<Vec<Table>>,
    pub unmerged_flushes: usize,
    pub parity: Arc<Parity>,
    small_tables: SmallTables,
}

/// The newest [`Files`].
pub struct Listing {
    store: PathBuf,
    files: Mutex<Arc<Files>>,
    /// Keeps one thread from putting an older list over another's.
    renewing: Mutex<()>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Listing {
    pub fn new(store: &Path, tree: &AnyTree, parity: Parity) -> Self {
        Self {
            store: store.into(),
            files: Mutex::new(Files::of(tree, parity.into()).into()),
            renewing: Mutex::default(),
        }
    }

    pub fn files(&self) -> Arc<Files> {
        lock(&self.files).clone()
    }

    /// Must follow every change of `tree`.
    pub fn renew(&self, tree: &AnyTree) {
        let _renewing = lock(&self.renewing);
        spare::keep_list(&self.store);
        let files = Files::of(tree, self.files().parity.clone());
        // Dropping the old list deletes files, which readers must not wait for.
        let _old = std::mem::replace(&mut *lock(&self.files), Arc::new(files));
    }

    /// Deletes the parity of files that have been replaced.
    pub fn prune_parity(&self) -> io::Result<()> {
        // A file is listed before it gets its parity, so the list must be the later of the two.
        let names = self.files().parity.names()?;
        let files = self.files();
        let listed = files.names();
        names
            .into_iter()
            .filter(|it| !listed.contains(it))
            .try_for_each(|it| files.parity.remove(it))
    }
}

impl Files {
    fn of(tree: &AnyTree, parity: Arc<Parity>) -> Self {
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec());
        Self {
            runs: runs.collect(),
            unmerged_flushes: version.l0().run_count(),
            parity,
            small_tables: SmallTables::default(),
        }
    }

    pub fn names(&self) -> BTreeSet<Name> {
        self.tables().map(Name::of).collect()
    }

    /// Succeeds if it is worth another try after `error`, which came of reading `tables`.
    pub fn mend(&self, error: lsm_tree::Error, tables: &[&Table]) -> Result<(), StoreError> {
        let mut is_mended = false;
        if diagnosis::may_be_mended(&error) {
            for table in tables {
                is_mended |= self.parity.mend(Name::of(table))?;
            }
        }
        if is_mended { Ok(()) } else { Err(diagnosis::of(error, tables.iter().copied())) }
    }

    /// Gives what `read` gets from `file`, which is mended if need be. It is told whether it tries again.
    fn read<T>(
        &self,
        file: &Table,
        mut read: impl FnMut(bool) -> lsm_tree::Result<T>,
    ) -> Result<T, StoreError> {
        read(false).or_else(|error| {
            self.mend(error, &[file])?;
            read(true).map_err(|error| diagnosis::of(error, [file]))
        })
    }

    /// The writes in `range` of `file`. After a mend it goes on behind the last key that it gave.
    fn range<'a>(
        &'a self,
        file: &'a Table,
        range: Range<UserKey>,
    ) -> impl Iterator<Item = Result<InternalValue, StoreError>> + 'a {
        let mut left = (Bound::Included(range.start), Bound::Excluded(range.end));
        let mut writes = file.range(left.clone());
        std::iter::from_fn(move || {
            let next = self.read(file, |is_retry| {
                if is_retry {
                    writes = file.range(left.clone());
                }
                writes.next().transpose()
            });
            Some(next.transpose()?.inspect(|it| left.0 = Bound::Excluded(it.key.user_key.clone())))
        })
    }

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
            if let Some(found) = self.read(file, |_| file.get(key, SeqNo::MAX, hash))? {
                return Ok((!found.is_tombstone()).then(|| found.value.to_vec()));
            }
        }
        Ok(None)
    }

    /// The records of `first`'s table from `first` on, in order.
    pub fn from(&self, first: &Key) -> Result<Records<'_>, StoreError> {
        let writes = || {
            let mut all = self.seek(&Key::new(first.table(), &[])).ok()?;
            Some(std::iter::from_fn(move || all.next_write().transpose()))
        };
        let Some(rows) = self.small_tables.scan(first.table(), writes) else {
            return self.seek(first);
        };
        let start = rows.partition_point(|row| *row.key.user_key < *first.bytes());
        let run = rows.get(start).cloned().map(|head| {
            let rest = (start + 1..rows.len()).map(move |at| Ok(rows[at].clone()));
            (head, Box::new(rest) as Rest)
        });
        Ok(Records { runs: Vec::from_iter(run) })
    }

    fn seek(&self, first: &Key) -> Result<Records<'_>, StoreError> {
        let range = UserKey::from(first.bytes())..UserKey::from(first.table_end());
        let mut records = Records { runs: Vec::new() };
        for files in self.reaching(first.bytes()) {
            let count = files.partition_point(|file| *file.metadata.key_range.min() < range.end);
            let range = range.clone();
            let mut rest =
                files[..count].iter().flat_map(move |file| self.range(file, range.clone()));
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
            match self.next_write()? {
                Some(write) if write.is_tombstone() => {}
                write => return Ok(write.map(|it| (it.key.user_key, it.value))),
            }
        }
    }

    /// The newest write of the next key.
    fn next_write(&mut self) -> Result<Option<InternalValue>, StoreError> {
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
        Ok(Some(newest))
    }
}
