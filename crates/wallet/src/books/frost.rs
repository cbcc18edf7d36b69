//! What stalled cells keep from a wallet. Frozen coins stay among the unspent, but are never offered.

use std::collections::{BTreeMap, BTreeSet};

use thistle_client::Stalls;
use thistle_money::{Coin, OneTimeKey};
use thistle_store::{StoreError, StoreExt};

use super::{Books, STALLS, UNCHECKED};

#[derive(Default)]
pub(crate) struct Frost {
    /// The stalled cells, as last heard.
    pub stalls: Stalls,
    /// Some coin that is in doubt cannot be checked.
    pub hides_a_doubt: bool,
    /// Coins in doubt that wait for another slot in one. They count as being there themselves.
    stuck: BTreeSet<OneTimeKey>,
    /// The unspent coins whose key or some parent is in one, with their amounts.
    pub coins: BTreeMap<OneTimeKey, u64>,
}

impl Frost {
    pub fn hides(&self, key: &OneTimeKey) -> bool {
        !self.stalls.is_empty()
            && (self.stalls.contains(&key.address()) || self.stuck.contains(key))
    }

    pub(super) fn take_in(&mut self, coin: &Coin) {
        let parents = coin.origin.summary.iter().flat_map(|summary| &summary.keys);
        let is_frozen = parents.chain([&coin.input.key]).any(|key| self.hides(key));
        if is_frozen {
            self.coins.insert(coin.input.key, coin.input.amount.0);
        }
    }
}

impl Books {
    pub(super) fn load_frost(&mut self) -> Result<(), StoreError> {
        // The flag is unused, and kept for the encoding.
        (self.frost.stalls, _) =
            self.store.load::<(Stalls, bool)>(STALLS, b"list")?.unwrap_or_default();
        self.find_frozen_coins()
    }

    /// Returns the list that it replaces.
    pub fn set_stalls(&mut self, stalls: Stalls) -> Result<Stalls, StoreError> {
        self.store.save(STALLS, b"list", &(&stalls, false));
        let before = std::mem::replace(&mut self.frost.stalls, stalls);
        self.frost.stuck.clear();
        self.find_frozen_coins()?;
        Ok(before)
    }

    /// Freezes those of the coins that are still in doubt, until the list changes.
    pub fn freeze_doubted(&mut self, keys: Vec<OneTimeKey>) -> Result<(), StoreError> {
        let before = self.frost.stuck.len();
        for key in keys {
            if self.is_doubted(&key)? && !self.frost.hides(&key) {
                self.frost.stuck.insert(key);
            }
        }
        if self.frost.stuck.len() > before { self.find_frozen_coins() } else { Ok(()) }
    }

    fn find_frozen_coins(&mut self) -> Result<(), StoreError> {
        self.frost.coins.clear();
        if !self.frost.stalls.is_empty() {
            for (_, key) in self.all_coins()? {
                if let Some(coin) = self.unspent(&key)? {
                    self.frost.take_in(&coin);
                }
            }
        }
        let doubted = self.range::<OneTimeKey>(UNCHECKED, &[], usize::MAX)?;
        self.doubted_coins =
            doubted.iter().filter(|(_, key)| !self.frost.hides(key)).count() as u64;
        self.frost.hides_a_doubt = self.doubted_coins < doubted.len() as u64;
        Ok(())
    }
}
