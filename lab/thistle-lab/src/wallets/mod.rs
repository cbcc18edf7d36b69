//! Threads of real wallets, here or on other machines. They know nothing of the trace: they take
//! [`Cue`]s and give back [`Tidings`].

mod clock;
mod cues;
mod phones;
mod player;
mod pulls;
pub mod remote;
mod serve;
mod sighting;
pub mod spool;

pub use clock::Clock;
pub use cues::{Cue, Encoded, Label, Memo, Milestones, Standing, Tidings};
pub use player::{cold_client, homes, play, unless_it_panics};
pub use serve::serve;
pub use sighting::{Operation, SavedSpend, Sighting};
