//! The rows in the log.
//!
//! A copy's entries keep their order, so one large entry would hold up its payments and cancels. Rows go in
//! small records instead. Equal rows are cut alike, so a run that was killed finds what it had logged.

use std::collections::HashSet;

use thistle_crypto::hash;
use thistle_money::PublicKeys;
use thistle_store::short::{List, Text};
use thistle_store::{StoreError, StoreExt};

use super::items::Terms;
use super::record::{Payee, RowsHash, TightRow};
use crate::books::{Books, missing};
use crate::fold::tables::{HEAD, PAYEE_NUMBERS, PAYEES, ROWS};

const PAYEE_COUNT: &[u8] = b"payout-payees";

/// Each byte goes to 21 members, so this takes 1.4 s at 2 Mbit/s.
const MAX_RECORD_BYTES: usize = 16 << 10;

/// The rows of one record.
pub struct Part {
    pub hash: RowsHash,
    rows: Vec<Terms>,
}

impl Part {
    pub fn cut(rows: impl IntoIterator<Item = Terms>) -> Vec<Part> {
        let (mut parts, mut room) = (Vec::<Vec<Terms>>::new(), 0);
        for terms in rows {
            let bytes = borsh::object_length(&terms).expect("memory takes any encoding");
            if bytes > room {
                parts.push(Vec::new());
                room = MAX_RECORD_BYTES;
            }
            room = room.saturating_sub(bytes);
            parts.last_mut().expect("no row is empty").push(terms);
        }
        parts.into_iter().map(|rows| Part { hash: hash_of(&rows), rows }).collect()
    }
}

fn hash_of(rows: &[Terms]) -> RowsHash {
    *hash("thistle/payout-rows", &rows).0.first_chunk().expect("a hash is longer")
}

impl Books {
    pub(super) fn keep_rows(&mut self, rows: Vec<TightRow>) -> Result<(), StoreError> {
        let mut kept = Vec::new();
        for TightRow { to, amount, memo: Text(memo), request } in rows {
            let to = match to {
                Payee::New(keys) => self.number_payee(&keys).map(|()| keys)?,
                Payee::Known(number) => (self.store.load(PAYEES, &number.to_be_bytes())?)
                    .ok_or_else(|| missing("payees"))?,
            };
            kept.push(Terms { to, amount, memo, request });
        }
        self.store.save(ROWS, &hash_of(&kept), &kept);
        Ok(())
    }

    fn number_of_payee(&self, keys: &PublicKeys) -> Result<Option<u32>, StoreError> {
        self.store.load(PAYEE_NUMBERS, &thistle_store::encode(keys))
    }

    fn number_payee(&mut self, keys: &PublicKeys) -> Result<(), StoreError> {
        if self.number_of_payee(keys)?.is_none() {
            let number: u32 = self.store.load(HEAD, PAYEE_COUNT)?.unwrap_or(0);
            self.store.save(PAYEE_NUMBERS, &thistle_store::encode(keys), &number);
            self.store.save(PAYEES, &number.to_be_bytes(), keys);
            self.store.save(HEAD, PAYEE_COUNT, &(number + 1));
        }
        Ok(())
    }

    /// `None` if the log lacks some.
    pub(crate) fn logged_rows(&self, parts: &[RowsHash]) -> Result<Option<Vec<Terms>>, StoreError> {
        let found = parts.iter().map(|hash| self.store.load::<Vec<Terms>>(ROWS, hash));
        Ok(found.collect::<Result<Option<Vec<_>>, _>>()?.map(|parts| parts.concat()))
    }

    /// Those that the log lacks, each once.
    pub fn unlogged(&self, parts: Vec<Part>) -> Result<Vec<Part>, StoreError> {
        let (mut lacking, mut seen) = (Vec::new(), HashSet::new());
        for part in parts {
            if seen.insert(part.hash) && self.store.get(ROWS, &part.hash)?.is_none() {
                lacking.push(part);
            }
        }
        Ok(lacking)
    }

    pub fn rows_of(&self, part: &Part) -> Result<List<TightRow>, StoreError> {
        let tight = |Terms { to, amount, memo, request }| {
            let to = self.number_of_payee(&to)?.map_or(Payee::New(to), Payee::Known);
            Ok(TightRow { to, amount, memo: Text(memo), request })
        };
        part.rows.iter().cloned().map(tight).collect()
    }
}
