//! Folders that belong to a service's account, and root's commands in them.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::operator::{NETWORK, found};
use crate::support::Folder;

const ACCOUNT: u32 = 12345;

fn give(folder: &Folder, name: &str, user: u32) {
    let mut chown = Command::new("chown");
    assert!(
        chown.args(["-hR", &user.to_string()]).arg(folder.path(name)).status().unwrap().success()
    );
}

#[test]
fn root_leaves_an_accounts_folder_usable_and_a_wrong_owner_is_named() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can give files away");
    }
    let folder = Folder::new();
    found(&folder, 7);
    folder.create_wallet("till", NETWORK);
    fs::set_permissions(folder.path(""), Permissions::from_mode(0o755)).unwrap();
    let mut copy = Command::new("cp");
    assert!(
        copy.arg(env!("CARGO_BIN_EXE_thistle")).arg(folder.path("")).status().unwrap().success()
    );
    let as_account = |line: &str| {
        let mut command = Command::new(folder.path("thistle"));
        command.args(line.split(' ')).current_dir(folder.path("")).uid(ACCOUNT).gid(ACCOUNT);
        let output = command.env("THISTLE_PASSPHRASE", "test").output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    for (name, line) in [("n0", "node run --dir n0"), ("till", "wallet --dir till history")] {
        give(&folder, name, ACCOUNT);
        folder.refuses(line, &format!("{name}/store belongs to another user ({ACCOUNT})"));
        // As root's command left it under an earlier release.
        give(&folder, &format!("{name}/store/tree"), 0);
        let (worked, said) = as_account(line);
        assert!(!worked && said.contains("store/tree belongs to another user (0)"), "{said}");
        give(&folder, name, ACCOUNT);
    }
    let mut change = folder.command("wallet --dir till passphrase");
    assert!(change.env("THISTLE_NEW_PASSPHRASE", "test").status().unwrap().success());
    assert_eq!(fs::metadata(folder.path("till/keys.json")).unwrap().uid(), ACCOUNT);
    let (worked, said) = as_account("wallet --dir till history");
    assert!(worked, "{said}");
}
