//! The log, on simulated nodes.

mod advances;
mod agreement;
mod appending;
mod backlog;
mod basics;
mod busy;
mod checks;
mod costs;
mod pages;
mod stage;
mod stalls;
mod storm;
mod turns;
mod twins;
