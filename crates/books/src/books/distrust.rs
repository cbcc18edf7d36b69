//! A store that a rescue uses after a desk's key was stolen. It has nothing of the log from after the move.

use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::HEAD;

const DISTRUSTS: &[u8] = b"distrusts-desks";

impl Books {
    pub fn distrusts_desks(&self) -> Result<bool, StoreError> {
        Ok(self.store.get(HEAD, DISTRUSTS)?.is_some())
    }

    pub fn distrust_desks(&mut self) {
        self.store.save(HEAD, DISTRUSTS, &());
    }
}
