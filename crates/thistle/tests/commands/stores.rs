//! Nodes that start on another store than their own, and a backup of a retired node.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use thistle_daemon::{NodeDirectory, Origin};
use thistle_store::{DiskStore, Store, StoreExt, Table};

use crate::operator::{NETWORK, found, start, start_all};
use crate::support::{Folder, Process, TOKEN, wait_until};

const STRUCK: [usize; 3] = [4, 5, 6];

pub fn copy(folder: &Folder, from: &str, to: &str) {
    let mut command = std::process::Command::new("cp");
    assert!(
        command.arg("-a").args([from, to].map(|it| folder.path(it))).status().unwrap().success()
    );
}

/// Stops the three, gives `change` each one's store, and starts them.
fn restart(folder: &Folder, nodes: &mut [Process], change: impl Fn(&str)) {
    STRUCK.iter().for_each(|index| nodes[*index].kill());
    for index in STRUCK {
        change(&format!("n{index}/store"));
        nodes[index] = start(folder, &format!("n{index}"));
    }
}

fn status(folder: &Folder, node: &str) -> Value {
    let output = folder.output(&format!("node status --json --dir {node}"));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Waits until the three are past their patience, and checks what everyone says.
fn assert_shut(folder: &Folder) {
    for node in STRUCK.map(|index| format!("n{index}")) {
        wait_until("the node has waited", || {
            let status = status(folder, &node);
            status["awaits_old_disk"] == true && status["cells"][0]["state"] == "stalled"
        });
        assert!(folder.status(&node).contains("volume mounted?"));
    }
    let stalled = status(folder, "n0")["stalled"].take();
    assert_eq!(stalled[0]["silent"].as_array().map(Vec::len), Some(3), "{stalled}");
    assert!(folder.status("n0").contains("is stalled"));
    folder.refuses("node give-up-store --dir n4", "--yes");
    folder.refuses("node give-up-store --dir n0 --yes", "not waiting");
}

#[test]
fn a_group_stays_shut_on_empty_and_on_old_stores_and_reopens_with_the_real_ones() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    let remove = |store: &str| fs::remove_dir_all(folder.path(store)).unwrap();
    let pay = |id| folder.run(&format!("wallet --dir launch/treasury send {alice} 1 --id {id}"));
    restart(&folder, &mut nodes, |store| copy(&folder, store, &format!("{store}.old")));
    STRUCK.iter().for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    pay(1);
    // A copy is exposed once its node's stamps have gone round.
    std::thread::sleep(std::time::Duration::from_secs(3));

    restart(&folder, &mut nodes, |store| {
        fs::rename(folder.path(store), folder.path(format!("{store}.real"))).unwrap();
    });
    assert_shut(&folder);
    for (kind, is_real) in [("old", false), ("real", true)] {
        restart(&folder, &mut nodes, |store| {
            remove(store);
            copy(&folder, &format!("{store}.{kind}"), store);
            // Stamps must expose an old store even on its operator's word.
            folder.run(&format!("node moved --yes --original-is-gone --dir {store}/.."));
        });
        if !is_real {
            assert_shut(&folder);
        }
    }
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    // Every quorum now needs all three.
    nodes.drain(..2);
    pay(2);
    assert_eq!(folder.synced_balance("alice"), 2 * TOKEN);
    assert_eq!(status(&folder, "n3")["stalled"], Value::Array(Vec::new()));
}

#[test]
fn copied_stores_wait_for_their_operators_word_if_a_group_needs_them() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    let pay = |id| folder.run(&format!("wallet --dir launch/treasury send {alice} 1 --id {id}"));
    let move_by_copying = |store: &str| {
        copy(&folder, store, "elsewhere");
        fs::remove_dir_all(folder.path(store)).unwrap();
        fs::rename(folder.path("elsewhere"), folder.path(store)).unwrap();
    };
    pay(1);
    nodes[0].kill();
    move_by_copying("n0/store");
    nodes[0] = start(&folder, "n0");
    folder.wait_until_sealed("n0");
    assert!(nodes[0].log().contains("the store is a copy"));
    folder.refuses("node moved --dir n0 --yes", "stop it");
    folder.refuses("node moving --dir n0", "stop it");

    restart(&folder, &mut nodes, move_by_copying);
    wait_until("a node waits", || status(&folder, "n4")["awaits_old_disk"] == true);
    assert!(folder.status("n4").contains("run `thistle node moved`"));
    folder.refuses("node moved --dir n4", "--yes");
    restart(&folder, &mut nodes, |store| {
        folder.run(&format!("node moved --yes --original-is-gone --dir {store}/.."));
    });
    // The store on which it took a new incarnation is its own.
    nodes[0].kill();
    nodes[0] = start(&folder, "n0");
    nodes.drain(1..3);
    pay(2);
    assert_eq!(folder.synced_balance("alice"), 2 * TOKEN);
}

#[test]
fn a_backup_of_the_last_run_is_noticed_although_it_is_written_back_in_place() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    // So that the backup is of one moment.
    nodes[0].signal(Signal::STOP);
    copy(&folder, "n0/store", "backup");
    nodes[0].signal(Signal::CONT);
    nodes[0].signal(Signal::TERM);
    assert!(nodes[0].end().success());
    copy(&folder, "backup/.", "n0/store");
    nodes[0] = start(&folder, "n0");
    nodes[0].wait_for_line("the store is a copy");
}

#[test]
fn a_devnet_resumes_from_a_copy_of_its_folder() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let alice = folder.create_wallet("alice", "net/network.toml");
    folder.run(&format!("wallet --dir net/treasury send {alice} 1"));
    drop(devnet);
    copy(&folder, "net", "other");
    let _devnet = folder.devnet("other");
    assert_eq!(folder.synced_balance("alice"), TOKEN);
}

#[test]
fn a_retired_nodes_backup_is_told_why_it_stays_out_and_lists_no_members() {
    let folder = Folder::new();
    found(&folder, 8);
    copy(&folder, "n7", "backup");
    fs::remove_dir_all(folder.path("backup/store")).unwrap();
    let mut nodes = start_all(&folder, 8);
    folder.run("node retire --dir n7 --yes");
    nodes[7].end();
    let _backup = start(&folder, "backup");
    wait_until("the backup knows", || {
        status(&folder, "backup")["waiting_for"].as_str().is_some_and(|why| why.contains("retired"))
    });
    assert!(folder.status("backup").contains("cells    unknown"));
    folder.refuses("node members --dir backup", "the members are unknown");
    let list = folder.json("node members --dir n0");
    let count = |field: &str| list[field].as_array().unwrap().len();
    assert_eq!((count("members"), count("away")), (7, 0));

    nodes.drain(1..3);
    folder.refuses("node members --dir n0", "2 members and 0 zones did not answer");
    assert!(folder.run("node members --dir n0 --skip-silent").starts_with("address,amount"));
    nodes.remove(1);
    folder.refuses("node members --dir n0 --skip-silent", "only 4 of the 7");
}

fn origin(folder: &Folder, node: &str) -> Origin {
    NodeDirectory::open(folder.path(node)).unwrap().store_origin().unwrap()
}

/// Leaves it as 0.4.0 would have.
fn unmark(store: &std::path::Path) {
    let mut open = DiskStore::open(store).unwrap();
    open.save(Table(0), b"format", &4_u32);
    open.delete(Table(u8::MAX), b"keeps-progress");
    open.sync().unwrap();
    ["origin", "synced.1"].iter().for_each(|name| fs::remove_file(store.join(name)).unwrap());
}

fn rename(folder: &Folder, from: &str, to: &str) {
    fs::rename(folder.path(from), folder.path(to)).unwrap();
}

#[test]
fn founders_that_were_copied_before_their_first_run_wait_for_their_operators_word() {
    let folder = Folder::new();
    found(&folder, 7);
    let copies = Vec::from_iter((0..5).map(|index| format!("c{index}")));
    copies.iter().for_each(|name| copy(&folder, &name.replace('c', "n"), name));
    let start_copies = || Vec::from_iter(copies.iter().map(|name| start(&folder, name)));
    let waiting = start_copies();
    for name in &copies {
        wait_until("the copy waits", || status(&folder, name)["awaits_old_disk"] == true);
        assert_eq!(status(&folder, name)["sealed"], 0);
    }
    drop(waiting);
    copies.iter().for_each(|name| drop(folder.run(&format!("node moved --yes --dir {name}"))));
    let _nodes = start_copies();
    copies.iter().for_each(|name| folder.wait_until_sealed(name));
}

#[test]
fn what_a_move_leaves_behind_is_a_copy() {
    let folder = Folder::new();
    found(&folder, 7);
    // Each move is to a volume that is mounted over the store, and is then missing.
    unmark(&folder.path("n1/store"));
    for node in ["n0", "n1"] {
        let [store, hidden, volume] =
            ["/store", ".hidden", ".volume"].map(|it| format!("{node}{it}"));
        let moved = format!("node moved --yes --dir {node}");
        if origin(&folder, node) != Origin::Unmarked {
            folder.run(&format!("node moving --dir {node}"));
        }
        rename(&folder, &store, &hidden);
        folder.refuses(&moved, "holds no store");
        copy(&folder, &hidden, &store);
        folder.run(&moved);
        rename(&folder, &store, &volume);
        rename(&folder, &hidden, &store);
        start(&folder, node).wait_for_line("the store is a copy");
        rename(&folder, &store, &hidden);
        rename(&folder, &volume, &store);
        assert_eq!(origin(&folder, node), Origin::Original);
    }
    copy(&folder, "n2", "new");
    for _ in 0..2 {
        folder.run("node moved --yes --dir new");
        assert_eq!(["n2", "new"].map(|it| origin(&folder, it)), [Origin::Copy, Origin::Original]);
    }
}

#[test]
fn so_is_a_whole_directory_that_was_out_of_sight_at_the_move() {
    let folder = Folder::new();
    found(&folder, 7);
    let origins = || ["hidden", "n0"].map(|it| origin(&folder, it));
    rename(&folder, "n0", "hidden");
    copy(&folder, "hidden", "n0");
    // This one finds a copy at its original's path.
    copy(&folder, "hidden", "second");
    for node in ["n0", "second"] {
        folder.refuses(&format!("node moving --dir {node}"), "is a copy");
        folder.refuses(&format!("node moved --yes --dir {node}"), "thistle node moving");
    }
    assert_eq!(origins(), [Origin::Original, Origin::Copy]);

    folder.run("node moving --dir hidden");
    copy(&folder, "hidden/.", "n0");
    folder.run("node moved --yes --dir n0");
    assert_eq!(origins(), [Origin::Copy, Origin::Original], "it passes for the newest");
    rename(&folder, "n0", "volume");
    rename(&folder, "hidden", "n0");
    start(&folder, "n0").wait_for_line("the store is a copy");
}

#[test]
fn a_move_can_be_called_off_and_an_original_yields_to_one_fresh_copy() {
    let folder = Folder::new();
    found(&folder, 7);
    copy(&folder, "n0", "stale");
    for _ in 0..2 {
        folder.run("node moving --dir n0");
        assert_eq!(origin(&folder, "n0"), Origin::Copy);
    }
    folder.run("node moved --yes --dir n0");
    folder.refuses("node moved --yes --dir stale", "has changed");
    assert_eq!(origin(&folder, "n0"), Origin::Original);

    copy(&folder, "n0", "first");
    // Birth times are as coarse as the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(20));
    copy(&folder, "n0", "second");
    folder.run("node moved --yes --dir first");
    folder.refuses("node moved --yes --dir second", "has changed");
}
