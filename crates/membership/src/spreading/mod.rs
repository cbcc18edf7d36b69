//! How a fact reaches every node: at once by a tree of relays, and later by gossip.

pub mod batches;
pub mod bulletin;
pub mod forgotten;
pub mod gossip;
pub mod tree;
