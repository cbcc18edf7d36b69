//! The groups of which this node has been a member, for as long as they could form again.
//!
//! An acknowledgement names only its group. If those who displaced this node all go, the same group is back, and
//! what the node signed in it counts again. It must then still have the marks, even those that too few members had
//! to pass on. So it empties no such cell until some member of the group has a later incarnation, or has left.

use thistle_overlay::{Cell, Position, Stage};
use thistle_store::StoreExt;

use crate::records::PAST_VIEWS;
use crate::shared::Shared;
use crate::{Result, past_views};

const KEY: &[u8] = b"own groups";

type Members = Vec<(Position, Stage)>;

/// Brings the list on disk up to date with the past views of the node at `me`. Returns the cells of those groups.
pub(crate) fn note(shared: &mut Shared, me: Position) -> Result<Vec<Cell>> {
    let stored: Vec<(Cell, Members)> =
        shared.records.store().load(PAST_VIEWS, KEY)?.unwrap_or_default();
    let (roster, mut groups) = (shared.roster(), stored.clone());
    for view in past_views::load(shared)? {
        for (cell, members) in view.cells(roster.quorum(), view.scope().cell()) {
            let is_own = members.contains(&me);
            let members = Members::from_iter(members.into_iter().map(|it| (it, view.stage(it))));
            if is_own && !groups.iter().any(|(old, same)| old.covers(cell) && *same == members) {
                groups.push((cell, members));
            }
        }
    }
    let stands = |(member, stage): &(Position, Stage)| {
        roster.at(*member).is_some_and(|seat| seat.stage <= *stage)
    };
    groups.retain(|(_, members)| members.iter().all(stands));
    if groups != stored {
        shared.records.store_mut().save(PAST_VIEWS, KEY, &groups);
    }
    Ok(groups.into_iter().map(|(cell, _)| cell).collect())
}
