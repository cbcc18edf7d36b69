//! Entries that a neighbour listed, and the errands that fetch those which are lacking.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::replication::Entry;
use thistle_protocol::{Time, position_of};

use super::Common;
use super::errand::{self, Errand};
use crate::Result;
use crate::shared::Shared;

/// How long a page waits for another lane that is fetching the same items, perhaps from a liar.
const SHARING_PATIENCE: Duration = Duration::from_millis(300);

pub(super) struct Page {
    entries: Vec<Entry>,
    pub errand: Option<Errand>,
    pub patient_until: Time,
}

impl Page {
    pub fn new(now: Time, entries: Vec<Entry>) -> Self {
        Self { entries, errand: None, patient_until: now + SHARING_PATIENCE }
    }

    /// Stores what the errand brought, and returns how many entries are still lacking.
    pub fn sift(&mut self, shared: &mut Shared, common: &mut Common) -> Result<usize> {
        if let Some(errand) = self.errand.take() {
            self.entries.extend(errand.finish(shared, common)?);
            self.patient_until = shared.now + SHARING_PATIENCE;
        }
        shared.records.look_ahead(self.entries.iter().map(|entry| entry.key.address))?;
        for entry in std::mem::take(&mut self.entries) {
            let is_held =
                common.held.iter().any(|cell| cell.contains(position_of(&entry.key.address)));
            if is_held && shared.records.lacks(&entry)? {
                self.entries.push(entry);
            }
        }
        Ok(self.entries.len())
    }

    /// Starts the next errand, unless other lanes are fetching all that is lacking.
    pub fn fetch(&mut self, shared: &mut Shared, common: &mut Common, peer: PublicKey) -> Result {
        let is_patient = shared.now < self.patient_until;
        let is_free = |entry: &mut Entry| !is_patient || !common.fetching.contains(&entry.key);
        let batch: Vec<Entry> =
            self.entries.extract_if(.., is_free).take(errand::MAX_ENTRIES).collect();
        if !batch.is_empty() {
            self.errand = Some(Errand::start(shared, common, peer, batch)?);
        }
        Ok(())
    }
}
