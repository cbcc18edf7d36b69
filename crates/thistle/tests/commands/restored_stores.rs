//! Backups that are put back in a node's directory, in ways that leave its mark as it was.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::operator::{NETWORK, found, start, start_all};
use crate::stores::copy;
use crate::support::{Folder, Process};

fn assert_starts_on_copy(folder: &Folder, node: &mut Process, is_copy: bool) {
    fs::remove_file(folder.path("n0.log")).unwrap();
    *node = start(folder, "n0");
    node.wait_for_line("started");
    assert_eq!(node.log().contains("the store is a copy"), is_copy, "it is mistaken");
}

#[test]
fn a_backup_that_is_written_back_in_place_after_a_crash_is_a_copy() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    nodes[0].kill();
    assert_starts_on_copy(&folder, &mut nodes[0], false);
    folder.wait_until_sealed("n0");
    nodes[0].signal(Signal::STOP);
    copy(&folder, "n0/store", "backup");
    nodes[0].signal(Signal::CONT);
    // The payment then needs this node.
    nodes.truncate(5);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 1"));
    nodes[0].kill();
    copy(&folder, "backup/.", "n0/store");
    assert_starts_on_copy(&folder, &mut nodes[0], true);
}

#[test]
fn so_is_one_that_replaces_the_files_of_a_running_node() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let node = &mut nodes[0];
    node.signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(1));
    copy(&folder, "n0/store", "backup");
    fs::remove_dir_all(folder.path("n0/store")).unwrap();
    fs::rename(folder.path("backup"), folder.path("n0/store")).unwrap();
    node.signal(Signal::TERM);
    node.signal(Signal::CONT);
    node.end();
    assert_starts_on_copy(&folder, node, true);
}

#[test]
fn so_is_a_backup_of_the_records_alone() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut node = start(&folder, "n0");
    node.wait_for_line("started");
    node.kill();
    fs::rename(folder.path("n0/store"), folder.path("real")).unwrap();
    fs::create_dir(folder.path("n0/store")).unwrap();
    for name in ["head", "journal-0", "journal-1", "tree"] {
        copy(&folder, &format!("real/{name}"), "n0/store");
    }
    assert_starts_on_copy(&folder, &mut node, true);
}

#[test]
#[cfg(target_os = "linux")]
fn no_payment_is_acknowledged_before_the_stores_name_for_it_is_durable() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut watched = folder.command("--supervised node run --dir n0");
    watched.env("LD_PRELOAD", folder.shim(include_str!("folder_syncs.c")));
    watched.env("SYNCED_FOLDERS", folder.path("synced"));
    let _watched = Process::start(watched, folder.path("n0.log"));
    let _others = [1, 2, 3, 4].map(|index| start(&folder, &format!("n{index}")));
    (0..5).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    let alice = folder.create_wallet("alice", NETWORK);
    folder.write("synced", "");
    folder.run(&format!("wallet --dir launch/treasury send {alice} 1"));
    let store = std::os::unix::fs::MetadataExt::ino(&folder.path("n0/store").metadata().unwrap());
    assert!(
        folder.read("synced").lines().any(|it| it == store.to_string()),
        "a power cut undoes it"
    );
}

#[test]
fn a_store_on_a_file_system_that_would_hide_a_restore_neither_serves_nor_vouches_for_a_move() {
    let folder = Folder::new();
    found(&folder, 7);
    start(&folder, "n0").wait_for_line("started");
    fs::create_dir(folder.path("ram")).unwrap();
    for action in ["run", "moving", "moved --yes"] {
        // There a file has neither a birth time nor a handle.
        let script = r#"mount -t ramfs none ram && cp -a n0 ram && exec timeout 60 "$0" node $1 --dir ram/n0"#;
        let mut command = Command::new("unshare");
        command.args([
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            script,
            env!("CARGO_BIN_EXE_thistle"),
            action,
        ]);
        let output = command.current_dir(folder.path("")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("is ramfs"), "{action}: {said}");
    }
}
