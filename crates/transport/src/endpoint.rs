//! Messages in and datagrams out, and the reverse.

use std::net::{IpAddr, SocketAddr};

use thistle_crypto::{Hash, PublicKey, SecretKey};

use crate::{
    ReceiveError, SendError, Transmit,
    datagram::{Header, Nonce, Stream, VERSION},
    frame::{self, Frame, Token},
    limits::{HELD_MICROS, MESSAGE_BYTES, OUTBOX_BYTES, SINGLE_MESSAGE_BYTES},
    links::{Identity, Links},
    outbox::{Outbox, Warrant},
    path::Path,
    reassembly::Reassembly,
    restarts::Restarts,
};

/// Whether peers can be expected to trust this endpoint's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Peers know its address from the roster.
    Node,
    /// Nobody knows it, so it pads its first datagram to each peer to pay for the reply.
    Client,
}

/// The other end of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remote {
    /// Its identity.
    pub key: PublicKey,
    /// Where it is, or says it is.
    pub address: SocketAddr,
    /// The caller knows by other means that this key is at this address, so it needs no validation.
    pub trusted: bool,
}

/// Where a datagram came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Its source.
    pub address: SocketAddr,
    /// [`Remote::trusted`], for that source and the [`claimed_sender`](crate::claimed_sender).
    pub trusted: bool,
    /// The address that it was sent to, if the socket has several.
    pub asked: Option<IpAddr>,
}

/// An authentic message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery<'a> {
    /// From [`Endpoint::send`].
    Message(&'a [u8]),
    /// From [`Endpoint::aside`]. Whoever copied the datagram may have chosen its source.
    Aside(&'a [u8]),
}

/// One identity's end of the transport. Times are microseconds on any monotonic clock.
pub struct Endpoint {
    role: Role,
    identity: Identity,
    links: Links,
    outbox: Outbox,
    restarts: Restarts,
    from_trusted: Reassembly,
    from_strangers: Reassembly,
}

/// The frames of a datagram that are for the transport itself.
#[derive(Default)]
struct Control {
    challenge: Option<Token>,
    urgent: bool,
    proof: Option<Token>,
}

impl Control {
    /// Also checks that all the frames parse, so that a datagram counts whole or not at all.
    fn read(mut frames: &[u8]) -> Result<Self, ReceiveError> {
        let mut control = Self::default();
        while let Some(frame) = Frame::read(&mut frames)? {
            match frame {
                Frame::Challenge { token, urgent } => {
                    (control.challenge, control.urgent) = (Some(token), urgent);
                }
                Frame::Proof(token) => control.proof = Some(token),
                Frame::Message(_) | Frame::Fragment(_) | Frame::Unknown { .. } => {}
                Frame::Aside(_) => return Err(ReceiveError::Malformed),
            }
        }
        Ok(control)
    }
}

impl Endpoint {
    /// An endpoint that talks only to others with the same `network` id.
    ///
    /// `seed` must be secret and never used twice with one key, because nonces come from it.
    pub fn new(secret: SecretKey, network: Hash, role: Role, seed: [u8; 32]) -> Self {
        Self {
            role,
            restarts: Restarts::new(),
            identity: Identity::new(secret, network, seed),
            links: Links::default(),
            outbox: Outbox::new(role),
            from_trusted: Reassembly::new(),
            from_strangers: Reassembly::new(),
        }
    }

    /// The key that peers see as this endpoint's.
    pub fn key(&self) -> PublicKey {
        self.identity.secret.public()
    }

    /// Says whether what is queued from now on can wait for its recipient's next turn. A datagram with
    /// nothing else in it starts with [`QUIET_VERSION`](crate::QUIET_VERSION).
    pub fn set_quiet(&mut self, is_quiet: bool) {
        self.outbox.is_quiet = is_quiet;
    }

    /// Queues a message. All that is queued for one peer before the next [`Self::poll_transmit`]
    /// shares datagrams.
    ///
    /// A message for an untrusted peer goes to the address at which its key was last validated.
    /// If that has fallen silent, it also goes to `to.address` as soon as the key answers there.
    pub fn send(&mut self, now_micros: u64, to: Remote, message: &[u8]) -> Result<(), SendError> {
        if message.len() > MESSAGE_BYTES {
            return Err(SendError::TooLarge(message.len()));
        }
        if self.outbox.queued_bytes() + message.len() > OUTBOX_BYTES {
            return Err(SendError::Full);
        }
        let slot = self.slot_for(to.key, to.address)?;
        let link = &mut self.links[slot];
        link.touch(to.trusted);
        if link.path.lapse(now_micros) {
            link.asked = None;
        }
        let rotation = || u64::from_le_bytes(self.identity.random());
        let write = |frames: &mut Vec<u8>| frame::write_message(message, rotation, frames);
        let is_heard_there = !link.path.is_unheard() && link.path.address == to.address;
        let may_have_moved =
            link.path.address != to.address && !link.path.is_heard_within(now_micros, HELD_MICROS);
        if to.trusted {
            self.outbox.queue((slot, link), to.address, Warrant::Known, write);
        } else if link.path.is_validated() && !may_have_moved || is_heard_there {
            let (address, warrant) = route(&link.path);
            self.outbox.queue((slot, link), address, warrant, write);
        } else {
            if link.path.is_unheard() {
                link.path.address = to.address;
            }
            if link.may_probe(now_micros) {
                self.outbox.queue((slot, link), to.address, Warrant::Stray, |_| {});
            }
            let mut frames = Vec::new();
            write(&mut frames);
            self.outbox.hold(now_micros, to.key, &frames);
            if link.path.is_validated() {
                let (address, warrant) = route(&link.path);
                self.outbox.queue((slot, link), address, warrant, |out| out.extend(frames));
            }
        }
        Ok(())
    }

    /// One datagram for exactly `address`, wherever else `key` is known to be. It may leave from any
    /// socket, and changes nothing about where the peer takes this endpoint to be.
    ///
    /// The address is not validated, so the caller must bound what strangers can make it send.
    pub fn aside(
        &mut self,
        key: PublicKey,
        address: SocketAddr,
        message: &[u8],
    ) -> Result<Transmit<'_>, SendError> {
        assert!(message.len() <= SINGLE_MESSAGE_BYTES, "an aside fits one datagram");
        let slot = self.slot_for(key, address)?;
        Ok(self.outbox.aside(&mut self.identity, &mut self.links[slot], address, message))
    }

    fn slot_for(&mut self, key: PublicKey, address: SocketAddr) -> Result<usize, SendError> {
        if let Some(slot) = self.links.find(&key) {
            return Ok(slot);
        }
        let keys = self.identity.pair_keys(&key).ok_or(SendError::BadKey)?;
        Ok(self.links.insert(key, keys, address))
    }

    /// The next datagrams to put on the wire. Call it until `None` after sending or receiving.
    pub fn poll_transmit(&mut self, now_micros: u64) -> Option<Transmit<'_>> {
        self.expire(now_micros);
        self.outbox.poll(now_micros, &mut self.identity, &mut self.links)
    }

    /// Decrypts a datagram in place, and passes each whole message in it to `deliver`.
    pub fn receive(
        &mut self,
        now_micros: u64,
        origin: Origin,
        datagram: &mut [u8],
        mut deliver: impl FnMut(Delivery),
    ) -> Result<(), ReceiveError> {
        let header = Header::read(datagram)?;
        let slot = self.links.find(&header.sender);
        if self.role == Role::Client && slot.is_none() {
            Err(ReceiveError::Unasked)
        } else if header.version != VERSION {
            self.meet_version(now_micros, &header, origin, datagram)
        } else if let Some(slot) = slot
            && let Some(last) = self.other_stream(slot, header.nonce)
        {
            let (link, mut copy) = (&mut self.links[slot], datagram.to_vec());
            let frames = link.keys.open(header.nonce, &mut copy)?;
            // An aside may come from a socket that nobody reads, where a challenge would be lost.
            if !origin.trusted
                && let Some(Frame::Aside(message)) = Frame::read(&mut { frames })?
            {
                link.asked = origin.asked;
                deliver(Delivery::Aside(message));
                return Ok(());
            }
            self.meet_stream(now_micros, (slot, last), &header, origin, datagram, frames)?;
            let run = (header.sender, header.nonce.stream, origin.address);
            for mut earlier in self.restarts.take(&run) {
                _ = self.take(
                    now_micros,
                    Header::read(&earlier)?,
                    origin,
                    &mut earlier,
                    &mut deliver,
                );
            }
            self.take(now_micros, header, origin, datagram, deliver)
        } else {
            self.take(now_micros, header, origin, datagram, deliver)
        }
    }

    /// Whether `datagram`, if it is delivered as an aside, may be a recording of an earlier run of its sender.
    pub fn doubts(&self, origin: Origin, datagram: &[u8]) -> bool {
        let last = |it: Header| self.other_stream(self.links.find(&it.sender)?, it.nonce);
        !origin.trusted && Header::read(datagram).ok().and_then(last).is_some()
    }

    /// The stream in which a node last heard the peer in `slot`, unless `nonce` is of it.
    fn other_stream(&self, slot: usize, nonce: Nonce) -> Option<Stream> {
        let last = self.links[slot].window.stream;
        last.filter(|last| self.role == Role::Node && *last != nonce.stream)
    }

    /// Lets the datagram's stream follow the `last` if it returns the challenge. Otherwise holds it, and sends that.
    fn meet_stream(
        &mut self,
        now_micros: u64,
        (slot, last): (usize, Stream),
        &Header { sender, nonce, .. }: &Header,
        origin: Origin,
        datagram: &[u8],
        frames: &[u8],
    ) -> Result<(), ReceiveError> {
        let link = &mut self.links[slot];
        // An aside has no frames of control.
        let control = Control::read(frames).unwrap_or_default();
        let token = self.identity.succession_token(&sender, last);
        if control.proof == Some(token) {
            link.window.follow(nonce.stream);
            return Ok(());
        }
        self.restarts.hold(now_micros, (sender, nonce.stream, origin.address), datagram);
        link.asked = origin.asked;
        if self.outbox.queued_bytes() < OUTBOX_BYTES {
            self.outbox.queue((slot, link), origin.address, Warrant::Stray, |frames| {
                Frame::Challenge { token, urgent: true }.write(frames);
                // The peer may be waiting for the same from this end.
                control.challenge.into_iter().for_each(|it| Frame::Proof(it).write(frames));
            });
        }
        Err(ReceiveError::Restarted)
    }

    fn take(
        &mut self,
        now_micros: u64,
        Header { sender, nonce, .. }: Header,
        Origin { address, trusted, asked }: Origin,
        datagram: &mut [u8],
        mut deliver: impl FnMut(Delivery),
    ) -> Result<(), ReceiveError> {
        let from = Remote { key: sender, address, trusted };
        let datagram_bytes = datagram.len();
        let (slot, mut frames) = self.authenticate(from, nonce, datagram)?;
        let link = &mut self.links[slot];
        if let Some(Frame::Aside(message)) = Frame::read(&mut { frames })? {
            link.window.record(nonce);
            link.asked = asked;
            deliver(Delivery::Aside(message));
            return Ok(());
        }
        let control = Control::read(frames)?;
        link.asked = asked;
        self.locate(now_micros, slot, from, &control)?;

        let link = &mut self.links[slot];
        link.window.record(nonce);
        link.path.hear(now_micros, datagram_bytes);
        link.touch(trusted);
        link.proof = control.challenge.or(link.proof);
        if control.urgent {
            let (address, warrant) = route(&link.path);
            self.outbox.queue((slot, link), address, warrant, |_| {});
        }

        let reassembly = if trusted { &mut self.from_trusted } else { &mut self.from_strangers };
        while let Some(frame) = Frame::read(&mut frames)? {
            match frame {
                Frame::Message(message) => deliver(Delivery::Message(message)),
                Frame::Fragment(fragment) => {
                    if let Some(message) = reassembly.add(now_micros, sender, &fragment) {
                        deliver(Delivery::Message(&message));
                    }
                }
                Frame::Challenge { .. }
                | Frame::Proof(_)
                | Frame::Aside(_)
                | Frame::Unknown { .. } => {}
            }
        }
        Ok(())
    }

    /// How many peers' keys are cached.
    pub fn cached_peers(&self) -> usize {
        self.links.len()
    }

    /// The memory taken by incomplete messages, and by those that wait for validation.
    pub fn buffered_bytes(&self) -> usize {
        self.from_trusted.bytes()
            + self.from_strangers.bytes()
            + self.outbox.held.bytes()
            + self.restarts.0.bytes()
    }

    fn expire(&mut self, now_micros: u64) {
        self.outbox.held.trim(now_micros);
        self.restarts.0.trim(now_micros);
        self.from_trusted.expire(now_micros);
        self.from_strangers.expire(now_micros);
    }

    /// Takes a datagram of another version. A node answers with an empty one, which names its own.
    fn meet_version(
        &mut self,
        now_micros: u64,
        header: &Header,
        origin: Origin,
        datagram: &mut [u8],
    ) -> Result<(), ReceiveError> {
        let keys = self.identity.pair_keys_in(header.version, &header.sender);
        let frames = keys.ok_or(ReceiveError::NotAuthentic)?.open(header.nonce, datagram)?;
        // An empty one is such an answer itself.
        if self.role == Role::Node && !frames.is_empty() {
            let slot = self.slot_for(header.sender, origin.address);
            let slot = slot.map_err(|_| ReceiveError::NotAuthentic)?;
            let link = &mut self.links[slot];
            link.asked = origin.asked;
            if self.outbox.queued_bytes() < OUTBOX_BYTES && link.may_probe(now_micros) {
                let nonce = link.next_nonce(&mut self.identity);
                let mut empty = Vec::new();
                Header { version: VERSION, sender: self.identity.secret.public(), nonce }
                    .write(&mut empty);
                link.keys.seal(nonce, &mut empty, 0);
                self.outbox
                    .queue((slot, link), origin.address, Warrant::Sealed, |out| out.extend(empty));
            }
        }
        Err(ReceiveError::Version(header.version))
    }

    /// Only an authentic datagram earns its sender a place in the cache.
    fn authenticate<'a>(
        &mut self,
        from: Remote,
        nonce: Nonce,
        datagram: &'a mut [u8],
    ) -> Result<(usize, &'a [u8]), ReceiveError> {
        let Some(slot) = self.links.find(&from.key) else {
            let keys = self.identity.pair_keys(&from.key).ok_or(ReceiveError::NotAuthentic)?;
            let frames = keys.open(nonce, datagram)?;
            return Ok((self.links.insert(from.key, keys, from.address), frames));
        };
        let link = &self.links[slot];
        if !link.window.is_new(nonce) {
            return Err(ReceiveError::Replayed);
        }
        Ok((slot, link.keys.open(nonce, datagram)?))
    }

    /// Settles where the sender is. A key that is in use moves only on a proof from the new address,
    /// which someone who merely copies its datagrams cannot give.
    fn locate(
        &mut self,
        now_micros: u64,
        slot: usize,
        from: Remote,
        control: &Control,
    ) -> Result<(), ReceiveError> {
        let link = &mut self.links[slot];
        link.path.lapse(now_micros);
        let is_proved = |&address: &SocketAddr| {
            control
                .proof
                .is_some_and(|token| self.identity.issued(token, now_micros, &from.key, address))
        };
        // A host with several addresses may answer a probe from another one.
        let proved = [from.address, link.path.address].into_iter().find(is_proved);
        if let Some(address) = from.trusted.then_some(from.address).or(proved) {
            let was_validated = link.path.is_validated() && link.path.address == address;
            link.path = Path::validated(address, now_micros);
            if !was_validated && let Some(held) = self.outbox.held.take(&from.key) {
                self.outbox
                    .queue((slot, link), address, Warrant::Known, |frames| frames.extend(held));
            }
        } else if link.path.is_unheard() {
            link.path.address = from.address;
        }
        if link.path.address == from.address {
            return Ok(());
        }
        if self.outbox.queued_bytes() < OUTBOX_BYTES {
            self.outbox.queue((slot, link), from.address, Warrant::Stray, |frames| {
                if let Some(token) = control.challenge {
                    Frame::Proof(token).write(frames);
                }
            });
        }
        Err(ReceiveError::Moved)
    }
}

fn route(path: &Path) -> (SocketAddr, Warrant) {
    (path.address, if path.is_validated() { Warrant::Known } else { Warrant::Credit })
}
