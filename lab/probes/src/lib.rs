//! Feeds every decoder hostile bytes, and searches traffic and disks for what must stay private.
//!
//! The tests here run each [`Target`] briefly from a fixed seed. `fuzz/` runs them under libFuzzer.

mod api;
mod datagram;
mod disk;
mod entries;
mod gateway;
mod messages;
mod parity;
mod plans;
mod records;
mod replies;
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
pub const TARGETS: [Target; 12] =
    [API, DATAGRAM, DISK, ENTRIES, GATEWAY, MESSAGES, PLANS, RECORDS, REPLIES, ROWS, STREAMS, TEXT];

/// Requests to a served wallet, and to a served desk.
pub const API: Target = Target { name: "api", feed: api::feed, examples: api::examples };
/// The transport's header, frames and reassembly.
pub const DATAGRAM: Target =
    Target { name: "datagram", feed: datagram::feed, examples: datagram::examples };
/// A store's head, journal, parity and marks.
pub const DISK: Target = Target { name: "disk", feed: disk::feed, examples: disk::examples };
/// The entries of a wallet's log, and what its books do with them.
pub const ENTRIES: Target =
    Target { name: "entries", feed: entries::feed, examples: entries::examples };
/// Requests and WebSocket messages to a running gateway, and the frames that either end reads.
pub const GATEWAY: Target =
    Target { name: "gateway", feed: gateway::feed, examples: gateway::examples };
/// Every message, and what a running node does with it.
pub const MESSAGES: Target =
    Target { name: "messages", feed: messages::feed, examples: messages::examples };
/// The files between a desk and its signer.
pub const PLANS: Target = Target { name: "plans", feed: plans::feed, examples: plans::examples };
/// Spends, the inside of notes, the genesis file, saved routes, head starts and the heads of a log.
pub const RECORDS: Target =
    Target { name: "records", feed: records::feed, examples: records::examples };
/// A member's replies to a wallet, a following audit and `health`.
pub const REPLIES: Target =
    Target { name: "replies", feed: replies::feed, examples: replies::examples };
/// The rows of a node's store that came from its peers, and that chunks carry.
pub const ROWS: Target = Target { name: "rows", feed: rows::feed, examples: rows::examples };
/// QUIC's packets, to both ends of a connection.
pub const STREAMS: Target =
    Target { name: "streams", feed: streams::feed, examples: streams::examples };
/// All that people type, paste or keep in text files.
pub const TEXT: Target = Target { name: "text", feed: text::feed, examples: text::examples };
