//! What tells a file from a later one with the same name and bytes.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use borsh::{BorshDeserialize, BorshSerialize};

use super::file_system::{FileSystem, Proof};

/// When a file was made, in nanoseconds since 1970, if its file system says.
pub type Birth = Option<u128>;

/// A file as every file system can name it.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    inode: u64,
    born_ns: Birth,
}

impl Identity {
    pub fn of(file: &File) -> io::Result<Self> {
        Ok(Self { inode: file.metadata()?.ino(), born_ns: born_ns(file) })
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

    /// Whether no later file can have it, on a file system with this `proof`.
    pub fn is_unique(&self, proof: Proof) -> bool {
        proof.has_births() && self.identity.born_ns.is_some()
            || proof.has_handles() && self.handle.is_some()
    }

    /// Whether `file` is the one that it was taken of.
    pub fn names(&self, file: &File) -> io::Result<bool> {
        Ok(self.is_same_file(&Self::of(file)?, FileSystem::of(file)?.proof()))
    }

    fn is_same_file(&self, other: &Self, proof: Proof) -> bool {
        let has_births =
            proof.has_births() && self.identity.born_ns.zip(other.identity.born_ns).is_some();
        match self.handle.as_ref().zip(other.handle.as_ref()) {
            Some((handle, other)) if proof.has_handles() && !has_births => handle == other,
            _ => self.identity.is_same_file(&other.identity),
        }
    }
}

pub fn born_ns(file: &File) -> Birth {
    // Some file systems that keep no such time give zero.
    stated_birth(file).filter(|it| *it > 0)
}

/// With musl, the standard library does not ask for it.
#[cfg(target_os = "linux")]
fn stated_birth(file: &File) -> Birth {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME).ok()?;
    let born = (found.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(found.stx_btime)?;
    Some(u128::try_from(born.tv_sec).ok()? * 1_000_000_000 + u128::from(born.tv_nsec))
}

#[cfg(not(target_os = "linux"))]
fn stated_birth(file: &File) -> Birth {
    let born = file.metadata().ok()?.created().ok()?;
    Some(born.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos())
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

    fn is_same(births: [Birth; 2], handles: [u8; 2], proof: Proof) -> bool {
        let [was, is] = [0, 1].map(|at| FullIdentity {
            identity: Identity { inode: 1, born_ns: births[at] },
            handle: Some(vec![handles[at]]),
        });
        was.is_same_file(&is, proof)
    }

    #[test]
    fn there_the_handle_tells_two_uses_of_an_inode_apart() {
        assert!(is_same([None; 2], [7, 7], Proof::Either));
        assert!(!is_same([None; 2], [7, 8], Proof::Either));
        assert!(is_same([Some(5); 2], [7, 8], Proof::Either));
    }

    #[test]
    fn a_handle_that_each_mount_deals_anew_tells_nothing() {
        assert!(is_same([None; 2], [7, 8], Proof::Birth));
        assert!(!is_same([Some(5), Some(6)], [7, 7], Proof::Birth));
        let file =
            FullIdentity { identity: Identity { inode: 1, born_ns: None }, handle: Some(vec![7]) };
        assert!(file.is_unique(Proof::Either) && !file.is_unique(Proof::Birth));
    }

    #[test]
    fn where_a_later_file_can_get_the_same_birth_the_handle_decides() {
        assert!(!is_same([Some(5); 2], [7, 8], Proof::Handle));
        assert!(is_same([Some(5); 2], [7, 7], Proof::Handle));
    }
}
