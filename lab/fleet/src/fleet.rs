//! Starting a fleet, connecting clients to it, and looking at it.

use std::{
    net::{IpAddr, SocketAddr},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, Weak,
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use thistle_client::Host;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_daemon::{Founding, NodeDirectory};
use thistle_history::{Event, Recorder};
use thistle_membership::Providers;
use thistle_money::{Amount, GenesisTree, OneTimeKey, Output};
use thistle_overlay::{Peer, Position, Quorum, Roster};
use thistle_protocol::{Levels, Network};
use thistle_runtime::Driver;

use crate::{
    Condition, Usage,
    conditions::{Conditions, Links},
    faults::Standing,
    process::News,
    provider_table,
    site::{Number, Order, key_seed},
    sites::Sites,
    state::{Member, State, seat_event},
};

const TICKET_PRICE: Amount = Amount::TOKEN;
/// Founders seal within a few round trips of starting. The rest is for a busy machine.
const START_LIMIT: Duration = Duration::from_secs(300);
const UNSETTLED_NAMED: usize = 20;
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// What to start.
pub struct Plan {
    /// Founders.
    pub nodes: usize,
    /// The size of groups.
    pub quorum: Quorum,
    /// Added to every link, node to node included.
    pub round_trip: Duration,
    /// Each pair of ends has its own round trip, up to this much shorter or longer.
    pub spread: Duration,
    /// The first outputs of genesis.
    pub outputs: Vec<Output>,
    /// How many nodes may join later. Genesis pays each of them the price of a ticket.
    pub joiners: usize,
    /// Fixes the nodes' keys and the choice of victims.
    pub seed: u64,
    /// Lets faults other than lying exceed `f` in a group.
    pub beyond_premise: bool,
    /// Victims are drawn at random within the premise, and not so that they meet in groups.
    pub is_scattered: bool,
    /// Nodes join and retire at once, without waiting their turn.
    pub is_hasty: bool,
    /// Each incarnation makes a date, so that left facts grow old at once.
    pub is_aged: bool,
    /// The product's wallet programs will run on this machine. The nodes delay and count what they send.
    pub has_outsiders: bool,
    /// A `thistle-lab` program, to run the nodes.
    pub program: PathBuf,
    /// If there are any, the nodes are dealt out to these in its place, and the network begins a level lower.
    pub releases: Vec<PathBuf>,
    /// The nodes' disks go in a new folder here.
    pub directory: PathBuf,
    /// Run the nodes at these sites, not on this machine. See [`NodeSite`](crate::NodeSite).
    pub sites: Vec<SocketAddr>,
    /// Without sites, deal the nodes out to this many loopback addresses. With 0, each has its own.
    pub machines: usize,
    /// How many of the sites or machines [`Fleet::strike_machines`] may strike. Sites that share an address go first.
    pub doomed_sites: usize,
    /// Unless this is empty, the nodes get a table in which these of them are one provider's.
    pub provider: Range<usize>,
    /// The secret that the sites ask for.
    pub token: String,
    /// Gets the history's events.
    pub history: Option<Sender<Event>>,
}

impl Plan {
    /// Founders with no delay between them, run by this program, with disks in the temporary folder.
    pub fn new(nodes: usize, outputs: Vec<Output>) -> Self {
        Self {
            nodes,
            quorum: Quorum::default(),
            round_trip: Duration::ZERO,
            spread: Duration::ZERO,
            outputs,
            joiners: 0,
            seed: 0,
            beyond_premise: false,
            is_scattered: false,
            is_hasty: false,
            is_aged: false,
            has_outsiders: false,
            program: std::env::current_exe().unwrap_or_default(),
            releases: Vec::new(),
            directory: std::env::temp_dir(),
            sites: Vec::new(),
            machines: 0,
            doomed_sites: 0,
            provider: 0..0,
            token: String::new(),
            history: None,
        }
    }
}

/// Where a client stands during a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// With the nodes that are not cut off.
    Main,
    /// With the nodes that are.
    Far,
}

/// A handle to running nodes. They are killed, and their disks deleted, when the last handle goes.
#[derive(Clone)]
pub struct Fleet(pub(crate) Arc<Shared>);

/// Locks are taken in the order of these fields.
pub(crate) struct Shared {
    pub standing: Mutex<Standing>,
    sites: Mutex<Option<Sites>>,
    state: Mutex<State>,
    /// Without its outputs, which have moved to the founding.
    pub plan: Plan,
    pub founding: Founding,
    links: Links,
}

impl Fleet {
    /// Founds a network, and returns when every node is sealed.
    pub fn start(plan: Plan) -> Result<Self> {
        let fleet = Self::found(plan)?;
        fleet.launch()?;
        Ok(fleet)
    }

    /// As [`Self::start`], with a chance to fill the founders' stores first.
    pub fn start_with(
        plan: Plan,
        before_start: impl FnOnce(&Founding, &[NodeDirectory]) -> Result<()>,
    ) -> Result<Self> {
        let fleet = Self::found(plan)?;
        let open = |node| {
            NodeDirectory::open(fleet.with_sites(|sites| sites.directory(node))?)
                .map_err(anyhow::Error::from)
        };
        before_start(
            &fleet.0.founding,
            &(0..fleet.0.plan.nodes).map(open).collect::<Result<Vec<_>>>()?,
        )?;
        fleet.launch()?;
        Ok(fleet)
    }

    fn found(mut plan: Plan) -> Result<Self> {
        let size = plan.quorum.size();
        ensure!(
            plan.nodes >= size,
            "a network with groups of {size} needs at least {size} nodes, not {}",
            plan.nodes
        );
        ensure!(plan.spread <= plan.round_trip, "the spread cannot be more than the round trip");
        let (sender, news) = mpsc::channel();
        let sites = Sites::open(&plan, &sender)?;
        let machines = plan.sites.len().max(plan.machines);
        let mut doomed = Vec::from_iter(0..machines);
        doomed.shuffle(&mut ChaCha8Rng::seed_from_u64(plan.seed));
        let ip_of = |rank: &usize| plan.sites.get(*rank).map(SocketAddr::ip);
        let size_of =
            |rank: &usize| plan.sites.iter().filter(|it| Some(it.ip()) == ip_of(rank)).count();
        doomed.sort_by_cached_key(|rank| std::cmp::Reverse(size_of(rank)));
        doomed.truncate(plan.doomed_sites);
        let mut hosted = Vec::new();
        if !plan.provider.is_empty() {
            let ranks = doomed.get(plan.provider.clone());
            for rank in ranks.context("a provider's machines must be among the doomed")? {
                let IpAddr::V4(ip) = sites.node_address(*rank)?.ip() else {
                    anyhow::bail!("a provider needs IPv4")
                };
                hosted.push(ip);
            }
            sites.order(&Order::SetProvider(hosted.clone()), &Vec::from_iter(0..machines))?;
        }
        let members = create(&plan, &sites, 0..plan.nodes)?;
        let mut outputs = std::mem::take(&mut plan.outputs);
        let joiners = (plan.nodes..plan.nodes + plan.joiners)
            .map(|node| SecretKey::from_seed(&key_seed(plan.seed, node)));
        outputs.extend(
            joiners.map(|secret| Output { key: OneTimeKey(secret.public()), amount: TICKET_PRICE }),
        );
        let peers: Vec<Peer> = members.iter().map(|member| member.peer).collect();
        let Levels { lowest, highest } = Levels::SPOKEN;
        let level = if plan.releases.is_empty() { highest } else { lowest };
        let founding = Founding::at_level(level, plan.quorum, TICKET_PRICE, &peers, outputs)?;
        let order = Order::Found {
            network: founding.network.to_toml(),
            founders: founding.founders.clone(),
        };
        sites.order(&order, &Vec::from_iter(0..plan.nodes))?;

        let roster = Roster::new(plan.quorum, founding.founders.iter().copied());
        let outside = plan.has_outsiders.then(|| sites.outside());
        ensure!(
            peers.iter().all(|peer| Some(peer.address.ip()) != outside),
            "real wallets need an IP address that no node has"
        );
        let conditions = Conditions {
            outside,
            delay: plan.round_trip / 2,
            spread: plan.spread / 2,
            is_hasty: plan.is_hasty,
            is_aged: plan.is_aged,
            ..Conditions::default()
        };
        let mut state = State::new(roster, conditions, machines.max(1), doomed);
        state.providers = Providers::new(move |ip| {
            hosted.iter().any(|it| *it == ip).then_some(provider_table::NUMBER)
        });
        members.into_iter().for_each(|member| _ = state.add(member));
        let fleet = Self(Arc::new(Shared {
            standing: Mutex::new(Standing::new(plan.seed)),
            sites: Mutex::new(Some(sites)),
            state: Mutex::new(state),
            plan,
            founding,
            links: Links::default(),
        }));
        fleet.record(Recorder::header(fleet.network()));
        fleet.0.founding.founders.iter().for_each(|seat| fleet.record(seat_event(seat, 0)));
        let weak = Arc::downgrade(&fleet.0);
        thread::spawn(move || listen(&weak, &news));
        Ok(fleet)
    }

    fn launch(&self) -> Result<()> {
        self.change_conditions(|_| {})?;
        self.start_nodes(&Vec::from_iter(0..self.0.plan.nodes))?;
        self.wait_until(START_LIMIT, "every node is sealed", Self::is_settled)
    }

    /// Kills the nodes and deletes their disks, whatever handles remain.
    pub fn stop(&self) {
        lock(&self.0.sites).take();
    }

    /// Makes SIGINT and SIGTERM delete the nodes' disks before they end this process.
    pub fn stop_on_signal(&self) -> Result<()> {
        let (is_signalled, fleet) = (thistle_daemon::stop_signal()?, Arc::downgrade(&self.0));
        thread::spawn(move || {
            while !is_signalled.load(std::sync::atomic::Ordering::Relaxed) {
                thread::sleep(10 * POLL_PERIOD);
            }
            fleet.upgrade().into_iter().for_each(|shared| Self(shared).stop());
            std::process::exit(130);
        });
        Ok(())
    }

    /// The network file as it was at genesis.
    pub fn network(&self) -> &Network {
        &self.0.founding.network
    }

    /// The network file as its publisher would keep it: once a seed is gone, it lists a current group.
    pub fn current_network(&self) -> Network {
        let mut network = self.network().clone();
        if network.seeds.iter().any(|seed| self.condition(&seed.key) == Condition::Gone) {
            network.seeds =
                self.roster().group(Position(0)).members().iter().map(|seat| seat.peer()).collect();
        }
        network
    }

    /// The `thistle-lab` program that runs the nodes.
    pub fn program(&self) -> &Path {
        &self.0.plan.program
    }

    /// The genesis outputs, with their proofs.
    pub fn genesis(&self) -> &GenesisTree {
        &self.0.founding.tree
    }

    /// The history's clock, which is that of every client in this process.
    pub fn now_us(&self) -> u64 {
        thistle_runtime::now().0
    }

    /// Adds an event to the history, if one is kept.
    pub fn record(&self, event: Event) {
        _ = self.0.plan.history.as_ref().map(|history| history.send(event));
    }

    /// A socket under the lab's conditions, and a host whose writes and reads go to the history.
    pub fn connect(&self, side: Side) -> Result<(Driver, Host)> {
        let address = self.with_sites(Sites::next_client_address)?;
        let (mut driver, host) = Driver::host_at(address, &self.current_network())?;
        self.0.links.govern(&mut driver);
        if self.conditions().outside == Some(address.ip()) {
            self.change_conditions(|it| _ = it.insiders.insert(driver.local_address()))?;
        }
        if side == Side::Far {
            self.change_conditions(|conditions| {
                _ = conditions.far_clients.insert(driver.local_address())
            })?;
        }
        if let Some(history) = self.0.plan.history.clone() {
            let mut recorder = Recorder::new(self.network()).on_far_side(side == Side::Far);
            host.observe(move |report| recorder.record(report, |event| _ = history.send(event)));
        }
        Ok((driver, host))
    }

    /// The state of all links, for clients in other processes.
    pub fn conditions(&self) -> Conditions {
        self.state().conditions.clone()
    }

    /// The union of what the nodes say of their neighbourhoods.
    pub fn roster(&self) -> Arc<Roster> {
        Arc::clone(&self.state().roster)
    }

    /// What state a node is in. A stranger is gone.
    pub fn condition(&self, node: &PublicKey) -> Condition {
        let state = self.state();
        state.numbers.get(node).map_or(Condition::Gone, |number| state.condition(*number))
    }

    /// Whether a node leaves its groups to others on its machine.
    pub fn is_aside(&self, node: &PublicKey) -> bool {
        let state = self.state();
        state.numbers.get(node).is_some_and(|number| state.is_aside(*number))
    }

    /// Whether no node is joining, recovering or retiring, and all that work are sealed members.
    pub fn is_settled(&self) -> bool {
        self.state().is_all_settled()
    }

    /// Whether a working node is copying or comparing history. Each tells about once a second.
    pub fn is_copying(&self) -> bool {
        let state = self.state();
        let mut members = state.members.iter().enumerate();
        members.any(|(number, it)| it.is_copying && state.condition(number) == Condition::Working)
    }

    /// Describes the nodes that keep [`Self::is_settled`] from holding.
    pub fn unsettled(&self) -> Vec<String> {
        let state = self.state();
        let numbers = (0..state.members.len()).filter(|number| !state.is_settled(*number));
        numbers.map(|node| format!("node {node} is {}", state.members[node].trouble)).collect()
    }

    /// Blocks until `done`. Fails after `limit`, or if a node crashes.
    pub fn wait_until(
        &self,
        limit: Duration,
        what: &str,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Result<()> {
        let start = Instant::now();
        loop {
            let is_done = done(self);
            if let Some(crash) = self.crashes().first() {
                bail!("while waiting until {what}: {crash}");
            } else if is_done {
                return Ok(());
            }
            ensure!(
                start.elapsed() < limit,
                "waited {limit:?} in vain until {what}: {:?}",
                Vec::from_iter(self.unsettled().into_iter().take(UNSETTLED_NAMED))
            );
            thread::sleep(POLL_PERIOD);
        }
    }

    /// What all node processes have used since the start, those that have ended included.
    pub fn usage(&self) -> Result<Usage> {
        self.order(&Order::Measure, &[])
    }

    /// The nodes that ended by themselves, each with the end of its log.
    pub fn crashes(&self) -> Vec<String> {
        self.state().crashes.clone()
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0.state)
    }

    pub(crate) fn with_sites<T>(&self, work: impl FnOnce(&mut Sites) -> Result<T>) -> Result<T> {
        work(lock(&self.0.sites).as_mut().context("the fleet has been stopped")?)
    }

    pub(crate) fn order(&self, order: &Order, nodes: &[Number]) -> Result<Usage> {
        self.with_sites(|sites| sites.order(order, nodes))
    }

    pub(crate) fn start_nodes(&self, nodes: &[Number]) -> Result<()> {
        self.update(nodes, Member::expect_start);
        self.order(&Order::Start, nodes).map(drop)
    }

    pub(crate) fn update(&self, nodes: &[Number], mut change: impl FnMut(&mut Member)) {
        let mut state = self.state();
        nodes.iter().for_each(|number| change(&mut state.members[*number]));
    }

    pub(crate) fn change_conditions(&self, change: impl FnOnce(&mut Conditions)) -> Result<()> {
        self.with_sites(|sites| {
            let conditions = {
                let mut state = self.state();
                change(&mut state.conditions);
                state.conditions.clone()
            };
            self.0.links.set(conditions.clone());
            sites.order(&Order::SetConditions(conditions), &[]).map(drop)
        })
    }

    pub(crate) fn hear(&self, number: Number, news: News) {
        let events = self.state().hear(number, news, self.now_us());
        events.into_iter().for_each(|event| self.record(event));
    }
}

/// A panic elsewhere must not keep the nodes from being stopped.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

pub(crate) fn create(plan: &Plan, sites: &Sites, nodes: Range<Number>) -> Result<Vec<Member>> {
    sites.order(&Order::Create { seed: plan.seed }, &Vec::from_iter(nodes.clone()))?;
    let member = |node| {
        let (seed, address) = (key_seed(plan.seed, node), sites.node_address(node)?);
        Ok(Member::new(seed, Peer { key: SecretKey::from_seed(&seed).public(), address }))
    };
    nodes.map(member).collect()
}

fn listen(fleet: &Weak<Shared>, news: &Receiver<(Number, News)>) {
    for (number, news) in news {
        let Some(shared) = fleet.upgrade() else { return };
        match news {
            News::SiteLost | News::SiteBack => {
                Fleet(shared).mark_site(number, matches!(news, News::SiteLost))
            }
            news => Fleet(shared).hear(number, news),
        }
    }
}
