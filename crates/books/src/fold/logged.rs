//! The tables that only the fold writes. They are the same at every copy that has folded as far, and so
//! may decide whether a record counts.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_log::Cursor;
use thistle_money::{Amount, OneTimeKey, TxId};
use thistle_store::{StoreError, StoreExt, Table};

use super::{Books, HEAD};
use crate::INVOICE_PREFIX;
use crate::history::{Direction, Posting};
use crate::order::{Life, Stop};
use crate::payout::Batch;
use crate::plan::{Built, Plan};
use crate::trade::Row;

/// The keys of coins that no further intent may name.
const USED_COINS: Table = Table(70);
/// Id to [`IdState`].
const IDS: Table = Table(71);
/// Transactions that have ended burnt.
const BURNS: Table = Table(72);
/// The keys of incoming payments.
const INCOMES: Table = Table(73);
/// An address's number to the nonce of the record that gave it out.
const ADDRESSES: Table = Table(74);

pub(super) const CURSOR: &[u8] = b"log-cursor";

/// What the log says of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum IdState {
    /// Orders of earlier lives can never be paid.
    Open(Life),
    Taken {
        transaction: TxId,
        order: Hash,
        total: Amount,
    },
}

impl Books {
    pub fn save_cursor(&mut self, cursor: &Cursor) {
        self.store.save(HEAD, CURSOR, cursor);
        self.cursor = cursor.clone();
    }

    pub fn id_state(&self, id: &str) -> Result<IdState, StoreError> {
        Ok(self.store.load(IDS, id.as_bytes())?.unwrap_or(IdState::Open(Life::FIRST)))
    }

    pub fn log_id(&mut self, id: &str, state: IdState) {
        self.store.save(IDS, id.as_bytes(), &state);
    }

    pub fn is_coin_used(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.store.get(USED_COINS, &key.0.0)?.is_some())
    }

    pub fn log_use(&mut self, key: &OneTimeKey) {
        self.store.save(USED_COINS, &key.0.0, &());
    }

    /// Whether an order in this life of its id could be paid by the next entry.
    pub fn admits_order(&self, id: &str, life: Life) -> Result<bool, StoreError> {
        let is_open = matches!(self.id_state(id)?, IdState::Open(open) if open <= life);
        Ok(is_open
            && !life.is_closed()
            && match Batch::of(id) {
                Some(batch) => self.admits_batch(&batch)?,
                None => self.payout_bar(id)?.is_none(),
            })
    }

    /// Whether the plan would count as the next entry. `lives` are those of its ids.
    pub fn admits(&self, plan: &Plan, lives: &[Life]) -> Result<bool, StoreError> {
        for input in &plan.inputs {
            if self.is_coin_used(&input.key)? {
                return Ok(false);
            }
        }
        for (id, life) in plan.ids().zip(lives) {
            if !self.admits_order(id, *life)? {
                return Ok(false);
            }
        }
        self.admits_together(&plan.orders)
    }

    /// Uses the transaction's coins and ids for good.
    pub fn log_intent(&mut self, built: &Built) {
        built.plan.inputs.iter().for_each(|input| self.log_use(&input.key));
        for order in &built.plan.orders {
            if let Some(id) = &order.id {
                let (transaction, total) = (built.id(), Amount(order.total()));
                self.log_id(id, IdState::Taken { transaction, order: order.digest(), total });
            }
        }
    }

    pub fn log_stop(&mut self, id: &str, life: Life, stop: Stop) -> Result<(), StoreError> {
        if let IdState::Open(open) = self.id_state(id)? {
            self.log_life(id, open.max(life).after(stop))?;
        }
        Ok(())
    }

    /// Whichever copy has stopped the id, this one has now heard of it.
    pub fn log_life(&mut self, id: &str, life: Life) -> Result<(), StoreError> {
        if life > self.known_life(id)? && !life.is_closed() {
            self.hear_refusal(id)?;
        }
        self.log_id(id, IdState::Open(life));
        Ok(())
    }

    pub fn log_burn(&mut self, transaction: &TxId) {
        self.store.save(BURNS, &transaction.0.0, &());
    }

    pub fn is_burn_logged(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.store.get(BURNS, &transaction.0.0)?.is_some())
    }

    /// A credited payment takes the date and the place that its first record gives it.
    pub fn log_income(&mut self, key: &OneTimeKey, unix_ms: u64) -> Result<(), StoreError> {
        if self.is_income_logged(key)? {
            return Ok(());
        }
        self.store.save(INCOMES, &key.0.0, &());
        let Some(sequence) = self.sequence_of(Direction::In, key)? else { return Ok(()) };
        let posting = self.posting(sequence)?;
        if posting.memo.starts_with(INVOICE_PREFIX) {
            self.add_to_trade(&Row::Sale(sequence));
        }
        if posting.unix_ms == unix_ms { Ok(()) } else { self.post(Posting { unix_ms, ..posting }) }
    }

    pub fn is_income_logged(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.store.get(INCOMES, &key.0.0)?.is_some())
    }

    pub fn log_address(&mut self, number: u32, nonce: [u8; 16]) -> Result<(), StoreError> {
        if self.giver_of_address(number)?.is_none() {
            self.store.save(ADDRESSES, &number.to_be_bytes(), &nonce);
        }
        self.learn_address(number);
        Ok(())
    }

    pub fn giver_of_address(&self, number: u32) -> Result<Option<[u8; 16]>, StoreError> {
        self.store.load(ADDRESSES, &number.to_be_bytes())
    }
}
