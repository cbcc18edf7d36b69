//! The [escrows](thistle_ticket::escrow) of which this node is a trustee, and the clock of its stamps.

use std::collections::{BTreeMap, BTreeSet};

use thistle_crypto::{Hash, PublicKey, SecretKey};
use thistle_money::Address;
use thistle_overlay::Position;
use thistle_protocol::Time;
use thistle_protocol::pace::Retry;
use thistle_ticket::escrow::{Escrow, Shares, Stamp};

use crate::Boot;

/// The address of an escrow's draw, and the escrow's digest.
pub(crate) type Place = (Address, Hash);

pub(crate) struct Held {
    pub escrow: Escrow,
    /// True ones. This node's own is among them only once it may be given up.
    pub shares: Shares,
    pub request_id: u64,
    pub retry: Retry,
    pub task: Task,
    /// When the task ends.
    pub expires: Time,
}

#[derive(PartialEq)]
pub(crate) enum Task {
    /// It relays its shares, or writes the draw.
    Pushing,
    /// It has started too late to give up its share alone, and asks who else took the escrow. These did.
    Asking(BTreeSet<PublicKey>),
    /// It only tells those who ask that it took the escrow.
    Remembering,
}

pub(crate) struct Escrows {
    /// The stamp of the node's time zero.
    zero: Stamp,
    pub held: BTreeMap<Place, Held>,
}

impl Escrows {
    /// Without a `boot`, the clock is that of this run of the process, which `seed` tells from every other.
    pub fn new(secret: &SecretKey, boot: Option<Boot>, seed: u64) -> Self {
        let zero = match boot {
            None => Stamp {
                run: Position::of(&secret.derive("thistle/node-run", &seed)).0,
                milliseconds: 0,
            },
            Some(Boot { id, uptime }) => {
                // The uptime itself would show which nodes share a machine.
                let offset = Position::of(&secret.derive("thistle/boot-offset", &id)).0 / 2;
                Stamp {
                    run: Position::of(&secret.derive("thistle/node-boot", &id)).0,
                    milliseconds: offset + uptime.as_millis() as u64,
                }
            }
        };
        Self { zero, held: BTreeMap::new() }
    }

    pub fn stamp(&self, now: Time) -> Stamp {
        let milliseconds = self.zero.milliseconds + (now - Time(0)).as_millis() as u64;
        Stamp { milliseconds, ..self.zero }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.held.values().map(|held| held.retry.due).min()
    }
}
