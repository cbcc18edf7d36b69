//! Real sockets on awkward networks. Some tests make a network namespace, with `ip` and `nft`.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use serde_json::Value;
use thistle_daemon::{NodeDirectory, control};

use crate::operator::{NETWORK, configure, found, http, start, start_all};
use crate::support::{Folder, Process, TOKEN, free_address, wait_until};

/// Runs the calling test again in a network namespace of its own, and says whether this is that run.
pub fn is_in_own_network() -> bool {
    const INSIDE: &str = "THISTLE_TEST_IN_NAMESPACE";
    if std::env::var_os(INSIDE).is_some() {
        // Trains are split before a rule sees them, as they are on a wire.
        shell("ip link set lo up gso_max_segs 1");
        return true;
    }
    let mut again = Command::new("unshare");
    again.arg("-rn").arg(std::env::current_exe().unwrap()).env(INSIDE, "1");
    let output = again.args(["--exact", std::thread::current().name().unwrap()]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
    false
}

pub fn shell(line: &str) {
    assert!(Command::new("sh").args(["-ec", line]).status().unwrap().success(), "{line}");
}

/// Lets in replies, and whatever `open` matches. Replies are datagrams from the address asked.
fn firewall(open: &str) {
    shell(&format!(
        "nft 'flush ruleset; add table inet t; add chain inet t c {{ type filter hook input priority 0; }}
        add rule inet t c {open} accept; add rule inet t c ct state established accept
        add rule inet t c meta l4proto udp drop'"
    ));
}

pub fn found_at(folder: &Folder, settings: impl Iterator<Item = String>) {
    let init = |(index, settings)| folder.run(&format!("node init --dir n{index} {settings}"));
    let founders: Vec<_> = settings.enumerate().map(init).collect();
    folder.write("all.toml", &founders.concat());
    folder.run("genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir launch");
    for index in 0..founders.len() {
        folder.run(&format!("node found --dir n{index} --network {NETWORK}"));
    }
}

/// A payout to many, whose spends, intents and listings all take several datagrams.
pub fn pay_many(folder: &Folder, name: &str) {
    let address = folder.create_wallet(name, NETWORK);
    let rows: String = (1..=40).map(|amount| format!("{address},{amount}\n")).collect();
    folder.write("many.csv", &format!("address,amount\n{rows}"));
    folder.run(&format!("wallet --dir launch/treasury payout many.csv --id {name}"));
    assert_eq!(folder.synced_balance(name), 820 * TOKEN);
}

pub fn metrics(node: &Process) -> String {
    let mut events = node.log().lines().map(|line| line.parse().unwrap()).collect::<Vec<Value>>();
    events.retain(|event| event["message"] == "serving metrics");
    http(events[0]["address"].as_str().unwrap(), b"GET /metrics HTTP/1.1\r\n\r\n")
}

fn address_of(folder: &Folder, node: &str) -> std::net::SocketAddr {
    NodeDirectory::open(folder.path(node)).unwrap().peer().address
}

fn member_addresses(folder: &Folder) -> Vec<String> {
    let members = folder.json("node members --dir n0")["members"].take();
    let address = |member: &Value| member["address"].as_str().unwrap().to_owned();
    members.as_array().unwrap().iter().map(address).collect()
}

#[test]
fn an_ipv6_network_pays_on_the_narrowest_path_without_dual_stack() {
    if is_in_own_network() {
        shell("ip link set lo mtu 1280; echo 1 >/proc/sys/net/ipv6/bindv6only");
        let folder = Folder::new();
        let settings = |port| format!("--listen [::]:{port} --advertise [::1]:{port}");
        found_at(&folder, (7400..7407).map(settings));
        let _nodes = start_all(&folder, 7);
        pay_many(&folder, "alice");
    }
}

#[test]
fn a_wallet_behind_a_firewall_pays_through_nodes_with_several_addresses() {
    if is_in_own_network() {
        shell("echo 1 >/proc/sys/net/ipv6/bindv6only");
        firewall("udp dport 7400-7406");
        shell("nft insert rule inet t c udp length '>' 1240 drop");
        let folder = Folder::new();
        let any = ["0.0.0.0", "[::]"];
        let settings =
            |n: usize| format!("--listen {}:740{n} --advertise 127.0.0.1{n}:740{n}", any[n % 2]);
        found_at(&folder, (0..7).map(settings));
        let _nodes = start_all(&folder, 7);
        // One seed of another family is one seed fewer.
        let seeds = folder.read(NETWORK);
        assert!(seeds.contains("127.0.0.10:7400"));
        folder.write(NETWORK, &seeds.replace("127.0.0.10:7400", "[::1]:7400"));
        pay_many(&folder, "alice");
    }
}

#[test]
fn a_port_that_lets_in_only_replies_is_found_before_a_join_pays_and_named_in_a_member() {
    if !is_in_own_network() {
        return;
    }
    let folder = Folder::new();
    found_at(&folder, (0..7).map(|n| format!("--listen 127.0.0.1{n}:7400 --metrics 127.0.0.1:0")));
    let mut nodes = start_all(&folder, 7);
    firewall("udp dport 7400");
    let join = "node join --dir new --wallet launch/treasury --listen 127.0.0.20:7401";
    folder.refuses(join, "strangers cannot reach 127.0.0.20:7401");
    assert_eq!(folder.synced_balance("launch/treasury"), 5000 * TOKEN);

    // Its neighbours still get through, since it talks to them.
    firewall("ip daddr != 127.0.0.10");
    assert_eq!(folder.json("node status --dir n0")["reachable"], false);
    nodes[0].wait_for_line("strangers cannot reach the node");
    assert!(folder.status("n0").contains("Strangers cannot reach 127.0.0.10:7400"));
    assert!(metrics(&nodes[0]).contains("\nthistle_reachable 0\n"));

    shell("nft flush ruleset");
    assert_eq!(folder.json("node status --dir n0")["reachable"], true);
    assert!(metrics(&nodes[0]).contains("\nthistle_reachable 1\n"));
    folder.run(join);
}

#[test]
fn three_running_nodes_whose_public_address_changes_move_and_payments_go_on() {
    if !is_in_own_network() {
        return;
    }
    // Nodes 1 to 3 are on a second host, whose lease changes.
    let (folder, mut command) = (Folder::new(), Command::new("unshare"));
    command.args(["-n", "sh", "-c", "echo $$ ready; exec cat"]);
    let mut host = Process::start(command, folder.path("host.log"));
    host.wait_for_line("ready");
    let host_id = host.log().split(' ').next().unwrap().to_owned();
    let on_host = |line: &str| shell(&format!("nsenter -t {host_id} -n sh -ec '{line}'"));
    shell(&format!(
        "ip link add here type veth peer there netns {host_id}
        ip address add 192.0.2.1/24 dev here; ip link set here up"
    ));
    on_host("ip link set lo up; ip address add 192.0.2.2/24 dev there; ip link set there up");
    let settings = |n| match n {
        1..=3 => format!("--listen 0.0.0.0:740{n} --advertise 192.0.2.2:740{n}"),
        _ => format!("--listen 192.0.2.1:740{n}"),
    };
    found_at(&folder, (0..7).map(settings));
    let run = |n| {
        let mut command = Command::new("nsenter");
        let host =
            if (1..=3).contains(&n) { host_id.clone() } else { std::process::id().to_string() };
        command.args(["-t", &host, "-n", env!("CARGO_BIN_EXE_thistle"), "--supervised"]);
        command.args(["node", "run", "--json", "--dir"]).arg(folder.path(format!("n{n}")));
        Process::start(command, folder.path(format!("n{n}.log")))
    };
    let nodes: Vec<_> = (0..7).map(run).collect();
    pay_many(&folder, "alice");
    on_host("ip address flush dev there; ip address add 192.0.2.3/24 dev there");
    wait_until("all three have moved", || {
        let members = control::status(&folder.path("n0")).unwrap().node.cells.remove(0).members;
        members.iter().filter(|it| it.address.ip() == Ipv4Addr::new(192, 0, 2, 3)).count() == 3
    });
    pay_many(&folder, "bob");
    assert!(folder.status("n1").contains("has moved to 192.0.2.3:7401"));
    assert!(nodes[1].log().contains("address has changed"));
}

#[test]
fn a_mistyped_address_is_named_and_not_used() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    configure(&folder, "n1", "metrics = \"127.0.0.1:0\"");
    let (real, mistyped) = (address_of(&folder, "n1"), free_address());
    nodes[1].kill();
    configure(&folder, "n1", &format!("advertise = \"{mistyped}\""));
    nodes[1] = start(&folder, "n1");
    folder.wait_until_sealed("n1");
    let advice = folder.status("n1");
    assert!(advice.contains(&format!("{mistyped} does not lead to this node")), "{advice}");
    assert!(member_addresses(&folder).contains(&real.to_string()));
    assert!(metrics(&nodes[1]).contains("\nthistle_address_changed 1\n"));

    // Once it is corrected, the same setting draws no complaint.
    nodes[1].kill();
    folder.write(
        "n1/node.toml",
        &folder.read("n1/node.toml").replace(&mistyped.to_string(), &real.to_string()),
    );
    nodes[1] = start(&folder, "n1");
    folder.wait_until_sealed("n1");
    let advice = folder.status("n1");
    assert!(!advice.contains("does not lead"), "{advice}");
    assert!(metrics(&nodes[1]).contains("\nthistle_address_changed 0\n"));
}

#[test]
fn addresses_of_two_families_are_refused_before_anything_is_paid() {
    let folder = Folder::new();
    found(&folder, 7);
    let odd = folder.run("node init --dir odd --listen [::1]:7400");
    folder.write("mixed.toml", &(folder.read("all.toml") + &odd));
    folder.refuses(
        "genesis --founders mixed.toml --dir mixed",
        "give all IPv4 addresses, or all IPv6",
    );

    let _nodes = start_all(&folder, 7);
    let join = "node join --dir new --wallet launch/treasury --listen";
    for settings in
        ["[::1]:7400", "[::]:7400 --advertise [::1]:7400", "[::1]:7400 --advertise 127.0.0.1:7400"]
    {
        folder.refuses(&format!("{join} {settings}"), "nodes have IPv4 addresses");
    }
    let elsewhere = format!("{join} {} --advertise {}", free_address(), free_address());
    folder.refuses(&elsewhere, "strangers cannot reach");
    assert_eq!(folder.synced_balance("launch/treasury"), 5000 * TOKEN);
}

#[test]
fn a_copy_of_a_running_node_stops_and_each_names_the_other() {
    let folder = Folder::new();
    found(&folder, 7);
    configure(&folder, "n1", "metrics = \"127.0.0.1:0\"");
    let mut nodes = start_all(&folder, 7);
    let (original, before) = (address_of(&folder, "n1"), member_addresses(&folder));
    for advertise in [String::new(), format!("advertise = \"{original}\"")] {
        nodes[1].kill();
        _ = fs::remove_dir_all(folder.path("copy"));
        let paths = ["n1", "copy"].map(|name| folder.path(name));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        nodes[1] = start(&folder, "n1");
        folder.wait_until_sealed("n1");

        let listen = free_address();
        folder.write("copy/node.toml", &format!("listen = \"{listen}\"\n{advertise}\n"));
        folder.refuses(
            "node run --dir copy",
            &format!("another copy of this node is running at {original}"),
        );
        nodes[1].wait_for_line("another copy of this node was started");
        assert!(folder.status("n1").contains(&format!("was started at {listen}")));
        assert!(metrics(&nodes[1]).contains("\nthistle_copy_running 1\n"));
        assert!(control::status(&folder.path("n1")).unwrap().node.is_serving());
        assert_eq!(member_addresses(&folder), before);
    }
}
