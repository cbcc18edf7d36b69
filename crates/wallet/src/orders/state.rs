//! What callers say, and are told, about an order.

use thistle_books::{Receipt, Recipient, SendError};
use thistle_money::{Amount, Counted};

use crate::transfers::Waiting;

/// How a payment is asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Asking {
    /// The [refusal](crate::Wallet::last_refusal) of its id that it follows.
    pub refusal: Option<String>,
    /// Its payment request's time is over. An order that was placed in time stands.
    pub has_expired: bool,
    /// When that time is over, in seconds since 1970. Only a plan needs it, since no order is placed for one.
    pub expires: Option<u64>,
    /// Its caller follows whatever its copy has heard of. If that is [outdated](SendError::Outdated), the id
    /// is not refused once more, which would outdate every other copy in turn.
    pub is_command: bool,
    /// Its amount stands for the whole balance.
    pub is_all: bool,
    /// It is withdrawn if the wallet stops before it is decided, since a cancel may have come in vain meanwhile.
    pub is_attended: bool,
    /// The payments that its payment request [names](Counted::in_request) as not having paid it.
    pub counted: Counted,
    /// It is neither taken nor paid beside a [twin](SendError::Twins) that its author had not seen.
    pub unless_twin: Option<super::Seen>,
}

impl From<Option<String>> for Asking {
    fn from(refusal: Option<String>) -> Self {
        Self { refusal, ..Self::default() }
    }
}

/// What one copy of the wallet knows of an id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderState {
    /// It will be paid or refused with no further request.
    UnderWay(OpenOrder),
    /// Its spends are saved, and its recipients told.
    Paid(Receipt),
    /// It was refused or cancelled. No copy has paid it or will, unless it has been asked for again since.
    Refused(SendError),
    /// This copy has read nothing of it. Another may have paid it, or have it under way.
    Unknown,
}

/// An order that has neither a receipt nor a refusal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenOrder {
    /// Its idempotency key.
    pub id: String,
    /// When this copy was first asked for it.
    pub unix_ms: u64,
    /// Who gets what.
    pub recipients: Vec<Recipient>,
    /// Why it has not ended.
    pub waiting: Waiting,
    /// It is final, and in the history. Only its notes are left to post.
    pub is_sent: bool,
}

/// An order that this copy took, and that ended unpaid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefusedOrder {
    /// Its idempotency key.
    pub id: String,
    /// When this copy was asked for it.
    pub unix_ms: u64,
    /// What all its recipients would have got.
    pub total: Amount,
    /// How many those are.
    pub recipient_count: usize,
    /// The first of them.
    pub first_recipient: Recipient,
    /// Why it was not paid.
    pub reason: SendError,
}
