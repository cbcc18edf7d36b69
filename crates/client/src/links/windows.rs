//! Each node's windows: which calls are in flight, and which go next.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::Group;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Request, Time};

use super::{Call, Links, State};
use crate::lane::Lane;
use crate::pace::{LONGEST_TIMEOUT, Pace};

/// A larger request may travel in fragments, which only a resend of the same bytes completes.
const UNFRAGMENTED_BYTES: usize = 1300;

#[derive(Default)]
pub(super) struct Window {
    pub in_flight: usize,
    /// Oldest first. May hold calls that have since been closed or answered.
    queue: VecDeque<((Time, u64), u64)>,
}

pub(super) struct Link {
    pub pace: Pace,
    /// First sends, then repeats. Apart, so that the calls to a stalled cell cannot take every
    /// place from the node's other cells.
    pub windows: [Window; 2],
    pub heard_at: Option<Time>,
    /// Gates that wait for a place here.
    pub waiters: Vec<Waker>,
}

impl Link {
    fn has_room(&self) -> bool {
        self.windows[0].in_flight < self.pace.window()
    }
}

impl Links {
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

    pub(super) fn link(&mut self, key: (PublicKey, Lane)) -> &mut Link {
        let pace = || Pace::new(self.round_trips[key.1 as usize]);
        self.links.entry(key).or_insert_with(|| Link {
            pace: pace(),
            windows: Default::default(),
            heard_at: None,
            waiters: Vec::new(),
        })
    }

    pub(super) fn enqueue(&mut self, now: Time, id: u64) {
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
    pub(super) fn fill(&mut self, now: Time, key: (PublicKey, Lane), index: usize) {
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
        // Only a member of a known group is worth hearing on this.
        let holes = (group != GroupId::NONE).then(|| self.belief.digest());
        self.outbox.push_back((call.peer, Message::Request { id, group, waited_ms, holes, body }));
        self.stats.requests += 1;
        self.stats.retransmissions += u64::from(call.was_sent());
        call.sends = call.sends.saturating_add(1);
        call.state = State::Flying { sent_at: now, due };
        call.unanswered_waited_ms = Some(waited_ms);
    }
}
