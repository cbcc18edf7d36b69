//! A next level that no release has, to try upgrades with.
//!
//! It compresses: requests and their replies, the messages that copy records, and the records' rows.
//! The product can read none of those. All that decides *when* they are used is the product's own.

mod node;
mod packing;
mod rows;
mod wallet;

use thistle_protocol::{Level, Levels};

pub use node::NextNode;
pub use rows::{NextStore, count_rows};
pub use wallet::NextWallet;

/// The level after the product's.
pub const NEXT: Level = Level(Levels::SPOKEN.highest.0 + 1);
/// What a program of that level speaks.
pub const SPOKEN: Levels = Levels { lowest: Levels::SPOKEN.highest, highest: NEXT };
