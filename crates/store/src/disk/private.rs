//! Keeps other users of the machine out of a store.
//!
//! The store's own folder may be a mount point that we do not own, so each entry in it is closed.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

const OTHERS: u32 = 0o077;

/// Makes the folder if there is none, and closes it.
pub fn make_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    close(path)
}

/// Opens the file to read and write, making it if there is none, and closes it to others.
pub fn open_file(path: &Path) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    // Not by its path, which another thread may have deleted by now.
    closed(&file.metadata()?).map_or(Ok(()), |mode| file.set_permissions(mode))?;
    Ok(file)
}

/// An older release, or a copying tool, may have left it open.
pub fn close(path: &Path) -> io::Result<()> {
    closed(&fs::metadata(path)?).map_or(Ok(()), |mode| fs::set_permissions(path, mode))
}

/// The permissions that would close an entry, if it is open.
fn closed(entry: &Metadata) -> Option<Permissions> {
    let mode = entry.permissions().mode();
    (mode & OTHERS != 0).then(|| Permissions::from_mode(mode & !OTHERS))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As a merge prunes the parity of a file that it has replaced, while a flush writes that.
    #[test]
    fn a_file_opens_although_another_thread_deletes_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("parity");
        std::thread::scope(|scope| {
            let opener = scope.spawn(|| (0..20_000).try_for_each(|_| open_file(&path).map(drop)));
            while !opener.is_finished() {
                _ = fs::remove_file(&path);
            }
            opener.join().unwrap().unwrap();
        });
    }
}
