//! Membership's part of the store.

use std::ops::ControlFlow;

use borsh::BorshDeserialize;
use thistle_store::{Store, StoreError, Table, decode};

/// This node's own [`crate::own_seat::life::Record`], under the empty key, and whether it keeps its seat.
pub const LIFE: Table = Table(32);
/// Each seat's fact, by position, unless the [`crate::Departed`] have taken it.
pub const FACTS: Table = Table(33);
/// The facts that this node has vouched for and not yet adopted, by digest.
pub const VOUCHES: Table = Table(34);
/// The neighbours' progress stamps, under the empty key.
pub const STAMPS: Table = Table(35);
/// The entries of the [`crate::roster::history`], in a ring.
pub const HISTORY: Table = Table(47);
/// The places of that ring that were last written before 0.5.0.
pub const FIRST_CHRONICLE: Table = Table(36);
/// How many syncs of the [`crate::Departed`] this store relies on, under the empty key.
pub const DEPARTED_SYNCS: Table = Table(37);
/// The jurors that have yet to answer for a start of this node, under the empty key.
pub const OVERDUE_JURORS: Table = Table(41);
/// The node's [`crate::roster::retention::Retention`], under the empty key.
pub const RETENTION: Table = Table(40);
/// How many [`crate::liveness::trials`] the node owes, under the empty key, and its [`crate::voting::bans`].
pub const TRIALS: Table = Table(42);
/// The active level, under the empty key, and the proof of its switch. A store without one is at the first.
pub const LEVEL: Table = Table(43);

/// Gives `visit` every value in `table`, in order of key.
pub fn for_each<T: BorshDeserialize>(
    store: &dyn Store,
    table: Table,
    mut visit: impl FnMut(T),
) -> Result<(), StoreError> {
    let mut outcome = Ok(());
    store.scan(table, &[], &mut |_, bytes| {
        outcome = decode(table, bytes).map(&mut visit);
        if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    outcome
}
