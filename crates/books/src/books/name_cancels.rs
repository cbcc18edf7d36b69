//! The cancels of names that this copy has stored, and that have yet to end.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_payout_rules::{Digest, Name};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::payout::{Batch, key_of};
use crate::fold::tables::NAME_CANCELS;

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct NameCancel {
    pub name: String,
    pub nonce: [u8; 16],
}

impl Books {
    /// Whether this copy has a cancel of the name that the log has yet to take.
    pub fn is_cancelling_name(&self, name: &str) -> Result<bool, StoreError> {
        self.name_cancel(name)?.map_or(Ok(false), |stored| Ok(!self.has_counted(&stored.nonce)?))
    }

    /// Release 0.4.0 kept more after these fields.
    fn name_cancels_from(&self, name: &str, limit: usize) -> Result<Vec<NameCancel>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(NAME_CANCELS, name.as_bytes(), &mut |_, mut value| {
            found.push(NameCancel::deserialize(&mut value).map_err(|_| super::missing("cancels")));
            match found.len() < limit {
                true => std::ops::ControlFlow::Continue(()),
                false => std::ops::ControlFlow::Break(()),
            }
        })?;
        found.into_iter().collect()
    }

    pub fn name_cancels(&self) -> Result<Vec<NameCancel>, StoreError> {
        self.name_cancels_from("", usize::MAX)
    }

    pub fn name_cancel(&self, name: &str) -> Result<Option<NameCancel>, StoreError> {
        Ok(self.name_cancels_from(name, 1)?.pop().filter(|it| it.name == name))
    }

    /// The cancels that this copy has stored, and the log lacks.
    pub fn unlogged_cancels(&self) -> Result<Vec<NameCancel>, StoreError> {
        let mut unlogged = Vec::new();
        for stored in self.name_cancels()? {
            if !self.has_counted(&stored.nonce)? {
                unlogged.push(stored);
            }
        }
        Ok(unlogged)
    }

    /// The names of those.
    pub fn names_being_cancelled(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.unlogged_cancels()?.into_iter().map(|it| it.name).collect())
    }

    /// Whether a batch with this id must wait for a cancel. An earlier release's booking may have yet to be imported.
    pub fn is_payout_being_cancelled(&self, id: &str) -> Result<bool, StoreError> {
        if let Some(batch) = Batch::of(id) {
            let is_meant = |it: &String| Name::new(it).is_ok_and(|it| key_of(&it) == batch.payout);
            return Ok(self.names_being_cancelled()?.iter().any(is_meant));
        }
        if Digest::in_id(id).is_none() {
            return Ok(false);
        }
        let payout = self.payout_of(id)?;
        if payout.is_none() && self.import.is_needless {
            return Ok(false);
        }
        let is_meant = |name: &String| payout.as_ref().is_none_or(|own| own.given() == Some(name));
        Ok(self.names_being_cancelled()?.iter().any(is_meant))
    }

    pub fn keep_name_cancel(&mut self, cancel: &NameCancel) {
        self.store.save(NAME_CANCELS, cancel.name.as_bytes(), cancel);
    }

    pub fn drop_name_cancel(&mut self, name: &str) {
        self.store.delete(NAME_CANCELS, name.as_bytes());
    }
}
