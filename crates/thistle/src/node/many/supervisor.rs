//! `thistle nodes run`: a process for each node, so that each fails and is upgraded by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use thistle_daemon::metrics;
use thistle_program::open_files;
use thistle_program::output::Format;

use super::folder::{Build, Folder, Launch, MOST_NODES, Run, Tenant, should_run};
use super::log::Log;
use super::lookouts::{HANGS, hangs};
use super::scraper::Scraper;
use crate::node::serve;
use crate::node::service::own_path;

const POLL: Duration = Duration::from_millis(250);
/// How often the folder is searched for new nodes.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// The wait before a node that failed is started again. It doubles, unless the node ran for the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const MOST_ERROR_BYTES: usize = 4096;
/// A node that takes longer to stop is killed, which loses nothing.
const STOP_PATIENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    metrics: Metrics,
    #[command(flatten)]
    logs: serve::Logs,
}

#[derive(clap::Args)]
pub struct Metrics {
    /// Serve all nodes' Prometheus metrics here, such as 127.0.0.1:9400
    #[arg(long, value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
}

struct Process {
    child: Child,
    /// Passes its log on, and gives the last line, or the whole last error.
    log: JoinHandle<String>,
    since: Instant,
    stopping_since: Option<Instant>,
}

impl Process {
    fn start(mut command: Command, name: &str, to: Log) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().context("cannot start the program")?;
        let log = BufReader::new(child.stderr.take().expect("it is piped"));
        let name = name.to_owned();
        let pass_on = move |kept: String, line: Vec<u8>| {
            let line = String::from_utf8_lossy(&line).into_owned();
            to.push(labelled(&name, &line));
            let goes_on = kept.starts_with("error: ") && kept.len() < MOST_ERROR_BYTES;
            if goes_on { format!("{kept}\n{line}") } else { line }
        };
        let work = move || log.split(b'\n').map_while(Result::ok).fold(String::new(), pass_on);
        let log = thread::Builder::new().spawn(work).inspect_err(|_| _ = child.wait())?;
        Ok(Self { child, log, since: Instant::now(), stopping_since: None })
    }

    fn stop(&mut self) {
        if self.stopping_since.is_none() {
            self.stopping_since = Some(Instant::now());
            // It fails only if the node has ended already.
            _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        }
    }
}

fn labelled(name: &str, line: &str) -> String {
    match line.strip_prefix("{\"") {
        Some(fields) => format!("{{\"node\":{},\"{fields}", serde_json::Value::from(name)),
        None => format!("{name}: {line}"),
    }
}

#[derive(Default)]
struct Slot {
    process: Option<Process>,
    launch: Launch,
    /// When it last failed, and the wait after that.
    pause: Option<(Instant, Duration)>,
    /// How often in a row it has failed.
    failures: u32,
    /// It was restarted on request while it worked, and has not run for long since.
    is_on_trial: bool,
}

impl Slot {
    fn start(&mut self, command: Command, name: &str, log: Log) {
        let program = Build::of(command.get_program().as_ref()).ok();
        let last = &self.launch;
        let was_failing = self.failures > 1 && !self.is_on_trial;
        self.launch = Launch { number: last.number + 1, program, failure: None, was_failing };
        match Process::start(command, name, log) {
            Ok(process) => self.process = Some(process),
            Err(error) => self.fail(name, format!("{error:#}")),
        }
    }

    fn fail(&mut self, name: &str, cause: String) {
        let pause = self.pause.map_or(FIRST_PAUSE, |(_, last)| LONGEST_PAUSE.min(last * 2));
        tracing::error!(node = name, cause, "a node failed, and is started again in {pause:?}");
        self.failures = self.failures.saturating_add(1);
        (self.pause, self.launch.failure) = (Some((Instant::now(), pause)), Some(cause));
    }

    fn reap(&mut self, name: &str) {
        let Some(process) = &mut self.process else { return };
        if process.stopping_since.is_some_and(|since| since.elapsed() > STOP_PATIENCE) {
            _ = process.child.kill();
        }
        let Ok(Some(end)) = process.child.try_wait() else { return };
        let Some(Process { log, since, stopping_since, .. }) = self.process.take() else { return };
        self.pause.take_if(|_| since.elapsed() > LONGEST_PAUSE);
        if since.elapsed() > LONGEST_PAUSE || end.success() {
            (self.failures, self.launch.was_failing) = (0, false);
            self.is_on_trial = stopping_since.is_some();
        }
        let last_line = log.join().unwrap_or_default();
        if !end.success() && stopping_since.is_none() {
            let said = last_line.strip_prefix("error: ").map(str::to_owned);
            self.fail(name, said.unwrap_or_else(|| format!("it ended with {end}")));
        }
    }

    fn is_due(&self) -> bool {
        self.process.is_none() && self.pause.is_none_or(|(since, pause)| since.elapsed() >= pause)
    }
}

fn names_of(slots: &BTreeMap<String, Slot>, test: fn(&Slot) -> bool) -> Vec<String> {
    slots.iter().filter(|(_, slot)| test(slot)).map(|(name, _)| name.clone()).collect()
}

/// The nodes to start now. Of the others that are due, one whose disk hangs has failed, and the rest are dropped.
fn choose_starters(folder: &Folder, slots: &mut BTreeMap<String, Slot>) -> Vec<String> {
    let due = names_of(slots, Slot::is_due);
    let wishes = folder.look(&due, should_run);
    let copies = match wishes.contains(&Some(true)) {
        true => folder.copies(&folder.names().unwrap_or_default()),
        false => BTreeMap::new(),
    };
    let mut starters = Vec::new();
    for (name, wish) in due.into_iter().zip(wishes) {
        match wish.filter(|_| !hangs(&folder.node(&name))) {
            Some(true) if !copies.contains_key(&name) => starters.push(name),
            Some(_) => drop(slots.remove(&name)),
            None => slots.entry(name.clone()).or_default().fail(&name, HANGS.into()),
        }
    }
    starters
}

pub fn run(folder: &Folder, args: &Args, format: Format) -> Result<()> {
    let _lock = folder.lock("run")?;
    let log = Log::start()?;
    let writer = log.clone();
    args.logs.start(format, move || writer.clone());
    thistle_daemon::outlive_hangups()?;
    open_files::raise_limit(5 * u64::from(MOST_NODES))?;
    let (stop, program) = (thistle_daemon::stop_signal()?, own_path()?);
    let mut scraper = Scraper::new(folder.clone());
    let serve = |address| metrics::listen(address, move || scraper.page());
    let _metrics = args.metrics.metrics.map(serve).transpose()?;
    let command = |name: &str| {
        let mut command = Command::new(&program);
        command.args(["--supervised", "node", "run", "--log", args.logs.log.as_str()]);
        command.args(format.json.then_some("--json")).arg("--dir").arg(folder.node(name));
        command
    };
    let (mut slots, mut written) = (BTreeMap::<String, Slot>::new(), Run::default());
    let (mut next_scan, mut found) = (Instant::now(), BTreeSet::from_iter(folder.names()?));
    let mut tenants = folder.read_run().unwrap_or_default().tenants;
    let build = Build::of(&program).ok();
    let tenants_of = |names: Vec<String>| {
        let found = folder.look(&names, Tenant::of);
        names.into_iter().zip(found).filter_map(|(name, tenant)| Some((name, tenant??)))
    };
    loop {
        let (is_stopping, is_scan_due) =
            (stop.load(Ordering::Relaxed), Instant::now() >= next_scan);
        if is_stopping || is_scan_due {
            // `node keep` gives a running node a tenancy.
            tenants.extend(tenants_of(names_of(&slots, |slot| slot.process.is_some())));
        }
        slots.iter_mut().for_each(|(name, slot)| slot.reap(name));
        if is_stopping {
            slots.retain(|_, slot| slot.process.as_mut().map(Process::stop).is_some());
            if slots.is_empty() {
                _ = folder.write_run(&Run { program, found, tenants, ..Run::default() });
                log.finish();
                return Ok(());
            }
        } else {
            if is_scan_due {
                next_scan = Instant::now() + SCAN_INTERVAL;
                let names = folder.names().inspect_err(|error| tracing::error!("{error:#}"));
                found = names.map_or(found, BTreeSet::from_iter);
                tenants.retain(|name, _| found.contains(name));
                found.iter().for_each(|name| _ = slots.entry(name.clone()).or_default());
            }
            let starters = choose_starters(folder, &mut slots);
            tenants.extend(tenants_of(starters.clone()));
            for (name, slot) in slots.iter_mut().filter(|(name, _)| starters.contains(name)) {
                slot.start(command(name), name, log.clone());
            }
            if let Ok(name) = fs::read_to_string(folder.restart_file())
                && fs::remove_file(folder.restart_file()).is_ok()
                && let Some(slot) = slots.get_mut(&name)
            {
                slot.pause = None;
                slot.process.iter_mut().for_each(Process::stop);
            }
            let nodes = slots.iter().map(|(name, slot)| (name.clone(), slot.launch.clone()));
            let run = Run {
                program: program.clone(),
                build,
                nodes: nodes.collect(),
                found: found.clone(),
                tenants: tenants.clone(),
            };
            // A full disk must not end the nodes that are on others.
            if run != written && folder.write_run(&run).is_ok() {
                written = run;
            }
        }
        thread::sleep(POLL);
    }
}
