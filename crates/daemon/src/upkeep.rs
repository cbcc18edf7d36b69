//! What the run loop does now and then: logging changes, and remembering neighbours and new seats.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use thistle_node::{Node, Status};
use thistle_overlay::Peer;
use thistle_program::files::Readers;

use crate::NodeDirectory;
use crate::ages::Registrar;
use crate::files::{self, Version};

const INTERVAL: Duration = Duration::from_secs(2);

/// It lies outside the store, so that a wiped node finds its way back when every seed is gone.
pub const CONTACTS_FILE: &str = "contacts.toml";

#[derive(Default, Serialize, Deserialize)]
struct Contacts {
    version: Version,
    contacts: Vec<Peer>,
}

pub struct Upkeep {
    path: PathBuf,
    saved: Contacts,
    logged: Option<Status>,
    registrar: Registrar,
    due: Instant,
}

impl Upkeep {
    pub fn new(directory: &NodeDirectory) -> Self {
        let path = directory.path().join(CONTACTS_FILE);
        // Without contacts there are still the seeds, and the file is soon written again.
        let saved = files::read_toml(&path).unwrap_or_default();
        let registrar = Registrar::new(directory.path());
        Self { path, saved, logged: None, registrar, due: Instant::now() }
    }

    /// The neighbours that the node last had.
    pub fn contacts(&self) -> &[Peer] {
        &self.saved.contacts
    }

    pub fn advance(&mut self, node: &Node) {
        let now = Instant::now();
        if now >= self.due {
            self.due = now + INTERVAL;
            self.log_changes(node.status());
            self.save_contacts(node.neighbours());
            self.registrar.follow(node.roster());
        }
    }

    fn log_changes(&mut self, status: Status) {
        let before = self.logged.as_ref();
        if before.is_none_or(|before| before.phase != status.phase) {
            tracing::info!(phase = ?status.phase, members = status.members, "entered a phase");
        }
        let stalled_before = before.map_or(&[][..], |before| &before.stalled);
        for stall in &status.stalled {
            if stalled_before.iter().all(|known| known.cell != stall.cell) {
                tracing::warn!(cell = %stall.cell, silent = stall.silent.len(), "a cell is stalled");
            }
        }
        for stall in stalled_before {
            if status.stalled.iter().all(|still| still.cell != stall.cell) {
                tracing::info!(cell = %stall.cell, "a cell is no longer stalled");
            }
        }
        self.logged = Some(status);
    }

    fn save_contacts(&mut self, neighbours: Vec<Peer>) {
        if !neighbours.is_empty() && neighbours != self.saved.contacts {
            self.saved.contacts = neighbours;
            if let Err(error) = files::write_toml(&self.path, &self.saved, Readers::Anyone) {
                tracing::warn!(%error, "the neighbours were not saved");
            }
        }
    }
}
