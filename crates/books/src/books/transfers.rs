//! The transactions that are decided, and have not ended.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Stalls;
use thistle_money::{Address, Coin, OneTimeKey, TxId};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use super::postings::Fate;
use crate::WalletError;
use crate::event::Event;
use crate::fold::tables::{OPEN, PRESIGNED, TOLD};
use crate::log::Signatures;
use crate::plan::{Built, Plan, bare_coin};

/// Who drafted a transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Author {
    ThisRun,
    Another,
    /// Its change may have been spent by such a release too.
    EarlierRelease,
}

/// What a transaction brings that was signed elsewhere.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Presigned {
    pub signatures: Signatures,
    /// The transactions of its trip whose change it spends. They may not be final yet.
    pub parents: BTreeSet<TxId>,
}

/// Only the books move it on.
pub struct Open {
    pub built: Rc<Built>,
    pub author: Author,
    pub presigned: Option<Presigned>,
    /// Where its inputs and their parents lie.
    places: Vec<Address>,
    is_saved: Cell<bool>,
    /// For each order, whether it has its receipt.
    is_done: RefCell<Vec<bool>>,
}

impl Open {
    pub fn is_saved(&self) -> bool {
        self.is_saved.get()
    }

    pub fn is_of_this_run(&self) -> bool {
        self.author == Author::ThisRun
    }

    /// The transactions of its trip whose change it spends.
    pub fn parents(&self) -> impl Iterator<Item = &TxId> {
        self.presigned.iter().flat_map(|it| &it.parents)
    }

    /// The change that is still to come. Earlier releases spent some before it was saved, and so does a trip.
    pub fn change_to_come(&self, books: &Books) -> u64 {
        let may_be_spent = self.author == Author::EarlierRelease || self.presigned.is_some();
        let is_to_come = |it: &&Coin| !may_be_spent || books.knows_coin(&it.input.key) == Ok(false);
        self.built.change.iter().filter(is_to_come).map(|coin| coin.input.amount.0).sum()
    }

    /// Whether a stalled cell keeps it from being final.
    pub fn is_stuck(&self, stalls: &Stalls) -> bool {
        !stalls.is_empty() && !self.is_saved() && self.places.iter().any(|it| stalls.contains(it))
    }

    /// For each order, whether it has its receipt.
    pub fn done(&self) -> Ref<'_, Vec<bool>> {
        self.is_done.borrow()
    }
}

impl Books {
    /// Has every later run finish the transaction. It `is_old` if an earlier release made it.
    pub(crate) fn keep_open(&mut self, built: &Built, is_old: bool) {
        self.store.save(OPEN, &built.id().0.0, &(&built.plan, is_old));
    }

    pub(crate) fn keep_signatures(&mut self, transaction: &TxId, presigned: &Presigned) {
        self.store.save(PRESIGNED, &transaction.0.0, presigned);
    }

    /// Spares the fold of a `Signed` the building of these, for as long as the caller holds them.
    pub fn expect_signed(&mut self, transactions: &[Rc<Built>]) {
        self.submitted.retain(|_, built| built.strong_count() > 0);
        self.submitted.extend(transactions.iter().map(|it| (it.id(), Rc::downgrade(it))));
    }

    pub(crate) fn load_transfers(&mut self) -> Result<(), WalletError> {
        for (_, (plan, is_old)) in self.range(OPEN, &[], usize::MAX)? {
            let author = if is_old { Author::EarlierRelease } else { Author::Another };
            self.track(self.build(plan)?, author)?;
        }
        Ok(())
    }

    /// The coins that the books have only add hints for walks to genesis.
    pub fn build(&self, plan: Plan) -> Result<Rc<Built>, WalletError> {
        let mut coins = Vec::new();
        for input in &plan.inputs {
            coins.push(self.coin(&input.key)?.unwrap_or_else(|| bare_coin(*input)));
        }
        let paid = self.foreseen.take(&plan).or_else(|| plan.keys(&self.keys.view, self.network));
        Built::with_keys(plan, &coins, paid).map(Rc::new)
    }

    pub fn is_open(&self, transaction: &TxId) -> bool {
        self.open.contains_key(transaction)
    }

    /// Whether it is open, or has ended.
    pub fn has_transfer(&self, id: &TxId) -> Result<bool, StoreError> {
        Ok(self.is_open(id) || matches!(self.fate(id)?, Some(Fate::Paid | Fate::Burnt)))
    }

    /// Enters a decided transaction, once.
    pub fn open_transfer(&mut self, built: Rc<Built>, author: Author) -> Result<(), StoreError> {
        if self.has_transfer(&built.id())? {
            return Ok(());
        }
        for input in &built.plan.inputs {
            if self.coin(&input.key)?.is_none() {
                // Change is spent only once it is final.
                let is_parent = |it: &&Rc<Open>| {
                    !it.is_saved() && it.built.change.iter().any(|it| it.input.key == input.key)
                };
                if let Some(parent) = self.open.values().find(is_parent).cloned() {
                    self.mark_saved(&parent)?;
                }
            }
            self.bind_coin(&input.key)?;
            self.events.push(Event::Bound(input.key));
        }
        self.keep_open(&built, author == Author::EarlierRelease);
        if author != Author::EarlierRelease && !built.plan.orders.is_empty() {
            self.begin_span(&built.id())?;
        }
        self.track(built, author)
    }

    fn track(&mut self, built: Rc<Built>, author: Author) -> Result<(), StoreError> {
        let (id, mut places, mut is_done) = (built.id(), Vec::new(), Vec::new());
        for input in &built.plan.inputs {
            let coin = self.coin(&input.key)?;
            let keys = coin.iter().flat_map(parents_of).chain([&input.key]);
            places.extend(keys.map(OneTimeKey::address));
        }
        let is_saved = self.fate(&id)? == Some(Fate::Paid);
        for order in &built.plan.orders {
            is_done.push(is_saved && self.receipt_for(order)?.is_some());
        }
        let (is_saved, is_done) = (is_saved.into(), is_done.into());
        let presigned = if self.is_moved { self.store.load(PRESIGNED, &id.0.0)? } else { None };
        let open = Rc::new(Open { built, author, presigned, places, is_saved, is_done });
        self.open.insert(id, Rc::clone(&open));
        self.events.push(Event::Decided(open));
        Ok(())
    }

    pub fn mark_saved(&mut self, open: &Open) -> Result<(), StoreError> {
        if !open.is_saved.replace(true) {
            self.record_sent(&open.built, open.author == Author::EarlierRelease)?;
            self.events.push(Event::Saved(open.built.id()));
        }
        Ok(())
    }

    /// Gives the order at this position its receipt.
    pub fn conclude_order(&mut self, open: &Open, position: usize) {
        if !std::mem::replace(&mut open.is_done.borrow_mut()[position], true) {
            self.save_receipt(&open.built.plan.orders[position], || open.built.receipt(position));
            self.events.push(Event::Told(open.built.id()));
        }
    }

    /// Ends a transaction, if it is open.
    pub fn close_transfer(&mut self, id: &TxId, is_burnt: bool) -> Result<(), StoreError> {
        let Some(open) = self.take_open(id) else { return Ok(()) };
        // A burn does not undo what this copy saw saved before it.
        if !is_burnt || open.is_saved() {
            self.mark_saved(&open)?;
            (0..open.built.plan.orders.len()).for_each(|it| self.conclude_order(&open, it));
        } else if self.has_burnt_parent(&open)? {
            // No copy sends it before all its parents are final.
            self.set_fate(id, Fate::Burnt);
            self.free_inputs(&open)?;
        } else {
            self.record_burnt(&open.built)?;
        }
        self.events.push(Event::Ended(*id));
        Ok(())
    }

    /// Ends an open transaction as if it had never been.
    pub(crate) fn forget_transfer(&mut self, id: &TxId) -> Result<(), StoreError> {
        let Some(open) = self.take_open(id) else { return Ok(()) };
        self.free_inputs(&open)?;
        self.events.push(Event::Ended(*id));
        Ok(())
    }

    fn take_open(&mut self, id: &TxId) -> Option<Rc<Open>> {
        let open = self.open.remove(id)?;
        [OPEN, TOLD].into_iter().for_each(|it| self.store.delete(it, &id.0.0));
        if open.presigned.is_some() {
            self.store.delete(PRESIGNED, &id.0.0);
        }
        Some(open)
    }

    fn has_burnt_parent(&self, open: &Open) -> Result<bool, StoreError> {
        open.parents().try_fold(false, |has, it| Ok(has || self.fate(it)? == Some(Fate::Burnt)))
    }

    /// Frees those of its coins that no other open transaction has.
    fn free_inputs(&mut self, open: &Open) -> Result<(), StoreError> {
        for input in &open.built.plan.inputs {
            if !self.open.values().any(|other| other.built.plan.inputs.contains(input)) {
                self.unbind_coin(&input.key, self.has_input(open, &input.key)?)?;
            }
        }
        Ok(())
    }

    /// Whether this input of the transaction is money. The change of a parent that is not final is none.
    pub fn has_input(&self, open: &Open, key: &OneTimeKey) -> Result<bool, StoreError> {
        let Some(coin) = self.coin(key)? else { return Ok(false) };
        match coin.origin.summary.map(|it| it.id(self.network)) {
            Some(maker) if open.parents().any(|it| *it == maker) => {
                Ok(self.fate(&maker)? == Some(Fate::Paid))
            }
            _ => Ok(true),
        }
    }

    pub fn told_lines(&self, id: &TxId) -> Result<Option<Vec<Vec<bool>>>, StoreError> {
        self.store.load(TOLD, &id.0.0)
    }

    pub fn set_told_lines(&mut self, id: &TxId, told: &[Vec<bool>]) {
        self.store.save(TOLD, &id.0.0, &told);
    }
}

fn parents_of(coin: &Coin) -> impl Iterator<Item = &OneTimeKey> {
    coin.origin.summary.iter().flat_map(|summary| &summary.keys)
}
