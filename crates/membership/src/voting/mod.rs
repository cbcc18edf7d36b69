//! How a seat's jury makes a fact.

pub mod bans;
pub mod challenges;
pub mod equivocation;
pub mod jury;
pub mod petitions;
pub mod votes;
