//! Keeps a node's network file fresh, and finds the named seeds when the node needs them.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use thistle_node::{Node, Phase, Status};
use thistle_overlay::{Peer, Position};
use thistle_program::files::{NETWORK_FILE, Readers, nobody_answers};
use thistle_program::home;
use thistle_protocol::Network;
use thistle_runtime::{Driver, RuntimeError, names, random_seed};

use crate::{DaemonError, NodeDirectory};

const INTERVAL: Duration = Duration::from_secs(2);
/// How long a node needs its seeds before the log says what to do.
const NOTICE_AFTER: Duration = Duration::from_secs(20);
/// How long after a failure, as with a full disk or a wrong file, the file is left alone.
const RETRY: Duration = Duration::from_secs(60);

pub struct Seeds {
    folder: PathBuf,
    file: Network,
    due: Instant,
    renewal_due: Instant,
    resolution_due: Instant,
    /// Brings the group that the named seeds make, and they are asked until this is dropped.
    resolution: Option<(Receiver<Vec<Peer>>, Arc<()>)>,
    /// When to say what to do, if the node still needs its seeds then.
    notice_due: Option<Instant>,
    has_told: bool,
    /// The seeds were worn at the last look too. Once is not enough: the roster may be catching up.
    was_worn: bool,
}

impl Seeds {
    pub fn new(directory: &NodeDirectory, file: &Network) -> Self {
        let now = Instant::now();
        Self {
            folder: directory.path().into(),
            file: file.clone(),
            due: now,
            renewal_due: now,
            resolution_due: now,
            resolution: None,
            notice_due: None,
            has_told: false,
            was_worn: false,
        }
    }

    pub fn is_resolving(&self) -> bool {
        self.resolution.is_some()
    }

    pub fn advance(&mut self, node: &mut Node) {
        while let Some(answer) = self.resolution.as_ref().map(|(groups, _)| groups.try_recv()) {
            match answer {
                Ok(group) => node.set_seeds(&self.file.seeds, &group),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => self.resolution = None,
            }
        }
        let now = Instant::now();
        if now < self.due {
            return;
        }
        self.due = now + INTERVAL;
        if node.needs_seeds() {
            self.was_worn = false;
            return self.find_network(node, now);
        }
        (self.resolution, self.notice_due, self.has_told) = (None, None, false);
        let is_worn = self.is_worn(node) && knows_members(&node.status());
        if std::mem::replace(&mut self.was_worn, is_worn)
            && is_worn
            && now >= self.renewal_due
            && let Err(error) = self.renew(node)
        {
            self.renewal_due = now + RETRY;
            tracing::warn!(%error, "the network file's seeds have left, and were not replaced");
        }
    }

    fn find_network(&mut self, node: &mut Node, now: Instant) {
        // The operator may have brought a file. A wrong one is named at the next start.
        let _ = self.reload(node);
        let has_names = !self.file.named_seeds().is_empty();
        if has_names && self.resolution.is_none() && now >= self.resolution_due {
            let ((sender, receiver), file) = (channel(), self.file.clone());
            let need = Arc::new(());
            let needed = Arc::downgrade(&need);
            (self.resolution, self.resolution_due) =
                (Some((receiver, need)), now + names::INTERVAL);
            let log = |error: &dyn std::error::Error| tracing::warn!(%error, "cannot ask the named seeds");
            let work = move || resolve(&file, &sender, &needed).inspect_err(|error| log(error));
            let _ = thread::Builder::new()
                .name("seeds".into())
                .spawn(work)
                .inspect_err(|error| log(error));
        }
        if now >= *self.notice_due.get_or_insert(now + NOTICE_AFTER) && !self.has_told {
            self.has_told = true;
            let advice = nobody_answers(&self.folder.join(NETWORK_FILE));
            tracing::warn!(advice, "the node has not found the network, or is ignored by it");
        }
    }

    fn is_worn(&self, node: &Node) -> bool {
        let is_member = |seed: &&Peer| {
            let seat = node.roster().get_resident(&seed.key);
            seat.is_some_and(|seat| seat.stage.is_live() && seat.address == seed.address)
        };
        self.file.is_worn(self.file.seeds.iter().filter(is_member).count())
    }

    /// Returns whether the file has changed.
    fn reload(&mut self, node: &mut Node) -> Result<bool, DaemonError> {
        let file = home::network(&self.folder)?;
        if file.id() != self.file.id() {
            return Err(home::foreign(&self.folder, file.id()).into());
        }
        let has_changed = file != self.file;
        if has_changed {
            node.set_seeds(&file.seeds, &[]);
            (self.file, self.resolution, self.was_worn) = (file, None, false);
            self.resolution_due = Instant::now();
        }
        Ok(has_changed)
    }

    /// Any group of the roster will do. Its own the node keeps anyway, among its contacts.
    fn renew(&mut self, node: &mut Node) -> Result<(), DaemonError> {
        let group = node.roster().group(Position::of(&thistle_crypto::Hash(random_seed()?)));
        if !self.reload(node)?
            && let Some(renewed) = self.file.renewed(&group)
            && home::renew(&self.folder, &self.file, &renewed, Readers::Anyone)?
        {
            tracing::info!("replaced the seeds in the network file, since too many had left");
            self.reload(node)?;
        }
        Ok(())
    }
}

/// A node that is starting, joining or leaving may have an old roster.
fn knows_members(status: &Status) -> bool {
    status.is_serving() || status.phase == Phase::Aside
}

fn resolve(
    file: &Network,
    groups: &Sender<Vec<Peer>>,
    need: &Weak<()>,
) -> Result<(), RuntimeError> {
    let (mut driver, mut host) = Driver::host(file)?;
    let client = host.client();
    let take = |group| drop(groups.send(group));
    let again = async || need.strong_count() > 0;
    driver.block_on(&mut host, names::pursue(&client, file, names::system, again, take))
}
