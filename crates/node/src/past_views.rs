//! The last views that this node had of the zones near it, kept on disk.
//!
//! A roster forgets its past at a restart, and a seal ends the debt to an old view. But the members
//! of an old group may still be the only ones that can vouch for a saved mark.

use thistle_overlay::{Group, ListedView, Position, View};
use thistle_store::StoreExt;

use crate::Result;
use crate::records::PAST_VIEWS;
use crate::shared::Shared;

/// Enough for every member of a few groups to be replaced.
const KEPT: usize = 64;
const KEY: &[u8] = b"views";
/// Where releases up to 0.2.0 kept them.
const LISTED_KEY: &[u8] = &[];

/// Oldest first.
pub(crate) fn load(shared: &Shared) -> Result<Vec<View>> {
    let store = shared.records.store();
    if let Some(views) = store.load(PAST_VIEWS, KEY)? {
        return Ok(views);
    }
    let listed: Vec<ListedView> = store.load(PAST_VIEWS, LISTED_KEY)?.unwrap_or_default();
    Ok(listed.into_iter().map(View::from).collect())
}

/// Adds the present views.
pub(crate) fn note(shared: &mut Shared) -> Result {
    let mut views = load(shared)?;
    let count = views.len();
    for zone in shared.handover.iter().flat_map(|handover| handover.zones()) {
        let view = shared.roster().view(zone.first());
        if !views.contains(&view) {
            views.push(view);
        }
    }
    if views.len() > count {
        let newest = &views[views.len().saturating_sub(KEPT)..];
        shared.records.store_mut().save(PAST_VIEWS, KEY, newest);
        shared.records.store_mut().delete(PAST_VIEWS, LISTED_KEY);
    }
    Ok(())
}

/// The groups that those views had at `position`.
pub(crate) fn groups(shared: &Shared, position: Position) -> Result<Vec<Group>> {
    let views = load(shared)?;
    let around = views.iter().filter(|view| view.scope().contains(position));
    Ok(around.map(|view| thistle_handover::group_in(view, shared.roster(), position)).collect())
}
