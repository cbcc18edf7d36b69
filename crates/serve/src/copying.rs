//! Keeping the books in step with the wallet: its history, and the terms that its log has.
//!
//! A run goes on from a bookmark that both share. Without one, as when either was rebuilt or comes from an
//! older backup, it goes through the wallet from its start.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::try_join3;
use thistle_client::Client;
use thistle_client::sync::Notify;
use thistle_store::StoreError;
use thistle_wallet::{
    Attachment, Bookmark, COMPLETED_PREFIX, Entry, Kind, Past, Terms, Wallet, WalletError,
};
use tokio::sync::watch;

use crate::books::Books;
use crate::clerk::Clerk;
use crate::invoice::{Invoice, memo_of, reference_in};
use crate::shop::unix_ms;

const RECORDS_PER_COPY: usize = 1024;
/// Another copy tells nobody when it adds to the log. So that is read this often, and at once for a payment
/// whose invoice this copy lacks, but after a pause that bounds what strangers' memos can cost.
const MAX_READING_GAP: Duration = Duration::from_secs(5);
const MIN_READING_GAP: Duration = Duration::from_millis(20);
/// With a key, the name of an empty attachment: a server of 0.4.0 made that payment's event without its payee.
const UNNAMED_PREFIX: &str = "unnamed:";

/// How much of the wallet is in the books, in this run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Copied {
    /// They have counted the history up to this entry.
    pub last_entry: u64,
    /// And have the attachments up to this one.
    pub last_attachment: u64,
    /// Some payment's event waits for an old page.
    pub holds_back: bool,
    /// The log has all that only the books had, so any copy completes their invoices as they did.
    pub is_shared: bool,
}

enum Step {
    Record(Entry, Past),
    Name(Entry),
    Adopt(String, Terms, Past),
    Mark(Bookmark),
}

pub(crate) struct Copier<'a> {
    wallet: &'a Wallet,
    client: &'a Client,
    clerk: &'a Clerk,
    copied: &'a watch::Sender<Copied>,
    lacks_terms: Notify,
    /// The last entry that the history had when the last reading began. That may have failed.
    looked_up: Cell<u64>,
    has_read: Notify,
    /// An invoice has had a payment since then.
    has_sale: Cell<bool>,
}

impl<'a> Copier<'a> {
    pub fn new(
        wallet: &'a Wallet,
        client: &'a Client,
        clerk: &'a Clerk,
        copied: &'a watch::Sender<Copied>,
    ) -> Self {
        let (lacks_terms, looked_up, has_read, has_sale) = Default::default();
        Self { wallet, client, clerk, copied, lacks_terms, looked_up, has_read, has_sale }
    }

    /// Runs until the wallet or the books fail.
    pub async fn run(&self) -> Result<Infallible> {
        // A store that is new or just upgraded does not know which invoices earlier releases completed.
        if self.wallet.is_restoring() || !self.wallet.is_imported()? {
            self.await_reading().await?;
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

    /// Returns whether some event has to wait.
    async fn copy(&self, steps: Vec<Step>) -> Result<bool> {
        let job = self.ask(move |books| {
            let mut holds_back = false;
            for step in steps {
                match step {
                    Step::Record(entry, past) => holds_back |= !books.record(entry, past)?,
                    Step::Mark(bookmark) => books.set_bookmark(bookmark),
                    Step::Name(entry) => books.record_name(entry)?,
                    Step::Adopt(reference, terms, past) => {
                        books.adopt(&reference, terms, past, unix_ms())?
                    }
                }
            }
            Ok(holds_back)
        });
        job.await
    }

    async fn follow(&self) -> Result<Infallible> {
        let (wallet, run) = (self.wallet, self.client.random_bytes());
        let Bookmark { last_entry, last_attachment, .. } =
            self.ask(|books| books.bookmark()).await?.shared_with(wallet.bookmark()?);
        let mut at = Copied { last_entry, last_attachment, ..Copied::default() };
        let mut first_unnamed = u64::MAX;
        let count_hidden = || Ok::<_, WalletError>(wallet.old_gaps()? + wallet.hidden_sales()?);
        let mut hidden = count_hidden()?;
        // Payments for invoices that another copy may have made since the last reading. No other waits for them.
        let mut unbilled = VecDeque::<Entry>::new();
        loop {
            let has_read = self.has_read.notified();
            let attachments = wallet.attachments_after(at.last_attachment, RECORDS_PER_COPY)?;
            at.last_attachment += attachments.len() as u64;
            let mut steps = Vec::new();
            for attachment in &attachments {
                steps.extend(self.adoption(attachment)?);
            }
            // Terms come first, so that a payment's event names its invoice whenever it can.
            if attachments.len() < RECORDS_PER_COPY {
                let waited = unbilled.partition_point(|it| it.sequence <= self.looked_up.get());
                let mut entries = Vec::from_iter(unbilled.drain(..waited));
                // Only a payment that is on the wallet's disk counts: no inbox need have its note.
                for entry in wallet.history(at.last_entry, RECORDS_PER_COPY)? {
                    at.last_entry = entry.sequence;
                    if matches!(entry.kind, Kind::Sent { to: None, id: None, .. }) {
                        first_unnamed = first_unnamed.min(entry.sequence);
                    }
                    if self.is_unbilled(&entry)? {
                        unbilled.push_back(entry);
                        self.lacks_terms.notify_all();
                    } else {
                        entries.push(entry);
                    }
                }
                self.take_entries(entries, &mut steps)?;
            }
            let last_entry = unbilled.front().map_or(at.last_entry, |first| first.sequence - 1);
            if !steps.is_empty() {
                // The next run looks again at whatever an old page or a lost plan may yet tell more of.
                let (last_entry, last_attachment) = match hidden {
                    0 => (last_entry.min(first_unnamed - 1), at.last_attachment),
                    _ => (0, 0),
                };
                let bookmark = Bookmark { run, last_entry, last_attachment };
                steps.push(Step::Mark(bookmark));
                at.holds_back |= self.copy(steps).await?;
                if !at.holds_back {
                    wallet.set_bookmark(bookmark);
                }
            }
            self.copied
                .send_modify(|it| *it = Copied { last_entry, is_shared: it.is_shared, ..at });

            // News of an invoice's past may free events that wait, and an old page may name a payee.
            let is_mark = |it: &Attachment| it.name.starts_with(COMPLETED_PREFIX);
            if mem::replace(&mut hidden, count_hidden()?) > hidden {
                (at, unbilled) = Default::default();
            } else if at.holds_back && attachments.iter().any(is_mark) {
                (at.last_entry, at.holds_back, unbilled) = Default::default();
            }
            tokio::select! {
                entry = wallet.next_entries(at.last_entry, 1) => drop(entry?),
                attached = wallet.await_attachments(at.last_attachment) => attached?,
                () = has_read => {}
            }
        }
    }

    fn is_unbilled(&self, entry: &Entry) -> Result<bool, WalletError> {
        Ok(is_for_invoice(entry)
            && entry.sequence > self.looked_up.get()
            && self.wallet.attachment(&entry.memo)?.is_none())
    }

    /// What the books make of an invoice's terms, or of news of its past.
    fn adoption(&self, attachment: &Attachment) -> Result<Option<Step>, WalletError> {
        let terms = match attachment.name.strip_prefix(COMPLETED_PREFIX) {
            Some(memo) => self.wallet.attachment(memo)?,
            None => Some(attachment.clone()),
        };
        let Some(terms) = terms else { return Ok(None) };
        let Some(reference) = reference_in(&terms.name) else { return Ok(None) };
        let past = self.wallet.past_of_invoice(&terms.name)?;
        Ok(Some(Step::Adopt(reference.to_owned(), Terms::of(&terms)?, past)))
    }

    fn take_entries(&self, entries: Vec<Entry>, steps: &mut Vec<Step>) -> Result<(), WalletError> {
        let (wallet, mut pasts) = (self.wallet, BTreeMap::new());
        for entry in entries {
            if is_for_invoice(&entry) {
                let past = match pasts.get(&entry.memo) {
                    Some(past) => *past,
                    None => wallet.past_of_invoice(&entry.memo)?,
                };
                pasts.insert(entry.memo.clone(), past);
                self.has_sale.set(true);
                steps.push(Step::Record(entry, past));
                continue;
            }
            let was_unnamed = matches!(entry.kind, Kind::Sent { .. })
                && wallet.attachment(&format!("{UNNAMED_PREFIX}{}", entry.key))?.is_some();
            let name = was_unnamed.then(|| Step::Name(entry.clone()));
            steps.push(Step::Record(entry, Past::Open));
            steps.extend(name);
        }
        Ok(())
    }

    /// Learns other copies' invoices and payments, whether or not anybody asks.
    async fn keep_reading(&self) -> Result<Infallible> {
        loop {
            let (is_wanted, last_entry) =
                (self.lacks_terms.notified(), self.wallet.last_sequence());
            let has_sale = self.has_sale.take();
            self.read_log().await?;
            // A copy whose watch has missed the note completes the invoice from the log. The reading has
            // shown whether another has logged it already.
            if has_sale {
                self.wallet.hurry_archive();
            }
            self.looked_up.set(last_entry);
            self.has_read.notify_all();
            self.client.sleep(MIN_READING_GAP).await;
            self.client.timeout(MAX_READING_GAP, is_wanted).await;
        }
    }

    /// Whether it has read all that there is, or all that waiting could bring.
    async fn read_log(&self) -> Result<bool, WalletError> {
        match self.wallet.read_archive().await {
            Ok(()) | Err(WalletError::UnreadPages | WalletError::Undecided) => {
                self.wallet.is_imported()
            }
            Err(WalletError::Unavailable) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn await_reading(&self) -> Result<(), WalletError> {
        let mut backoff = self.client.backoff();
        while !self.read_log().await? {
            backoff.wait().await;
        }
        Ok(())
    }

    /// Gives the wallet what only the books have: invoices of the first format, those that a rebuilt store
    /// has not found, and how earlier releases completed them.
    async fn attach_invoices(&self) -> Result<()> {
        self.await_reading().await?;
        let (mut after, mut is_unlogged) = (None::<Invoice>, false);
        loop {
            let list = move |books: &mut Books| {
                let (invoices, last) =
                    books.invoices(after.as_ref(), RECORDS_PER_COPY, |_| true)?;
                let offer = |it: Invoice| Ok((books.old_completion(&it.reference)?, it));
                Ok((invoices.into_iter().map(offer).collect::<Result<Vec<_>, StoreError>>()?, last))
            };
            let (offers, last) = self.ask(list).await?;
            for (completion, Invoice { reference, terms, .. }) in offers {
                let memo = memo_of(&reference);
                // A copy that had the terms without this would complete the invoice anew.
                completion.map(|it| self.wallet.share_completion(&memo, it)).transpose()?;
                // An earlier run may have offered either.
                is_unlogged |= completion.is_some() || self.wallet.attachment(&memo)?.is_none();
                self.wallet.attach(memo, terms.to_late_value())?;
            }
            if last.is_none() {
                if is_unlogged {
                    self.wallet.await_archive().await?;
                }
                self.copied.send_modify(|it| it.is_shared = true);
                return Ok(());
            }
            after = last;
        }
    }
}

fn is_for_invoice(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Received { .. }) && reference_in(&entry.memo).is_some()
}
