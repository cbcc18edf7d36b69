//! Which marks the network is bound to spread.
//!
//! A mark passes on the word of `f+1` members of one group. Fewer could be liars, so a mark that
//! fewer hold passes nowhere. Nothing rests on one: a certificate and a child both need a majority.

use std::collections::{BTreeMap, BTreeSet};

use thistle_money::{Address, TxId};
use thistle_overlay::{Quorum, Stage};
use thistle_world::Id;

use super::Sight;

#[derive(Default)]
struct Mark {
    /// The honest nodes that have shown the mark, on the disks that they still have.
    markers: BTreeSet<Id>,
    /// Those, and the ones whose disks were lost since the network was last whole.
    speakers: BTreeSet<Id>,
    /// The members of its groups whose disks there are gone, and who cannot deny that they gave it.
    forgetful: BTreeSet<Id>,
    /// The groups in which it was shown.
    groups: BTreeSet<Vec<Id>>,
    /// No later loss excuses it.
    is_firm: bool,
}

impl Mark {
    fn most_in_one_group(&self, counts: impl Fn(&Id) -> bool) -> usize {
        let count = |group: &Vec<Id>| group.iter().filter(|id| counts(id)).count();
        self.groups.iter().map(count).max().unwrap_or(0)
    }

    fn is_due(&self, quorum: Quorum) -> bool {
        self.is_firm || self.most_in_one_group(|id| self.markers.contains(id)) >= quorum.witnesses()
    }
}

#[derive(Default)]
pub struct Marks {
    marks: BTreeMap<(Address, TxId), Mark>,
    /// The nodes whose present disk began empty, and the stage that their seat had then.
    emptied: BTreeMap<Id, Stage>,
}

impl Marks {
    /// `id` has shown its mark of `spend`, as a member of the group that has these `seats`.
    pub fn hear(&mut self, sight: Sight, id: Id, spend: (Address, TxId), seats: &[(Id, Stage)]) {
        let mark = self.marks.entry(spend).or_default();
        // The group still names such a disk, so nobody can tell that it was lost before this mark.
        let is_lost =
            |(id, stage): &&(Id, Stage)| self.emptied.get(id).is_some_and(|it| stage <= it);
        mark.forgetful.extend(seats.iter().filter(is_lost).map(|(id, _)| *id));
        let group = Vec::from_iter(seats.iter().map(|(id, _)| *id));
        mark.markers.insert(id);
        mark.speakers.insert(id);
        mark.groups.insert(group.clone());
        // With the liars' words, a client could have its certificate or a child its parent.
        // Only in this group: a node may have begun to lie after an earlier one was gone.
        let speaks = |id: &&Id| mark.speakers.contains(id) || sight.premise.is_liar(**id);
        let words = group.iter().filter(speaks).count();
        mark.is_firm |= words >= sight.world.network().quorum().majority();
    }

    /// The node's disk is lost.
    pub fn absolve(&mut self, id: Id) {
        self.emptied.remove(&id);
        for mark in self.marks.values_mut() {
            mark.markers.remove(&id);
            mark.forgetful.extend(mark.groups.iter().flatten().find(|member| **member == id));
        }
    }

    /// The disk that follows is empty, so it knows nothing of the seat's incarnations up to `stage`.
    pub fn note_empty_disk(&mut self, id: Id, stage: Stage) {
        self.emptied.insert(id, stage);
    }

    /// The node's disk went after it had said all that it had, so it backs only the marks that it gave.
    pub fn note_heir(&mut self, id: Id) {
        for mark in self.marks.values_mut() {
            mark.forgetful.extend(mark.markers.take(&id));
        }
    }

    /// Every member has every mark that is due, so none depends on its first markers any more.
    /// Lost disks no longer count against `f`, so their words must not add to those of later liars.
    pub fn make_firm(&mut self, quorum: Quorum) {
        for mark in self.marks.values_mut() {
            mark.is_firm = mark.is_due(quorum);
            mark.speakers.clone_from(&mark.markers);
        }
    }

    /// Whether `spend` has too few marks to spread, but enough with the members whose word cannot be had. A saved
    /// spend gives the same replies. Somebody must still hold the mark, or a word for it.
    pub fn is_undecidable(
        &self,
        spend: (Address, TxId),
        quorum: Quorum,
        is_unheard: impl Fn(Id) -> bool,
        is_word_held: impl Fn(Id) -> bool,
    ) -> bool {
        self.marks.get(&spend).is_some_and(|mark| {
            let survives =
                !mark.markers.is_empty() || mark.forgetful.iter().any(|id| is_word_held(*id));
            let may_back = |id: &Id| {
                mark.markers.contains(id) || mark.forgetful.contains(id) || is_unheard(*id)
            };
            survives
                && !mark.is_due(quorum)
                && mark.most_in_one_group(may_back) >= quorum.witnesses()
        })
    }

    /// The spends that every honest member must come to mark.
    pub fn due(&self, quorum: Quorum) -> impl Iterator<Item = (Address, TxId)> {
        self.marks.iter().filter(move |(_, mark)| mark.is_due(quorum)).map(|(spend, _)| *spend)
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::hash;
    use thistle_world::{Plan, World};

    use super::*;
    use crate::mounts::Mounts;
    use crate::premise::Premise;

    #[derive(Clone, Copy)]
    enum Step {
        Shows(usize),
        LosesDisk(usize),
        StartsEmpty(usize),
        Reenters(usize),
        HasHeir(usize),
        Lies(usize),
        Whole,
    }
    use Step::{HasHeir, Lies, LosesDisk, Reenters, Shows, StartsEmpty, Whole};

    /// The marks after `steps`, which name places in a group of 4.
    fn play(steps: &[Step]) -> (Marks, World) {
        let world = World::found(Plan { nodes: 4, faults: 1, ..Plan::default() });
        let (group, quorum) = (world.nodes(), world.network().quorum());
        let (mut premise, mounts) = (Premise::new(&world), Mounts::default());
        let (mut marks, spend) =
            (Marks::default(), (Address(hash("key", &0)), TxId(hash("tx", &0))));
        let mut seats = Vec::from_iter(group.iter().map(|id| (*id, Stage::FOUNDER)));
        for step in steps {
            let sight = Sight { world: &world, premise: &premise, mounts: &mounts };
            match *step {
                Shows(place) => marks.hear(sight, group[place], spend, &seats),
                LosesDisk(place) => marks.absolve(group[place]),
                StartsEmpty(place) => marks.note_empty_disk(group[place], seats[place].1),
                Reenters(place) => seats[place].1 = seats[place].1.next(0).unwrap(),
                HasHeir(place) => marks.note_heir(group[place]),
                Lies(place) => premise.add_liar(group[place]),
                Whole => marks.make_firm(quorum),
            }
        }
        (marks, world)
    }

    fn is_due_after(steps: &[Step]) -> bool {
        let (marks, world) = play(steps);
        marks.due(world.network().quorum()).count() == 1
    }

    /// The group holds the words of the places in `words`.
    fn is_undecidable_with(steps: &[Step], unheard: &[usize], words: &[usize]) -> bool {
        let (marks, world) = play(steps);
        let (spend, quorum) =
            ((Address(hash("key", &0)), TxId(hash("tx", &0))), world.network().quorum());
        let is_in = |places: &[usize], id| places.iter().any(|place| world.nodes()[*place] == id);
        marks.is_undecidable(spend, quorum, |id| is_in(unheard, id), |id| is_in(words, id))
    }

    fn is_undecidable(steps: &[Step], unheard: &[usize]) -> bool {
        is_undecidable_with(steps, unheard, &[])
    }

    #[test]
    fn only_a_lone_mark_that_an_unheard_member_could_second_is_undecidable() {
        assert!(
            is_undecidable(&[Shows(0)], &[1]) && is_undecidable(&[Shows(0), LosesDisk(1)], &[])
        );
        assert!(!is_undecidable(&[Shows(0)], &[]) && !is_undecidable(&[Shows(0)], &[0]));
        assert!(!is_undecidable(&[], &[0, 1]) && !is_undecidable(&[Shows(0), Shows(1)], &[2]));
    }

    #[test]
    fn an_earlier_loss_excuses_a_mark_only_while_the_group_names_the_lost_incarnation() {
        assert!(!is_undecidable(&[LosesDisk(1), Whole, Shows(0)], &[]));
        assert!(is_undecidable(&[LosesDisk(1), StartsEmpty(1), Shows(0)], &[]));
        assert!(!is_undecidable(&[LosesDisk(1), StartsEmpty(1), Reenters(1), Shows(0)], &[]));
    }

    #[test]
    fn a_mark_that_has_left_no_trace_excuses_nothing() {
        assert!(!is_undecidable(&[Shows(0), LosesDisk(0)], &[1, 2]));
        assert!(is_undecidable_with(&[Shows(0), LosesDisk(0)], &[1], &[0]));
        assert!(!is_undecidable_with(&[Shows(0), LosesDisk(0)], &[], &[0]));
    }

    #[test]
    fn a_seat_that_went_to_an_heir_backs_only_a_mark_that_it_gave() {
        assert!(!is_undecidable(&[Shows(0), HasHeir(1)], &[]));
        assert!(is_undecidable_with(&[Shows(0), HasHeir(0)], &[1], &[0]));
    }

    #[test]
    fn a_forgiven_loss_and_a_later_liar_make_no_majority() {
        assert!(!is_due_after(&[Shows(0), Shows(1), LosesDisk(1), Whole, Lies(2), Shows(0)]));
    }

    #[test]
    fn no_loss_excuses_a_mark_that_had_a_majority_or_had_to_spread() {
        assert!(is_due_after(&[Lies(2), Shows(0), Shows(1), LosesDisk(1), Whole]));
        assert!(is_due_after(&[Shows(0), Shows(1), Whole, LosesDisk(1)]));
        assert!(is_due_after(&[Shows(1), LosesDisk(1), Lies(2), Shows(0)]));
    }
}
