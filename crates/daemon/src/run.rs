//! The run loop.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use thistle_node::{Board, Node, Setup};
use thistle_protocol::{Fatal, Machine, Network};
use thistle_runtime::{Driver, RuntimeError, random_seed};
use thistle_store::{DiskStore, Store, StoreError};

use crate::board::BoardFile;
use crate::gateway::NodeGateway;
use crate::listener::Remote;
use crate::marker::Marker;
use crate::named_seed::Introducer;
use crate::scrubs::Scrubs;
use crate::seeds::Seeds;
use crate::status::{Meter, Reporter};
use crate::upkeep::Upkeep;
use crate::{DaemonError, NodeDirectory, boot, control, metrics};

/// The longest that a signal can go unnoticed.
const MOST_WAIT: Duration = Duration::from_secs(1);

/// Why a node's run ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was told to stop, and keeps its seat.
    Stopped,
    /// It gave up its seat, and others hold its records.
    Retired,
    /// Others hold its records, and its seat waits for another node.
    Left,
}

/// Lets a test bench get between a node and its socket. The product uses `()`, which does nothing.
pub trait Hooks {
    /// What the socket drives.
    type Machine: Machine;

    /// Changes the node's settings before it opens.
    fn configure(&mut self, _config: &mut thistle_node::Config) {}

    /// Gets between the node and its disk.
    fn wrap_store(&mut self, store: DiskStore) -> Result<Box<dyn Store>, StoreError> {
        Ok(Box::new(store))
    }

    /// Called at start, and whenever the node is opened again.
    fn wrap(&mut self, node: Node, driver: &mut Driver) -> Self::Machine;

    /// The node inside what [`wrap`](Hooks::wrap) made.
    fn node(machine: &mut Self::Machine) -> &mut Node;

    /// Called after each turn. Breaking stops the node.
    fn after_turn(
        &mut self,
        _machine: &mut Self::Machine,
        _driver: &mut Driver,
    ) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }
}

impl Hooks for () {
    type Machine = Node;

    fn wrap(&mut self, node: Node, _driver: &mut Driver) -> Node {
        node
    }

    fn node(machine: &mut Node) -> &mut Node {
        machine
    }
}

/// A flag that SIGINT and SIGTERM set, in place of ending the process.
pub fn stop_signal() -> Result<Arc<AtomicBool>, DaemonError> {
    flag_for(&[SIGINT, SIGTERM])
}

/// Has the process go on after SIGHUP. A service manager would take that death for a clean exit.
pub fn outlive_hangups() -> Result<(), DaemonError> {
    flag_for(&[SIGHUP]).map(drop)
}

fn flag_for(signals: &[i32]) -> Result<Arc<AtomicBool>, DaemonError> {
    let flag = Arc::<AtomicBool>::default();
    for &signal in signals {
        signal_hook::flag::register(signal, flag.clone()).map_err(|error| stopped(error.into()))?;
    }
    Ok(flag)
}

/// Runs the node until it retires, leaves, fails or gets SIGINT or SIGTERM.
///
/// A damaged store is set aside, and the node returns as one that was wiped. Any other failure of
/// the disk ends the run: the store is good, and is worth more than a quick return.
pub fn run(directory: &NodeDirectory, mut hooks: impl Hooks) -> Result<Exit, DaemonError> {
    let network = directory.network()?;
    directory.config().check_payout(network.id())?;
    let stop = stop_signal()?;
    // Handled, a limit on file size is an error that names itself and not a silent death.
    flag_for(&[SIGXFSZ])?;
    while !directory.has_gone()? {
        match serve(directory, &network, &mut hooks, &stop) {
            Ok(exit) => return Ok(exit),
            Err(DaemonError::Store(StoreError::Damaged(reason))) => {
                let place = directory.set_store_aside()?;
                let kept_in = place.display();
                tracing::error!(reason, %kept_in, "the store is damaged; copying again from the neighbours");
            }
            Err(error) => return Err(error),
        }
    }
    Ok(if directory.has_retired()? { Exit::Retired } else { Exit::Left })
}

/// What the node's directory and its machine say of it.
fn setup(
    directory: &NodeDirectory,
    network: &Network,
    store: &DiskStore,
) -> Result<Setup, DaemonError> {
    let settings = directory.config();
    let mut setup = Setup {
        network: network.clone(),
        secret: directory.secret().clone(),
        address: directory.peer().address,
        admission: directory.sound_admission(network)?,
        is_copy: directory.is_copy(store)?,
        payout: settings.payout_address.clone(),
        config: thistle_node::Config::default(),
        seed: random_seed()?.into_iter().fold(0, |seed, byte| seed << 8 | u64::from(byte)),
    };
    setup.config.membership.providers = settings.read_providers()?;
    setup.config.membership.own_provider = settings.own_provider;
    setup.config.machine_secret = boot::machine_secret();
    setup.config.boot = setup.config.machine_secret.map(boot::of);
    setup.config.handed_over = directory.handed_over()?;
    Ok(setup)
}

fn serve<H: Hooks>(
    directory: &NodeDirectory,
    network: &Network,
    hooks: &mut H,
    stop: &AtomicBool,
) -> Result<Exit, DaemonError> {
    let started = Instant::now();
    directory.bind(network)?;
    let store = directory.open_store()?.growing_when_busy();
    let (mut marker, mut scrubs) = (Marker::new(directory)?, Scrubs::start(directory, &store)?);
    let (config, peer) = (directory.config(), directory.peer());
    let socket = config.socket(network.family())?;
    let mut driver = Driver::bind(socket, directory.secret().clone(), network.id())?;
    let mut setup = setup(directory, network, &store)?;
    let mut upkeep = Upkeep::new(directory);
    let board = Arc::new(BoardFile::new(directory.path(), network.id()));
    setup.config.membership.contacts = upkeep.contacts().to_vec();
    setup.config.membership.departed = Some(scrubs.departed.clone());
    setup.config.board = Board(board.clone());
    hooks.configure(&mut setup.config);
    let node = Node::open(setup, hooks.wrap_store(store)?, driver.now())?;
    if node.is_on_copy() {
        tracing::warn!(
            "the store is a copy, so it counts as an old one; if it was moved here, see \
             `thistle node moved --help`"
        );
    }
    let mut machine = hooks.wrap(node, &mut driver);

    let mut gateway = NodeGateway::start(config, network)?;
    let gauge = gateway.as_ref().map(NodeGateway::gauge);
    let (remote, jobs) = Remote::new(driver.waker());
    let reporter = Reporter {
        remote,
        directory: directory.clone(),
        network: network.id(),
        started,
        gauge,
        board: board.clone(),
    };
    let _control = control::listen(directory.path(), reporter.clone())?;
    let _metrics = config.metrics.map(|address| metrics::of_node(address, reporter)).transpose()?;
    // Moved, to be dropped before the listeners: none then waits for a job that will never run.
    let pending_jobs = jobs;
    tracing::info!(key = %peer.key, address = %peer.address, network = %network.id(), "started");

    let mut seeds = Seeds::new(directory, network);
    let introducer = Introducer::start(directory, network)?;
    let mut meter = Meter::new(&driver);
    let mut chores_due = driver.now();
    while !stop.load(Ordering::Relaxed) {
        // Between turns all is durable, and the first turn has promised nothing yet.
        if !marker.has_marked() && !H::node(&mut machine).is_on_copy() {
            marker.mark()?;
        }
        let whereabouts = H::node(&mut machine).whereabouts();
        if let Some(address) = whereabouts.displaced_by {
            return Err(DaemonError::Displaced(address));
        }
        driver.set_home(whereabouts.address.ip());
        introducer.iter().for_each(|introducer| introducer.follow(whereabouts.address));
        turn(&mut driver, &mut machine, MOST_WAIT)?;
        let node = H::node(&mut machine);
        meter.follow(&driver);
        gateway.iter_mut().for_each(|it| it.follow(whereabouts.address.ip(), node.roster()));
        if let Ok(job) = pending_jobs.try_recv() {
            job(node, meter.read(&driver));
            // One job a turn, so that each sees only what is durable. More may be waiting.
            driver.waker().wake();
        }
        if driver.now() >= chores_due || seeds.is_resolving() {
            chores_due = driver.now() + MOST_WAIT;
            node.set_date(driver.now(), UNIX_EPOCH.elapsed().unwrap_or_default());
            scrubs.check()?;
            marker.check()?;
            upkeep.advance(node);
            board.keep_copy();
            seeds.advance(node);
            gateway.iter_mut().for_each(|it| it.follow_file(directory.path()));
        }
        if node.has_retired() && node.keeps_seat() {
            directory.mark_left(node.roster().get(&peer.key).map(|seat| seat.stage))?;
            tracing::info!("left");
            return Ok(Exit::Left);
        } else if node.has_retired() {
            directory.mark_retired()?;
            tracing::info!("retired");
            return Ok(Exit::Retired);
        }
        if hooks.after_turn(&mut machine, &mut driver).is_break() {
            break;
        }
    }
    if marker.has_marked() {
        // Stamps wake nobody, so some may be unread.
        turn(&mut driver, &mut machine, Duration::ZERO)?;
        H::node(&mut machine).close().map_err(stopped)?;
        // A backup of this run then shows even if it is written back in place.
        marker.mark()?;
    }
    tracing::info!("stopped");
    Ok(Exit::Stopped)
}

fn turn(
    driver: &mut Driver,
    machine: &mut impl Machine,
    wait: Duration,
) -> Result<(), DaemonError> {
    driver.turn(machine, wait).map_err(|error| match error {
        RuntimeError::Machine(fatal) => stopped(fatal),
        other => other.into(),
    })
}

fn stopped(fatal: Fatal) -> DaemonError {
    fatal.downcast::<StoreError>().map_or_else(DaemonError::Stopped, |error| (*error).into())
}
