//! Which words of liars no member can rule out, although no honest member has the mark.
//!
//! Members rule on a word after each change of view, and never again on a group that they have cleared. So disks that
//! are lost one after another hide nothing. Only those add up between which members neither did rule nor could have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_liar::Tactic;
use thistle_money::{Address, TxId};
use thistle_protocol::ShortId;
use thistle_world::Id;

use crate::trial::Trial;

/// Members ask a second after they seal, and again after two more.
const TIME_TO_RULE: Duration = Duration::from_secs(4);

type Settle = (Address, TxId);

/// The losses of one settle's group that add up.
#[derive(Default)]
struct Losses {
    /// As it was at each loss.
    groups: BTreeSet<Vec<Id>>,
    disks: BTreeSet<Id>,
}

impl Losses {
    /// The most members of one group with a liar's word that could be honest markers, for all that the others can tell.
    fn most_suspects(
        &self,
        has_lied: impl Fn(Id) -> bool,
        is_silent: impl Fn(Id) -> bool,
    ) -> usize {
        let is_suspect = |id: &&Id| has_lied(**id) || is_silent(**id) || self.disks.contains(id);
        let groups = self.groups.iter().filter(|group| group.iter().any(|id| has_lied(*id)));
        groups.map(|group| group.iter().filter(is_suspect).count()).max().unwrap_or(0)
    }
}

#[derive(Default)]
pub struct BareWords {
    losses: BTreeMap<Settle, Losses>,
    /// Those that earlier losses have hidden.
    hidden: BTreeSet<Settle>,
    /// The network has been whole since then, and has had no fault.
    calm_since: Option<Duration>,
}

impl Trial {
    /// The node's disk is gone, with all that it could say.
    pub fn lose_disk(&mut self, id: Id) {
        self.oracle.absolve(id);
        self.bare_words.calm_since = None;
        for settle in self.settles_of_baits() {
            let group = self.world.group(settle.0);
            if group.contains(&id) {
                let losses = self.bare_words.losses.entry(settle).or_default();
                losses.groups.insert(group);
                losses.disks.insert(id);
            }
        }
    }

    /// After each step of a storm. Losses stop adding up once a whole network has ruled, or has had the time to.
    pub fn close_losses(&mut self) {
        if self.bare_words.losses.is_empty() || self.unsettled().is_some() {
            self.bare_words.calm_since = None;
            return;
        }
        let (world, now) = (&self.world, self.world.now());
        let is_calm = self.filters.is_empty()
            && world.links().loss == 0.0
            && world.nodes().into_iter().all(|id| !world.is_paused(id));
        let calm_since = is_calm.then(|| self.bare_words.calm_since.unwrap_or(now));
        self.bare_words.calm_since = calm_since;
        for settle in Vec::from_iter(self.bare_words.losses.keys().copied()) {
            if !self.is_ruled_out(settle) {
                if calm_since.is_none_or(|since| now - since < TIME_TO_RULE) {
                    continue;
                } else if self.has_undecidable_word(settle) {
                    self.bare_words.hidden.insert(settle);
                }
            }
            self.bare_words.losses.remove(&settle);
        }
    }

    fn is_ruled_out(&self, (address, tx): Settle) -> bool {
        let honest = self.world.group(address).into_iter().filter(|id| !self.world.is_lying(*id));
        let mut honest = honest.filter_map(|id| self.world.node(id));
        honest.all(|node| matches!(node.has_open_case(address, ShortId::of(tx)), Ok(false)))
    }

    /// Whether a saved settle would give the same replies, with its liars and lost disks as the honest markers.
    pub fn has_undecidable_word(&self, settle @ (address, tx): Settle) -> bool {
        let has_lied = |id| self.world.is_lying(id) && self.is_word_held(address, tx, id);
        let is_silent =
            |id| self.world.is_lying(id) && self.shape.tactics.contains(&Tactic::Silent);
        let losses = self.bare_words.losses.get(&settle);
        let suspects = losses.map_or(0, |it| it.most_suspects(has_lied, is_silent));
        let quorum = self.shape.quorum;
        let was_hidden = suspects >= quorum.witnesses() || self.bare_words.hidden.contains(&settle);
        // Once the members have ruled, or must mark it, a wallet can decide.
        was_hidden
            && !self.is_ruled_out(settle)
            && self.oracle.marks.due(quorum).all(|due| due != settle)
    }
}

#[cfg(test)]
mod tests {
    use thistle_overlay::{Quorum, Stage};
    use thistle_world::{Plan, World};

    use super::*;
    use crate::oracle::Sight;
    use crate::shape::Shape;

    const A_WHILE: Duration = Duration::from_secs(30);

    /// The arguments name places among 8 nodes, of which the first 7 were the group.
    fn suspects(lost: &[usize], speakers: &[usize], silent: &[usize]) -> usize {
        let nodes = World::found(Plan { nodes: 8, ..Plan::default() }).nodes();
        let ids = |places: &[usize]| BTreeSet::from_iter(places.iter().map(|it| nodes[*it]));
        let losses = Losses { groups: [nodes[..7].to_vec()].into(), disks: ids(lost) };
        losses.most_suspects(|id| ids(speakers).contains(&id), |id| ids(silent).contains(&id))
    }

    #[test]
    fn each_speaker_silent_liar_and_lost_disk_of_the_group_counts_once() {
        assert_eq!(suspects(&[1, 2], &[0], &[]), 3);
        assert_eq!(suspects(&[1], &[0], &[2]), 3);
        assert_eq!(suspects(&[0, 1, 7], &[0], &[0]), 2);
    }

    #[test]
    fn losses_hide_nothing_without_a_members_word() {
        assert_eq!(suspects(&[1, 2], &[], &[0]), 0);
        assert_eq!(suspects(&[1, 2], &[7], &[0]), 0);
    }

    /// With `f = 1`, one member has given its word for a mark, and the others have ruled it out. It counts as hidden.
    fn with_a_hidden_word() -> (Trial, Settle, Vec<Id>) {
        let quorum = Quorum::new(1).unwrap();
        let shape = Shape { quorum, founders: 6, owners: 0, duels: 1, ..Shape::draw(1) };
        let mut trial = Trial::new(1, shape, false);
        trial.world.run_for(A_WHILE);
        let spend = trial.scripted_purse().pay(1).0;
        let marked @ (address, tx) = (spend.address(), spend.signed().unwrap().tx);
        let group = trial.world.group(address);
        assert!(trial.mark_alone(group[0], &spend).is_ok());
        assert!(trial.is_word_held(address, tx, group[0]));
        trial.bare_words.hidden.insert(marked);
        (trial, marked, group)
    }

    #[test]
    fn a_hidden_word_is_no_excuse_once_the_members_have_ruled() {
        let (trial, marked, _) = with_a_hidden_word();
        assert!(!trial.has_undecidable_word(marked));
    }

    #[test]
    fn it_is_one_while_they_abstain_and_until_the_mark_must_spread() {
        let (mut trial, marked, group) = with_a_hidden_word();
        trial.world.wipe(group[1]);
        trial.world.run_for(A_WHILE);
        assert!(trial.has_undecidable_word(marked));

        let Trial { world, premise, mounts, oracle, .. } = &mut trial;
        let seats = Vec::from_iter(group.iter().map(|id| (*id, Stage::FOUNDER)));
        for marker in [group[0], group[2]] {
            oracle.marks.hear(Sight { world, premise, mounts }, marker, marked, &seats);
        }
        assert!(!trial.has_undecidable_word(marked));
    }
}
