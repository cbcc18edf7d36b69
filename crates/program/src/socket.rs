//! The socket through which commands ask a running program. Only its folder says who listens there.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// Has `open` bind or connect. A socket's address has room for about 100 bytes, so on Linux it leads
/// through a descriptor of the folder.
pub fn open_in<T>(
    folder: &Path,
    name: &str,
    open: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    if cfg!(target_os = "linux") {
        let folder = File::open(folder)?;
        open(format!("/proc/self/fd/{}/{name}", folder.as_raw_fd()).into())
    } else {
        open(folder.join(name))
    }
}
