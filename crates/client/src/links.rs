//! One request to one node, resent until it is answered.
//!
//! Every step costs a lookup in a table, never a pass over the calls.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::pace::{LARGE_BYTES, LATE, LONGEST_TIMEOUT, RoundTrip};
use thistle_protocol::{Message, Refusal, Reply, Request, Time};

use crate::Stats;
use crate::holes::Belief;
use crate::lane::Lane;
use crate::mailbox::{Delivery, Mailbox};
use crate::strain::Strain;

/// Nodes' round trips are forgotten when there are this many.
const MAX_ROUND_TRIPS: usize = 16_384;
/// So many repeated calls are remembered for their second answers.
const MAX_ECHOES: usize = 1024;
/// A larger request may travel in fragments, which only a resend of the same bytes completes.
const UNFRAGMENTED_BYTES: usize = 1300;

struct Call {
    peer: Peer,
    lane: Lane,
    group: GroupId,
    request: Rc<Request>,
    /// `None` once its operation has ended. It is still timed, or only the fastest members would be.
    mailbox: Option<Mailbox>,
    /// When its last send left, and the age that it gave, unless that has had a reply.
    flight: Option<(Time, u32)>,
    /// When it is sent again. Without that it is idle, but further replies are still delivered.
    due: Option<Time>,
    sends: u32,
    /// When the first send left that has had no reply.
    first_sent_at: Time,
    /// When the first send left that has had no reply, or only `Busy`.
    unserved_since: Option<Time>,
    is_answered: bool,
    wanted_since: Time,
    /// When its message began to wait for room on the path. Until that has left, it is neither late nor repeated.
    held_since: Option<Time>,
    /// When the first such message left.
    released_at: Option<Time>,
}

impl Call {
    /// A wait in this host's own queue does not count while that moves.
    fn unserved_since(&self, moved_at: Time) -> Option<Time> {
        Some(
            self.unserved_since? + self.held_since.map_or(Duration::ZERO, |since| moved_at - since),
        )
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
    /// Each with its call, if that is held.
    outbox: VecDeque<(Peer, Message, Option<u64>)>,
    /// How many bytes the path takes now, if it pushes back and does not drop.
    pub room_bytes: Option<usize>,
    /// When a message last found room.
    moved_at: Time,
    pub held_up_at: Time,
    random: ChaCha8Rng,
    pub strain: Strain,
    pub stats: Stats,
}

impl Links {
    pub fn new(random: ChaCha8Rng) -> Self {
        let (belief, calls, timers, by_node, by_lane, echoes, outbox, strain, stats) =
            Default::default();
        let (room_bytes, moved_at, held_up_at) = Default::default();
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
            held_up_at,
            random,
            strain,
            stats,
        }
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
            mailbox: Some(mailbox.clone()),
            flight: None,
            due: None,
            sends: 0,
            first_sent_at: now,
            unserved_since: None,
            is_answered: false,
            wanted_since: wanted_since.unwrap_or(now),
            held_since: None,
            released_at: None,
        };
        self.calls.insert(id, call);
        self.send(now, id);
        id
    }

    /// Sends a request once, and expects no reply.
    pub fn tell(&mut self, peer: Peer, request: Request) {
        let message = Message::request(self.random.random(), GroupId::NONE, request);
        self.outbox.push_back((peer, message, None));
        self.stats.requests += 1;
    }

    pub fn close(&mut self, id: u64) {
        let call = self.call(id);
        call.mailbox = None;
        if call.flight.is_none() {
            self.forget(id);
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

    /// When the queue last moved, if the call's first send still waits there or has had to.
    pub fn held_until(&self, id: u64) -> Option<Time> {
        let call = self.calls.get(&id)?;
        call.released_at.or(call.held_since.map(|_| self.moved_at))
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

    /// Sends a copy of a first send that has had no reply. That is no timeout, and no sign of strain.
    pub fn copy(&mut self, now: Time, id: u64) {
        if let Call { flight: Some((_, waited_ms)), sends: 1, .. } = *self.call(id) {
            self.transmit(now, id, waited_ms, true);
        }
    }

    /// Sends every open call again, with its back-off forgotten. Answered ones go too, so that pushes
    /// follow this host to its new address.
    pub fn send_all_again(&mut self, now: Time) {
        self.by_node.clear();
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
        let mut groups = HashMap::<GroupId, BTreeSet<PublicKey>>::new();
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
        let bytes = || {
            let lengths =
                [borsh::object_length(&*call.request), borsh::object_length(&delivery.reply)];
            lengths.into_iter().flatten().sum::<usize>()
        };
        let is_guess = call.sends > 1 && bytes() >= LARGE_BYTES;
        let took = sent_at.filter(|_| call.sends == 1 || is_guess).map(|sent_at| now - sent_at);
        let waited = now - call.first_sent_at;
        let is_first = !std::mem::replace(&mut call.is_answered, true);
        if lane == Lane::Rationed || delivery.reply != Reply::Refused(Refusal::Busy) {
            call.unserved_since = None;
        }
        let mailbox = call.mailbox.clone();
        self.strain.earn_resend();
        match (&delivery.reply, sent_at) {
            (Reply::Refused(Refusal::Busy), Some(sent_at)) => {
                // The node held it for as long as it holds any, so the wait is a sample too.
                self.round_trip(*from, lane).record(now - sent_at);
                if lane != Lane::Rationed {
                    self.strain.met_busy(now, *from);
                    // One that the others have outrun has delayed nothing.
                    if is_first && mailbox.is_some() {
                        self.strain.answered(now, None);
                    }
                }
            }
            // These skip the work whose time is being measured.
            (Reply::Refused(_), _) => {}
            (Reply::Zone(_), _) if lane != Lane::Lookup => {}
            _ => {
                if is_first && matches!(lane, Lane::Lookup | Lane::Read | Lane::Store) {
                    self.strain.answered(now, took);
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
        let Some(mailbox) = mailbox else { return self.forget(id) };
        self.set_timer(id, None);
        mailbox.deliver(delivery);
    }

    /// Resends what is due.
    pub fn advance(&mut self, now: Time) {
        while let Some(&(_, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            let &mut Call { peer, lane, flight, sends, held_since, .. } = self.call(id);
            let is_held = held_since.is_some();
            if let Some((sent_at, _)) = flight.filter(|_| !is_held) {
                self.round_trip(peer.key, lane).time_out(sent_at, now);
            }
            if self.call(id).mailbox.is_none() {
                self.forget(id);
            } else if is_held || flight.is_some() && sends > 1 && !self.strain.may_resend(now) {
                self.wait(now, id);
            } else {
                self.send(now, id);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.first().map(|(due, _)| *due)
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty() && !self.lacks_room()
    }

    pub fn lacks_room(&self) -> bool {
        !self.outbox.is_empty() && self.room_bytes == Some(0)
    }

    pub fn poll_transmit(&mut self, now: Time) -> Option<(Peer, Message)> {
        loop {
            let (peer, message, held) = self.outbox.pop_front_if(|_| self.room_bytes != Some(0))?;
            if held.is_none_or(|id| self.release(now, id)) {
                let bytes = || borsh::object_length(&message).unwrap_or(0);
                self.room_bytes = self.room_bytes.map(|room| room.saturating_sub(bytes()));
                self.moved_at = now;
                return Some((peer, message));
            }
        }
    }

    /// Times a held call from now on. Returns false if it has been forgotten meanwhile.
    fn release(&mut self, now: Time, id: u64) -> bool {
        let Some(call) = self.calls.get_mut(&id) else { return false };
        if call.released_at.is_none() && call.held_since.is_some_and(|since| now - since > LATE) {
            self.held_up_at = now;
        }
        (call.unserved_since, call.held_since) = (call.unserved_since(now), None);
        call.released_at.get_or_insert(now);
        if let Some((sent_at, _)) = &mut call.flight {
            *sent_at = now;
            self.wait(now, id);
        }
        true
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
        let is_large = || borsh::object_length(&*call.request).unwrap_or(0) > UNFRAGMENTED_BYTES;
        let waited_ms = match call.flight {
            Some((_, earlier)) if is_large() => earlier,
            _ => (now - call.wanted_since).as_millis().try_into().unwrap_or(u32::MAX),
        };
        let is_repeat = call.sends > 0 || call.is_answered;
        if call.flight.is_none() {
            call.first_sent_at = now;
        }
        call.unserved_since.get_or_insert(now);
        (call.flight, call.sends) = (Some((now, waited_ms)), call.sends.saturating_add(1));
        self.transmit(now, id, waited_ms, is_repeat);
        self.wait(now, id);
    }

    fn transmit(&mut self, now: Time, id: u64, waited_ms: u32, is_repeat: bool) {
        let held = self.room_bytes.map(|_| id);
        let (digest, call) = (self.belief.digest(), self.call(id));
        if call.held_since.is_some() {
            return;
        }
        call.held_since = held.map(|_| now);
        let (peer, group, body) = (call.peer, call.group, Request::clone(&call.request));
        // Only a member of a known group is worth hearing on this.
        let holes = (group != GroupId::NONE).then_some(digest);
        self.outbox.push_back((peer, Message::Request { id, group, waited_ms, holes, body }, held));
        self.stats.requests += 1;
        self.stats.retransmissions += u64::from(is_repeat);
    }

    /// Jitter keeps the clients that one outage silenced from all returning at once.
    fn wait(&mut self, now: Time, id: u64) {
        let &mut Call { peer, lane, sends, .. } = self.call(id);
        let timeout = self.round_trip(peer.key, lane).timeout(sends.saturating_sub(1));
        let timeout = self.strain.resend_after(now, timeout);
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
