//! Which coins no earlier release has used.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use thistle_crypto::PublicKey;
use thistle_money::OneTimeKey;
use thistle_store::{StoreError, StoreExt};

use crate::books::Books;
use crate::fold::tables::{FREE_COINS, UNCHECKED};

/// Coins that are looked at together.
const MAX_LOOKS: usize = 1024;

impl Books {
    pub(crate) fn is_coin_free(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.store.get(FREE_COINS, &key.0.0)?.is_some())
    }

    pub(super) fn log_free(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        self.store.save(FREE_COINS, &key.0.0, &());
        self.trust(key)
    }

    /// Whether a coin that no logged intent made is in doubt until it has had its look.
    pub fn may_have_old_slot(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(!self.import.is_needless && !self.is_coin_free(key)?)
    }

    /// Some of the coins in doubt that have not been `seen`, and are in no stalled cell.
    pub fn next_doubted(&self, seen: &BTreeSet<OneTimeKey>) -> Result<Vec<OneTimeKey>, StoreError> {
        let mut keys = Vec::new();
        self.store.scan(UNCHECKED, &[], &mut |key, _| {
            let key = key.try_into().map(|key| OneTimeKey(PublicKey(key))).ok();
            keys.extend(key.filter(|key| !seen.contains(key) && !self.frost.hides(key)));
            if keys.len() < MAX_LOOKS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(keys)
    }
}
