//! The id by which an intent names items.
//!
//! The history and the receipts keep it like any other id. Its form stays in the overlay for ever.

use std::fmt;
use std::ops::Range;

use hex::FromHex;
use thistle_payout_rules::Digest;

use super::items::Key;

/// The most rows that one id pays.
pub const ROWS_PER_BATCH: usize = 500;
const PREFIX: &str = "rows-";

/// Items that follow each other, at one version of their payout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub payout: Key,
    pub version: u32,
    pub items: Range<u32>,
}

impl Batch {
    pub fn of(id: &str) -> Option<Batch> {
        let mut parts = id.strip_prefix(PREFIX)?.split('-');
        let payout = Key::from_hex(parts.next()?).ok()?;
        let mut number = || parts.next()?.parse::<u32>().ok();
        let (version, first, count) = (number()?, number()?, number()?);
        let batch = Batch { payout, version, items: first..first.checked_add(count)? };
        ((1..=ROWS_PER_BATCH).contains(&batch.items.len()) && batch.to_string() == id)
            .then_some(batch)
    }

    /// Cuts items, given in ascending order with their units, into batches with their totals. Copies that pay
    /// at once cut at the same places.
    pub fn cut(
        payout: Key,
        version: u32,
        items: impl IntoIterator<Item = (u32, u64)>,
    ) -> Vec<(Batch, u64)> {
        let mut batches: Vec<(Batch, u64)> = Vec::new();
        for (number, units) in items {
            let begins = (number as usize).is_multiple_of(ROWS_PER_BATCH);
            match batches.last_mut().filter(|(last, _)| last.items.end == number && !begins) {
                Some((last, total)) => {
                    (last.items.end, *total) = (number + 1, total.saturating_add(units));
                }
                None => batches.push((Batch { payout, version, items: number..number + 1 }, units)),
            }
        }
        batches
    }

    /// Unpaid items only get fewer within a version, so whatever is cut anew lies within an earlier batch.
    pub fn is_part_of(&self, whole: &Batch) -> bool {
        (self.payout, self.version) == (whole.payout, whole.version)
            && whole.items.start <= self.items.start
            && self.items.end <= whole.items.end
    }

    pub fn overlaps(&self, other: &Batch) -> bool {
        self.payout == other.payout
            && self.items.start < other.items.end
            && other.items.start < self.items.end
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (payout, Self { version, items, .. }) = (hex::encode(self.payout), self);
        write!(formatter, "{PREFIX}{payout}-{version}-{}-{}", items.start, items.len())
    }
}

/// Whether the id has the form of a payout's payment, of any release.
pub fn is_batch(id: &str) -> bool {
    Batch::of(id).is_some() || Digest::in_id(id).is_some()
}
