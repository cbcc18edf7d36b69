//! Which coins pay, and how the change is cut.
//!
//! Each payment moves its coins to new keys, any of which may lie in a cell that has just stalled. So a
//! wallet moves as little as it can: it pays from the smallest coin that suffices, and cuts a coin
//! that is far too large into a rung of smaller ones.

use thistle_books::{End, MAX_RECIPIENTS};
use thistle_money::{Amount, MAX_INPUTS, MAX_OUTPUTS, OneTimeKey};

use super::Dispatcher;
use crate::context::Result;

/// The most change coins of one transaction.
const MAX_CHANGE: usize = MAX_OUTPUTS - MAX_RECIPIENTS;
/// Change of more than this many times the payment is cut into a rung.
const RUNG_FROM: u64 = 64;
const RUNG_COINS: usize = 16;

/// An amount in units, and the coin that holds it.
pub(crate) type Candidate = (u64, OneTimeKey);

impl Dispatcher {
    /// Up to `limit` coins that could go into a transaction, from `end` and no smaller than `least`.
    pub fn usable_coins(&self, end: End, least: u64, limit: usize) -> Result<Vec<Candidate>> {
        let (pool, now) = (self.pool.borrow(), self.now());
        self.read(|books| {
            books.usable_coins_from(end, least, limit, |key| pool.is_usable(key, now))
        })
    }

    /// The most that one transaction can pay now.
    pub(super) fn budget(&self) -> Result<u64> {
        Ok(total(&self.usable_coins(End::Largest, 0, MAX_INPUTS)?))
    }

    /// Coins worth at least `units`, largest first, if that is within the [budget](Self::budget).
    pub(super) fn choose_inputs(&self, units: u64) -> Result<Vec<Candidate>> {
        let single = self.usable_coins(End::Smallest, units, 1)?;
        if !single.is_empty() {
            return Ok(single);
        }
        Ok(covering(&self.usable_coins(End::Largest, 0, MAX_INPUTS)?, units).0.to_vec())
    }
}

pub(crate) fn total(coins: &[Candidate]) -> u64 {
    coins.iter().fold(0, |total, (units, _)| total.saturating_add(*units))
}

/// The first coins that add up to `units`, or all of them and what they lack.
pub(crate) fn covering(coins: &[Candidate], units: u64) -> (&[Candidate], u64) {
    let mut missing = units;
    for (position, (coin, _)) in coins.iter().enumerate() {
        missing = missing.saturating_sub(*coin);
        if missing == 0 {
            return (&coins[..=position], 0);
        }
    }
    (coins, missing)
}

/// How many coins the ladder makes of this much change.
pub(crate) fn rung(change: u64, paid: u64) -> usize {
    if change / RUNG_FROM > paid { RUNG_COINS } else { 1 }
}

/// Cuts `units` of change into up to `wanted` coins, none too small for a `typical` payment.
///
/// Sizes vary with `random`, since equal outputs would show which are change.
pub(crate) fn change(
    units: u64,
    wanted: usize,
    typical: u64,
    mut random: impl FnMut() -> u64,
) -> Vec<Amount> {
    let affordable = units / 4 / typical.max(1);
    let count = affordable.clamp(1, wanted.clamp(1, MAX_CHANGE) as u64);
    let mut coins = vec![units / count; count as usize];
    coins[0] += units % count;
    for next in 1..coins.len() {
        let shift = random() % (units / count / 2);
        coins[next - 1] -= shift;
        coins[next] += shift;
    }
    coins.into_iter().filter(|units| *units > 0).map(Amount).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_adds_up_and_no_piece_is_too_small() {
        let mut state = 1u64;
        let mut random = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            state >> 8
        };
        for units in [0, 1, 3, 4, 7, 8, 100, 12_345, u64::MAX] {
            for (wanted, typical) in [(0, 1), (1, 1), (4, 1), (500, 1), (8, 10), (8, u64::MAX)] {
                let coins = change(units, wanted, typical, &mut random);
                assert_eq!(Amount::checked_sum(coins.iter().copied()), Some(Amount(units)));
                assert!(coins.len() <= wanted.clamp(1, MAX_CHANGE));
                assert!(coins.len() < 2 || coins.iter().all(|coin| coin.0 >= typical));
            }
        }
        assert_eq!(change(1_000_000, 8, 10, random).len(), 8);
    }
}
