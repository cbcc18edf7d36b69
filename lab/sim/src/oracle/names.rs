//! Whether the names that members gave could make a majority. It tries every way, where a client tries one.

use std::collections::BTreeSet;

use thistle_overlay::{Group, GroupId};
use thistle_world::Id;

use super::Sight;

/// Honest nodes, each with every name that it gave.
pub type Speakers = BTreeSet<(Id, GroupId)>;

/// What all the names of a group have in common.
pub fn stem(mut name: GroupId) -> GroupId {
    name.0.0[28..].fill(0);
    name
}

/// Whether `speakers` and the liars include a majority of `group` in which none leaves out another.
pub fn have_majority(sight: Sight, group: &Group, speakers: &Speakers) -> bool {
    let ids = Vec::from_iter(group.members().iter().map(|seat| sight.world.id_of(&seat.key)));
    let left_out = |name| group.left_out(name).map(BTreeSet::from_iter);
    let mut choices = BTreeSet::from([BTreeSet::new()]);
    for places in speakers.iter().filter_map(|(_, name)| left_out(*name)) {
        choices.extend(Vec::from_iter(choices.iter().map(|earlier| earlier | &places)));
    }
    choices.iter().any(|absent| {
        let speaks = |id: Id| {
            let mut names = speakers.iter().filter(|it| it.0 == id).filter_map(|it| left_out(it.1));
            sight.premise.is_liar(id) || names.any(|places| places.is_subset(absent))
        };
        let present = ids.iter().enumerate().filter(|(place, _)| !absent.contains(place));
        present.filter(|(_, id)| id.is_some_and(speaks)).count()
            >= sight.world.network().quorum().majority()
    })
}
