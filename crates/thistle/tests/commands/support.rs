//! Running the program in a temporary folder.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::TempDir;

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);
pub const TOKEN: u64 = 1_000_000;

pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A loopback address that no other test is given, in this process or another, and whose port the
/// system does not hand to clients.
pub fn free_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(5000);
    let host = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let ports = std::iter::repeat_with(|| NEXT_PORT.fetch_add(1, Ordering::Relaxed)).take(1000);
    let mut addresses = ports.map(|port| SocketAddr::from((host, port)));
    addresses.find(|address| UdpSocket::bind(address).is_ok()).unwrap()
}

/// A working directory. Command lines are split at spaces.
pub struct Folder(TempDir, Mutex<Vec<TcpListener>>);

impl Folder {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap(), Mutex::default())
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_thistle"));
        command.args(line.split(' ')).current_dir(&self.0).stdin(Stdio::null());
        command.env("THISTLE_PASSPHRASE", "test").env("TMPDIR", self.0.path());
        command.env(thistle_daemon::BOARDS_VARIABLE, self.0.path().join("boards"));
        command
    }

    pub fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// The standard output of a command that must succeed.
    pub fn run(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.output(line);
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "`{line}` failed:\n{stdout}\n{stderr}");
        stdout
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    /// What `node status` prints. It must exit 1 if that tells of a stalled cell, and otherwise 0.
    pub fn status(&self, node: &str) -> String {
        let Output { status, stdout, stderr } = self.output(&format!("node status --dir {node}"));
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        let has_stalls = stdout.contains(" is stalled.") || stdout.contains(" cells are stalled.");
        assert_eq!(status.code(), Some(has_stalls.into()), "{stdout}\n{stderr}");
        assert_eq!(stderr.contains("cells are stalled"), has_stalls, "{stdout}\n{stderr}");
        stdout
    }

    /// Checks that a command fails, with nothing left that may pay, and says `cause`.
    #[track_caller]
    pub fn refuses(&self, line: &str, cause: &str) {
        self.fails(line, &[1, 2], cause);
    }

    /// Checks that a command fails with the exit code after which a payment may yet be made, and says `cause`.
    #[track_caller]
    pub fn leaves_open(&self, line: &str, cause: &str) {
        self.fails(line, &[3], cause);
    }

    #[track_caller]
    fn fails(&self, line: &str, codes: &[i32], cause: &str) {
        let Output { status, stderr, .. } = self.output(line);
        let complaint = String::from_utf8(stderr).unwrap();
        let has_code = status.code().is_some_and(|it| codes.contains(&it));
        assert!(has_code, "`{line}` ended with {status}, not {codes:?}:\n{complaint}");
        assert!(complaint.contains(cause), "`{line}` did not say {cause:?}, but:\n{complaint}");
    }

    /// Starts a command that writes all its output to the file `log`.
    pub fn start(&self, line: &str, log: &str) -> Process {
        Process::start(self.command(&format!("--supervised {line}")), self.path(log))
    }

    /// Builds `failing_disk.c`, and returns the library to preload.
    pub fn failing_disk(&self) -> PathBuf {
        self.shim(include_str!("failing_disk.c"))
    }

    /// Builds the C `source`, and returns the library to preload.
    pub fn shim(&self, source: &str) -> PathBuf {
        self.write("shim.c", source);
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"]).current_dir(&self.0);
        assert!(compiler.status().unwrap().success());
        self.path("shim.so")
    }

    /// Starts or resumes a devnet of 7 nodes in the folder `name`.
    pub fn devnet(&self, name: &str) -> Devnet {
        let mut devnet = self.start(&format!("devnet --nodes 7 --dir {name}"), "devnet.log");
        devnet.wait_for_line("ready:");
        self.keep_ports(name);
        Devnet(devnet)
    }

    /// Keeps a running devnet's ports from other devnets while this folder lasts: see `src/ports.rs`.
    pub fn keep_ports(&self, name: &str) {
        let founders = self.read(&format!("{name}/founders.toml"));
        let addresses = founders.split('"').flat_map(str::parse::<SocketAddr>);
        let twins = Vec::from_iter(addresses.map(|at| (at.ip(), at.port() - at.port() % 20 + 1)));
        assert!(!twins.is_empty(), "no address in:\n{founders}");
        // Binding fails for a block that is kept already.
        self.1.lock().unwrap().extend(twins.into_iter().flat_map(TcpListener::bind));
    }

    /// Makes a wallet, and returns its address.
    pub fn create_wallet(&self, name: &str, network: &str) -> String {
        let created = self.json(&format!("wallet --dir {name} create --network {network}"));
        created["address"].as_str().unwrap().to_owned()
    }

    pub fn synced_balance(&self, wallet: &str) -> u64 {
        self.run(&format!("wallet --dir {wallet} sync"));
        self.json(&format!("wallet --dir {wallet} balance"))["spendable"].as_u64().unwrap()
    }

    pub fn wait_until_sealed(&self, node: &str) {
        wait_until(&format!("{node} is a sealed member"), || self.is_sealed(node));
    }

    pub fn is_sealed(&self, node: &str) -> bool {
        let status = thistle_daemon::control::status(&self.path(node));
        status.is_ok_and(|status| status.node.is_serving())
    }
}

/// A running devnet, whose nodes have all ended once this is dropped.
pub struct Devnet(Process);

impl Drop for Devnet {
    fn drop(&mut self) {
        self.0.signal(Signal::TERM);
        self.0.end();
    }
}

/// A child that is killed when this is dropped.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    pub fn start(mut command: Command, log: PathBuf) -> Self {
        let file = File::create(&log).unwrap();
        command.stdin(Stdio::piped()).stdout(file.try_clone().unwrap()).stderr(file);
        Self { child: command.spawn().unwrap(), log }
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub fn wait_for_line(&mut self, text: &str) {
        wait_until(&format!("{} has {text:?}", self.log.display()), || {
            let has_ended = self.has_ended();
            let is_there = self.log().contains(text);
            assert!(is_there || !has_ended, "it ended without {text:?}:\n{}", self.log());
            is_there
        });
    }

    /// A process goes on for a moment after `STOP` is sent, so this waits until it has stopped.
    pub fn signal(&self, signal: Signal) {
        let id = Pid::from_child(&self.child);
        kill_process(id, signal).unwrap();
        if signal == Signal::STOP {
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(id), until).unwrap();
        }
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub fn end(&mut self) -> ExitStatus {
        wait_until("the process ends", || self.has_ended());
        self.child.wait().unwrap()
    }

    pub fn kill(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
