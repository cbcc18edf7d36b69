//! Named seeds, behind a resolver that the test controls.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use thistle_client::Host;
use thistle_crypto::{Hash, SecretKey};
use thistle_money::{Address, Amount, Genesis};
use thistle_overlay::{GroupId, Position, Quorum, Roster, Seat, Stage};
use thistle_protocol::{
    Fatal, HostName, Machine, Message, NamedSeed, Network, Peer, Reply, Request, Rules, Time,
};
use thistle_runtime::{Driver, names};

/// Where the name with each port leads.
static RECORDS: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
static QUESTIONS: AtomicUsize = AtomicUsize::new(0);

fn resolver(name: &HostName) -> io::Result<Vec<SocketAddr>> {
    QUESTIONS.fetch_add(1, Ordering::Relaxed);
    Ok(vec!["[::1]:1".parse().unwrap(), RECORDS.lock().unwrap()[usize::from(name.port) - 1]])
}

fn secret(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

/// Says that the network consists of the seats `first..first + 4`.
struct Guide {
    first: u8,
    replies: Vec<(Peer, Message)>,
}

impl Machine for Guide {
    fn handle(&mut self, _: Time, from: Peer, message: Message) {
        let Message::Request { id, body, .. } = message else { return };
        let seat = |number| Seat {
            key: secret(number).public(),
            address: ([127, 0, 0, 1], 1).into(),
            position: Position(number.into()),
            stage: Stage::FOUNDER,
        };
        let roster = Roster::new(Quorum::new(1).unwrap(), (self.first..self.first + 4).map(seat));
        let body = match body {
            Request::Introduce => Reply::Introduced { other: None, is_member: true },
            _ => Reply::Zone(Box::new(roster.zone(Position(0)))),
        };
        self.replies.push((from, Message::Reply { id, group: GroupId::NONE, body }));
    }

    fn advance(&mut self, _: Time) {}

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.replies.pop()
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        None
    }

    fn trusts(&self, _: &Peer) -> bool {
        true
    }
}

/// A network whose only seeds are so many names.
fn named(count: u8) -> Network {
    let rules = Rules::new(Quorum::new(1).unwrap(), Amount(1), &[]);
    let genesis = Genesis { charter: rules.charter(), root: Hash([0; 32]), supply: Amount(1) };
    let named = (1..=count).map(|number| NamedSeed {
        key: secret(number).public(),
        address: format!("seed.test:{number}").parse().unwrap(),
    });
    Network::with_names(genesis, rules, Vec::new(), named.collect()).unwrap()
}

const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Runs a [`Guide`] until the tests end.
fn serve(network: &Network, key: u8, first: u8) -> SocketAddr {
    let mut driver = Driver::bind(ANY_PORT, secret(key), network.id()).unwrap();
    let (address, mut guide) = (driver.local_address(), Guide { first, replies: Vec::new() });
    thread::spawn(move || while driver.turn(&mut guide, Duration::from_millis(50)).is_ok() {});
    address
}

/// Not `Driver::host`, which would ask the system's resolver.
fn client_with(network: &Network, resolver: names::Resolver) -> (Driver, Host) {
    let driver = Driver::client(ANY_PORT, secret(9), network.id()).unwrap();
    let host = Host::new(network, driver.key(), [0; 32], driver.now());
    let waker = driver.waker();
    host.set_waker(move || waker.wake());
    drop(host.client().spawn(names::follow(host.client(), resolver)));
    (driver, host)
}

#[test]
fn a_false_address_is_only_silence_and_the_names_are_resolved_again_until_they_are_not_needed() {
    let network = named(2);
    let true_ones = [1, 2].map(|key| serve(&network, key, 10));
    let impostors = [3, 4].map(|key| serve(&network, key, 20));
    let (mut driver, mut host) = client_with(&network, resolver);
    let client = host.client();
    let mut locate = |patience| {
        let client = client.with_patience(Duration::from_secs(patience));
        let located = driver.block_on(&mut host, client.locate(Address(Hash([0; 32])))).unwrap();
        located.map(|located| located.peers[0].key)
    };

    *RECORDS.lock().unwrap() = impostors.to_vec();
    assert!(locate(3).is_err());
    assert!(client.lost_since().is_some());
    *RECORDS.lock().unwrap() = true_ones.to_vec();
    assert_eq!(locate(60), Ok(secret(10).public()));
    let questions = QUESTIONS.load(Ordering::Relaxed);
    driver.block_on(&mut host, client.sleep(names::INTERVAL + Duration::from_secs(1))).unwrap();
    assert_eq!(QUESTIONS.load(Ordering::Relaxed), questions);
}

#[test]
fn a_name_that_hangs_holds_up_neither_another_try_of_the_rest_nor_their_result() {
    static GUIDES: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
    static ASKED: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];
    fn resolver(name: &HostName) -> io::Result<Vec<SocketAddr>> {
        let index = usize::from(name.port) - 1;
        match (index, ASKED[index].fetch_add(1, Ordering::Relaxed)) {
            (3, _) => loop {
                thread::park();
            },
            (_, 0) => Err(io::ErrorKind::NotFound.into()),
            _ => Ok(vec![GUIDES.lock().unwrap()[index]]),
        }
    }
    let network = named(4);
    *GUIDES.lock().unwrap() = [1, 2, 3].map(|key| serve(&network, key, 10)).to_vec();
    let (mut driver, mut host) = client_with(&network, resolver);
    let client = host.client().with_patience(Duration::from_secs(60));
    driver.block_on(&mut host, client.locate(Address(Hash([0; 32])))).unwrap().unwrap();
    assert_eq!(ASKED[3].load(Ordering::Relaxed), 1);
    let group = driver.block_on(&mut host, names::resolve(&client, &network, resolver)).unwrap();
    assert_eq!(group.len(), 3);
}
