//! Threads of real wallets, here or on other machines. They know nothing of the trace: they take
//! [`Cue`]s and give back [`Tidings`].

mod cues;
mod phones;
mod player;
pub mod remote;

pub use cues::{Cue, Encoded, Label, Memo, Milestones, Tidings};
pub use player::{cold_client, play};
