//! A later page says which invoices an earlier one has lines of, for copies that cannot read that one.
//!
//! One dead cell would otherwise hold back the events of every invoice, for good: see `held`. A summary is
//! made only of a decided page, so it never changes. It may be missing, and then all invoices wait.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::ViewKeys;
use thistle_store::{StoreError, StoreExt, Table};

use crate::archive::Record;
use crate::books::Books;
use crate::{Attachment, INVOICE_PREFIX, Past, Terms};

/// The summaries that no page is known to have, by their places, last first.
const UNWRITTEN: Table = Table(38);
/// As a rule only the last page lacks one. More than one a page lets a restored copy make up for old releases.
const MAX_SUMMARIES_PER_PAGE: usize = 8;

/// The start of a memo's hash. If two invoices share it, one only waits without need.
type Mark = [u8; 4];
/// The start of a hash of all that events take from an invoice's terms. It is longer, since a match is trusted.
pub(crate) type Gist = [u8; 8];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    pub place: u64,
    paid: BTreeSet<Mark>,
    /// The invoices whose terms it has, each with their gist.
    billed: BTreeSet<(Mark, Gist)>,
}

fn mark_of(name: &str) -> Mark {
    let [a, b, c, d, ..] = hash("thistle/summary", &name).0;
    [a, b, c, d]
}

pub(crate) fn gist_of(attachment: &Attachment) -> Gist {
    let terms = Terms::of(attachment).ok().map(|it| (it.amount, it.is_of_first_format()));
    let digest = hash("thistle/gist", &(&attachment.name, terms, Past::of(attachment))).0;
    std::array::from_fn(|at| digest[at])
}

fn key_of(place: u64) -> [u8; 8] {
    (!place).to_be_bytes()
}

impl Summary {
    pub fn of_page(place: u64, records: &[Record], view: &ViewKeys) -> Self {
        let mut summary = Self { place, paid: BTreeSet::new(), billed: BTreeSet::new() };
        for record in records {
            if let Record::Attachment(name, value) = record
                && name.starts_with(INVOICE_PREFIX)
            {
                let terms =
                    Attachment { name: name.clone(), value: value.clone(), is_archived: true };
                summary.billed.insert((mark_of(name), gist_of(&terms)));
            }
            let payment = record.arrival(view).filter(|it| it.memo.starts_with(INVOICE_PREFIX));
            summary.paid.extend(payment.map(|it| mark_of(&it.memo)));
        }
        summary
    }

    pub fn may_pay(&self, name: &str) -> bool {
        self.paid.contains(&mark_of(name))
    }

    pub fn may_bill(&self, name: &str) -> bool {
        let mark = mark_of(name);
        self.billed.iter().any(|(it, _)| *it == mark)
    }

    /// Whether the page has terms that give the same events as these.
    pub fn bills_like(&self, terms: &Attachment) -> bool {
        self.billed.contains(&(mark_of(&terms.name), gist_of(terms)))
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
