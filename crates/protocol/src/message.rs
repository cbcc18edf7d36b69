//! The envelope, and the requests that a group serves.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey};
use thistle_money::{
    Address, BurnProof, Compact, Deposit, Hint, Lock, Note, OneTimeKey, Signed, Spend,
};
use thistle_overlay::{GroupId, Peer, Position, Prefix, Seat, Zone};
use thistle_ticket::{DrawReply, DrawRequest};

use crate::inbox::{Clearance, Countersignature, NoteId, Pass};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::slot::{Known, Promise, Proposal, Slot};
use crate::{
    Acknowledgement, Level, News, Record, Refusal, Scanned, ShortCertificate, ShortId, SpendState,
    Stance, Unknown, handover, reach, replication, stalls, stream, trimmed,
};

/// Everything that travels. Any message may be lost, repeated or late, and repeating a request is
/// harmless.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A request to one member of a group.
    Request {
        /// Unpredictable, so that a reply that quotes it is fresh. A resend keeps it.
        id: u64,
        /// The group that the sender believes in. A node that disagrees also sends its zone.
        group: GroupId,
        /// For how long the sender has wanted this. Members that cannot serve everything serve the
        /// oldest, and so they all serve the same.
        waited_ms: u32,
        /// The [digest](stalls::Stalls::digest) of the stalled cells that a client believes in. A node
        /// that disagrees also sends its list.
        stalls: Option<u32>,
        /// What is asked.
        body: Request,
    },
    /// One of possibly several replies to a request.
    Reply {
        /// The request's id.
        id: u64,
        /// The group in which the sender is sealed at the request's address. It is
        /// [`GroupId::NONE`] in a reply that needs no seal and counts toward no quorum.
        group: GroupId,
        /// The answer.
        body: Reply,
    },
    /// Copying of records between neighbours.
    Replication(replication::Message),
    /// Sealing and release.
    Handover(handover::Message),
    /// Roster upkeep, in the encoding of `thistle-membership`.
    Membership(Vec<u8>),
    /// Between a node that is about to retire and those that will take its place.
    Notice(Notice),
    /// Tests of an address.
    Reach(reach::Message),
    /// Word of stalled cells.
    Stalls(stalls::Message),
    /// Part of a long message. Drivers deal with it themselves.
    Stream(stream::Message),
    /// What a driver could not decode. It travels as it is, with no tag, so it stays the last variant.
    Unknown(Unknown),
}

/// It only bears on when nodes come and go. No rule of the handover rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The sender is about to retire or stand aside.
    Leaving,
    /// The answer.
    StandingBy {
        /// The sender has copied the cells that it would enter, or has long been unable to.
        is_ready: bool,
    },
    /// The sender runs on the receiver's machine.
    SameMachine {
        /// A hash of that machine's secret and of both keys.
        proof: Hash,
        /// Asks for the same in return.
        again: bool,
    },
}

/// What a member can be asked. Any request may also get [`Reply::Refused`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Any node answers with [`Reply::Zone`].
    Locate(Address),
    /// Gets [`Reply::Acknowledged`] or [`Reply::Burnt`].
    Write {
        /// The spend, with its witness.
        spend: Box<Spend>,
        /// A certificate for each parent, in order. A member reads those that are left out, or do not fit.
        #[borsh(deserialize_with = "crate::bounded::first::<{ thistle_money::MAX_INPUTS }, _>")]
        parents: Vec<Option<ShortCertificate>>,
        /// The spend's settle comes with it, so the acknowledgement is to be a vouch.
        has_settle: bool,
    },
    /// Writes a burn back. Gets [`Reply::Done`], or [`Refusal::NoRecord`].
    Burn(Box<BurnProof>),
    /// Gets [`Reply::Record`] or [`Reply::Doubted`].
    Read(Address),
    /// The same for one spend of a burnt key, of which a member may have marked several.
    ReadSpend(Address, ShortId),
    /// The short read that a parent check makes. Gets [`Reply::State`]. If that is neither marked nor
    /// burnt, the member answers again should it change within [`HOLD`](crate::limits::HOLD).
    Check(Address),
    /// Gets [`Reply::Slot`]. The promise was given if the slot's highest ballot is this one.
    Prepare {
        /// The slot's owner.
        owner: PublicKey,
        /// The signed ballot.
        promise: Promise,
        /// Solves the puzzle of [`toll_subject`](crate::slot::toll_subject).
        nonce: u64,
    },
    /// Gets [`Reply::Done`], or [`Reply::Slot`] if it is outbid or the key is spent.
    Accept {
        /// The slot's owner.
        owner: PublicKey,
        /// The signed ballot and value.
        proposal: Box<Proposal>,
        /// Solves the puzzle of [`toll_subject`](crate::slot::toll_subject).
        nonce: u64,
    },
    /// Gets [`Reply::Slot`], and changes nothing.
    Peek(PublicKey),
    /// Gets [`Reply::Done`] once the note is durable.
    Post {
        /// The inbox.
        inbox: Address,
        /// The note.
        #[borsh(serialize_with = "trimmed::write", deserialize_with = "trimmed::read")]
        note: Box<Note>,
        /// Solves the puzzle of [`toll_subject`](crate::inbox::toll_subject).
        nonce: u64,
    },
    /// Gets [`Reply::NoteIds`].
    List {
        /// Shows that the sender owns the inbox.
        pass: Pass,
        /// Only ids above this one.
        after: Option<NoteId>,
        /// Also push each new note as [`Reply::Notes`], for [`WATCH`](crate::limits::WATCH).
        watch: bool,
    },
    /// Gets [`Reply::Notes`] with those of the notes that the member has.
    Take {
        /// Shows that the sender owns the inbox.
        pass: Pass,
        /// The notes wanted. None stands for the first few, or in release 0.6.0 for none.
        ids: Vec<NoteId>,
    },
    /// Clears the plain inbox, and the keeper's if it has signed. Gets [`Reply::Done`].
    Clear(Box<Clearance>, Option<Box<Countersignature>>),
    /// Where the node's operator is paid. Any node answers with [`Reply::Payout`].
    Payout,
    /// A step of a ticket's draw. Gets [`Reply::Draw`].
    Draw(Box<DrawRequest>),
    /// Lists one node's marked and burnt spends, for an audit. Gets [`Reply::Scanned`].
    Scan {
        /// Only addresses under this prefix.
        prefix: Prefix,
        /// Only addresses above this one.
        after: Option<Address>,
        /// Leave the digests out.
        is_brief: bool,
    },
    /// Shows that one incarnation acknowledged two transactions at one address, so that it is
    /// evicted. Any node answers with [`Reply::Done`].
    Accuse(Box<[Acknowledgement; 2]>),
    /// Which node a seed stands for now, and whether it is still a member. Gets [`Reply::Introduced`].
    Introduce,
    /// Shows that a key has signed a transaction. It burns the key if the member holds another spend
    /// of it, and otherwise changes nothing. Gets [`Reply::Done`].
    Show {
        /// The key.
        key: OneTimeKey,
        /// What it has signed.
        signed: Signed,
    },
    /// Whether a node key has a seat, in any stage. Any node answers with [`Reply::HasSeat`].
    HasSeat(PublicKey),
    /// The seats in the zone of a position that may be standing aside, however long they have. A
    /// member of that position's group answers with [`Reply::Seats`].
    StandingAside(Position),
    /// The seat at a position, which its group never forgets. Gets [`Reply::SeatAt`].
    SeatAt(Position),
    /// Writes a settle. Gets [`Reply::Settle`].
    Settle {
        /// What it spends.
        lock: Lock,
        /// The present group's vouches, without which no member marks it.
        vouches: Option<ShortCertificate>,
    },
    /// Gets [`Reply::Acknowledged`] if the settle at this address is marked within
    /// [`HOLD`](crate::limits::HOLD), and otherwise nothing.
    AwaitSettle(Address),
    /// Is pushed to those who watch the inbox as [`Reply::Hint`]. It is neither stored nor answered.
    Hint {
        /// The inbox.
        inbox: Address,
        /// The hint.
        hint: Box<Hint>,
        /// Solves the puzzle of [`hint_toll_subject`](crate::inbox::hint_toll_subject), at the base price.
        nonce: u64,
    },
    /// Any node answers with [`Reply::RosterSum`].
    RosterSum,
    /// The spends that one node has listed for these keys. Gets [`Reply::Spends`].
    Spends(Vec<OneTimeKey>),
    /// [`Self::Read`], as if nobody had marked this draw. Any sign of another gets [`Reply::Doubted`].
    ReadBeside(Address, ShortId),
    /// Asks the group at this address for [`Reply::Date`].
    Date(Address),
    /// A request for a slot, in which values leave out their known start. A slot is shown as a
    /// [`Reply::Abridged`]. A member that lacks the start of an `Accept`'s value only shows its slot.
    Abridged(Known, #[borsh(deserialize_with = "crate::slot::read_request")] Box<Request>),
    /// What one node has marked since this place in its log, for an auditor. Gets [`Reply::News`].
    News(Option<replication::Cursor>),
    /// Gets [`Reply::Arrivals`]. It spares the owner of a long inbox its listing.
    Arrivals {
        /// Shows that the sender owns the inbox.
        pass: Pass,
        /// The bookmark that each member has given, if it has.
        since: Vec<(PublicKey, u64)>,
    },
}

impl Request {
    /// A write with no certificates and no settle.
    pub fn write(spend: Box<Spend>) -> Self {
        Self::Write { spend, parents: Vec::new(), has_settle: false }
    }

    /// What it asks for, whether or not it is [abridged](Self::Abridged).
    pub fn inner(&self) -> &Self {
        if let Self::Abridged(_, inner) = self { inner } else { self }
    }

    /// The level that brought it. A node that is still below that refuses it as unsupported.
    pub fn level(&self) -> Level {
        match self {
            Self::Date(_) | Self::Abridged(..) | Self::News(_) | Self::Arrivals { .. } => {
                Level::SECOND
            }
            _ => Level::FIRST,
        }
    }

    /// The address whose group serves this request.
    pub fn address(&self) -> Address {
        match self {
            Self::Locate(address)
            | Self::Read(address)
            | Self::ReadSpend(address, _)
            | Self::ReadBeside(address, _)
            | Self::Check(address)
            | Self::Date(address)
            | Self::AwaitSettle(address)
            | Self::Hint { inbox: address, .. }
            | Self::Post { inbox: address, .. } => *address,
            Self::Write { spend, .. } => spend.address(),
            Self::Settle { lock, .. } => lock.address(),
            Self::Burn(proof) => proof.key.address(),
            Self::Show { key, .. } => key.address(),
            Self::HasSeat(key) => Address::of(key),
            Self::SeatAt(position) => {
                let mut bytes = [0; 32];
                bytes[..8].copy_from_slice(&position.0.to_be_bytes());
                Address(Hash(bytes))
            }
            Self::Prepare { owner, .. } | Self::Accept { owner, .. } | Self::Peek(owner) => {
                Address::of(owner)
            }
            Self::List { pass, .. } | Self::Take { pass, .. } | Self::Arrivals { pass, .. } => {
                Address::of(&pass.inbox)
            }
            Self::Clear(clearance, _) => Address::of(&clearance.inbox),
            Self::Payout
            | Self::Introduce
            | Self::RosterSum
            | Self::Scan { .. }
            | Self::Spends(_)
            | Self::News(_)
            | Self::StandingAside(_) => Address(Hash::default()),
            Self::Accuse(pair) => pair[0].statement.address,
            Self::Draw(request) => request.address(),
            Self::Abridged(_, inner) => inner.address(),
        }
    }
}

/// What a member can answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The zone of the request's address, by the sender's roster.
    Zone(Box<Zone>),
    /// The sender has durably marked the spend, and knows no rival.
    Acknowledged(Box<Acknowledgement>),
    /// The key signed two transactions, so the sender acknowledges neither.
    Burnt(Box<BurnProof>),
    /// The sender did nothing.
    Refused(Refusal),
    /// The change is durable.
    Done,
    /// What the sender holds at the address.
    Record(Option<Box<Record>>),
    /// The same, in short.
    State(SpendState),
    /// A slot as it stands.
    Slot {
        /// Its promise and value. Both are dropped once the key's spend is marked.
        slot: Box<Slot>,
        /// A transaction that the owner's key has signed, if the sender knows of one.
        spent: Option<Signed>,
    },
    /// A page of an inbox's ids, in order.
    NoteIds {
        /// At most [`MAX_NOTE_IDS`](crate::limits::MAX_NOTE_IDS).
        ids: Vec<NoteId>,
        /// There are more above the last.
        more: bool,
        /// The [first few](crate::limits::FIRST_NOTES) themselves, if the listing has started a watch.
        #[borsh(serialize_with = "trimmed::write_all", deserialize_with = "trimmed::read_all")]
        notes: Vec<Note>,
    },
    /// Notes that were taken or are pushed.
    Notes(
        #[borsh(serialize_with = "trimmed::write_all", deserialize_with = "trimmed::read_all")]
        Vec<Note>,
    ),
    /// Where the node's operator is paid, if it has said.
    Payout(Option<Box<Deposit>>),
    /// A step of a ticket's draw.
    Draw(Box<DrawReply>),
    /// A page of a scan.
    Scanned {
        /// In order of address.
        records: Vec<Scanned>,
        /// Where the next page starts, unless this is the last.
        resume_after: Option<Address>,
        /// The [digest](Zone::digest) of the sender's zone, if that makes it a member under the prefix, and it is
        /// sealed wherever it does. Otherwise the page may lack saved spends.
        sealed_in: Option<Hash>,
    },
    /// Whom the sender stands for.
    Introduced {
        /// That node, unless it is the sender itself.
        other: Option<Peer>,
        /// The sender itself is a member, and does not mean to leave.
        is_member: bool,
    },
    /// Whether the sender's roster has the key.
    HasSeat(bool),
    /// The seats that were asked for.
    Seats(Vec<Seat>),
    /// A [`Reply::Record`] that is no denial: the sender lacks a mark that an earlier group may have had.
    Doubted(Box<Record>),
    /// The seat, if there is one, and whether it was retired.
    SeatAt(Option<(Seat, bool)>),
    /// How a settle stands, once the sender has done what it can for it.
    Settle {
        /// On the settle itself, which is never burnt.
        settle: Stance,
        /// On its parent, for which it speaks with a vouch. A denial or a burn refuses an unmarked settle.
        parent: Stance,
    },
    /// A hint that is pushed.
    Hint(Box<Hint>),
    /// The sum of the sender's whole roster.
    RosterSum(u128),
    /// The spends of the first keys that were asked for, up to a page's size or one that is not held.
    Spends(Vec<Compact>),
    /// The seconds since 1970, by the sender's clock.
    Date(u64),
    /// A slot whose key has signed nothing, in answer to [`Request::Abridged`].
    Abridged {
        /// Its promise and value.
        slot: Box<Slot>,
        /// The value has the start that the request named, which is left out.
        is_cut: bool,
        /// The sender's vote for that value stood when this request came. If the slot has a promise, this request
        /// has ended that vote, and no other is told so.
        had_voted: bool,
    },
    /// Where the sender works, and a page of its changes.
    News(Box<News>),
    /// The notes that the sender has taken into an inbox since its bookmark.
    Arrivals {
        /// If they are [`MAX_ARRIVALS`](crate::limits::MAX_ARRIVALS), there may be more. `None` if it cannot tell.
        ids: Option<Vec<NoteId>>,
        /// Stands for the end of these, or else for now.
        bookmark: u64,
    },
}

/// Why bytes are not a message.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// It is over [`MAX_MESSAGE_BYTES`].
    #[error("the message is oversized: {0} bytes, and the limit is {MAX_MESSAGE_BYTES}")]
    Oversized(usize),
    /// It ends early, goes on too long, or holds an impossible value.
    #[error("the message is truncated or malformed: {0}")]
    Malformed(#[from] std::io::Error),
}

impl Message {
    /// A request that has not had to wait.
    pub fn request(id: u64, group: GroupId, body: Request) -> Self {
        Self::Request { id, group, waited_ms: 0, stalls: None, body }
    }

    /// Appends the message's bytes to `buffer`.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        match self {
            Self::Unknown(Unknown(bytes)) => buffer.extend(bytes),
            _ => self.serialize(buffer).expect("encoding into memory cannot fail"),
        }
    }

    /// The message's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::new();
        self.encode_into(&mut buffer);
        buffer
    }

    /// The message that `bytes` are, exactly.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(DecodeError::Oversized(bytes.len()));
        }
        Ok(borsh::from_slice(bytes)?)
    }
}
