//! Second copies of the files that change too often to have parity: the head, the journals, and the list of files.
//!
//! Only a node's stores have the folder. No answer rests on it, so it is not synced, and a failure to write it is
//! ignored. A frame goes there once it is durable, so one that passes its checksum is of a completed sync.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::{head, origin, private, tree};
use crate::encode;

const LIST: &str = "list";

/// The name and the bytes of the tree's list of files, and of the file that points to it.
pub type ListFiles = [(String, Vec<u8>); 2];

pub fn folder(store: &Path) -> PathBuf {
    store.join("spare")
}

/// The last mark that a release with spares has made.
fn mark_path(store: &Path) -> PathBuf {
    folder(store).join(origin::NAME)
}

pub fn keep_mark(store: &Path, mark: &[u8]) {
    _ = replace(&mark_path(store), mark);
}

/// The spare head, or no bytes if an earlier release has run since. That leaves the spares and `synced.N` as
/// they are, so nothing would show that its syncs are lost.
pub fn head(store: &Path) -> Vec<u8> {
    let is_kept_up = fs::read(store.join(origin::NAME)).ok() == fs::read(mark_path(store)).ok();
    fs::read(folder(store).join(head::NAME)).ok().filter(|_| is_kept_up).unwrap_or_default()
}

/// Copies the present list of files, if the store keeps spares.
pub fn keep_list(store: &Path) {
    if folder(store).exists()
        && let Ok(files) = tree::read_list_files(&store.join(tree::NAME))
    {
        let bytes = encode(&(xxh3_64(&encode(&files)), files));
        _ = replace(&folder(store).join(LIST), &bytes);
    }
}

/// Writes one of the list's two files again, if the other shows that the copy is of this list.
pub fn restore_list(store: &Path) -> io::Result<()> {
    let bytes = fs::read(folder(store).join(LIST)).unwrap_or_default();
    let Ok((checksum, files)) = borsh::from_slice::<(u64, ListFiles)>(&bytes) else {
        return Ok(());
    };
    let path = |name| store.join(tree::NAME).join(name);
    let changed =
        files.iter().filter(|(name, bytes)| fs::read(path(name)).ok().as_ref() != Some(bytes));
    match Vec::from_iter(changed)[..] {
        [(name, bytes)] if checksum == xxh3_64(&encode(&files)) => {
            replace(&path(name), bytes)?.sync_all()
        }
        _ => Ok(()),
    }
}

/// Gives a file these contents, in place.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let mut file = private::open_file(path)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64).map(|()| file)
}
