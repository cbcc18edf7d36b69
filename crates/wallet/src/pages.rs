//! Where the archive's pages are: one slot each, in order, but for places in stalled cells.
//!
//! A writer passes over at most [`MAX_SKIPPED`] such places in a row. They may reopen empty, so a whole
//! search reads that far beyond an empty place. A place that was passed over is read when it reopens.

use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::{Client, Decision, Peeked, Prepared};
use thistle_crypto::Hash;

use crate::archive::Record;
use crate::keyring::Lasting;
use crate::{Wallet, WalletError};

pub(crate) const MAX_SKIPPED: u64 = 7;
const MAX_PAGES_READ_AHEAD: u64 = 64;
/// A place that is only read ahead must not hold a search up.
const READ_AHEAD_PATIENCE: Duration = Duration::from_secs(2);

/// How far a reading goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    /// Enough for a wallet that has been online since its last search, and so saw any cell reopen.
    FirstEmptyPlace,
    NoPageCanFollow,
}

enum Place {
    Page { sealed: Vec<u8>, is_decided: bool },
    Empty,
    Stalled,
    Silent,
}

impl Wallet {
    fn next_page(&self) -> Result<u64, WalletError> {
        self.read(|books| Ok(books.totals.next_page))
    }

    async fn peek_place(&self, client: Client, number: u64) -> Place {
        let (page, keys) = (Lasting::Page(number), &self.0.keys);
        let peek = client.peek(keys.public_owner(&page));
        match self.unless_stalled(|| self.address_of(&page), peek).await {
            Some(Ok(Peeked::Value { value, decided, .. })) => {
                Place::Page { sealed: value, is_decided: decided }
            }
            Some(Ok(_)) => Place::Empty,
            _ if self.is_slot_stalled(&page) => Place::Stalled,
            _ => Place::Silent,
        }
    }

    async fn peek_places(&self, first: u64, count: u64) -> Vec<Place> {
        let (client, hasty) = (self.client(), self.client().with_patience(READ_AHEAD_PATIENCE));
        let peek =
            |at| self.peek_place(if at == first { client.clone() } else { hasty.clone() }, at);
        join_all((first..first + count).map(peek)).await
    }

    /// Prepares the next place, unless it is open already. Returns whether that has shown it empty.
    pub(crate) async fn open_next_page(&self) -> Result<bool, WalletError> {
        let (number, opening) = (self.next_page()?, &self.0.archive.opening);
        let Ok(owner) = self.0.keys.owner(&Lasting::Page(number)) else { return Ok(false) };
        if opening.get().is_some_and(|(place, _)| place == number) {
            return Ok(false);
        }
        let client = self.client().with_patience(READ_AHEAD_PATIENCE);
        let address = || self.address_of(&Lasting::Page(number));
        match self.unless_stalled(address, client.prepare(&owner, 0)).await {
            Some(Ok(Prepared::Free(ballot))) => {
                opening.set(Some((number, ballot)));
                Ok(true)
            }
            Some(Ok(Prepared::Taken { ballot, value })) => {
                // Under our promise the page would look undecided to a watch-only copy.
                let _ = client.accept(&owner, ballot, &value).await;
                Ok(false)
            }
            _ => Ok(false),
        }
    }

    /// Offers the records as the next page. If another copy's came first, catches up instead.
    pub(crate) async fn try_page(&self, records: &[Record]) -> Result<bool, WalletError> {
        let (first, keys) = (self.next_page()?, &self.0.keys);
        let number =
            (first..=first + MAX_SKIPPED).find(|it| !self.is_slot_stalled(&Lasting::Page(*it)));
        let number = number.ok_or(WalletError::Unavailable)?;
        let mut records = records.to_vec();
        records.push(Record::Nonce(Hash(self.client().random_bytes())));
        self.read(|books| {
            let is_blank = |place: &u64| {
                !books.totals.restoring && !books.frost.skipped_pages.contains_key(place)
            };
            records.extend((first..number).filter(is_blank).map(Record::Skipped));
            Ok(())
        })?;
        let page = keys.seal(&keys.public_owner(&Lasting::Page(number)), &records);
        let address = || self.address_of(&Lasting::Page(number));
        let Some(decided) = self.unless_stalled(address, self.decide_page(number, &page)).await
        else {
            return Ok(false);
        };
        let decided = decided?;
        self.skip_pages(first..number)?;
        if decided != page {
            self.take_in(number, &decided)?;
            self.turn_page(number)?;
            return self.read_pages(Until::FirstEmptyPlace).await.map(|()| false);
        }
        // By the nonce, just one run ever finds its own page in this place. So nobody else can use
        // round 0 of the next, and we may skip Prepare.
        self.0.archive.opening.set(Some((number + 1, self.client().author_ballot())));
        self.take_in_own(number, records)?;
        self.turn_page(number).map(|()| true)
    }

    pub(crate) async fn has_unread_pages(&self) -> Result<bool, WalletError> {
        let places = self.peek_places(self.next_page()?, MAX_SKIPPED + 1).await;
        if places.iter().any(|place| matches!(place, Place::Page { .. })) {
            return Ok(true);
        }
        let hidden = self.read(|books| Ok(books.frost.skipped_pages.clone()))?;
        let has_reopened = |number: &u64| !self.is_slot_stalled(&Lasting::Page(*number));
        match places.iter().find(|place| !matches!(place, Place::Stalled)) {
            Some(Place::Empty) => Ok(!self.is_watch_only() && hidden.keys().any(has_reopened)),
            _ => Err(WalletError::Unavailable),
        }
    }

    /// Takes in the pages that other copies have written.
    pub(crate) async fn read_pages(&self, until: Until) -> Result<(), WalletError> {
        self.read_new_pages(until).await?;
        let skipped =
            self.read(|books| Ok(Vec::from_iter(books.frost.skipped_pages.keys().copied())))?;
        for number in skipped.into_iter().filter(|it| !self.is_slot_stalled(&Lasting::Page(*it))) {
            self.read_skipped_page(number).await?;
        }
        Ok(())
    }

    async fn read_new_pages(&self, until: Until) -> Result<(), WalletError> {
        // The places from `end` up to `number` have no page that could be read.
        let mut number = self.next_page()?;
        let (mut end, mut first_empty) = (number, None);
        // A watch-only wallet cannot decide a page. It reads on, and comes back to that page next time.
        let mut all_decided = true;
        let mut ahead = if until == Until::FirstEmptyPlace { 1 } else { MAX_SKIPPED + 1 };
        loop {
            for (index, place) in self.peek_places(number, ahead).await.into_iter().enumerate() {
                match place {
                    Place::Page { mut sealed, is_decided } => {
                        if !is_decided && self.is_watch_only() {
                            all_decided = false;
                        } else if !is_decided {
                            sealed = self.decide_page(number, &sealed).await?;
                        }
                        self.skip_pages(end..number)?;
                        self.take_in(number, &sealed)?;
                        if all_decided {
                            self.turn_page(number)?;
                        }
                        (end, first_empty) = (number + 1, None);
                    }
                    Place::Empty => first_empty = first_empty.or(Some(number)),
                    Place::Stalled => {}
                    Place::Silent if first_empty.is_some() => {}
                    Place::Silent if index == 0 => return Err(WalletError::Unavailable),
                    Place::Silent => break,
                }
                number += 1;
                if number - end > MAX_SKIPPED
                    || (first_empty.is_some() && until == Until::FirstEmptyPlace)
                {
                    let first_empty = first_empty.ok_or(WalletError::Unavailable)?;
                    // A restore has no other copy's word that the last page is not among these.
                    return if self.is_restoring() {
                        self.skip_pages(end..first_empty)
                    } else {
                        Ok(())
                    };
                }
            }
            ahead = (ahead * 4).min(MAX_PAGES_READ_AHEAD);
            if number > end {
                ahead = ahead.min(end + MAX_SKIPPED + 1 - number);
            }
        }
    }

    /// An empty page closes the place, so that no copy writes there after the others have gone on.
    async fn read_skipped_page(&self, number: u64) -> Result<(), WalletError> {
        let keys = &self.0.keys;
        let sealed = if self.is_watch_only() {
            match self.peek_place(self.client(), number).await {
                Place::Page { sealed, .. } => sealed,
                Place::Empty => return self.take_in_record(Record::Skipped(number)),
                Place::Stalled => return Ok(()),
                Place::Silent => return Err(WalletError::Unavailable),
            }
        } else {
            let blank =
                keys.seal(&keys.public_owner(&Lasting::Page(number)), &Vec::<Record>::new());
            self.decide_page(number, &blank).await?
        };
        self.take_in(number, &sealed)?;
        self.write(|books| {
            books.unskip_page(number);
            Ok(())
        })
    }

    async fn decide_page(&self, number: u64, page: &[u8]) -> Result<Vec<u8>, WalletError> {
        let owner = self.0.keys.owner(&Lasting::Page(number))?;
        let opening = self.0.archive.opening.take().filter(|(place, _)| *place == number);
        match self.client().decide(&owner, 0, opening.map(|(_, ballot)| ballot), page).await? {
            Decision::Decided(page) => Ok(page),
            Decision::Moved { .. } | Decision::Spent(_) => Err(WalletError::NewerFormat),
        }
    }

    fn skip_pages(&self, mut numbers: std::ops::Range<u64>) -> Result<(), WalletError> {
        numbers.try_for_each(|number| {
            self.write(|books| {
                books.skip_page(number, false);
                Ok(())
            })
        })
    }

    fn turn_page(&self, number: u64) -> Result<(), WalletError> {
        self.write(|books| {
            books.totals.next_page = number + 1;
            Ok(())
        })
    }
}
