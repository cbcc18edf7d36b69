//! The operators' guide, step by step.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Folder, Process, TOKEN, free_address, wait_until};

pub const NETWORK: &str = "launch/network.toml";

/// Makes a network from founders that show only their public keys.
pub fn found(folder: &Folder, count: usize) {
    let init = |index| folder.run(&format!("node init --dir n{index} --listen {}", free_address()));
    folder.write("all.toml", &(0..count).map(init).collect::<String>());
    folder.run("genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir launch");
    for index in 0..count {
        folder.run(&format!("node found --dir n{index} --network {NETWORK}"));
    }
}

pub fn start(folder: &Folder, node: &str) -> Process {
    folder.start(&format!("node run --json --dir {node}"), &format!("{node}.log"))
}

pub fn start_all(folder: &Folder, count: usize) -> Vec<Process> {
    let nodes = (0..count).map(|index| start(folder, &format!("n{index}"))).collect();
    (0..count).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    nodes
}

pub fn configure(folder: &Folder, node: &str, setting: &str) {
    let file = format!("{node}/node.toml");
    folder.write(&file, &format!("{}{setting}\n", folder.read(&file)));
}

pub fn http(address: &str, request: &[u8]) -> String {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(request).unwrap();
    socket.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn founders_launch_a_network_and_are_paid_from_its_list_of_members() {
    let folder = Folder::new();
    found(&folder, 7);
    assert_eq!(fs::metadata(folder.path("n0/node.key")).unwrap().permissions().mode() & 0o077, 0);
    let operator = folder.create_wallet("operator", NETWORK);
    let deposit = folder.run("wallet --dir operator address --memo invoice:ada");
    for (node, to) in [("n1", &operator), ("n4", &operator), ("n6", &deposit)] {
        configure(&folder, node, &format!("payout_address = \"{}\"", to.trim()));
    }
    let _nodes = start_all(&folder, 7);

    folder.refuses("node members --dir n0 --min-age 30d", "has watched the seats for only");
    folder.refuses("node members --dir n0 --min-age 30", "such as 30d");
    let list = || folder.output("node members --dir n0 --amount 2.5 --id 2027-03 --min-age 1s");
    wait_until("the seats are a second old", || list().status.success());
    let members = list();
    let left_out = String::from_utf8(members.stderr).unwrap();
    assert_eq!(left_out.matches("has no payout address").count(), 4, "{left_out}");
    folder.write("payout.csv", &String::from_utf8(members.stdout).unwrap());
    folder.run("wallet --dir launch/treasury payout payout.csv");
    assert_eq!(folder.synced_balance("operator"), 7 * TOKEN + TOKEN / 2);
    let history = folder.run("wallet --dir operator history");
    let key = thistle_daemon::NodeDirectory::open(folder.path("n4")).unwrap().peer().key;
    for memo in ["invoice:ada", &format!("payout 2027-03 for node {}", &key.to_string()[..16])] {
        assert_eq!(history.matches(&format!("{memo:?}")).count(), 1, "{history}");
    }

    // The node has not noted this seat, so to it that is new.
    let seen = fs::read(folder.path("n0/seats-seen")).unwrap();
    fs::write(folder.path("n0/seats-seen"), &seen[..seen.len() - 1]).unwrap();
    let list = folder.json("node members --dir n0 --min-age 1s");
    let count = |name| list[name].as_array().unwrap().len();
    assert_eq!((count("members"), count("young")), (6, 1), "{list}");
}

#[test]
fn status_logs_and_metrics_describe_the_live_node() {
    let folder = Folder::new();
    found(&folder, 7);
    configure(&folder, "n0", "metrics = \"127.0.0.1:0\"");
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 1"));

    let status = folder.json("node status --dir n0");
    assert_eq!((&status["reachable"], &status["members"]), (&true.into(), &7.into()), "{status}");
    assert!(status["sealed"].as_u64() > Some(0) && status["store_bytes"].as_u64() > Some(0));
    assert!(folder.status("n0").contains("0 stalled"));
    folder.refuses("node run --dir n0", "another process is using the store");

    let events: Vec<Value> = nodes[0].log().lines().map(|line| line.parse().unwrap()).collect();
    let serving = events.iter().find(|event| event["message"] == "serving metrics").unwrap();
    let metrics = serving["address"].as_str().unwrap();
    assert!(http(metrics, b"\xff\x00 junk\r\n\r\n").starts_with("HTTP/1.1 400"));
    assert!(http(metrics, b"GET /../node.key HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
    wait_until("the metrics count the payment", || {
        let page = http(metrics, b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n");
        assert!(page.contains("\nthistle_roster_members 7\n"), "{page}");
        !page.contains("\nthistle_spends_saved_total 0\n")
    });

    nodes[0].signal(Signal::TERM);
    assert!(nodes[0].end().success());
    folder.refuses("node status --dir n0", "is not running");
    let down: Value =
        serde_json::from_slice(&folder.output("node status --dir n0 --json").stdout).unwrap();
    assert_eq!(down["running"], false);
}

#[test]
fn a_node_that_is_cut_off_says_so_and_names_its_stalled_cells() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = vec![start(&folder, "n0")];
    nodes[0].wait_for_line("started");
    assert_eq!(folder.json("node status --dir n0")["reachable"], false);
    nodes.extend((1..7).map(|index| start(&folder, &format!("n{index}"))));
    folder.wait_until_sealed("n0");

    let neighbour = thistle_daemon::NodeDirectory::open(folder.path("n1")).unwrap().peer().address;
    nodes[1].signal(Signal::STOP);
    let text = folder.status("n0");
    assert!(text.contains(&neighbour.to_string()) && !text.contains("is stalled"), "{text}");
    nodes[2..].iter().for_each(|node| node.signal(Signal::STOP));
    assert!(folder.status("n0").contains("is stalled"));
    wait_until("it advises", || {
        let text = folder.status("n0");
        text.contains("not reached")
            && text.contains("Let UDP through")
            && text.contains("is stalled")
    });
    nodes[0].wait_for_line("a cell is stalled");
    folder.refuses("node status --dir n1", "running but does not answer");

    nodes[1..].iter().for_each(|node| node.signal(Signal::CONT));
    nodes[0].wait_for_line("no longer stalled");
    assert_eq!(folder.json("node status --dir n0")["reachable"], true);
}

#[test]
fn a_node_returns_at_a_new_address_with_no_store_and_no_seed_to_ask() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 3"));
    wait_until("it has saved its neighbours", || folder.path("n6/contacts.toml").exists());

    nodes[6].kill();
    fs::remove_dir_all(folder.path("n6/store")).unwrap();
    folder.write("n6/node.toml", &format!("listen = \"{}\"", free_address()));
    let mut network = thistle_program::files::read_network(&folder.path(NETWORK)).unwrap();
    network.seeds.iter_mut().for_each(|seed| seed.address = free_address());
    folder.write("n6/network.toml", &network.to_toml());
    nodes[6] = start(&folder, "n6");
    (0..7).rev().for_each(|index| folder.wait_until_sealed(&format!("n{index}")));

    // Every quorum now needs it.
    nodes.drain(..2);
    assert_eq!(folder.synced_balance("alice"), 3 * TOKEN);
}

#[test]
fn a_newcomer_joins_in_two_commands_and_a_founder_retires() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 150"));

    folder.refuses("node retire --dir n0", "after another has joined");
    let join = format!("node join --dir new --wallet alice --listen {}", free_address());
    folder.run(&join);
    let _newcomer = start(&folder, "new");
    folder.wait_until_sealed("new");
    folder.run(&join);
    assert_eq!(folder.synced_balance("alice"), 50 * TOKEN, "the ticket is paid for once");

    folder.refuses("node retire --dir n0", "Add --yes");
    assert!(folder.path("n0/node.key").exists());
    assert_eq!(folder.json("node retire --yes --dir n0")["retired"], true);
    assert!(nodes[0].end().success());
    assert!(!folder.path("n0/node.key").exists());
    assert_eq!(folder.json("node status --dir n0")["phase"], "retired");
    assert!(start(&folder, "n0").end().success(), "a retired node does not start again");
    wait_until("the roster has shrunk", || folder.json("node status --dir new")["members"] == 7);

    // Every quorum now needs the newcomer.
    (1..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    folder.wait_until_sealed("new");
    nodes.drain(1..3);
    let bob = folder.create_wallet("bob", NETWORK);
    folder.run(&format!("wallet --dir alice send {bob} 50"));
    assert_eq!(folder.synced_balance("bob"), 50 * TOKEN);
    let audit = folder.json(&format!("audit --network {NETWORK}"));
    assert_eq!(audit["destroyed"], 100 * TOKEN);
}

#[test]
fn genesis_shows_how_long_the_supply_lasts_and_what_a_capture_costs() {
    let folder = Folder::new();
    let entry = |n| folder.run(&format!("node init --dir n{n} --listen 127.0.0.{n}:7400"));
    folder.write("all.toml", &(1..=7).map(entry).collect::<String>());
    let terms = "--supply 21000000 --ticket-price 500 --expect-nodes 2007 --expect-churn 1";
    let genesis =
        format!("genesis --founders all.toml {terms} --expect-abandoned 10 --dir launch --json");
    let output = folder.command(&genesis).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    // 42,000 tickets, less 2,000 to grow, at 20.07 an hour.
    assert!(
        said.contains("With 2007 nodes, the supply lasts 2 years (83 days if all do)"),
        "{said}"
    );
    let founders = "the supply lasts 685 years (68 years if all do), and about 3 tickets (1500 ";
    assert!(said.contains(&format!("With 7 nodes, {founders}")), "{said}");
    let json: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(json["outlook"][1]["supply_lasts_days"].as_f64().unwrap().round(), 830.0);
    let tickets = json["outlook"][1]["capture_tickets"].as_u64().unwrap();
    assert!((10..60).contains(&tickets), "{tickets}");
    assert!(said.contains(&format!("about {tickets} tickets ({} tokens)", tickets * 500)));
}
