//! Keeps a store one user's. Its files are closed to all others, so one that root adds locks that user out.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::process::geteuid;

use super::tree;
use crate::StoreError;

/// Everything under `folder`, with its owner. The folder itself may be a mount point of anyone's.
fn owners(folder: &Path) -> Vec<(PathBuf, u32)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut found = Vec::new();
    for entry in entries.filter(|entry| entry.file_name() != "lost+found") {
        let Ok(file) = entry.metadata() else { continue };
        found.push((entry.path(), file.uid()));
        found.extend(file.is_dir().then(|| owners(&entry.path())).into_iter().flatten());
    }
    found
}

/// Refuses root a store that is all another user's. The caller holds its lock.
pub fn keep_root_out(store: &Path) -> Result<(), StoreError> {
    let mut files = if geteuid().is_root() { owners(&store.join(tree::NAME)) } else { Vec::new() };
    if files.is_empty() || files.iter().any(|(_, owner)| *owner == 0) {
        return Ok(());
    }
    // Some file systems show another owner even for what root makes.
    let probe = store.join("owner-probe");
    _ = fs::remove_file(&probe);
    let maker = File::create_new(&probe)?.metadata()?.uid();
    fs::remove_file(probe)?;
    let (_, owner) = files.swap_remove(0);
    if owner == maker { Ok(()) } else { Err(StoreError::Owner { path: store.into(), owner }) }
}

/// Names the file of another user that explains `error`, if there is one.
pub fn blame(store: &Path, error: StoreError) -> StoreError {
    if !matches!(error, StoreError::Disk { kind: ErrorKind::PermissionDenied, .. }) {
        return error;
    }
    // A store that cannot be made is blamed on the folder above.
    let nearest = store.ancestors().find_map(|it| Some((it.to_owned(), it.metadata().ok()?.uid())));
    let mut files = owners(store).into_iter().chain(nearest);
    let foreign = files.find(|(_, owner)| *owner != geteuid().as_raw());
    foreign.map_or(error, |(path, owner)| StoreError::Owner { path, owner })
}
