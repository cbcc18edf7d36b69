//! What comes back from a *trip* to the signer: a tree of transactions with their signatures.
//!
//! Nothing of it is sent before the log has it, so it is one more intent, and any desk can finish it.

mod admission;
mod errands;

use std::rc::Rc;

use thistle_books::log::{Intent, Signatures, Signed};
use thistle_books::payout::{Batch, is_batch};
use thistle_books::{
    Built, Conditions, Fate, IdState, Life, Plan, Remark, SubmitError, Tree, WalletError,
};
use thistle_client::yield_now;
use thistle_crypto::Signature;
use thistle_log::Outcome;
use thistle_money::{self as money, Coin, Input, TxId};

use crate::context::{Draft, Interest, Result, part};
use crate::dispatcher::Dispatcher;
use crate::orders::Orders;
use crate::payout::Payouts;
use crate::receiving::Receiving;
use crate::transfers::Transfers;
use crate::watching::Watching;

/// Transactions that the log has committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submitted {
    /// In the order of their plans.
    pub transactions: Vec<TxId>,
    /// Some other call has logged them.
    pub is_repeat: bool,
}

part! {
    pub(crate) struct Trips(
        context, transfers: Transfers, receiving: Receiving, dispatcher: Dispatcher, orders: Orders,
        watching: Watching, payouts: Payouts
    ) {}
}

/// Signed transactions that fit together.
#[derive(Default)]
struct Trip {
    built: Vec<Rc<Built>>,
    signatures: Vec<Signatures>,
    /// The inputs that are not change of its own.
    roots: Vec<Input>,
    conditions: Conditions,
}

impl Trip {
    /// No signature covers the date. A transaction that the books share is logged already, and keeps its own.
    fn date(&mut self, unix_ms: u64) {
        let date = |built| match Rc::<Built>::try_unwrap(built) {
            Ok(mut built) => {
                built.plan.unix_ms = unix_ms;
                Rc::new(built)
            }
            Err(shared) => shared,
        };
        self.built = self.built.drain(..).map(date).collect();
    }
}

impl Trips {
    pub async fn submit(
        &self,
        signed: Vec<(Plan, Vec<Signature>)>,
        conditions: &Conditions,
    ) -> Result<Submitted, SubmitError> {
        self.keys.logging()?;
        self.check_unrescued()?;
        self.persist(async |_| self.catch_up(Interest::Everything).await).await?;
        if !self.takes_desks()? {
            return Err(WalletError::Unmoved.into());
        }
        let mut trip = Trip { conditions: conditions.clone(), ..self.check_trip(signed).await? };
        let ids = trip.built.iter().flat_map(|it| it.plan.ids());
        let rows = ids.filter_map(Batch::of).map(|it| self.read(|books| books.expiry_of(&it)));
        let expiries = rows.collect::<Result<Vec<_>>>()?.into_iter().flatten();
        trip.conditions.expires = expiries.chain(conditions.expires).min();
        let transactions = Vec::from_iter(trip.built.iter().map(|it| it.id()));
        let mut is_repeat = true;
        // If a record is withdrawn or does not count, the next round finds out why.
        while !self.is_logged(&trip)? {
            let drafted = self.draft(&mut trip).await;
            if !self.is_logged(&trip)? {
                self.books.borrow_mut().expect_signed(&trip.built);
                let outcome = self.record_by_gate(drafted?).await?;
                is_repeat = outcome == Outcome::Withdrawn || !self.is_logged(&trip)?;
            }
        }
        self.durable().await?;
        transactions.iter().for_each(|it| self.transfers.finish_transfer(it));
        Ok(Submitted { transactions, is_repeat })
    }

    pub async fn await_transactions(&self, transactions: &[TxId]) -> Result<bool> {
        transactions.iter().for_each(|it| self.transfers.finish_transfer(it));
        let mut are_paid = true;
        for id in transactions {
            self.until([&self.transfers.signal], || Ok(self.transfers.get(id).is_none())).await?;
            are_paid &= self.read(|books| books.fate(id))? == Some(Fate::Paid);
        }
        self.durable().await.map(|()| are_paid)
    }

    /// Equal coins and rows give equal transactions, so the log may have these for other ids.
    fn is_logged(&self, trip: &Trip) -> Result<bool> {
        self.read(|books| {
            let mut is_logged = true;
            for built in &trip.built {
                is_logged &= books.has_transfer(&built.id())?;
                for id in built.plan.ids() {
                    let state = books.id_state(id)?;
                    is_logged &=
                        matches!(state, IdState::Taken { transaction, .. } if transaction == built.id());
                }
            }
            Ok(is_logged)
        })
    }

    /// All that can be said of the file by itself.
    async fn check_trip(&self, signed: Vec<(Plan, Vec<Signature>)>) -> Result<Trip, SubmitError> {
        let (network, secret) = (self.keys.network, self.keys.logging()?);
        let (mut trip, mut tree) = (Trip::default(), Tree::default());
        for (plan, signatures) in signed {
            let built = match self.consult(|books| tree.build(books, plan)) {
                Ok(built) if Intent::can_hold(&built.plan) => built,
                Ok(_) | Err(WalletError::NewerFormat) => {
                    return Err(SubmitError::Invalid("a transaction in it is malformed"));
                }
                Err(error) => return Err(error.into()),
            };
            let (tx, inputs) = (built.id(), &built.plan.inputs);
            let is_true = |(input, signature): (&Input, &Signature)| {
                money::Signed { tx, signature: *signature }.verify(network, &input.key)
            };
            if signatures.len() != inputs.len() || !inputs.iter().zip(&signatures).all(is_true) {
                return Err(SubmitError::Invalid(
                    "it is damaged, or was signed for another wallet",
                ));
            }
            let is_root = |it: &&Input| tree.coin(&it.key).is_none_or(|coin| coin.input != **it);
            trip.roots.extend(inputs.iter().filter(is_root));
            trip.signatures.push(Signatures::seal(&signatures, tx, secret));
            tree.add(&built);
            trip.built.push(built);
            yield_now().await;
        }
        Ok(trip)
    }

    /// The record of a trip that would count now. It has the present date, since the plan's month may be closed.
    async fn draft(&self, trip: &mut Trip) -> Result<Draft, SubmitError> {
        let knows = |it: &Input| self.read(|books| books.knows_coin(&it.key)) == Ok(true);
        if !trip.roots.iter().all(knows) || self.read(|books| Ok(books.doubted_coins > 0))? {
            self.persist(async |_| self.watching.refresh().await).await?;
        }
        for id in trip.built.iter().flat_map(|it| it.plan.ids()) {
            self.orders.ask_earlier_releases(id).await?;
        }
        // Once it is logged, one coin that cannot be spent would tie up all the others.
        self.admit(trip).await?;
        self.dispatcher.ask_after_all(&self.roots_of(trip)?).await?;
        self.lead().await?;
        self.admit(trip).await?;
        trip.date(self.unix_ms());
        let (spending, is_all) = (self.spending_of(trip)?, trip.conditions.is_all);
        let intent = |(built, lives): &(Rc<Built>, Vec<Life>)| {
            let remark = |id| (!is_batch(id)).then_some(Remark { is_all });
            let remarks = Vec::from_iter(built.plan.ids().map(remark));
            Intent::new(built, lives.clone()).with_remarks(&remarks)
        };
        let intents = spending.transactions.iter().map(intent);
        let record = Signed(intents.zip(trip.signatures.iter().cloned()).collect());
        Ok(Draft::Signed(record, spending))
    }

    fn roots_of(&self, trip: &Trip) -> Result<Vec<Coin>, SubmitError> {
        let root = |input: &Input| {
            let (key, coin) = (&input.key, self.read(|books| books.unspent(&input.key))?);
            let coin = coin.filter(|it| it.input == *input).ok_or(SubmitError::CoinUsed)?;
            if self.read(|books| books.is_coin_used(key))? {
                Err(SubmitError::CoinUsed)
            } else if self.read(|books| books.is_doubted(key))? {
                Err(SubmitError::Frozen)
            } else {
                Ok(coin)
            }
        };
        trip.roots.iter().map(root).collect()
    }
}
