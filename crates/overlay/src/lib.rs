//! Who holds what: XOR distance, the roster, and the groups, cells and zones that follow from it.
//!
//! Everything here is a pure function of a roster. How rosters come to agree is the job of
//! `thistle-membership`, and what happens when they change is the job of `thistle-handover`.

mod group;
mod machines;
mod names;
mod quorum;
mod region;
mod roster;
mod seat;
mod seats;
mod shelf;
mod space;
mod tally;
mod view;
mod zone;

pub use group::{Group, GroupId, cells};
pub use machines::{MachineShare, crowding_machines, has_machines_to_spread, stands_without};
pub use names::{MAX_LEFT_OUT, Mandate};
pub use quorum::{InvalidQuorum, Quorum, STANDBYS};
pub use roster::Roster;
pub use seat::{Peer, Seat, Stage};
pub use seats::RosterPool;
pub use shelf::Shelf;
pub use space::{Cell, NotACell, Position, Prefix};
pub use view::{ListedView, View};
pub use zone::Zone;
