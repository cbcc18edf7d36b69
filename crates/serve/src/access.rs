//! The two tokens and the webhook secret, and what each token may do.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use subtle::ConstantTimeEq;
use thistle_program::files::{Readers, replace};

use crate::failure::{Code, Failure};
use crate::shop::Shop;

/// An operator may replace a secret with one of their own, but not with one that can be guessed.
const LEAST_SECRET_CHARACTERS: usize = 32;

/// The secret in the file `name`, which is made from `fresh` if it is missing.
pub(crate) fn secret(folder: &Path, name: &str, fresh: &str) -> Result<String> {
    let path = folder.join(name);
    let text = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            replace(&path, format!("{fresh}\n").as_bytes(), Readers::Owner)?;
            fresh.to_owned()
        }
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    ensure!(
        text.trim().len() >= LEAST_SECRET_CHARACTERS,
        "{} has fewer than {LEAST_SECRET_CHARACTERS} characters; delete it to get a new one",
        path.display()
    );
    Ok(text.trim().to_owned())
}

pub(crate) struct Tokens {
    pub full: String,
    pub receive: String,
}

/// What the request's token allows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// Addresses, invoices and incoming payments.
    Receive,
    Full,
}

/// Shows that the request has the full token.
pub(crate) struct Owner;

impl FromRequestParts<Shop> for Access {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        let credentials =
            parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let given = credentials
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
            .map(|(_, token)| token);
        let is = |token: &str| {
            given.is_some_and(|given| given.as_bytes().ct_eq(token.as_bytes()).into())
        };
        // The lesser first, in case both files hold one token.
        if is(&shop.tokens.receive) {
            Ok(Self::Receive)
        } else if is(&shop.tokens.full) {
            Ok(Self::Full)
        } else {
            Err(Code::Unauthorized.because(
                "send `Authorization: Bearer TOKEN`, with a token from the wallet's shop folder",
            ))
        }
    }
}

impl FromRequestParts<Shop> for Owner {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        match Access::from_request_parts(parts, shop).await? {
            Access::Full => Ok(Self),
            Access::Receive => {
                Err(Code::Forbidden.because("this token can only receive; use the full token"))
            }
        }
    }
}
