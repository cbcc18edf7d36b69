//! What the log has of old transactions whose plans are lost.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Assembled, Input, TxId};
use thistle_store::{StoreError, StoreExt};

use super::record::Reader;
use crate::Receipt;
use crate::books::{Books, Fate};
use crate::fold::tables::{FINAL, KNOWN, LOST_PLANS, RECALLED};
use crate::history::{Cause, Direction, Posting};
use crate::payment::{Destination, Line};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Known {
    is_saved: bool,
    /// An id that it paid, or a payee.
    is_explained: bool,
    has_plan: bool,
}

impl Books {
    fn known(&self, transaction: &TxId) -> Result<Known, StoreError> {
        Ok(self.store.load(KNOWN, &transaction.0.0)?.unwrap_or_default())
    }

    pub(crate) fn has_logged_plan(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.known(transaction)?.has_plan)
    }

    pub(crate) fn was_saved_unplanned(&self, transaction: &TxId) -> Result<bool, StoreError> {
        self.known(transaction).map(|known| known.is_saved && !known.has_plan)
    }

    pub(super) fn log_plan(&mut self, transaction: &TxId) {
        let known = Known { is_saved: true, is_explained: true, has_plan: true };
        self.store.save(KNOWN, &transaction.0.0, &known);
        self.store.delete(LOST_PLANS, &transaction.0.0);
    }

    pub(in crate::fold) fn explain(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        let known = Known { is_explained: true, ..self.known(transaction)? };
        self.store.save(KNOWN, &transaction.0.0, &known);
        self.store.delete(LOST_PLANS, &transaction.0.0);
        Ok(())
    }

    pub(super) fn log_lost_plan(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        if !self.known(transaction)?.is_explained {
            self.store.save(LOST_PLANS, &transaction.0.0, transaction);
        }
        Ok(())
    }

    pub(crate) fn count_lost_plans(&self) -> Result<usize, StoreError> {
        Ok(self.count(LOST_PLANS, u64::MAX)? as usize)
    }

    pub fn lost_plans(&self) -> Result<Vec<TxId>, StoreError> {
        Ok(self.range(LOST_PLANS, &[], usize::MAX)?.into_iter().map(|(_, it)| it).collect())
    }

    pub(super) fn waive_lost_plans(&mut self) -> Result<(), StoreError> {
        self.lost_plans()?.iter().try_for_each(|transaction| self.explain(transaction))
    }

    /// Takes in whom one output paid. With its `order`'s digest, that is the whole order.
    pub(super) fn take_recalled(
        &mut self,
        posting: Posting,
        order: Option<Hash>,
        place: u64,
        reader: Reader,
    ) -> Result<(), StoreError> {
        let (Cause::Sent { transaction, to, id }, output) = (&posting.cause, posting.output) else {
            return self.post(posting);
        };
        if let (Some(id), Some(order)) = (id, order) {
            self.log_paid(id, *transaction, order, output.amount, reader)?;
            let (transaction, outputs) = (*transaction, vec![output]);
            let receipt = Receipt { transaction, repeated: false, outputs, origins: Vec::new() };
            self.keep_receipt(id, order, receipt);
        }
        if reader == Reader::Fold
            && (id.is_some() || to.is_some())
            && self.store.get(RECALLED, &output.key.0.0)?.is_none()
        {
            self.store.save(RECALLED, &output.key.0.0, &());
            self.explain(transaction)?;
            if let (Some(id), Some((keys, _))) = (id, to) {
                let (to, memo) = (Destination::Wallet(*keys), posting.memo.clone());
                self.fold_old_rows(place, id, &[Line { to, amount: output.amount, memo }], false)?;
            }
        }
        let known = self.sequence_of(Direction::Out, &output.key)?;
        match known.map(|sequence| self.posting(sequence)).transpose()?.map(|it| it.cause) {
            Some(Cause::Sent { to: None, id: None, .. }) | None => self.post(posting),
            Some(_) => Ok(()),
        }
    }

    pub(super) fn take_spent(
        &mut self,
        assembled: &Assembled,
        is_burnt: bool,
        unix_ms: u64,
        reader: Reader,
    ) -> Result<(), StoreError> {
        let (id, inputs) = (assembled.id(), &assembled.transaction().inputs);
        let change = self.keys.view.own_coins(assembled);
        let outputs = (0..).zip(assembled.transaction().outputs());
        let mut paid: Vec<Input> =
            outputs.map(|(at, it)| it.as_input(assembled.source(), at)).collect();
        paid.retain(|output| change.iter().all(|coin| coin.input.key != output.key));

        // What follows is true even if the log has the coin already, since the spends show it.
        if reader == Reader::Fold && !self.is_coin_used(&inputs[0].key)? {
            inputs.iter().for_each(|input| self.log_use(&input.key));
            let known = Known { is_saved: !is_burnt, ..self.known(&id)? };
            self.store.save(KNOWN, &id.0.0, &known);
            if is_burnt {
                self.log_burn(&id);
            } else if !paid.is_empty() {
                self.log_lost_plan(&id)?;
            }
        }
        if self.has_transfer(&id)? {
            return Ok(());
        }
        self.set_fate(&id, if is_burnt { Fate::Burnt } else { Fate::Seen });
        if is_burnt {
            return inputs.iter().try_for_each(|input| self.record_lost(*input, unix_ms));
        }
        inputs.iter().try_for_each(|input| self.retire_coin(&input.key))?;
        change.iter().try_for_each(|coin| self.add_coin(coin, true).map(drop))?;
        for output in paid {
            if self.sequence_of(Direction::Out, &output.key)?.is_none() {
                let cause = Cause::Sent { transaction: id, to: None, id: None };
                self.post(Posting { unix_ms, output, memo: String::new(), cause })?;
            }
        }
        Ok(())
    }

    /// All that the transaction paid has become tickets, which are final. So it was no payout.
    pub fn explain_by_tickets(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        self.explain(transaction)
    }

    pub fn is_seen_final(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.store.get(FINAL, &transaction.0.0)?.is_some())
    }

    pub fn see_final(&mut self, transaction: &TxId) {
        self.store.save(FINAL, &transaction.0.0, &());
    }
}
