//! Listens to every message, and picks out what nodes have vouched for.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem::{Discriminant, discriminant};

use thistle_crypto::PublicKey;
use thistle_membership::wire;
use thistle_money::{Address, Genesis, Parents, Spend, TxId};
use thistle_overlay::GroupId;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{Message, Notice, Reply, Request, SpendState};
use thistle_world::{Envelope, Id};

use super::Subject;

/// What a machine has said.
pub enum Word {
    /// It has made the subject durable, as a sealed member of this group.
    Vouches(Subject, GroupId),
    /// It has shown a reader this record, as a sealed member of this group.
    Shows(Address, SpendVersion, GroupId),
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
    /// Where draws were offered.
    pub draws: BTreeSet<Address>,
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
        }
    }

    pub fn listen(&mut self, Envelope { from, to, message, .. }: &Envelope) {
        let word = match message {
            Message::Membership(bytes) if bytes.get(..2) == Some(&self.bulletin[..2]) => {
                Word::Bulletin
            }
            Message::Notice(Notice::StandingBy { .. }) => Word::StandsBy(*to),
            Message::Request { id, body, .. } => return self.note_request(*from, *id, body),
            Message::Reply { id, group, body } => match (body, self.requests.get(&(*to, *id))) {
                (Reply::Acknowledged(signed), _) => {
                    let statement = signed.statement;
                    Word::Vouches(Subject::Spend(statement.address, statement.tx), statement.group)
                }
                (Reply::Done, Some((_, Some(subject)))) => Word::Vouches(*subject, *group),
                (Reply::State(SpendState::Marked(tx)), Some((asked, _))) if asked.len() == 1 => {
                    Word::Vouches(Subject::Spend(asked[0], *tx), *group)
                }
                (Reply::Record(Some(record)) | Reply::Doubted(record), _) => {
                    Word::Shows(record.held.key().address(), SpendVersion::of(record), *group)
                }
                _ => return,
            },
            _ => return,
        };
        self.words.push((*from, word));
    }

    fn note_request(&mut self, from: Id, id: u64, request: &Request) {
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
            self.leads.extend(spend.transaction().map(|_| (spend.address(), checked.signed.tx)));
            self.draws.extend(spend.inputs()[0].is_of_draw().then(|| spend.address()));
            self.parents
                .entry((spend.address(), checked.signed.tx))
                .or_default()
                .insert(checked.parents);
        }
    }
}
