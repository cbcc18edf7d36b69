//! Why a store cannot go on.

use std::io;
use std::path::PathBuf;

/// Why a store cannot go on. Only [`Damaged`](StoreError::Damaged) means that data is lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// What the disk holds is not what was written.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The operating system refused a read or a write.
    #[error("{}", explain(*kind, message))]
    Disk {
        /// The kind of failure, such as [`io::ErrorKind::StorageFull`].
        kind: io::ErrorKind,
        /// The operating system's words.
        message: String,
    },
    /// A file of the store is another user's.
    #[error(
        "{} belongs to another user ({owner}); run this as the store's owner, or give the whole \
         folder to one user with `chown -R`",
        path.display()
    )]
    Owner {
        /// The file.
        path: PathBuf,
        /// That user's number.
        owner: u32,
    },
    /// Another process has the store open.
    #[error("another process is using the store; stop it or wait for it")]
    Locked,
    /// Other files have taken the place of the open ones.
    #[error("the store's files were replaced while it was in use, and now count as a copy")]
    Replaced,
    /// The store is whole, but it is not this node's.
    #[error(
        "the store belongs to another node or network, and was left as it is; put this node's own \
         store in its place, or an empty folder if it has none"
    )]
    Foreign,
    /// The store was written in a format that this release cannot read.
    #[error("the store has format {found}, but this release reads {supported}; upgrade Thistle")]
    Format {
        /// The version on disk.
        found: u32,
        /// The version that this release reads.
        supported: u32,
    },
    /// A node's store is at a level that this release does not speak.
    #[error(
        "the store is at level {found}, but this release speaks levels {lowest} to {highest}; {}",
        if found > highest { "upgrade Thistle" } else { "run the releases in between first" }
    )]
    Level {
        /// The store's.
        found: u16,
        /// The release's lowest.
        lowest: u16,
        /// Its highest.
        highest: u16,
    },
}

fn explain(kind: io::ErrorKind, message: &str) -> String {
    match kind {
        io::ErrorKind::PermissionDenied => {
            format!(
                "the store was refused a file: {message}; check the owner and mode of its files"
            )
        }
        _ => format!("the disk failed: {message}; free space or repair the disk, then start again"),
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Disk { kind: error.kind(), message: error.to_string() }
    }
}

/// The outcome of work that only the store can fail.
pub type Result<T = (), E = StoreError> = std::result::Result<T, E>;
