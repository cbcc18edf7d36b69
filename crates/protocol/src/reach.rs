//! How a node learns whether strangers can reach it, and at which address.
//!
//! These messages go to exactly the address that they are given, wherever else their recipient is
//! known to be, and their source says nothing about where their sender is.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Hash;
use thistle_overlay::Stage;

/// One message. A `run` is random, and names one start of the asker's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Message {
    /// Knock at this address, and say where you see me. Anyone may ask.
    Ask { run: u64, address: SocketAddr },
    /// Your request came from here.
    Seen { run: u64, address: SocketAddr },
    /// This was sent to `address` from a port that you never sent to, so a wallet's request would
    /// have arrived too.
    Knock { address: SocketAddr, reason: Reason },
    /// Your knock reached me, but another process with my key asked for it. Pass this on to it.
    Occupied { asker: SocketAddr, proof: Occupancy },
    /// Another process with your key runs at your seat's address. Only it could make `proof`.
    Taken { proof: Occupancy },
}

/// A process's word to another with the same key, that it has their seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Occupancy {
    /// The seat's stage, moves and address in its roster. They order the facts about a seat.
    pub fact: (Stage, u32, SocketAddr),
    /// On that, the other's run and whether its own disk has an incarnation, under the key's secret.
    pub seal: Hash,
}

/// Why a member knocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Reason {
    /// It wants to know for itself, and so wants `nonce` back at its own address.
    Check { nonce: u64, reply_to: SocketAddr },
    /// It was asked to, from this address.
    Asked { run: u64, asker: SocketAddr },
}
