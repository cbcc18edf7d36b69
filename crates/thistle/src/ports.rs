//! Ports for the nodes of a local network, which no other such network takes while this one runs.
//!
//! A node binds its UDP port only when it starts, and frees it when it is killed. So ports are claimed in
//! blocks, by listening on the first one's TCP twin. The system gives that to one process, and takes it
//! back however that ends. To keep a block for a network across its stops, listen on the second one's twin.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Result, ensure};

/// Below the ports that systems hand to clients, so that a stopped node's port stays free.
const FIRST_PORT: u16 = 10_000;
const BLOCK_PORTS: u16 = 20;
const BLOCKS: u16 = 1100;

/// Dropping this frees the ports.
pub struct Claim {
    _blocks: Vec<TcpListener>,
}

fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// From a random block on, so that a network that is stopped seldom finds its ports taken.
pub fn claim_free(count: usize) -> Result<(Vec<SocketAddr>, Claim)> {
    let [low, high, ..] = thistle_runtime::random_seed()?;
    claim_from(u16::from_le_bytes([low, high]) % BLOCKS, count)
}

fn claim_from(block: u16, count: usize) -> Result<(Vec<SocketAddr>, Claim)> {
    let (mut free, mut blocks) = (Vec::new(), Vec::new());
    let firsts = (block..BLOCKS).chain(0..block).map(|block| FIRST_PORT + block * BLOCK_PORTS);
    for first in firsts {
        if free.len() >= count {
            break;
        }
        if let Ok(listener) = TcpListener::bind(local(first)) {
            if TcpListener::bind(local(first + 1)).is_err() {
                continue;
            }
            blocks.push(listener);
            let addresses = (first..first + BLOCK_PORTS).map(local);
            free.extend(addresses.filter(|address| UdpSocket::bind(address).is_ok()));
        }
    }
    ensure!(free.len() >= count, "only {} ports are free, for {count} nodes", free.len());
    free.truncate(count);
    Ok((free, Claim { _blocks: blocks }))
}

/// Where the node at `address` may listen for WebSockets: its TCP twin, unless claims use that.
pub fn for_gateway(address: SocketAddr) -> Option<SocketAddr> {
    (address.port() % BLOCK_PORTS >= 2).then_some(address)
}

/// Claims what it can of a stopped network's ports. A node whose own is taken says so when it starts.
pub fn claim_again(ports: impl Iterator<Item = u16>) -> Claim {
    let firsts = BTreeSet::from_iter(ports.map(|port| port - port % BLOCK_PORTS));
    Claim { _blocks: firsts.into_iter().flat_map(|port| TcpListener::bind(local(port))).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn networks_that_look_in_one_place_before_any_node_runs_share_no_port() {
        let start = || std::thread::spawn(|| claim_from(BLOCKS - 1, 12).unwrap());
        let networks = [(); 8].map(|()| start()).map(|thread| thread.join().unwrap());
        let addresses = BTreeSet::from_iter(networks.iter().flat_map(|(addresses, _)| addresses));
        assert_eq!(addresses.len(), 8 * 12);
    }

    #[test]
    fn a_block_that_is_kept_for_a_stopped_network_goes_to_no_other() {
        let (stopped, claim) = claim_free(1).unwrap();
        let block = (stopped[0].port() - FIRST_PORT) / BLOCK_PORTS;
        let _kept = TcpListener::bind(local(FIRST_PORT + block * BLOCK_PORTS + 1)).unwrap();
        drop(claim);
        assert_ne!(claim_from(block, 1).unwrap().0, stopped);
    }
}
