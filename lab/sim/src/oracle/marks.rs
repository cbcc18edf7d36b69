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
    /// All that ever have.
    speakers: BTreeSet<Id>,
    /// The groups in which they did.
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
pub struct Marks(BTreeMap<(Address, TxId), Mark>);

impl Marks {
    /// `id` has shown its mark of `spend`, as a member of `group`.
    pub fn hear(&mut self, sight: Sight, id: Id, spend: (Address, TxId), group: &[Id]) {
        let mark = self.0.entry(spend).or_default();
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
        for mark in self.0.values_mut() {
            mark.markers.remove(&id);
        }
    }

    /// Every member has every mark that is due, so none depends on its first markers any more.
    pub fn make_firm(&mut self, quorum: Quorum) {
        self.0.values_mut().for_each(|mark| mark.is_firm = mark.is_due(quorum));
    }

    /// The spends that every honest member must come to mark.
    pub fn due(&self, quorum: Quorum) -> impl Iterator<Item = (Address, TxId)> {
        self.0.iter().filter(move |(_, mark)| mark.is_due(quorum)).map(|(spend, _)| *spend)
    }
}
