//! The attachments and the payments to invoices, in the log's order.
//!
//! The history has each payment where this copy first heard of it. This list is the same at every copy, so
//! it says which payments came before an invoice was made, and which one covered it.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{StoreError, StoreExt};

use super::attachments::Attachment;
use super::{Books, missing};
use crate::Entry;
use crate::fold::tables::{OVERRULED, TRADE};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Row {
    Attachment(String),
    /// Its number in the history.
    Sale(u64),
}

/// One item of that list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trade {
    /// As it is now. A watch-only wallet's own is listed at once, and again if the log gives its name a value.
    Attachment(Attachment),
    /// A payment with an invoice's memo.
    Sale(Box<Entry>),
}

impl Books {
    pub(crate) fn add_to_trade(&mut self, row: &Row) {
        self.totals.trades += 1;
        self.store.save(TRADE, &self.totals.trades.to_be_bytes(), row);
    }

    /// Lists the log's terms of an invoice that keeps this copy's own.
    pub(crate) fn list_overruled(&mut self, logged: &Attachment) {
        self.add_to_trade(&Row::Attachment(logged.name.clone()));
        self.store.save(OVERRULED, logged.name.as_bytes(), &(self.totals.trades, logged));
    }

    /// Shows this copy's `own` terms, and keeps the log's in their place.
    pub fn overrule(&mut self, own: &Attachment) -> Result<(), StoreError> {
        if let Some(logged) = self.attachment(&own.name)?.filter(|it| it.is_archived) {
            let rows = self.range::<Row>(TRADE, &[], usize::MAX)?;
            let is_its =
                |(_, row): &(_, Row)| matches!(row, Row::Attachment(it) if *it == own.name);
            let before = rows.iter().rposition(is_its).ok_or_else(|| missing("values"))?;
            self.store.save(OVERRULED, own.name.as_bytes(), &(before as u64 + 1, logged));
        }
        self.show(own);
        Ok(())
    }

    /// The log's value under this name, after its place in the list, if this copy shows another.
    pub fn overruled(&self, name: &str) -> Result<Option<(u64, Attachment)>, StoreError> {
        self.store.load(OVERRULED, name.as_bytes())
    }

    pub fn trades_after(&self, serial: u64, limit: usize) -> Result<Vec<Trade>, StoreError> {
        let rows = self.range(TRADE, &serial.saturating_add(1).to_be_bytes(), limit)?;
        let item = |(_, row)| match row {
            Row::Attachment(name) => {
                self.attachment(&name)?.map(Trade::Attachment).ok_or_else(|| missing("values"))
            }
            Row::Sale(at) => Ok(Trade::Sale(self.posting(at)?.entry(at, self.network).into())),
        };
        rows.into_iter().map(item).collect()
    }
}
