//! [Sales](super::sales) that a stalled cell may have hidden from the import.
//!
//! The import logs where it could not look, and the open invoices of 0.3.0 that this bears on wait until some
//! copy has looked there. Their payments do not wait. So that those are not taken for sales, a copy logs each
//! as *unsold* before it collects it. Any other collected payment is a sale.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{OneTimeKey, Received};
use thistle_store::{StoreError, Table};

use super::keepsakes::FACTS_PER_ENTRY;
use super::progress::Progress;
use super::record::Record;
use super::sales::is_invoice_of_0_3_0;
use crate::attachments::Attachment;
use crate::books::Books;
use crate::history::Posting;
use crate::{INVOICE_PREFIX, Wallet, WalletError};

/// The paid keys that the log has as unsold.
const UNSOLD: Table = Table(99);
/// Sales that show after the import rank behind its own, so that no completion changes.
const FIRST_LATE_RANK: u64 = 1 << 32;

/// What stalled cells hide at one address. The log keeps this encoding.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Hidden {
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
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Notes, it) | (it, Self::Notes) => it,
            (Self::Keys(mut keys), Self::Keys(others)) => {
                keys.retain(|key, _| others.contains_key(key));
                Self::Keys(keys)
            }
        }
    }

    fn may_name(&self, memo: &str) -> bool {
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

    fn may_hide_sale(&self, memo: &str) -> bool {
        self.is_done && self.hidden_sales.values().any(|it| it.may_name(memo))
    }
}

impl Books {
    fn sales_progress(&self) -> &Progress {
        if self.import.logged.is_done { &self.import.logged } else { &self.import.previewed }
    }

    /// Whether 0.3.0 may have completed the invoice with these terms, unknown to this copy.
    pub(crate) fn may_hide_sale(&self, terms: &Attachment) -> bool {
        self.sales_progress().may_hide_sale(&terms.name) && is_invoice_of_0_3_0(terms)
    }

    fn may_be_late_sale(&self, key: &OneTimeKey, memo: &str) -> Result<bool, StoreError> {
        Ok(self.import.logged.may_hide_sale(memo) && self.store.get(UNSOLD, &key.0.0)?.is_none())
    }

    /// The log shows, after the import, that a payment of an earlier release's kind has been collected.
    pub(crate) fn log_collected(&mut self, posting: &Posting) -> Result<(), StoreError> {
        if self.may_be_late_sale(&posting.output.key, &posting.memo)? {
            self.change_import(|import| import.late_sales += 1);
            self.index_sale(FIRST_LATE_RANK + self.import.late_sales, posting);
        }
        Ok(())
    }

    pub(super) fn log_unsold(&mut self, key: &OneTimeKey) {
        self.store.put(UNSOLD, &key.0.0, Vec::new());
    }
}

impl Wallet {
    /// How much stalled cells hide of the invoices that 0.3.0 completed. It falls as they reopen, down to 0.
    pub fn hidden_sales(&self) -> Result<usize, WalletError> {
        self.read(|books| Ok(books.sales_progress().hidden_sales.values().map(Hidden::size).sum()))
    }

    /// One attempt to see that a payment which nobody has collected yet will not pass for a sale.
    pub(crate) async fn mark_unsold(&self, received: &Received) -> Result<(), WalletError> {
        let (key, memo) = (received.coin.input.key, &received.memo);
        if memo.starts_with(INVOICE_PREFIX) {
            self.ensure_imported().await?;
        }
        match self.read(|books| books.may_be_late_sale(&key, memo))? {
            true => self.enter_old(vec![Record::Unsold(key)]).await,
            false => Ok(()),
        }
    }

    /// What does not answer stays hidden. A watch-only copy leaves the log's doubts to those that collect.
    pub(super) async fn find_reopened_sales(&self) -> Result<(), WalletError> {
        if self.read(|books| Ok(books.is_watch_only && books.import.logged.is_done))? {
            return Ok(());
        }
        for (number, before) in self.read(|it| Ok(it.sales_progress().hidden_sales.clone()))? {
            match self.search_again(number, before).await {
                Ok(()) | Err(WalletError::Unavailable) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn search_again(&self, address_number: u32, before: Hidden) -> Result<(), WalletError> {
        let is_stalled = match &before {
            Hidden::Notes => self.has_stalled_inbox(address_number),
            Hidden::Keys(keys) => keys.keys().all(|key| self.is_stalled(&key.address())),
        };
        if is_stalled {
            return Ok(());
        }
        let (sales, hidden) = self.settled_sales(address_number).await?;
        if before.clone().and(hidden.clone()) == before {
            return Ok(());
        }
        let mut records = Record::of_sales(FIRST_LATE_RANK, sales);
        records.push(Record::Searched { address_number, hidden });
        self.enter_old(records).await
    }
}
