//! Frames that wait to go out, and their packing into datagrams.

use std::{
    collections::VecDeque,
    net::{IpAddr, SocketAddr},
};

use thistle_crypto::PublicKey;

use crate::{
    Role,
    datagram::{HEADER_BYTES, Header, OVERHEAD_BYTES, QUIET_VERSION, VERSION},
    frame::{self, Frame},
    limits::{
        COLD_REQUEST_BYTES, DATAGRAM_BYTES, HELD_BYTES, HELD_MICROS, MESSAGE_BYTES,
        TRAIN_DATAGRAMS, VALIDATION_MICROS,
    },
    links::{Identity, Link, Links},
    pool::Pool,
};

/// The most padding that is worth sending to keep a train going, since only the last datagram of a
/// train may be short.
const TRAIN_PADDING_BYTES: usize = 384;
/// Emptied buffers kept for reuse: how many, and how large each may be.
const SPARE_BUFFERS: usize = 32;
const SPARE_BUFFER_BYTES: usize = 32 * 1024;
/// What one peer may have waiting for validation: the largest message and some small ones.
const HELD_PEER_BYTES: usize = MESSAGE_BYTES + 32 * 1024;

/// A train of datagrams for one address. All but the last are exactly [`DATAGRAM_BYTES`] long, so
/// that the kernel can take them in one call.
#[derive(Debug)]
pub struct Transmit<'a> {
    /// Where they go.
    pub address: SocketAddr,
    /// The address of this host that the peer asked. A firewall lets in no reply from another.
    pub source: Option<IpAddr>,
    /// The datagrams, back to back.
    pub bytes: &'a [u8],
}

impl<'a> Transmit<'a> {
    /// Each datagram by itself.
    pub fn datagrams(&self) -> impl ExactSizeIterator<Item = &'a [u8]> + use<'a> {
        self.bytes.chunks(DATAGRAM_BYTES)
    }
}

/// On what grounds a batch may be sent to its address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Warrant {
    /// The address is trusted or validated.
    Known,
    /// It is the link's unvalidated path, and gets what its credit pays for.
    Credit,
    /// It is not where the peer was last heard. It gets one challenge, which one among the frames overrides.
    Stray,
    /// The batch is one small datagram that is sealed already.
    Sealed,
}

/// The frames for one peer at one address.
struct Batch {
    slot: usize,
    peer: PublicKey,
    address: SocketAddr,
    warrant: Warrant,
    frames: Vec<u8>,
    sent_bytes: usize,
    is_quiet: bool,
}

pub(crate) struct Outbox {
    role: Role,
    pub is_quiet: bool,
    batches: VecDeque<Batch>,
    /// The serial number of `batches[0]`.
    first_serial: u64,
    queued_bytes: usize,
    spare: Vec<Vec<u8>>,
    train: Vec<u8>,
    /// Frames that an unvalidated peer's credit did not pay for.
    pub held: Pool<PublicKey, Vec<u8>>,
}

impl Outbox {
    pub fn new(role: Role) -> Self {
        let (batches, spare, train) = Default::default();
        let held = Pool::new(HELD_BYTES, HELD_MICROS);
        Self {
            role,
            is_quiet: false,
            batches,
            first_serial: 0,
            queued_bytes: 0,
            spare,
            train,
            held,
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes + self.batches.len() * size_of::<Batch>()
    }

    /// Lets `write` append frames for the peer in `slot`. A datagram goes out even if it adds none.
    pub fn queue(
        &mut self,
        (slot, link): (usize, &mut Link),
        address: SocketAddr,
        warrant: Warrant,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let open = link.batch.and_then(|serial| serial.checked_sub(self.first_serial));
        let index = open.map(|index| index as usize).filter(|&index| {
            let batch = &self.batches[index];
            batch.address == address
                && batch.warrant == warrant
                && matches!(warrant, Warrant::Known | Warrant::Credit)
        });
        let index = index.unwrap_or_else(|| {
            let (peer, frames) = (link.peer, self.spare.pop().unwrap_or_default());
            link.batch = Some(self.first_serial + self.batches.len() as u64);
            self.batches.push_back(Batch {
                slot,
                peer,
                address,
                warrant,
                frames,
                sent_bytes: 0,
                is_quiet: true,
            });
            self.batches.len() - 1
        });
        self.batches[index].is_quiet &= self.is_quiet;
        let frames = &mut self.batches[index].frames;
        let before = frames.len();
        write(frames);
        self.queued_bytes += frames.len() - before;
    }

    pub fn poll(
        &mut self,
        now_micros: u64,
        identity: &mut Identity,
        links: &mut Links,
    ) -> Option<Transmit<'_>> {
        self.train.clear();
        loop {
            let batch = self.batches.front_mut()?;
            let address = batch.address;
            let link = &mut links[batch.slot];
            let source = link.asked;
            // The slot has another owner if the link was evicted since; its frames are then lost.
            let finished = link.peer != batch.peer || {
                if batch.warrant == Warrant::Credit && link.path.is_validated() {
                    (batch.warrant, batch.address) = (Warrant::Known, link.path.address);
                    continue;
                }
                let mut packer =
                    Packer { now_micros, identity, link, batch, train: &mut self.train };
                match packer.batch.warrant {
                    Warrant::Known => packer.pack_train(self.role),
                    Warrant::Credit => packer.pack_on_credit(),
                    Warrant::Stray => packer.pack_stray(),
                    Warrant::Sealed => {
                        packer.train.extend_from_slice(&packer.batch.frames);
                        true
                    }
                }
            };
            if finished {
                self.retire_first(now_micros);
            }
            if !self.train.is_empty() {
                return Some(Transmit { address, source, bytes: &self.train });
            }
        }
    }

    /// Seals an aside at once, past everything that is queued.
    pub fn aside(
        &mut self,
        identity: &mut Identity,
        link: &mut Link,
        address: SocketAddr,
        message: &[u8],
    ) -> Transmit<'_> {
        self.train.clear();
        let nonce = link.next_nonce(identity);
        Header { version: VERSION, sender: identity.secret.public(), nonce }.write(&mut self.train);
        Frame::Aside(message).write(&mut self.train);
        link.keys.seal(nonce, &mut self.train, 0);
        Transmit { address, source: link.asked, bytes: &self.train }
    }

    /// Keeps `frames` until the peer is validated, as far as there is room.
    pub fn hold(&mut self, now_micros: u64, peer: PublicKey, frames: &[u8]) {
        let mut held = self.held.take(&peer).unwrap_or_default();
        held.extend_from_slice(&frames[..frame::fitting(frames, HELD_PEER_BYTES - held.len())]);
        let bytes = held.capacity();
        self.held.put(now_micros, peer, held, bytes);
    }

    fn retire_first(&mut self, now_micros: u64) {
        let Some(mut batch) = self.batches.pop_front() else { return };
        self.first_serial += 1;
        self.queued_bytes -= batch.frames.len();
        let unsent = &batch.frames[batch.sent_bytes..];
        if batch.warrant == Warrant::Credit && !unsent.is_empty() {
            self.hold(now_micros, batch.peer, unsent);
        }
        if self.spare.len() < SPARE_BUFFERS && batch.frames.capacity() <= SPARE_BUFFER_BYTES {
            batch.frames.clear();
            self.spare.push(batch.frames);
        }
    }
}

/// Turns the start of one batch into datagrams. Each `pack` method says if the batch is finished.
struct Packer<'a> {
    now_micros: u64,
    identity: &'a mut Identity,
    link: &'a mut Link,
    batch: &'a mut Batch,
    train: &'a mut Vec<u8>,
}

/// The room for messages in a datagram that also carries a challenge or a proof.
const ROOM_BYTES: usize = DATAGRAM_BYTES - OVERHEAD_BYTES - frame::CONTROL_BYTES;

impl Packer<'_> {
    fn unsent(&self) -> &[u8] {
        &self.batch.frames[self.batch.sent_bytes..]
    }

    fn pack_train(&mut self, role: Role) -> bool {
        // A peer heard lately has validated us, or gave us the token that this datagram returns.
        let is_cold = role == Role::Client
            && !self.link.path.is_heard_within(self.now_micros, VALIDATION_MICROS / 2);
        for _ in 0..TRAIN_DATAGRAMS {
            let taken = frame::fitting(self.unsent(), ROOM_BYTES);
            let is_last = taken == self.unsent().len();
            let goes_on = !is_last && ROOM_BYTES - taken <= TRAIN_PADDING_BYTES;
            let least_bytes = match (goes_on, is_cold) {
                (true, _) => DATAGRAM_BYTES,
                (false, true) => COLD_REQUEST_BYTES,
                (false, false) => 0,
            };
            self.seal(None, taken, least_bytes);
            if !goes_on {
                return is_last;
            }
        }
        false
    }

    fn pack_on_credit(&mut self) -> bool {
        let path = &self.link.path;
        if path.address != self.batch.address {
            return true;
        }
        let taken = frame::fitting(self.unsent(), ROOM_BYTES.min(path.room()));
        let urgent = path.is_short_after(self.unsent().len());
        let is_challenged = self.batch.sent_bytes > 0;
        if (taken == 0 && is_challenged) || !self.link.path.spend(taken) {
            return true;
        }
        self.seal(Some(urgent), taken, 0);
        taken == 0 || self.unsent().is_empty()
    }

    fn pack_stray(&mut self) -> bool {
        // A proof that is owed belongs to the peer's real address.
        let owed = self.link.proof.take();
        self.seal(Some(true), self.unsent().len(), 0);
        self.link.proof = owed;
        true
    }

    /// Appends one datagram with the next `frame_bytes` of the batch, padded to `least_bytes`.
    /// `challenge` is `Some(urgent)` if the datagram is to carry one.
    fn seal(&mut self, challenge: Option<bool>, frame_bytes: usize, least_bytes: usize) {
        let Self { now_micros, identity, link, batch, train } = self;
        let start = train.len();
        let nonce = link.next_nonce(identity);
        let version = if batch.is_quiet { QUIET_VERSION } else { VERSION };
        Header { version, sender: identity.secret.public(), nonce }.write(train);
        // Beside a challenge and a full load, the proof waits for the next datagram.
        let has_room = challenge.is_none() || frame_bytes + frame::CONTROL_BYTES <= ROOM_BYTES;
        if let Some(token) = link.proof.take_if(|_| has_room) {
            Frame::Proof(token).write(train);
        }
        if let Some(urgent) = challenge {
            let token = identity.token(*now_micros, &link.peer, batch.address);
            Frame::Challenge { token, urgent }.write(train);
        }
        train.extend_from_slice(&batch.frames[batch.sent_bytes..][..frame_bytes]);
        batch.sent_bytes += frame_bytes;
        let padded_end = start + HEADER_BYTES + least_bytes.saturating_sub(OVERHEAD_BYTES);
        train.resize(train.len().max(padded_end), 0);
        link.keys.seal(nonce, train, start);
    }
}
