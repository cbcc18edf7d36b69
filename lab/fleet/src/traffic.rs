//! What a socket has sent, and how a node's process shows that to the one that made it.

use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use thistle_runtime::Driver;

/// Totals of what was sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Traffic {
    /// Messages, of which several may share a datagram.
    pub messages: u64,
    /// UDP datagrams.
    pub datagrams: u64,
    /// UDP payload.
    pub bytes: u64,
}

impl Traffic {
    /// What `driver` has sent.
    pub fn of(driver: &Driver) -> Self {
        let it = driver.statistics();
        Self { messages: it.messages_sent, datagrams: it.datagrams_sent, bytes: it.bytes_sent }
    }

    pub(crate) fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            messages: operation(self.messages, other.messages),
            datagrams: operation(self.datagrams, other.datagrams),
            bytes: operation(self.bytes, other.bytes),
        }
    }
}

/// A file in memory that holds a node's totals. Unlike a pipe it wakes nobody, and it can be read while
/// the node is frozen or after it is killed.
pub struct Dial(File);

impl Dial {
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("traffic", MemfdFlags::CLOEXEC)?.into()))
    }

    /// Where a child can open it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().write(true).open(path).map(Self)
    }

    pub fn set(&self, traffic: Traffic) {
        _ = borsh::to_vec(&traffic).and_then(|bytes| self.0.write_all_at(&bytes, 0));
    }

    /// Zero until it is set.
    pub fn read(&self) -> Traffic {
        let mut bytes = [0; size_of::<Traffic>()];
        let read = self.0.read_exact_at(&mut bytes, 0);
        read.and_then(|()| borsh::from_slice(&bytes)).unwrap_or_default()
    }
}
