//! A folder of nodes, and the few files by which its commands reach `run`.
//!
//! | File | Holds |
//! |---|---|
//! | `NAME/` | a node's directory, or a link to one |
//! | `COMMAND.lock` | nothing; it is locked while that command runs |
//! | `run.json` | what `run` has started |
//! | `restart` | the name of the node that `run` is to restart |

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_daemon::{DaemonError, Lease, NodeDirectory, Origin};
use thistle_program::files::{Readers, replace};

/// Each is a process with a port, and takes `run` a thread and two open files.
pub const MOST_NODES: u16 = 1000;
/// How many nodes are asked at once. One that hangs takes 5 s.
const ASKED_AT_ONCE: usize = 128;
const RUN_FILE: &str = "run.json";

#[derive(Clone)]
pub struct Folder(pub PathBuf);

/// What `run` has started. Later releases must go on reading it, since `run` outlasts upgrades.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// What it starts nodes with.
    pub program: PathBuf,
    pub nodes: BTreeMap<String, Launch>,
    /// The nodes that it last found. This stays when it ends, so that an empty mount point is missed.
    #[serde(default)]
    pub found: BTreeSet<String>,
    /// What each of those was when it was last started. That counts while its disk is missing.
    #[serde(default)]
    pub tenants: BTreeMap<String, Tenant>,
}

/// A node's seat, and its number among the nodes that have had that.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tenant {
    key: PublicKey,
    tenancy: Option<u32>,
}

impl Tenant {
    pub fn of(node: &Path) -> Option<Self> {
        let tenancy = Lease::read(node).ok().flatten().and_then(|lease| lease.tenancy);
        Some(Self { key: NodeDirectory::key_at(node)?, tenancy })
    }
}

/// One node's latest start.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    /// Counts from 1.
    pub number: u64,
    pub program: Option<Build>,
    /// Why it has ended, if it failed.
    pub failure: Option<String>,
    /// It keeps failing, and no upgrade's restart began that.
    #[serde(default)]
    pub was_failing: bool,
}

/// Tells a program's file from the one that replaces it, even within one release.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Build(u64, u64, i64, i64);

impl Build {
    pub fn of(program: &Path) -> Result<Self> {
        let file = fs::metadata(program);
        let file = file.with_context(|| format!("cannot find {}", program.display()))?;
        Ok(Self(file.dev(), file.ino(), file.mtime(), file.mtime_nsec()))
    }
}

/// A directory's claim to its key, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Original,
    /// It has neither a mark nor a lease, as while its join is under way.
    New,
    Gone,
    Unmarked,
    Copy,
}

impl Claim {
    fn of(node: &Path) -> Self {
        match (NodeDirectory::open(node), NodeDirectory::store_origin_at(node)) {
            (Err(DaemonError::Retired(_) | DaemonError::Left(_)), _) => Self::Gone,
            (_, Ok(Origin::Original)) => Self::Original,
            (_, Ok(Origin::Copy)) => Self::Copy,
            _ if matches!(Lease::read(node), Ok(None)) => Self::New,
            _ => Self::Unmarked,
        }
    }
}

impl Folder {
    pub fn node(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    /// Its nodes, with numbers in their order. One that cannot be looked into counts, so that it is missed.
    pub fn names(&self) -> Result<Vec<String>> {
        let shown = self.0.display();
        ensure!(
            !NodeDirectory::is_at(&self.0).is_ok_and(|it| it),
            "{shown} is one node's directory; use `thistle node`, or name the folder above it"
        );
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries = entries.with_context(|| format!("cannot list the nodes in {shown}"))?;
        let (mut names, found) = (Vec::new(), self.read_run().unwrap_or_default().found);
        for entry in entries {
            let path = entry.path();
            let was_found = entry.file_name().to_str().is_some_and(|name| found.contains(name));
            let is_unmounted = if path.exists() {
                was_found && is_empty(&path) && !is_mounted(&path)
            } else {
                path.is_symlink()
            };
            if is_unmounted || path.is_dir() && NodeDirectory::is_at(&path).unwrap_or(true) {
                let name = entry.file_name().into_string().ok();
                names.push(name.with_context(|| format!("rename {path:?}, which is not text"))?);
            }
        }
        names.retain(|name| name != "lost+found");
        ensure!(names.len() <= MOST_NODES.into(), "{shown} has over {MOST_NODES} nodes");
        names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        Ok(names)
    }

    /// Those of `names` that are copies of another, each with the one that holds their key. A node that has
    /// gone holds it against its backups.
    pub fn copies(&self, names: &[String]) -> BTreeMap<String, String> {
        let last = self.read_run().unwrap_or_default().tenants;
        let rank = |(index, name): (usize, &String)| {
            let node = self.node(name);
            let (Tenant { key, tenancy }, claim) = match Tenant::of(&node) {
                Some(tenant) => (tenant, Claim::of(&node)),
                None => (*last.get(name)?, Claim::Gone),
            };
            // A node that has gone or is missing is nothing to a later tenant of its seat.
            let later = Reverse(tenancy.filter(|_| claim >= Claim::Gone));
            Some(((claim.min(Claim::Gone), later, claim), index, key))
        };
        let nodes = BTreeSet::from_iter(names.iter().enumerate().filter_map(rank));
        let mut holders = BTreeMap::new();
        let with_holder = |((.., claim), index, key): ((_, _, Claim), _, _)| {
            let holder: usize = *holders.entry(key).or_insert(index);
            let is_copy = holder != index && claim != Claim::Gone;
            is_copy.then(|| (names[index].clone(), names[holder].clone()))
        };
        nodes.into_iter().filter_map(with_holder).collect()
    }

    /// Asks each of `names` something, many at once.
    pub fn ask<T: Send>(&self, names: &[String], ask: impl Fn(&Path) -> T + Sync) -> Vec<T> {
        let ask = &|name: &String| ask(&self.node(name));
        let ask_all = |names: &[String]| {
            thread::scope(|scope| {
                let start = |name| thread::Builder::new().spawn_scoped(scope, move || ask(name));
                let threads = Vec::from_iter(names.iter().map(start));
                Vec::from_iter(threads.into_iter().zip(names).map(|(thread, name)| match thread {
                    Ok(thread) => thread.join().expect("asking does not panic"),
                    Err(_) => ask(name),
                }))
            })
        };
        names.chunks(ASKED_AT_ONCE).flat_map(ask_all).collect()
    }

    /// Keeps a second `command` out for as long as the file is open.
    pub fn lock(&self, command: &str) -> Result<File> {
        let busy = || format!("another `thistle nodes {command}` is using {}", self.0.display());
        self.try_lock(command)?.with_context(busy)
    }

    /// `None` if that command is running.
    pub fn try_lock(&self, command: &str) -> Result<Option<File>> {
        self.names()?;
        let owner = self.0.metadata()?.uid();
        ensure!(
            owner == rustix::process::geteuid().as_raw(),
            "{} belongs to another user ({owner}), whose nodes could not use what this command \
             writes; run it as that user",
            self.0.display()
        );
        let path = self.0.join(command).with_extension("lock");
        let failure = || format!("cannot lock {}", path.display());
        let file = File::options().create(true).append(true).open(&path).with_context(failure)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).with_context(failure),
        }
    }

    pub fn restart_file(&self) -> PathBuf {
        self.0.join("restart")
    }

    pub fn read_run(&self) -> Result<Run> {
        let path = self.0.join(RUN_FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write_run(&self, run: &Run) -> Result<()> {
        Ok(replace(&self.0.join(RUN_FILE), &serde_json::to_vec(run)?, Readers::Anyone)?)
    }
}

#[cfg(target_os = "linux")]
fn is_mounted(folder: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, folder, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(not(target_os = "linux"))]
fn is_mounted(folder: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    device(folder) != device(&folder.join(".."))
}

/// Of the folder's nodes, such a one has lost its mount.
pub fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_none())
}

/// A node with any other trouble is started, and says itself what is wrong.
pub fn should_run(node: &Path) -> bool {
    match NodeDirectory::open(node) {
        Ok(node) => node.has_seat().unwrap_or(true),
        Err(DaemonError::Retired(_) | DaemonError::Left(_)) => false,
        Err(_) => is_empty(node) || !NodeDirectory::is_only_prepared(node),
    }
}
