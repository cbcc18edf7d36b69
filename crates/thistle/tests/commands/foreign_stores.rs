//! A node refuses a store that is not its own, and leaves it as it was.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use thistle_store::{DiskStore, Store, Table};

use crate::old_files::copy;
use crate::operator::{NETWORK, found, start_all};
use crate::support::{Folder, free_address, wait_until};
use crate::upgrade::take_turn;

pub const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released");

fn rows(path: &Path) -> Vec<(u8, Vec<u8>, Vec<u8>)> {
    let (store, mut rows) = (DiskStore::open(path).unwrap(), Vec::new());
    for table in 0..64 {
        let mut collect = |key: &[u8], value: &[u8]| {
            rows.push((table, key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        store.scan(Table(table), &[], &mut collect).unwrap();
    }
    rows
}

/// Starts `node` on a copy of `store`.
fn assert_refused(folder: &Folder, node: &str, store: &Path) {
    let (mounted, own) = (folder.path(node).join("store"), folder.path("own"));
    fs::rename(&mounted, &own).unwrap();
    copy(store, &mounted);
    let before = rows(&mounted);
    let mut run = folder.start(&format!("node run --dir {node}"), "run.log");
    wait_until("it has decided", || run.has_ended() || run.log().contains("started"));
    let log = run.log();
    assert!(log.contains("another node or network"), "it took {}:\n{log}", store.display());
    assert_eq!(run.end().code(), Some(1));
    assert!(rows(&mounted) == before, "the store was changed");
    fs::remove_dir_all(&mounted).unwrap();
    fs::rename(&own, &mounted).unwrap();
}

#[test]
fn a_store_of_another_node_is_refused_before_and_after_its_first_run() {
    let folder = Folder::new();
    found(&folder, 7);
    assert_refused(&folder, "n0", &folder.path("n1/store"));
    drop(start_all(&folder, 7));
    assert_refused(&folder, "n0", &folder.path("n1/store"));
    start_all(&folder, 7);
}

#[test]
fn so_is_a_store_that_the_same_key_had_in_another_network() {
    let folder = Folder::new();
    let init = |index| folder.run(&format!("node init --dir n{index} --listen {}", free_address()));
    folder.write("all.toml", &(0..7).map(init).collect::<String>());
    copy(&folder.path("n0"), &folder.path("twin"));
    folder.run("genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir launch");
    folder.run(
        "genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir trial",
    );
    folder.run(&format!("node found --dir n0 --network {NETWORK}"));
    folder.run("node found --dir twin --network trial/network.toml");
    assert_refused(&folder, "n0", &folder.path("twin/store"));
}

#[test]
fn so_are_the_stores_of_earlier_releases_which_name_no_owner() {
    let names = ["0.1.0", "0.2.0", "0.3.0"];
    let releases = names.map(|it| Path::new(RELEASED).join(it));
    for (index, release) in releases.iter().enumerate() {
        let _turn = take_turn(names[index]);
        let folder = Folder::new();
        copy(&release.join("n1"), &folder.path("n1"));
        assert_refused(&folder, "n1", &release.join("n2/store"));
        assert_refused(&folder, "n1", &releases[(index + 1) % 3].join("n1/store"));
    }
}

#[test]
fn join_sells_no_ticket_to_a_founder_that_has_lost_its_network_file() {
    let folder = Folder::new();
    found(&folder, 7);
    fs::remove_file(folder.path("n0/network.toml")).unwrap();
    let listen = thistle_daemon::NodeDirectory::open(folder.path("n0")).unwrap().peer().address;
    let join = format!("node join --dir n0 --wallet none --listen {listen}");
    folder.refuses(&join, "copy the network's file");
}
