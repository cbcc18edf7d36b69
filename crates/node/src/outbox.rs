//! Messages on their way out, and the rule that nothing is promised before it is durable.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use foldhash::HashMap;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::NetworkId;
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::{Acknowledgement, Message, Recent, Reply, Stance, Statement};
use thistle_rules::Pledge;

use crate::signatures::Signatures;

/// Where the replies to one request go.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub peer: Peer,
    pub id: u64,
    /// The group that it believes in, or was last told of.
    pub group: GroupId,
    /// It asked before this node could serve it. Its spend is taken, but not acknowledged.
    pub is_too_early: bool,
}

impl Asker {
    pub fn reply(&self, group: GroupId, body: Reply) -> Message {
        Message::Reply { id: self.id, group, body }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (self.peer.key, self.id) == (other.peer.key, other.id)
    }
}

/// So many acknowledgements are given again without a new signature. All the recipients of a transaction ask
/// after one settle, and so does the next payer.
const REMEMBERED_ACKNOWLEDGEMENTS: usize = 448;

/// A reply that waits for its signatures.
enum Unsigned {
    Acknowledged(Pledge),
    Settle { group: GroupId, settle: Stance<Pledge>, parent: Stance<Pledge> },
}

impl Unsigned {
    fn pledges(&self) -> impl Iterator<Item = Pledge> {
        let of = |stance: &Stance<Pledge>| {
            if let Stance::Speaks(it) = stance { Some(*it) } else { None }
        };
        match self {
            Self::Acknowledged(pledge) => [Some(*pledge), None],
            Self::Settle { settle, parent, .. } => [of(settle), of(parent)],
        }
        .into_iter()
        .flatten()
    }
}

/// A statement names its group, and so its signer's incarnation too.
fn name(pledge: &Pledge) -> (Statement, bool) {
    (pledge.statement(), pledge.is_vouch())
}

pub(crate) struct Outbox {
    own_key: PublicKey,
    ready: VecDeque<(Peer, Message)>,
    /// To this node itself, as a member of a parent's group.
    looped: VecDeque<(Peer, Message)>,
    awaiting_sync: Vec<(Peer, Message)>,
    /// What need wake nobody, and how many of the first no longer wait for the sync.
    quiet: VecDeque<(Peer, Message)>,
    quiet_ready: usize,
    unsigned: Vec<(Asker, Unsigned)>,
    signed: Recent<(Statement, bool), Rc<Acknowledgement>>,
}

impl Outbox {
    pub fn new(own_key: PublicKey) -> Self {
        Self {
            own_key,
            ready: VecDeque::new(),
            looped: VecDeque::new(),
            awaiting_sync: Vec::new(),
            quiet: VecDeque::new(),
            quiet_ready: 0,
            unsigned: Vec::new(),
            signed: Recent::new(REMEMBERED_ACKNOWLEDGEMENTS),
        }
    }

    /// Sends `message` once this turn's writes are durable.
    pub fn send(&mut self, to: Peer, message: Message) {
        self.awaiting_sync.push((to, message));
    }

    /// The same, for a message that can wait for its recipient's next turn.
    pub fn send_quietly(&mut self, to: Peer, message: Message) {
        if to.key == self.own_key {
            self.send(to, message)
        } else {
            self.quiet.push_back((to, message))
        }
    }

    /// Sends a message that rests on no write of this turn.
    pub fn send_now(&mut self, to: Peer, message: Message) {
        let queue = if to.key == self.own_key { &mut self.looped } else { &mut self.ready };
        queue.push_back((to, message));
    }

    /// Has this node take `message` as if `from` had sent it.
    pub fn loop_back(&mut self, from: Peer, message: Message) {
        self.looped.push_back((from, message));
    }

    /// Sends a signed acknowledgement once this turn's writes are durable.
    pub fn acknowledge(&mut self, asker: Asker, pledge: Pledge) {
        self.unsigned.push((asker, Unsigned::Acknowledged(pledge)));
    }

    /// The same for the answer to a settle.
    pub fn answer_settle(
        &mut self,
        asker: Asker,
        group: GroupId,
        settle: Stance<Pledge>,
        parent: Stance<Pledge>,
    ) {
        self.unsigned.push((asker, Unsigned::Settle { group, settle, parent }));
    }

    /// Lets go of everything that waited for the sync.
    pub fn release(&mut self, network: NetworkId, secret: &SecretKey, own: &mut Signatures) {
        let mut released = std::mem::take(&mut self.awaiting_sync);
        released.drain(..).for_each(|(to, message)| self.send_now(to, message));
        self.awaiting_sync = released;
        self.quiet_ready = self.quiet.len();
        if !self.unsigned.is_empty() {
            self.release_signed(network, secret, own);
        }
    }

    #[inline(never)]
    fn release_signed(&mut self, network: NetworkId, secret: &SecretKey, own: &mut Signatures) {
        let unsigned = std::mem::take(&mut self.unsigned);
        let signed =
            self.sign(network, secret, own, unsigned.iter().flat_map(|(_, it)| it.pledges()));
        let sign = |pledge: Pledge| Box::new(Acknowledgement::clone(&signed[&name(&pledge)]));
        for (asker, unsigned) in unsigned {
            let (group, body) = match unsigned {
                Unsigned::Acknowledged(it) => (it.statement().group, Reply::Acknowledged(sign(it))),
                Unsigned::Settle { group, settle, parent } => {
                    (group, Reply::Settle { settle: settle.map(sign), parent: parent.map(sign) })
                }
            };
            self.send_now(asker.peer, asker.reply(group, body));
        }
    }

    /// An acknowledgement for each of `pledges`. Those that were not signed lately are signed together.
    fn sign(
        &mut self,
        network: NetworkId,
        secret: &SecretKey,
        own: &mut Signatures,
        pledges: impl Iterator<Item = Pledge>,
    ) -> HashMap<(Statement, bool), Rc<Acknowledgement>> {
        let (mut all, mut new) = (HashMap::default(), BTreeMap::<_, Vec<_>>::new());
        for pledge in pledges {
            if let Some(earlier) = self.signed.get(&name(&pledge)) {
                all.insert(name(&pledge), earlier.clone());
            } else {
                new.entry(pledge.stage()).or_default().push(name(&pledge));
            }
        }
        for (stage, mut names) in new {
            names.sort_unstable();
            names.dedup();
            let signed = Acknowledgement::sign_with_vouches(network, secret, stage, &names);
            for batch in signed.chunk_by(|one, next| one.signature == next.signature) {
                own.note_own(batch[0].batch_item(network));
            }
            for (name, signed) in names.into_iter().zip(signed.into_iter().map(Rc::new)) {
                self.signed.insert(name, signed.clone());
                all.insert(name, signed);
            }
        }
        all
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.signed.age();
        self.ready.shrink_to_fit();
        self.looped.shrink_to_fit();
        self.awaiting_sync.shrink_to_fit();
    }

    pub fn queued(&self) -> usize {
        self.quiet.len()
            + self.ready.len()
            + self.looped.len()
            + self.awaiting_sync.len()
            + self.unsigned.len()
    }

    pub fn poll(&mut self) -> Option<(Peer, Message)> {
        self.ready.pop_front().or_else(|| self.poll_quiet())
    }

    pub fn poll_quiet(&mut self) -> Option<(Peer, Message)> {
        self.quiet_ready = self.quiet_ready.checked_sub(1)?;
        self.quiet.pop_front()
    }

    pub fn poll_looped(&mut self) -> Option<(Peer, Message)> {
        self.looped.pop_front()
    }

    pub fn has_looped(&self) -> bool {
        !self.looped.is_empty()
    }
}
