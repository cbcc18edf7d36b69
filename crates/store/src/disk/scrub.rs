//! Reads all that a restart would need in the background, so that damage is found and mended soon after it is done.
//!
//! Otherwise it would gather unseen, until one scan or power cut met it in all the copies of a cell at once.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use lsm_tree::Table;

use super::files::{Files, Listing};
use super::parity::{Name, Parity};
use super::{diagnosis, head, journal, pages, tree};
use crate::StoreError;

const BYTES_PER_S: f64 = (1 << 20) as f64;
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(600);

/// Checks a store's files until it or the store is dropped.
pub struct Scrub {
    damage: Receiver<StoreError>,
    parity: Arc<Parity>,
    needs_checkpoint: Arc<AtomicBool>,
    _stop: Sender<()>,
}

struct Checker {
    store: PathBuf,
    listing: Weak<Listing>,
    /// The store's own descriptors. On SMB its lock keeps out any other.
    journals: [Weak<File>; 2],
    parity: Arc<Parity>,
    needs_checkpoint: Arc<AtomicBool>,
}

impl Scrub {
    pub(super) fn start(
        store: PathBuf,
        listing: &Arc<Listing>,
        journals: [Weak<File>; 2],
        needs_checkpoint: Arc<AtomicBool>,
    ) -> io::Result<Self> {
        let ((stop, stopped), (report, damage)) = (channel(), channel());
        let parity = listing.files().parity.clone();
        let checker = Checker {
            store,
            listing: Arc::downgrade(listing),
            journals,
            parity: parity.clone(),
            needs_checkpoint: needs_checkpoint.clone(),
        };
        // A store that was renamed as a whole has lost nothing.
        let work = move || {
            let damage = checker.find_damage(&stopped);
            damage.filter(|_| checker.store.join(tree::NAME).exists()).map(|it| report.send(it))
        };
        thread::Builder::new().name("scrub".into()).spawn(work)?;
        Ok(Self { damage, parity, needs_checkpoint, _stop: stop })
    }

    /// Fails with [`StoreError::Damaged`] when a file is beyond mending, and otherwise if the disk fails.
    pub fn check(&self) -> Result<(), StoreError> {
        self.damage.try_recv().map_or(Ok(()), Err)
    }

    /// Whether it has found damage that the store's next sync mends. The store counts as dirty until then.
    pub fn awaits_sync(&self) -> bool {
        self.needs_checkpoint.load(Ordering::Relaxed)
    }

    /// How many times the store has set about mending a file since this was last asked.
    pub fn take_mends(&self) -> usize {
        self.parity.take_mends()
    }
}

impl Checker {
    fn find_damage(&self, stopped: &Receiver<()>) -> Option<StoreError> {
        let rest =
            |time| (stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then_some(());
        let files = || Some(self.listing.upgrade()?.files());
        loop {
            // These files change as they are read, so one failure may mean nothing.
            let mut is_sound = Ok(false);
            for _ in 0..3 {
                if is_sound == Ok(false) {
                    let journals = [self.journals[0].upgrade()?, self.journals[1].upgrade()?];
                    is_sound = self.would_open(files()?.as_ref(), &journals);
                }
            }
            match is_sound {
                Ok(true) => {}
                Ok(false) => {
                    self.needs_checkpoint.store(true, Ordering::Relaxed);
                    self.parity.count_mend();
                }
                Err(error) => return Some(error),
            }
            // Holding all the tables would keep those that merges replace on the disk.
            let ids = Vec::from_iter(files()?.tables().map(Table::id));
            for id in ids {
                let table = files()?.tables().find(|it| it.id() == id).cloned();
                match table.map_or(Ok(0), |table| self.check_table(table)) {
                    Ok(bytes) => rest(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S))?,
                    Err(error) => return Some(error),
                }
            }
            rest(REST_BETWEEN_PASSES)?;
        }
    }

    /// Whether the head and the list of files are sound, and the journals hold each sync that `files` lack.
    fn would_open(&self, files: &Files, journals: &[Arc<File>; 2]) -> Result<bool, StoreError> {
        let missing = |error: io::Error| diagnosis::at_face_value(error.into());
        // The head comes first, since it is never ahead of the journals.
        let head = match pages::read_uncached(&self.store.join(head::NAME)) {
            Err(error) if pages::is_unreadable(&error) => return Ok(false),
            read => read.map_err(missing)?,
        };
        let Some((salt, synced)) = head::if_sound(&head) else { return Ok(false) };
        let checkpoint = tree::Checkpoint::of(files)?;
        let (first, mut last) = (usize::from(checkpoint.second_journal), checkpoint.synced);
        for index in [first, 1 - first] {
            journal::path(&self.store, index).metadata().map_err(missing)?;
            let Some(frames) = journal::count_on_disk(&journals[index], salt, last)? else {
                return Ok(false);
            };
            last += frames;
        }
        let tree = self.store.join(tree::NAME);
        let entries = tree.read_dir().into_iter().flatten().flatten();
        entries.flat_map(|it| File::open(it.path())).for_each(|it| pages::uncache(&it));
        Ok(tree::read_list_files(&tree).is_ok() && last >= synced)
    }

    /// Gives its size.
    fn check_table(&self, table: Table) -> Result<u64, StoreError> {
        let name = Name::of(&table);
        let mut is_whole = diagnosis::is_whole(&table);
        if !matches!(is_whole, Ok(true)) {
            self.parity.mend(name)?;
            is_whole = diagnosis::is_whole(&table);
        }
        if !is_whole? {
            let reason = "a file of records is missing or fails its checksum";
            return Err(StoreError::Damaged(reason.into()));
        }
        self.parity.protect(name)?;
        Ok(table.metadata.file_size)
    }
}
