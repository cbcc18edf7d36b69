//! Routing and quorum operations for wallets, with no I/O.
//!
//! A [`Host`] is a [`Machine`](thistle_protocol::Machine): a socket or the simulator gives it
//! messages and time. It runs async tasks on one thread, and they reach the network through a
//! [`Client`]. Operations cancel when dropped. Any number may be started at once, since the host
//! queues what a group cannot take yet.
//!
//! From the bottom up: `links` sends one request to one node until it is answered, `lookup` finds
//! the group of an address, `exchange` puts one request to a group and follows that group's
//! changes, and the operations count the answers. `line` says when new work may begin, and `rank`
//! what goes first once it has.

mod abridging;
mod accuse;
mod aside;
mod atlas;
mod certifier;
mod client;
mod date;
mod deputies;
mod error;
mod exchange;
mod executor;
mod held;
mod helpers;
mod host;
mod inbox;
mod lane;
mod latest;
mod line;
mod links;
mod listing;
mod lookup;
mod mailbox;
mod marks;
pub mod names;
mod path;
mod pauses;
mod queues;
mod rank;
mod read;
mod register;
mod report;
mod routes;
mod seeds;
mod settle;
mod signatures;
mod slot;
mod stalls;
pub mod sync;
mod tally;
mod toll;
mod watch;
mod window;
mod write;

pub use client::{Backoff, Client};
pub use deputies::Duty;
pub use error::Error;
pub use executor::{Sleep, Task, yield_now};
pub use helpers::Job;
pub use host::{Host, Stats};
pub use inbox::{Access, spare_inbox};
pub use line::Backlog;
pub use listing::Bookmarks;
pub use lookup::Located;
pub use queues::Place;
pub use rank::{Rank, Ranked};
pub use read::{Marked, Reading, Standing};
pub use register::{Outbid, Register};
pub use report::{Operation, Report};
pub use routes::RoutesError;
pub use settle::{SHORT_LINGER, Settled};
pub use slot::{Accepted, Decision, Peeked, Prepared};
pub use thistle_protocol::inbox::{Inbox, Keeper, NoteId};
pub use thistle_protocol::slot::Ballot;
pub use thistle_protocol::stalls::Stalls;
pub use watch::Watch;
pub use write::Written;
