//! The coins: each moves from unspent through spending to spent, and never back.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Coin, Input, OneTimeKey};
use thistle_store::{StoreError, StoreExt, Table, decode};

use super::{Books, COINS, LARGEST, SMALLEST, UNCHECKED};

#[derive(BorshSerialize, BorshDeserialize)]
enum State {
    Unspent(Coin),
    /// Bound to a transaction. A walk can learn that before it has found the coin itself.
    Spending(Option<Coin>),
    Spent,
}

/// Where a scan of the unspent coins starts.
#[derive(Clone, Copy)]
pub(crate) enum End {
    Smallest,
    Largest,
}

impl End {
    fn table(self) -> Table {
        match self {
            End::Smallest => SMALLEST,
            End::Largest => LARGEST,
        }
    }

    fn key(self, input: &Input) -> Vec<u8> {
        let rank = match self {
            End::Smallest => input.amount.0,
            End::Largest => !input.amount.0,
        };
        [&rank.to_be_bytes()[..], &input.key.0.0].concat()
    }
}

impl Books {
    fn state(&self, key: &OneTimeKey) -> Result<Option<State>, StoreError> {
        self.store.load(COINS, &key.0.0)
    }

    pub fn unspent(&self, key: &OneTimeKey) -> Result<Option<Coin>, StoreError> {
        Ok(match self.state(key)? {
            Some(State::Unspent(coin)) => Some(coin),
            _ => None,
        })
    }

    /// The coin, if we have it and its spend may still have to be written.
    pub fn spending(&self, key: &OneTimeKey) -> Result<Option<Coin>, StoreError> {
        Ok(match self.state(key)? {
            Some(State::Spending(coin)) => coin,
            _ => None,
        })
    }

    /// Returns whether the coin is new and unspent. It is `unchecked` if another copy may have spent it.
    pub fn add_coin(&mut self, coin: &Coin, unchecked: bool) -> Result<bool, StoreError> {
        let input = &coin.input;
        match self.state(&input.key)? {
            None => {}
            Some(State::Spending(None)) => {
                self.store.save(COINS, &input.key.0.0, &State::Spending(Some(coin.clone())));
                return Ok(false);
            }
            Some(_) => return Ok(false),
        }
        self.store.save(COINS, &input.key.0.0, &State::Unspent(coin.clone()));
        for end in [End::Smallest, End::Largest] {
            self.store.save(end.table(), &end.key(input), &(input.amount.0, input.key));
        }
        self.frost.take_in(coin);
        if unchecked {
            self.doubt(&input.key)?;
        }
        // A copy that is behind may count a coin beside the change that it became.
        self.totals.unspent_units = self.totals.unspent_units.wrapping_add(input.amount.0);
        self.totals.unspent_coins += 1;
        Ok(true)
    }

    pub fn is_doubted(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.store.get(UNCHECKED, &key.0.0)?.is_some())
    }

    pub fn doubt(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        if !self.is_doubted(key)? {
            self.store.save(UNCHECKED, &key.0.0, key);
            self.doubted_coins += u64::from(!self.frost.hides(key));
        }
        Ok(())
    }

    pub fn trust(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        if (self.doubted_coins > 0 || !self.frost.holes.is_empty()) && self.is_doubted(key)? {
            self.store.delete(UNCHECKED, &key.0.0);
            self.doubted_coins -= u64::from(!self.frost.hides(key));
        }
        Ok(())
    }

    /// Takes a coin out of the balance, and keeps what is needed to sign for it.
    pub fn bind_coin(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        self.trust(key)?;
        let coin = match self.state(key)? {
            None => {
                self.strays += 1;
                None
            }
            Some(State::Unspent(coin)) => {
                for end in [End::Smallest, End::Largest] {
                    self.store.delete(end.table(), &end.key(&coin.input));
                }

                self.frost.coins.remove(key);
                let units = coin.input.amount.0;
                self.totals.unspent_units = self.totals.unspent_units.wrapping_sub(units);
                self.totals.unspent_coins -= 1;
                Some(coin)
            }
            Some(_) => return Ok(()),
        };
        self.store.save(COINS, &key.0.0, &State::Spending(coin));
        Ok(())
    }

    /// Forgets all of a coin but that it is gone.
    pub fn retire_coin(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        self.bind_coin(key)?;
        self.store.save(COINS, &key.0.0, &State::Spent);
        Ok(())
    }

    /// The amounts and keys of up to `limit` unspent coins from one end, of those that `wanted` takes.
    pub fn coins_from(
        &self,
        end: End,
        limit: usize,
        wanted: impl Fn(&OneTimeKey) -> bool,
    ) -> Result<Vec<(u64, OneTimeKey)>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(end.table(), &[], &mut |_, value| {
            let coin = decode::<(u64, OneTimeKey)>(end.table(), value);
            if coin.as_ref().map_or(true, |(_, key)| wanted(key)) {
                found.push(coin);
            }
            if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        found.into_iter().collect()
    }

    /// Like [`Books::coins_from`], but for frozen coins.
    pub fn usable_coins_from(
        &self,
        end: End,
        limit: usize,
        wanted: impl Fn(&OneTimeKey) -> bool,
    ) -> Result<Vec<(u64, OneTimeKey)>, StoreError> {
        self.coins_from(end, limit, |key| !self.is_frozen(key) && wanted(key))
    }

    pub fn is_frozen(&self, key: &OneTimeKey) -> bool {
        self.frost.coins.contains_key(key)
    }

    /// How many unspent coins are not frozen.
    pub fn usable_coins(&self) -> u64 {
        self.totals.unspent_coins - self.frost.coins.len() as u64
    }
}
