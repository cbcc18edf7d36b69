//! One of the two journal files.
//!
//! A journal is padded with zeros ahead of its end and overwritten when reused, because syncing a
//! file that has not grown needs no write of the file system's own records.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::recent::Recent;
use super::{private, spare};
use crate::StoreError;
use crate::frame::Sealed;

/// Padding doubles the file from the first figure up to the second, so small stores stay small.
const LEAST_PADDING_BYTES: u64 = 16 << 10;
const MOST_PADDING_BYTES: u64 = 256 << 10;
static PAGE: [u8; 4096] = [0; 4096];

/// More frames than both journals can hold. It only saves checksums in the search beyond a gap.
const MOST_FRAMES: u64 = 1 << 20;

static SYNCS: AtomicU64 = AtomicU64::new(0);

/// How many commits this process has synced to a disk.
pub fn syncs() -> u64 {
    SYNCS.load(Ordering::Relaxed)
}

pub struct Journal {
    file: Arc<File>,
    spare_path: PathBuf,
    spare: Option<Arc<File>>,
    file_bytes: u64,
    used_bytes: u64,
}

/// Where one frame goes, and the zeros that follow it.
pub struct Place {
    file: Arc<File>,
    spare: Option<Arc<File>>,
    start: u64,
    padding: Range<u64>,
}

impl Place {
    /// Writes the frame, durably.
    pub fn write(self, frame: &[u8]) -> Result<(), StoreError> {
        self.file.write_all_at(frame, self.start)?;
        let end = self.padding.end;
        // After one long write Linux caches the file in large pieces, and each sync walks a whole one.
        for start in self.padding.step_by(PAGE.len()) {
            self.file.write_all_at(&PAGE[..PAGE.len().min((end - start) as usize)], start)?;
        }
        SYNCS.fetch_add(1, Ordering::Relaxed);
        self.file.sync_data()?;
        _ = self.spare.map(|spare| spare.write_all_at(frame, self.start));
        Ok(())
    }
}

/// What a journal held when it was opened.
pub struct Recovered {
    frames: Vec<u8>,
    salt: u64,
    /// The number of the last frame in an unbroken run, or the number before the run if it is empty.
    pub last: u64,
    /// The number of an intact frame beyond the run, which proves that the run lost one; or 0.
    pub beyond_gap: u64,
    /// Some frame had to be taken from the spare copy.
    pub was_mended: bool,
}

pub fn path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("journal-{index}"))
}

/// The unbroken run of frames at the start of `bytes` that follows sync number `after`.
pub fn run(mut bytes: &[u8], salt: u64, after: u64) -> impl Iterator<Item = Sealed<'_>> {
    (after + 1..).map_while(move |next| {
        let frame = Sealed::parse(bytes, salt, |number| number == next)?;
        bytes = &bytes[frame.bytes.len()..];
        Some(frame)
    })
}

impl Journal {
    pub fn exists(directory: &Path) -> std::io::Result<bool> {
        path(directory, 0).try_exists()
    }

    pub fn open(directory: &Path, index: usize) -> Result<Self, StoreError> {
        let file = private::open_file(&path(directory, index))?;
        let (file_bytes, spare_path) =
            (file.metadata()?.len(), path(&spare::folder(directory), index));
        Ok(Self { file: file.into(), spare_path, spare: None, file_bytes, used_bytes: 0 })
    }

    /// Gives its frames, and all later ones, a [spare] copy.
    pub fn keep_spare(&mut self) -> Result<(), StoreError> {
        let mut frames = vec![0; self.used_bytes as usize];
        self.file.read_exact_at(&mut frames, 0)?;
        self.spare = spare::replace(&self.spare_path, &frames).ok().map(Arc::new);
        Ok(())
    }

    /// Extends the run in `bytes`, and in the file, with each frame that only the spare copy has whole.
    fn mend(&mut self, bytes: &mut Vec<u8>, salt: u64, after: u64) -> Result<bool, StoreError> {
        let Ok(spare) = fs::read(&self.spare_path) else { return Ok(false) };
        let (mut start, mut was_mended) = (0, false);
        for next in after + 1.. {
            let end = |file: &[u8]| {
                Sealed::parse(file.get(start..)?, salt, |it| it == next)
                    .map(|it| start + it.bytes.len())
            };
            start = match end(bytes) {
                Some(end) => end,
                None => {
                    let Some(end) = end(&spare) else { break };
                    bytes.resize(bytes.len().max(end), 0);
                    bytes[start..end].copy_from_slice(&spare[start..end]);
                    self.file.write_all_at(&spare[start..end], start as u64)?;
                    was_mended = true;
                    end
                }
            };
        }
        if was_mended {
            self.file.sync_data()?;
            self.file_bytes = bytes.len() as u64;
        }
        Ok(was_mended)
    }

    pub fn file(&self) -> Arc<File> {
        Arc::clone(&self.file)
    }

    pub fn was_never_written(&self) -> bool {
        self.file_bytes == 0
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Reads the frames that follow sync number `after`, and gets ready to append to them.
    pub fn recover(&mut self, salt: u64, after: u64) -> Result<Recovered, StoreError> {
        let mut bytes = vec![0; self.file_bytes as usize];
        self.file.read_exact_at(&mut bytes, 0)?;
        let was_mended = self.mend(&mut bytes, salt, after)?;
        let (mut last, mut last_start, mut end) = (after, 0, 0);
        for frame in run(&bytes, salt, after) {
            (last, last_start, end) = (frame.number, end, end + frame.bytes.len());
        }
        let later = |number: u64| number > last && number - last < MOST_FRAMES;
        let beyond_gap = (end..bytes.len())
            .find_map(|start| Sealed::parse(&bytes[start..], salt, later))
            .map_or(0, |frame| frame.number);
        if end > 0 {
            // The last frame may be only in the page cache: the process died before its sync, or
            // the sync failed, after which Linux calls the pages clean. Writing it again cures both.
            self.file.write_all_at(&bytes[last_start..end], last_start as u64)?;
            self.file.sync_data()?;
        }
        self.used_bytes = end as u64;
        bytes.truncate(end);
        Ok(Recovered { frames: bytes, salt, last, beyond_gap, was_mended })
    }

    /// Gives out the place of the next frame.
    pub fn extend(&mut self, frame_bytes: usize) -> Place {
        let start = self.used_bytes;
        self.used_bytes += frame_bytes as u64;
        let mut padding = 0..0;
        if self.used_bytes > self.file_bytes {
            let padding_bytes = self.used_bytes.clamp(LEAST_PADDING_BYTES, MOST_PADDING_BYTES);
            self.file_bytes = self.used_bytes + padding_bytes;
            padding = self.used_bytes..self.file_bytes;
        }
        Place { file: Arc::clone(&self.file), spare: self.spare.clone(), start, padding }
    }

    /// Starts again at the beginning, and gives back the space that a huge sync took.
    pub fn reuse(&mut self, most_bytes: u64) -> Result<(), StoreError> {
        self.used_bytes = 0;
        self.trim(most_bytes)
    }

    /// Keeps no more than this beyond its frames.
    pub fn trim(&mut self, spare_bytes: u64) -> Result<(), StoreError> {
        let most_bytes = self.used_bytes + spare_bytes;
        if self.file_bytes > most_bytes {
            self.file.set_len(most_bytes)?;
            _ = self.spare.as_ref().map(|spare| spare.set_len(most_bytes));
            self.file_bytes = most_bytes;
        }
        Ok(())
    }
}

impl Recovered {
    pub fn replay(&self, recent: &mut Recent) -> Result<(), StoreError> {
        let mut rest = self.frames.as_slice();
        while let Some(frame) = Sealed::parse(rest, self.salt, |_| true) {
            frame.replay(|table, key, value| recent.write(table, key, value))?;
            recent.seal(self.salt, frame.number);
            rest = &rest[frame.bytes.len()..];
        }
        Ok(())
    }
}
