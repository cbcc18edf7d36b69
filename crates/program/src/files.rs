//! The small files that several commands read or write.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use thistle_protocol::Network;

/// The name of the network file, wherever a command keeps one.
pub const NETWORK_FILE: &str = "network.toml";
/// The list of genesis outputs, which is published beside the network file.
pub const GENESIS_FILE: &str = "genesis.bin";
/// What makes a folder a node's.
pub const NODE_KEY_FILE: &str = "node.key";

/// Why a file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot {verb} {path}: {cause}")]
pub struct FileError {
    verb: &'static str,
    path: PathBuf,
    cause: Box<dyn std::error::Error + Send + Sync>,
}

impl FileError {
    pub(crate) fn new(
        verb: &'static str,
        path: &Path,
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self { verb, path: path.into(), cause: cause.into() }
    }
}

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Readers {
    /// This user alone.
    Owner = 0o600,
    /// Every user.
    Anyone = 0o644,
}

/// Replaces the file at `path`, durably and whole or not at all.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> Result<(), FileError> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        fs::create_dir_all(folder)?;
        let permissions = Permissions::from_mode(readers as u32);
        let mut draft = tempfile::Builder::new().permissions(permissions).tempfile_in(folder)?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    write().map_err(|cause| FileError::new("write", path, cause))
}

/// Reads a network file.
pub fn read_network(path: &Path) -> Result<Network, FileError> {
    let text = fs::read_to_string(path).map_err(|cause| FileError::new("read", path, cause))?;
    Network::from_toml(&text).map_err(|cause| FileError::new("use", path, cause))
}

/// What to tell someone whose network file, at `path`, leads to nobody.
pub fn nobody_answers(path: &Path) -> String {
    format!(
        "Too few of the seeds in {0} answer. Check your connection, and that UDP gets out. If it does, \
         they may all have left the network: get a current {NETWORK_FILE} from someone you trust, who \
         can write one with `thistle network`, and put it at {0}. Nothing is lost meanwhile.",
        path.display()
    )
}
