//! The handle through which the owner asks for things. [`crate::run`] does them.

use std::cell::{Cell, OnceCell, RefCell};
use std::marker::PhantomData;
use std::rc::Rc;

use futures_channel::oneshot;
use thistle_client::sync::Notify;
use thistle_client::{Client, Stalls};
use thistle_protocol::Time;

use crate::backup::Backup;
use crate::keys::QUORUM;
use crate::leading::DEFERRAL;
use crate::outbox::Outbox;
use crate::run::Run;
use crate::{
    Advance, Appending, Cursor, Error, Haste, Keys, Kind, MAX_ENTRY_BYTES, NextKey, Owner,
    Priority, SentAdvance,
};

/// The result of [`Log::read`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    /// The entries after the folded ones, which may or may not be decided.
    pub open: Vec<Vec<u8>>,
    /// This copy has folded a whole head that others cannot tell to be decided, until one is [confirmed](Log::confirm).
    pub is_ahead: bool,
}

pub(crate) type Caller<T> = oneshot::Sender<Result<T, Error>>;

/// Those who wait for one kind of thing.
#[derive(Default)]
pub(crate) struct Callers<T>(RefCell<Vec<Caller<T>>>);

impl<T: Clone> Callers<T> {
    pub fn any(&self) -> bool {
        let mut callers = self.0.borrow_mut();
        while callers.pop_if(|caller| caller.is_canceled()).is_some() {}
        !callers.is_empty()
    }

    pub fn take(&self) -> Self {
        Self(self.0.take().into())
    }

    pub fn add(&self, others: &Self) {
        self.0.borrow_mut().extend(others.0.take());
    }

    pub fn answer(&self, result: &Result<T, Error>) {
        self.0.take().into_iter().for_each(|caller| drop(caller.send(result.clone())));
    }
}

pub(crate) struct Shared {
    first_keys: Rc<Keys>,
    pub next: Option<NextKey>,
    pub cursor: RefCell<Cursor>,
    pub outbox: RefCell<Outbox>,
    pub advance: Cell<Option<SentAdvance>>,
    pub reads: Callers<Reading>,
    pub confirms: Callers<()>,
    pub leads: Callers<()>,
    /// Those who would lead, and have nothing to write yet.
    pub early_leads: Callers<()>,
    pub finishes: Callers<()>,
    pub backups: Callers<Backup>,
    /// Those who wait only while a backup may be quick.
    pub exits: Callers<()>,
    /// Each [`Haste`] is a clone.
    pub haste: Rc<()>,
    pub salvages: Callers<bool>,
    pub is_abandoned: Cell<bool>,
    pub abandoned: Notify,
    /// The copy holds a turn.
    pub has_turn: Cell<bool>,
    /// It has also folded all that it adopted.
    pub is_leading: Cell<bool>,
    /// The most decided entries that a head has told of.
    pub heard_entries: Cell<u64>,
    /// When it last folded an entry without the turn.
    pub followed_at: Cell<Option<Time>>,
    /// Wakes the loops of the run.
    pub changed: Notify,
    /// Notified when this copy's turn has had a head decided, and when it ends.
    pub led: Notify,
    end: OnceCell<Error>,
}

/// Ends the log, also when its run is dropped.
struct Ending<'a>(&'a Shared);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.turn_away(self.0.end.get_or_init(|| Error::Halted));
        drop(self.0.salvages.take());
    }
}

impl Shared {
    /// Those under which the log now lies.
    pub fn keys(&self) -> Rc<Keys> {
        match self.cursor.borrow().moved {
            Some(moved) => Rc::new(self.first_keys.moved(moved.to, self.next.as_ref())),
            None => Rc::clone(&self.first_keys),
        }
    }

    /// Whether this copy can write now, or once the log has moved.
    pub fn can_write(&self) -> bool {
        match self.cursor.borrow().moved {
            Some(moved) => self.next.as_ref().is_some_and(|it| it.secret.public() == moved.to),
            None => self.first_keys.signer.is_some() || self.next.is_some(),
        }
    }

    /// Ends the wait of all who need a quorum.
    pub fn turn_away(&self, error: &Error) {
        self.outbox.borrow_mut().end_all(error);
        drop((self.reads.take(), self.confirms.take(), self.backups.take(), self.exits.take()));
        drop((self.leads.take(), self.early_leads.take(), self.finishes.take()));
    }
}

/// One copy's handle on its wallet's log. Clones share it. An owner limits who can append by its choice of `E`.
pub struct Log<E = Vec<u8>>(Rc<Shared>, PhantomData<fn(E)>);

impl<E> Clone for Log<E> {
    fn clone(&self) -> Self {
        Self(Rc::clone(&self.0), PhantomData)
    }
}

impl Log {
    /// Sends nothing until it is asked to.
    pub fn new(keys: Keys, cursor: Cursor) -> Log {
        Self::movable(keys, None, cursor)
    }
}

impl<E: Into<Vec<u8>>> Log<E> {
    /// The same for a copy that can write after a [move](Owner::moves_to), if it has the `next` key.
    pub fn movable(keys: Keys, next: Option<NextKey>, cursor: Cursor) -> Self {
        let (outbox, reads, confirms, leads, finishes, has_turn, is_leading, changed, end) =
            Default::default();
        let shared = Shared {
            first_keys: Rc::new(keys),
            next,
            cursor: RefCell::new(cursor),
            outbox,
            advance: Cell::new(None),
            reads,
            confirms,
            leads,
            early_leads: Callers::default(),
            finishes,
            backups: Callers::default(),
            exits: Callers::default(),
            haste: Rc::default(),
            salvages: Callers::default(),
            is_abandoned: Cell::new(false),
            abandoned: Notify::new(),
            has_turn,
            is_leading,
            heard_entries: Cell::new(0),
            followed_at: Cell::new(None),
            changed,
            led: Notify::new(),
            end,
        };
        Self(Rc::new(shared), PhantomData)
    }

    /// Does all the work until the log ends, and gives the cause. Run it once, and drop it to stop.
    pub async fn run(&self, owner: impl Owner) -> Error {
        let _ending = Ending(&self.0);
        loop {
            match Run::new(&self.0, &owner).work().await {
                Error::Moved => self.0.outbox.borrow_mut().begin_anew(),
                error => return self.0.end.get_or_init(|| error).clone(),
            }
        }
    }

    /// Folds every entry that was decided before this call, or returns it as open. Callers share
    /// readings. [`Error::Unavailable`] without a quorum or a page, within the client's patience.
    pub async fn read(&self) -> Result<Reading, Error> {
        self.ask(&self.0.reads).await
    }

    /// Has one head of this copy decided, that was sent after this call. So all that was decided before
    /// is folded, and nothing that another run sent before can be decided later unless that run
    /// proposes it again. [`Error::Unavailable`] as for [`read`](Self::read).
    pub async fn confirm(&self) -> Result<(), Error> {
        self.check_writable()?;
        self.ask(&self.0.confirms).await
    }

    /// Waits, however long, until this copy believes that it leads, and has folded every entry of the
    /// head that it adopted. That is only a good moment to draft an entry: nothing is promised.
    /// A caller that drops this no longer bids.
    pub async fn lead(&self) -> Result<(), Error> {
        self.check_writable()?;
        if self.is_leading() { Ok(()) } else { self.ask(&self.0.leads).await }
    }

    /// The same for a copy that may never write. No other waits for it, so it need not say that it rests.
    pub async fn lead_early(&self) -> Result<(), Error> {
        self.check_writable()?;
        if self.is_leading() { Ok(()) } else { self.ask(&self.0.early_leads).await }
    }

    /// Whether [`finish`](Self::finish) may have anything to do.
    pub fn has_turn(&self) -> bool {
        self.0.has_turn.get()
    }

    /// Whether [`lead`](Self::lead) would return at once.
    pub fn is_leading(&self) -> bool {
        self.0.is_leading.get()
    }

    /// How much it has folded of the entries that it has heard of, if that is not all.
    pub fn percent_read(&self) -> Option<u64> {
        let (folded, heard) = (self.0.cursor.borrow().entries(), self.0.heard_entries.get());
        (folded < heard).then(|| folded.saturating_mul(100) / heard)
    }

    /// Queues the entry now, and has it decided however long that takes. One copy's entries first appear
    /// in the order of these calls. But an entry that equals another copy's may be taken for it, even if that
    /// was decided before this call, or ahead of this copy's earlier ones. A nonce rules that out.
    pub fn append(&self, entry: E) -> Result<Appending, Error> {
        self.append_as(entry, Kind::Plain, Priority::Awaited)
    }

    /// The same for an entry whose effects show elsewhere whether it was decided. As a rule no further head
    /// is sent to show that, so it is open to a reader that cannot hear a whole quorum's votes.
    pub fn append_traceable(&self, entry: E) -> Result<Appending, Error> {
        self.append_as(entry, Kind::Traceable, Priority::Awaited)
    }

    /// The same for a *fact*: an entry that other copies can use while it is open.
    /// No further head is sent to show it decided.
    pub fn append_fact(&self, entry: E) -> Result<Appending, Error> {
        self.append_as(entry, Kind::Fact, Priority::Awaited)
    }

    /// Any of those, at any priority.
    pub fn append_as(&self, entry: E, kind: Kind, priority: Priority) -> Result<Appending, Error> {
        let entry: Vec<u8> = entry.into();
        self.check_writable()?;
        if entry.len() > MAX_ENTRY_BYTES {
            return Err(Error::Oversized);
        }
        self.0.changed.notify_all();
        Ok(self.0.outbox.borrow_mut().push(entry, kind, priority, &self.0.changed))
    }

    /// No entry that is appended from now on passes this one of the [backlog](Priority::Backlog), which may itself pass earlier ones.
    pub fn bring_forward(&self, entry: &Appending) {
        self.0.outbox.borrow_mut().bring_forward(&entry.0);
    }

    /// The same for the whole backlog, in its order.
    pub fn bring_all_forward(&self) {
        self.0.outbox.borrow_mut().bring_all_forward();
    }

    /// Whether this copy has lately folded what another has written, and has not led since.
    pub fn follows_another(&self, now: Time) -> bool {
        !self.has_turn() && self.0.followed_at.get().is_some_and(|it| now < it + DEFERRAL)
    }

    /// Waits a few round trips at most for entries under way, and tells the homes that this copy
    /// rests, if anybody needs to know. The third gets its last head. For a command that is about to exit.
    pub async fn finish(&self) {
        if self.has_turn() && self.check_running().is_ok() {
            // It only saves others time, so its failure is nobody's concern.
            let _haste = self.hasten_backups();
            self.wait_among(&self.0.finishes).await;
            if self.check_running().is_ok() {
                self.wait_among(&self.0.exits).await;
            }
        }
    }

    /// A bid for the next run in this folder, if this one holds the turn, and its last head leaves only facts uncounted.
    /// Sign it after [`finish`](Self::finish).
    pub fn sign_advance(&self, client: &Client) -> Option<Advance> {
        self.has_turn().then(|| Advance::sign(&self.0, client))?
    }

    /// Has the next bid use the answers to this one, if it has won and the cursor is as it was at its signing.
    pub fn take_advance(&self, advance: SentAdvance) {
        self.0.advance.set(Some(advance));
    }

    /// Returns once each home outside the listed stalled cells has all that this copy has folded, so that any
    /// [`salvage`](Self::salvage) finds it. [`Error::Unavailable`] if one of them is late.
    pub async fn back_up(&self) -> Result<(), Error> {
        let _haste = self.hasten_backups();
        let mut backup = self.ask(&self.0.backups).await?;
        if backup == Backup::NeedsHead {
            self.confirm().await?;
            backup = self.ask(&self.0.backups).await?;
        }
        if backup == Backup::Whole { Ok(()) } else { Err(Error::Unavailable) }
    }

    /// Saves a later [`back_up`](Self::back_up) or [`finish`](Self::finish) a round trip, for the entries that are
    /// appended while the result lives. Otherwise the third home gets them a second later.
    pub fn hasten_backups(&self) -> Haste {
        Haste(Rc::clone(&self.0.haste))
    }

    /// Gives the log up for the rest of this run. Nothing more is written, and all but [`salvage`](Self::salvage)
    /// fails with [`Error::Abandoned`].
    pub fn abandon(&self) {
        self.0.is_abandoned.set(true);
        self.0.abandoned.notify_all();
    }

    /// Abandons the log, and folds all that the homes outside stalled cells show, however few they are. That may
    /// lack decided entries, and may have some that never were. False if stalled cells hide every home, or a page.
    pub async fn salvage(&self) -> Result<bool, Error> {
        self.salvage_until(|| false).await
    }

    /// The same, but for all that follows a [move](Owner::moves_to). It asks nothing of the next homes.
    pub async fn salvage_to_move(&self) -> Result<bool, Error> {
        self.salvage_until(|| self.0.cursor.borrow().moved.is_some()).await
    }

    async fn salvage_until(&self, is_done: impl Fn() -> bool) -> Result<bool, Error> {
        self.abandon();
        while !is_done() {
            self.check_unended()?;
            match self.wait_among(&self.0.salvages).await {
                Some(Err(Error::Moved)) => {}
                answer => return answer.unwrap_or(Err(Error::Halted)),
            }
        }
        Ok(true)
    }

    /// Whether any home is in a listed stalled cell, and so is not [backed up](Self::back_up).
    pub fn has_stalled_home(&self, stalls: &Stalls) -> bool {
        !stalls.is_empty() && self.0.keys().homes().iter().any(|home| stalls.contains(home))
    }

    /// Whether too many homes are in listed stalled cells to leave a quorum.
    pub fn is_stalled(&self, stalls: &Stalls) -> bool {
        self.0.keys().homes().iter().filter(|home| !stalls.contains(home)).count() < QUORUM
    }

    fn check_writable(&self) -> Result<(), Error> {
        self.check_running()?;
        if self.0.can_write() { Ok(()) } else { Err(Error::ReadOnly) }
    }

    fn check_running(&self) -> Result<(), Error> {
        self.check_unended()?;
        if self.0.is_abandoned.get() { Err(Error::Abandoned) } else { Ok(()) }
    }

    fn check_unended(&self) -> Result<(), Error> {
        self.0.end.get().cloned().map_or(Ok(()), Err)
    }

    async fn ask<T>(&self, callers: &Callers<T>) -> Result<T, Error> {
        loop {
            self.check_running()?;
            match self.wait_among(callers).await {
                // A run that ends with a move drops the callers that it was serving.
                None | Some(Err(Error::Moved)) => {}
                Some(answer) => return answer,
            }
        }
    }

    /// `None` if the caller is turned away.
    async fn wait_among<T>(&self, callers: &Callers<T>) -> Option<Result<T, Error>> {
        let (caller, answer) = oneshot::channel();
        {
            let mut callers = callers.0.borrow_mut();
            if callers.len() == callers.capacity() {
                callers.retain(|caller| !caller.is_canceled());
            }
            callers.push(caller);
        }
        self.0.changed.notify_all();
        answer.await.ok()
    }
}
