//! Adding up income and spending of one moment.
//!
//! Income comes from the inboxes and spending from the log, which cannot be read at once. The log is always read
//! last, so no balance is too high. If that shows spending, the two are read in turn until a [cut](cut) holds.
//!
//! Under ceaseless trade that happens only at the paying copy, which knows when its own payments begin. So it looks
//! for moments beside its work, and tells the other copies of each in its next intent. If its payments keep spoiling
//! the look, it holds them back for one listing.

mod cut;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::select;
use thistle_books::Cause;
use thistle_books::log::Sum;
use thistle_crypto::Hash;
use thistle_money::{Amount, OneTimeKey, TxId};
use thistle_protocol::Time;

use super::Watching;
use super::looks::Scope;
use super::search::Search;
use crate::context::{Interest, News, Result};
use crate::dispatcher::{Balance, LastBalance};
use cut::{Cut, Round};

/// A look gives up if so many rounds have all had news of both kinds.
const MAX_ROUNDS: usize = 16;
/// One round in so many waits to see whether its doubtful notes are junk.
const PATIENT_EVERY: usize = 5;
/// Payments pause for a listing once they have spoilt so many rounds, or rounds that took this long.
const MAX_SPOILT_ROUNDS: usize = 5;
const MAX_SPOILT_TIME: Duration = Duration::from_millis(800);
/// Trade is ceaseless once an order has followed income so many times, with no pause this long.
const CEASELESS_FROM: u32 = 4;
const PAUSE: Duration = Duration::from_secs(2);
/// The least time between the beginnings of two looks for the sake of other copies.
const TELLING_GAP: Duration = Duration::from_millis(400);
const TELLING_PATIENCE: Duration = Duration::from_secs(10);
const REMEMBERED_READINGS: usize = 256;

/// What the wallet had at one moment, by a copy that was up to date.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    /// So many entries were decided before it.
    log_length: u64,
    balance: LastBalance,
}

impl Moment {
    fn sum(self) -> Option<Sum> {
        let Self { log_length, balance } = self;
        let amounts = [balance.spendable, balance.pending, balance.frozen];
        (!balance.has_stalled_records).then_some(Sum { log_length, amounts })
    }
}

impl From<Sum> for Moment {
    fn from(Sum { log_length, amounts: [spendable, pending, frozen] }: Sum) -> Self {
        let balance = LastBalance { spendable, pending, frozen, has_stalled_records: false };
        Self { log_length, balance }
    }
}

#[derive(Default)]
pub(crate) struct Moments {
    /// How many payments this run has learnt of that the log may have ahead of earlier income.
    unordered: Cell<u64>,
    listeners: RefCell<Vec<Weak<RefCell<Vec<News>>>>>,
    /// When the latest readings began, and how many entries they showed, open ones too.
    readings: RefCell<VecDeque<(Time, u64)>>,
    /// How many entries were folded when the last lost coin had been.
    last_loss: Cell<u64>,
    /// The latest moment that the log has told of.
    heard: Cell<Option<Moment>>,
    /// How often an order has followed income since the last pause, and when it last did.
    turns: Cell<(u32, Time)>,
    /// What the last look found.
    found: Cell<Option<Moment>>,

    is_telling: Cell<bool>,
    /// How far the history has been searched for lost coins, and those that the log lacked.
    losses: RefCell<(u64, Vec<OneTimeKey>)>,
}

impl Moments {
    pub fn count_unordered(&self) {
        self.unordered.update(|count| count + 1);
    }

    pub fn hear(&self, news: News) {
        let tell =
            |it: &Weak<RefCell<Vec<News>>>| it.upgrade().map(|it| it.borrow_mut().push(news));
        self.listeners.borrow_mut().retain(|listener| tell(listener).is_some());
    }

    fn listen(&self) -> Rc<RefCell<Vec<News>>> {
        let news = Rc::default();
        let mut listeners = self.listeners.borrow_mut();
        listeners.retain(|listener| listener.strong_count() > 0);
        listeners.push(Rc::downgrade(&news));
        news
    }

    pub fn see_loss(&self, log_length: u64) {
        self.hear(News::Spent);
        self.last_loss.set(log_length);
    }

    pub fn hear_of(&self, moment: Moment) {
        if self.heard.get().is_none_or(|it| it.log_length <= moment.log_length) {
            self.heard.set(Some(moment));
        }
    }

    /// A moment that came after `time`: its copy had folded an entry that a later reading still lacked.
    fn heard_since(&self, time: Time) -> Option<Moment> {
        let moment = self.heard.get().filter(|it| it.log_length >= self.last_loss.get())?;
        let lacks_it =
            |(began, length): &(Time, u64)| *began >= time && *length < moment.log_length;
        self.readings.borrow().iter().any(lacks_it).then_some(moment)
    }
}

/// How far the books had got.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    time: Time,
    unordered: u64,
    entries: u64,
}

/// What the books had at one instant.
struct Instant {
    moment: Moment,
    entries: u64,
    footing: Footing,
    claims: Vec<Hash>,
    /// The payments that the log had yet to decide, and their units.
    proposed: Vec<(TxId, u64)>,
}

/// If any of this changes, new income cannot simply be added to what was spendable.
#[derive(PartialEq, Eq)]
struct Footing {
    addresses: usize,
    frozen: Amount,
    unsettled_units: u64,
    doubted_coins: u64,
}

impl Watching {
    pub fn see_log(&self, began: Time, length: u64) {
        let mut readings = self.moments.readings.borrow_mut();
        readings.truncate(REMEMBERED_READINGS - 1);
        readings.push_front((began, length));
        self.signal.notify_all();
    }

    pub fn progress(&self) -> Progress {
        let unordered = self.moments.unordered.get();
        Progress { time: self.now(), unordered, entries: self.entries_made() }
    }

    /// Counts an intent that has just been decided. Under ceaseless trade it begins a look for the sake of other copies. No answer rests on
    /// the count: it only decides whether they can have one.
    pub fn count_turn(&self) {
        let moments = &self.moments;
        let (mut turns, mut last) = moments.turns.get();
        if self.since(last) >= PAUSE {
            turns = 0;
        }
        if self.dispatcher.pool().last_payment_at > Some(last) {
            (turns, last) = (turns.saturating_add(1), self.now());
        }
        moments.turns.set((turns, last));
        if turns >= CEASELESS_FROM && self.is_online() && !moments.is_telling.replace(true) {
            self.spawn(async |this| {
                let (client, start) = (this.client(), this.now());
                let found = this.shared_moment(start + TELLING_PATIENCE);
                let found = client.timeout(TELLING_PATIENCE, found).await.flatten();
                this.dispatcher.tell_next(found.and_then(Moment::sum));
                client.sleep_until(start + TELLING_GAP).await;
                this.moments.is_telling.set(false);
                Ok(())
            });
        }
    }

    /// The keys and units of the payments that have come in since the entry `last`.
    fn income_since(&self, last: u64) -> Result<Vec<(OneTimeKey, u64)>> {
        let postings = self.read(|books| books.postings(last, usize::MAX))?.into_iter();
        let income = postings.filter(|(_, it)| matches!(it.cause, Cause::Received { .. }));
        Ok(income.map(|(_, it)| (it.output.key, it.output.amount.0)).collect())
    }

    pub(super) fn has_spent_since(&self, then: Progress) -> bool {
        self.moments.unordered.get() > then.unordered
    }

    /// Whether the inboxes must be listed again, having been at `listed`. If so, that is now.
    fn must_list_again(&self, listed: &mut Progress) -> bool {
        self.has_spent_since(std::mem::replace(listed, self.progress()))
    }

    /// Ends a sync that began at `listed`, and gives its balance.
    pub(super) async fn collect_up_to_spending(&self, mut listed: Progress) -> Result<Balance> {
        let (mut balance, asked_at) = (self.dispatcher.balance(), listed.time);
        if self.must_list_again(&mut listed) {
            match self.find_moment(asked_at).await? {
                Some(moment) => balance = moment.balance,
                None => self.doubt(),
            }
        }
        let complete = self.was_up_to_date();
        self.durable().await?;
        let LastBalance { has_stalled_records, .. } = self.dispatcher.balance();
        let complete = complete && self.was_up_to_date();
        Ok(Balance { complete, has_stalled_records, ..balance.into() })
    }

    /// The same for the `balance` that a look has given. It may never end.
    pub(super) async fn look_up_to_spending(
        &self,
        start: Progress,
        deadline: Time,
        mut balance: LastBalance,
    ) -> Option<LastBalance> {
        let (mut listed, mut counted) = (start, start);
        while self.must_list_again(&mut listed) {
            if self.is_online() {
                let heard = async {
                    self.until([&self.signal, &self.written], || {
                        Ok(self.heard_since(start.time)?.is_some())
                    })
                    .await
                    .ok()?;
                    self.heard_since(start.time).ok()?
                };
                let found = self.shared_moment(deadline);
                let moment = select(pin!(heard), pin!(found)).await.factor_first().0;
                return moment.map(|moment| moment.balance);
            } else if !self.has_all_receipts(deadline - self.now()).await {
                return None;
            } else if self.income_since(counted.entries).ok()?.is_empty() {
                break;
            }
            (counted, balance) = (self.progress(), self.dispatcher.balance());
        }
        Some(balance)
    }

    /// The balance with no income that is newer than its spending. Other copies may have paid before any
    /// credit, so it reads the log, and leaves out what only a note has brought meanwhile.
    pub(super) async fn balance_by_log(&self) -> Result<LastBalance> {
        let credited = self.entries_made();
        self.catch_up(Interest::Money).await?;
        self.until([&self.written], || self.read(|books| Ok(books.doubted_coins == 0))).await?;
        self.dispatcher.balance_without_news(credited)
    }

    /// A moment after this call, from a look that callers share.
    async fn shared_moment(&self, deadline: Time) -> Option<Moment> {
        self.look_by(&Scope::Moment, deadline).await.then(|| self.moments.found.get())?
    }

    /// The work of such a look.
    pub(super) async fn renew_moment(&self) -> Result<()> {
        let found = self.find_moment(self.now()).await;
        let is_whole = found.is_ok() && self.was_up_to_date();
        self.moments.found.set(found.clone().ok().flatten().filter(|_| is_whole));
        found.map(drop)
    }

    /// A moment after `time`. It is whole only if the copy is then up to date.
    async fn find_moment(&self, time: Time) -> Result<Option<Moment>> {
        let (search, news, mut before) = (Search::new(self), self.moments.listen(), None);
        let mut spoilt = Vec::new();
        for round in 1..=MAX_ROUNDS {
            let (instant, start, began) = (self.instant()?, news.borrow().len(), self.now());
            let attempts = if spoilt.len() >= MAX_SPOILT_ROUNDS
                || spoilt.iter().sum::<Duration>() >= MAX_SPOILT_TIME
            {
                spoilt.clear();
                self.dispatcher.pause_for(search.begin_new_notes()).await?
            } else {
                search.begin_new_notes().await?
            };
            let listed = news.borrow().len();
            // Another copy may have moved a note to the log, so an empty listing shows nothing by itself.
            self.catch_up(Interest::Money).await?;
            let logged = self.logged_income(&instant, &news.borrow()[start..])?;
            let cut = {
                let (news, has_logged_income) = (news.borrow(), !logged.is_empty());
                let before = before.replace(listed).map(|at| news[..start].split_at(at));
                let (listing, after) = (&news[start..listed], &news[listed..]);
                Round { before, listing, after, has_logged_income }.cut()
            };
            if cut.as_ref().is_some_and(|it| it.is_overtaken) {
                spoilt.push(self.since(began));
            }
            let heard = self.heard_since(time)?;
            let is_patient = heard.is_none() && round % PATIENT_EVERY == 0;
            if let Some(cut) = cut.filter(|it| it.doubtful.is_empty() || is_patient) {
                attempts.await?;
                if let Some(moment) = self.add_up(instant, cut, logged, &news).await? {
                    return Ok(Some(moment));
                }
            } else if heard.is_some() {
                return Ok(heard);
            }
        }
        Ok(None)
    }

    fn instant(&self) -> Result<Instant> {
        let log_length = self.read(|books| Ok(books.cursor().entries()))?;
        Ok(Instant {
            moment: Moment { log_length, balance: self.dispatcher.balance() },
            entries: self.entries_made(),
            footing: self.footing()?,
            claims: self.receiving.open_claims()?,
            proposed: self.dispatcher.proposed_units(),
        })
    }

    fn footing(&self) -> Result<Footing> {
        let (unsettled_units, doubted_coins) =
            self.read(|books| Ok((books.totals.unsettled_units, books.doubted_coins)))?;
        let (addresses, frozen) =
            (self.address_numbers()?.count(), self.dispatcher.balance().frozen);
        Ok(Footing { addresses, frozen, unsettled_units, doubted_coins })
    }

    /// The keys of the payments that no note has brought since the `instant`.
    fn logged_income(&self, instant: &Instant, news: &[News]) -> Result<BTreeSet<OneTimeKey>> {
        let mut keys =
            BTreeSet::from_iter(self.income_since(instant.entries)?.iter().map(|it| it.0));
        for news in news {
            if let News::Credited(key) = news {
                keys.remove(key);
            }
        }
        Ok(keys)
    }

    /// Gives the claims of the cut an attempt, and adds what they and the `keys` bring to the `instant`.
    async fn add_up(
        &self,
        instant: Instant,
        Cut { mut claims, doubtful, decided, .. }: Cut,
        mut keys: BTreeSet<OneTimeKey>,
        news: &RefCell<Vec<News>>,
    ) -> Result<Option<Moment>> {
        let Instant { mut moment, entries, footing, claims: open, proposed } = instant;
        let Amount(pending) = &mut moment.balance.pending;
        let made = proposed.iter().filter(|(transaction, _)| decided.contains(transaction));
        made.for_each(|(_, units)| *pending = pending.saturating_sub(*units));
        claims.extend(open);
        self.receiving.retry(claims.iter().copied().collect()).await?;
        for news in news.borrow().iter() {
            let News::Ended { claim, key } = news else { continue };
            if doubtful.contains(claim) && self.read(|books| books.is_credited(key))? {
                return Ok(None);
            } else if claims.contains(claim) {
                keys.insert(*key);
            }
        }
        let income = self.income_since(entries)?.into_iter().filter(|(key, _)| keys.contains(key));
        let Amount(spendable) = &mut moment.balance.spendable;
        income.for_each(|(_, units)| *spendable = spendable.saturating_add(units));
        Ok((self.footing()? == footing).then_some(moment))
    }

    fn heard_since(&self, time: Time) -> Result<Option<Moment>> {
        let heard = self.moments.heard_since(time);
        Ok(if heard.is_some() && self.has_logged_its_losses()? { heard } else { None })
    }

    /// Whether other copies know all that this one does of coins that other software has spent.
    fn has_logged_its_losses(&self) -> Result<bool> {
        if !self.is_watch_only() {
            return Ok(true);
        }
        let (searched, keys) = &mut *self.moments.losses.borrow_mut();
        self.read(|books| {
            while let postings @ [.., (last, _)] = &books.postings(*searched, 1024)?[..] {
                let lost = postings.iter().filter(|(_, it)| matches!(it.cause, Cause::Lost));
                keys.extend(lost.map(|(_, it)| it.output.key));
                *searched = *last;
            }
            keys.retain(|key| books.is_coin_used(key) != Ok(true));
            Ok(keys.is_empty())
        })
    }
}
