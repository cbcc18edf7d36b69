//! A join takes a seat that is idle, and no other.

use std::fs;

use thistle_daemon::control;
use thistle_program::files::read_network;

use crate::keyring::{join_line, start_member, states};
use crate::operator::{NETWORK, found, start, start_all};
use crate::support::{Folder, free_address, wait_until};

const WALLET: &str = "launch/treasury";

#[test]
fn a_join_that_paid_nothing_takes_a_seat_that_has_fallen_idle_since() {
    let folder = Folder::new();
    found(&folder, 8);
    let _nodes = start_all(&folder, 8);
    folder.create_wallet("poor", NETWORK);
    let seat = folder.json("node keep --dir n7 --wallet poor");
    let join = join_line("heir", "poor");
    folder.refuses(&join, "was not paid");
    folder.run("node leave --dir n7");
    assert_eq!(folder.json(&join)["key"], seat["key"]);
    let heir = thistle_daemon::NodeDirectory::open(folder.path("heir")).unwrap();
    assert!(!heir.is_joining().unwrap());
    start_member(&folder, "heir");
}

#[test]
fn so_it_does_at_the_lost_nodes_own_path_and_from_a_renamed_file() {
    let folder = Folder::new();
    found(&folder, 8);
    let mut nodes = start_all(&folder, 8);
    folder.create_wallet("poor", NETWORK);
    let seat = folder.json("node keep --dir n7 --wallet poor");
    let join = join_line("heir", "poor");
    folder.refuses(&join, "was not paid");
    let file = fs::read_dir(folder.path("poor/seats")).unwrap().next().unwrap().unwrap().path();
    fs::rename(file, folder.path("poor/seats/founder (1).seat")).unwrap();
    nodes[7].kill();
    fs::remove_dir_all(folder.path("n7")).unwrap();
    wait_until("it is evicted", || states(&folder, "poor") == ["idle"]);
    fs::rename(folder.path("heir"), folder.path("n7")).unwrap();
    assert_eq!(states(&folder, "poor"), ["idle"]);
    assert_eq!(folder.json(&join.replace("heir", "n7"))["key"], seat["key"]);
}

#[test]
fn a_renamed_folder_of_stopped_nodes_keeps_their_seats() {
    let folder = Folder::new();
    found(&folder, 8);
    let mut nodes = start_all(&folder, 8);
    let seat = folder.json(&format!("node keep --dir n7 --wallet {WALLET}"));
    nodes[7].kill();
    fs::create_dir(folder.path("nodes")).unwrap();
    fs::rename(folder.path("n7"), folder.path("nodes/n7")).unwrap();
    wait_until("it is evicted", || states(&folder, WALLET) == ["idle"]);
    let add = format!("nodes add --total 2 --wallet {WALLET} --listen {}", free_address());
    let added = &folder.json(&add)["added"][0];
    assert!(added["key"] != seat["key"] && added["reused"] == false, "two nodes have one seat");
}

#[test]
fn a_retire_that_is_refused_once_the_node_has_started_leaves_its_seat_alone() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let keep = format!("node keep --dir n0 --wallet {WALLET}");
    folder.run(&keep);
    nodes.clear();
    nodes.push(start(&folder, "n0"));
    wait_until("it answers", || control::status(&folder.path("n0")).is_ok());
    let mut retire = folder.start("node retire --yes --dir n0", "retire.log");
    retire.wait_for_line("\n");
    nodes.extend((1..7).map(|index| start(&folder, &format!("n{index}"))));
    retire.wait_for_line("after another has joined");
    folder.run(&keep);
}

#[test]
fn seats_are_listed_by_the_wallets_routes_when_its_seeds_have_gone() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    folder.run(&format!("node keep --dir n0 --wallet {WALLET}"));
    folder.synced_balance(WALLET);
    let mut worn = read_network(&folder.path(NETWORK)).unwrap();
    worn.seeds.iter_mut().for_each(|seed| seed.key.0.reverse());
    folder.write(&format!("{WALLET}/network.toml"), &worn.to_toml());
    assert_eq!(states(&folder, WALLET), ["here"]);
}

#[test]
fn a_node_on_a_reused_seat_can_be_moved_before_its_first_start() {
    let folder = Folder::new();
    found(&folder, 8);
    let _nodes = start_all(&folder, 8);
    folder.run(&format!("node keep --dir n7 --wallet {WALLET}"));
    folder.run("node leave --dir n7");
    folder.run(&join_line("heir", WALLET));
    folder.run("node moving --dir heir");
    fs::rename(folder.path("heir"), folder.path("far")).unwrap();
    folder.run("node moved --dir far --yes");
    drop(start_member(&folder, "far"));
    fs::remove_dir_all(folder.path("far/store")).unwrap();
    folder.refuses("node moving --dir far", "is its volume mounted");
}
