//! Keeps a retired seat out where no juror remembers it.
//!
//! A node that retires leaves a *tombstone*: a promise in a slot whose key follows from its own. Only it
//! can write there, and nobody can empty a slot. Unlike an old fact, a slot outlives all who first held it.

use std::collections::BTreeSet;

use thistle_crypto::{Hash, PublicKey, hash, puzzle};
use thistle_money::{Address, TxId};
use thistle_overlay::GroupId;
use thistle_protocol::limits::BASE_WORK;
use thistle_protocol::slot::{Ballot, Promise, toll_subject};
use thistle_protocol::{Message, Recent, Refusal, Reply, Request, position_of};

use crate::shared::Shared;
use crate::toll::MODERATE_WORK;

/// As many as there may be petitions.
const REMEMBERED_LOOKS: usize = 64;
const BALLOT: Ballot = Ballot { generation: 0, round: 0, nonce: 0 };

/// A jury's check that a ticket is saved.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    pub token: u64,
    pub address: Address,
    pub tx: TxId,
}

/// One request to a group, and the members that have given the answer that was hoped for.
struct Round {
    id: u64,
    group: GroupId,
    members: Vec<PublicKey>,
    agreeing: BTreeSet<PublicKey>,
}

impl Round {
    fn start(shared: &mut Shared, request: &Request) -> Self {
        let (id, group) =
            (shared.request_id(), shared.roster().group(position_of(&request.address())));
        for seat in group.members() {
            shared.outbox.send(seat.peer(), Message::request(id, group.id(), request.clone()));
        }
        let members = group.members().iter().map(|seat| seat.key).collect();
        Self { id, group: group.id(), members, agreeing: BTreeSet::new() }
    }

    /// Returns whether a majority have agreed.
    fn add(&mut self, shared: &Shared, from: PublicKey, named: GroupId) -> bool {
        self.agreeing.extend((named == self.group && self.members.contains(&from)).then_some(from));
        self.agreeing.len() >= shared.network.quorum().majority()
    }
}

pub(crate) struct Tombstones {
    looks: Recent<u64, (Round, Ticket)>,
    /// The latest attempt to lay its own.
    laying: Option<Round>,
    work: u64,
    is_laid: bool,
}

fn tweak(node: &PublicKey) -> Hash {
    hash("thistle/tombstone", node)
}

/// The key of the slot in which `node` would leave its tombstone. Its jurors may have to read that.
pub fn tombstone_key(node: &PublicKey) -> Option<PublicKey> {
    node.tweaked(&tweak(node))
}

impl Tombstones {
    pub fn new() -> Self {
        Self { looks: Recent::new(REMEMBERED_LOOKS), laying: None, work: BASE_WORK, is_laid: false }
    }

    /// Whether this node is retiring, and a majority have yet to store that.
    pub fn owes_one(&self, shared: &Shared) -> bool {
        shared.records.is_retiring() && !shared.membership.keeps_seat() && !self.is_laid
    }

    pub fn tick(&mut self, shared: &mut Shared) {
        if self.owes_one(shared) {
            let secret = shared.secret.tweaked(&tweak(&shared.key));
            let (owner, promise) =
                (secret.public(), Promise::new(shared.network.id(), &secret, BALLOT));
            let nonce = puzzle::solve(&toll_subject(&owner, BALLOT), self.work);
            self.laying = Some(Round::start(shared, &Request::Prepare { owner, promise, nonce }));
        }
    }

    /// Looks for the tombstone of `node`, once. Its petition is repeated until it is answered.
    pub fn look(&mut self, shared: &mut Shared, node: PublicKey, ticket: Ticket) {
        if let Some(owner) = tombstone_key(&node) {
            let round = Round::start(shared, &Request::Peek(owner));
            self.looks.insert(round.id, (round, ticket));
        }
    }

    /// Takes any reply. Returns a ticket if a majority have found no tombstone for it.
    pub fn hear(
        &mut self,
        shared: &Shared,
        from: PublicKey,
        (id, group): (u64, GroupId),
        reply: &Reply,
    ) -> Option<Ticket> {
        let laying = self.laying.as_mut().filter(|round| round.id == id);
        match (reply, laying) {
            (Reply::Slot { .. }, Some(round)) => self.is_laid |= round.add(shared, from, group),
            (Reply::Refused(Refusal::Toll { work }), Some(_)) => {
                self.work = self.work.max(MODERATE_WORK.min(*work))
            }
            (Reply::Slot { slot, spent: None }, None) if slot.highest().is_none() => {
                let (mut round, ticket) = self.looks.remove(&id)?;
                if round.add(shared, from, group) {
                    return Some(ticket);
                }
                self.looks.insert(id, (round, ticket));
            }
            _ => {}
        }
        None
    }
}
