//! An intent's way from its draft into the log.

use std::rc::Rc;

use thistle_books::log::{Intent, Record};
use thistle_books::{Built, Life, Order, Plan, missing};
use thistle_crypto::Hash;
use thistle_log::Appending;
use thistle_money::{Amount, Steering};

use crate::choose::Candidate;
use crate::pool::Proposal;
use crate::{Wallet, WalletError};

/// What [`Wallet::conduct`] needs.
pub(crate) struct Proposed(pub Rc<Built>, Appending);

impl Wallet {
    /// Appends an intent of coins (largest first) and orders, and holds its coins. `None` if some output
    /// cannot be kept out of stalled cells.
    pub(crate) fn propose(
        &self,
        coins: &[Candidate],
        orders: Vec<(Order, Life)>,
        change: Vec<Amount>,
    ) -> Result<Option<Proposed>, WalletError> {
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
        let built = Rc::new(Built::new(plan, &coins, &self.0.keys)?);
        coins.iter().for_each(|coin| self.fetch_parents(coin));
        let remarks: Vec<_> =
            self.read(|books| built.plan.ids().map(|id| books.remark(id)).collect())?;
        let intent = Intent::new(&built, lives.clone()).with_remarks(&remarks);
        let intent = intent.with_sum(self.0.moments.take_untold());
        let appending = self.append(&Record::Intent(intent))?;
        let proposed = Proposed(Rc::clone(&built), appending.clone());
        self.0.pool.borrow_mut().propose(Proposal { built, lives, appending });
        Ok(Some(proposed))
    }

    /// Waits for the intent's place in the log, and starts to sign it. `None` if it does not count.
    pub(crate) async fn conduct(
        &self,
        Proposed(built, appending): Proposed,
    ) -> Result<Option<Rc<Built>>, WalletError> {
        self.send_hints(&built);
        appending.outcome().await?;
        let id = built.id();
        self.0.pool.borrow_mut().conclude(&id);
        self.finish_transfer(&id);
        // A copy that had lost its turn unawares has only now caught up.
        self.finish_transfers();
        self.coins_changed();
        let counts =
            self.0.transfers.get(&id).is_some() || self.read(|books| books.fate(&id))?.is_some();
        Ok(counts.then_some(built))
    }

    /// Does what this copy can to keep an intent with the id out of the log, and has its order look again.
    pub(crate) fn take_back(&self, id: &str) {
        self.take_back_all(|it| it == id);
    }

    pub(crate) fn take_back_all(&self, is_meant: impl Fn(&str) -> bool) {
        self.unqueue(|order| order.id.as_deref().is_some_and(&is_meant));
        let pool = self.0.pool.borrow();
        let proposals = pool.proposals().filter(|it| it.built.plan.ids().any(&is_meant));
        proposals.for_each(|proposal| proposal.appending.withdraw());
    }

    /// Frees the coins of intents that the log has overtaken.
    pub(crate) fn drop_void_proposals(&self) -> Result<(), WalletError> {
        let mut void = Vec::new();
        for proposal in self.0.pool.borrow().proposals() {
            if !self.read(|books| books.admits(&proposal.built.plan, &proposal.lives))? {
                void.push(proposal.built.id());
            }
        }
        for id in void {
            let proposal = self.0.pool.borrow_mut().conclude(&id);
            proposal.inspect(|proposal| proposal.appending.withdraw());
        }
        Ok(())
    }
}
