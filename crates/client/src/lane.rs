//! The kinds of request.

use thistle_protocol::Request;

/// Requests that take alike long, and so share a timer at each node and a queue for each group.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    /// Apart from reads, or a backlog in one zone would keep all others from being found.
    Lookup,
    /// Answered from memory or disk.
    Read,
    /// Answered after an fsync.
    Store,
    /// Answered after an fsync, and perhaps a parent check.
    Write,
    /// Apart from writes, so that what finishes a payment never queues behind what begins one.
    Settle,
    /// Held until a settle is saved. In one window with it, these could keep that settle out.
    Wait,
    /// Has a budget of its own at the node, so a busy answer says nothing about other requests.
    Rationed,
}

impl Lane {
    pub const COUNT: usize = Self::Rationed as usize + 1;

    pub fn of(request: &Request) -> Self {
        match request.inner() {
            Request::Locate(_) => Self::Lookup,
            Request::AwaitSettle(_) => Self::Wait,
            Request::Settle { .. } => Self::Settle,
            Request::Write { .. } => Self::Write,
            Request::Burn(_)
            | Request::Prepare { .. }
            | Request::Accept { .. }
            | Request::Post { .. }
            | Request::Clear(..) => Self::Store,
            Request::Scan { .. }
            | Request::Spends(_)
            | Request::News(Some(_))
            | Request::Draw(_)
            | Request::Accuse(_) => Self::Rationed,
            _ => Self::Read,
        }
    }
}
