//! Two or more endpoints, joined by a wire that the tests control.

mod strangers;

use std::{collections::BTreeSet, net::SocketAddr};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_transport::{
    Delivery, Endpoint, Origin, ReceiveError, Remote, Role, SendError, limits::*,
};

const NETWORK: Hash = Hash([7; 32]);
const SECOND: u64 = 1_000_000;

struct Host {
    endpoint: Endpoint,
    address: SocketAddr,
    trusting: bool,
    now: u64,
    inbox: Vec<Vec<u8>>,
}

fn address(number: u32) -> SocketAddr {
    SocketAddr::from((number.to_be_bytes(), 7000))
}

impl Host {
    fn new(number: u32, life: u8, role: Role, network: Hash) -> Self {
        let secret = SecretKey::from_seed(&hash("key", &number).0);
        let endpoint = Endpoint::new(secret, network, role, hash("seed", &(number, life)).0);
        let trusting = role == Role::Client;
        Self { endpoint, address: address(number), trusting, now: 0, inbox: Vec::new() }
    }

    fn node(number: u32) -> Self {
        Self::new(number, 0, Role::Node, NETWORK)
    }

    fn member(number: u32) -> Self {
        Self { trusting: true, ..Self::node(number) }
    }

    fn client(number: u32) -> Self {
        Self::new(number, 0, Role::Client, NETWORK)
    }

    fn remote(&self, trusted: bool) -> Remote {
        Remote { key: self.endpoint.key(), address: self.address, trusted }
    }

    fn send(&mut self, to: &Host, message: &[u8]) {
        self.endpoint.send(self.now, to.remote(self.trusting), message).unwrap();
    }

    fn output(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let mut output = Vec::new();
        while let Some(transmit) = self.endpoint.poll_transmit(self.now) {
            assert!(transmit.datagrams().len() <= TRAIN_DATAGRAMS);
            output.extend(transmit.datagrams().map(|bytes| (transmit.address, bytes.to_vec())));
        }
        output
    }

    fn datagrams_for(&mut self, to: &Host, message: &[u8]) -> Vec<Vec<u8>> {
        self.send(to, message);
        self.output().into_iter().map(|(_, bytes)| bytes).collect()
    }

    fn receive(&mut self, source: SocketAddr, datagram: &[u8]) -> Result<(), ReceiveError> {
        let deliver = |(Delivery::Message(message) | Delivery::Aside(message)): Delivery| {
            self.inbox.push(message.to_vec());
        };
        let origin =
            Origin { address: source, trusted: self.trusting, asked: Some(self.address.ip()) };
        self.endpoint.receive(self.now, origin, &mut datagram.to_vec(), deliver)
    }

    /// Carries this host's output across, and returns the number of datagrams that arrived.
    fn flush_to(&mut self, to: &mut Host) -> usize {
        let mut output = self.output();
        output.retain(|(address, _)| *address == to.address);
        for (_, datagram) in &output {
            let _ = to.receive(self.address, datagram);
        }
        output.len()
    }

    fn take(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.inbox)
    }
}

/// Exchanges datagrams until both are quiet.
fn settle(first: &mut Host, second: &mut Host) {
    let quiet = (0..5).any(|_| first.flush_to(second) + second.flush_to(first) == 0);
    assert!(quiet, "the two endpoints keep each other talking");
}

fn pattern(bytes: usize) -> Vec<u8> {
    let mut random = ChaCha8Rng::seed_from_u64(bytes as u64);
    (0..bytes).map(|_| random.random()).collect()
}

/// A node that has heard one request from a client.
fn after_a_request() -> (Host, Host) {
    let (mut client, mut node) = (Host::client(1), Host::node(2));
    client.send(&node, b"request");
    client.flush_to(&mut node);
    assert_eq!(node.take(), [b"request"]);
    (client, node)
}

#[test]
fn messages_of_every_awkward_size_arrive_whole() {
    let (mut sender, mut receiver) = (Host::member(1), Host::member(2));
    for bytes in (0..3).chain(1_120..1_190).chain(2_257..2_272).chain([65_536, MESSAGE_BYTES]) {
        sender.send(&receiver, &pattern(bytes));
        sender.flush_to(&mut receiver);
        assert_eq!(receiver.take(), [pattern(bytes)], "{bytes} bytes");
    }
    assert_eq!(receiver.endpoint.buffered_bytes(), 0);
}

#[test]
fn small_messages_share_datagrams_and_one_send() {
    let (mut sender, receiver) = (Host::member(1), Host::member(2));
    for _ in 0..130 {
        sender.send(&receiver, &[1; 100]);
    }
    assert_eq!(sender.endpoint.poll_transmit(0).unwrap().datagrams().len(), 12);
    assert!(sender.endpoint.poll_transmit(0).is_none());
}

#[test]
fn bad_sends_are_refused() {
    let (mut sender, to) = (Host::member(1), Host::member(2).remote(true));
    let mut send = |to, bytes| sender.endpoint.send(0, to, &vec![0; bytes]);
    assert_eq!(send(to, MESSAGE_BYTES + 1), Err(SendError::TooLarge(MESSAGE_BYTES + 1)));
    assert_eq!(send(Remote { key: PublicKey([0; 32]), ..to }, 1), Err(SendError::BadKey));
    let refusal = (0..=OUTBOX_BYTES / MESSAGE_BYTES).find_map(|_| send(to, MESSAGE_BYTES).err());
    assert_eq!(refusal, Some(SendError::Full));
}

#[test]
fn damaged_truncated_and_oversized_datagrams_deliver_nothing() {
    let (mut sender, mut receiver) = (Host::member(1), Host::member(2));
    let datagram = sender.datagrams_for(&receiver, b"a secret message").remove(0);
    assert!(!datagram.windows(6).any(|window| window == b"secret"));
    for index in 0..datagram.len() {
        assert!(receiver.receive(sender.address, &datagram[..index]).is_err());
        let mut damaged = datagram.clone();
        damaged[index] ^= 0x10;
        assert!(receiver.receive(sender.address, &damaged).is_err());
    }
    let mut long = datagram.clone();
    long.resize(DATAGRAM_BYTES + 1, 0);
    assert_eq!(receiver.receive(sender.address, &long), Err(ReceiveError::Malformed));
    long[0] = 1;
    assert_eq!(receiver.receive(sender.address, &long), Err(ReceiveError::NotAuthentic));
    assert_eq!((receiver.inbox.len(), receiver.endpoint.cached_peers()), (0, 0));
    assert_eq!(receiver.receive(sender.address, &datagram), Ok(()));
}

#[test]
fn a_datagram_opens_only_for_its_recipient_on_its_network() {
    let mut sender = Host::member(1);
    let mut datagram = sender.datagrams_for(&Host::member(2), b"hello").remove(0);
    for mut wrong in [Host::member(3), Host::new(2, 0, Role::Node, Hash([8; 32]))] {
        assert_eq!(wrong.receive(sender.address, &datagram), Err(ReceiveError::NotAuthentic));
    }
    datagram[1..33].copy_from_slice(&Host::member(2).endpoint.key().0);
    assert_eq!(sender.receive(address(2), &datagram), Err(ReceiveError::NotAuthentic));
}

#[test]
fn resends_fill_the_holes_under_loss_duplication_and_reordering() {
    for seed in 0..10 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut sender, mut receiver) = (Host::member(1), Host::member(2));
        let messages = BTreeSet::from([10, 900, 5_000, 70_000, MESSAGE_BYTES].map(pattern));
        // Without filling holes, the largest would arrive once in 10^30 tries.
        for _ in 0..12 {
            messages.iter().for_each(|message| sender.send(&receiver, message));
            let mut wire = sender.output();
            wire.retain(|_| random.random_bool(0.7));
            wire.extend(wire.clone().into_iter().filter(|_| random.random_bool(0.3)));
            wire.shuffle(&mut random);
            for (_, datagram) in wire {
                let _ = receiver.receive(sender.address, &datagram);
            }
        }
        assert!(BTreeSet::from_iter(receiver.take()) == messages, "seed {seed}");
    }
}

#[test]
fn resends_fill_the_holes_also_of_far_more_than_can_be_kept() {
    let (mut node, mut random) = (Host::node(0), ChaCha8Rng::seed_from_u64(1));
    let message = pattern(132 * 1024);
    let mut senders = Vec::from_iter((1..=200).map(Host::client));
    assert!(senders.len() * message.len() > 3 * REASSEMBLY_BYTES);
    for _ in 0..10 {
        node.now += 3 * SECOND;
        senders.retain_mut(|sender| {
            let datagrams = sender.datagrams_for(&node, &message);
            for datagram in datagrams.iter().filter(|_| !random.random_bool(0.04)) {
                let _ = node.receive(sender.address, datagram);
            }
            node.output();
            assert!(node.endpoint.buffered_bytes() <= REASSEMBLY_BYTES);
            node.take().is_empty()
        });
    }
    assert!(senders.len() < 50, "only {} are whole", 200 - senders.len());
}

#[test]
fn a_large_message_passes_a_queue_that_always_drops_the_tail() {
    let (mut sender, mut receiver) = (Host::member(1), Host::member(2));
    for _ in 0..20 {
        for datagram in &sender.datagrams_for(&receiver, &pattern(MESSAGE_BYTES))[..90] {
            receiver.receive(sender.address, datagram).unwrap();
        }
    }
    assert!(receiver.inbox.contains(&pattern(MESSAGE_BYTES)));
}

#[test]
fn a_cold_client_gets_two_kilobytes_in_one_round_trip() {
    let (mut client, mut node) = after_a_request();
    node.send(&client, &pattern(COLD_REPLY_BYTES));
    node.flush_to(&mut client);
    assert_eq!(client.take(), [pattern(COLD_REPLY_BYTES)]);
}

#[test]
fn a_small_exchange_validates_without_extra_datagrams() {
    let (mut client, mut node) = after_a_request();
    node.send(&client, b"reply");
    assert_eq!((node.flush_to(&mut client), client.flush_to(&mut node)), (1, 0));
    let second = client.datagrams_for(&node, b"request").remove(0);
    assert!(second.len() < 100, "only the first request is padded");
    node.receive(client.address, &second).unwrap();
    node.send(&client, &pattern(50_000));
    node.flush_to(&mut client);
    assert_eq!(client.take(), [b"reply".to_vec(), pattern(50_000)]);
}

#[test]
fn a_large_reply_follows_validation_without_a_resend() {
    let (mut client, mut node) = after_a_request();
    node.send(&client, &pattern(MESSAGE_BYTES));
    settle(&mut node, &mut client);
    assert!(client.take() == [pattern(MESSAGE_BYTES)]);
    assert_eq!(node.endpoint.buffered_bytes(), 0);
}

#[test]
fn pushes_reach_a_silent_client_for_a_minute_without_waiting() {
    let (mut client, mut node) = after_a_request();
    for second in 0..=60 {
        (node.now, client.now) = (second * SECOND, second * SECOND);
        node.send(&client, &pattern(1_200));
        node.flush_to(&mut client);
        assert_eq!(client.take(), [pattern(1_200)]);
        settle(&mut client, &mut node);
    }
}

#[test]
fn a_forged_source_gets_at_most_three_times_what_was_sent() {
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let role = if seed % 2 == 0 { Role::Client } else { Role::Node };
        let mut forger = Host { trusting: true, ..Host::new(1, 0, role, NETWORK) };
        let mut node = Host::node(2);
        let (mut sent, mut received) = ([0; 2], [0; 2]);
        for step in 0..100 {
            node.now += random.random_range(0..SECOND);
            if step == 0 || random.random_bool(0.3) {
                let victim = usize::from(step > 0 && random.random_bool(0.3));
                for datagram in forger.datagrams_for(&node, &pattern(random.random_range(0..300))) {
                    sent[victim] += datagram.len();
                    let _ = node.receive(address(100 + victim as u32), &datagram);
                }
            }
            let reply = pattern(1 << random.random_range(0..15));
            let to = Remote { address: address(100), ..forger.remote(false) };
            node.endpoint.send(node.now, to, &reply).unwrap();
            for (to, datagram) in node.output() {
                received[usize::from(to == address(101))] += datagram.len() + 48;
            }
            assert!(received[0] <= 3 * sent[0] && received[1] <= 3 * sent[1], "seed {seed}");
        }
        assert!(received[0] > 0);
    }
}

/// A node that has heard a member at its seat's address, and then nothing for half a minute.
fn after_a_silence() -> (Host, Host) {
    let (mut peer, mut node) = (Host::member(1), Host::member(2));
    peer.send(&node, b"hello");
    peer.flush_to(&mut node);
    (node.trusting, node.now) = (false, 30 * SECOND);
    (peer, node)
}

#[test]
fn a_peer_that_moved_unseen_is_reached_at_its_new_address_at_once() {
    let (_, mut node) = after_a_silence();
    let mut moved = Host { address: address(100), ..Host::new(1, 1, Role::Node, NETWORK) };
    moved.trusting = true;
    node.send(&moved, b"question");
    settle(&mut node, &mut moved);
    assert_eq!(moved.take(), [b"question"], "it went only to the old address");
}

#[test]
fn a_silent_peer_that_is_sought_elsewhere_still_gets_its_messages() {
    let (mut peer, mut node) = after_a_silence();
    let to = Remote { address: address(100), ..peer.remote(false) };
    (0..100).for_each(|_| node.endpoint.send(node.now, to, &pattern(500)).unwrap());
    let (elsewhere, home): (Vec<_>, Vec<_>) =
        node.output().into_iter().partition(|(address, _)| *address == to.address);
    assert!(elsewhere.iter().map(|(_, datagram)| datagram.len()).sum::<usize>() < 1_000);
    home.iter().for_each(|(_, datagram)| peer.receive(node.address, datagram).unwrap());
    peer.send(&node, b"still here");
    settle(&mut peer, &mut node);
    assert_eq!(peer.take(), vec![pattern(500); 100]);
}

#[test]
fn a_token_for_one_address_does_not_validate_another() {
    let (mut client, mut node) = after_a_request();
    node.send(&client, b"reply with a token");
    node.flush_to(&mut client);
    node.now += VALIDATION_MICROS;
    client.address = address(100);
    client.send(&node, b"request with that token");
    client.flush_to(&mut node);
    node.send(&client, &pattern(50_000));
    let to_victim = node.output().into_iter().filter(|(to, _)| *to == client.address);
    assert!(to_victim.map(|(_, datagram)| datagram.len()).sum::<usize>() < 300);
}

#[test]
fn a_replayed_or_raced_datagram_redirects_nothing() {
    let (mut client, mut node) = after_a_request();
    let datagram = client.datagrams_for(&node, b"watch").remove(0);
    assert_eq!(node.receive(address(66), &datagram), Err(ReceiveError::Moved));
    assert_eq!(node.receive(client.address, &datagram), Ok(()));
    assert_eq!(node.receive(client.address, &datagram), Err(ReceiveError::Replayed));
    assert_eq!(node.receive(address(66), &datagram), Err(ReceiveError::Replayed));
    assert_eq!(node.take(), [b"watch"]);
    node.send(&client, b"note");
    node.flush_to(&mut client);
    assert_eq!(client.take(), [b"note"]);
}

#[test]
fn a_client_displaces_a_replay_that_reached_a_restarted_node_first() {
    let (mut client, mut node) = (Host::client(1), Host::node(2));
    let recorded = client.datagrams_for(&node, b"old").remove(0);
    node.receive(address(66), &recorded).unwrap();
    for _resend in 0..2 {
        client.send(&node, b"new");
        settle(&mut client, &mut node);
    }
    node.send(&client, b"reply");
    node.flush_to(&mut client);
    assert_eq!(
        (node.take(), client.take()),
        (vec![b"old".into(), b"new".into()], vec![b"reply".into()])
    );
}

#[test]
fn pushes_follow_a_client_to_its_new_address() {
    let (mut client, mut node) = after_a_request();
    let watcher = client.remote(false);
    client.address = address(50);
    client.send(&node, b"from the new address");
    settle(&mut client, &mut node);
    node.endpoint.send(0, watcher, b"note").unwrap();
    node.flush_to(&mut client);
    assert_eq!(client.take(), [b"note"]);
}

#[test]
fn two_nodes_that_trust_nobody_still_talk() {
    let (mut joiner, mut seed) = (Host::node(1), Host::node(2));
    joiner.send(&seed, &pattern(3_000));
    settle(&mut joiner, &mut seed);
    assert_eq!(seed.take(), [pattern(3_000)]);
    seed.send(&joiner, &pattern(100_000));
    settle(&mut seed, &mut joiner);
    assert!(joiner.take() == [pattern(100_000)]);
}

#[test]
fn a_key_that_is_sought_at_several_addresses_is_found_at_the_live_one() {
    for live in 0..3 {
        let (mut joiner, mut seed) = (Host::node(1), Host::node(2));
        for place in 0..3 {
            let address = if place == live { seed.address } else { address(100 + place) };
            joiner.endpoint.send(0, Remote { address, ..seed.remote(false) }, b"ask").unwrap();
        }
        settle(&mut joiner, &mut seed);
        assert_eq!(seed.take(), [b"ask"; 3]);
    }
}

#[test]
fn an_address_that_never_speaks_gets_only_a_few_probes() {
    let (mut node, silent) = (Host::node(1), Host::node(2));
    let mut probes = Vec::new();
    for millisecond in 0..10_000 {
        node.now = millisecond * 1_000;
        probes.extend(node.datagrams_for(&silent, &[0; 1_000]));
    }
    assert!(probes.len() == 43 && probes.iter().all(|probe| probe.len() < 90));
}

#[test]
fn a_restarted_peer_is_heard_after_one_round_trip_without_a_resend() {
    let mut receiver = Host::member(2);
    for life in 0..3 {
        let mut sender = Host { trusting: true, ..Host::new(1, life, Role::Node, NETWORK) };
        sender.send(&receiver, &[life]);
        sender.flush_to(&mut receiver);
        receiver.flush_to(&mut sender);
        sender.flush_to(&mut receiver);
    }
    assert_eq!(receiver.take(), [[0], [1], [2]]);
}

#[test]
fn a_flood_of_strangers_is_bounded_and_spares_a_members_message() {
    let (mut member, mut node) = (Host::member(1), Host::member(2));
    let mut halves = member.datagrams_for(&node, &pattern(2_000));
    node.receive(member.address, &halves[0]).unwrap();
    node.trusting = false;
    let large = pattern(4_000);
    for number in 0..CACHED_PEERS as u32 + 500 {
        let mut stranger = Host::client(1_000 + number);
        let piece = stranger.datagrams_for(&node, &large).remove(0);
        node.receive(stranger.address, &piece).unwrap();
        node.send(&stranger, &large);
        node.send(&stranger, &large);
        node.output();
    }
    assert_eq!(node.endpoint.cached_peers(), CACHED_PEERS);
    assert!(node.endpoint.buffered_bytes() <= REASSEMBLY_BYTES + HELD_BYTES + 2_000);
    node.trusting = true;
    assert_eq!(node.receive(member.address, &halves[0]), Err(ReceiveError::Replayed));
    node.receive(member.address, &halves.remove(1)).unwrap();
    assert_eq!(node.take(), [pattern(2_000)]);
    node.now += REASSEMBLY_MICROS;
    node.output();
    assert_eq!(node.endpoint.buffered_bytes(), 0);
}

#[test]
fn no_datagram_is_too_long_for_the_narrowest_ipv6_path() {
    for bytes in (1_100..1_200).chain([MESSAGE_BYTES]) {
        // Two strangers owe each other proofs while they challenge, which is the fullest case.
        let (mut first, mut second) = (Host::node(1), Host::node(2));
        second.trusting = true;
        second.send(&first, &pattern(2_000));
        second.flush_to(&mut first);
        second.trusting = false;
        second.address = address(3);
        second.send(&first, b"a challenge");
        second.address = address(2);
        second.flush_to(&mut first);
        first.send(&second, &pattern(bytes));
        for _ in 0..3 {
            for (_, datagram) in first.output() {
                assert!(datagram.len() + 48 <= 1_280, "{bytes} bytes");
                second.receive(first.address, &datagram).unwrap();
            }
            second.flush_to(&mut first);
        }
        assert!(second.take() == [pattern(bytes)], "{bytes} bytes");
    }
}

#[test]
fn the_longest_single_message_takes_one_datagram_also_beside_a_token() {
    let (mut client, mut node) = after_a_request();
    node.send(&client, &pattern(SINGLE_MESSAGE_BYTES));
    assert_eq!(node.flush_to(&mut client), 1);
    assert_eq!(client.datagrams_for(&node, &pattern(SINGLE_MESSAGE_BYTES)).len(), 1);
    assert_eq!(client.datagrams_for(&node, &pattern(SINGLE_MESSAGE_BYTES + 1)).len(), 2);
}

#[test]
fn a_reply_names_the_address_that_was_asked_until_the_peer_is_forgotten() {
    let (client, mut node) = after_a_request();
    for (now, source) in [(0, Some(node.address.ip())), (VALIDATION_MICROS, None)] {
        node.endpoint.send(now, client.remote(true), b"reply").unwrap();
        assert_eq!(node.endpoint.poll_transmit(now).unwrap().source, source);
    }
}

#[test]
fn an_aside_goes_where_it_is_sent_and_moves_nobody() {
    let (mut client, mut node) = after_a_request();
    let aside = client.endpoint.aside(node.endpoint.key(), address(77), b"knock").unwrap();
    assert_eq!(aside.address, address(77));
    let aside = aside.bytes.to_vec();
    assert_eq!(node.receive(address(66), &aside), Ok(()));
    assert_eq!(node.receive(address(66), &aside), Err(ReceiveError::Replayed));
    assert_eq!((node.take(), node.output()), (vec![b"knock".to_vec()], Vec::new()));
    node.send(&client, b"reply");
    assert_eq!(node.flush_to(&mut client), 1);
}

/// A datagram from host 1 to host 2 in any version, sealed as `docs/transport.md` says.
fn sealed_in(version: u8, frames: &[u8]) -> Vec<u8> {
    let [from, to] = [1u32, 2].map(|number| SecretKey::from_seed(&hash("key", &number).0));
    let subject =
        (version, NETWORK, from.shared(&to.public()).unwrap(), from.public(), to.public());
    let key = *hash("thistle/transport/key", &subject).0.first_chunk().unwrap();
    let header = [&[version], &from.public().0[..], &[9; 16]].concat();
    let (sealed, tag) =
        aegis::aegis128l::Aegis128L::<16>::new(&key, &[9; 16]).encrypt(frames, &header);
    [&header, &sealed, &tag[..]].concat()
}

#[test]
fn another_version_is_named_and_told_this_one_with_no_more_bytes() {
    for (version, bytes) in [(1, 1), (2, 1_387), (3, 100), (4, 100), (6, 100)] {
        let (mut node, datagram) = (Host::node(2), sealed_in(version, &vec![1; bytes]));
        for _ in 0..100 {
            assert_eq!(node.receive(address(1), &datagram), Err(ReceiveError::Version(version)));
        }
        let answers = node.output();
        assert_eq!(answers.len(), 4);
        for (to, answer) in answers {
            assert_eq!((to, answer[0], answer.len()), (address(1), 5, 65));
            let mut client = Host::client(1);
            client.send(&node, b"request");
            assert_eq!(client.receive(node.address, &answer), Ok(()));
        }
        assert!(node.take().is_empty());
    }
    let mut node = Host::node(2);
    assert_eq!(node.receive(address(1), &sealed_in(6, &[])), Err(ReceiveError::Version(6)));
    assert!(node.output().is_empty(), "two versions would answer each other for ever");
}

#[test]
fn a_frame_of_a_later_release_is_skipped_and_the_rest_counts() {
    for kind in 8..=u8::MAX {
        let (mut node, frames) =
            (Host::member(2), [1, 1, 0, b'a', kind, 2, 0, 0, 1, 1, 1, 0, b'b']);
        assert_eq!(node.receive(address(1), &sealed_in(5, &frames)), Ok(()));
        assert_eq!(node.take(), [b"a", b"b"]);
    }
}

#[test]
fn a_full_datagram_has_room_for_a_later_frame_of_eight_bytes() {
    let [low, high] = (SINGLE_MESSAGE_BYTES as u16).to_le_bytes();
    let message = pattern(SINGLE_MESSAGE_BYTES);
    let frames = [&[8, 8, 0][..], &[9; 8], &[1, low, high], &message].concat();
    let mut node = Host::member(2);
    assert_eq!(node.receive(address(1), &sealed_in(5, &frames)), Ok(()));
    assert_eq!(node.take(), [message]);
}

#[test]
fn a_packet_of_quic_is_not_taken_for_another_version() {
    for first_byte in [0x40, 0x7f, 0xc3] {
        let (mut node, packet) = (Host::node(2), sealed_in(first_byte, &[1; 100]));
        assert_eq!(node.receive(address(1), &packet), Err(ReceiveError::Malformed));
        assert!(node.output().is_empty());
    }
}

#[test]
fn the_wire_format_is_pinned() {
    let (mut client, mut node) = after_a_request();
    let challenge = node.datagrams_for(&client, b"reply").remove(0);
    assert_eq!(
        hex::encode(&challenge),
        "056f14c3d349fe1f9e6725a0e39f5832179f82a5d3480372a839a2b157e5df404141e093bf88b513915da886a00000000045020378a46b631e246e4c716a430688421c31855a9638997fce303c5ee1483e45d4b1"
    );
    client.receive(node.address, &challenge).unwrap();
    let proof_and_fragments = client.datagrams_for(&node, &[5; 2_000]);
    assert_eq!(
        hash("pin", &proof_and_fragments).to_string(),
        "8d66ccccf71b3687241797aa45a561be642e56233fde76cb2539309efc6e53ea"
    );
}
