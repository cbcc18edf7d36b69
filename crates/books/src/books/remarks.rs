//! How an order was asked for, beyond its terms: whether for the whole balance.
//!
//! Its intent takes that to every copy.

use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::IdState;
use crate::fold::tables::REMARKS;
use crate::order::Remark;

impl Books {
    /// Releases up to 0.5.0 made none.
    pub fn remark(&self, id: &str) -> Result<Option<Remark>, StoreError> {
        self.store.load(REMARKS, id.as_bytes())
    }

    /// It does nothing once an intent has taken the id.
    pub fn set_remark(&mut self, id: &str, remark: Option<Remark>) -> Result<(), StoreError> {
        if self.remark(id)? != remark && matches!(self.id_state(id)?, IdState::Open(_)) {
            match remark {
                Some(remark) => self.store.save(REMARKS, id.as_bytes(), &remark),
                None => self.store.delete(REMARKS, id.as_bytes()),
            }
        }
        Ok(())
    }
}
