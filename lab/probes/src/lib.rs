//! Feeds every decoder hostile bytes, and searches traffic and disks for what must stay private.
//!
//! The tests here run each [`Target`] briefly from a fixed seed. `fuzz/` runs them under libFuzzer.

mod datagram;
mod disk;
mod gateway;
mod messages;
mod parity;
mod plans;
mod records;
mod rows;
mod scene;
pub mod stranger;
mod streams;
mod text;

pub use scene::{Forger, MEMO, PAYMENT_ID, Scene, WALLETS};

/// Some decoders, and well-formed inputs for them.
pub struct Target {
    /// As in `cargo fuzz run NAME`.
    pub name: &'static str,
    /// Panics if a decoder panics or misbehaves. Returns whether one accepted the input.
    pub feed: fn(&[u8]) -> bool,
    /// Inputs to mutate, each of which is accepted.
    pub examples: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 9] =
    [DATAGRAM, DISK, GATEWAY, MESSAGES, PLANS, RECORDS, ROWS, STREAMS, TEXT];

/// The transport's header, frames and reassembly.
pub const DATAGRAM: Target =
    Target { name: "datagram", feed: datagram::feed, examples: datagram::examples };
/// A store's head, journal, parity and marks.
pub const DISK: Target = Target { name: "disk", feed: disk::feed, examples: disk::examples };
/// Requests and WebSocket messages to a running gateway, and the frames that either end reads.
pub const GATEWAY: Target =
    Target { name: "gateway", feed: gateway::feed, examples: gateway::examples };
/// Every message, and what a running node does with it.
pub const MESSAGES: Target =
    Target { name: "messages", feed: messages::feed, examples: messages::examples };
/// The files between a desk and its signer.
pub const PLANS: Target = Target { name: "plans", feed: plans::feed, examples: plans::examples };
/// Spends, the inside of notes, the genesis file, saved routes and head starts.
pub const RECORDS: Target =
    Target { name: "records", feed: records::feed, examples: records::examples };
/// The rows of a node's store that came from its peers, and that chunks carry.
pub const ROWS: Target = Target { name: "rows", feed: rows::feed, examples: rows::examples };
/// QUIC's packets, to both ends of a connection.
pub const STREAMS: Target =
    Target { name: "streams", feed: streams::feed, examples: streams::examples };
/// All that people type, paste or keep in text files.
pub const TEXT: Target = Target { name: "text", feed: text::feed, examples: text::examples };
