//! The archive's places that this copy has gone past without a page.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use thistle_store::{StoreError, StoreExt, Table};

use super::{Books, HOLES, PASSED_PLACES};
use crate::abandoned::Items;
use crate::summaries::Summary;

/// An unread place to its summary.
const SUMMARIES: Table = Table(37);
const ABANDONED: &[u8] = b"abandoned";
const FLAGGED: &[u8] = b"flagged";
const KNOWN: &[u8] = b"known";
const LEASED: &[u8] = b"leased";
const MAY_LACK_A_FLAG: &[u8] = b"may-lack-a-flag";
const NEEDS_REVIEW: &[u8] = b"needs-review";
const VACATED: &[u8] = b"vacated";
const VOUCHED: &[u8] = b"vouched";

#[derive(Default)]
pub(crate) struct Places {
    /// They may hold a page. Whatever is said of the archive as a whole is unknown while there is one.
    pub unread: BTreeSet<u64>,
    /// What later pages say of unread ones.
    summaries: BTreeMap<u64, Summary>,
    /// The archive says that nothing depends on what they hold.
    pub closed: BTreeSet<u64>,
    /// The upgraded store has all that the places before this one hold, but for those that were unread.
    known: u64,
    /// The last place that a page has kept for its own writer.
    pub leased: Option<u64>,
    /// Places that a run on this store leased, and left empty for good. `None` until some run has had a lease.
    pub vacated: Option<Range<u64>>,
    /// Leased places that have no line of an invoice but these, and never will.
    pub abandoned: BTreeMap<u64, Items>,
    /// The highest place that this store has seen a flag of `gaps` name.
    pub flagged: u64,
    /// The store was restored, and has yet to see both flags of `gaps` lie within the pages that it has.
    pub may_lack_a_flag: bool,
    /// Some page's writer had seen all places before this one decided.
    pub vouched: u64,
    /// A place has ceased to be unread, or has got a summary, since the held lines were last reviewed.
    pub needs_review: bool,
}

impl Places {
    /// Whether an unread place before `end` may have a payment to this invoice.
    pub fn may_pay_before(&self, end: u64, name: &str) -> bool {
        let may_pay = |place| self.summaries.get(place).is_none_or(|it| it.may_pay(name));
        self.unread.range(..end).any(may_pay)
    }

    /// The first summary of an unread place before `end` that tells of this invoice's terms.
    pub fn first_to_bill_before(&self, end: u64, name: &str) -> Option<&Summary> {
        self.summaries.range(..end).map(|(_, it)| it).find(|it| it.may_bill(name))
    }
}

impl Books {
    pub(super) fn load_places(&mut self) -> Result<(), StoreError> {
        for (_, (number, is_closed)) in self.range(PASSED_PLACES, &[], usize::MAX)? {
            let places = &mut self.places;
            if is_closed { &mut places.closed } else { &mut places.unread }.insert(number);
        }
        for (_, summary) in self.range::<Summary>(SUMMARIES, &[], usize::MAX)? {
            self.places.summaries.insert(summary.place, summary);
        }
        self.places.leased = self.store.load(HOLES, LEASED)?;
        self.places.vacated = self.store.load(HOLES, VACATED)?;
        self.places.abandoned = self.store.load(HOLES, ABANDONED)?.unwrap_or_default();
        self.places.flagged = self.store.load(HOLES, FLAGGED)?.unwrap_or(0);
        self.places.may_lack_a_flag = self.store.load(HOLES, MAY_LACK_A_FLAG)?.unwrap_or(false);
        if self.totals.restoring && !self.places.may_lack_a_flag {
            self.set_may_lack_a_flag(true);
        }
        self.places.known = self.store.load(HOLES, KNOWN)?.unwrap_or(0);
        self.places.vouched = self.store.load(HOLES, VOUCHED)?.unwrap_or(0);
        self.places.needs_review = self.store.load(HOLES, NEEDS_REVIEW)?.unwrap_or(false);
        Ok(())
    }

    pub(super) fn set_known_places(&mut self, end: u64) {
        self.places.known = end;
        self.store.save(HOLES, KNOWN, &end);
    }

    pub fn leave_unread(&mut self, number: u64) {
        if number < self.places.known && !self.places.unread.contains(&number) {
            self.close_place(number);
        } else if !self.places.closed.contains(&number) && self.places.unread.insert(number) {
            self.store.save(PASSED_PLACES, &number.to_be_bytes(), &(number, false));
        }
    }

    pub fn summarise_unread(&mut self, summary: &Summary) {
        if self.places.unread.contains(&summary.place) {
            self.store.save(SUMMARIES, &summary.place.to_be_bytes(), summary);
            self.places.summaries.insert(summary.place, summary.clone());
            self.set_needs_review(true);
        }
    }

    fn strike_unread(&mut self, number: u64) -> bool {
        if self.places.summaries.remove(&number).is_some() {
            self.store.delete(SUMMARIES, &number.to_be_bytes());
        }
        if self.places.abandoned.remove(&number).is_some() {
            self.store.save(HOLES, ABANDONED, &self.places.abandoned);
        }
        let was_unread = self.places.unread.remove(&number);
        if was_unread {
            self.set_needs_review(true);
        }
        was_unread
    }

    pub fn set_needs_review(&mut self, needs_review: bool) {
        self.places.needs_review = needs_review;
        self.store.save(HOLES, NEEDS_REVIEW, &needs_review);
    }

    pub fn set_flagged(&mut self, number: u64) {
        self.places.flagged = number;
        self.store.save(HOLES, FLAGGED, &number);
    }

    pub fn set_may_lack_a_flag(&mut self, may_lack: bool) {
        self.places.may_lack_a_flag = may_lack;
        self.store.save(HOLES, MAY_LACK_A_FLAG, &may_lack);
    }

    pub fn close_place(&mut self, number: u64) {
        self.strike_unread(number);
        self.places.closed.insert(number);
        self.store.save(PASSED_PLACES, &number.to_be_bytes(), &(number, true));
    }

    pub fn mark_read(&mut self, number: u64) {
        if self.strike_unread(number) | self.places.closed.remove(&number) {
            self.store.delete(PASSED_PLACES, &number.to_be_bytes());
        }
    }

    pub fn lease_place(&mut self, number: u64) {
        if self.places.leased < Some(number) {
            self.places.leased = Some(number);
            self.store.save(HOLES, LEASED, &number);
        }
    }

    pub fn vacate_places(&mut self, places: Range<u64>) {
        self.store.save(HOLES, VACATED, &places);
        self.places.vacated = Some(places);
    }

    pub fn abandon_place(&mut self, number: u64, items: Items) {
        self.places.abandoned.insert(number, items);
        self.store.save(HOLES, ABANDONED, &self.places.abandoned);
        self.hurry_chores();
    }

    pub fn vouch_for_places(&mut self, end: u64) {
        if self.places.vouched < end {
            self.places.vouched = end;
            self.store.save(HOLES, VOUCHED, &end);
        }
    }

    /// The first place after the pages that is not closed.
    pub fn next_place(&self) -> u64 {
        (self.totals.next_page..)
            .find(|it| !self.places.closed.contains(it))
            .expect("few are closed")
    }
}
