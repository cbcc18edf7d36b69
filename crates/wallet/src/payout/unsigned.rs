//! The plans that a desk has its signer sign. A plan reserves nothing, and equal books give equal plans.

use thistle_books::payout::{Batch, State, Terms, is_batch, key_of};
use thistle_books::{
    Conditions, Destination, End, Errands, IdState, InvalidPayment, Line, Order, Payment, Refusal,
    SendError, WalletError, missing,
};
use thistle_client::Stalls;
use thistle_money::{Amount, Coin};
use thistle_signing::{MAX_BATCHES, MAX_COINS, MAX_ROWS, PlanError, Purpose, Row, Unsigned};

use super::Payouts;
use super::booking::{Booked, Payout};
use crate::context::Bar;
use crate::dispatcher::covering;
use crate::orders::Asking;

/// Why no plan was made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanningError {
    /// A copy with the seed would spend the plan's coins meanwhile, and a view key cannot submit it.
    #[error("only a desk makes plans; make one with `desk-key` and `watch`")]
    NoDesk,
    /// The id, or each row, is in a transaction that the log has.
    #[error("all of this is paid or committed already, so there is nothing to sign")]
    Paid,
    /// The payment has several recipients, or a bare key.
    #[error("a plan pays one address; for more, make a payout")]
    Recipients,
    /// It would take over [`MAX_COINS`] coins.
    #[error(
        "a plan spends at most {MAX_COINS} coins, and the largest hold only {0} tokens. First pay that \
         much to the wallet's own address"
    )]
    Scattered(Amount),
    /// It could not be paid.
    #[error(transparent)]
    Refused(#[from] SendError),
    /// No signer would take it.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The wallet could not tell.
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

impl Payouts {
    pub fn plan_payment(
        &self,
        payment: &Payment,
        asking: &Asking,
    ) -> Result<Unsigned, PlanningError> {
        let order = Order::new(payment, self.keys.network).map_err(SendError::Invalid)?;
        let Some(id) = order.id.clone() else {
            return Err(SendError::Invalid(InvalidPayment::Id).into());
        };
        let [Line { to: Destination::Wallet(to), amount, memo }] = &order.lines[..] else {
            return Err(PlanningError::Recipients);
        };
        if is_batch(&id) {
            return Err(SendError::Invalid(InvalidPayment::BatchId).into());
        }
        let conditions = self.orders.conditions_for(&id, asking)?;
        let refusal = match self.bar_to(&order, &conditions)? {
            None => {
                let row = Row { to: *to, amount: *amount, memo: memo.clone() };
                return Ok(Unsigned { conditions, ..self.plan(Purpose::Payment { id, row })? });
            }
            Some(Bar::Ended) => match self.read(|books| books.id_state(&id))? {
                IdState::Taken { order: paid, .. } if paid == order.digest() => {
                    return Err(PlanningError::Paid);
                }
                IdState::Taken { .. } => SendError::IdReused,
                IdState::Open(life) => life.explain(Refusal::Withdrawn).into(),
            },
            Some(Bar::Cancelling | Bar::Contested) => return Err(WalletError::Unavailable.into()),
            Some(Bar::RequestPaid) => SendError::RequestPaid,
            Some(Bar::Twins(ids)) => SendError::Twins(ids),
            Some(Bar::Expired) => SendError::Expired,
            Some(Bar::Reserved) => SendError::Reserved,
            Some(Bar::Stalled | Bar::Frozen) => SendError::Stalled,
        };
        Err(refusal.into())
    }

    pub async fn plan_upkeep(&self) -> Result<Unsigned, WalletError> {
        let coins = self.dispatcher.coins_to_thaw(MAX_COINS).await?;
        Ok(Unsigned { coins, ..self.empty_plan() })
    }

    fn empty_plan(&self) -> Unsigned {
        Unsigned {
            network: self.keys.network,
            wallet: self.keys.view.public(),
            unix_ms: self.unix_ms(),
            coins: Vec::new(),
            stalls: Stalls::clone(&self.client().stalls()),
            purpose: Purpose::Upkeep,
            errands: Errands::default(),
            conditions: Conditions::default(),
        }
    }

    fn plan(&self, purpose: Purpose) -> Result<Unsigned, PlanningError> {
        Ok(Unsigned { coins: self.coins_for(purpose.total()?)?, purpose, ..self.empty_plan() })
    }

    /// The smallest coin that suffices, or else the largest.
    fn coins_for(&self, needed: Amount) -> Result<Vec<Coin>, PlanningError> {
        let mut usable = self.dispatcher.usable_coins(End::Smallest, needed.0, 1)?;
        if usable.is_empty() {
            usable = self.dispatcher.usable_coins(End::Largest, 0, MAX_COINS)?;
        }
        let (chosen, lack) = covering(&usable, needed.0);
        let (available, balance) = (Amount(needed.0 - lack), self.dispatcher.balance());
        match balance.frozen {
            _ if lack == 0 => Ok(self.read(|books| {
                chosen
                    .iter()
                    .map(|(_, key)| books.unspent(key)?.ok_or_else(|| missing("coins")))
                    .collect()
            })?),
            _ if chosen.len() == MAX_COINS => Err(PlanningError::Scattered(available)),
            _ if !self.watching.has_found_all() => Err(WalletError::Unavailable.into()),
            Amount::ZERO => Err(SendError::Insufficient { needed, available }.into()),
            frozen => Err(SendError::Frozen { needed, available, frozen }.into()),
        }
    }
}

impl Payout<'_> {
    /// A plan for the unpaid rows of a payout that is open. It leaves for a later plan those that a stalled cell
    /// cuts off, and those beyond a plan's limits.
    pub fn plan(&self, booked: &Booked) -> Result<Unsigned, PlanningError> {
        let (payouts, mut items) = (&self.payouts, Vec::new());
        for (number, item) in (0..).zip(self.items()?) {
            if item.state == State::Unpaid && payouts.can_reach(&item) && items.len() < MAX_ROWS {
                let row = |it: Terms| Row { to: it.to, amount: it.amount, memo: it.memo };
                items.extend(item.terms.map(|terms| (number, row(terms))));
            }
        }
        let (name, version) = (self.name.clone(), booked.version);
        let batches = Batch::cut(key_of(&name), version, items.iter().map(|it| (it.0, 0)));
        items.truncate(batches.iter().take(MAX_BATCHES).map(|(batch, _)| batch.items.len()).sum());
        match (items.len(), booked.rows()) {
            (0, 0) => Err(PlanningError::Paid),
            (0, _) => Err(SendError::Stalled.into()),
            _ => payouts.plan(Purpose::Payout { name, version, items }),
        }
    }
}
