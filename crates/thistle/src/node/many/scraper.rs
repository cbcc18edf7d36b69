//! One page of metrics for all of a folder's nodes. A node that hangs delays only the first page.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use thistle_daemon::control;
use thistle_daemon::metrics::{Sample, of_many};

use super::folder::{Folder, should_run};
use super::lookouts::hangs;

/// A node that takes longer counts as down.
const PATIENCE: Duration = Duration::from_secs(4);

pub struct Scraper {
    folder: Folder,
    /// The one thread that asks each node.
    askers: BTreeMap<String, JoinHandle<()>>,
}

impl Scraper {
    pub fn new(folder: Folder) -> Self {
        Self { folder, askers: BTreeMap::new() }
    }

    pub fn page(&mut self) -> Option<Vec<Sample>> {
        let (names, (sender, answers)) = (self.folder.names().ok()?, mpsc::channel());
        self.askers.retain(|_, asker| !asker.is_finished());
        let mut nodes = Vec::from_iter(names.iter().map(|name| Some((name.clone(), None))));
        for (index, name) in names.iter().enumerate() {
            if !self.askers.contains_key(name) && !hangs(&self.folder.node(name)) {
                let (node, sender) = (self.folder.node(name), sender.clone());
                let work = move || _ = sender.send((index, should_run(&node).then(|| ask(&node))));
                self.askers.insert(name.clone(), thread::Builder::new().spawn(work).ok()?);
            }
        }
        drop(sender);
        let start = Instant::now();
        while let Ok((index, answer)) =
            answers.recv_timeout(PATIENCE.saturating_sub(start.elapsed()))
        {
            self.askers.remove(&names[index]);
            nodes[index] = answer.map(|samples| (names[index].clone(), samples));
        }
        Some(of_many(nodes.into_iter().flatten()))
    }
}

/// Lasts for as long as the node hangs.
fn ask(node: &Path) -> Option<Vec<Sample>> {
    loop {
        let (start, answer) = (Instant::now(), control::metrics(node).ok());
        if answer.is_some() || start.elapsed() < PATIENCE {
            return answer;
        }
    }
}
