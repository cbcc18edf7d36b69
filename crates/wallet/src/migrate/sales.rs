//! Payments to invoices that an earlier release had credited, and that no page has.
//!
//! Release 0.3.0 completed an invoice at once, and archived the payment up to a minute later. Such a *sale* shows
//! in its store, and to every copy as a note that is still in the inbox although the wallet has settled it.
//! The import ends only after them, since no copy completes an invoice before that.

use futures_util::future::{join_all, try_join_all};
use thistle_money::NoteVersion;
use thistle_store::StoreError;

use super::keepsakes::{FACTS_PER_ENTRY, Keepsake};
use super::page::Item;
use super::record::{Content, Record};
use crate::attachments::{ATTACHMENTS, Attachment};
use crate::books::Books;
use crate::history::{Cause, Posting};
use crate::log::Arrival;
use crate::{Finality, INVOICE_PREFIX, Terms, Wallet, WalletError, finality};

/// Later releases put a nonce after the terms, and completed nothing before a page had its payment.
fn is_invoice_of_0_3_0(it: &Attachment) -> bool {
    it.name.starts_with(INVOICE_PREFIX)
        && Terms::of(it).is_ok_and(|terms| terms.amount.is_some() && terms.to_bytes() == it.value)
}

impl Record {
    /// Whether it has the terms of an invoice.
    pub(super) fn bills(&self) -> bool {
        let (Self::Place { content: Content::Page(items), .. } | Self::Facts(items)) = self else {
            return false;
        };
        items
            .iter()
            .any(|it| matches!(it, Item::Attachment(name, _) if name.starts_with(INVOICE_PREFIX)))
    }
}

impl Books {
    pub(super) fn has_invoices_of_0_3_0(&self) -> Result<bool, StoreError> {
        let values = self.range(ATTACHMENTS, INVOICE_PREFIX.as_bytes(), usize::MAX)?;
        Ok(values.iter().any(|(_, it)| is_invoice_of_0_3_0(it)))
    }

    fn may_be_unpaged_sale(&self, posting: &Posting) -> Result<bool, StoreError> {
        Ok(matches!(posting.cause, Cause::Received { .. })
            && !self.is_income_logged(&posting.output.key)?
            && self.attachment(&posting.memo)?.is_some_and(|it| is_invoice_of_0_3_0(&it)))
    }

    /// No page has the invoices that a watch-only server made, so its store stands in for them.
    pub(super) fn index_own_invoices(&mut self) -> Result<(), StoreError> {
        let is_own = |it: &Attachment| it.name.starts_with(INVOICE_PREFIX) && !it.is_archived;
        let values = self.range(ATTACHMENTS, INVOICE_PREFIX.as_bytes(), usize::MAX)?;
        values
            .iter()
            .filter(|(_, it)| is_own(it))
            .for_each(|(_, it)| self.index_kept_terms(&it.name));
        let mut rank = 0;
        self.visit_postings(self.totals.last_sequence, |books, posting| {
            if matches!(posting.cause, Cause::Received { .. })
                && books.attachment(&posting.memo)?.is_some_and(|it| is_own(&it))
            {
                books.index_kept_payment(rank, &posting);
                rank += 1;
            }
            Ok(())
        })
    }
}

impl Wallet {
    /// The books must have every page by now.
    pub(super) async fn unpaged_sales(&self) -> Result<Vec<Record>, WalletError> {
        let mut sales = Vec::new();
        self.write(|books| {
            books.visit_postings(books.import.read.last_sequence, |books, posting| {
                sales.extend(books.may_be_unpaged_sale(&posting)?.then_some(posting));
                Ok(())
            })
        })?;
        for found in try_join_all(self.address_numbers()?.map(|it| self.settled_sales(it))).await? {
            sales.extend(found);
        }
        let sales = Vec::from_iter(
            (0..).zip(sales).map(|(rank, posting)| Keepsake::Sale { rank, posting }),
        );
        Ok(sales.chunks(FACTS_PER_ENTRY).map(|it| Record::Kept(it.to_vec())).collect())
    }

    async fn settled_sales(&self, address_number: u32) -> Result<Vec<Posting>, WalletError> {
        let (client, receiver) = (self.client(), self.view_keys().receiver(address_number));
        let (notes, listed) = self.list_notes(address_number, |_| false).await;
        listed?;
        let mut sales = Vec::new();
        for received in
            notes.iter().filter_map(|it| receiver.open(it, client.network().genesis()).ok())
        {
            let sale = Arrival::of(&received.coin, received.memo, self.unix_ms()).posting();
            // No other version both binds its memo and was known to that release.
            if received.version == NoteVersion::Two
                && self.read(|it| it.may_be_unpaged_sale(&sale))?
            {
                sales.push(sale);
            }
        }
        let ask = async |sale: Posting| {
            let key = sale.output.key;
            match self.unless_stalled(|| key.address(), finality(&client, key)).await {
                Some(Finality::Final(_)) => Some(Ok(sale)),
                Some(Finality::Unknown) => Some(Err(WalletError::Unavailable)),
                _ => None,
            }
        };
        join_all(sales.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
