//! Commands that must not pay an order: a `send` that began before its refusal, and `verify`.

use std::fs::File;

use rustix::process::Signal;

use crate::support::{Folder, TOKEN};

const NETWORK: &str = "net/network.toml";

#[test]
fn a_send_that_waited_for_the_folder_does_not_revive_an_id_that_was_refused_meanwhile() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run("wallet --dir alice sync");
    let send = format!("wallet --dir alice send {bob} 5 --id rent");
    let lock = File::open(folder.path("alice/lock")).unwrap();
    lock.lock().unwrap();
    let mut late = folder.start(&send, "late.log");
    late.wait_for_line("Waiting for another command");
    late.signal(Signal::STOP);
    drop(lock);
    folder.refuses(&send, "the wallet has 0");
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    late.signal(Signal::CONT);
    assert!(!late.end().success(), "it revived the id");
    assert!(late.log().contains("run the command again"), "{}", late.log());
    assert_eq!(folder.synced_balance("bob"), 0);
    folder.refuses(&format!("wallet --dir alice send {bob} 500 --id rent"), "the wallet has 100");
    folder.run(&send);
    assert_eq!(folder.synced_balance("bob"), 5 * TOKEN);
}

#[test]
fn verify_leaves_a_waiting_order_alone() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.run("wallet --dir alice sync");
    drop(devnet);
    folder.refuses(
        &format!("wallet --dir alice send {bob} 5 --id rent --timeout 1"),
        "may or may not",
    );
    let _devnet = folder.devnet("net");
    let complaint = folder.output("wallet --dir alice verify --to-genesis").stderr;
    assert_eq!(folder.synced_balance("bob"), 0, "it paid the order");
    assert!(String::from_utf8_lossy(&complaint).contains("`sync`, or `cancel`"));
    folder.run("wallet --dir alice cancel rent");
    folder.run("wallet --dir alice verify --to-genesis");
}
