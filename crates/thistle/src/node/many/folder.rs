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
use std::fs::{self, DirEntry, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_daemon::{DaemonError, Lease, NodeDirectory, Origin};
use thistle_program::files::{Readers, replace};

use super::lookouts::{DISK_PATIENCE, HANGS, hangs, look_into};

/// Each is a process with a port, and takes `run` a thread and two open files.
pub const MOST_NODES: u16 = 1000;
/// For a few questions to a node. One that hangs takes 5 s for each.
const NODE_PATIENCE: Duration = Duration::from_secs(20);
const RUN_FILE: &str = "run.json";

#[derive(Clone)]
pub struct Folder(pub PathBuf);

/// What `run` has started. Later releases must go on reading it, since `run` outlasts upgrades.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// What it starts nodes with.
    pub program: PathBuf,
    /// What it is itself. Releases up to 0.7.0 do not say.
    #[serde(default)]
    pub build: Option<Build>,
    pub nodes: BTreeMap<String, Launch>,
    /// The nodes that it last found. This stays when it ends, so that an empty mount point is missed.
    #[serde(default)]
    pub found: BTreeSet<String>,
    /// What each of those was when it was last started. That counts while its disk is missing.
    #[serde(default)]
    pub tenants: BTreeMap<String, Tenant>,
}

impl Run {
    /// What to tell the operator, if `run` itself is no longer the installed program.
    pub fn outdated_service(&self) -> Option<&'static str> {
        let is_current = self.nodes.is_empty() || self.build == Build::of(&self.program).ok();
        (!is_current).then_some(
            "The service itself still runs the earlier program, which serves the metrics and \
             `/health`. Restart it to finish the upgrade. That stops all its nodes for a moment.",
        )
    }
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

/// What an entry of the folder is.
enum Sight {
    /// Or what should lead to one, and cannot be followed.
    Node,
    /// Empty, and no mount.
    BareFolder,
    Other,
}

impl Sight {
    fn of(path: &Path) -> Self {
        if !path.exists() {
            if path.is_symlink() { Self::Node } else { Self::Other }
        } else if path.is_dir() && NodeDirectory::is_at(path).unwrap_or(true) {
            Self::Node
        } else if is_empty(path) && !is_mounted(path) {
            Self::BareFolder
        } else {
            Self::Other
        }
    }
}

impl Folder {
    pub fn node(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub fn nodes(&self, names: &[String]) -> Vec<PathBuf> {
        names.iter().map(|name| self.node(name)).collect()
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
        let paths = Vec::from_iter(entries.iter().map(DirEntry::path));
        for (entry, sight) in entries.iter().zip(look_into(&paths, DISK_PATIENCE, Sight::of)) {
            let name = entry.file_name().into_string();
            let is_node = match sight {
                None | Some(Sight::Node) => true,
                Some(Sight::BareFolder) => name.as_ref().is_ok_and(|name| found.contains(name)),
                Some(Sight::Other) => false,
            };
            if is_node {
                let advice = || format!("rename {:?}, which is not text", entry.path());
                names.push(name.ok().with_context(advice)?);
            }
        }
        names.retain(|name| name != "lost+found");
        ensure!(names.len() <= MOST_NODES.into(), "{shown} has over {MOST_NODES} nodes");
        names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        Ok(names)
    }

    /// For a command that needs each of these, once it has listed them.
    pub fn ensure_none_hangs(&self, names: &[String]) -> Result<()> {
        match names.iter().find(|name| hangs(&self.node(name))) {
            Some(name) => bail!("mend node {name} first: {HANGS}"),
            None => Ok(()),
        }
    }

    /// What `look` finds in the directory of each. `None` where that hangs.
    pub fn look<T: Send + 'static>(
        &self,
        names: &[String],
        look: fn(&Path) -> T,
    ) -> Vec<Option<T>> {
        look_into(&self.nodes(names), DISK_PATIENCE, look)
    }

    /// The same for a question to each node.
    pub fn ask<T: Send + 'static>(&self, names: &[String], ask: fn(&Path) -> T) -> Vec<Option<T>> {
        look_into(&self.nodes(names), NODE_PATIENCE, ask)
    }

    /// Those of `names` that are copies of another, each with the one that holds their key. A node that has
    /// gone holds it against its backups.
    pub fn copies(&self, names: &[String]) -> BTreeMap<String, String> {
        let last = self.read_run().unwrap_or_default().tenants;
        let claims = self.look(names, |node| Some((Tenant::of(node)?, Claim::of(node))));
        let rank = |(index, name): (usize, &String)| {
            let missing = || Some((*last.get(name)?, Claim::Gone));
            let (Tenant { key, tenancy }, claim) = claims[index].flatten().or_else(missing)?;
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
