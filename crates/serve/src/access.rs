//! The tokens and the webhook secret, and what each token may do.

use std::io::ErrorKind;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use subtle::ConstantTimeEq;
use thistle_embed::Handle;
use thistle_money::Amount;
use thistle_program::files::{Readers, replace};

use crate::allowance::Allowance;
use crate::failure::{Code, Failure};
use crate::shop::Shop;

/// An operator may replace a secret with one of their own, but not with one that can be guessed.
const LEAST_SECRET_CHARACTERS: usize = 32;
const MAX_NAME_BYTES: usize = 32;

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

/// A token that can pay only so much in any 24 hours. Its text is `NAME=TOKENS`.
#[derive(Clone, Debug)]
pub struct DailyLimit {
    pub(crate) name: String,
    pub(crate) amount: Amount,
}

impl FromStr for DailyLimit {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, amount) = text.split_once('=').context("write it as in `refunds=250`")?;
        let is_plain = |it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_plain),
            "a token's name is 1 to {MAX_NAME_BYTES} small letters, digits, hyphens and underscores"
        );
        let is_taken = Access::LESSER.iter().chain([&Access::Full]).any(|it| it.kind() == name);
        ensure!(!is_taken, "{name}.token can have no limit; choose another name");
        Ok(Self { name: name.to_owned(), amount: amount.parse()? })
    }
}

/// Each with what it allows. The lesser come first, in case two files hold one token.
pub(crate) struct Tokens(Vec<(String, Access)>);

impl Tokens {
    /// Reads each from its file, which is made from `fresh` if it is missing.
    pub fn load(folder: &Path, limited: &[Allowance], fresh: impl Fn() -> String) -> Result<Self> {
        let limited = limited.iter().cloned().map(Access::Limited);
        let all = Access::LESSER.into_iter().chain(limited).chain([Access::Full]);
        let load = |access: Access| {
            let name = match &access {
                Access::Limited(allowance) => allowance.name(),
                access => access.kind(),
            };
            Ok((secret(folder, &format!("{name}.token"), &fresh())?, access))
        };
        all.map(load).collect::<Result<_>>().map(Self)
    }
}

/// What the request's token allows.
#[derive(Clone)]
pub(crate) enum Access {
    /// Addresses, invoices and incoming payments.
    Receive,
    /// To see everything, and change nothing.
    Read,
    /// To propose payouts, and nothing else.
    Hold,
    Limited(Allowance),
    Full,
}

impl Access {
    const LESSER: [Self; 3] = [Self::Hold, Self::Receive, Self::Read];

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Receive => "receive",
            Self::Read => "read",
            Self::Hold => "hold",
            Self::Limited(_) => "limited",
            Self::Full => "full",
        }
    }

    pub fn sees_only_income(&self) -> bool {
        matches!(self, Self::Receive)
    }

    pub fn refusal(&self) -> Failure {
        let right = if let Self::Hold = self { "propose a payout" } else { self.kind() };
        Code::Forbidden.because(format!("this token can only {right}; use the full token"))
    }
}

/// Shows that the request may see the balance and outgoing payments.
pub(crate) struct Reader;

/// Shows that the request may make invoices and addresses.
pub(crate) struct Biller;

/// The wallet as the request may spend from it. No handler pays through any other handle.
pub(crate) struct Payer(pub Handle);

impl Payer {
    pub fn of(access: Access, shop: &Shop) -> Result<Self, Failure> {
        match access {
            Access::Full => Ok(Self(shop.wallet.clone())),
            Access::Limited(allowance) => Ok(Self(shop.wallet.behind(Arc::new(allowance)))),
            Access::Receive | Access::Read | Access::Hold => Err(access.refusal()),
        }
    }
}

/// The access of a request that may post a payout's rows. No other handler takes the hold token.
pub(crate) struct Proposer(pub Access);

/// The wallet, for a request with the full token.
pub(crate) struct Owner(pub Handle);

impl Owner {
    pub fn of(access: &Access, shop: &Shop) -> Result<Self, Failure> {
        match access {
            Access::Full => Ok(Self(shop.wallet.clone())),
            _ => Err(Code::Forbidden.because("only the full token can do this")),
        }
    }
}

impl FromRequestParts<Shop> for Owner {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        Self::of(&Access::from_request_parts(parts, shop).await?, shop)
    }
}

impl FromRequestParts<Shop> for Access {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        match Self::of(parts, shop)? {
            access @ Access::Hold => Err(access.refusal()),
            access => Ok(access),
        }
    }
}

impl FromRequestParts<Shop> for Proposer {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        match Access::of(parts, shop)? {
            access @ Access::Receive => Err(access.refusal()),
            access => Ok(Self(access)),
        }
    }
}

impl Access {
    fn of(parts: &Parts, shop: &Shop) -> Result<Self, Failure> {
        let credentials =
            parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let given = credentials
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
            .map(|(_, token)| token);
        let is_given = |(token, _): &&(String, _)| {
            given.is_some_and(|given| given.as_bytes().ct_eq(token.as_bytes()).into())
        };
        shop.tokens.0.iter().find(is_given).map(|(_, access)| access.clone()).ok_or_else(|| {
            Code::Unauthorized.because(
                "send `Authorization: Bearer TOKEN`, with a token from the wallet's shop folder",
            )
        })
    }
}

impl FromRequestParts<Shop> for Reader {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        match Access::from_request_parts(parts, shop).await? {
            access @ Access::Receive => Err(access.refusal()),
            _ => Ok(Self),
        }
    }
}

impl FromRequestParts<Shop> for Biller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        match Access::from_request_parts(parts, shop).await? {
            access @ Access::Read => Err(access.refusal()),
            _ => Ok(Self),
        }
    }
}

impl FromRequestParts<Shop> for Payer {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shop: &Shop) -> Result<Self, Failure> {
        Self::of(Access::from_request_parts(parts, shop).await?, shop)
    }
}
