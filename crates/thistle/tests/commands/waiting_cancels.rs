//! A `cancel` reaches the command that holds its folder, or that command stops.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::support::{Folder, Process, TOKEN, wait_until};

const ACCOUNT: u32 = 12345;
const RUNS: [&str; 2] = ["payout pay.csv --id march", "send @ 7 --id march"];

/// Alice has 100 tokens, and the network is down. Returns Bob's address too.
fn outage() -> (Folder, String) {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, "net/network.toml"));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    assert_eq!(folder.synced_balance("alice"), 100 * TOKEN);
    drop(devnet);
    folder.write("pay.csv", &format!("address,amount\n{bob},7\n"));
    (folder, bob)
}

/// Starts `command`, and waits until it looks for cancels.
fn start_heeding(folder: &Folder, command: Command) -> Process {
    let heeding = folder.path("alice/heeding");
    thistle_program::files::remove(&heeding).unwrap();
    let run = Process::start(command, folder.path("run.log"));
    wait_until("it heeds cancels", || heeding.exists());
    run
}

fn line(run: &str, bob: &str) -> String {
    format!("wallet --dir alice {} --timeout 1000", run.replace('@', bob))
}

#[track_caller]
fn assert_stops(mut run: Process, cause: &str) {
    assert_eq!(run.end().code(), Some(3));
    let told = run.log();
    assert!(told.contains("cannot tell whether it is cancelled") && told.contains(cause), "{told}");
}

#[test]
fn a_run_stops_at_a_cancel_that_it_cannot_read() {
    let (folder, bob) = outage();
    for run in RUNS {
        let mut run = start_heeding(&folder, folder.command(&line(run, &bob)));
        // The first may be in time to pass for a leftover.
        wait_until("it stops", || {
            folder.write("alice/waiting-cancel-damaged", "\"mar");
            run.has_ended()
        });
        assert_stops(run, "waiting-cancel-damaged");
    }
}

#[test]
fn a_run_stops_at_a_cancel_that_has_no_room_on_the_disk() {
    let (folder, bob) = outage();
    for run in RUNS {
        let run = start_heeding(&folder, folder.command(&line(run, &bob)));
        let mut cancel = Command::new("sh");
        cancel
            .args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$0\" wallet --dir alice cancel march"]);
        cancel.arg(env!("CARGO_BIN_EXE_thistle")).current_dir(folder.path(""));
        assert!(!cancel.env("THISTLE_PASSPHRASE", "test").output().unwrap().status.success());
        assert_stops(run, "could not write its id down");
    }
}

#[test]
fn neither_roots_cancel_nor_its_leftover_keeps_an_accounts_run_from_stopping() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can act as two users");
    }
    for run in RUNS {
        let (folder, bob) = outage();
        fs::set_permissions(folder.path(""), Permissions::from_mode(0o755)).unwrap();
        let tool = |name: &str, arguments: &[&str]| {
            let status = Command::new(name).args(arguments).current_dir(folder.path("")).status();
            assert!(status.unwrap().success());
        };
        tool("cp", &[env!("CARGO_BIN_EXE_thistle"), "."]);
        tool("chown", &["-hR", &ACCOUNT.to_string(), "alice"]);
        tool("sh", &["-c", "umask 77; echo '\"april\"' > alice/waiting-cancel-left"]);
        let as_account = |line: &str| {
            let mut command = Command::new(folder.path("thistle"));
            command.args(line.split(' ')).current_dir(folder.path("")).uid(ACCOUNT).gid(ACCOUNT);
            command.env("THISTLE_PASSPHRASE", "test");
            command
        };
        let mut run = start_heeding(&folder, as_account(&line(run, &bob)));
        let mut cancel = folder.start("wallet --dir alice cancel march", "cancel.log");
        wait_until("the run has stored root's cancel", || {
            let mut names = fs::read_dir(folder.path("alice")).unwrap().flatten();
            names.any(|it| it.file_name().to_string_lossy().starts_with("unfinished-cancel-"))
        });
        let _devnet = folder.devnet("net");
        assert!(!run.end().success(), "{}", run.log());
        cancel.end();
        assert!(as_account("wallet --dir alice sync").output().unwrap().status.success());
        assert_eq!(folder.synced_balance("bob"), 0);
    }
}
