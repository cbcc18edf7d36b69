//! A gateway: it forwards wallets' sealed datagrams between WebSockets and a network's members.
//!
//! It has one thread and its own sockets, and shares no lock with its node's turns. It holds no key,
//! so it can neither read nor forge what it forwards. `docs/gateways.md` has the rules.

mod bucket;
mod connection;
mod destinations;
mod door;
mod gateway;
pub mod limits;
mod relay;
mod server;
mod settings;
mod status;
mod turns;

pub use gateway::Gateway;
pub use settings::Settings;
pub use status::{Gauge, Status};
