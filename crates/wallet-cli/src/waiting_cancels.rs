//! Cancels that wait for the folder. The command that holds it may be paying just what they are to stop,
//! so it carries them out.
//!
//! Each is a file that its `cancel` keeps locked. One that nobody has locked was left by a kill, and counts for nothing.

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tempfile::NamedTempFile;
use thistle_embed::local::Directory;
use thistle_program::output::notice;

use crate::Session;
use crate::cancel::warn_of_spared_payouts;

const PREFIX: &str = "waiting-cancel-";
const LOOK_GAP: Duration = Duration::from_millis(20);

/// Asks whoever holds the folder to cancel `id`, for as long as the result is kept.
pub(crate) fn post(directory: &Directory, id: &str) -> Result<NamedTempFile> {
    let folder = directory.path();
    let write = || -> Result<_> {
        let mut file = NamedTempFile::with_prefix_in(PREFIX, folder)?;
        file.as_file().lock()?;
        // No part of a JSON string passes for another id.
        file.write_all(&serde_json::to_vec(id)?)?;
        Ok(file)
    };
    write().with_context(|| format!("cannot write in {}", folder.display()))
}

/// From now on, the session begins each cancel that waits for it.
pub(crate) fn heed(session: &Session) {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let folder = session.directory.path().to_owned();
    drop(session.client().spawn(async move {
        let mut seen = HashSet::new();
        loop {
            let ids = match new_ids(&folder, &mut seen) {
                Ok(ids) => ids,
                Err(error) => {
                    let folder = folder.display();
                    notice!(
                        "Cannot read {folder}, so no `cancel` here stops this command: {error}"
                    );
                    return;
                }
            };
            for id in ids {
                let wallet = wallet.clone();
                // The `cancel` tells of any failure, once it has the folder and asks by itself.
                let _ = warn_of_spared_payouts(&wallet, &id);
                drop(client.spawn(async move { drop(wallet.cancel_by_name(&id).await) }));
            }
            client.sleep(LOOK_GAP).await;
        }
    }));
}

fn new_ids(folder: &Path, seen: &mut HashSet<PathBuf>) -> io::Result<Vec<String>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            continue;
        }
        let path = entry.path();
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        let Ok(id) = serde_json::from_str(&io::read_to_string(&file)?) else { continue };
        match file.try_lock() {
            Ok(()) => drop(fs::remove_file(path)),
            Err(TryLockError::WouldBlock) => ids.extend(seen.insert(path).then_some(id)),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(ids)
}
