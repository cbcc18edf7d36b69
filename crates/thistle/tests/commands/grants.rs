//! A network whose supply starts with holders whose seeds its founders never see.

use std::fs::File;

use crate::operator::{NETWORK, start_all};
use crate::support::{Folder, TOKEN, free_address};

const GENESIS: &str = "genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir launch --pay grants.csv";

/// Runs a command on the contents of the file `input`.
pub fn run_on(folder: &Folder, line: &str, input: &str) -> String {
    let mut command = folder.command(line);
    command.stdin(File::open(folder.path(input)).unwrap()).env("THISTLE_PASSPHRASE", "");
    let output = command.output().unwrap();
    assert!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// As a mail program leaves it.
fn wrapped(text: &str) -> String {
    let lines = text.trim().as_bytes().chunks(72).map(String::from_utf8_lossy);
    format!("\"{}\"", Vec::from_iter(lines).join("\r\n"))
}

#[test]
fn genesis_pays_a_file_of_addresses_and_makes_no_seed() {
    let folder = Folder::new();
    let init = |index| folder.run(&format!("node init --dir n{index} --listen {}", free_address()));
    folder.write("all.toml", &(0..7).map(init).collect::<String>());
    let [ada, bob] = ["ada", "bob"].map(|name| {
        let made = folder.json("wallet genesis-address --new");
        folder.write(&format!("{name}.words"), made["seed_words"].as_str().unwrap());
        made["address"].as_str().unwrap().to_owned()
    });
    assert_eq!(run_on(&folder, "wallet genesis-address", "ada.words").trim(), ada);
    folder.refuses(
        &format!("node init --dir paid --listen 127.0.0.1:7400 --payout-address {ada}"),
        "does not exist yet",
    );
    for (rows, cause) in [
        (format!("{ada},4000\n"), "add up to 4000 tokens, but --supply is 5000"),
        (format!("{ada},4000\n{},1000\n", &bob[..100]), "mistyped"),
    ] {
        folder.write("grants.csv", &format!("address,amount\n{rows}"));
        folder.refuses(GENESIS, cause);
        assert!(!folder.path("launch").exists());
    }
    folder.write("grants.csv", &format!("address,amount\n{ada},3000\n{bob},1.000\n{ada},1000\n"));
    folder.refuses(GENESIS, "--decimal");
    let made = folder.json(&format!("{GENESIS} --decimal comma"));
    assert!(made["seed_words"].is_null() && !folder.path("launch/treasury").exists());
    for index in 0..7 {
        folder.run(&format!("node found --dir n{index} --network {NETWORK}"));
    }
    let _nodes = start_all(&folder, 7);

    let import = |name| format!("wallet --dir {name} import --file launch/genesis-notes.txt");
    let carol = folder.create_wallet("carol", NETWORK);
    folder.refuses(&import("carol"), "none of its notes is for this wallet");
    folder.refuses("wallet --dir carol import --file grants.csv", "line 1");
    let restore = |name| format!("wallet --dir {name} restore --network {NETWORK}");
    run_on(&folder, &restore("bob"), "bob.words");
    assert_eq!(folder.json(&import("bob"))["spendable"], 1000 * TOKEN);
    run_on(&folder, &restore("bob-again"), "bob.words");
    folder.run(&format!("wallet --dir bob-again send {carol} 1000"));

    let notes = folder.read("launch/genesis-notes.txt").replace('\n', "\r\n");
    folder.write("launch/genesis-notes.txt", &format!("\u{feff}{notes}\r\nthistle-cut\r\n"));

    // Ada's seed is never online.
    run_on(&folder, &(restore("signer") + " --offline"), "ada.words");
    folder.write("desk.key", &wrapped(&folder.run("wallet --dir signer desk-key")));
    run_on(&folder, &format!("wallet --dir desk watch --network {NETWORK}"), "desk.key");
    for _ in 0..2 {
        assert_eq!(folder.json(&import("desk"))["spendable"], 4000 * TOKEN);
    }
    assert!(String::from_utf8_lossy(&folder.output(&import("desk")).stderr).contains("line 5"));
    let join = |wallet| format!("node join --dir heir --listen 127.0.0.1:7400 --wallet {wallet}");
    folder.refuses(&join("desk"), "a desk cannot buy a seat");
    assert!(!folder.path("heir/node.key").exists());
    folder.refuses(
        &format!("wallet --dir desk send {carol} 1 --unsigned /dev/stdout"),
        "goes there too",
    );
    folder.run(&format!("wallet --dir desk send {carol} 3500 --unsigned plan"));
    folder.run("wallet --dir signer sign plan --out signed --yes");
    folder.run("wallet --dir desk submit signed");
    folder.write("desk/journal/._plan.signed", "Mac OS X");
    assert_eq!(
        folder.json("wallet --dir signer journal --restore desk/journal")["plans"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
    assert_eq!(["carol", "desk"].map(|it| folder.synced_balance(it)), [4500 * TOKEN, 500 * TOKEN]);
    assert_eq!(folder.json(&format!("audit --network {NETWORK}"))["unspent"], 5000 * TOKEN);
}
