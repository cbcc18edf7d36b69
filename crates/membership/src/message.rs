//! What nodes say to each other about membership. The transport authenticates the sender.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, Signature};
use thistle_overlay::{Peer, Position, Prefix};
use thistle_protocol::{Acknowledgement, Level};
use thistle_ticket::Admission;

use crate::adopting::polls::{Agreement, Question};
use crate::adopting::surroundings::Surroundings;
use crate::levels::{Announcement, Proof};
use crate::own_seat::stamps::Stamp;
use crate::roster::fact::{Certificate, Fact, Vouch};
use crate::spreading::batches::Word;

/// The first byte of every message.
const VERSION: u8 = 1;
/// The most facts in one message: about 30 KB.
pub const MAX_FACTS: usize = 512;
/// Larger messages are dropped unread. A fact with an IPv6 address takes 71 bytes, and its surroundings 4.
const MAX_MESSAGE_BYTES: usize = 76 * MAX_FACTS;
/// A comparison divides a prefix by this many bits at each step.
pub const STEP_BITS: u8 = 4;

/// The sums of the parts of a prefix, in order.
pub type Sums = [u128; 1 << STEP_BITS];

/// The positions from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// The lowest.
    pub first: Position,
    /// The highest.
    pub last: Position,
}

impl From<Prefix> for Span {
    fn from(prefix: Prefix) -> Self {
        Self { first: prefix.first(), last: prefix.last() }
    }
}

/// Which facts are meant. In a network that is too young to have old ones, both mean all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Extent {
    /// Those that every node holds: of live seats, and of idle ones that are not old.
    Current,
    /// The old ones too, which only nearby nodes keep.
    Whole,
}

/// Why rosters are being compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Need {
    /// They probably differ in a few facts at most.
    Routine,
    /// They differ all over, so large lists are cheaper than further steps.
    Bulk,
    /// Requests are waiting. Send certificates too, and compare in the other direction as well.
    Mutual,
    /// The same, in this direction only.
    Urgent,
    /// The sender wants to know that they do not differ. If so, send your own sum. If not, nothing.
    Concurrence,
}

/// One message. Every `id`, `nonce` and `run` is random, and comes back in the answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Message {
    /// Your [knock](thistle_protocol::reach::Reason::Check) arrived.
    Pong { nonce: u64, levels: Announcement },
    /// A juror's hint that a seat has stopped answering.
    Silent { position: Position },

    /// Keep this for my next start.
    Stamp(Stamp),
    /// I have started: give my stamp back.
    Recall { run: u64 },
    /// Your newest stamp, if I have one.
    Recalled { run: u64, stamp: Option<Stamp> },

    /// A node asks its jury for a change to its own seat.
    Petition { fact: Fact, admission: Option<Box<Admission>> },
    /// Two acknowledgements that one incarnation must never have signed both of.
    Equivocation(Box<[Acknowledgement; 2]>),
    /// A juror has just checked the evidence. It binds nobody, and soon lapses.
    Endorse(Fact),
    /// A juror's lasting word that the fact must be adopted. `again` asks for the same in return.
    Vouch { fact: Fact, vouch: Vouch, again: bool },
    /// A new fact. With `relay`, pass it on to all who share that many bits of your position,
    /// or for 0 bits in your next [`Self::Batch`].
    /// The certificate is left out when another relay should have sent it.
    News { fact: Fact, certificate: Certificate, relay: Option<u8> },

    /// My sum under a prefix. If yours differs, send [`Self::Parts`] or [`Self::Facts`].
    Compare { extent: Extent, prefix: Prefix, sum: u128, need: Need },
    /// My sums under the parts of that prefix.
    Parts { extent: Extent, prefix: Prefix, sums: Box<Sums>, need: Need },
    /// All my facts under that prefix, or those that are newer than your sum.
    Facts(Vec<Fact>),
    /// Which of these do you hold?
    Ask { id: u64, facts: Vec<Fact> },
    /// One answer for each.
    Holds { id: u64, held: Vec<bool> },

    /// Send the digest of the first page of your roster in `span`, and perhaps the page itself.
    Fetch { id: u64, extent: Extent, span: Span, with_facts: bool },
    /// That page. It lacks the idle seats that are dated before `cutoff`.
    Page { id: u64, cutoff: u16, digest: Hash, facts: Option<Vec<Fact>> },

    /// This node may have moved to this address.
    Sighted(Peer),
    /// Where do you say that you are?
    Locate { nonce: u64 },
    /// Here.
    Located { nonce: u64, address: SocketAddr },

    /// No group confirms these facts of yours. Send the certificates that you have.
    Prove(Vec<Fact>),

    /// Has a group of yours at this position ever held `f+1` of these nodes?
    WereGrouped { id: u64, position: Position, keys: Vec<PublicKey> },
    /// Yes.
    Grouped { id: u64 },

    /// I hold these, and relay them for all who share `depth` bits of my position.
    Bulletin { depth: u8, facts: Vec<(Fact, Surroundings)> },

    /// I run, but not as the incarnation in the roster, so I vote nowhere.
    Absent,
    /// A juror is about to endorse this member's eviction.
    Failing { position: Position },

    /// All my current facts under that prefix. Any other seat there that is dated before `cutoff` may have left.
    Listed { prefix: Prefix, cutoff: u16, facts: Vec<Fact> },
    /// Send your left facts for these seats.
    Seek(Vec<Position>),
    /// Send your fact about me, since I know neither it nor my position.
    SeekOwn,
    /// Those that I have.
    Found(Vec<Fact>),

    /// [`Self::Sighted`], in the mover's own words, for an address that is less public than its seat's.
    Withdrawn(Peer, Signature),

    /// You are left behind, for lack of this level. Ask the group at this position.
    Switched { level: Level, position: Position },

    /// Have you these members?
    AskMembers(Vec<Question>),
    /// An answer for each id.
    Members(Vec<(u64, Agreement)>),

    /// Sign that this level is due, as your pong says.
    AskDue { level: Level },
    /// My word for that, and the proof on which I have switched to it, if I have.
    Due { level: Level, word: Signature, proof: Option<Proof> },

    /// I have adopted these, and tell them for all who share `depth` bits of my position. From level 2.
    Batch { depth: u8, words: Vec<Word> },
}

impl Message {
    /// The version, and then the message in borsh.
    pub fn encode(&self) -> Vec<u8> {
        thistle_store::encode(&(VERSION, self))
    }

    /// `None` if the bytes are malformed, too many or of another version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [VERSION, rest @ ..] if rest.len() <= MAX_MESSAGE_BYTES => borsh::from_slice(rest).ok(),
            _ => None,
        }
    }
}
