//! One quorum read of one parent.

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_overlay::{Group, GroupId, Peer};
use thistle_protocol::{Message, Record, Refusal, Reply, Request, SpendState, position_of};

use crate::shared::Shared;

/// The most groups that one read follows through a handover.
const MAX_GROUPS: usize = 4;

/// How a parent stands, from good to hopeless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Finding {
    Saved,
    Missing,
    Unsaved,
    Unreachable,
    Unrelated,
    Burnt,
}

/// One member's word.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Word {
    Absent,
    Pending,
    SavedOther,
    Saved,
}

/// What is read, and for which transaction. Writes that arrive in one turn share equal reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    pub address: Address,
    pub tx: TxId,
    pub wait: bool,
    /// Only its saved mark counts. A draw has no children for a burn to block, and a liar may
    /// hold the key's signature on a draw that it replaced.
    pub is_ticket: bool,
}

pub(super) struct Read {
    pub subject: Subject,
    id: u64,
    /// The groups that this node's roster has yielded during the read, newest last.
    groups: Vec<Group>,
    words: Vec<(PublicKey, GroupId, Word)>,
    is_burnt: bool,
    has_reconciled: bool,
    /// A bit for each member of the newest group that was asked again after it had refused.
    retried: u64,
}

impl Read {
    pub fn start(shared: &mut Shared, id: u64, subject: Subject) -> Self {
        let groups = vec![shared.roster().group(position_of(&subject.address))];
        let words = Vec::with_capacity(groups[0].members().len());
        let read =
            Self { subject, id, groups, words, is_burnt: false, has_reconciled: false, retried: 0 };
        read.ask(shared, subject.wait);
        read
    }

    fn newest(&self) -> &Group {
        &self.groups[self.groups.len() - 1]
    }

    /// Asks the members that have not said "saved".
    pub fn ask(&self, shared: &mut Shared, wait: bool) {
        for seat in self.newest().members() {
            if !self.words.contains(&(seat.key, self.newest().id(), Word::Saved)) {
                self.ask_one(shared, seat.peer(), wait);
            }
        }
    }

    fn ask_one(&self, shared: &mut Shared, member: Peer, wait: bool) {
        let Subject { address, is_ticket, .. } = self.subject;
        let body =
            if is_ticket { Request::Read(address) } else { Request::Check { address, wait } };
        shared.outbox.send_now(member, Message::request(self.id, self.newest().id(), body));
    }

    /// Goes on with the roster's new group, if it has one.
    pub fn follow(&mut self, shared: &mut Shared) {
        let group = shared.roster().group(position_of(&self.subject.address));
        if group != *self.newest() {
            if self.groups.len() == MAX_GROUPS {
                self.groups.remove(0);
            }
            self.groups.push(group);
            (self.has_reconciled, self.retried) = (false, 0);
            self.ask(shared, self.subject.wait);
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, group: GroupId, reply: Reply) {
        if !self.groups.iter().any(|known| known.contains(&from.key)) {
            return;
        }
        let address = self.subject.address;
        let reply = match reply {
            Reply::Record(record) if self.subject.is_ticket => {
                let unburnt = |record: Box<Record>| Record { rival: None, ..*record }.state();
                Reply::State(record.map_or(SpendState::Absent, unburnt))
            }
            _ if self.subject.is_ticket && !matches!(reply, Reply::Zone(_)) => return,
            reply => reply,
        };
        let word = match reply {
            Reply::State(SpendState::Saved(tx)) if tx == self.subject.tx => Word::Saved,
            Reply::State(SpendState::Saved(_)) => Word::SavedOther,
            Reply::State(SpendState::Pending) => Word::Pending,
            Reply::State(SpendState::Absent) => Word::Absent,
            Reply::State(SpendState::Burnt(proof)) => {
                if proof.key.address() == address && proof.verify(shared.network.id()).is_ok() {
                    self.is_burnt = true;
                    let (id, group) = (self.id, self.newest().id());
                    for seat in self.newest().members() {
                        let body = Request::Burn(proof.clone());
                        shared.outbox.send_now(seat.peer(), Message::request(id, group, body));
                    }
                }
                return;
            }
            // A newcomer hears that it is a member half a round trip after its jury does.
            Reply::Refused(Refusal::NotSealed) => {
                let bit = self.newest().index_of(&from.key).map_or(0, |index| 1 << index);
                if bit & !self.retried != 0 {
                    self.retried |= bit;
                    self.ask_one(shared, from, self.subject.wait);
                }
                return;
            }
            Reply::Zone(zone) if !std::mem::replace(&mut self.has_reconciled, true) => {
                let own = shared.roster().zone_prefix(position_of(&address));
                let gap = own.depth().saturating_sub(zone.prefix.depth()).min(2);
                return shared.membership.reconcile(shared.now, from, own.widened(1 + gap));
            }
            _ => return,
        };
        // A word that names a group which this node has yet to learn of will count once it has.
        let is_replaced = |(key, named, _): &(PublicKey, GroupId, Word)| {
            *key == from.key
                && (*named == group || self.groups.iter().all(|one| one.id() != *named))
        };
        match self.words.iter_mut().find(|entry| is_replaced(entry)) {
            Some(entry) if entry.1 == group => entry.2 = entry.2.max(word),
            Some(entry) => *entry = (from.key, group, word),
            None => self.words.push((from.key, group, word)),
        }
    }

    /// What the words so far show. When `is_last`, it is the best that they allow.
    ///
    /// A parent passes on a majority, not on `f+1`: then `f+1` honest members hold its mark, which
    /// is enough for the mark to outlive them all.
    pub fn finding(&self, shared: &Shared, is_last: bool) -> Option<Finding> {
        if self.is_burnt {
            return Some(Finding::Burnt);
        }
        let quorum = shared.network.quorum();
        if self.words.len() < quorum.majority() && !is_last {
            return None;
        }
        let in_group = |group: &Group| {
            let count = |counts: fn(Word) -> bool| {
                let words = self
                    .words
                    .iter()
                    .filter(|(_, named, word)| *named == group.id() && counts(*word));
                words.filter(|(key, ..)| group.contains(key)).count()
            };
            if count(|word| word == Word::Saved) >= quorum.majority() {
                return Some(Finding::Saved);
            } else if count(|word| word == Word::SavedOther) >= quorum.witnesses() {
                return Some(Finding::Unrelated);
            }
            // A committed spend has `f+1` honest marks, so a majority cannot deny it.
            let is_denied = count(|word| word != Word::Saved) >= quorum.majority();
            if !is_denied || (self.subject.wait && !is_last) {
                None
            } else if count(|word| word != Word::Absent) > 0 {
                Some(Finding::Unsaved)
            } else {
                Some(Finding::Missing)
            }
        };
        self.groups.iter().filter_map(in_group).min().or(is_last.then_some(Finding::Unreachable))
    }
}
