//! What the importer logs, and what that does to the books.
//!
//! These encodings stay in the overlay for ever: add variants at the end, and change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Amount, Coin, OneTimeKey, Transaction, TxId};

use super::hidden_sales::Hidden;
use super::intents::Certainty;
use super::keepsakes::Keepsake;
use super::page::{Item, Letter};
use super::progress::{Import, Progress, placed_address};
use crate::books::Books;
use crate::event::Event;
use crate::fold::payout::old::Booking;
use crate::order::Life;
use crate::plan::Plan;
use crate::{Attachment, WalletError};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// It counts for the archive's next place, and for a hidden one.
    Place { place: u64, content: Content },
    /// The archive has no further page.
    Imported,
    /// What an upgraded store had yet to archive.
    Facts(Vec<Item>),
    /// What an upgraded store has from hidden pages.
    Kept(Vec<Keepsake>),
    /// The log now has all that these hidden places hold.
    Replaced(Vec<u64>),
    /// No earlier release has signed with these coins, and none of their intents may be finished.
    Free(Vec<OneTimeKey>),
    /// The same for an id, which is in this life.
    Unpaid { id: String, life: Life },
    /// A signed transaction has the id.
    Paid { id: String, transaction: TxId, order: Hash, total: Amount },
    /// If it counts, any copy finishes it.
    Intent { plan: Plan, coins: Vec<Coin>, lives: Vec<Life>, certainty: Certainty },
    /// A transaction whose plan is lost has ended.
    Spent { transaction: Transaction, is_burnt: bool, unix_ms: u64 },
    /// An inbox has the letter with this note.
    Posted(Hash),
    /// The owner says that no payout hides in the gaps and the lost plans so far.
    Waived,
    /// The log has all sales at this address, but for what is hidden.
    Searched { address_number: u32, hidden: Hidden },
    /// No earlier release has collected the payment to this key.
    Unsold(OneTimeKey),
    /// The batches of a file that release 0.2.0 began. It follows the fence.
    Booked(Vec<Booking>),
}

impl Record {
    /// Whether it can change a balance, the history or an answer about an id.
    pub fn is_news(&self) -> bool {
        !matches!(
            self,
            Self::Free(_)
                | Self::Posted(_)
                | Self::Unsold(_)
                | Self::Unpaid { life: Life::FIRST, .. }
        )
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Content {
    Page(Vec<Item>),
    Empty,
    /// Its cell is stalled.
    Hidden,
}

/// Who takes a record in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    Fold,
    /// A watch-only copy, ahead of the log.
    Preview,
}

impl Reader {
    pub fn progress(self, import: &mut Import) -> &mut Progress {
        match self {
            Self::Fold => &mut import.logged,
            // It may go on from the log's, to read a gap that has reopened.
            Self::Preview => {
                if import.logged.is_done && !import.previewed.is_done {
                    import.previewed = import.logged.clone();
                }
                &mut import.previewed
            }
        }
    }
}

impl Books {
    pub(in crate::fold) fn fold_old(
        &mut self,
        record: Record,
        now_unix_ms: u64,
    ) -> Result<(), WalletError> {
        self.take_old(record, Reader::Fold, now_unix_ms)?;
        Ok(if self.is_fenced { self.adopt_late() } else { Ok(()) }?)
    }

    /// Takes in ahead of the log what is certain of a record.
    pub fn preview_old(&mut self, record: Record, now_unix_ms: u64) -> Result<(), WalletError> {
        self.take_old(record, Reader::Preview, now_unix_ms)
    }

    fn take_old(&mut self, record: Record, reader: Reader, now: u64) -> Result<(), WalletError> {
        match record {
            Record::Place { place, content } => {
                let is_hidden = matches!(content, Content::Hidden);
                if self.go_on(reader, |progress| progress.visit(place, is_hidden))
                    && let Content::Page(items) = content
                {
                    self.index_lines(place, &items)?;
                    items
                        .into_iter()
                        .try_for_each(|it| self.take_item(it, Some(place), reader, now))?;
                }
                self.events.push(Event::Addresses);
            }
            Record::Imported => self.go_on(reader, |progress| progress.is_done = true),
            Record::Facts(items) => {
                items.into_iter().try_for_each(|it| self.take_item(it, None, reader, now))?
            }
            // The log has overtaken this search for sales.
            Record::Kept(_) if reader == Reader::Preview && self.import.logged.is_done => {}
            Record::Kept(keepsakes) => {
                keepsakes.into_iter().try_for_each(|it| self.fold_kept(it))?
            }
            Record::Replaced(places) => self.go_on(reader, |it| it.replaced.extend(places)),
            Record::Free(keys) => keys.iter().try_for_each(|key| self.log_free(key))?,
            Record::Unpaid { id, life } => self.log_unpaid(&id, life)?,
            Record::Paid { id, transaction, order, total } => {
                self.log_paid(&id, transaction, order, total, reader)?;
            }
            Record::Intent { plan, coins, lives, certainty } => {
                self.take_intent(plan, &coins, &lives, certainty, reader)?;
            }
            Record::Spent { transaction, is_burnt, unix_ms } => {
                let assembled =
                    transaction.assemble(self.network).map_err(|_| WalletError::NewerFormat)?;
                self.take_spent(&assembled, is_burnt, unix_ms, reader)?;
            }
            Record::Posted(note) => self.log_posted(&note),
            Record::Waived => {
                self.go_on(reader, |it| it.waived.extend(&it.hidden));
                self.waive_lost_plans()?;
            }
            Record::Searched { address_number, hidden } => {
                self.go_on(reader, |progress| progress.searched(address_number, hidden));
            }
            Record::Unsold(key) => self.log_unsold(&key),
            Record::Booked(bookings) => self.fold_late_bookings(bookings)?,
        }
        Ok(())
    }

    fn go_on<T>(&mut self, reader: Reader, step: impl FnOnce(&mut Progress) -> T) -> T {
        self.change_import(|import| step(reader.progress(import)))
    }

    fn take_item(
        &mut self,
        item: Item,
        place: Option<u64>,
        reader: Reader,
        now: u64,
    ) -> Result<(), WalletError> {
        if let Some(income) = item.income() {
            // A decided page is as durable as the log, and its notes may have been cleared.
            return match (reader, place) {
                (Reader::Preview, None) => self.credit_income(&income).map(drop),
                _ => self.fold_income(&income),
            };
        }
        let date = place.unwrap_or(u64::MAX);
        match item {
            Item::Sent { plan, .. } => self.take_sent(plan, date, reader)?,
            Item::Planned(plan) => {
                self.take_sent(plan.plan().ok_or(WalletError::NewerFormat)?, date, reader)?;
            }
            Item::Recalled(posting, order) => self.take_recalled(*posting, order, date, reader)?,
            Item::Unsettled { address_number, note } => {
                self.adopt_claim(address_number, *note, now)?
            }
            Item::Waiting { address_number, note, since_unix_ms } => {
                self.adopt_claim(address_number, *note, since_unix_ms)?;
            }
            Item::Unposted { inbox, note } => {
                self.keep_letter(&Letter { inbox: inbox.into(), note })?
            }
            Item::Undelivered(letter) => self.keep_letter(&letter)?,
            Item::Addresses(count) => {
                self.go_on(reader, |progress| progress.addresses = progress.addresses.max(count));
                self.learn_address(count);
            }
            Item::PlacedAddress => {
                place.and_then(placed_address).into_iter().for_each(|it| self.learn_address(it));
            }
            Item::Attachment(name, value) if reader == Reader::Fold => {
                self.log_attachment(&name, &value)?;
            }
            Item::Attachment(name, _)
                if self.attachment(&name)?.is_some_and(|it| it.is_archived) => {}
            Item::Attachment(name, value) => {
                self.show(&Attachment { name, value, is_archived: true })
            }
            Item::Register(page) if reader == Reader::Fold => {
                self.fold_old_register(date, &page)?
            }
            _ => {}
        }
        Ok(())
    }
}
