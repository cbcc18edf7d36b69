//! Where the archive's pages are: one slot each, in order, but for places in stalled cells.
//!
//! A writer passes over at most [`MAX_SKIPPED`] such places in a row. They may reopen empty, so a whole
//! search reads that far beyond an empty place, if the flags of `gaps` say so. A place that was passed over
//! is read when it reopens.
//!
//! Until then it is *unread*: another copy may have written there just before the stall, and cleared the
//! notes. No copy's ignorance changes that. A place is *closed*, and so hides nothing, only if
//!
//! - the page before it says so, which every writer reads first, unless a flag tells of one that has passed it; or
//! - an earlier page leased it to its own run, and that run says so: see `leases`. Without this, a busy
//!   server would walk into each new hole before it is listed.

use std::time::Duration;

use futures_util::future::{join, join_all};
use thistle_client::{Client, Decision, Peeked, Prepared};

use crate::archive::{Chore, MAX_RECORDS_BYTES, Record};
use crate::books::Books;
use crate::gaps::{Ahead, Gaps};
use crate::keyring::Lasting;
use crate::turns::Offer;
use crate::undecided::Verdict;
use crate::{Wallet, WalletError};

pub(crate) const MAX_SKIPPED: u64 = 7;
const MAX_PAGES_READ_AHEAD: u64 = 64;
/// More places than this would not go out in one round trip.
const MAX_PACE: u64 = 15;
/// A place that is only read ahead must not hold a search up.
pub(crate) const READ_AHEAD_PATIENCE: Duration = Duration::from_secs(2);
pub(crate) const VOTE_PATIENCE: Duration = Duration::from_millis(300);

/// How far a reading goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    /// Enough for a writer. Whoever concludes that there is no further page must ask the flags.
    FirstEmptyPlace,
    NoPageCanFollow(Gaps),
}

pub(crate) enum Place {
    Page { sealed: Vec<u8>, is_decided: bool },
    Empty,
    Stalled,
    Silent,
}

impl Wallet {
    pub(crate) fn next_page(&self) -> Result<u64, WalletError> {
        self.read(|books| Ok(books.totals.next_page))
    }

    /// Whether this copy knows of a place that has been passed over, and has not read it since.
    pub(crate) fn has_passed_places(&self) -> Result<bool, WalletError> {
        self.read(|Books { places, .. }| Ok(!places.unread.is_empty() || !places.closed.is_empty()))
    }

    /// The closed places that can be read again. A copy that is far behind may write there.
    pub(crate) fn reopened_places(&self) -> Result<Vec<u64>, WalletError> {
        let is_open = |it: &u64| !self.is_slot_stalled(&Lasting::Page(*it));
        self.read(|books| Ok(books.places.closed.iter().copied().filter(is_open).collect()))
    }

    fn is_closed(&self, number: u64) -> Result<bool, WalletError> {
        self.read(|books| Ok(books.places.closed.contains(&number)))
    }

    pub(crate) fn change(&self, change: impl FnOnce(&mut Books)) -> Result<(), WalletError> {
        self.write(|books| {
            change(books);
            Ok(())
        })
    }

    pub(crate) async fn peek_place(&self, client: Client, number: u64) -> Place {
        let (page, keys) = (Lasting::Page(number), &self.0.keys);
        // Without the seed, the slower members' word is all that can show a page decided.
        let grace = if self.is_watch_only() { VOTE_PATIENCE } else { Duration::ZERO };
        let peek = client.peek_with_grace(keys.public_owner(&page), grace);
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
        let mut places = join_all((first..first + count).map(peek)).await;
        // A reading cannot use the pages beyond a silent place, and would fetch them all again.
        let last_page = places.iter().rposition(|place| matches!(place, Place::Page { .. }));
        let before = (first..).zip(&mut places).take(last_page.unwrap_or(0)).skip(1);
        let silent = before.filter(|(_, place)| matches!(place, Place::Silent));
        join_all(silent.map(async |(at, place)| *place = peek(at).await)).await;
        places
    }

    /// Prepares the next place, unless it is open already. Returns whether that has shown it empty.
    pub(crate) async fn open_next_page(&self) -> Result<bool, WalletError> {
        let (number, opening) =
            (self.read(|books| Ok(books.next_place()))?, &self.0.archive.opening);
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

    /// Offers the records as the next page, and gives its place. It is for [`Wallet::in_turn`].
    pub(crate) async fn try_page(&self, records: &[Record]) -> Result<Offer<u64>, WalletError> {
        self.try_page_at(self.choose_place().await?, records).await
    }

    /// Passes over the places that are closed or stalled. Returns the first of them, and the one to write.
    pub(crate) async fn choose_place(&self) -> Result<(u64, u64), WalletError> {
        if !self.client().has_had_quorum() {
            // The page needs a Prepare anyway, and the answers bring the list of stalled cells.
            self.open_next_page().await?;
        }
        let first = self.next_page()?;
        let is_stalled = |number: &u64| self.is_slot_stalled(&Lasting::Page(*number));
        let number = self.read(|books| {
            let is_open = |it: &u64| !books.places.closed.contains(it) && !is_stalled(it);
            Ok((first..=first + MAX_SKIPPED).find(is_open))
        })?;
        let number = number.ok_or(WalletError::Unavailable)?;
        self.pass_over(first..number).map(|()| (first, number))
    }

    /// The rest of [`Wallet::try_page`].
    pub(crate) async fn try_page_at(
        &self,
        (first, number): (u64, u64),
        records: &[Record],
    ) -> Result<Offer<u64>, WalletError> {
        let archive = &self.0.archive;
        let is_stalled = |number: &u64| self.is_slot_stalled(&Lasting::Page(*number));
        if number > first {
            self.flag_gap(number).await?;
        }
        let stalled = (number + 1..=number + MAX_SKIPPED).take_while(is_stalled).count() as u64;
        let ahead = self.pages_ahead(number, stalled > 0).await?;
        // Records here would come before pages that are older.
        let is_anothers = ahead == Ahead::Flagged || self.may_be_anothers(first, number)?;
        let mut records = if is_anothers { Vec::new() } else { records.to_vec() };
        archive.lease.note_offer(number, &records, &self.0.keys.view);
        records = records.into_iter().map(|record| record.tightened(&self.0.keys.view)).collect();
        records.extend(self.read(|books| {
            let used_bytes = borsh::object_length(&records)?;
            books.unwritten_summaries(MAX_RECORDS_BYTES.saturating_sub(used_bytes))
        })?);
        let nonce = if self.has_passed_places()? { Record::ShortNonce } else { Record::WholeNonce };
        records.push(nonce(self.client().random_bytes()));
        let closing = if ahead == Ahead::None { stalled } else { 0 };
        records.extend((number + 1..=number + closing).map(Record::Closed));
        // The holder of this place's lease may never read this page, so it must not grant another.
        // A copy that cannot read this page does not know what it closes, and so where a lease would begin.
        let is_leasing = self.is_online() && !is_anothers && stalled == 0 && ahead == Ahead::None;
        let lease = is_leasing.then(|| self.last_to_lease(number));
        records.extend(lease.map(Record::Leased));
        self.look_at_hands();
        let offered = self.offer_page(number, records).await?;
        if matches!(offered, Offer::Done(_)) {
            self.move_lease(number, lease)?;
        }
        Ok(if is_anothers && matches!(offered, Offer::Done(_)) { Offer::Again } else { offered })
    }

    async fn offer_page(
        &self,
        number: u64,
        records: Vec<Record>,
    ) -> Result<Offer<u64>, WalletError> {
        let keys = &self.0.keys;
        let page = keys.seal(&keys.public_owner(&Lasting::Page(number)), &records);
        let address = || self.address_of(&Lasting::Page(number));
        let Some(decided) = self.unless_stalled(address, self.decide_page(number, &page)).await
        else {
            return Ok(Offer::Again);
        };
        let decided = decided?;
        if decided != page {
            self.take_in(number, &decided)?;
            self.turn_page(number)?;
            return self.read_pages(Until::FirstEmptyPlace).await.map(|()| Offer::Lost);
        }
        // By the nonce, just one run ever finds its own page in this place. So nobody else can use
        // round 0 of the next, and we may skip Prepare.
        self.0.archive.opening.set(Some((number + 1, self.client().author_ballot())));
        self.take_in_own(number, records)?;
        self.turn_page(number).map(|()| Offer::Done(number))
    }

    /// Whether a reading would find a page. It notes the places that it cannot read.
    pub(crate) async fn has_new_pages(&self) -> Result<bool, WalletError> {
        let peek = |number| self.peek_place(self.client(), number);
        for place in join_all(self.reopened_places()?.into_iter().map(peek)).await {
            match place {
                Place::Page { .. } => return Ok(true),
                Place::Silent => return Err(WalletError::Unavailable),
                Place::Empty | Place::Stalled => {}
            }
        }
        let first = self.first_unseen_place().await?;
        let (mut places, gaps) = join(self.peek_places(first, 1), self.read_gaps()).await;
        if gaps.end > first || self.has_passed_places()? || matches!(places[0], Place::Stalled) {
            places.extend(self.peek_places(first + 1, MAX_SKIPPED).await);
        }
        if places.iter().any(|place| matches!(place, Place::Page { .. })) {
            return Ok(true);
        }
        let mut first_empty = None;
        for (number, place) in (first..).zip(places) {
            if !self.go_past(number, &place, Until::NoPageCanFollow(gaps), &mut first_empty)? {
                return Err(WalletError::Unavailable);
            }
        }
        self.pass_over(first..first_empty.ok_or(WalletError::Unavailable)?).map(|()| false)
    }

    /// Takes in a place that has shown no page. Returns false if a reading cannot do without its answer.
    fn go_past(
        &self,
        number: u64,
        place: &Place,
        until: Until,
        first_empty: &mut Option<u64>,
    ) -> Result<bool, WalletError> {
        let gaps = match until {
            Until::FirstEmptyPlace => Gaps { flagged: 0, end: 0 },
            Until::NoPageCanFollow(gaps) => gaps,
        };
        match place {
            _ if self.is_closed(number)? => {}
            Place::Empty => *first_empty = first_empty.or(Some(number)),
            // An empty place before it proves nothing, since some writer may have passed over that.
            Place::Stalled if number <= gaps.end => self.pass_over(number..number + 1)?,
            Place::Silent => return Ok(first_empty.is_some() && number > gaps.end),
            Place::Stalled | Place::Page { .. } => {}
        }
        Ok(true)
    }

    /// Takes in the pages that other copies have written.
    pub(crate) async fn read_pages(&self, until: Until) -> Result<(), WalletError> {
        self.read_new_pages(until).await?;
        let passed: Vec<u64> = self.read(|Books { places, .. }| {
            // A closed place has a page only from a writer that could not read the page which closed it.
            let closed = (until != Until::FirstEmptyPlace).then_some(&places.closed);
            Ok(places.unread.iter().chain(closed.into_iter().flatten()).copied().collect())
        })?;
        for number in passed.into_iter().filter(|it| !self.is_slot_stalled(&Lasting::Page(*it))) {
            self.read_passed_place(number).await?;
        }
        self.close_outdone_places()?;
        self.release_held()
    }

    async fn read_new_pages(&self, until: Until) -> Result<(), WalletError> {
        // The places from `end` up to `number` have no page that could be read.
        let mut number = self.next_page()?;
        let (mut end, mut first_empty) = (number, None);
        let mut ahead = if until == Until::FirstEmptyPlace { 1 } else { MAX_SKIPPED + 1 };
        // Beside a busy writer, a reading that began with one place would chase it for several round trips.
        let (first, pace) = (number, &self.0.archive.pace);
        if self.is_online() {
            ahead = ahead.max(1 + pace.replace(pace.get() * 3 / 4));
        }
        loop {
            for (index, place) in self.peek_places(number, ahead).await.into_iter().enumerate() {
                match place {
                    Place::Page { sealed, is_decided } => {
                        let verdict = match is_decided {
                            true => Verdict::Decided(sealed),
                            false => self.judge_page(number, sealed).await?,
                        };
                        self.pass_over(end..number)?;
                        match verdict {
                            Verdict::Decided(sealed) => self.take_in(number, &sealed)?,
                            Verdict::PassedOver => self.pass_over(number..number + 1)?,
                            Verdict::Last => return Ok(()),
                        }
                        self.turn_page(number)?;
                        (end, first_empty) = (number + 1, None);
                        pace.update(|it| it.max(2 * (end - first)).min(MAX_PACE));
                    }
                    _ if self.go_past(number, &place, until, &mut first_empty)? => {}
                    _ if index == 0 => return Err(WalletError::Unavailable),
                    _ => break,
                }
                number += 1;
                if number - end > MAX_SKIPPED
                    || (first_empty.is_some() && until == Until::FirstEmptyPlace)
                {
                    self.forget_undecided_page()?;
                    return self.pass_over(end..first_empty.ok_or(WalletError::Unavailable)?);
                }
            }
            ahead = (ahead * 4).min(MAX_PAGES_READ_AHEAD);
            if number > end {
                ahead = ahead.min(end + MAX_SKIPPED + 1 - number);
            }
        }
    }

    /// An empty page closes the place, so that no copy writes there after the others have gone on.
    async fn read_passed_place(&self, number: u64) -> Result<(), WalletError> {
        let keys = &self.0.keys;
        let sealed = if self.is_watch_only() {
            let is_vouched_for = self.read(|books| Ok(number < books.places.vouched))?;
            match self.peek_place(self.client(), number).await {
                Place::Page { sealed, is_decided } if is_decided || is_vouched_for => sealed,
                Place::Page { sealed, .. } => {
                    return self.take_in_undecided(number, &sealed).map(drop);
                }
                Place::Empty if number < self.next_page()? || self.is_closed(number)? => {
                    return self.change(|books| books.close_place(number));
                }
                Place::Empty => return self.change(|books| books.mark_read(number)),
                Place::Stalled => return Ok(()),
                Place::Silent => return Err(WalletError::Unavailable),
            }
        } else {
            let blank =
                keys.seal(&keys.public_owner(&Lasting::Page(number)), &Vec::<Record>::new());
            self.decide_page(number, &blank).await?
        };
        self.take_in(number, &sealed)
    }

    pub(crate) async fn decide_page(
        &self,
        number: u64,
        page: &[u8],
    ) -> Result<Vec<u8>, WalletError> {
        let owner = self.0.keys.owner(&Lasting::Page(number))?;
        let opening = self.0.archive.opening.take().filter(|(place, _)| *place == number);
        match self.client().decide(&owner, 0, opening.map(|(_, ballot)| ballot), page).await? {
            Decision::Decided(page) => Ok(page),
            Decision::Moved { .. } | Decision::Spent(_) => Err(WalletError::NewerFormat),
        }
    }

    /// Every place that a reader or a writer goes past without a page comes through here.
    fn pass_over(&self, numbers: std::ops::Range<u64>) -> Result<(), WalletError> {
        for number in numbers {
            self.abandon_if_offered(number)?;
            if self.can_close(number)? && !self.is_closed(number)? {
                // Whatever else this run may have offered there is true on any page, and is offered again.
                self.close_own_place(number)?;
            } else {
                self.change(|books| books.leave_unread(number))?;
                self.watch_inboxes()?;
            }
        }
        Ok(())
    }

    /// Closes a place that was leased to a run on this store, and has the archive say so.
    pub(crate) fn close_own_place(&self, number: u64) -> Result<(), WalletError> {
        self.change(|books| {
            books.close_place(number);
            books.add_chore(&Chore::Archive(Record::Closed(number)));
            books.hurry_chores();
        })?;
        self.archive_soon();
        Ok(())
    }

    fn turn_page(&self, number: u64) -> Result<(), WalletError> {
        self.change(|books| books.totals.next_page = number + 1)
    }
}
