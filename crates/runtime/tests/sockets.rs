//! Drivers on loopback sockets.

mod foreigner;

use std::{
    collections::VecDeque,
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use thistle_crypto::{Hash, SecretKey};
use thistle_money::{Address, Amount, Genesis, NetworkId};
use thistle_overlay::Quorum;
use thistle_protocol::{Fatal, Machine, Message, Network, Peer, Rules, Time, reach};
use thistle_runtime::{Driver, RuntimeError, now, random_seed};

use crate::foreigner::Foreigner;

const NETWORK: NetworkId = NetworkId(Hash([3; 32]));
/// Only a broken driver waits this long.
const PATIENCE: Duration = Duration::from_secs(30);
const TICK: Duration = Duration::from_millis(1);

/// A server echoes each message once it has committed. A client only records.
#[derive(Default)]
struct Echo {
    is_client: bool,
    member: Option<SocketAddr>,
    is_disk_broken: bool,
    quiet: VecDeque<(Peer, Message)>,
    deadline: Option<Time>,
    received: Vec<(Time, Message)>,
    doubted: usize,
    uncommitted: Vec<(Peer, Message)>,
    outbox: VecDeque<(Peer, Message)>,
}

impl Machine for Echo {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        if !self.is_client {
            self.uncommitted.push((from, message.clone()));
        }
        self.received.push((now, message));
    }

    fn handle_doubted(&mut self, _: Time, _: Peer, _: reach::Message) {
        self.doubted += 1;
    }

    fn advance(&mut self, now: Time) {
        self.deadline.take_if(|deadline| *deadline <= now);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.outbox.pop_front()
    }

    fn poll_quiet(&mut self) -> Option<(Peer, Message)> {
        self.quiet.pop_front()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        if self.is_disk_broken {
            return Err("the disk is broken".into());
        }
        self.outbox.extend(self.uncommitted.drain(..));
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        self.deadline
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.is_client || self.member == Some(peer.address)
    }
}

struct Side {
    driver: Driver,
    machine: Echo,
}

impl Side {
    fn new(is_client: bool) -> Self {
        let secret = SecretKey::from_seed(&random_seed().unwrap());
        let bind = if is_client { Driver::client } else { Driver::bind };
        let driver = bind(SocketAddr::from(([127, 0, 0, 1], 0)), secret, NETWORK).unwrap();
        Self { driver, machine: Echo { is_client, ..Echo::default() } }
    }

    fn turn(&mut self, max_wait: Duration) {
        self.driver.turn(&mut self.machine, max_wait).unwrap();
    }

    fn send(&mut self, to: &Side, message: &Message) {
        let peer = Peer { key: to.driver.key(), address: to.driver.local_address() };
        self.machine.outbox.push_back((peer, message.clone()));
    }

    fn turn_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let limit = now() + PATIENCE;
        while !done(self) {
            assert!(now() < limit, "gave up waiting");
            self.turn(TICK);
        }
    }
}

fn network_of(seeds: Vec<Peer>) -> Network {
    let rules = Rules::new(Quorum::new(1).unwrap(), Amount(1), &[]);
    let genesis = Genesis { charter: rules.charter(), root: Hash([0; 32]), supply: Amount(1) };
    Network::new(genesis, rules, seeds).unwrap()
}

fn message(bytes: usize) -> Message {
    Message::Membership((0..bytes).map(|index| (index % 251) as u8).collect())
}

#[test]
fn a_stranger_gets_messages_of_all_sizes_echoed() {
    for bytes in [0, 1_300, 2_000, 20_000, 262_000] {
        let (mut client, mut server) = (Side::new(true), Side::new(false));
        let sent = message(bytes);
        client.turn_until(|client| {
            client.send(&server, &sent);
            server.turn(TICK);
            !client.machine.received.is_empty()
        });
        assert!(client.machine.received[0].1 == sent, "{bytes} bytes");
    }
}

#[test]
fn a_restarted_members_knocks_arrive_at_once_and_are_doubted_until_it_returns_a_challenge() {
    let mut server = Side::new(false);
    for run in 0..3 {
        let secret = SecretKey::from_seed(&[1; 32]);
        let driver = Driver::bind(([127, 0, 0, 1], 0).into(), secret, NETWORK).unwrap();
        let (address, reply_to) = (server.driver.local_address(), driver.local_address());
        let mut member = Side { driver, machine: Echo { is_client: true, ..Echo::default() } };
        let reason = reach::Reason::Check { nonce: run, reply_to };
        let knock = Message::Reach(reach::Message::Knock { address, reason });
        let doubts = [&knock, &knock, &message(1), &knock].map(|sent| {
            server.machine = Echo { member: Some(reply_to), ..Echo::default() };
            member.send(&server, sent);
            server.turn_until(|server| {
                member.turn(Duration::ZERO);
                server.machine.doubted + server.machine.received.len() > 0
            });
            server.machine.doubted > 0
        });
        assert_eq!(doubts, [run > 0, run > 0, false, false]);
    }
}

#[test]
fn a_turn_packs_its_messages() {
    let (mut client, mut server) = (Side::new(true), Side::new(false));
    (0..260).for_each(|_| client.send(&server, &message(95)));
    client.turn(Duration::ZERO);
    server.turn_until(|server| server.machine.received.len() == 260);
    assert_eq!(server.driver.statistics().datagrams_received, 24);
}

#[test]
fn junk_is_counted_and_does_no_harm() {
    let (mut client, mut server) = (Side::new(true), Side::new(false));
    let junk = UdpSocket::bind("127.0.0.1:0").unwrap();
    for bytes in [0, 1, 64, 200, 1_453, 60_000] {
        junk.send_to(&vec![1; bytes], server.driver.local_address()).unwrap();
    }
    client.send(&server, &message(10));
    client.turn(Duration::ZERO);
    server.turn_until(|server| {
        server.driver.statistics().datagrams_rejected == 5 && server.machine.received.len() == 1
    });
}

#[test]
fn a_member_is_served_before_the_strangers_that_came_first() {
    let (mut stranger, mut member, mut server) =
        (Side::new(true), Side::new(true), Side::new(false));
    server.machine.member = Some(member.driver.local_address());
    for _ in 0..50 {
        stranger.send(&server, &message(1));
        stranger.turn(Duration::ZERO);
    }
    member.send(&server, &message(2));
    member.turn(Duration::ZERO);
    server.turn_until(|server| server.machine.received.len() == 51);
    assert_eq!(server.machine.received[0].1, message(2));
}

#[test]
fn a_link_delays_and_drops() {
    let (mut client, mut server) = (Side::new(true), Side::new(false));
    let mut fates = [None, Some(40 * TICK), Some(Duration::ZERO)].into_iter();
    server.driver.set_link(Box::new(move |_| fates.next().unwrap()), Duration::ZERO);
    let start = now();
    for bytes in 0..3 {
        client.send(&server, &message(bytes));
        client.turn(Duration::ZERO);
    }
    server.turn_until(|server| server.machine.received.len() == 2);
    let time_of = |bytes| server.machine.received.iter().find(|(_, got)| *got == message(bytes));
    assert!(time_of(0).is_none());
    assert!(time_of(1).unwrap().0 >= start + 39 * TICK);
}

#[test]
fn a_deadline_or_a_wake_ends_the_wait() {
    let (mut server, start) = (Side::new(false), now());
    server.machine.deadline = Some(start + 5 * TICK);
    while server.machine.deadline.is_some() {
        server.turn(PATIENCE);
    }
    for _ in 0..100 {
        let waker = server.driver.waker();
        let thread = std::thread::spawn(move || waker.wake());
        server.turn(PATIENCE);
        thread.join().unwrap();
    }
    assert!(now() < start + PATIENCE);
}

#[test]
fn a_failed_commit_ends_the_turn_and_releases_nothing() {
    let (mut client, mut server) = (Side::new(true), Side::new(false));
    client.send(&server, &message(10));
    client.turn(Duration::ZERO);
    server.machine.is_disk_broken = true;
    let error = server.driver.turn(&mut server.machine, PATIENCE).unwrap_err();
    assert_eq!(error.to_string(), "the disk is broken");
    assert_eq!((server.machine.received.len(), server.driver.statistics().datagrams_sent), (1, 0));
}

#[test]
fn a_taken_port_is_named() {
    let server = Side::new(false);
    let taken = server.driver.local_address();
    let error = Driver::bind(taken, SecretKey::from_seed(&[5; 32]), NETWORK).err().unwrap();
    assert!(matches!(error, RuntimeError::Bind { address, .. } if address == taken));
}

#[test]
fn block_on_runs_timers_tasks_and_wakes_from_other_threads() {
    let seeds = [Side::new(true), Side::new(false)];
    let peer = |side: &Side| Peer { key: side.driver.key(), address: side.driver.local_address() };
    let network = network_of(seeds.iter().map(peer).collect());
    let (mut driver, mut host) = Driver::host(&network).unwrap();
    let (client, start) = (host.client(), now());
    let sum = driver.block_on(&mut host, async {
        client.sleep(5 * TICK).await;
        let (sender, receiver) = futures_channel::oneshot::channel();
        let from_task = client.spawn(async { 1 }).await;
        std::thread::spawn(move || sender.send(2));
        from_task + receiver.await.unwrap()
    });
    assert!(sum.unwrap() == 3 && now() >= start + 5 * TICK);
}

fn foreigner() -> Foreigner {
    Foreigner::new(SecretKey::from_seed(&random_seed().unwrap()), "127.0.0.1:0")
}

#[test]
fn a_client_names_an_older_or_newer_network_but_not_on_the_word_of_one_liar() {
    for (heard, version, count) in [(5, 3, 2), (5, 4, 2), (5, 6, 2), (5, 6, 1)] {
        let seeds = [(); 4].map(|()| foreigner());
        let network = network_of(seeds.iter().map(Foreigner::peer).collect());
        let (mut driver, mut host) = Driver::host(&network).unwrap();
        let client = host.client().with_patience(if count == 1 { 4_000 * TICK } else { PATIENCE });
        let outcome = std::thread::scope(|scope| {
            for seed in &seeds[..count] {
                scope.spawn(|| seed.answer(heard, version, network.id()));
            }
            driver.block_on(&mut host, client.locate(Address(Hash([0; 32]))))
        });
        match outcome {
            Err(RuntimeError::Version { version: named, .. }) => {
                assert_eq!((named, count), (version, 2))
            }
            other => assert!(count == 1 && other.unwrap().is_err()),
        }
    }
}

#[test]
fn a_node_names_a_member_of_another_version_and_only_counts_a_stranger() {
    let (member, stranger, mut server) = (foreigner(), foreigner(), Side::new(false));
    server.machine.member = Some(member.peer().address);
    let to = Peer { key: server.driver.key(), address: server.driver.local_address() };
    member.say(2, NETWORK, to, &[1, 0, 0]);
    stranger.say(2, NETWORK, to, &[1, 0, 0]);
    server.turn_until(|server| server.driver.statistics().datagrams_foreign == 2);
    assert_eq!(server.driver.foreign_peers(), [(member.peer(), 2)]);
    let mut answer = [0; 100];
    assert_eq!((stranger.socket.recv(&mut answer).unwrap(), answer[0]), (65, 5));
}

#[cfg(target_os = "linux")]
mod letterbox {
    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    fn neighbours() -> (Side, Side) {
        let (sender, mut node) = (Side::new(true), Side::new(false));
        node.machine.member = Some(sender.driver.local_address());
        (sender, node)
    }

    fn whisper(sender: &mut Side, to: &Side, bytes: usize) {
        sender.send(to, &message(bytes));
        sender.machine.quiet.extend(sender.machine.outbox.pop_back());
        sender.turn(Duration::ZERO);
    }

    #[test]
    fn a_quiet_datagram_wakes_nobody_and_counts_from_its_arrival() {
        let ((mut sender, mut node), wait) = (neighbours(), Duration::from_millis(400));
        // The kernel takes a moment to start timing datagrams.
        node.turn(wait);
        whisper(&mut sender, &node, 1);
        let start = now();
        node.turn(wait);
        assert!(now() - start >= wait);
        assert!(node.machine.received[0].0 < start + wait);
    }

    #[test]
    fn a_quiet_datagram_is_handled_before_any_later_one() {
        let (mut sender, mut node) = neighbours();
        whisper(&mut sender, &node, 1);
        sender.send(&node, &message(2));
        sender.turn(Duration::ZERO);
        node.turn(PATIENCE);
        assert!(node.machine.received.into_iter().map(|it| it.1).eq([message(1), message(2)]));
    }

    #[test]
    fn a_datagram_with_anything_else_in_it_wakes_the_node() {
        let ((mut sender, mut node), start) = (neighbours(), now());
        sender.send(&node, &message(2));
        whisper(&mut sender, &node, 1);
        node.turn(PATIENCE);
        assert!(now() - start < PATIENCE && node.machine.received.len() == 2);
    }

    #[test]
    fn a_flood_of_quiet_datagrams_wakes_the_node_from_then_on() {
        let (mut sender, mut node) = neighbours();
        (0..40).for_each(|_| whisper(&mut sender, &node, 1));
        node.turn_until(|node| node.machine.received.len() == 40);
        whisper(&mut sender, &node, 2);
        let start = now();
        node.turn(PATIENCE);
        assert!(now() - start < PATIENCE && node.machine.received.len() == 41);
    }

    #[test]
    fn a_flooded_node_behind_a_delaying_link_sleeps_while_it_waits() {
        let ((mut sender, mut node), wait) = (neighbours(), Duration::from_millis(400));
        node.driver.set_link(Box::new(|_| Some(TICK)), TICK);
        (0..40).for_each(|_| whisper(&mut sender, &node, 1));
        node.turn_until(|node| node.machine.received.len() == 40);
        whisper(&mut sender, &node, 2);
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let before = cpu();
        node.turn(wait);
        assert!(cpu() - before < wait / 10, "the wait spun");
        node.turn_until(|node| node.machine.received.len() == 41);
    }

    #[test]
    fn no_second_node_gets_the_port() {
        let first = Side::new(false);
        let second =
            Driver::bind(first.driver.local_address(), SecretKey::from_seed(&[1; 32]), NETWORK);
        assert!(matches!(second, Err(RuntimeError::Bind { .. })));
    }
}

#[test]
fn a_busy_host_has_a_deputy_on_another_thread_unless_it_has_only_one_core() {
    let seed = |number| Peer {
        key: SecretKey::from_seed(&[number; 32]).public(),
        address: ([127, 0, 0, 1], number.into()).into(),
    };
    let (mut driver, mut host) = Driver::host(&network_of(vec![seed(1), seed(2)])).unwrap();
    let client = host.client();
    let worker = async {
        client.set_host_busy(true);
        client.delegate(Address(Hash([0; 32])), async |_| std::thread::current().id()).await
    };
    let is_own = driver.block_on(&mut host, worker).unwrap() == std::thread::current().id();
    assert_eq!(is_own, std::thread::available_parallelism().unwrap().get() == 1);
}
