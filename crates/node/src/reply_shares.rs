//! Each subnet's share of the bytes that this node sends in replies.
//!
//! A request of 100 bytes can draw a reply of 132 KiB, so a stranger could have a node fill its own link.

use std::time::Duration;

use foldhash::HashMap;
use thistle_protocol::{Refusal, Reply, Subnet, Time};

const PERIOD: Duration = Duration::from_millis(250);
/// For all subnets together: 8 MiB a second, or two thirds of a link of 100 Mbit/s. None may draw more
/// than it leaves, so one alone gets half, and a few leave as much for a newcomer as each has had.
const BYTES_PER_PERIOD: usize = 2 << 20;
/// What a subnet may draw whatever the others have, so that they cannot keep routes or a few notes from it.
const ASSURED_BYTES: usize = 8 << 10;
/// A reply no larger than this is never withheld, and so no ordinary payment's is.
const FREE_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct ReplyShares {
    sent: HashMap<Subnet, usize>,
    sent_in_all: usize,
    period_ends: Time,
}

impl ReplyShares {
    /// `reply`, or `Busy` if it is large and `subnet` has had its share.
    pub fn charge(&mut self, now: Time, subnet: Subnet, reply: Reply) -> Reply {
        let bytes = borsh::object_length(&reply).unwrap_or(0);
        if bytes <= FREE_BYTES {
            return reply;
        }
        if self.period_ends <= now {
            *self = Self { period_ends: now + PERIOD, ..Self::default() };
        }
        let sent = self.sent.entry(subnet).or_default();
        if *sent + bytes > BYTES_PER_PERIOD.saturating_sub(self.sent_in_all).max(ASSURED_BYTES) {
            return Reply::Refused(Refusal::Busy);
        }
        *sent += bytes;
        self.sent_in_all += bytes;
        reply
    }
}
