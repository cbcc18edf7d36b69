//! Errors as the API reports them: a status, a code for programs and a message for people.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use thistle_wallet::WalletError;

use crate::events::MAX_WAIT_S;
use crate::shop::MAX_PAGE_ITEMS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Code {
    Invalid,
    Unauthorized,
    Forbidden,
    /// The wallet has looked, and has no such payment or invoice.
    NotFound,
    /// It is no 404, which says that an id has not paid.
    NoSuchPath,
    Conflict,
    InsufficientFunds,
    Burnt,
    Expired,
    Cancelled,
    /// The payment could not be kept out of a stalled cell.
    Stalled,
    Busy,
    /// The answer depends on the network, which did not give it in time.
    Unavailable,
    /// The only code after which money may have moved.
    OutcomeUnknown,
}

#[derive(Debug, Serialize)]
pub(crate) struct Failure {
    code: Code,
    message: String,
    /// What a request must name to ask for a refused payment again.
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<String>,
}

impl Code {
    pub fn because(self, message: impl ToString) -> Failure {
        Failure { code: self, message: message.to_string(), refusal: None }
    }

    fn status(self) -> StatusCode {
        match self {
            Self::Invalid | Self::NoSuchPath => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Conflict => StatusCode::CONFLICT,
            Self::InsufficientFunds
            | Self::Burnt
            | Self::Expired
            | Self::Cancelled
            | Self::Stalled => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Busy | Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        }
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

    pub fn naming_refusal(self, refusal: String) -> Self {
        let message = format!(
            "{}. To ask again, use a new id, or add \"after_refusal\": \"{refusal}\"",
            self.message
        );
        Self { message, refusal: Some(refusal), ..self }
    }

    pub fn busy() -> Self {
        Code::Busy.because("the server is overloaded or stopping; repeat the same request shortly")
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let challenge =
            (self.code == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.code.status(), challenge, Json(self)).into_response()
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

/// What a numeric field takes. A parser would speak of floating point and of Rust's types.
fn rule_of(field: &str) -> Option<String> {
    let rule = match field {
        "amount" => {
            format!("a whole number of base units, from 1 to {}; a token is 1000000", u64::MAX)
        }
        "expires_in_s" => format!("a whole number of seconds, from 1 to {}", u32::MAX),
        "after" | "before" => "an event's number".to_owned(),
        "limit" => format!("1 to {MAX_PAGE_ITEMS}"),
        "wait" => format!("at most {MAX_WAIT_S} seconds, as a whole number"),
        _ => return None,
    };
    Some(format!("`{field}` is {rule}"))
}

/// A parser's error begins with the field that it is about.
fn rejected(rejection: &dyn std::error::Error, text: String) -> Failure {
    let cause = rejection.source().map(ToString::to_string).unwrap_or_default();
    let rule = cause.split_once(": ").and_then(|(field, _)| rule_of(field));
    Code::Invalid.because(rule.unwrap_or(text))
}

macro_rules! invalid_when {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for Failure {
            fn from(rejection: $rejection) -> Self {
                rejected(&rejection, rejection.body_text())
            }
        }
    )*};
}

invalid_when!(JsonRejection, PathRejection, QueryRejection);
