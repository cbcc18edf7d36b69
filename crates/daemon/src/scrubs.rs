//! The background checks of a node's two stores: its main one, and its shelf of departed seats.

use std::sync::mpsc::{Receiver, channel};

use thistle_membership::Departed;
use thistle_store::{DiskStore, Scrub, StoreError};

use crate::{DaemonError, NodeDirectory};

pub(crate) const MENDED: &str = "a file of the store had changed, and was mended; check the disk";

pub(crate) struct Scrubs {
    pub departed: Departed,
    of_store: Scrub,
    /// The shelf is opened only once there is something to put on it.
    of_shelf: Option<Scrub>,
    opened: Receiver<Scrub>,
}

impl Scrubs {
    pub fn start(directory: &NodeDirectory, store: &DiskStore) -> Result<Self, DaemonError> {
        let (tell, opened) = channel();
        let departed =
            directory.departed_with(move |shelf| shelf.scrub().map(|it| drop(tell.send(it))))?;
        Ok(Self { departed, of_store: store.scrub()?, of_shelf: None, opened })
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
