//! Streams on a wire that the tests control.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::stream::{self, Step};
use thistle_protocol::{Message, Peer, Time};
use thistle_streams::Streams;
use thistle_streams::limits::{CARRIER_BYTES, CONNECTIONS, LONG_BYTES, MEMORY};

const DELAY: Duration = Duration::from_millis(40);

fn peer(number: u8) -> Peer {
    Peer { key: PublicKey([number; 32]), address: ([10, 0, 0, number], 1).into() }
}

fn message(bytes: usize) -> Message {
    Message::Membership((0..bytes).map(|index| (index * bytes / 7) as u8).collect())
}

fn take(streams: &mut Streams, now: Time, to: Peer, message: &Message) -> bool {
    streams.take(now, to, false, message, &message.encode())
}

/// Whether the streams take the message when it is repeated.
fn repeat(streams: &mut Streams, now: Time, to: Peer, message: &Message) -> bool {
    take(streams, now, to, message) || take(streams, now, to, message)
}

fn output(streams: &mut Streams, now: Time) -> Vec<stream::Message> {
    let unwrap = |(_, message): (Peer, Message)| {
        assert!(message.encode().len() <= CARRIER_BYTES || !matches!(message, Message::Stream(_)));
        if let Message::Stream(packet) = message { Some(packet) } else { None }
    };
    std::iter::from_fn(|| streams.poll_transmit(now)).filter_map(unwrap).collect()
}

/// End 0 sends to end 1.
struct Pair {
    ends: [Streams; 2],
    now: Time,
    wire: BTreeMap<(Time, usize), (usize, stream::Message)>,
    sent: Vec<stream::Message>,
    arrived: Vec<(Time, Message)>,
}

impl Pair {
    fn new() -> Self {
        let (now, wire, sent, arrived) = Default::default();
        Self { ends: [0, 1].map(|it| Streams::new([it; 32])), now, wire, sent, arrived }
    }

    fn send(&mut self, message: &Message) {
        assert!(repeat(&mut self.ends[0], self.now, peer(1), message));
    }

    /// `fate` may change a packet, and says what it takes unless it is lost.
    fn run(
        &mut self,
        span: Duration,
        mut fate: impl FnMut(&mut stream::Message) -> Option<Duration>,
    ) {
        let (end, mut restless_turns) = (self.now + span, 0);
        while self.now < end {
            while let Some(entry) = self.wire.first_entry().filter(|it| it.key().0 <= self.now) {
                let (to, packet) = entry.remove();
                let whole = self.ends[to].receive(self.now, peer(1 - to as u8), false, packet);
                self.arrived.extend(whole.into_iter().flatten().map(|it| (self.now, it)));
            }
            for from in 0..2 {
                for mut packet in output(&mut self.ends[from], self.now) {
                    self.sent.push(packet.clone());
                    if let Some(delay) = fate(&mut packet) {
                        self.wire.insert((self.now + delay, self.sent.len()), (1 - from, packet));
                    }
                }
            }
            let timers = self.ends.iter().filter_map(Streams::next_deadline);
            let next = timers.chain(self.wire.keys().next().map(|it| it.0)).fold(end, Time::min);
            restless_turns = if next > self.now { 0 } else { restless_turns + 1 };
            assert!(restless_turns < 20, "a deadline stays in the past");
            self.now = self.now.max(next);
        }
    }
}

#[test]
fn only_the_repeat_of_a_long_message_starts_a_connection_which_costs_no_round_trip() {
    let (mut pair, long) = (Pair::new(), message(LONG_BYTES));
    assert!(!repeat(&mut pair.ends[0], pair.now, peer(1), &message(LONG_BYTES - 10)));
    assert!(!take(&mut pair.ends[0], pair.now, peer(1), &long));
    assert_eq!(pair.ends[0].next_deadline(), None);
    (0..5).for_each(|_| pair.send(&long));
    pair.run(MEMORY / 2, |_| Some(DELAY));
    assert_eq!(pair.arrived, [(Time(0) + DELAY, long)]);
    assert!(
        !take(&mut pair.ends[0], pair.now, peer(1), &message(9000)),
        "the next is not tried as a burst"
    );
    pair.run(MEMORY * 2, |_| Some(DELAY));
    assert!(pair.ends.iter().all(|it| it.connections() == 0 && it.next_deadline().is_none()));
}

#[test]
fn messages_arrive_once_through_loss_and_reordering_and_a_run_repeats_exactly() {
    let messages = [5000, 150_000, 33_000, 60_000].map(message);
    let run = |seed| {
        let (mut pair, mut random) = (Pair::new(), ChaCha8Rng::seed_from_u64(seed));
        messages.iter().for_each(|it| pair.send(it));
        pair.run(MEMORY * 4, |_| {
            random.random_bool(0.9).then(|| random.random_range(DELAY..DELAY * 2))
        });
        assert_eq!(pair.arrived.len(), messages.len());
        assert!(messages.iter().all(|it| pair.arrived.iter().any(|(_, arrived)| arrived == it)));
        pair.sent
    };
    (0..20).for_each(|seed| assert!(run(seed) == run(seed)));
}

#[test]
fn a_slow_long_message_holds_up_no_short_one() {
    let (mut pair, long, short) = (Pair::new(), message(200_000), message(LONG_BYTES - 10));
    // Each packet meets a longer queue than the last.
    let (mut delay, mut turns) = (DELAY, 0);
    while pair.arrived.is_empty() {
        pair.send(&long);
        assert!(!repeat(&mut pair.ends[0], pair.now, peer(1), &short), "it waits in the stream");
        pair.run(DELAY, |_| {
            delay += DELAY / 20;
            Some(delay)
        });
        turns += 1;
        assert!(turns < 1000, "the long one never arrives");
    }
    assert!(turns > 20, "the long one was not slow");
    assert!(take(&mut pair.ends[0], pair.now, peer(1), &message(9000)), "bursts are still trusted");
}

#[test]
fn a_gap_in_one_message_holds_up_no_later_one() {
    let (mut pair, first, second) = (Pair::new(), message(5000), message(LONG_BYTES));
    [&first, &second].into_iter().for_each(|it| pair.send(it));
    let mut packets = 0..;
    pair.run(MEMORY, |_| (packets.next() != Some(2)).then_some(DELAY));
    assert_eq!(pair.arrived[0], (Time(0) + DELAY, second));
    assert_eq!(pair.arrived[1].1, first);
}

#[test]
fn a_message_to_a_peer_that_has_restarted_or_has_no_streams_goes_as_a_burst() {
    for has_streams in [true, false] {
        let (mut pair, long) = (Pair::new(), message(9000));
        pair.send(&message(5000));
        pair.run(DELAY * 10, |_| Some(DELAY));
        pair.send(&long);
        let ([mut sender, _], now, mut restarted) = (pair.ends, pair.now, Streams::new([9; 32]));
        let packet = output(&mut sender, now).remove(0);
        restarted.receive(now, peer(0), false, packet.clone());
        let answer = if has_streams { output(&mut restarted, now).pop() } else { packet.refusal() };
        sender.receive(now, peer(2), false, answer.clone().unwrap());
        assert_eq!(sender.connections(), 1, "another key has ended it");
        sender.receive(now, peer(1), false, answer.unwrap());
        assert_eq!(sender.poll_transmit(now), Some((peer(1), long.clone())));
        assert_eq!(take(&mut sender, now, peer(1), &long), has_streams);
    }
}

#[test]
fn strangers_get_only_so_many_connections_and_one_subnet_half_of_them() {
    let (mut node, now, long) = (Streams::new([0; 32]), Time(0), message(100_000));
    let mut opens = |from: Peer, is_trusted| {
        let mut sender = Streams::new(from.key.0);
        repeat(&mut sender, now, peer(0), &long);
        let packets = output(&mut sender, now).into_iter();
        packets.filter_map(|packet| node.receive(now, from, is_trusted, packet)).count() > 0
    };
    let neighbour = |number| Peer { address: peer(1).address, ..peer(number) };
    assert_eq!((1..100).filter(|it| opens(neighbour(*it), false)).count(), CONNECTIONS / 2);
    assert_eq!((100..200).filter(|it| opens(peer(*it), false)).count(), CONNECTIONS / 2);
    assert!(opens(peer(200), true), "a member is shut out");
    assert_eq!((1..200).filter(|it| repeat(&mut node, now, peer(*it), &long)).count(), CONNECTIONS);
}

#[test]
fn no_more_waits_for_a_stranger_than_the_largest_message() {
    let mut pair = Pair::new();
    (0..20).for_each(|extra| pair.send(&message(MAX_MESSAGE_BYTES / 4 - 100 + extra)));
    pair.run(MEMORY, |_| Some(DELAY));
    assert_eq!(pair.arrived.len(), 4);
}

/// A peer's packets are authentic whatever they hold.
#[test]
fn a_peer_that_garbles_its_packets_leaves_nothing_behind() {
    for seed in 0..2000 {
        let (mut pair, mut random) = (Pair::new(), ChaCha8Rng::seed_from_u64(seed));
        [5000, 20_000].into_iter().for_each(|bytes| pair.send(&message(bytes)));
        pair.run(MEMORY, |message| {
            if let Step::Forth(packet) | Step::Back(packet) = &mut message.step {
                while random.random_bool(0.15) {
                    let index = random.random_range(0..packet.len().min(20 << (seed % 5)));
                    packet[index] = random.random::<u8>() >> random.random_range(0..5);
                    if random.random_bool(0.1) {
                        packet.truncate(index + 1);
                    }
                }
            }
            Some(DELAY)
        });
        pair.run(MEMORY * 10, |_| None);
        assert!(pair.ends.iter().all(|it| it.connections() == 0), "seed {seed}");
    }
}

#[test]
fn what_a_peer_draws_by_claiming_loss_is_told_to_the_caller() {
    let (mut pair, bytes, mut packets) = (Pair::new(), 200_000, 0);
    let is_forth = |it: &stream::Message| matches!(it.step, Step::Forth(_));
    pair.send(&message(bytes));
    pair.run(MEMORY, |packet| {
        packets += u32::from(is_forth(packet));
        (!is_forth(packet) || packets % 2 == 1).then_some(DELAY / 400)
    });
    let sent: usize = pair
        .sent
        .iter()
        .filter(|it| is_forth(it))
        .map(|it| Message::Stream(it.clone()).encode().len())
        .sum();
    assert!(pair.arrived.len() == 1 && sent > bytes * 3 / 2, "{sent}");
    let told = pair.ends[0].take_resent_bytes().unwrap();
    assert!((bytes + told).abs_diff(sent) < sent / 10, "{told} of {sent}");
}
