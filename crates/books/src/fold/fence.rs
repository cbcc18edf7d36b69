//! The fence: the owner's word that every copy runs release 0.7.0 or later.
//!
//! Earlier releases stop for good at a record that they cannot read. So the fence comes before any kind of
//! record that 0.6.0 lacks, and nothing writes it for a wallet that needs none of those.

use thistle_store::{StoreError, StoreExt};

use super::tables::HEAD;
use crate::books::Books;

const FENCED: &[u8] = b"fenced";

const NEEDS_NO_ASKING: &[u8] = b"made-after-0.6";

impl Books {
    pub(crate) fn load_fence(&mut self) -> Result<(), StoreError> {
        self.is_fenced = self.store.get(HEAD, FENCED)?.is_some();
        self.load_floor()?;
        self.load_move()
    }

    /// For a store that this release is making.
    pub(crate) fn allow_fence(store: &mut dyn thistle_store::Store) {
        store.save(HEAD, NEEDS_NO_ASKING, &());
    }

    pub(super) fn fold_fence(&mut self) -> Result<(), StoreError> {
        if std::mem::replace(&mut self.is_fenced, true) {
            return Ok(());
        }
        self.store.save(HEAD, FENCED, &());
        self.begin_items()
    }

    pub fn is_made_after_0_6(&self) -> Result<bool, StoreError> {
        Ok(self.store.get(HEAD, NEEDS_NO_ASKING)?.is_some())
    }

    /// Lists the old payouts as the fence would find them now. No record counts by those tables before it.
    pub fn preview_items(&mut self) -> Result<(), StoreError> {
        match self.is_fenced {
            true => Ok(()),
            false if self.has_bookings()? => self.begin_items(),
            false => self.preview_cancels(),
        }
    }
}
