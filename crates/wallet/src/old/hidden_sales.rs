//! Looking again for sales that a stalled cell has hidden from the import.

use thistle_books::old::{FIRST_LATE_RANK, Hidden, Record};
use thistle_books::{INVOICE_PREFIX, WalletError};
use thistle_money::Received;

use super::Old;
use crate::context::Result;

impl Old {
    pub fn hidden_sales(&self) -> Result<usize> {
        self.read(|books| Ok(books.hidden_sales()))
    }

    /// One attempt to see that a payment which nobody has collected yet will not pass for a sale.
    pub async fn mark_unsold(&self, received: &Received) -> Result<()> {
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
    pub(super) async fn find_reopened_sales(&self) -> Result<()> {
        if self.read(|books| Ok(books.is_watch_only && books.import().logged.is_done))? {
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

    async fn search_again(&self, address_number: u32, before: Hidden) -> Result<()> {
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
