//! The bytes of [`synced.N`](super::progress), which tell that file from a restored one.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::identity::{self, Birth, FullIdentity};
use super::{head, pages, spare};
use crate::encode;

const SPARE: &str = "synced";
const MOST_BYTES: u64 = 512;
/// The most by which the rename follows the last write, with room for a clock that counts only seconds.
const RENAME_NS: i128 = 2_000_000_000;

/// Laid out as 0.6.0 reads it. That has the head's inode and handle in place of `synced` and `written_ns`, and
/// uses only its birth.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Trace {
    file: FullIdentity,
    synced: u64,
    head_born: Birth,
    /// An `i128` by the file system's clock, if that names the file only by an inode, which a later one may get.
    written_ns: Option<Vec<u8>>,
}

/// No tool can set this time back.
fn changed_ns(file: &File) -> io::Result<i128> {
    file.metadata().map(|it| i128::from(it.ctime()) * 1_000_000_000 + i128::from(it.ctime_nsec()))
}

impl Trace {
    /// Gives `file` its contents, durably.
    pub fn name_itself(store: &Path, file: &File, synced: u64) -> io::Result<()> {
        let head_born = identity::born_ns(&File::open(store.join(head::NAME))?);
        let trace = Self { file: FullIdentity::of(file)?, synced, head_born, written_ns: None };
        trace.keep_spare(store);
        trace.replace(file)
    }

    /// `None` if it is damaged.
    pub fn read(store: &Path, file: &File) -> io::Result<Option<Self>> {
        Ok(borsh::from_slice(&spare::read_or_take(store, file, SPARE, MOST_BYTES)?).ok())
    }

    pub fn keep_spare(&self, store: &Path) {
        spare::keep(store, SPARE, &encode(self));
    }

    pub fn names(&self, file: &File) -> io::Result<bool> {
        self.file.names(file)
    }

    /// Whether `file`, which has the name of sync `number`, is known to have changed after it got that.
    pub fn has_changed_since(&self, file: &File, number: u64) -> io::Result<bool> {
        let written_ns = self.written_ns.as_deref().and_then(|it| it.try_into().ok());
        // Release 0.6.0 renames the file, and leaves its bytes.
        match written_ns.filter(|_| self.synced >= number).map(i128::from_le_bytes) {
            Some(written_ns) if self.file.is_only_an_inode(file)? => {
                Ok(changed_ns(file)? > written_ns.saturating_add(RENAME_NS))
            }
            _ => Ok(false),
        }
    }

    /// Must come just before `file` gets the name of sync number `synced`.
    pub fn renumber(mut self, file: &File, synced: u64) -> io::Result<()> {
        self.synced = synced;
        pages::write_first(file, &encode(&self))?;
        if !self.file.is_only_an_inode(file)? {
            // The bytes then go to the disk beside the name, with no wait of their own.
            pages::uncache(file);
            return Ok(());
        }
        // A power cut keeps the first of these times. The second counts if the disk was slow to take that.
        self.written_ns = Some(changed_ns(file)?.to_le_bytes().into());
        self.replace(file)?;
        pages::write_first(file, &encode(&self))?;
        self.written_ns = Some(changed_ns(file)?.to_le_bytes().into());
        pages::write_first(file, &encode(&self))
    }

    fn replace(&self, file: &File) -> io::Result<()> {
        let bytes = encode(self);
        pages::write_first(file, &bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_has_only_an_inode_shows_by_its_time_that_its_bytes_were_put_back() {
        let (store, file) = (Path::new("none"), tempfile::tempfile().unwrap());
        let only_inode = encode(&(file.metadata().unwrap().ino(), None::<u128>, None::<u8>));
        let identity = borsh::from_slice(&only_inode).unwrap();
        let trace = Trace { file: identity, synced: 0, head_born: None, written_ns: None };
        trace.renumber(&file, 7).unwrap();
        let trace = Trace::read(store, &file).unwrap().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(3100));
        assert!(trace.names(&file).unwrap() && !trace.has_changed_since(&file, 7).unwrap());
        trace.replace(&file).unwrap();
        assert!(trace.has_changed_since(&file, 7).unwrap(), "it passes");
        assert!(!trace.has_changed_since(&file, 8).unwrap(), "0.6.0 cannot run in between");
    }
}
