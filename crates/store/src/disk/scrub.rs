//! Reads the tree's files in the background, so that damage is found soon after it is done.
//!
//! Otherwise it would gather in cold records, until one scan met it in all their copies at once.

use std::io;
use std::sync::Weak;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

use lsm_tree::Table;

use super::diagnosis;
use super::files::Listing;
use crate::StoreError;

const BYTES_PER_S: f64 = (1 << 20) as f64;
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(600);

/// Checks a store's files until it or the store is dropped.
pub struct Scrub {
    damage: Receiver<StoreError>,
    _stop: Sender<()>,
}

impl Scrub {
    pub(super) fn start(listing: Weak<Listing>) -> io::Result<Self> {
        let ((stop, stopped), (report, damage)) = (channel(), channel());
        let work = move || find_damage(&listing, &stopped).map(|error| report.send(error));
        thread::Builder::new().name("scrub".into()).spawn(work)?;
        Ok(Self { damage, _stop: stop })
    }

    /// Fails with [`StoreError::Damaged`] when a record has been found that cannot be read.
    pub fn check(&self) -> Result<(), StoreError> {
        self.damage.try_recv().map_or(Ok(()), Err)
    }
}

fn find_damage(listing: &Weak<Listing>, stopped: &Receiver<()>) -> Option<StoreError> {
    let rest = |time| (stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then_some(());
    // Holding the tables themselves would keep those that merges replace on the disk.
    let describe = |it: &Table| (it.path.clone(), it.checksum().into_u128(), it.metadata.file_size);
    loop {
        let pass = Vec::from_iter(listing.upgrade()?.files().tables().map(describe));
        for (path, written, bytes) in pass {
            if diagnosis::checksum(&path).is_ok_and(|found| found != written) {
                // A change that spoils no record is not worth a store.
                let files = listing.upgrade()?.files();
                let table = files.tables().find(|table| table.path == path);
                if let Some(Err(error @ StoreError::Damaged(_))) = table.map(read_records) {
                    return Some(error);
                }
            }
            rest(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S))?;
        }
        rest(REST_BETWEEN_PASSES)?;
    }
}

fn read_records(table: &Table) -> Result<(), StoreError> {
    table.iter().try_for_each(|read| read.map(drop)).map_err(|error| diagnosis::of(error, [table]))
}
