//! The log, on simulated nodes.

mod basics;
mod stage;
