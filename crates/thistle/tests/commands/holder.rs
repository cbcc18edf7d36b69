//! A holder's commands on a real network, with kills, backups, rival commands and a failing disk.

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::support::{Folder, Process, TOKEN, free_address};

const NETWORK: &str = "net/network.toml";

/// A devnet, and the wallets `alice`, who has 100 tokens, and `bob`.
pub struct Scene {
    _devnet: Process,
    pub folder: Folder,
    pub bob: String,
}

impl Scene {
    pub fn new() -> Self {
        let folder = Folder::new();
        let mut devnet = folder.start("devnet --nodes 7 --dir net", "devnet.log");
        devnet.wait_for_line("ready");
        folder.keep_ports("net");
        // Stretching a passphrase would be most of each command's life, and kills would miss the rest.
        let [alice, bob] = ["alice", "bob"].map(|name| {
            let mut create =
                folder.command(&format!("wallet --dir {name} create --network {NETWORK}"));
            assert!(create.env("THISTLE_PASSPHRASE", "").output().unwrap().status.success());
            folder.run(&format!("wallet --dir {name} address")).trim().to_owned()
        });
        folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
        assert_eq!(folder.synced_balance("alice"), 100 * TOKEN);
        Self { _devnet: devnet, folder, bob }
    }

    /// Runs `restore` or `watch` on what the command `secret` prints.
    pub fn rebuild(&self, how: &str, name: &str, secret: &str) {
        self.folder.write("secret", &self.folder.run(secret));
        let mut command =
            self.folder.command(&format!("wallet --dir {name} {how} --network {NETWORK}"));
        command
            .stdin(fs::File::open(self.folder.path("secret")).unwrap())
            .env("THISTLE_PASSPHRASE", "");
        let output = command.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    pub fn copy(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.folder.path(to));
        let mut copy = Command::new("cp");
        assert!(
            copy.args(["-a", from, to])
                .current_dir(self.folder.path(""))
                .status()
                .unwrap()
                .success()
        );
    }

    fn send(&self, wallet: &str, id: &str) -> String {
        format!("wallet --dir {wallet} send {} 1 --id {id}", self.bob)
    }

    /// Checks that Alice has paid Bob exactly this much, and can still spend all the rest.
    fn assert_paid(&self, tokens: u64) {
        assert_eq!(self.folder.synced_balance("bob"), tokens * TOKEN);
        assert_eq!(self.folder.synced_balance("alice"), (100 - tokens) * TOKEN);
        self.folder.run(&format!("wallet --dir alice send {} all", self.bob));
        assert_eq!(self.folder.synced_balance("bob"), 100 * TOKEN);
        self.folder.run(&format!("audit --network {NETWORK}"));
    }
}

/// Kills the command after `delay`, if it is still running then.
fn kill_after(mut command: Command, delay: Duration) {
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::sleep(delay);
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn a_send_killed_at_any_moment_pays_once_from_its_folder_or_an_old_backup() {
    const KILLS: u32 = 30;
    let scene = Scene::new();
    scene.copy("alice", "backup");
    let start = Instant::now();
    scene.folder.run(&scene.send("alice", "timed"));
    let life = start.elapsed();
    for kill in 0..KILLS {
        let send = scene.send("alice", &kill.to_string());
        kill_after(scene.folder.command(&send), life * kill / KILLS);
        if kill % 2 == 1 {
            scene.copy("backup", "alice");
        }
        scene.folder.run(&send);
    }
    scene.assert_paid(u64::from(KILLS) + 1);
}

#[test]
fn commands_at_once_in_one_folder_and_in_a_copy_pay_each_id_once() {
    let scene = Scene::new();
    scene.copy("alice", "copy");
    std::thread::scope(|scope| {
        for wallet in ["alice", "copy", "alice", "copy"] {
            for id in 0..4 {
                let (folder, send) = (&scene.folder, scene.send(wallet, &id.to_string()));
                scope.spawn(move || folder.run(&send));
            }
        }
    });
    scene.assert_paid(4);
}

#[test]
fn the_words_and_the_view_key_lead_to_the_same_history() {
    let scene = Scene::new();
    let Scene { folder, .. } = &scene;
    let request = folder.run("wallet --dir bob address --fresh --amount 2.5 --memo =1+1\u{1b}[2J");
    let key = folder.json(&format!("wallet --dir alice send {}", request.trim()))["key"].clone();
    assert_eq!(folder.synced_balance("bob"), 2_500_000);
    assert!(folder.run("wallet --dir bob history --csv").contains(",'=1+1"));
    assert!(!folder.run("wallet --dir bob history").contains('\u{1b}'));
    for name in ["alice", "bob"] {
        scene.rebuild("restore", &format!("{name}2"), &format!("wallet --dir {name} seed-words"));
        scene.rebuild("watch", &format!("{name}3"), &format!("wallet --dir {name} view-key"));
        for what in ["history", "balance"] {
            let show = |suffix| folder.json(&format!("wallet --dir {name}{suffix} {what}"));
            assert_eq!([show("2"), show("3")], [show(""), show("")]);
        }
    }
    folder.refuses(&scene.send("alice3", "a"), "watch-only");
    let [proof, note] = ["prove", "note"]
        .map(|what| folder.run(&format!("wallet --dir alice2 {what} {}", key.as_str().unwrap())));
    let checked = folder.json(&format!("wallet check-proof {} --network {NETWORK}", proof.trim()));
    assert_eq!((&checked["amount"], &checked["final"]), (&2_500_000.into(), &Value::Bool(true)));
    assert_eq!(
        folder.json(&format!("wallet --dir bob import {}", note.trim()))["spendable"],
        2_500_000
    );
    folder.run("wallet --dir bob verify --to-genesis");
}

#[test]
fn mistakes_are_refused_before_anything_is_paid() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let elsewhere = thistle_money::NetworkId(thistle_crypto::Hash([1; 32]));
    let foreign = thistle_wallet::address_of(&thistle_wallet::Seed([2; 32]), elsewhere);
    for (arguments, cause) in [
        (format!("send {} 1", &bob[..bob.len() - 1]), "mistyped"),
        (format!("send {foreign} 1"), "another Thistle network"),
        (format!("send {bob} 1,5"), "an amount is a number"),
        (format!("send {bob} -1"), "an amount is a number"),
        (format!("send {bob} 0"), "more than zero"),
        (format!("send {bob} 100.000001"), "the wallet has 100"),
        (format!("send thistle:{bob}?amount=2 3"), "the request is for 2"),
        (format!("create --network {NETWORK}"), "already holds a wallet"),
    ] {
        folder.refuses(&format!("wallet --dir alice {arguments}"), cause);
    }
    folder.refuses("wallet --dir nobody balance", "there is no wallet");
    folder.refuses(&format!("wallet --dir new restore --network {NETWORK}"), "24 seed words");
    let mut change = folder.command("wallet --dir alice passphrase");
    assert!(change.env("THISTLE_NEW_PASSPHRASE", "another").output().unwrap().status.success());
    folder.refuses(&scene.send("alice", "a"), "passphrase is wrong");
    assert_eq!(folder.synced_balance("bob"), 0);
}

#[test]
fn a_watch_only_wallet_begins_no_payout_and_no_join() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("watch", "watcher", "wallet --dir alice view-key");
    folder.write("rows.csv", &format!("address,amount\n{bob},1"));
    folder.run("wallet --dir watcher payout rows.csv --dry-run");
    folder
        .refuses("wallet --dir watcher payout rows.csv", "nothing was paid: this wallet is watch");
    let join = format!("node join --dir node --listen {} --wallet", free_address());
    folder.refuses(&format!("{join} watcher"), "watch-only");
    folder.run(&format!("{join} net/treasury"));
}

#[test]
fn words_and_view_keys_are_read_as_windows_saves_them() {
    let Scene { folder, _devnet, .. } = Scene::new();
    let marked =
        |secret| format!("\u{feff}{}", folder.run(&format!("wallet --dir alice {secret}")));
    let words = marked("seed-words").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (how, bytes) in [("restore", words), ("watch", marked("view-key").into_bytes())] {
        fs::write(folder.path("secret"), bytes).unwrap();
        let mut command = folder.command(&format!("wallet --dir {how} {how} --network {NETWORK}"));
        command.stdin(fs::File::open(folder.path("secret")).unwrap()).output().unwrap();
        assert_eq!(folder.synced_balance(how), 100 * TOKEN);
    }
}

#[test]
fn a_sync_that_is_cut_short_by_its_timeout_says_so_and_resumes() {
    let Scene { folder, bob, _devnet: mut devnet } = Scene::new();
    folder.write("words", &folder.run("wallet --dir alice seed-words"));
    folder.write("rows.csv", &format!("address,amount\n{bob},1"));
    devnet.signal(rustix::process::Signal::TERM);
    devnet.end();
    folder.refuses("wallet --dir alice sync --timeout 1", "within --timeout");
    for arguments in ["payout rows.csv", &format!("send {bob} all")] {
        folder.leaves_open(
            &format!("wallet --dir alice {arguments} --timeout 1"),
            "within --timeout",
        );
    }
    let mut restore =
        folder.command(&format!("wallet --dir again restore --network {NETWORK} --timeout 1"));
    let restored = restore.stdin(fs::File::open(folder.path("words")).unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&restored.stderr).contains("within --timeout"));
    assert_eq!(folder.json("wallet --dir again balance")["complete"], false);

    let mut devnet = folder.start("devnet --dir net", "devnet.log");
    devnet.wait_for_line("ready");
    folder.keep_ports("net");
    assert_eq!(["alice", "again"].map(|name| folder.synced_balance(name)), [100 * TOKEN; 2]);
}

#[test]
fn a_balance_is_complete_only_when_the_network_confirms_it() {
    let scene = Scene::new();
    let Scene { folder, .. } = &scene;
    let balance = |name: &str| {
        let balance = folder.json(&format!("wallet --dir {name} balance --timeout 60"));
        (balance["spendable"].as_u64().unwrap() / TOKEN, balance["complete"] == true)
    };
    scene.copy("alice", "backup");
    assert_eq!(balance("backup"), (100, true));
    folder.run(&scene.send("alice", "a"));
    assert_eq!(["alice", "backup", "bob"].map(balance), [(99, true), (99, true), (0, false)]);
    folder.run("wallet --dir backup sync");
    folder.run("wallet --dir bob sync");
    assert_eq!(["backup", "bob"].map(balance), [(99, true), (1, true)]);

    let cut_short = folder.output("wallet --dir bob sync --timeout 0 --json");
    let report: serde_json::Value = serde_json::from_slice(&cut_short.stdout).unwrap();
    assert_eq!((cut_short.status.code(), &report["complete"]), (Some(1), &false.into()));
    assert!(report["waiting_notes"].is_null());
}

fn files_under(path: std::path::PathBuf) -> Vec<std::path::PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn a_damaged_store_never_shows_a_wrong_balance_as_complete_after_a_sync() {
    let scene = Scene::new();
    let Scene { folder, .. } = &scene;
    folder.run(&scene.send("alice", "a"));
    scene.copy("alice", "intact");
    let history = folder.json("wallet --dir alice history");
    let damages: [fn(&mut Vec<u8>); 4] = [
        Vec::clear,
        |bytes| bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) * 3 / 4),
        |bytes| bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 0x10),
        |bytes| {
            bytes.iter_mut().rev().filter(|byte| **byte != 0).take(1).for_each(|byte| *byte ^= 1)
        },
    ];
    for file in
        files_under(folder.path("alice/store")).into_iter().chain([folder.path("alice/routes")])
    {
        for damage in damages {
            scene.copy("intact", "alice");
            let mut bytes = fs::read(&file).unwrap();
            damage(&mut bytes);
            fs::write(&file, bytes).unwrap();
            let first = folder.output("wallet --dir alice sync");
            if !first.status.success() {
                assert!(
                    String::from_utf8_lossy(&first.stderr).contains("No money is lost"),
                    "{file:?}: {first:?}"
                );
            }
            assert_eq!(folder.synced_balance("alice"), 99 * TOKEN, "{file:?}");
            assert_eq!(folder.json("wallet --dir alice history"), history, "{file:?}");
        }
    }
    fs::remove_dir_all(folder.path("alice/store")).unwrap();
    assert_eq!(folder.json("wallet --dir alice balance")["complete"], false);
    assert_eq!(folder.json(&scene.send("alice", "a"))["repeated"], true);
    scene.assert_paid(1);
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_or_a_failed_fsync_stops_a_send_and_loses_nothing() {
    let scene = Scene::new();
    let Scene { folder, .. } = &scene;
    folder.failing_disk();
    for fault in ["DISK_FULL", "SYNC_FAILS"] {
        folder.write(fault, "");
        let mut send = folder.command(&scene.send("alice", fault));
        let output = send
            .env("LD_PRELOAD", folder.path("shim.so"))
            .env(fault, folder.path(fault))
            .output()
            .unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains("the disk failed"), "{output:?}");
        folder.run(&scene.send("alice", fault));
    }
    scene.assert_paid(2);
}

#[test]
fn a_balance_that_is_behind_exits_0_and_says_so_where_a_script_cannot_drop_it() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let look = || {
        let output = folder.output("wallet --dir bob balance --json --timeout 60");
        assert!(output.status.success());
        let balance: Value = serde_json::from_slice(&output.stdout).unwrap();
        let is_warned = String::from_utf8(output.stderr).unwrap().contains("NOT UP TO DATE");
        (balance["spendable"].as_u64().unwrap(), balance["complete"] == true, is_warned)
    };
    folder.run(&format!("wallet --dir alice send {bob} 1"));
    assert_eq!(look(), (0, false, true));
    folder.run("wallet --dir bob sync");
    assert_eq!(look(), (TOKEN, true, false));
}
