//! Keeps the store of a running node marked as the original.

use std::time::{Duration, Instant};

use thistle_store::StoreError;
use thistle_store::origin::Anchor;

use crate::scrubs::MENDED;
use crate::{DaemonError, NodeDirectory};

const BETWEEN_MENDS: Duration = Duration::from_secs(60);

pub(crate) struct Marker<'a> {
    directory: &'a NodeDirectory,
    anchor: Anchor,
    /// When the mark was last written or checked. `None` before the first.
    seen_at: Option<Instant>,
}

impl<'a> Marker<'a> {
    /// The store has just been opened.
    pub fn new(directory: &'a NodeDirectory) -> Result<Self, StoreError> {
        Ok(Self { directory, anchor: Anchor::new(&directory.store_path())?, seen_at: None })
    }

    pub fn has_marked(&self) -> bool {
        self.seen_at.is_some()
    }

    pub fn mark(&mut self) -> Result<(), DaemonError> {
        self.anchor.check()?;
        self.seen_at = Some(Instant::now());
        self.directory.mark_store()
    }

    /// Fails if the files were replaced. Otherwise it sees to it that they would not pass for a copy after a crash.
    pub fn check(&mut self) -> Result<(), StoreError> {
        self.anchor.check()?;
        if self.seen_at.is_some_and(|it| it.elapsed() >= BETWEEN_MENDS) {
            self.seen_at = Some(Instant::now());
            match self.directory.mend_mark() {
                Ok(false) => {}
                Ok(true) => tracing::warn!("{MENDED}"),
                Err(error) => tracing::warn!(%error, "cannot check the store's mark"),
            }
        }
        Ok(())
    }
}
