//! A later page says which invoices an earlier one has lines of, for copies that cannot read that one.
//!
//! One dead cell would otherwise hold back the events of every invoice, for good: see `held`. A summary is
//! made only of a decided page, so it never changes. It may be missing, and then all invoices wait.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_store::{StoreError, StoreExt, Table};

use crate::INVOICE_PREFIX;
use crate::archive::Record;
use crate::books::Books;

/// The summaries that no page is known to have, by their places, last first.
const UNWRITTEN: Table = Table(38);
/// As a rule only the last page lacks one. More than one a page lets a restored copy make up for old releases.
const MAX_SUMMARIES_PER_PAGE: usize = 8;

/// The start of a memo's hash. If two invoices share it, one only waits without need.
type Mark = [u8; 4];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    pub place: u64,
    marks: BTreeSet<Mark>,
}

fn mark_of(name: &str) -> Mark {
    let [a, b, c, d, ..] = hash("thistle/summary", &name).0;
    [a, b, c, d]
}

fn key_of(place: u64) -> [u8; 8] {
    (!place).to_be_bytes()
}

impl Summary {
    /// Of a page whose attachments and incoming payments have these names and memos.
    pub fn new<'a>(place: u64, names: impl Iterator<Item = &'a str>) -> Self {
        let invoices = names.filter(|name| name.starts_with(INVOICE_PREFIX));
        Self { place, marks: invoices.map(mark_of).collect() }
    }

    pub fn may_have(&self, name: &str) -> bool {
        self.marks.contains(&mark_of(name))
    }
}

impl Books {
    pub(crate) fn offer_summary(&mut self, summary: &Summary) {
        self.store.save(UNWRITTEN, &key_of(summary.place), summary);
    }

    /// For a summary that a decided page has.
    pub(crate) fn take_in_summary(&mut self, summary: &Summary) {
        self.store.delete(UNWRITTEN, &key_of(summary.place));
        self.summarise_unread(summary);
    }

    /// Those for the next page, as far as they fit in `room_bytes`.
    pub(crate) fn unwritten_summaries(
        &self,
        mut room_bytes: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let mut records = Vec::new();
        for (_, summary) in self.range(UNWRITTEN, &[], MAX_SUMMARIES_PER_PAGE)? {
            let record = Record::Summary(summary);
            if let Some(rest) = room_bytes.checked_sub(borsh::object_length(&record)?) {
                room_bytes = rest;
                records.push(record);
            }
        }
        Ok(records)
    }
}
