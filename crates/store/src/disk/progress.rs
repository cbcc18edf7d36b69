//! The file `synced.N`, whose name is the number of the store's last sync.
//!
//! A backup can bring back any bytes, but not that name. One that is written over the store leaves the later
//! name beside its own. One that deletes it first makes a new file, and the bytes name the old one.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use super::identity::FullIdentity;
use super::private;

const PREFIX: &str = "synced.";
const DRAFT: &str = "synced.new";
const MOST_BYTES: u64 = 256;

pub struct Progress {
    store: PathBuf,
    /// `None` until there is such a file.
    synced: Option<u64>,
}

fn path(store: &Path, synced: u64) -> PathBuf {
    store.join(format!("{PREFIX}{synced}"))
}

/// The numbers of all such files in `store`.
pub fn numbers(store: &Path) -> io::Result<Vec<u64>> {
    let number = |file: PathBuf| {
        let number = file.file_name()?.to_str()?.strip_prefix(PREFIX)?.parse().ok()?;
        (path(store, number) == file).then_some(number)
    };
    fs::read_dir(store)?.filter_map(|entry| entry.map(|it| number(it.path())).transpose()).collect()
}

fn names_itself(path: &Path) -> io::Result<bool> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    (&file).take(MOST_BYTES).read_to_end(&mut bytes)?;
    let present = FullIdentity::of(&file)?;
    Ok(borsh::from_slice(&bytes).is_ok_and(|named: FullIdentity| named.is_same_file(&present)))
}

impl Progress {
    /// That of a store with `synced` syncs, or `None` if its files were restored. A crash can leave the name
    /// behind the store, but never ahead of it.
    pub fn find(store: &Path, synced: u64, has_had_file: bool) -> io::Result<Option<Self>> {
        let numbers = numbers(store)?;
        let is_sound = match numbers[..] {
            [] => !has_had_file,
            [number] => number <= synced && names_itself(&path(store, number))?,
            _ => false,
        };
        Ok(is_sound.then(|| Self { store: store.into(), synced: numbers.first().copied() }))
    }

    /// Deletes all signs that the files were restored.
    pub fn start_anew(store: &Path, synced: u64) -> io::Result<Self> {
        numbers(store)?.into_iter().try_for_each(|number| fs::remove_file(path(store, number)))?;
        let mut progress = Self { store: store.into(), synced: None };
        progress.record(synced).map(|()| progress)
    }

    /// Notes that sync number `synced` has completed. Only the making of the file is durable at once.
    pub fn record(&mut self, synced: u64) -> io::Result<()> {
        let name = path(&self.store, synced);
        if let Some(before) = self.synced {
            fs::rename(path(&self.store, before), name)?;
        } else {
            let draft = self.store.join(DRAFT);
            let mut file = private::open_file(&draft)?;
            file.set_len(0)?;
            file.write_all(&borsh::to_vec(&FullIdentity::of(&file)?)?)?;
            file.sync_all()?;
            fs::rename(draft, name)?;
            File::open(&self.store)?.sync_all()?;
        }
        self.synced = Some(synced);
        Ok(())
    }
}
