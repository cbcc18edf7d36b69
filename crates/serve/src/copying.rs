//! Keeping the books in step with the wallet: its history, and the terms that its log has.
//!
//! A run goes on from a bookmark that both share. Without one, as when either was rebuilt or comes from an
//! older backup, it goes through the wallet from its start.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::try_join3;
use thistle_client::Client;
use thistle_client::sync::Notify;
use thistle_store::StoreError;
use thistle_wallet::{
    Attachment, Bookmark, COMPLETED_PREFIX, Completion, Entry, Kind, Past, Terms, Trade, Wallet,
    WalletError,
};
use tokio::sync::watch;

use crate::books::Books;
use crate::clerk::Clerk;
use crate::invoice::{Invoice, memo_of, reference_in};
use crate::shop::unix_ms;

pub(crate) const RECORDS_PER_COPY: usize = 1024;
/// Another copy tells nobody when it adds to the log. So that is read this often, and at once for a payment
/// whose invoice this copy lacks, but after a pause that bounds what strangers' memos can cost.
const MAX_READING_GAP: Duration = Duration::from_secs(5);
const MIN_READING_GAP: Duration = Duration::from_millis(20);
/// A payment waits for its terms until the readings have failed for this long. They may be among the log's open
/// entries, which a writer that runs closes within 5 s.
const READING_PATIENCE: Duration = Duration::from_secs(10);
/// With a key, the name of an empty attachment: a server of 0.4.0 made that payment's event without its payee.
const UNNAMED_PREFIX: &str = "unnamed:";

/// How much of the wallet is in the books, in this run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Copied {
    /// They have counted the history up to this entry, but for the sales that the log has.
    pub last_entry: u64,
    /// And those and the attachments up to this one.
    pub last_trade: u64,
    /// Some payment's event waits for an old page.
    pub holds_back: bool,
    /// The log has all that only the books had, so any copy completes their invoices as they did.
    pub is_shared: bool,
}

pub(crate) enum Step {
    Record(Entry, Past),
    Name(Entry),
    Adopt(String, Terms, Past),
    Mark(Bookmark),
}

impl Step {
    /// Returns false if its event has to wait. `unix_ms` dates terms that have no date.
    pub fn apply(self, books: &mut Books, unix_ms: u64) -> Result<bool, StoreError> {
        match self {
            Self::Record(entry, past) => return books.record(entry, past),
            Self::Mark(bookmark) => books.set_bookmark(bookmark),
            Self::Name(entry) => books.record_name(entry)?,
            Self::Adopt(reference, terms, past) => books.adopt(&reference, terms, past, unix_ms)?,
        }
        Ok(true)
    }
}

/// How much of the log a reading has shown.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Read {
    /// All that no stalled cell hides.
    Whole,
    /// All but its last entries, which a watch-only copy cannot tell to be decided.
    Open,
    Failed,
}

pub(crate) struct Copier<'a> {
    wallet: &'a Wallet,
    client: &'a Client,
    clerk: &'a Clerk,
    copied: &'a watch::Sender<Copied>,
    lacks_terms: Notify,
    /// The last entry whose terms were lacking.
    last_unbilled: Cell<u64>,
    /// The memos of those entries, until they are looked up.
    unbilled: RefCell<BTreeMap<u64, String>>,
    /// What that was when the last reading began that was whole, or that it was no use to repeat.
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
        let (lacks_terms, last_unbilled, looked_up, has_read, has_sale) = Default::default();
        Self {
            wallet,
            client,
            clerk,
            copied,
            lacks_terms,
            last_unbilled,
            unbilled: RefCell::default(),
            looked_up,
            has_read,
            has_sale,
        }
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
                holds_back |= !step.apply(books, unix_ms())?;
            }
            Ok(holds_back)
        });
        job.await
    }

    async fn follow(&self) -> Result<Infallible> {
        let (wallet, run) = (self.wallet, self.client.random_bytes());
        let Bookmark { last_entry, last_trade, .. } =
            self.ask(|books| books.bookmark()).await?.shared_with(wallet.bookmark()?);
        let mut at = Copied { last_entry, last_trade, ..Copied::default() };
        let mut first_unnamed = u64::MAX;
        let count_hidden = || Ok::<_, WalletError>(wallet.old_gaps()? + wallet.hidden_sales()?);
        let mut hidden = count_hidden()?;
        // Payments for invoices that the log lacks.
        let mut unlogged = Vec::<Entry>::new();
        // Those among them that the books have, by their numbers in the history.
        let mut told = HashSet::new();
        let mut last_mark = 0;
        loop {
            let (has_read, mark_before) = (self.has_read.notified(), last_mark);
            // Only a payment that is on the wallet's disk counts: no inbox need have its note.
            let mut entries = VecDeque::from(wallet.history(at.last_entry, RECORDS_PER_COPY)?);
            let mut trades = VecDeque::from(wallet.trades_after(at.last_trade, RECORDS_PER_COPY)?);
            let mut steps = Vec::new();
            // Terms and sales go in the log's order, and all else keeps its place among the sales.
            while !trades.is_empty() || at.last_trade == wallet.trades_made() {
                let is_ahead =
                    matches!(trades.front(), Some(Trade::Sale(it)) if it.sequence > at.last_entry);
                if !is_ahead && let Some(trade) = trades.pop_front() {
                    at.last_trade += 1;
                    match trade {
                        Trade::Sale(entry) if told.remove(&entry.sequence) => {}
                        Trade::Sale(entry) => take_entry(self.wallet, *entry, &mut steps)?,
                        Trade::Attachment(attachment) => {
                            if attachment.name.starts_with(COMPLETED_PREFIX) {
                                last_mark = last_mark.max(at.last_trade);
                            }
                            steps.extend(adoption(wallet, &attachment)?);
                        }
                    }
                    continue;
                }
                let Some(entry) = entries.pop_front() else { break };
                at.last_entry = entry.sequence;
                if matches!(entry.kind, Kind::Sent { to: None, id: None, .. }) {
                    first_unnamed = first_unnamed.min(entry.sequence);
                }
                if !is_for_invoice(&entry) {
                    take_entry(self.wallet, entry, &mut steps)?;
                } else if !wallet.is_logged(&entry.key)? {
                    unlogged.push(entry);
                }
            }
            if at.last_trade == wallet.trades_made() {
                self.take_unlogged(&mut unlogged, &mut told, &mut steps)?;
            }
            let last_entry = unlogged.first().map_or(at.last_entry, |first| first.sequence - 1);
            if !steps.is_empty() {
                // The next run looks again at whatever an old page or a lost plan may yet tell more of.
                let (last_entry, last_trade) = match hidden {
                    0 => (last_entry.min(first_unnamed - 1), at.last_trade),
                    _ => (0, 0),
                };
                let bookmark = Bookmark { run, last_entry, last_trade };
                steps.push(Step::Mark(bookmark));
                at.holds_back |= self.copy(steps).await?;
                if !at.holds_back {
                    wallet.set_bookmark(bookmark);
                }
            }
            self.copied
                .send_modify(|it| *it = Copied { last_entry, is_shared: it.is_shared, ..at });

            // News of an invoice's past may free events that wait, and an old page may name a payee.
            if mem::replace(&mut hidden, count_hidden()?) > hidden
                || (at.holds_back && last_mark > mark_before)
            {
                (at, unlogged, told) = Default::default();
            }
            tokio::select! {
                entry = wallet.next_entries(at.last_entry, 1) => drop(entry?),
                traded = wallet.await_trade(at.last_trade), if trades.is_empty() => traded?,
                () = has_read => {}
            }
        }
    }

    /// Tells of payments as the log will have them, if this copy is the first to log them: after all that it
    /// has now. One whose terms are lacking stays, until the log has shown which comes first or has failed to.
    fn take_unlogged(
        &self,
        unlogged: &mut Vec<Entry>,
        told: &mut HashSet<u64>,
        steps: &mut Vec<Step>,
    ) -> Result<(), WalletError> {
        for entry in mem::take(unlogged) {
            if entry.sequence <= self.looked_up.get()
                || self.wallet.attachment(&entry.memo)?.is_some()
            {
                self.has_sale.set(true);
                if !self.wallet.is_logged(&entry.key)? {
                    told.insert(entry.sequence);
                }
                take_entry(self.wallet, entry, steps)?;
            } else {
                self.last_unbilled.update(|last| last.max(entry.sequence));
                self.unbilled
                    .borrow_mut()
                    .entry(entry.sequence)
                    .or_insert_with(|| entry.memo.clone());
                self.lacks_terms.notify_all();
                unlogged.push(entry);
            }
        }
        Ok(())
    }

    /// Learns other copies' invoices and payments, whether or not anybody asks.
    async fn keep_reading(&self) -> Result<Infallible> {
        let mut failing_since = None;
        loop {
            let (began, last_unbilled) = (self.client.now(), self.last_unbilled.get());
            let has_sale = self.has_sale.take();
            let reading = self.read_log().await?;
            failing_since = (reading != Read::Whole).then(|| failing_since.unwrap_or(began));
            let is_last = failing_since.is_none_or(|it| self.client.now() - it >= READING_PATIENCE);
            // The reading shows whether another copy has logged those payments already.
            if is_last && reading != Read::Failed && self.lacks_terms_up_to(last_unbilled)? {
                match self.wallet.archive().await {
                    Ok(()) | Err(WalletError::Unavailable) => {}
                    Err(error) => return Err(error.into()),
                }
            } else if has_sale {
                // A copy whose watch has missed the note completes the invoice from the log.
                self.wallet.hurry_archive();
            }
            if is_last {
                self.looked_up.set(last_unbilled);
                self.unbilled.borrow_mut().retain(|sequence, _| *sequence > last_unbilled);
            }
            self.has_read.notify_all();
            self.client.sleep(MIN_READING_GAP).await;
            if self.last_unbilled.get() == self.looked_up.get() {
                self.client.timeout(MAX_READING_GAP, self.lacks_terms.notified()).await;
            }
        }
    }

    /// A standby meets most payments before their terms. Logging those would take the turn from the busy copy.
    fn lacks_terms_up_to(&self, last: u64) -> Result<bool, WalletError> {
        for memo in self.unbilled.borrow().range(..=last).map(|(_, memo)| memo) {
            if self.wallet.attachment(memo)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn read_log(&self) -> Result<Read, WalletError> {
        let read = match self.wallet.read_archive().await {
            Ok(()) | Err(WalletError::UnreadPages) => Read::Whole,
            Err(WalletError::Undecided) => Read::Open,
            Err(WalletError::Unavailable) => Read::Failed,
            Err(error) => return Err(error),
        };
        Ok(if self.wallet.is_imported()? { read } else { Read::Failed })
    }

    async fn await_reading(&self) -> Result<(), WalletError> {
        let mut backoff = self.client.backoff();
        while self.read_log().await? == Read::Failed {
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
            for (completion, Invoice { reference, terms, received, .. }) in offers {
                let memo = memo_of(&reference);
                // A copy that had the terms without this would complete the invoice anew.
                completion.map(|it| self.wallet.share_completion(&memo, it)).transpose()?;
                // An earlier run may have offered either.
                is_unlogged |= completion.is_some() || self.wallet.attachment(&memo)?.is_none();
                self.wallet.keep_paid_terms(&memo, terms, received)?;
                self.wallet.attach(memo, terms.to_late_value())?;
            }
            if last.is_none() {
                if is_unlogged {
                    self.wallet.await_archive().await?;
                }
                self.wallet.durable().await?;
                self.copied.send_modify(|it| it.is_shared = true);
                return Ok(());
            }
            after = last;
        }
    }
}

/// What the books make of an invoice's terms, or of news of its past.
pub(crate) fn adoption(
    wallet: &Wallet,
    attachment: &Attachment,
) -> Result<Option<Step>, WalletError> {
    let terms = match attachment.name.strip_prefix(COMPLETED_PREFIX) {
        Some(memo) => wallet.attachment(memo)?,
        None => Some(attachment.clone()),
    };
    let Some(terms) = terms else { return Ok(None) };
    let Some(reference) = reference_in(&terms.name) else { return Ok(None) };
    let past = wallet.past_of_invoice(&terms.name)?;
    Ok(Some(Step::Adopt(reference.to_owned(), Terms::of(&terms)?, past)))
}

pub(crate) fn take_entry(
    wallet: &Wallet,
    entry: Entry,
    steps: &mut Vec<Step>,
) -> Result<(), WalletError> {
    let is_sale = is_for_invoice(&entry);
    let past = if is_sale { wallet.past_of_invoice(&entry.memo)? } else { Past::Open };
    // An earlier release may have archived these terms long after it had them.
    if let Past::Completed(Completion::Payment(_)) = past
        && let Some(terms) = wallet.attachment(&entry.memo)?
    {
        steps.extend(adoption(wallet, &terms)?);
    }
    let was_unnamed = matches!(entry.kind, Kind::Sent { .. })
        && wallet.attachment(&format!("{UNNAMED_PREFIX}{}", entry.key))?.is_some();
    let name = was_unnamed.then(|| Step::Name(entry.clone()));
    steps.push(Step::Record(entry, past));
    steps.extend(name);
    Ok(())
}

fn is_for_invoice(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Received { .. }) && reference_in(&entry.memo).is_some()
}

#[cfg(test)]
mod tests {
    use thistle_money::WalletKeys;
    use thistle_protocol::{Message, Request};
    use thistle_store::MemoryStore;
    use thistle_wallet::{Config, Seed};
    use thistle_world::{Plan, Verdict, World};

    use super::*;

    const TERMS: &str = "invoice:a";

    /// Whether a watch-only copy has the terms when it lets their payment go. They are decided, but it hears only
    /// three members that have them, and their writer's next head takes `delay`.
    fn has_terms_after_lookup(delay: Duration) -> bool {
        let mut world = World::found(Plan { nodes: 7, ..Plan::default() });
        world.settle();
        let (seed, nodes) = (Seed::generate([1; 32]), world.nodes());
        let [till, watcher] = [(); 2].map(|()| world.add_client());
        let disk = || Box::new(MemoryStore::new());
        let writer = Wallet::open(world.client(till), disk(), &seed, Config::default()).unwrap();
        let (client, view) = (world.client(watcher), WalletKeys::from_seed(&seed.0).view().clone());
        let wallet = Wallet::open_watch_only(client.clone(), disk(), view, true, Config::default());
        let wallet = wallet.unwrap();

        world.filter(move |it| {
            let is_unheard = it.to == watcher && nodes[..2].contains(&it.from);
            let is_lost = it.from != watcher && nodes[5..].contains(&it.to);
            if is_unheard || is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        let billing = writer.clone();
        billing.attach(TERMS.into(), vec![1]).unwrap();
        world.block_on(till, async move { billing.await_archived(TERMS).await }).unwrap();
        world.filter(move |it| match &it.message {
            Message::Request { body, .. } if matches!(body.inner(), Request::Accept { .. }) => {
                Verdict::Delay(delay)
            }
            _ => Verdict::Pass,
        });

        let address = wallet.address();
        let (clerk, _) = Clerk::start(Books::open(disk(), move |_| address).unwrap());
        world.block_on(watcher, async move {
            assert_eq!(wallet.read_archive().await, Err(WalletError::Undecided));
            let copied = watch::Sender::default();
            let copier = Copier::new(&wallet, &client, &clerk, &copied);
            copier.last_unbilled.set(1);
            let looked_up = async {
                while copier.looked_up.get() == 0 {
                    copier.has_read.notified().await;
                }
            };
            tokio::select! {
                biased;
                failure = copier.keep_reading() => panic!("{failure:?}"),
                () = looked_up => wallet.attachment(TERMS).unwrap().is_some(),
            }
        })
    }

    /// The standby has a chore, and its bids are lost.
    #[test]
    fn a_standby_logs_nothing_for_a_payment_whose_terms_it_reads() {
        let mut world = World::found(Plan { nodes: 7, ..Plan::default() });
        world.settle();
        let (seed, ids) = (Seed::generate([1; 32]), [(); 2].map(|()| world.add_client()));
        let disk = || Box::new(MemoryStore::new());
        let open = |id| Wallet::open(world.client(id), disk(), &seed, Config::default()).unwrap();
        let ([till, standby], [billing, wallet]) = (ids, ids.map(open));
        billing.attach(TERMS.into(), vec![1]).unwrap();
        world.block_on(till, async move { billing.archive().await }).unwrap();
        world.filter(move |it| match &it.message {
            Message::Request { body, .. } if matches!(body.inner(), Request::Prepare { .. }) => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let (address, client) = (wallet.address(), world.client(standby));
        let (clerk, _) = Clerk::start(Books::open(disk(), move |_| address).unwrap());
        let took = world.block_on(standby, async move {
            wallet.attach("chore".into(), vec![1]).unwrap();
            client.sleep(Duration::from_secs(1)).await;
            let (copied, start) = (watch::Sender::default(), client.now());
            let copier = Copier::new(&wallet, &client, &clerk, &copied);
            copier.last_unbilled.set(1);
            copier.unbilled.borrow_mut().insert(1, TERMS.into());
            tokio::select! {
                biased;
                () = copier.has_read.notified() => assert_eq!(copier.looked_up.get(), 1),
                failure = copier.keep_reading() => panic!("{failure:?}"),
            }
            client.now() - start
        });
        assert!(took < Duration::from_secs(2), "it waited {took:?} for its own chores");
    }

    #[test]
    fn a_payment_waits_for_terms_that_a_watcher_cannot_yet_tell_to_be_decided() {
        assert!(has_terms_after_lookup(Duration::from_secs(2)));
    }

    #[test]
    fn a_payment_does_not_wait_for_a_writer_that_is_gone() {
        assert!(!has_terms_after_lookup(Duration::from_secs(3600)));
    }
}
