//! Receiving: from a note to a final payment.
//!
//! `inquiry` asks the network, and `attempt` keeps the books.
//! This module says when: each claim has one attempt at a time, and parked ones have a queue of their own.

mod attempt;
mod dates;
mod handover;
mod holdings;
mod inquiry;
mod memos;
mod overflow;
mod repost;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_books::{Books, Claim, Finding};
use thistle_client::NoteId;
use thistle_client::sync::{Notify, Permit, Semaphore};
use thistle_crypto::Hash;
use thistle_money::{NoteError, Received, Receiver};
use thistle_protocol::{Recent, Time};

pub use handover::treasury_delivery;

use crate::freshness::Outlook;
use crate::moments::News;
use crate::{Wallet, WalletError};
use dates::Line;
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

/// What this run is doing about its claims.
pub(crate) struct Claims {
    attempts: Semaphore,
    retries: Semaphore,
    /// The same for a sync or a look, which should not stand behind an online wallet's own rounds.
    asked_retries: Semaphore,
    /// Junk has come, and more is expected until then.
    wary_until: Cell<Time>,
    /// Claims that some task is working on, and who waits for each.
    active: RefCell<BTreeMap<Hash, Notify>>,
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
    /// The latest notes that have had an attempt.
    recent: RefCell<Recent<(u32, NoteId), ()>>,
    /// Searches that are reading the log beside their listed notes' attempts.
    pub log_readings: Cell<usize>,
    filter: RefCell<Option<Filter>>,
    held: RefCell<Vec<Claim>>,
}

impl Claims {
    pub fn new() -> Self {
        Self {
            attempts: Semaphore::new(MAX_ATTEMPTS),
            retries: Semaphore::new(MAX_RETRIES),
            asked_retries: Semaphore::new(MAX_RETRIES),
            wary_until: Cell::default(),
            active: RefCell::default(),
            unanswered: RefCell::default(),
            answered: RefCell::default(),
            memos: RefCell::default(),
            overflow: RefCell::default(),
            opened: Notify::new(),
            line: Line::default(),
            checks: Checks::default(),
            alarms: RefCell::default(),
            recent: Recent::new(RECENT_NOTES).into(),
            log_readings: Cell::new(0),
            filter: RefCell::default(),
            held: RefCell::default(),
        }
    }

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

    /// Whether the note's claim is sure to be active, parked or over.
    pub fn has_met(&self, address_number: u32, note: NoteId) -> bool {
        self.recent.borrow().get(&(address_number, note)).is_some()
    }

    fn meet(&self, claim: &Claim) {
        self.recent.borrow_mut().insert((claim.address_number, NoteId::of(&claim.note)), ());
    }

    /// Whether every claim with this memo, or with any, has had an answer. One that is paid and waits for the
    /// seed leaves its own memo open, and no other: anyone can make such a payment.
    pub fn are_all_answered(&self, memo: Option<&str>) -> bool {
        let may_bear = |id: &Hash| self.memos.borrow().may_bear(id, memo);
        let awaits_seed = |(id, it): (&Hash, &Finding)| *it == Finding::Paid && may_bear(id);
        let is_open = memo.is_some() && self.answered.borrow().iter().any(awaits_seed);
        !is_open && !self.unanswered.borrow().keys().any(may_bear)
    }
}

/// Works on a wallet's claims.
#[derive(Clone, Copy)]
pub(crate) struct Collector<'a>(pub &'a Wallet);

impl Collector<'_> {
    fn claims(&self) -> &Claims {
        &self.0.0.claims
    }

    /// Waits for room to take one more note.
    pub async fn permit(self) -> Permit {
        self.claims().attempts.acquire().await
    }

    /// Gives a note from an inbox one attempt. The caller holds a permit.
    pub async fn take(
        self,
        receiver: &Arc<Receiver>,
        claim: Claim,
        cue: Cue,
    ) -> Result<(), WalletError> {
        self.claims().meet(&claim);
        let id = claim.id();
        self.0.0.moments.hear(News::Note { claim: id, is_pushed: cue == Cue::Push });
        self.step(id, Some((receiver, claim)), cue).await
    }

    /// Gives each of these parked claims one attempt.
    pub async fn retry(self, ids: Vec<Hash>) -> Result<(), WalletError> {
        try_join_all(ids.into_iter().map(|id| self.retry_one(id, false))).await.map(drop)
    }

    /// Gives each open claim that may have this memo one attempt, ahead of the junk. Returns their number.
    pub async fn retry_with(self, memo: &str) -> Result<usize, WalletError> {
        let mut ids = self.open_claims()?;
        ids.retain(|id| self.claims().memos.borrow().may_bear(id, Some(memo)));
        try_join_all(ids.into_iter().map(|id| self.retry_one(id, true))).await.map(|it| it.len())
    }

    async fn retry_one(self, id: Hash, is_urgent: bool) -> Result<(), WalletError> {
        let retry = self.0.run(async move |wallet| {
            let collector = Collector(&wallet);
            // No place is held while another attempt is under way.
            collector.until_idle(&id).await;
            let Claims { attempts, asked_retries, .. } = &wallet.0.claims;
            let queue = if is_urgent { attempts } else { collector.queue_of(&id, asked_retries) };
            let _permit = queue.acquire().await;
            collector.step(id, None, Cue::Turn).await
        });
        retry.await.inspect(|()| self.0.0.freshness.count_answer())
    }

    /// The claims that are parked, in the books or for this run alone.
    pub fn waiting_claims(self) -> Result<Vec<Hash>, WalletError> {
        let mut ids = BTreeSet::from_iter(self.0.read(|books| books.parked_ids())?);
        ids.extend(self.claims().overflow.borrow().ids());
        Ok(ids.into_iter().collect())
    }

    /// Those, and the ones that have an attempt under way.
    pub fn open_claims(self) -> Result<Vec<Hash>, WalletError> {
        let mut ids = BTreeSet::from_iter(self.waiting_claims()?);
        ids.extend(self.claims().active.borrow().keys());
        Ok(ids.into_iter().collect())
    }

    /// The memos of the claims that were open at this call and still are, or `None` if some may have any.
    pub async fn open_memos(self) -> Result<Option<BTreeSet<String>>, WalletError> {
        let (claims, mut ids) = (self.claims(), self.open_claims()?);
        for id in &ids {
            let is_opened =
                || Ok(claims.memos.borrow().knows(id) || !claims.active.borrow().contains_key(id));
            self.0.until_told(&claims.opened, is_opened).await?;
        }
        let open = self.open_claims()?;
        ids.retain(|id| open.binary_search(id).is_ok());
        Ok(claims.memos.borrow().of_all(&ids))
    }

    /// What a sync would make of the `listed` notes and the parked ones.
    pub async fn glance(self, listed: Vec<Claim>) -> Result<Outlook, WalletError> {
        let parked = self.0.read(Books::parked_claims)?;
        let claims = listed.into_iter().chain(parked);
        let claims = BTreeMap::from_iter(claims.map(|claim| (claim.id(), claim)));
        let glance = async |claim: Claim| {
            attempt::glance(self.0, &claim, self.opening(&claim, None)()).await
        };
        let mut outlooks =
            stream::iter(claims.into_values()).map(glance).buffer_unordered(MAX_GLANCES);
        while let Some(outlook) = outlooks.try_next().await? {
            self.0.0.freshness.count_answer();
            if outlook != Outlook::Complete {
                return Ok(outlook);
            }
        }
        Ok(Outlook::Complete)
    }

    /// Takes in a note that the log has.
    pub fn adopt(self, id: Hash) {
        self.0.0.moments.hear(News::Parked(id));
        self.claims().unanswered.borrow_mut().insert(id, self.0.now());
        self.set_alarm(id, Duration::ZERO);
    }

    /// Forgets a claim that some copy has seen end.
    pub fn abandon(self, id: &Hash, parked: Option<Claim>) -> Result<(), WalletError> {
        let claims = self.claims();
        if let Some(claim) = parked
            && let Ok(received) = self.opening(&claim, None)()
        {
            self.0.0.moments.hear(News::Ended { claim: *id, key: received.coin.input.key });
            claims.overflow.borrow_mut().follow(*id, &received, Finding::Dead, false);
            let (output, payer) = (received.coin.input.output(), received.parents.map(|it| it.0));
            self.0.write(|books| books.set_unsettled(&output, payer, false))?;
        }
        claims.overflow.borrow_mut().release(id);
        claims.unanswered.borrow_mut().remove(id);
        claims.answered.borrow_mut().remove(id);
        claims.memos.borrow_mut().forget(id);
        claims.alarms.borrow_mut().remove(id).into_iter().for_each(|it| self.0.abort(it));
        Ok(())
    }

    /// Sees that every parked claim will have a turn, in a wallet that has just gone online.
    pub fn resume(self) -> Result<(), WalletError> {
        for id in self.waiting_claims()? {
            if !self.claims().alarms.borrow().contains_key(&id) {
                self.set_alarm(id, Duration::ZERO);
            }
        }
        Ok(())
    }

    fn queue_of<'q>(&'q self, id: &Hash, retries: &'q Semaphore) -> &'q Semaphore {
        let claims = self.claims();
        if claims.unanswered.borrow().contains_key(id) { &claims.attempts } else { retries }
    }

    fn opening(
        self,
        claim: &Claim,
        receiver: Option<&Arc<Receiver>>,
    ) -> impl FnOnce() -> Result<Received, NoteError> + use<> {
        let (genesis, note) = (*self.0.client().network().genesis(), claim.note.clone());
        let derive = || Arc::new(self.0.0.keys.view.receiver(claim.address_number));
        let receiver = receiver.map_or_else(derive, Arc::clone);
        move || receiver.open(&note, &genesis)
    }

    async fn until_idle(self, id: &Hash) {
        while let Some(ended) = { self.claims().active.borrow().get(id).map(Notify::notified) } {
            ended.await;
        }
    }

    /// The only way in which a claim moves. `listed` is its note, if an inbox has just shown it.
    async fn step(
        self,
        id: Hash,
        listed: Option<(&Arc<Receiver>, Claim)>,
        cue: Cue,
    ) -> Result<(), WalletError> {
        let active = &self.claims().active;
        // An attempt that began before the caller did may be out of date, so it is no substitute.
        self.until_idle(&id).await;
        active.borrow_mut().insert(id, Notify::new());
        let result = self.step_alone(id, listed, cue).await;
        active.borrow_mut().remove(&id).inspect(Notify::notify_all);
        self.claims().opened.notify_all();
        self.0.0.progress.notify_all();
        result
    }

    async fn step_alone(
        self,
        id: Hash,
        listed: Option<(&Arc<Receiver>, Claim)>,
        cue: Cue,
    ) -> Result<(), WalletError> {
        let (wallet, claims) = (self.0, self.claims());
        let (receiver, listed) = listed.unzip();
        let parked = wallet.read(|books| books.parked(&id))?;
        let parked = parked.or_else(|| claims.overflow.borrow().get(&id));
        let Some(claim) = parked.or(listed) else { return Ok(()) };
        let place = matches!(cue, Cue::Watch | Cue::Listing).then(|| claims.line.join(id));
        let opened = wallet.client().compute(self.opening(&claim, receiver)).await;
        let received = opened.as_ref().ok();
        let place = place.zip(received).map(|(place, it)| place.by_date(it));
        if let (Some(holds), Ok(received)) = (&*claims.filter.borrow(), &opened)
            && holds(&received.memo)
        {
            claims.held.borrow_mut().push(claim);
            return Ok(());
        }
        claims.memos.borrow_mut().learn(id, &opened);
        claims.opened.notify_all();
        let mut finding = Box::pin(attempt::attempt(wallet, &claim, &opened, cue, place)).await?;
        if received.is_some_and(|it| claims.overflow.borrow().is_twin(&claim, it, finding)) {
            finding = Finding::Dead;
        }
        if let (Finding::Credited, Some(received)) = (finding, received) {
            wallet.0.moments.hear(News::Ended { claim: id, key: received.coin.input.key });
        }
        let age = self.advance(claim, received, finding, cue)?;
        let silent_since = claims.unanswered.borrow_mut().remove(&id).unwrap_or(wallet.now());
        claims.answered.borrow_mut().remove(&id);
        if age.is_some() && finding != Finding::Unknown {
            claims.answered.borrow_mut().insert(id, finding);
        }
        match (finding, age) {
            (_, None) => {
                claims.memos.borrow_mut().forget(&id);
                claims.alarms.borrow_mut().remove(&id).into_iter().for_each(|it| wallet.abort(it))
            }
            (Finding::Unknown, _) => {
                claims.unanswered.borrow_mut().insert(id, silent_since);
                self.set_alarm(id, (wallet.since(silent_since) / 16).min(MAX_UNANSWERED_GAP));
            }
            (_, Some(age)) => self.set_alarm(id, age / 16),
        }
        if wallet.is_online() {
            wallet.archive_soon();
        }
        Ok(())
    }

    /// Moves the claim on. Returns its age, if it is to be tried again.
    fn advance(
        self,
        claim: Claim,
        received: Option<&Received>,
        finding: Finding,
        cue: Cue,
    ) -> Result<Option<Duration>, WalletError> {
        let (wallet, id) = (self.0, claim.id());
        let mut overflow = self.claims().overflow.borrow_mut();
        let has_place = match (finding, received) {
            (Finding::Credited | Finding::Dead, _) | (_, None) => true,
            // These are no stranger's to multiply: one has brought money, and the other came before an upgrade.
            _ if finding.is_pending() => true,
            (_, Some(it)) if finding != Finding::Unknown && wallet.is_inherited(&claim, it)? => {
                true
            }
            _ if wallet.read(|books| books.parked(&id))?.is_some() => true,
            // The log may be about to fill the books.
            _ => self.claims().log_readings.get() == 0 && !wallet.read(Books::are_full)?,
        };
        received.inspect(|it| overflow.follow(id, it, finding, has_place));
        if !has_place {
            if finding.may_be_final() {
                wallet.change(Books::hide_unparked_claims)?;
            }
            return Ok(Some(overflow.hold(claim, wallet.now())));
        }
        overflow.release(&id);
        let now_unix_ms = wallet.unix_ms();
        wallet.write(|books| books.advance(claim, finding, cue != Cue::Turn, now_unix_ms))
    }

    /// Gives a parked claim its next turn after `gap`, if the wallet is online.
    fn set_alarm(self, id: Hash, gap: Duration) {
        if !self.0.is_online() {
            return;
        }
        let least = if self.0.client().is_network_busy() { BUSY_RETRY_GAP } else { MIN_RETRY_GAP };
        let alarm = self.0.spawn(async move |wallet| {
            let (collector, client) = (Collector(&wallet), wallet.client());
            client.sleep(gap.clamp(least, MAX_RETRY_GAP)).await;
            let _permit = collector.queue_of(&id, &wallet.0.claims.retries).acquire().await;
            collector.claims().alarms.borrow_mut().remove(&id);
            if !wallet.is_online() {
                return Ok(());
            }
            join(collector.step(id, None, Cue::Turn), client.sleep(RETRY_PLACE_TIME)).await.0
        });
        let earlier = self.claims().alarms.borrow_mut().insert(id, alarm);
        earlier.into_iter().for_each(|task| self.0.abort(task));
    }
}
