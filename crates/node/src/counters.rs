//! What a node counts for its operator.

use serde::{Deserialize, Serialize};

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Acknowledgements signed.
    pub acknowledged: u64,
    /// Spends marked saved.
    pub saved: u64,
    /// Records changed by a burn.
    pub burnt: u64,
    /// Requests refused.
    pub refused: u64,
    /// Items copied from neighbours.
    pub copied: u64,
    /// Cells sealed.
    pub seals: u64,
}
