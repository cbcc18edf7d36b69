//! Payments to invoices that an earlier release had credited, and that no page has.
//!
//! Release 0.3.0 completed an invoice at once, and archived the payment up to a minute later. Such a *sale* shows
//! in its store, and to every copy as a note that is still in the inbox although the wallet has settled it.
//! The import ends only after them, since no copy completes an invoice before that.

use std::collections::BTreeMap;

use futures_util::future::{join_all, try_join_all};
use thistle_money::{NoteVersion, OneTimeKey};
use thistle_store::StoreError;

use super::hidden_sales::Hidden;
use super::keepsakes::{FACTS_PER_ENTRY, Keepsake};
use super::page::Item;
use super::record::{Content, Record};
use crate::attachments::{ATTACHMENTS, Attachment};
use crate::books::{Books, PARKED};
use crate::claim::Claim;
use crate::history::{Cause, Posting};
use crate::log::Arrival;
use crate::{Finality, INVOICE_PREFIX, Terms, Wallet, WalletError, finality};

/// Later releases put a nonce after the terms, and completed nothing before a page had its payment.
pub(super) fn is_invoice_of_0_3_0(it: &Attachment) -> bool {
    it.name.starts_with(INVOICE_PREFIX)
        && Terms::of(it).is_ok_and(|terms| terms.amount.is_some() && terms.to_bytes() == it.value)
}

impl Record {
    pub(super) fn of_sales(first_rank: u64, sales: Vec<Posting>) -> Vec<Self> {
        let sales =
            (first_rank..).zip(sales).map(|(rank, posting)| Keepsake::Sale { rank, posting });
        Vec::from_iter(sales).chunks(FACTS_PER_ENTRY).map(|it| Self::Kept(it.to_vec())).collect()
    }

    /// Whether it has or hides the terms of an invoice.
    pub(super) fn may_bill(&self) -> bool {
        let (Self::Place { content: Content::Page(items), .. } | Self::Facts(items)) = self else {
            return matches!(self, Self::Place { content: Content::Hidden, .. });
        };
        items
            .iter()
            .any(|it| matches!(it, Item::Attachment(name, _) if name.starts_with(INVOICE_PREFIX)))
    }
}

impl Books {
    pub(super) fn may_have_invoices_of_0_3_0(&self) -> Result<bool, StoreError> {
        let values = self.range(ATTACHMENTS, INVOICE_PREFIX.as_bytes(), usize::MAX)?;
        Ok(self.may_lack_terms() || values.iter().any(|(_, it)| is_invoice_of_0_3_0(it)))
    }

    fn may_lack_terms(&self) -> bool {
        self.import.logged.gaps().chain(self.import.previewed.gaps()).next().is_some()
    }

    fn may_be_unpaged_sale(&self, posting: &Posting) -> Result<bool, StoreError> {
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
        let (numbers, mut records) = (Vec::from_iter(self.address_numbers()?), Vec::new());
        let searches = try_join_all(numbers.iter().map(|it| self.settled_sales(*it))).await?;
        for (address_number, (found, hidden)) in numbers.into_iter().zip(searches) {
            sales.extend(found);
            if hidden.size() > 0 {
                records.push(Record::Searched { address_number, hidden });
            }
        }
        Ok([Record::of_sales(0, sales), records].concat())
    }

    pub(super) fn has_stalled_inbox(&self, address_number: u32) -> bool {
        self.inboxes(address_number).places.iter().any(|place| self.is_stalled(place))
    }

    /// The sales among an address's notes, and what stalled cells hide of them.
    pub(super) async fn settled_sales(
        &self,
        address_number: u32,
    ) -> Result<(Vec<Posting>, Hidden), WalletError> {
        let (client, receiver) = (self.client(), self.view_keys().receiver(address_number));
        let (mut notes, is_whole) = self.list_all_notes(address_number).await?;
        // Another copy may have moved a note from the inbox to the log.
        self.0.log.read().await?;
        let parked = self.read(|books| books.range::<Claim>(PARKED, &[], usize::MAX))?;
        let parked = parked.into_iter().filter(|(_, it)| it.address_number == address_number);
        notes.extend(parked.map(|(_, claim)| *claim.note));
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
        let ask =
            |key: OneTimeKey| self.unless_stalled(move || key.address(), finality(&client, key));
        let answers = join_all(sales.iter().map(|sale| ask(sale.output.key))).await;
        let (mut settled, mut hidden) = (Vec::new(), BTreeMap::new());
        for (sale, answer) in sales.into_iter().zip(answers) {
            match answer {
                Some(Finality::Final(_)) => settled.push(sale),
                Some(Finality::Unknown) => return Err(WalletError::Unavailable),
                Some(Finality::NotYet | Finality::Forfeited) => {}
                None => drop(hidden.insert(sale.output.key, sale.memo)),
            }
        }
        Ok((settled, if is_whole { Hidden::keys(hidden) } else { Hidden::Notes }))
    }
}
