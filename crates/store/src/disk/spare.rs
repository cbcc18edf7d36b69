//! Second copies of the files that change too often to have parity: the head, the journals, the list of files,
//! and the signs of the store's origin.
//!
//! Only a node's stores have the folder. No answer rests on it, so it is not synced, and a failure to write it is
//! ignored. A frame goes there once it is durable, so one that passes its checksum is of a completed sync.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::{head, origin, pages, private, tree};
use crate::encode;

const LIST: &str = "list";

/// The name and the bytes of the tree's list of files, and of the file that points to it.
pub type ListFiles = [(String, Vec<u8>); 2];

pub fn folder(store: &Path) -> PathBuf {
    store.join("spare")
}

pub fn keep(store: &Path, name: &str, bytes: &[u8]) {
    _ = replace(&folder(store).join(name), bytes);
}

/// Up to `most_bytes` of `file`. If the disk cannot read it, they come from the spare `name`, if that is as long.
pub fn read_or_take(store: &Path, file: &File, name: &str, most_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len().min(most_bytes) as usize];
    match file.read_exact_at(&mut bytes, 0) {
        Err(error) if pages::is_unreadable(&error) => {
            let spare = fs::read(folder(store).join(name)).ok();
            let spare = spare.filter(|it| it.len() == bytes.len());
            spare.ok_or_else(|| pages::blame(&store.join(name), error))
        }
        read => read.map(|()| bytes),
    }
}

/// The spare head, or no bytes if an earlier release has run since. That leaves the spares and `synced.N` as
/// they are, so nothing would show that its syncs are lost.
pub fn head(store: &Path) -> Vec<u8> {
    let mark = |folder: &Path| fs::read(folder.join(origin::NAME)).ok();
    let is_kept_up = mark(store) == mark(&folder(store));
    fs::read(folder(store).join(head::NAME)).ok().filter(|_| is_kept_up).unwrap_or_default()
}

/// Copies the present list of files, if the store keeps spares.
pub fn keep_list(store: &Path) {
    if folder(store).exists()
        && let Ok(files) = tree::read_list_files(&store.join(tree::NAME))
    {
        let bytes = encode(&(xxh3_64(&encode(&files)), files));
        keep(store, LIST, &bytes);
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
    let file = private::open_file(path)?;
    pages::write_first(&file, bytes)?;
    file.set_len(bytes.len() as u64).map(|()| file)
}
