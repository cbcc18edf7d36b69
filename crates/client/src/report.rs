//! What an observer is told, so that a history can be checked afterwards.

use thistle_money::{OneTimeKey, Spend, TxId};
use thistle_overlay::Group;
use thistle_protocol::Time;

use crate::{Error, Reading, Settled, Written};

/// One write or read that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Report<'a> {
    /// From [`Client::with_label`](crate::Client::with_label), or 0.
    pub label: u64,
    /// The key that was spent or asked about. All zeros for [`Operation::AwaitSettle`].
    pub key: OneTimeKey,
    /// When it began.
    pub start: Time,
    /// When it ended.
    pub end: Time,
    /// The group that a write's certificate names, or that answered a read.
    pub group: Option<&'a Group>,
    /// What was done, and how it went.
    pub operation: Operation<'a>,
}

/// The part of a [`Report`] that depends on the operation.
#[derive(Clone, Copy, Debug)]
pub enum Operation<'a> {
    /// A write. One that was dropped midway is reported as [`Error::Unknown`].
    Write {
        /// What was written.
        spend: &'a Spend,
        /// Its transaction. All zeros if that is malformed, and so has no id.
        tx: TxId,
        /// Its settle was sent with it.
        has_settle: bool,
        /// What the caller was told.
        result: &'a Result<Written, Error>,
    },
    /// The write of a settle, whose parent is the key's spend. One that was dropped midway is reported as
    /// [`Error::Unknown`].
    Settle {
        /// The lock's transaction.
        tx: TxId,
        /// What the caller was told.
        result: &'a Result<Settled, Error>,
    },
    /// A read of such a settle, which does not send it.
    ReadSettle {
        /// The lock's transaction.
        tx: TxId,
        /// A majority has marked it. Otherwise a majority has denied it.
        is_saved: bool,
    },
    /// A wait for a settle that has brought its certificate. The client knew only the address.
    AwaitSettle {
        /// What the caller was told.
        written: &'a Written,
    },
    /// A read.
    Read {
        /// What the caller was told.
        result: &'a Result<Reading, Error>,
    },
    /// A short read that found a spend saved.
    Saved {
        /// Its transaction.
        tx: TxId,
    },
}
