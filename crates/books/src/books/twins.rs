//! An index of the sent payments by payee, amount and memo. Only a wallet that looks for twins keeps it.
//! Beside it lies what the authors of waiting orders had seen.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::{Amount, OneTimeKey, WalletAddress};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::fold::tables::{HEAD, SEEN, SENT_BY_TERMS};
use crate::history::{Cause, Entry, Kind, Posting};
use crate::{Payee, Recipient};

const INDEXED: &[u8] = b"twins-indexed";

/// What the author of a payment knew of the wallet's other payments.
// It is stored: change nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    /// The history up to the entry with this key. None of it, if this copy has no such entry.
    pub since: Option<OneTimeKey>,
    /// The payments with these ids.
    pub beside: Vec<String>,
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

    /// The entries after this number that paid the recipient, or may have: a payee that this copy has yet to learn
    /// may be any. It reads only those, and the history that no earlier call has read.
    pub fn sent_to(&mut self, recipient: &Recipient, after: u64) -> Result<Vec<Entry>, StoreError> {
        self.index_sent()?;
        let Recipient { payee, amount, memo } = recipient;
        let address = if let Payee::Address(address) = payee { Some(*address) } else { None };
        let mut sequences = self.sent_with(terms(None, *amount, memo), after)?;
        if address.is_some() {
            sequences.extend(self.sent_with(terms(address, *amount, memo), after)?);
        }
        sequences.sort_unstable();
        sequences.dedup();
        let mut entries = Vec::new();
        for sequence in sequences {
            let entry = self.posting(sequence)?.entry(sequence, self.network);
            // A posting that has been replaced keeps its earlier row.
            if matches!(entry.kind, Kind::Sent { to, .. } if to.is_none() || to == address)
                && (entry.amount, &entry.memo) == (*amount, memo)
            {
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    fn sent_with(&self, terms: [u8; 32], after: u64) -> Result<Vec<u64>, StoreError> {
        let (from, mut found) = (row(terms, after.saturating_add(1)), Vec::new());
        self.store.scan(SENT_BY_TERMS, &from, &mut |key, _| {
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
