//! Reads the tree's files in the background, so that damage is found soon after it is done.
//!
//! Otherwise it would gather in cold records, until one scan met it in all their copies at once.

use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;
use std::{fs, io};

use lsm_tree::Table;

use super::diagnosis;
use super::files::Listing;
use super::tree::check_manifest;
use crate::StoreError;

const BYTES_PER_S: f64 = (1 << 20) as f64;
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(600);

/// Checks a store's files until it or the store is dropped.
pub struct Scrub {
    damage: Receiver<StoreError>,
    _stop: Sender<()>,
}

impl Scrub {
    pub(super) fn start(tree: PathBuf, listing: Weak<Listing>) -> io::Result<Self> {
        let ((stop, stopped), (report, damage)) = (channel(), channel());
        // A store that was renamed as a whole has lost nothing.
        let work = move || {
            find_damage(&tree, &listing, &stopped)
                .filter(|_| tree.exists())
                .map(|error| report.send(error))
        };
        thread::Builder::new().name("scrub".into()).spawn(work)?;
        Ok(Self { damage, _stop: stop })
    }

    /// Fails with [`StoreError::Damaged`] when a file is not as it was written, and otherwise if the disk fails.
    pub fn check(&self) -> Result<(), StoreError> {
        self.damage.try_recv().map_or(Ok(()), Err)
    }
}

fn find_damage(tree: &Path, listing: &Weak<Listing>, stopped: &Receiver<()>) -> Option<StoreError> {
    let rest = |time| (stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then_some(());
    loop {
        // A merge may replace the list of files meanwhile.
        let version = || fs::read(tree.join("current")).ok();
        let (before, checked) = (version(), check_manifest(tree));
        if checked.is_err() && version() == before {
            return checked.err();
        }
        // Holding all the tables would keep those that merges replace on the disk.
        for id in Vec::from_iter(listing.upgrade()?.files().tables().map(Table::id)) {
            let table = listing.upgrade()?.files().tables().find(|it| it.id() == id).cloned();
            match table.map_or(Ok(0), check_table) {
                Ok(bytes) => rest(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S))?,
                Err(error) => return Some(error),
            }
        }
        rest(REST_BETWEEN_PASSES)?;
    }
}

/// Gives its size.
fn check_table(table: Table) -> Result<u64, StoreError> {
    match diagnosis::is_whole(&table)? {
        true => Ok(table.metadata.file_size),
        false => {
            Err(StoreError::Damaged("a file of records is missing or fails its checksum".into()))
        }
    }
}
