//! The tokens and the webhook secret, and what each token may do.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use subtle::ConstantTimeEq;
use thistle_embed::Handle;
use thistle_money::Amount;
use thistle_program::files::{Readers, read_text, replace};
use thistle_wallet::SWEEP_PREFIX;
use thistle_wallet::payout::is_batch;

use crate::allowance::Allowance;
use crate::failure::{Code, Failure};
use crate::share::Share;
use crate::shop::Shop;

/// An operator may replace a secret with one of their own, but not with one that can be guessed.
const LEAST_SECRET_CHARACTERS: usize = 32;
const MAX_NAME_BYTES: usize = 32;

/// The secret in the file `name`, which is made from `fresh` if it is missing.
pub(crate) fn secret(folder: &Path, name: &str, fresh: &str) -> Result<String> {
    let path = folder.join(name);
    let text = match read_text(&path) {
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
        let is_taken = Kind::ALL.iter().any(|it| *it != Kind::Limited && it.name() == name);
        ensure!(!is_taken, "{name}.token can have no limit; choose another name");
        Ok(Self { name: name.to_owned(), amount: amount.parse()? })
    }
}

/// What a [route](crate::routes) or a payout's mode asks of a token.
#[derive(Clone, Copy)]
pub(crate) enum Right {
    /// To see addresses, invoices and incoming payments.
    SeeIncome,
    /// To make invoices and addresses.
    Bill,
    /// To see all.
    See,
    /// To post a payout's rows. Its mode asks for one of the others too.
    Propose,
    /// To make and change payouts that are held.
    Draft,
    Pay,
    Own,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Hold,
    Receive,
    Read,
    Limited,
    Full,
}

impl Kind {
    pub const ALL: [Self; 5] = [Self::Hold, Self::Receive, Self::Read, Self::Limited, Self::Full];

    pub fn has(self, right: Right) -> bool {
        use Kind::{Full, Hold, Limited, Read, Receive};
        let kinds: &[Kind] = match right {
            Right::SeeIncome => &[Full, Limited, Read, Receive],
            Right::Bill => &[Full, Limited, Receive],
            Right::See => &[Full, Limited, Read],
            Right::Propose => &[Full, Limited, Read, Hold],
            // Whoever pays those rows later may have no limit.
            Right::Draft => &[Full, Hold],
            Right::Pay => &[Full, Limited],
            Right::Own => &[Full],
        };
        kinds.contains(&self)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Hold => "hold",
            Self::Receive => "receive",
            Self::Read => "read",
            Self::Limited => "limited",
            Self::Full => "full",
        }
    }
}

/// What the request's token allows. The router has checked it against the route's right.
#[derive(Clone)]
pub(crate) struct Access {
    pub kind: Kind,
    /// That of a limited token.
    pub allowance: Option<Allowance>,
    pub share: Share,
}

impl Access {
    pub fn new(kind: Kind, allowance: Option<Allowance>) -> Result<Self> {
        Ok(Self { kind, allowance, share: Share::of(kind)? })
    }

    pub fn sees_only_income(&self) -> bool {
        !self.kind.has(Right::See)
    }

    pub fn require(&self, right: Right) -> Result<(), Failure> {
        let refuse = |what| {
            Err(Code::Forbidden.because(format!("this token can only {what}; use the full token")))
        };
        match self.kind {
            kind if kind.has(right) => Ok(()),
            Kind::Limited => Err(Code::Forbidden.because("only the full token can do this")),
            Kind::Hold => refuse("propose a payout"),
            kind => refuse(kind.name()),
        }
    }

    /// Whoever pays or cancels an id takes it, and the wallet needs some for itself.
    pub fn require_for_id(&self, id: &str) -> Result<(), Failure> {
        if (id.starts_with(SWEEP_PREFIX) || is_batch(id)) && !self.kind.has(Right::Own) {
            let refusal = "only the full token can use the id of a sweep or of a payout's batch";
            return Err(Code::Forbidden.because(refusal));
        }
        Ok(())
    }

    /// The wallet as the request may spend from it. No handler pays through any other handle.
    pub fn wallet(&self, shop: &Shop) -> Handle {
        match self.allowance.clone() {
            Some(allowance) => shop.wallet.behind(Arc::new(allowance)),
            None => shop.wallet.clone(),
        }
    }
}

impl FromRequestParts<Shop> for Access {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &Shop) -> Result<Self, Infallible> {
        Ok(parts.extensions.get::<Self>().expect("the router has admitted the request").clone())
    }
}

/// Each with what it allows. The lesser come first, in case two files hold one token.
pub(crate) struct Tokens(Vec<(String, Access)>);

impl Tokens {
    /// Reads each from its file, which is made from `fresh` if it is missing.
    pub fn load(folder: &Path, limited: &[Allowance], fresh: impl Fn() -> String) -> Result<Self> {
        let of_kind = |kind| match kind {
            Kind::Limited => limited.iter().map(|it| Access::new(kind, Some(it.clone()))).collect(),
            _ => vec![Access::new(kind, None)],
        };
        let load = |access: Result<Access>| {
            let access = access?;
            let name = access.allowance.as_ref().map_or(access.kind.name(), Allowance::name);
            Ok((secret(folder, &format!("{name}.token"), &fresh())?, access))
        };
        Kind::ALL.into_iter().flat_map(of_kind).map(load).collect::<Result<_>>().map(Self)
    }

    pub fn find(&self, headers: &HeaderMap) -> Result<Access, Failure> {
        let credentials =
            headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let given = credentials
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
            .map(|(_, token)| token);
        let is_given = |(token, _): &&(String, _)| {
            given.is_some_and(|given| given.as_bytes().ct_eq(token.as_bytes()).into())
        };
        self.0.iter().find(is_given).map(|(_, access)| access.clone()).ok_or_else(|| {
            Code::Unauthorized.because(
                "send `Authorization: Bearer TOKEN`, with a token from the wallet's shop folder",
            )
        })
    }
}
