//! The memos of claims, so that a question about one memo waits for no note with another.

use std::collections::{BTreeSet, HashMap};

use thistle_crypto::Hash;
use thistle_money::{NoteError, Received};

use crate::context::Result;

/// By claim. A note that does not open has none.
#[derive(Default)]
pub(super) struct Memos(HashMap<Hash, Option<String>>);

impl Memos {
    pub fn learn(&mut self, id: Hash, opened: &Result<Received, NoteError>) {
        self.0.insert(id, opened.as_ref().ok().map(|received| received.memo.clone()));
    }

    pub fn forget(&mut self, id: &Hash) {
        self.0.remove(id);
    }

    pub fn knows(&self, id: &Hash) -> bool {
        self.0.contains_key(id)
    }

    /// `None` unless it knows them all.
    pub fn of_all(&self, ids: &[Hash]) -> Option<BTreeSet<String>> {
        let memos: Option<Vec<_>> = ids.iter().map(|id| self.0.get(id)).collect();
        Some(memos?.into_iter().flatten().cloned().collect())
    }

    /// False only if a memo is asked for, and the claim is known not to have it.
    pub fn may_bear(&self, id: &Hash, memo: Option<&str>) -> bool {
        memo.is_none() || self.0.get(id).is_none_or(|it| it.as_deref() == memo)
    }
}
