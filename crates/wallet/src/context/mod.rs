//! What every part works with: the keys, the client, the log, the books and the tasks.

mod above;
mod backlog;
mod chores;
mod clock;
mod fence;
mod finality;
mod flushing;
mod gate;
mod ids;
mod inboxes;
mod log;
mod markers;
mod part;
mod presence;
mod reading;
mod settles;
mod stalls;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::select_all;
use thistle_books::{Books, Direction, Entry, Keyring, Stage, WalletError};
use thistle_client::sync::Notify;
use thistle_client::{Client, Task};
use thistle_log::Log;
use thistle_money::{Input, Lock, OneTimeKey, ViewKeys, WalletAddress};
use thistle_protocol::Time;
use thistle_store::StoreError;

pub(crate) use above::{Above, News, Notice};
pub use clock::Clock;
pub(crate) use finality::has_moved_on;
pub use finality::{Finality, finality};
pub(crate) use gate::{Bar, Draft, Proviso, Spending};
pub(crate) use part::{Base, part};
pub(crate) use reading::Interest;
pub(crate) use settles::{Outcome, Unsettled};
pub(crate) use stalls::unless;

use backlog::Backlog;
use chores::Chores;
use flushing::Flushes;
use gate::Gate;
use inboxes::{Clearing, InboxKeys, SpareNotes};
use markers::Markers;
use presence::Presence;
use settles::Certificates;

/// How long a sync waits for background work that shows no progress.
pub(crate) const STALL: Duration = Duration::from_secs(10);

pub(crate) type Result<T, E = WalletError> = std::result::Result<T, E>;

/// How a wallet is opened.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// Where dates come from.
    pub clock: Clock,
    /// A payment that the balance cannot cover waits for money, where it would be refused, and one that
    /// needs a stalled cell waits for that to reopen.
    pub wait_for_funds: bool,
    /// If the store is new, the seed is not: the balance is incomplete until a sync has finished.
    pub restoring: bool,
    /// A release before 0.7.0 has made the seed, so only the owner may [upgrade](crate::Wallet::upgrade) the wallet.
    pub may_have_older_copies: bool,
    /// A release before 0.8.0 has, so no day is [closed](crate::Wallet::close_period) until the owner has done that.
    pub may_have_copies_of_0_7: bool,
}

pub(crate) struct Context {
    pub keys: Keyring,
    pub config: Config,
    pub log: Log<log::Entry>,
    /// Changes go through [`Context::write`], but for those that need no flush.
    pub books: RefCell<Books>,
    /// Notified at each [write](Context::write).
    pub written: Notify,
    me: Weak<Self>,
    above: Weak<dyn Above>,
    client: RefCell<Client>,
    opened_at: Time,
    presence: Presence,
    stage: Cell<Stage>,
    chores: Chores,
    backlog: Backlog,
    gate: Gate,
    flushes: Flushes,
    certificates: Certificates,
    inbox_keys: InboxKeys,
    spare_notes: SpareNotes,
    clearing: Clearing,
    markers: Markers,
    tasks: RefCell<BTreeMap<u64, Task<()>>>,
    tasks_started: Cell<u64>,
    failure: RefCell<Option<WalletError>>,
    stopped: Notify,
}

impl Context {
    pub fn new(
        client: Client,
        keys: Keyring,
        books: Books,
        stage: Stage,
        config: Config,
        above: Weak<dyn Above>,
    ) -> Rc<Self> {
        Rc::new_cyclic(|me| Self {
            log: Log::movable(keys.log_keys(), keys.next_log_key(), books.cursor().clone()),
            keys,
            config,
            books: RefCell::new(books),
            written: Notify::new(),
            me: Weak::clone(me),
            above,
            opened_at: client.now(),
            presence: Presence::default(),
            stage: Cell::new(stage),
            chores: Chores::default(),
            backlog: Backlog::default(),
            gate: Gate::default(),
            flushes: Flushes::new(client.now()),
            client: RefCell::new(client),
            certificates: Certificates::default(),
            inbox_keys: InboxKeys::default(),
            spare_notes: SpareNotes::default(),
            clearing: Clearing::default(),
            markers: Markers::default(),
            tasks: RefCell::default(),
            tasks_started: Cell::new(0),
            failure: RefCell::default(),
            stopped: Notify::new(),
        })
    }

    pub fn close(&self) {
        self.stop(WalletError::Closed);
        self.books.borrow_mut().close();
    }

    pub fn set_client(&self, client: Client) {
        self.client.replace(client);
    }

    pub fn address(&self) -> WalletAddress {
        self.keys.view.address(self.keys.network)
    }

    pub fn view_keys(&self) -> &ViewKeys {
        &self.keys.view
    }

    pub fn is_watch_only(&self) -> bool {
        self.keys.is_watch_only()
    }

    pub fn is_desk(&self) -> bool {
        self.keys.is_desk()
    }

    pub fn can_sign(&self) -> bool {
        self.keys.spending().is_ok()
    }

    pub fn coins(&self) -> Result<Vec<Input>> {
        self.read(|books| {
            let keys = books.all_coins()?;
            let coins = keys.iter().filter_map(|(_, key)| books.unspent(key).transpose());
            coins.map(|coin| Ok(coin?.input)).collect()
        })
    }

    pub fn count_coins(&self) -> u64 {
        self.books.borrow().totals.unspent_coins
    }

    pub fn payers(&self) -> Result<Vec<Lock>> {
        self.read(|books| {
            let mut locks = Vec::new();
            for (_, key) in books.all_coins()? {
                locks.extend(
                    books.unspent(&key)?.iter().flat_map(|it| it.origin.locks(self.keys.network)),
                );
            }
            Ok(locks)
        })
    }

    pub fn history(&self, after: u64, limit: usize) -> Result<Vec<Entry>> {
        self.entries(after, self.last_sequence(), limit)
    }

    pub fn received_entry(&self, key: &OneTimeKey) -> Result<Option<Entry>> {
        self.read(|books| {
            let Some(sequence) = books.sequence_of(Direction::In, key)? else { return Ok(None) };
            Ok(Some(books.shown(books.posting(sequence)?)?.entry(sequence, self.keys.network)))
        })
    }

    pub fn entries(&self, after: u64, last: u64, limit: usize) -> Result<Vec<Entry>> {
        let limit = limit.min(usize::try_from(last.saturating_sub(after)).unwrap_or(usize::MAX));
        self.read(|books| {
            let postings = books.postings(after, limit)?.into_iter();
            postings.map(|(at, it)| Ok(books.shown(it)?.entry(at, self.keys.network))).collect()
        })
    }

    pub async fn next_entries(&self, after: u64, limit: usize) -> Result<Vec<Entry>> {
        while self.last_sequence() <= after {
            self.check_running()?;
            self.flushes.ended.notified().await;
        }
        self.history(after, limit)
    }

    pub fn entries_made(&self) -> u64 {
        self.books.borrow().totals.last_sequence
    }

    pub fn last_sequence(&self) -> u64 {
        self.books.borrow().durable_sequence
    }

    pub fn client(&self) -> Client {
        self.client.borrow().clone()
    }

    pub fn now(&self) -> Time {
        self.client.borrow().now()
    }

    pub fn since(&self, time: Time) -> Duration {
        Duration::from_micros(self.now().0.saturating_sub(time.0))
    }

    pub fn unix_ms(&self) -> u64 {
        match self.config.clock {
            Clock::Wall(read) => read(),
            Clock::Simulated { unix_ms_at_open } => {
                unix_ms_at_open + self.since(self.opened_at).as_millis() as u64
            }
        }
    }

    pub fn read<T>(&self, look: impl FnOnce(&Books) -> Result<T, StoreError>) -> Result<T> {
        self.consult(|books| Ok(look(books)?))
    }

    /// A [read](Self::read) that may fail for other reasons than the store.
    pub fn consult<T>(&self, look: impl FnOnce(&Books) -> Result<T>) -> Result<T> {
        self.check_running()?;
        let result = look(&self.books.borrow());
        self.stop_on_error(result)
    }

    /// Makes a change that reaches the disk whole, or not at all.
    pub fn write<T>(&self, change: impl FnOnce(&mut Books) -> Result<T, StoreError>) -> Result<T> {
        self.enter(|books| Ok(change(books)?))
    }

    /// A [write](Self::write) that may fail for other reasons than the store.
    pub fn enter<T>(&self, change: impl FnOnce(&mut Books) -> Result<T>) -> Result<T> {
        self.check_running()?;
        let result = change(&mut self.books.borrow_mut());
        let value = self.stop_on_error(result);
        self.flush_soon();
        self.written.notify_all();
        self.deliver().and(value)
    }

    /// A [write](Self::write) that cannot fail.
    pub fn change(&self, change: impl FnOnce(&mut Books)) -> Result<()> {
        self.write(|books| {
            change(books);
            Ok(())
        })
    }

    fn check_running(&self) -> Result<()> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    pub fn stop_on_error<T>(&self, result: Result<T, impl Into<WalletError>>) -> Result<T> {
        result.map_err(Into::into).inspect_err(|error| {
            if let WalletError::Store(_) = error {
                self.stop(error.clone());
            }
        })
    }

    pub fn stop(&self, cause: WalletError) {
        self.failure.borrow_mut().get_or_insert(cause);
        self.tasks.take().values().for_each(Task::abort);
        self.flushes.ended.notify_all();
        self.stopped.notify_all();
    }

    /// Starts a task that ends when the wallet stops, and returns its number.
    ///
    /// Its error is dropped: a store's error has stopped the wallet, and any other leaves the work in
    /// the books, where the next sync finds it.
    pub fn spawn(&self, work: impl AsyncFnOnce(Rc<Self>) -> Result<()> + 'static) -> u64 {
        self.spawn_for(self.me(), work)
    }

    fn me(&self) -> Rc<Self> {
        self.me.upgrade().expect("a context that is borrowed is alive")
    }

    fn spawn_for<P: 'static>(
        &self,
        part: Rc<P>,
        work: impl AsyncFnOnce(Rc<P>) -> Result<()> + 'static,
    ) -> u64 {
        let number = self.tasks_started.replace(self.tasks_started.get() + 1);
        if self.check_running().is_ok() {
            let this = self.me();
            let task = self.client().spawn(async move {
                let _ = work(part).await;
                this.tasks.borrow_mut().remove(&number);
            });
            self.tasks.borrow_mut().insert(number, task);
        }
        number
    }

    pub fn abort(&self, task: u64) {
        // Whatever the task drops may abort others.
        let task = self.tasks.borrow_mut().remove(&task);
        task.as_ref().map(Task::abort);
    }

    pub async fn stopped(&self) -> WalletError {
        self.until([], || Ok(false)).await.expect_err("only a stop ends this wait")
    }

    pub fn cause_of_stop(&self) -> WalletError {
        self.check_running().err().unwrap_or(WalletError::Closed)
    }

    /// Waits until `is_done`, which is asked again at each of the `signals`. Those must be of all that it reads.
    pub async fn until<const N: usize>(
        &self,
        signals: [&Notify; N],
        is_done: impl Fn() -> Result<bool>,
    ) -> Result<()> {
        while !is_done()? {
            self.check_running()?;
            select_all(signals.into_iter().chain([&self.stopped]).map(Notify::notified)).await;
        }
        Ok(())
    }

    /// Repeats `attempt` for as long as the network is unavailable.
    pub async fn persist<T>(&self, attempt: impl AsyncFn(Client) -> Result<T>) -> Result<T> {
        let (mut backoff, start) = (self.client().backoff(), self.now());
        loop {
            match attempt(self.client().wanted_since(start)).await {
                Err(WalletError::Unavailable) => backoff.wait().await,
                result => return result,
            }
        }
    }

    /// Waits for `left` to reach zero, for as long as it keeps reaching new lows.
    pub async fn wait_while_progressing<const N: usize>(
        &self,
        signals: [&Notify; N],
        left: impl Fn() -> Result<u64>,
    ) -> Result<()> {
        while let lowest @ 1.. = left()? {
            let progress = self.until(signals, || Ok(left()? < lowest));
            // Work that shares a slow link all ends together.
            if self.client().timeout_when_still(STALL, progress).await.transpose()?.is_none() {
                break;
            }
        }
        Ok(())
    }

    pub fn is_restoring(&self) -> bool {
        self.books.borrow().totals.restoring
    }
}
