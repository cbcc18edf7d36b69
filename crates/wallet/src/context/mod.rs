//! The wallet's handle: opening, its tasks, its store, and what can be read without the network.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::select;
use thistle_books::{Books, Direction, Keyring};
use thistle_client::sync::{Notify, Semaphore};
use thistle_client::{Client, Task};
use thistle_log::Log;
use thistle_money::{Input, Lock, OneTimeKey, ViewKeys, WalletAddress, WalletKeys};
use thistle_protocol::Time;
use thistle_store::{Store, StoreError};

use crate::claim::Claims;
use crate::dispatch::Queue;
use crate::flushing::Flushes;
use crate::freshness::Freshness;
use crate::inboxes::{Clearing, InboxKeys, SpareNotes};
use crate::log::Chores;
use crate::migrate::Importer;
use crate::moments::Moments;
use crate::online::Online;
use crate::order::Orders;
use crate::payees::Payees;
use crate::pool::Pool;
use crate::rescue::Rescue;
use crate::settles::Certificates;
use crate::telling::Posts;
use crate::transfer::Transfers;
use crate::{Clock, Entry, Seed, StopsHeard, WalletError};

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
    /// A release before 0.7.0 has made the seed, so only the owner may [upgrade](Wallet::upgrade) the wallet.
    pub may_have_older_copies: bool,
}

/// A handle on an open wallet. Clones share it.
#[derive(Clone)]
pub struct Wallet(pub(crate) Rc<Shared>);

type Observer = Box<dyn Fn(&Entry)>;
type StopObserver = Box<dyn Fn(StopsHeard)>;

pub(crate) struct Shared {
    pub keys: Keyring,
    pub config: Config,
    pub pool: RefCell<Pool>,
    pub orders: Orders,
    pub payouts: crate::payout::Payouts,
    pub queue: RefCell<Queue>,
    pub transfers: Transfers,
    pub certificates: Certificates,
    pub claims: Claims,
    pub freshness: Freshness,
    pub moments: Moments,
    pub log: Log,
    pub chores: Chores,
    pub rescue: Rescue,
    pub posts: Posts,
    pub payees: Payees,
    pub importer: Importer,
    /// Callers that asked for the same number would all but one have to ask again.
    pub address_turn: Semaphore,
    pub inbox_keys: InboxKeys,
    pub spare_notes: SpareNotes,
    pub clearing: Clearing,
    pub online: Online,
    /// Notified when background work ends, or the wallet stops.
    pub progress: Notify,
    client: RefCell<Client>,
    pub books: RefCell<Books>,
    opened_at: Time,
    pub observer: RefCell<Option<Observer>>,
    pub stop_observer: RefCell<Option<StopObserver>>,
    /// Who waits for the log to give each name a value.
    pub awaited_names: RefCell<BTreeMap<String, Notify>>,
    tasks: RefCell<BTreeMap<u64, Task<()>>>,
    tasks_started: Cell<u64>,
    failure: RefCell<Option<WalletError>>,
    pub flushes: Flushes,
    stopped: Notify,
}

impl Wallet {
    /// Opens the wallet of `seed`, which is made if `store` is empty. It starts offline, and sends
    /// nothing until it is asked to pay, to sync or to go online.
    pub fn open(
        client: Client,
        store: Box<dyn Store>,
        seed: &Seed,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        let spending = WalletKeys::from_seed(&seed.0);
        Self::with_keys(
            client,
            store,
            spending.view().clone(),
            Some(spending),
            seed.is_new(),
            config,
        )
    }

    /// Opens a wallet that follows the balance and the history, and can spend nothing.
    /// `is_new_seed` is [`Seed::is_new`] of the seed behind `view`.
    pub fn open_watch_only(
        client: Client,
        store: Box<dyn Store>,
        view: ViewKeys,
        is_new_seed: bool,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        Self::with_keys(client, store, view, None, is_new_seed, config)
    }

    fn with_keys(
        client: Client,
        store: Box<dyn Store>,
        view: ViewKeys,
        spending: Option<WalletKeys>,
        is_new_seed: bool,
        config: Config,
    ) -> Result<Wallet, WalletError> {
        let keys = Keyring { network: client.network().id(), view, spending, is_new_seed };
        let books = Books::open(store, &keys, config.restoring)?;
        let wallet = Wallet(Rc::new(Shared {
            log: Log::new(keys.log_keys(), books.cursor().clone()),
            keys,
            config,
            pool: RefCell::default(),
            orders: Orders::default(),
            payouts: Default::default(),
            queue: RefCell::default(),
            transfers: Transfers::default(),
            certificates: Certificates::default(),
            claims: Claims::new(),
            moments: Moments::default(),
            freshness: Freshness::new(&books),
            chores: Chores::default(),
            rescue: Rescue::load(&books)?,
            posts: Posts::default(),
            payees: Payees::default(),
            importer: Importer::default(),
            address_turn: Semaphore::new(1),
            inbox_keys: InboxKeys::default(),
            spare_notes: SpareNotes::default(),
            clearing: Clearing::default(),
            online: Online::new(client.now()),
            progress: Notify::new(),
            opened_at: client.now(),
            flushes: Flushes::new(client.now()),
            client: RefCell::new(client),
            books: RefCell::new(books),
            observer: RefCell::default(),
            stop_observer: RefCell::default(),
            awaited_names: RefCell::default(),
            tasks: RefCell::default(),
            tasks_started: Cell::new(0),
            failure: RefCell::default(),
            stopped: Notify::new(),
        }));
        wallet.date_birth();
        if wallet.is_rescued() {
            wallet.0.log.abandon();
        }
        wallet.run_log();
        wallet.deliver()?;
        wallet.reload_orders()?;
        Ok(wallet)
    }

    /// Stops at once and lets go of the store, as a crash would. [`Wallet::flush`] first for a clean stop.
    pub fn close(&self) {
        self.stop(WalletError::Closed);
        self.0.books.borrow_mut().close();
    }

    /// Makes later requests through another client of the same host.
    pub fn set_client(&self, client: Client) {
        self.0.client.replace(client);
    }

    /// The main address.
    pub fn address(&self) -> WalletAddress {
        self.0.keys.view.address(self.0.keys.network)
    }

    /// What a watch-only copy needs.
    pub fn view_keys(&self) -> &ViewKeys {
        &self.0.keys.view
    }

    /// Whether the wallet lacks the key that spends.
    pub fn is_watch_only(&self) -> bool {
        self.0.keys.is_watch_only()
    }

    /// Every unspent coin, largest first. Unlike all else here, it takes time for each coin.
    pub fn coins(&self) -> Result<Vec<Input>, WalletError> {
        self.read(|books| {
            let keys = books.all_coins()?;
            let coins = keys.iter().filter_map(|(_, key)| books.unspent(key).transpose());
            coins.map(|coin| Ok(coin?.input)).collect()
        })
    }

    /// The locks of the transactions that paid [`Wallet::coins`].
    pub fn payers(&self) -> Result<Vec<Lock>, WalletError> {
        self.read(|books| {
            let mut locks = Vec::new();
            for (_, key) in books.all_coins()? {
                locks.extend(
                    books.unspent(&key)?.iter().flat_map(|it| it.origin.locks(self.0.keys.network)),
                );
            }
            Ok(locks)
        })
    }

    /// Up to `limit` entries whose sequence numbers come after `after`. They are on disk, so a reader
    /// that remembers the last number misses none and sees none twice, whatever crashes.
    pub fn history(&self, after: u64, limit: usize) -> Result<Vec<Entry>, WalletError> {
        self.entries(after, self.last_sequence(), limit)
    }

    /// The entry of the incoming payment to this key. It may not be [durable](Wallet::durable) yet.
    pub fn received_entry(&self, key: &OneTimeKey) -> Result<Option<Entry>, WalletError> {
        self.read(|books| {
            let Some(sequence) = books.sequence_of(Direction::In, key)? else { return Ok(None) };
            Ok(Some(books.posting(sequence)?.entry(sequence, self.0.keys.network)))
        })
    }

    pub(crate) fn entries(
        &self,
        after: u64,
        last: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, WalletError> {
        let limit = limit.min(usize::try_from(last.saturating_sub(after)).unwrap_or(usize::MAX));
        let postings = self.read(|books| books.postings(after, limit))?;
        let network = self.0.keys.network;
        Ok(postings
            .into_iter()
            .map(|(sequence, posting)| posting.entry(sequence, network))
            .collect())
    }

    /// Like [`Wallet::history`], but waits until there is an entry.
    pub async fn next_entries(&self, after: u64, limit: usize) -> Result<Vec<Entry>, WalletError> {
        while self.last_sequence() <= after {
            self.check_running()?;
            self.0.flushes.ended.notified().await;
        }
        self.history(after, limit)
    }

    /// The number of the last entry, on disk or not.
    pub fn entries_made(&self) -> u64 {
        self.0.books.borrow().totals.last_sequence
    }

    /// The number of the last entry in [`Wallet::history`].
    pub fn last_sequence(&self) -> u64 {
        self.0.books.borrow().durable_sequence
    }

    /// Has `observer` called the moment each entry is made. The event is certain by then, but a crash
    /// may make it again, under another number. The observer must not call the wallet.
    pub fn observe(&self, observer: impl Fn(&Entry) + 'static) {
        self.0.observer.replace(Some(Box::new(observer)));
    }

    pub(crate) fn client(&self) -> Client {
        self.0.client.borrow().clone()
    }

    pub(crate) fn now(&self) -> Time {
        self.0.client.borrow().now()
    }

    pub(crate) fn since(&self, time: Time) -> Duration {
        Duration::from_micros(self.now().0.saturating_sub(time.0))
    }

    pub(crate) fn unix_ms(&self) -> u64 {
        match self.0.config.clock {
            Clock::Wall(read) => read(),
            Clock::Simulated { unix_ms_at_open } => {
                unix_ms_at_open + self.since(self.0.opened_at).as_millis() as u64
            }
        }
    }

    pub(crate) fn read<T>(
        &self,
        look: impl FnOnce(&Books) -> Result<T, StoreError>,
    ) -> Result<T, WalletError> {
        self.consult(|books| Ok(look(books)?))
    }

    /// A [read](Self::read) that may fail for other reasons than the store.
    pub(crate) fn consult<T>(
        &self,
        look: impl FnOnce(&Books) -> Result<T, WalletError>,
    ) -> Result<T, WalletError> {
        self.check_running()?;
        let result = look(&self.0.books.borrow());
        self.stop_on_error(result)
    }

    /// Makes a change that reaches the disk whole, or not at all.
    pub(crate) fn write<T>(
        &self,
        change: impl FnOnce(&mut Books) -> Result<T, StoreError>,
    ) -> Result<T, WalletError> {
        self.enter(|books| Ok(change(books)?))
    }

    /// A [write](Self::write) that may fail for other reasons than the store.
    pub(crate) fn enter<T>(
        &self,
        change: impl FnOnce(&mut Books) -> Result<T, WalletError>,
    ) -> Result<T, WalletError> {
        self.check_running()?;
        let result = change(&mut self.0.books.borrow_mut());
        let value = self.stop_on_error(result);
        self.flush_soon();
        self.deliver().and(value)
    }

    /// A [write](Self::write) that cannot fail.
    pub(crate) fn change(&self, change: impl FnOnce(&mut Books)) -> Result<(), WalletError> {
        self.write(|books| {
            change(books);
            Ok(())
        })
    }

    pub(crate) fn check_running(&self) -> Result<(), WalletError> {
        self.0.failure.borrow().clone().map_or(Ok(()), Err)
    }

    pub(crate) fn stop_on_error<T>(
        &self,
        result: Result<T, impl Into<WalletError>>,
    ) -> Result<T, WalletError> {
        result.map_err(Into::into).inspect_err(|error| {
            if let WalletError::Store(_) = error {
                self.stop(error.clone());
            }
        })
    }

    pub(crate) fn stop(&self, cause: WalletError) {
        self.0.failure.borrow_mut().get_or_insert(cause);
        self.0.tasks.take().values().for_each(Task::abort);
        self.0.flushes.ended.notify_all();
        self.0.stopped.notify_all();
        self.0.progress.notify_all();
    }

    /// Starts a task that ends when the wallet stops, and returns its number.
    ///
    /// Its error is dropped: a store's error has stopped the wallet, and any other leaves the work in
    /// the books, where the next sync finds it.
    pub(crate) fn spawn(
        &self,
        work: impl AsyncFnOnce(Wallet) -> Result<(), WalletError> + 'static,
    ) -> u64 {
        let number = self.0.tasks_started.replace(self.0.tasks_started.get() + 1);
        if self.check_running().is_ok() {
            let wallet = self.clone();
            let task = self.client().spawn(async move {
                let _ = work(wallet.clone()).await;
                wallet.0.tasks.borrow_mut().remove(&number);
            });
            self.0.tasks.borrow_mut().insert(number, task);
        }
        number
    }

    pub(crate) fn abort(&self, task: u64) {
        // Whatever the task drops may abort others.
        let task = self.0.tasks.borrow_mut().remove(&task);
        task.as_ref().map(Task::abort);
    }

    /// Does `work` in a task of its own, so that a caller who gives up leaves nothing half done.
    pub(crate) async fn run<T: 'static, E: From<WalletError> + 'static>(
        &self,
        work: impl AsyncFnOnce(Wallet) -> Result<T, E> + 'static,
    ) -> Result<T, E> {
        self.start(work).await
    }

    /// The same, but the task begins with this call.
    pub(crate) fn start<T: 'static, E: From<WalletError> + 'static>(
        &self,
        work: impl AsyncFnOnce(Wallet) -> Result<T, E> + 'static,
    ) -> impl Future<Output = Result<T, E>> {
        let (sender, result) = oneshot::channel();
        self.spawn(async move |wallet| {
            let _ = sender.send(work(wallet).await);
            Ok(())
        });
        async { result.await.unwrap_or_else(|_| Err(self.cause_of_stop().into())) }
    }

    /// Waits until the wallet is closed or its store fails, and gives the cause.
    pub async fn stopped(&self) -> WalletError {
        self.until_told(&Notify::new(), || Ok(false)).await.expect_err("only a stop ends this wait")
    }

    pub(crate) fn cause_of_stop(&self) -> WalletError {
        self.check_running().err().unwrap_or(WalletError::Closed)
    }

    /// Waits until `is_done`, which is asked again whenever background work ends.
    pub(crate) async fn until(
        &self,
        is_done: impl Fn() -> Result<bool, WalletError>,
    ) -> Result<(), WalletError> {
        while !is_done()? {
            self.check_running()?;
            self.0.progress.notified().await;
        }
        Ok(())
    }

    /// The same, for one of thousands of waiters: it is asked again only at `news`.
    pub(crate) async fn until_told(
        &self,
        news: &Notify,
        is_done: impl Fn() -> Result<bool, WalletError>,
    ) -> Result<(), WalletError> {
        while !is_done()? {
            self.check_running()?;
            select(news.notified(), self.0.stopped.notified()).await;
        }
        Ok(())
    }

    /// Repeats `attempt` for as long as the network is unavailable.
    pub(crate) async fn persist<T>(
        &self,
        attempt: impl AsyncFn(Client) -> Result<T, WalletError>,
    ) -> Result<T, WalletError> {
        let (mut backoff, start) = (self.client().backoff(), self.now());
        loop {
            match attempt(self.client().wanted_since(start)).await {
                Err(WalletError::Unavailable) => backoff.wait().await,
                result => return result,
            }
        }
    }
}
