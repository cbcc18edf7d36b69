//! One running node process.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Sender},
    },
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal, waitid,
};
use serde::{Deserialize, Serialize};

use crate::{
    Usage,
    instruction_count::Given,
    node_process::{Instructions, Status},
    traffic::Dial,
};

/// The two threads for each node only move lines.
const STACK_BYTES: usize = 256 << 10;

/// What a node tells the lab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// Later news is from a new process.
    Started,
    Status(Status),
    /// It exited by itself, with success.
    Exited,
    /// It ended in any other way that the lab did not cause. With the end of its log.
    Crashed(String),
    /// The site of which this is the first node no longer answers.
    SiteLost,
    /// It answers again.
    SiteBack,
}

pub struct Process {
    child: Child,
    dial: Dial,
    /// A thread writes these, since a paused node's pipe can fill.
    instructions: Sender<String>,
    given: Given,
    listener: Option<JoinHandle<()>>,
    is_doomed: Arc<AtomicBool>,
}

impl Process {
    /// The node dies with the calling thread.
    pub fn start(
        program: &Path,
        directory: &Path,
        tell: impl Fn(News) + Send + 'static,
    ) -> Result<Self> {
        let (log, dial, given) = (directory.join("log"), Dial::new()?, Given::new()?);
        let mut child = Command::new(program)
            .arg("node-process")
            .arg(directory)
            .arg(dial.path())
            .arg(given.path())
            // Runs with one seed have one network id.
            .env(thistle_daemon::BOARDS_VARIABLE, directory.with_file_name("boards"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&log)?)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        let (mut input, output) =
            child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (instructions, lines) = mpsc::channel::<String>();
        let small_thread = || thread::Builder::new().stack_size(STACK_BYTES);
        small_thread()
            .spawn(move || lines.iter().try_for_each(|line| input.write_all(line.as_bytes())))?;
        let is_doomed = Arc::new(AtomicBool::new(false));
        let (id, was_doomed) = (Pid::from_child(&child), Arc::clone(&is_doomed));
        let listener = small_thread().spawn(move || {
            let statuses = BufReader::new(output).lines().map_while(Result::ok);
            statuses
                .filter_map(|line| serde_json::from_str(&line).ok())
                .for_each(|status| tell(News::Status(status)));
            if !was_doomed.load(Ordering::SeqCst) {
                tell(ending(id, log));
            }
        })?;
        Ok(Self { child, dial, instructions, given, listener: Some(listener), is_doomed })
    }

    /// The conditions hold for every datagram that is sent after this returns.
    pub fn instruct(&self, instructions: &Instructions) {
        // A node that has exited needs none.
        _ = self
            .instructions
            .send(serde_json::to_string(instructions).expect("they are valid JSON") + "\n");
        self.given.add_one();
    }

    /// Returns once the process has stopped.
    pub fn pause(&self) -> Result<()> {
        let id = Pid::from_child(&self.child);
        kill_process(id, Signal::STOP)?;
        waitid(
            WaitId::Pid(id),
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
        )?;
        Ok(())
    }

    pub fn resume(&self) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), Signal::CONT)?)
    }

    pub fn usage(&self) -> Usage {
        Usage { sent: self.dial.read(), ..Usage::of(self.child.id()) }
    }

    /// Sends SIGKILL and does not wait, so that many can die at once. Dropping waits.
    pub fn kill(&mut self) {
        self.is_doomed.store(true, Ordering::SeqCst);
        _ = self.child.kill();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        // Its last news must be out before a successor's first.
        _ = self.listener.take().map(JoinHandle::join);
        _ = self.child.wait();
    }
}

/// Becomes `program`, which dies with the thread that started this process. Returns only if it cannot.
pub fn run_tethered(program: &Path, arguments: &[OsString]) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    Err(Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot start {}", program.display()))
}

/// Leaves the process unreaped, so that its CPU time can still be read.
fn ending(id: Pid, log: PathBuf) -> News {
    let status =
        waitid(WaitId::Pid(id), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).ok().flatten();
    let cause = match status.map(|status| (status.exit_status(), status.terminating_signal())) {
        Some((Some(0), _)) => return News::Exited,
        Some((Some(code), _)) => format!("exit code {code}"),
        Some((_, Some(signal))) => format!("signal {signal}"),
        _ => "unknown cause".to_owned(),
    };
    let log = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    News::Crashed(format!("{cause}: {}", lines[lines.len().saturating_sub(5)..].join(" | ")))
}
