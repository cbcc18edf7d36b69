//! Each subnet's share of the bytes that this node sends in replies.
//!
//! A request of 100 bytes can draw a reply of 132 KiB, so a stranger could have a node fill its own link.

use std::time::Duration;

use foldhash::HashMap;
use thistle_protocol::{Refusal, Reply, Subnet, Time};

const PERIOD: Duration = Duration::from_millis(250);
/// 4 MiB a second, or a third of a link of 100 Mbit/s.
const BYTES_PER_PERIOD: usize = 1 << 20;
/// A reply no larger than this is never withheld, and so no ordinary payment's is.
const FREE_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct ReplyShares {
    sent: HashMap<Subnet, usize>,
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
            *self = Self { sent: HashMap::default(), period_ends: now + PERIOD };
        }
        let sent = self.sent.entry(subnet).or_default();
        if *sent >= BYTES_PER_PERIOD {
            return Reply::Refused(Refusal::Busy);
        }
        *sent += bytes;
        reply
    }
}
