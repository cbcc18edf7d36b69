//! Brings the tables of an earlier release up to date.

use std::ops::ControlFlow;

use thistle_store::Store;

use super::DOUBTS;
use crate::Result;

/// In format 1 a doubt was named by its speaker and its address. Now its transaction follows, of
/// which the doubt itself begins with the id.
pub(super) fn name_doubts_by_spend(store: &mut dyn Store) -> Result {
    let mut rows = Vec::new();
    store.scan(DOUBTS, &[], &mut |name, doubt| {
        rows.push((name.to_vec(), doubt.to_vec()));
        ControlFlow::Continue(())
    })?;
    for (mut name, doubt) in rows {
        store.delete(DOUBTS, &name);
        name.extend(doubt.iter().take(size_of::<thistle_protocol::ShortId>()));
        store.put(DOUBTS, &name, doubt);
    }
    Ok(())
}
