//! A run *abandons* a leased place that stalls, or that it stops at, while its page there has no answer.
//!
//! That page may have been decided, and another copy may have made events of it. So the place stays unread
//! until later pages give each invoice those lines first, and in that order. Nothing then depends on what it
//! holds, and it is closed. That takes one page, unless another copy has archived other lines of those invoices.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{OneTimeKey, ViewKeys};
use thistle_store::StoreError;

use crate::archive::Record;
use crate::books::Books;
use crate::chronicle::Line;
use crate::summaries::{Gist, gist_of};
use crate::{Attachment, INVOICE_PREFIX, Wallet, WalletError};

/// What a page has whose place matters. Of an invoice's line, it is all that events take.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Payment(OneTimeKey),
    Terms(Gist),
    /// Of an attachment that is no invoice's.
    Value(Hash),
}

/// Items with their memos or names, in a page's order.
pub(crate) type Items = Vec<(String, Item)>;

pub(crate) fn items_of(records: &[Record], view: &ViewKeys) -> Items {
    let item = |record: &Record| match record {
        Record::Attachment(name, value) if name.starts_with(INVOICE_PREFIX) => {
            let terms = Attachment { name: name.clone(), value: value.clone(), is_archived: true };
            Some((name.clone(), Item::Terms(gist_of(&terms))))
        }
        Record::Attachment(name, value) => Some((name.clone(), item_of_value(value))),
        _ => {
            let payment = record.arrival(view).filter(|it| it.memo.starts_with(INVOICE_PREFIX));
            payment.map(|it| (it.memo, Item::Payment(it.output.key)))
        }
    };
    records.iter().filter_map(item).collect()
}

fn item_of_value(value: &[u8]) -> Item {
    Item::Value(hash("thistle/offered-value", &value))
}

impl Books {
    /// Whether each invoice has the same lines in the same order, whether or not `place` has these items.
    fn is_outdone(&self, place: u64, items: &Items) -> Result<bool, StoreError> {
        for name in BTreeSet::from_iter(items.iter().map(|(name, _)| name)) {
            let mut later = self.items_after(place, name)?.into_iter();
            for (_, item) in items.iter().filter(|(it, _)| it == name) {
                let is_settled = match item {
                    Item::Payment(key) => self.place_in_chronicle(key)?.is_some(),
                    Item::Terms(_) => self.has_terms_before(place, name)?,
                    Item::Value(_) => (self.attachment(name)?)
                        .is_some_and(|it| it.is_archived && item_of_value(&it.value) == *item),
                };
                if !is_settled && later.next() != Some(*item) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn has_terms_before(&self, place: u64, name: &str) -> Result<bool, StoreError> {
        Ok(self.places.first_to_bill_before(place, name).is_some()
            || self.place_of_attachment(name)?.is_some_and(|it| it < place))
    }

    /// Those of an invoice that are held, each once.
    fn items_after(&self, place: u64, name: &str) -> Result<Vec<Item>, StoreError> {
        let (mut items, mut seen) = (Vec::new(), BTreeSet::new());
        for line in self.held_after(place, name)? {
            let item = match line {
                Line::Received(posting) => Some(Item::Payment(posting.output.key)),
                _ => self.attachment(name)?.map(|terms| Item::Terms(gist_of(&terms))),
            };
            items.extend(item.filter(|it| seen.insert(*it)));
        }
        Ok(items)
    }

    fn outdone_place(&self) -> Result<Option<u64>, StoreError> {
        let (unread, end) = (&self.places.unread, self.totals.next_page);
        for (place, items) in self.places.abandoned.iter().filter(|(it, _)| unread.contains(it)) {
            // An unread place between this one and a later page may hide any line.
            let is_last = unread.range(place + 1..).all(|it| *it >= end);
            if is_last && self.is_outdone(*place, items)? {
                return Ok(Some(*place));
            }
        }
        Ok(None)
    }
}

impl Wallet {
    pub(crate) fn close_outdone_places(&self) -> Result<(), WalletError> {
        let mut has_closed = false;
        while let Some(place) = self.read(Books::outdone_place)? {
            self.close_own_place(place)?;
            has_closed = true;
        }
        if has_closed { self.release_held() } else { Ok(()) }
    }
}
