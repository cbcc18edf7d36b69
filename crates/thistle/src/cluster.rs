//! A network of node processes on this machine, for `devnet` and `demo`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use thistle_daemon::{Config, GatewaySettings, NodeDirectory, Origin, control};
use thistle_overlay::{Peer, Quorum};
use thistle_protocol::GatewayUrl;

use crate::genesis::{self, Terms};
use crate::ports::{self, Claim};

/// Set for these nodes, which so run on any file system.
pub const PLAY_MONEY: &str = "THISTLE_PLAY_MONEY";
const NODES_FOLDER: &str = "nodes";
const LOG_FILE: &str = "node.log";
const POLL: Duration = Duration::from_millis(20);
/// How long one node may take to seal.
const MOST_START: Duration = Duration::from_secs(120);

/// This program again, as a child that ends when its [`Child::stdin`] is dropped or we die.
pub fn supervised() -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("--supervised").stdin(Stdio::piped());
    Ok(command)
}

/// Dropping this kills the nodes.
pub struct Cluster {
    nodes: Vec<PathBuf>,
    children: Vec<Option<Child>>,
    /// Where its nodes keep their board, if not with the machine's others.
    pub boards: Option<PathBuf>,
    _ports: Claim,
}

impl Cluster {
    /// Founds a network of `count` nodes in `folder`, with a treasury.
    pub fn found(folder: &Path, count: usize, terms: &Terms) -> Result<Self> {
        genesis::check_vacant(folder)?;
        let (quorum, (addresses, claim)) = (terms.check()?, ports::claim_free(count)?);
        ensure!(count >= quorum.size(), "a network needs at least {} nodes", quorum.size());
        // Its money is for play, so nobody is asked for a passphrase.
        let passphrase = thistle_wallet_cli::passphrase_from_environment()?.unwrap_or_default();
        let create = |(index, address)| {
            NodeDirectory::create_for_play(&node_path(folder, index), &Config::new(address))
        };
        let nodes = addresses.into_iter().enumerate().map(create).collect::<Result<Vec<_>, _>>()?;
        let founders: Vec<Peer> = nodes.iter().map(NodeDirectory::peer).collect();
        genesis::create(folder, &founders, terms, || Ok(passphrase))?.0.install(&nodes)?;
        Ok(Self::of(folder, count, claim))
    }

    /// The network that [`Cluster::found`] left in `folder`.
    pub fn open(folder: &Path) -> Result<Self> {
        let founders = thistle_daemon::Founders::read(&folder.join(thistle_daemon::FOUNDERS_FILE))?;
        let claim = ports::claim_again(founders.iter().map(|founder| founder.address.port()));
        Ok(Self::of(folder, founders.len(), claim))
    }

    /// Has the nodes go on from their stores if the whole network was copied, or last run by 0.5.0.
    /// None of them then belongs with a newer store of another.
    pub fn follow_move(&self) -> Result<()> {
        // A node that has retired, or cannot start, has no say.
        let nodes = self.nodes.iter().flat_map(NodeDirectory::open);
        let origin = |node: &NodeDirectory| match NodeDirectory::was_run_by_0_5_0(node.path()) {
            true => Ok(Origin::Copy),
            false => node.store_origin(),
        };
        let origins = Vec::from_iter(nodes.flat_map(|it| origin(&it).map(|from| (it, from))));
        if origins.iter().all(|(_, origin)| *origin != Origin::Original) {
            let mut copies = origins.iter().filter(|(_, origin)| *origin == Origin::Copy);
            copies.try_for_each(|(node, _)| node.note_moved())?;
        }
        Ok(())
    }

    fn of(folder: &Path, count: usize, claim: Claim) -> Self {
        let nodes = (0..count).map(|index| node_path(folder, index)).collect();
        Self { nodes, children: (0..count).map(|_| None).collect(), boards: None, _ports: claim }
    }

    /// Has one more node offer a gateway than may fail, and returns where all gateways are.
    pub fn offer_gateways(&self, quorum: Quorum) -> Result<Vec<GatewayUrl>> {
        let mut nodes = Vec::from_iter(self.nodes.iter().flat_map(NodeDirectory::open));
        let place = |node: &NodeDirectory| ports::for_gateway(node.config().listen);
        for node in nodes.iter_mut().filter(|it| place(it).is_some()).take(quorum.witnesses()) {
            if let Some(address) = place(node).filter(|_| node.config().gateway.is_none()) {
                node.set_gateway(GatewaySettings::new(address))?;
            }
        }
        let gateways = nodes.iter().filter_map(|node| node.config().gateway);
        Ok(gateways.map(|gateway| GatewayUrl::plain(gateway.listen)).collect())
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn process_ids(&self) -> Vec<Option<u32>> {
        self.children.iter().map(|child| child.as_ref().map(Child::id)).collect()
    }

    /// Starts every node that is down, and waits until all are sealed members or `stop` is set.
    pub fn start(&mut self, stop: &AtomicBool) -> Result<()> {
        for (node, child) in self.nodes.iter().zip(&mut self.children) {
            // The operator of a node that has retired is told to delete its directory.
            if child.is_none() && node.try_exists()? {
                *child = Some(
                    spawn(node, self.boards.as_deref())
                        .with_context(|| format!("cannot start {}", node.display()))?,
                );
            }
        }
        for index in 0..self.nodes.len() {
            let started = Instant::now();
            while self.children[index].is_some() && !is_ready(&self.nodes[index]) {
                if stop.load(Ordering::Relaxed) {
                    return Ok(());
                }
                // A node that has retired ends at once, and well.
                if let Some((failed, _)) = self.reap()?.iter().find(|(_, end)| !end.success()) {
                    bail!("node {failed} did not start: {}", self.last_words(*failed));
                }
                let log = self.nodes[index].join(LOG_FILE);
                ensure!(
                    started.elapsed() < MOST_START,
                    "node {index} is not ready; see {}",
                    log.display()
                );
                std::thread::sleep(POLL);
            }
        }
        Ok(())
    }

    /// Kills a node abruptly. Its disk stays.
    pub fn kill(&mut self, index: usize) {
        if let Some(mut child) = self.children[index].take() {
            // These fail only if it has ended already.
            let _ = (child.kill(), child.wait());
        }
    }

    /// The nodes that have ended by themselves since the last call.
    pub fn reap(&mut self) -> Result<Vec<(usize, ExitStatus)>> {
        let mut ended = Vec::new();
        for (index, slot) in self.children.iter_mut().enumerate() {
            if let Some(end) = slot.as_mut().map(Child::try_wait).transpose()?.flatten() {
                *slot = None;
                ended.push((index, end));
            }
        }
        Ok(ended)
    }

    /// The last line of a node's log.
    pub fn last_words(&self, index: usize) -> String {
        let log = fs::read_to_string(self.nodes[index].join(LOG_FILE)).unwrap_or_default();
        log.lines().next_back().unwrap_or("its log is empty").to_owned()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // All are told first, so that none sees the others go silent.
        self.children.iter_mut().flatten().for_each(|child| drop(child.stdin.take()));
        (0..self.nodes.len()).for_each(|index| self.kill(index));
    }
}

fn node_path(folder: &Path, index: usize) -> PathBuf {
    folder.join(NODES_FOLDER).join(index.to_string())
}

fn spawn(node: &Path, boards: Option<&Path>) -> Result<Child> {
    let log = File::options().create(true).append(true).open(node.join(LOG_FILE))?;
    let mut command = supervised()?;
    command.args(["node", "run", "--dir"]).arg(node).env(PLAY_MONEY, "1");
    command.envs(boards.map(|folder| (thistle_daemon::BOARDS_VARIABLE, folder)));
    Ok(command.stdout(Stdio::null()).stderr(log).spawn()?)
}

fn is_ready(node: &Path) -> bool {
    control::status(node).is_ok_and(|status| status.node.is_serving())
}
