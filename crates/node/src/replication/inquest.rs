//! The rules by which a node learns that a spend with words was not saved before its present view.

use std::collections::BTreeMap;

use thistle_crypto::{Hash, PublicKey};
use thistle_overlay::{Group, Seat, Stage};
use thistle_protocol::position_of;
use thistle_protocol::replication::{Question, Recollection};

use super::recollection::MAX_GROUPS;
use crate::past_views::Past;
use crate::records::Case;
use crate::shared::Shared;

/// What is known of one spend in one view.
pub(super) struct Inquest {
    pub question: Question,
    group: Group,
    /// The digests of the views that this node has had there, oldest first.
    history: Vec<Hash>,
    /// The groups that could have saved the spend, oldest first, if this node can name them.
    suspects: Option<Vec<Group>>,
    /// Each with the first incarnation of the disk that it came from.
    answers: BTreeMap<PublicKey, (Option<Stage>, Recollection)>,
    /// The groups that each witness has had, and this node has not.
    missed: BTreeMap<PublicKey, Vec<Group>>,
}

impl Inquest {
    pub fn new(shared: &Shared, Case { spend, unsaved_before }: Case, past: &Past) -> Self {
        let (roster, position) = (shared.roster(), position_of(&spend.0));
        let (view, group) = (roster.view(position).digest(), roster.group(position));
        let mut groups = past.groups_between(shared, position, unsaved_before, view);
        let can_name = !groups.is_empty() && shared.sealed_group(&spend.0).is_some();
        // Nobody seals in a short group.
        groups.retain(|group| group.members().len() == roster.quorum().size());
        let earlier = past.before(position, view).map(|(digest, _)| *digest);
        Self {
            question: Question { spend, view, unsaved_before },
            group,
            history: earlier.chain([view]).collect(),
            suspects: can_name.then_some(groups),
            answers: BTreeMap::new(),
            missed: BTreeMap::new(),
        }
    }

    /// Those whose answers count.
    pub fn witnesses(&self) -> impl Iterator<Item = PublicKey> {
        let groups = self.suspects.iter().chain(self.missed.values()).flatten();
        groups.chain([&self.group]).flat_map(Group::members).map(|seat| seat.key)
    }

    pub fn hear(
        &mut self,
        shared: &Shared,
        from: PublicKey,
        since: Option<Stage>,
        answer: Recollection,
    ) {
        let (roster, own) = (shared.roster(), self.suspects.as_deref().unwrap_or_default());
        if own.iter().any(|group| group.contains(&from)) {
            let whole = answer.groups.iter().filter(|it| it.len() == roster.quorum().size());
            let seat = |&(position, stage): &(_, _)| Some(Seat { stage, ..*roster.at(position)? });
            let groups =
                whole.take(MAX_GROUPS).map(|it| Group::new(it.iter().filter_map(seat).collect()));
            let is_missed = |group: &Group| own.iter().all(|it| it.id() != group.id());
            self.missed.insert(from, groups.filter(is_missed).collect());
        }
        self.answers.insert(from, (since, answer));
    }

    /// A later view than `known` before which the spend is now known not to have been saved.
    pub fn finding(&self, shared: &Shared, known: Option<Hash>) -> Option<Hash> {
        let found =
            if self.is_ruled_out(shared) { self.question.view } else { self.seconded(shared)? };
        (self.age(Some(found)) > self.age(known)).then_some(found)
    }

    fn age(&self, view: Option<Hash>) -> Option<usize> {
        self.history.iter().position(|digest| Some(*digest) == view)
    }

    fn members_answers(&self) -> impl Iterator<Item = &Recollection> {
        self.group.members().iter().filter_map(|seat| Some(&self.answers.get(&seat.key)?.1))
    }

    /// The latest view that `f+1` members have come to, since one of them is honest.
    fn seconded(&self, shared: &Shared) -> Option<Hash> {
        let ages = self.members_answers().filter_map(|answer| self.age(answer.unsaved_before));
        let mut ages = Vec::from_iter(ages);
        ages.sort_unstable();
        let age = ages.into_iter().nth_back(shared.network.quorum().faults())?;
        Some(self.history[age])
    }

    /// A saved spend has `f+1` honest markers in one group. If this node missed that group, then `f+1`
    /// honest members of the one before had it. A liar that invents one does no more than by silence.
    fn is_ruled_out(&self, shared: &Shared) -> bool {
        let (Some(suspects), quorum) = (&self.suspects, shared.network.quorum()) else {
            return false;
        };
        let may_have_saved = |group: &Group| {
            let is_clear = |seat: &&Seat| !self.may_have_marked(shared, seat, suspects);
            group.members().iter().filter(is_clear).count() < quorum.majority()
        };
        suspects.iter().enumerate().all(|(index, group)| {
            let is_clear = |seat: &&Seat| {
                !self.may_have_marked(shared, seat, &suspects[index..])
                    && !self.missed.get(&seat.key).is_some_and(|it| it.iter().any(may_have_saved))
            };
            group.members().iter().filter(is_clear).count() >= quorum.majority()
        })
    }

    /// Whether `seat` may have given a mark in the first of `groups`. One that is evicted unheard or has
    /// lost its disk is not taken for one of the `f` faults, since liars may be all of those.
    fn may_have_marked(&self, shared: &Shared, seat: &Seat, groups: &[Group]) -> bool {
        let Some((since, answer)) = self.answers.get(&seat.key) else {
            return !shared.has_exited(&seat.key) || self.may_have_left_word(shared, seat);
        };
        let has_its_disk = since.is_some_and(|since| since <= seat.stage);
        let is_same = |member: &Seat| (member.key, member.stage) == (seat.key, seat.stage);
        let has_stayed =
            groups.iter().chain([&self.group]).all(|it| it.members().iter().any(is_same));
        answer.is_marked || !has_its_disk || !has_stayed && self.may_have_left_word(shared, seat)
    }

    /// A node that has been outside the group may have dropped a mark, once a majority had it or its word.
    fn may_have_left_word(&self, shared: &Shared, seat: &Seat) -> bool {
        let unmarked = self.members_answers().filter(|answer| !answer.is_marked).count();
        let is_named = self.answers.values().any(|(_, answer)| answer.speakers.contains(&seat.key));
        is_named || unmarked < shared.network.quorum().majority()
    }
}
