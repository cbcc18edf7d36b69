//! Many [`crate::Membership`]s on a virtual network. The tests live inside the crate so that their
//! liars can forge its messages.

mod ageing;
mod agreement;
mod bans;
mod batches;
mod bursts;
mod catching_up;
mod departed;
mod eviction;
mod false_order;
mod far_facts;
mod fleet;
mod formats;
mod helpers;
mod joining;
mod levels;
mod liars;
mod lost_machine;
mod provenance;
mod quick_eviction;
mod random;
mod reach;
mod relaying;
mod restart;
mod returning;
mod upkeep;
mod wire;
