//! A node and a wallet that the first release wrote still open, with all that they held.
//!
//! Never write `tests/first-release` again to make this pass: read the old format, or convert it.
//! The keys in it belong to a network that lived for a few seconds.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};
use thistle_daemon::NodeDirectory;
use thistle_node::{Node, Setup};
use thistle_protocol::Time;
use thistle_protocol::replication::{Item, Key};
use thistle_store::{DiskStore, Store, Table, decode};

use crate::support::Folder;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/first-release");
const ITEMS: Table = Table(1);

/// Sockets and links are left out, as they are not data.
pub fn copy(from: &Path, to: &Path) {
    let kind = fs::symlink_metadata(from).unwrap().file_type();
    if kind.is_dir() {
        fs::create_dir_all(to).unwrap();
        for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
            copy(&entry.path(), &to.join(entry.file_name()));
        }
    } else if kind.is_file() {
        fs::copy(from, to).unwrap();
    }
}

fn describe_node(folder: &Folder) -> Value {
    let directory = NodeDirectory::open(folder.path("node")).unwrap();
    let (store, mut keys) = (DiskStore::open(directory.store_path()).unwrap(), Vec::new());
    let mut collect = |key: &[u8], _: &[u8]| {
        keys.push(decode::<Key>(ITEMS, key).unwrap());
        ControlFlow::Continue(())
    };
    store.scan(ITEMS, &[], &mut collect).unwrap();
    let network = directory.network().unwrap();
    let setup = Setup {
        is_copy: false,
        network: network.clone(),
        secret: directory.secret().clone(),
        address: directory.peer().address,
        admission: None,
        payout: None,
        config: thistle_node::Config::default(),
        seed: 0,
    };
    let node = Node::open(setup, Box::new(store), Time(0)).unwrap();
    let describe = |key: &Key| match node.item(key).unwrap().unwrap() {
        Item::Spend(record) => {
            let signed = record.held.compact().unwrap().check(network.id()).unwrap();
            assert!(signed.verify(network.id(), &record.held.key()) && signed.tx == record.tx);
            format!("{} spend in {}, saved: {}", key.address, record.tx, record.is_marked())
        }
        Item::Slot(slot) => format!("{} slot of {}", key.address, slot.owner),
        Item::Note(note) => format!("{} note {}", key.address, note.id()),
        Item::Admission(admission) => format!("{} admits {}", key.address, admission.node),
        Item::Word(word) => format!("{} word of {}", key.address, word.speaker),
        Item::Clearance(clearance) => format!("{} clears {}", key.address, clearance.ids.len()),
    };
    let members: Vec<_> = node.roster().live().iter().map(|seat| seat.key).collect();
    json!({"members": members, "items": keys.iter().map(describe).collect::<Vec<_>>()})
}

fn describe_wallet(folder: &Folder) -> Value {
    let ask = |command: &str, field: &str| {
        folder.json(&format!("wallet --dir wallet {command}"))[field].take()
    };
    let entries = folder.json("wallet --dir wallet history");
    let entry =
        |entry: &Value| json!([entry["kind"], entry["amount"], entry["memo"], entry["key"]]);
    json!({
        "address": ask("address", "address"),
        "spendable": ask("balance", "spendable"),
        "history": entries.as_array().unwrap().iter().map(entry).collect::<Vec<_>>(),
    })
}

#[test]
fn a_node_and_a_wallet_of_the_first_release_open_whole() {
    let folder = Folder::new();
    copy(Path::new(FIXTURE), &folder.path(""));
    let expected: Value = folder.read("contents.json").parse().unwrap();
    assert_eq!(describe_node(&folder), expected["node"]);
    assert_eq!(describe_wallet(&folder), expected["wallet"]);
}

/// Moves what a store holds into its tree, so that the fixture has both a tree and a journal.
fn force_checkpoint(path: &Path) {
    let mut store = DiskStore::open(path).unwrap();
    store.put(Table(u8::MAX), b"", vec![0; 4 << 20]);
    store.delete(Table(u8::MAX), b"");
    store.sync().unwrap();
    drop(store);
    fs::write(path.join("journal-0"), [0; 8]).unwrap();
}

#[test]
#[ignore = "writes the fixture of a new release, if its folder does not exist"]
fn write_the_fixture() {
    assert!(!Path::new(FIXTURE).exists());
    let folder = Folder::new();
    let with_devnet = |work: &dyn Fn()| {
        let mut devnet = folder.start("devnet --nodes 7 --dir net", "devnet.log");
        devnet.wait_for_line("ready:");
        folder.keep_ports("net");
        work();
        devnet.signal(Signal::TERM);
        devnet.end();
    };
    with_devnet(&|| {
        let address = folder.create_wallet("wallet", "net/network.toml");
        folder.run(&format!("wallet --dir net/treasury send {address} 12.5 --memo wages"));
        folder.synced_balance("wallet");
    });
    force_checkpoint(&folder.path("net/nodes/0/store"));
    with_devnet(&|| {
        let address = folder.create_wallet("offline", "net/network.toml");
        folder.run(&format!("wallet --dir wallet send {address} 2 --id rent"));
    });
    fs::remove_file(folder.path("net/nodes/0/node.log")).unwrap();
    fs::rename(folder.path("net/nodes/0"), folder.path("node")).unwrap();
    for name in ["node", "wallet"] {
        copy(&folder.path(name), &Path::new(FIXTURE).join(name));
    }
    let contents = json!({"node": describe_node(&folder), "wallet": describe_wallet(&folder)});
    fs::write(Path::new(FIXTURE).join("contents.json"), format!("{contents:#}\n")).unwrap();
}
