//! A served wallet's page *leases* the next places to the run that wrote it. Anyone else puts only empty
//! pages there, so that run can close them when they stall.
//!
//! Nobody can tell of any other stalled place that it is empty, and every invoice's events then wait for it.
//! So a shop keeps its next place leased, through restarts too.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use thistle_money::ViewKeys;
use thistle_store::StoreError;

use crate::abandoned::{Items, items_of};
use crate::archive::Record;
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
    /// By place, since this run's last page.
    offers: RefCell<BTreeMap<u64, Offered>>,
}

/// What the pages that this run has offered to one place have.
#[derive(Default)]
struct Offered {
    items: Items,
    /// Another copy may have paid by it, so the place is never closed.
    has_booking: bool,
}

impl Lease {
    fn places(&self) -> Range<u64> {
        self.start.get()..self.end.get()
    }

    pub fn note_offer(&self, number: u64, records: &[Record], view: &ViewKeys) {
        let mut offers = self.offers.borrow_mut();
        let (offered, mut items) = (offers.entry(number).or_default(), items_of(records, view));
        items.retain(|it| !offered.items.contains(it));
        offered.items.extend(items);
        offered.has_booking |= records.iter().any(|it| matches!(it, Record::Register(_)));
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
        lease.offers.borrow_mut().retain(|place, _| *place > number);
        let Some(last) = last else { return Ok(()) };
        lease.end.update(|end| end.max(last + 1));
        if self.read(|books| Ok(books.places.vacated.is_none()))? {
            self.change(|books| books.vacate_places(0..0))?;
        }
        Ok(())
    }

    fn holds_lease(&self, number: u64) -> Result<bool, WalletError> {
        Ok(self.0.archive.lease.places().contains(&number)
            && self.read(|books| Ok(!books.places.abandoned.contains_key(&number)))?)
    }

    /// [Abandons](crate::abandoned) this place, if it may have this run's items.
    pub(crate) fn abandon_if_offered(&self, number: u64) -> Result<(), WalletError> {
        match self.0.archive.lease.offers.borrow().get(&number) {
            Some(offered) if !offered.items.is_empty() => self.abandon(number, offered),
            _ => Ok(()),
        }
    }

    fn abandon(&self, number: u64, offered: &Offered) -> Result<(), WalletError> {
        if !offered.has_booking && self.holds_lease(number)? && self.next_page()? <= number {
            self.change(|books| books.abandon_place(number, offered.items.clone()))?;
        }
        Ok(())
    }

    /// Whether another run may close this place, which a writer has reached by passing those from `first`.
    pub(crate) fn may_be_anothers(&self, first: u64, number: u64) -> Result<bool, WalletError> {
        if self.holds_lease(number)? {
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
        let offers = self.0.archive.lease.offers.borrow();
        let may_have_booking = offers.get(&number).is_some_and(|it| it.has_booking);
        Ok((self.holds_lease(number)? && !may_have_booking)
            || self.read(|books| Ok(books.places.vacated.as_ref().is_some_and(is_vacated)))?)
    }

    /// For a run that ends: it notes in the store which of its places in the archive it has left empty, and
    /// what the others may have. Later runs then need not wait for a cell that stalls with them.
    /// [`Wallet::flush`] should follow.
    pub fn give_up_lease(&self) -> Result<(), WalletError> {
        let lease = &self.0.archive.lease;
        let offers = lease.offers.borrow();
        for (number, offered) in offers.iter() {
            self.abandon(*number, offered)?;
        }
        let offered_end = offers.keys().next_back().map_or(0, |last| last + 1);
        let unused = lease.start.get().max(offered_end)..lease.end.take();
        if unused.is_empty() {
            return Ok(());
        }
        self.change(|books| books.vacate_places(unused))
    }

    /// Has empty pages written until the next place can be closed, if this store has served a shop before.
    /// A copy that never wrote takes no lease from one that does.
    pub(crate) fn renew_lease(&self) -> Result<(), WalletError> {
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

    /// For an online wallet that may get invoices, as a new shop's does. It writes an empty page if no run has
    /// leased the archive's next place, so that a cell which stalls with that place holds back no event.
    pub fn lease_next_place(&self) {
        let is_wanted = |Books { places, .. }: &Books, next| {
            places.unread.is_empty() && (places.vacated.is_some() || places.leased < Some(next))
        };
        if self.is_watch_only() || self.read(has_served) != Ok(false) {
            return;
        }
        self.spawn(async move |wallet| {
            let offer = async || {
                wallet.read_pages(Until::FirstEmptyPlace).await?;
                match wallet.read(|books| Ok(is_wanted(books, books.next_place())))? {
                    true => wallet.offer_lease().await,
                    false => Ok(Offer::Done(())),
                }
            };
            wallet.persist(async |_| wallet.in_turn(&offer).await).await
        });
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

fn has_served(books: &Books) -> Result<bool, StoreError> {
    Ok(books.places.vacated.is_some() && books.has_attachment_under(INVOICE_PREFIX)?)
}
