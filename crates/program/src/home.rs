//! The one network that a node's or a wallet's folder belongs to.
//!
//! People replace `network.toml` for fresh seeds, and stores get lost, so a file of its own says it.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use thistle_money::NetworkId;
use thistle_protocol::Network;

use crate::files::{FileError, NETWORK_FILE, Readers, read_network, replace};

const ID_FILE: &str = "network-id";

/// The network in the folder's own network file. Another network's file is refused.
pub fn network(folder: &Path) -> Result<Network, FileError> {
    let network = read_network(&folder.join(NETWORK_FILE))?;
    is_bound(folder, network.id())?;
    Ok(network)
}

/// Whether the folder is bound to `network`, or to none yet. Any other is an error.
pub fn is_bound(folder: &Path, network: NetworkId) -> Result<bool, FileError> {
    let path = folder.join(ID_FILE);
    match fs::read(&path) {
        Ok(own) if own.trim_ascii() == network.to_string().as_bytes() => Ok(true),
        // Nothing tells a damaged id from another network's.
        Ok(_) => {
            let cause =
                format!("{}. If that is its own, {ID_FILE} is damaged: delete it", not_of(network));
            Err(FileError::new("use", folder, cause))
        }
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(false),
        Err(cause) => Err(FileError::new("read", &path, cause)),
    }
}

/// Binds the folder to `network` for good.
pub fn bind(folder: &Path, network: NetworkId) -> Result<(), FileError> {
    if !is_bound(folder, network)? {
        replace(&folder.join(ID_FILE), format!("{network}\n").as_bytes(), Readers::Anyone)?;
    }
    Ok(())
}

/// The refusal of `network`, which is not the folder's.
pub fn foreign(folder: &Path, network: NetworkId) -> FileError {
    FileError::new("use", folder, not_of(network))
}

fn not_of(network: NetworkId) -> String {
    format!(
        "it belongs to another network than {network}. Nothing was changed; \
         give it its own network's {NETWORK_FILE}"
    )
}

/// Writes the folder's network file. A linked one may be shared, and stays readable for those who share it.
pub fn save_network(folder: &Path, network: &Network, readers: Readers) -> Result<(), FileError> {
    let path = folder.join(NETWORK_FILE);
    let is_shared = path.is_symlink() && path.metadata().is_ok_and(|it| it.mode() & 0o044 != 0);
    replace(&path, network.to_toml().as_bytes(), if is_shared { Readers::Anyone } else { readers })
}

/// Replaces the folder's network file, which was `known`, with the `renewed` one of the same network.
///
/// Returns `false`, and changes nothing, if someone has put another file there meanwhile.
pub fn renew(
    folder: &Path,
    known: &Network,
    renewed: &Network,
    readers: Readers,
) -> Result<bool, FileError> {
    assert_eq!(known.id(), renewed.id(), "a folder stays on one network");
    let is_unchanged = network(folder)? == *known;
    if is_unchanged {
        save_network(folder, renewed, readers)?;
    }
    Ok(is_unchanged)
}
