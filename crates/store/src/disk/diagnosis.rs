//! Tells damage, for which a store is set aside, from a disk that fails to read whole files.
//!
//! The library's errors cannot. It takes a block with one `pread`, which stops short at an unreadable
//! page, and reports that as the end of the file.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use lsm_tree::Table;
use xxhash_rust::xxh3::Xxh3;

use super::pages;
use crate::StoreError;

const READ_BYTES: usize = 256 << 10;

/// Whether parity may help against `error`.
pub fn may_be_mended(error: &lsm_tree::Error) -> bool {
    may_be_damage(error) || matches!(error, lsm_tree::Error::Io(it) if pages::is_unreadable(it))
}

fn may_be_damage(error: &lsm_tree::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    let lsm_tree::Error::Io(error) = error else { return true };
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
}

/// What `error` would mean if every read had given all that the disk holds.
pub fn at_face_value(error: lsm_tree::Error) -> StoreError {
    let is_damage = may_be_damage(&error);
    match error {
        lsm_tree::Error::Io(error) if is_damage => {
            StoreError::Damaged(format!("a file of records is missing or cut short ({error})"))
        }
        lsm_tree::Error::Io(error) => error.into(),
        _ => StoreError::Damaged("a file of records fails its checksum".into()),
    }
}

/// What `error` means, which came of reading `tables`. It is damage only if one of them is gone, or
/// can be read to its end and is not what was written.
pub fn of<'a>(error: lsm_tree::Error, tables: impl IntoIterator<Item = &'a Table>) -> StoreError {
    if !may_be_mended(&error) {
        return at_face_value(error);
    }
    let suspicion = at_face_value(error);
    for table in tables {
        match is_whole(table) {
            Ok(true) => {}
            Ok(false) => return suspicion,
            Err(error) => return error.into(),
        }
    }
    io::Error::other("a file of records could not be used, although it is whole").into()
}

/// Opens a tree whose tables lie in the folder `tables`. Their checksums are not known before that,
/// so it is damaged if it fails twice, and in between `mend` has run, and all of them can be read.
pub fn open<T>(
    tables: &Path,
    mend: impl FnOnce() -> io::Result<()>,
    open: impl Fn() -> lsm_tree::Result<T>,
) -> Result<T, StoreError> {
    match open() {
        Err(error) if may_be_mended(&error) => mend()?,
        opened => return opened.map_err(at_face_value),
    }
    for table in fs::read_dir(tables)? {
        checksum(&table?.path())?;
    }
    open().map_err(at_face_value)
}

pub fn is_whole(table: &Table) -> io::Result<bool> {
    match checksum(&table.path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => Ok(found? == table.checksum().into_u128()),
    }
}

/// Of what the disk holds, whatever is cached.
fn checksum(path: &Path) -> io::Result<u128> {
    let (file, mut buffer, mut hasher) = (File::open(path)?, vec![0; READ_BYTES], Xxh3::new());
    pages::uncache(&file);
    let length = file.metadata()?.len();
    for start in (0..length).step_by(READ_BYTES) {
        let part = &mut buffer[..(length - start).min(READ_BYTES as u64) as usize];
        file.read_exact_at(part, start).map_err(|error| pages::blame(path, error))?;
        hasher.update(part);
    }
    Ok(hasher.digest128())
}
