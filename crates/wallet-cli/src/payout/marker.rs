//! The file that release 0.2.0 kept in the wallet's folder while a payout was unfinished. It is all
//! that tells of that payout's unpaid rows until they are in the register.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use thistle_crypto::Hash;

use super::register::{Digest, Past};

#[derive(serde::Deserialize)]
pub struct Marker {
    payout: Hash,
    pub file: String,
}

impl Marker {
    /// One that a kill left half written marks nothing, since it came before any payment.
    pub fn read(path: &Path) -> Result<Option<Marker>> {
        match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => {
                let bytes = read.with_context(|| format!("cannot read {}", path.display()))?;
                Ok(serde_json::from_slice(&bytes).ok())
            }
        }
    }

    pub fn digest(&self) -> Digest {
        self.payout.into()
    }

    /// The id whose closing ends the marked payout, unless it has ended already.
    pub fn id_to_close(&self, past: &Past) -> Option<String> {
        let mut ids = (0..).map(|number| self.digest().batch_id(number));
        ids.find(|id| !past.paid.contains(id)).filter(|id| past.is_open(id) && !past.is_marked_paid)
    }
}
