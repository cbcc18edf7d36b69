//! A decided transaction's way to its end: spends saved, and then settles saved and recipients told.
//!
//! The log holds all that this takes, so any copy with the seed can do it, and each does until it finds
//! the transaction's `Ended` there.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::{Rc, Weak};

use futures_util::future::{join_all, try_join_all};
use thistle_books::log::Record;
use thistle_books::{Author, Built, Open, Plan};
use thistle_client::sync::Notify;
use thistle_client::{Error, Standing};
use thistle_money::{Lock, TxId};
use thistle_protocol::{Refusal, ShortCertificate, Time};

use crate::finality::has_moved_on;
use crate::settles::Unsettled;
use crate::telling::Telling;
use crate::{Waiting, Wallet, WalletError};

/// A spend that is saved, and the vouches for its settle if that is still to be written.
struct Saved(Option<ShortCertificate>);

pub(crate) struct Transfer {
    open: Rc<Open>,
    pub opened_at: Time,
    /// The task that finishes it.
    task: Cell<Option<u64>>,

    /// Notified when it is final, when an order gets its receipt, and at the end.
    changed: Notify,

    telling: RefCell<Weak<Telling>>,
}

impl Deref for Transfer {
    type Target = Open;

    fn deref(&self) -> &Open {
        &self.open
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
        let is_done = transfer.done();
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
        let mut told = self.read(|books| books.told_lines(&id))?.unwrap_or_else(none);
        if let Some(telling) = transfer.telling.borrow().upgrade() {
            for (position, lines) in told.iter_mut().enumerate() {
                (0..).zip(lines).for_each(|(line, it)| *it |= telling.is_told(position, line));
            }
            self.change(|books| books.set_told_lines(&id, &told))?;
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
                    wallet.archive_end(is_burnt);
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
        let telling = Rc::new(self.tell(&transfer.built, &transfer.done())?);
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

    /// Finishes the transaction, and waits until it has ended or the order at `position` has its receipt.
    pub(crate) async fn await_order(&self, transaction: &TxId, position: usize) {
        self.finish_transfer(transaction);
        while let Some(transfer) = self.0.transfers.get(transaction)
            && !transfer.done()[position]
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

    pub(crate) fn build(&self, plan: Plan) -> Result<Rc<Built>, WalletError> {
        self.consult(|books| books.build(plan))
    }

    fn mark_saved(&self, transfer: &Transfer) -> Result<(), WalletError> {
        if transfer.is_saved() { Ok(()) } else { self.write(|books| books.mark_saved(transfer)) }
    }

    fn conclude_order(&self, transfer: &Transfer, position: usize) -> Result<(), WalletError> {
        let is_done = transfer.done()[position];
        if is_done { Ok(()) } else { self.change(|books| books.conclude_order(transfer, position)) }
    }

    /// Ends a transaction. False if it was not open.
    pub(crate) fn close_transfer(&self, id: &TxId, is_burnt: bool) -> Result<bool, WalletError> {
        if !self.read(|books| Ok(books.is_open(id)))? {
            return Ok(false);
        }
        self.write(|books| books.close_transfer(id, is_burnt)).map(|()| true)
    }

    pub(crate) fn on_decided(&self, open: Rc<Open>) {
        let (id, opened_at) = (open.built.id(), self.now());
        if !open.is_of_this_run() {
            self.0.transfers.idle.borrow_mut().push(id);
        }
        let (task, changed, telling) = Default::default();
        let transfer = Transfer { open, opened_at, task, changed, telling };
        self.0.transfers.open.borrow_mut().insert(id, Rc::new(transfer));
    }

    pub(crate) fn on_saved(&self, id: &TxId) {
        if let Some(transfer) =
            self.0.transfers.get(id).filter(|it| self.is_online() && it.is_of_this_run())
        {
            // So that the payments which use the change need not.
            let client = self.client();
            transfer.built.change.iter().for_each(|it| client.look_up(it.input.key.address()));
        }
        self.on_changed(id);
    }

    pub(crate) fn on_changed(&self, id: &TxId) {
        self.0.transfers.get(id).inspect(|transfer| transfer.changed.notify_all());
    }

    pub(crate) fn on_ended(&self, id: &TxId) {
        let Some(transfer) = self.0.transfers.open.borrow_mut().remove(id) else { return };
        transfer.task.take().into_iter().for_each(|task| self.abort(task));
        self.0.transfers.idle.borrow_mut().retain(|it| it != id);
        transfer.changed.notify_all();
    }
}
