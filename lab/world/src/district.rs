//! A world that is one part of a [`crate::Country`]: its founding, and its border with the others.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use thistle_handover::Handover;
use thistle_membership::Commons;
use thistle_membership::wire::FACTS;
use thistle_overlay::Roster;
use thistle_store::{MemoryStore, Store};

use crate::fact_log::{FactLog, Rows, Stock, rows};
use crate::founding::Founding;
use crate::process::Process;
use crate::{Envelope, FIRST_PORT, Id, PORT_STEP, Plan, World};

/// A message for another district, and when it arrives.
pub type Parcel = (Duration, Box<Envelope>);

pub struct District {
    /// How many districts there are.
    count: usize,
    /// Stands for every machine in the others.
    pub abroad: Id,
    pub outgoing: Vec<Parcel>,
    pub stock: Rc<RefCell<Stock>>,
}

/// What the founding of every district starts from.
pub struct Constitution {
    plan: Plan,
    founding: Founding,
    count: usize,
    roster: Roster,
    pub facts: Arc<Rows>,
}

/// Which district `address` would lie in.
pub fn district_of(address: SocketAddr) -> usize {
    (address.port().wrapping_sub(FIRST_PORT) % PORT_STEP).into()
}

impl Constitution {
    pub fn new(mut plan: Plan, count: usize) -> Self {
        let founding = Founding::draw(&mut plan, count);
        let (network, founders) = (&founding.network, &founding.founders);
        let mut disk = MemoryStore::new();
        thistle_membership::found(&mut disk, network, &founding.secrets[0], founders, plan.level);
        let roster = Roster::new(network.quorum(), founders.iter().copied());
        Self { facts: Arc::new(rows(&disk, FACTS, &[])), plan, founding, count, roster }
    }

    /// Founds one district, whose nodes are not yet started.
    pub fn found(&self, number: usize, commons: Commons, stock: Rc<RefCell<Stock>>) -> World {
        let mut random = ChaCha8Rng::seed_from_u64(self.plan.seed);
        random.set_stream(1 + number as u64);
        let mut world = World::empty(&self.plan, &self.founding, random, number);
        world.config.membership.commons = commons;
        world.processes.push(Process::unbound());
        let (count, outgoing) = (self.count, Vec::new());
        world.district = Some(District { count, abroad: Id(0), outgoing, stock: stock.clone() });
        for (secret, seat) in self.founding.secrets.iter().zip(&self.founding.founders) {
            if district_of(seat.address) == number {
                // As `thistle_node::found` does, but without going through all the founders.
                let id = world.add_node(secret.clone());
                let mut disk = FactLog { disk: world.disk(id), stock: stock.clone() };
                disk.found();
                thistle_membership::found(
                    &mut disk,
                    &world.network,
                    secret,
                    &[*seat],
                    self.plan.level,
                );
                Handover::found(&mut disk, &self.roster, seat.position);
                disk.sync().expect("a new disk takes a founder");
            }
        }
        world
    }
}

impl World {
    /// The machine that `address` leads to.
    pub(crate) fn route(&self, address: SocketAddr) -> Option<Id> {
        match district_of(address) {
            number if number == self.number => self.sockets.get(&address).copied(),
            number => self.district.as_ref().filter(|it| number < it.count).map(|it| it.abroad),
        }
    }

    /// Takes a message from another district.
    pub(crate) fn import(&mut self, (arrival, mut envelope): Parcel) {
        if let Some((from, to)) =
            self.district.as_ref().map(|it| it.abroad).zip(self.route(envelope.receiver.address))
            && !self.wire.is_cut(from, to)
        {
            (envelope.from, envelope.to) = (from, to);
            self.agenda.add(arrival, crate::turns::Event::Arrival(envelope));
        }
    }
}
