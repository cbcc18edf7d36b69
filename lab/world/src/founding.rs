//! Making a network out of a seed.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::SecretKey;
use thistle_money::{Amount, GenesisTree, Output};
use thistle_overlay::{Position, Quorum, Seat};
use thistle_protocol::{Level, Levels, Network, Peer, Rules};

use crate::{Links, Purse, World, district_at, node_socket, socket};

/// What to found.
#[derive(Clone)]
pub struct Plan {
    /// Decides everything that is left to chance.
    pub seed: u64,
    /// How many founders there are.
    pub nodes: usize,
    /// The positions of the first founders. The others' follow from their keys.
    pub positions: Vec<Position>,
    /// Nodes are dealt out to this many machines in turn, wherever they sit. With 0, each has its own.
    pub machines: usize,
    /// `f`.
    pub faults: u8,
    /// The genesis outputs. If there are none, one that nobody can spend stands in.
    pub outputs: Vec<Output>,
    /// What a seat costs.
    pub ticket_price: Amount,
    /// Every node's configuration.
    pub config: thistle_node::Config,
    /// The level at which the founders begin.
    pub level: Level,
    /// How links behave at first.
    pub links: Links,
    /// Each fsync takes a random time up to this.
    pub longest_fsync: Duration,
    /// Nodes move each idle seat to disk at once, as real ones do only after thousands.
    pub shelves: bool,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            seed: 0,
            nodes: 12,
            positions: Vec::new(),
            machines: 0,
            faults: 2,
            outputs: Vec::new(),
            ticket_price: Amount::TOKEN,
            config: thistle_node::Config::default(),
            level: Levels::SPOKEN.highest,
            links: Links::default(),
            longest_fsync: Duration::from_micros(500),
            shelves: false,
        }
    }
}

/// A network, and its founders in the order in which they are started.
pub(crate) struct Founding {
    pub network: Network,
    pub secrets: Vec<SecretKey>,
    pub founders: Vec<Seat>,
    genesis: Arc<GenesisTree>,
    /// As the drawing of all this has left it.
    random: ChaCha8Rng,
}

impl Founding {
    /// Takes the plan's outputs. Each of the `districts` gets an equal run of positions.
    pub fn draw(plan: &mut Plan, districts: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(plan.seed);
        let secrets: Vec<_> =
            (0..plan.nodes).map(|_| SecretKey::from_seed(&random.random())).collect();
        let peer = |secret: &SecretKey| Peer { key: secret.public(), address: socket(0, 0) };
        let mut founders = Rules::seat_founders(&Vec::from_iter(secrets.iter().map(peer)));
        for (seat, position) in founders.iter_mut().zip(&plan.positions) {
            seat.position = *position;
        }
        let mut sockets = vec![0; districts];
        for seat in &mut founders {
            let district = district_at(seat.position, districts);
            seat.address = node_socket(plan.machines, district, sockets[district]);
            sockets[district] += 1;
        }
        let mut outputs = std::mem::take(&mut plan.outputs);
        if outputs.is_empty() {
            outputs.push(Purse::output(random.random(), Amount::TOKEN));
        }
        let quorum = Quorum::new(plan.faults).expect("the plan's f is valid");
        let rules = Rules::new(quorum, plan.ticket_price, &founders);
        let genesis =
            GenesisTree::new(rules.charter(), outputs).expect("the plan's outputs are valid");
        let network =
            Network::new(genesis.genesis(), rules, founders.iter().map(Seat::peer).collect())
                .expect("the plan has enough nodes");
        Self { network, secrets, founders, genesis: Arc::new(genesis), random }
    }
}

impl World {
    /// Founds a network, and starts its nodes. [`World::settle`] waits until they serve.
    pub fn found(mut plan: Plan) -> Self {
        let founding = Founding::draw(&mut plan, 1);
        let mut world = Self::empty(&plan, &founding, founding.random.clone(), 0);
        for secret in &founding.secrets {
            let id = world.add_node(secret.clone());
            thistle_node::found(
                &mut world.disk(id),
                &world.network,
                secret,
                &founding.founders,
                plan.level,
            )
            .expect("a new disk takes a founder");
            world.restart(id);
        }
        world
    }

    pub(crate) fn empty(
        plan: &Plan,
        founding: &Founding,
        random: ChaCha8Rng,
        number: usize,
    ) -> Self {
        let mut world = Self {
            network: founding.network.clone(),
            genesis: founding.genesis.clone(),
            config: plan.config.clone(),
            longest_fsync: plan.longest_fsync,
            shelves: plan.shelves,
            machines: plan.machines,
            boards: Default::default(),
            shares_boards: true,
            reboots: plan.seed % 2 == 1,
            message_times: Default::default(),
            random,
            now: Duration::ZERO,
            agenda: Default::default(),
            wire: Default::default(),
            processes: Vec::new(),
            clients: Vec::new(),
            sockets: Default::default(),
            failures: Vec::new(),
            is_tracing: false,
            number,
            district: None,
        };
        world.set_links(plan.links);
        world
    }
}
