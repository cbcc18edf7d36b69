//! What a node tells an outsider who follows the whole network.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_overlay::Cell;

use crate::replication::Cursor;
use crate::{Level, Scanned};

/// Where one node works now, and a page of what it has marked or burnt since it was last asked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct News {
    /// The level whose rules it follows.
    pub level: Level,
    /// The cells in which it is sealed.
    pub sealed: Vec<Cell>,
    /// The records that have changed, in any cell. `None` if no cursor was given, or its log lacks that place.
    pub records: Option<Vec<Scanned>>,
    /// The cells in which it has also taken chunks, whose records are not listed.
    pub copied: Vec<Cell>,
    /// Where the next page starts.
    pub end: Cursor,
    /// Its log already goes on beyond that.
    pub has_more: bool,
}
