//! No command gives up a seat or a store that a group still needs.

use std::fs;

use crate::operator::{NETWORK, found, start, start_all};
use crate::support::{Folder, wait_until};

#[test]
fn retire_waits_for_a_node_that_is_starting_and_then_refuses_if_it_is_needed() {
    let folder = Folder::new();
    found(&folder, 7);
    drop(start_all(&folder, 7));
    let mut first = start(&folder, "n0");
    first.wait_for_line("started");
    let mut retire = folder.start("node retire --yes --dir n0", "retire.log");
    retire.wait_for_line("has not started yet");

    let _others = Vec::from_iter((1..7).map(|index| start(&folder, &format!("n{index}"))));
    wait_until("it has answered", || retire.has_ended() || retire.log().contains("retiring:"));
    assert!(retire.log().contains("after another has joined"), "it went ahead");
    assert_eq!(retire.end().code(), Some(1));
    folder.wait_until_sealed("n0");
}

#[test]
fn retire_refuses_on_a_store_that_stands_in_for_one_that_is_awaited() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    nodes.drain(..3);
    fs::rename(folder.path("n0/store"), folder.path("volume")).unwrap();
    let stand_in = start(&folder, "n0");
    wait_until("it awaits its store", || {
        let status = thistle_daemon::control::status(&folder.path("n0"));
        status.is_ok_and(|status| status.node.awaits_old_disk)
    });
    let mut retire = folder.start("node retire --yes --dir n0", "retire.log");
    wait_until("it has answered", || retire.has_ended() || retire.log().contains("retiring:"));
    assert!(retire.log().contains("put the real store back"), "it went ahead");

    drop(stand_in);
    fs::remove_dir_all(folder.path("n0/store")).unwrap();
    fs::rename(folder.path("volume"), folder.path("n0/store")).unwrap();
    let _real = start(&folder, "n0");
    folder.wait_until_sealed("n0");
}

#[test]
fn a_store_that_has_run_is_not_founded_again_and_one_that_has_not_is() {
    let folder = Folder::new();
    found(&folder, 7);
    let found_again = format!("node found --dir n0 --network {NETWORK}");
    fs::remove_file(folder.path("n0/network.toml")).unwrap();
    folder.run(&found_again);
    drop(start_all(&folder, 7));

    fs::remove_file(folder.path("n0/network.toml")).unwrap();
    for command in ["node run --dir n0", &found_again] {
        folder.refuses(command, "copy the network's file");
    }
    fs::copy(folder.path(NETWORK), folder.path("n0/network.toml")).unwrap();
    let nodes = start_all(&folder, 7);
    assert!(!nodes[0].log().contains("old copy"));
}
