//! A command whose write fails says what it has changed all the same, and makes durable what it reports.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use crate::folders::mark_retired;
use crate::operator::{NETWORK, found};
use crate::support::{Folder, Process, free_address};

/// A folder with a network that does not run, and with `folder_syncs.c` built.
fn scene() -> Folder {
    let folder = Folder::new();
    found(&folder, 7);
    folder.shim(include_str!("folder_syncs.c"));
    folder
}

/// A command whose syncs of folders are listed afresh.
fn watched(folder: &Folder, line: &str) -> Command {
    folder.write("synced", "");
    let mut command = folder.command(line);
    command.env("LD_PRELOAD", folder.path("shim.so")).env("SYNCED_FOLDERS", folder.path("synced"));
    command
}

fn assert_synced(folder: &Folder, names: &[&str]) {
    for name in names {
        let inode = fs::metadata(folder.path(name)).unwrap().ino().to_string();
        assert!(folder.read("synced").lines().any(|it| it == inode), "{name} is not synced");
    }
}

fn complaint(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

/// A full disk, and a pipe whose reader has gone.
fn broken_outputs() -> [Stdio; 2] {
    [
        File::options().write(true).open("/dev/full").unwrap().into(),
        std::io::pipe().unwrap().1.into(),
    ]
}

#[test]
fn each_new_folder_is_synced_into_the_one_above() {
    let folder = scene();
    // What a command leaves that is killed before it syncs.
    fs::create_dir_all(folder.path("c/d/node")).unwrap();
    for (line, above) in [
        (format!("wallet --dir a/b/alice create --network {NETWORK}"), [".", "a", "a/b"]),
        (format!("node init --dir c/d/node --listen {}", free_address()), [".", "c", "c/d"]),
    ] {
        assert!(watched(&folder, &line).output().unwrap().status.success());
        assert_synced(&folder, &above);
    }
    let serve = watched(&folder, "--supervised wallet --dir a/b/alice serve --listen 127.0.0.1:0");
    Process::start(serve, folder.path("serve.log")).wait_for_line("Tokens:");
    assert_synced(&folder, &["a/b/alice"]);
}

#[test]
fn a_node_that_starts_after_its_retirement_was_cut_short_deletes_its_key_for_good() {
    let folder = scene();
    mark_retired(&folder, "n0");
    assert!(watched(&folder, "node run --dir n0").output().unwrap().status.success());
    assert!(!folder.path("n0/node.key").exists(), "the key stays");
    assert_synced(&folder, &["n0"]);
}

#[test]
fn a_key_that_was_moved_into_a_retired_nodes_folder_is_not_deleted() {
    let folder = scene();
    mark_retired(&folder, "n0");
    fs::rename(folder.path("n0/node.key"), folder.path("own.key")).unwrap();
    for (key, stays) in [("n1/node.key", true), ("own.key", false)] {
        fs::rename(folder.path(key), folder.path("n0/node.key")).unwrap();
        folder.run("node run --dir n0");
        assert_eq!(folder.path("n0/node.key").exists(), stays);
    }
}

#[test]
fn nor_is_one_beside_the_empty_mark_of_an_earlier_release() {
    let folder = scene();
    folder.write("n0/retired", "");
    folder.run("node run --dir n0");
    assert!(folder.path("n0/node.key").exists(), "a key that may be live is gone");
}

#[test]
fn a_change_of_passphrase_that_fails_after_it_took_effect_says_so() {
    let folder = scene();
    let change = |from: &str, to: &str| {
        let mut command = watched(&folder, "wallet --dir launch/treasury passphrase");
        command.env("THISTLE_PASSPHRASE", from).env("THISTLE_NEW_PASSPHRASE", to);
        command
    };
    let said = complaint(change("test", "second").env("FOLDER_SYNC_FAILS", "1"));
    assert!(said.contains("new passphrase holds") && said.contains("Keep both"), "{said}");
    for (output, [from, to]) in broken_outputs().into_iter().zip([["second", "3"], ["3", "test"]]) {
        let said = complaint(change(from, to).stdout(output));
        assert!(said.contains("the passphrase was changed"), "{said}");
    }
    folder.run("wallet --dir launch/treasury address");
}

#[test]
fn a_command_that_makes_a_key_and_cannot_print_says_how_to_go_on() {
    let folder = scene();
    for (index, output) in broken_outputs().into_iter().enumerate() {
        let init = format!("node init --dir node{index} --listen {}", free_address());
        let said = complaint(folder.command(&init).stdout(output));
        let node = thistle_daemon::NodeDirectory::open(folder.path(format!("node{index}")));
        let entry = thistle_daemon::Founders::new(vec![node.unwrap().peer()]).to_string();
        assert!(said.contains(entry.trim()), "{said}");
    }
    for (line, wallet) in [
        (&*format!("wallet --dir alice create --network {NETWORK}"), "alice"),
        ("genesis --founders all.toml --dir second", "second/treasury"),
    ] {
        let [full, _] = broken_outputs();
        let said = complaint(folder.command(line).stdout(full));
        let advice = format!("wallet --dir {wallet} seed-words");
        assert!(said.contains(&advice), "{said}");
        folder.run(&advice);
    }
    // The key file is made before the store.
    fs::create_dir(folder.path("bob")).unwrap();
    std::os::unix::fs::symlink("nowhere", folder.path("bob/store")).unwrap();
    let create = format!("wallet --dir bob create --network {NETWORK}");
    assert!(complaint(&mut folder.command(&create)).contains("the wallet was made"));
    assert!(!complaint(&mut folder.command(&create)).contains("the wallet was made"));
}
