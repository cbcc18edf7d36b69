//! One request to one node: queued until the node's window has room, and resent until answered.
//!
//! Every step costs a lookup in a table, never a pass over the calls.

mod replies;
mod windows;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::{Message, Request, Time};

use self::windows::Link;
use crate::Stats;
use crate::holes::Belief;
use crate::lane::Lane;
use crate::mailbox::Mailbox;
use crate::pace::RoundTrip;
use crate::strain::Strain;

/// Idle links are forgotten when there are this many. They hold nothing but timing.
const SWEEP_AT_LINKS: usize = 16_384;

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

pub(crate) struct Links {
    pub belief: Belief,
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
            belief: Belief::default(),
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

    /// Sends a request that gets no reply, and is not resent.
    pub fn send_once(&mut self, peer: Peer, request: Request) {
        self.outbox.push_back((peer, Message::request(0, GroupId::NONE, request)));
        self.stats.requests += 1;
    }

    pub fn close(&mut self, now: Time, id: u64) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.mailbox = None;
        if !matches!(call.state, State::Flying { .. }) {
            self.make_idle(now, id);
        }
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
}
