//! The rules by which a node learns that a spend with words was not saved before its present view.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey};
use thistle_overlay::{Group, Position, Roster, Seat, Stage};
use thistle_protocol::position_of;
use thistle_protocol::replication::{Question, Recollection, Shortlist};

use super::shortlists::{self, MAX_SETS, Set};
use crate::past_views::{KEPT, Past};
use crate::records::Case;
use crate::shared::Shared;

/// What one node has answered.
struct Account {
    /// The first incarnation of the disk that it came from.
    since: Option<Stage>,
    answer: Recollection,
    /// All whole groups that it has had and that could have saved the spend, oldest first, if it can name them.
    suspects: Option<Vec<Group>>,
}

impl Account {
    fn new(roster: &Roster, since: Option<Stage>, answer: Recollection, has_list: bool) -> Self {
        let seat = |&(position, stage): &(_, _)| Some(Seat { stage, ..*roster.at(position)? });
        let groups =
            answer.groups.iter().map(|it| Group::new(it.iter().filter_map(seat).collect()));
        Self { since, suspects: has_list.then(|| groups.collect()), answer }
    }

    fn is_from_disk_of(&self, seat: &Seat) -> bool {
        self.since.is_some_and(|since| since <= seat.stage)
    }
}

/// An account that a node gave after it had left, in a view in which the asker was sealed.
///
/// That view was in use, so no group of the leaver was followed by a later one. Its list of groups therefore
/// holds for good. What it says of marks and words does not.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LeaverAccount {
    /// The stage that said that it had left.
    pub left: Stage,
    question: Question,
    since: Option<Stage>,
    groups: Vec<Vec<(Position, Stage)>>,
}

/// What is known of one spend in one view.
pub(super) struct OpenCase {
    pub question: Question,
    group: Group,
    /// The digests of the views that this node has had there, oldest first.
    history: Vec<Hash>,
    /// The groups of which it takes the rulings of `f+1` members.
    trusted: Vec<Group>,
    /// The members of its earlier views that had left by the one that it has come to.
    gone: BTreeSet<(Position, Stage)>,
    /// It has had the view that it has come to, so its own account starts early enough.
    can_rule: bool,
    /// The shortlist from whose view it starts, if it does not start from a ruling.
    carried: Option<Shortlist>,
    accounts: BTreeMap<PublicKey, Account>,
    /// The leavers' lists, each with the stage that said that it had left.
    leaver_accounts: BTreeMap<PublicKey, (Stage, Account)>,
}

impl OpenCase {
    pub fn new(
        shared: &Shared,
        Case { spend, unsaved_before }: Case,
        past: &Past,
        mut leaver_accounts: BTreeMap<PublicKey, LeaverAccount>,
    ) -> Self {
        let (roster, position) = (shared.roster(), position_of(&spend.0));
        let (view, group) = (roster.view(position).digest(), roster.group(position));
        let history = Vec::from_iter(past.before(position, view).map(|(digest, _)| *digest));
        let can_rule = unsaved_before.is_some_and(|known| history.contains(&known));
        let mut trusted = vec![group.clone()];
        // The whole group may be as new as this member, and then only its predecessors can rule.
        if !can_rule && shared.sealed_group(&spend.0).is_some() {
            trusted.extend(past.groups_between(shared, position, history.first().copied(), view));
        }
        let history = Vec::from_iter(history.into_iter().chain([view]));
        // A list must start early enough, and this node's own must go on from where it ends.
        let age = |view| history.iter().position(|digest| Some(*digest) == view);
        leaver_accounts.retain(|_, LeaverAccount { question, .. }| {
            age(question.unsaved_before) <= age(unsaved_before)
                && age(Some(question.view)).is_some()
        });
        let list_only = |(key, LeaverAccount { left, since, groups, .. })| {
            let answer = Recollection {
                is_marked: false,
                is_custodian: false,
                unsaved_before: None,
                speakers: Vec::new(),
                groups,
                shortlist: None,
            };
            (key, (left, Account::new(roster, since, answer, true)))
        };
        Self {
            question: Question { spend, view, unsaved_before },
            group,
            history,
            leaver_accounts: leaver_accounts.into_iter().map(list_only).collect(),
            trusted,
            gone: past.gone_by(position, unsaved_before.filter(|_| can_rule)),
            can_rule,
            carried: None,
            accounts: BTreeMap::new(),
        }
    }

    /// Makes it one whose case has only come to `shortlist`.
    pub fn carrying(self, shortlist: Shortlist) -> Self {
        Self { carried: Some(shortlist), ..self }
    }

    fn suspects(&self) -> impl Iterator<Item = &Group> {
        let accounts =
            self.accounts.values().chain(self.leaver_accounts.values().map(|(_, it)| it));
        accounts.filter_map(|account| account.suspects.as_ref()).flatten()
    }

    /// The members of this node's earlier groups that have left in the present view, if it is sealed in that.
    pub fn leavers(&self, shared: &Shared) -> BTreeSet<Seat> {
        let (roster, address) = (shared.roster(), &self.question.spend.0);
        let own = self.accounts.get(&shared.key).and_then(|account| account.suspects.as_ref());
        let is_sealed = shared.sealed_view(address) == Some(self.question.view);
        let Some(own) = own.filter(|_| is_sealed && self.carried.is_none()) else {
            return BTreeSet::new();
        };
        let scope = roster.view(position_of(address)).scope();
        let seats = own.iter().flat_map(Group::members).filter_map(|seat| roster.get(&seat.key));
        seats
            .filter(|seat| seat.stage.has_left() && scope.contains(seat.position))
            .copied()
            .collect()
    }

    /// What one of the [leavers](Self::leavers) has said, if it has named its groups.
    pub fn leaver_account(&self, leaver: &Seat) -> Option<LeaverAccount> {
        let account = self.accounts.get(&leaver.key).filter(|it| it.suspects.is_some())?;
        let (since, groups) = (account.since, account.answer.groups.clone());
        Some(LeaverAccount { left: leaver.stage, question: self.question, since, groups })
    }

    /// Those whose answers count.
    pub fn witnesses(&self, roster: &Roster) -> Vec<PublicKey> {
        let listed = self.carried.iter().flat_map(|it| &it.unheard);
        let listed = listed.filter_map(|(position, _)| roster.at(*position));
        let members = self.trusted.iter().chain(self.suspects()).flat_map(Group::members);
        members.chain(listed).map(|seat| seat.key).collect()
    }

    pub fn hear(
        &mut self,
        shared: &Shared,
        from: PublicKey,
        since: Option<Stage>,
        mut answer: Recollection,
    ) {
        let is_complete = answer.unsaved_before == Some(self.question.view)
            || (1..=KEPT).contains(&answer.groups.len());
        // Nobody seals in a short group.
        answer.groups.retain(|it| it.len() == shared.network.quorum().size());
        // It may be stored, and a node that needs no list can send any.
        answer.groups.truncate(KEPT);
        answer.shortlist.take_if(|Shortlist { sets, unheard, .. }| {
            let size = shared.network.quorum().size();
            sets.len() > MAX_SETS
                || sets.iter().any(|it| it.len() > size)
                || unheard.len() > MAX_SETS * size
        });
        let account = Account::new(shared.roster(), since, answer, self.can_rule && is_complete);
        self.accounts.insert(from, account);
    }

    /// A later view than `known` before which the spend is now known not to have been saved.
    pub fn finding(&self, shared: &Shared, known: Option<Hash>) -> Option<Hash> {
        // A saved spend has `f+1` honest markers in one group.
        let is_clear = |group: &Group| {
            self.uncleared(shared, group).len() < shared.network.quorum().witnesses()
        };
        let is_ruled_out = self.carried.is_none() && self.chain(shared, &is_clear).is_some();
        let found = if is_ruled_out { self.question.view } else { self.seconded(shared)? };
        (self.age(Some(found)) > self.age(known)).then_some(found)
    }

    /// What these answers make of the `known` shortlist, if that says more than the ruling on `ruled`.
    ///
    /// It keeps what has been found out while others hold the ruling up. The members that have answered
    /// may be gone by then, and so may all that had the view which the case started from.
    pub fn shortlist(
        &self,
        shared: &Shared,
        known: Option<Shortlist>,
        ruled: Option<Hash>,
    ) -> Option<Shortlist> {
        let seconded = self.trusted.iter().filter_map(|it| self.seconded_shortlist(shared, it));
        let lists = known.into_iter().chain(self.own_shortlist(shared)).chain(seconded);
        let age = |list: &Shortlist| self.age(Some(list.view));
        let better = |one: Shortlist, other: Shortlist| match age(&one).cmp(&age(&other)) {
            Ordering::Less => other,
            Ordering::Greater => one,
            Ordering::Equal => {
                let sets = shortlists::common(shared.network.quorum(), &one.sets, &other.sets);
                let common = shortlists::new(one.view, sets, &one.unheard & &other.unheard);
                if common.sets.len() <= MAX_SETS { common } else { one }
            }
        };
        lists.filter(|it| age(it) > self.age(ruled) && it.sets.len() <= MAX_SETS).reduce(better)
    }

    fn own_shortlist(&self, shared: &Shared) -> Option<Shortlist> {
        let Question { view, unsaved_before: start, .. } = self.question;
        // The next open case starts from this view, so it must have been in use. Only sealed members answer.
        self.answers_of(&self.group).nth(shared.network.quorum().faults())?;
        let groups = if start == Some(view) {
            Vec::new()
        } else {
            // A liar may invent a group, so the others' are taken only if they are needed.
            let own = self.accounts.get(&shared.key)?.suspects.as_ref()?;
            let is_own = |group: &Group| own.iter().any(|it| it.id() == group.id());
            self.chain(shared, &is_own).or_else(|| self.chain(shared, &|_| true))?
        };
        let seat = |&(position, stage): &(Position, Stage)| {
            shared.roster().at(position).map(|seat| Seat { stage, ..*seat })
        };
        let mut sets = Vec::from_iter(groups.iter().map(|group| self.uncleared(shared, group)));
        let carried = self.carried.iter().flat_map(|it| &it.unheard);
        let mut unheard = Set::from_iter(sets.iter().flatten().chain(carried).copied());
        unheard.retain(|member| seat(member).is_none_or(|it| self.may_hold_mark(shared, &it)));
        // No account starts early enough to show that one of these has stayed in the group.
        let is_open = |member: &(Position, Stage)| {
            unheard.contains(member)
                || seat(member).is_none_or(|it| self.may_have_left_word(shared, &it))
        };
        let carried = self.carried.iter().flat_map(|it| &it.sets);
        sets.extend(carried.map(|set| set.iter().copied().filter(is_open).collect()));
        Some(shortlists::new(view, shortlists::tidy(shared.network.quorum(), sets), unheard))
    }

    /// That of the latest view which `f+1` members of `group` have come to.
    fn seconded_shortlist(&self, shared: &Shared, group: &Group) -> Option<Shortlist> {
        let quorum = shared.network.quorum();
        let latest = self.history.iter().enumerate().rev().find_map(|(age, &view)| {
            let ruling = shortlists::new(view, Vec::new(), Set::new());
            let reaches = |other| self.age(other) >= Some(age);
            let lists = self.answers_of(group).filter_map(|answer| match &answer.shortlist {
                _ if reaches(answer.unsaved_before) => Some(&ruling),
                list => list.as_ref().filter(|it| reaches(Some(it.view))),
            });
            let lists = Vec::from_iter(lists);
            let sets = Vec::from_iter(lists.iter().map(|list| &list.sets[..]));
            let mut unheard = Set::from_iter(lists.iter().flat_map(|it| &it.unheard).copied());
            unheard.retain(|member| {
                lists.iter().filter(|it| !it.unheard.contains(member)).count() < quorum.witnesses()
            });
            Some(shortlists::new(view, shortlists::seconded(quorum, &sets)?, unheard))
        });
        // An empty one is a ruling, which passes on by itself.
        latest.filter(|list| !list.sets.is_empty())
    }

    fn uncleared(&self, shared: &Shared, group: &Group) -> Set {
        let members = group.members().iter().filter(|seat| self.may_have_marked(shared, seat));
        members.map(|seat| (seat.position, seat.stage)).collect()
    }

    fn age(&self, view: Option<Hash>) -> Option<usize> {
        self.history.iter().position(|digest| Some(*digest) == view)
    }

    fn answers_of<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = &'a Recollection> {
        group.members().iter().filter_map(|seat| Some(&self.accounts.get(&seat.key)?.answer))
    }

    /// The latest view that `f+1` members of one group have come to, since one of them is honest.
    fn seconded(&self, shared: &Shared) -> Option<Hash> {
        let reached = |group: &Group| {
            let ages = self.answers_of(group).filter_map(|answer| self.age(answer.unsaved_before));
            let mut ages = Vec::from_iter(ages);
            ages.sort_unstable();
            ages.into_iter().nth_back(shared.network.quorum().faults())
        };
        let age = self.trusted.iter().filter_map(reached).max()?;
        Some(self.history[age])
    }

    /// Suspects that `may_count`, and among which is every group that can have been in use.
    fn chain(&self, shared: &Shared, may_count: &dyn Fn(&Group) -> bool) -> Option<Vec<&Group>> {
        let named = self.suspects().flat_map(Group::members).map(|it| (it.position, it.stage));
        let gone = Set::from_iter(named.filter(|member| self.gone.contains(member)));
        self.chain_without(shared, may_count, &Set::new()).or_else(|| {
            self.chain_without(shared, may_count, Some(&gone).filter(|it| !it.is_empty())?)
        })
    }

    /// This node may have missed groups. But `f+1` honest members of each group that was in use had the
    /// next. So each suspect needs a majority that name only suspects of which all this holds.
    /// A farewell names none. A liar that invents one does no more than by silence.
    ///
    /// One that missed the view which this node has come to names earlier groups too. Those with a member that
    /// is `gone` need no ruling: each later view has that fact, unless one between was too narrow to carry it.
    fn chain_without(
        &self,
        shared: &Shared,
        may_count: &dyn Fn(&Group) -> bool,
        gone: &Set,
    ) -> Option<Vec<&Group>> {
        let is_earlier = |group: &Group| {
            group.members().iter().any(|it| gone.contains(&(it.position, it.stage)))
        };
        let address = position_of(&self.question.spend.0);
        let shared_bits = |position: Position| position.distance(address).leading_zeros();
        let carries_on = |group: &Group| {
            let depth = group.members().iter().map(|seat| shared_bits(seat.position)).min();
            gone.iter().all(|(position, _)| Some(shared_bits(*position)) >= depth)
        };
        let has_majority = |group: &Group, counts: &dyn Fn(&Seat) -> bool| {
            group.members().iter().filter(|seat| counts(seat)).count()
                >= shared.network.quorum().majority()
        };
        let mut cleared = BTreeMap::from_iter(self.suspects().map(|group| (group.id(), group)));
        cleared.retain(|_, group| carries_on(group));
        let size = shared.network.quorum().size();
        cleared.retain(|_, group| group.members().len() == size && may_count(group));
        loop {
            let is_cleared = |suspects: &Vec<Group>| {
                suspects.iter().all(|group| cleared.contains_key(&group.id()) || is_earlier(group))
            };
            let accounts = self.accounts.iter();
            let closed = accounts.filter(|(_, it)| it.suspects.as_ref().is_some_and(is_cleared));
            let closed = BTreeSet::from_iter(closed.map(|(key, _)| *key));
            if !closed.contains(&shared.key) {
                return None;
            }
            let told = self.leaver_accounts.iter();
            let told = told.filter(|(_, (_, it))| it.suspects.as_ref().is_some_and(is_cleared));
            let told = BTreeMap::from_iter(told);
            let names_no_other = |seat: &Seat| {
                closed.contains(&seat.key) && self.accounts[&seat.key].is_from_disk_of(seat)
                    || told
                        .get(&seat.key)
                        .is_some_and(|(left, it)| seat.stage < *left && it.is_from_disk_of(seat))
            };
            let count = cleared.len();
            cleared.retain(|_, group| has_majority(group, &names_no_other));
            if cleared.len() == count {
                return Some(cleared.into_values().collect());
            }
        }
    }

    /// Whether that incarnation may have given a mark. One that is evicted unheard or has lost its disk
    /// is not taken for one of the `f` faults, since liars may be all of those.
    fn may_have_marked(&self, shared: &Shared, seat: &Seat) -> bool {
        let Some(account) = self.accounts.get(&seat.key) else {
            return self.may_hold_mark(shared, seat) || self.may_have_left_word(shared, seat);
        };
        let is_in = |group: &Group| {
            group.members().iter().any(|it| (it.key, it.stage) == (seat.key, seat.stage))
        };
        // Only its own account shows this, since it may have been outside in a group that others missed.
        let has_stayed = is_in(&self.group)
            && account
                .suspects
                .as_ref()
                .is_some_and(|groups| groups.iter().skip_while(|group| !is_in(group)).all(is_in));
        // One that has gone outside only once, and awaits its release, still has any mark that it gave.
        // So a word that a liar has forged for it does not count.
        let has_left_once = |groups: &Vec<Group>| {
            let since = groups.iter().skip_while(|it| !is_in(it)).skip_while(|it| is_in(it));
            since.chain([&self.group]).all(|group| !group.contains(&seat.key))
        };
        let has_records = has_stayed
            || account.answer.is_custodian && account.suspects.as_ref().is_some_and(has_left_once);
        self.may_hold_mark(shared, seat) || !has_records && self.may_have_left_word(shared, seat)
    }

    /// Whether its disk may have a mark that it has handed to nobody.
    fn may_hold_mark(&self, shared: &Shared, seat: &Seat) -> bool {
        match self.accounts.get(&seat.key) {
            Some(account) => account.answer.is_marked || !account.is_from_disk_of(seat),
            None => !shared.has_exited(&seat.key),
        }
    }

    /// A node that has been outside the group may have dropped a mark, once a majority had it or its word.
    fn may_have_left_word(&self, shared: &Shared, seat: &Seat) -> bool {
        let unmarked = self.answers_of(&self.group).filter(|answer| !answer.is_marked).count();
        let is_named = self.accounts.values().any(|it| it.answer.speakers.contains(&seat.key));
        is_named || unmarked < shared.network.quorum().majority()
    }
}
