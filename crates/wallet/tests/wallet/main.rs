//! Wallets against production nodes, on the virtual network.

mod attachments;
mod cancels;
mod chronicle;
mod copies;
mod cut_short;
mod early_ids;
mod finality;
mod freshness;
mod guards;
mod handovers;
mod holes;
mod hostile;
mod junk;
mod memos;
mod orders;
mod paying;
mod recalled;
mod recovery;
mod restoring;
mod round_trips;
mod stalls;
mod storm;
mod town;
mod turns;
mod undecided;
mod unread_pages;
