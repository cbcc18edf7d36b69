//! What a program learns from a command that fails: its exit code, and the API's `code`.

use std::fs::File;

use serde_json::Value;

use crate::support::Folder;
use crate::untold::outage;

/// All of standard output must be one object.
pub fn failure(folder: &Folder, line: &str) -> (i32, Value) {
    let output = folder.output(&format!("{line} --json"));
    let printed: Value = serde_json::from_slice(&output.stdout).expect(line);
    let message = printed["message"].as_str().expect(line);
    assert!(String::from_utf8_lossy(&output.stderr).contains(message), "`{line}`: {message}");
    (output.status.code().unwrap(), printed)
}

fn check(folder: &Folder, line: &str, exit: i32, code: &str) -> Value {
    let (exited, printed) = failure(folder, line);
    assert_eq!((exited, printed["code"].as_str()), (exit, Some(code)), "`{line}`: {printed}");
    printed
}

#[test]
fn a_refusal_exits_1_and_a_payment_that_may_yet_be_made_exits_3() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [ann, bob] = ["ann", "bob"].map(|it| folder.create_wallet(it, "net/network.toml"));
    folder.run(&format!("wallet --dir net/treasury send {ann} 10"));
    folder.run("wallet --dir ann sync");
    folder.run(&format!("wallet --dir ann send {bob} 1 --id paid"));
    folder.run("wallet --dir ann cancel stopped");
    folder.write("dear.csv", &format!("address,amount\n{bob},100\n"));
    folder.write("cheap.csv", &format!("address,amount\n{bob},3\n"));
    for (line, exit, code) in [
        ("ann send nobody 1".to_owned(), 1, "invalid"),
        (format!("ann send {bob} 1 --fast"), 2, "invalid"),
        (format!("ann send {bob} 100 --id dear"), 1, "insufficient_funds"),
        (format!("ann send {bob} 2 --id paid"), 1, "conflict"),
        (format!("ann send {bob} 2 --id stopped"), 1, "cancelled"),
        ("ann cancel paid".to_owned(), 1, "conflict"),
        ("ann payout missing.csv".to_owned(), 1, "invalid"),
        ("ann payout dear.csv".to_owned(), 1, "payout_unfunded"),
        ("ann payout --id unheard".to_owned(), 1, "not_found"),
        (format!("nobody send {bob} 1"), 1, "invalid"),
        ("nobody cancel paid".to_owned(), 1, "invalid"),
        ("nobody payout cheap.csv".to_owned(), 1, "invalid"),
    ] {
        check(&folder, &format!("wallet --dir {line}"), exit, code);
    }
    let dry_run =
        check(&folder, "wallet --dir ann payout dear.csv --dry-run", 1, "payout_unfunded");
    assert_eq!(dry_run["unpaid"], 1);
    check(&folder, "node status --dir nowhere", 1, "invalid");

    drop(devnet);
    let sync = check(&folder, "wallet --dir ann sync --timeout 1", 1, "unavailable");
    assert_eq!(sync["complete"], false);
    for line in [&format!("send {bob} 2 --id late"), "cancel other", "payout cheap.csv"] {
        check(&folder, &format!("wallet --dir ann {line} --timeout 1"), 3, "outcome_unknown");
    }
    let _devnet = folder.devnet("net");
    folder.run("wallet --dir ann sync");
    assert_eq!(folder.synced_balance("bob"), 3_000_000, "the late one was made");
}

#[test]
fn a_code_that_ends_earlier_runs_is_given_only_by_the_log() {
    let (folder, alice, bob) = outage();
    let send = |copy: &str, more: &str| format!("wallet --dir {copy} send {bob} {more} --id march");
    check(&folder, &send("alice", "100 --timeout 1"), 3, "outcome_unknown");
    let _devnet = folder.devnet("net");
    for (how, name, secret) in
        [("restore", "phone", "seed-words"), ("watch", "watcher", "view-key")]
    {
        folder.write("secret", &folder.run(&format!("wallet --dir alice {secret}")));
        let mut command =
            folder.command(&format!("wallet --dir {name} {how} --network net/network.toml"));
        assert!(
            command
                .stdin(File::open(folder.path("secret")).unwrap())
                .output()
                .unwrap()
                .status
                .success()
        );
    }
    check(&folder, &send("watcher", "100"), 1, "invalid");
    let eve = folder.create_wallet("eve", "net/network.toml");
    folder.run(&format!("wallet --dir phone send {eve} all"));
    check(&folder, &send("phone", "all"), 1, "insufficient_funds");
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 0, "the first run has paid");
}

#[test]
fn without_json_a_failure_prints_no_result() {
    let output = Folder::new().output("wallet --dir nobody balance");
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(1), &b""[..]));
}
