//! An intent's way from its draft into the log.

use std::collections::HashSet;
use std::rc::Rc;

use thistle_books::log::{Intent, Sum};
use thistle_books::{Built, Life, Order, Plan, missing};
use thistle_crypto::Hash;
use thistle_log::Appending;
use thistle_money::{Amount, OneTimeKey, Steering, TxId};

use super::Dispatcher;
use super::choose::Candidate;
use super::pool::Proposal;
use crate::context::{Draft, Result, Spending};
use crate::transfers::Waiting;

/// What [`Wallet::conduct`](Dispatcher::conduct) needs.
pub(crate) struct Proposed(pub Rc<Built>, Appending);

impl Dispatcher {
    /// Appends an intent of coins (largest first) and orders, and holds its coins. `None` if some output
    /// cannot be kept out of stalled cells.
    pub(super) fn propose(
        &self,
        coins: &[Candidate],
        orders: Vec<(Order, Life)>,
        change: Vec<Amount>,
    ) -> Result<Option<Proposed>> {
        let coins: Vec<_> = self.read(|books| {
            let coin = |(_, key): &Candidate| books.unspent(key)?.ok_or_else(|| missing("coins"));
            coins.iter().map(coin).collect()
        })?;
        let named = orders.iter().filter(|(order, _)| order.id.is_some());
        let lives: Vec<_> = named.map(|(_, life)| *life).collect();
        let mut plan = Plan {
            entropy: Hash(self.client().random_bytes()),
            unix_ms: self.unix_ms(),
            inputs: coins.iter().map(|coin| coin.input).collect(),
            orders: orders.into_iter().map(|(order, _)| order).collect(),
            change,
            steering: Steering::default(),
        };
        let Some(steering) = self.steer(&plan) else { return Ok(None) };
        plan.steering = steering;
        let built = Rc::new(Built::new(plan, &coins, &self.keys)?);
        coins.iter().for_each(|coin| self.fetch_parents(coin));
        let remarks: Vec<_> =
            self.read(|books| built.plan.ids().map(|id| books.remark(id)).collect())?;
        let intent = Intent::new(&built, lives.clone()).with_remarks(&remarks);
        let intent = intent.with_sum(self.untold.take());
        let transactions = vec![(Rc::clone(&built), lives.clone())];
        let appending =
            self.pass_gate(Draft::Intent(intent, Spending { transactions, conditions: None }))?;
        let proposed = Proposed(Rc::clone(&built), appending.clone());
        let _single = self.transfers.announce(&built);
        self.pool.borrow_mut().propose(Proposal { built, lives, appending, _single });
        Ok(Some(proposed))
    }

    /// Waits for the intent's place in the log, and starts to sign it. `None` if it does not count.
    pub(super) async fn conduct(
        &self,
        Proposed(built, appending): Proposed,
    ) -> Result<Option<Rc<Built>>> {
        self.transfers.send_hints(&built);
        appending.outcome().await?;
        let id = built.id();
        self.pool.borrow_mut().conclude(&id);
        self.transfers.finish_transfer(&id);
        // A copy that had lost its turn unawares has only now caught up.
        self.transfers.finish_transfers();
        self.coins_changed();
        let counts =
            self.transfers.get(&id).is_some() || self.read(|books| books.fate(&id))?.is_some();
        Ok(counts.then_some(built))
    }

    /// Does what this copy can to keep a payment with the id out of the log, and has its order look again.
    pub fn take_back(&self, id: &str) {
        self.take_back_all(|it| it == id);
    }

    pub fn take_back_all(&self, is_meant: impl Fn(&str) -> bool) {
        self.unqueue(|order| order.id.as_deref().is_some_and(&is_meant));
        self.withdraw_payments(is_meant);
    }

    /// Frees the coins of intents that the log has overtaken.
    pub fn drop_void_proposals(&self) -> Result<()> {
        let mut void = Vec::new();
        for proposal in self.pool.borrow().proposals() {
            if !self.read(|books| books.admits(&proposal.built.plan, &proposal.lives))? {
                void.push(proposal.built.id());
            }
        }
        for id in void {
            let proposal = self.pool.borrow_mut().conclude(&id);
            proposal.inspect(|proposal| proposal.appending.withdraw());
        }
        Ok(())
    }

    /// What each undecided intent would pay, and so adds to the pending balance besides its change.
    pub fn proposed_units(&self) -> Vec<(TxId, u64)> {
        let units = |it: &Built| it.plan.orders.iter().map(Order::total).sum();
        self.pool.borrow().proposals().map(|it| (it.built.id(), units(&it.built))).collect()
    }

    pub fn proposed_ids(&self) -> HashSet<String> {
        let pool = self.pool.borrow();
        pool.proposals().flat_map(|it| it.built.plan.ids()).map(str::to_owned).collect()
    }

    /// Our transactions that are proposed, or have not ended.
    pub fn transfers_in_flight(&self) -> usize {
        self.transfers.count_open() + self.pool.borrow().proposals().count()
    }

    /// The same, but for those that wait for a stalled cell.
    pub fn moving_transfers(&self) -> u64 {
        let stalled = self.transfers.all().into_iter();
        let stalled =
            stalled.filter(|it| self.transfers.waiting_of(it) == Waiting::Stalled).count();
        (self.transfers_in_flight() - stalled) as u64
    }

    /// The fold has come to this intent. Returns its transaction, if it is this run's.
    pub fn conclude(&self, transaction: &TxId) -> Option<Rc<Built>> {
        self.pool.borrow_mut().conclude(transaction).map(|it| it.built)
    }

    pub fn on_bound(&self, key: &OneTimeKey) {
        let mut pool = self.pool.borrow_mut();
        pool.forget(key);
        pool.earmarked.remove(key);
    }

    /// Has the next intent tell other copies of this.
    pub fn tell_next(&self, sum: Option<Sum>) {
        self.untold.set(sum);
    }
}
