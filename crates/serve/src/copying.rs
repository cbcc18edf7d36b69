//! Keeping the books in step with the wallet.
//!
//! An event never changes, so it is made only of facts that every copy will come to share:
//!
//! - What a payment does to its invoice depends on what came before it. So terms, and payments with an
//!   invoice's memo, are copied from the wallet's chronicle, whose order is the archive's.
//! - A payment that another copy made waits until the archive says whom it paid. If that takes minutes, its
//!   event goes ahead, and another one tells the rest. The archive gets a mark of that, so that all copies
//!   make the second event.
//!
//! Each run goes through the wallet from its start, since its store may have been rebuilt.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::future::try_join3;
use thistle_client::Client;
use thistle_client::sync::Notify;
use thistle_money::{Amount, OneTimeKey};
use thistle_store::StoreError;
use thistle_wallet::{Attachment, Entry, Fact, Kind, Past, Terms, Wallet, WalletError};
use tokio::sync::watch;

use crate::books::Books;
use crate::clerk::Clerk;
use crate::invoice::{Invoice, memo_of, reference_in};
use crate::shop::unix_ms;

const RECORDS_PER_COPY: usize = 1024;
/// Another copy tells nobody when it writes a page. While one is expected, the pause between two
/// readings is an eighth of the wait so far, within these bounds.
const MIN_READING_GAP: Duration = Duration::from_millis(20);
const MAX_READING_GAP: Duration = Duration::from_secs(5);
/// A copy that runs archives within a minute. After this long the payee is taken as lost with its disk.
const PAYEE_PATIENCE_MS: u64 = 120_000;
/// Served copies collect the same payments. While another writes pages, it has this long to archive one.
const WRITER_PATIENCE: Duration = Duration::from_secs(1);
/// With a key, the name of an empty attachment: some copy has made that payment's event without its payee.
const UNNAMED_PREFIX: &str = "unnamed:";

/// How much of the wallet is in the books, in this run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Copied {
    /// They have every incoming payment up to this entry of the history.
    pub last_entry: u64,
    /// And the chronicle up to this fact.
    pub last_fact: u64,
    /// The event of another copy's payment waits for its payee.
    pub holds_back: bool,
}

enum Step {
    Record(Entry),
    Name(Entry),
    Adopt(String, Terms, Option<Past>),
    Foresee(String, Terms, Amount),
}

impl Step {
    fn adopt(reference: &str, attachment: &Attachment) -> Result<Self, StoreError> {
        Ok(Self::Adopt(reference.to_owned(), Terms::of(attachment)?, Past::of(attachment)))
    }
}

/// How far the history and the chronicle have been gone through.
#[derive(Default)]
struct Progress {
    last_entry: u64,
    last_fact: u64,
    /// Payments for invoices that the history has, and the chronicle did not.
    unarchived: VecDeque<(u64, OneTimeKey, Instant)>,
    /// What has yet to go to the books.
    steps: Vec<Step>,
}

pub(crate) struct Copier<'a> {
    wallet: &'a Wallet,
    client: &'a Client,
    clerk: &'a Clerk,
    copied: &'a watch::Sender<Copied>,
    /// The entries that wait for their payees, with their dates, which outlast a restart.
    untold: RefCell<BTreeMap<u64, u64>>,
    /// The entries that were copied without their payees.
    given_up: RefCell<Vec<u64>>,
    /// Since when the oldest payment for an invoice has waited for a page.
    unarchived_since: Cell<Option<Instant>>,
    /// When something last began to wait for another copy's page.
    expected_at: Cell<Option<Instant>>,
    expecting: Notify,
}

impl<'a> Copier<'a> {
    pub fn new(
        wallet: &'a Wallet,
        client: &'a Client,
        clerk: &'a Clerk,
        copied: &'a watch::Sender<Copied>,
    ) -> Self {
        let (untold, given_up, unarchived_since, expected_at, expecting) = Default::default();
        Self {
            wallet,
            client,
            clerk,
            copied,
            untold,
            given_up,
            unarchived_since,
            expected_at,
            expecting,
        }
    }

    /// Open invoices of the first format count from where the archive has them. So they must be on their way
    /// there before the wallet collects what came while it was stopped for the upgrade.
    pub async fn attach_awaited_invoices(&self) -> Result<()> {
        for (reference, value) in self.ask(|books| books.awaited_of_first_format()).await? {
            self.wallet.attach(memo_of(&reference), value)?;
        }
        Ok(())
    }

    /// Runs until the wallet or the books fail.
    pub async fn run(&self) -> Result<Infallible> {
        // A store that is behind may lack the terms that `take_facts` looks ahead for.
        let mut backoff = self.client.backoff();
        while self.wallet.read_archive().await == Err(WalletError::Unavailable) {
            backoff.wait().await;
        }
        let parts = try_join3(self.follow(), self.keep_reading(), self.attach_invoices());
        parts.await.map(|(never, ..)| never)
    }

    async fn ask<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Books) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T> {
        self.clerk.ask(job).await.map_err(|_| anyhow!("the shop's books have stopped"))
    }

    async fn copy(&self, steps: Vec<Step>) -> Result<()> {
        let job = self.ask(move |books| {
            steps.into_iter().try_for_each(|step| match step {
                Step::Record(entry) => books.record(entry),
                Step::Name(entry) => books.record_name(entry),
                Step::Adopt(reference, terms, Some(Past::Completed)) => {
                    books.adopt_completed(&reference, terms)
                }
                Step::Adopt(reference, terms, _) => books.adopt(&reference, terms),
                Step::Foresee(reference, terms, sum) => books.foresee(&reference, terms, sum),
            })
        });
        job.await
    }

    async fn follow(&self) -> Result<Infallible> {
        let (wallet, mut at) = (self.wallet, Progress::default());
        loop {
            // The two stores' fsyncs go side by side.
            let entries = tokio::select! {
                biased;
                entries = wallet.next_entries_made(at.last_entry, RECORDS_PER_COPY) => entries?,
                has_facts = wallet.await_chronicle(at.last_fact) => has_facts.map(|()| Vec::new())?,
            };
            self.take_entries(&mut at, entries)?;
            if at.last_entry == wallet.entries_made() {
                self.take_facts(&mut at, u64::MAX)?;
            }
            while let Some((_, key, _)) = at.unarchived.front()
                && wallet.place_in_chronicle(key)?.is_some_and(|place| place <= at.last_fact)
            {
                at.unarchived.pop_front();
            }
            self.unarchived_since.set(at.unarchived.front().map(|(.., since)| *since));
            self.copy(std::mem::take(&mut at.steps)).await?;
            let last_entry = at.unarchived.front().map_or(at.last_entry, |(first, ..)| first - 1);
            self.copied.send_modify(|copied| {
                (copied.last_entry, copied.last_fact) = (last_entry, at.last_fact);
                copied.holds_back |= !self.untold.borrow().is_empty();
            });
        }
    }

    /// Events keep the history's order where they can.
    fn take_entries(&self, at: &mut Progress, entries: Vec<Entry>) -> Result<()> {
        for entry in entries {
            let sequence = entry.sequence;
            if self.is_untold(&entry)? {
                self.untold.borrow_mut().insert(sequence, entry.unix_ms.min(unix_ms()));
                self.expect_page();
            } else if !is_for_invoice(&entry) {
                // Nobody may be waiting for this order, and other copies' events wait for its payee.
                if matches!(entry.kind, Kind::Sent { .. }) {
                    self.wallet.hurry_archive()?;
                }
                self.record(entry, &mut at.steps)?;
            } else if let Some(place) = self.wallet.place_in_chronicle(&entry.key)? {
                self.take_facts(at, place)?;
                if at.last_fact < place {
                    break;
                }
            } else {
                at.unarchived.push_back((sequence, entry.key, Instant::now()));
                match self.wallet.is_watch_only() || self.wallet.has_other_writer() {
                    true => self.expect_page(),
                    false => self.wallet.hurry_archive()?,
                }
            }
            at.last_entry = sequence;
        }
        Ok(())
    }

    /// Goes on through the chronicle up to fact `last`, or until there is enough for one copy.
    fn take_facts(&self, at: &mut Progress, last: u64) -> Result<()> {
        let room = RECORDS_PER_COPY.saturating_sub(at.steps.len()) as u64;
        let count = last.saturating_sub(at.last_fact).min(room) as usize;
        for fact in self.wallet.chronicle(at.last_fact, count)? {
            at.last_fact += 1;
            match fact {
                Fact::Attached(attachment) => {
                    if let Some(reference) = reference_in(&attachment.name) {
                        at.steps.push(Step::adopt(reference, &attachment)?);
                    } else if let Some(Ok(key)) =
                        attachment.name.strip_prefix(UNNAMED_PREFIX).map(str::parse)
                    {
                        at.steps.extend(self.wallet.sent_entry(&key)?.map(Step::Name));
                    }
                }
                Fact::Held(attachment, received) => {
                    if let Some(reference) = reference_in(&attachment.name) {
                        let terms = Terms::of(&attachment)?;
                        at.steps.push(Step::Foresee(reference.to_owned(), terms, received));
                    }
                }
                Fact::Received(entry) => {
                    if let Some(reference) = reference_in(&entry.memo)
                        && let Some(attachment) = self.wallet.attachment(&entry.memo)?
                        && Terms::of(&attachment)?.is_of_first_format()
                        && Past::of(&attachment) != Some(Past::Open)
                    {
                        at.steps.push(Step::adopt(reference, &attachment)?);
                    }
                    at.steps.push(Step::Record(entry));
                }
            }
        }
        Ok(())
    }

    /// For an entry that is no invoice's.
    fn record(&self, entry: Entry, steps: &mut Vec<Step>) -> Result<(), WalletError> {
        let was_unnamed = matches!(entry.kind, Kind::Sent { .. })
            && self.wallet.attachment(&unnamed_mark(&entry))?.is_some();
        let name = was_unnamed.then(|| Step::Name(entry.clone()));
        steps.push(Step::Record(entry));
        steps.extend(name);
        Ok(())
    }

    fn is_untold(&self, entry: &Entry) -> Result<bool, WalletError> {
        match &entry.kind {
            Kind::Sent { transaction, id: None, .. } => self.wallet.is_untold(transaction),
            _ => Ok(false),
        }
    }

    fn expect_page(&self) {
        self.expected_at.set(Some(Instant::now()));
        self.expecting.notify_all();
    }

    /// Learns other copies' invoices, payments and payees, whether or not anybody asks.
    async fn keep_reading(&self) -> Result<Infallible> {
        loop {
            let (began, expected) = (Instant::now(), self.expecting.notified());
            let began_unix_ms = unix_ms();
            let has_all = self.read_archive().await?;
            self.copy_told(|since| has_all && since + PAYEE_PATIENCE_MS <= began_unix_ms).await?;
            self.client.sleep(MIN_READING_GAP).await;
            if self.unarchived_since.get().is_some_and(|since| since + WRITER_PATIENCE <= began) {
                self.wallet.hurry_archive()?;
            }
            let gap = self.expected_at.get().map_or(MAX_READING_GAP, |time| time.elapsed() / 8);
            self.client.timeout(gap.min(MAX_READING_GAP), expected).await;
        }
    }

    /// Copies the entries that have got their payees, and those that are given up.
    async fn copy_told(&self, is_given_up: impl Fn(u64) -> bool) -> Result<()> {
        let mut steps = Vec::new();
        let waiting = self.untold.take().into_iter().map(|(at, since)| {
            // A clock that is set back must not lengthen the wait.
            (at, Some(since.min(unix_ms())))
        });
        for (sequence, since) in
            self.given_up.take().into_iter().map(|at| (at, None)).chain(waiting)
        {
            let entry = self.wallet.history(sequence - 1, 1)?.pop();
            match (entry, since) {
                (Some(entry), _) if !self.is_untold(&entry)? => self.record(entry, &mut steps)?,
                (Some(entry), Some(since)) if is_given_up(since) => {
                    self.wallet.attach(unnamed_mark(&entry), Vec::new())?;
                    steps.push(Step::Record(entry));
                    self.given_up.borrow_mut().push(sequence);
                }
                (_, Some(since)) => drop(self.untold.borrow_mut().insert(sequence, since)),
                (_, None) => self.given_up.borrow_mut().push(sequence),
            }
        }
        if !steps.is_empty() {
            self.copy(steps).await?;
            self.copied.send_modify(|copied| copied.holds_back = !self.untold.borrow().is_empty());
        }
        Ok(())
    }

    /// Whether it has read all that there is, or all that waiting could bring.
    async fn read_archive(&self) -> Result<bool, WalletError> {
        match self.wallet.read_archive().await {
            Ok(()) | Err(WalletError::UnreadPages) => Ok(true),
            Err(WalletError::Unavailable | WalletError::UndecidedPage) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Gives the wallet the invoices that only the books have: those of the first format, and those that
    /// a rebuilt store has not found in the archive.
    async fn attach_invoices(&self) -> Result<()> {
        let mut backoff = self.client.backoff();
        while !self.read_archive().await? {
            backoff.wait().await;
        }
        let mut after: Option<Invoice> = None;
        loop {
            let list = move |books: &mut Books| {
                let (invoices, last) =
                    books.invoices(after.as_ref(), RECORDS_PER_COPY, |_| true)?;
                let offer = |it: &Invoice| Ok((memo_of(&it.reference), books.to_archive(it)?));
                Ok((invoices.iter().map(offer).collect::<Result<Vec<_>, StoreError>>()?, last))
            };
            let (offers, last) = self.ask(list).await?;
            for (name, value) in offers {
                self.wallet.attach(name, value)?;
            }
            if last.is_none() {
                return Ok(());
            }
            after = last;
        }
    }
}

fn unnamed_mark(entry: &Entry) -> String {
    format!("{UNNAMED_PREFIX}{}", entry.key)
}

fn is_for_invoice(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Received { .. }) && reference_in(&entry.memo).is_some()
}
