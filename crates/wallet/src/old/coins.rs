//! The look at a coin's old slot, which comes before the coin is used.
//!
//! Any coin that no logged intent made needs one, even a new receipt: an earlier release may have collected
//! it, spent it and left its note. Until then the coin is in *doubt*, and is never chosen.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::future::try_join_all;
use thistle_books::log::Plain;
use thistle_books::old::{Certainty, Record};
use thistle_books::{Books, WalletError};
use thistle_client::{Peeked, Reading};
use thistle_money::{OneTimeKey, TxId};
use thistle_store::StoreError;

use super::Old;
use super::intents::Trace;
use super::slots::{Shown, Unknown};
use crate::context::Result;

/// One pass over the coins in doubt.
#[derive(Default)]
struct Survey {
    /// The coins that have had their look, or wait for a draft.
    seen: BTreeSet<OneTimeKey>,
    free: RefCell<Vec<OneTimeKey>>,
    /// Those whose fate a stalled cell hides.
    stuck: RefCell<Vec<OneTimeKey>>,
    /// Those that have signed a transaction which only its first coin's spend shows.
    strays: RefCell<Vec<OneTimeKey>>,
    answers: Cell<usize>,
}

/// A look at the slot of a coin that is about to be credited.
pub(crate) struct EarlyLook(OneTimeKey, Rc<Cell<bool>>);

impl EarlyLook {
    /// Makes the change that credits the coin. If the look has found it free, it is never in doubt at any copy.
    pub fn credit(
        &self,
        books: &mut Books,
        credit: impl FnOnce(&mut Books) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if !self.1.get() {
            return credit(books);
        }
        books.log_old_later(Record::Free(vec![self.0]));
        credit(books)?;
        books.trust(&self.0)
    }
}

impl Old {
    /// Begins the look beside the settle, if it `is_wanted`. A busy shop would otherwise always have a coin in doubt.
    pub fn look_early(&self, key: OneTimeKey, is_wanted: bool) -> Result<EarlyLook> {
        let is_free = Rc::new(Cell::new(false));
        if is_wanted && self.read(|books| books.may_have_old_slot(&key))? {
            let is_free = Rc::clone(&is_free);
            self.spawn(async move |this| {
                is_free.set(matches!(this.client().peek(key.0).await?, Peeked::Empty { .. }));
                Ok(())
            });
        }
        Ok(EarlyLook(key, is_free))
    }

    /// One attempt to end the doubt about each coin, and to finish what earlier releases left. False if some
    /// coin that has had its look is still in doubt.
    pub async fn check_old_coins(&self) -> Result<bool> {
        if self.read(|books| Ok(books.import().is_needless))? {
            return Ok(true);
        }
        self.ensure_imported().await?;
        self.keep_hidden_facts().await?;
        self.heed_stalls()?;
        let mut survey = Survey { seen: self.settle_drafts().await?, ..Survey::default() };
        self.finish_old_transfers().await?;
        while self.look_at_next(&mut survey).await? {
            self.finish_old_transfers().await?;
        }
        if self.transfers.is_finishing() {
            self.post_letters().await?;
        }
        let mut stuck = survey.stuck.take();
        if !self.client().stalls().is_empty() {
            stuck.extend(survey.strays.take());
        }
        self.heed_stalls()?;
        self.write(|books| {
            books.freeze_doubted(stuck)?;
            survey.seen.iter().try_fold(true, |all, key| {
                Ok(all && (!books.is_doubted(key)? || books.frost.hides(key)))
            })
        })
    }

    /// Their change needs a look too, which an online wallet gives it unasked.
    async fn finish_old_transfers(&self) -> Result<()> {
        if self.transfers.moving_old_transfers() == 0 {
            return Ok(());
        }
        self.transfers.finish_transfers();
        if self.transfers.is_finishing() && !self.is_online() && !self.is_watch_only() {
            self.wait_while_progressing([&self.written], || {
                Ok(self.transfers.moving_old_transfers())
            })
            .await
        } else {
            self.transfers.check_transfers().await
        }
    }

    /// False if no coin was left to look at, or no group has answered.
    async fn look_at_next(&self, survey: &mut Survey) -> Result<bool> {
        let keys = self.read(|books| books.next_doubted(&survey.seen))?;
        survey.seen.extend(&keys);
        survey.answers.set(0);
        let look = async |key: &OneTimeKey| {
            match self.check_coin(*key, survey).await {
                Ok(()) => survey.answers.update(|count| count + 1),
                Err(Unknown::Stalled) => survey.stuck.borrow_mut().push(*key),
                Err(Unknown::Foreign | Unknown::Error(WalletError::Unavailable)) => {}
                Err(Unknown::Error(error)) => return Err(error),
            }
            Ok(())
        };
        try_join_all(keys.iter().map(look)).await?;
        let free = survey.free.take();
        if free.is_empty() || self.is_watch_only() {
            return Ok(survey.answers.get() > 0);
        }
        if self.is_restoring() {
            // An intent that one member holds must not come back after the user has paid anew.
            self.enter_old(vec![Record::Free(free)]).await?;
        } else {
            self.change(|books| books.log_old_later(Record::Free(free)))?;
            self.archive_soon();
        }
        Ok(survey.answers.get() > 0)
    }

    async fn check_coin(&self, key: OneTimeKey, survey: &Survey) -> Result<(), Unknown> {
        let trace = match self.look_at(key.0).await? {
            Shown::Slot { value: None, .. } => Trace::Dead,
            Shown::Slot { value: Some(value), .. } => self.trace(value).await?,
            Shown::Signature(id) => return self.follow(key, id, survey).await,
        };
        match trace {
            Trace::Dead => {}
            // If it does not count, it was never signed.
            Trace::Intent(intent, certainty) => {
                self.enter_old(vec![intent.record(certainty)]).await?
            }
            Trace::Signed(pointer) => {
                let lead = self.keys.lead_of(&pointer);
                match self.read_transaction(lead, pointer.transaction).await? {
                    Some(assembled) => return self.end_signed(&assembled).await,
                    None => return Ok(self.lose(key).await?),
                }
            }
        }
        if self.read(|books| Ok(books.is_doubted(&key)? && books.unspent(&key)?.is_some()))? {
            if self.is_watch_only() || !self.is_restoring() {
                self.write(|books| books.trust(&key))?;
                self.coins_changed();
            }
            survey.free.borrow_mut().push(key);
        }
        Ok(())
    }

    /// Logs the transaction that the coin has signed.
    async fn follow(&self, key: OneTimeKey, id: TxId, survey: &Survey) -> Result<(), Unknown> {
        let reading = self.read_key(key).await?;
        if let Some(intent) = self.find_plan(key, id).await? {
            return Ok(self.enter_old(vec![intent.record(Certainty::Decided)]).await?);
        }
        let transaction = match &reading {
            Reading::Absent => return Err(WalletError::Unavailable.into()),
            Reading::Burnt { .. } => return Ok(self.lose(key).await?),
            Reading::Valid(it) | Reading::Unsaved(it) | Reading::Undecided(it) => it.transaction(),
        };
        let Some(assembled) =
            transaction.and_then(|it| it.clone().assemble(self.keys.network).ok())
        else {
            // Its first coin is the wallet's too. But a liar can make that look like any other, so the
            // doubt stays until the transaction is known.
            survey.strays.borrow_mut().push(key);
            return Ok(self.write(|books| {
                if books.is_doubted(&key)? {
                    books.bind_coin(&key)?;
                    if books.fate(&id)?.is_none() {
                        books.doubt(&key)?;
                    }
                }
                Ok(())
            })?);
        };
        match self.end_signed(&assembled).await {
            Err(Unknown::Foreign) => Ok(self.lose(key).await?),
            ended => ended,
        }
    }

    /// The record does not count if a logged intent has the coin.
    async fn lose(&self, key: OneTimeKey) -> Result<()> {
        let unix_ms = self.unix_ms();
        match self.read(|books| books.coin(&key))?.map(|coin| coin.input) {
            Some(coin) if self.is_watch_only() => self.write(|it| it.record_lost(coin, unix_ms)),
            Some(coin) => {
                self.take_turn().await?;
                self.record(Plain::Lost { coin, unix_ms }).await
            }
            None => self.write(|books| books.trust(&key)),
        }
    }
}
