//! Carries long messages over QUIC, where a burst of fragments would not get through.
//!
//! A driver shows [`Streams`] each message that it is about to send. QUIC's packets travel as
//! ordinary messages, so the transport authenticates and encrypts them, and validates addresses.
//! Nothing here does I/O or depends on the real time. A message may still be lost, so callers repeat
//! as before, but a repeat of one that is on its way costs nothing. See `docs/transport.md`.

mod congestion;
mod connection;
mod frames;
pub mod limits;
mod plain;
mod receiver;
mod sender;
mod streams;
mod table;

pub use streams::Streams;
