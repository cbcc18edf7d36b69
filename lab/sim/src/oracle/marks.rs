//! Which marks the network is bound to spread.
//!
//! A mark passes on the word of `f+1` members of one group. Fewer could be liars, so a mark that
//! fewer hold passes nowhere. Nothing rests on one: a certificate and a child both need a majority.

use std::collections::{BTreeMap, BTreeSet};

use thistle_money::{Address, TxId};
use thistle_overlay::Quorum;
use thistle_world::Id;

use super::Sight;

#[derive(Default)]
struct Mark {
    /// The honest nodes that have shown the mark, on the disks that they still have.
    markers: BTreeSet<Id>,
    /// Those, and the ones whose disks were lost since the network was last whole.
    speakers: BTreeSet<Id>,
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
    /// The nodes that have lost a disk, and so cannot say what they had marked.
    forgetful: BTreeSet<Id>,
}

impl Marks {
    /// `id` has shown its mark of `spend`, as a member of `group`.
    pub fn hear(&mut self, sight: Sight, id: Id, spend: (Address, TxId), group: &[Id]) {
        let mark = self.marks.entry(spend).or_default();
        mark.markers.insert(id);
        mark.speakers.insert(id);
        mark.groups.insert(group.to_vec());
        // With the liars' words, a client could have its certificate or a child its parent.
        // Only in this group: a node may have begun to lie after an earlier one was gone.
        let speaks = |id: &&Id| mark.speakers.contains(id) || sight.premise.is_liar(**id);
        let words = group.iter().filter(speaks).count();
        mark.is_firm |= words >= sight.world.network().quorum().majority();
    }

    /// The node's disk is gone.
    pub fn absolve(&mut self, id: Id) {
        self.forgetful.insert(id);
        for mark in self.marks.values_mut() {
            mark.markers.remove(&id);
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
    /// spend gives the same replies.
    pub fn is_undecidable(
        &self,
        spend: (Address, TxId),
        quorum: Quorum,
        is_unheard: impl Fn(Id) -> bool,
    ) -> bool {
        self.marks.get(&spend).is_some_and(|mark| {
            let may_back = |id: &Id| {
                mark.markers.contains(id) || self.forgetful.contains(id) || is_unheard(*id)
            };
            !mark.is_due(quorum) && mark.most_in_one_group(may_back) >= quorum.witnesses()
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
        Lies(usize),
        Whole,
    }
    use Step::{Lies, LosesDisk, Shows, Whole};

    /// The marks after `steps`, which name places in a group of 4.
    fn play(steps: &[Step]) -> (Marks, World) {
        let world = World::found(Plan { nodes: 4, faults: 1, ..Plan::default() });
        let (group, quorum) = (world.nodes(), world.network().quorum());
        let (mut premise, mounts) = (Premise::new(&world), Mounts::default());
        let (mut marks, spend) =
            (Marks::default(), (Address(hash("key", &0)), TxId(hash("tx", &0))));
        for step in steps {
            let sight = Sight { world: &world, premise: &premise, mounts: &mounts };
            match *step {
                Shows(place) => marks.hear(sight, group[place], spend, &group),
                LosesDisk(place) => marks.absolve(group[place]),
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

    #[test]
    fn only_a_lone_mark_that_an_unheard_member_could_second_is_undecidable() {
        let is_undecidable = |steps: &[Step], unheard: &[usize]| {
            let (marks, world) = play(steps);
            let spend = (Address(hash("key", &0)), TxId(hash("tx", &0)));
            let is_unheard = |id| unheard.iter().any(|place| world.nodes()[*place] == id);
            marks.is_undecidable(spend, world.network().quorum(), is_unheard)
        };
        assert!(
            is_undecidable(&[Shows(0)], &[1]) && is_undecidable(&[Shows(0), LosesDisk(1)], &[])
        );
        assert!(!is_undecidable(&[Shows(0)], &[]) && !is_undecidable(&[Shows(0)], &[0]));
        assert!(!is_undecidable(&[], &[0, 1]) && !is_undecidable(&[Shows(0), Shows(1)], &[2]));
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
