//! One request to one node, resent until it is answered.
//!
//! Every step costs a lookup in a table, never a pass over the calls.

use std::collections::{BTreeSet, VecDeque};
use std::mem::{Discriminant, discriminant};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::limits::HOLD;
use thistle_protocol::pace::{LATE, LONGEST_TIMEOUT, RoundTrip, SLOW};
use thistle_protocol::{Message, Refusal, Reply, Request, Time};

use crate::held::Held;
use crate::lane::Lane;
use crate::latest::Latest;
use crate::mailbox::{Delivery, Mailbox};
use crate::marks::Marks;
use crate::stalls::Belief;
use crate::window::{Class, Flight, Load, Window};
use crate::{Rank, Stats};

/// Nodes' round trips are forgotten when there are this many.
const MAX_ROUND_TRIPS: usize = 16_384;
/// So many repeated calls are remembered for their second answers.
const MAX_ECHOES: usize = 1024;
/// A larger request may travel in fragments, which only a resend of the same bytes completes.
const UNFRAGMENTED_BYTES: usize = 1300;
/// A wait for room does not count against a call for this long, even if nothing else is getting on.
const EXCUSED_WAIT: Duration = Duration::from_secs(8);
/// A call counts as on its way by a stream for no longer than this, since its node may lie.
const LONGEST_TRANSFER: Duration = Duration::from_secs(120);

struct Call {
    peer: Peer,
    lane: Lane,
    group: GroupId,
    request: Rc<Request>,
    request_bytes: usize,
    /// `None` once its operation has ended. It is still timed, or only the fastest members would be.
    mailbox: Option<Mailbox>,
    /// When its last send left, and the age that it gave, unless that has had a reply.
    flight: Option<(Time, u32)>,
    /// When it is sent again. Without that it is idle, but further replies are still delivered.
    due: Option<Time>,
    sends: u32,
    /// What the window counts for it.
    counted: Option<Flight>,
    /// When the first send left that has had no reply, or only `Busy`.
    unserved_since: Option<Time>,
    is_answered: bool,
    wanted_since: Time,
    /// When its message began to wait for room on the path. Until that has left, it is neither late nor repeated.
    held_since: Option<Time>,
    /// From when until when the first such message waited, if that was long.
    first_wait: Option<(Time, Time)>,
    /// The number of its last message, among all of the host's.
    number: u64,
}

impl Call {
    fn waited_ms(&self, now: Time) -> u32 {
        match self.flight {
            Some((_, earlier))
                if self.counted.is_some() && self.request_bytes > UNFRAGMENTED_BYTES =>
            {
                earlier
            }
            _ => (now - self.wanted_since).as_millis().try_into().unwrap_or(u32::MAX),
        }
    }

    /// A wait in this host's own queue does not count while that moves.
    fn unserved_since(&self, moved_at: Time) -> Option<Time> {
        Some(
            self.unserved_since? + self.held_since.map_or(Duration::ZERO, |since| moved_at - since),
        )
    }
}

/// A message that is about to leave.
enum Outgoing {
    Whole(Message),
    /// Its body is copied only as it leaves. Hundreds of copies at once would overflow the allocator's quick lists.
    Call {
        id: u64,
        group: GroupId,
        waited_ms: u32,
        stalls: Option<u32>,
        body: Rc<Request>,
    },
}

impl From<Outgoing> for Message {
    fn from(outgoing: Outgoing) -> Self {
        match outgoing {
            Outgoing::Whole(message) => message,
            Outgoing::Call { id, group, waited_ms, stalls, body } => {
                Self::Request { id, group, waited_ms, stalls, body: Rc::unwrap_or_clone(body) }
            }
        }
    }
}

pub(crate) struct Links {
    pub belief: Belief,
    calls: HashMap<u64, Call>,
    timers: BTreeSet<(Time, u64)>,
    by_node: HashMap<(PublicKey, Lane), RoundTrip>,
    by_lane: [RoundTrip; Lane::COUNT],
    /// Large calls that were repeated and then answered, each with the time since its first send.
    echoes: HashMap<(u64, PublicKey), (Lane, Duration)>,
    outbox: VecDeque<(Peer, Outgoing)>,
    held: Held,
    pub window: Window,
    pub marks: Marks,
    /// The size that replies to each kind of request have lately had.
    reply_bytes: HashMap<Discriminant<Request>, usize>,
    /// How many bytes the path takes now, if it pushes back and does not drop.
    pub room_bytes: Option<usize>,
    /// When a message last found room.
    moved_at: Time,
    /// The nodes whose streams have moved.
    pub transfers: Latest,
    /// The nodes that a slow stream is bringing a call to or from, or that have answered one which had waited long for room.
    pub getting_on: Latest,
    random: ChaCha8Rng,
    pub busy: Latest,
    pub stats: Stats,
}

impl Links {
    pub fn new(random: ChaCha8Rng) -> Self {
        let (belief, calls, timers, by_node, by_lane, echoes, outbox, busy, stats) =
            Default::default();
        let (room_bytes, moved_at, transfers, getting_on, held, reply_bytes) = Default::default();
        Self {
            belief,
            calls,
            timers,
            by_node,
            by_lane,
            echoes,
            outbox,
            room_bytes,
            moved_at,
            transfers,
            getting_on,
            held,
            window: Window::new(),
            marks: Marks::default(),
            reply_bytes,
            random,
            busy,
            stats,
        }
    }

    pub fn mean_read(&self) -> Option<Duration> {
        self.by_lane[Lane::Read as usize].mean()
    }

    /// How long a request of this kind may take before something seems wrong.
    pub fn timeout(&self, lane: Lane) -> Duration {
        self.by_lane[lane as usize].timeout(0)
    }

    pub fn open(
        &mut self,
        now: Time,
        wanted_since: Option<Time>,
        peer: Peer,
        group: GroupId,
        request: &Rc<Request>,
        mailbox: &Mailbox,
    ) -> u64 {
        let id = loop {
            let id = self.random.random();
            if !self.calls.contains_key(&id) {
                break id;
            }
        };
        let call = Call {
            peer,
            lane: Lane::of(request),
            group,
            request: Rc::clone(request),
            request_bytes: borsh::object_length(&**request).unwrap_or(0),
            mailbox: Some(mailbox.clone()),
            flight: None,
            due: None,
            sends: 0,
            counted: None,
            unserved_since: None,
            is_answered: false,
            wanted_since: wanted_since.unwrap_or(now),
            held_since: None,
            first_wait: None,
            number: 0,
        };
        self.calls.insert(id, call);
        self.send(now, id);
        id
    }

    /// Sends a request once, and expects no reply.
    pub fn tell(&mut self, peer: Peer, request: Request) {
        let message = Message::request(self.random.random(), GroupId::NONE, request);
        self.pass_on(peer, message);
        self.stats.requests += 1;
    }

    /// Sends a message that belongs to no call.
    pub fn pass_on(&mut self, peer: Peer, message: Message) {
        self.outbox.push_back((peer, Outgoing::Whole(message)));
    }

    pub fn close(&mut self, id: u64) {
        let call = self.call(id);
        call.mailbox = None;
        // A write still goes to the members that were outrun, or they would have to copy it.
        let is_unwanted = matches!(call.lane, Lane::Lookup | Lane::Read | Lane::Wait);
        if call.flight.is_none() || is_unwanted && call.counted.is_none() {
            return self.forget(id);
        }
        // A member that is down would keep its share of every call in the window.
        let (counted, node, lane) = (call.counted, call.peer.key, call.lane);
        if let Some(flight) = counted
            && self.is_silent(node, lane)
        {
            self.window.withdraw(flight);
        }
    }

    /// Whether call `id` is open, and went to `node`.
    pub fn has_asked(&self, node: &PublicKey, id: u64) -> bool {
        self.calls.get(&id).is_some_and(|call| call.peer.key == *node)
    }

    /// Whether the call's last send has had no reply.
    pub fn is_awaited(&self, id: u64) -> bool {
        self.calls.get(&id).is_some_and(|call| call.flight.is_some())
    }

    /// Until when a slow link, and not its node, may have kept the call from being answered. That is
    /// believed only while so many `witnesses` are getting on.
    pub fn held_until(&self, now: Time, id: u64, witnesses: usize) -> Option<Time> {
        let (call, moved_at) = (self.calls.get(&id)?, self.getting_on.of_as_many_as(witnesses));
        let is_waiting = call.held_since.is_some() || self.is_at_gateway(call);
        // A repeat counts for nothing, or work for a silent group would never end.
        if is_waiting && call.sends == 1 && self.marks.is_in_line(now) {
            // If it gave up, the work would be begun anew at the end of the line.
            return Some(now);
        }
        let unsent_since = call.held_since.filter(|_| call.counted.is_none());
        let wait = unsent_since.map(|since| (since, self.moved_at)).or(call.first_wait);
        let excuse = |(since, until): (Time, Time)| {
            until.min(moved_at.unwrap_or(since).max(since) + EXCUSED_WAIT)
        };
        self.streamed_at(call).max(wait.map(excuse))
    }

    /// Whether a gateway has yet to forward the call's last send.
    fn is_at_gateway(&self, call: &Call) -> bool {
        call.flight.is_some() && self.marks.is_waiting(call.number)
    }

    /// Takes a mark that a gateway has returned, and says whether it has forwarded more. A call that it has delayed
    /// gets its whole timeout from now.
    pub fn pass_mark(&mut self, now: Time, mark: u64) -> bool {
        let Some(delayed) = self.marks.pass(now, mark) else { return false };
        for (number, id, sent_at) in delayed {
            let is_last = |call: &&mut Call| call.number == number && call.flight.is_some();
            let Some(call) = self.calls.get_mut(&id).filter(is_last) else { continue };
            if call.sends == 1 && now - sent_at > SLOW {
                call.first_wait = Some((call.first_wait.map_or(sent_at, |(since, _)| since), now));
            }
            self.wait(now, id);
        }
        true
    }

    /// When a stream last moved that may be carrying this call or its first answer.
    fn streamed_at(&self, call: &Call) -> Option<Time> {
        let flight = call.counted.filter(|_| !call.is_answered)?;
        let span = flight.since..flight.since + LONGEST_TRANSFER;
        self.transfers.of(&call.peer.key).filter(|time| span.contains(time))
    }

    fn is_streaming(&self, now: Time, call: &Call) -> bool {
        self.streamed_at(call).is_some_and(|time| now - time < LONGEST_TIMEOUT)
    }

    /// Whether short requests that somebody waits for have waited a while for room.
    pub fn is_backed_up(&self, now: Time) -> bool {
        let mut calls =
            self.held.of(Rank::Awaited, Class::Short).iter().filter_map(|id| self.calls.get(id));
        let first = calls.find_map(|call| call.held_since.filter(|_| call.counted.is_none()));
        first.is_some_and(|since| now - since > SLOW)
    }

    /// How long calls of this rank have just had to wait for room.
    pub fn room_wait(&self, now: Time, rank: Rank) -> Duration {
        self.held.wait(now, rank)
    }

    /// Whether a gateway takes less than this host has to send at `rank`. Unlike a late answer, that is never the nodes' doing.
    pub fn is_gateway_full(&self, now: Time, rank: Rank) -> bool {
        self.room_bytes.is_some()
            && (self.held.wait(now, rank) > SLOW || self.marks.line(now) > SLOW)
    }

    /// Whether the call is yet to meet its first silence, and has had to wait for a gateway or is doing so.
    pub fn is_on_its_way(&self, id: u64) -> bool {
        let is_slowed = |call: &Call| {
            call.held_since.is_some() || call.first_wait.is_some() || self.is_at_gateway(call)
        };
        let is_first = |call: &Call| call.sends == 1 && !call.is_answered;
        self.room_bytes.is_some()
            && self.calls.get(&id).is_some_and(|it| is_first(it) && is_slowed(it))
    }

    /// Whether the node has left the last call of this kind unanswered.
    pub fn is_silent(&self, node: PublicKey, lane: Lane) -> bool {
        self.by_node.get(&(node, lane)).is_some_and(RoundTrip::is_silent)
    }

    /// Makes the call count as wanted from now on.
    pub fn make_new(&mut self, now: Time, id: u64) {
        self.call(id).wanted_since = now;
    }

    /// Names another group in the call's later sends.
    pub fn rename(&mut self, id: u64, group: GroupId) {
        self.call(id).group = group;
    }

    /// Sends an answered call again after a back-off.
    pub fn repeat_later(&mut self, now: Time, id: u64) {
        if self.call(id).due.is_none() {
            self.wait(now, id);
        }
    }

    /// Sends an answered call again at once, with its back-off forgotten.
    pub fn repeat_now(&mut self, now: Time, id: u64) {
        let call = self.call(id);
        if call.flight.is_none() {
            call.sends = 0;
            self.send(now, id);
        }
    }

    /// Sends a copy of a short first send that has had no reply, if there is room. That is no timeout.
    pub fn copy(&mut self, now: Time, id: u64) {
        let call = &self.calls[&id];
        if call.flight.is_some()
            && call.sends == 1
            && !self.load(call).is_long()
            && !self.is_at_gateway(call)
            && self.window.has_room(Class::Short)
        {
            self.transmit(now, id, true);
        }
    }

    /// Sends every open call again, with its back-off forgotten. Answered ones go too, so that pushes
    /// follow this host to its new address.
    pub fn send_all_again(&mut self, now: Time) {
        self.by_node.clear();
        self.marks.restart();
        let open = self.calls.iter().filter(|(_, call)| call.mailbox.is_some());
        for id in BTreeSet::from_iter(open.map(|(id, _)| *id)) {
            self.call(id).sends = 0;
            self.send(now, id);
        }
    }

    /// The earliest time since which `count` members of one group have each left an open call unserved.
    pub fn unserved_since(&self, count: usize) -> Option<Time> {
        let open = self.calls.values().filter(|call| call.mailbox.is_some());
        let mut waits = Vec::from_iter(
            open.filter_map(|call| Some((call.unserved_since(self.moved_at)?, call))),
        );
        waits.sort_unstable_by_key(|(since, _)| *since);
        let mut groups = HashMap::<GroupId, BTreeSet<PublicKey>>::default();
        waits.into_iter().find_map(|(since, call)| {
            let members = groups.entry(call.group).or_default();
            members.insert(call.peer.key);
            (members.len() >= count).then_some(since)
        })
    }

    pub fn receive(&mut self, now: Time, from: &PublicKey, delivery: Delivery) {
        let id = delivery.call;
        // A second answer shows that the first send was not lost, but slow.
        if let Some((lane, took)) = self.echoes.remove(&(id, *from)) {
            self.record(*from, lane, took);
        }
        let Some(call) = self.calls.get_mut(&id).filter(|call| call.peer.key == *from) else {
            return;
        };
        if matches!(delivery.reply, Reply::Hint(_)) {
            // It answers nothing, so a renewal of the watch that is on its way is still awaited.
            if let Some(mailbox) =
                call.mailbox.as_ref().filter(|_| matches!(*call.request, Request::List { .. }))
            {
                mailbox.deliver(delivery);
            }
            return;
        }
        let (lane, sent_at) = (call.lane, call.flight.take().map(|(sent_at, _)| sent_at));
        // On a lossy path nearly all large calls are repeated, and timeouts would only ever grow.
        // So those are timed from their last send, and corrected if that was not the one answered.
        let reply_bytes = borsh::object_length(&delivery.reply).unwrap_or(0);
        let (load, was_held) = (
            Load(call.request_bytes, reply_bytes),
            call.first_wait.is_some_and(|(since, until)| until - since > LATE) && !call.is_answered,
        );
        let is_guess = call.sends > 1 && load.is_long();
        let (counted, kind) = (call.counted.take(), discriminant(&*call.request));
        if counted.is_some() {
            // Its repeat need not leave.
            call.held_since = None;
        }
        let took = sent_at.filter(|_| call.sends == 1 || is_guess).map(|sent_at| now - sent_at);
        let waited = now - counted.map_or(now, |flight| flight.since);
        let is_first = !std::mem::replace(&mut call.is_answered, true);
        if lane == Lane::Rationed || delivery.reply != Reply::Refused(Refusal::Busy) {
            call.unserved_since = None;
        }
        let mailbox = call.mailbox.clone();
        match (&delivery.reply, sent_at) {
            (Reply::Refused(Refusal::Busy), Some(sent_at)) => {
                // The node held it for as long as it holds any, so the wait is a sample too.
                self.round_trip(*from, lane).record(now - sent_at);
                if lane != Lane::Rationed {
                    self.busy.note(now, *from);
                    if let Some(flight) = counted.filter(|_| mailbox.is_some()) {
                        self.window.refuse(now, flight);
                    }
                }
            }
            // These skip the work whose time is being measured.
            (Reply::Refused(_), _) => {}
            (Reply::Zone(_), _) if lane != Lane::Lookup => {}
            _ => {
                if let Some(flight) = counted {
                    let usual = self.reply_bytes.entry(kind).or_insert(reply_bytes);
                    *usual = (*usual * 3 + reply_bytes) / 4;
                    // One that the others have outrun has delayed nothing, and may be a liar's.
                    let is_telling = is_first
                        && mailbox.is_some()
                        && !matches!(lane, Lane::Wait | Lane::Rationed);
                    self.window.time(now, flight, lane, load, is_telling);
                    if was_held {
                        self.getting_on.note(now, *from);
                    }
                }
                if let Some(took) = took {
                    self.record(*from, lane, took);
                }
                if is_guess && took.is_some() {
                    if self.echoes.len() >= MAX_ECHOES {
                        self.echoes.clear();
                    }
                    self.echoes.insert((id, *from), (lane, waited.min(LONGEST_TIMEOUT)));
                }
            }
        }
        counted.into_iter().for_each(|flight| self.window.end(now, flight));
        let Some(mailbox) = mailbox else { return self.forget(id) };
        self.set_timer(id, None);
        mailbox.deliver(delivery);
    }

    /// Resends what is due.
    pub fn advance(&mut self, now: Time) {
        self.window.advance(now);
        while let Some(&(_, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            let &mut Call { peer, lane, flight, held_since, .. } = self.call(id);
            let call = &self.calls[&id];
            let is_held =
                held_since.is_some() || self.is_at_gateway(call) || self.is_in_line(now, call);
            // By then a member that had the call would have said something, even in a stalled cell.
            let is_overdue = call.counted.is_some_and(|it| now - it.since > HOLD + LATE);
            if is_overdue && self.load(call).is_long() && self.is_streaming(now, call) {
                self.getting_on.note(now, peer.key);
            }
            if let Some((sent_at, _)) = flight.filter(|_| !is_held) {
                self.round_trip(peer.key, lane).time_out(sent_at, now);
            }
            if self.call(id).mailbox.is_none() {
                self.forget(id);
            } else if is_held {
                self.wait(now, id);
            } else {
                self.send(now, id);
            }
        }
    }

    /// Whether a long call is probably still queued on the path, where a repeat would only join it.
    fn is_in_line(&self, now: Time, call: &Call) -> bool {
        let is_behind = |flight| self.window.is_behind_others(now, flight, self.timeout(call.lane));
        self.load(call).is_long() && call.counted.is_some_and(is_behind)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let lapse = self.window.next_lapse().filter(|_| !self.held.is_empty());
        self.timers.first().map(|(due, _)| *due).into_iter().chain(lapse).min()
    }

    /// Whose first call the path has room for.
    fn next_held(&self, now: Time) -> Option<(Rank, Class)> {
        self.held.next(|class| self.window.has_room(class)).filter(|_| self.marks.has_room(now))
    }

    fn is_ready(&self, now: Time) -> bool {
        !self.outbox.is_empty() || self.next_held(now).is_some()
    }

    pub fn has_output(&self, now: Time) -> bool {
        self.is_ready(now) && self.room_bytes != Some(0)
    }

    pub fn lacks_room(&self, now: Time) -> bool {
        self.is_ready(now) && self.room_bytes == Some(0)
    }

    pub fn poll_transmit(&mut self, now: Time) -> Option<(Peer, Message)> {
        if self.room_bytes == Some(0) {
            return None;
        }
        while self.outbox.is_empty() {
            let (rank, class) = self.next_held(now)?;
            let id = self.held.of_mut(rank, class).pop_front()?;
            self.release(now, id, rank, class);
        }
        let (peer, outgoing) = self.outbox.pop_front()?;
        let id = if let Outgoing::Call { id, .. } = outgoing { Some(id) } else { None };
        let message = Message::from(outgoing);
        if let Some(room) = &mut self.room_bytes {
            let bytes = borsh::object_length(&message).unwrap_or(0);
            *room = room.saturating_sub(bytes);
            let number = self.marks.send(now, id, bytes);
            if let Some(call) = id.and_then(|id| self.calls.get_mut(&id)) {
                call.number = number;
            }
        }
        self.moved_at = now;
        Some((peer, message))
    }

    /// Sends a held call and times it from now on, unless it has been answered or forgotten meanwhile.
    fn release(&mut self, now: Time, id: u64, rank: Rank, class: Class) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        let Some(since) = call.held_since else { return };
        if call.counted.is_none() && now - since > SLOW {
            call.first_wait.get_or_insert((since, now));
        }
        (call.unserved_since, call.held_since) = (call.unserved_since(now), None);
        self.held.note_wait(now, rank, now - since);
        let waited_ms = call.waited_ms(now);
        call.flight = Some((now, waited_ms));
        self.held.charge(rank, class, self.load(&self.calls[&id]).bytes());
        self.wait(now, id);
        self.emit(now, id, class);
    }

    /// What a call and its reply are likely to take on the wire.
    fn load(&self, call: &Call) -> Load {
        let reply_bytes = self.reply_bytes.get(&discriminant(&*call.request));
        Load(call.request_bytes, *reply_bytes.unwrap_or(&0))
    }

    fn call(&mut self, id: u64) -> &mut Call {
        self.calls.get_mut(&id).expect("a call outlives its handle and its timer")
    }

    fn record(&mut self, node: PublicKey, lane: Lane, took: Duration) {
        self.round_trip(node, lane).record(took);
        self.by_lane[lane as usize].record(took);
    }

    /// Most nodes are met only once, so a new one starts from what was seen of the others.
    fn round_trip(&mut self, node: PublicKey, lane: Lane) -> &mut RoundTrip {
        if self.by_node.len() >= MAX_ROUND_TRIPS {
            self.by_node.clear();
        }
        self.by_node.entry((node, lane)).or_insert(self.by_lane[lane as usize])
    }

    fn send(&mut self, now: Time, id: u64) {
        let call = self.call(id);
        assert!(call.mailbox.is_some(), "nothing is sent for an operation that has ended");
        let is_repeat = call.sends > 0 || call.is_answered;
        call.unserved_since.get_or_insert(now);
        call.sends = call.sends.saturating_add(1);
        let earlier = call.flight.replace((now, call.waited_ms(now)));
        self.transmit(now, id, is_repeat);
        let call = self.call(id);
        if call.held_since.is_some() {
            call.flight = earlier.or(call.flight);
        }
        self.wait(now, id);
    }

    fn transmit(&mut self, now: Time, id: u64, is_repeat: bool) {
        let call = &self.calls[&id];
        if call.held_since.is_some() {
            return;
        }
        let silences = if call.counted.is_some() { call.sends - 1 } else { 0 };
        let (load, is_streaming) = (self.load(call), self.is_streaming(now, call));
        let is_doubtful = silences > 1 && !(load.is_long() && is_streaming);
        let class = if is_doubtful { Class::Doubtful } else { load.class() };
        if let Some(flight) = call.counted.filter(|_| load.is_long() && !is_doubtful) {
            // A stream carries it once, however often it is repeated.
            self.window.withdraw(flight);
        }
        self.stats.retransmissions += u64::from(is_repeat);
        if self.room_bytes.is_none() && !self.held.has_any(class) && self.window.has_room(class) {
            return self.emit(now, id, class);
        }
        let rank = call.mailbox.as_ref().map_or(Rank::Upkeep, Mailbox::rank);
        let held = self.held.of_mut(rank, class);
        // What has begun is finished before more begins.
        if silences == 1 {
            held.push_front(id)
        } else {
            held.push_back(id)
        }
        self.call(id).held_since = Some(now);
    }

    fn emit(&mut self, now: Time, id: u64, class: Class) {
        let call = &self.calls[&id];
        let (group, body) = (call.group, Rc::clone(&call.request));
        let waited_ms = call.flight.map_or(0, |(_, waited_ms)| waited_ms);
        // Only a member of a known group is worth hearing on this.
        let stalls = self.belief.digest(now).filter(|_| group != GroupId::NONE);
        self.outbox.push_back((call.peer, Outgoing::Call { id, group, waited_ms, stalls, body }));
        self.stats.requests += 1;
        self.call(id).counted = Some(self.window.send(now, class, self.load(call), call.counted));
    }

    /// Jitter keeps the clients that one outage silenced from all returning at once.
    fn wait(&mut self, now: Time, id: u64) {
        let &mut Call { peer, lane, sends, .. } = self.call(id);
        let timeout = self.round_trip(peer.key, lane).timeout(sends.saturating_sub(1));
        let timeout = if self.window.are_nodes_overloaded(now) { LONGEST_TIMEOUT } else { timeout };
        let jitter = timeout * self.random.random_range(0..64) / 256;
        self.set_timer(id, Some(now + timeout + jitter));
    }

    fn set_timer(&mut self, id: u64, due: Option<Time>) {
        if let Some(earlier) = std::mem::replace(&mut self.call(id).due, due) {
            assert!(self.timers.remove(&(earlier, id)), "a call that is due has a timer");
        }
        self.timers.extend(due.map(|due| (due, id)));
        assert!(self.timers.len() <= self.calls.len(), "a call has one timer at most");
    }

    fn forget(&mut self, id: u64) {
        self.set_timer(id, None);
        self.calls.remove(&id);
    }
}
