//! The packets of the connections by which `thistle-streams` carries long messages.

use borsh::{BorshDeserialize, BorshSerialize};

/// A step of a connection. Each carries messages one way only.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message {
    /// Drawn by the end that sends the messages.
    pub connection: u32,
    /// What happens.
    pub step: Step,
}

/// The first comes from the sending end, and the others from the receiving one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Opens the connection, or goes on with it.
    Forth(Packet),
    /// Acknowledges.
    Back(Packet),
    /// The connection is not known, as after a restart. Another may be opened.
    Gone,
    /// No connection is taken now, so messages should come as datagrams.
    Refused,
}

/// A datagram of QUIC, without its last tag.
pub type Packet = Vec<u8>;

impl Message {
    /// The answer of a program that has no streams, if this needs one.
    pub fn refusal(&self) -> Option<Self> {
        matches!(self.step, Step::Forth(_)).then_some(Self { step: Step::Refused, ..*self })
    }
}
