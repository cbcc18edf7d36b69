//! Failures over HTTP: their statuses, and the requests that do not parse.

use axum::Json;
use axum::extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};

use crate::failure::{Code, Failure};
use crate::limits::{MAX_PAGE_ITEMS, MAX_WAIT_S};

impl Code {
    fn status(self) -> StatusCode {
        match self {
            Self::Invalid | Self::NoSuchPath => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden | Self::OverLimit => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Conflict | Self::Twin | Self::PayoutStopped | Self::PayoutUnfunded => {
                StatusCode::CONFLICT
            }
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

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let challenge =
            (self.code == Code::Unauthorized).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.code.status(), challenge, Json(self)).into_response()
    }
}

/// What a numeric field takes. A parser would speak of floating point and of Rust's types.
fn rule_of(field: &str) -> Option<String> {
    let rule = match field.rsplit('.').next()? {
        "amount" => {
            format!("a whole number of base units, from 1 to {}; a token is 1000000", u64::MAX)
        }
        "keep" => "a whole number of base units".to_owned(),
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

invalid_when!(BytesRejection, JsonRejection, PathRejection, QueryRejection);
