//! A node as a process: its directory, its run loop and its control socket.
//!
//! [`Founding`] makes a network, a [`NodeDirectory`] holds one node, [`run`] runs it, and
//! [`control`] talks to it while it runs. A [`Keyring`] lets its seat outlive it.

mod ages;
mod board;
mod boot;
mod config;
pub mod control;
mod directory;
mod doorbell;
mod error;
mod files;
mod founding;
mod gateway;
mod keyring;
mod listener;
mod marker;
pub mod metrics;
mod moves;
mod named_seed;
mod providers;
mod run;
mod scrubs;
mod seeds;
mod status;
mod upkeep;

use std::io;

pub use ages::SeatAges;
pub use board::{BOARDS_VARIABLE, BoardStatus};
pub use config::Config;
pub use directory::NodeDirectory;
pub use doorbell::test_address;
pub use error::DaemonError;
pub use founding::{FOUNDERS_FILE, Founders, Founding};
pub use keyring::{KeptSeat, Keyring, Lease};
pub use listener::Listener;
pub use run::{Exit, Hooks, outlive_hangups, run, stop_signal};
pub use status::{OtherVersion, Status, Traffic};
pub use thistle_gateway::{Settings as GatewaySettings, Status as GatewayStatus};
pub use thistle_store::origin::Origin;

/// Ends this process when its standard input closes.
///
/// A parent that holds the other end of that pipe takes the child with it, however it dies.
pub fn exit_when_input_closes() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0);
    });
}
