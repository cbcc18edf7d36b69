//! Files that their owner has moved to another volume, and left links to.

use std::fs;
use std::os::unix::fs::symlink;

use crate::support::{Folder, TOKEN, free_address};

/// Moves `name` into `volume`, under the same last name.
fn move_out(folder: &Folder, name: &str) {
    let (link, volume) = (folder.path(name), folder.path("volume"));
    let moved = volume.join(link.file_name().unwrap());
    fs::create_dir_all(volume).unwrap();
    fs::rename(&link, &moved).unwrap();
    symlink(moved, link).unwrap();
}

#[test]
fn a_wallet_of_links_pays_and_changes_its_passphrase_where_they_lead() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let alice = folder.create_wallet("alice", "net/network.toml");
    let names = ["keys.json", "network.toml", "network-id", "store"];
    names.iter().for_each(|name| move_out(&folder, &format!("alice/{name}")));
    folder.run(&format!("wallet --dir net/treasury send {alice} 5"));
    assert_eq!(folder.synced_balance("alice"), 5 * TOKEN);

    let mut change = folder.command("wallet --dir alice passphrase");
    assert!(change.env("THISTLE_NEW_PASSPHRASE", "another").output().unwrap().status.success());
    folder.refuses("wallet --dir volume seed-words", "passphrase is wrong");
    assert!(names.iter().all(|name| folder.path("alice").join(name).is_symlink()));
}

#[test]
fn no_new_key_takes_the_place_of_one_whose_volume_is_unmounted() {
    let folder = Folder::new();
    let init = format!("node init --dir node --listen {}", free_address());
    folder.run(&init);
    drop(folder.devnet("net"));
    folder.create_wallet("alice", "net/network.toml");
    move_out(&folder, "alice/keys.json");
    move_out(&folder, "node/node.key");
    let volume = folder.path("volume").canonicalize().unwrap();
    assert!(folder.run("node service --dir node").contains(&format!(" {volume:?}\n")));

    fs::rename(&volume, folder.path("away")).unwrap();
    fs::create_dir(&volume).unwrap();
    let create = "wallet --dir alice create --network net/network.toml";
    for command in [create, "wallet --dir alice balance", &init, "node run --dir node"] {
        folder.refuses(command, "mount that disk");
    }
    assert_eq!(fs::read_dir(volume).unwrap().count(), 0);
}
