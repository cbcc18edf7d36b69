//! What a node is started with.

use std::net::SocketAddr;
use std::time::Duration;

use thistle_crypto::{Hash, SecretKey};
use thistle_money::Deposit;
use thistle_overlay::Stage;
use thistle_protocol::Network;
use thistle_ticket::Admission;

use crate::Board;

/// Pace, budgets and what the node is told of its surroundings. No vote depends on them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// Roster upkeep.
    pub membership: thistle_membership::Config,
    /// Sets the pace of upkeep. A log that grows fast or shows news is read three times in this
    /// interval, and any other once in two. That bounds how long two halves of a conflict take to meet.
    pub poll_interval: Duration,
    /// About how long the neighbourhood must have been still before the node joins or retires.
    pub courtesy: Duration,
    /// The work a second that the node does for repair, its own and its neighbours' together. A unit
    /// takes about a microsecond: listing an entry counts as 2, and copying a record as 25.
    pub repair_entries_per_s: u32,
    /// How many nodes beyond a group keep a copy of its cell, so that a loss needs no copying first.
    pub standbys: usize,
    /// The longest that a standby leaves new records unfetched.
    pub standby_interval: Duration,
    /// How fast a node copies the history of cells in which it has become a standby. Where it is
    /// next in line, it goes [`crate::NEXT_IN_LINE_HASTE`] times as fast.
    pub refill_bytes_per_s: u32,
    /// The room for notes and slots, beyond 1 KiB for each saved spend. Their toll rises as it fills.
    pub unbacked_quota_bytes: u64,
    /// How many unmarked spends and words a day it stores on one neighbour's word. Each KiB counts as one.
    pub lone_allowance: usize,
    /// How many further ones of each neighbour it remembers, in case a seal needs them.
    pub lone_entries: usize,
    /// What all nodes on this machine know, and no others. Without it the node never stands aside.
    pub machine_secret: Option<Hash>,
    /// What it shares with those nodes. If it has one to itself, they can come in at the same moment.
    pub board: Board,
    /// Without it, the node cannot tell how long ago anything in an earlier run was.
    pub boot: Option<Boot>,
    /// The stage at which an earlier node on this seat finished leaving. While the seat is still
    /// there, no cell needs an earlier disk.
    pub handed_over: Option<Stage>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            membership: thistle_membership::Config::default(),
            poll_interval: Duration::from_secs(3),
            courtesy: Duration::from_secs(1),
            repair_entries_per_s: 800_000,
            standbys: thistle_overlay::STANDBYS,
            standby_interval: Duration::from_secs(300),
            refill_bytes_per_s: 1_000_000,
            unbacked_quota_bytes: 16 << 30,
            lone_allowance: 512,
            lone_entries: 16 * 1024,
            machine_secret: None,
            board: Board::default(),
            boot: None,
            handed_over: None,
        }
    }
}

/// A clock that runs on while the node's process is restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boot {
    /// Differs each time that this clock starts anew.
    pub id: Hash,
    /// What it showed at the node's time zero.
    pub uptime: Duration,
}

/// Everything that a node starts with, besides its store.
pub struct Setup {
    /// The network to be a member of.
    pub network: Network,
    /// The node's key.
    pub secret: SecretKey,
    /// Where others can reach it.
    pub address: SocketAddr,
    /// The proof of a ticket. Only a node that has no seat yet needs it.
    pub admission: Option<Admission>,
    /// The store is not the one that the node last ran on, but a copy of that or of an earlier state.
    /// The node then acts as on an empty one: see [`crate::Node::is_on_copy`].
    pub is_copy: bool,
    /// Where its operator is paid.
    pub payout: Option<Deposit>,
    /// Pace and budgets.
    pub config: Config,
    /// Randomness, which must differ on every start.
    pub seed: u64,
}
