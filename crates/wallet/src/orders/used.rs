//! Telling one request for an id from the others, and getting ready for one.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_books::{
    IdState, InvalidPayment, Life, MAX_ID_BYTES, Order, Payment, SendError, WalletError,
};
use thistle_crypto::Hash;

use super::Orders;
use crate::context::Result;

/// Tells one request for an id from the others: its terms, and the refusal that it follows. Callers store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    digest: Hash,
    life: Life,
}

impl Orders {
    pub fn fingerprint(
        &self,
        payment: &Payment,
        refusal: Option<&str>,
    ) -> Result<Fingerprint, SendError> {
        let order = Order::new(payment, self.keys.network).map_err(SendError::Invalid)?;
        let life = self.life_of_request(order.id.as_deref().unwrap_or_default(), refusal)?;
        Ok(Fingerprint { digest: order.digest(), life })
    }

    pub fn is_ruled_out(&self, id: &str, request: Fingerprint) -> Result<bool> {
        Ok(match self.read(|books| books.id_state(id))? {
            IdState::Open(life) => life > request.life,
            IdState::Taken { order, .. } => order != request.digest,
        })
    }

    pub fn is_taken_elsewhere(&self, id: &str) -> Result<bool> {
        self.read(|books| match books.id_state(id)? {
            IdState::Taken { transaction, .. } => Ok(!books.is_own_intent(&transaction)?),
            IdState::Open(_) => Ok(false),
        })
    }

    pub async fn prepare_id(&self, id: &str) -> Result<bool, SendError> {
        if !(1..=MAX_ID_BYTES).contains(&id.len()) {
            return Err(SendError::Invalid(InvalidPayment::Id));
        }
        self.keys.logging().map_err(|_| SendError::WatchOnly)?;
        let is_idle = || {
            let state = self.read(|books| books.id_state(id))?;
            let is_open = matches!(state, IdState::Open(life) if !life.is_closed());
            Ok::<_, WalletError>(is_open && self.find(id).is_none())
        };
        if is_idle()? {
            futures_util::future::try_join(self.lead(), self.old.consult_old_id(id)).await?;
        }
        Ok(is_idle()?)
    }
}
