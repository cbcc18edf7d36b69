//! The bytes of [`synced.N`](super::progress), which tell that file from a restored one.
//!
//! They end in a hole, which grows by a byte with each sync. That writes no page.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::identity::{self, Birth, FullIdentity};
use super::{head, pages, spare};
use crate::encode;

const SPARE: &str = "synced";
/// Release 0.6.0 reads no further, and refuses anything but a trace up to there.
const MOST_BYTES: u64 = 512;
/// The hole starts beyond the page that is written. When it is full, the trace is written again.
const HOLE_START: u64 = pages::PAGE_BYTES as u64;
const MOST_HOLE_BYTES: u64 = 4096;

/// Laid out as 0.6.0 reads it. That has the head's inode and handle in place of `synced` and `padding`, and
/// uses only its birth.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Trace {
    file: FullIdentity,
    /// When it was last written.
    synced: u64,
    head_born: Birth,
    /// Zeros, up to [`MOST_BYTES`].
    padding: Option<Vec<u8>>,
}

impl Trace {
    /// Gives `file` its contents, durably.
    pub fn name_itself(store: &Path, file: &File, synced: u64) -> io::Result<()> {
        let head_born = identity::born_ns(&File::open(store.join(head::NAME))?);
        let trace = Self { file: FullIdentity::of(file)?, synced, head_born, padding: None };
        trace.write(store, file)
    }

    /// `None` if it is damaged.
    pub fn read(store: &Path, file: &File) -> io::Result<Option<Self>> {
        let bytes = spare::read_or_take(store, file, SPARE, MOST_BYTES)?;
        Ok(Self::deserialize(&mut &bytes[..]).ok())
    }

    pub fn keep_spare(&self, store: &Path) {
        spare::keep(store, SPARE, &encode(self));
    }

    pub fn names(&self, file: &File) -> io::Result<bool> {
        self.file.names(file)
    }

    /// The last sync that `file` was given a name for, by its own bytes. A tool that renames it does not change that.
    pub fn number(&self, file: &File) -> io::Result<Option<u64>> {
        let since = file.metadata()?.len().checked_sub(HOLE_START + 1);
        let is_padded = encode(self).len() as u64 == MOST_BYTES;
        Ok(since.filter(|_| is_padded).map(|it| it.saturating_add(self.synced)))
    }

    /// Must come just before `file` gets the name of sync number `synced`.
    pub fn renumber(store: &Path, file: &File, synced: u64) -> io::Result<()> {
        let mut bytes = [0; MOST_BYTES as usize];
        let padded = file.read_exact_at(&mut bytes, 0).and_then(|()| Self::try_from_slice(&bytes));
        match padded.ok().and_then(|it| synced.checked_sub(it.synced)) {
            Some(since) if since < MOST_HOLE_BYTES => file.set_len(HOLE_START + 1 + since),
            _ => Self::read(store, file)?
                .map_or(Ok(()), |it| Self { synced, ..it }.write(store, file)),
        }
    }

    fn write(mut self, store: &Path, file: &File) -> io::Result<()> {
        self.padding = Some(Vec::new());
        self.padding = Some(vec![0; (MOST_BYTES as usize).saturating_sub(encode(&self).len())]);
        // Or a power cut could keep the new bytes, and cut them short. No backup has this length.
        file.set_len(HOLE_START)?;
        file.sync_all()?;
        pages::write_whole(file, &encode(&self), 0)?;
        file.set_len(HOLE_START + 1)?;
        file.sync_all()?;
        self.keep_spare(store);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_two_syncs_leave_the_same_bytes_and_few_write_any() {
        let store = tempfile::tempdir().unwrap();
        let (store, file) =
            (store.path(), File::create_new(store.path().join(head::NAME)).unwrap());
        Trace::name_itself(store, &file, 0).unwrap();
        let (mut seen, mut written) = (BTreeSet::new(), BTreeSet::new());
        for synced in 0..=2 * MOST_HOLE_BYTES {
            Trace::renumber(store, &file, synced).unwrap();
            let trace = Trace::read(store, &file).unwrap().unwrap();
            assert!(trace.names(&file).unwrap());
            assert_eq!(trace.number(&file).unwrap(), Some(synced));
            assert!(seen.insert((trace.synced, file.metadata().unwrap().len())));
            written.insert(trace.synced);
        }
        assert_eq!(written.len(), 3);
    }
}
