//! Errors as the API reports them: a code for programs and a message for people.

use serde::Serialize;
use thistle_wallet::WalletError;

/// What went wrong, for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request cannot be used as it is.
    Invalid,
    /// It has no valid token.
    Unauthorized,
    /// The token or the wallet may not do this.
    Forbidden,
    /// The wallet has looked, and has no such payment or invoice.
    NotFound,
    /// It is no 404, which says that an id has not paid.
    NoSuchPath,
    /// The name is in use, for something else.
    Conflict,
    /// The wallet cannot spend so much.
    InsufficientFunds,
    /// Other software signed twice with a coin of this payment.
    Burnt,
    /// The payment request's time is over.
    Expired,
    /// The id was cancelled or refused.
    Cancelled,
    /// The payment could not be kept out of a stalled cell.
    Stalled,
    /// The wallet is overloaded or stopping.
    Busy,
    /// The answer depends on the network, which did not give it in time.
    Unavailable,
    /// The only code after which money may have moved.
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
}

impl Code {
    /// A failure of this kind, with words for people.
    pub fn because(self, message: impl ToString) -> Failure {
        Failure { code: self, message: message.to_string(), refusal: None }
    }
}

impl Failure {
    /// Whether a payment that failed so was refused, and has left its id unused.
    pub fn may_be_asked_again(&self) -> bool {
        matches!(
            self.code,
            Code::InsufficientFunds | Code::Expired | Code::Cancelled | Code::Stalled
        )
    }

    /// Whether the answer to a question says that nothing was paid.
    pub fn is_denial(&self) -> bool {
        matches!(self.code, Code::NotFound | Code::Cancelled | Code::Burnt)
    }

    /// Adds how to ask again.
    pub fn naming_refusal(self, refusal: String) -> Self {
        let message = format!(
            "{}. To ask again, use a new id, or add \"after_refusal\": \"{refusal}\"",
            self.message
        );
        Self { message, refusal: Some(refusal), ..self }
    }

    /// The wallet did not take the request.
    pub fn busy() -> Self {
        Code::Busy.because("the server is overloaded or stopping; repeat the same request shortly")
    }
}

impl From<WalletError> for Failure {
    fn from(error: WalletError) -> Self {
        Code::Unavailable.because(error)
    }
}

/// A call that moves no money fails only when the wallet is overloaded or stopping.
impl From<thistle_embed::Error> for Failure {
    fn from(_: thistle_embed::Error) -> Self {
        Self::busy()
    }
}
