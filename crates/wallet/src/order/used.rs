//! What an id has been used for, by looks that change nothing.

use futures_util::future::try_join_all;
use thistle_client::{Peeked, Reading};
use thistle_money::{Amount, OneTimeKey};

use super::fate::{IdSlot, Shown};
use super::machine::read_transaction;
use crate::intent::{Pointer, SlotValue};
use crate::{Receipt, Wallet, WalletError};

/// What an id's slot held when [`Wallet::peek_id`] was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdPeek {
    /// No payment.
    Unpaid,
    /// No payment, and it will never hold one.
    Closed,
    /// A payment, which may only have been proposed.
    MayBePaid,
}

/// What all copies of the wallet had done with an id when [`Wallet::id_use`] was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdUse {
    /// It has not paid. An order that waits at some copy may yet pay it.
    Unpaid,
    /// It has not paid, and never will.
    Closed,
    /// A payment is proposed, and may go through or not. Its total is given if the network has it.
    Proposed(Option<Amount>),
    /// A transaction that pays this total under the id is signed. A repeat of the payment finishes it.
    Paid(Amount),
}

impl Wallet {
    /// One look at the id's slot, which a watch-only wallet can take too. Unlike [`Wallet::is_paid`], it
    /// does not keep a copy from paying the id later.
    pub async fn peek_id(&self, id: &str) -> Result<IdPeek, WalletError> {
        Ok(match IdSlot::peek(self, id).await? {
            Shown::Nothing => IdPeek::Unpaid,
            Shown::Closed => IdPeek::Closed,
            Shown::Pointer(_) => IdPeek::MayBePaid,
        })
    }

    /// False means that no copy had paid the id when the call began.
    pub async fn may_be_paid(&self, id: &str) -> Result<bool, WalletError> {
        Ok(self.peek_id(id).await? == IdPeek::MayBePaid)
    }

    /// What the id has paid, from any copy. It stops nothing and wakes nothing, and waits for as long
    /// as the network is unavailable.
    pub async fn id_use(&self, id: &str) -> Result<IdUse, WalletError> {
        if let Some(receipt) = self.receipt(id)? {
            return total(receipt.outputs.iter().map(|output| output.amount)).map(IdUse::Paid);
        }
        self.persist(async |_| match IdSlot::peek(self, id).await? {
            Shown::Nothing => Ok(IdUse::Unpaid),
            Shown::Closed => Ok(IdUse::Closed),
            Shown::Pointer(pointer) => self.use_behind(id, &pointer).await,
        })
        .await
    }

    /// The receipt of the id's payment, if the network shows all its spends saved. It needs nothing of
    /// the copy that paid, and changes nothing. It has no origins, and does not say who was paid.
    pub async fn find_receipt(&self, id: &str) -> Result<Option<Receipt>, WalletError> {
        let Shown::Pointer(pointer) = IdSlot::peek(self, id).await? else { return Ok(None) };
        let (client, lead) = (self.client(), self.lead_key(&pointer));
        let is_saved = async |key| {
            Ok::<_, WalletError>(matches!(
                client.read(key).await?,
                Reading::Valid(spend) if spend.signed(self.0.keys.network).tx == pointer.transaction
            ))
        };
        if !is_saved(lead).await? {
            return Ok(None);
        }
        let assembled = read_transaction(self, lead, pointer.transaction).await?;
        let transaction = assembled.transaction();
        let others = transaction.inputs[1..].iter().map(|input| is_saved(input.key));
        if try_join_all(others).await?.contains(&false) {
            return Ok(None);
        }
        let (_, indices) = pointer.order.ok_or(WalletError::NewerFormat)?;
        let output = |index| assembled.output(index).map(|(output, _)| output);
        let outputs = indices.into_iter().map(output).collect::<Option<_>>();
        Ok(Some(Receipt {
            transaction: pointer.transaction,
            repeated: true,
            outputs: outputs.ok_or(WalletError::NewerFormat)?,
            origins: Vec::new(),
        }))
    }

    fn lead_key(&self, pointer: &Pointer) -> OneTimeKey {
        self.0.keys.view.receiver(pointer.lead_address_number).key(&pointer.lead_tweak)
    }

    async fn use_behind(&self, id: &str, pointer: &Pointer) -> Result<IdUse, WalletError> {
        let lead = self.lead_key(pointer).0;
        Ok(match self.client().peek(lead).await? {
            Peeked::Spent(signed) if signed.tx == pointer.transaction => {
                let (_, indices) = pointer.order.as_ref().ok_or(WalletError::NewerFormat)?;
                let assembled = read_transaction(self, OneTimeKey(lead), signed.tx).await?;
                let outputs = assembled.transaction().outputs();
                IdUse::Paid(total(indices.iter().map(|index| outputs[*index as usize].amount))?)
            }
            Peeked::Spent(_) => IdUse::Unpaid,
            Peeked::Empty { generation, .. } | Peeked::Value { generation, .. }
                if generation > pointer.lead_generation =>
            {
                IdUse::Unpaid
            }
            Peeked::Empty { .. } => IdUse::Proposed(None),
            Peeked::Value { value, .. } => match self.0.keys.unseal(&lead, &value)? {
                SlotValue::Intent(intent) if intent.plan.entropy == pointer.entropy => {
                    let order = intent.plan.orders.iter().find(|it| it.id.as_deref() == Some(id));
                    IdUse::Proposed(order.map(|order| Amount(order.total())))
                }
                _ => IdUse::Proposed(None),
            },
        })
    }
}

fn total(amounts: impl Iterator<Item = Amount>) -> Result<Amount, WalletError> {
    Amount::checked_sum(amounts).ok_or(WalletError::NewerFormat)
}
