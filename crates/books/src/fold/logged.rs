//! The tables that only the fold writes. They are the same at every copy that has folded as far, and so
//! may decide whether a record counts.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_log::Cursor;
use thistle_money::{Amount, OneTimeKey, TxId};
use thistle_store::{StoreError, StoreExt};

use super::payout::Batch;
use super::tables::{
    ADDRESSES, BURNS, HEAD, IDS, INCOMES, LOGGED_NAMES, LOGGED_REASONS, REFUSED, USED_COINS,
};
use crate::books::{Books, Row};
use crate::history::{Direction, Posting};
use crate::order::{Life, Refusal, Stop};
use crate::plan::{Built, Plan};
use crate::{Attachment, INVOICE_PREFIX};

pub(crate) const CURSOR: &[u8] = b"log-cursor";

/// What the log says of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IdState {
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

    pub(super) fn log_id(&mut self, id: &str, state: IdState) {
        self.store.save(IDS, id.as_bytes(), &state);
    }

    pub fn is_coin_used(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.store.get(USED_COINS, &key.0.0)?.is_some())
    }

    pub(super) fn log_use(&mut self, key: &OneTimeKey) {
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
    pub(super) fn log_intent(&mut self, built: &Built) {
        built.plan.inputs.iter().for_each(|input| self.log_use(&input.key));
        self.take_ids(&built.plan, built.id());
    }

    pub(super) fn take_ids(&mut self, plan: &Plan, transaction: TxId) {
        for order in &plan.orders {
            if let Some(id) = &order.id {
                let total = Amount(order.total());
                self.log_id(id, IdState::Taken { transaction, order: order.digest(), total });
            }
        }
    }

    pub(super) fn log_stop(&mut self, id: &str, life: Life, stop: Stop) -> Result<(), StoreError> {
        if let IdState::Open(open) = self.id_state(id)? {
            self.log_life(id, open.max(life).after(stop))?;
        }
        Ok(())
    }

    /// Whichever copy has stopped the id, this one has now heard of it.
    pub(super) fn log_life(&mut self, id: &str, life: Life) -> Result<(), StoreError> {
        if life > self.known_life(id)? && !life.is_closed() {
            self.hear_refusal(id)?;
        }
        self.log_id(id, IdState::Open(life));
        Ok(())
    }

    pub(super) fn log_burn(&mut self, transaction: &TxId) {
        self.store.save(BURNS, &transaction.0.0, &());
    }

    pub(crate) fn is_burn_logged(&self, transaction: &TxId) -> Result<bool, StoreError> {
        Ok(self.store.get(BURNS, &transaction.0.0)?.is_some())
    }

    /// A credited payment takes the date and the place that its first record gives it.
    pub(super) fn log_income(&mut self, key: &OneTimeKey, unix_ms: u64) -> Result<(), StoreError> {
        if self.is_income_logged(key)? {
            return Ok(());
        }
        self.store.save(INCOMES, &key.0.0, &());
        let Some(sequence) = self.sequence_of(Direction::In, key)? else { return Ok(()) };
        let (posting, unix_ms) = (self.posting(sequence)?, self.lift(unix_ms));
        if posting.memo.starts_with(INVOICE_PREFIX) {
            self.add_to_trade(&Row::Sale(sequence));
        }
        if posting.unix_ms == unix_ms { Ok(()) } else { self.post(Posting { unix_ms, ..posting }) }
    }

    pub fn is_income_logged(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.store.get(INCOMES, &key.0.0)?.is_some())
    }

    pub(super) fn log_address(&mut self, number: u32, nonce: [u8; 16]) -> Result<(), StoreError> {
        if self.giver_of_address(number)?.is_none() {
            self.store.save(ADDRESSES, &number.to_be_bytes(), &nonce);
        }
        self.learn_address(number);
        Ok(())
    }

    pub fn giver_of_address(&self, number: u32) -> Result<Option<[u8; 16]>, StoreError> {
        self.store.load(ADDRESSES, &number.to_be_bytes())
    }

    pub fn is_attachment_logged(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.store.get(LOGGED_NAMES, name.as_bytes())?.is_some())
    }

    /// Returns whether this value counts.
    pub(super) fn log_attachment(&mut self, name: &str, value: &[u8]) -> Result<bool, StoreError> {
        let is_first = !self.is_attachment_logged(name)?;
        if is_first {
            self.store.save(LOGGED_NAMES, name.as_bytes(), &());
            let logged = Attachment { name: name.into(), value: value.into(), is_archived: true };
            if self.would_reopen(&logged)? {
                self.list_overruled(&logged);
            } else {
                self.show(&logged);
            }
        }
        Ok(is_first)
    }

    /// Why the id was last stopped, if this copy did that or the log says.
    pub fn last_reason(&self, id: &str) -> Result<Option<Refusal>, StoreError> {
        Ok(self.reason_in(LOGGED_REASONS, id)?.or(self.reason_in(REFUSED, id)?))
    }

    /// Takes the reason for the stop with this `nonce`, which has just been folded, if it came with one.
    pub(super) fn log_reason(&mut self, id: &str, nonce: [u8; 8]) -> Result<(), StoreError> {
        if let Some(note) = self.attachment(&Refusal::name_of_note(nonce))?
            && let Ok(reason) = borsh::from_slice::<Refusal>(&note.value)
            && let IdState::Open(life) = self.id_state(id)?
        {
            self.store.save(LOGGED_REASONS, id.as_bytes(), &(life.explain(reason), life));
        }
        Ok(())
    }
}
