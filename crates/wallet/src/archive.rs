//! The archive: numbered, encrypted pages in slots that the seed leads to.
//!
//! A note is cleared only after a page holds what it brought. Each page is decided once, so copies of
//! a wallet append to one log, and learn of each other from it. A record of a payment is true whichever
//! page it is on and however often, and what the pages lack is found by walking forward from their coins.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join_all, join3};
use thistle_client::{Ballot, NoteId, Peeked};
use thistle_crypto::Hash;
use thistle_money::{Coin, Input, Note, NoteVersion, OneTimeKey, Received, TxId, ViewKeys};
use thistle_protocol::Time;
use thistle_protocol::limits::MAX_SLOT_VALUE_BYTES;
use thistle_store::{StoreError, StoreExt};

use crate::books::{Books, CHORES, Fate, Source};
use crate::chronicle::Line;
use crate::claim::{Claim, Collector};
use crate::gaps::Gaps;
use crate::history::{Cause, Posting};
use crate::intent::{Built, Plan, Transfer, bare_coin};
use crate::keyring::{Lasting, SEAL_BYTES};
use crate::leases::Lease;
use crate::outbox::{Letter, PlainLetter};
use crate::pages::{MAX_SKIPPED, Until};
use crate::summaries::Summary;
use crate::tight::{TightArrival, TightPlan};
use crate::turns::{Offer, Turns};
use crate::{Wallet, WalletError};

/// A page costs a lasting slot however little it holds, so chores wait for company, or this long.
const BATCH_CHORES: u64 = 128;
const BATCH_WAIT: Duration = Duration::from_secs(60);
/// Up to this much is taken off each wait, or wallets that one payout paid would all archive at once.
const BATCH_SPREAD_MS: u64 = 20_000;
const MAX_CHORES_PER_PAGE: u64 = 2048;
pub(crate) const MAX_RECORDS_BYTES: usize = MAX_SLOT_VALUE_BYTES
    - SEAL_BYTES
    - size_of::<u32>()
    - (1 + size_of::<Hash>())
    - (MAX_SKIPPED as usize + 1) * (1 + size_of::<u64>());

/// What a page is a list of. Pages stay for ever: add variants at the end, and change nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// A payment that is final. Its coin follows from the settle, which follows from the output.
    Settled(Arrival),
    Genesis(Arrival, Box<Coin>),
    /// One of our transactions, whose spends are saved.
    Sent {
        transaction: TxId,
        plan: Plan,
    },
    /// [`Record::Waiting`], as releases that kept no date wrote it.
    Unsettled {
        address_number: u32,
        note: Box<Note>,
    },
    /// [`Record::Undelivered`], as releases that knew only plain inboxes wrote it.
    Unposted(PlainLetter),
    /// So many addresses have been given out, beside the main one.
    Addresses(u32),
    /// An application's name and value.
    Attachment(String, Vec<u8>),
    /// Like `Settled`, for a note of version 2, whose settle follows from the paid key's tweak.
    Steered(Arrival, Hash),
    /// A note to us that is in no inbox, and may yet bring money.
    Waiting {
        address_number: u32,
        note: Box<Note>,
        since_unix_ms: u64,
    },
    /// Tells two copies' pages apart, when they are otherwise the same and only one may succeed.
    Nonce(Hash),
    /// Nothing depends on what this place holds, and nobody who has read this writes there.
    Closed(u64),
    /// Only the run that wrote this may put records in the places after it, up to this one.
    Leased(u64),
    /// The address that is named after this page's place has been given out.
    PlacedAddress,
    /// A page of the register of payouts.
    Register(Vec<u8>),
    /// Only release 0.3.0 wrote or heeded it, before it spent a coin whose slot had a very high promise.
    Lifted {
        key: OneTimeKey,
        generation: u32,
    },
    /// [`Record::Sent`] in short. The transaction's id follows from the plan.
    Planned(TightPlan),
    /// [`Record::Steered`] in short.
    Received(TightArrival),
    /// [`Record::Nonce`] in short.
    ShortNonce([u8; 16]),
    /// Whom one output paid, of a transaction whose plan may be lost. With its order's digest, if that
    /// paid nobody else, since the receipt then follows.
    Recalled(Box<Posting>, Option<Hash>),
    /// A note from us that its inbox may not have.
    Undelivered(Letter),
    /// [`Record::ShortNonce`], from a writer that had seen every earlier place decided.
    WholeNonce([u8; 16]),
    /// Which invoices an earlier page has lines of.
    Summary(Summary),
}

impl Record {
    /// What leads from the seed to the coin that a final payment brought.
    pub fn of_final(arrival: Arrival, received: &Received) -> Self {
        match (&received.parents, received.version) {
            (None, _) => Self::Genesis(arrival, Box::new(received.coin.clone())),
            (Some(_), NoteVersion::One) => Self::Settled(arrival),
            (Some(_), NoteVersion::Two) => Self::Steered(arrival, received.coin.tweak),
        }
    }

    /// The incoming payment that this tells of.
    pub fn arrival(&self, view: &ViewKeys) -> Option<Arrival> {
        match self {
            Self::Settled(it) | Self::Genesis(it, _) | Self::Steered(it, _) => Some(it.clone()),
            Self::Received(tight) => Some(tight.arrival(view)),
            _ => None,
        }
    }

    /// Whether it is true only once a page has it. The others tell of what has happened already.
    fn needs_a_page(&self) -> bool {
        matches!(
            self,
            Self::Addresses(_)
                | Self::Attachment(..)
                | Self::Closed(_)
                | Self::Leased(_)
                | Self::PlacedAddress
                | Self::Register(_)
        )
    }

    /// The unpaid note that this holds, and its date, which is `undated` if it has none.
    pub fn claim(&self, undated: u64) -> Option<(Claim, u64)> {
        let (number, note, since) = match self {
            Record::Unsettled { address_number, note } => (address_number, note, undated),
            Record::Waiting { address_number, note, since_unix_ms } => {
                (address_number, note, *since_unix_ms)
            }
            _ => return None,
        };
        Some((Claim::new(*number, Note::clone(note)), since))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Arrival {
    pub unix_ms: u64,
    pub output: Input,
    pub address_number: u32,
    pub memo: String,
}

impl Arrival {
    pub fn of(paid: &Coin, memo: String, unix_ms: u64) -> Self {
        Self { unix_ms, output: paid.input, address_number: paid.address_number, memo }
    }

    pub fn posting(&self) -> Posting {
        let cause = Cause::Received { address_number: self.address_number };
        Posting { unix_ms: self.unix_ms, output: self.output, memo: self.memo.clone(), cause }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Chore {
    Archive(Record),
    Clear { address_number: u32, note: NoteId },
}

pub(crate) struct Archive {
    pub turns: Turns,
    /// A place, and a ballot that may go straight to Accept there. It is taken once, for one page.
    pub opening: Cell<Option<(u64, Ballot)>>,
    pub lease: Lease,
    /// When this run last took in a page that it had not written.
    pub read_page_at: Cell<Option<Time>>,
    /// Twice the pages that recent readings have found. It shrinks with each that finds fewer.
    pub pace: Cell<u64>,
    /// When this run last saw to it that the last page shows as decided.
    pub confirmed_at: Cell<Option<Time>>,
    is_writing: Cell<bool>,
    timer_is_set: Cell<bool>,
}

impl Archive {
    pub fn new() -> Self {
        Self {
            turns: Turns::new(),
            opening: Cell::new(None),
            lease: Lease::default(),
            read_page_at: Cell::new(None),
            pace: Cell::new(0),
            confirmed_at: Cell::new(None),
            is_writing: Cell::new(false),
            timer_is_set: Cell::new(false),
        }
    }
}

/// By the number of their address.
type Notes = BTreeMap<u32, Vec<NoteId>>;

/// The oldest chores, as far as their records fit on one page.
#[derive(Default)]
struct Draft {
    records: Vec<Record>,
    notes: Notes,
    chores_end: u64,
}

impl Books {
    /// Served copies collect the same payments, and one page is enough for each. A value that has lost to
    /// another copy's would count at a copy which lacks that one's page.
    fn is_archived(&self, record: &Record, view: &ViewKeys) -> Result<bool, StoreError> {
        if let Record::Attachment(name, _) = record {
            return Ok(self.place_of_attachment(name)?.is_some());
        }
        let Some(arrival) = record.arrival(view) else { return Ok(false) };
        Ok(self.place_in_chronicle(&arrival.output.key)?.is_some())
    }

    fn draft_page(&self, view: &ViewKeys) -> Result<Draft, StoreError> {
        let mut draft = Draft { chores_end: self.totals.first_chore, ..Draft::default() };
        let end = self.totals.next_chore.min(self.totals.first_chore + MAX_CHORES_PER_PAGE);
        // Or a busy shop's pages would have no room for them.
        let mut size_bytes = borsh::object_length(&self.unwritten_summaries(MAX_RECORDS_BYTES)?)?;
        while draft.chores_end < end {
            match self.store.load(CHORES, &draft.chores_end.to_be_bytes())? {
                Some(Chore::Archive(record)) if self.is_archived(&record, view)? => {}
                Some(Chore::Archive(record)) => {
                    size_bytes += borsh::object_length(&record)?;
                    if size_bytes > MAX_RECORDS_BYTES && !draft.records.is_empty() {
                        break;
                    }
                    draft.records.push(record);
                }
                Some(Chore::Clear { address_number, note }) => {
                    draft.notes.entry(address_number).or_default().push(note);
                }
                None => {
                    return Err(StoreError::Damaged("a record for the archive is missing".into()));
                }
            }
            draft.chores_end += 1;
        }
        Ok(draft)
    }

    fn drop_chores(&mut self, end: u64) {
        for serial in self.totals.first_chore..end {
            self.store.delete(CHORES, &serial.to_be_bytes());
        }
        self.totals.first_chore = end;
    }

    fn waiting_chores(&self) -> u64 {
        self.totals.next_chore - self.totals.first_chore
    }
}

impl Wallet {
    /// Archives what has happened so far, and clears the notes that it covers. An online wallet does
    /// this by itself within a minute, and so does a sync.
    pub async fn archive(&self) -> Result<(), WalletError> {
        self.run(async |wallet| wallet.do_chores().await).await
    }

    /// Waits until what has happened so far would outlive this disk. Callers share pages, and one that
    /// gives up leaves nothing behind.
    pub async fn await_archive(&self) -> Result<(), WalletError> {
        let end = self.read(|books| Ok(books.totals.next_chore))?;
        self.hurry_archive()?;
        self.until(|| self.read(|books| Ok(books.totals.first_chore >= end))).await
    }

    /// Has what has happened so far archived now, in the background, and not with the next batch.
    pub fn hurry_archive(&self) -> Result<(), WalletError> {
        if self.read(|books| Ok(books.waiting_chores() > 0))? {
            self.change(Books::hurry_chores)?;
        }
        self.archive_soon();
        Ok(())
    }

    /// Does the chores now if they are many or urgent, and otherwise sees that an online wallet will.
    pub(crate) fn archive_soon(&self) {
        let archive = &self.0.archive;
        let is_due =
            |books: &Books| Ok(books.has_urgent_chores() || books.waiting_chores() >= BATCH_CHORES);
        if self.read(is_due) == Ok(true) && !archive.is_writing.replace(true) {
            self.spawn(async move |wallet| {
                while wallet.read(is_due)? {
                    let end = wallet.read(|books| Ok(books.totals.next_chore))?;
                    let notes = wallet.persist(async |_| wallet.archive_next(end).await).await?;
                    // Invoices and payments wait for the next page, which need not wait for this.
                    wallet.spawn(async move |wallet| {
                        wallet.clear_archived(notes.unwrap_or_default()).await;
                        Ok(())
                    });
                }
                wallet.0.archive.is_writing.set(false);
                Ok(())
            });
        }
        if self.is_online()
            && self.read(|books| Ok(books.waiting_chores() > 0)) == Ok(true)
            && !archive.timer_is_set.replace(true)
        {
            self.spawn(async |wallet| {
                let early = Duration::from_millis(wallet.client().random_u64() % BATCH_SPREAD_MS);
                wallet.client().sleep(BATCH_WAIT - early).await;
                wallet.0.archive.timer_is_set.set(false);
                if wallet.is_online() {
                    wallet.hurry_archive()?;
                }
                Ok(())
            });
        }
    }

    pub(crate) async fn do_chores(&self) -> Result<(), WalletError> {
        let end = self.read(|books| Ok(books.totals.next_chore))?;
        while let Some(notes) = self.archive_next(end).await? {
            self.clear_archived(notes).await;
        }
        Ok(())
    }

    /// Writes one page, unless the chores before `end` are done. Returns the notes that may now be cleared.
    async fn archive_next(&self, end: u64) -> Result<Option<Notes>, WalletError> {
        let is_done = || self.read(|books| Ok(books.totals.first_chore >= end));
        if is_done()? {
            return Ok(None);
        }
        let offer = async || {
            if is_done()? {
                return Ok(Offer::Done(None));
            }
            let mut draft = self.read(|books| books.draft_page(&self.0.keys.view))?;
            let mut offered = Offer::Done(0);
            if self.0.keys.is_watch_only() {
                // It must clear nothing: the wallet with the seed may not have seen the notes.
                draft.notes.clear();
            } else if !draft.records.is_empty() {
                offered = self.try_page(&draft.records).await?;
            }
            offered.then(|_| {
                self.change(|books| books.drop_chores(draft.chores_end))?;
                self.close_outdone_places()?;
                self.0.progress.notify_all();
                Ok(Some(draft.notes))
            })
        };
        self.in_turn(offer).await
    }

    /// A note that stays is listed again one day, and comes back here.
    async fn clear_archived(&self, notes: Notes) {
        join_all(notes.iter().map(|(number, notes)| self.clear_notes(*number, notes))).await;
    }

    /// Every decided page comes through here.
    fn index_page(&self, number: u64, records: &[Record]) -> Result<(), WalletError> {
        let (now_unix_ms, view) = (self.unix_ms(), &self.0.keys.view);
        self.write(|books| {
            books.mark_read(number);
            books.index_page(number, records, now_unix_ms);
            let mut lines = Vec::new();
            for (index, record) in records.iter().enumerate() {
                match record {
                    Record::Summary(summary) => books.take_in_summary(summary),
                    Record::Attachment(name, _) => {
                        lines.push((index, Line::Attached(name.clone())))
                    }
                    _ => lines.extend(
                        record.arrival(view).map(|it| (index, Line::Received(it.posting().into()))),
                    ),
                }
            }
            if !self.is_watch_only() {
                books.offer_summary(&Summary::of_page(number, records, view));
            }
            let mut held = BTreeSet::new();
            for (index, line) in lines {
                let counts = match &records[index] {
                    Record::Attachment(name, value) => {
                        books.record_attachment(number, name, value)?
                    }
                    _ => true,
                };
                if counts {
                    held.extend(books.index_line((number, index as u64), line)?);
                }
            }
            held.iter().try_for_each(|name| books.review_held(name, self.is_watch_only()))
        })?;
        self.0.progress.notify_all();
        Ok(())
    }

    /// The records of a page that has been taken in before.
    pub(crate) async fn reread_page(&self, number: u64) -> Result<Vec<Record>, WalletError> {
        let owner = self.0.keys.public_owner(&Lasting::Page(number));
        match self.client().peek(owner).await? {
            Peeked::Value { value, .. } => self.0.keys.unseal(&owner, &value),
            _ => Err(WalletError::Unavailable),
        }
    }

    /// Takes in what other copies, and earlier lives of this one, have archived. Only `Ok` says that
    /// this is all: [`WalletError::UnreadPages`] and [`WalletError::UndecidedPage`] come after taking in
    /// every page that can be read.
    pub async fn read_archive(&self) -> Result<(), WalletError> {
        self.catch_up_wholly().await?;
        // The history shows only what is on disk.
        self.durable().await?;
        self.check_archive()
    }

    /// Fails if this copy's readings have left a place unread, so that what it lacks may yet exist.
    pub fn check_archive(&self) -> Result<(), WalletError> {
        if self.read(Books::undecided_page)?.is_some_and(|page| page.holds_back) {
            return Err(WalletError::UndecidedPage);
        }
        let is_whole = self.read(|books| Ok(books.places.unread.is_empty()))?;
        is_whole.then_some(()).ok_or(WalletError::UnreadPages)
    }

    /// Takes in the pages that other copies have written, and notes the places that it cannot read.
    pub(crate) async fn catch_up(&self, until: Until) -> Result<(), WalletError> {
        let _turn = self.archive_turn().await;
        self.read_pages(until).await
    }

    /// Asks the flags during a `reading` to the first empty place, and reads on if they say so or a place has reopened.
    /// Returns what they said, unless it has read on.
    pub(crate) async fn catch_up_after(
        &self,
        reading: impl Future<Output = Result<(), WalletError>>,
    ) -> Result<Option<Gaps>, WalletError> {
        let (read, gaps, ()) = join3(reading, self.read_gaps(), self.confirm_last_page()).await;
        read?;
        if gaps.end <= self.next_page()? && self.reopened_places()?.is_empty() {
            return Ok(Some(gaps));
        }
        self.catch_up(Until::NoPageCanFollow(gaps)).await.map(|()| None)
    }

    /// As [`Wallet::catch_up`] to the first empty place, for a caller that will soon write a page. The
    /// Prepare of that page is the reading.
    pub(crate) async fn catch_up_to_write(&self) -> Result<(), WalletError> {
        let _turn = self.archive_turn().await;
        if self.open_next_page().await? {
            return Ok(());
        }
        self.read_pages(Until::FirstEmptyPlace).await
    }

    /// Prepares the archive's next page in the background, for a caller that will soon wait for
    /// [`Wallet::archive`]. That then takes one round trip, not two.
    pub fn prepare_archive(&self) {
        self.spawn(async |wallet| {
            let _turn = wallet.archive_turn().await;
            wallet.open_next_page().await.map(drop)
        });
    }

    /// The books have most of what this copy has just written.
    pub(crate) fn take_in_own(&self, number: u64, records: Vec<Record>) -> Result<(), WalletError> {
        self.index_page(number, &records)?;
        // The first page to have a payment of note version 1 gives it its memo.
        let is_news = |it: &Record| it.needs_a_page() || matches!(it, Record::Settled(_));
        let mut news = records.into_iter().filter(is_news);
        news.try_for_each(|record| self.take_in_record(number, record))
    }

    /// Takes in a decided page.
    pub(crate) fn take_in(&self, number: u64, page: &[u8]) -> Result<(), WalletError> {
        let owner = self.0.keys.public_owner(&Lasting::Page(number));
        let records: Vec<Record> = self.0.keys.unseal(&owner, page)?;
        self.0.archive.read_page_at.set(Some(self.now()));
        self.index_page(number, &records)?;
        records.into_iter().try_for_each(|record| self.take_in_record(number, record))?;
        self.coins_changed();
        Ok(())
    }

    fn take_in_plan(&self, plan: Plan) -> Result<(), WalletError> {
        let built = Built::new(Transfer::Planned(plan), &[], &self.0.keys)?;
        if self.read(|books| books.fate(&built.id()))? != Some(Fate::Paid) {
            self.write(|books| books.record_sent(&built, Source::Archive, 0))?;
            self.note_decided(&built);
        }
        Ok(())
    }

    pub(crate) fn take_in_record(&self, place: u64, record: Record) -> Result<(), WalletError> {
        let keys = &self.0.keys;
        let credit = |arrival: &Arrival, coin: &Coin| {
            self.write(|books| books.record_received(arrival.posting(), coin, true)).map(drop)
        };
        let credit_settled = |arrival: &Arrival, tweak, version| {
            let address_number = arrival.address_number;
            let paid = Coin { tweak, address_number, ..bare_coin(arrival.output) };
            let settle = keys.view.settle(keys.network, &paid, version);
            credit(arrival, &settle.map_err(|_| WalletError::NewerFormat)?.coin)
        };
        match record {
            Record::Settled(arrival) => credit_settled(&arrival, Hash::default(), NoteVersion::One),
            Record::Steered(arrival, tweak) => credit_settled(&arrival, tweak, NoteVersion::Two),
            Record::Genesis(arrival, coin) => credit(&arrival, &coin),
            Record::Received(tight) => {
                credit_settled(&tight.arrival(&keys.view), tight.tweak, NoteVersion::Two)
            }
            Record::Sent { plan, .. } => self.take_in_plan(plan),
            Record::Planned(tight) => {
                self.take_in_plan(tight.plan().ok_or(WalletError::NewerFormat)?)
            }
            Record::Unsettled { .. } | Record::Waiting { .. } => {
                let (claim, since_unix_ms) = record.claim(self.unix_ms()).expect("it holds a note");
                Collector(self).adopt(claim, since_unix_ms)
            }
            Record::Recalled(posting, order) => {
                self.write(|books| books.post_recalled(*posting, order))
            }
            Record::Nonce(_) | Record::ShortNonce(_) => Ok(()),
            // These count only when their page is indexed.
            Record::Attachment(..) | Record::Summary(_) => Ok(()),
            Record::WholeNonce(_) => self.change(|books| books.vouch_for_places(place)),
            Record::Lifted { .. } => Ok(()),
            Record::Closed(number) => self.change(|books| books.close_place(number)),
            Record::Leased(number) => self.change(|books| books.lease_place(number)),
            Record::Register(page) => self.change(|books| books.record_register_page(place, &page)),
            Record::Unposted(it) => self.take_in_record(place, Record::Undelivered(it.into())),
            Record::Undelivered(_) if keys.is_watch_only() => Ok(()),
            Record::Undelivered(letter) => self.write(|books| {
                books.keep_letter(&letter);
                Ok(())
            }),
            Record::Addresses(count) => self.count_addresses(count),
            Record::PlacedAddress => self.add_placed_address(place),
        }
    }
}
