//! `thistle nodes`: a folder of nodes, under one command.

use std::fs;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use thistle_daemon::control;

use crate::operator::{NETWORK, found, http, start_all};
use crate::support::{Folder, Process, TOKEN, free_address, wait_until};

const WALLET: &str = "launch/treasury";

/// Puts a fresh copy of the program in place, as an upgrade does.
pub fn install(folder: &Folder) {
    let mut install = Command::new("install");
    install.arg(env!("CARGO_BIN_EXE_thistle")).arg(folder.path("thistle"));
    assert!(install.status().unwrap().success());
}

pub fn installed(folder: &Folder, line: &str) -> Command {
    let mut command = Command::new(folder.path("thistle"));
    command.args(line.split(' ')).current_dir(folder.path(""));
    command
}

pub fn supervise(folder: &Folder, options: &str) -> Process {
    install(folder);
    let command = installed(folder, &format!("--supervised nodes run {options}"));
    Process::start(command, folder.path("nodes.log"))
}

/// Gives its report, and its complaint if it failed.
pub fn upgrade(folder: &Folder) -> (Value, Option<String>) {
    let output = installed(folder, "nodes upgrade --json").output().unwrap();
    let complaint = (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap());
    (serde_json::from_slice(&output.stdout).unwrap_or_default(), complaint)
}

fn column(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

#[test]
fn nodes_are_added_watched_paid_and_ended_together_and_no_seat_is_bought_twice() {
    let folder = Folder::new();
    found(&folder, 7);
    let _founders = start_all(&folder, 7);
    let (operator, funds) = (folder.create_wallet("mine", NETWORK), folder.synced_balance(WALLET));
    let at = |port| SocketAddr::new(free_address().ip(), port);
    let _stranger = UdpSocket::bind(at(4001)).unwrap();
    let add = |total: u8| {
        let place = format!("--listen {} --payout-address {operator}", at(4000));
        format!("nodes add --total {total} --wallet {WALLET} {place}")
    };
    let mut interrupted = folder.start(&add(3), "add.log");
    interrupted.wait_for_line("node 4002:\na ticket costs");
    interrupted.kill();
    let mut run = supervise(&folder, &format!("--json --metrics {}", at(4000)));
    assert_eq!(folder.json(&add(3))["total"], 3);
    assert_eq!(folder.json(&add(3)), json!({"added": [], "total": 3}));
    let names = ["4000", "4002", "4003"];
    names.iter().for_each(|name| folder.wait_until_sealed(&format!("nodes/{name}")));
    assert_eq!(folder.synced_balance(WALLET), funds - 3 * 100 * TOKEN);
    folder.refuses("nodes run", "another `thistle nodes run`");
    folder.refuses("nodes list --dir n0", "is one node's directory");
    let event: Value = run.log().lines().next_back().unwrap().parse().unwrap();
    assert!(names.contains(&event["node"].as_str().unwrap()), "{event}");

    let page = http(&at(4000).to_string(), b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n");
    let members = names.map(|name| format!("thistle_member{{node=\"{name}\"}} 1\n")).concat();
    assert!(page.contains(&format!("# TYPE thistle_member gauge\n{members}#")), "{page}");
    assert!(page.contains("thistle_build_info{node=\"4003\",version=\""), "{page}");

    folder.write("pay.csv", &folder.run("node members --dir nodes/4000 --amount 2"));
    folder.run(&format!("wallet --dir {WALLET} payout pay.csv --id march"));
    folder.run(&format!("wallet --dir {WALLET} send {operator} 50"));
    folder.refuses("nodes leave 4000 4001", "has no node \"4001\"");
    folder.refuses("nodes retire --all", "3 seats are lost for good");
    assert_eq!(folder.json("nodes retire 4002 --yes"), json!({"retired": ["4002"], "failed": []}));
    let list = folder.json("nodes list --wallet mine");
    assert_eq!(column(&list["nodes"], "phase"), json!(["member", "retired", "member"]));
    assert_eq!(column(&list["nodes"], "earned"), json!(vec![2 * TOKEN; 3]));
    assert_eq!(list["earned"], 6 * TOKEN);

    assert_eq!(folder.json("nodes leave --all")["left"], json!(["4000", "4003"]));
    let added = &folder.json(&add(2))["added"];
    assert_eq!(
        (column(added, "name"), column(added, "reused")),
        (json!(["4004", "4005"]), json!([true, true]))
    );
    folder.wait_until_sealed("nodes/4005");
    run.signal(Signal::TERM);
    assert!(run.end().success());
    folder.refuses("nodes list", "2 of the 5 nodes do not answer");
}

#[test]
fn an_upgrade_restarts_each_node_once_stalls_no_cell_and_ends_at_the_first_failure() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut others = start_all(&folder, 7);
    others.drain(..4);
    fs::create_dir(folder.path("nodes")).unwrap();
    let names = ["n0", "n1", "n2", "n3"];
    for name in names {
        std::os::unix::fs::symlink(folder.path(name), folder.path("nodes").join(name)).unwrap();
    }
    folder.refuses("nodes upgrade", "is not running");
    let unit = folder.run("nodes service");
    assert!(unit.contains(" nodes run ") && unit.contains("/n3\"\n"), "{unit}");
    let _run = supervise(&folder, "--log info");
    let all_serve = || (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    all_serve();
    folder.refuses("nodes upgrade", "install this program there");
    assert_eq!(upgrade(&folder), (json!({"restarted": [], "passed_over": []}), None));

    // A mark of 0.5.0 lacks the last slash of its path, which one byte follows.
    let mark = folder.path("n3/store/origin");
    let own = fs::read(&mark).unwrap();
    fs::write(&mark, [&own[..own.len() - 2], b"_\0"].concat()).unwrap();
    assert!(upgrade(&folder).1.unwrap().contains("from backups: n3. Install 0.6.0"));
    assert!(installed(&folder, "nodes upgrade --as-copies").output().unwrap().status.success());
    fs::write(&mark, own).unwrap();

    install(&folder);
    let blocker = TcpListener::bind(free_address()).unwrap();
    let setting = format!("metrics = \"{}\"", blocker.local_addr().unwrap());
    crate::operator::configure(&folder, "n1", &setting);
    let complaint = upgrade(&folder).1.unwrap();
    assert!(
        complaint.contains("node n1 has not come back") && complaint.contains("metrics"),
        "{complaint}"
    );
    assert!(!complaint.contains("node n2"), "{complaint}");
    let again = upgrade(&folder).1.unwrap();
    assert!(again.contains("node n1 has not come back") && !again.contains("node n2"), "{again}");
    wait_until("the list says why", || {
        String::from_utf8_lossy(&folder.output("nodes list").stdout).contains("n1: It has failed")
    });
    drop(blocker);
    all_serve();
    assert_eq!(upgrade(&folder), (json!({"restarted": ["n2", "n3"], "passed_over": []}), None));

    install(&folder);
    others.truncate(1);
    let (report, complaint) = upgrade(&folder);
    assert_eq!(report, json!({"restarted": [], "passed_over": names}));
    assert!(complaint.unwrap().contains("would stall"));
    assert!(
        names.iter().all(|name| control::status(&folder.path(name)).unwrap().node.is_serving())
    );
}

#[test]
fn of_two_directories_with_one_key_only_the_one_that_last_ran_is_started() {
    let folder = Folder::new();
    found(&folder, 7);
    fs::create_dir(folder.path("nodes")).unwrap();
    // The backup's name comes first.
    crate::stores::copy(&folder, "n0", "nodes/0");
    fs::rename(folder.path("n0"), folder.path("nodes/real")).unwrap();
    let _run = supervise(&folder, "--log info");
    wait_until("it has started its nodes", || folder.path("nodes/run.json").exists());
    let run: Value = fs::read_to_string(folder.path("nodes/run.json")).unwrap().parse().unwrap();
    let started = Vec::from_iter(run["nodes"].as_object().unwrap().keys());
    assert_eq!(started, ["real"], "the backup is started");
    let list = String::from_utf8(folder.output("nodes list").stdout).unwrap();
    assert!(list.contains("0: It has the same key as real"), "{list}");
}

#[test]
fn a_folder_that_has_lost_its_nodes_is_not_well() {
    let (folder, address) = (Folder::new(), free_address().to_string());
    fs::create_dir(folder.path("nodes")).unwrap();
    let _run = supervise(&folder, &format!("--metrics {address}"));
    wait_until("it listens", || std::net::TcpStream::connect(&address).is_ok());
    let get = |path| http(&address, format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes());
    let health = get("/health");
    assert!(health.starts_with("HTTP/1.1 503") && health.contains("no node to run"), "{health}");
    assert!(get("/metrics").ends_with("\nthistle_up 0\n"));
    folder.refuses("nodes list", "has no node");
}
