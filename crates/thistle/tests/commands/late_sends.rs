//! Commands that must not pay an order: a `send` that began before its outcome was told, and `verify`.

use std::fs::File;

use rustix::process::Signal;

use crate::holder::Scene;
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
    folder.leaves_open(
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

#[test]
fn of_equal_sends_that_wait_for_the_folder_together_one_pays_and_the_others_are_told() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let send = |typed: &str| format!("wallet --dir alice send {bob} {typed}");
    let lock = File::open(folder.path("alice/lock")).unwrap();
    lock.lock().unwrap();
    let typed = ["10", "10", "10 --memo rent", "10 --id rent", "1", "2 --id a", "2 --id b"];
    let mut sends = Vec::from_iter(
        (0..).zip(typed).map(|(at, it)| folder.start(&send(it), &format!("{at}.log"))),
    );
    sends.iter_mut().for_each(|it| it.wait_for_line("Waiting for another command"));
    drop(lock);
    sends.retain_mut(|it| !it.end().success());
    assert_eq!(folder.synced_balance("bob"), 15 * TOKEN, "a repeat has paid");
    assert_eq!(sends.len(), 3);
    for repeat in sends {
        assert!(repeat.log().contains("taken for its repeat"), "{}", repeat.log());
    }
    (0..3).for_each(|_| drop(folder.run(&send("10"))));
    assert_eq!(folder.synced_balance("bob"), 45 * TOKEN);
}

#[test]
fn a_send_that_waited_for_the_folder_pays_if_no_equal_one_has_paid_meanwhile() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let send = format!("wallet --dir alice send {bob} 10");
    folder.run(&format!("{send} --id old"));
    let lock = File::open(folder.path("alice/lock")).unwrap();
    lock.lock().unwrap();
    let mut late = folder.start(&send, "late.log");
    late.wait_for_line("Waiting for another command");
    late.signal(Signal::STOP);
    drop(lock);
    assert_eq!(folder.json(&format!("{send} --id old"))["repeated"], true);
    late.signal(Signal::CONT);
    assert!(late.end().success(), "{}", late.log());
    assert_eq!(folder.synced_balance("bob"), 20 * TOKEN);
}
