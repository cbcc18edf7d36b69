//! One thread of real wallets. They share a socket and a routing cache, and store in memory.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ops::ControlFlow,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard, mpsc::Sender},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures_channel::mpsc::UnboundedReceiver;
use futures_util::{StreamExt, stream};
use thistle_client::{Client, Host, Operation, Settled};
use thistle_crypto::Hash;
use thistle_fleet::{Sent, Usage};
use thistle_log::Keys;
use thistle_money::{Address, Amount, NetworkId, Note, OneTimeKey, TxId, ViewKeys};
use thistle_overlay::Peer;
use thistle_protocol::Time;
use thistle_runtime::{Driver, now};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Kind, Payee, Payment, Receipt, Recipient, Seed, SendError, Wallet};

use super::{Clock, Cue, Encoded, Label, Memo, Milestones, Standing, Tidings, phones::Phones};

/// How many wallets or spends one thread checks at once, at the end.
const CHECKS_IN_FLIGHT: usize = 256;
/// How long one wallet may take to pay itself, on a network that has no faults yet.
const PROLOGUE_LIMIT: Duration = Duration::from_secs(120);
/// A thread gives up once so many of one cue's wallets have failed to.
const MAX_PROLOGUE_FAILURES: usize = 32;
/// How long a wallet that is being closed may take to log and clear what it has.
const CLOSING_LIMIT: Duration = Duration::from_secs(120);
/// A payer tells how it stands when a payment has taken this long.
const STUCK: Duration = Duration::from_secs(5);
const FROZEN_COINS_TOLD: usize = 64;
const SYNC_PAUSE: Duration = Duration::from_millis(200);
/// Once one check has run out of time the rest get this long, or a stalled group would hold up the report
/// for hours.
const SHORT_CHECK_LIMIT: Duration = Duration::from_secs(3);

/// What a thread needs to play wallets.
#[derive(Clone)]
pub struct Setting {
    connect: Arc<dyn Fn() -> Result<(Driver, Host)> + Send + Sync>,
    number: usize,
    pub clock: Clock,
    tidings: Sender<Tidings>,
}

/// What a wallet keeps when it is closed.
#[derive(Clone)]
pub struct Belongings {
    seed: Hash,
    store: MemoryStore,
}

pub struct Player {
    /// Its thread's.
    number: usize,
    client: Client,
    clock: Clock,
    tidings: Sender<Tidings>,
    wallets: RefCell<BTreeMap<u32, Rc<Holder>>>,
    phones: Rc<Phones>,
    /// From the intermission on: the spends to read back, with those saved since.
    saved_late: SavedLate,
    /// From the start of each transaction's first write to the end of its last, until that is told.
    writes: Rc<RefCell<BTreeMap<TxId, (Time, Time)>>>,
}

/// An open wallet.
struct Holder {
    wallet: Wallet,
    belongings: Belongings,
    /// Payments that keep it online. A departure may come before its arrival.
    reasons: Cell<isize>,
    /// Coins on their way for which it has no caches.
    cold_coins: Cell<isize>,
}

/// Plays wallets until told to finish. Its last tidings are always `Ended`.
pub fn play(
    connect: impl Fn() -> Result<(Driver, Host)> + Send + Sync + 'static,
    number: usize,
    clock: Clock,
    mut cues: UnboundedReceiver<Cue>,
    tidings: &Sender<Tidings>,
) {
    let setting = Setting { connect: Arc::new(connect), number, clock, tidings: tidings.clone() };
    setting.end(unless_it_panics(|| {
        let (mut driver, mut host, player) = setting.player()?;
        while driver.block_on(&mut host, player.obey(&mut cues))??.is_continue() {
            let usage = Usage::of_thread(&driver).plus(&player.phones.used());
            player.tell(Tidings::Used(number, usage));
        }
        Ok(())
    }));
}

pub fn unless_it_panics<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(anyhow!("it panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or("")))
    })
}

/// The keys that a player has yet to read back. It collects none until it is given a list.
#[derive(Clone, Default)]
struct SavedLate(Arc<Mutex<Option<Vec<OneTimeKey>>>>);

impl SavedLate {
    fn keys(&self) -> MutexGuard<'_, Option<Vec<OneTimeKey>>> {
        self.0.lock().expect("no holder panics")
    }

    fn watch(&self, host: &Host) {
        let this = self.clone();
        host.observe(move |report| {
            if let Operation::Write { result: Ok(_), .. }
            | Operation::Settle { result: Ok(Settled::Saved(_)), .. } = report.operation
                && let Some(keys) = &mut *this.keys()
            {
                keys.push(report.key);
            }
        });
    }
}

impl Setting {
    /// A player for the calling thread, with a new socket and a new transport key.
    pub fn player(&self) -> Result<(Driver, Host, Rc<Player>)> {
        let (connect, saved_late) = (Arc::clone(&self.connect), SavedLate::default());
        let (keys, sent) = (saved_late.clone(), Sent::here());
        // What a deputy saves is in the history too, so it must be read back.
        let connect = move || connect().inspect(|(_, host)| keys.watch(host));
        let (driver, host) = connect()?;
        driver.allow_deputies(&host, move || {
            sent.include_this_thread();
            connect()
        });
        let client = host.client().with_label(self.number as u64);
        let writes = Rc::new(RefCell::new(BTreeMap::new()));
        let spans = Rc::clone(&writes);
        host.observe(move |report| {
            if let Operation::Write { tx, .. } = report.operation {
                spans.borrow_mut().entry(tx).or_insert((report.start, report.end)).1 = report.end;
            }
        });
        let player = Rc::new(Player {
            number: self.number,
            saved_late,
            writes,
            phones: Phones::new(self.clone(), client.clone()),
            client,
            clock: self.clock,
            tidings: self.tidings.clone(),
            wallets: RefCell::default(),
        });
        Ok((driver, host, player))
    }

    /// Tells the run that the thread has ended.
    pub fn end(&self, ending: Result<()>) {
        _ = self
            .tidings
            .send(Tidings::Ended(self.number, ending.map_err(|error| format!("{error:#}"))));
    }
}

/// A client with no caches. It knows only the `seeds` of an up-to-date network file.
pub fn cold_client(client: &Client, seeds: &[Peer]) -> Client {
    let cold = client.cold();
    if seeds != client.network().seeds {
        cold.add_contacts(seeds);
    }
    cold
}

/// Where a wallet's log lies.
pub fn homes(keys: &ViewKeys, network: NetworkId) -> [Address; 3] {
    let (secret, owner) = (keys.derive("thistle/log", &network), keys.public().spend);
    Keys { secret, owner, signer: None }.homes()
}

impl Player {
    /// Returns when it is to be measured, and breaks when it has finished.
    pub async fn obey(
        self: &Rc<Self>,
        cues: &mut UnboundedReceiver<Cue>,
    ) -> Result<ControlFlow<()>> {
        loop {
            let cue = cues.next().await.context("the run has gone")?;
            let Some(cue) = self.phones.intercept(cue) else { continue };
            match cue {
                Cue::Open { wallet, seed, genesis_note } => {
                    let belongings = Belongings { seed, store: MemoryStore::new() };
                    self.open(wallet, belongings, genesis_note.as_ref().map(|note| &*note.0), 0)?
                }
                Cue::PayThemselves { wallets, coins } => {
                    let paid = stream::iter(wallets).map(|it| self.pay_itself(it, coins));
                    let failed = (paid.buffer_unordered(CHECKS_IN_FLIGHT))
                        .filter_map(async |it| it.err().map(|error| format!("{error:#}")));
                    let failed = failed.take(MAX_PROLOGUE_FAILURES).collect::<Vec<_>>().await;
                    ensure!(failed.len() < MAX_PROLOGUE_FAILURES, failed[0].clone());
                    self.tell(Tidings::PaidThemselves(self.number, failed));
                }
                Cue::Arrive { wallet, at_us, cold_seeds } => {
                    self.at(at_us, wallet, async move |player, holder| {
                        player.arrive(holder, cold_seeds.as_deref())
                    })?;
                }
                Cue::Depart { wallet, at_us } => {
                    self.at(at_us, wallet, async |_, holder| holder.add_reasons(-1))?
                }
                Cue::Warm { wallet } => {
                    let holder = self.holder(wallet)?;
                    if holder.cold_coins.replace(holder.cold_coins.get() - 1) == 1 {
                        holder.wallet.set_client(self.client.clone());
                    }
                }
                Cue::Pay { wallet, at_us, memo, to } => {
                    let recipient = |(Encoded(address), amount)| Recipient {
                        payee: Payee::Address(address),
                        amount: Amount(amount),
                        memo: memo.to_string(),
                    };
                    let recipients = to.into_iter().map(recipient).collect();
                    self.at(at_us, wallet, async move |player, holder| {
                        player.pay(wallet, holder, memo.label, recipients).await
                    })?;
                }
                Cue::Fund { wallet, index, key, amount } => {
                    let recipients = vec![Recipient {
                        payee: Payee::Key(key),
                        amount: Amount(amount),
                        memo: String::new(),
                    }];
                    self.at(0, wallet, async move |player, holder| {
                        player.pay(wallet, holder, Label::DoubleSpend(index), recipients).await
                    })?;
                }
                Cue::Import { wallet, note } => self.holder(wallet)?.wallet.import(&note.0)?,
                Cue::BecomePhones => {
                    for (number, holder) in self.wallets.take() {
                        self.phones.add(number, holder.close()?);
                    }
                }
                Cue::Close => {
                    for holder in self.wallets.take().values() {
                        self.tidy_up(&holder.wallet).await;
                        holder.close()?;
                    }
                    return Ok(ControlFlow::Break(()));
                }
                Cue::PutAway => {
                    for (number, belongings) in self.phones.put_away().await {
                        self.open(number, belongings, None, 0)?;
                    }
                    self.tell(Tidings::PutAway);
                }
                Cue::Measure => return Ok(ControlFlow::Continue(())),
                Cue::Intermission => *self.saved_late.keys() = Some(Vec::new()),
                Cue::ReadBack(keys) => self.saved_late.keys().get_or_insert_default().extend(keys),
                Cue::Finish { limit, budget } => {
                    let wallets_synced = self.check_balances(&Checks::begin(limit, budget)).await;
                    let cells =
                        self.client.stalls().cells().iter().map(ToString::to_string).collect();
                    let listed = (self.number, cells);
                    let saved = self.saved_late.keys().take().unwrap_or_default();
                    let spends_reread = self.read_back(saved, &Checks::begin(limit, budget)).await;
                    self.tell(Tidings::Checked { listed, wallets_synced, spends_reread });
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
    }

    fn tell(&self, tidings: Tidings) {
        _ = self.tidings.send(tidings);
    }

    fn holder(&self, wallet: u32) -> Result<Rc<Holder>> {
        self.wallets
            .borrow()
            .get(&wallet)
            .cloned()
            .with_context(|| format!("wallet {wallet} is not open"))
    }

    fn at(
        self: &Rc<Self>,
        at_us: u64,
        wallet: u32,
        act: impl AsyncFnOnce(&Self, &Holder) + 'static,
    ) -> Result<()> {
        let (player, holder) = (Rc::clone(self), self.holder(wallet)?);
        self.client.spawn(async move {
            player.client.sleep_until(player.clock.local(at_us)).await;
            act(&player, &holder).await;
        });
        Ok(())
    }

    pub fn open(
        &self,
        number: u32,
        belongings: Belongings,
        genesis_note: Option<&Note>,
        unix_ms_at_open: u64,
    ) -> Result<()> {
        let clock = thistle_wallet::Clock::Simulated { unix_ms_at_open };
        let config = Config { wait_for_funds: true, clock, ..Config::default() };
        let (store, seed) = (Box::new(belongings.store.clone()), Seed(belongings.seed.0));
        let wallet = Wallet::open(self.client.clone(), store, &seed, config)?;
        genesis_note.map_or(Ok(()), |note| wallet.import(note))?;
        let (clock, tidings) = (self.clock, self.tidings.clone());
        // A busy wallet cannot be offline for one payment and online for the rest. It leaves that note alone.
        wallet.hold_notes(move |memo| {
            Memo::parse(memo).is_some_and(|memo| now() < clock.local(memo.claim_us))
        });
        wallet.observe(move |entry| {
            if let (Kind::Received { .. }, Some(Memo { label, .. })) =
                (&entry.kind, Memo::parse(&entry.memo))
            {
                let (at_us, latest_us, key, amount) =
                    (clock.run_us(now().0), clock.latest_us(now().0), entry.key, entry.amount.0);
                _ = tidings.send(Tidings::Credit {
                    wallet: number,
                    at_us,
                    latest_us,
                    label,
                    key,
                    amount,
                });
            }
        });
        let holder = Holder { wallet, belongings, reasons: Cell::new(0), cold_coins: Cell::new(0) };
        self.wallets.borrow_mut().insert(number, Rc::new(holder));
        Ok(())
    }

    fn arrive(&self, holder: &Holder, cold_seeds: Option<&[Peer]>) {
        if let Some(seeds) = cold_seeds
            && holder.cold_coins.replace(holder.cold_coins.get() + 1) >= 0
        {
            holder.wallet.set_client(cold_client(&self.client, seeds));
        }
        holder.add_reasons(1);
        holder.wallet.release_notes();
    }

    async fn pay(&self, wallet: u32, holder: &Holder, label: Label, recipients: Vec<Recipient>) {
        let amount = recipients.iter().map(|recipient| recipient.amount.0).sum();
        let (mut backoff, ordered_us) = (self.client.backoff(), self.clock.run_us(now().0));
        let mut send = pin!(async {
            loop {
                match holder.wallet.send(Payment { id: None, recipients: recipients.clone() }).await
                {
                    Err(SendError::Busy) => backoff.wait().await,
                    result => return result,
                }
            }
        });
        let quick = self.client.timeout(STUCK, &mut send).await;
        if let (None, Label::Payment(index)) = (&quick, label) {
            self.tell(Tidings::Stuck(index, self.standing(&holder.wallet)));
        }
        let sent = if let Some(sent) = quick { sent } else { send.await };
        let Receipt { transaction: tx, outputs, mut origins, .. } = match sent {
            Ok(receipt) => receipt,
            Err(error) => return self.tell(Tidings::Remark(format!("a send failed: {error}"))),
        };
        let at_us = self.clock.run_us(now().0);
        let milestones = self.writes.borrow_mut().remove(&tx).map(|(start, end)| Milestones {
            ordered_us,
            signed_us: self.clock.run_us(start.0),
            written_us: self.clock.run_us(end.0),
        });
        self.tell(match label {
            Label::Payment(index) => {
                let lead = Encoded(outputs[0].source);
                Tidings::Paid { wallet, at_us, index, amount, tx, lead, milestones }
            }
            Label::DoubleSpend(index) => Tidings::Funded {
                wallet,
                index,
                coin: Encoded(Box::new((outputs[0], origins.remove(0)))),
            },
        });
    }

    fn standing(&self, wallet: &Wallet) -> Standing {
        let (balance, stalls) = (wallet.balance(), self.client.stalls());
        let homes =
            (!stalls.is_empty()).then(|| homes(wallet.view_keys(), self.client.network().id()));
        Standing {
            spendable: balance.spendable.0,
            pending: balance.pending.0,
            frozen: balance.frozen.0,
            homes_listed: homes.iter().flatten().filter(|it| stalls.contains(it)).count(),
        }
    }

    /// Logs and clears now what a wallet that stayed open would within a minute.
    async fn tidy_up(&self, wallet: &Wallet) {
        wallet.go_offline();
        let archive = async {
            while wallet.archive().await.is_err() {
                self.client.sleep(SYNC_PAUSE).await;
            }
        };
        if self.client.timeout(CLOSING_LIMIT, archive).await.is_none() {
            self.tell(Tidings::Remark("a phone was closed with records left to log".to_owned()));
        }
    }

    async fn pay_itself(&self, number: u32, coins: u64) -> Result<()> {
        let wallet = &self.holder(number)?.wallet;
        let address = wallet.view_keys().public().address(self.client.network().id());
        let amount = wallet.balance().spendable;
        let shares = (0..coins).map(|coin| amount.0 / coins + u64::from(coin < amount.0 % coins));
        let recipient = |share| Recipient {
            payee: Payee::Address(address),
            amount: Amount(share),
            memo: String::new(),
        };
        let recipients = shares.filter(|share| *share > 0).map(recipient).collect();
        let work = async {
            wallet.send(Payment { id: None, recipients }).await?;
            while wallet.sync().await.is_err() || wallet.balance().spendable != amount {
                self.client.sleep(SYNC_PAUSE).await;
            }
            Ok(())
        };
        let done = self.client.timeout(PROLOGUE_LIMIT, work).await;
        done.unwrap_or_else(|| Err(anyhow!("it ran out of time")))
            .with_context(|| format!("wallet {number} could not pay itself"))
    }

    /// Each wallet checks its coins against the network, and tells its balance.
    async fn check_balances(&self, checks: &Checks) -> usize {
        let check = async |(number, holder): (u32, Rc<Holder>)| {
            let wallet = &holder.wallet;
            let has_begun = Cell::new(false);
            let settle = async {
                has_begun.set(true);
                wallet.go_offline();
                while wallet.sync().await.is_err() || wallet.balance().pending != Amount::ZERO {
                    self.client.sleep(SYNC_PAUSE).await;
                }
            };
            let has_failed = checks.fails(&self.client, settle).await;
            if has_failed {
                self.tell(Tidings::Remark("a wallet could not finish its last sync".to_owned()));
            }
            let balance = wallet.balance();
            // One that had no time to sync still goes by an old list of stalled cells.
            let frozen = if has_begun.get() { balance.frozen.0 } else { 0 };
            let coins = if frozen > 0 { wallet.coins().unwrap_or_default() } else { Vec::new() };
            self.tell(Tidings::Balance {
                coins: coins.iter().take(FROZEN_COINS_TOLD).map(|coin| coin.key).collect(),
                wallet: number,
                spendable: balance.spendable.0 + balance.frozen.0 - frozen,
                pending: balance.pending.0,
                frozen,
                has_synced: has_begun.get() && !has_failed,
            });
            wallet.close();
        };
        stream::iter(self.wallets.take()).for_each_concurrent(CHECKS_IN_FLIGHT, check).await;
        checks.done.get()
    }

    /// Reads saved spends, so that the history shows any that was lost.
    async fn read_back(&self, keys: Vec<OneTimeKey>, checks: &Checks) -> usize {
        let check = async |key: OneTimeKey| {
            let read = async {
                while self.client.read(key).await.is_err() {
                    self.client.sleep(SYNC_PAUSE).await;
                }
            };
            if checks.fails(&self.client, read).await {
                self.tell(Tidings::Unreadable(key));
            }
        };
        stream::iter(keys).for_each_concurrent(CHECKS_IN_FLIGHT, check).await;
        checks.done.get()
    }
}

/// One step of the last checks.
struct Checks {
    limit: Cell<Duration>,
    deadline: Option<Time>,
    done: Cell<usize>,
}

impl Checks {
    fn begin(limit: Duration, budget: Option<Duration>) -> Self {
        Self {
            limit: Cell::new(limit),
            deadline: budget.map(|budget| now() + budget),
            done: Cell::new(0),
        }
    }

    /// Whether `check` ran out of time. One that would begin after the deadline is left out.
    async fn fails(&self, client: &Client, check: impl Future<Output = ()>) -> bool {
        if self.deadline.is_some_and(|deadline| now() > deadline) {
            return false;
        }
        let has_failed = client.timeout(self.limit.get(), check).await.is_none();
        if has_failed {
            self.limit.set(SHORT_CHECK_LIMIT);
        } else {
            self.done.update(|count| count + 1);
        }
        has_failed
    }
}

impl Holder {
    fn close(&self) -> Result<Belongings> {
        self.wallet.flush()?;
        self.wallet.close();
        Ok(self.belongings.clone())
    }

    fn add_reasons(&self, change: isize) {
        self.reasons.update(|count| count + change);
        if self.reasons.get() > 0 { self.wallet.go_online() } else { self.wallet.go_offline() }
    }
}
