//! A stand-in for a node: it keeps what it is sent, checks little, and talks to no other node.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{PublicKey, SecretKey, puzzle};
use thistle_money::{Address, NetworkId, Note, Spend};
use thistle_overlay::{GroupId, Roster, Stage};
use thistle_protocol::inbox::{self, NoteId};
use thistle_protocol::limits::{FIRST_NOTES, MAX_NOTE_IDS};
use thistle_protocol::slot::Slot;
use thistle_protocol::{
    Acknowledgement, Held, Record, Refusal, Reply, Request, SpendState, Statement, Time,
    position_of,
};

/// Turns the replies that an honest member would give into those that are sent.
pub type Script = Box<dyn FnMut(&Request, Vec<Reply>) -> Vec<Reply>>;

pub struct Member {
    pub secret: SecretKey,
    pub network: NetworkId,
    pub roster: Rc<Roster>,
    pub records: BTreeMap<Address, Record>,
    pub slots: BTreeMap<PublicKey, Slot>,
    pub notes: BTreeMap<NoteId, Note>,
    pub watchers: Vec<u64>,
    pub toll: u64,
    pub script: Option<Script>,
    pub is_down: bool,
    pub delay: Duration,
    /// How long a request takes it. Requests queue behind each other.
    pub service: Duration,
    pub busy_until: Time,
    pub heard: Vec<Request>,
}

impl Member {
    pub fn new(secret: SecretKey, network: NetworkId, roster: Rc<Roster>) -> Self {
        Self {
            secret,
            network,
            roster,
            records: BTreeMap::new(),
            slots: BTreeMap::new(),
            notes: BTreeMap::new(),
            watchers: Vec::new(),
            toll: 1,
            script: None,
            is_down: false,
            delay: Duration::ZERO,
            service: Duration::ZERO,
            busy_until: Time(0),
            heard: Vec::new(),
        }
    }

    pub fn lie(&mut self, script: impl FnMut(&Request, Vec<Reply>) -> Vec<Reply> + 'static) {
        self.script = Some(Box::new(script));
    }

    pub fn hold(&mut self, spend: &Spend, is_saved: bool) {
        self.records.insert(spend.address(), record(spend, is_saved));
    }

    /// The replies, each with the id that it quotes and the group that it names.
    pub fn answer(
        &mut self,
        id: u64,
        believed: GroupId,
        request: Request,
    ) -> Vec<(u64, GroupId, Reply)> {
        if request == Request::Introduce {
            let is_member = self.roster.get(&self.secret.public()).is_some();
            return vec![(id, GroupId::NONE, Reply::Introduced { other: None, is_member })];
        }
        let position = position_of(&request.address());
        let group = self.roster.group(position);
        let is_lookup = matches!(request, Request::Locate(_));
        let mut replies = Vec::new();
        if !is_lookup && group.contains(&self.secret.public()) {
            replies = self.serve(id, group.id(), &request);
        } else if !is_lookup {
            replies.push(Reply::Refused(Refusal::NotSealed));
        }
        if is_lookup || believed != group.id() {
            replies.push(Reply::Zone(Box::new(self.roster.zone(position))));
        }
        if let Some(script) = &mut self.script {
            replies = script(&request, replies);
        }
        let mut sent = Vec::new();
        if let (Request::Post { note, .. }, Some(Reply::Done)) = (&request, replies.first()) {
            let push =
                |watcher: &u64| (*watcher, group.id(), Reply::Notes(vec![Note::clone(note)]));
            sent.extend(self.watchers.iter().map(push));
        }
        sent.extend(replies.into_iter().map(|reply| match reply {
            Reply::Zone(_) | Reply::Refused(Refusal::NotSealed | Refusal::Busy) => {
                (id, GroupId::NONE, reply)
            }
            _ => (id, group.id(), reply),
        }));
        self.heard.push(request);
        sent
    }

    fn serve(&mut self, id: u64, group: GroupId, request: &Request) -> Vec<Reply> {
        let address = request.address();
        vec![match request {
            Request::Write { spend, .. } => return self.write(group, spend),
            Request::Read(_) | Request::ReadSpend(..) => {
                Reply::Record(self.records.get(&address).cloned().map(Box::new))
            }
            Request::Check { .. } => {
                Reply::State(self.records.get(&address).map_or(SpendState::Absent, Record::state))
            }
            Request::Burn(proof) => {
                self.records.get_mut(&address).map_or(Reply::Refused(Refusal::NoRecord), |record| {
                    record.rival = [proof.first, proof.second]
                        .into_iter()
                        .find(|signed| signed.tx != record.tx);
                    Reply::Done
                })
            }
            Request::Prepare { owner, .. }
            | Request::Accept { owner, .. }
            | Request::Peek(owner) => self.slot(*owner, request),
            Request::Post { note, nonce, .. } => {
                if !puzzle::meets(
                    &inbox::toll_subject(&address, NoteId::of(note)),
                    *nonce,
                    self.toll,
                ) {
                    return vec![Reply::Refused(Refusal::Toll { work: self.toll })];
                }
                self.notes.insert(NoteId::of(note), Note::clone(note));
                Reply::Done
            }
            Request::List { after, watch, .. } => {
                let mut notes = Vec::new();
                if *watch && !self.watchers.contains(&id) {
                    self.watchers.push(id);
                    notes.extend(self.notes.values().take(FIRST_NOTES).cloned());
                }
                let mut ids = self.notes.keys().copied().filter(|id| Some(*id) > *after);
                Reply::NoteIds {
                    ids: ids.by_ref().take(MAX_NOTE_IDS).collect(),
                    more: ids.next().is_some(),
                    notes,
                }
            }
            Request::Take { ids, .. } => {
                Reply::Notes(ids.iter().filter_map(|id| self.notes.get(id).cloned()).collect())
            }
            Request::Clear(clearance, _) => {
                self.notes.retain(|id, _| !clearance.ids.contains(id));
                Reply::Done
            }
            _ => panic!("no test sends {request:?}"),
        }]
    }

    fn write(&mut self, group: GroupId, spend: &Spend) -> Vec<Reply> {
        let (address, signed) = (spend.address(), spend.signed().unwrap());
        let held = self.records.entry(address).or_insert_with(|| record(spend, true));
        if held.tx != signed.tx {
            held.rival = Some(signed);
        }
        if let Some(proof) = held.burn_proof() {
            return vec![Reply::Burnt(Box::new(proof))];
        }
        let statement = Statement { address, tx: signed.tx, group };
        let mut signatures =
            Acknowledgement::sign_all(self.network, &self.secret, Stage::FOUNDER, &[statement]);
        vec![Reply::Acknowledged(Box::new(signatures.remove(0)))]
    }

    fn slot(&mut self, owner: PublicKey, request: &Request) -> Reply {
        let slot = self.slots.entry(owner).or_insert_with(|| Slot::empty(owner));
        let spent = self.records.get(&Address::of(&owner)).and_then(Record::signed);
        match request {
            Request::Prepare { promise, .. } if Some(promise.ballot) > slot.highest() => {
                slot.promised = Some(*promise)
            }
            Request::Accept { proposal, .. }
                if Some(proposal.ballot) >= slot.highest() && spent.is_none() =>
            {
                (slot.promised, slot.accepted) = (None, Some((**proposal).clone()));
                return Reply::Done;
            }
            _ => {}
        }
        Reply::Slot { slot: Box::new(slot.clone()), spent }
    }
}

pub fn record(spend: &Spend, is_saved: bool) -> Record {
    let held = if is_saved {
        Held::Marked(spend.compact(), None)
    } else {
        Held::Whole(Box::new(spend.clone()))
    };
    Record { tx: spend.signed().unwrap().tx, held, rival: None }
}
