//! One of the two journal files.
//!
//! A journal is padded with zeros ahead of its end and overwritten when reused, because syncing a
//! file that has not grown needs no write of the file system's own records.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::pages::{self, PAGE_BYTES};
use super::recent::Recent;
use super::{private, spare};
use crate::StoreError;
use crate::frame::{self, Sealed};

/// Padding doubles the file from the first figure up to the second, so small stores stay small.
const LEAST_PADDING_BYTES: u64 = 16 << 10;
const MOST_PADDING_BYTES: u64 = 256 << 10;
/// None follows a frame of this size. It would double the bytes of a bulk write, and serve few syncs.
const LONG_FRAME_BYTES: usize = 32 << 10;
static PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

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
    /// It may have a bad page, at which a later frame would fail.
    is_suspect: bool,
}

/// Where one frame goes, and the zeros that follow it.
pub struct Place {
    file: Arc<File>,
    spare: Option<Arc<File>>,
    salt: u64,
    start: u64,
    padding: Range<u64>,
}

impl Place {
    /// Writes the frame, durably.
    pub fn write(self, frame: &[u8]) -> Result<(), StoreError> {
        match self.file.write_all_at(frame, self.start) {
            Err(error) if pages::is_unreadable(&error) => self.write_whole_pages(frame)?,
            written => written?,
        }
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

    /// Writes `frame` over pages that cannot be read. The first of them also holds earlier frames.
    fn write_whole_pages(&self, frame: &[u8]) -> io::Result<()> {
        let first = self.start - self.start % PAGE_BYTES as u64;
        let mut bytes = vec![0; (self.start - first) as usize];
        if let Err(error) = self.file.read_exact_at(&mut bytes, first) {
            bytes = self.spare_before(frame).ok_or(error)?.split_off(first as usize);
        }
        bytes.extend(frame);
        let mut whole = (first..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES));
        whole.try_for_each(|(start, page)| pages::write_whole(&self.file, page, start))
    }

    /// All frames before `frame`, if the spare copy has them.
    fn spare_before(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.start as usize];
        self.spare.as_ref()?.read_exact_at(&mut bytes, 0).ok()?;
        let last = run(&bytes, self.salt, frame::number_at(&bytes)?.checked_sub(1)?).last()?.number;
        (frame::number_at(frame)? == last + 1).then_some(bytes)
    }
}

/// What a journal held when it was opened.
pub struct Recovered {
    /// The file as it should be.
    bytes: Vec<u8>,
    /// The place of the last frame in the run.
    last_frame: Range<usize>,
    /// Where the pages start that the disk cannot read, or that took a frame from the spare copy.
    bad_pages: BTreeSet<usize>,
    salt: u64,
    /// The number of the last frame in an unbroken run, or the number before the run if it is empty.
    pub last: u64,
    /// The number of an intact frame beyond the run, which proves that the run lost one; or 0.
    pub beyond_gap: u64,
    /// Some page could not be read.
    pub has_unreadable: bool,
    /// Such a page may hold the frame after the run.
    pub may_hide_frame: bool,
}

pub fn path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("journal-{index}"))
}

/// The unbroken run of frames at the start of `bytes` that follows sync number `after`.
fn run(mut bytes: &[u8], salt: u64, after: u64) -> impl Iterator<Item = Sealed<'_>> {
    (after + 1..).map_while(move |next| {
        let frame = Sealed::parse(bytes, salt, |number| number == next)?;
        bytes = &bytes[frame.bytes.len()..];
        Some(frame)
    })
}

/// How many frames the disk holds in that run of an open journal. `None` if it is not all readable, or has just shrunk.
pub fn count_on_disk(file: &File, salt: u64, after: u64) -> io::Result<Option<u64>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    let is_read = |bytes: &mut [u8]| match file.read_exact_at(bytes, 0) {
        Err(it) if pages::is_unreadable(&it) || it.kind() == ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
    };
    pages::cache_singly(file);
    if !is_read(&mut bytes)? {
        return Ok(None);
    }
    // The pages from the run's end on stay cached, or the next sync would have to read them.
    bytes.truncate(run(&bytes, salt, after).map(|frame| frame.bytes.len()).sum());
    pages::uncache_first(file, bytes.len() as u64);
    Ok(is_read(&mut bytes)?.then(|| run(&bytes, salt, after).count() as u64))
}

impl Journal {
    pub fn exists(directory: &Path) -> io::Result<bool> {
        path(directory, 0).try_exists()
    }

    pub fn open(directory: &Path, index: usize) -> Result<Self, StoreError> {
        let file = private::open_file(&path(directory, index))?;
        let (file_bytes, spare_path) =
            (file.metadata()?.len(), path(&spare::folder(directory), index));
        Ok(Self {
            file: file.into(),
            spare_path,
            spare: None,
            file_bytes,
            used_bytes: 0,
            is_suspect: false,
        })
    }

    /// Gives its frames, and all later ones, a [spare] copy.
    pub fn keep_spare(&mut self) -> Result<(), StoreError> {
        let mut frames = vec![0; self.used_bytes as usize];
        self.file.read_exact_at(&mut frames, 0)?;
        self.spare = spare::replace(&self.spare_path, &frames).ok().map(Arc::new);
        Ok(())
    }

    /// Extends the run in `bytes` with each frame that only the spare copy has whole. Gives where their pages start.
    fn mend(&self, bytes: &mut Vec<u8>, salt: u64, after: u64) -> BTreeSet<usize> {
        let spare = fs::read(&self.spare_path).unwrap_or_default();
        let (mut start, mut mended) = (0, BTreeSet::new());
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
                    mended.extend((start - start % PAGE_BYTES..end).step_by(PAGE_BYTES));
                    end
                }
            };
        }
        mended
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

    /// Reads the frames that follow sync number `after`, and changes nothing.
    pub fn recover(&self, salt: u64, after: u64) -> Result<Recovered, StoreError> {
        let mut bytes = vec![0; self.file_bytes as usize];
        let unreadable = pages::read(&self.file, &mut bytes, 0)?;
        let mut bad_pages = self.mend(&mut bytes, salt, after);
        let (mut last, mut last_frame) = (after, 0..0);
        for frame in run(&bytes, salt, after) {
            (last, last_frame) = (frame.number, last_frame.end..last_frame.end + frame.bytes.len());
        }
        let end = last_frame.end;
        let later = last + 1..last + MOST_FRAMES;
        let beyond_gap = Sealed::find(&bytes[end..], salt, later).map_or(0, |frame| frame.number);
        let may_hide_frame =
            unreadable.iter().find(|page| **page + PAGE_BYTES > end).is_some_and(|page| {
                frame::number_at(&bytes[end..end.max(*page)]).is_none_or(|it| it == last + 1)
            });
        let has_unreadable = !unreadable.is_empty();
        bad_pages.extend(unreadable);
        Ok(Recovered {
            bytes,
            last_frame,
            bad_pages,
            salt,
            last,
            beyond_gap,
            has_unreadable,
            may_hide_frame,
        })
    }

    /// Makes the file what was `recovered` of it, and gets ready to append. Returns whether it had to be mended.
    pub fn resume(&mut self, recovered: &Recovered) -> Result<bool, StoreError> {
        let Recovered { bytes, last_frame, bad_pages, .. } = recovered;
        (self.file_bytes, self.used_bytes) = (bytes.len() as u64, last_frame.end as u64);
        for &start in bad_pages {
            let page = &bytes[start..bytes.len().min(start + PAGE_BYTES)];
            pages::write_whole(&self.file, page, start as u64)?;
            self.file_bytes = self.file_bytes.max((start + PAGE_BYTES) as u64);
        }
        if last_frame.end > 0 || !bad_pages.is_empty() {
            // The last frame may be only in the page cache: the process died before its sync, or
            // the sync failed, after which Linux calls the pages clean. Writing it again cures both.
            self.file.write_all_at(&bytes[last_frame.clone()], last_frame.start as u64)?;
            self.file.sync_data()?;
        }
        Ok(!bad_pages.is_empty())
    }

    /// Gives out the place of the next frame.
    pub fn extend(&mut self, salt: u64, frame_bytes: usize) -> Place {
        let start = self.used_bytes;
        self.used_bytes += frame_bytes as u64;
        let mut padding = 0..0;
        if self.used_bytes > self.file_bytes {
            let padding_bytes = match frame_bytes {
                LONG_FRAME_BYTES.. => 0,
                _ => self.used_bytes.clamp(LEAST_PADDING_BYTES, MOST_PADDING_BYTES),
            };
            self.file_bytes = self.used_bytes + padding_bytes;
            padding = self.used_bytes..self.file_bytes;
        }
        Place { file: Arc::clone(&self.file), spare: self.spare.clone(), salt, start, padding }
    }

    /// Starts again at the beginning, and gives back the space that a huge sync took.
    pub fn reuse(&mut self, most_bytes: u64) -> Result<(), StoreError> {
        self.used_bytes = 0;
        let is_suspect = std::mem::take(&mut self.is_suspect);
        self.trim(if is_suspect { 0 } else { most_bytes })
    }

    /// Has it give back all its pages when it is next reused.
    pub fn suspect(&mut self) {
        self.is_suspect = true;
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
        let mut rest = &self.bytes[..self.last_frame.end];
        while let Some(frame) = Sealed::parse(rest, self.salt, |_| true) {
            frame.replay(|table, key, value| recent.write(table, key, value))?;
            recent.seal(self.salt, frame.number);
            rest = &rest[frame.bytes.len()..];
        }
        Ok(())
    }
}
