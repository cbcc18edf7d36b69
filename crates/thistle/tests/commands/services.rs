//! One bad node, disk, log reader or signal leaves a machine's other nodes alone.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use thistle_daemon::{Keyring, Lease, NodeDirectory, control};

use crate::many::{install, installed, supervise, upgrade};
use crate::operator::{configure, found, http, start, start_all};
use crate::support::{Folder, free_address, wait_until};

/// Founds 7 nodes, and links the first `count` into the folder `nodes`.
fn machine(count: usize) -> Folder {
    let folder = Folder::new();
    found(&folder, 7);
    fs::create_dir(folder.path("nodes")).unwrap();
    (0..count).for_each(|index| link(&folder, &format!("n{index}")));
    folder
}

fn link(folder: &Folder, name: &str) {
    symlink(folder.path(name), folder.path("nodes").join(name)).unwrap();
}

fn await_answer(folder: &Folder, name: &str) {
    wait_until("the node answers", || control::status(&folder.path(name)).is_ok());
}

fn launches(folder: &Folder, name: &str) -> u64 {
    let run = fs::read(folder.path("nodes/run.json")).unwrap_or_default();
    let run: Value = serde_json::from_slice(&run).unwrap_or_default();
    run["nodes"][name]["number"].as_u64().unwrap_or(0)
}

#[test]
fn the_unit_of_a_machine_starts_without_a_linked_disk() {
    let folder = machine(1);
    let optional = format!(" \"-{}\"", folder.path("n0").canonicalize().unwrap().display());
    assert!(folder.run("nodes service").contains(&optional), "the unit needs every disk");
}

#[test]
fn units_name_a_linked_program_by_its_link() {
    let folder = machine(1);
    symlink(env!("CARGO_BIN_EXE_thistle"), folder.path("thistle")).unwrap();
    for line in ["nodes service", "node service --dir n0"] {
        let unit = String::from_utf8(installed(&folder, line).output().unwrap().stdout).unwrap();
        let start = format!("ExecStart={:?} ", folder.path("thistle"));
        assert!(unit.contains(&start), "the link is resolved: {unit}");
    }
}

#[test]
fn a_hangup_ends_neither_a_node_nor_its_supervisor() {
    let folder = machine(1);
    for (line, name) in [("nodes run", "n0"), ("node run --dir n1", "n1")] {
        let mut process = folder.start(line, "run.log");
        await_answer(&folder, name);
        process.signal(Signal::HUP);
        let answers = control::status(&folder.path(name)).is_ok();
        process.signal(Signal::TERM);
        assert!(process.end().success() && answers, "SIGHUP ended `{line}`");
    }
}

#[test]
fn a_supervisor_whose_log_is_not_read_restarts_nodes_and_ends_when_told() {
    let folder = machine(1);
    link(&folder, "unmounted");
    let (_reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = folder.command("--supervised nodes run");
    let mut run = command.stdin(Stdio::piped()).stderr(OwnedFd::from(log)).spawn().unwrap();
    wait_until("it is started again", || launches(&folder, "unmounted") > 1);
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    wait_until("the supervisor ends", || run.try_wait().unwrap().is_some());
    assert!(run.wait().unwrap().success());
}

#[test]
fn scrapes_do_not_each_wait_for_a_node_that_hangs() {
    const SCRAPES: u32 = 8;
    let (folder, address) = (machine(2), free_address().to_string());
    // The supervisor asks whichever process has the directory.
    let hung = start(&folder, "n1");
    await_answer(&folder, "n1");
    let _run = supervise(&folder, &format!("--metrics {address}"));
    await_answer(&folder, "n0");
    let shows = |name: &str, up: u8| {
        let page = http(&address, b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n");
        page.contains(&format!("thistle_up{{node=\"{name}\"}} {up}\n"))
    };
    hung.signal(Signal::STOP);
    let began = Instant::now();
    assert!((0..SCRAPES).all(|_| shows("n1", 0)));
    assert!(began.elapsed() < SCRAPES * Duration::from_secs(4), "each scrape waits for it");
    wait_until("the other shows as up", || shows("n0", 1));
    hung.signal(Signal::CONT);
    wait_until("it shows as up again", || shows("n1", 1));
}

#[test]
fn an_upgrade_passes_over_nodes_that_were_failing_before_it() {
    let folder = machine(2);
    link(&folder, "unmounted");
    let mut others = start_all(&folder, 7);
    others.drain(..2);
    // This one is of another network, so that no group here lacks it.
    let (elsewhere, blocker) = (machine(0), TcpListener::bind(free_address()).unwrap());
    configure(&elsewhere, "n0", &format!("metrics = \"{}\"", blocker.local_addr().unwrap()));
    symlink(elsewhere.path("n0"), folder.path("nodes/broken")).unwrap();
    let _run = supervise(&folder, "--log info");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    wait_until("it keeps failing", || launches(&folder, "broken") > 2);
    install(&folder);
    let before = launches(&folder, "broken");
    wait_until("it has had the new program", || launches(&folder, "broken") > before);
    for restarted in [json!(["n0", "n1"]), json!([])] {
        let (report, complaint) = upgrade(&folder);
        let complaint = complaint.unwrap();
        assert_eq!(report["restarted"], restarted, "{complaint}");
        assert_eq!(report["passed_over"], json!(["broken", "unmounted"]), "{complaint}");
    }
}

#[test]
fn but_no_repeat_passes_over_one_that_an_upgrade_has_stopped() {
    let folder = machine(2);
    let mut others = start_all(&folder, 7);
    others.drain(..2);
    let _run = supervise(&folder, "--log info");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    let blocker = TcpListener::bind(free_address()).unwrap();
    configure(&folder, "n0", &format!("metrics = \"{}\"", blocker.local_addr().unwrap()));
    for _ in 0..2 {
        install(&folder);
        let complaint = upgrade(&folder).1.unwrap();
        assert_eq!(launches(&folder, "n1"), 1, "it costs another node: {complaint}");
        wait_until("it keeps failing", || launches(&folder, "n0") > 3);
    }
}

#[test]
fn the_backup_of_a_node_that_has_left_is_not_started() {
    let folder = machine(2);
    crate::stores::copy(&folder, "n0", "nodes/n0.bak");
    folder.write("n0/left", "");
    let _run = supervise(&folder, "--log info");
    wait_until("it has started its nodes", || launches(&folder, "n1") > 0);
    assert_eq!(launches(&folder, "n0.bak"), 0, "the backup runs");
}

#[test]
fn nor_is_that_of_a_node_with_a_mistake_in_its_settings() {
    let folder = machine(2);
    crate::stores::copy(&folder, "n0", "nodes/n0.bak");
    folder.write("n0/node.toml", "lisen = 1");
    let _run = supervise(&folder, "--log info");
    wait_until("it has started its nodes", || launches(&folder, "n1") > 0);
    assert_eq!(launches(&folder, "n0.bak"), 0, "the backup runs");
}

#[test]
fn nor_that_of_a_node_whose_disk_is_missing() {
    assert_backup_waits_for_the_disk(|_| ());
}

#[test]
fn even_if_its_seat_was_put_into_a_keyring_while_it_ran() {
    assert_backup_waits_for_the_disk(|folder| {
        let node = NodeDirectory::open(folder.path("n0")).unwrap();
        Lease::write(&node, &Keyring::beside(&folder.path("launch")).unwrap(), Some(1)).unwrap();
    });
}

fn assert_backup_waits_for_the_disk(while_it_runs: impl Fn(&Folder)) {
    let folder = machine(2);
    let mut run = supervise(&folder, "--log info");
    wait_until("it has started its nodes", || launches(&folder, "n1") > 0);
    while_it_runs(&folder);
    run.signal(Signal::TERM);
    run.end();
    crate::stores::copy(&folder, "n0", "nodes/n0.bak");
    fs::rename(folder.path("n0"), folder.path("unmounted")).unwrap();
    let _run = supervise(&folder, "--log info");
    wait_until("it misses the disk", || launches(&folder, "n0") > 1);
    assert_eq!(launches(&folder, "n0.bak"), 0, "the backup runs");
    fs::rename(folder.path("unmounted"), folder.path("n0")).unwrap();
    await_answer(&folder, "n0");
}

#[test]
fn a_node_whose_mount_point_is_empty_is_missed() {
    let folder = machine(0);
    fs::rename(folder.path("n0"), folder.path("nodes/n0")).unwrap();
    let mut run = supervise(&folder, "--log info");
    await_answer(&folder, "nodes/n0");
    run.signal(Signal::TERM);
    run.end();
    fs::rename(folder.path("nodes/n0"), folder.path("n0")).unwrap();
    for name in ["nodes/n0", "nodes/for-later"] {
        fs::create_dir(folder.path(name)).unwrap();
    }
    let output = folder.output("nodes list --json");
    let list: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(list["nodes"][0]["name"], "n0", "it has vanished");
    assert!(list["nodes"][1].is_null() && !output.status.success());
    let address = free_address().to_string();
    let _run = supervise(&folder, &format!("--metrics {address}"));
    wait_until("it is tried", || launches(&folder, "n0") > 0);
    let page = http(&address, b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n");
    assert!(page.contains("thistle_up{node=\"n0\"} 0"), "{page}");
}

#[test]
fn an_upgrade_passes_over_a_node_that_reached_nobody_before_it() {
    let (folder, elsewhere) = (machine(1), machine(0));
    let mut others = start_all(&folder, 7);
    others.remove(0);
    symlink(elsewhere.path("n0"), folder.path("nodes/a")).unwrap();
    let _run = supervise(&folder, "--log info");
    await_answer(&folder, "nodes/a");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    install(&folder);
    let output = installed(&folder, "nodes upgrade --json --timeout 40").output().unwrap();
    assert_eq!(launches(&folder, "n0"), 2, "it holds up the rest");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["passed_over"], launches(&folder, "a")), (&json!(["a"]), 2));
    assert!(!output.status.success());
}

#[test]
fn a_store_on_a_missing_disk_stops_neither_the_unit_nor_an_upgrade_that_knows_no_past() {
    let (folder, elsewhere) = (machine(1), machine(0));
    fs::remove_dir_all(elsewhere.path("n0/store")).unwrap();
    symlink(elsewhere.path("disk/store"), elsewhere.path("n0/store")).unwrap();
    symlink(elsewhere.path("n0"), folder.path("nodes/a")).unwrap();
    assert!(folder.run("nodes service").contains("disk/store"));
    let mut others = start_all(&folder, 7);
    others.remove(0);
    fs::rename(folder.path("nodes/a"), folder.path("a")).unwrap();
    let _run = supervise(&folder, "--log info");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    install(&folder);
    // Of a first failure the supervisor tells as little as that of 0.5.0 does of any.
    fs::rename(folder.path("a"), folder.path("nodes/a")).unwrap();
    wait_until("it is tried", || launches(&folder, "a") > 0);
    assert_eq!(upgrade(&folder).0, json!({"restarted": ["n0"], "passed_over": ["a"]}));
}

#[test]
fn a_dead_disk_keeps_down_no_later_tenant_of_its_seat() {
    let folder = machine(2);
    crate::stores::copy(&folder, "n0", "next");
    fs::remove_dir_all(folder.path("next/store")).unwrap();
    let keyring = Keyring::beside(&folder.path("launch")).unwrap();
    for (name, tenancy) in [("n0", 1), ("next", 2)] {
        let node = NodeDirectory::open(folder.path(name)).unwrap();
        Lease::write(&node, &keyring, Some(tenancy)).unwrap();
    }
    let mut run = supervise(&folder, "--log info");
    wait_until("it has started its nodes", || launches(&folder, "n1") > 0);
    run.signal(Signal::TERM);
    run.end();
    fs::remove_dir_all(folder.path("n0")).unwrap();
    link(&folder, "next");
    let _run = supervise(&folder, "--log info");
    wait_until("it misses the disk", || launches(&folder, "n0") > 0);
    assert!(launches(&folder, "next") > 0, "the successor is kept down");
}

#[test]
fn a_node_that_has_left_keeps_down_no_successor_that_has_lost_its_store() {
    let folder = machine(2);
    crate::stores::copy(&folder, "n0", "nodes/next");
    crate::stores::copy(&folder, "n0", "nodes/bak");
    let open = |name| NodeDirectory::open(folder.path("nodes").join(name)).unwrap();
    for (name, tenancy) in [("n0", 1), ("bak", 1), ("next", 2)] {
        Lease::write(&open(name), &Keyring::beside(&folder.path("launch")).unwrap(), Some(tenancy))
            .unwrap();
    }
    open("next").note_moved().unwrap();
    fs::remove_dir_all(folder.path("nodes/bak/store")).unwrap();
    fs::remove_dir_all(folder.path("nodes/next/store")).unwrap();
    folder.write("n0/left", "");
    fs::rename(folder.path("nodes/next"), folder.path("next")).unwrap();
    let _run = supervise(&folder, "--log info");
    wait_until("it has started its nodes", || launches(&folder, "n1") > 0);
    assert_eq!(launches(&folder, "bak"), 0, "a backup without a store runs");
    fs::rename(folder.path("next"), folder.path("nodes/next")).unwrap();
    wait_until("the successor is started", || launches(&folder, "next") > 0);
}

#[test]
fn the_unit_names_a_missing_disk_by_a_plain_path() {
    let folder = machine(0);
    symlink("../disk/n0", folder.path("nodes/n0")).unwrap();
    let plain = folder.path("n0").canonicalize().unwrap().with_file_name("disk").join("n0");
    assert!(folder.run("nodes service").contains(plain.to_str().unwrap()), "systemd ignores it");
}

#[test]
fn no_repeat_for_all_passes_over_an_idle_node_that_has_this_program() {
    let (folder, elsewhere) = (machine(1), machine(0));
    let mut others = start_all(&folder, 7);
    others.remove(0);
    symlink(elsewhere.path("n0"), folder.path("nodes/a")).unwrap();
    let _run = supervise(&folder, "--log info");
    await_answer(&folder, "nodes/a");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    installed(&folder, "nodes upgrade --all --timeout 10").output().unwrap();
    assert_eq!(launches(&folder, "n0"), 1, "it costs another node");
}
