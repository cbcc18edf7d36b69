//! The [escrows](thistle_ticket::escrow) of which this node is a trustee.

use std::collections::BTreeMap;

use thistle_crypto::Hash;
use thistle_money::Address;
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_ticket::escrow::{Escrow, Shares, Stamp};

pub(crate) struct Held {
    pub escrow: Escrow,
    /// True ones, with this node's own among them unless there are enough without it.
    pub shares: Shares,
    pub request_id: u64,
    pub retry: Retry,
    pub expires: Time,
}

pub(crate) struct Escrows {
    run: u64,
    pub held: BTreeMap<(Address, Hash), Held>,
}

impl Escrows {
    /// `run` tells this run of the process from every other.
    pub fn new(run: u64) -> Self {
        Self { run, held: BTreeMap::new() }
    }

    pub fn stamp(&self, now: Time) -> Stamp {
        Stamp { run: self.run, milliseconds: (now - Time(0)).as_millis() as u64 }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.held.values().map(|held| held.retry.due).min()
    }
}
