//! The notes that a watch-only wallet has credited, until a copy with the seed has logged them.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Note, OneTimeKey};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::{HEAD, KEPT};

const KEPT_COUNT: &[u8] = b"kept-notes";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Kept {
    pub key: OneTimeKey,
    pub address_number: u32,
    pub note: Box<Note>,
}

impl Books {
    pub fn kept_count(&self) -> Result<u64, StoreError> {
        Ok(self.store.load(HEAD, KEPT_COUNT)?.unwrap_or(0))
    }

    pub fn kept(&self, key: &OneTimeKey) -> Result<Option<Kept>, StoreError> {
        self.store.load(KEPT, &key.0.0)
    }

    /// The log has the payment to this key.
    pub(crate) fn forget_kept_note(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        if self.store.get(KEPT, &key.0.0)?.is_some() {
            self.store.delete(KEPT, &key.0.0);
            let count = self.kept_count()?.saturating_sub(1);
            self.store.save(HEAD, KEPT_COUNT, &count);
        }
        Ok(())
    }

    pub fn keep_note(&mut self, kept: &Kept) -> Result<(), StoreError> {
        let count = self.kept_count()? + 1;
        self.store.save(HEAD, KEPT_COUNT, &count);
        self.replace_kept_note(kept);
        Ok(())
    }

    pub fn replace_kept_note(&mut self, kept: &Kept) {
        self.store.save(KEPT, &kept.key.0.0, kept);
    }

    pub fn kept_keys(&self) -> Result<Vec<OneTimeKey>, StoreError> {
        let mut keys = Vec::new();
        self.store.scan(KEPT, &[], &mut |key, _| {
            keys.extend(borsh::from_slice::<OneTimeKey>(key));
            ControlFlow::Continue(())
        })?;
        Ok(keys)
    }
}
