//! Watching a network from outside, and the files for Prometheus.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::Value;

use crate::old_shops::Till;
use crate::operator::{NETWORK, configure, found, http, start_all};
use crate::support::{Folder, Process, free_address, wait_until};

const ALERTS: &str = include_str!("../../../../examples/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../examples/prometheus/dashboard.json");

fn get(address: &str, path: &str) -> String {
    http(address, format!("GET {path} HTTP/1.1\r\nHost: thistle\r\n\r\n").as_bytes())
}

/// Seven nodes and an audit that follows them, with the addresses of the first node's metrics and of the audit's.
fn watched(folder: &Folder) -> (Vec<Process>, Process, [String; 2]) {
    let addresses = [(); 2].map(|()| free_address().to_string());
    found(folder, 7);
    configure(folder, "n0", &format!("metrics = \"{}\"", addresses[0]));
    let nodes = start_all(folder, 7);
    let follow = format!("audit --network {NETWORK} --follow --metrics {}", addresses[1]);
    let mut audit = folder.start(&follow, "audit.log");
    audit.wait_for_line("Sound");
    (nodes, audit, addresses)
}

#[test]
fn the_command_a_node_and_an_audit_are_all_well_until_a_cell_stalls() {
    let folder = Folder::new();
    let (nodes, mut audit, addresses) = watched(&folder);
    let health = format!("health --network {NETWORK}");
    let all_are = |code: &str| {
        addresses.iter().all(|it| get(it, "/health").starts_with(&format!("HTTP/1.1 {code}")))
    };
    let well = folder.json(&health);
    assert_eq!((&well["members"], well["stalled"].to_string()), (&7.into(), "[]".into()));
    assert!(folder.run(&health).contains("7 at level 2"));
    wait_until("both are well", || all_are("200"));
    let alice = folder.create_wallet("alice", NETWORK);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 1"));
    wait_until("the audit has the payment", || {
        !get(&addresses[1], "/metrics").contains("\nthistle_audit_transactions_total 0\n")
    });

    nodes[4..].iter().for_each(|node| node.signal(Signal::STOP));
    let output = folder.output(&format!("{health} --json"));
    let ill: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(ill["stalled"][0]["missing"].as_array().map(Vec::len), Some(3), "{ill}");
    folder.refuses("node status --dir n0", "cells are stalled");
    assert_eq!(folder.json("node status --dir n0")["well"], false);
    audit.wait_for_line("INCOMPLETE");
    wait_until("neither is well", || all_are("503"));
    assert!(get(&addresses[0], "/health").ends_with("not well: some of its cells are stalled\n"));

    nodes[4..].iter().for_each(|node| node.signal(Signal::CONT));
    wait_until("all is well again", || all_are("200") && folder.output(&health).status.success());
    folder.refuses("health --network missing.toml", "cannot read missing.toml");
    folder.refuses(&format!("audit --network {NETWORK} --metrics 127.0.0.1:1"), "--follow");
    folder.refuses(&format!("audit --network {NETWORK} --follow"), "in use");
}

#[test]
fn every_metric_in_the_alerts_and_the_dashboard_is_served() {
    let folder = Folder::new();
    let (_nodes, _audit, addresses) = watched(&folder);
    let till = Till::serve(&folder, "launch/treasury");
    let served = addresses.map(|address| get(&address, "/metrics")).concat()
        + &till.ask_for_text("GET /metrics", "");
    for text in [ALERTS, DASHBOARD] {
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let names = BTreeSet::from_iter(words.filter(|word| word.starts_with("thistle_")));
        assert!(names.contains("thistle_up") && names.contains("thistle_audit_faults"));
        for name in names {
            assert!(served.contains(&format!("\n# TYPE {name} ")), "nobody serves {name}");
        }
    }
}
