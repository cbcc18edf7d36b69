//! The short forms in which the log holds payments: nothing that the wallet's keys can derive.
//!
//! Amounts, indices and address numbers keep their full width. So an entry's size, which its nodes see,
//! depends only on how many things it holds and how long their texts are.
//!
//! These encodings stay in the overlay for ever: change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Amount, Coin, Input, OneTimeKey, Origin, Source, Steering, Trail, ViewKeys};
use thistle_store::StoreError;
use thistle_store::short::{List, Number, Text};

use super::income::Arrival;
use crate::books::Books;
use crate::fold::payout::Batch;
use crate::payment::{Destination, Line, Order};
use crate::plan::Plan;

type TightLine = (Destination, Amount, Text);

fn tight_line(Line { to, amount, memo }: Line) -> TightLine {
    (to, amount, Text(memo))
}

/// A [`Plan`] with counters. Its last change is what the rest leaves of its inputs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TightPlan {
    entropy: Hash,
    unix_ms: Number<u64>,
    counters: List<u8>,
    inputs: List<Input>,
    orders: List<(Option<Text>, List<TightLine>)>,
    /// All change but the last, if there is any.
    change: Option<List<Amount>>,
}

impl TightPlan {
    pub fn new(plan: &Plan) -> Option<Self> {
        let Plan { entropy, unix_ms, inputs, orders, change, steering } = plan.clone();
        let counters = steering.to_bytes()?;
        let order =
            |Order { id, lines }| (id.map(Text), lines.into_iter().map(tight_line).collect());
        let tight = Self {
            entropy,
            unix_ms: Number(unix_ms),
            counters: List(counters),
            inputs: List(inputs),
            orders: orders.into_iter().map(order).collect(),
            change: change.split_last().map(|(_, others)| List(others.to_vec())),
        };
        (tight.clone().plan()?.change == change).then_some(tight)
    }

    /// Leaves out the lines of each payout's batch, whose id names them.
    pub fn without_items(mut self) -> Self {
        self.batches().for_each(|(_, lines)| lines.0.clear());
        self
    }

    pub fn with_items(mut self, books: &Books) -> Result<Self, StoreError> {
        for (batch, lines) in self.batches() {
            *lines = books.lines_of(&batch)?.into_iter().map(tight_line).collect();
        }
        Ok(self)
    }

    fn batches(&mut self) -> impl Iterator<Item = (Batch, &mut List<TightLine>)> {
        self.orders
            .0
            .iter_mut()
            .filter_map(|(id, lines)| Some((Batch::of(&id.as_ref()?.0)?, lines)))
    }

    pub fn inputs(&self) -> &[Input] {
        &self.inputs.0
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.0.is_empty()
    }

    pub fn has_id(&self, wanted: &str) -> bool {
        self.orders.0.iter().any(|(id, _)| id.as_ref().is_some_and(|id| id.0 == wanted))
    }

    /// `None` if it pays more than its inputs hold.
    pub fn plan(self) -> Option<Plan> {
        let line = |(to, amount, Text(memo))| Line { to, amount, memo };
        let order = |(id, List(lines)): (Option<Text>, _)| Order {
            id: id.map(|id| id.0),
            lines: lines.into_iter().map(line).collect(),
        };
        let orders: Vec<Order> = self.orders.0.into_iter().map(order).collect();
        let mut change = Vec::new();
        if let Some(List(others)) = self.change {
            let lines = orders.iter().flat_map(|order| &order.lines).map(|line| line.amount);
            let paid = Amount::checked_sum(lines.chain(others.iter().copied()))?;
            let held = Amount::checked_sum(self.inputs.0.iter().map(|input| input.amount))?;
            change = others;
            change.push(Amount(held.0.checked_sub(paid.0)?));
        }
        let (unix_ms, steering) = (self.unix_ms.0, Steering::from_bytes(&self.counters.0));
        Some(Plan {
            entropy: self.entropy,
            unix_ms,
            inputs: self.inputs.0,
            orders,
            change,
            steering,
        })
    }
}

/// An [`Arrival`] by a note of version 2. The key that was paid follows from the tweak.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TightArrival {
    unix_ms: Number<u64>,
    pub tweak: Hash,
    /// The first key of the transaction that paid.
    payer: OneTimeKey,
    index: u16,
    amount: Amount,
    address_number: u32,
    memo: Text,
}

impl TightArrival {
    pub fn new(arrival: &Arrival, tweak: Hash, view: &ViewKeys) -> Option<Self> {
        let Arrival { unix_ms, output, address_number, memo } = arrival.clone();
        let Source::Lead(payer) = output.source else { return None };
        let (unix_ms, index, memo) = (Number(unix_ms), output.index.try_into().ok()?, Text(memo));
        let tight =
            Self { unix_ms, tweak, payer, index, amount: output.amount, address_number, memo };
        (tight.arrival(view).output == output).then_some(tight)
    }

    pub fn arrival(&self, view: &ViewKeys) -> Arrival {
        let Self { unix_ms: Number(unix_ms), tweak, payer, index, amount, address_number, .. } =
            *self;
        let key = view.receiver(address_number).key(&tweak);
        let output = Input { key, source: Source::Lead(payer), index: index.into(), amount };
        Arrival { unix_ms, output, address_number, memo: self.memo.0.clone() }
    }
}

/// An [`Arrival`] by a note of version 3, and its coin. It has the key, which would cost each reader a curve
/// multiplication, and leaves the payer to the origin.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TightCoin {
    unix_ms: Number<u64>,
    pub tweak: Hash,
    key: OneTimeKey,
    index: u16,
    amount: Amount,
    address_number: u32,
    pub memo: Text,
    /// It has no trail.
    pub origin: Box<Origin>,
}

impl TightCoin {
    /// The coin's origin must have been checked, and be no genesis.
    pub fn new(coin: &Coin, memo: String, unix_ms: u64) -> Self {
        let Coin { input: Input { key, index, amount, .. }, tweak, address_number, .. } = *coin;
        let index = index.try_into().expect("a transaction has few outputs");
        let origin = Box::new(Origin { trail: Trail::default(), ..coin.origin.clone() });
        let (unix_ms, memo) = (Number(unix_ms), Text(memo));
        Self { unix_ms, tweak, key, index, amount, address_number, memo, origin }
    }

    pub fn arrival(&self) -> Arrival {
        let Self { unix_ms: Number(unix_ms), key, index, amount, address_number, .. } = *self;
        let source = self.origin.source().unwrap_or(Source::Genesis);
        let output = Input { key, source, index: index.into(), amount };
        Arrival { unix_ms, output, address_number, memo: self.memo.0.clone() }
    }
}
