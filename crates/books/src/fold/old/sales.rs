//! Which payments an earlier release may have credited to an invoice before any page had them.

use thistle_store::StoreError;

use super::keepsakes::{FACTS_PER_ENTRY, Keepsake};
use super::page::Item;
use super::record::{Content, Record};
use crate::books::Books;
use crate::fold::tables::ATTACHMENTS;
use crate::history::{Cause, Posting};
use crate::{Attachment, INVOICE_PREFIX, Terms};

/// Later releases put a nonce after the terms, and completed nothing before a page had its payment.
pub(crate) fn is_invoice_of_0_3_0(it: &Attachment) -> bool {
    it.name.starts_with(INVOICE_PREFIX)
        && Terms::of(it).is_ok_and(|terms| terms.amount.is_some() && terms.to_bytes() == it.value)
}

impl Record {
    pub fn of_sales(first_rank: u64, sales: Vec<Posting>) -> Vec<Self> {
        let sales =
            (first_rank..).zip(sales).map(|(rank, posting)| Keepsake::Sale { rank, posting });
        Vec::from_iter(sales).chunks(FACTS_PER_ENTRY).map(|it| Self::Kept(it.to_vec())).collect()
    }

    /// Whether it has or hides the terms of an invoice.
    pub fn may_bill(&self) -> bool {
        let (Self::Place { content: Content::Page(items), .. } | Self::Facts(items)) = self else {
            return matches!(self, Self::Place { content: Content::Hidden, .. });
        };
        items
            .iter()
            .any(|it| matches!(it, Item::Attachment(name, _) if name.starts_with(INVOICE_PREFIX)))
    }
}

impl Books {
    pub fn may_have_invoices_of_0_3_0(&self) -> Result<bool, StoreError> {
        let values = self.range(ATTACHMENTS, INVOICE_PREFIX.as_bytes(), usize::MAX)?;
        Ok(self.may_lack_terms() || values.iter().any(|(_, it)| is_invoice_of_0_3_0(it)))
    }

    fn may_lack_terms(&self) -> bool {
        self.import.logged.gaps().chain(self.import.previewed.gaps()).next().is_some()
    }

    pub fn may_be_unpaged_sale(&self, posting: &Posting) -> Result<bool, StoreError> {
        Ok(matches!(posting.cause, Cause::Received { .. })
            && posting.memo.starts_with(INVOICE_PREFIX)
            && !self.is_income_logged(&posting.output.key)?
            && self
                .attachment(&posting.memo)?
                .map_or(self.may_lack_terms(), |it| is_invoice_of_0_3_0(&it)))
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
