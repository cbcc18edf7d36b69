//! Wallets against production nodes, on the virtual network.

mod attachments;
mod copies;
mod handovers;
mod hostile;
mod memos;
mod paying;
mod restoring;
mod stalls;
mod storm;
mod town;
