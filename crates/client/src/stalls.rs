//! The cells that a host believes to be stalled.
//!
//! Each request to a group shows a digest of this belief, and a member that knows otherwise sends its
//! list ahead of its answer. So the first exchange of a run brings the list, and while all agree it
//! costs no message. A cell is added on the word of `f+1` members of one group, and dropped on that of
//! `2f+1`, so that liars can do neither.

use std::collections::VecDeque;
use std::future::Future;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::{Cell, Group, GroupId, Quorum};
use thistle_protocol::Time;
use thistle_protocol::stalls::Stalls;

use crate::Client;
use crate::sync::Notify;

/// How long a member's word counts. An idle wallet hears from each member of its inbox's group sooner.
const WORD_LASTS: Duration = Duration::from_secs(45);
const MAX_WORDS: usize = 64;
/// No cell is dropped this soon after a change. While news spreads, a busy host hears groups disagree all the
/// time, and each change makes work for its wallets.
const CHANGE_LASTS: Duration = Duration::from_secs(3);
/// While lists differ, each request would draw one. So a host that has heard a group out, and still differs
/// from it, asks for none for this long.
const HEARD_ENOUGH: Duration = Duration::from_secs(1);
/// A host that has heard no group for this long lets one operation try a listed cell, whose members
/// will say if it has reopened.
const PROBE_GAP: Duration = Duration::from_secs(3);
/// How long an operation goes on in a listed cell.
pub(crate) const PROBE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Belief {
    stalls: Rc<Stalls>,
    digest: u32,
    /// Each node's last list, the newest first.
    words: VecDeque<(PublicKey, Time, Stalls)>,
    next_probe: Time,
    kept_until: Time,
    incurious_until: Time,
    changed_by: Option<GroupId>,
    changed: Notify,
}

impl Belief {
    /// What a request shows. With `None` it draws no list.
    pub fn digest(&self, now: Time) -> Option<u32> {
        (now >= self.incurious_until).then_some(self.digest)
    }

    /// Takes one node's list. It counts once an exchange [weighs](Self::weigh) a group of that node's.
    fn hear(&mut self, now: Time, from: PublicKey, list: Stalls) {
        self.words.retain(|(key, ..)| *key != from);
        self.words.truncate(MAX_WORDS - 1);
        self.words.push_front((from, now, list));
    }

    /// Believes what enough members of `group` have lately said. Returns whether a cell stays listed
    /// although an honest member denies it, so that the rest of the group must be heard.
    pub fn weigh(&mut self, now: Time, quorum: Quorum, group: &Group) -> bool {
        while self.words.pop_back_if(|(_, at, _)| now - *at >= WORD_LASTS).is_some() {}
        let members = self.words.iter().filter(|(key, ..)| group.contains(key));
        let (heard_at, lists): (Vec<Time>, Vec<&Stalls>) =
            members.map(|(_, at, list)| (*at, list)).unzip();
        if lists.len() < quorum.witnesses() || lists.iter().all(|list| **list == *self.stalls) {
            return false;
        }
        // Members that have not yet heard of the same changes cut one region in different ways.
        let covering = |cell: &Cell| lists.iter().filter(|list| list.covers(*cell)).count();
        let denying = |cell: &Cell| lists.len() - covering(cell);
        let named = lists.iter().flat_map(|list| list.cells());
        let added = named.filter(|cell| covering(cell) >= quorum.witnesses());
        // The group that brought the change may take it back at once.
        let may_drop = now >= self.kept_until || self.changed_by == Some(group.id());
        let denying = |cell: &Cell| if may_drop { denying(cell) } else { 0 };
        let kept = self.stalls.cells().iter().filter(|it| denying(it) < quorum.majority());
        let stalls = Stalls::outermost(added.chain(kept).copied());
        let is_in_doubt = stalls.cells().iter().any(|it| denying(it) >= quorum.witnesses());
        if let Some(at) = heard_at.get(quorum.majority() - 1)
            && !is_in_doubt
            && lists.iter().any(|list| **list != stalls)
        {
            self.incurious_until = self.incurious_until.max(*at + HEARD_ENOUGH);
        }
        if stalls != *self.stalls {
            (self.digest, self.stalls) = (stalls.digest(), Rc::new(stalls));
            self.changed_by = may_drop.then(|| group.id());
            if may_drop {
                self.kept_until = now + CHANGE_LASTS;
            }
            // What other groups said before is older than what has just been believed.
            self.words.retain(|(key, ..)| group.contains(key));
            self.changed.notify_all();
        }
        is_in_doubt
    }
}

impl Client {
    /// The cells that have been stalled for long, as far as the groups that this host has asked
    /// anything know. An operation in one of them fails within about a second.
    ///
    /// Two copies of a wallet may differ in this, so nothing that they must agree on may depend on it.
    pub fn stalls(&self) -> Rc<Stalls> {
        Rc::clone(&self.links().belief.stalls)
    }

    /// Whether any group has answered, so that an empty [`Self::stalls`] means that there are none.
    pub fn has_had_quorum(&self) -> bool {
        self.routes().working.is_some()
    }

    /// When a group last answered, and so when [`Self::stalls`] was last sure to be current.
    pub fn last_quorum_at(&self) -> Option<Time> {
        self.routes().working.as_ref().map(|(_, time)| *time)
    }

    /// Ends at the first change of [`Self::stalls`] after this call.
    pub fn stalls_changed(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.links().belief.changed.notified()
    }

    /// Takes the list that a node sent for call `id`. It may have been overtaken by the answer, and the
    /// exchange have ended: then that was the last group to give a quorum.
    pub(crate) fn hear_stalls(&self, from: PublicKey, id: u64, list: Stalls) {
        let last = self.routes().working.clone().filter(|(group, _)| group.contains(&from));
        let mut links = self.links();
        if last.is_some() || links.has_asked(&from, id) {
            links.belief.hear(self.now(), from, list);
        }
        if let Some((group, _)) = last {
            links.belief.weigh(self.now(), self.quorum(), &group);
        }
    }

    /// Whether a request to `address` is worth sending. Those that a stalled member holds would fill
    /// the windows that its healthy cells need.
    pub(crate) fn may_try(&self, address: &Address) -> bool {
        let confirmed_at = self.routes().working.as_ref().map(|(_, time)| *time);
        let belief = &mut self.links().belief;
        if !belief.stalls.contains(address) {
            return true;
        }
        let is_due = belief.next_probe <= self.now()
            && confirmed_at.is_none_or(|time| self.now() - time >= PROBE_GAP);
        if is_due {
            belief.next_probe = self.now() + PROBE_GAP;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use thistle_overlay::{Position, Seat, Stage};

    use super::*;

    fn group(first: u8) -> Group {
        let seat = |index: u8| Seat {
            key: PublicKey([index; 32]),
            position: Position(index.into()),
            address: ([127, 0, 0, 1], 1).into(),
            stage: Stage::SEATED,
        };
        Group::nearest((first..first + 7).map(seat).collect(), Position(0), Quorum::default())
    }

    /// What a client believes once the members of one group have shown these lists.
    fn believed(lists: &[&[&str]]) -> Stalls {
        let (quorum, mut belief, group) = (Quorum::default(), Belief::default(), group(0));
        for (seat, list) in group.members().iter().zip(lists) {
            belief.hear(Time(0), seat.key, stalls(list));
        }
        belief.weigh(Time(0), quorum, &group);
        Stalls::clone(&belief.stalls)
    }

    fn stalls(names: &[&str]) -> Stalls {
        Stalls::new(names.iter().map(|name| name.parse().unwrap()))
    }

    #[test]
    fn a_region_is_believed_however_the_members_have_cut_it() {
        let (whole, halves) = (&["00*"][..], &["000*", "001*"][..]);
        let lists = [whole, whole, halves, halves, &["1*"]];
        assert_eq!(believed(&lists), stalls(halves), "the members name it differently");
    }

    #[test]
    fn groups_that_disagree_change_a_busy_hosts_belief_only_every_few_seconds() {
        let (mut belief, mut changes) = (Belief::default(), 0);
        for ms in 0..9000 {
            let (now, before, group) = (Time(ms * 1000), belief.digest, group(ms as u8 % 2 * 7));
            let list = stalls(if ms % 2 == 0 { &["00*"] } else { &[] });
            for seat in group.members().iter().filter(|_| list.digest() != before) {
                belief.hear(now, seat.key, list.clone());
            }
            belief.weigh(now, Quorum::default(), &group);
            changes += u32::from(belief.digest != before);
        }
        assert!((3..=6).contains(&changes), "{changes} changes");
    }

    #[test]
    fn groups_that_disagree_send_a_busy_host_few_lists_and_it_still_hears_news() {
        let (mut belief, mut lists) = (Belief::default(), 0);
        for ms in 0..9000 {
            let (now, group) = (Time(ms * 1000), group(ms as u8 % 3 * 7));
            let old = [&["00*"][..], &["01*"], &[]][ms as usize % 3];
            let list = stalls(if ms < 7900 { old } else { &["11*"] });
            if belief.digest(now).is_some_and(|shown| shown != list.digest()) {
                group.members().iter().for_each(|seat| belief.hear(now, seat.key, list.clone()));
                lists += group.members().len();
            }
            belief.weigh(now, Quorum::default(), &group);
        }
        assert!(lists <= 300, "{lists} lists");
        assert!(belief.stalls.lists(&"11*".parse().unwrap()));
    }

    #[test]
    fn liars_add_no_slivers_of_a_true_stall_and_nothing_beyond_it() {
        let (truth, lie) = (&["00*"][..], &["0000*", "0*"][..]);
        assert_eq!(believed(&[truth, truth, truth, lie, lie]), stalls(truth));
    }
}
