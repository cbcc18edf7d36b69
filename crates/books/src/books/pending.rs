//! Incoming payments that are paid, and not final.
//!
//! Any number of notes can name one paid key, each in a transaction of its own, and at most one of those is
//! saved. So a row has the amount and then that transaction, and only a finding about it ends the row.
//! Rows of releases before 0.4.0 have the amount alone, until their claims are next tried.

use std::ops::ControlFlow;

use borsh::BorshDeserialize;
use thistle_crypto::PublicKey;
use thistle_money::{Amount, OneTimeKey, Output, TxId};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::UNSETTLED;

impl Books {
    fn unsettled(&self, key: &OneTimeKey) -> Result<Option<(Amount, Option<TxId>)>, StoreError> {
        let Some(row) = self.store.get(UNSETTLED, &key.0.0)? else { return Ok(None) };
        let mut rest = &row[..];
        Ok(Some((Amount::deserialize(&mut rest)?, TxId::try_from_slice(rest).ok())))
    }

    /// Whether the key counts as pending because this transaction pays it.
    pub fn is_unsettled_by(
        &self,
        key: &OneTimeKey,
        payer: Option<TxId>,
    ) -> Result<bool, StoreError> {
        Ok(self.unsettled(key)?.is_some_and(|(_, known)| known.is_none() || known == payer))
    }

    /// Counts the payment of a transaction as pending, or stops doing so. The log may have credited it
    /// while the network was being asked, and then it never counts.
    pub fn set_unsettled(
        &mut self,
        output: &Output,
        payer: Option<TxId>,
        unsettled: bool,
    ) -> Result<(), StoreError> {
        let Output { key, amount } = *output;
        if !unsettled || self.is_credited(&key)? {
            return if self.is_unsettled_by(&key, payer)? {
                self.drop_unsettled(&key)
            } else {
                Ok(())
            };
        }
        if let Some(payer) = payer
            && self.unsettled(&key)? != Some((amount, Some(payer)))
        {
            self.drop_unsettled(&key)?;
            self.store.save(UNSETTLED, &key.0.0, &(amount, payer));
            self.totals.unsettled_units = self.totals.unsettled_units.wrapping_add(amount.0);
        }
        Ok(())
    }

    pub(crate) fn drop_unsettled(&mut self, key: &OneTimeKey) -> Result<(), StoreError> {
        if let Some((amount, _)) = self.unsettled(key)? {
            self.store.delete(UNSETTLED, &key.0.0);
            self.totals.unsettled_units = self.totals.unsettled_units.wrapping_sub(amount.0);
        }
        Ok(())
    }

    /// Stops counting credited payments as pending. Release 0.2.0 could leave them so.
    pub(crate) fn drop_credited_from_pending(&mut self) -> Result<(), StoreError> {
        let mut keys = Vec::new();
        self.store.scan(UNSETTLED, &[], &mut |key, _| {
            keys.extend(key.try_into().map(|key| OneTimeKey(PublicKey(key))));
            ControlFlow::Continue(())
        })?;
        for key in keys {
            if self.is_credited(&key)? {
                self.drop_unsettled(&key)?;
            }
        }
        Ok(())
    }
}
