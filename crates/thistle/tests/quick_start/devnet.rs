use rustix::process::Signal;
use thistle_daemon::{DaemonError, control};

use crate::support::{Folder, Process, TOKEN, wait_until};

const NODES: usize = 8;

fn start(folder: &Folder) -> Process {
    let mut devnet = folder.start(&format!("devnet --nodes {NODES} --dir net"), "devnet.log");
    devnet.wait_for_line("ready:");
    folder.keep_ports("net");
    devnet
}

fn running_nodes(folder: &Folder) -> usize {
    let answers =
        (0..NODES).map(|index| control::status(&folder.path(format!("net/nodes/{index}"))));
    answers.filter(|answer| !matches!(answer, Err(DaemonError::NotRunning(_)))).count()
}

#[test]
fn a_devnet_pays_stops_and_resumes_with_its_money() {
    let folder = Folder::new();
    let mut devnet = start(&folder);
    let alice = folder.create_wallet("alice", "net/network.toml");
    let bob = folder.create_wallet("bob", "net/network.toml");
    folder.run(&format!("wallet --dir net/treasury send {alice} 12.5"));
    assert_eq!(folder.synced_balance("alice"), 12 * TOKEN + TOKEN / 2);
    folder.run(&format!("wallet --dir alice send {bob} 2"));
    folder.refuses("devnet --dir net", "a devnet is running");

    devnet.signal(Signal::TERM);
    assert!(devnet.end().success());
    assert_eq!(running_nodes(&folder), 0);
    folder.refuses("devnet --nodes 9 --dir net", "holds a network of 8 nodes");

    // Bob's note and both payments were on the nodes' disks.
    let mut devnet = start(&folder);
    assert_eq!(folder.synced_balance("bob"), 2 * TOKEN);
    let audit = folder.json("audit --network net/network.toml");
    assert_eq!(audit["unspent"], audit["genesis_supply"]);
    devnet.signal(Signal::INT);
    assert!(devnet.end().success());
    assert_eq!(running_nodes(&folder), 0);
}

#[test]
fn a_devnet_resumes_without_a_node_that_retired() {
    let folder = Folder::new();
    let mut devnet = start(&folder);
    folder.run("node retire --yes --dir net/nodes/2");
    devnet.signal(Signal::TERM);
    devnet.end();
    let _devnet = start(&folder);
    assert_eq!(running_nodes(&folder), NODES - 1);
    let alice = folder.create_wallet("alice", "net/network.toml");
    folder.run(&format!("wallet --dir net/treasury send {alice} 1"));
    assert_eq!(folder.synced_balance("alice"), TOKEN);
}

#[test]
fn nodes_do_not_outlive_a_devnet_that_is_killed() {
    let folder = Folder::new();
    let mut devnet = start(&folder);
    assert_eq!(running_nodes(&folder), NODES);
    devnet.kill();
    wait_until("the nodes have ended", || running_nodes(&folder) == 0);
}

#[test]
fn a_node_that_cannot_start_is_named_and_the_others_are_stopped() {
    let folder = Folder::new();
    let mut devnet = start(&folder);
    let address = control::status(&folder.path("net/nodes/3")).unwrap().address;
    devnet.signal(Signal::TERM);
    devnet.end();
    let _squatter = std::net::UdpSocket::bind(address).unwrap();
    folder.refuses("devnet --dir net", "node 3 did not start");
    assert_eq!(running_nodes(&folder), 0);
}
