//! A decided transaction's way to its end: spends saved, and then settles saved and recipients told.
//!
//! The log holds all that this takes, so any copy with the seed can do it, and each does until it finds
//! the transaction's `Ended` there. So does a desk, if the log has the signatures too.

mod pace;
mod payees;
mod proof;
mod telling;
mod waiting;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::rc::{Rc, Weak};

use futures_util::future::{join_all, try_join_all};
use thistle_books::log::Plain;
use thistle_books::{Author, Built, Fate, IdState, Open, Plan, WalletError};
use thistle_client::sync::Notify;
use thistle_client::{Error, Standing};
use thistle_money::{Coin, Lock, Spend, TxId};
use thistle_protocol::{Refusal, ShortCertificate, Time};

pub use proof::{PaymentProof, ProofError};
pub use waiting::Waiting;

use crate::context::{Result, Unsettled, has_moved_on, part};
use payees::Payees;
use telling::{Posts, Telling};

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

part! {
    pub(crate) struct Transfers(context) {
        open: RefCell<BTreeMap<TxId, Rc<Transfer>>>,
        /// Those that no task is finishing.
        idle: RefCell<Vec<TxId>>,
        /// The orders that an earlier run left wait until the wallet is asked to pay, to sync or to go online.
        awake: Cell<bool>,
        /// What the log has decided can no longer be stopped, so a search finishes that too.
        is_finishing: Cell<bool>,
    /// The open transactions that a rescue has found safe to sign.
        cleared: RefCell<BTreeSet<TxId>>,
        posts: Posts,
        payees: Payees,
    }
}

impl Transfers {
    pub fn get(&self, transaction: &TxId) -> Option<Rc<Transfer>> {
        self.open.borrow().get(transaction).cloned()
    }

    pub fn all(&self) -> Vec<Rc<Transfer>> {
        self.open.borrow().values().cloned().collect()
    }

    pub fn count_open(&self) -> usize {
        self.open.borrow().len()
    }

    pub fn has_idle(&self) -> bool {
        !self.idle.borrow().is_empty()
    }

    pub fn unsaved(&self) -> Vec<Rc<Transfer>> {
        self.open.borrow().values().filter(|it| !it.is_saved()).cloned().collect()
    }

    pub fn unfinished_since(&self) -> Result<Option<u64>> {
        let date = |it: Rc<Transfer>| self.read(|books| books.date_of_transfer(&it.built));
        Ok(self.unsaved().into_iter().map(date).collect::<Result<Vec<_>>>()?.into_iter().min())
    }

    /// How many transactions of earlier releases are open, and wait for no stalled cell.
    pub fn moving_old_transfers(&self) -> u64 {
        let open = self.open.borrow();
        let old = open.values().filter(|it| it.author == Author::EarlierRelease);
        old.filter(|it| self.waiting_of(it) != Waiting::Stalled).count() as u64
    }

    /// Those of them that other runs drafted.
    pub fn inherited_transfers(&self) -> u64 {
        let others = self.all().into_iter().filter(|it| it.author != Author::ThisRun);
        others.filter(|it| self.waiting_of(it) != Waiting::Stalled).count() as u64
    }

    pub fn waiting_of(&self, transfer: &Transfer) -> Waiting {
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
    pub fn told_lines(&self, transfer: &Transfer) -> Result<Vec<Vec<bool>>> {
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

    pub fn wake(&self) {
        if !self.awake.replace(true) {
            self.signal.notify_all();
        }
        self.begin_finishing();
    }

    /// From now on the wallet finishes the transactions that the log has decided. It wakes no order.
    pub fn begin_finishing(&self) {
        self.is_finishing.set(true);
        self.finish_transfers();
    }

    pub fn is_finishing(&self) -> bool {
        self.is_finishing.get()
    }

    pub fn is_awake(&self) -> bool {
        self.awake.get()
    }

    pub async fn awake(&self) -> Result<()> {
        self.until([&self.signal], || Ok(self.is_awake())).await
    }

    /// Starts to finish what other runs have left open. It is for a copy that has just caught up, since
    /// most transactions that it meets on the way have ended a few entries later.
    pub fn finish_transfers(&self) {
        if self.is_finishing() {
            for id in self.idle.take() {
                self.finish_transfer(&id);
            }
        }
    }

    /// Starts to finish one, if it is open.
    pub fn finish_transfer(&self, transaction: &TxId) {
        let Some(transfer) = self.get(transaction) else { return };
        if self.is_watch_only() || transfer.task.get().is_some() || !self.may_finish(transaction) {
            return;
        }
        let work = {
            let transfer = Rc::clone(&transfer);
            async move |this: Rc<Transfers>| {
                let is_burnt = !this.settle_and_tell(&transfer).await?;
                let transaction = transfer.built.id();
                transfer.task.set(None);
                if this.close_transfer(&transaction, is_burnt)? {
                    this.change(|it| it.log_later(Plain::Ended { transaction, is_burnt }))?;
                    this.archive_end(is_burnt);
                }
                Ok(())
            }
        };
        transfer.task.set(Some(self.spawn(work)));
    }

    /// False if the transaction can never be final.
    async fn settle_and_tell(&self, transfer: &Transfer) -> Result<bool> {
        // A rescue may find it final although a stalled cell hides a parent.
        for parent in transfer.parents().filter(|_| !(self.is_rescued() && transfer.is_saved())) {
            self.finish_transfer(parent);
            self.await_saved(parent).await;
            if self.read(|books| books.fate(parent))? == Some(Fate::Burnt) {
                return Ok(false);
            }
        }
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
    async fn save_input(&self, transfer: &Transfer, lock: Lock) -> Result<Option<Saved>> {
        if transfer.presigned.is_none() && !self.can_sign() {
            // Only the copy that has proposed it, or another with the seed, can write the spend.
            return Ok(self.settle_input(transfer, lock, None).await?.then_some(Saved(None)));
        }
        self.persist(async |client| {
            if transfer.is_saved() {
                return Ok(Some(Saved(None)));
            }
            // The import of an old wallet may have yet to find the coin.
            let coin = self.read(|books| books.coin(&lock.key))?.ok_or(WalletError::Unavailable)?;
            let spend = self.spend_of(transfer, coin).ok_or(WalletError::NewerFormat)?;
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

    /// A transaction that brings its signatures may be anybody's who has a desk's key, so no copy ever signs it.
    fn spend_of(&self, transfer: &Transfer, coin: Coin) -> Option<Spend> {
        let (assembled, key) = (&transfer.built.assembled, coin.input.key);
        let Some(presigned) = &transfer.presigned else {
            return self.keys.spending().ok()?.sign(assembled, &coin).ok();
        };
        let signatures = presigned.signatures.open(assembled.id(), self.keys.logging().ok()?)?;
        let (_, signature) = assembled.locks().zip(signatures).find(|(it, _)| it.key == key)?;
        assembled.signed_spend(key, signature, coin.origin).ok()
    }

    /// Gets one input's settle saved. False if its key was burnt first.
    async fn settle_input(
        &self,
        transfer: &Transfer,
        lock: Lock,
        vouches: Option<ShortCertificate>,
    ) -> Result<bool> {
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
    pub async fn await_order(&self, transaction: &TxId, position: usize) {
        self.finish_transfer(transaction);
        while let Some(transfer) = self.get(transaction)
            && !transfer.done()[position]
        {
            transfer.changed.notified().await;
        }
    }

    pub async fn await_saved(&self, transaction: &TxId) {
        while let Some(transfer) = self.get(transaction).filter(|it| !it.is_saved()) {
            transfer.changed.notified().await;
        }
    }

    /// Finds out which transactions of other runs are final by now. It writes nothing to the network.
    pub async fn check_transfers(&self) -> Result<()> {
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
                if self.get(&id).is_some() {
                    self.mark_saved(&transfer)?;
                }
            } else if found.iter().flatten().any(Result::is_err) && !transfer.is_saved() {
                return Err(WalletError::Unavailable);
            }
            Ok(())
        };
        let others = self.unsaved().into_iter();
        try_join_all(others.filter(|it| it.author != Author::ThisRun).map(check)).await.map(drop)
    }

    pub fn build(&self, plan: Plan) -> Result<Rc<Built>> {
        self.consult(|books| books.build(plan))
    }

    fn mark_saved(&self, transfer: &Transfer) -> Result<()> {
        if transfer.is_saved() { Ok(()) } else { self.write(|books| books.mark_saved(transfer)) }
    }

    fn conclude_order(&self, transfer: &Transfer, position: usize) -> Result<()> {
        let is_done = transfer.done()[position];
        if is_done { Ok(()) } else { self.change(|books| books.conclude_order(transfer, position)) }
    }

    pub fn on_decided(&self, open: Rc<Open>) {
        let (id, opened_at) = (open.built.id(), self.now());
        if !open.is_of_this_run() {
            self.idle.borrow_mut().push(id);
        }
        let (task, changed, telling) = Default::default();
        let transfer = Transfer { open, opened_at, task, changed, telling };
        self.open.borrow_mut().insert(id, Rc::new(transfer));
    }

    pub fn on_saved(&self, id: &TxId) {
        if let Some(transfer) = self.get(id).filter(|it| self.is_online() && it.is_of_this_run()) {
            // So that the payments which use the change need not.
            let client = self.client();
            transfer.built.change.iter().for_each(|it| client.look_up(it.input.key.address()));
        }
        self.on_changed(id);
    }

    pub fn on_changed(&self, id: &TxId) {
        self.get(id).inspect(|transfer| transfer.changed.notify_all());
        self.signal.notify_all();
    }

    pub fn on_ended(&self, id: &TxId) {
        let Some(transfer) = self.open.borrow_mut().remove(id) else { return };
        transfer.task.take().into_iter().for_each(|task| self.abort(task));
        self.idle.borrow_mut().retain(|it| it != id);
        transfer.changed.notify_all();
        self.signal.notify_all();
    }

    /// The open transaction that has taken the id.
    pub fn transfer_of(&self, id: &str) -> Result<Option<Rc<Transfer>>> {
        Ok(match self.read(|books| books.id_state(id))? {
            IdState::Taken { transaction, .. } => self.get(&transaction),
            IdState::Open(_) => None,
        })
    }

    /// Finishes the transaction, if it is open, as far as the order with this id.
    pub async fn await_id(&self, transaction: &TxId, id: &str) {
        let Some(transfer) = self.get(transaction) else { return };
        let position =
            transfer.built.plan.orders.iter().position(|it| it.id.as_deref() == Some(id));
        if let Some(position) = position {
            self.await_order(transaction, position).await;
        }
    }

    /// A salvaged intent may never have been decided, and its coins may have signed another.
    pub fn may_finish(&self, transaction: &TxId) -> bool {
        !self.is_rescued() || self.cleared.borrow().contains(transaction)
    }

    pub fn clear_to_finish(&self, transactions: &[TxId]) {
        self.cleared.borrow_mut().extend(transactions);
    }

    pub fn forget_cleared(&self) {
        self.cleared.take();
    }
}
