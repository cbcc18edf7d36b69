//! A storage node, as a state machine with no I/O: the daemon and the simulator both drive it.
//!
//! | Module | Job |
//! |---|---|
//! | `node` | Routes each message, and runs the parts in order |
//! | `backlog` | Which requests go first under overload, and which are refused |
//! | `requests`, `signatures` | Checks signatures in batches, and lets only a sealed member answer |
//! | `spends` | Parent checks, marks and burns, by the rules of `thistle-rules` |
//! | `slots`, `inboxes`, `toll` | What wallets keep in the overlay, and its price |
//! | `dealer`, `draws` | Deals and opens the draws of tickets; which of them may be marked |
//! | `shared` | What the parts work on. It knows none of them |
//! | `records` | What is on the disk, and the log of changes to it |
//! | `replication` | Copying from neighbours, and dropping what was released |
//! | `duties`, `courtesy` | Joins the roster, the handover and the copying |
//! | `siblings`, `board` | Stands aside where its machine would crowd a group |

mod backlog;
mod board;
mod company;
mod config;
mod counters;
mod courtesy;
mod dealer;
mod draws;
mod duties;
mod escrows;
mod holdings;
mod inboxes;
mod inspection;
mod marks;
mod node;
mod outbox;
mod own_groups;
mod pacer;
mod past_views;
mod pipelines;
mod places;
mod queue;
mod records;
mod replication;
mod reply_shares;
mod requests;
mod roster_check;
mod scan;
mod shared;
mod siblings;
mod signatures;
mod slots;
mod spends;
mod stalls;
mod standbys;
mod status;
mod strain;
mod toll;
mod tombstones;

pub use board::{Board, Keeper, Notes, Spread};
pub use config::{Boot, Config, Setup};
pub use counters::Counters;
pub use holdings::STANDBY_SLACK;
pub use node::{Node, found};
pub use records::{
    Growth, ITEMS as RECORDS, holds_foreign_spends, is_anothers, is_of_earlier_release,
    stored_item, stored_row,
};
pub use replication::{NEXT_IN_LINE_HASTE, planned_copy_time};
pub use status::{Crowding, Phase, Stall, Status};
pub use thistle_handover::{CellState, CellStatus};
pub use thistle_membership::{
    Config as MembershipConfig, LevelStatus, Providers, Reach, Room, Wait, Whereabouts,
};
use thistle_store::Result;
pub use tombstones::tombstone_key;
