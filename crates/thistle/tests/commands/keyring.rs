//! Seats outlive their nodes, and no two nodes run on one.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Command;
use std::thread;

use rustix::process::Signal;
use serde_json::Value;
use thistle_daemon::NodeDirectory;
use thistle_overlay::Stage;

use crate::operator::{NETWORK, found, start, start_all};
use crate::support::{Folder, Process, TOKEN, free_address, wait_until};

const WALLET: &str = "launch/treasury";

pub fn join_line(node: &str, wallet: &str) -> String {
    format!("node join --dir {node} --wallet {wallet} --listen {}", free_address())
}

fn join(folder: &Folder, node: &str, wallet: &str) -> Value {
    folder.json(&join_line(node, wallet))
}

pub fn start_member(folder: &Folder, node: &str) -> Process {
    let process = start(folder, node);
    folder.wait_until_sealed(node);
    process
}

fn tickets(folder: &Folder) -> u64 {
    folder.json(&format!("audit --network {NETWORK}"))["tickets"].as_u64().unwrap() / (100 * TOKEN)
}

pub fn states(folder: &Folder, wallet: &str) -> Vec<String> {
    let seats = folder.json(&format!("node seats --wallet {wallet}"));
    let state = |seat: &Value| seat["state"].as_str().unwrap().to_owned();
    seats["seats"].as_array().unwrap().iter().map(state).collect()
}

fn copy(folder: &Folder, from: &str, to: &str) {
    let mut command = Command::new("cp");
    assert!(
        command.arg("-a").args([from, to].map(|it| folder.path(it))).status().unwrap().success()
    );
}

#[test]
fn a_fleet_whose_nodes_leave_or_die_with_their_disks_buys_no_ticket() {
    let folder = Folder::new();
    found(&folder, 9);
    let mut nodes = start_all(&folder, 9);
    folder.refuses("node leave --dir n7", "thistle node keep");
    let keep = |node: &str| folder.json(&format!("node keep --dir {node} --wallet {WALLET}"));
    let mut seats = [keep("n7"), keep("n8"), join(&folder, "n9", WALLET)];
    assert_eq!(seats[2]["reused"], false);
    nodes.push(start_member(&folder, "n9"));
    let mode = fs::metadata(folder.path(format!("{WALLET}/seats"))).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);

    let payee = folder.create_wallet("payee", NETWORK);
    let mut names = ["n7", "n8", "n9"].map(String::from);
    // A founder's seat and a bought one each go both ways.
    for (round, (index, dies)) in
        [(0, false), (2, true), (2, false), (0, true)].into_iter().enumerate()
    {
        let (old, new) = (&names[index], format!("heir{round}"));
        if dies {
            nodes[7 + index].kill();
            fs::remove_dir_all(folder.path(old)).unwrap();
        } else {
            assert_eq!(folder.json(&format!("node leave --dir {old}"))["left"], true);
            assert!(nodes[7 + index].end().success());
            assert_eq!(folder.json(&format!("node status --dir {old}"))["phase"], "left");
            assert!(start(&folder, old).end().success(), "a node that has left ran again");
        }
        let heir = join(&folder, &new, WALLET);
        assert_eq!(heir["reused"], true);
        assert_eq!(
            [&heir["key"], &heir["position"]],
            [&seats[index]["key"], &seats[index]["position"]]
        );
        nodes[7 + index] = start_member(&folder, &new);
        (seats[index], names[index]) = (heir, new);
        folder.run(&format!("wallet --dir {WALLET} send {payee} 1"));
    }
    assert_eq!(folder.synced_balance("payee"), 4 * TOKEN);
    assert_eq!(states(&folder, WALLET), ["here"; 3]);
    assert_eq!(tickets(&folder), 1);
}

#[test]
fn copies_of_a_keyring_give_a_seat_to_one_node_and_a_retired_seat_to_none() {
    let folder = Folder::new();
    found(&folder, 8);
    let _nodes = start_all(&folder, 8);
    let seat = folder.json(&format!("node keep --dir n7 --wallet {WALLET}"));
    // These have no money, so each either gets the seat or is refused.
    let copies = ["a", "b", "c", "backup"];
    for name in copies {
        folder.create_wallet(name, NETWORK);
        copy(&folder, &format!("{WALLET}/seats"), name);
    }
    folder.run("node leave --dir n7");
    assert_eq!(states(&folder, "a"), ["idle"]);
    let joins = thread::scope(|scope| {
        let folder = &folder;
        let run = |name| move || (name, folder.output(&join_line(&format!("by-{name}"), name)));
        ["a", "b", "c"].map(|name| scope.spawn(run(name))).map(|it| it.join().unwrap())
    });
    let winners = Vec::from_iter(joins.iter().filter(|(_, output)| output.status.success()));
    let [(winner, _)] = winners[..] else { panic!("{joins:?}") };

    // As if it were on another machine. It is not free before its first start, nor after it.
    fs::rename(folder.path(format!("by-{winner}")), folder.path("far")).unwrap();
    assert_eq!(states(&folder, "backup"), ["unstarted"]);
    folder.refuses(&join_line("early", "backup"), "was not paid");
    let mut far = start_member(&folder, "far");
    assert_eq!(states(&folder, "backup"), ["running"]);
    folder.refuses(&join_line("late", "backup"), "was not paid");
    let key = seat["key"].as_str().unwrap();
    folder.refuses(&format!("{} --seat {key}", join_line("named", "backup")), "that runs at");

    folder.run("node retire --yes --dir far");
    assert!(far.end().success());
    let kept = |name| fs::read_dir(folder.path(format!("{name}/seats"))).unwrap().count();
    assert_eq!([kept(*winner), kept("backup")], [0, 1]);
    folder.refuses(&join_line("after", "backup"), "was retired");
    assert_eq!([kept("backup") as u64, tickets(&folder)], [0, 0]);
}

#[test]
fn a_paused_node_keeps_its_seat_and_one_that_passed_for_dead_stops_when_it_wakes() {
    let folder = Folder::new();
    found(&folder, 9);
    let mut nodes = start_all(&folder, 9);
    let seat = folder.json(&format!("node keep --dir n8 --wallet {WALLET}"));
    folder.create_wallet("poor", NETWORK);
    copy(&folder, &format!("{WALLET}/seats"), "poor");
    nodes[8].signal(Signal::STOP);
    let members = || thistle_daemon::control::status(&folder.path("n0")).unwrap().node.members;
    wait_until("it is evicted", || members() == 8);
    assert_eq!(states(&folder, "poor"), ["here"]);
    folder.refuses(&join_line("refused", "poor"), "was not paid");

    fs::rename(folder.path("n8"), folder.path("far")).unwrap();
    assert_eq!(join(&folder, "heir", "poor")["key"], seat["key"]);
    let mut heir = start_member(&folder, "heir");
    fs::rename(folder.path("far"), folder.path("n8")).unwrap();
    nodes[8].signal(Signal::CONT);
    assert_eq!(nodes[8].end().code(), Some(1));
    assert!(nodes[8].log().contains("another copy of this node is running"));
    assert!(!heir.has_ended());
    folder.wait_until_sealed("heir");
}

#[test]
fn no_join_takes_a_seat_whose_node_was_told_to_retire_and_died_at_once() {
    let folder = Folder::new();
    found(&folder, 9);
    let mut nodes = start_all(&folder, 9);
    folder.create_wallet("poor", NETWORK);
    folder.run("node keep --dir n8 --wallet poor");
    // The node is not told while the network cannot be.
    nodes[..8].iter().for_each(|node| node.signal(Signal::STOP));
    let mut retire = folder.start("node retire --yes --dir n8", "retire.log");
    retire.wait_for_line("telling the network");
    assert_eq!(folder.json("node status --dir n8")["phase"], "member");
    nodes[8].kill();
    nodes[..8].iter().for_each(|node| node.signal(Signal::CONT));
    assert_eq!(retire.end().code(), Some(1));

    fs::rename(folder.path("n8"), folder.path("far")).unwrap();
    wait_until("it is evicted", || states(&folder, "poor") != ["silent"]);
    assert_eq!(states(&folder, "poor"), ["retiring"]);
    folder.refuses(&join_line("heir", "poor"), "was told to retire");
    folder.refuses("node keep --dir far --wallet poor", "is being retired");
    let mut far = start_member(&folder, "far");
    folder.run("node retire --yes --dir far");
    assert!(far.end().success() && states(&folder, "poor").is_empty());
}

#[test]
fn a_join_of_an_earlier_release_pays_only_when_told_and_its_seat_can_be_kept() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    // What release 0.1.0 leaves when it is killed while it pays.
    let address = free_address();
    folder.run(&format!("node init --dir old --listen {address}"));
    fs::remove_file(folder.path("old/marked")).unwrap();
    drop(thistle_store::DiskStore::open(folder.path("old/ticket")).unwrap());
    let line = format!("node join --dir old --wallet {WALLET} --listen {address}");
    for _ in 0..2 {
        folder.refuses(&line, "--same-wallet");
    }
    assert_eq!(folder.synced_balance(WALLET), 5000 * TOKEN);
    let seat = folder.json(&format!("{line} --same-wallet"));

    // What release 0.4.0 leaves when its join has ended.
    fs::remove_dir_all(folder.path(format!("{WALLET}/seats"))).unwrap();
    folder.refuses("node leave --dir old", "is not running");
    fs::remove_file(folder.path("old/keyring.toml")).unwrap();
    folder.run(&format!("node keep --dir old --wallet {WALLET}"));
    fs::remove_dir_all(folder.path("old")).unwrap();
    assert_eq!(states(&folder, WALLET), ["unstarted"]);

    let key = seat["key"].as_str().unwrap();
    let file = folder.path(format!("{WALLET}/seats/{key}.seat"));
    let intact = fs::read(&file).unwrap();
    fs::write(&file, [&intact[..60], &[!intact[60]], &intact[61..]].concat()).unwrap();
    folder.refuses(&join_line("heir", WALLET), "it is damaged");
    fs::write(&file, intact).unwrap();
    let heir = folder.json(&format!("{} --seat {key}", join_line("heir", WALLET)));
    assert_eq!(heir["position"], seat["position"]);
    let _heir = start_member(&folder, "heir");
    assert_eq!(tickets(&folder), 1);
}

#[test]
fn a_lost_keyring_and_a_join_that_fails_cost_no_seat() {
    let folder = Folder::new();
    found(&folder, 9);
    let _nodes = start_all(&folder, 9);
    let keep = |node: &str, wallet: &str| {
        folder.json(&format!("node keep --dir {node} --wallet {wallet}"))
    };
    folder.create_wallet("lost", NETWORK);
    for node in ["n7", "n8"] {
        keep(node, "lost");
    }
    for lost in ["lost/seats", "lost"] {
        fs::remove_dir_all(folder.path(lost)).unwrap();
        folder.refuses("node leave --dir n8", "lacks its seat");
    }
    assert_eq!(folder.json("node status --dir n8")["phase"], "member");
    folder.run("node leave --dir n7 --kept-elsewhere");
    folder.refuses("node leave --dir n7", "has left, but");

    let seat = keep("n8", WALLET);
    folder.run("node leave --dir n8");
    let heir = |name| join_line(name, WALLET);
    std::os::unix::fs::symlink("missing/volume", folder.path("unmounted")).unwrap();
    folder.refuses(&heir("unmounted/node"), "cannot make the folder");
    assert_eq!(folder.json(&heir("heir"))["key"], seat["key"]);
    let handed_over = NodeDirectory::open(folder.path("heir")).unwrap().handed_over().unwrap();
    assert_eq!(handed_over, Some(Stage::FOUNDER.left()));
}

#[test]
fn a_keyring_that_root_makes_belongs_to_the_wallets_user() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can give files away");
    }
    let (folder, user) = (Folder::new(), 12345);
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    chown(folder.path(WALLET), Some(user), Some(user)).unwrap();
    let seat = folder.json(&format!("node keep --dir n0 --wallet {WALLET}"));
    for name in ["seats".into(), format!("seats/{}.seat", seat["key"].as_str().unwrap())] {
        assert_eq!(fs::metadata(folder.path(WALLET).join(name)).unwrap().uid(), user);
    }
}

#[test]
fn a_join_of_the_first_release_that_has_lost_its_progress_pays_only_when_told() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let address = free_address();
    folder.run(&format!("node init --dir new --listen {address}"));
    // All that release 0.1.0 leaves beside `ticket/`, whether or not it has paid.
    fs::create_dir(folder.path("old")).unwrap();
    for file in ["node.key", "node.toml"] {
        fs::rename(folder.path("new").join(file), folder.path("old").join(file)).unwrap();
    }
    let line = format!("node join --dir old --wallet {WALLET} --listen {address}");
    folder.output(&line);
    assert_eq!(folder.synced_balance(WALLET), 5000 * TOKEN, "it may have paid twice");
    folder.refuses(&line, "--same-wallet");
}
