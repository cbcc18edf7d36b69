//! Posting notes. One inbox that is full or out of reach must not hold up a transaction, which
//! carries other people's payments and our change. Its note is archived instead, and posted later.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use thistle_client::Inbox;
use thistle_client::sync::Semaphore;
use thistle_crypto::PublicKey;
use thistle_money::{Address, Note};
use thistle_protocol::Time;
use thistle_store::{StoreError, StoreExt};

use crate::archive::{Chore, Record};
use crate::books::{Books, OUTBOX};
use crate::intent::Built;
use crate::payment::{Destination, Order};
use crate::{Wallet, WalletError};

/// Enough to fill a long link, and few enough that a post's time is its inbox's and not our queue's.
const MAX_POSTS_IN_FLIGHT: usize = 1024;
/// How long a transaction waits for one inbox.
const POST_PATIENCE: Duration = Duration::from_secs(2);
/// And how much longer under overload, when archiving the note would be no quicker, and more work.
const BUSY_POST_PATIENCE: Duration = Duration::from_secs(10);
const LETTERS_PER_PASS: usize = 256;
/// An inbox's key takes a curve multiplication, which a larger order should not pay for twice.
const MAX_INBOXES_LOOKED_UP: usize = 64;

/// A note, and where it goes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Letter {
    pub inbox: Inbox,
    pub note: Box<Note>,
}

/// A letter of the releases before 0.4.0, which goes to the plain inbox.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlainLetter {
    pub inbox: PublicKey,
    pub note: Box<Note>,
}

impl From<PlainLetter> for Letter {
    fn from(PlainLetter { inbox, note }: PlainLetter) -> Self {
        Self { inbox: inbox.into(), note }
    }
}

pub(crate) struct Outbox {
    posts: Semaphore,
    is_retrying: Cell<bool>,
}

impl Outbox {
    pub fn new() -> Self {
        Self { posts: Semaphore::new(MAX_POSTS_IN_FLIGHT), is_retrying: Cell::new(false) }
    }
}

impl Books {
    pub fn keep_letter(&mut self, letter: &Letter) {
        self.store.save(OUTBOX, &letter.note.id().0, letter);
    }

    fn holds_any(&self, letters: &[Letter]) -> Result<bool, StoreError> {
        for letter in letters {
            if self.store.get(OUTBOX, &letter.note.id().0)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Wallet {
    /// How many recipients are paid but not yet told, counting to a few hundred. A sync tries again.
    pub fn unposted_notes(&self) -> Result<u64, WalletError> {
        self.read(|books| books.count(OUTBOX, LETTERS_PER_PASS as u64))
    }

    /// Finds the groups that an order's notes will go to, while its slots are being prepared.
    pub(crate) fn look_up_inboxes(&self, order: &Order) {
        let client = self.client();
        if order.lines.len() > MAX_INBOXES_LOOKED_UP || client.knows_all_zones() {
            return;
        }
        for line in &order.lines {
            if let Destination::Wallet(keys) = line.to {
                client.look_up(Address::of(&keys.address(self.0.keys.network).inbox_key()));
            }
        }
    }

    /// Posts a transaction's notes, and returns those that were not acknowledged in time.
    pub(crate) async fn post_notes(&self, built: &Built, wanted_since: Time) -> Vec<Letter> {
        let client = self.client().wanted_since(wanted_since);
        let posts = built.notes(self.0.keys.network).into_iter().map(async |(inbox, note)| {
            let _permit = self.0.outbox.posts.acquire().await;
            let mut post = pin!(client.post(inbox, note));
            let mut posted = client.timeout(POST_PATIENCE, &mut post).await;
            if posted.is_none() && client.is_network_busy() {
                posted = client.timeout(BUSY_POST_PATIENCE, post).await;
            }
            (!matches!(posted, Some(Ok(()))))
                .then(|| Letter { inbox, note: Box::new(note.clone()) })
        });
        join_all(posts).await.into_iter().flatten().collect()
    }

    /// Waits until the letters would survive the loss of this disk: in their inboxes, or in the archive.
    pub(crate) async fn secure_letters(&self, letters: Vec<Letter>) -> Result<(), WalletError> {
        if letters.is_empty() {
            return Ok(());
        }
        let chores_end = self.write(|books| {
            for letter in &letters {
                books.keep_letter(letter);
                books.add_chore(&Chore::Archive(Record::Undelivered(letter.clone())));
            }
            books.hurry_chores();
            Ok(books.totals.next_chore)
        })?;
        self.archive_soon();
        self.keep_posting();
        self.until(|| {
            self.read(|books| {
                Ok(books.totals.first_chore >= chores_end || !books.holds_any(&letters)?)
            })
        })
        .await
    }

    /// Retries in the background until the outbox is empty.
    pub(crate) fn keep_posting(&self) {
        if self.0.keys.is_watch_only() || self.0.outbox.is_retrying.replace(true) {
            return;
        }
        self.spawn(async |wallet| {
            let mut backoff = wallet.client().backoff();
            while wallet.read(|books| books.count(OUTBOX, 1))? > 0 {
                if !wallet.post_letters().await? {
                    backoff.wait().await;
                }
            }
            wallet.0.outbox.is_retrying.set(false);
            Ok(())
        });
    }

    /// Tries the next letters once. Returns whether any was taken.
    async fn post_letters(&self) -> Result<bool, WalletError> {
        let letters = self.write(|books| {
            let letters;
            (letters, books.totals.outbox_cursor) =
                books.turn::<Letter>(OUTBOX, &books.totals.outbox_cursor, LETTERS_PER_PASS)?;
            Ok(letters)
        })?;
        let client = self.client();
        let posts = letters.iter().map(async |letter| {
            client.post(letter.inbox, &letter.note).await?;
            self.write(|books| {
                books.store.delete(OUTBOX, &letter.note.id().0);
                Ok(())
            })?;
            self.0.progress.notify_all();
            Ok::<_, WalletError>(())
        });
        Ok(join_all(posts).await.iter().any(Result::is_ok))
    }
}
