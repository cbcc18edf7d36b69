//! The last views that this node had of the zones near it, kept on disk.
//!
//! A roster forgets its past at a restart, and a seal ends the debt to an old view. But the members
//! of an old group may still be the only ones that can vouch for a saved mark.

use std::collections::BTreeSet;

use thistle_crypto::Hash;
use thistle_overlay::{Group, Position, Stage, View};
use thistle_store::StoreExt;

use crate::Result;
use crate::records::{PAST_VIEWS, migrate};
use crate::shared::Shared;

/// Enough for every member of a few groups to be replaced.
pub(crate) const KEPT: usize = 64;
const KEY: &[u8] = b"views";

/// Oldest first.
pub(crate) fn load(shared: &Shared) -> Result<Vec<View>> {
    let store = shared.records.store();
    store.load(PAST_VIEWS, KEY)?.map_or_else(|| migrate::listed_views(store), Ok)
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
        migrate::drop_listed_views(shared.records.store_mut());
        shared.records.news.has_view = true;
    }
    Ok(())
}

/// The groups that those views had at `position`.
pub(crate) fn groups(shared: &Shared, position: Position) -> Result<Vec<Group>> {
    let views = load(shared)?;
    let around = views.iter().filter(|view| view.scope().contains(position));
    Ok(around.map(|view| thistle_handover::group_in(view, shared.roster(), position)).collect())
}

/// The views with their digests, oldest first.
pub(crate) struct Past(Vec<(Hash, View)>);

impl Past {
    pub fn load(shared: &Shared) -> Result<Self> {
        Ok(Self(load(shared)?.into_iter().map(|view| (view.digest(), view)).collect()))
    }

    /// Whether none has been forgotten.
    pub fn is_whole(&self) -> bool {
        self.0.len() < KEPT
    }

    /// Those around `position` that came before the one with the digest `present`.
    pub fn before(&self, position: Position, present: Hash) -> impl Iterator<Item = &(Hash, View)> {
        let around = self.0.iter().filter(move |(_, view)| view.scope().contains(position));
        around.take_while(move |(digest, _)| *digest != present)
    }

    /// The members of the views around `position` that came before `view`, and had left by then in its scope.
    pub fn gone_by(&self, position: Position, view: Option<Hash>) -> BTreeSet<(Position, Stage)> {
        let Some((digest, view)) = self.0.iter().find(|(digest, _)| Some(*digest) == view) else {
            return BTreeSet::new();
        };
        let members = self.before(position, *digest).flat_map(|(_, earlier)| earlier.members());
        let is_gone = |(member, stage): &&(Position, Stage)| {
            view.scope().contains(*member) && view.stage(*member) != *stage
        };
        members.filter(is_gone).copied().collect()
    }

    /// Their groups from the view `first` on, or none if this node has not had that view.
    pub fn groups_between(
        &self,
        shared: &Shared,
        position: Position,
        first: Option<Hash>,
        present: Hash,
    ) -> Vec<Group> {
        let views = self.before(position, present).skip_while(|(digest, _)| Some(*digest) != first);
        let group =
            |(_, view): &(Hash, View)| thistle_handover::group_in(view, shared.roster(), position);
        let mut groups = Vec::from_iter(views.map(group));
        groups.dedup_by_key(|group| group.id());
        groups
    }
}
