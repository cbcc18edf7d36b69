//! Nothing that leads to money rests on the log alone until each home has it, since a rescue may have only one.

use std::time::Duration;

use thistle_log::Error;

use super::{Context, Result};

const BACKUP_PAUSE: Duration = Duration::from_secs(3);

impl Context {
    /// One attempt. Whether each home outside the listed stalled cells has all that this copy has folded.
    pub async fn back_up(&self) -> Result<bool> {
        match self.log.back_up().await {
            Err(Error::Unavailable) => Ok(false),
            backed_up => Ok(backed_up.map(|()| true)?),
        }
    }

    /// Waits for that, however long.
    pub async fn await_backup(&self) -> Result<()> {
        while !self.back_up().await? {
            self.client().sleep(BACKUP_PAUSE).await;
        }
        Ok(())
    }
}
