//! The node processes and disks on one machine. It takes a fixed set of orders.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::mpsc::{self, Sender},
    thread,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use thistle_crypto::hash;
use thistle_daemon::{Config, NodeDirectory};
use thistle_overlay::Seat;
use thistle_program::files::NETWORK_FILE;
use thistle_protocol::Network;

use crate::{
    Machines, Usage,
    conditions::Conditions,
    node_process::Role,
    process::{News, Process},
    provider_table,
};

const PROVIDERS_FILE: &str = "providers.mmdb";

/// A node's number in the fleet.
pub type Number = usize;

/// What a site can be told to do to some of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Gives all later nodes a table in which these addresses have one provider.
    SetProvider(Vec<Ipv4Addr>),
    /// Makes their directories, with keys from the fleet's seed.
    Create {
        seed: u64,
    },
    /// Makes founders of them. The network is in its file's form.
    Found {
        network: String,
        founders: Vec<Seat>,
    },
    /// Gives a joiner its admission, in borsh.
    Admit {
        network: String,
        admission: Vec<u8>,
    },
    /// Does nothing to a node that is running.
    Start,
    Kill,
    Pause,
    Resume,
    /// Deletes the store, and replaces the network file with one whose seeds are current.
    Wipe {
        network: String,
    },
    CopyDisk,
    /// Puts back the last copy of the store.
    RestoreDisk,
    Cast(Role),
    /// Applies to all the site's nodes.
    SetConditions(Conditions),
    Measure,
}

/// The seed of a node's key.
pub fn key_seed(fleet_seed: u64, node: Number) -> [u8; 32] {
    hash("thistle-lab/node", &(fleet_seed, node as u64)).0
}

/// Where each node listens.
pub type Addresses = Box<dyn Fn(Number) -> Result<SocketAddr> + Send + Sync>;

type Job = (Order, Vec<Number>, Sender<Result<Usage>>);

/// This machine's nodes. They are started by a thread of their own, since each dies with the thread
/// that started it.
pub struct Local {
    jobs: Option<Sender<Job>>,
    thread: Option<thread::JoinHandle<()>>,
    root: PathBuf,
}

impl Local {
    /// Takes over any nodes that an earlier site left in `root`, and deletes it in the end.
    pub fn start(
        programs: Vec<PathBuf>,
        root: PathBuf,
        addresses: Addresses,
        news: Sender<(Number, News)>,
    ) -> Result<Self> {
        // Each node takes four files, and the usual soft limit is 1,024 files.
        let most = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
        fs::create_dir_all(&root).with_context(|| format!("cannot make {}", root.display()))?;
        root.parent().map_or(Ok(()), |parent| fs::File::open(parent)?.sync_all())?;
        let found = |entry: fs::DirEntry| {
            Some((
                entry.file_name().to_str()?.parse().ok()?,
                Node::new(NodeDirectory::open(entry.path()).ok()?),
            ))
        };
        let mut nodes = Nodes {
            programs,
            news,
            conditions: Conditions::default(),
            nodes: fs::read_dir(&root)?.flatten().filter_map(found).collect(),
            ended: Usage::default(),
            addresses,
            root: root.clone(),
        };
        let (jobs, queue) = mpsc::channel::<Job>();
        let thread = thread::spawn(move || {
            for (order, numbers, answer) in queue {
                _ = answer.send(nodes.obey(&order, &numbers));
            }
        });
        Ok(Self { jobs: Some(jobs), thread: Some(thread), root })
    }

    pub fn directory(&self, node: Number) -> PathBuf {
        directory_of(&self.root, node)
    }

    pub fn order(&self, order: &Order, nodes: &[Number]) -> Result<Usage> {
        let (sender, answer) = mpsc::channel();
        if let Some(jobs) = &self.jobs {
            _ = jobs.send((order.clone(), nodes.to_vec(), sender));
        }
        answer.recv().context("the thread that runs the nodes has died")?
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        self.jobs = None;
        _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

fn directory_of(root: &Path, node: Number) -> PathBuf {
    root.join(node.to_string())
}

struct Nodes {
    /// They take the nodes in turn.
    programs: Vec<PathBuf>,
    news: Sender<(Number, News)>,
    conditions: Conditions,
    nodes: BTreeMap<Number, Node>,
    /// What processes that are gone had used.
    ended: Usage,
    addresses: Addresses,
    root: PathBuf,
}

struct Node {
    directory: NodeDirectory,
    role: Role,
    process: Option<Process>,
}

impl Nodes {
    fn obey(&mut self, order: &Order, numbers: &[Number]) -> Result<Usage> {
        match order {
            Order::Measure => {
                let running = self.nodes.values().flat_map(|node| &node.process);
                let stores =
                    self.nodes.values().map(|node| Usage::of_store(&node.directory.store_path()));
                return Ok(running.map(Process::usage).chain(stores).fold(
                    Usage { machines: Machines::here(), ..self.ended.clone().ended() },
                    |sum, it| sum.plus(&it),
                ));
            }
            Order::SetConditions(conditions) => {
                self.conditions = conditions.clone();
                self.nodes.values().for_each(|node| node.instruct(conditions));
            }
            Order::SetProvider(addresses) => {
                fs::write(self.root.join(PROVIDERS_FILE), provider_table::write(addresses))?
            }
            Order::Create { seed } => {
                let (root, addresses) = (&self.root, &self.addresses);
                let create = |&number: &Number| {
                    let (path, mut config) =
                        (directory_of(root, number), Config::new(addresses(number)?));
                    config.providers = Some(std::path::absolute(root.join(PROVIDERS_FILE))?)
                        .filter(|it| it.exists());
                    Ok((
                        number,
                        Node::new(NodeDirectory::create_with_seed(
                            path,
                            &config,
                            &key_seed(*seed, number),
                        )?),
                    ))
                };
                self.nodes.extend(numbers.par_iter().map(create).collect::<Result<Vec<_>>>()?);
                fs::File::open(root)?.sync_all()?;
            }
            Order::Found { network, founders } => {
                let network = Network::from_toml(network)?;
                let directories: Vec<_> = numbers
                    .iter()
                    .filter_map(|number| self.nodes.get(number))
                    .map(|node| &node.directory)
                    .collect();
                directories
                    .par_iter()
                    .try_for_each(|directory| directory.found(&network, founders))?;
            }
            Order::Kill => {
                let mut dying: Vec<Process> = numbers
                    .iter()
                    .filter_map(|number| self.nodes.get_mut(number)?.process.take())
                    .collect();
                dying.iter().for_each(|process| self.ended = self.ended.plus(&process.usage()));
                dying.iter_mut().for_each(Process::kill);
            }
            _ => numbers.iter().try_for_each(|number| {
                self.obey_one(order, *number).with_context(|| format!("node {number}"))
            })?,
        }
        Ok(Usage::default())
    }

    fn obey_one(&mut self, order: &Order, number: Number) -> Result<()> {
        let node = self.nodes.get_mut(&number).context("it is not on this machine")?;
        let (store, copy) = (node.directory.store_path(), node.directory.path().join("old-store"));
        match order {
            Order::Admit { network, admission } => node
                .directory
                .admit(&Network::from_toml(network)?, &borsh::from_slice(admission)?)?,
            Order::Start if node.process.is_some() => {}
            Order::Start => {
                let (news, program) =
                    (self.news.clone(), &self.programs[number % self.programs.len()]);
                _ = news.send((number, News::Started));
                node.process = Some(Process::start(program, node.directory.path(), move |it| {
                    _ = news.send((number, it))
                })?);
                node.instruct(&self.conditions);
            }
            Order::Cast(role) => {
                node.role = role.clone();
                node.instruct(&self.conditions);
            }
            Order::Pause => node.process.iter().try_for_each(Process::pause)?,
            Order::Resume => node.process.iter().try_for_each(Process::resume)?,
            Order::Wipe { network } => {
                fs::remove_dir_all(store)?;
                fs::write(
                    node.directory.path().join(NETWORK_FILE),
                    Network::from_toml(network)?.to_toml(),
                )?;
            }
            Order::CopyDisk => {
                node.process.iter().try_for_each(Process::pause)?;
                let copied = copy_folder(&store, &copy);
                node.process.iter().try_for_each(Process::resume)?;
                copied?;
            }
            Order::RestoreDisk => copy_folder(&copy, &store)?,
            Order::Create { .. }
            | Order::SetProvider(_)
            | Order::Found { .. }
            | Order::Kill
            | Order::SetConditions(_)
            | Order::Measure => {
                unreachable!("these orders are not carried out node by node")
            }
        }
        Ok(())
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        self.nodes.values_mut().flat_map(|node| &mut node.process).for_each(Process::kill);
        self.nodes.clear();
        _ = fs::remove_dir_all(&self.root);
    }
}

impl Node {
    fn new(directory: NodeDirectory) -> Self {
        Self { directory, role: Role::Honest, process: None }
    }

    fn instruct(&self, conditions: &Conditions) {
        if let Some(process) = &self.process {
            process.instruct(&(conditions.clone(), self.role.clone()));
        }
    }
}

/// Replaces `to` with a copy of `from`.
fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
