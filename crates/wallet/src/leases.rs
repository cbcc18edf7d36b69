//! A served wallet's page *leases* the next places to the run that wrote it. Anyone else puts only empty
//! pages there, so that run can close them when they stall.
//!
//! Nobody can tell of any other stalled place that it is empty, and every invoice's events then wait for it.
//! So a shop keeps its next place leased, through restarts too.

use std::cell::Cell;
use std::ops::Range;

use crate::books::Books;
use crate::keyring::Lasting;
use crate::pages::{MAX_SKIPPED, Until};
use crate::turns::Offer;
use crate::{INVOICE_PREFIX, Wallet, WalletError};

/// This run's. It is never stored while it can be used, since folders get copied.
#[derive(Default)]
pub(crate) struct Lease {
    start: Cell<u64>,
    end: Cell<u64>,
    /// This run has offered no page from here on.
    offered_end: Cell<u64>,
}

impl Lease {
    fn places(&self) -> Range<u64> {
        self.start.get()..self.end.get()
    }

    pub fn note_offer(&self, number: u64) {
        self.offered_end.update(|end| end.max(number + 1));
    }
}

impl Wallet {
    /// The last place that the page in `number` may lease. No one cell has both the first, and the place
    /// after the last: they lie in different halves of the space, unless a writer could not pass that far.
    pub(crate) fn last_to_lease(&self, number: u64) -> u64 {
        let half = |place| self.half_of(&Lasting::Page(place));
        let (first, near) = (number + 1, half(number + 1));
        (first + 1..=number + MAX_SKIPPED)
            .take_while(|it| half(*it) == near)
            .last()
            .unwrap_or(first)
    }

    /// For this run's own page in `number`, which has leased the places up to `last`, if any.
    pub(crate) fn move_lease(&self, number: u64, last: Option<u64>) -> Result<(), WalletError> {
        let lease = &self.0.archive.lease;
        lease.start.set(number + 1);
        let Some(last) = last else { return Ok(()) };
        lease.end.update(|end| end.max(last + 1));
        if self.read(|books| Ok(books.places.vacated.is_none()))? {
            self.change(|books| books.vacate_places(0..0))?;
        }
        Ok(())
    }

    /// Whether another run may close this place, which a writer has reached by passing those from `first`.
    pub(crate) fn may_be_anothers(&self, first: u64, number: u64) -> Result<bool, WalletError> {
        if self.0.archive.lease.places().contains(&number) {
            return Ok(false);
        }
        self.read(|Books { places, .. }| {
            let mut unread = places.unread.range(number.saturating_sub(MAX_SKIPPED)..number);
            Ok(places.leased >= Some(number)
                || unread.any(|it| *it >= first || self.last_to_lease(*it) >= number))
        })
    }

    /// Whether this copy knows that no other run's records are in this place, or ever will be.
    pub(crate) fn can_close(&self, number: u64) -> Result<bool, WalletError> {
        let is_vacated = |it: &Range<u64>| it.contains(&number);
        Ok(self.0.archive.lease.places().contains(&number)
            || self.read(|books| Ok(books.places.vacated.as_ref().is_some_and(is_vacated)))?)
    }

    /// For a run that ends: it notes in the store which of its places in the archive it has left empty.
    /// Later runs then need not wait for a cell that stalls with them. [`Wallet::flush`] should follow.
    pub fn give_up_lease(&self) -> Result<(), WalletError> {
        let lease = &self.0.archive.lease;
        let unused = lease.start.get().max(lease.offered_end.get())..lease.end.take();
        if unused.is_empty() {
            return Ok(());
        }
        self.change(|books| books.vacate_places(unused))
    }

    /// Has empty pages written until the next place can be closed, if this store has served a shop before.
    /// A copy that never wrote takes no lease from one that does.
    pub(crate) fn renew_lease(&self) -> Result<(), WalletError> {
        let has_served = |books: &Books| {
            Ok(books.places.vacated.is_some() && books.has_attachment_under(INVOICE_PREFIX)?)
        };
        if !self.is_watch_only() && self.read(has_served)? {
            self.spawn(async |wallet| {
                let renew = async |_| {
                    wallet.catch_up(Until::FirstEmptyPlace).await?;
                    wallet.in_turn(async || wallet.offer_lease().await).await
                };
                wallet.persist(renew).await
            });
        }
        Ok(())
    }

    async fn offer_lease(&self) -> Result<Offer<()>, WalletError> {
        if !self.is_online() || self.can_close(self.read(|books| Ok(books.next_place()))?)? {
            return Ok(Offer::Done(()));
        }
        Ok(match self.try_page(&[]).await? {
            Offer::Lost => Offer::Lost,
            Offer::Done(_) | Offer::Again => Offer::Again,
        })
    }
}
