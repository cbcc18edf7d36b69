//! Receiving: from a note to a final payment.
//!
//! `inquiry` asks the network, and `attempt` keeps the books.
//! This module says when: each claim has one attempt at a time, and parked ones have a queue of their own.

mod addresses;
mod attempt;
mod backlog;
mod collections;
mod dates;
mod handover;
mod holdings;
mod inquiry;
mod intake;
mod memos;
mod overflow;
mod repost;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_books::{Books, Claim, Finding};
use thistle_client::NoteId;
use thistle_client::sync::{Notify, Semaphore};
use thistle_crypto::{Hash, Signature};
use thistle_money::{NoteError, OneTimeKey, Received, Receiver};
use thistle_protocol::{Recent, Time};

pub(crate) use attempt::Outlook;
pub use handover::treasury_delivery;
pub use intake::InvoicePlace;

use crate::context::{News, Notice, Result, part};
use crate::old::Old;
use backlog::Backlog;
use dates::Line;
use intake::Intake;
use memos::Memos;
use overflow::Overflow;
use repost::Checks;

/// Attempts at once on notes that may well be paid: several seconds of the busiest shop's payments.
const MAX_ATTEMPTS: usize = 4096;
/// And on notes that were not payable when last tried, which may be junk.
const MAX_RETRIES: usize = 256;
/// And notes that a look reads at once.
const MAX_GLANCES: usize = 1024;
/// Each retry keeps its place this long, which bounds an online wallet's retries at 640 a second.
const RETRY_PLACE_TIME: Duration = Duration::from_millis(400);
/// An online wallet tries a claim again after a sixteenth of its age, within these bounds.
const MIN_RETRY_GAP: Duration = Duration::from_millis(100);
const MAX_RETRY_GAP: Duration = Duration::from_secs(600);
/// The least pause while nodes say that they are busy.
const BUSY_RETRY_GAP: Duration = Duration::from_secs(2);
/// The longest pause for a claim that got no answer, so that the end of an outage is soon noticed.
const MAX_UNANSWERED_GAP: Duration = Duration::from_secs(5);
/// Notes stay in their inboxes until they are logged. Between this many and twice as many are remembered.
const RECENT_NOTES: usize = 32_768;

type Filter = Box<dyn Fn(&str) -> bool>;

/// Why a claim is tried now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cue {
    /// A member has just taken its note, and pushed it.
    Push,
    /// A watch found its note in an inbox.
    Watch,
    /// A sync found its note in an inbox.
    Listing,
    /// It is parked.
    Turn,
}

/// A note that an inbox has just shown.
struct Listed<'a> {
    receiver: &'a Arc<Receiver>,
    claim: Claim,
    /// Unless that is still to be done.
    opened: Option<Box<Result<Received, NoteError>>>,
}

part! {
    /// What this run is doing about its claims.
    pub(crate) struct Receiving(context, old: Old) {
        attempts: Semaphore = Semaphore::new(MAX_ATTEMPTS),
        retries: Semaphore = Semaphore::new(MAX_RETRIES),
        /// The same for a sync or a look, which should not stand behind an online wallet's own rounds.
        asked_retries: Semaphore = Semaphore::new(MAX_RETRIES),
        /// Junk has come, and more is expected until then.
        wary_until: Cell<Time>,
        /// Claims that some task is working on, and who waits for each.
        active: RefCell<HashMap<Hash, Notify>>,
        backlog: Backlog,
        intake: Intake,
        /// Parked claims that may be final for all we know, and since when.
        unanswered: RefCell<BTreeMap<Hash, Time>>,
        /// The last finding of each other parked claim that this run has tried.
        answered: RefCell<BTreeMap<Hash, Finding>>,
        /// Of the open claims whose notes this run has opened.
        memos: RefCell<Memos>,
        overflow: RefCell<Overflow>,
        opened: Notify,
        line: Line,
        checks: Checks,
        /// The task that will give a parked claim its next turn.
        alarms: RefCell<BTreeMap<Hash, u64>>,
        /// The latest notes that have had an attempt, and whether a look has given it ahead of the watch.
        recent: RefCell<Recent<(u32, NoteId), Cell<bool>>> = Recent::new(RECENT_NOTES).into(),
        /// Searches that are reading the log beside their listed notes' attempts.
        log_readings: Cell<usize>,
        filter: RefCell<Option<Filter>>,
        held: RefCell<Vec<Claim>>,
        /// What the signer has given a desk, by the paid key.
        collections: RefCell<BTreeMap<OneTimeKey, Signature>>,
    /// Callers that asked for the same number would all but one have to ask again.
        address_turn: Semaphore = Semaphore::new(1),
    }
}

impl Receiving {
    pub fn unanswered(&self) -> Vec<Hash> {
        self.unanswered.borrow().keys().copied().collect()
    }

    fn count(&self, is_counted: fn(&Finding) -> bool) -> u64 {
        self.answered.borrow().values().filter(|it| is_counted(it)).count() as u64
    }

    /// How many may be final, although no stalled cell hides them.
    pub fn count_unknown(&self) -> u64 {
        self.unanswered.borrow().len() as u64 + self.count(|it| *it == Finding::Undecided)
    }

    pub fn count_stalled(&self) -> u64 {
        self.count(|it| matches!(it, Finding::Stalled { .. }))
    }

    /// How many parked notes are not paid, and may yet be.
    pub fn count_waiting(&self) -> u64 {
        self.count(|it| matches!(it, Finding::Contested { .. } | Finding::Marked))
    }

    /// Whether a stalled cell hides how a claim has ended: any claim, or one with this memo.
    pub fn may_be_final(&self, memo: Option<&str>) -> bool {
        self.has_found(Finding::may_be_final, memo)
    }

    /// Whether some claim, or one with this memo, is [undecided](Finding::Undecided).
    pub fn has_undecided(&self, memo: Option<&str>) -> bool {
        self.has_found(|it| it == Finding::Undecided, memo)
    }

    fn has_found(&self, is_meant: fn(Finding) -> bool, memo: Option<&str>) -> bool {
        let (answered, memos) = (self.answered.borrow(), self.memos.borrow());
        answered.iter().any(|(id, finding)| is_meant(*finding) && memos.may_bear(id, memo))
    }

    /// Whether the note's claim is sure to be [open](Self::open_claims) or over.
    pub fn has_met(&self, address_number: u32, note: NoteId) -> bool {
        self.recent.borrow().get(&(address_number, note)).is_some()
    }

    /// Returns the claim's id.
    fn meet(&self, claim: &Claim, is_by_look: bool) -> Hash {
        let (id, note) = (claim.id(), (claim.address_number, NoteId::of(&claim.note)));
        self.recent.borrow_mut().insert(note, is_by_look.into());
        self.notice(Notice::Heard(News::Note(id)));
        id
    }

    /// Whether a look has taken the note that the watch now shows. That is told once. A wallet that is behind would
    /// otherwise try, log and clear each note twice.
    pub fn has_overtaken_watch(&self, address_number: u32, note: NoteId) -> bool {
        self.recent.borrow().get(&(address_number, note)).is_some_and(Cell::take)
    }

    /// Whether every claim with this memo, or with any, has had an answer. One that is paid and waits for the
    /// seed leaves its own memo open, and no other: anyone can make such a payment.
    pub fn are_all_answered(&self, memo: Option<&str>) -> bool {
        let may_bear = |id: &Hash| self.memos.borrow().may_bear(id, memo);
        let awaits_seed = |(id, it): (&Hash, &Finding)| *it == Finding::Paid && may_bear(id);
        let is_open = memo.is_some() && self.answered.borrow().iter().any(awaits_seed);
        !is_open && !self.unanswered.borrow().keys().any(may_bear)
    }

    /// Gives a note from an inbox one attempt. The caller holds a permit.
    pub async fn take(&self, receiver: &Arc<Receiver>, claim: Claim, cue: Cue) -> Result<()> {
        let id = self.meet(&claim, false);
        self.step(id, Some(Listed { receiver, claim, opened: None }), cue).await
    }

    /// Gives each of these parked claims one attempt.
    pub async fn retry(&self, ids: Vec<Hash>) -> Result<()> {
        try_join_all(ids.into_iter().map(|id| self.retry_one(id, false))).await.map(drop)
    }

    /// Gives each open claim that may have this memo one attempt, ahead of the junk. Returns their number.
    pub async fn retry_with(&self, memo: &str) -> Result<usize> {
        let mut ids = self.open_claims()?;
        ids.retain(|id| self.memos.borrow().may_bear(id, Some(memo)));
        try_join_all(ids.into_iter().map(|id| self.retry_one(id, true))).await.map(|it| it.len())
    }

    async fn retry_one(&self, id: Hash, is_urgent: bool) -> Result<()> {
        let retry = self.run(async move |this| {
            // No place is held while another attempt is under way.
            this.until_unqueued(&id).await;
            this.until_idle(&id).await;
            let Receiving { attempts, asked_retries, .. } = &*this;
            let queue = if is_urgent { attempts } else { this.queue_of(&id, asked_retries) };
            let _permit = queue.acquire().await;
            this.step(id, None, Cue::Turn).await
        });
        retry.await.inspect(|()| self.notice(Notice::Answered))
    }

    /// The claims that are parked, in the books or for this run alone.
    pub fn waiting_claims(&self) -> Result<Vec<Hash>> {
        let mut ids = BTreeSet::from_iter(self.read(|books| books.parked_ids())?);
        ids.extend(self.overflow.borrow().ids());
        Ok(ids.into_iter().collect())
    }

    /// Those, and the ones whose attempt is under way or to come, in order.
    pub fn open_claims(&self) -> Result<Vec<Hash>> {
        let mut ids = self.waiting_claims()?;
        ids.extend(self.active.borrow().keys().chain(self.backlog.claims.borrow().keys()));
        ids.sort();
        ids.dedup();
        Ok(ids)
    }

    /// The memos of the claims that were open at this call and still are, or `None` if some may have any.
    pub async fn open_memos(&self) -> Result<Option<BTreeSet<String>>> {
        let mut ids = self.open_claims()?;
        for id in &ids {
            let is_taken = || self.active.borrow().contains_key(id) || self.backlog.has(id);
            let is_opened = || Ok(self.memos.borrow().knows(id) || !is_taken());
            self.until([&self.opened], is_opened).await?;
        }
        let open = self.open_claims()?;
        ids.retain(|id| open.binary_search(id).is_ok());
        Ok(self.memos.borrow().of_all(&ids))
    }

    /// What a sync would make of the `listed` notes and the parked ones.
    pub async fn glance(&self, listed: Vec<Claim>) -> Result<Outlook> {
        let parked = self.read(Books::parked_claims)?;
        let claims = listed.into_iter().chain(parked);
        let claims = BTreeMap::from_iter(claims.map(|claim| (claim.id(), claim)));
        let glance =
            async |claim: Claim| attempt::glance(self, &claim, self.opening(&claim, None)()).await;
        let mut outlooks =
            stream::iter(claims.into_values()).map(glance).buffer_unordered(MAX_GLANCES);
        while let Some(outlook) = outlooks.try_next().await? {
            self.notice(Notice::Answered);
            if outlook != Outlook::Complete {
                return Ok(outlook);
            }
        }
        Ok(Outlook::Complete)
    }

    /// Takes in a note that the log has.
    pub fn adopt(&self, id: Hash) {
        self.notice(Notice::Heard(News::Parked(id)));
        self.unanswered.borrow_mut().insert(id, self.now());
        self.set_alarm(id, Duration::ZERO);
    }

    /// Forgets a claim that some copy has seen end.
    pub fn abandon(&self, id: &Hash, parked: Option<Claim>) -> Result<()> {
        if let Some(claim) = parked
            && let Ok(received) = self.opening(&claim, None)()
        {
            self.notice(Notice::Heard(News::Ended { claim: *id, key: received.coin.input.key }));
            self.overflow.borrow_mut().follow(*id, &received, Finding::Dead, false);
            let (output, payer) = (received.coin.input.output(), received.parents.map(|it| it.0));
            self.write(|books| books.set_unsettled(&output, payer, false))?;
        }
        self.overflow.borrow_mut().release(id);
        self.unanswered.borrow_mut().remove(id);
        self.answered.borrow_mut().remove(id);
        self.forget(id);
        Ok(())
    }

    fn forget(&self, id: &Hash) {
        if !self.backlog.has(id) {
            self.memos.borrow_mut().forget(id);
        }
        self.alarms.borrow_mut().remove(id).into_iter().for_each(|it| self.abort(it));
    }

    /// Sees that every parked claim will have a turn, in a wallet that has just gone online.
    pub fn resume(&self) -> Result<()> {
        for id in self.waiting_claims()? {
            if !self.alarms.borrow().contains_key(&id) {
                self.set_alarm(id, Duration::ZERO);
            }
        }
        Ok(())
    }

    fn queue_of<'q>(&'q self, id: &Hash, retries: &'q Semaphore) -> &'q Semaphore {
        if self.unanswered.borrow().contains_key(id) { &self.attempts } else { retries }
    }

    fn opening(
        &self,
        claim: &Claim,
        receiver: Option<&Arc<Receiver>>,
    ) -> impl FnOnce() -> Result<Received, NoteError> + use<> {
        let (genesis, note) = (*self.client().network().genesis(), claim.note.clone());
        let derive = || Arc::new(self.keys.view.receiver(claim.address_number));
        let receiver = receiver.map_or_else(derive, Arc::clone);
        move || receiver.open(&note, &genesis)
    }

    async fn until_idle(&self, id: &Hash) {
        while let Some(ended) = { self.active.borrow().get(id).map(Notify::notified) } {
            ended.await;
        }
    }

    /// The only way in which a claim moves.
    async fn step(&self, id: Hash, listed: Option<Listed<'_>>, cue: Cue) -> Result<()> {
        let active = &self.active;
        // An attempt that began before the caller did may be out of date, so it is no substitute.
        self.until_idle(&id).await;
        active.borrow_mut().insert(id, Notify::new());
        let result = self.step_alone(id, listed, cue).await;
        active.borrow_mut().remove(&id).inspect(Notify::notify_all);
        self.opened.notify_all();
        self.signal.notify_all();
        result
    }

    async fn step_alone(&self, id: Hash, listed: Option<Listed<'_>>, cue: Cue) -> Result<()> {
        let (receiver, listed, opened) = match listed {
            Some(Listed { receiver, claim, opened }) => (Some(receiver), Some(claim), opened),
            None => (None, None, None),
        };
        let parked = self.read(|books| books.parked(&id))?;
        let parked = parked.or_else(|| self.overflow.borrow().get(&id));
        let Some(claim) = parked.or(listed) else { return Ok(()) };
        let place = matches!(cue, Cue::Watch | Cue::Listing).then(|| self.line.join(id));
        let opened = match opened {
            Some(opened) => *opened,
            None => self.client().compute(self.opening(&claim, receiver)).await,
        };
        if opened.is_err() && self.keeps_marker(claim.address_number, &claim.note) {
            self.memos.borrow_mut().forget(&id);
            return Ok(());
        }
        let received = opened.as_ref().ok();
        let place = place.zip(received).map(|(place, it)| place.by_date(it));
        if let (Some(holds), Ok(received)) = (&*self.filter.borrow(), &opened)
            && holds(&received.memo)
        {
            self.memos.borrow_mut().forget(&id);
            self.held.borrow_mut().push(claim);
            return Ok(());
        }
        self.memos.borrow_mut().learn(id, &opened);
        self.opened.notify_all();
        let mut finding = Box::pin(attempt::attempt(self, &claim, &opened, cue, place)).await?;
        if received.is_some_and(|it| self.overflow.borrow().is_twin(&claim, it, finding)) {
            finding = Finding::Dead;
        }
        if let (Finding::Credited, Some(received)) = (finding, received) {
            self.notice(Notice::Heard(News::Ended { claim: id, key: received.coin.input.key }));
        }
        let age = self.advance(id, claim, received, finding, cue)?;
        let silent_since = self.unanswered.borrow_mut().remove(&id).unwrap_or(self.now());
        self.answered.borrow_mut().remove(&id);
        if age.is_some() && finding != Finding::Unknown {
            self.answered.borrow_mut().insert(id, finding);
        }
        match (finding, age) {
            (_, None) => self.forget(&id),
            (Finding::Unknown, _) => {
                self.unanswered.borrow_mut().insert(id, silent_since);
                self.set_alarm(id, (self.since(silent_since) / 16).min(MAX_UNANSWERED_GAP));
            }
            (_, Some(age)) => self.set_alarm(id, age / 16),
        }
        if self.is_online() {
            self.archive_soon();
        }
        Ok(())
    }

    /// Moves the claim on. Returns its age, if it is to be tried again.
    fn advance(
        &self,
        id: Hash,
        claim: Claim,
        received: Option<&Received>,
        finding: Finding,
        cue: Cue,
    ) -> Result<Option<Duration>> {
        let mut overflow = self.overflow.borrow_mut();
        let has_place = match (finding, received) {
            (Finding::Credited | Finding::Dead, _) | (_, None) => true,
            // These are no stranger's to multiply: one has brought money, and the other came before an upgrade.
            _ if finding.is_pending() => true,
            (_, Some(it)) if finding != Finding::Unknown && self.is_inherited(&claim, it)? => true,
            _ if self.read(|books| books.parked(&id))?.is_some() => true,
            // The log may be about to fill the books.
            _ => self.log_readings.get() == 0 && !self.read(Books::are_full)?,
        };
        received.inspect(|it| overflow.follow(id, it, finding, has_place));
        if !has_place {
            if finding.may_be_final() {
                self.change(Books::hide_unparked_claims)?;
            }
            return Ok(Some(overflow.hold(claim, self.now())));
        }
        overflow.release(&id);
        let now_unix_ms = self.unix_ms();
        self.write(|books| books.advance(id, claim, finding, cue != Cue::Turn, now_unix_ms))
    }

    /// Gives a parked claim its next turn after `gap`, if the wallet is online.
    fn set_alarm(&self, id: Hash, gap: Duration) {
        if !self.is_online() {
            return;
        }
        let least = if self.client().is_network_busy() { BUSY_RETRY_GAP } else { MIN_RETRY_GAP };
        let alarm = self.spawn(async move |this| {
            let client = this.client();
            client.sleep(gap.clamp(least, MAX_RETRY_GAP)).await;
            let _permit = this.queue_of(&id, &this.retries).acquire().await;
            this.alarms.borrow_mut().remove(&id);
            if !this.is_online() {
                return Ok(());
            }
            join(this.step(id, None, Cue::Turn), client.sleep(RETRY_PLACE_TIME)).await.0
        });
        let earlier = self.alarms.borrow_mut().insert(id, alarm);
        earlier.into_iter().for_each(|task| self.abort(task));
    }

    /// Credits no listed note while the log is being read.
    pub async fn credit_after<T>(&self, reading: impl Future<Output = T>) -> T {
        self.log_readings.update(|count| count + 1);
        let read = reading.await;
        self.log_readings.update(|count| count - 1);
        self.signal.notify_all();
        read
    }
}
