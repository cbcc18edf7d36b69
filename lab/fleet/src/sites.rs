//! Where each node runs, and at which address.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    path::PathBuf,
    sync::{Arc, mpsc::Sender},
    thread,
};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    Plan, Usage,
    link::Duty,
    process::News,
    remote::{Remote, node_address},
    site::{Local, Number, Order},
};

/// Below the range from which the kernel picks ports, so that no wildcard socket takes it by chance.
const LOOPBACK_PORT: u16 = 29_171;
const MOST_PORTS: usize = 3000;

/// All the machines of a fleet.
pub enum Sites {
    Here {
        local: Local,
        loopback: Loopback,
        clients: usize,
    },
    /// Nodes are dealt out to these in turn.
    Elsewhere(Vec<Remote>),
}

impl Sites {
    pub fn open(plan: &Plan, news: &Sender<(Number, News)>) -> Result<Self> {
        let run: u64 = rand::random();
        if plan.sites.is_empty() {
            let (loopback, root) = (
                Loopback::claim(plan.machines)?,
                plan.directory.join(format!("thistle-lab-{run:016x}")),
            );
            let (block, machines) = (loopback.block, loopback.machines);
            let addresses = Box::new(move |node| Loopback::node(block, machines, node));
            let mut programs = plan.releases.clone();
            programs.extend(programs.is_empty().then(|| plan.program.clone()));
            let local = Local::start(programs, root, addresses, news.clone())?;
            return Ok(Self::Here { local, loopback, clients: 0 });
        }
        let duty = Duty::Nodes { run, sites: plan.sites.len() };
        let connect = |rank, site: &SocketAddr| {
            Remote::connect(*site, rank, &plan.token, &duty, news.clone())
                .with_context(|| format!("site {site}"))
        };
        all_at_once(&plan.sites, connect).into_iter().collect::<Result<_>>().map(Self::Elsewhere)
    }

    pub fn node_address(&self, node: Number) -> Result<SocketAddr> {
        match self {
            Self::Here { loopback, .. } => Loopback::node(loopback.block, loopback.machines, node),
            Self::Elsewhere(sites) => {
                node_address(sites[node % sites.len()].address, node / sites.len())
            }
        }
    }

    pub fn next_client_address(&mut self) -> Result<SocketAddr> {
        match self {
            Self::Here { loopback, clients, .. } => {
                *clients += 1;
                Ok(loopback.client(*clients))
            }
            Self::Elsewhere(sites) => Ok(SocketAddr::new(sites[0].own_ip, 0)),
        }
    }

    /// The address from which the product's programs on this machine reach the nodes.
    pub fn outside(&self) -> IpAddr {
        match self {
            Self::Elsewhere(sites) if !sites[0].own_ip.is_loopback() => sites[0].own_ip,
            _ => Ipv4Addr::LOCALHOST.into(),
        }
    }

    pub fn directory(&self, node: Number) -> Result<PathBuf> {
        match self {
            Self::Here { local, .. } => Ok(local.directory(node)),
            Self::Elsewhere(_) => {
                bail!("the disks of nodes on other machines cannot be opened here")
            }
        }
    }

    /// All sites work on it at the same time.
    pub fn order(&self, order: &Order, nodes: &[Number]) -> Result<Usage> {
        let sites = match self {
            Self::Here { local, .. } => return local.order(order, nodes),
            Self::Elsewhere(sites) => sites,
        };
        let is_for_all =
            matches!(order, Order::SetConditions(_) | Order::Measure) && nodes.is_empty();
        let mut shares: BTreeMap<usize, Vec<Number>> =
            (0..sites.len()).filter(|_| is_for_all).map(|rank| (rank, Vec::new())).collect();
        nodes.iter().for_each(|node| shares.entry(node % sites.len()).or_default().push(*node));
        let (order, shares) = (Arc::new(order.clone()), Vec::from_iter(shares));
        let answers =
            all_at_once(&shares, |_, (rank, own)| sites[*rank].order(&order, own.clone()));
        answers.into_iter().try_fold(Usage::default(), |sum, usage| Ok(sum.plus(&usage?)))
    }
}

impl Drop for Sites {
    fn drop(&mut self) {
        if let Self::Elsewhere(sites) = self {
            all_at_once(sites, |_, site| site.dismiss());
        }
    }
}

/// A thread for each, since the work is waiting for other machines.
pub fn all_at_once<T: Sync, R: Send>(items: &[T], work: impl Fn(usize, &T) -> R + Sync) -> Vec<R> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = items
            .iter()
            .enumerate()
            .map(|(rank, item)| scope.spawn(move || work(rank, item)))
            .collect();
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).collect()
    })
}

/// A part of 127.0.0.0/8 that no other lab on this machine uses. Every node gets an IP address of
/// its own, or that of its machine, and finds its port free when it restarts.
pub struct Loopback {
    block: u8,
    machines: usize,
    /// Holding the block's first address is the claim. It ends with the process.
    _claim: UdpSocket,
}

impl Loopback {
    fn claim(machines: usize) -> Result<Self> {
        let claim = |block| {
            Some(Self {
                block,
                machines,
                _claim: UdpSocket::bind((Ipv4Addr::new(127, block, 0, 1), LOOPBACK_PORT)).ok()?,
            })
        };
        // From a random start, so that the dying nodes of the run before are not in the way.
        let blocks = (16..255).cycle().skip(rand::random_range(0..239)).take(239);
        blocks
            .into_iter()
            .find_map(claim)
            .context("no block of loopback addresses is free; the lab needs Linux")
    }

    fn node(block: u8, machines: usize, node: Number) -> Result<SocketAddr> {
        let (rank, turn) =
            if machines == 0 { (node, 0) } else { (node % machines, node / machines) };
        ensure!(turn < MOST_PORTS, "a machine takes at most {MOST_PORTS} nodes");
        let high = u8::try_from(1 + rank / 250)
            .ok()
            .filter(|high| *high < 255)
            .context("too many nodes for one machine")?;
        Ok((Ipv4Addr::new(127, block, high, 1 + (rank % 250) as u8), LOOPBACK_PORT + turn as u16)
            .into())
    }

    /// With port 0, for the kernel to fill in.
    fn client(&self, rank: usize) -> SocketAddr {
        (Ipv4Addr::new(127, self.block, 255, 1 + (rank % 250) as u8), 0).into()
    }
}
