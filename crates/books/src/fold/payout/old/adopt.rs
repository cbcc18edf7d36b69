//! Booked rows become items, each in its batch's state. This is part of the fold.
//!
//! A batch whose old slot the log has not seen may have paid. So it keeps its items, which no record can
//! then pay or drop, until the importer has logged what that slot says.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_payout_rules::{Digest, Name, Place};
use thistle_store::{StoreError, StoreExt};

use super::register::{self, Date, IN_THE_LOG, Knowledge};
use super::rows;
use super::rows::Booking;
use crate::StopsHeard;
use crate::books::Books;
use crate::fold::logged::IdState;
use crate::fold::payout::items::{Standing, State};
use crate::fold::tables::{ADOPTED, DECIDED_AFTER, HEAD};
use crate::history::Direction;
use crate::order::Life;

/// The register's version when its bookings were last adopted.
const ADOPTED_VERSION: &[u8] = b"payouts-adopted";

#[derive(BorshSerialize, BorshDeserialize)]
struct Adopted {
    payout: Name,
    items: Range<u32>,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Fate {
    Unseen,
    Paid,
    Unpaid,
    /// It was taken over, or has burnt. Another payout may have paid its rows since.
    Ended,
}

/// Orders old payouts among themselves, and before all that follows the fence.
pub fn birth((place, order): Date) -> Place {
    const BITS: u32 = 23;
    (place.min(1 << BITS) << BITS) + order.min((1 << BITS) - 1)
}

impl Books {
    /// Fills the emptied tables of items.
    pub(in crate::fold) fn adopt_old_payouts(&mut self) -> Result<(), StoreError> {
        self.adopt_bookings()?;
        let mut next = self.next_payout_number()?..;
        for (name, old) in self.cancelled_names()? {
            let Ok(name) = Name::new(&name) else { continue };
            let new = |name| Standing::new(name, next.next().expect("the range has no end"));
            let payout = self.standing_of(&name)?.ok_or(name).unwrap_or_else(new);
            self.save_standing(&self.with_cancels(payout, &old)?);
        }
        Ok(())
    }

    /// The same with no bookings, where each name stands alone. Every cancel adds one, so it writes only what has changed.
    pub(in crate::fold) fn preview_cancels(&mut self) -> Result<(), StoreError> {
        let changed = match self.unpreviewed_names.replace(BTreeSet::new()) {
            Some(changed) => changed,
            None => self.cancelled_names()?.into_iter().map(|(name, _)| name).collect(),
        };
        for name in changed {
            let old = self.standing(&rows::Name::Given(name.clone()))?;
            let Some(name) = Name::new(&name).ok().filter(|_| old.cancels > 0) else { continue };
            let shown = self.standing_or_new(&name)?;
            let payout = self.with_cancels(Standing::new(name, shown.number), &old)?;
            if payout != shown {
                self.save_standing(&payout);
            }
        }
        Ok(())
    }

    fn with_cancels(
        &self,
        mut payout: Standing,
        old: &register::Standing,
    ) -> Result<Standing, StoreError> {
        payout.was_stopped = true;
        // A request that follows one cancel must not pass a later one.
        payout.version = payout.version.saturating_add(old.cancels as u32);
        if old.is_stopped {
            // While a payout owed an address, no other could pay it.
            let undated = if payout.born.is_some() { self.last_place()? } else { Place::MIN };
            payout.held_since = self.place_of_old_cancel(payout.name.as_str())?.or(Some(undated));
            payout.heard = old.heard.unwrap_or(StopsHeard::UNCOUNTED);
        }
        Ok(payout)
    }

    /// Takes in what the importer has logged since the fence.
    pub(in crate::fold) fn adopt_late(&mut self) -> Result<(), StoreError> {
        if self.store.load(HEAD, ADOPTED_VERSION)? != Some(self.version()?)
            && self.adopt_bookings()?
        {
            self.tick(true)?;
        }
        for (id, mut batch) in self.adopted()?.into_iter().filter(|it| it.1.fate != Fate::Paid) {
            let fate = self.fate_of_old(&id)?;
            if fate != batch.fate {
                let mut payout = self.standing_or_new(&batch.payout)?;
                batch.fate = fate;
                self.apply_fate(&mut payout, &id, &batch)?;
                self.save_standing(&payout);
            }
        }
        Ok(())
    }

    /// The booked ids that may have paid in their old slots.
    pub fn unseen_batches(&self) -> Result<Vec<String>, StoreError> {
        let mut unseen = Vec::new();
        for (id, _) in self.booked_ids()? {
            unseen.extend((self.fate_of_old(&id)? == Fate::Unseen).then_some(id));
        }
        Ok(unseen)
    }

    /// The payout that a booking is part of.
    pub fn name_of_old(&self, payout: &rows::Name, id: &str) -> Result<Name, StoreError> {
        let known = match payout {
            rows::Name::Forgotten(file) => self.payout_of_file(*file)?,
            _ => None,
        };
        Ok(match known.as_ref().unwrap_or(payout) {
            rows::Name::Unnamed(file) | rows::Name::Forgotten(file) => Name::of_file(*file),
            rows::Name::Given(name) => Name::new(name)
                .unwrap_or_else(|_| Digest::in_id(id).map(Name::of_file).unwrap_or_default()),
        })
    }

    fn adopted(&self) -> Result<Vec<(String, Adopted)>, StoreError> {
        let all = self.range(ADOPTED, &[], usize::MAX)?.into_iter();
        Ok(all.map(super::register::with_text_key).collect())
    }

    /// Says whether there were new ones.
    fn adopt_bookings(&mut self) -> Result<bool, StoreError> {
        let mut are_any = false;
        for (date, booking) in self.bookings()? {
            if self.store.get(ADOPTED, booking.id.as_bytes())?.is_none() {
                self.adopt(date, &booking)?;
                are_any = true;
            }
        }
        self.store.save(HEAD, ADOPTED_VERSION, &self.version()?);
        Ok(are_any)
    }

    fn adopt(&mut self, date: Date, booking: &Booking) -> Result<(), StoreError> {
        let Booking { payout, id, rows } = booking;
        let mut payout = self.standing_or_new(&self.name_of_old(payout, id)?)?;
        let (first, fate) = (payout.items, self.fate_of_old(id)?);
        for (mark, _) in rows {
            self.add_item(&mut payout, *mark, None)?;
        }
        let is_known = fate == Fate::Ended
            || matches!(self.knowledge_of(id)?, Some(Knowledge::Archived | Knowledge::Reported));
        payout.is_reported = is_known && (first == 0 || payout.is_reported);
        payout.is_from_archive |= date.0 != IN_THE_LOG || booking.is_copied();
        payout.born.get_or_insert(birth(self.unbooked_date(id)?.unwrap_or(date)));
        // A change or a batch that was made without these items is void.
        payout.version += 1;
        let batch = Adopted { payout: payout.name.clone(), items: first..payout.items, fate };
        self.apply_fate(&mut payout, id, &batch)?;
        self.save_standing(&payout);
        Ok(())
    }

    fn fate_of_old(&self, id: &str) -> Result<Fate, StoreError> {
        Ok(match self.id_state(id)? {
            _ if self.has_batch_paid(id)? => Fate::Paid,
            IdState::Taken { .. } => Fate::Ended,
            _ if !self.import.is_needless && !self.has_logged_id(id)? => Fate::Unseen,
            IdState::Open(life) if life.is_closed() || self.is_taken_over(id)? => Fate::Ended,
            IdState::Open(_) => Fate::Unpaid,
        })
    }

    fn apply_fate(
        &mut self,
        payout: &mut Standing,
        id: &str,
        batch: &Adopted,
    ) -> Result<(), StoreError> {
        self.store.save(ADOPTED, id.as_bytes(), batch);
        self.give_back(payout, id)?;
        let (items, id_state) = (batch.items.clone(), self.id_state(id)?);
        match (batch.fate, id_state) {
            (Fate::Paid, IdState::Taken { transaction, .. }) => {
                self.take_items(payout, items, id, Some(transaction), self.place_of_old(id)?)?;
            }
            (Fate::Paid | Fate::Unseen, _) => {
                self.take_items(payout, items, id, None, self.place_of_old(id)?)?;
            }
            (Fate::Ended, _) => {
                payout.was_stopped = true;
                for number in items {
                    if self.item(payout.number, number)?.is_some_and(|it| it.state == State::Unpaid)
                    {
                        self.set_state(payout, number, State::Dropped)?;
                    }
                }
            }
            // Its own id was cancelled or refused.
            (Fate::Unpaid, IdState::Open(life)) if life != Life::FIRST => {
                self.hold(payout, self.last_place()?)?;
            }
            (Fate::Unpaid, _) => {}
        }
        Ok(())
    }

    /// Where the batch stands in this copy's history, among the single payments. They end in any order.
    pub fn place_of_old(&self, id: &str) -> Result<Place, StoreError> {
        let first = self.receipt(id)?.and_then(|(_, receipt)| receipt.outputs.first().copied());
        let posted = first.map(|it| self.sequence_of(Direction::Out, &it.key)).transpose()?;
        let decided = self.store.load(DECIDED_AFTER, id.as_bytes())?;
        Ok(posted.flatten().into_iter().chain(decided).min().unwrap_or(self.totals.last_sequence))
    }
}
