//! Recording finished events: their coins and their history.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Coin, Input, OneTimeKey, TxId};
use thistle_store::{StoreError, StoreExt};

use super::{Books, missing};
use crate::WalletError;
use crate::event::Event;
use crate::fold::tables::{FATES, HISTORY, POSTED};
use crate::history::{Cause, Direction, Posting};
use crate::log::{Arrival, Income};
use crate::payment::Destination;
use crate::plan::Built;

/// How a transaction ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    /// Saved, and we know its plan.
    Paid,
    /// Saved, but an earlier release has lost whom it paid.
    Seen,
    Burnt,
}

fn posted_key(direction: Direction, key: &OneTimeKey) -> Vec<u8> {
    [&[direction as u8][..], &key.0.0].concat()
}

impl Books {
    pub const POSTINGS_PER_READ: usize = 1024;

    pub fn sequence_of(
        &self,
        direction: Direction,
        key: &OneTimeKey,
    ) -> Result<Option<u64>, StoreError> {
        self.store.load(POSTED, &posted_key(direction, key))
    }

    pub fn posting(&self, sequence: u64) -> Result<Posting, StoreError> {
        self.store.load(HISTORY, &sequence.to_be_bytes())?.ok_or_else(|| missing("history"))
    }

    /// Up to `limit` postings after the given sequence number.
    pub fn postings(&self, after: u64, limit: usize) -> Result<Vec<(u64, Posting)>, StoreError> {
        let first = after.saturating_add(1);
        let found = self.range(HISTORY, &first.to_be_bytes(), limit)?;
        Ok((first..=u64::MAX).zip(found).map(|(at, (_, posting))| (at, posting)).collect())
    }

    /// Visits the history up to the posting with the number `last`.
    pub fn visit_postings(
        &mut self,
        last: u64,
        mut visit: impl FnMut(&mut Self, Posting) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        for after in (0..last).step_by(Self::POSTINGS_PER_READ) {
            let postings = self.postings(after, Self::POSTINGS_PER_READ)?.into_iter();
            postings.take_while(|(at, _)| *at <= last).try_for_each(|(_, it)| visit(self, it))?;
        }
        Ok(())
    }

    /// Appends the posting, or replaces the one that is there for its output.
    pub fn post(&mut self, posting: Posting) -> Result<(), StoreError> {
        let name = posted_key(posting.cause.direction(), &posting.output.key);
        if let Some(sequence) = self.store.load::<u64>(POSTED, &name)? {
            if let Cause::Sent { .. } = posting.cause {
                self.index_requests_anew();
                self.index_posting(sequence, &posting);
            }
            self.store.save(HISTORY, &sequence.to_be_bytes(), &posting);
            return Ok(());
        }
        self.totals.last_sequence += 1;
        let sequence = self.totals.last_sequence;
        self.store.save(POSTED, &name, &sequence);
        self.store.save(HISTORY, &sequence.to_be_bytes(), &posting);
        self.events.push(Event::Posted(sequence, posting.into()));
        Ok(())
    }

    pub fn is_credited(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.sequence_of(Direction::In, key)?.is_some())
    }

    /// Credits a final payment, once. `coin` is the paid one, or what that was collected into.
    pub(crate) fn record_received(
        &mut self,
        posting: Posting,
        coin: &Coin,
        may_be_old: bool,
    ) -> Result<bool, StoreError> {
        if self.is_credited(&posting.output.key)? {
            return Ok(false);
        }
        self.add_coin(coin, may_be_old)?;
        self.post_income(posting).map(|()| true)
    }

    /// The same for a payment as the log has it, decided or not.
    pub fn credit_income(&mut self, income: &Income) -> Result<Arrival, WalletError> {
        let arrival = income.arrival(&self.keys.view);
        if !self.is_credited(&arrival.output.key)? {
            let coin = income.coin(&arrival, &self.keys)?;
            self.record_received(arrival.posting(), &coin, income.may_be_old())?;
        }
        Ok(arrival)
    }

    /// Enters a payment that is not credited yet, without its coin.
    pub(crate) fn post_income(&mut self, posting: Posting) -> Result<(), StoreError> {
        self.drop_unsettled(&posting.output.key)?;
        if let Cause::Received { address_number } = posting.cause {
            self.learn_address(address_number);
        }
        self.post(posting)
    }

    pub fn fate(&self, transaction: &TxId) -> Result<Option<Fate>, StoreError> {
        self.store.load(FATES, &transaction.0.0)
    }

    pub fn set_fate(&mut self, transaction: &TxId, fate: Fate) {
        self.store.save(FATES, &transaction.0.0, &fate);
    }

    /// Records a transaction that is final. It `is_old` if an earlier release made it.
    pub(crate) fn record_sent(&mut self, built: &Built, is_old: bool) -> Result<(), StoreError> {
        let (transaction, plan) = (built.id(), &built.plan);
        let unix_ms = self.date_of_transfer(built)?;
        self.set_fate(&transaction, Fate::Paid);
        for input in &plan.inputs {
            self.retire_coin(&input.key)?;
        }
        for coin in &built.change {
            self.add_coin(coin, is_old)?;
        }
        for (order, line, output, secret) in built.outputs() {
            let to = match line.to {
                Destination::Wallet(keys) => secret.map(|secret| (keys, secret)),
                Destination::Key(_) => None,
            };
            let cause = Cause::Sent { transaction, to, id: order.id.clone() };
            self.post(Posting { unix_ms, output, memo: line.memo.clone(), cause })?;
        }
        Ok(())
    }

    /// Records a transaction that can never be completed, and all its inputs as lost.
    pub(crate) fn record_burnt(&mut self, built: &Built) -> Result<(), StoreError> {
        self.set_fate(&built.id(), Fate::Burnt);
        // Every copy has this date.
        let unix_ms = self.date_of_transfer(built)?;
        built.plan.inputs.iter().try_for_each(|input| self.record_lost(*input, unix_ms))
    }

    pub fn record_lost(&mut self, output: Input, unix_ms: u64) -> Result<(), StoreError> {
        self.retire_coin(&output.key)?;
        self.post(Posting { unix_ms, output, memo: String::new(), cause: Cause::Lost })
    }
}
