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
use crate::attachments::Attachment;
use crate::books::Books;
use crate::claim::{Claim, Collector};
use crate::order::Life;
use crate::payout::old::Booking;
use crate::plan::Plan;
use crate::{Wallet, WalletError};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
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

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Content {
    Page(Vec<Item>),
    Empty,
    /// Its cell is stalled.
    Hidden,
}

/// Who takes a record in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reader {
    Fold,
    /// A watch-only copy, ahead of the log.
    Preview,
}

impl Reader {
    fn progress(self, import: &mut Import) -> &mut Progress {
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

impl Wallet {
    pub(crate) fn fold_old(&self, record: Record) -> Result<(), WalletError> {
        self.take_old(record, Reader::Fold)
    }

    pub(super) fn preview_old(&self, record: Record) -> Result<(), WalletError> {
        self.take_old(record, Reader::Preview)
    }

    fn take_old(&self, record: Record, reader: Reader) -> Result<(), WalletError> {
        match record {
            Record::Place { place, content } => {
                let is_hidden = matches!(content, Content::Hidden);
                if self.advance(reader, |progress| progress.visit(place, is_hidden))?
                    && let Content::Page(items) = content
                {
                    self.write(|books| books.index_lines(place, &items, self.view_keys()))?;
                    self.take_items(items, Some(place), reader)?;
                }
                self.watch_inboxes()
            }
            Record::Imported => self.advance(reader, |progress| progress.is_done = true),
            Record::Facts(items) => self.take_items(items, None, reader),
            // The log has overtaken this search for sales.
            Record::Kept(_)
                if reader == Reader::Preview && self.read(|it| Ok(it.import.logged.is_done))? =>
            {
                Ok(())
            }
            Record::Kept(keepsakes) => keepsakes.into_iter().try_for_each(|it| self.fold_kept(it)),
            Record::Replaced(places) => self.advance(reader, |it| it.replaced.extend(places)),
            Record::Free(keys) => self.write(|it| keys.iter().try_for_each(|key| it.log_free(key))),
            Record::Unpaid { id, life } => self.write(|books| books.log_unpaid(&id, life)),
            Record::Paid { id, transaction, order, total } => {
                self.write(|books| books.log_paid(&id, transaction, order, total, reader))
            }
            Record::Intent { plan, coins, lives, certainty } => {
                self.take_intent(plan, &coins, &lives, certainty, reader)
            }
            Record::Spent { transaction, is_burnt, unix_ms } => {
                self.take_spent(transaction, is_burnt, unix_ms, reader)
            }
            Record::Posted(note) => self.change(|books| books.log_posted(&note)),
            Record::Waived => {
                self.advance(reader, |it| it.waived.extend(&it.hidden))?;
                self.write(Books::waive_lost_plans)
            }
            Record::Searched { address_number, hidden } => {
                self.advance(reader, |progress| progress.searched(address_number, hidden))
            }
            Record::Unsold(key) => self.change(|books| books.log_unsold(&key)),
            Record::Booked(bookings) => self.write(|books| books.fold_late_bookings(bookings)),
        }
    }

    fn advance<T>(
        &self,
        reader: Reader,
        step: impl FnOnce(&mut Progress) -> T,
    ) -> Result<T, WalletError> {
        self.write(|books| Ok(books.change_import(|import| step(reader.progress(import)))))
    }

    pub(super) fn take_items(
        &self,
        items: Vec<Item>,
        place: Option<u64>,
        reader: Reader,
    ) -> Result<(), WalletError> {
        items.into_iter().try_for_each(|item| self.take_item(item, place, reader))
    }

    fn take_item(&self, item: Item, place: Option<u64>, reader: Reader) -> Result<(), WalletError> {
        if let Some(income) = item.income() {
            // A decided page is as durable as the log, and its notes may have been cleared.
            return match (reader, place) {
                (Reader::Preview, None) => self.credit_income(&income).map(drop),
                _ => self.fold_income(&income),
            };
        }
        let date = place.unwrap_or(u64::MAX);
        let adopt =
            |number, note: Box<_>, since| Collector(self).adopt(Claim::new(number, *note), since);
        match item {
            Item::Sent { plan, .. } => self.take_sent(plan, date, reader),
            Item::Planned(plan) => {
                self.take_sent(plan.plan().ok_or(WalletError::NewerFormat)?, date, reader)
            }
            Item::Recalled(posting, order) => {
                self.write(|books| books.take_recalled(*posting, order, date, reader))
            }
            Item::Unsettled { address_number, note } => adopt(address_number, note, self.unix_ms()),
            Item::Waiting { address_number, note, since_unix_ms } => {
                adopt(address_number, note, since_unix_ms)
            }
            Item::Unposted { inbox, note } => {
                self.write(|books| books.keep_letter(&Letter { inbox: inbox.into(), note }))
            }
            Item::Undelivered(letter) => self.write(|books| books.keep_letter(&letter)),
            Item::Addresses(count) => {
                self.advance(reader, |progress| {
                    progress.addresses = progress.addresses.max(count)
                })?;
                self.change(|books| books.learn_address(count))
            }
            Item::PlacedAddress => self.change(|books| {
                place.and_then(placed_address).into_iter().for_each(|it| books.learn_address(it));
            }),
            Item::Attachment(name, value) if reader == Reader::Fold => {
                self.write(|books| books.log_attachment(&name, &value).map(drop))
            }
            Item::Attachment(name, value) => {
                if self.attachment(&name)?.is_some_and(|known| known.is_archived) {
                    return Ok(());
                }
                self.change(|books| books.show(&Attachment { name, value, is_archived: true }))
            }
            Item::Register(page) if reader == Reader::Fold => {
                self.write(|books| Ok(books.fold_old_register(date, &page)))?
            }
            _ => Ok(()),
        }
    }
}
