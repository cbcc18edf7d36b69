//! What an id has been used for, by looks that change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join;
use thistle_books::log::Record;
use thistle_books::{
    IdState, InvalidPayment, Life, MAX_ID_BYTES, Order, Payment, SendError, Stop, WalletError,
    payout,
};
use thistle_crypto::Hash;
use thistle_money::Amount;

use super::Orders;
use crate::context::{Interest, Result};

/// What the log said of an id when [`Wallet::peek_id`](crate::Wallet::peek_id) was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdPeek {
    /// No payment.
    Unpaid,
    /// No payment, and it will never hold one.
    Closed,
    /// A payment, which may only have been proposed.
    MayBePaid,
}

/// What all copies of the wallet had done with an id when [`Wallet::id_use`](crate::Wallet::id_use) was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdUse {
    /// It has not paid. An order that waits at some copy may yet pay it.
    Unpaid,
    /// It has not paid, and never will.
    Closed,
    /// A payment is proposed, and may go through or not. Its total is given if the network has it.
    Proposed(Option<Amount>),
    /// A transaction that pays this total under the id is decided. A repeat of the payment finishes it.
    Paid(Amount),
}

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

    pub async fn peek_id(&self, id: &str) -> Result<IdPeek> {
        Ok(match self.look_at_id(id).await? {
            IdUse::Unpaid => IdPeek::Unpaid,
            IdUse::Closed => IdPeek::Closed,
            IdUse::Proposed(_) | IdUse::Paid(_) => IdPeek::MayBePaid,
        })
    }

    pub async fn may_be_paid(&self, id: &str) -> Result<bool> {
        Ok(self.peek_id(id).await? == IdPeek::MayBePaid)
    }

    pub async fn id_use(&self, id: &str) -> Result<IdUse> {
        self.persist(async |_| self.look_at_id(id).await).await
    }

    async fn look_at_id(&self, id: &str) -> Result<IdUse> {
        if let Some(receipt) = self.receipt(id)? {
            let total = Amount::checked_sum(receipt.outputs.iter().map(|output| output.amount));
            return total.map(IdUse::Paid).ok_or(WalletError::NewerFormat);
        }
        let (state, open) = self.read_id(id).await?;
        match state {
            IdState::Taken { total, .. } => return Ok(IdUse::Paid(total)),
            IdState::Open(life) if life.is_closed() => return Ok(IdUse::Closed),
            IdState::Open(_) => {}
        }
        let mut found = IdUse::Unpaid;
        for record in open {
            match record {
                Record::Intent(intent) => {
                    let orders = self.consult(|books| books.plan_of(&intent))?.orders;
                    let order = orders.iter().find(|order| order.id.as_deref() == Some(id));
                    return Ok(IdUse::Proposed(order.map(|order| Amount(order.total()))));
                }
                Record::Old(_) | Record::Signed(_) | Record::Moved(_) => {
                    found = IdUse::Proposed(None)
                }
                _ => {}
            }
        }
        Ok(found)
    }

    /// The id's state, and the open records that might change it.
    async fn read_id(&self, id: &str) -> Result<(IdState, Vec<Record>)> {
        let (mut open, ()) =
            try_join(self.read_log(Interest::Id(id)), self.old.consult_old_id(id)).await?;
        // Its writer may have been told that the cancel holds.
        if open.iter().any(|record| closes(record, id)) {
            self.keys.logging().map_err(|_| WalletError::Undecided)?;
            self.log.confirm().await?;
            open.clear();
        }
        self.transfers.finish_transfers();
        Ok((self.read(|books| books.id_state(id))?, open))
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

fn closes(record: &Record, wanted: &str) -> bool {
    match record {
        Record::Stopped { id, stop, .. } => *stop == Stop::Close && id.0 == wanted,
        Record::Payout(payout::Record::Cancel(cancel)) => cancel.closes_id && cancel.name == wanted,
        _ => false,
    }
}
