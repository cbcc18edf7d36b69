//! What runs for good beside the nodes: a following audit, a machine's supervisor and a devnet.

use std::fs;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use thistle_daemon::control;

use crate::many::{install, installed, supervise};
use crate::operator::{NETWORK, found, http, start_all};
use crate::support::{Folder, Process, free_address, wait_until};

/// For what would otherwise wait for good, so that the test can tidy up before it fails.
fn comes_soon(mut condition: impl FnMut() -> bool) -> bool {
    let end = Instant::now() + Duration::from_secs(15);
    while !condition() && Instant::now() < end {
        std::thread::sleep(Duration::from_millis(100));
    }
    condition()
}

fn network() -> (Vec<Process>, Folder) {
    let folder = Folder::new();
    found(&folder, 7);
    (start_all(&folder, 7), folder)
}

/// The rounds that the audit with these metrics has finished.
fn rounds(address: &str) -> u64 {
    if std::net::TcpStream::connect(address).is_err() {
        return 0;
    }
    let page = http(address, b"GET /metrics HTTP/1.1\r\n\r\n");
    let count = page.lines().find_map(|it| it.strip_prefix("thistle_audit_rounds_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn a_following_audit_outlives_a_hangup() {
    let ((_nodes, folder), address) = (network(), free_address().to_string());
    let line = format!("audit --network {NETWORK} --follow --metrics {address}");
    let mut audit = folder.start(&line, "audit.log");
    audit.wait_for_line("Sound");
    audit.signal(Signal::HUP);
    let before = rounds(&address);
    wait_until("it has gone on", || {
        assert!(!audit.has_ended(), "SIGHUP has ended it");
        rounds(&address) > before + 1
    });
}

#[test]
fn health_and_metrics_answer_head_and_ignore_a_query() {
    let (folder, address) = (Folder::new(), free_address().to_string());
    found(&folder, 7);
    crate::operator::configure(&folder, "n0", &format!("metrics = \"{address}\""));
    let _nodes = start_all(&folder, 7);
    let ask = |line: &str| http(&address, format!("{line} HTTP/1.1\r\n\r\n").as_bytes());
    for (line, status, end) in [
        ("GET /health?t=1", "200", "\r\n\r\nwell\n"),
        ("HEAD /health", "200", "Content-Length: 5\r\nConnection: close\r\n\r\n"),
        ("HEAD /metrics?t=1", "200", "\r\n\r\n"),
        ("HEAD /other?/health", "404", "\r\n\r\n"),
        ("POST /health", "404", "are served\n"),
    ] {
        wait_until(&format!("`{line}` gives {status}"), || {
            let answer = ask(line);
            answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.ends_with(end)
        });
    }
}

#[test]
fn a_following_audit_goes_on_while_nobody_reads_its_output() {
    let ((_nodes, folder), address) = (network(), free_address().to_string());
    let (mut reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let line = format!("--supervised audit --network {NETWORK} --follow --metrics {address}");
    let mut audit =
        folder.command(&line).stdin(Stdio::piped()).stdout(OwnedFd::from(log)).spawn().unwrap();
    wait_until("a round has ended", || rounds(&address) > 0);
    let goes_on = comes_soon(|| rounds(&address) > 1);
    std::thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
    wait_until("it goes on for a reader", || rounds(&address) > 1);
    let _ = (audit.kill(), audit.wait());
    assert!(goes_on, "it waits for its reader");
}

#[test]
fn a_following_audit_takes_the_network_file_that_it_asks_for() {
    let (_nodes, folder) = network();
    let current = folder.read(NETWORK);
    folder.write("launch/own.toml", &with_moved_seeds(&current, 7));
    let follow = || folder.start("audit --network launch/own.toml --follow", "audit.log");
    let mut audit = follow();
    audit.wait_for_line("put it at launch/own.toml");
    folder.write("launch/own.toml", &current);
    let has_taken = comes_soon(|| audit.log().contains("Sound"));
    audit.kill();
    follow().wait_for_line("Sound");
    assert!(has_taken, "it keeps the old seeds");
}

#[test]
fn a_following_audit_that_restarts_has_kept_new_seeds() {
    let (_nodes, folder) = network();
    folder.write("launch/own.toml", &with_moved_seeds(&folder.read(NETWORK), 3));
    let follow = || folder.start("audit --network launch/own.toml --follow", "audit.log");
    let mut audit = follow();
    wait_until("it has new seeds", || {
        folder.path("launch/audit-cache/renewed-seeds.toml").exists()
    });
    audit.kill();
    folder.write("launch/own.toml", &with_moved_seeds(&folder.read(NETWORK), 7));
    follow().wait_for_line("Sound");
}

fn with_moved_seeds(file: &str, count: usize) -> String {
    let mut moves = 0..count;
    let moved = |word: &str| match word.parse::<std::net::SocketAddr>() {
        Ok(_) if moves.next().is_some() => free_address().to_string(),
        _ => word.to_owned(),
    };
    Vec::from_iter(file.split('"').map(moved)).join("\"")
}

fn link(folder: &Folder, names: &[&str]) {
    fs::create_dir(folder.path("nodes")).unwrap();
    for name in names {
        symlink(folder.path(name), folder.path("nodes").join(name)).unwrap();
    }
}

/// A read of a pipe that nobody writes waits as one of a hung mount does.
#[test]
fn a_supervisor_starts_a_node_while_the_disk_of_another_hangs() {
    let folder = Folder::new();
    found(&folder, 7);
    link(&folder, &["n0", "n1"]);
    let [key, aside] = ["n0/node.key", "key"].map(|name| folder.path(name));
    fs::rename(&key, &aside).unwrap();
    assert!(Command::new("mkfifo").args(["-m", "600"]).arg(&key).status().unwrap().success());
    let pipe = fs::File::options().read(true).write(true).open(&key).unwrap();
    let _run = supervise(&folder, "--log info");
    let answers = || control::status(&folder.path("n1")).is_ok();
    wait_until("it starts beside the hung disk", answers);
    let listed = folder.command("nodes list").output().unwrap();
    let listed = String::from_utf8(listed.stdout).unwrap();
    assert!(listed.contains("n0: ") && listed.contains("disk does not answer"), "{listed}");
    fs::rename(&aside, &key).unwrap();
    drop(pipe);
    wait_until("the other starts once it answers", || control::status(&folder.path("n0")).is_ok());
}

#[test]
fn an_upgrade_passes_over_a_node_whose_settings_cannot_be_read_for_a_hung_disk() {
    let (mut nodes, folder) = network();
    nodes.remove(0);
    link(&folder, &["n0"]);
    let _run = supervise(&folder, "--log info");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    install(&folder);
    let settings = folder.path("n0/node.toml");
    fs::remove_file(&settings).unwrap();
    assert!(Command::new("mkfifo").arg(&settings).status().unwrap().success());
    let mut upgrade = installed(&folder, "nodes upgrade").stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the upgrade ends", || upgrade.try_wait().unwrap().is_some());
    let said = String::from_utf8(upgrade.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("passed over") && said.contains("disk does not answer"), "{said}");
}

#[test]
fn an_upgrade_replaces_the_supervisor_or_says_that_it_needs_a_restart() {
    let (mut nodes, folder) = network();
    nodes.remove(0);
    link(&folder, &["n0"]);
    let _run = supervise(&folder, "--log info");
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    install(&folder);
    let mut said = String::new();
    wait_until("the upgrade passes", || {
        let output = installed(&folder, "nodes upgrade").output().unwrap();
        said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        output.status.success()
    });
    let replaced = folder.path("").canonicalize().unwrap().join("thistle (deleted)");
    let mut processes = fs::read_dir("/proc").unwrap().flatten();
    let is_old =
        processes.any(|it| fs::read_link(it.path().join("exe")).is_ok_and(|it| it == replaced));
    assert!(!is_old || said.contains("service"), "the old program runs on, unmentioned: {said}");
}

#[test]
fn a_devnet_that_0_5_0_ran_last_resumes() {
    let folder = Folder::new();
    drop(folder.devnet("net"));
    for index in 0..7 {
        // A mark of 0.5.0 lacks the last slash of its path, which one byte follows.
        let mark = folder.path(format!("net/nodes/{index}/store/origin"));
        let own = fs::read(&mark).unwrap();
        fs::write(&mark, [&own[..own.len() - 2], b"_\0"].concat()).unwrap();
        assert!(thistle_daemon::NodeDirectory::was_run_by_0_5_0(
            &folder.path(format!("net/nodes/{index}"))
        ));
    }
    let _devnet = folder.devnet("net");
    let alice = folder.create_wallet("alice", "net/network.toml");
    folder.run(&format!("wallet --dir net/treasury send {alice} 1"));
}
