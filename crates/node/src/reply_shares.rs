//! Each subnet's share of the bytes that this node sends in replies.
//!
//! A request of 100 bytes can draw a reply of 132 KiB, so a stranger could have a node fill its own link.
//! What a subnet draws is a debt, and all debts are paid off in equal parts. So subnets that keep
//! asking take turns, and however many they are, they leave room for one that owes nothing.

use std::time::Duration;

use foldhash::HashMap;
use thistle_protocol::{Refusal, Reply, Sender, Subnet, Time};

use crate::company::Company;

const PERIOD: Duration = Duration::from_millis(250);
/// For all subnets together: 8 MiB a second, or two thirds of a link of 100 Mbit/s.
const BYTES_PER_PERIOD: usize = 2 << 20;
/// What of that pays off debts. One subnet alone gets half.
const TURNS_BYTES: usize = BYTES_PER_PERIOD / 8 * 7;
/// How far all together may run ahead, when many have their first turn at once.
const BURST_BYTES: usize = 3 * BYTES_PER_PERIOD;
/// What a subnet may draw even then, so that others cannot keep routes or a few notes from it.
const ASSURED_BYTES: usize = 8 << 10;
/// A reply no larger than this is never withheld, and so no ordinary payment's is.
const FREE_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct ReplyShares {
    debts: HashMap<Subnet, usize>,
    debt_of_all: usize,
    /// The subnets that owe more than is assured.
    debtors: usize,
    sent_to_port: HashMap<Sender, usize>,
    company: Company,
    period_ends: Time,
}

impl ReplyShares {
    /// `reply`, or `Busy` if it is large and it is not the turn of `sender` or its subnet.
    pub fn charge(&mut self, now: Time, sender: Sender, reply: Reply) -> Reply {
        let bytes = borsh::object_length(&reply).unwrap_or(0);
        if bytes <= FREE_BYTES {
            return reply;
        }
        if self.period_ends <= now {
            self.pay_off(now);
        }
        let share = self.share();
        let debt = self.debts.entry(sender.subnet).or_default();
        let own = self.sent_to_port.entry(sender).or_default();
        let left_for_others = if self.company.meet(now, sender) { *own } else { 0 };
        let wanted = *debt + bytes + left_for_others;
        let has_turn = *debt + left_for_others < share && self.debt_of_all + bytes <= BURST_BYTES;
        if !has_turn && wanted > ASSURED_BYTES {
            return Reply::Refused(Refusal::Busy);
        }
        self.debtors += usize::from(*debt <= ASSURED_BYTES && *debt + bytes > ASSURED_BYTES);
        *debt += bytes;
        *own += bytes;
        self.debt_of_all = BURST_BYTES.min(self.debt_of_all + bytes);
        reply
    }

    /// What each debtor gets in a period.
    fn share(&self) -> usize {
        (TURNS_BYTES / self.debtors.max(1)).min(BYTES_PER_PERIOD / 2)
    }

    fn pay_off(&mut self, now: Time) {
        let periods = 1 + (now - self.period_ends).div_duration_f64(PERIOD) as usize;
        let each = self.share().saturating_mul(periods);
        self.debts.retain(|_, debt| {
            *debt = debt.saturating_sub(each);
            *debt > ASSURED_BYTES
        });
        self.debts.shrink_to_fit();
        self.debt_of_all =
            self.debt_of_all.saturating_sub(BYTES_PER_PERIOD.saturating_mul(periods));
        (self.debtors, self.sent_to_port) = (self.debts.len(), HashMap::default());
        self.period_ends = now + PERIOD;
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
