//! Named seeds, behind a resolver that the test controls.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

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

#[test]
fn a_false_address_is_only_silence_and_the_names_are_resolved_again_until_they_are_not_needed() {
    let rules = Rules::new(Quorum::new(1).unwrap(), Amount(1), &[]);
    let genesis = Genesis { charter: rules.charter(), root: Hash([0; 32]), supply: Amount(1) };
    let named = [1, 2].map(|number| NamedSeed {
        key: secret(number).public(),
        address: format!("seed.test:{number}").parse().unwrap(),
    });
    let network = Network::with_names(genesis, rules, Vec::new(), named.to_vec()).unwrap();
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    let serve = |key, first| {
        let mut driver = Driver::bind(any_port, secret(key), network.id()).unwrap();
        let (address, mut guide) = (driver.local_address(), Guide { first, replies: Vec::new() });
        thread::spawn(move || {
            while !IS_OVER.load(Ordering::Relaxed) {
                driver.turn(&mut guide, Duration::from_millis(50)).unwrap();
            }
        });
        address
    };
    let (true_ones, impostors) = ([serve(1, 10), serve(2, 10)], [serve(3, 20), serve(4, 20)]);

    // Not `Driver::host`, which would ask the system's resolver.
    let mut driver = Driver::client(any_port, secret(9), network.id()).unwrap();
    let mut host = thistle_client::Host::new(&network, driver.key(), [0; 32], driver.now());
    let (waker, client) = (driver.waker(), host.client());
    host.set_waker(move || waker.wake());
    drop(client.spawn(names::follow(client.clone(), resolver)));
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
    IS_OVER.store(true, Ordering::Relaxed);
}
