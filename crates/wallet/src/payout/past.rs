//! What the wallet's payouts have paid or set out to pay, as the rules need it.

use std::collections::{BTreeSet, HashMap, HashSet};

use thistle_money::NetworkId;
use thistle_store::StoreError;

use super::months::Month;
use super::plan::Batch;
use super::register::{IN_THE_LOG, Knowledge};
use super::rows::{Booking, Name};
use super::sent::Sent;
use crate::books::Books;
use crate::migrate::OldDoubts;
use crate::order::Life;

/// All earlier payouts.
#[derive(Default)]
pub struct Past {
    /// Oldest first.
    pub bookings: Vec<Booking>,
    /// How many of them are those of release 0.2.0 or earlier.
    pub undated: usize,
    /// How many are those of any earlier release.
    pub imported: usize,
    /// The ids that are known only from their payments.
    pub unbooked: HashSet<String>,
    /// The ids that have an intent, even one that waits, and the silent ones.
    pub paid: HashSet<String>,
    /// The ids that a takeover has closed.
    pub closed: HashSet<String>,
    /// The ids that were refused, and that this copy has not ordered again.
    pub refused: HashSet<String>,
    /// The ids whose intents can never be saved.
    pub burnt: HashSet<String>,
    /// Paid ids that no run has reported, so that their user may take their rows for unpaid.
    pub unreported: HashSet<String>,
    /// Ids that an earlier release may have paid, in a slot that does not answer.
    pub silent: HashSet<String>,
    pub cancelled: HashSet<Name>,
    /// Those whose name or batch a user has ever cancelled, even with no answer.
    pub once_cancelled: HashSet<Name>,
    pub sent: Sent,
    /// How many pages of an earlier release are unread, and not waived.
    pub gaps: usize,
    /// How many of its transactions paid nobody knows whom, and are not waived.
    pub lost_plans: usize,
    /// Whether it may lack some payment of an earlier release.
    pub has_doubts: bool,
}

impl Past {
    /// `id` is the one given now, by which payouts of 0.2.0 may be recognised.
    pub fn load(books: &Books, network: NetworkId, id: Option<&str>) -> Result<Past, StoreError> {
        Past::beside(&books.old_doubts()?, books, network, id)
    }

    pub fn beside(
        doubts: &OldDoubts,
        books: &Books,
        network: NetworkId,
        id: Option<&str>,
    ) -> Result<Past, StoreError> {
        let mut past = Past { gaps: doubts.gaps, lost_plans: doubts.lost_plans, ..Past::default() };
        past.has_doubts = doubts.are_any();
        let months = id.and_then(Month::of).map(|it| [it.before(), it.rest_of_cycle()].concat());
        let guesses =
            Vec::from_iter(id.map(str::to_owned).into_iter().chain(months.unwrap_or_default()));
        let mut booked: HashMap<_, _> =
            books.bookings()?.into_iter().map(|it| (it.1.id.clone(), it)).collect();
        let mut all = Vec::new();
        for (date, paid) in
            books.old_files(network, &guesses, &[])?.into_iter().flat_map(|it| it.batches)
        {
            match booked.get(&paid.id) {
                Some((_, booking)) if !booking.is_copied() => continue,
                Some(_) => drop(booked.remove(&paid.id)),
                None => drop(past.unbooked.insert(paid.id.clone())),
            }
            // Beside a gap it may be a later release's, whose booking is hidden.
            all.push((doubts.unread > 0, date, true, paid));
        }
        all.extend(booked.into_values().map(|(date, booking)| (true, date, false, booking)));
        all.sort_by_key(|(is_dated, date, ..)| (*is_dated, *date));
        past.undated = all.iter().take_while(|(_, _, is_old, _)| *is_old).count();
        past.imported =
            all.iter().filter(|(_, date, is_old, _)| *is_old || date.0 != IN_THE_LOG).count();
        for (.., booking) in all {
            past.add_fate(books, &booking.id)?;
            for name in booking.payout.given().into_iter().chain([booking.id.as_str()]) {
                if !past.once_cancelled.contains(&booking.payout) && books.was_cancelled(name)? {
                    past.once_cancelled.insert(booking.payout.clone());
                }
            }
            past.bookings.push(booking);
        }
        if let Some(id) = id
            && books.was_cancelled(id)?
        {
            past.once_cancelled.insert(Name::Given(id.to_owned()));
        }
        for name in past.bookings.iter().map(|it| &it.payout).collect::<HashSet<_>>() {
            past.cancelled.extend(books.standing(name)?.is_stopped.then(|| name.clone()));
        }
        Ok(past)
    }

    fn add_fate(&mut self, books: &Books, id: &str) -> Result<(), StoreError> {
        if books.has_batch_paid(id)? {
            self.paid.insert(id.to_owned());
            if matches!(books.knowledge_of(id)?, None | Some(Knowledge::Found)) {
                self.unreported.insert(id.to_owned());
            }
        } else if books.is_taken(id)? {
            self.burnt.insert(id.to_owned());
        } else if books.is_taken_over(id)? {
            self.closed.insert(id.to_owned());
        } else if !books.admits_order(id, books.placed(id)?.map_or(Life::FIRST, |it| it.life))? {
            self.refused.insert(id.to_owned());
        }
        Ok(())
    }

    pub fn add_unreported(&mut self, id: String) {
        self.paid.insert(id.clone());
        self.unreported.insert(id);
    }

    /// It counts as paid, and may also yet pay.
    pub fn add_silent(&mut self, id: String) {
        self.silent.insert(id.clone());
        self.add_unreported(id);
    }

    /// Enters a paid batch that nothing has booked.
    pub fn add_unbooked(&mut self, booking: Booking) {
        self.unbooked.insert(booking.id.clone());
        self.bookings.insert(self.undated, booking);
        (self.undated, self.imported) = (self.undated + 1, self.imported + 1);
    }

    /// Whether the log itself has booked the batch, and no earlier release.
    pub fn has_logged(&self, batch: &Batch) -> bool {
        batch.place.is_some_and(|place| place >= self.imported)
    }

    pub fn is_cancelled(&self, payout: &Name) -> bool {
        self.cancelled.contains(payout)
    }

    /// Whether the id may yet pay.
    pub fn is_open(&self, id: &String) -> bool {
        let is_over = self.closed.contains(id) || self.burnt.contains(id);
        !is_over && (!self.paid.contains(id) || self.silent.contains(id))
    }

    /// Whether the id has not paid and never will, once the `rivals` are closed.
    pub fn is_ended(&self, id: &String, rivals: &BTreeSet<String>) -> bool {
        !self.paid.contains(id) && (rivals.contains(id) || !self.is_open(id))
    }
}
