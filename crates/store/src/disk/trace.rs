//! The bytes of [`synced.N`](super::progress), which tell that file from a restored one.
//!
//! They end in a hole, which grows by a byte with each sync. That writes no page.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::identity::{self, Birth, FullIdentity};
use super::{head, journal, origin, pages, spare};
use crate::encode;

const SPARE: &str = "synced";
/// Release 0.6.0 reads no further, and refuses anything but a trace up to there.
const MOST_BYTES: u64 = 512;
/// The hole starts beyond the page that is written. When it is full, the trace is written again.
const HOLE_START: u64 = pages::PAGE_BYTES as u64;
const MOST_HOLE_BYTES: u64 = 4096;
/// The most by which the rename follows the last write, with room for a clock that counts only seconds.
const RENAME_NS: i128 = 2_000_000_000;

/// Laid out as 0.6.0 reads it. That has the head's inode and handle in place of `synced` and `written_ns`, and
/// uses only its birth.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Trace {
    file: FullIdentity,
    /// When it was last written.
    synced: u64,
    head_born: Birth,
    /// An `i128` by the file system's clock, if that names the file only by an inode, which a later one may get.
    /// Otherwise zeros, up to [`MOST_BYTES`].
    written_ns: Option<Vec<u8>>,
}

/// No tool can set this time back.
fn changed_ns(file: &File) -> io::Result<i128> {
    file.metadata().map(|it| i128::from(it.ctime()) * 1_000_000_000 + i128::from(it.ctime_nsec()))
}

/// One of these files is written beside each rename. Most tools give them their old times back.
fn last_write_ns(store: &Path) -> Option<i128> {
    let [head, mark] = [head::NAME, origin::NAME].map(|name| store.join(name));
    let files = [head, mark, journal::path(store, 0), journal::path(store, 1)];
    let found = files.iter().flat_map(|it| it.metadata());
    found.map(|it| i128::from(it.mtime()) * 1_000_000_000 + i128::from(it.mtime_nsec())).max()
}

impl Trace {
    /// Gives `file` its contents, durably.
    pub fn name_itself(store: &Path, file: &File, synced: u64) -> io::Result<()> {
        let head_born = identity::born_ns(&File::open(store.join(head::NAME))?);
        let trace = Self { file: FullIdentity::of(file)?, synced, head_born, written_ns: None };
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

    /// Whether `file`, which has the name of sync `number`, is known to have changed after it got that.
    pub fn has_changed_since(&self, store: &Path, file: &File, number: u64) -> io::Result<bool> {
        if !self.file.is_only_an_inode(file)? {
            return Ok(false);
        }
        let written_ns = self.written_ns.as_deref().and_then(|it| it.try_into().ok());
        // Release 0.6.0 renames the file, and leaves its bytes.
        let written_ns = written_ns.filter(|_| self.synced >= number).map(i128::from_le_bytes);
        let changed_ns = changed_ns(file)?;
        let written_ns = written_ns.or_else(|| last_write_ns(store));
        Ok(written_ns.is_some_and(|it| changed_ns > it.saturating_add(RENAME_NS)))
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
        if self.file.is_only_an_inode(file)? {
            self.write_with_time(file)?;
        } else {
            self.write_with_hole(file)?;
        }
        self.keep_spare(store);
        Ok(())
    }

    fn write_with_hole(&mut self, file: &File) -> io::Result<()> {
        self.written_ns = Some(Vec::new());
        self.written_ns = Some(vec![0; (MOST_BYTES as usize).saturating_sub(encode(self).len())]);
        // Or a power cut could keep the new bytes, and cut them short. No backup has this length.
        file.set_len(HOLE_START)?;
        file.sync_all()?;
        pages::write_whole(file, &encode(self), 0)?;
        file.set_len(HOLE_START + 1)?;
        file.sync_all()
    }

    fn write_with_time(&mut self, file: &File) -> io::Result<()> {
        pages::write_first(file, &encode(self))?;
        // A power cut keeps the first of these times. The second counts if the disk was slow to take that.
        self.written_ns = Some(changed_ns(file)?.to_le_bytes().into());
        self.replace(file)?;
        pages::write_first(file, &encode(self))?;
        self.written_ns = Some(changed_ns(file)?.to_le_bytes().into());
        pages::write_first(file, &encode(self))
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
    use std::collections::BTreeSet;
    use std::time::Duration;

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
            assert!(seen.insert((trace.synced, file.metadata().unwrap().len())));
            written.insert(trace.synced);
        }
        assert_eq!(written.len(), 3);
    }

    #[test]
    fn a_file_that_has_only_an_inode_shows_by_its_time_that_its_bytes_were_put_back() {
        let (store, file) = (Path::new("none"), tempfile::tempfile().unwrap());
        without_time(&file).replace(&file).unwrap();
        Trace::renumber(store, &file, 7).unwrap();
        let trace = Trace::read(store, &file).unwrap().unwrap();
        std::thread::sleep(Duration::from_millis(3100));
        assert!(trace.names(&file).unwrap() && !trace.has_changed_since(store, &file, 7).unwrap());
        trace.replace(&file).unwrap();
        assert!(trace.has_changed_since(store, &file, 7).unwrap(), "it passes");
        assert!(!trace.has_changed_since(store, &file, 8).unwrap(), "0.6.0 cannot run in between");
    }

    /// The bytes that 0.6.0 left in `file`, on a file system that names it only by its inode.
    fn without_time(file: &File) -> Trace {
        let only_inode = encode(&(file.metadata().unwrap().ino(), None::<u128>, None::<u8>));
        let file = borsh::from_slice(&only_inode).unwrap();
        Trace { file, synced: 0, head_born: None, written_ns: None }
    }

    /// Whether such a file counts as restored, if the head has a time that is `age_s` before its own.
    fn shows_beside_a_head(age_s: u64) -> bool {
        let store = tempfile::tempdir().unwrap();
        let file = File::create_new(store.path().join("synced.7")).unwrap();
        let head = File::create_new(store.path().join(head::NAME)).unwrap();
        let written = file.metadata().unwrap().modified().unwrap();
        head.set_modified(written - Duration::from_secs(age_s)).unwrap();
        without_time(&file).has_changed_since(store.path(), &file, 7).unwrap()
    }

    #[test]
    fn one_that_0_6_0_left_shows_by_the_old_times_of_the_other_files() {
        assert!(!shows_beside_a_head(0), "a false alarm");
        assert!(shows_beside_a_head(60), "it passes");
    }

    #[test]
    #[should_panic(expected = "it passes")] // Known bug: inode-only-disks-err-both-ways
    fn also_if_a_tool_writes_those_with_no_times() {
        assert!(shows_beside_a_head(0), "it passes");
    }

    #[test]
    #[should_panic(expected = "a false alarm")] // Known bug: inode-only-disks-err-both-ways
    fn a_chore_does_not_pass_for_a_restore() {
        let (store, file) = (Path::new("none"), tempfile::tempfile().unwrap());
        without_time(&file).write(store, &file).unwrap();
        std::thread::sleep(Duration::from_millis(3100));
        std::os::unix::fs::fchown(&file, Some(file.metadata().unwrap().uid()), None).unwrap();
        let trace = Trace::read(store, &file).unwrap().unwrap();
        assert!(!trace.has_changed_since(store, &file, 0).unwrap(), "a false alarm");
    }
}
