//! What a socket has sent, and how a node's process shows that to the one that made it.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_runtime::Driver;

use crate::{
    kinds::{self, Kinds},
    memory_file,
};

/// Far more than the totals take with every kind of message.
const DIAL_BYTES: usize = 16 << 10;

/// Totals of what was sent, and of the work that went with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// The totals that need no name.
    pub totals: Totals,
    /// Messages by kind.
    pub kinds: Kinds,
    /// Requests that came from the product's own wallet programs, by kind.
    pub from_outside: Kinds,
    /// Why members left, and why nodes asked about members.
    pub causes: Kinds,
}

/// The last five count only for nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// Messages, of which several may share a datagram.
    pub messages: u64,
    /// UDP datagrams.
    pub datagrams: u64,
    /// UDP payload.
    pub bytes: u64,
    /// Microseconds in which the driver was sending.
    pub sending_us: u64,
    /// Microseconds in which it was committing.
    pub committing_us: u64,
    /// Turns of the driver.
    pub turns: u64,
    /// Commits that were synced.
    pub fsyncs: u64,
    /// Diffie-Hellman secrets that were computed.
    pub agreements: u64,
    /// Bytes of records that were stored.
    pub added_bytes: u64,
    /// Bytes of records that were replaced or deleted.
    pub freed_bytes: u64,
}

impl Totals {
    pub(crate) fn of(driver: &Driver) -> Self {
        let it = driver.statistics();
        let (messages, datagrams, bytes) = (it.messages_sent, it.datagrams_sent, it.bytes_sent);
        let [sending_us, committing_us] =
            [it.sending, it.committing].map(|it| it.as_micros() as u64);
        Self { messages, datagrams, bytes, sending_us, committing_us, ..Self::default() }
    }
}

impl Traffic {
    /// What `driver` has sent. It must be the only one of the calling thread.
    pub fn of(driver: &Driver) -> Self {
        let kinds = kinds::Sent::here().counts().named.iter().cloned().collect();
        Self { totals: Totals::of(driver), kinds, ..Self::default() }
    }

    pub(crate) fn combine(&self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        let total =
            |field: fn(&Totals) -> u64| operation(field(&self.totals), field(&other.totals));
        let by_kind = |own: &Kinds, other: &Kinds| {
            let mut result = own.clone();
            for (name, count) in other {
                let entry = result.entry(name.clone()).or_default();
                *entry = operation(*entry, *count);
            }
            result
        };
        Self {
            totals: Totals {
                messages: total(|it| it.messages),
                datagrams: total(|it| it.datagrams),
                bytes: total(|it| it.bytes),
                sending_us: total(|it| it.sending_us),
                committing_us: total(|it| it.committing_us),
                turns: total(|it| it.turns),
                fsyncs: total(|it| it.fsyncs),
                agreements: total(|it| it.agreements),
                added_bytes: total(|it| it.added_bytes),
                freed_bytes: total(|it| it.freed_bytes),
            },
            kinds: by_kind(&self.kinds, &other.kinds),
            from_outside: by_kind(&self.from_outside, &other.from_outside),
            causes: by_kind(&self.causes, &other.causes),
        }
    }
}

/// A file in memory that holds a node's totals. Unlike a pipe it wakes nobody, and it can be read while
/// the node is frozen or after it is killed.
pub struct Dial(File);

impl Dial {
    pub fn new() -> io::Result<Self> {
        memory_file::create("traffic").map(Self)
    }

    /// Where a child can open it.
    pub fn path(&self) -> PathBuf {
        memory_file::path(&self.0)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().write(true).open(path).map(Self)
    }

    /// Shows `totals`, `causes` and the calling thread's counts. New kinds go at the end, so that a reader who
    /// meets a write half done still finds each count in its place.
    pub fn set(&self, totals: Totals, causes: &[(String, u64)]) {
        let sent = kinds::Sent::here();
        let bytes = kinds::FROM_OUTSIDE.with_borrow(|outside| {
            borsh::to_vec(&(totals, &sent.counts().named, &outside.named, causes))
        });
        _ = bytes.and_then(|bytes| self.0.write_all_at(&bytes, 0));
    }

    /// Zero until it is set.
    pub fn read(&self) -> Traffic {
        type Named = Vec<(String, u64)>;
        let mut bytes = [0; DIAL_BYTES];
        let read = self.0.read_at(&mut bytes, 0);
        let (totals, sent, outside, causes): (Totals, Named, Named, Named) =
            read.and_then(|length| borsh::from_slice(&bytes[..length])).unwrap_or_default();
        let [kinds, from_outside, causes] = [sent, outside, causes].map(Kinds::from_iter);
        Traffic { totals, kinds, from_outside, causes }
    }
}
