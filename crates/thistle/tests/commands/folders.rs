//! What a node's and a wallet's folder must be safe from: wrong files, and other users.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use crate::support::{Folder, TOKEN};

/// Everything under `path`, without looking into the folders that `enters` refuses.
fn walk(path: &Path, enters: &impl Fn(&Path) -> bool) -> Vec<PathBuf> {
    let mut found = vec![path.to_owned()];
    if path.is_dir() && enters(path) {
        found.extend(fs::read_dir(path).unwrap().flat_map(|it| walk(&it.unwrap().path(), enters)));
    }
    found
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = walk(path, &|_| true).into_iter().filter(|path| path.is_file());
    files.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// A stopped devnet in `net`, on which `alice` has collected 5 tokens.
fn used_devnet(folder: &Folder) {
    let _devnet = folder.devnet("net");
    let alice = folder.create_wallet("alice", "net/network.toml");
    folder.run(&format!("wallet --dir net/treasury send {alice} 5"));
    assert_eq!(folder.synced_balance("alice"), 5 * TOKEN);
}

#[test]
fn another_networks_file_changes_no_folder() {
    let folder = Folder::new();
    used_devnet(&folder);
    drop(folder.devnet("other"));
    let [right, wrong] = ["net", "other"].map(|name| folder.read(&format!("{name}/network.toml")));
    // As it is; as release 0.2.0 left it; and with its store lost.
    for (node, lost) in ["none", "network-id", "store"].into_iter().enumerate() {
        let node = format!("net/nodes/{node}");
        let commands = [(&*node, "node run --dir"), ("alice", "wallet sync --timeout 5 --dir")];
        for (name, command) in commands {
            let path = folder.path(name).join(lost);
            let _ = (fs::remove_file(&path), fs::remove_dir_all(&path));
            folder.write(&format!("{name}/network.toml"), &wrong);
            let before = contents(&folder.path(name));
            folder.refuses(&format!("{command} {name}"), "belongs to another network");
            assert!(contents(&folder.path(name)) == before, "{name} without {lost} changed");
            folder.write(&format!("{name}/network.toml"), &right);
        }
        folder.run("wallet --dir alice balance");
    }
    let _devnet = folder.devnet("net");
    assert_eq!(folder.synced_balance("alice"), 5 * TOKEN);
}

#[test]
fn a_repeated_restore_replaces_a_damaged_network_file_with_that_of_its_own_network_only() {
    let folder = Folder::new();
    used_devnet(&folder);
    drop(folder.devnet("other"));
    let _devnet = folder.devnet("net");
    folder.write("words", &folder.run("wallet --dir alice seed-words"));
    let restore = |network: &str| {
        let line = format!("wallet --dir again restore --network {network}/network.toml");
        let mut command = folder.command(&line);
        command.stdin(fs::File::open(folder.path("words")).unwrap()).env("THISTLE_PASSPHRASE", "");
        command.output().unwrap()
    };
    assert!(restore("net").status.success());
    for damaged in ["version = ", &folder.read("other/network.toml")] {
        folder.write("again/network.toml", damaged);
        assert!(!restore("other").status.success());
        assert_eq!(folder.read("again/network.toml"), damaged);
        let output = restore("net");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(folder.synced_balance("again"), 5 * TOKEN);
    }
}

#[test]
fn other_users_can_read_only_what_is_public() {
    const PUBLIC: [&str; 7] = [
        "network.toml",
        "network-id",
        "founders.toml",
        "genesis.bin",
        "node.toml",
        "node.log",
        "contacts.toml",
    ];
    let folder = Folder::new();
    fs::create_dir(folder.path("alice")).unwrap();
    used_devnet(&folder);
    // Earlier releases left stores open to all.
    for path in walk(&folder.path("alice/store"), &|_| true) {
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    }
    folder.run("wallet --dir alice balance");
    let is_open = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o077 != 0;
    for path in ["net", "alice"].iter().flat_map(|name| walk(&folder.path(name), &is_open)) {
        let is_public = PUBLIC.iter().any(|name| path.ends_with(name));
        assert!(!path.is_file() || !is_open(&path) || is_public, "{}", path.display());
    }
}

/// A link to another file system stands for a mount point.
#[test]
fn damaged_stores_on_disks_of_their_own_are_rebuilt_there() {
    let (folder, disk) = (Folder::new(), tempfile::tempdir_in("/dev/shm").unwrap());
    for (name, store) in [("node", "net/nodes/0/store"), ("wallet", "alice/store")] {
        fs::create_dir_all(disk.path().join(name).join("lost+found")).unwrap();
        fs::create_dir_all(folder.path(store).parent().unwrap()).unwrap();
        symlink(disk.path().join(name), folder.path(store)).unwrap();
    }
    used_devnet(&folder);
    fs::remove_dir_all(folder.path("net/nodes/0/store/spare")).unwrap();
    folder.write("net/nodes/0/store/head", "damaged");
    folder.write("alice/store/head", "damaged");
    let _devnet = folder.devnet("net");
    assert_eq!(folder.synced_balance("alice"), 5 * TOKEN);
    let status = folder.json("node status --dir net/nodes/0");
    assert_eq!(status["damaged_stores"].as_array().unwrap().len(), 1);
    for name in ["node", "wallet"] {
        let store = disk.path().join(name);
        assert_eq!(fs::read(store.join("store.damaged-1/head")).unwrap(), b"damaged");
        assert!(store.join("head").exists());
    }
}

/// Leaves what a power cut leaves between the mark and the key's deletion.
pub fn mark_retired(folder: &Folder, node: &str) {
    let key = thistle_daemon::NodeDirectory::open(folder.path(node)).unwrap().peer().key;
    folder.write(&format!("{node}/retired"), &key.to_string());
}

#[test]
fn a_retirement_that_was_cut_short_still_deletes_the_key() {
    let folder = Folder::new();
    folder.run("node init --dir node --listen 127.0.0.1:7400");
    mark_retired(&folder, "node");
    folder.run("node retire --yes --dir node");
    assert!(!folder.path("node/node.key").exists(), "the key stays");
}
