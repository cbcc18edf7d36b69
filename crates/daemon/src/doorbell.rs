//! Tests the address of a node that has no seat yet, before its ticket is paid for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use thistle_crypto::{PublicKey, SecretKey};
use thistle_protocol::{Fatal, Machine, Message, Network, Peer, Time, reach};
use thistle_runtime::{Driver, random_seed};

use crate::config::check_family;
use crate::{Config, DaemonError};

const PATIENCE: Duration = Duration::from_secs(5);
const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// Asks the members of one `group` to knock at the address that `config` gives. As many must get
/// through as a seat will take.
pub fn test_address(config: &Config, network: &Network, group: &[Peer]) -> Result<(), DaemonError> {
    let address = config.address();
    check_family(address, network.family())?;
    let socket = config.socket(network.family())?;
    let mut driver = Driver::bind(socket, SecretKey::from_seed(&random_seed()?), network.id())?;
    let (end, needed) = (driver.now() + PATIENCE, network.quorum().majority());
    let mut bell = Doorbell {
        address,
        group,
        due: Time(0),
        unasked: Vec::new(),
        seen: BTreeMap::new(),
        knocked: BTreeSet::new(),
    };
    while bell.knocked.len() < needed {
        if driver.now() >= end {
            let seen_at = bell.seen.values().next().filter(|_| bell.seen.len() >= needed);
            let blocked = |&seen_at| DaemonError::Blocked { address, seen_at };
            return Err(seen_at.map_or(DaemonError::Unanswered(socket), blocked));
        }
        driver.turn(&mut bell, ASK_INTERVAL)?;
    }
    Ok(())
}

struct Doorbell<'a> {
    address: SocketAddr,
    group: &'a [Peer],
    due: Time,
    unasked: Vec<Peer>,
    seen: BTreeMap<PublicKey, SocketAddr>,
    knocked: BTreeSet<PublicKey>,
}

impl Machine for Doorbell<'_> {
    fn handle(&mut self, _: Time, from: Peer, message: Message) {
        match message {
            _ if self.group.iter().all(|member| member.key != from.key) => {}
            Message::Reach(reach::Message::Seen { address, .. }) => {
                self.seen.insert(from.key, address);
            }
            Message::Reach(reach::Message::Knock { .. }) => _ = self.knocked.insert(from.key),
            _ => {}
        }
    }

    fn advance(&mut self, now: Time) {
        if now >= self.due {
            self.due = now + ASK_INTERVAL;
            self.unasked = self.group.to_vec();
        }
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        // The key is fresh, so it names this run well enough.
        let ask = reach::Message::Ask { run: 0, address: self.address };
        Some((self.unasked.pop()?, Message::Reach(ask)))
    }

    fn commit(&mut self) -> Result<(), Fatal> {
        Ok(())
    }

    fn next_deadline(&self) -> Option<Time> {
        Some(self.due)
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.group.contains(peer)
    }
}
