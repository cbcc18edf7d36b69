//! A wallet's [count of stops](StopsHeard), in a file beside the store.
//!
//! A command reads it as it begins, since it may then wait for its passphrase or for the folder while another
//! cancels its id. The file is not synced: a count that is too low only has a command heed an older cancel.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use thistle_crypto::hash;
use thistle_wallet::{StopsHeard, Wallet, WalletError};

use crate::directory::Directory;

const FILE: &str = "stops-heard";

impl Directory {
    /// The present moment, for a command that has yet to open the wallet.
    pub fn stops_heard(&self) -> StopsHeard {
        let mut found = [[0; 8]; 2];
        let read = File::open(self.path().join(FILE))
            .and_then(|mut file| file.read_exact(found.as_flattened_mut()));
        let heard = StopsHeard(u64::from_le_bytes(found[0]));
        if read.is_ok() && found == encode(heard) { heard } else { StopsHeard::default() }
    }
}

/// Keeps the file in step from now on.
pub(crate) fn show(wallet: &Wallet, directory: &Directory) -> Result<(), WalletError> {
    let path = directory.path().join(FILE);
    wallet.observe_stops(directory.stops_heard(), move |heard| {
        if let Err(error) = write(&path, heard) {
            tracing::warn!(%error, "cannot write {}, so commands cannot ask again for refused ids", path.display());
        }
    })
}

fn write(path: &Path, heard: StopsHeard) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all(encode(heard).as_flattened())
}

/// The check keeps a damaged or half-written count from passing for a higher one.
fn encode(StopsHeard(count): StopsHeard) -> [[u8; 8]; 2] {
    let check = hash("thistle/stops-heard", &count).0;
    [count.to_le_bytes(), std::array::from_fn(|index| check[index])]
}
