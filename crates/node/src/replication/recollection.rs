//! Says what this node knows of the past of spends, for the [rulings](super::rulings) of its neighbours.

use thistle_overlay::{Group, Stage};
use thistle_protocol::position_of;
use thistle_protocol::replication::{Question, Recollection};

use crate::Result;
use crate::past_views::Past;
use crate::records::MAX_QUESTIONED;
use crate::shared::Shared;

/// The most spends in one question.
pub(super) const MAX_ASKED: usize = MAX_QUESTIONED;
/// What answering for one spend costs, in listed entries.
pub(super) const COST: usize = 16;
/// Words prove nothing, so a liar can name any number of speakers. Only the nearest can have been members.
const MAX_SPEAKERS: usize = 48;
/// The most groups that one recollection names. Their members can name the later ones.
pub(super) const MAX_GROUPS: usize = 4;

/// The first incarnation of this disk, and what it knows of each spend for which it has the asker's view.
pub(super) fn recall(
    shared: &Shared,
    asked: &[Question],
) -> Result<(Option<Stage>, Vec<Option<Recollection>>)> {
    let past = Past::load(shared)?;
    let recall = |question: &Question| {
        let has_view =
            shared.roster().view(position_of(&question.spend.0)).digest() == question.view;
        has_view.then(|| recall_one(shared, &past, question)).transpose()
    };
    let since = shared.handover.as_ref().and_then(|handover| handover.since());
    Ok((since, asked.iter().map(recall).collect::<Result<_>>()?))
}

fn recall_one(shared: &Shared, past: &Past, question: &Question) -> Result<Recollection> {
    let spend = question.spend;
    let (is_marked, position) = (shared.records.has_mark(&spend)?, position_of(&spend.0));
    let unsaved_before = match shared.records.case(spend)? {
        _ if is_marked => None,
        Some(case) => case.unsaved_before,
        None => shared.last_sealed_view(&spend.0),
    };
    let mut speakers = shared.records.speakers(&spend)?;
    speakers.sort_by_cached_key(|key| {
        shared.roster().get(key).map_or(u64::MAX, |seat| seat.position.distance(position))
    });
    speakers.truncate(MAX_SPEAKERS);
    let since = |first| past.groups_between(shared, position, first, question.view);
    let mut groups = since(question.unsaved_before);
    if groups.is_empty() {
        groups = since(unsaved_before);
    }
    let names = |group: &Group| group.members().iter().map(|it| (it.position, it.stage)).collect();
    let groups = groups.iter().take(MAX_GROUPS).map(names).collect();
    Ok(Recollection { is_marked, unsaved_before, speakers, groups })
}
