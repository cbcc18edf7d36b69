//! Following incoming payments from a cursor.
//!
//! A wallet that is rebuilt from the network may list its payments in another order, so a position alone
//! could skip one and repeat another. A cursor therefore names the set of payments that are behind it.

use std::collections::VecDeque;
use std::fmt;
use std::pin::{Pin, pin};
use std::str::FromStr;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures_util::future::{Either, select};
use thistle_client::yield_now;
use thistle_crypto::hash;
use thistle_money::{Amount, OneTimeKey};
use thistle_wallet::{Entry, Kind, SyncReport, Wallet};

use crate::calls::sync;
use crate::reply::block_on;
use crate::{Error, Handle, Reply};

/// Entries that are read before the wallet's other tasks get a turn.
const ENTRIES_PER_READ: usize = 256;

type Synced = Result<SyncReport, Error>;

/// How far a program has got through a wallet's receipts. Keep it as text: it prints and parses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    count: u64,
    /// The sum of the hashes of their keys, which is the same in any order.
    digest: u128,
}

impl Cursor {
    /// Before the first receipt.
    pub const START: Cursor = Cursor { count: 0, digest: 0 };

    fn pass(&mut self, key: &OneTimeKey) {
        let half = *hash("thistle/cursor", key).0.first_chunk().expect("a hash has 32 bytes");
        self.digest = self.digest.wrapping_add(u128::from_le_bytes(half));
        self.count += 1;
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{:032x}", self.count, self.digest)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor, Error> {
        let parse = || {
            let (count, digest) = text.trim().split_once('-').filter(|it| it.1.len() == 32)?;
            Some(Cursor {
                count: count.parse().ok()?,
                digest: u128::from_str_radix(digest, 16).ok()?,
            })
        };
        parse().ok_or_else(|| anyhow!("a cursor is a count, a hyphen and 32 hex digits").into())
    }
}

/// A payment to this wallet that is final: its payer can no longer take it back or destroy it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Incoming {
    /// How much.
    pub amount: Amount,
    /// The payer's words. They come from a stranger.
    pub memo: String,
    /// No other payment has it, and it is the same for the payer and in every copy of the wallet.
    pub key: OneTimeKey,
    /// Which of the wallet's addresses was paid. The main one is 0.
    pub address_index: u32,
    /// When it became final, by the clock of the copy that saw it, or by its payer's if that copy was closed.
    pub unix_ms: u64,
    /// Where to go on from, once this payment has been dealt with.
    pub cursor: Cursor,
}

/// Where a reader is: at `cursor`, and in the history after `sequence` once that has been found.
#[derive(Clone, Copy)]
struct Place {
    cursor: Cursor,
    sequence: Option<u64>,
}

/// A wallet's incoming payments, oldest first, and then each new one as it becomes final.
///
/// Async code calls [`recv`](Self::recv). On a plain thread it is an iterator that blocks, and that ends
/// after an error unless that is [`Error::Busy`] or [`Error::Unavailable`].
pub struct Receipts {
    handle: Handle,
    place: Place,
    ready: VecDeque<Incoming>,
    asked: Option<Reply<(Vec<Incoming>, Place)>>,
    has_ended: bool,
}

impl Handle {
    /// The incoming payments after `cursor`. Each is on disk before it is given.
    ///
    /// Save each one's cursor in the same transaction as whatever you do about it. Then none is missed or
    /// given twice, whatever crashes. A wallet rebuilt from its seed or a backup takes the cursor if it
    /// begins with the same payments, in any order, and otherwise gives [`Error::ForeignCursor`].
    ///
    /// Finding the cursor reads the history up to it, so keep the reader for as long as you can.
    pub fn receipts(&self, cursor: Cursor) -> Receipts {
        let place = Place { cursor, sequence: None };
        Receipts {
            handle: self.clone(),
            place,
            ready: VecDeque::new(),
            asked: None,
            has_ended: false,
        }
    }

    fn read_receipts(&self, place: Place) -> Reply<(Vec<Incoming>, Place)> {
        let patience = self.patience;
        self.start(async move |wallet, client, mut reply| {
            let read = read(&wallet, place, async || sync(&wallet, &client, patience).await);
            let result = match select(pin!(read), pin!(reply.closed())).await {
                Either::Left((result, _)) => result,
                Either::Right(_) => return,
            };
            drop(reply.send(result));
        })
    }
}

impl Receipts {
    /// The next payment, however long that takes. Dropping the future, as a timeout does, loses none.
    pub async fn recv(&mut self) -> Result<Incoming, Error> {
        std::future::poll_fn(|context| self.poll_recv(context)).await
    }

    /// Blocks for the next payment, or gives `None` after `patience`.
    pub fn wait_for(&mut self, patience: Duration) -> Result<Option<Incoming>, Error> {
        block_on(self.recv(), Instant::now().checked_add(patience)).transpose()
    }

    fn poll_recv(&mut self, context: &mut Context) -> Poll<Result<Incoming, Error>> {
        loop {
            if let Some(payment) = self.ready.pop_front() {
                return Poll::Ready(Ok(payment));
            }
            let asked = self.asked.get_or_insert_with(|| self.handle.read_receipts(self.place));
            let result = ready!(Pin::new(asked).poll(context));
            self.asked = None;
            let (payments, place) = result?;
            (self.ready, self.place) = (payments.into(), place);
        }
    }
}

impl Iterator for Receipts {
    type Item = Result<Incoming, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_ended {
            return None;
        }
        let next = block_on(self.recv(), None)?;
        self.has_ended = !matches!(next, Ok(_) | Err(Error::Busy | Error::Unavailable));
        Some(next)
    }
}

/// Waits for the history to go on, and gives any receipts among its next entries.
async fn read(
    wallet: &Wallet,
    place: Place,
    sync: impl AsyncFn() -> Synced,
) -> Result<(Vec<Incoming>, Place), Error> {
    let Place { mut cursor, sequence } = place;
    let after = match sequence {
        Some(sequence) => sequence,
        None => find(wallet, cursor, sync).await?,
    };
    let entries = wallet.next_entries(after, ENTRIES_PER_READ).await?;
    let sequence = Some(after + entries.len() as u64);
    let receive = |Entry { kind, amount, memo, key, unix_ms, .. }| {
        let Kind::Received { address_index } = kind else { return None };
        cursor.pass(&key);
        Some(Incoming { amount, memo, key, address_index, unix_ms, cursor })
    };
    let payments = entries.into_iter().filter_map(receive).collect();
    Ok((payments, Place { cursor, sequence }))
}

/// The number of the last entry that is behind `wanted`.
async fn find(
    wallet: &Wallet,
    wanted: Cursor,
    sync: impl AsyncFn() -> Synced,
) -> Result<u64, Error> {
    let (mut passed, mut sequence, mut synced) = (Cursor::START, 0, None);
    while passed.count < wanted.count {
        let entries = wallet.history(sequence, ENTRIES_PER_READ)?;
        if entries.is_empty() {
            // A store from a backup, or one that is being rebuilt, has yet to catch up. Only a note that
            // has no answer can still add a receipt, and what a stalled cell hides may never come.
            let may_catch_up = |report: SyncReport| {
                report.unknown_notes > 0 && !wallet.balance().has_stalled_records
            };
            match synced {
                None => synced = Some(sync().await?),
                Some(report) if may_catch_up(report) => return Err(Error::Unavailable),
                Some(_) => break,
            }
        }
        for entry in entries {
            if passed.count == wanted.count {
                break;
            }
            sequence = entry.sequence;
            if let Kind::Received { .. } = entry.kind {
                passed.pass(&entry.key);
            }
        }
        yield_now().await;
    }
    if passed == wanted { Ok(sequence) } else { Err(Error::ForeignCursor) }
}
