//! What an operator is told about a node's cells.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use thistle_overlay::{Peer, Quorum};
use thistle_protocol::Time;

use crate::asking::Asking;
use crate::territory::Patch;

/// A healthy hearing takes a few round trips. One that takes this long lacks members.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// How a node stands in one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    /// It answers there.
    Sealed,
    /// It is a member, and is hearing the others or copying from them.
    Sealing,
    /// It is a member, and too few others have answered for a long time.
    Stalled,
    /// It is no longer a member, and waits for the group to take its records.
    Releasing,
}

/// One cell of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellStatus {
    /// The cell's bits from the top, with `x` for a free one, such as `0110x1*`.
    pub name: String,
    /// How the node stands there.
    pub state: CellState,
    /// How many past views it owes a hearing.
    pub owed_views: usize,
    /// How long its zone has been waiting for a seal or a release.
    pub waiting_ms: u64,
    /// Its group.
    pub members: Vec<Peer>,
    /// The members, of its group or of a view that is owed in its zone, that do not answer,
    /// or not with the disk that they had.
    pub unheard: Vec<Peer>,
}

/// `is_missed` says that the seat belongs in the cell, and that this disk cannot stand for it yet.
pub(crate) fn of(
    now: Time,
    quorum: Quorum,
    patch: &Patch,
    asking: &Asking,
    is_missed: bool,
) -> CellStatus {
    let round = patch.needs_hearing().then(|| asking.progress(patch)).flatten();
    let (waited, unheard) =
        round.map_or_else(Default::default, |(started, unheard)| (now - started, unheard));
    let lacks_members =
        is_missed || patch.group.members().len() < quorum.size() || !unheard.is_empty();
    let state = match (patch.is_member || is_missed, patch.is_sealed()) {
        (false, _) => CellState::Releasing,
        (true, true) => CellState::Sealed,
        (true, false) if waited >= STALLED_AFTER && lacks_members => CellState::Stalled,
        (true, false) => CellState::Sealing,
    };
    CellStatus {
        name: patch.cell.to_string(),
        state,
        owed_views: patch.duty.owed.len(),
        waiting_ms: waited.as_millis().try_into().unwrap_or(u64::MAX),
        members: patch.group.members().iter().map(|seat| seat.peer()).collect(),
        unheard,
    }
}
