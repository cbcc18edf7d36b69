//! Listens to every message, and picks out what nodes have vouched for.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem::{Discriminant, discriminant};

use thistle_crypto::PublicKey;
use thistle_membership::wire;
use thistle_money::{Address, Genesis, Lock, Parents, Spend, TxId};
use thistle_overlay::GroupId;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{
    Acknowledgement, Message, Notice, Reply, Request, SpendState, Stance, Statement,
};
use thistle_ticket::Waived;
use thistle_world::{Envelope, Id};

use super::Subject;

/// What a machine has said.
pub enum Word {
    /// It has made the subject durable, as a sealed member of this group.
    Vouches(Subject, GroupId),
    /// It has shown a reader this record, as a sealed member of this group.
    Shows(Address, SpendVersion, GroupId),
    /// It is the first to send this settle.
    Sends(Lock),
    /// It has signed a vouch. The flag says that the request had the settle.
    Backs(Statement, bool),
    /// It has answered this node's notice of leaving.
    StandsBy(Id),
    /// It has sent a bulletin.
    Bulletin,
    /// It has sent a wallet's public key.
    Betrays(PublicKey),
}

pub struct Tap {
    genesis: Genesis,
    wallet_keys: Vec<PublicKey>,
    /// An encoded bulletin. All begin with the same version and kind.
    bulletin: Vec<u8>,
    /// Since the oracle last looked.
    pub words: Vec<(Id, Word)>,
    /// What the request with this sender and id is about.
    requests: HashMap<(Id, u64), (Vec<Address>, Option<Subject>)>,
    /// For each well-formed spend that was offered, the parents of each witness that came with it.
    pub parents: BTreeMap<(Address, TxId), BTreeSet<Option<Parents>>>,
    /// The offered spends that hold their whole transaction.
    pub leads: BTreeSet<(Address, TxId)>,
    /// The settles that were sent, by address.
    pub settles: BTreeMap<Address, Lock>,
    /// The sender and id of each request that had a settle, and that settle's parent.
    settle_requests: HashSet<(Id, u64, Address, TxId)>,
    /// The locks of each transaction that was offered.
    pub locks: BTreeMap<TxId, Vec<Lock>>,
    /// All that anyone has signed, by whether it is a vouch and by signer.
    pub signed: BTreeMap<(Statement, bool, PublicKey), Acknowledgement>,
    /// Where draws were offered.
    pub draws: BTreeSet<Address>,
    /// The pardons that were offered, by the draw that each names.
    pub pardons: BTreeMap<(Address, TxId), (Address, TxId)>,
    /// Requests that were searched for wallet keys. The copies sent to other members are alike.
    searched: HashSet<(Address, Discriminant<Request>, Option<Subject>)>,
    /// Notes that their owner has asked anyone to drop.
    pub cleared: BTreeSet<Subject>,
}

impl Tap {
    pub fn new(genesis: Genesis, wallet_keys: Vec<PublicKey>) -> Self {
        let (words, requests, parents, draws, leads, searched, cleared) = Default::default();
        let bulletin = wire::Message::Bulletin { depth: 0, facts: Vec::new() }.encode();
        Self {
            genesis,
            wallet_keys,
            bulletin,
            words,
            requests,
            parents,
            draws,
            leads,
            searched,
            cleared,
            pardons: BTreeMap::new(),
            settles: BTreeMap::new(),
            settle_requests: HashSet::new(),
            locks: BTreeMap::new(),
            signed: BTreeMap::new(),
        }
    }

    pub fn listen(&mut self, Envelope { from, to, message, .. }: &Envelope) {
        let word = match message {
            Message::Membership(bytes) if bytes.get(..2) == Some(&self.bulletin[..2]) => {
                Word::Bulletin
            }
            Message::Notice(Notice::StandingBy { .. }) => Word::StandsBy(*to),
            Message::Request { id, body, .. } => {
                return self.note_request(*from, *id, body.inner());
            }
            Message::Reply { id, body: Reply::Acknowledged(signed), .. } => {
                return self.note_signed(*from, (*to, *id), signed);
            }
            Message::Reply { id, body: Reply::Settle { settle, parent }, .. } => {
                for stance in [parent, settle] {
                    if let Stance::Speaks(signed) = stance {
                        self.note_signed(*from, (*to, *id), signed);
                    }
                }
                return;
            }
            Message::Reply { id, group, body } => match (body, self.requests.get(&(*to, *id))) {
                (Reply::Done, Some((_, Some(subject)))) => Word::Vouches(*subject, *group),
                // A stalled member's word to a client, which counts for nothing. Its mark is read from its log.
                (Reply::State(_), _) if *group == GroupId::NONE => return,
                (Reply::State(SpendState::Marked(tx)), Some((asked, _))) if asked.len() == 1 => {
                    Word::Vouches(Subject::Spend(asked[0], *tx), *group)
                }
                (Reply::Record(Some(record)) | Reply::Doubted(record), _) => {
                    Word::Shows(record.address(), SpendVersion::of(record), *group)
                }
                _ => return,
            },
            _ => return,
        };
        self.words.push((*from, word));
    }

    fn note_signed(&mut self, from: Id, (asker, id): (Id, u64), signed: &Acknowledgement) {
        let statement @ Statement { address, tx, group } = signed.statement;
        self.words.push((from, Word::Vouches(Subject::Spend(address, tx), group)));
        if signed.is_vouch() {
            let is_asked = self.settle_requests.contains(&(asker, id, address, tx));
            self.words.push((from, Word::Backs(statement, is_asked)));
        }
        self.signed
            .entry((statement, signed.is_vouch(), signed.signer))
            .or_insert_with(|| signed.clone());
    }

    fn note_request(&mut self, from: Id, id: u64, request: &Request) {
        if let Some(lock) = settle_in(request) {
            self.settle_requests.insert((from, id, lock.key.address(), lock.tx));
            if self.settles.insert(lock.address(), lock).is_none() {
                self.words.push((from, Word::Sends(lock)));
            }
        }
        let (address, mut subject) = (request.address(), None);
        let is_known =
            self.requests.get(&(from, id)).is_some_and(|(asked, _)| asked.contains(&address));
        if is_known && id != 0 {
            return;
        }
        match request {
            Request::Write { spend, .. } => self.note_spend(spend),
            Request::Accept { proposal, .. } => {
                subject = Some(Subject::Intent(address, proposal.ballot))
            }
            Request::Post { note, .. } => subject = Some(Subject::Note(address, NoteId::of(note))),
            Request::Clear(order, keeper) => {
                for inbox in keeper.iter().map(|it| it.clearance(order).0).chain([address]) {
                    self.cleared.extend(order.ids.iter().map(|id| Subject::Note(inbox, *id)));
                }
            }
            _ => {}
        }
        if !self.wallet_keys.is_empty()
            && self.searched.insert((address, discriminant(request), subject))
        {
            let bytes = borsh::to_vec(request).expect("a request has an encoding");
            let found = self
                .wallet_keys
                .iter()
                .filter(|key| bytes.array_windows().any(|window| *window == key.0));
            self.words.extend(found.map(|key| (from, Word::Betrays(*key))));
        }
        if !is_known {
            self.requests.entry((from, id)).or_insert((Vec::new(), subject)).0.push(address);
        }
    }

    fn note_spend(&mut self, spend: &Spend) {
        if let Ok(checked) = spend.check(&self.genesis) {
            let tx = checked.signed.tx;
            self.locks
                .insert(tx, spend.inputs().iter().map(|it| Lock { key: it.key, tx }).collect());
            self.leads.extend(spend.transaction().map(|_| (spend.address(), checked.signed.tx)));
            self.draws.extend(spend.inputs()[0].is_of_draw().then(|| spend.address()));
            if let Some(Waived { address, but: Some(draw), .. }) = Waived::before(spend) {
                self.pardons.insert((address, draw), (spend.address(), tx));
            }
            self.parents
                .entry((spend.address(), checked.signed.tx))
                .or_default()
                .insert(checked.parents);
        }
    }
}

/// The settle that `request` sends.
pub fn settle_in(request: &Request) -> Option<Lock> {
    match request {
        Request::Settle { lock, .. } => Some(*lock),
        Request::Write { spend, has_settle: true, .. } => {
            Some(Lock { key: spend.key, tx: spend.signed().ok()?.tx })
        }
        _ => None,
    }
}
