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
        let may_go = bytes <= FREE_BYTES || self.draw(now, sender, bytes);
        if may_go { reply } else { Reply::Refused(Refusal::Busy) }
    }

    /// Whether it is the turn of `sender` and its subnet. If so, they owe `bytes` more.
    pub fn draw(&mut self, now: Time, sender: Sender, bytes: usize) -> bool {
        self.pay_off(now);
        let debt = self.debts.get(&sender.subnet).copied().unwrap_or(0);
        let own = self.sent_to_port.get(&sender).copied().unwrap_or(0);
        let taken = debt + if self.company.meet(now, sender) { own } else { 0 };
        let has_turn = taken < self.share() && self.debt_of_all + bytes <= BURST_BYTES;
        let may_go = has_turn || taken + bytes <= ASSURED_BYTES;
        if may_go {
            self.owe(now, sender, bytes);
        }
        may_go
    }

    /// The same for a note of a busy inbox, which somebody has sent here and paid for. Its watcher leaves the other
    /// ports of its subnet a fifth of the share, and not half.
    pub fn draw_note(&mut self, now: Time, sender: Sender, bytes: usize) -> bool {
        let may_go = self.draw(now, sender, bytes);
        if may_go {
            self.sent_to_port.entry(sender).and_modify(|own| *own -= bytes / 4 * 3);
        }
        may_go
    }

    /// Counts `bytes` that go to `sender` in any case.
    pub fn owe(&mut self, now: Time, sender: Sender, bytes: usize) {
        self.pay_off(now);
        let debt = self.debts.entry(sender.subnet).or_default();
        self.debtors += usize::from(*debt <= ASSURED_BYTES && *debt + bytes > ASSURED_BYTES);
        *debt += bytes;
        *self.sent_to_port.entry(sender).or_default() += bytes;
        self.debt_of_all = BURST_BYTES.min(self.debt_of_all + bytes);
    }

    /// What each debtor gets in a period.
    fn share(&self) -> usize {
        (TURNS_BYTES / self.debtors.max(1)).min(BYTES_PER_PERIOD / 2)
    }

    fn pay_off(&mut self, now: Time) {
        if now < self.period_ends {
            return;
        }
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
    fn what_was_sent_again_is_paid_off_before_more_is_drawn() {
        let mut shares = ReplyShares::default();
        let sender = Sender { subnet: Subnet::around([10, 0, 0, 1].into()), port: 1 };
        shares.owe(Time(0), sender, 8 << 20);
        assert_eq!(drain(&mut shares, Time(0) + 6 * PERIOD, 1), 0);
        assert!(drain(&mut shares, Time(0) + 8 * PERIOD, 1) > 0);
    }

    #[test]
    fn a_busy_inboxs_watcher_takes_most_of_a_shared_subnets_share_and_leaves_some() {
        let mut shares = ReplyShares::default();
        let sender = |port| Sender { subnet: Subnet::around([10, 0, 0, 1].into()), port };
        assert!(shares.draw(Time(0), sender(2), 1000));
        let notes = (0..).take_while(|_| shares.draw_note(Time(0), sender(1), 1000)).count();
        assert!((800..850).contains(&notes), "{notes} in a period");
        assert!(drain(&mut shares, Time(0), 2) > 100_000);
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
