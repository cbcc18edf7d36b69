//! Reads and writes around pages that the disk cannot read.
//!
//! A bad sector gives such a page, and so does one flipped bit on a file system with checksums. Writing all of the
//! page cures it, but a write to a part of it fails, since the system first reads the rest.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::io::Errno;

pub const PAGE_BYTES: usize = 4096;

pub fn is_unreadable(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// `error`, with the name of the file that gave it.
pub fn blame(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// The error of a file whose unreadable pages cannot be mended.
pub fn beyond_mending(path: &Path) -> io::Error {
    blame(path, Errno::IO.into())
}

/// Fills `bytes` from `start` on, which begins a page. Gives where in them the unreadable pages start, and leaves
/// zeros there.
pub fn read(file: &File, bytes: &mut [u8], start: u64) -> io::Result<Vec<usize>> {
    match file.read_exact_at(bytes, start) {
        Err(error) if is_unreadable(&error) => cache_singly(file),
        read => return read.map(|()| Vec::new()),
    }
    uncache(file);
    let mut unreadable = Vec::new();
    for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
        match file.read_exact_at(page, start + at as u64) {
            Err(error) if is_unreadable(&error) => {
                page.fill(0);
                unreadable.push(at);
            }
            read => read?,
        }
    }
    Ok(unreadable)
}

/// Writes `bytes`, which are at most a page, as a whole one at `start`. The file may grow by that.
pub fn write_whole(file: &File, bytes: &[u8], start: u64) -> io::Result<()> {
    let mut page = [0; PAGE_BYTES];
    page[..bytes.len()].copy_from_slice(bytes);
    file.write_all_at(&page, start)
}

/// Writes all the `bytes` of a file that keeps its length, even if its old ones cannot be read.
pub fn write_first(file: &File, bytes: &[u8]) -> io::Result<()> {
    match file.write_all_at(bytes, 0) {
        Err(error) if is_unreadable(&error) => {
            let mut pages = (0..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES));
            pages.try_for_each(|(start, page)| write_whole(file, page, start))?;
            file.set_len(bytes.len() as u64)
        }
        written => written,
    }
}

/// Has the next read of `file` come from the disk. Changed pages stay cached, and start to be written.
pub fn uncache(file: &File) {
    uncache_first(file, i64::MAX as u64);
}

/// The same, for the whole pages among its first `bytes`.
#[cfg(target_os = "linux")]
pub fn uncache_first(file: &File, bytes: u64) {
    if let Some(bytes) = std::num::NonZero::new(bytes - bytes % PAGE_BYTES as u64) {
        _ = rustix::fs::fadvise(file, 0, Some(bytes), rustix::fs::Advice::DontNeed);
    }
}

/// Linux otherwise caches what `file` reads in large pieces, which are synced as one, and fail as one.
#[cfg(target_os = "linux")]
pub fn cache_singly(file: &File) {
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
}

#[cfg(not(target_os = "linux"))]
pub fn uncache_first(_: &File, _: u64) {}

#[cfg(not(target_os = "linux"))]
pub fn cache_singly(_: &File) {}

/// The bytes of the file at `path`, as the disk has them.
pub fn read_uncached(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    uncache(&file);
    file.read_to_end(&mut bytes).map(|_| bytes)
}
