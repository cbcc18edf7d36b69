//! Production nodes and clients on a virtual network, clock and disk.
//!
//! One thread runs every machine, and all chance comes from [`Plan::seed`], so a run replays
//! exactly. Messages travel as typed values: the transport is not part of this world,
//! though the streams that carry long messages are.
//! A [`Country`] joins many worlds into one network, on many threads.
//!
//! This is a test tool. A script that asks for the impossible, or waits in vain, panics.

mod clients;
mod clock;
mod country;
mod district;
mod fact_log;
mod founding;
mod narrow;
mod nodes;
mod planting;
mod process;
mod purse;
mod shelf;
mod trace;
mod turns;
mod wire;

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use thistle_crypto::PublicKey;
use thistle_money::GenesisTree;
use thistle_protocol::{Network, Peer};

pub use country::{Country, Script, district_at, districts};
pub use founding::Plan;
pub use narrow::{Narrow, Width};
pub use planting::plant;
pub use purse::Purse;
pub use wire::{Envelope, Filter, Links, Traffic, Verdict};

use district::District;
use process::Process;
use turns::Agenda;
use wire::Wire;

/// How much virtual time a script may wait for something before it is taken to have failed.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// Names a node or a client, through all its restarts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(usize);

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{}", self.0)
    }
}

/// A network of nodes and clients. See [`World::found`].
pub struct World {
    network: Network,
    genesis: Arc<GenesisTree>,
    config: thistle_node::Config,
    longest_fsync: Duration,
    shelves: bool,
    machines: usize,
    /// The common one, and those that nodes have to themselves.
    boards: BTreeMap<Option<Id>, thistle_node::Board>,
    /// If not, each node that starts from now on has a board to itself, as in a container of its own.
    pub shares_boards: bool,
    reboots: bool,
    /// What each message costs the nodes whose work takes time.
    message_times: BTreeMap<Id, Duration>,
    random: ChaCha8Rng,
    now: Duration,
    agenda: Agenda,
    wire: Wire,
    processes: Vec<Process>,
    clients: Vec<Id>,
    /// Every address that was ever used. None is used twice.
    sockets: foldhash::HashMap<SocketAddr, Id>,
    failures: Vec<(Id, String)>,
    is_tracing: bool,
    /// Which district of a [`Country`] this is. A world by itself has 0 and `None`.
    number: usize,
    district: Option<District>,
}

impl World {
    /// The network file.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Replaces the seeds that nodes and clients get when they next start.
    pub fn set_seeds(&mut self, seeds: &[Id]) {
        self.network.seeds = seeds.iter().map(|id| self.peer(*id)).collect();
    }

    /// The genesis outputs, with their proofs.
    pub fn genesis(&self) -> &GenesisTree {
        &self.genesis
    }

    /// The true time since the founding.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The true time since 1970.
    pub fn date(&self) -> Duration {
        Duration::from_secs(1_800_000_000) + self.now
    }

    /// A machine's present key and address.
    pub fn peer(&self, id: Id) -> Peer {
        self.processes[id.0].peer
    }

    /// The machine that has `key` now.
    pub fn id_of(&self, key: &PublicKey) -> Option<Id> {
        self.processes.iter().position(|process| process.peer.key == *key).map(Id)
    }

    /// Whether the machine has been started, and has neither crashed nor exited. It may be paused.
    pub fn is_running(&self, id: Id) -> bool {
        self.processes[id.0].program.is_some()
    }

    /// A fresh address, which from now on leads to `id`.
    fn new_socket(&mut self, id: Id) -> SocketAddr {
        let address = socket(self.number, self.sockets.len());
        self.sockets.insert(address, id);
        address
    }

    /// The same for a node, on the next machine in turn.
    fn new_node_socket(&mut self, id: Id) -> SocketAddr {
        if self.machines == 0 {
            return self.new_socket(id);
        }
        let mut addresses = (0..).map(|number| node_socket(self.machines, self.number, number));
        let address = addresses.find(|it| !self.sockets.contains_key(it)).expect("ports are left");
        self.sockets.insert(address, id);
        address
    }
}

/// The port names the district.
const FIRST_PORT: u16 = 7000;
/// The ports of one machine's nodes are this far apart. There are fewer districts.
const PORT_STEP: u16 = 128;

fn node_socket(machines: usize, district: usize, number: usize) -> SocketAddr {
    let Some(rank) = number.checked_div(machines) else { return socket(district, number) };
    let [high, low] = ((number % machines) as u16).to_be_bytes();
    SocketAddr::from(([11, 0, high, low], FIRST_PORT + district as u16 + PORT_STEP * rank as u16))
}

fn socket(district: usize, number: usize) -> SocketAddr {
    let [_, high, middle, low] = (number as u32).to_be_bytes();
    SocketAddr::from(([10, high, middle, low], FIRST_PORT + district as u16))
}
