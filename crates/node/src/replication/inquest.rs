//! The rules by which a node learns that a spend with words was not saved before its present view.

use std::collections::BTreeMap;

use thistle_crypto::{Hash, PublicKey};
use thistle_handover::group_in;
use thistle_overlay::{Group, Seat, Stage, View};
use thistle_protocol::position_of;
use thistle_protocol::replication::Recollection;

use crate::records::{Case, SpendName};
use crate::shared::Shared;

/// What is known of one spend in one view.
pub(super) struct Inquest {
    pub spend: SpendName,
    pub view: Hash,
    group: Group,
    /// The digests of the views that this node has had there, oldest first.
    history: Vec<Hash>,
    /// The groups that could have saved the spend, oldest first, if this node can name them.
    suspects: Option<Vec<Group>>,
    /// Each with the first incarnation of the disk that it came from.
    answers: BTreeMap<PublicKey, (Option<Stage>, Recollection)>,
}

impl Inquest {
    /// `past` has the views that this node has had, oldest first, with their digests.
    pub fn new(shared: &Shared, case: Case, past: &[(Hash, View)]) -> Self {
        let (roster, position) = (shared.roster(), position_of(&case.spend.0));
        let (view, group) = (roster.view(position).digest(), roster.group(position));
        let around = past.iter().filter(|(_, earlier)| earlier.scope().contains(position));
        let earlier = Vec::from_iter(around.take_while(|(digest, _)| *digest != view));
        let first = earlier.iter().position(|(digest, _)| Some(*digest) == case.unsaved_before);
        let suspects =
            first.filter(|_| shared.sealed_group(&case.spend.0).is_some()).map(|first| {
                let noted =
                    earlier[first..].iter().map(|(_, view)| group_in(view, roster, position));
                let mut groups = Vec::from_iter(noted);
                // Facts that came in one turn left no view, but others may have had the groups between them.
                let recent = roster.known_groups(position).into_iter();
                let mut between = Vec::from_iter(recent.take_while(|it| it.id() != groups[0].id()));
                between
                    .retain(|it| groups.iter().chain([&group]).all(|other| other.id() != it.id()));
                groups.splice(1..1, between.into_iter().rev());
                // Nobody seals in a short group.
                groups.retain(|group| group.members().len() == roster.quorum().size());
                groups
            });
        Self {
            spend: case.spend,
            view,
            group,
            history: earlier.iter().map(|(digest, _)| *digest).chain([view]).collect(),
            suspects,
            answers: BTreeMap::new(),
        }
    }

    /// Those whose answers count.
    pub fn witnesses(&self) -> impl Iterator<Item = PublicKey> {
        let groups = self.suspects.iter().flatten().chain([&self.group]);
        groups.flat_map(Group::members).map(|seat| seat.key)
    }

    pub fn hear(&mut self, from: PublicKey, since: Option<Stage>, recollection: Recollection) {
        self.answers.insert(from, (since, recollection));
    }

    /// A later view than `known` before which the spend is now known not to have been saved.
    pub fn finding(&self, shared: &Shared, known: Option<Hash>) -> Option<Hash> {
        let found = if self.is_ruled_out(shared) { self.view } else { self.seconded(shared)? };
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

    /// A saved spend has `f+1` honest markers in one group.
    fn is_ruled_out(&self, shared: &Shared) -> bool {
        let Some(suspects) = &self.suspects else { return false };
        suspects.iter().enumerate().all(|(index, group)| {
            let may_have_marked =
                |seat: &&Seat| self.may_have_marked(shared, seat, &suspects[index..]);
            group.members().iter().filter(may_have_marked).count()
                < shared.network.quorum().witnesses()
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
