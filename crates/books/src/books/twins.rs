//! An index of the sent payments by payee, amount and memo. Only a wallet that looks for twins keeps it.
//! Beside it lies what the authors of waiting orders had seen.
//!
//! Each copy lists income, and payments that overlap, in an order of its own. So a key vouches only for what the log
//! puts before it: the payments that had ended there when its own was decided.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::{Amount, OneTimeKey, TxId, WalletAddress};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::{HEAD, SEEN, SENT_BY_TERMS, SPANS};
use crate::history::{Cause, Direction, Entry, Kind, Posting};
use crate::{Payee, Recipient};

const INDEXED: &[u8] = b"twins-indexed";
const LAST_BEGUN: &[u8] = b"last-span";

/// What the author of a payment knew of the wallet's other payments.
// It is stored: change nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    /// The sent payment with this key, and those that every copy lists before it. Any other key stands for none.
    pub since: Option<OneTimeKey>,
    /// The payments with these ids.
    pub beside: Vec<String>,
}

/// Where the log has a transaction, counted in transactions. Earlier releases kept none.
// It is stored: change nothing.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Span {
    begun: u64,
    /// The last that had begun when its end was logged.
    ended: Option<u64>,
}

fn terms(to: Option<WalletAddress>, amount: Amount, memo: &str) -> [u8; 32] {
    hash("thistle/twins", &(to, amount, memo)).0
}

impl Books {
    pub fn seen_by_orders(&self) -> Result<Vec<(String, Seen)>, StoreError> {
        Ok(self.range(SEEN, &[], usize::MAX)?.into_iter().map(|(_, row)| row).collect())
    }

    pub fn set_seen(&mut self, id: &str, seen: Option<&Seen>) {
        match seen {
            Some(seen) => self.store.save(SEEN, id.as_bytes(), &(id, seen)),
            None => self.store.delete(SEEN, id.as_bytes()),
        }
    }

    pub(super) fn begin_span(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        let begun = self.store.load(HEAD, LAST_BEGUN)?.unwrap_or(0_u64) + 1;
        self.store.save(HEAD, LAST_BEGUN, &begun);
        self.store.save(SPANS, &transaction.0.0, &Span { begun, ended: None });
        Ok(())
    }

    pub(crate) fn end_span(&mut self, transaction: &TxId) -> Result<(), StoreError> {
        if let Some(span @ Span { ended: None, .. }) = self.span(transaction)? {
            let ended = self.store.load(HEAD, LAST_BEGUN)?;
            self.store.save(SPANS, &transaction.0.0, &Span { ended, ..span });
        }
        Ok(())
    }

    fn span(&self, transaction: &TxId) -> Result<Option<Span>, StoreError> {
        self.store.load(SPANS, &transaction.0.0)
    }

    /// Whether every copy that lists the payment to `since` lists this entry no later.
    fn precedes(&self, entry: &Entry, since: &OneTimeKey) -> Result<bool, StoreError> {
        let place = self.sequence_of(Direction::Out, since)?.filter(|it| entry.sequence <= *it);
        let seen = place.map(|it| self.posting(it)).transpose()?.map(|it| it.cause);
        let (Kind::Sent { transaction: own, .. }, Some(Cause::Sent { transaction: seen, .. })) =
            (&entry.kind, &seen)
        else {
            return Ok(false);
        };
        let Some(span) = self.span(own)?.filter(|_| own != seen) else { return Ok(true) };
        Ok(span.ended.zip(self.span(seen)?).is_some_and(|(ended, seen)| ended < seen.begun))
    }

    /// The entries that paid the recipient, and that [`since`](Seen::since) does not cover. A payee that this copy has yet
    /// to learn may be any. It reads only the recipient's entries, and the history that no earlier call has read.
    pub fn sent_to(
        &mut self,
        recipient: &Recipient,
        since: Option<OneTimeKey>,
    ) -> Result<Vec<Entry>, StoreError> {
        self.index_sent()?;
        let Recipient { payee, amount, memo } = recipient;
        let address = if let Payee::Address(address) = payee { Some(*address) } else { None };
        let mut sequences = self.sent_with(terms(None, *amount, memo))?;
        if address.is_some() {
            sequences.extend(self.sent_with(terms(address, *amount, memo))?);
        }
        sequences.sort_unstable();
        sequences.dedup();
        let mut entries = Vec::new();
        for sequence in sequences {
            let entry = self.posting(sequence)?.entry(sequence, self.network);
            // A posting that has been replaced keeps its earlier row.
            if matches!(entry.kind, Kind::Sent { to, .. } if to.is_none() || to == address)
                && (entry.amount, &entry.memo) == (*amount, memo)
                && !since.map_or(Ok(false), |since| self.precedes(&entry, &since))?
            {
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    fn sent_with(&self, terms: [u8; 32]) -> Result<Vec<u64>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(SENT_BY_TERMS, &terms, &mut |key, _| {
            let Some(Ok(sequence)) = key.strip_prefix(&terms).map(<[u8; 8]>::try_from) else {
                return ControlFlow::Break(());
            };
            found.push(u64::from_be_bytes(sequence));
            ControlFlow::Continue(())
        })?;
        Ok(found)
    }

    fn index_sent(&mut self) -> Result<(), StoreError> {
        let mut indexed = self.store.load(HEAD, INDEXED)?.unwrap_or(0);
        while let postings @ [.., (last, _)] = &self.postings(indexed, Self::POSTINGS_PER_READ)?[..]
        {
            postings.iter().for_each(|(sequence, posting)| self.index_posting(*sequence, posting));
            indexed = *last;
            self.store.save(HEAD, INDEXED, &indexed);
        }
        Ok(())
    }

    pub(super) fn index_posting(&mut self, sequence: u64, posting: &Posting) {
        if let Cause::Sent { to, .. } = &posting.cause {
            let to = to.map(|(keys, _)| keys.address(self.network));
            let terms = terms(to, posting.output.amount, &posting.memo);
            self.store.save(SENT_BY_TERMS, &row(terms, sequence), &());
        }
    }
}

fn row(terms: [u8; 32], sequence: u64) -> Vec<u8> {
    [&terms[..], &sequence.to_be_bytes()].concat()
}
