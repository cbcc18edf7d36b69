//! [Sales](super::sales) that a stalled cell may have hidden from the import.
//!
//! The import logs where it could not look, and the open invoices of 0.3.0 that this bears on wait until some
//! copy has looked there. Their payments do not wait. So that those are not taken for sales, a copy logs each
//! as *unsold* before it collects it. Any other collected payment is a sale.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::OneTimeKey;
use thistle_store::StoreError;

use super::keepsakes::FACTS_PER_ENTRY;
use super::progress::Progress;
use super::sales::is_invoice_of_0_3_0;
use crate::books::Books;
use crate::fold::tables::UNSOLD;
use crate::history::Posting;
use crate::{Attachment, INVOICE_PREFIX};

/// Sales that show after the import rank behind its own, so that no completion changes.
pub const FIRST_LATE_RANK: u64 = 1 << 32;

/// What stalled cells hide at one address. The log keeps this encoding.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Hidden {
    /// Any of its notes.
    Notes,
    /// Whether these keys were collected. Each comes with its memo.
    Keys(BTreeMap<OneTimeKey, String>),
}

impl Hidden {
    /// More than one entry takes count as all.
    pub fn keys(keys: BTreeMap<OneTimeKey, String>) -> Self {
        if keys.len() > FACTS_PER_ENTRY { Self::Notes } else { Self::Keys(keys) }
    }

    pub fn size(&self) -> usize {
        match self {
            Self::Notes => FACTS_PER_ENTRY + 1,
            Self::Keys(keys) => keys.len(),
        }
    }

    /// What neither of two searches has seen.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Notes, it) | (it, Self::Notes) => it,
            (Self::Keys(mut keys), Self::Keys(others)) => {
                keys.retain(|key, _| others.contains_key(key));
                Self::Keys(keys)
            }
        }
    }

    pub(crate) fn may_name(&self, memo: &str) -> bool {
        match self {
            Self::Notes => memo.starts_with(INVOICE_PREFIX),
            Self::Keys(keys) => keys.values().any(|it| it == memo),
        }
    }
}

impl Progress {
    /// Once the import is done, what is hidden only shrinks.
    pub fn searched(&mut self, address_number: u32, hidden: Hidden) {
        let before = self.hidden_sales.remove(&address_number);
        let left = before.or((!self.is_done).then_some(Hidden::Notes)).map(|it| it.and(hidden));
        self.hidden_sales.extend(left.filter(|it| it.size() > 0).map(|it| (address_number, it)));
    }

    pub fn may_hide_sale(&self, memo: &str) -> bool {
        self.is_done && self.hidden_sales.values().any(|it| it.may_name(memo))
    }
}

impl Books {
    pub fn sales_progress(&self) -> &Progress {
        if self.import.logged.is_done { &self.import.logged } else { &self.import.previewed }
    }

    /// Whether 0.3.0 may have completed the invoice with these terms, unknown to this copy.
    pub fn may_hide_sale(&self, terms: &Attachment) -> bool {
        self.sales_progress().may_hide_sale(&terms.name) && is_invoice_of_0_3_0(terms)
    }

    pub fn may_be_late_sale(&self, key: &OneTimeKey, memo: &str) -> Result<bool, StoreError> {
        Ok(self.import.logged.may_hide_sale(memo) && self.store.get(UNSOLD, &key.0.0)?.is_none())
    }

    /// The log shows, after the import, that a payment of an earlier release's kind has been collected.
    pub(in crate::fold) fn log_collected(&mut self, posting: &Posting) -> Result<(), StoreError> {
        if self.may_be_late_sale(&posting.output.key, &posting.memo)? {
            self.change_import(|import| import.late_sales += 1);
            self.index_sale(FIRST_LATE_RANK + self.import.late_sales, posting);
        }
        Ok(())
    }

    pub(super) fn log_unsold(&mut self, key: &OneTimeKey) {
        self.store.put(UNSOLD, &key.0.0, Vec::new());
    }

    pub fn hidden_sales(&self) -> usize {
        self.sales_progress().hidden_sales.values().map(Hidden::size).sum()
    }
}
