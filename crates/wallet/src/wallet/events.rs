//! Gives each decided record to the books, and their events to the parts that they concern.

use thistle_books::Event;
use thistle_books::log::Record;
use thistle_books::payout::is_batch;
use thistle_client::sync::Notify;
use thistle_log::Cursor;

use crate::claim::Collector;
use crate::moments::News;
use crate::{Wallet, WalletError};

impl Wallet {
    pub(super) fn fold(&self, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), WalletError> {
        let mut may_void_proposals = false;
        for entry in entries {
            let record = Record::decode(entry)?;
            may_void_proposals |= match &record {
                Record::Intent(intent) => !self.0.pool.borrow().is_proposed(&intent.transaction),
                Record::Stopped { .. } | Record::Payout(_) | Record::Old(_) => true,
                Record::Fence | Record::Ended { is_burnt: true, .. } => true,
                _ => false,
            };
            let own = match &record {
                Record::Intent(intent) => self.0.pool.borrow_mut().conclude(&intent.transaction),
                _ => None,
            };
            if matches!(record, Record::Lost { .. }) {
                self.0.moments.see_loss(cursor.entries());
            }
            let now_unix_ms = self.unix_ms();
            self.enter(|books| books.fold(record, own.map(|it| it.built), now_unix_ms))?;
        }
        self.change(|books| books.save_cursor(cursor))?;
        if may_void_proposals {
            self.drop_void_proposals()?;
        }
        if !entries.is_empty() {
            self.coins_changed();
        }
        Ok(())
    }

    /// Must follow each change to the books.
    pub(crate) fn deliver(&self) -> Result<(), WalletError> {
        let events = self.0.books.borrow_mut().take_events();
        events.into_iter().try_for_each(|event| self.hear(event))
    }

    fn hear(&self, event: Event) -> Result<(), WalletError> {
        match event {
            Event::Posted(sequence, posting) => {
                if let Some(observer) = &*self.0.observer.borrow() {
                    observer(&posting.entry(sequence, self.0.keys.network));
                }
            }
            Event::Stopped(heard) => self.0.stop_observer.borrow().iter().for_each(|it| it(heard)),
            Event::Shown(name) => {
                self.0.awaited_names.borrow_mut().remove(&name).inspect(Notify::notify_all);
            }
            Event::Addresses => self.watch_inboxes()?,
            Event::Parked(id) => Collector(self).adopt(id),
            Event::Dropped(id, parked) => Collector(self).abandon(&id, parked)?,
            Event::Unordered => self.0.moments.count_unordered(),
            Event::Sum(sum) => self.0.moments.hear_of(sum.into()),
            Event::Bound(key) => self.0.pool.borrow_mut().forget(&key),
            Event::Decided(open) => {
                if !open.built.plan.orders.is_empty() {
                    let own = open.is_of_this_run().then(|| News::Decided(open.built.id()));
                    self.0.moments.hear(own.unwrap_or(News::Spent));
                }
                if !open.is_of_this_run() || open.built.plan.ids().any(is_batch) {
                    self.give_way_to(&open.built.plan.orders)?;
                }
                self.on_decided(open);
            }
            Event::Saved(id) => {
                self.0.moments.hear(News::Final(id));
                self.on_saved(&id);
                self.coins_changed();
            }
            Event::Told(id) => self.on_changed(&id),
            Event::Ended(id) => {
                self.on_ended(&id);
                self.coins_changed();
            }
        }
        Ok(())
    }
}
