//! Ids that the wallet makes, and what several parts ask about an id.

use hex::FromHex;
use thistle_books::SendError;

use super::{Context, Result};

const PREFIX: &str = "send-";

const RANDOM_BYTES: usize = 12;

const MARK_BYTES: usize = 8;

impl Context {
    pub fn is_being_cancelled(&self, id: &str) -> Result<bool> {
        self.read(|books| Ok(books.cancel(id)?.is_some() || books.is_payout_being_cancelled(id)?))
    }

    pub fn is_id_taken(&self, id: &str) -> Result<bool> {
        self.read(|books| books.is_taken(id))
    }

    pub fn new_id(&self) -> Result<String, SendError> {
        self.keys.logging().map_err(|_| SendError::WatchOnly)?;
        Ok(self.marked_id(&self.client().random_bytes::<RANDOM_BYTES>()))
    }

    fn marked_id(&self, random: &[u8]) -> String {
        let mark = self.keys.view.derive("thistle/id-mark", &random);
        format!("{PREFIX}{}{}", hex::encode(random), hex::encode(&mark.0[..MARK_BYTES]))
    }

    /// Whether [`Wallet::new_id`](crate::Wallet::new_id) made this id, so that no release before 0.5.0 can have used it.
    pub fn is_marked(&self, id: &str) -> bool {
        let bytes = id.strip_prefix(PREFIX).map(<[u8; RANDOM_BYTES + MARK_BYTES]>::from_hex);
        matches!(bytes, Some(Ok(bytes)) if self.marked_id(&bytes[..RANDOM_BYTES]) == id)
    }
}
