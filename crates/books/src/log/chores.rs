//! Facts that wait on disk for the log, and the notes that may be cleared once it has them.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::NoteId;
use thistle_money::{TxId, ViewKeys};
use thistle_store::{StoreError, StoreExt};

use super::{Plain, Record};
use crate::books::{Books, missing};
use crate::fold::tables::{CHORES, UNLOGGED_ENDS};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Chore {
    Log(Record),
    Clear { address_number: u32, note: NoteId },
}

impl Books {
    /// A watch-only wallet writes nothing, and clears nothing: a copy with the seed may need the note.
    pub(crate) fn add_chore(&mut self, chore: &Chore) {
        if !self.is_watch_only {
            self.store.save(CHORES, &self.totals.next_chore.to_be_bytes(), chore);
            self.totals.next_chore += 1;
        }
    }

    pub fn log_later(&mut self, record: Plain) {
        let record = Record::from(record);
        if let Record::Ended { transaction, is_burnt: false } = &record
            && !self.is_watch_only
        {
            self.store.save(UNLOGGED_ENDS, &transaction.0.0, &());
        }
        self.add_chore(&Chore::Log(record));
    }

    pub(crate) fn log_end(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        if self.store.get(UNLOGGED_ENDS, &transaction.0.0)?.is_some() {
            self.store.delete(UNLOGGED_ENDS, &transaction.0.0);
        }
        Ok(())
    }

    /// Served copies collect the same payments, and one entry is enough for each.
    pub fn has_logged(&self, record: &Record, view: &ViewKeys) -> Result<bool, StoreError> {
        match record {
            Record::Received(income) => self.is_income_logged(&income.arrival(view).output.key),
            Record::Ended { transaction, is_burnt: false } => {
                Ok(self.store.get(UNLOGGED_ENDS, &transaction.0.0)?.is_none())
            }
            Record::Attached { name, .. } => self.is_attachment_logged(&name.0),
            _ => Ok(false),
        }
    }

    pub fn chore(&self, serial: u64) -> Result<Chore, StoreError> {
        self.store.load(CHORES, &serial.to_be_bytes())?.ok_or_else(|| missing("chores"))
    }

    pub fn drop_chores(&mut self, end: u64) {
        for serial in self.totals.first_chore..end {
            self.store.delete(CHORES, &serial.to_be_bytes());
        }
        self.totals.first_chore = self.totals.first_chore.max(end);
    }
}
