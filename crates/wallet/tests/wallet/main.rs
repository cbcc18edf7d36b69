//! Wallets against production nodes, on the virtual network.

mod completeness;
mod copies;
mod cut_short;
mod dates;
mod early_ids;
mod ending_notes;
mod false_proofs;
mod finality;
mod floods;
mod freshness;
mod handovers;
mod hostile;
mod junk;
mod many_addresses;
mod memos;
mod orders;
mod paying;
mod payouts;
mod recovery;
mod reposts;
mod restoring;
mod storm;
mod town;
mod troubling_notes;
