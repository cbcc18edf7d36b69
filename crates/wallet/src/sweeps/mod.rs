//! What "all" is, and the sweeps that pay it.
//!
//! A *sweep* pays all under the next of the ids `sweep:1`, `sweep:2` and so on, so copies that sweep together take no
//! more than one would. Its amount is only as good as its count. So it never waits for money or outlives its run: it is
//! refused, and the next one counts anew.

use std::cell::RefCell;
use std::time::Duration;

use thistle_books::payout::is_batch;
use thistle_books::{Direction, Order};
use thistle_money::Amount;

use crate::context::{Interest, Result, part};
use crate::dispatcher::Dispatcher;
use crate::orders::{OrderState, Orders, sweep_id};
use crate::payout::Payouts;

/// The search for the last id takes no longer steps, so no few cancels can lead it to the end of the numbers.
const LONGEST_STRIDE: u64 = 1 << 20;

/// Whose money a payment of all leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaving {
    /// That of the payments that wait.
    Payments,
    /// Also that of the unpaid rows of payouts that are not held.
    PaymentsAndPayouts,
}

/// What a sweep is to take.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    /// Whose money stays.
    pub leaving: Leaving,
    /// What stays besides.
    pub keep: Amount,
    /// It takes nothing if the last sweep of any copy is dated within this time of now.
    pub gap: Duration,
}

impl Sweep {
    /// For a wallet that is being left, whose payouts will never be paid.
    pub const MOVE: Self =
        Self { leaving: Leaving::Payments, keep: Amount::ZERO, gap: Duration::ZERO };
}

part! {
    pub(crate) struct Sweeps(context, dispatcher: Dispatcher, orders: Orders, payouts: Payouts) {
        /// The id of this run's last sweep, if it leaves nothing for payouts.
        moving: RefCell<Option<String>>,
    }
}

impl Sweeps {
    pub fn free_funds(&self, leaving: Leaving) -> Result<Amount> {
        self.heed_stalls()?;
        Ok(Amount(self.dispatcher.balance().spendable.0.saturating_sub(self.promised(leaving)?)))
    }

    /// What the wallet has yet to find coins for.
    fn promised(&self, leaving: Leaving) -> Result<u64> {
        let drafts = self.orders.drafted_orders()?;
        let mut claims = self.orders.claims(u64::MAX)?;
        claims.extend(drafts.iter().flat_map(|it| &it.recipients).map(|it| it.amount.0));
        if leaving == Leaving::PaymentsAndPayouts {
            claims.push(self.owed_by_payouts()?);
        }
        Ok(claims.into_iter().fold(0, u64::saturating_add))
    }

    fn owed_by_payouts(&self) -> Result<u64> {
        let pool = self.dispatcher.pool();
        let orders = pool.proposals().flat_map(|it| &it.built.plan.orders);
        let proposed = orders.filter(|it| it.id.as_deref().is_some_and(is_batch));
        Ok(self.payouts.owed_by_payouts()?.0.saturating_sub(proposed.map(Order::total).sum()))
    }

    pub async fn next_sweep(&self, sweep: Sweep) -> Result<Option<(String, Amount)>> {
        self.persist(async |_| self.catch_up(Interest::Everything).await).await?;
        self.orders.refuse_waiting_sweeps().await?;
        self.learn_stalls().await;
        let last = self.last_number()?;
        let age = self.date_of(&sweep_id(last))?.map(|date| date.abs_diff(self.unix_ms()));
        if age.is_some_and(|age| Duration::from_millis(age) < sweep.gap) {
            return Ok(None);
        }
        let (id, free) = (sweep_id(last + 1), self.free_funds(sweep.leaving)?);
        self.moving.replace((sweep.leaving == Leaving::Payments).then(|| id.clone()));
        Ok((free > sweep.keep).then(|| (id, Amount(free.0 - sweep.keep.0))))
    }

    /// Whether the id's order is for all, and others have since been promised some of its money. The funds still have
    /// `units` of it. Only a sweep gives way to payments too, which came later.
    pub fn is_sweep_outgrown(&self, id: &str, units: u64) -> Result<bool> {
        let promised = if self.moving.borrow().as_deref() == Some(id) {
            self.promised(Leaving::Payments)?
        } else if self.orders.is_sweep(id)? {
            self.promised(Leaving::PaymentsAndPayouts)?
        } else if self.read(|books| books.remark(id))?.is_some_and(|it| it.is_all) {
            self.owed_by_payouts()?
        } else {
            return Ok(false);
        };
        Ok(promised > self.dispatcher.funds().0.saturating_sub(units))
    }

    fn date_of(&self, id: &str) -> Result<Option<u64>> {
        match self.orders.order(id)? {
            OrderState::UnderWay(order) => Ok(Some(order.unix_ms)),
            OrderState::Paid(receipt) => self.read(|books| {
                let sequence = books.sequence_of(Direction::Out, &receipt.outputs[0].key)?;
                Ok(sequence.map(|it| books.posting(it)).transpose()?.map(|it| it.unix_ms))
            }),
            OrderState::Refused(_) | OrderState::Unknown => Ok(None),
        }
    }

    /// A used number whose successor is unused, or 0. Copies that know the same ids find the same.
    fn last_number(&self) -> Result<u64> {
        let is_used = |number| -> Result<bool> {
            let id = sweep_id(number);
            let is_known = self.orders.order(&id)? != OrderState::Unknown;
            Ok(is_known || self.is_id_taken(&id)?)
        };
        let (mut used, mut unused) = (0, 1);
        while is_used(unused)? {
            (used, unused) = (unused, unused + unused.min(LONGEST_STRIDE));
        }
        while unused - used > 1 {
            let middle = used.midpoint(unused);
            *(if is_used(middle)? { &mut used } else { &mut unused }) = middle;
        }
        Ok(used)
    }
}
