//! What callers are told of the import, and the waiver of its doubts.

use thistle_books::Books;
use thistle_books::log::Plain;
use thistle_books::old::{OldLine, Record};

use super::Old;
use crate::context::{Interest, Result};

impl Old {
    pub fn old_gaps(&self) -> Result<usize> {
        self.read(|books| Ok(books.import().gaps_in_order().count()))
    }

    /// Whether a store's facts stand in for a page that is still hidden.
    pub fn has_filled_gaps(&self) -> bool {
        let books = self.books.borrow();
        let logged = &books.import().logged;
        !logged.hidden.is_disjoint(&logged.replaced)
    }

    pub async fn waive_old_doubts(&self) -> Result<()> {
        self.keys.logging()?;
        self.run(async |this| {
            this.lead().await?;
            // A copy that has lost its turn unawares lacks later doubts, and would take an earlier waiver for this.
            this.persist(async |_| this.catch_up(Interest::Everything).await).await?;
            let doubts = this.read(Books::old_doubts)?;
            if doubts.gaps + doubts.lost_plans > 0 {
                this.record(Plain::Old(Record::Waived)).await?;
            }
            Ok(())
        })
        .await
    }

    pub fn old_lines(&self, name: &str) -> Result<Option<Vec<OldLine>>> {
        self.read(|books| books.old_lines(name))
    }
}
