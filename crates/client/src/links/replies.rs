//! What a reply does to its call, and what it tells of its node's pace.

use thistle_crypto::PublicKey;
use thistle_protocol::{Refusal, Reply, Time};

use super::{Links, State};
use crate::lane::Lane;
use crate::mailbox::Delivery;
use crate::pace::{BUSY_MEMORY, busy_pause};

/// More than the witnesses of the largest group.
const REMEMBERED_BUSY_NODES: usize = 32;

impl Links {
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

    /// Whether call `id` is open, and went to `node`.
    pub fn has_asked(&self, node: &PublicKey, id: u64) -> bool {
        self.calls.get(&id).is_some_and(|call| call.peer.key == *node)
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

    /// Whether so many `nodes` have lately been busy.
    pub fn were_busy(&self, now: Time, nodes: usize) -> bool {
        self.busy.get(nodes - 1).is_some_and(|(_, time)| now - *time < BUSY_MEMORY)
    }
}
