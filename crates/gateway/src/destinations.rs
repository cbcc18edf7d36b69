//! The only addresses that a gateway sends to, or forwards from.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Weak;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::Duration;

use thistle_protocol::{Family, NamedSeed, Peer, may_name};
use thistle_runtime::names::{self, Resolver};

/// How often a seed's name is looked up. No wallet can cause a lookup.
const NAME_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) enum Update {
    /// The address of the gateway's node, and those of all members.
    Members(IpAddr, Vec<SocketAddr>),
    /// Where the name at this place in the network file leads, unless that file has been replaced.
    Seed(Weak<()>, usize, Vec<Peer>),
    /// It has been replaced.
    NewFile,
}

#[derive(Default)]
pub(crate) struct Destinations {
    home: Option<IpAddr>,
    members: HashSet<SocketAddr>,
    seeds: BTreeMap<usize, Vec<Peer>>,
}

impl Destinations {
    pub fn update(&mut self, update: Update) {
        match update {
            Update::Members(home, all) => {
                (self.home, self.members) = (Some(home), HashSet::from_iter(all))
            }
            Update::Seed(file, place, peers) => {
                self.seeds.extend(file.upgrade().map(|_| (place, peers)))
            }
            Update::NewFile => self.seeds.clear(),
        }
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        self.members.contains(&address) && self.is_in_scope(address)
            || self.seeds().any(|seed| seed.address == address)
    }

    pub fn seeds(&self) -> impl Iterator<Item = Peer> {
        self.seeds.values().flatten().copied().filter(|seed| self.is_in_scope(seed.address))
    }

    /// Neither a seat nor a name may point a gateway at its own machine or private network.
    fn is_in_scope(&self, address: SocketAddr) -> bool {
        self.home.is_some_and(|home| may_name(home, address.ip()))
    }
}

/// Looks a seed up until its `file` is dropped. Each has a thread, so a dead name delays no other.
pub(crate) fn follow_name(
    (place, seed): (usize, NamedSeed),
    file: Weak<()>,
    family: Family,
    resolver: Resolver,
    updates: Sender<Update>,
) -> io::Result<()> {
    let mut peers = Vec::new();
    let work = move || {
        while file.strong_count() > 0 {
            // The last answer stands while the resolver fails.
            if let Ok(addresses) = resolver(&seed.address) {
                let peer = |address| Peer { key: seed.key, address };
                peers = names::usable(addresses, family).map(peer).collect();
            }
            _ = updates.send(Update::Seed(file.clone(), place, peers.clone()));
            thread::sleep(if peers.is_empty() { names::INTERVAL } else { NAME_INTERVAL });
        }
    };
    thread::Builder::new().name("gateway-name".into()).spawn(work).map(drop)
}
