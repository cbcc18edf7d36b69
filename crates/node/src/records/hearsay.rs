//! The spends that this node has not marked, and of which it has heard that another has.
//!
//! A majority's denial rules a spend out only in the group that could have saved it. A later group
//! is sure of just one honest word on it, perhaps at second hand. So words are copied like any item,
//! and their spend is denied only in a view before which it is known not to have been saved.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_protocol::ShortId;
use thistle_protocol::replication::{Item, Key, Kind, Shortlist, Word};
use thistle_store::{StoreExt, decode};

use super::{HEARSAY, ITEMS, LEAVER_ACCOUNTS, Records, SHORTLISTS, encode, misfiled, row};
use crate::Result;

/// The most spends that wait to be asked about, in one question. A reader that is turned away comes again.
pub(crate) const MAX_QUESTIONED: usize = 64;

pub(crate) type SpendName = (Address, ShortId);

/// A spend with words.
#[derive(Clone, Copy)]
pub(crate) struct Case {
    pub spend: SpendName,
    /// The digest of the latest view before which it is known not to have been saved.
    pub unsaved_before: Option<Hash>,
}

/// What has happened since the rulings last looked.
#[derive(Default)]
pub(crate) struct News {
    pub has_case: bool,
    pub has_view: bool,
    /// Readers wait for these.
    pub questioned: BTreeSet<SpendName>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        !self.has_case && !self.has_view && self.questioned.is_empty()
    }
}

impl Records {
    pub fn has_mark(&self, (address, tx): &SpendName) -> Result<bool> {
        let own = self.version_of(address, *tx)?;
        Ok(own.is_some_and(|own| ShortId::of(own.tx) == *tx && own.is_marked()))
    }

    /// Whether it holds the spend, or the burn that may have displaced it.
    pub fn has_record(&self, (address, tx): &SpendName) -> Result<bool> {
        let own = self.spend_version(address)?;
        Ok(own.is_some_and(|own| own.is_burnt || ShortId::of(own.tx) == *tx))
    }

    /// Keeps a word. `sealed_in` is the last view in which this node was sealed. Had the spend been
    /// saved before that, a word for it would have come before the seal.
    pub fn add_word(&mut self, address: Address, word: Word, sealed_in: Option<Hash>) -> Result {
        let (key, spend) = (word.key(address), (address, word.tx));
        if self.has_mark(&spend)? || self.version(&key)?.is_some() {
            return Ok(());
        }
        if self.case(spend)?.is_none() {
            self.save_case(Case { spend, unsaved_before: sealed_in });
            self.news.has_case = true;
        }
        self.put(key, &Item::Word(word));
        Ok(())
    }

    fn words(&self, (address, tx): &SpendName) -> Result<Vec<Word>> {
        let (first, mut rows) = (Key { address: *address, kind: Kind::Word([0; 16]) }, Vec::new());
        self.store.scan(ITEMS, &encode(&first), &mut |key, value| {
            if !key.starts_with(&address.0.0) {
                return ControlFlow::Break(());
            }
            rows.push(row::read(self.network, value));
            ControlFlow::Continue(())
        })?;
        let mut words = Vec::new();
        for item in rows {
            let Item::Word(word) = item? else { return Err(misfiled(&first)) };
            words.extend((word.tx == *tx).then_some(word));
        }
        Ok(words)
    }

    pub fn speakers(&self, spend: &SpendName) -> Result<Vec<PublicKey>> {
        Ok(self.words(spend)?.iter().map(|word| word.speaker).collect())
    }

    pub fn case(&self, spend: SpendName) -> Result<Option<Case>> {
        let found = self.store.load(HEARSAY, &encode(&spend))?;
        Ok(found.map(|unsaved_before| Case { spend, unsaved_before }))
    }

    pub fn save_case(&mut self, case: Case) {
        self.has_cases = Some(true);
        self.store.save(HEARSAY, &encode(&case.spend), &case.unsaved_before);
    }

    /// The cases from `first` on, until `is_last` says so of one and of their number.
    pub fn cases(
        &self,
        first: SpendName,
        is_last: impl Fn(&Case, usize) -> bool,
    ) -> Result<Vec<Case>> {
        let mut rows: Vec<Result<Case>> = Vec::new();
        self.store.scan(HEARSAY, &encode(&first), &mut |key, value| {
            let case = decode(HEARSAY, key)
                .and_then(|spend| Ok(Case { spend, unsaved_before: decode(HEARSAY, value)? }));
            let goes_on = case.as_ref().is_ok_and(|case| !is_last(case, rows.len() + 1));
            rows.push(case);
            if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        rows.into_iter().collect()
    }

    /// Forgets a case whose spend is marked, or whose words were dropped with their cell. Returns
    /// whether it did.
    pub fn close_case(&mut self, spend: &SpendName) -> Result<bool> {
        let words = self.words(spend)?;
        let is_over = words.is_empty() || self.has_mark(spend)?;
        if is_over {
            words.into_iter().for_each(|word| self.retire(&word.key(spend.0), &Item::Word(word)));
            self.store.delete(HEARSAY, &encode(spend));
            self.set_shortlist(spend, None)?;
        }
        Ok(is_over)
    }

    pub fn shortlist(&self, spend: &SpendName) -> Result<Option<Shortlist>> {
        self.store.load(SHORTLISTS, &encode(spend))
    }

    pub fn set_shortlist(&mut self, spend: &SpendName, shortlist: Option<&Shortlist>) -> Result {
        match shortlist {
            _ if self.shortlist(spend)?.as_ref() == shortlist => {}
            Some(shortlist) => self.store.save(SHORTLISTS, &encode(spend), shortlist),
            None => self.store.delete(SHORTLISTS, &encode(spend)),
        }
        Ok(())
    }

    pub fn leaver_account<T: BorshDeserialize>(
        &self,
        spend: &SpendName,
        leaver: &PublicKey,
    ) -> Result<Option<T>> {
        self.store.load(LEAVER_ACCOUNTS, &encode(&(spend, leaver)))
    }

    pub fn save_leaver_account(
        &mut self,
        spend: &SpendName,
        leaver: &PublicKey,
        it: &impl BorshSerialize,
    ) {
        self.store.save(LEAVER_ACCOUNTS, &encode(&(spend, leaver)), it);
    }

    fn leaver_rows(&self, spend: &SpendName) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let (prefix, mut rows) = (encode(spend), Vec::new());
        self.store.scan(LEAVER_ACCOUNTS, &prefix, &mut |key, value| {
            if !key.starts_with(&prefix) {
                return ControlFlow::Break(());
            }
            rows.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
        Ok(rows)
    }

    pub fn leaver_accounts<T: BorshDeserialize>(
        &self,
        spend: &SpendName,
    ) -> Result<BTreeMap<PublicKey, T>> {
        let read = |(key, value): (Vec<u8>, Vec<u8>)| {
            let (_, leaver): (SpendName, _) = decode(LEAVER_ACCOUNTS, &key)?;
            Ok((leaver, decode(LEAVER_ACCOUNTS, &value)?))
        };
        self.leaver_rows(spend)?.into_iter().map(read).collect()
    }

    pub fn forget_leaver_accounts(&mut self, spend: &SpendName) -> Result {
        self.leaver_rows(spend)?
            .iter()
            .for_each(|(key, _)| self.store.delete(LEAVER_ACCOUNTS, key));
        Ok(())
    }

    /// Whether a spend at `address` that is unmarked here may have been saved before `view`. Those
    /// that may are asked about. It looks at all `but` one.
    pub fn question_cases(
        &mut self,
        address: &Address,
        view: Option<Hash>,
        but: Option<ShortId>,
    ) -> Result<bool> {
        if self.has_cases.is_none() {
            let first = (Address(Hash::default()), ShortId([0; 16]));
            self.has_cases = Some(!self.cases(first, |_, _| true)?.is_empty());
        }
        if self.has_cases == Some(false) {
            return Ok(false);
        }
        let is_here = |case: &Case| case.spend.0 == *address;
        let cases = self.cases((*address, ShortId([0; 16])), |case, _| !is_here(case))?;
        let mut is_open = false;
        for Case { spend, unsaved_before } in cases.into_iter().filter(is_here) {
            if Some(spend.1) != but && unsaved_before != view && !self.has_mark(&spend)? {
                is_open = true;
                if self.news.questioned.len() < MAX_QUESTIONED {
                    self.news.questioned.insert(spend);
                }
            }
        }
        Ok(is_open)
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;
    use thistle_money::NetworkId;
    use thistle_store::MemoryStore;

    use super::*;

    #[test]
    fn a_case_is_seen_after_a_time_without_any_and_after_a_restart() {
        let disk = MemoryStore::new();
        let open = || Records::open(Box::new(disk.clone()), NetworkId(hash("net", &0))).unwrap();
        let (mut records, address) = (open(), Address(hash("key", &0)));
        let abstains = |records: &mut Records| {
            records.question_cases(&address, Some(hash("view", &0)), None).unwrap()
        };
        assert!(!abstains(&mut records) && records.has_cases == Some(false));
        records.save_case(Case { spend: (address, ShortId([1; 16])), unsaved_before: None });
        assert!(abstains(&mut records));
        records.age_cache();
        assert!(abstains(&mut records));
        records.sync().unwrap();
        assert!(abstains(&mut open()));
    }
}
