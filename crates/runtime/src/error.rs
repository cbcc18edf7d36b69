//! Why a driver cannot start or go on.

use std::{io, net::SocketAddr};

use thistle_protocol::{Family, Fatal, Level, Levels};
use thistle_transport::VERSION;

/// A failure that ends a driver. Lost and bad datagrams are only counted.
#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    /// The address cannot be used.
    #[error("cannot listen on {address} ({cause}); check that it is this machine's and not in use")]
    Bind {
        /// The address asked for.
        address: SocketAddr,
        /// What the operating system said.
        cause: io::Error,
    },
    /// This host cannot speak to the network's members.
    #[error(
        "this network's nodes have {family} addresses, and this machine cannot use {family} ({cause})"
    )]
    Family {
        /// The network's.
        family: Family,
        /// What the operating system said.
        cause: io::Error,
    },
    /// The network runs a release that this one cannot talk to.
    #[error(
        "the node at {address} and others speak wire version {version}, and this program speaks version {VERSION}; {}, then repeat the same request",
        if *.version > VERSION { "upgrade this program" } else { "have the nodes upgraded, or use their release" }
    )]
    Version {
        /// One of its nodes.
        address: SocketAddr,
        /// What that speaks.
        version: u8,
    },
    /// A group that was needed no longer serves this release's level.
    #[error(
        "the network serves level {lowest} and later, and this program speaks level {}; upgrade this program, then repeat the same request",
        Levels::SPOKEN.highest
    )]
    Outdated {
        /// The lowest that it serves.
        lowest: Level,
    },
    /// The socket stopped working.
    #[error("the socket failed: {0}")]
    Socket(#[from] io::Error),
    /// There is no safe source of nonces.
    #[error("the operating system gave no randomness: {0}")]
    Randomness(#[from] getrandom::Error),
    /// The machine could not commit.
    #[error(transparent)]
    Machine(Fatal),
}
