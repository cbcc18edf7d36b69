//! Keeping the books in step with the wallet: its history and its invoices' terms.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::try_join3;
use thistle_client::Client;
use thistle_store::StoreError;
use thistle_wallet::{Attachment, Entry, Kind, Wallet, WalletError};
use tokio::sync::watch;

use crate::books::Books;
use crate::clerk::Clerk;
use crate::invoice::{Invoice, Terms, memo_of, reference_in};

const RECORDS_PER_COPY: usize = 1024;
/// How long a payment's event waits to learn whether the archive has its invoice. If the invoice is
/// found later, a `matched` event says so.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(30);

/// How much of the wallet is in the books, in this run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Copied {
    /// The entries before the books' cursor have been gone through again.
    pub is_rechecked: bool,
    pub last_entry: u64,
}

pub(crate) struct Copier<'a> {
    pub wallet: &'a Wallet,
    pub client: &'a Client,
    pub clerk: &'a Clerk,
    pub copied: &'a watch::Sender<Copied>,
}

impl Copier<'_> {
    /// Runs until the wallet or the books fail.
    pub async fn run(&self) -> Result<Infallible> {
        let resume_at = self.clerk.cursors.borrow().copied.min(self.wallet.last_sequence());
        self.copied.send_modify(|copied| copied.last_entry = resume_at);
        let parts =
            try_join3(self.follow(resume_at), self.recheck(resume_at), self.attach_invoices());
        parts.await.map(|(never, (), ())| never)
    }

    async fn ask<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Books) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T> {
        self.clerk.ask(job).await.map_err(|_| anyhow!("the shop's books have stopped"))
    }

    async fn follow(&self, mut after: u64) -> Result<Infallible> {
        loop {
            // The two stores' fsyncs go side by side. After a crash, `recheck` makes up for new numbers.
            let entries = self.wallet.next_entries_made(after, RECORDS_PER_COPY).await?;
            after += entries.len() as u64;
            self.copy(entries, Some(after)).await?;
            self.copied.send_modify(|copied| copied.last_entry = after);
        }
    }

    /// If the wallet's store was rebuilt, the entries before the cursor are not those that were copied.
    async fn recheck(&self, end: u64) -> Result<()> {
        for after in (0..end).step_by(RECORDS_PER_COPY) {
            let count = RECORDS_PER_COPY.min((end - after) as usize);
            self.copy(self.wallet.history(after, count)?, None).await?;
        }
        self.copied.send_modify(|copied| copied.is_rechecked = true);
        Ok(())
    }

    /// A payment's invoice goes into the books before it does, so that its event names the invoice.
    async fn copy(&self, entries: Vec<Entry>, cursor: Option<u64>) -> Result<()> {
        let look_up = || {
            let is_for_invoice = |entry: &&Entry| {
                matches!(entry.kind, Kind::Received { .. }) && reference_in(&entry.memo).is_some()
            };
            let found =
                entries.iter().filter(is_for_invoice).map(|it| self.wallet.attachment(&it.memo));
            found.collect::<Result<Vec<_>, _>>()
        };
        let mut attachments = look_up()?;
        if attachments.contains(&None) {
            self.client.timeout(ARCHIVE_PATIENCE, self.read_archive()).await.transpose()?;
            attachments = look_up()?;
        }
        let job = self.ask(move |books| {
            if let Some(cursor) = cursor {
                books.move_cursors(|cursors| cursors.copied = cursor);
            }
            adopt_all(books, attachments.into_iter().flatten())?;
            entries.into_iter().try_for_each(|entry| books.record(entry))
        });
        job.await
    }

    async fn read_archive(&self) -> Result<(), WalletError> {
        let mut backoff = self.client.backoff();
        loop {
            match self.wallet.read_archive().await {
                Err(WalletError::Unavailable) => backoff.wait().await,
                // Waiting would not help. An invoice that is found later makes a `matched` event.
                Err(WalletError::UnreadPages) => return Ok(()),
                result => return result,
            }
        }
    }

    /// Gives the wallet the invoices that only the books have: those of the first format, and those that
    /// were not archived when the wallet's store was lost.
    async fn attach_invoices(&self) -> Result<()> {
        self.read_archive().await?;
        let mut after: Option<Invoice> = None;
        loop {
            let list =
                move |books: &mut Books| books.invoices(after.as_ref(), RECORDS_PER_COPY, |_| true);
            let (invoices, last) = self.ask(list).await?;
            for Invoice { reference, terms, .. } in invoices {
                self.wallet.attach(memo_of(&reference), terms.to_bytes())?;
            }
            if last.is_none() {
                return Ok(());
            }
            after = last;
        }
    }
}

/// Puts those of the wallet's attachments that are invoices into the books.
pub(crate) fn adopt_all(
    books: &mut Books,
    attachments: impl IntoIterator<Item = Attachment>,
) -> Result<(), StoreError> {
    attachments.into_iter().try_for_each(|attachment| match reference_in(&attachment.name) {
        Some(reference) => books.adopt(reference, Terms::of(&attachment)?),
        None => Ok(()),
    })
}
