//! Writing the fence, which stops copies of earlier releases.

use thistle_books::Books;
use thistle_books::log::Record;

use super::{Context, Result};

impl Context {
    pub fn is_upgraded(&self) -> Result<bool> {
        self.read(|books| Ok(books.is_fenced()))
    }

    pub fn may_upgrade(&self) -> Result<bool> {
        let is_own_store = self.read(Books::is_made_after_0_6)?;
        Ok(self.is_upgraded()? || is_own_store && !self.config.may_have_older_copies)
    }

    pub async fn upgrade(&self) -> Result<()> {
        self.keys.spending()?;
        if !self.is_upgraded()? {
            self.record(&Record::Fence).await?;
        }
        self.durable().await
    }
}
