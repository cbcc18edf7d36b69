//! Writing the fences and the move, each of which stops copies of earlier releases.

use thistle_books::Books;
use thistle_books::log::Plain;

use super::{Context, Result};

impl Context {
    pub fn is_upgraded(&self) -> Result<bool> {
        self.read(|books| Ok(books.is_fenced()))
    }

    pub fn may_upgrade(&self) -> Result<bool> {
        let is_own_store = self.read(Books::is_made_after_0_6)?;
        let is_alone = is_own_store && !self.config.may_have_older_copies;
        Ok(self.is_upgraded()? || self.takes_desks()? || is_alone)
    }

    pub fn may_close(&self) -> bool {
        self.books.borrow().floor_ms().is_some() || !self.config.may_have_copies_of_0_7
    }

    pub fn takes_desks(&self) -> Result<bool> {
        self.read(|books| Ok(books.is_moved()))
    }

    pub async fn admit_desks(&self) -> Result<()> {
        self.keys.spending()?;
        self.lead().await?;
        if !self.takes_desks()? {
            self.record(self.keys.moving_record()?).await?;
        }
        // A copy that cannot tell whether the move is decided goes by the new homes.
        self.persist(async |_| Ok(self.log.confirm().await?)).await?;
        self.durable().await
    }

    pub async fn upgrade(&self) -> Result<()> {
        self.fence().await?;
        if self.read(|books| Ok(books.floor_ms().is_none()))? {
            self.record(Plain::Closed { days: 0 }).await?;
        }
        self.durable().await
    }

    /// Stops only the releases before 0.7.0.
    pub async fn fence(&self) -> Result<()> {
        self.keys.logging()?;
        if !self.is_upgraded()? {
            self.record(Plain::Fence).await?;
        }
        self.durable().await
    }
}
