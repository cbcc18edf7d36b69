//! Hashes, signatures, sealed boxes and hash puzzles.
//!
//! Everything here is deterministic: nothing reads a clock or the system's randomness, so the
//! simulator can replay a run from its seed.

mod batch;
mod bytes;
mod hashing;
mod keys;
pub mod puzzle;
pub mod sealed;
mod verify;

pub use batch::Claim;
pub use bytes::{Hash, ParseHexError, PublicKey, Signature};
pub use hashing::hash;
pub use keys::{SecretKey, agreements};
pub use verify::verify_batch;
