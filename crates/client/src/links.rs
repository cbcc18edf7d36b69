//! One request to one node: queued until the node's window has room, and resent until answered.
//!
//! Every step costs a lookup in a table, never a pass over the calls.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_overlay::{Group, GroupId, Peer};
use thistle_protocol::{Message, Refusal, Reply, Request, Time};

use crate::Stats;
use crate::lane::Lane;
use crate::mailbox::{Delivery, Mailbox};
use crate::pace::{BUSY_MEMORY, LONGEST_TIMEOUT, Pace, RoundTrip, busy_pause};
use crate::strain::Strain;

/// Idle links are forgotten when there are this many. They hold nothing but timing.
const SWEEP_AT_LINKS: usize = 16_384;

/// More than the witnesses of the largest group.
const REMEMBERED_BUSY_NODES: usize = 32;

/// A larger request may travel in fragments, which only a resend of the same bytes completes.
const UNFRAGMENTED_BYTES: usize = 1300;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Queued,
    /// Holds a place in one of the link's windows.
    Flying {
        sent_at: Time,
        due: Time,
    },
    /// Refused by a busy node, and to be sent again. It keeps its place, so that no younger call
    /// goes ahead of it.
    Deferred {
        due: Time,
    },
    /// Answered, and to be asked again.
    Resting {
        due: Time,
    },
    /// Answered. Further replies are still delivered.
    Idle,
}

struct Call {
    peer: Peer,
    lane: Lane,
    group: GroupId,
    request: Rc<Request>,
    /// `None` once its operation has ended. A call in flight keeps its place until it is answered,
    /// or the slowest members would be sent all that the fastest five can take.
    mailbox: Option<Mailbox>,
    state: State,
    /// Those that a busy node refused are counted apart.
    sends: u32,
    deferrals: u32,
    is_answered: bool,
    wanted_since: Time,
    /// Orders calls of one age alike at all members.
    serial: u64,
    /// What its last send said, if that got no reply.
    unanswered_waited_ms: Option<u32>,
}

impl Call {
    fn was_sent(&self) -> bool {
        self.sends > 0 || self.deferrals > 0
    }
}

#[derive(Default)]
struct Window {
    in_flight: usize,
    /// Oldest first. May hold calls that have since been closed or answered.
    queue: VecDeque<((Time, u64), u64)>,
}

struct Link {
    pace: Pace,
    /// First sends, then repeats. Apart, so that the calls to a stalled cell cannot take every
    /// place from the node's other cells.
    windows: [Window; 2],
    heard_at: Option<Time>,
    /// Gates that wait for a place here.
    waiters: Vec<Waker>,
}

impl Link {
    fn has_room(&self) -> bool {
        self.windows[0].in_flight < self.pace.window()
    }
}

pub(crate) struct Links {
    calls: HashMap<u64, Call>,
    links: HashMap<(PublicKey, Lane), Link>,
    sweep_at: usize,
    opened: u64,
    /// The nodes that were last busy, and when, the latest first.
    busy: VecDeque<(PublicKey, Time)>,
    timers: BTreeSet<(Time, u64)>,
    round_trips: [RoundTrip; Lane::COUNT],
    outbox: VecDeque<(Peer, Message)>,
    random: ChaCha8Rng,
    pub strain: Strain,
    pub stats: Stats,
}

impl Links {
    pub fn new(random: ChaCha8Rng) -> Self {
        Self {
            calls: HashMap::new(),
            links: HashMap::new(),
            sweep_at: SWEEP_AT_LINKS,
            opened: 0,
            busy: VecDeque::new(),
            timers: BTreeSet::new(),
            round_trips: Default::default(),
            outbox: VecDeque::new(),
            random,
            strain: Strain::default(),
            stats: Stats::default(),
        }
    }

    /// How long a request of this kind may take before something seems wrong.
    pub fn timeout(&self, lane: Lane) -> Duration {
        self.round_trips[lane as usize].timeout()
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
        let lane = Lane::of(request);
        if self.links.len() >= self.sweep_at {
            // Resting and idle calls find their link again when they need it.
            self.links.retain(|_, link| link.windows.iter().any(|window| window.in_flight > 0));
            self.sweep_at = SWEEP_AT_LINKS.max(2 * self.links.len());
        }
        let id = loop {
            let id = self.random.random();
            if !self.calls.contains_key(&id) {
                break id;
            }
        };
        let (request, mailbox) = (Rc::clone(request), Some(mailbox.clone()));
        self.opened += 1;
        let call = Call {
            serial: self.opened,
            peer,
            lane,
            group,
            request,
            mailbox,
            state: State::Idle,
            sends: 0,
            deferrals: 0,
            is_answered: false,
            wanted_since: wanted_since.unwrap_or(now),
            unanswered_waited_ms: None,
        };
        self.calls.insert(id, call);
        self.enqueue(now, id);
        id
    }

    pub fn close(&mut self, now: Time, id: u64) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.mailbox = None;
        if !matches!(call.state, State::Flying { .. }) {
            self.make_idle(now, id);
        }
    }

    /// How many members of `group` could be sent a new request at once.
    pub fn count_with_room(&self, group: &Group, lane: Lane) -> usize {
        group.count(|key| self.links.get(&(*key, lane)).is_none_or(Link::has_room))
    }

    /// Ready once `wanted` members of `group` have room.
    pub fn poll_room(
        &mut self,
        group: &Group,
        lane: Lane,
        wanted: usize,
        context: &Context<'_>,
    ) -> Poll<()> {
        if self.count_with_room(group, lane) >= wanted {
            return Poll::Ready(());
        }
        for seat in group.members() {
            if let Some(link) = self.links.get_mut(&(seat.key, lane))
                && !link.has_room()
                && !link.waiters.iter().any(|waker| waker.will_wake(context.waker()))
            {
                link.waiters.push(context.waker().clone());
            }
        }
        Poll::Pending
    }

    /// The latest time since which `wanted` members of `group` have answered something.
    pub fn heard_at(&self, group: &Group, lane: Lane, wanted: usize) -> Time {
        let heard_at = |key| self.links.get(&(key, lane))?.heard_at;
        let mut times: Vec<_> =
            group.members().iter().filter_map(|seat| heard_at(seat.key)).collect();
        times.sort_unstable();
        times.into_iter().nth_back(wanted - 1).unwrap_or_default()
    }

    /// Whether so many `nodes` have lately been busy.
    pub fn were_busy(&self, now: Time, nodes: usize) -> bool {
        self.busy.get(nodes - 1).is_some_and(|(_, time)| now - *time < BUSY_MEMORY)
    }

    /// Makes the call count as wanted from now on.
    pub fn make_new(&mut self, now: Time, id: u64) {
        self.calls.entry(id).and_modify(|call| (call.wanted_since, call.deferrals) = (now, 0));
    }

    /// Sends an answered call again after a back-off.
    pub fn repeat_later(&mut self, now: Time, id: u64) {
        let Some(call) = self.calls.get(&id).filter(|call| call.state == State::Idle) else {
            return;
        };
        let (link, earlier_sends) = ((call.peer.key, call.lane), call.sends.saturating_sub(1));
        let pause = self.link(link).pace.timeout(earlier_sends);
        let pause = self.strain.stretch(now, pause);
        let due = self.set_timer(now, pause, id);
        self.calls.entry(id).and_modify(|call| call.state = State::Resting { due });
    }

    /// Sends an answered call again at once, with its back-off forgotten.
    pub fn repeat_now(&mut self, now: Time, id: u64) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        match call.state {
            State::Queued | State::Flying { .. } | State::Deferred { .. } => return,
            State::Resting { due } => drop(self.timers.remove(&(due, id))),
            State::Idle => {}
        }
        call.sends = 1;
        self.enqueue(now, id);
    }

    /// Names another group in the call's later sends.
    pub fn rename(&mut self, id: u64, group: GroupId) {
        self.calls.entry(id).and_modify(|call| call.group = group);
    }

    /// Whether the call has yet to be sent, behind others that its node is working through.
    pub fn awaits_its_turn(&self, now: Time, id: u64) -> bool {
        self.calls
            .get(&id)
            .filter(|call| call.state == State::Queued && call.sends == 0)
            .is_some_and(|call| {
                let heard_at =
                    self.links.get(&(call.peer.key, call.lane)).and_then(|link| link.heard_at);
                heard_at.is_some_and(|heard_at| now - heard_at < LONGEST_TIMEOUT)
            })
    }

    pub fn receive(&mut self, now: Time, from: &PublicKey, delivery: Delivery) {
        let id = delivery.call;
        let Some(call) =
            self.calls.get_mut(&id).filter(|call| call.peer.key == *from && call.was_sent())
        else {
            return;
        };
        call.unanswered_waited_ms = None;
        self.strain.earn_resend();
        if !std::mem::replace(&mut call.is_answered, true)
            && matches!(call.lane, Lane::Lookup | Lane::Read | Lane::Store)
            && !matches!(delivery.reply, Reply::Refused(_))
        {
            let took = match call.state {
                State::Flying { sent_at, .. } if call.sends == 1 => Some(now - sent_at),
                _ => None,
            };
            self.strain.answered(now, took);
        }
        if delivery.reply == Reply::Refused(Refusal::Busy) {
            return self.defer(now, delivery);
        }
        let (link, state, is_first_send) =
            ((call.peer.key, call.lane), call.state, call.sends == 1);
        if let State::Flying { sent_at, .. } = state {
            let lane = link.1;
            let link = self.link(link);
            match delivery.reply {
                // These skip the work whose time is being measured.
                Reply::Refused(_) | Reply::Zone(_) if lane != Lane::Lookup => {
                    link.heard_at = Some(now)
                }
                _ if is_first_send => {
                    link.heard_at = Some(now);
                    link.pace.answered(sent_at, now, link.windows[0].in_flight);
                    self.round_trips[lane as usize].record(now - sent_at);
                }
                _ => link.heard_at = Some(now),
            }
        }
        if let Some(mailbox) = self.make_idle(now, id) {
            mailbox.deliver(delivery);
        }
    }

    fn defer(&mut self, now: Time, delivery: Delivery) {
        let id = delivery.call;
        let Some(call) = self.calls.get_mut(&id) else { return };
        let (link, mailbox) = ((call.peer.key, call.lane), call.mailbox.clone());
        if let State::Flying { sent_at, due } = call.state {
            self.timers.remove(&(due, id));
            let due = sent_at + busy_pause(call.deferrals);
            self.timers.insert((due, id));
            (call.state, call.deferrals) =
                (State::Deferred { due }, call.deferrals.saturating_add(1));
            if link.1 != Lane::Rationed {
                self.busy.retain(|(key, _)| *key != link.0);
                self.busy.truncate(REMEMBERED_BUSY_NODES - 1);
                self.busy.push_front((link.0, now));
            }
            let link = self.link(link);
            link.pace.met_busy(sent_at, now, link.windows[0].in_flight);
        }
        match mailbox {
            Some(mailbox) => mailbox.deliver(delivery),
            None => drop(self.make_idle(now, id)),
        }
    }

    /// Resends what is due.
    pub fn advance(&mut self, now: Time) {
        while let Some(&(due, id)) = self.timers.first()
            && due <= now
        {
            let call = &self.calls[&id];
            let link = (call.peer.key, call.lane);
            let is_unheard = call.sends > 1 && call.unanswered_waited_ms.is_some();
            match call.state {
                State::Flying { sent_at, .. } => self.link(link).pace.timed_out(sent_at, now),
                State::Deferred { .. } => {
                    // The window may have shrunk, so it competes for its own place by age.
                    let window = usize::from(call.sends > 1);
                    self.timers.pop_first();
                    self.link(link).windows[window].in_flight -= 1;
                    self.calls.entry(id).and_modify(|call| call.sends -= 1);
                    self.enqueue(now, id);
                    continue;
                }
                _ => {}
            }
            match self.make_idle(now, id) {
                Some(_) if is_unheard && !self.strain.may_resend(now) => self.repeat_later(now, id),
                Some(_) => self.enqueue(now, id),
                None => {}
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.first().map(|(due, _)| *due)
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn link(&mut self, key: (PublicKey, Lane)) -> &mut Link {
        let pace = || Pace::new(self.round_trips[key.1 as usize]);
        self.links.entry(key).or_insert_with(|| Link {
            pace: pace(),
            windows: Default::default(),
            heard_at: None,
            waiters: Vec::new(),
        })
    }

    /// Jitter keeps the clients that one outage silenced from all returning at once.
    fn set_timer(&mut self, now: Time, wait: Duration, id: u64) -> Time {
        let due = now + wait + wait * self.random.random_range(0..64) / 256;
        self.timers.insert((due, id));
        due
    }

    /// Frees the call's timer and place. Gives its mailbox, or forgets it if it has none.
    fn make_idle(&mut self, now: Time, id: u64) -> Option<Mailbox> {
        let call = self.calls.get_mut(&id)?;
        let state = std::mem::replace(&mut call.state, State::Idle);
        let (link, window, mailbox) =
            ((call.peer.key, call.lane), usize::from(call.sends > 1), call.mailbox.clone());
        if mailbox.is_none() {
            self.calls.remove(&id);
        }
        if let State::Flying { due, .. } | State::Deferred { due } | State::Resting { due } = state
        {
            self.timers.remove(&(due, id));
        }
        if let State::Flying { .. } | State::Deferred { .. } = state {
            let freed = self.link(link);
            freed.windows[window].in_flight -= 1;
            freed.waiters.drain(..).for_each(Waker::wake);
            self.fill(now, link, window);
        }
        mailbox
    }

    fn enqueue(&mut self, now: Time, id: u64) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.state = State::Queued;
        let (link, window) = ((call.peer.key, call.lane), usize::from(call.sends > 0));
        // Repeats take turns, or those to a stalled cell would be the oldest for ever.
        let rank = if window == 0 { (call.wanted_since, call.serial) } else { (now, u64::MAX) };
        let queue = &mut self.link(link).windows[window].queue;
        queue.insert(queue.partition_point(|(other, _)| *other <= rank), (rank, id));
        self.fill(now, link, window);
    }

    /// Sends from a window's queue while the window has room.
    fn fill(&mut self, now: Time, key: (PublicKey, Lane), index: usize) {
        loop {
            let Some(link) = self.links.get_mut(&key) else { return };
            let window = &mut link.windows[index];
            if window.in_flight >= link.pace.window() {
                return;
            }
            let Some((_, id)) = window.queue.pop_front() else { return };
            let is_here =
                |call: &&Call| call.state == State::Queued && usize::from(call.sends > 0) == index;
            let Some(call) = self.calls.get(&id).filter(is_here) else {
                continue;
            };
            window.in_flight += 1;
            let wait = self.strain.stretch(now, link.pace.timeout(call.sends));
            self.send(now, id, wait);
        }
    }

    /// Sends a call that has a place in its window.
    fn send(&mut self, now: Time, id: u64, wait: Duration) {
        let due = self.set_timer(now, wait, id);
        let Some(call) = self.calls.get_mut(&id) else { return };
        let is_large = || borsh::object_length(&*call.request).unwrap_or(0) > UNFRAGMENTED_BYTES;
        let waited_ms = call.unanswered_waited_ms.filter(|_| is_large()).unwrap_or_else(|| {
            (now - call.wanted_since).as_millis().try_into().unwrap_or(u32::MAX)
        });
        let (group, body) = (call.group, Request::clone(&call.request));
        self.outbox.push_back((call.peer, Message::Request { id, group, waited_ms, body }));
        self.stats.requests += 1;
        self.stats.retransmissions += u64::from(call.was_sent());
        call.sends = call.sends.saturating_add(1);
        call.state = State::Flying { sent_at: now, due };
        call.unanswered_waited_ms = Some(waited_ms);
    }
}
