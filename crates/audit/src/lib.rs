//! Checks the graph of spends back to genesis, for one wallet's coins or for the whole currency.
//!
//! A node checks only a spend's direct parents, and trusts that they were checked in turn. A
//! [`Walker`] takes from the network only which spends are saved, and checks all else itself:
//!
//! 1. `sweep` lists every saved spend (the audit only), and `reader` fetches single ones;
//! 2. `judge` follows each transaction's inputs back to genesis;
//! 3. `tally` adds up what is unspent (the audit only).
//!
//! All three work from a `cache` on disk. `follow` takes the place of repeated sweeps: it asks each member
//! of a `census` what is new. That census alone gives the network's [`Health`]. Only `command` touches files, sockets or the terminal.

mod audit;
mod cache;
mod census;
mod chores;
mod command;
mod error;
mod fault;
mod feeds;
mod fetch;
mod follow;
mod health;
mod judge;
mod listing;
mod picture;
mod reader;
mod rest;
mod rows;
mod settles;
mod sieve;
mod sightings;
mod stranded;
mod sweep;
mod tally;
mod unattended;
mod unjudged;
mod verify;
mod walker;

pub use audit::{Audit, AuditVerdict};
pub use command::{Args, audit_network, run, verify_to_genesis};
pub use error::Error;
pub use fault::{Cause, Fault, MAX_FAULTS};
pub use follow::Round;
pub use health::{CrowdedMachine, Health, StalledCell};
pub use unattended::follow;
pub use verify::{CoinReport, Standing, Verification};
pub use walker::{Progress, Walker};
