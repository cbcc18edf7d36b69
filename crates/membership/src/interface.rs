//! What the host gives and gets.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::{Address, TxId};
use thistle_overlay::{Peer, Position, Seat, Stage};
use thistle_protocol::{Levels, Network, reach};
use thistle_ticket::Admission;

use crate::voting::bans;
use crate::{Commons, Departed, Providers};

/// What an operator may choose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// How long a neighbour may be silent before this node asks for its eviction. All periodic
    /// work runs nine times in this period.
    pub grace: Duration,
    /// For how long a juror pings a silent neighbour before it asks for its eviction, if nobody else
    /// seems to be missing. Without it every eviction takes the grace period.
    pub quick_eviction: Option<Duration>,
    /// Nodes that are trusted as one group, like the network's seeds and beside them. A node with
    /// an empty disk needs them once the seeds have gone. See [`crate::Membership::neighbours`].
    pub contacts: Vec<Peer>,
    /// Where old left facts go. Without it they all stay in memory. It belongs to the store: the two
    /// must be kept, copied and wiped together.
    pub departed: Option<Departed>,
    /// A fleet up to this size is told each fact directly. A larger one takes trees and bulletins,
    /// and staggers its returns. A simulator lowers it, to take those paths with few nodes.
    pub small_fleet: usize,
    /// How many seats take an incarnation on one date. All nodes must agree on it. A simulator
    /// lowers it, to grow old with few changes.
    pub seats_per_date: usize,
    /// For how long a seat that has equivocated stays out. A simulator lowers it, so that its few liars
    /// can strike again.
    pub ban: Duration,
    /// Says whose each address is.
    pub providers: Providers,
    /// This node's autonomous system, if that table lacks its address.
    pub own_provider: Option<u32>,
    /// The levels that the program speaks. The lab raises them, to try an upgrade.
    pub levels: Levels,
    /// Only a simulator sets this.
    pub commons: Commons,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            grace: Duration::from_secs(45),
            quick_eviction: Some(Duration::from_secs(2)),
            contacts: Vec::new(),
            departed: None,
            small_fleet: 256,
            seats_per_date: 4096,
            ban: bans::TERM,
            providers: Providers::default(),
            own_provider: None,
            levels: Levels::SPOKEN,
            commons: Commons::default(),
        }
    }
}

/// Everything that a node starts with, besides its store.
pub struct Setup {
    /// The network to be a member of.
    pub network: Network,
    /// The node's key.
    pub secret: SecretKey,
    /// Where others can reach the node, unless it finds otherwise. With an unspecified IP address, the roster's stays.
    pub address: SocketAddr,
    /// The proof of a ticket. Only a node that has no seat yet needs it.
    pub admission: Option<Admission>,
    /// The store is a copy, and so may be a backup. See [`Standing::Placed::is_provisional`].
    pub is_copy: bool,
    /// The operator's choices.
    pub config: Config,
    /// Randomness, which must differ on every start.
    pub seed: u64,
}

/// Something for the host to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send these bytes, once the store is durable.
    Send(Peer, Vec<u8>),
    /// The same, for what can wait until its recipient is awake anyway.
    SendQuietly(Peer, Vec<u8>),
    /// The same, for a stamp. While the node writes, each of its jurors gets one every 2 seconds.
    Stamp(Peer, Vec<u8>),
    /// Send this to exactly that address.
    SendAside(Peer, reach::Message),
    /// This member is about to be evicted. Catch up in the cells that it would leave to this node.
    CopyAhead(PublicKey),
    /// Find out by a quorum read whether a ticket is saved, and tell [`crate::Membership::checked`].
    CheckSaved {
        /// Names this check in the answer.
        token: u64,
        /// Where the ticket's spend is stored.
        address: Address,
        /// The transaction that must be saved there.
        tx: TxId,
        /// The petitioner, if this node may lack an old fact about it. The check then fails if it has retired.
        unless_retired: Option<PublicKey>,
    },
}

/// Who has a seat, by one node's roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Listing {
    /// The members.
    pub live: Vec<Seat>,
    /// The seats that are not live and were not retired, so that they may be at any moment.
    pub away: Vec<Seat>,
    /// How many more left its district long ago, retired or not, and lie only on the disk.
    pub long_gone: usize,
}

/// What the node may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Nothing, until [`Wait`] is over.
    Starting,
    /// It has a seat and can trust its disk. It is a member while `since` is set and its stage in
    /// the roster is live.
    Placed {
        /// Where its seat lies.
        position: Position,
        /// Random. It changes when the disk turns out to be empty or old.
        life: u64,
        /// The first incarnation of this life, once that is in the roster.
        since: Option<Stage>,
        /// It has been told to leave for good, and no incarnation of its is still on its way.
        retiring: bool,
        /// The store is a copy, and this life is not on it yet. Until the node asks for an incarnation
        /// or retires, the host must leave the stored life able to go on, since it may be the real one.
        is_provisional: bool,
    },
}

/// Whether strangers can reach a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// A test is under way, and has not been passed at once.
    Untested,
    /// They can.
    Reached,
    /// Its neighbours answer it, but their knocks arrive at no address that it may have.
    Blocked,
    /// Too few neighbours answer to tell.
    Unanswered,
}

/// Where a node is, and what is known about that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// The address that it claims: the operator's, unless another works and that does not.
    pub address: SocketAddr,
    /// Whether strangers can reach it there.
    pub reach: Reach,
    /// Where its neighbours last saw its datagrams come from.
    pub seen_at: Option<SocketAddr>,
    /// Where another process with its key was started in the last minute. That one is told to stop.
    pub copy_at: Option<SocketAddr>,
    /// Where another process with its key holds the seat. This one says nothing more, and must exit.
    pub displaced_by: Option<SocketAddr>,
}

/// Why a node is still [`Standing::Starting`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Too few seeds or contacts have sent the same roster.
    Roster,
    /// It has no seat and no ticket.
    Ticket,
    /// Its ticket is not valid in this network, or was bought for another key.
    ValidTicket,
    /// The members nearest to its position have not accepted its ticket yet.
    Seat,
    /// Too few neighbours have said how far its disk had come.
    Neighbours,
    /// Its seat was given up, and this is a backup. It waits in vain.
    Retired,
    /// A copy of this node may be running at the seat's address.
    Copy,
}

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Roster => {
                "fetching the roster; if this lasts, check the connection, or put a current \
                 network.toml in this node's directory, since its seeds may all have left"
            }
            Self::Ticket => "this node has no seat; `thistle node join` buys its ticket, or resumes that",
            Self::ValidTicket => "the ticket is not for this node and network; buy it one that is",
            Self::Seat => {
                "waiting for the ticket to be accepted; if this lasts, check that other nodes can \
                 reach this node's address, and that its network.toml is current"
            }
            Self::Copy => "checking that no other process has this node's seat",
            Self::Neighbours => {
                "waiting for neighbours to confirm that the disk is not an old copy; if this \
                 lasts, check the connection, or put a current network.toml in this node's directory"
            }
            Self::Retired => {
                "this node's seat was retired for good, and a backup cannot bring it back; to join \
                 again, buy a ticket in a new directory"
            }
        })
    }
}
