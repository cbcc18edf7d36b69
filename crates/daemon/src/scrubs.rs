//! The background checks of a node's two stores: its main one, and its shelf of departed seats.

use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use thistle_membership::Departed;
use thistle_store::{DiskStore, Scrub, StoreError};

use crate::{DaemonError, NodeDirectory};

const MENDED: &str = "a file of the store had changed, and was mended; check the disk";
const BETWEEN_MARK_CHECKS: Duration = Duration::from_secs(60);

pub(crate) struct Scrubs {
    pub departed: Departed,
    of_store: Scrub,
    /// The shelf is opened only once there is something to put on it.
    of_shelf: Option<Scrub>,
    opened: Receiver<Scrub>,
    mark_checked_at: Instant,
}

impl Scrubs {
    pub fn start(directory: &NodeDirectory, store: &DiskStore) -> Result<Self, DaemonError> {
        let (tell, opened) = channel();
        let departed =
            directory.departed_with(move |shelf| shelf.scrub().map(|it| drop(tell.send(it))))?;
        Ok(Self {
            departed,
            of_store: store.scrub()?,
            of_shelf: None,
            opened,
            mark_checked_at: Instant::now(),
        })
    }

    /// Sees to it that a marked store would not pass for a copy after a crash.
    pub fn check_mark(&mut self, directory: &NodeDirectory) {
        if self.mark_checked_at.elapsed() < BETWEEN_MARK_CHECKS {
            return;
        }
        self.mark_checked_at = Instant::now();
        match directory.mend_mark() {
            Ok(false) => {}
            Ok(true) => tracing::warn!("{MENDED}"),
            Err(error) => tracing::warn!(%error, "cannot check the store's mark"),
        }
    }

    /// Fails once either store is beyond mending.
    pub fn check(&mut self) -> Result<(), StoreError> {
        self.of_shelf = self.of_shelf.take().or_else(|| self.opened.try_recv().ok());
        // The node syncs its main store whenever that is dirty, but not the shelf.
        if self.of_shelf.as_ref().is_some_and(Scrub::awaits_sync) {
            self.departed.put(&[])?;
        }
        for scrub in self.of_shelf.iter().chain([&self.of_store]) {
            if scrub.take_mends() > 0 {
                tracing::warn!("{MENDED}");
            }
            scrub.check()?;
        }
        Ok(())
    }
}
