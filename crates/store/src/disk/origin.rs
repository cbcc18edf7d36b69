//! Tells a store from a copy of it, which may be a backup and lack later syncs.
//!
//! The file `origin` names itself and the head as the file system knows them. A copy has the same
//! bytes in other files. Each [`mark`] makes a new file, so an earlier one that is written over it in
//! place shows too. A snapshot of the whole file system does not.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{head, private};

const NAME: &str = "origin";
const DRAFT: &str = "origin.new";
const MOST_BYTES: u64 = 128;

/// What a store's files show of where it comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Nothing: it has never been marked.
    Unmarked,
    /// They are the files that were marked last, wherever they have been renamed to.
    Original,
    /// They are others.
    Copy,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    inode: u64,
    born_ns: Option<u128>,
}

impl Identity {
    fn of(file: &Metadata) -> Self {
        let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        // Some file systems that keep no such time give zero.
        Self { inode: file.ino(), born_ns: born.map(|it| it.as_nanos()).filter(|it| *it > 0) }
    }

    /// Inode numbers are used again, and some file systems deal new ones at each mount.
    fn is_same_file(&self, other: &Self) -> bool {
        match self.born_ns.zip(other.born_ns) {
            Some((born, other)) => born == other,
            None => self.inode == other.inode,
        }
    }
}

fn identities(store: &Path, origin: &File) -> io::Result<[Identity; 2]> {
    Ok([origin.metadata()?, fs::metadata(store.join(head::NAME))?].map(|it| Identity::of(&it)))
}

/// The origin of the store in the folder `store`.
pub fn of(store: &Path) -> io::Result<Origin> {
    let file = match File::open(store.join(NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Origin::Unmarked),
        opened => opened?,
    };
    let mut bytes = Vec::new();
    (&file).take(MOST_BYTES).read_to_end(&mut bytes)?;
    let present = identities(store, &file)?;
    let is_original = borsh::from_slice::<[Identity; 2]>(&bytes)
        .is_ok_and(|marked| marked.iter().zip(&present).all(|(was, is)| was.is_same_file(is)));
    Ok(if is_original { Origin::Original } else { Origin::Copy })
}

/// Makes the store in the folder `store` the original, durably. The caller must have it open.
pub fn mark(store: &Path) -> io::Result<()> {
    let draft = store.join(DRAFT);
    let mut file = private::open_file(&draft)?;
    file.set_len(0)?;
    file.write_all(&borsh::to_vec(&identities(store, &file)?)?)?;
    file.sync_all()?;
    fs::rename(draft, store.join(NAME))?;
    File::open(store)?.sync_all()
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
}
