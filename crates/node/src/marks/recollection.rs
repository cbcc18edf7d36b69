//! Says what this node knows of the past of spends, for the [rulings](super::rulings) of its neighbours.

use thistle_crypto::Hash;
use thistle_overlay::{Group, Stage};
use thistle_protocol::position_of;
use thistle_protocol::replication::{Question, Recollection};

use crate::Result;
use crate::past_views::Past;
use crate::records::MAX_QUESTIONED;
use crate::shared::Shared;

/// The most spends in one question.
pub(crate) const MAX_ASKED: usize = MAX_QUESTIONED;
/// What answering for one spend costs, in listed entries.
pub(crate) const COST: usize = 16;
/// Words prove nothing, so a liar can name any number of speakers. Only the nearest can have been members.
pub(crate) const MAX_SPEAKERS: usize = 48;
/// The groups that one answer may name, at 88 bytes each. Later spends wait for another question.
const MAX_GROUPS: usize = 1024;

/// The first incarnation of this disk, and what it knows of each spend for which it has the asker's view.
pub(crate) fn recall(
    shared: &Shared,
    asked: &[Question],
) -> Result<(Option<Stage>, Vec<Option<Recollection>>)> {
    let (past, roster) = (Past::load(shared)?, shared.roster());
    let (mut answers, mut groups) = (Vec::new(), 0);
    for question in asked {
        let (address, position) = (question.spend.0, position_of(&question.spend.0));
        let has_view = roster.view(position).digest() == question.view;
        // A member is sure to hold the words of its predecessors only once it has sealed.
        let is_sealing =
            roster.group(position).contains(&shared.key) && shared.sealed_group(&address).is_none();
        let answer = has_view.then(|| recall_one(shared, &past, question)).transpose()?;
        let answer = answer.filter(|it| !is_sealing && groups + size(it) <= MAX_GROUPS);
        groups += answer.as_ref().map_or(0, size);
        answers.push(answer);
    }
    Ok((shared.handover.as_ref().and_then(|handover| handover.since()), answers))
}

/// In groups.
fn size(answer: &Recollection) -> usize {
    answer.groups.len() + answer.shortlist.as_ref().map_or(0, |it| it.sets.len())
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
    let groups = suspects(shared, past, question, unsaved_before);
    let names = |group: &Group| group.members().iter().map(|it| (it.position, it.stage)).collect();
    let groups = groups.iter().map(names).collect();
    let shortlist = shared.records.shortlist(&spend)?;
    let is_custodian = shared.last_sealed_view(&spend.0).is_some();
    Ok(Recollection { is_marked, is_custodian, unsaved_before, speakers, groups, shortlist })
}

/// Every group that this node has had since the view that it or the asker has come to, or none if it cannot tell.
fn suspects(shared: &Shared, past: &Past, question: &Question, own: Option<Hash>) -> Vec<Group> {
    if question.unsaved_before.is_none() || own == Some(question.view) {
        return Vec::new();
    }
    let position = position_of(&question.spend.0);
    let is_start = |digest: &Hash| [question.unsaved_before, own].contains(&Some(*digest));
    let history = || past.before(position, question.view).map(|(digest, _)| *digest);
    let first = history().filter(is_start).last();
    let first = first.or_else(|| history().next().filter(|_| past.is_whole()));
    past.groups_between(shared, position, first, question.view)
}
