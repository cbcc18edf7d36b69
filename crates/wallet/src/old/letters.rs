//! Notes that an earlier release archived in place of posting them. It never recorded that one had arrived,
//! so each is posted once more.

use thistle_books::Books;
use thistle_books::log::Plain;
use thistle_books::old::Record;

use super::Old;
use crate::context::Result;

impl Old {
    /// How many recipients an earlier release has paid and may not have told, among those being tried.
    pub fn count_letters(&self) -> u64 {
        self.posting.borrow().len() as u64
    }

    /// Starts to post the letters. A wallet that is not online waits while they arrive.
    pub(super) async fn post_letters(&self) -> Result<()> {
        let before = self.count_letters();
        for letter in self.read(Books::letters)? {
            let id = letter.note.id();
            if !self.posting.borrow_mut().insert(id) {
                continue;
            }
            self.spawn(async move |this| {
                this.transfers.post_note(letter.inbox, &letter.note).await?;
                this.change(|books| {
                    books.log_posted(&id);
                    books.log_later(Plain::Old(Record::Posted(id)));
                })?;
                this.posting.borrow_mut().remove(&id);
                this.signal.notify_all();
                this.archive_soon();
                Ok(())
            });
        }
        if self.count_letters() > before && !self.is_online() {
            self.wait_while_progressing([&self.signal], || Ok(self.count_letters())).await?;
        }
        Ok(())
    }
}
