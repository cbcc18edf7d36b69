//! One scan over the two journals' writes and the tree.

use super::files::Records;
use super::key::Key;
use super::recent::Recent;
use crate::{StoreError, Visitor};

/// Visits the records of `first`'s table from `first` on. Of equal keys, the newest source's counts.
pub fn merge(
    first: &Key,
    newest_first: [&Recent; 2],
    mut tree: Records,
    visit: &mut Visitor,
) -> Result<(), StoreError> {
    let mut journals = newest_first.map(|recent| recent.from(first).peekable());
    let mut stored = tree.next()?;
    loop {
        let written = journals.iter_mut().filter_map(|writes| writes.peek().copied());
        let candidates = written.chain(stored.iter().map(|(key, value)| (&**key, Some(&**value))));
        let Some((key, value)) = candidates.min_by_key(|(key, _)| *key) else { return Ok(()) };
        let Some(own_key) = first.strip(key) else { return Ok(()) };
        if value.is_some_and(|value| visit(own_key, value).is_break()) {
            return Ok(());
        }
        for writes in &mut journals {
            writes.next_if(|(next, _)| *next == key);
        }
        if stored.as_ref().is_some_and(|(next, _)| **next == *key) {
            stored = tree.next()?;
        }
    }
}
