//! The sends that were told as paid after this one began, and that it may therefore repeat.
//!
//! A `send` that waits for its passphrase or for the folder finds no record of those. So each adds itself
//! to a log before its record ends, and reads what was added since it began. No clock is involved.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;

use anyhow::{Context, Result};
use thistle_embed::local::Directory;

use crate::untold::Untold;

/// The log, from where it ended when this command began. Only running commands read it, so it is not synced.
pub(crate) struct Meanwhile(File);

impl Meanwhile {
    pub fn begin(directory: &Directory) -> Result<Self> {
        let path = directory.path().join("told-sends");
        let open = || -> io::Result<_> {
            let mut file =
                File::options().read(true).append(true).create(true).mode(0o600).open(&path)?;
            // Every running `send` shares the lock.
            if file.try_lock().is_ok() {
                file.set_len(0)?;
                file.unlock()?;
            }
            file.lock_shared()?;
            file.seek(SeekFrom::End(0))?;
            Ok(Self(file))
        };
        open().with_context(|| format!("cannot open {}", path.display()))
    }

    /// It is for one call, with the folder locked.
    pub fn read(&self) -> Result<Vec<Untold>> {
        let mut log = Vec::new();
        (&self.0).read_to_end(&mut log).context("cannot read the wallet's file told-sends")?;
        // A send whose line is cut short has kept its record.
        Ok(log.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice).collect())
    }

    /// The record of `paid` must stay if this fails.
    pub fn add(&self, paid: &Untold) -> Result<()> {
        let line = format!("\n{}", serde_json::to_string(paid)?);
        (&self.0).write_all(line.as_bytes()).context(
            "this payment has been made, but the wallet's file told-sends cannot be written, so the \
             same `send` will tell of it once more",
        )
    }
}
