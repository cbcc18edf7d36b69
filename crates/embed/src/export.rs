//! The history as text, a part at a time.

use anyhow::anyhow;
use thistle_sheets::history::{Form, Query, Reader, complete, explain};

use crate::reply::block_on;
use crate::{Error, Handle, Incomplete, Reply};

/// The text of `thistle wallet history`, in parts. Async code calls [`read`](Self::read), and on
/// a plain thread it is an iterator that blocks.
#[derive(Clone)]
pub struct Export {
    handle: Handle,
    /// It goes to the wallet's thread for each read, and does not come back from one that fails.
    reader: Option<Reader>,
    has_ended: bool,
    lack: Option<Incomplete>,
    cursor: Option<u64>,
}

impl Handle {
    /// As CSV, the payments `after` an earlier export's [cursor](Export::cursor) or a number, or else all, and then those
    /// that are under way. A history that begins with other payments gives [`Error::ForeignCursor`].
    pub fn export(&self, after: Option<u64>) -> Reply<Export> {
        self.statement(Query { after, ..Query::default() }, Form::Csv)
    }

    /// The same for a period, a search, an address or a payout, and in any form. A last day is
    /// [closed](crate::Wallet::close_period), if it can be.
    pub fn statement(&self, query: Query, form: Form) -> Reply<Export> {
        if let Some(fault) = query.fault() {
            return Reply::new(async { Err(anyhow!(fault).into()) });
        }
        let (handle, patience) = (self.clone(), self.brief_patience());
        let started = self.call(async move |wallet, _| {
            let lack = complete(&wallet, &query, patience).await?;
            let reader =
                Reader::new(&wallet, query, form, lack).await?.ok_or(Error::ForeignCursor)?;
            wallet.durable().await?;
            Ok((reader.cursor(), lack, Some(reader)))
        });
        Reply::new(async move {
            let (cursor, lack, reader) = started.await?;
            Ok(Export { handle, reader, has_ended: false, lack, cursor })
        })
    }
}

impl Export {
    /// Whether the network has confirmed that the wallet was up to date. If not, payments may be missing.
    /// With a last day, it says that these days' payments and balances will never change, at any copy.
    pub fn is_complete(&self) -> bool {
        self.lack.is_none()
    }

    /// Why it is not complete, and a sentence that says what to do.
    pub fn why_incomplete(&self) -> Option<(Incomplete, &'static str)> {
        self.lack.map(|it| (it, explain(it)))
    }

    /// What to pass as `after` for the payments that follow these, at any copy. Unless the export
    /// [has one](Self::has_cursor), it is a number that every export refuses.
    pub fn cursor(&self) -> u64 {
        self.cursor.unwrap_or(u64::MAX)
    }

    /// False with a last day, since no place in the history parts the payments by their dates.
    pub fn has_cursor(&self) -> bool {
        self.cursor.is_some()
    }

    /// The length of the text that is still to come. Finding it takes as long as reading that.
    pub async fn bytes_left(&self) -> Result<u64, Error> {
        let (mut rest, mut bytes) = (self.clone(), 0);
        while let Some(part) = rest.read().await? {
            bytes += part.len() as u64;
        }
        Ok(bytes)
    }

    /// The next whole rows, or `None` at the end. Once a read has failed or was dropped, all later ones fail.
    pub async fn read(&mut self) -> Result<Option<String>, Error> {
        loop {
            let mut reader = self.reader.take().ok_or(Error::Busy)?;
            let read = self.handle.call(async move |wallet, _| Ok((reader.read(&wallet)?, reader)));
            let (text, reader) = read.await?;
            self.reader = Some(reader);
            if text.as_deref() != Some("") {
                return Ok(text);
            }
        }
    }
}

impl Iterator for Export {
    type Item = Result<String, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_ended {
            return None;
        }
        let next = block_on(self.read(), None)?.transpose();
        self.has_ended = !matches!(next, Some(Ok(_)));
        next
    }
}
