//! A decided transaction's way to its end: spends saved, and then settles saved and recipients told.
//!
//! The log holds all that this takes, so any copy with the seed can do it, and each does until it finds
//! the transaction's `Ended` there.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use thistle_client::sync::Notify;
use thistle_client::{Error, Stalls, Standing};
use thistle_money::{Address, Coin, Lock, OneTimeKey, TxId};
use thistle_protocol::{Refusal, ShortCertificate, Time};
use thistle_store::{StoreExt, Table};

use crate::books::{Books, Fate};
use crate::finality::has_moved_on;
use crate::log::Record;
use crate::payout::is_batch;
use crate::plan::{Built, Plan, bare_coin};
use crate::settles::Unsettled;
use crate::telling::Telling;
use crate::{Waiting, Wallet, WalletError};

/// Transaction to its plan and whether an earlier release made it, until it has ended.
const OPEN: Table = Table(75);
/// An open transaction to [which of its lines are told](Wallet::told_lines), once anybody has asked.
const TOLD: Table = Table(111);

/// Until `Ended` is logged, other copies do the work again, and a watch-only one has no receipt.
/// It comes before an idle leader says that it rests, which would otherwise have to say so twice.
const ENDED_WITHIN: Duration = Duration::from_millis(100);

/// Who drafted a transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Author {
    ThisRun,
    Another,
    /// Its change may have been spent by such a release too.
    EarlierRelease,
}

/// A spend that is saved, and the vouches for its settle if that is still to be written.
struct Saved(Option<ShortCertificate>);

pub(crate) struct Transfer {
    pub built: Rc<Built>,
    pub opened_at: Time,
    author: Author,
    /// Where its inputs and their parents lie.
    places: Vec<Address>,
    /// The task that finishes it.
    task: Cell<Option<u64>>,
    is_saved: Cell<bool>,
    /// Notified when it is final, when an order gets its receipt, and at the end.
    changed: Notify,
    /// For each order, whether it has its receipt.
    is_done: RefCell<Vec<bool>>,
    telling: RefCell<Weak<Telling>>,
}

impl Transfer {
    pub fn is_saved(&self) -> bool {
        self.is_saved.get()
    }

    pub fn is_of_this_run(&self) -> bool {
        self.author == Author::ThisRun
    }

    /// The change that is still to come. Earlier releases spent some before it was saved.
    pub fn change_to_come(&self, books: &Books) -> u64 {
        let is_old = self.author == Author::EarlierRelease;
        let is_to_come = |it: &&Coin| !is_old || books.knows_coin(&it.input.key) == Ok(false);
        self.built.change.iter().filter(is_to_come).map(|coin| coin.input.amount.0).sum()
    }

    /// Whether a stalled cell keeps it from being final.
    pub fn is_stuck(&self, stalls: &Stalls) -> bool {
        !stalls.is_empty() && !self.is_saved() && self.places.iter().any(|it| stalls.contains(it))
    }
}

#[derive(Default)]
pub(crate) struct Transfers {
    open: RefCell<BTreeMap<TxId, Rc<Transfer>>>,
    /// Those that no task is finishing.
    idle: RefCell<Vec<TxId>>,
    /// The orders that an earlier run left wait until the wallet is asked to pay, to sync or to go online.
    awake: Cell<bool>,
    /// What the log has decided can no longer be stopped, so a search finishes that too.
    is_finishing: Cell<bool>,
}

impl Transfers {
    pub fn get(&self, transaction: &TxId) -> Option<Rc<Transfer>> {
        self.open.borrow().get(transaction).cloned()
    }

    pub fn all(&self) -> Vec<Rc<Transfer>> {
        self.open.borrow().values().cloned().collect()
    }

    pub fn has_idle(&self) -> bool {
        !self.idle.borrow().is_empty()
    }

    pub fn unsaved(&self) -> Vec<Rc<Transfer>> {
        self.open.borrow().values().filter(|it| !it.is_saved()).cloned().collect()
    }
}

impl Books {
    /// Has every later run finish the transaction. It `is_old` if an earlier release made it.
    pub(crate) fn keep_open(&mut self, built: &Built, is_old: bool) {
        self.store.save(OPEN, &built.id().0.0, &(&built.plan, is_old));
    }
}

impl Wallet {
    /// How many transactions of earlier releases are open, and wait for no stalled cell.
    pub(crate) fn moving_old_transfers(&self) -> u64 {
        let open = self.0.transfers.open.borrow();
        let old = open.values().filter(|it| it.author == Author::EarlierRelease);
        old.filter(|it| self.waiting_of(it) != Waiting::Stalled).count() as u64
    }

    /// Our transactions that are proposed, or have not ended.
    pub(crate) fn transfers_in_flight(&self) -> usize {
        self.0.transfers.open.borrow().len() + self.0.pool.borrow().proposals().count()
    }

    /// The same, but for those that wait for a stalled cell.
    pub(crate) fn moving_transfers(&self) -> u64 {
        let stalled = self.0.transfers.all().into_iter();
        let stalled = stalled.filter(|it| self.waiting_of(it) == Waiting::Stalled).count();
        (self.transfers_in_flight() - stalled) as u64
    }

    /// Those of them that other runs drafted.
    pub(crate) fn inherited_transfers(&self) -> u64 {
        let others = self.0.transfers.all().into_iter().filter(|it| it.author != Author::ThisRun);
        others.filter(|it| self.waiting_of(it) != Waiting::Stalled).count() as u64
    }

    pub(crate) fn waiting_of(&self, transfer: &Transfer) -> Waiting {
        let is_done = transfer.is_done.borrow();
        let mut untold = transfer.built.plan.orders.iter().zip(&*is_done).filter(|(_, it)| !**it);
        if !transfer.is_saved() {
            let is_stuck = transfer.is_stuck(&self.client().stalls());
            if is_stuck { Waiting::Stalled } else { Waiting::Saving }
        } else if untold.any(|(order, _)| !self.can_reach_recipients(order)) {
            Waiting::Stalled
        } else {
            Waiting::Telling
        }
    }

    /// For each line of each order, whether an inbox is known to have its note. No later run takes that back.
    pub(crate) fn told_lines(&self, transfer: &Transfer) -> Result<Vec<Vec<bool>>, WalletError> {
        let (id, orders) = (transfer.built.id(), &transfer.built.plan.orders);
        let none = || Vec::from_iter(orders.iter().map(|order| vec![false; order.lines.len()]));
        let mut told = self.read(|books| books.store.load(TOLD, &id.0.0))?.unwrap_or_else(none);
        if let Some(telling) = transfer.telling.borrow().upgrade() {
            for (position, lines) in told.iter_mut().enumerate() {
                (0..).zip(lines).for_each(|(line, it)| *it |= telling.is_told(position, line));
            }
            self.change(|books| books.store.save(TOLD, &id.0.0, &told))?;
        }
        Ok(told)
    }

    pub(crate) fn wake(&self) {
        if !self.0.transfers.awake.replace(true) {
            self.0.progress.notify_all();
        }
        self.begin_finishing();
    }

    /// From now on the wallet finishes the transactions that the log has decided. It wakes no order.
    pub(crate) fn begin_finishing(&self) {
        self.0.transfers.is_finishing.set(true);
        self.finish_transfers();
    }

    pub(crate) fn is_finishing(&self) -> bool {
        self.0.transfers.is_finishing.get()
    }

    pub(crate) fn is_awake(&self) -> bool {
        self.0.transfers.awake.get()
    }

    pub(crate) async fn awake(&self) -> Result<(), WalletError> {
        self.until(|| Ok(self.is_awake())).await
    }

    /// Picks up the transactions that an earlier run left unfinished.
    pub(crate) fn reload_transfers(&self) -> Result<(), WalletError> {
        for (_, (plan, is_old)) in self.read(|books| books.range(OPEN, &[], usize::MAX))? {
            let author = if is_old { Author::EarlierRelease } else { Author::Another };
            self.track(self.build(plan)?, author)?;
        }
        Ok(())
    }

    /// The coins that the books have only add hints for walks to genesis.
    pub(crate) fn build(&self, plan: Plan) -> Result<Rc<Built>, WalletError> {
        let mut coins = Vec::new();
        for input in &plan.inputs {
            let coin = self.read(|books| books.coin(&input.key))?;
            coins.push(coin.unwrap_or_else(|| bare_coin(*input)));
        }
        Built::new(plan, &coins, &self.0.keys).map(Rc::new)
    }

    /// Enters a decided transaction in the books, once.
    pub(crate) fn open_transfer(
        &self,
        built: Rc<Built>,
        author: Author,
    ) -> Result<(), WalletError> {
        let id = built.id();
        if self.0.transfers.get(&id).is_some()
            || matches!(self.read(|books| books.fate(&id))?, Some(Fate::Paid | Fate::Burnt))
        {
            return Ok(());
        }
        for input in &built.plan.inputs {
            if self.read(|books| books.coin(&input.key))?.is_none() {
                // Change is spent only once it is final.
                let is_parent =
                    |it: &Rc<Transfer>| it.built.change.iter().any(|it| it.input.key == input.key);
                if let Some(parent) = self.0.transfers.unsaved().into_iter().find(is_parent) {
                    self.mark_saved(&parent)?;
                }
            }
            self.write(|books| books.bind_coin(&input.key))?;
            self.0.pool.borrow_mut().forget(&input.key);
        }
        self.change(|books| books.keep_open(&built, author == Author::EarlierRelease))?;
        if author != Author::ThisRun || built.plan.ids().any(is_batch) {
            self.give_way_to(&built.plan.orders)?;
        }
        self.track(built, author)
    }

    fn track(&self, built: Rc<Built>, author: Author) -> Result<(), WalletError> {
        let (id, mut places, mut is_done) = (built.id(), Vec::new(), Vec::new());
        for input in &built.plan.inputs {
            let coin = self.read(|books| books.coin(&input.key))?;
            let keys = coin.iter().flat_map(parents_of).chain([&input.key]);
            places.extend(keys.map(OneTimeKey::address));
        }
        let is_saved = self.read(|books| books.fate(&id))? == Some(Fate::Paid);
        for order in &built.plan.orders {
            is_done.push(is_saved && self.read(|books| books.receipt_for(order))?.is_some());
        }
        let transfer = Transfer {
            built,
            opened_at: self.now(),
            author,
            places,
            task: Cell::new(None),
            is_saved: Cell::new(is_saved),
            changed: Notify::new(),
            is_done: RefCell::new(is_done),
            telling: RefCell::default(),
        };
        self.0.transfers.open.borrow_mut().insert(id, Rc::new(transfer));
        if author != Author::ThisRun {
            self.0.transfers.idle.borrow_mut().push(id);
        }
        Ok(())
    }

    /// Starts to finish what other runs have left open. It is for a copy that has just caught up, since
    /// most transactions that it meets on the way have ended a few entries later.
    pub(crate) fn finish_transfers(&self) {
        if self.is_finishing() {
            for id in self.0.transfers.idle.take() {
                self.finish_transfer(&id);
            }
        }
    }

    /// Starts to finish one, if it is open.
    pub(crate) fn finish_transfer(&self, transaction: &TxId) {
        let Some(transfer) = self.0.transfers.get(transaction) else { return };
        if self.is_watch_only() || transfer.task.get().is_some() || !self.may_finish(transaction) {
            return;
        }
        let work = {
            let transfer = Rc::clone(&transfer);
            async move |wallet: Wallet| {
                let is_burnt = !wallet.settle_and_tell(&transfer).await?;
                let transaction = transfer.built.id();
                transfer.task.set(None);
                if wallet.close_transfer(&transaction, is_burnt)? {
                    wallet.change(|it| it.log_later(Record::Ended { transaction, is_burnt }))?;
                    wallet.archive_within(ENDED_WITHIN);
                }
                Ok(())
            }
        };
        transfer.task.set(Some(self.spawn(work)));
    }

    /// False if the transaction can never be final.
    async fn settle_and_tell(&self, transfer: &Transfer) -> Result<bool, WalletError> {
        let locks = || transfer.built.assembled.locks();
        let saved = try_join_all(locks().map(|lock| self.save_input(transfer, lock))).await?;
        let Some(vouches) = saved.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
        let telling = Rc::new(self.tell(&transfer.built, &transfer.is_done.borrow())?);
        transfer.telling.replace(Rc::downgrade(&telling));
        let settles =
            locks().zip(vouches).map(|(lock, Saved(it))| self.settle_input(transfer, lock, it));
        if try_join_all(settles).await?.contains(&false) {
            return Ok(false);
        }
        self.mark_saved(transfer)?;
        let conclude = async |position| {
            telling.await_order(position).await;
            self.conclude_order(transfer, position)
        };
        try_join_all((0..transfer.built.plan.orders.len()).map(conclude)).await?;
        Ok(true)
    }

    /// Gets one input's spend saved. `None` if it can never be settled.
    async fn save_input(
        &self,
        transfer: &Transfer,
        lock: Lock,
    ) -> Result<Option<Saved>, WalletError> {
        let (keys, assembled) = (self.0.keys.spending()?, &transfer.built.assembled);
        self.persist(async |client| {
            if transfer.is_saved() {
                return Ok(Some(Saved(None)));
            }
            // The import of an old wallet may have yet to find the coin.
            let coin = self.read(|books| books.coin(&lock.key))?.ok_or(WalletError::Unavailable)?;
            let spend = keys.sign(assembled, &coin).map_err(|_| WalletError::NewerFormat)?;
            match self.write_spend(&client, &spend).await {
                Ok(vouches) => Ok(Some(Saved(Some(vouches)))),
                // A burn does not undo a settle that was saved before it.
                Err(Error::Burnt(_)) => {
                    Ok(self.settle_input(transfer, lock, None).await?.then_some(Saved(None)))
                }
                Err(Error::Refused(Refusal::ParentBurnt)) => Ok(None),
                Err(_) => Err(WalletError::Unavailable),
            }
        })
        .await
    }

    /// Gets one input's settle saved. False if its key was burnt first.
    async fn settle_input(
        &self,
        transfer: &Transfer,
        lock: Lock,
        vouches: Option<ShortCertificate>,
    ) -> Result<bool, WalletError> {
        self.persist(async |client| {
            let settle = self.settle(&client, lock, vouches.clone());
            if transfer.is_saved() {
                if transfer.author != Author::EarlierRelease {
                    return Ok(true);
                }
                // Such a transaction counts by its spends alone, and its settles may be unwritten.
                return match self.unless_stalled(|| lock.address(), settle).await {
                    Some(Err(Unsettled::Unanswered)) => Err(WalletError::Unavailable),
                    _ => Ok(true),
                };
            }
            match settle.await {
                Ok(_) => Ok(true),
                Err(Unsettled::Burnt) if transfer.author == Author::EarlierRelease => {
                    Ok(has_moved_on(&client, &transfer.built.assembled).await?)
                }
                Err(Unsettled::Burnt) => Ok(false),
                Err(_) => Err(WalletError::Unavailable),
            }
        })
        .await
    }

    fn mark_saved(&self, transfer: &Transfer) -> Result<(), WalletError> {
        if !transfer.is_saved.replace(true) {
            let is_old = transfer.author == Author::EarlierRelease;
            self.write(|books| books.record_sent(&transfer.built, is_old))?;
            if self.is_online() && transfer.author == Author::ThisRun {
                // So that the payments which use the change need not.
                let client = self.client();
                transfer.built.change.iter().for_each(|it| client.look_up(it.input.key.address()));
            }
            transfer.changed.notify_all();
            self.coins_changed();
        }
        Ok(())
    }

    fn conclude_order(&self, transfer: &Transfer, position: usize) -> Result<(), WalletError> {
        if !std::mem::replace(&mut transfer.is_done.borrow_mut()[position], true) {
            let (built, order) = (&transfer.built, &transfer.built.plan.orders[position]);
            self.change(|books| books.save_receipt(order, || built.receipt(position)))?;
            transfer.changed.notify_all();
        }
        Ok(())
    }

    /// Ends a transaction. False if it was not open.
    pub(crate) fn close_transfer(&self, id: &TxId, is_burnt: bool) -> Result<bool, WalletError> {
        let Some(transfer) = self.0.transfers.open.borrow_mut().remove(id) else {
            return Ok(false);
        };
        transfer.task.take().into_iter().for_each(|task| self.abort(task));
        self.0.transfers.idle.borrow_mut().retain(|it| it != id);
        self.change(|books| {
            [OPEN, TOLD].into_iter().for_each(|it| books.store.delete(it, &id.0.0))
        })?;
        // A burn does not undo what this copy saw saved before it.
        if is_burnt && !transfer.is_saved() {
            self.write(|books| books.record_burnt(&transfer.built))?;
        } else {
            self.mark_saved(&transfer)?;
            let mut orders = 0..transfer.built.plan.orders.len();
            orders.try_for_each(|position| self.conclude_order(&transfer, position))?;
        }
        transfer.changed.notify_all();
        self.coins_changed();
        Ok(true)
    }

    /// Finishes the transaction, and waits until it has ended or the order at `position` has its receipt.
    pub(crate) async fn await_order(&self, transaction: &TxId, position: usize) {
        self.finish_transfer(transaction);
        while let Some(transfer) = self.0.transfers.get(transaction)
            && !transfer.is_done.borrow()[position]
        {
            transfer.changed.notified().await;
        }
    }

    pub(crate) async fn await_saved(&self, transaction: &TxId) {
        while let Some(transfer) = self.0.transfers.get(transaction).filter(|it| !it.is_saved()) {
            transfer.changed.notified().await;
        }
    }

    /// Finds out which transactions of other runs are final by now. It writes nothing to the network.
    pub(crate) async fn check_transfers(&self) -> Result<(), WalletError> {
        let check = async |transfer: Rc<Transfer>| {
            let (client, id) = (self.client(), transfer.built.id());
            // Earlier releases wrote no settles, and whoever spends an output does.
            let ask = async |lock: Lock| match transfer.author {
                Author::EarlierRelease => {
                    client.standing(lock.key).await.map(|it| it == Standing::Saved(id))
                }
                _ => client.is_settled(lock).await,
            };
            let read = async |lock: Lock| self.unless_stalled(|| lock.address(), ask(lock)).await;
            let found = join_all(transfer.built.assembled.locks().map(read)).await;
            if found.iter().all(|it| *it == Some(Ok(true))) {
                if self.0.transfers.get(&id).is_some() {
                    self.mark_saved(&transfer)?;
                }
            } else if found.iter().flatten().any(Result::is_err) && !transfer.is_saved() {
                return Err(WalletError::Unavailable);
            }
            Ok(())
        };
        let others = self.0.transfers.unsaved().into_iter();
        try_join_all(others.filter(|it| it.author != Author::ThisRun).map(check)).await.map(drop)
    }
}

fn parents_of(coin: &Coin) -> impl Iterator<Item = &OneTimeKey> {
    coin.origin.summary.iter().flat_map(|summary| &summary.keys)
}
