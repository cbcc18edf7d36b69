//! What nodes and wallets say to each other, and the checks that both sides apply to it.
//!
//! `docs/protocol.md` explains the exchanges. The wire format is borsh, so the order of fields and
//! variants here is the format: a new [`Level`] may add variants at the end, and change nothing else.

mod acknowledgement;
mod bounded;
mod founders;
mod gateway_url;
pub mod handover;
pub mod inbox;
mod level;
pub mod limits;
mod machine;
mod message;
mod network;
mod news;
pub mod pace;
pub mod reach;
mod recent;
mod record;
mod refusal;
pub mod replication;
mod scope;
mod seeds;
mod settle;
pub mod slot;
pub mod stalls;
pub mod stream;
mod subnet;
mod trimmed;
mod unknown;

pub use acknowledgement::{Acknowledgement, Certificate, CertificateError, Statement};
pub use founders::first_seeds;
pub use gateway_url::{GatewayUrl, GatewayUrlError, MAX_GATEWAYS};
pub use level::{Level, Levels};
pub use machine::{Fatal, Machine, Time};
pub use message::{DecodeError, Message, Notice, Reply, Request};
pub use network::{Family, Network, NetworkError, Rules};
pub use news::News;
pub use recent::Recent;
pub use record::{Held, Mark, Record, Scanned, ShortId, SpendState};
pub use refusal::Refusal;
pub use scope::may_name;
pub use seeds::{HostName, HostNameError, NamedSeed};
pub use settle::{ShortAcknowledgement, ShortCertificate, Stance};
pub use subnet::{Sender, Subnet};
pub use thistle_overlay::Peer;
pub use unknown::Unknown;

/// Where an address lies in the overlay.
pub fn position_of(address: &thistle_money::Address) -> thistle_overlay::Position {
    thistle_overlay::Position::of(&address.0)
}
