//! What an upgraded store knows of pages that it had read, and that a stalled cell now hides.
//!
//! The store did not note which page told it what. So it logs all that it has and the log lacks.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Amount, Coin, TxId};
use thistle_store::{StoreError, StoreExt};

use super::page::Item;
use super::record::Record;
use crate::books::Books;
use crate::fold::logged::IdState;
use crate::fold::tables::{ATTACHMENTS, PARKED_SINCE, REGISTER};
use crate::history::{Cause, Posting};
use crate::log::Plain;
use crate::{Attachment, INVOICE_PREFIX, MAX_ADDRESSES, WalletError};

/// Facts of up to a few KiB that share an entry.
pub(crate) const FACTS_PER_ENTRY: usize = 256;

/// The log keeps this encoding.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Keepsake {
    /// A payment that came in. Its coin may be long spent.
    Received(Posting),
    /// It was unspent as far as the store knew.
    Coin(Coin),
    Address(u32),
    Register {
        place: u64,
        page: Vec<u8>,
    },
    /// A transaction that paid somebody, and whose plan the store never had.
    LostPlan(TxId),
    /// A hidden page has the terms of the invoice with this name.
    Terms(String),
    /// An earlier release had credited this payment to an invoice, and no page has it.
    Sale {
        rank: u64,
        posting: Posting,
    },
}

impl Books {
    fn keep_facts(&mut self, places: Vec<u64>) -> Result<(), StoreError> {
        let mut kept = Vec::new();
        for place in &places {
            if let Some(page) = self.store.load(REGISTER, &place.to_be_bytes())? {
                self.log_old_later(Record::Kept(vec![Keepsake::Register { place: *place, page }]));
            }
        }
        for (_, key) in self.all_coins()? {
            kept.extend(self.unspent(&key)?.map(Keepsake::Coin));
        }
        let placed = self.address_numbers()?.into_iter().filter(|number| *number >= MAX_ADDRESSES);
        kept.extend(placed.map(Keepsake::Address));
        let mut items = self.unlogged_items()?;
        kept.extend(items.iter().filter_map(|item| match item {
            Item::Attachment(name, _) if name.starts_with(INVOICE_PREFIX) => {
                Some(Keepsake::Terms(name.clone()))
            }
            _ => None,
        }));
        self.visit_postings(self.import.read.last_sequence, |books, posting| {
            match &posting.cause {
                Cause::Received { .. } if !books.is_income_logged(&posting.output.key)? => {
                    kept.push(Keepsake::Received(posting));
                }
                Cause::Sent { transaction, id, .. } if !books.has_logged_plan(transaction)? => {
                    let sole = books.keep_paid_id(id.as_deref(), &posting)?;
                    items.push(Item::Recalled(Box::new(posting), sole));
                }
                _ => {}
            }
            Ok(())
        })?;
        kept.chunks(FACTS_PER_ENTRY).for_each(|it| self.log_old_later(Record::Kept(it.to_vec())));
        items.chunks(FACTS_PER_ENTRY).for_each(|it| self.log_old_later(Record::Facts(it.to_vec())));
        self.log_old_later(Record::Replaced(places));
        Ok(())
    }

    /// The addresses, values and parked notes.
    fn unlogged_items(&self) -> Result<Vec<Item>, StoreError> {
        let mut items = vec![Item::Addresses(self.totals.fresh_addresses)];
        for (_, it) in self.range::<Attachment>(ATTACHMENTS, &[], usize::MAX)? {
            if it.is_archived && !self.is_attachment_logged(&it.name)? {
                items.push(Item::Attachment(it.name, it.value));
            }
        }
        for id in self.parked_ids()? {
            if let Some(claim) = self.parked(&id)?.filter(|claim| claim.archived) {
                let since_unix_ms = self.store.load(PARKED_SINCE, &id.0)?.unwrap_or(0);
                let (address_number, note) = (claim.address_number, claim.note);
                items.push(Item::Waiting { address_number, note, since_unix_ms });
            }
        }
        Ok(items)
    }

    /// Logs that the posting's id has paid, with its first output. Returns the order's digest if the posting is
    /// all of its receipt.
    pub(super) fn keep_paid_id(
        &mut self,
        id: Option<&str>,
        posting: &Posting,
    ) -> Result<Option<Hash>, StoreError> {
        let Some(id) = id else { return Ok(None) };
        let Some((order, receipt)) = self.receipt(id)? else { return Ok(None) };
        if receipt.outputs == [posting.output] && receipt.origins.is_empty() {
            return Ok(Some(order));
        }
        if receipt.outputs.first() == Some(&posting.output)
            && matches!(self.id_state(id)?, IdState::Open(_))
        {
            let total = Amount(receipt.outputs.iter().map(|output| output.amount.0).sum());
            let transaction = receipt.transaction;
            self.log_old_later(Record::Paid { id: id.to_owned(), transaction, order, total });
        }
        Ok(None)
    }

    pub fn log_old_later(&mut self, record: Record) {
        self.log_later(Plain::Old(record));
    }

    /// Once the import is done, has the log get what this store knows of hidden places.
    pub fn keep_hidden_facts(&mut self) -> Result<(), StoreError> {
        let places = Vec::from_iter(self.gaps_being_filled());
        if !places.is_empty() {
            self.keep_facts(places)?;
        }
        self.drop_table(REGISTER)?;
        self.change_import(|import| import.read.is_due = false);
        Ok(())
    }

    pub(super) fn fold_kept(&mut self, keepsake: Keepsake) -> Result<(), WalletError> {
        match keepsake {
            Keepsake::Received(posting) => {
                let (key, unix_ms) = (posting.output.key, posting.unix_ms);
                self.index_kept_payment(unix_ms, &posting);
                if !self.is_credited(&key)? {
                    self.post_income(posting)?;
                }
                self.log_income(&key, unix_ms)?;
            }
            Keepsake::Coin(coin) => _ = self.add_coin(&coin, true)?,
            Keepsake::Address(number) => self.learn_address(number),
            Keepsake::Register { place, page } => self.fold_old_register(place, &page)?,
            Keepsake::LostPlan(transaction) => self.log_lost_plan(&transaction)?,
            Keepsake::Terms(name) => self.index_kept_terms(&name),
            // The copy that ended the import first may have settled it since.
            Keepsake::Sale { posting, .. } if self.import.logged.is_done => {
                self.log_collected(&posting)?
            }
            Keepsake::Sale { rank, posting } => self.index_sale(rank, &posting),
        }
        Ok(())
    }
}
