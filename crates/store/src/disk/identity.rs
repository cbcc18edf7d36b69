//! What tells a file from a later one with the same name and bytes.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};

/// A file as every file system can name it.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    inode: u64,
    born_ns: Option<u128>,
}

impl Identity {
    pub fn of(file: &File) -> io::Result<Self> {
        // Some file systems that keep no such time give zero.
        Ok(Self { inode: file.metadata()?.ino(), born_ns: born_ns(file).filter(|it| *it > 0) })
    }

    /// Inode numbers are used again, and some file systems deal new ones at each mount.
    pub fn is_same_file(&self, other: &Self) -> bool {
        match self.born_ns.zip(other.born_ns) {
            Some((born, other)) => born == other,
            None => self.inode == other.inode,
        }
    }
}

/// An [`Identity`] with the file's handle, which differs each time that an inode number is used.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FullIdentity {
    identity: Identity,
    handle: Option<Vec<u8>>,
}

impl FullIdentity {
    pub fn of(file: &File) -> io::Result<Self> {
        Ok(Self { identity: Identity::of(file)?, handle: handle(file) })
    }

    pub fn has_birth(&self) -> bool {
        self.identity.born_ns.is_some()
    }

    /// Whether no later file can have it.
    pub fn is_unique(&self) -> bool {
        self.has_birth() || self.handle.is_some()
    }

    pub fn is_same_file(&self, other: &Self) -> bool {
        let lacks_birth = self.identity.born_ns.zip(other.identity.born_ns).is_none();
        match self.handle.as_ref().zip(other.handle.as_ref()) {
            Some((handle, other)) if lacks_birth => handle == other,
            _ => self.identity.is_same_file(&other.identity),
        }
    }
}

/// Whether `file` is known to have been written over a second after it was made.
pub fn was_written_again(file: &File) -> io::Result<bool> {
    let written = file.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    let earliest_birth = written.saturating_sub(Duration::from_secs(1)).as_nanos();
    Ok(Identity::of(file)?.born_ns.is_some_and(|born| born < earliest_birth))
}

/// Whether `file` is known to have been made after `time`.
pub fn is_born_after(file: &File, time: SystemTime) -> io::Result<bool> {
    let time = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(Identity::of(file)?.born_ns > Some(time.as_nanos()))
}

/// With musl, the standard library does not ask for it.
#[cfg(target_os = "linux")]
fn born_ns(file: &File) -> Option<u128> {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME).ok()?;
    let born = (found.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(found.stx_btime)?;
    Some(u128::try_from(born.tv_sec).ok()? * 1_000_000_000 + u128::from(born.tv_nsec))
}

#[cfg(not(target_os = "linux"))]
fn born_ns(file: &File) -> Option<u128> {
    let born = file.metadata().ok()?.created().ok()?;
    Some(born.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

#[cfg(target_os = "linux")]
fn handle(file: &File) -> Option<Vec<u8>> {
    use name_to_handle_at::{AT_EMPTY_PATH, name_to_handle_at};
    name_to_handle_at(file, "".as_ref(), AT_EMPTY_PATH).ok().map(|(found, _)| found.handle)
}

#[cfg(not(target_os = "linux"))]
fn handle(_: &File) -> Option<Vec<u8>> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_inode_counts_only_where_a_birth_time_is_lacking() {
        let file = |inode, born_ns| Identity { inode, born_ns };
        assert!(file(1, Some(5)).is_same_file(&file(2, Some(5))));
        assert!(!file(1, Some(5)).is_same_file(&file(1, Some(6))));
        assert!(file(1, None).is_same_file(&file(1, Some(5))));
        assert!(!file(1, None).is_same_file(&file(2, None)));
    }

    #[test]
    fn there_the_handle_tells_two_uses_of_an_inode_apart() {
        let file = |born_ns, handle| FullIdentity {
            identity: Identity { inode: 1, born_ns },
            handle: Some(vec![handle]),
        };
        assert!(file(None, 7).is_same_file(&file(None, 7)));
        assert!(!file(None, 7).is_same_file(&file(None, 8)));
        assert!(file(Some(5), 7).is_same_file(&file(Some(5), 8)));
    }
}
