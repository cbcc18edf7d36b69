//! Closed days. **Whatever the log gets after a `Closed` is dated after the days that this closes.**
//!
//! The *floor* is the midnight that ends the last closed day. An entry of the history has the later of its own date
//! and the floor at its first record that counts, which is the same at every copy. Until then it has the present floor,
//! which that one cannot be below. So no entry ever enters or leaves a closed day.
//!
//! Release 0.7.0 stops at this record, and so the first one is a fence too.

use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::TxId;
use thistle_store::{StoreError, StoreExt};

use super::tables::{DATES, HEAD};
use crate::books::{Author, Books, Fate};
use crate::history::{Cause, Direction, Posting};
use crate::plan::Built;

/// A day in UTC.
pub const DAY_MS: u64 = 24 * 3600 * 1000;

const FLOOR: &[u8] = b"floor";

/// Why a transaction may not have its plan's date. It is stored: add variants at the end, and change nothing.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Dated {
    /// Its intent followed the close of that day.
    Lifted(u64),
    /// The fold has yet to have its intent.
    Previewed,
}

impl Books {
    pub(super) fn load_floor(&mut self) -> Result<(), StoreError> {
        self.floor_ms = self.store.load(HEAD, FLOOR)?;
        Ok(())
    }

    pub(super) fn fold_closed(&mut self, days: u32) {
        let floor_ms = self.lift(u64::from(days) * DAY_MS);
        self.store.save(HEAD, FLOOR, &floor_ms);
        self.floor_ms = Some(floor_ms);
        self.save_format();
    }

    /// Every earlier date is closed. `None` until the log has a `Closed`.
    pub fn floor_ms(&self) -> Option<u64> {
        self.floor_ms
    }

    pub(super) fn lift(&self, unix_ms: u64) -> u64 {
        unix_ms.max(self.floor_ms.unwrap_or(0))
    }

    fn dated(&self, transaction: &TxId) -> Result<Option<Dated>, StoreError> {
        self.store.load(DATES, &transaction.0.0)
    }

    /// Enters a transaction that is final, although its intent is still open.
    pub fn preview_transfer(&mut self, built: Rc<Built>) -> Result<(), StoreError> {
        if !self.has_transfer(&built.id())? {
            self.store.save(DATES, &built.id().0.0, &Dated::Previewed);
        }
        self.open_transfer(built, Author::Another)
    }

    /// Fixes the date of a transaction that counts from here on, and of what a preview has posted of it.
    pub(super) fn log_date(&mut self, built: &Built) -> Result<(), StoreError> {
        let (id, unix_ms) = (built.id(), self.lift(built.plan.unix_ms));
        if unix_ms == built.plan.unix_ms {
            if self.dated(&id)?.is_some() {
                self.store.delete(DATES, &id.0.0);
            }
            return Ok(());
        }
        self.store.save(DATES, &id.0.0, &Dated::Lifted(unix_ms));
        if self.fate(&id)? == Some(Fate::Paid) {
            for (_, _, output, _) in built.outputs() {
                if let Some(sequence) = self.sequence_of(Direction::Out, &output.key)? {
                    self.post(Posting { unix_ms, ..self.posting(sequence)? })?;
                }
            }
        }
        Ok(())
    }

    /// The date of the transaction's entries, whether it pays or burns.
    pub fn date_of_transfer(&self, built: &Built) -> Result<u64, StoreError> {
        Ok(match self.floor_ms.map(|_| self.dated(&built.id())).transpose()?.flatten() {
            Some(Dated::Lifted(unix_ms)) => unix_ms,
            Some(Dated::Previewed) | None => built.plan.unix_ms,
        })
    }

    /// The posting as the history shows it.
    pub fn shown(&self, posting: Posting) -> Result<Posting, StoreError> {
        let (key, unix_ms) = (&posting.output.key, self.lift(posting.unix_ms));
        let is_ahead_of_log = unix_ms != posting.unix_ms
            && match &posting.cause {
                Cause::Received { .. } => !self.is_income_logged(key)?,
                Cause::Sent { transaction, .. } => {
                    self.dated(transaction)? == Some(Dated::Previewed)
                }
                Cause::Lost => self.is_watch_only && !self.is_coin_used(key)?,
            };
        Ok(if is_ahead_of_log { Posting { unix_ms, ..posting } } else { posting })
    }
}
