//! How a request names a payment or an invoice: in its query, or in its path.
//!
//! Proxies pass a query on as it is. A path they may decode and tidy, so that `%2Fa` arrives as `a`,
//! and nothing shows that it was ever another name. So a name in a path gets no "not paid" and no
//! cancel while the wallet has another that a proxy would turn into it.
//!
//! A bare `+` is a space to some clients, and itself to others. Such a name has a second reading, and "not paid"
//! is said only if it is true of both.

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::Uri;
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use thistle_wallet::{Entry, Kind, Wallet};
use tokio::sync::Mutex;

use crate::failure::{Code, Failure};
use crate::invoice::reference_in;
use crate::shop::Shop;

/// The wallet's thread does nothing else while it reads these.
const ENTRIES_PER_READ: usize = 1000;

/// What a name is for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    Payment,
    Invoice,
}

impl Subject {
    fn field(self) -> &'static str {
        match self {
            Self::Payment => "id",
            Self::Invoice => "reference",
        }
    }
}

/// The payment or the invoice that a request is about.
pub(crate) struct Name {
    pub text: String,
    /// What else a bare `+` in it can mean.
    pub other: Option<String>,
    subject: Subject,
    is_from_path: bool,
}

impl Name {
    pub async fn of(subject: Subject, parts: &mut Parts) -> Result<Self, Failure> {
        let in_path = <Option<Path<String>>>::from_request_parts(parts, &()).await?;
        if let Some(Path(text)) = in_path {
            let path = parts.uri.path();
            let other = has_only_bare_pluses(path).then(|| text.replace('+', " "));
            let other = other.filter(|_| !path.contains("%20"));
            return Ok(Self { text, other, subject, is_from_path: true });
        }
        let Query(mut query) = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri)?;
        match (query.pop(), subject.field()) {
            (Some((given, text)), field) if given == field && query.is_empty() => {
                let other = other_reading(&parts.uri, field);
                Ok(Self { text, other, subject, is_from_path: false })
            }
            (_, field) => Err(Code::Invalid
                .because(format!("the query takes one `{field}`, percent-encoded, and no more"))),
        }
    }

    /// Fails if the sender may have written another name.
    pub async fn ensure_meant(&self, shop: &Shop) -> Result<(), Failure> {
        if self.is_from_path && shop.doubles.has(shop, self).await? {
            let field = self.subject.field();
            return Err(Code::NoSuchPath.because(format!(
                "a proxy could have made this {field} out of another of this wallet's, which has a \
                 slash; give it in the query, as /openapi.json describes"
            )));
        }
        Ok(())
    }

    /// `answer`, unless it denies what may be true of the name that was meant.
    pub async fn vet<T>(&self, shop: &Shop, answer: Result<T, Failure>) -> Result<T, Failure> {
        if answer.as_ref().is_err_and(Failure::is_denial) {
            self.ensure_meant(shop).await?;
        }
        answer
    }
}

/// Whoever encodes one plus means no other by a bare one.
fn has_only_bare_pluses(encoded: &str) -> bool {
    encoded.contains('+') && !encoded.contains("%2B") && !encoded.contains("%2b")
}

/// A field of the query with each bare `+` left as it is, if the sender may have meant that.
pub(crate) fn other_reading(uri: &Uri, field: &str) -> Option<String> {
    let mut pairs = uri.query()?.split('&').filter_map(|pair| pair.split_once('='));
    let (_, value) = pairs.find(|(name, _)| *name == field)?;
    has_only_bare_pluses(value).then(|| percent_decode_str(value).decode_utf8_lossy().into_owned())
}

/// For a request whose name's other reading is in use.
pub(crate) fn ambiguous(other: &str) -> Failure {
    Code::Invalid.because(format!(
        "a bare + can mean itself or a space, and this wallet has {other:?}. Write a plus as %2B, and \
         a space as %20"
    ))
}

/// What is left of `name` in a tidied path, if that is another name. More than one segment has no route.
fn double_of(name: &str) -> Option<&str> {
    let mut kept = Vec::new();
    for segment in name.split('/') {
        match segment {
            "" | "." => {}
            ".." => drop(kept.pop()),
            segment => kept.push(segment),
        }
    }
    kept.pop().filter(|last| kept.is_empty() && *last != name)
}

/// The names that a proxy can make out of those in use. Most wallets have none.
#[derive(Clone, Default)]
pub(crate) struct Doubles {
    known: Arc<Mutex<Known>>,
    held: Arc<std::sync::Mutex<Vec<Weak<str>>>>,
}

/// The double of an id that a request may yet bring into use.
pub(crate) type Held = Option<Arc<str>>;

#[derive(Default)]
struct Known {
    names: HashSet<(Subject, String)>,
    last_entry: u64,
}

impl Known {
    fn add(&mut self, subject: Subject, name: &str) {
        self.names.extend(double_of(name).map(|double| (subject, double.to_owned())));
    }

    fn add_entry(&mut self, entry: &Entry) {
        self.last_entry = entry.sequence;
        match (&entry.kind, reference_in(&entry.memo)) {
            (Kind::Sent { id: Some(id), .. }, _) => self.add(Subject::Payment, id),
            (Kind::Received { .. }, Some(reference)) => self.add(Subject::Invoice, reference),
            _ => {}
        }
    }
}

impl Doubles {
    /// For a name that is coming into use. The history has it only once it is paid.
    pub async fn note(&self, subject: Subject, name: &str) {
        if double_of(name).is_some() {
            self.known.lock().await.add(subject, name);
        }
    }

    /// For the id of a payment or a payout, until the wallet has taken or refused it.
    pub fn hold(&self, id: &str) -> Held {
        let double = Arc::from(double_of(id)?);
        let mut held = self.held.lock().expect("no holder panics");
        held.retain(|it| it.strong_count() > 0);
        held.push(Arc::downgrade(&double));
        Some(double)
    }

    fn is_held(&self, id: &str) -> bool {
        let held = self.held.lock().expect("no holder panics");
        held.iter().filter_map(Weak::upgrade).any(|double| *double == *id)
    }

    async fn has(&self, shop: &Shop, name: &Name) -> Result<bool, Failure> {
        if name.subject == Subject::Payment && self.is_held(&name.text) {
            return Ok(true);
        }
        let mut known = self.known.lock().await;
        for order in shop.wallet.ask(Wallet::orders).await?? {
            known.add(Subject::Payment, &order.id);
        }
        for payout in shop.wallet.ask(Wallet::payouts).await?? {
            known.add(Subject::Payment, payout.name.as_str());
        }
        loop {
            let after = known.last_entry;
            let read = move |wallet: &Wallet| wallet.history(after, ENTRIES_PER_READ);
            let entries = shop.wallet.ask(read).await??;
            entries.iter().for_each(|entry| known.add_entry(entry));
            if entries.len() < ENTRIES_PER_READ {
                return Ok(known.names.contains(&(name.subject, name.text.clone())));
            }
        }
    }
}
