//! The transactions that follow from a plan: merges, a split into one coin for each batch, and the batches.
//!
//! Each follows from its coins and its rows alone, and not from a date, an id or a version. So a plan that is
//! made again has the same signatures. A desk and its signer may run different releases: change nothing.

use std::collections::HashSet;

use thistle_books::{Order, Plan};
use thistle_money::{
    Amount, Coin, MAX_INPUTS, MAX_OUTPUTS, Paid, Payment, Source, Steering, Trail, ViewKeys,
};

use crate::plan::{MAX_BATCHES, PlanError, Purpose, Unsigned};

/// Each recipient asks after every input, so more than these are paid from one coin.
const MAX_ROWS_OF_MANY_INPUTS: usize = 64;
/// Change of more than this many times the total is cut up, so that the next plan moves less.
const CUT_FROM: u64 = 64;
const CUT_COINS: u64 = 16;
const _: () = assert!(MAX_BATCHES + CUT_COINS as usize <= MAX_OUTPUTS);

/// One transaction, and the coins that sign it.
pub(crate) struct Step {
    pub plan: Plan,
    pub coins: Vec<Coin>,
}

impl Step {
    pub fn build(&self, of: &Unsigned, view: &ViewKeys) -> Result<Payment, PlanError> {
        let (plan, payees) = (&self.plan, self.plan.payees(of.network));
        Ok(view.pay_steered(of.network, &self.coins, &payees, &plan.entropy, &plan.steering)?)
    }
}

struct Tree<'a> {
    of: &'a Unsigned,
    view: &'a ViewKeys,
    steps: Vec<Step>,
}

/// Parents come first, and the transactions that pay rows last.
pub(crate) fn steps(of: &Unsigned, view: &ViewKeys) -> Result<Vec<Step>, PlanError> {
    let mut tree = Tree { of, view, steps: Vec::new() };
    let change = of.change()?;
    let mut coins = of.coins.clone();
    // No id depends on a trail, and nothing has checked these.
    coins.iter_mut().for_each(|coin| coin.origin.trail = Trail::default());
    if of.purpose == Purpose::Upkeep {
        for coin in coins {
            let amount = coin.input.amount;
            tree.add(vec![coin], Vec::new(), vec![amount])?;
        }
        return tree.finish();
    }
    let change = tree.cut(change, of.purpose.total()?);
    match <[Order; 1]>::try_from(of.purpose.orders()) {
        Ok([order]) => {
            let most = if order.lines.len() > MAX_ROWS_OF_MANY_INPUTS { 1 } else { MAX_INPUTS };
            let coins = tree.merge(coins, most)?;
            tree.add(coins, vec![order], change)?;
        }
        Err(orders) => {
            let coins = tree.merge(coins, MAX_INPUTS)?;
            let amounts = orders.iter().map(|order| Amount(order.total())).chain(change);
            for (coin, order) in tree.reshape(coins, amounts.collect())?.into_iter().zip(orders) {
                tree.add(vec![coin], vec![order], Vec::new())?;
            }
        }
    }
    tree.finish()
}

impl Tree<'_> {
    /// A desk can work out the key of a merge's output, and list that among the coins.
    fn finish(self) -> Result<Vec<Step>, PlanError> {
        let (mut inputs, mut keys) =
            (self.steps.iter().flat_map(|it| &it.plan.inputs), HashSet::new());
        if !inputs.all(|input| keys.insert(input.key)) {
            return Err(PlanError::Malformed("it spends a coin twice"));
        }
        Ok(self.steps)
    }

    /// Sizes vary, since equal outputs would show which are change.
    fn cut(&self, Amount(change): Amount, Amount(total): Amount) -> Vec<Amount> {
        let count = if change / CUT_FROM > total { CUT_COINS } else { 1 };
        let (even, lead) = (change / count, self.of.coins[0].input.key);
        let piece = |number: u64| {
            let random = self.view.derive("thistle/plan-change", &(lead, number)).0;
            even - u64::from_le_bytes(*random.first_chunk().expect("a hash is longer")) % (even / 2)
        };
        let mut pieces = Vec::from_iter((1..count).map(piece));
        pieces.push(change - pieces.iter().sum::<u64>());
        pieces.into_iter().filter(|units| *units > 0).map(Amount).collect()
    }

    fn merge(&mut self, mut coins: Vec<Coin>, most: usize) -> Result<Vec<Coin>, PlanError> {
        while coins.len() > most {
            for group in std::mem::take(&mut coins).chunks(MAX_INPUTS) {
                let sum = Amount(group.iter().map(|coin| coin.input.amount.0).sum());
                coins.extend(match group {
                    [_] => group.to_vec(),
                    _ => self.reshape(group.to_vec(), vec![sum])?,
                });
            }
        }
        Ok(coins)
    }

    /// Pays the coins to the wallet itself, and returns one for each amount.
    fn reshape(&mut self, coins: Vec<Coin>, amounts: Vec<Amount>) -> Result<Vec<Coin>, PlanError> {
        let (of, view) = (self.of, self.view);
        let paid = self.add(coins, Vec::new(), amounts)?.build(of, view)?.paid.into_iter();
        Ok(paid.filter_map(|it| if let Paid::Own(coin) = it { Some(coin) } else { None }).collect())
    }

    fn add(
        &mut self,
        coins: Vec<Coin>,
        orders: Vec<Order>,
        change: Vec<Amount>,
    ) -> Result<&Step, PlanError> {
        let Unsigned { network, unix_ms, ref stalls, .. } = *self.of;
        let inputs = Vec::from_iter(coins.iter().map(|coin| coin.input));
        let rows = Vec::from_iter(orders.iter().map(Order::digest));
        let entropy = self.view.derive("thistle/plan-entropy", &(network, &inputs, rows, &change));
        let mut plan =
            Plan { entropy, unix_ms, inputs, orders, change, steering: Steering::default() };
        if !stalls.is_empty() {
            let (source, payees) = (Source::Lead(coins[0].input.key), plan.payees(network));
            plan.steering =
                self.view.steer(network, source, &payees, &entropy, |it| stalls.contains(&it))?;
        }
        self.steps.push(Step { plan, coins });
        Ok(&self.steps[self.steps.len() - 1])
    }
}
