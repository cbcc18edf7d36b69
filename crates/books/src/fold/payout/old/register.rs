//! What releases up to 0.6.0 logged of payouts: which rows are bound to which ids, and which of those may pay.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_payout_rules::Digest;
use thistle_store::{StoreError, StoreExt};

use super::rows::{Booking, Name};
use crate::books::Books;
use crate::fold::logged::IdState;
use crate::fold::payout::record::Record;
use crate::fold::tables::{
    BOOKED_IDS, BOOKINGS, CANCELLED_AFTER, KNOWLEDGE, OLD_NAMES, REGISTER_VERSION, TAKEN_OVER,
    UNBOOKED,
};
use crate::order::Refusal;
use crate::payment::{Line, Order};
use crate::{StopsHeard, WalletError};

/// The place of what the log itself has booked: after every page of an earlier release.
pub(crate) const IN_THE_LOG: u64 = u64::MAX;

/// It counts whole or not at all.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Book {
    /// The register's version, and the payout's count of cancels, as its writer saw them.
    pub seen: (u64, u64),
    pub payout: Name,
    /// The batches that it takes over. None may have paid.
    pub closes: Vec<String>,
    pub bookings: Vec<Booking>,
}

/// A page of the register that releases 0.3.0 and 0.4.0 kept.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum OldPage {
    Bookings(Vec<Booking>),
    /// Ids that a takeover has closed for good, each with whether it had paid first.
    TakenOver(Vec<(String, bool)>),
}

/// The place of an earlier release's page, or [`IN_THE_LOG`], and then the order of folding.
pub type Date = (u64, u64);

/// A batch's payout, and the place of its booking.
type Filed = (Name, u64);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// Each with the place of its booking.
    pub batches: Vec<(String, u64)>,
    pub cancels: u64,
    /// No booking has followed the last cancel.
    pub is_stopped: bool,
    /// When this copy folded that cancel. It is this copy's own, so no entry's count depends on it.
    pub heard: Option<StopsHeard>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Unbooked {
    pub date: Date,
    pub lines: Vec<Line>,
}

/// Whether a batch's user knows that it is paid. A later variant overrides an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Knowledge {
    /// An earlier release archived the payment, which is all that it recorded of a run's end.
    Archived,
    /// One of its takeovers found it paid.
    Found,
    Reported,
}

impl Books {
    pub(in crate::fold) fn fold_old_payout(&mut self, record: Record) -> Result<(), StoreError> {
        match record {
            Record::Book(book) => self.fold_book(book),
            Record::ReportedBatches(ids) => {
                ids.iter().try_for_each(|id| self.raise_knowledge(id, Knowledge::Reported))
            }
            _ => Ok(()),
        }
    }

    /// A batch that pays meanwhile voids only its own takeover. To any other booking it was open, and so
    /// free to pay at any time.
    fn fold_book(&mut self, book: Book) -> Result<(), StoreError> {
        if book.seen != self.seen_by(&book.payout)? {
            return Ok(());
        }
        for id in &book.closes {
            if self.is_taken(id)? {
                return Ok(());
            }
        }
        self.count_change()?;
        book.closes.iter().for_each(|id| self.store.save(TAKEN_OVER, id.as_bytes(), &()));
        self.add_bookings(IN_THE_LOG, book.bookings)?;
        self.change_standing(&book.payout, |it| it.is_stopped = false)
    }

    pub(in crate::fold) fn fold_old_cancel(&mut self, name: &str) -> Result<(), StoreError> {
        let heard = self.hear_stop()?;
        if !self.standing(&Name::Given(name.to_owned()))?.is_stopped {
            self.store.save(CANCELLED_AFTER, name.as_bytes(), &self.totals.last_sequence);
        }
        self.change_standing(&Name::Given(name.to_owned()), |it| {
            (it.cancels, it.is_stopped, it.heard) = (it.cancels + 1, true, Some(heard));
        })
    }

    /// Takes in a page of the register that an earlier release wrote at this place of its archive.
    pub(in crate::fold) fn fold_old_register(
        &mut self,
        place: u64,
        page: &[u8],
    ) -> Result<(), WalletError> {
        self.count_change()?;
        match borsh::from_slice(page).map_err(|_| WalletError::NewerFormat)? {
            OldPage::Bookings(bookings) => self.add_bookings(place, bookings)?,
            OldPage::TakenOver(fates) => {
                for (id, is_paid) in fates {
                    match is_paid {
                        true => self.raise_knowledge(&id, Knowledge::Found)?,
                        false => self.store.save(TAKEN_OVER, id.as_bytes(), &()),
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes in the bookings that a run has made for a file of release 0.2.0.
    pub(in crate::fold) fn fold_late_bookings(
        &mut self,
        bookings: Vec<Booking>,
    ) -> Result<(), StoreError> {
        for booking in &bookings {
            if let IdState::Taken { transaction, .. } = self.id_state(&booking.id)? {
                self.explain(&transaction)?;
            }
        }
        self.add_bookings(IN_THE_LOG, bookings)
    }

    /// Takes in whom an earlier release has paid under an id: all its lines, or one more.
    pub(in crate::fold) fn fold_old_rows(
        &mut self,
        place: u64,
        id: &str,
        lines: &[Line],
        is_whole: bool,
    ) -> Result<(), StoreError> {
        if Digest::in_id(id).is_some() {
            self.raise_knowledge(id, Knowledge::Archived)?;
        }
        self.fold_paid_rows(place, id, lines, is_whole)
    }

    /// Takes in an order of one of the log's own intents. With no booking its id only looks like a batch's,
    /// unless a gap hides that. It voids a booking all the same, as in every copy that has folded it before.
    pub(in crate::fold) fn fold_logged_order(&mut self, order: &Order) -> Result<(), StoreError> {
        let Some(id) = order.id.as_ref().filter(|id| Digest::in_id(id).is_some()) else {
            return Ok(());
        };
        if self.may_lack_bookings()? {
            self.fold_paid_order(order)?;
        } else if self.payout_of(id)?.is_none() {
            self.count_change()?;
        }
        Ok(())
    }

    /// Whether an earlier release may have booked ids that the register does not have.
    pub(super) fn may_lack_bookings(&self) -> Result<bool, StoreError> {
        self.old_doubts().map(|doubts| doubts.is_unlogged || doubts.unread > 0)
    }

    /// Takes in an order of an earlier release's intent that counts.
    pub(in crate::fold) fn fold_paid_order(&mut self, order: &Order) -> Result<(), StoreError> {
        order.id.iter().try_for_each(|id| self.fold_paid_rows(IN_THE_LOG, id, &order.lines, true))
    }

    /// Release 0.2.0 booked nothing, so its batches are known only as they pay.
    fn fold_paid_rows(
        &mut self,
        place: u64,
        id: &str,
        lines: &[Line],
        is_whole: bool,
    ) -> Result<(), StoreError> {
        if Digest::in_id(id).is_none() || self.payout_of(id)?.is_some() {
            return Ok(());
        }
        let date = (place, self.count_change()?);
        let known = self.store.load(UNBOOKED, id.as_bytes())?;
        let (mut unbooked, was_whole) =
            known.unwrap_or((Unbooked { date, lines: Vec::new() }, false));
        if is_whole {
            unbooked.lines.clear();
        }
        if is_whole || !was_whole {
            unbooked.lines.extend_from_slice(lines);
            self.store.save(UNBOOKED, id.as_bytes(), &(unbooked, is_whole));
        }
        Ok(())
    }

    /// An id's first booking holds.
    fn add_bookings(&mut self, place: u64, bookings: Vec<Booking>) -> Result<(), StoreError> {
        for booking in bookings {
            if self.payout_of(&booking.id)?.is_some() {
                continue;
            }
            let date = (place, self.count_change()?);
            self.store.save(BOOKINGS, &[date.0, date.1].map(u64::to_be_bytes).concat(), &booking);
            self.store.save(BOOKED_IDS, booking.id.as_bytes(), &(&booking.payout, place));
            self.change_standing(&booking.payout, |it| {
                it.batches.push((booking.id.clone(), place))
            })?;
        }
        Ok(())
    }

    /// What keeps an intent that pays this id from counting.
    pub fn payout_bar(&self, id: &str) -> Result<Option<Refusal>, StoreError> {
        if Digest::in_id(id).is_none() {
            return Ok(None);
        }
        if self.is_fenced || self.is_taken_over(id)? {
            return Ok(Some(Refusal::Closed));
        }
        let Some(payout) = self.payout_of(id)? else { return Ok(None) };
        Ok(self.standing(&payout)?.is_stopped.then_some(Refusal::Withdrawn))
    }

    pub fn version(&self) -> Result<u64, StoreError> {
        Ok(self.store.load(REGISTER_VERSION, &[])?.unwrap_or(0))
    }

    fn count_change(&mut self) -> Result<u64, StoreError> {
        let version = self.version()? + 1;
        self.store.save(REGISTER_VERSION, &[], &version);
        Ok(version)
    }

    pub(crate) fn seen_by(&self, payout: &Name) -> Result<(u64, u64), StoreError> {
        Ok((self.version()?, self.standing(payout)?.cancels))
    }

    pub fn standing(&self, payout: &Name) -> Result<Standing, StoreError> {
        let Some(name) = payout.given() else { return Ok(Standing::default()) };
        Ok(self.store.load(OLD_NAMES, name.as_bytes())?.unwrap_or_default())
    }

    fn change_standing(
        &mut self,
        payout: &Name,
        change: impl FnOnce(&mut Standing),
    ) -> Result<(), StoreError> {
        let Some(name) = payout.given() else { return Ok(()) };
        let mut standing = self.standing(payout)?;
        change(&mut standing);
        self.store.save(OLD_NAMES, name.as_bytes(), &standing);
        if let Some(names) = &mut self.unpreviewed_names {
            names.insert(name.to_owned());
        }
        Ok(())
    }

    pub(crate) fn is_taken_over(&self, id: &str) -> Result<bool, StoreError> {
        Ok(self.store.get(TAKEN_OVER, id.as_bytes())?.is_some())
    }

    pub fn payout_of(&self, id: &str) -> Result<Option<Name>, StoreError> {
        Ok(self.store.load::<Filed>(BOOKED_IDS, id.as_bytes())?.map(|(payout, _)| payout))
    }

    /// The booked ids of this file, each with its payout and the place of its booking.
    fn batches_of_file(&self, file: Digest) -> Result<Vec<(Vec<u8>, Filed)>, StoreError> {
        let first = file.batch_id(0);
        self.rows_from(BOOKED_IDS, first.as_bytes(), first.len() - "0".len())
    }

    /// The payout that has booked some batch of this file, under its own name if any booking has that.
    pub fn payout_of_file(&self, file: Digest) -> Result<Option<Name>, StoreError> {
        let names = self.batches_of_file(file)?.into_iter().map(|(_, (payout, _))| payout);
        Ok(names.min_by_key(|it| matches!(it, Name::Forgotten(_))))
    }

    /// Whether a release that books rows before it pays them has run this file.
    pub fn has_own_booking(&self, file: Digest) -> Result<bool, StoreError> {
        let is_own = |it: &Booking| Digest::in_id(&it.id) == Some(file) && !it.is_copied();
        Ok(!self.batches_of_file(file)?.is_empty()
            && self.bookings()?.iter().any(|it| is_own(&it.1)))
    }

    /// The names that were ever cancelled.
    pub(crate) fn cancelled_names(&self) -> Result<Vec<(String, Standing)>, StoreError> {
        let all = self.range::<Standing>(OLD_NAMES, &[], usize::MAX)?.into_iter();
        Ok(all.filter(|(_, it)| it.cancels > 0).map(with_text_key).collect())
    }

    /// Where the name's cancel stands in this copy's history, if that is known.
    pub(crate) fn place_of_old_cancel(&self, name: &str) -> Result<Option<u64>, StoreError> {
        self.store.load(CANCELLED_AFTER, name.as_bytes())
    }

    /// When the batch paid, if it had no booking then.
    pub(crate) fn unbooked_date(&self, id: &str) -> Result<Option<Date>, StoreError> {
        Ok(self.store.load::<(Unbooked, bool)>(UNBOOKED, id.as_bytes())?.map(|(it, _)| it.date))
    }

    /// Whether an order with this id is a batch that an earlier release left waiting. Only a run pays its rows.
    pub fn is_waiting_batch(&self, id: &str) -> Result<bool, StoreError> {
        Ok(Digest::in_id(id).is_some()
            && !self.is_taken(id)?
            && (self.payout_of(id)?.is_some() || self.may_lack_bookings()?))
    }

    pub(crate) fn booked_ids(&self) -> Result<Vec<(String, Filed)>, StoreError> {
        Ok(self.range(BOOKED_IDS, &[], usize::MAX)?.into_iter().map(with_text_key).collect())
    }

    pub(crate) fn has_bookings(&self) -> Result<bool, StoreError> {
        Ok(!self.range::<Booking>(BOOKINGS, &[], 1)?.is_empty())
    }

    /// Oldest first.
    pub(crate) fn bookings(&self) -> Result<Vec<(Date, Booking)>, StoreError> {
        let half = |bytes: Option<&[u8; 8]>| bytes.map_or(0, |it| u64::from_be_bytes(*it));
        let dated =
            |(key, it): (Vec<u8>, _)| ((half(key.first_chunk()), half(key.last_chunk())), it);
        Ok(self.range(BOOKINGS, &[], usize::MAX)?.into_iter().map(dated).collect())
    }

    /// Also those that were booked after they had paid.
    pub(crate) fn unbooked(&self) -> Result<Vec<(String, Unbooked)>, StoreError> {
        let found = self.range::<(Unbooked, bool)>(UNBOOKED, &[], usize::MAX)?.into_iter();
        // Release 0.5.0 also filed the log's own payments here, and a new seed has no others.
        let found =
            found.filter(|(_, (it, _))| !self.import.is_needless || it.date.0 != IN_THE_LOG);
        Ok(found.map(|(id, (unbooked, _))| with_text_key((id, unbooked))).collect())
    }

    /// Whether an intent has the id.
    pub fn is_taken(&self, id: &str) -> Result<bool, StoreError> {
        Ok(matches!(self.id_state(id)?, IdState::Taken { .. }))
    }

    /// An intent counts as paid even while it waits, unless it has ended burnt.
    pub fn has_batch_paid(&self, id: &str) -> Result<bool, StoreError> {
        match self.id_state(id)? {
            IdState::Taken { transaction, .. } => Ok(!self.is_burn_logged(&transaction)?),
            IdState::Open(_) => Ok(self.knowledge_of(id)?.is_some()),
        }
    }

    pub fn knowledge_of(&self, id: &str) -> Result<Option<Knowledge>, StoreError> {
        self.store.load(KNOWLEDGE, id.as_bytes())
    }

    fn raise_knowledge(&mut self, id: &str, knowledge: Knowledge) -> Result<(), StoreError> {
        if self.knowledge_of(id)? < Some(knowledge) {
            self.store.save(KNOWLEDGE, id.as_bytes(), &knowledge);
        }
        Ok(())
    }
}

pub(crate) fn with_text_key<T>((key, value): (Vec<u8>, T)) -> (String, T) {
    (String::from_utf8_lossy(&key).into_owned(), value)
}
