//! One quorum read of one parent.

use thistle_money::{Address, TxId};
use thistle_overlay::{Group, GroupId, Peer};
use thistle_protocol::{Message, Refusal, Reply, Request, ShortId, SpendState, position_of};
use thistle_rules::{Finding, Word, Words};
use thistle_ticket::Waived;

use crate::shared::Shared;

/// The most groups that one read follows through a handover.
const MAX_GROUPS: usize = 4;

/// What is read, and for which transaction. Writes that arrive in one turn share equal reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    pub address: Address,
    pub tx: TxId,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    Parent,
    /// A draw has no children for a burn to block, and a liar may hold the key's signature on a
    /// draw that it replaced. So one that is known to be saved passes in spite of a rival.
    Ticket,
    /// It passes if its key is void, or would be but for this draw.
    Waiver(Option<ShortId>),
}

impl From<Waived> for Subject {
    fn from(Waived { address, tx, but }: Waived) -> Self {
        Self { address, tx, role: Role::Waiver(but.map(ShortId::of)) }
    }
}

pub(super) struct Read {
    pub subject: Subject,
    id: u64,
    /// The groups that this node's roster has yielded during the read, newest last.
    groups: Vec<Group>,
    words: Words,
    is_burnt: bool,
    has_reconciled: bool,
    /// A bit for each member of the newest group that was asked again after it had refused.
    retried: u64,
}

impl Read {
    pub fn start(shared: &mut Shared, id: u64, subject: Subject) -> Self {
        let groups = vec![shared.roster().group(position_of(&subject.address))];
        let words = Words::new(subject.address, subject.tx, shared.network.quorum());
        let read =
            Self { subject, id, groups, words, is_burnt: false, has_reconciled: false, retried: 0 };
        read.ask(shared);
        read
    }

    fn newest(&self) -> &Group {
        &self.groups[self.groups.len() - 1]
    }

    /// Asks the members that have not vouched.
    pub fn ask(&self, shared: &mut Shared) {
        for seat in self.newest().members() {
            if !self.words.has_vouched(seat.key, self.newest()) {
                self.ask_one(shared, seat.peer());
            }
        }
    }

    /// Whether one more vouch would make a majority.
    pub fn lacks_one(&self, shared: &Shared) -> bool {
        let vouches = || self.newest().count(|key| self.words.has_vouched(*key, self.newest()));
        let needed = shared.network.quorum().majority() - 1;
        self.words.count() >= needed && vouches() == needed
    }

    fn ask_one(&self, shared: &mut Shared, member: Peer) {
        let Subject { address, role, .. } = self.subject;
        let body = match role {
            Role::Parent => Request::Check(address),
            Role::Ticket | Role::Waiver(None) => Request::Read(address),
            Role::Waiver(Some(draw)) => Request::ReadBeside(address, draw),
        };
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
            self.ask(shared);
        }
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, group: GroupId, reply: Reply) {
        if !self.groups.iter().any(|known| known.contains(&from.key)) {
            return;
        }
        let Subject { address, role, .. } = self.subject;
        let word = match reply {
            Reply::Record(record) if role == Role::Ticket => {
                Word::of_draw(record.as_deref(), self.subject.tx)
            }
            Reply::Record(record) if matches!(role, Role::Waiver(_)) => {
                Word::of_waiver(record.as_deref(), self.subject.tx)
            }
            _ if role != Role::Parent && !matches!(reply, Reply::Zone(_)) => return,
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
            Reply::State(state) => Word::of(&state, self.subject.tx),
            // A newcomer hears that it is a member half a round trip after its jury does.
            Reply::Refused(Refusal::NotSealed) => {
                let bit = self.newest().index_of(&from.key).map_or(0, |index| 1 << index);
                if bit & !self.retried != 0 {
                    self.retried |= bit;
                    self.ask_one(shared, from);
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
        self.words.hear(&self.groups, from.key, group, word);
    }

    /// What the words so far show. When `is_last`, it is the best that they allow.
    pub fn finding(&self, shared: &Shared, is_last: bool) -> Option<Finding> {
        let quorum = shared.network.quorum();
        if self.is_burnt {
            return Some(Finding::Burnt);
        } else if self.words.count() < quorum.majority() && !is_last {
            return None;
        }
        let findings = self.groups.iter().filter_map(|group| self.words.finding(quorum, group));
        findings.min().or(is_last.then_some(Finding::Unreachable))
    }
}
