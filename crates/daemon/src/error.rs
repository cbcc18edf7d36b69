//! Why a node cannot be set up, run or reached.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use thistle_money::GenesisError;
use thistle_program::files::FileError;
use thistle_protocol::{Family, Fatal, NetworkError};
use thistle_runtime::RuntimeError;
use thistle_store::StoreError;

/// Why a node cannot be set up, run or reached.
#[derive(Debug, thiserror::Error)]
pub enum DaemonError {
    /// A file cannot be read or written.
    #[error("cannot use {path}: {cause}")]
    File {
        /// The file.
        path: PathBuf,
        /// The operating system's reason.
        cause: io::Error,
    },
    /// A file cannot be replaced, or a network file read.
    #[error(transparent)]
    SharedFile(#[from] FileError),
    /// A file does not say what it should.
    #[error("{path} is not valid: {reason}")]
    Malformed {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The directory has no key.
    #[error("{0} holds no node; make one with `thistle node join` or `thistle node init`")]
    NoNode(PathBuf),
    /// The directory has a key already.
    #[error("{0} already holds a node; choose another directory")]
    Occupied(PathBuf),
    /// The directory has no key, but has files that only a seated node would have.
    #[error("{0} exists already, and a new node must make its own; choose an empty directory")]
    Leftover(PathBuf),
    /// On this file system a backup could pass for the store.
    #[error(
        "the file system of {0} is {1}, which cannot tell a file from a later one, so a backup \
         could pass for a node's store there; put the node on one such as ext4 or XFS"
    )]
    HidesBackups(PathBuf, String),
    /// The directory's node gave up its seat.
    #[error("the node in {0} has retired; delete that directory and every backup of it")]
    Retired(PathBuf),
    /// The directory's node handed over, and left its seat to another.
    #[error(
        "the node in {0} has left; delete that directory, and the next `thistle node join` takes its seat from the keyring"
    )]
    Left(PathBuf),
    /// The node belongs to no network.
    #[error("the node in {0} has no seat yet; run `thistle node join` or `thistle node found`")]
    NoSeat(PathBuf),
    /// The node has run in a network, and its file is gone.
    #[error(
        "the node in {0} has a seat and a store, but no network.toml; copy the network's file there"
    )]
    NoNetworkFile(PathBuf),
    /// The node belongs to a network already.
    #[error(
        "the node in {0} already has a seat; start it with `thistle node run`, even if its store is gone"
    )]
    Seated(PathBuf),
    /// A named seed was to have the node's own port.
    #[error("the node itself listens on port {0}; give the named seed another")]
    SeedPort(u16),
    /// Nobody could send to the node.
    #[error(
        "other nodes cannot reach {0}; give this machine's own address and a port, as the address to listen on or to advertise"
    )]
    Unreachable(SocketAddr),
    /// The node could not talk to the network's members.
    #[error(
        "this network's nodes have {family} addresses, so they cannot reach {address}; listen on and advertise an {family} address"
    )]
    Family {
        /// The node's address.
        address: SocketAddr,
        /// The network's kind.
        family: Family,
    },
    /// The network's members tried the node's address in vain.
    #[error(
        "strangers cannot reach {address}, though nodes hear this machine from {seen_at}; let UDP through to that port, or correct the address to advertise"
    )]
    Blocked {
        /// The node's address.
        address: SocketAddr,
        /// Where its datagrams came from.
        seen_at: SocketAddr,
    },
    /// Too few members answered to test the node's address.
    #[error(
        "too few nodes answer what is sent from {0}; check that this address can reach the network, and try again"
    )]
    Unanswered(SocketAddr),
    /// Another process has the node's key and its seat.
    #[error(
        "another copy of this node is running at {0}, so this one stopped; to move a node, stop it first and then move its directory"
    )]
    Displaced(SocketAddr),
    /// Nobody could pay the operator.
    #[error("the payout address is for another network; give one of a wallet on this network")]
    ForeignPayout,
    /// The list of founders cannot start this network.
    #[error("the founders cannot start the network: {0}")]
    Founders(String),
    /// The genesis outputs break a money rule.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The network's description is unusable.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The node's socket failed.
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
    /// The socket for metrics cannot be opened.
    #[error("cannot serve metrics on {address}: {cause}; free the address, or choose another")]
    Metrics {
        /// The socket's address.
        address: SocketAddr,
        /// The operating system's reason.
        cause: io::Error,
    },
    /// The gateway cannot start.
    #[error(
        "cannot serve a gateway on {address}: {cause}; see to that, or change [gateway] in node.toml"
    )]
    Gateway {
        /// The socket's address.
        address: SocketAddr,
        /// The operating system's reason.
        cause: io::Error,
    },
    /// Stores keep turning out damaged.
    #[error(
        "the store is damaged again; check the disk, then delete the store.damaged-* folders under {0} and start the node"
    )]
    DamagedAgain(PathBuf),
    /// The node cannot go on.
    #[error("the node stopped: {0}")]
    Stopped(Fatal),
    /// Nothing listens on the control socket.
    #[error("the node in {0} is not running; start it with `thistle node run`")]
    NotRunning(PathBuf),
    /// Something listens on the control socket, but gave no answer.
    #[error(
        "the node is running but does not answer ({0}); it may be starting, paused or waiting for its disk"
    )]
    NoAnswer(io::Error),
    /// A node's answer on its control socket has other fields than this release's.
    #[error(
        "the node runs another release than this program; restart it, so that it runs this one"
    )]
    OtherRelease,
}

impl DaemonError {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }

    pub(crate) fn malformed<E: Display>(path: &Path) -> impl FnOnce(E) -> Self {
        move |reason| Self::Malformed { path: path.into(), reason: reason.to_string() }
    }
}
