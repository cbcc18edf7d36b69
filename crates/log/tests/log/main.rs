//! The log, on simulated nodes.

mod agreement;
mod appending;
mod basics;
mod costs;
mod pages;
mod stage;
mod stalls;
mod storm;
mod turns;
