//! Node processes, each of the present release or of the next.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use thistle_daemon::{Config, Founding, NodeDirectory, control};
use thistle_money::{Amount, Output};
use thistle_node::{LevelStatus, Status};
use thistle_overlay::Quorum;
use thistle_store::DiskStore;

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    Present,
    Next,
}

pub struct Fleet {
    pub founding: Founding,
    nodes: Vec<NodeDirectory>,
    processes: BTreeMap<usize, Child>,
    began: Instant,
    _folder: TempDir,
}

impl Fleet {
    pub fn start(size: u8, outputs: Vec<Output>) -> Self {
        let (folder, [.., high, low]) =
            (tempfile::tempdir().unwrap(), std::process::id().to_be_bytes());
        let create = |number: u8| {
            let address = ([127, 126, low, number + 1], 9000 + u16::from(high));
            let path = folder.path().join(number.to_string());
            NodeDirectory::create(path, &Config::new(address.into())).unwrap()
        };
        let nodes = Vec::from_iter((0..size).map(create));
        let peers = Vec::from_iter(nodes.iter().map(NodeDirectory::peer));
        let founding = Founding::new(Quorum::default(), Amount::TOKEN, &peers, outputs).unwrap();
        founding.install(&nodes).unwrap();
        let mut fleet = Self {
            founding,
            nodes,
            processes: BTreeMap::new(),
            began: Instant::now(),
            _folder: folder,
        };
        (0..peers.len()).for_each(|number| fleet.launch(number, Release::Present));
        fleet.wait_until("all serve", 0..peers.len(), |status, _| status.is_serving());
        fleet
    }

    fn log_path(&self, number: usize) -> PathBuf {
        self.nodes[number].path().join("log")
    }

    fn launch(&mut self, number: usize, release: Release) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_thistle-next"));
        command.args(["--supervised", "--grace-s", "18", "--dir"]).arg(self.nodes[number].path());
        command.args((release == Release::Present).then_some("--present"));
        command.stdin(Stdio::piped()).stderr(File::create(self.log_path(number)).unwrap());
        assert!(self.processes.insert(number, command.spawn().unwrap()).is_none());
    }

    /// Starts a stopped node, and waits until it serves.
    pub fn run(&mut self, number: usize, release: Release) {
        self.launch(number, release);
        self.wait_until(&format!("node {number} serves"), [number], |status, _| {
            status.is_serving()
        });
    }

    /// Starts a stopped node that must fail, and returns what it said.
    pub fn complaint(&mut self, number: usize, release: Release) -> String {
        self.launch(number, release);
        let (child, start) = (self.processes.get_mut(&number).unwrap(), Instant::now());
        while child.try_wait().unwrap().is_none() {
            assert!(start.elapsed() < PATIENCE, "node {number} runs");
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(!self.processes.remove(&number).unwrap().wait().unwrap().success());
        fs::read_to_string(self.log_path(number)).unwrap()
    }

    /// Returns how many records it has in the present format, and in the next.
    pub fn stop(&mut self, number: usize) -> [usize; 2] {
        let mut child = self.processes.remove(&number).unwrap();
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        assert!(child.wait().unwrap().success());
        thistle_next::count_rows(&DiskStore::open(self.nodes[number].store_path()).unwrap())
            .unwrap()
    }

    /// Waits until `holds` has been true of each of `numbers`.
    pub fn wait_until(
        &self,
        what: &str,
        numbers: impl IntoIterator<Item = usize>,
        holds: impl Fn(&Status, LevelStatus) -> bool,
    ) {
        let start = Instant::now();
        for number in numbers {
            loop {
                let status = control::status(self.nodes[number].path());
                assert!(status.iter().all(|it| it.damaged_stores.is_empty()));
                if status.as_ref().is_ok_and(|it| holds(&it.node, it.node.level.unwrap())) {
                    break;
                }
                let log = || fs::read_to_string(self.log_path(number)).unwrap();
                assert!(start.elapsed() < PATIENCE, "not so: {what}\n{status:?}\n{}", log());
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        println!("{:5.1} s: {what}", self.began.elapsed().as_secs_f64());
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.processes.values_mut().for_each(|child| drop((child.kill(), child.wait())));
    }
}
