//! Recording finished events: their coins, their history and their place in the archive.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_money::{Coin, Delivery, Input, OneTimeKey, Paid, TxId};
use thistle_store::{StoreError, StoreExt};

use super::{Books, FATES, HISTORY, POSTED, Placed, SIGNING, missing};
use crate::Receipt;
use crate::archive::{Chore, Record};
use crate::history::{Cause, Direction, Posting};
use crate::intent::{Built, indices_of, input_of};
use crate::payment::Destination;

/// How a transaction ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Fate {
    /// Saved, and we know its plan.
    Paid,
    /// Saved, but we do not know whom it paid.
    Seen,
    Burnt,
}

/// How we learnt of an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// We saw it happen, so it has yet to be archived.
    Network,
    Archive,
}

fn posted_key(direction: Direction, key: &OneTimeKey) -> Vec<u8> {
    [&[direction as u8][..], &key.0.0].concat()
}

impl Books {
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

    /// Appends the posting, or replaces the one that is there for its output.
    fn post(&mut self, posting: Posting) -> Result<(), StoreError> {
        let name = posted_key(posting.cause.direction(), &posting.output.key);
        if let Some(sequence) = self.store.load::<u64>(POSTED, &name)? {
            self.store.save(HISTORY, &sequence.to_be_bytes(), &posting);
            return Ok(());
        }
        self.totals.last_sequence += 1;
        let sequence = self.totals.last_sequence;
        self.store.save(POSTED, &name, &sequence);
        self.store.save(HISTORY, &sequence.to_be_bytes(), &posting);
        self.unreported.push((sequence, posting));
        Ok(())
    }

    pub fn is_credited(&self, key: &OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.sequence_of(Direction::In, key)?.is_some())
    }

    /// Credits a final payment, once. `coin` is what it settled into, or a genesis coin itself.
    pub fn record_received(
        &mut self,
        posting: Posting,
        coin: &Coin,
        unchecked: bool,
    ) -> Result<bool, StoreError> {
        if self.is_credited(&posting.output.key)? {
            return Ok(false);
        }
        self.drop_unsettled(&posting.output.key)?;
        self.add_coin(coin, unchecked)?;
        if let Cause::Received { address_number } = posting.cause {
            self.learn_address(address_number);
        }
        self.post(posting)?;
        Ok(true)
    }

    pub fn fate(&self, transaction: &TxId) -> Result<Option<Fate>, StoreError> {
        self.store.load(FATES, &transaction.0.0)
    }

    /// Records a transaction whose spends are all saved.
    pub fn record_sent(
        &mut self,
        built: &Built,
        source: Source,
        now_unix_ms: u64,
    ) -> Result<(), StoreError> {
        let transaction = built.id();
        let fate = if built.plan().is_some() { Fate::Paid } else { Fate::Seen };
        self.store.delete(SIGNING, &transaction.0.0);
        if fate == Fate::Paid {
            self.store.delete(super::UNTOLD, &transaction.0.0);
        }
        if self.fate(&transaction)?.is_some_and(|known| known == fate || known == Fate::Paid) {
            return Ok(());
        }
        self.store.save(FATES, &transaction.0.0, &fate);
        for input in built.inputs() {
            self.retire_coin(&input.key)?;
        }
        for coin in &built.change {
            self.add_coin(coin, true)?;
        }
        let Some(plan) = built.plan() else {
            let cause = Cause::Sent { transaction, to: None, id: None };
            for output in built.foreign_outputs() {
                // The archive may have had it recalled already.
                if self.sequence_of(Direction::Out, &output.key)?.is_none() {
                    let (memo, cause) = (String::new(), cause.clone());
                    self.post(Posting { unix_ms: now_unix_ms, output, memo, cause })?;
                }
            }
            return Ok(());
        };
        for (order, paid) in built.orders() {
            self.save_receipt(order, || order.receipt(&built.assembled, &indices_of(paid)));
            for (line, paid) in order.lines.iter().zip(paid) {
                let to = match (line.to, paid) {
                    (Destination::Wallet(keys), Paid::Wallet { secret, .. }) => {
                        Some((keys, *secret))
                    }
                    _ => None,
                };
                let cause = Cause::Sent { transaction, to, id: order.id.clone() };
                let (output, memo) = (input_of(paid), line.memo.clone());
                self.post(Posting { unix_ms: plan.unix_ms, output, memo, cause })?;
            }
        }
        if source == Source::Network {
            self.add_chore(&Chore::Archive(Record::Sent { transaction, plan: plan.clone() }));
        }
        Ok(())
    }

    /// Records a transaction that can never be completed, and all its inputs as lost.
    pub fn record_burnt(&mut self, built: &Built, unix_ms: u64) -> Result<(), StoreError> {
        self.store.delete(SIGNING, &built.id().0.0);
        self.store.save(FATES, &built.id().0.0, &Fate::Burnt);
        built.change.iter().try_for_each(|coin| self.retire_coin(&coin.input.key))?;
        built.inputs().iter().try_for_each(|input| self.record_lost(*input, unix_ms))
    }

    pub fn record_lost(&mut self, output: Input, unix_ms: u64) -> Result<(), StoreError> {
        self.retire_coin(&output.key)?;
        self.post(Posting { unix_ms, output, memo: String::new(), cause: Cause::Lost })
    }

    /// Adds whom an order paid to a transaction that was only seen, and has that archived.
    pub fn record_recalled(
        &mut self,
        placed: &Placed,
        receipt: &Receipt,
        entropy: &Hash,
    ) -> Result<(), StoreError> {
        let (order, transaction) = (&placed.order, receipt.transaction);
        self.save_receipt(order, || receipt.clone());
        for (line, &output) in order.lines.iter().zip(&receipt.outputs) {
            let to = match line.to {
                Destination::Wallet(keys) => {
                    Delivery::find_secret(&keys, entropy, &output, &line.memo)
                        .map(|secret| (keys, secret))
                }
                Destination::Key(_) => None,
            };
            let cause = Cause::Sent { transaction, to, id: order.id.clone() };
            let posting =
                Posting { unix_ms: placed.unix_ms, output, memo: line.memo.clone(), cause };
            self.archive_recalled(posting.clone())?;
            self.post(posting)?;
        }
        Ok(())
    }

    pub(super) fn archive_recalled(&mut self, posting: Posting) -> Result<(), StoreError> {
        let Cause::Sent { id: Some(id), to, .. } = &posting.cause else { return Ok(()) };
        let sole =
            self.receipt(id)?.filter(|(_, it)| to.is_some() && it.outputs == [posting.output]);
        let record = Record::Recalled(posting.into(), sole.map(|(order, _)| order));
        self.add_chore(&Chore::Archive(record));
        Ok(())
    }

    /// Takes in what another copy has recalled, unless as much is known.
    pub fn post_recalled(
        &mut self,
        posting: Posting,
        order: Option<Hash>,
    ) -> Result<(), StoreError> {
        if let (Cause::Sent { transaction, id: Some(id), .. }, Some(order)) =
            (&posting.cause, order)
        {
            let (transaction, outputs) = (*transaction, vec![posting.output]);
            let receipt = Receipt { transaction, repeated: false, outputs, origins: Vec::new() };
            self.keep_receipt(id, order, receipt);
        }
        let known = self.sequence_of(Direction::Out, &posting.output.key)?;
        match known.map(|sequence| self.posting(sequence)).transpose()? {
            Some(Posting { cause: Cause::Sent { id: Some(_), .. }, .. }) => Ok(()),
            _ => self.post(posting),
        }
    }
}
