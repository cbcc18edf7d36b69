//! Wallets against production nodes, on the virtual network.

mod attachments;
mod copies;
mod handovers;
mod hostile;
mod memos;
mod orders;
mod paying;
mod recovery;
mod restoring;
mod stalls;
mod storm;
mod town;
