//! What the books say of each id: under way, refused or paid.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Amount, TxId};
use thistle_store::{StoreError, StoreExt, Table};

use super::Books;
use super::stops::StopsHeard;
use crate::Receipt;
use crate::fold::IdState;
use crate::fold::tables::{
    ATTENDED, CANCELS, GIVEN_AMOUNTS, MINTED, ORDERS, OWN_INTENTS, RECEIPTS, REFUSED, REFUSED_AT,
    UNPAID,
};
use crate::order::{Life, Refusal, Stop};
use crate::payment::{Line, Order};

/// How many refused orders a copy keeps.
pub const MAX_REFUSED_ORDERS: usize = 100;

/// An order under way.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Placed {
    pub order: Order,
    pub unix_ms: u64,
    /// The order may be paid only in this life of its id.
    pub life: Life,
}

/// What is kept of a refused order, for whoever did not hear the answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Unpaid {
    /// Later refusals have greater ones.
    serial: u64,
    pub id: String,
    pub unix_ms: u64,
    pub total: Amount,
    pub line_count: u32,
    pub first_line: Line,
    pub refusal: Refusal,
}

impl Books {
    /// Keeps an order until its id is paid or refused.
    pub fn place(&mut self, placed: &Placed) -> Result<(), StoreError> {
        let id = placed.order.id.as_ref().expect("only orders with ids are stored");
        if self.receipt(id)?.is_none() {
            self.store.delete(UNPAID, id.as_bytes());
            self.store.save(ORDERS, id.as_bytes(), placed);
        }
        Ok(())
    }

    pub fn forget_order(&mut self, id: &str) {
        self.store.delete(ORDERS, id.as_bytes());
    }

    pub fn is_attended(&self, id: &str) -> Result<bool, StoreError> {
        Ok(self.store.load::<()>(ATTENDED, id.as_bytes())?.is_some())
    }

    pub fn set_attended(&mut self, id: &str, is_attended: bool) -> Result<(), StoreError> {
        if is_attended {
            self.store.save(ATTENDED, id.as_bytes(), &());
        } else if self.is_attended(id)? {
            self.store.delete(ATTENDED, id.as_bytes());
        }
        Ok(())
    }

    pub fn placed(&self, id: &str) -> Result<Option<Placed>, StoreError> {
        self.store.load(ORDERS, id.as_bytes())
    }

    /// Oldest first.
    pub fn placed_orders(&self) -> Result<Vec<Placed>, StoreError> {
        let mut orders = self.range::<Placed>(ORDERS, &[], usize::MAX)?;
        orders.sort_by_key(|(_, placed)| placed.unix_ms);
        Ok(orders.into_iter().map(|(_, placed)| placed).collect())
    }

    fn refused(&self, id: &str) -> Result<Option<(Refusal, Life)>, StoreError> {
        self.store.load(REFUSED, id.as_bytes())
    }

    pub fn refusal(&self, id: &str) -> Result<Option<Refusal>, StoreError> {
        Ok(self.refused(id)?.map(|(refusal, _)| refusal))
    }

    pub(crate) fn reason_in(&self, table: Table, id: &str) -> Result<Option<Refusal>, StoreError> {
        let Some((refusal, life)) = self.store.load(table, id.as_bytes())? else { return Ok(None) };
        Ok((self.known_life(id)? == life).then_some(refusal))
    }

    /// When this copy heard of the id's last refusal. `None` also if it gave that before release 0.5.0.
    pub fn refused_at(&self, id: &str) -> Result<Option<StopsHeard>, StoreError> {
        let is_foreign = self.reason_in(REFUSED, id)?.is_none();
        let heard = self.store.load(REFUSED_AT, id.as_bytes())?;
        Ok(heard.or(is_foreign.then_some(StopsHeard::UNCOUNTED)))
    }

    pub(crate) fn hear_refusal(&mut self, id: &str) -> Result<(), StoreError> {
        let heard = self.hear_stop()?;
        self.store.save(REFUSED_AT, id.as_bytes(), &heard);
        Ok(())
    }

    /// The life that follows the id's last refusal. An upgraded store may know of one that the log has yet to import.
    pub fn known_life(&self, id: &str) -> Result<Life, StoreError> {
        let own = self.refused(id)?.map_or(Life::FIRST, |(_, life)| life);
        Ok(match self.id_state(id)? {
            IdState::Open(logged) => own.max(logged),
            IdState::Taken { .. } => own,
        })
    }

    /// Ends the id's order.
    pub fn record_refused(
        &mut self,
        id: &str,
        refusal: &Refusal,
        next: Life,
    ) -> Result<(), StoreError> {
        self.hear_refusal(id)?;
        let next = next.max(self.known_life(id)?);
        let refusal = next.explain(refusal.clone());
        self.store.save(REFUSED, id.as_bytes(), &(&refusal, next));
        let Some(Placed { mut order, unix_ms, .. }) = self.placed(id)? else { return Ok(()) };
        self.store.delete(ORDERS, id.as_bytes());
        self.set_remark(id, None)?;
        let earlier = self.unpaid_orders()?;
        for forgotten in earlier.iter().skip(MAX_REFUSED_ORDERS - 1) {
            self.store.delete(UNPAID, forgotten.id.as_bytes());
        }
        let unpaid = Unpaid {
            serial: earlier.first().map_or(0, |last| last.serial + 1),
            id: id.to_owned(),
            unix_ms,
            total: Amount(order.total()),
            line_count: order.lines.len() as u32,
            first_line: order.lines.swap_remove(0),
            refusal,
        };
        self.store.save(UNPAID, id.as_bytes(), &unpaid);
        Ok(())
    }

    pub fn unpaid(&self, id: &str) -> Result<Option<Unpaid>, StoreError> {
        self.store.load(UNPAID, id.as_bytes())
    }

    /// The last to be refused comes first.
    pub fn unpaid_orders(&self) -> Result<Vec<Unpaid>, StoreError> {
        let mut orders = self.range::<Unpaid>(UNPAID, &[], usize::MAX)?;
        orders.sort_by_key(|(_, unpaid)| std::cmp::Reverse(unpaid.serial));
        Ok(orders.into_iter().map(|(_, unpaid)| unpaid).collect())
    }

    /// How the id is to be stopped, if a cancel of it has no verdict yet.
    pub fn cancel(&self, id: &str) -> Result<Option<Stop>, StoreError> {
        Ok(self.store.load::<(String, Stop)>(CANCELS, id.as_bytes())?.map(|(_, stop)| stop))
    }

    pub fn cancelled_ids(&self) -> Result<Vec<String>, StoreError> {
        let cancels = self.range::<(String, Stop)>(CANCELS, &[], usize::MAX)?;
        Ok(cancels.into_iter().map(|(_, (id, _))| id).collect())
    }

    /// Returns the strongest stop that the id waits for.
    pub fn add_cancel(&mut self, id: &str, stop: Stop) -> Result<Stop, StoreError> {
        let stop = self.cancel(id)?.map_or(stop, |earlier| earlier.max(stop));
        self.store.save(CANCELS, id.as_bytes(), &(id, stop));
        Ok(stop)
    }

    /// `next` is the id's new life, unless it has paid. A stronger stop stays to be decided.
    pub fn end_cancel(
        &mut self,
        id: &str,
        stop: Stop,
        next: Option<Life>,
    ) -> Result<(), StoreError> {
        if self.cancel(id)? <= Some(stop) {
            self.store.delete(CANCELS, id.as_bytes());
        }
        next.map_or(Ok(()), |next| self.record_refused(id, &Refusal::Withdrawn, next))
    }

    pub fn save_receipt(&mut self, order: &Order, receipt: impl FnOnce() -> Receipt) {
        if let Some(id) = &order.id {
            self.keep_receipt(id, order.digest(), receipt());
        }
    }

    pub(crate) fn keep_receipt(&mut self, id: &str, order: Hash, receipt: Receipt) {
        self.store.delete(ORDERS, id.as_bytes());
        self.store.delete(REFUSED, id.as_bytes());
        self.store.delete(REFUSED_AT, id.as_bytes());
        self.store.delete(UNPAID, id.as_bytes());
        self.store.save(RECEIPTS, id.as_bytes(), &(order, receipt));
    }

    /// The digest of the order that `id` paid, and its receipt.
    pub fn receipt(&self, id: &str) -> Result<Option<(Hash, Receipt)>, StoreError> {
        self.store.load(RECEIPTS, id.as_bytes())
    }

    /// How the order ends, if its id has paid.
    pub fn receipt_for(
        &self,
        order: &Order,
    ) -> Result<Option<Result<Receipt, Refusal>>, StoreError> {
        let Some(id) = &order.id else { return Ok(None) };
        Ok(self.receipt(id)?.map(|(digest, receipt)| match digest == order.digest() {
            true => Ok(Receipt { repeated: true, ..receipt }),
            false => Err(Refusal::IdReused),
        }))
    }

    pub(crate) fn note_own_intent(&mut self, transaction: &TxId) {
        self.store.save(OWN_INTENTS, &transaction.0.0, &());
    }

    pub fn is_own_intent(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.store.get(OWN_INTENTS, &transaction.0.0)?.is_some())
    }

    pub fn has_given_amount(&self, id: &str, units: u64) -> Result<bool, StoreError> {
        let given = self.store.get(GIVEN_AMOUNTS, id.as_bytes())?;
        Ok(given.is_some_and(|it| it[..] == units.to_le_bytes()))
    }

    pub fn minted_id(&self, terms: &Hash) -> Result<Option<String>, StoreError> {
        self.store.load(MINTED, &terms.0)
    }

    pub(crate) fn keep_minted_id(&mut self, terms: &Hash, id: &str) {
        self.store.save(MINTED, &terms.0, &id);
    }

    pub fn release_minted_id(&mut self, terms: &Hash) {
        self.store.delete(MINTED, &terms.0);
    }
}
