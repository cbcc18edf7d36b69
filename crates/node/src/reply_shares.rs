//! Each subnet's share of the bytes that this node sends in replies.
//!
//! A request of 100 bytes can draw a reply of 132 KiB, so a stranger could have a node fill its own link.

use std::time::Duration;

use foldhash::HashMap;
use thistle_protocol::{Refusal, Reply, Sender, Subnet, Time};

use crate::company::Company;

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
    sent_to_port: HashMap<Sender, usize>,
    sent_in_all: usize,
    company: Company,
    period_ends: Time,
}

impl ReplyShares {
    /// `reply`, or `Busy` if it is large and `sender` or its subnet has had its share.
    pub fn charge(&mut self, now: Time, sender: Sender, reply: Reply) -> Reply {
        let bytes = borsh::object_length(&reply).unwrap_or(0);
        if bytes <= FREE_BYTES {
            return reply;
        }
        if self.period_ends <= now {
            let company = std::mem::take(&mut self.company);
            *self = Self { period_ends: now + PERIOD, company, ..Self::default() };
        }
        let sent = self.sent.entry(sender.subnet).or_default();
        let own = self.sent_to_port.entry(sender).or_default();
        let left_for_others = if self.company.meet(now, sender) { *own } else { 0 };
        if *sent + bytes + left_for_others
            > BYTES_PER_PERIOD.saturating_sub(self.sent_in_all).max(ASSURED_BYTES)
        {
            return Reply::Refused(Refusal::Busy);
        }
        *sent += bytes;
        *own += bytes;
        self.sent_in_all += bytes;
        reply
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::PublicKey;
    use thistle_protocol::{Peer, Rules};

    use super::*;

    /// The bytes that `port` draws until it is refused.
    fn drain(shares: &mut ReplyShares, now: Time, port: u16) -> usize {
        let peer = |key| Peer { key: PublicKey([key; 32]), address: ([10, 0, 0, 1], port).into() };
        let reply = Reply::Seats(Rules::seat_founders(&Vec::from_iter((0..50).map(peer))));
        let replies =
            std::iter::repeat_with(|| shares.charge(now, Sender::of(&peer(0)), reply.clone()));
        replies.take_while(|it| *it == reply).count() * borsh::object_length(&reply).unwrap()
    }

    #[test]
    fn a_port_leaves_room_for_its_neighbours_and_many_ports_get_no_more_than_one() {
        let mut shares = ReplyShares::default();
        let alone = drain(&mut shares, Time(0), 1);
        assert!(alone > BYTES_PER_PERIOD * 49 / 100);
        assert_eq!(drain(&mut shares, Time(0), 2), 0);
        let drawn =
            Vec::from_iter((1..100).map(|port| drain(&mut shares, Time(0) + 4 * PERIOD, port)));
        assert!(drawn[1] > alone / 5 && drawn.iter().sum::<usize>() <= alone, "{drawn:?}");
    }
}
