//! Payments to invoices that an earlier release had credited, and that no page has.
//!
//! Release 0.3.0 completed an invoice at once, and archived the payment up to a minute later. Such a *sale* shows
//! in its store, and to every copy as a note that is still in the inbox although the wallet has settled it.
//! The import ends only after them, since no copy completes an invoice before that.

use std::collections::BTreeMap;

use futures_util::future::{join_all, try_join_all};
use thistle_books::log::Arrival;
use thistle_books::old::{Hidden, Record};
use thistle_books::{Books, Posting, WalletError};
use thistle_money::{NoteVersion, OneTimeKey};

use super::Old;
use crate::context::{Finality, Result, finality};

impl Old {
    /// The books must have every page by now.
    pub(super) async fn unpaged_sales(&self) -> Result<Vec<Record>> {
        let mut sales = Vec::new();
        self.write(|books| {
            books.visit_postings(books.import().read.last_sequence, |books, posting| {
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
    ) -> Result<(Vec<Posting>, Hidden)> {
        let (client, receiver) = (self.client(), self.view_keys().receiver(address_number));
        let (mut notes, is_whole) = self.list_all_notes(address_number).await?;
        // Another copy may have moved a note from the inbox to the log.
        self.log.read().await?;
        let parked = self.read(Books::parked_claims)?;
        let parked = parked.into_iter().filter(|it| it.address_number == address_number);
        notes.extend(parked.map(|claim| *claim.note));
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
