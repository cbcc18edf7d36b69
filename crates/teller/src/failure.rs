//! Errors as the API reports them: a code for programs and a message for people.

use serde::{Deserialize, Serialize};
use thistle_embed::{
    ContactError, Error, Objection, PayoutFailure, PlanningError, RowResult, SubmitError,
};
use thistle_wallet::{SendError, WalletError};

/// What went wrong, for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request cannot be used as it is.
    Invalid,
    /// It has no valid token.
    Unauthorized,
    /// The token or the wallet may not do this.
    Forbidden,
    /// The token has too little left of its daily limit.
    OverLimit,
    /// The wallet has looked, and has no such payment or invoice.
    NotFound,
    /// It is no 404, which says that an id has not paid.
    NoSuchPath,
    /// The name is in use, for something else.
    Conflict,
    /// The request said `unless_twin`, and has one.
    Twin,
    /// A payout is held, or some rows were refused. Others may be paid.
    PayoutStopped,
    /// The wallet cannot pay a payout's unpaid rows. Others may be paid.
    PayoutUnfunded,
    /// The wallet cannot spend so much.
    InsufficientFunds,
    /// Other software signed twice with a coin of this payment.
    Burnt,
    /// The payment request's time is over.
    Expired,
    /// The id was stopped: by a cancel, or [for all that is known](Failure::for_no_known_reason) by a refusal.
    Cancelled,
    /// The payment could not be kept out of a stalled cell.
    Stalled,
    /// The wallet is overloaded or stopping.
    Busy,
    /// The answer depends on the network, which did not give it in time.
    Unavailable,
    /// The only code after which a single payment may have been made.
    OutcomeUnknown,
}

/// An answer that is no success.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// Its kind.
    pub code: Code,
    message: String,
    /// What a request must name to ask for a refused payment again.
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<String>,
    /// Sent only if the code may stand for another reason.
    #[serde(skip_serializing_if = "Clone::clone")]
    reason_known: bool,
    /// The rows of a dry run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    results: Vec<RowResult>,
    /// The ids of the equal payments.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    twins: Vec<String>,
}

impl Code {
    /// That of an error which only plans have.
    pub fn of_plan(error: &Error) -> Option<Code> {
        Some(match error {
            Error::Plan(_) | Error::Submit(SubmitError::Invalid(_)) => Code::Invalid,
            Error::Planning(PlanningError::Paid) | Error::SignedOtherwise(_) => Code::Conflict,
            Error::Planning(PlanningError::Scattered(_)) => Code::InsufficientFunds,
            Error::Planning(_) => Code::Invalid,
            Error::Submit(SubmitError::Frozen | SubmitError::Stalled) => Code::Stalled,
            Error::Submit(SubmitError::Expired) => Code::Expired,
            Error::Submit(SubmitError::Twins(_)) => Code::Twin,
            Error::Submit(_) => Code::Cancelled,
            Error::PlanUnfinished => Code::OutcomeUnknown,
            Error::PlanBurnt => Code::Burnt,
            _ => return None,
        })
    }

    /// A failure of this kind, with words for people.
    pub fn because(self, message: impl ToString) -> Failure {
        let (message, (results, twins)) = (message.to_string(), Default::default());
        Failure { code: self, message, refusal: None, reason_known: true, results, twins }
    }
}

impl Failure {
    /// Whether a payment that failed so was refused, and has left its id unused.
    pub fn may_be_asked_again(&self) -> bool {
        matches!(
            self.code,
            Code::InsufficientFunds | Code::Expired | Code::Cancelled | Code::Stalled | Code::Twin
        )
    }

    /// Whether the answer to a question says that nothing was paid.
    pub fn is_denial(&self) -> bool {
        matches!(self.code, Code::NotFound | Code::Cancelled | Code::Burnt)
    }

    /// Says that the wallet cannot tell a cancel of the id from a refusal.
    pub fn for_no_known_reason(self) -> Self {
        Self { reason_known: false, ..self }
    }

    /// The same failure in other words.
    pub fn saying(self, message: String) -> Self {
        Self { message, ..self }
    }

    /// Adds how to ask again.
    pub fn naming_refusal(self, refusal: String) -> Self {
        let message = format!(
            "{}. To ask again, use a new id, or add \"after_refusal\": \"{refusal}\"",
            self.message
        );
        Self { message, refusal: Some(refusal), ..self }
    }

    /// The same for a payout, which must keep its id.
    pub fn naming_payout_refusal(mut self, refusal: Option<String>) -> Self {
        if refusal.is_some() {
            self.message += ". For that, give this `refusal` as `after_refusal`";
        }
        Self { refusal, ..self }
    }

    /// Adds the rows of a payout that cannot go on.
    pub fn listing(self, results: Vec<RowResult>) -> Self {
        Self { results, ..self }
    }

    /// Adds the payments for whose sake this one was not taken.
    pub fn naming_twins(self, twins: Vec<String>) -> Self {
        Self { twins, ..self }
    }

    /// The wallet did not take the request.
    pub fn busy() -> Self {
        Code::Busy.because("the server is overloaded or stopping; repeat the same request shortly")
    }
}

impl From<&ContactError> for Code {
    fn from(error: &ContactError) -> Self {
        if matches!(error, ContactError::Name) { Code::Invalid } else { Code::Conflict }
    }
}

impl From<&Objection> for Code {
    fn from(objection: &Objection) -> Self {
        match objection {
            Objection::LongName
            | Objection::NoName
            | Objection::Invalid { .. }
            | Objection::Expired { .. } => Code::Invalid,
            Objection::Unknown(_) => Code::NotFound,
            Objection::Cancelled(_) => Code::PayoutStopped,
            Objection::Insufficient { .. }
            | Objection::ChangeIsOut { .. }
            | Objection::Frozen { .. }
            | Objection::Promised { .. } => Code::PayoutUnfunded,
            _ => Code::Conflict,
        }
    }
}

impl From<&PayoutFailure> for Code {
    fn from(cause: &PayoutFailure) -> Self {
        match cause {
            PayoutFailure::Batch(SendError::Insufficient { .. } | SendError::Frozen { .. }) => {
                Code::PayoutUnfunded
            }
            PayoutFailure::Batch(error) if !error.is_refusal() => Code::OutcomeUnknown,
            PayoutFailure::Unsigned => Code::Forbidden,
            PayoutFailure::Untold(_) | PayoutFailure::Silence => Code::OutcomeUnknown,
            _ => Code::PayoutStopped,
        }
    }
}

impl From<WalletError> for Failure {
    fn from(error: WalletError) -> Self {
        Code::Unavailable.because(error)
    }
}

/// The failure of a call that has moved no money.
impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Barred(_) => Code::OverLimit,
            Error::Proof(_)
            | Error::InvalidRequest(_)
            | Error::Other(_)
            | Error::Send(SendError::Invalid(_)) => Code::Invalid,
            Error::Contact(ref error) => error.into(),
            Error::Wallet(WalletError::WatchOnly | WalletError::Desk) => Code::Forbidden,
            Error::Wallet(WalletError::TooManyAddresses) | Error::ForeignCursor => Code::Conflict,
            Error::Wallet(_) | Error::Unavailable => Code::Unavailable,
            _ => return Code::of_plan(&error).map_or_else(Self::busy, |code| code.because(error)),
        };
        code.because(error)
    }
}
