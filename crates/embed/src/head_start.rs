//! A wallet's [`HeadStart`], in a file beside the store. It is not synced, since a lost or damaged one costs only time.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;

use thistle_wallet::HeadStart;

use crate::directory::Directory;

const FILE: &str = "head-start";
const FORMAT: u8 = 1;
const MAX_BYTES: u64 = 1 << 20;

/// Its bid wins only once, so the file goes.
pub(crate) fn take(directory: &Directory) -> Option<HeadStart> {
    let (path, mut bytes) = (directory.path().join(FILE), Vec::new());
    path.is_file().then_some(())?;
    File::open(&path).ok()?.take(MAX_BYTES).read_to_end(&mut bytes).ok()?;
    fs::remove_file(&path).ok()?;
    borsh::from_slice(bytes.strip_prefix(&[FORMAT])?).ok()
}

/// The caller has locked the folder.
pub(crate) fn leave(directory: &Directory, head_start: Option<HeadStart>) -> io::Result<()> {
    let path = directory.path().join(FILE);
    let _ = fs::remove_file(&path);
    let Some(head_start) = head_start else { return Ok(()) };
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(&borsh::to_vec(&(FORMAT, head_start))?)
}
