//! Datagrams between the socket and the machine, and what is dropped when there are too many.
//!
//! The kernel's queue would drop the newest, whoever sent them. So each turn empties it into this
//! one, which serves trusted peers first, shares the rest fairly between subnets and their ports,
//! and drops the oldest. Nothing here has been decrypted yet, so dropping costs almost nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    time::Duration,
};

use thistle_protocol::{Peer, Subnet, Time};
use thistle_transport::limits::DATAGRAM_BYTES;

use crate::bucket::Bucket;

/// The lab's stand-in for a real network. It is asked about each incoming datagram, and returns
/// how long to delay it, or `None` to drop it.
pub type Link = Box<dyn FnMut(&Peer) -> Option<Duration> + Send>;

/// The most datagrams that one turn takes from trusted peers, and from strangers.
pub(crate) const TRUSTED_PER_TURN: usize = 2_048;
pub(crate) const STRANGERS_PER_TURN: usize = 2_048;
/// The most that it takes from one bucket, so that a flood does not make every turn long.
const BUCKET_PER_TURN: usize = 128;
/// The most datagrams that wait, from each kind of peer: about 10 MiB each.
const TRUSTED_WAITING: usize = 8_192;
const STRANGERS_WAITING: usize = 8_192;
/// Further quiet ones wait as any others do.
const QUIET_WAITING: usize = 256;
/// The most datagrams that a [`Link`] delays at once.
const DELAYED: usize = 262_144;
/// When a bucket holds more than a turn takes, datagrams older than this are dropped: their senders
/// are about to repeat them. A slow fsync alone drops nothing.
const STALE: Duration = Duration::from_millis(250);
/// Strangers' addresses are hashed into this many queues, which take turns.
const BUCKETS: usize = u64::BITS as usize;
const SPARE_BUFFERS: usize = 256;

const _: () = assert!(BUCKET_PER_TURN < STRANGERS_PER_TURN);

pub(crate) struct Arrival {
    /// The key is only claimed.
    pub from: Peer,
    pub is_trusted: bool,
    /// The address that it was sent to, if the socket has several.
    pub asked: Option<IpAddr>,
    pub time: Time,
    pub bytes: Vec<u8>,
}

pub(crate) struct Intake {
    pub link: Option<Link>,
    delayed: BTreeMap<(Time, u64), Arrival>,
    /// From trusted peers, and no cause for a turn. The earliest is first.
    quiet: VecDeque<Arrival>,
    delays: u64,
    /// The link delays nothing by less.
    pub least_delay: Duration,
    trusted: VecDeque<Arrival>,
    buckets: [Bucket<Arrival>; BUCKETS],
    /// A bit for each bucket that is not empty.
    busy_buckets: u64,
    next_bucket: u32,
    /// How often this turn has gone round the buckets.
    rounds: usize,
    strangers: usize,
    hasher: RandomState,
    spare: Vec<Vec<u8>>,
    pub shed: u64,
}

impl Intake {
    pub fn new() -> Self {
        Self {
            link: None,
            delayed: BTreeMap::new(),
            quiet: VecDeque::new(),
            delays: 0,
            least_delay: Duration::ZERO,
            trusted: VecDeque::new(),
            buckets: std::array::from_fn(|_| Bucket::new()),
            busy_buckets: 0,
            next_bucket: 0,
            rounds: 0,
            strangers: 0,
            hasher: RandomState::new(),
            spare: Vec::new(),
            shed: 0,
        }
    }

    pub fn push(
        &mut self,
        from: Peer,
        is_trusted: bool,
        asked: Option<IpAddr>,
        time: Time,
        datagram: &[u8],
    ) {
        let Some(delay) = self.link.as_mut().map_or(Some(Duration::ZERO), |link| link(&from))
        else {
            return;
        };
        let mut bytes = self.spare.pop().unwrap_or_else(|| Vec::with_capacity(DATAGRAM_BYTES));
        bytes.extend_from_slice(datagram);
        let arrival = Arrival { from, is_trusted, asked, time: time + delay, bytes };
        if is_trusted
            && datagram.first() == Some(&thistle_transport::QUIET_VERSION)
            && self.quiet.len() < QUIET_WAITING
        {
            self.quiet.insert(self.quiet.partition_point(|it| it.time <= arrival.time), arrival);
        } else if delay.is_zero() {
            self.admit(arrival);
        } else if self.delayed.len() < DELAYED {
            self.delays += 1;
            self.delayed.insert((arrival.time, self.delays), arrival);
        } else {
            self.discard(arrival);
        }
    }

    /// Admits the delayed datagrams that are due.
    pub fn begin_turn(&mut self, now: Time) {
        self.rounds = 0;
        while let Some(due) = self.delayed.first_entry().filter(|entry| entry.key().0 <= now) {
            let arrival = due.remove();
            self.admit(arrival);
        }
    }

    /// Whether nothing that arrives now can fall due before a datagram that is delayed already.
    /// The socket then need not end a wait, which would wake the process twice for each datagram.
    pub fn is_next_known(&self, now: Time) -> bool {
        self.delayed.first_key_value().is_some_and(|((due, _), _)| *due <= now + self.least_delay)
    }

    /// Whether the last turn had no time for some that had arrived.
    pub fn has_leftovers(&self) -> bool {
        self.strangers + self.trusted.len() > 0
    }

    pub fn next_deadline(&self) -> Option<Time> {
        if self.has_leftovers() {
            return Some(Time::default());
        }
        self.delayed.first_key_value().map(|((due, _), _)| *due)
    }

    fn admit(&mut self, arrival: Arrival) {
        let excess = if arrival.is_trusted {
            self.trusted.push_back(arrival);
            (self.trusted.len() > TRUSTED_WAITING).then(|| self.trusted.pop_front())
        } else {
            let bucket = self.hasher.hash_one(Subnet::of(&arrival.from)) as usize % BUCKETS;
            self.buckets[bucket].push(self.hasher.hash_one(arrival.from.address.port()), arrival);
            self.busy_buckets |= 1 << bucket;
            self.strangers += 1;
            (self.strangers > STRANGERS_WAITING).then(|| {
                let longest = (0..BUCKETS).max_by_key(|&bucket| self.buckets[bucket].len())?;
                self.pop_bucket(longest, Bucket::pop_excess)
            })
        };
        if let Some(oldest) = excess.flatten() {
            self.discard(oldest);
        }
    }

    pub fn pop_quiet(&mut self, now: Time) -> Option<Arrival> {
        self.quiet.pop_front_if(|first| first.time <= now)
    }

    pub fn pop_trusted(&mut self) -> Option<Arrival> {
        self.trusted.pop_front()
    }

    pub fn pop_stranger(&mut self, now: Time) -> Option<Arrival> {
        while self.busy_buckets != 0 && self.rounds < BUCKET_PER_TURN {
            let skipped = self.busy_buckets.rotate_right(self.next_bucket).trailing_zeros();
            let bucket = (self.next_bucket + skipped) % u64::BITS;
            let arrival = self.pop_bucket(bucket as usize, Bucket::pop_in_turn)?;
            if self.buckets[bucket as usize].len() < BUCKET_PER_TURN || now - arrival.time <= STALE
            {
                self.rounds += usize::from(self.busy_buckets >> bucket <= 1);
                self.next_bucket = (bucket + 1) % u64::BITS;
                return Some(arrival);
            }
            self.discard(arrival);
        }
        None
    }

    fn pop_bucket(
        &mut self,
        bucket: usize,
        pop: fn(&mut Bucket<Arrival>) -> Option<Arrival>,
    ) -> Option<Arrival> {
        let arrival = pop(&mut self.buckets[bucket])?;
        self.strangers -= 1;
        if self.buckets[bucket].len() == 0 {
            self.busy_buckets &= !(1 << bucket);
        }
        Some(arrival)
    }

    fn discard(&mut self, arrival: Arrival) {
        self.shed += 1;
        self.recycle(arrival);
    }

    pub fn recycle(&mut self, Arrival { mut bytes, .. }: Arrival) {
        if self.spare.len() < SPARE_BUFFERS {
            bytes.clear();
            self.spare.push(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use thistle_crypto::PublicKey;

    use super::*;

    fn peer(number: u8) -> Peer {
        Peer { key: PublicKey([number; 32]), address: ([127, 0, 0, number], 1).into() }
    }

    fn strangers(intake: &mut Intake, now: Time) -> Vec<Arrival> {
        from_fn(|| {
            intake.begin_turn(now);
            intake.pop_stranger(now)
        })
        .collect()
    }

    #[test]
    fn one_ipv6_site_has_one_bucket_and_one_bucket_only_part_of_a_turn() {
        let mut intake = Intake::new();
        for number in 0..1000 {
            let address = ([0x2001, 0xdb8, 1, number, 0, 0, 0, number], 1).into();
            intake.push(Peer { address, ..peer(1) }, false, None, Time(0), b"flood");
        }
        intake.begin_turn(Time(0));
        assert_eq!(from_fn(|| intake.pop_stranger(Time(0))).count(), BUCKET_PER_TURN);
        assert_eq!(intake.next_deadline(), Some(Time(0)));
    }

    #[test]
    fn a_flood_loses_its_own_oldest_datagrams_and_nobody_elses() {
        let mut intake = Intake::new();
        let bucket = |number| intake.hasher.hash_one(Subnet::of(&peer(number))) as usize % BUCKETS;
        let bystander = peer((2..).find(|&number| bucket(number) != bucket(1)).unwrap());
        intake.push(peer(0), true, None, Time(0), b"member");
        intake.push(bystander, false, None, Time(0), b"wallet");
        for time in 0..10_000 {
            intake.push(peer(1), false, None, Time(time), b"flood");
        }
        assert_eq!(intake.pop_trusted().unwrap().bytes, b"member");
        let served = strangers(&mut intake, Time(10_000));
        assert_eq!(
            (served.len(), intake.shed),
            (STRANGERS_WAITING, 10_001 - STRANGERS_WAITING as u64)
        );
        assert!(served[..2].iter().any(|arrival| arrival.from == bystander));
        assert_eq!(served.last().unwrap().time, Time(9_999));
    }

    #[test]
    fn a_flood_from_one_port_neither_delays_nor_displaces_another_port_of_its_address() {
        let mut intake = Intake::new();
        let at = |port: u16| Peer { address: ([127, 0, 0, 1], port).into(), ..peer(1) };
        let queue = |port: u16| intake.hasher.hash_one(port) % 64;
        let bystander = at((2..u16::MAX).find(|&port| queue(port) != queue(1)).unwrap());
        for _ in 0..2 {
            (0..10_000).for_each(|_| intake.push(at(1), false, None, Time(0), b"flood"));
            intake.push(bystander, false, None, Time(0), b"wallet");
        }
        let served = strangers(&mut intake, Time(0));
        assert_eq!(served[..4].iter().filter(|arrival| arrival.from == bystander).count(), 2);
    }

    #[test]
    fn stale_datagrams_are_dropped_only_under_overload() {
        let (mut intake, late) = (Intake::new(), Time(0) + 5 * STALE);
        (0..BUCKET_PER_TURN).for_each(|_| intake.push(peer(1), false, None, Time(0), b"old"));
        assert_eq!(strangers(&mut intake, late).len(), BUCKET_PER_TURN);
        (0..500).for_each(|_| intake.push(peer(1), false, None, Time(0), b"old"));
        (0..500).for_each(|_| intake.push(peer(1), false, None, late, b"new"));
        let served = strangers(&mut intake, late);
        assert!(served.len() == 500 && served.iter().all(|arrival| arrival.bytes == b"new"));
    }

    #[test]
    fn a_link_delays_from_the_time_of_arrival_and_drops() {
        let mut intake = Intake::new();
        intake.link =
            Some(Box::new(|from| (*from == peer(1)).then_some(Duration::from_micros(40))));
        intake.push(peer(1), true, None, Time(100), b"delayed");
        intake.push(peer(2), true, None, Time(100), b"dropped");
        intake.begin_turn(Time(139));
        assert_eq!(intake.next_deadline(), Some(Time(140)));
        intake.begin_turn(Time(140));
        assert_eq!(intake.pop_trusted().unwrap().bytes, b"delayed");
        assert_eq!(intake.next_deadline(), None);
    }

    #[test]
    fn the_socket_is_ignored_only_while_nothing_can_overtake_a_delayed_datagram() {
        let mut intake = Intake::new();
        intake.link = Some(Box::new(|_| Some(Duration::from_micros(60))));
        intake.least_delay = Duration::from_micros(20);
        assert!(!intake.is_next_known(Time(0)));
        intake.push(peer(1), true, None, Time(0), b"");
        assert!(!intake.is_next_known(Time(39)));
        assert!(intake.is_next_known(Time(40)));
        intake.begin_turn(Time(60));
        assert!(!intake.is_next_known(Time(60)));
    }
}
