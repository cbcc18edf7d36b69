//! The coins: each moves from unspent through spending to spent. It moves back only if its transaction was never sent.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_money::{Coin, OneTimeKey};
use thistle_store::{StoreError, StoreExt, Table, decode};

use super::Books;
use super::ranks::Rank;
use crate::fold::tables::{COINS, LARGEST, SMALLEST, UNCHECKED};

/// A wallet with no more coins reads them all into its [ranks](super::ranks).
const FEW_COINS: u64 = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
enum State {
    Unspent(Coin),
    /// Bound to a transaction. An import can learn that before it has found the coin itself.
    Spending(Option<Coin>),
    Spent,
}

/// Where a scan of the unspent coins starts.
#[derive(Clone, Copy)]
pub enum End {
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

    fn key(self, units: u64, key: &OneTimeKey) -> Vec<u8> {
        let rank = match self {
            End::Smallest => units,
            End::Largest => !units,
        };
        [&rank.to_be_bytes()[..], &key.0.0].concat()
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
    pub fn coin(&self, key: &OneTimeKey) -> Result<Option<Coin>, StoreError> {
        Ok(match self.state(key)? {
            Some(State::Unspent(coin) | State::Spending(Some(coin))) => Some(coin),
            _ => None,
        })
    }

    /// Returns whether the coin is new and unspent. It `may_be_old` unless a logged intent made it.
    pub(crate) fn add_coin(&mut self, coin: &Coin, may_be_old: bool) -> Result<bool, StoreError> {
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
            self.store.save(
                end.table(),
                &end.key(input.amount.0, &input.key),
                &(input.amount.0, input.key),
            );
        }
        self.ranks.get_mut().insert((input.amount.0, input.key));
        self.frost.take_in(coin, self.totals.unspent_coins);
        if may_be_old && self.may_have_old_slot(&input.key)? {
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
            self.frost.hides_a_doubt |= self.frost.hides(key);
        }
        Ok(())
    }

    pub fn trust(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        if (self.doubted_coins > 0 || !self.frost.stalls.is_empty()) && self.is_doubted(key)? {
            self.store.delete(UNCHECKED, &key.0.0);
            self.doubted_coins -= u64::from(!self.frost.hides(key));
            if self.frost.hides(key) {
                self.frost.hides_a_doubt = self.count(UNCHECKED, u64::MAX)? > self.doubted_coins;
            }
        }
        Ok(())
    }

    /// Takes a coin out of the balance, and keeps what is needed to sign for it.
    pub fn bind_coin(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        self.trust(key)?;
        let coin = match self.state(key)? {
            None => None,
            Some(State::Unspent(coin)) => {
                for end in [End::Smallest, End::Largest] {
                    self.store.delete(end.table(), &end.key(coin.input.amount.0, key));
                }
                self.frost.coins.remove(key);
                let units = coin.input.amount.0;
                self.ranks.get_mut().remove(&(units, *key));
                self.totals.unspent_units = self.totals.unspent_units.wrapping_sub(units);
                self.totals.unspent_coins -= 1;
                Some(coin)
            }
            Some(_) => return Ok(()),
        };
        self.store.save(COINS, &key.0.0, &State::Spending(coin));
        Ok(())
    }

    /// Puts a bound coin back into the balance. One that is not made yet is forgotten, and comes with its parent.
    pub(super) fn unbind_coin(
        &mut self,
        key: &OneTimeKey,
        is_made: bool,
    ) -> Result<(), StoreError> {
        if let Some(State::Spending(coin)) = self.state(key)? {
            self.store.delete(COINS, &key.0.0);
            coin.filter(|_| is_made).map(|coin| self.add_coin(&coin, false)).transpose()?;
        }
        Ok(())
    }

    /// Forgets all of a coin but that it is gone.
    pub(crate) fn retire_coin(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        self.bind_coin(key)?;
        self.store.save(COINS, &key.0.0, &State::Spent);
        Ok(())
    }

    /// Whether the books have the coin, or have had it.
    pub fn knows_coin(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.state(key)?.is_some())
    }

    /// Forgets a coin that is not money yet, unless it has been used.
    pub(crate) fn forget_unspent(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        if self.unspent(key)?.is_some() {
            self.bind_coin(key)?;
            self.store.delete(COINS, &key.0.0);
        }
        Ok(())
    }

    /// The amounts and keys of all unspent coins, largest first.
    pub fn all_coins(&self) -> Result<Vec<(u64, OneTimeKey)>, StoreError> {
        self.coins_after(None, usize::MAX)
    }

    /// Up to `limit` of them that follow the `last`, which may be spent by now.
    pub fn coins_after(
        &self,
        last: Option<(u64, OneTimeKey)>,
        limit: usize,
    ) -> Result<Vec<(u64, OneTimeKey)>, StoreError> {
        let from = last.map(|(units, key)| [End::Largest.key(units, &key), vec![0]].concat());
        let coins = self.range(LARGEST, &from.unwrap_or_default(), limit)?;
        Ok(coins.into_iter().map(|(_, coin)| coin).collect())
    }

    /// Up to `limit` of those that `wanted` takes, from one end. None is frozen, in doubt, or below `least`.
    pub fn usable_coins_from(
        &self,
        end: End,
        least: u64,
        limit: usize,
        wanted: impl Fn(&OneTimeKey) -> bool,
    ) -> Result<Vec<(u64, OneTimeKey)>, StoreError> {
        let mut found = Vec::new();
        self.visit_coins(end, least, |units, key| {
            let is_doubted =
                || Ok::<_, StoreError>(self.doubted_coins > 0 && self.is_doubted(&key)?);
            if units >= least && !self.is_frozen(&key) && wanted(&key) && !is_doubted()? {
                found.push((units, key));
            }
            Ok(units >= least && found.len() < limit)
        })?;
        Ok(found)
    }

    /// Goes on for as long as `visit` says, and may leave out the coins below `least`.
    fn visit_coins(
        &self,
        end: End,
        least: u64,
        mut visit: impl FnMut(u64, OneTimeKey) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let (mut ranks, least) = (self.ranks.borrow_mut(), (least, OneTimeKey(PublicKey([0; 32]))));
        if ranks.end().is_some() && self.totals.unspent_coins <= FEW_COINS {
            *ranks = self.all_coins()?.into_iter().collect();
        }
        if matches!(end, End::Largest) && ranks.end().is_some() {
            return self.scan_coins(end, &[], |(units, key)| visit(units, key)).map(drop);
        }
        let mut coins = ranks.from(least);
        while let Some((units, key)) = match end {
            End::Smallest => coins.next(),
            End::Largest => coins.next_back(),
        } {
            if !visit(*units, *key)? {
                return Ok(());
            }
        }
        let Some(unread) = ranks.end() else { return Ok(()) };
        let (units, key) = unread.max(least);
        let mut is_adjacent = least <= unread;
        let has_ended = self.scan_coins(end, &end.key(units, &key), |coin| {
            is_adjacent = is_adjacent && ranks.extend_to(coin);
            visit(coin.0, coin.1)
        })?;
        if has_ended && is_adjacent {
            ranks.extend_to_all();
        }
        Ok(())
    }

    /// Returns whether `visit` has had them all.
    fn scan_coins(
        &self,
        end: End,
        from: &[u8],
        mut visit: impl FnMut(Rank) -> Result<bool, StoreError>,
    ) -> Result<bool, StoreError> {
        let mut goes_on = Ok(true);
        self.store.scan(end.table(), from, &mut |_, value| {
            goes_on = decode(end.table(), value).and_then(&mut visit);
            if goes_on == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        goes_on
    }

    pub fn is_frozen(&self, key: &OneTimeKey) -> bool {
        let is_free =
            || self.unspent(key).is_ok_and(|it| it.is_none_or(|it| !self.frost.blocks(&it)));
        self.frost.coins.contains_key(key) || !self.frost.is_whole() && !is_free()
    }

    /// How many unspent coins are not frozen.
    pub fn usable_coins(&self) -> u64 {
        self.totals.unspent_coins - self.frost.coins.len() as u64
    }
}
