//! Receiving: from a note to a committed settle.
//!
//! Anyone can post a note for a payment that will never be saved, and it looks just like one from a
//! payer who has crashed. So a note gets one quick attempt, and is then parked with the others, which
//! take turns at a bounded rate.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use thistle_client::NoteId;
use thistle_client::sync::{Permit, Semaphore};
use thistle_crypto::Hash;
use thistle_money::{Coin, Note, NoteError, NoteVersion, Received, Receiver};
use thistle_protocol::Time;
use thistle_store::{StoreError, StoreExt};

use crate::archive::{Arrival, Chore, Record};
use crate::books::{Books, PARKED};
use crate::settling::Outcome;
use crate::{Wallet, WalletError};

/// First attempts at once: several seconds of the busiest shop's payments.
const MAX_CLAIMS_IN_FLIGHT: usize = 4096;
pub(crate) const PARKED_PER_PASS: usize = 256;
/// The pause between passes is a sixteenth of the time since a note was parked, within these bounds.
const MIN_RETRY_GAP: Duration = Duration::from_millis(100);
const MAX_RETRY_GAP: Duration = Duration::from_secs(600);
/// The least pause while nodes say that they are busy.
const BUSY_RETRY_GAP: Duration = Duration::from_secs(2);
/// A note that has failed this often moves to the archive, so that it stops raising the inbox's toll.
const ATTEMPTS_IN_INBOX: u32 = 32;

type Filter = Box<dyn Fn(&str) -> bool>;

pub(crate) struct Claims {
    permits: Semaphore,
    /// Notes that some task is working on.
    active: RefCell<BTreeSet<Hash>>,
    retrying: Cell<Option<u64>>,
    parked_at: Cell<Time>,
    /// Attempts that ended without an answer.
    unanswered: Cell<u64>,
    filter: RefCell<Option<Filter>>,
    held: RefCell<Vec<Claim>>,
}

impl Claims {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_CLAIMS_IN_FLIGHT),
            active: RefCell::default(),
            retrying: Cell::new(None),
            parked_at: Cell::new(Time(0)),
            unanswered: Cell::new(0),
            filter: RefCell::default(),
            held: RefCell::default(),
        }
    }
}

/// A note, and our efforts on it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    address_number: u32,
    note: Box<Note>,
    attempts: u32,
    /// The archive has the note or soon will, and no inbox needs clearing.
    archived: bool,
    /// The last attempt found that the payment can never be settled.
    doomed: bool,
}

impl Claim {
    pub fn in_inbox(address_number: u32, note: Note) -> Self {
        Self { address_number, note: Box::new(note), attempts: 0, archived: false, doomed: false }
    }

    pub fn in_archive(address_number: u32, note: Note) -> Self {
        Self { archived: true, attempts: 1, ..Self::in_inbox(address_number, note) }
    }

    fn record(&self) -> Chore {
        Chore::Archive(Record::Unsettled {
            address_number: self.address_number,
            note: self.note.clone(),
        })
    }
}

impl Books {
    pub fn park(&mut self, claim: &Claim) {
        self.store.save(PARKED, &claim.note.id().0, claim);
    }

    /// Chores are done in order, so whatever this note brought is archived before it is cleared.
    fn clear_note(&mut self, claim: &Claim) {
        if !claim.archived {
            self.add_chore(&Chore::Clear {
                address_number: claim.address_number,
                note: NoteId::of(&claim.note),
            });
        }
    }

    fn drop_claim(&mut self, claim: &Claim) {
        self.store.delete(PARKED, &claim.note.id().0);
        self.clear_note(claim);
    }

    fn retry_later(&mut self, mut claim: Claim, may_archive: bool) {
        claim.attempts = claim.attempts.saturating_add(1);
        if may_archive && !claim.archived && claim.attempts >= ATTEMPTS_IN_INBOX {
            self.add_chore(&claim.record());
            self.clear_note(&claim);
            claim.archived = true;
        }
        self.park(&claim);
    }

    fn credit(
        &mut self,
        received: &Received,
        coin: &Coin,
        unix_ms: u64,
        unchecked: bool,
    ) -> Result<(), StoreError> {
        let arrival = Arrival::of(&received.coin, received.memo.clone(), unix_ms);
        let unchecked = unchecked || self.totals.restoring;
        if self.record_received(arrival.posting(), coin, unchecked)? {
            self.add_chore(&Chore::Archive(Record::of_final(arrival, received)));
        }
        Ok(())
    }
}

impl Wallet {
    /// Takes a note that was handed over directly. A genesis coin is spendable at once. Any other is
    /// settled when the wallet is online or next syncs.
    ///
    /// Keep the note until [`Wallet::archive`] or a sync has ended: only then does the seed lead to it.
    pub fn import(&self, note: &Note) -> Result<(), WalletError> {
        let genesis = *self.client().network().genesis();
        let open = |number| self.0.keys.view.receiver(number).open(note, &genesis);
        let mut opened = self.address_numbers()?.map(open);
        let received = opened.find(|result| !matches!(result, Err(NoteError::NotOurs)));
        let received = received.unwrap_or(Err(NoteError::NotOurs)).map_err(WalletError::Note)?;
        if received.parents.is_none() {
            return self.import_genesis(&received);
        }
        if self.read(|books| books.is_credited(&received.coin.input.key))? {
            return Ok(());
        }
        let claim =
            Claim { attempts: 0, ..Claim::in_archive(received.coin.address_number, note.clone()) };
        self.write(|books| {
            books.park(&claim);
            books.add_chore(&claim.record());
            books.hurry_chores();
            Ok(())
        })?;
        if self.is_online() {
            self.archive_soon();
            self.spawn(async move |wallet| wallet.claim(claim, None, true).await);
        }
        Ok(())
    }

    /// Takes a genesis coin that has no note: one made with [`thistle_money::ViewKeys::own_coin`].
    pub fn import_coin(&self, coin: Coin) -> Result<(), WalletError> {
        let parents = coin.origin.check(&coin.input, self.client().network().genesis());
        let parents = parents.map_err(|error| WalletError::Note(NoteError::Unpaid(error)))?;
        match self.0.keys.view.own_coin(coin.input, coin.origin) {
            Some(coin) if parents.is_none() => self.import_genesis(&Received {
                coin,
                parents,
                memo: String::new(),
                version: NoteVersion::One,
            }),
            _ => Err(WalletError::Note(NoteError::NotOurs)),
        }
    }

    fn import_genesis(&self, received: &Received) -> Result<(), WalletError> {
        let unix_ms = self.unix_ms();
        self.write(|books| books.credit(received, &received.coin, unix_ms, true))?;
        self.credited();
        Ok(())
    }

    /// Leaves unclaimed the notes whose memo `filter` takes, as if the wallet were offline for them.
    pub fn hold_notes(&self, filter: impl Fn(&str) -> bool + 'static) {
        self.0.claims.filter.replace(Some(Box::new(filter)));
    }

    /// Shows the held notes to the filter again, and claims those that it no longer takes.
    pub fn release_notes(&self) {
        for claim in self.0.claims.held.take() {
            self.spawn(async move |wallet| wallet.claim(claim, None, true).await);
        }
    }

    /// Waits for room to claim one more note.
    pub(crate) async fn claim_permit(&self) -> Permit {
        self.0.claims.permits.acquire().await
    }

    /// Claims a note from an inbox, unless it is parked already.
    pub(crate) async fn take_note(
        &self,
        receiver: &Receiver,
        claim: Claim,
        payer_may_be_writing: bool,
    ) -> Result<(), WalletError> {
        if self.read(|books| books.store.get(PARKED, &claim.note.id().0))?.is_some() {
            return Ok(());
        }
        self.claim(claim, Some(receiver), payer_may_be_writing).await
    }

    async fn claim(
        &self,
        claim: Claim,
        receiver: Option<&Receiver>,
        payer_may_be_writing: bool,
    ) -> Result<(), WalletError> {
        let id = claim.note.id();
        if !self.0.claims.active.borrow_mut().insert(id) {
            // The caller may be a sync, which must not end before this note has had its attempt.
            return self.until(|| Ok(!self.0.claims.active.borrow().contains(&id))).await;
        }
        let genesis = *self.client().network().genesis();
        let opened = match receiver {
            Some(receiver) => receiver.open(&claim.note, &genesis),
            None => self.0.keys.view.receiver(claim.address_number).open(&claim.note, &genesis),
        };
        let result = match opened {
            Ok(received) => self.settle(claim, received, payer_may_be_writing).await,
            // A later release may find money in it.
            Err(NoteError::Version) => self.postpone(claim),
            Err(_) => self.discard(&claim),
        };
        self.0.claims.active.borrow_mut().remove(&id);
        self.0.progress.notify_all();
        result
    }

    async fn settle(
        &self,
        mut claim: Claim,
        received: Received,
        payer_may_be_writing: bool,
    ) -> Result<(), WalletError> {
        let paid = received.coin.input;
        if self.read(|books| books.is_credited(&paid.key))? {
            return self.discard(&claim);
        }
        if self.0.claims.filter.borrow().as_ref().is_some_and(|holds| holds(&received.memo)) {
            self.0.claims.held.borrow_mut().push(claim);
            return Ok(());
        }
        let Ok(settle) =
            self.0.keys.view.settle(self.0.keys.network, &received.coin, received.version)
        else {
            return self.discard(&claim);
        };
        let (coin, outcome) = if received.parents.is_none() {
            (&received.coin, Outcome::Final { by_us: false })
        } else if claim.attempts == 0 && !self.0.keys.is_watch_only() {
            self.prepare_early(&settle.coin);
            (&settle.coin, self.write_settle(&received, &settle, payer_may_be_writing).await?)
        } else {
            (&settle.coin, self.investigate(&received, &settle).await?)
        };
        match outcome {
            Outcome::Final { by_us } => {
                let unix_ms = self.unix_ms();
                self.write(|books| books.credit(&received, coin, unix_ms, !by_us))?;
                self.offer_early(coin)?;
                self.credited();
                self.discard(&claim)
            }
            // The second look lets a settle that was still on its way arrive.
            Outcome::Doomed if claim.doomed => {
                self.write(|books| books.set_unsettled(&paid, false))?;
                self.discard(&claim)
            }
            Outcome::Doomed | Outcome::Waiting | Outcome::Unknown => {
                let unanswered = u64::from(matches!(outcome, Outcome::Unknown));
                self.0.claims.unanswered.update(|count| count + unanswered);
                self.0.pool.borrow_mut().take_early(&coin.input.key);
                claim.doomed = matches!(outcome, Outcome::Doomed);
                self.postpone(claim)
            }
        }
    }

    fn credited(&self) {
        self.0.pool.borrow_mut().last_payment_at = Some(self.now());
        self.coins_changed();
        if self.is_online() {
            self.archive_soon();
        }
    }

    fn discard(&self, claim: &Claim) -> Result<(), WalletError> {
        self.write(|books| {
            books.drop_claim(claim);
            Ok(())
        })?;
        if self.is_online() {
            self.archive_soon();
        }
        Ok(())
    }

    fn postpone(&self, claim: Claim) -> Result<(), WalletError> {
        let is_first = claim.attempts == 0;
        let may_archive = !self.0.keys.is_watch_only();
        self.write(|books| {
            books.retry_later(claim, may_archive);
            Ok(())
        })?;
        if self.is_online() {
            self.archive_soon();
            if is_first {
                self.keep_retrying();
            }
        }
        Ok(())
    }

    /// Gives up to `limit` parked notes their turn. Returns whether every group answered.
    pub(crate) async fn retry_parked(&self, limit: usize) -> Result<bool, WalletError> {
        let unanswered = self.0.claims.unanswered.get();
        let claims = self.write(|books| {
            let claims;
            (claims, books.totals.parked_cursor) =
                books.turn(PARKED, &books.totals.parked_cursor, limit)?;
            Ok(claims)
        })?;
        let attempts = claims.into_iter().map(|claim| {
            self.run(async move |wallet| {
                let _permit = wallet.claim_permit().await;
                wallet.claim(claim, None, false).await
            })
        });
        try_join_all(attempts).await?;
        Ok(self.0.claims.unanswered.get() == unanswered)
    }

    /// Retries the parked notes while the wallet is online, often at first and then rarely.
    pub(crate) fn keep_retrying(&self) {
        let claims = &self.0.claims;
        let was_eager = self.since(claims.parked_at.replace(self.now())) < 16 * MIN_RETRY_GAP;
        match claims.retrying.get() {
            Some(_) if was_eager => return,
            Some(task) => self.abort(task),
            None => {}
        }
        claims.retrying.set(Some(self.spawn(async |wallet| {
            while wallet.is_online() && wallet.read(|books| books.count(PARKED, 1))? > 0 {
                let gap = wallet.since(wallet.0.claims.parked_at.get()) / 16;
                let least =
                    if wallet.client().is_network_busy() { BUSY_RETRY_GAP } else { MIN_RETRY_GAP };
                wallet.client().sleep(gap.clamp(least, MAX_RETRY_GAP)).await;
                if wallet.is_online() {
                    wallet.retry_parked(PARKED_PER_PASS).await?;
                }
            }
            wallet.0.claims.retrying.set(None);
            Ok(())
        })));
    }
}
