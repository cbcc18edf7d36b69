//! Gives each decided record to the books, and each event to the parts that it concerns.

use std::rc::Rc;

use futures_util::future::LocalBoxFuture;
use thistle_books::log::Record;
use thistle_books::{Conditions, Event, Order, WalletError};
use thistle_client::Client;
use thistle_client::sync::Notify;
use thistle_crypto::PublicKey;
use thistle_log::{Cursor, Halted};

use super::Parts;
use crate::context::{Above, Bar, News, Notice, Result};

/// A restore derives the keys of up to so many entries while it folds those before.
const MAX_FORESEEN: usize = 8;

impl Parts {
    pub(super) fn fold(&self, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), WalletError> {
        let mut may_void_proposals = false;
        let step =
            if self.is_restoring() { (entries.len() / 8).min(MAX_FORESEEN) } else { entries.len() };
        let mut lots = entries.chunks(step.max(1)).peekable();
        while let Some(lot) = lots.next() {
            let next = self.books.borrow().foresee(lots.peek().copied().unwrap_or_default());
            let (foreseen, folded) = next.beside(|| self.fold_records(lot, cursor));
            may_void_proposals |= folded?;
            self.books.borrow_mut().expect(foreseen);
        }
        self.change(|books| books.save_cursor(cursor))?;
        if may_void_proposals {
            self.dispatcher.drop_void_proposals()?;
        }
        if !entries.is_empty() {
            self.coins_changed();
        }
        Ok(())
    }

    /// Returns whether they may void this run's proposals.
    fn fold_records(&self, entries: &[Vec<u8>], cursor: &Cursor) -> Result<bool, WalletError> {
        let mut may_void_proposals = false;
        for entry in entries {
            let Some(record) = self.record_in(entry)? else { continue };
            may_void_proposals |= match &record {
                Record::Intent(intent) => !self.dispatcher.pool().is_proposed(&intent.transaction),
                Record::Stopped { .. } | Record::Payout(_) | Record::Old(_) => true,
                Record::Fence | Record::Signed(_) | Record::Ended { is_burnt: true, .. } => true,
                _ => false,
            };
            let own = match &record {
                Record::Intent(intent) => self.dispatcher.conclude(&intent.transaction),
                _ => None,
            };
            if matches!(record, Record::Lost { .. }) {
                self.watching.moments().see_loss(cursor.entries());
            }
            self.see_logged(&record);
            let now_unix_ms = self.unix_ms();
            self.enter(|books| books.fold(record, own, now_unix_ms))?;
        }
        Ok(may_void_proposals)
    }

    pub(super) fn run_log(self: &Rc<Self>) {
        let owner = Owner(Rc::clone(self));
        self.context.spawn(async |context| {
            let cause = context.log.run(owner).await;
            context.stop(cause.into());
            Ok(())
        });
    }
}

impl Above for Parts {
    fn hear(&self, event: Event) -> Result<(), WalletError> {
        match event {
            Event::Posted(sequence, posting) => {
                if let Some(observer) = &*self.observer.borrow() {
                    observer(&posting.entry(sequence, self.keys.network));
                }
            }
            Event::Stopped(heard) => self.stop_observer.borrow().iter().for_each(|it| it(heard)),
            Event::Shown(name) => {
                self.awaited_names.borrow_mut().remove(&name).inspect(Notify::notify_all);
            }
            Event::Addresses => self.watching.watch_inboxes()?,
            Event::Parked(id) => self.receiving.adopt(id),
            Event::Dropped(id, parked) => self.receiving.abandon(&id, parked)?,
            Event::Unordered => self.watching.moments().count_unordered(),
            Event::Sum(sum) => self.watching.moments().hear_of(sum.into()),
            Event::Bound(key) => self.dispatcher.on_bound(&key),
            Event::Decided(open) => {
                if !open.built.plan.orders.is_empty() {
                    let own = open.is_of_this_run().then(|| News::Decided(open.built.id()));
                    self.watching.moments().hear(own.unwrap_or(News::Spent));
                }
                self.show_to_lookouts(&open.built.plan);
                self.transfers.on_decided(open);
            }
            Event::Saved(id) => {
                self.transfers.on_saved(&id);
                self.coins_changed();
            }
            Event::Told(id) => self.transfers.on_changed(&id),
            Event::Ended(id) => {
                self.transfers.on_ended(&id);
                self.coins_changed();
            }
        }
        Ok(())
    }

    fn notice(&self, notice: Notice) {
        match notice {
            Notice::CoinsChanged => self.dispatcher.on_coins_changed(),
            Notice::CaughtUp => self.transfers.finish_transfers(),
            Notice::Read(began, length) => self.watching.see_log(began, length),
            Notice::Reopening => self.watching.on_reopening(),
            Notice::Hinted if self.stays() && !self.client().is_behind() => {
                self.dispatcher.lead_early()
            }
            Notice::Hinted => {}
            Notice::Paid => self.dispatcher.on_paid(),
            Notice::Answered => self.watching.freshness().count_answer(),
            Notice::Proposed => self.watching.count_turn(),
            Notice::Heard(news) => self.watching.moments().hear(news),
        }
    }

    fn conditions_of(&self, id: &str) -> Result<Conditions> {
        self.orders.conditions_of(id)
    }

    fn rival_of(&self, order: &Order, conditions: &Conditions) -> Result<Option<Bar>> {
        self.orders.rival_of(order, conditions)
    }

    fn import_old(&self) -> LocalBoxFuture<'_, Result<(), WalletError>> {
        Box::pin(self.old.import_old())
    }

    fn has_searched(&self) -> bool {
        self.watching.freshness().has_searched()
    }

    fn is_sweep_outgrown(&self, id: &str, units: u64) -> Result<bool, WalletError> {
        self.sweeps.is_sweep_outgrown(id, units)
    }

    fn look_for_funds(&self, is_afresh: bool) -> LocalBoxFuture<'_, Result<(), WalletError>> {
        Box::pin(self.watching.look_for_funds(is_afresh))
    }
}

struct Owner(Rc<Parts>);

impl thistle_log::Owner for Owner {
    fn client(&self) -> Client {
        self.0.client()
    }

    fn unix_ms(&self) -> u64 {
        self.0.unix_ms()
    }

    fn fold(&self, _: u64, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), Halted> {
        // A stopped wallet never flushes, so a fold that fails half way leaves nothing on disk.
        self.0.fold(entries, cursor).map_err(|error| self.halt(error))
    }

    fn may_append(&self) -> bool {
        self.0.may_upgrade().unwrap_or(false)
    }

    fn may_defer(&self) -> bool {
        self.0.may_defer_chores()
    }

    fn writes_seldom(&self) -> bool {
        self.0.lets_ends_wait()
    }

    fn moves_to(&self, entry: &[u8]) -> Option<PublicKey> {
        Record::key_in(entry)
    }

    fn use_fact(&self, entry: &[u8]) -> Result<(), Halted> {
        let record = self.0.record_in(entry);
        let used = record.and_then(|it| it.map(|it| self.0.take_open(&it)).transpose());
        used.map(drop).map_err(|error| self.halt(error))
    }
}

impl Owner {
    fn halt(&self, error: WalletError) -> Halted {
        self.0.stop(error);
        Halted
    }
}
