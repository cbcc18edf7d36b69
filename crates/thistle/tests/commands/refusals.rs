//! Mistakes get an answer that names them.

use std::fs;

use crate::operator::found;
use crate::support::Folder;

#[test]
fn bad_terms_and_founders_make_no_network() {
    let folder = Folder::new();
    folder.refuses("devnet --nodes 6 --dir net", "at least 7");
    folder.refuses("devnet --nodes 9 --dir net --faults 3", "at least 10");
    folder.refuses("devnet --dir net --supply 0", "more than 0");
    folder.refuses("devnet --dir net --supply 999", "more than the supply");
    assert!(!folder.path("net").exists());

    let one = folder.run("node init --dir one --listen 127.0.0.1:7400");
    for (list, cause) in [
        (one.clone(), "needs at least 7"),
        (one.repeat(7), "listed twice"),
        ("key".into(), "not valid"),
    ] {
        folder.write("all.toml", &list);
        folder.refuses("genesis --founders all.toml --dir launch", cause);
    }
    let entry = |n| folder.run(&format!("node init --dir n{n} --listen 127.0.0.{n}:7400"));
    folder.write("all.toml", &(1..=7).map(entry).collect::<String>());
    let genesis = "genesis --founders all.toml --dir launch";
    folder.refuses(&format!("{genesis} --supply 100"), "more than the supply");
    folder.refuses(&format!("{genesis} --expect-churn NaN"), "from 0.001 to 100");
    let unprotected = folder.command(genesis).env_remove("THISTLE_PASSPHRASE").output().unwrap();
    assert!(String::from_utf8(unprotected.stderr).unwrap().contains("set THISTLE_PASSPHRASE"));
    assert!(!folder.path("launch").exists());
}

#[test]
fn a_seat_a_key_and_a_treasury_are_never_overwritten() {
    let folder = Folder::new();
    found(&folder, 7);
    folder.refuses("genesis --founders all.toml --dir launch", "exists already");
    folder.refuses("node init --dir n0 --listen 127.0.0.1:7400", "already holds a node");
    fs::remove_dir_all(folder.path("n0/store")).unwrap();
    folder.refuses("node found --dir n0 --network launch/network.toml", "already has a seat");

    let stranger = folder.run("node init --dir stranger --listen 127.0.0.1:7400");
    folder.refuses("node run --dir stranger", "has no seat yet");
    let found = "node found --dir stranger --network launch/network.toml";
    folder.refuses(found, "not one of them");
    folder.write("launch/founders.toml", &(folder.read("all.toml") + &stranger));
    folder.refuses(found, "not the ones that its genesis names");
}

#[test]
fn bad_node_files_are_named_and_the_secret_is_not_shown() {
    let folder = Folder::new();
    folder.refuses("node status --dir nothing", "holds no node");
    folder.refuses("node init --dir node --listen 0.0.0.0:7400", "cannot reach 0.0.0.0:7400");
    folder.run("node init --dir node --listen 127.0.0.1:7400");
    assert_eq!(folder.read("node/node.toml"), "version = 1\nlisten = \"127.0.0.1:7400\"\n");
    assert!(folder.run("node service --dir node").contains(" node run --json --dir \"/"));

    for (config, cause) in [("lisen = 1", "lisen"), ("version = 2", "upgrade"), ("", "listen")] {
        folder.write("node/node.toml", config);
        folder.refuses("node run --dir node", cause);
    }
    folder.write("node/node.key", &folder.read("node/node.key").replace("seed = \"", "seed = \"x"));
    folder.refuses(
        "node run --dir node",
        "node.key is not valid: it is damaged; restore it from a backup\n",
    );
}

#[test]
fn a_wrong_file_is_not_quoted_and_a_closed_pipe_is_no_panic() {
    let folder = Folder::new();
    folder.write("words.txt", "\nabandon ability");
    let create = "wallet --dir alice create --network words.txt";
    let complaint = String::from_utf8(folder.output(create).stderr).unwrap();
    assert!(complaint.contains("not a network file: line 2"), "{complaint}");
    assert!(!complaint.contains("abandon"), "{complaint}");

    let (_, unread) = std::io::pipe().unwrap();
    assert_eq!(folder.command(create).stderr(unread).status().unwrap().code(), Some(1));
}

#[test]
fn a_key_file_of_the_first_format_still_opens() {
    let folder = Folder::new();
    folder.run("node init --dir node --listen 127.0.0.1:7400");
    // The first test vector of RFC 8032.
    let public = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    let seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    folder.write(
        "node/node.key",
        &format!("version = 1\npublic = \"{public}\"\nseed = \"{seed}\"\n"),
    );
    let node = thistle_daemon::NodeDirectory::open(folder.path("node")).unwrap();
    assert_eq!(node.peer().key.to_string(), public);
}

#[test]
fn help_has_examples_and_completions_know_the_commands() {
    let folder = Folder::new();
    for command in ["--help", "node --help", "devnet --help", "genesis --help"] {
        assert!(folder.run(command).contains("Example"), "{command}");
    }
    for shell in ["bash", "zsh", "fish"] {
        assert!(folder.run(&format!("completions {shell}")).contains("retire"), "{shell}");
    }
}

#[test]
fn a_node_whose_stores_keep_being_damaged_stops_and_deletes_none() {
    let folder = Folder::new();
    found(&folder, 7);
    let damage =
        || ["head", "spare/head"].map(|it| folder.write(&format!("n0/store/{it}"), "damaged"));
    for _ in 0..3 {
        damage();
        folder.start("node run --dir n0", "n0.log").wait_for_line("started");
    }
    damage();
    folder.refuses("node run --dir n0", "damaged again");
    for name in ["store", "store.damaged-1", "store.damaged-2", "store.damaged-3"] {
        assert_eq!(folder.read(&format!("n0/{name}/head")), "damaged");
    }
}
