//! `/health` for monitors and load balancers, and `/metrics` for Prometheus.

use std::fmt::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{RawQuery, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use thistle_wallet::{Wallet, WalletError};
use tokio::sync::Mutex;

use crate::allowance::Allowance;
use crate::failure::{Code, Failure};
use crate::shop::{NETWORK_PATIENCE, Shop, unix_ms};

/// Health needs no token, so this bounds what strangers can have the wallet ask the network.
const HEALTH_LIFETIME: Duration = Duration::from_secs(1);
/// A payment outlasts a node's restart or a handover in far less.
const OVERDUE_AFTER_MS: u64 = 60_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Well,
    /// It serves, but a payment does not finish.
    Overdue,
    CutOff,
}

#[derive(Default)]
pub(crate) struct Monitor {
    health: Mutex<Option<(Instant, Health)>>,
    /// By the first digit of their status.
    answers: [AtomicU64; 10],
}

pub(crate) async fn count(State(shop): State<Shop>, response: Response) -> Response {
    let class = usize::from(response.status().as_u16() / 100);
    shop.monitor.answers[class].fetch_add(1, Ordering::Relaxed);
    response
}

/// A stalled cell that only hides old records is no ailment: all copies share it, and go on paying.
async fn examine(shop: Shop) -> Health {
    let mut known = shop.monitor.health.lock().await;
    if let Some((_, health)) = known.filter(|(since, _)| since.elapsed() < HEALTH_LIFETIME) {
        return health;
    }
    let asked = shop.wallet.run(async |wallet, client| {
        let read = client.timeout(NETWORK_PATIENCE, wallet.read_archive()).await;
        let has_log =
            matches!(read, Some(Ok(()) | Err(WalletError::UnreadPages | WalletError::Undecided)));
        let orders = wallet.orders().ok().filter(|_| has_log && !wallet.is_restoring())?;
        Some(orders.iter().any(|order| unix_ms().saturating_sub(order.unix_ms) > OVERDUE_AFTER_MS))
    });
    let health = match tokio::time::timeout(2 * NETWORK_PATIENCE, asked).await {
        Ok(Ok(Some(false))) => Health::Well,
        Ok(Ok(Some(true))) => Health::Overdue,
        _ => Health::CutOff,
    };
    known.insert((Instant::now(), health)).1
}

pub(crate) async fn health(
    State(shop): State<Shop>,
    RawQuery(query): RawQuery,
) -> Result<Json<Value>, Failure> {
    // A load balancer must not close a shop for one payment that waits.
    let is_for_balancer = query.is_some_and(|it| it.split('&').any(|it| it == "only=serving"));
    // As a task, so that a caller who hangs up still leaves the answer for the next.
    let ailment = match tokio::spawn(examine(shop)).await.unwrap_or(Health::CutOff) {
        Health::CutOff => "the wallet cannot reach its log, or is being restored",
        Health::Overdue if !is_for_balancer => "a payment has been under way for over a minute",
        Health::Well | Health::Overdue => return Ok(Json(json!({ "status": "ok" }))),
    };
    Err(Code::Unavailable.because(ailment))
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn add(&mut self, name: &str, help: &str, value: u64) {
        self.add_each(name, help, [(String::new(), value)]);
    }

    fn add_each(&mut self, name: &str, help: &str, all: impl IntoIterator<Item = (String, u64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let name = format!("thistle_wallet_{name}");
        let _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
        all.into_iter().for_each(|(labels, value)| _ = writeln!(self.0, "{name}{labels} {value}"));
    }
}

async fn describe_wallet(wallet: &Wallet, limited: &[Allowance]) -> Result<Page, WalletError> {
    let (mut page, balance) = (Page::default(), wallet.recent_balance(NETWORK_PATIENCE).await);
    page.add("spendable_units", "Final money that no payment is using.", balance.spendable.0);
    page.add("pending_units", "Money that is on its way to being spendable.", balance.pending.0);
    page.add("frozen_units", "Money in stalled cells.", balance.frozen.0);
    page.add("complete", "1 if the network has confirmed these amounts.", balance.complete.into());
    let age_ms = balance.coins_checked_unix_ms.map_or(0, |it| unix_ms().saturating_sub(it));
    let help = "How long ago a complete balance asked after every coin.";
    page.add("coins_checked_seconds", help, age_ms / 1000);
    page.add("coins", "Unspent coins.", wallet.count_coins());
    let is_stalled = balance.has_stalled_records.into();
    page.add("stalled_records", "1 if a stalled cell may hide payments.", is_stalled);
    let orders = wallet.orders()?;
    page.add("orders", "Payments under way.", orders.len() as u64);
    let wait_ms = orders.first().map_or(0, |oldest| unix_ms().saturating_sub(oldest.unix_ms));
    page.add("oldest_order_seconds", "How long the oldest of them has taken.", wait_ms / 1000);
    if wallet.is_watch_only() {
        let help = "Payments that wait for a sync of a copy with the seed.";
        page.add("unlogged_payments", help, wallet.unlogged_payments()?);
    }
    let label = |it: &Allowance| format!("{{token=\"{}\"}}", it.name());
    let limits = limited.iter().map(|it| (label(it), it.limit().0));
    page.add_each("daily_limit_units", "What a token may pay in 24 hours.", limits);
    let left = limited.iter().map(|it| Ok((label(it), it.left(wallet)?.0)));
    let left = left.collect::<Result<Vec<_>, WalletError>>()?;
    page.add_each("daily_left_units", "What it could order now.", left);
    Ok(page)
}

pub(crate) async fn metrics(State(shop): State<Shop>) -> Result<Response, Failure> {
    let limited = shop.allowances.clone();
    let page = shop.wallet.run(async move |wallet, _| describe_wallet(&wallet, &limited).await);
    let (page, health) = tokio::join!(page, examine(shop.clone()));
    let (mut page, cursors) = (page??, *shop.clerk.cursors.borrow());
    page.add("healthy", "1 if /health answers 200.", (health == Health::Well).into());
    page.add("events_total", "Events made.", cursors.last_event);
    if let Some(error) = &shop.webhook_error {
        let backlog = cursors.last_event.saturating_sub(cursors.delivered);
        page.add("webhook_backlog", "Events that the webhook has yet to accept.", backlog);
        page.add("webhook_failing", "1 if its last post failed.", error.borrow().is_some().into());
    }
    let answers = [2, 4, 5].map(|class| {
        (format!("{{status=\"{class}xx\"}}"), shop.monitor.answers[class].load(Ordering::Relaxed))
    });
    page.add_each("http_answers_total", "Requests answered.", answers);
    let release = concat!("{version=\"", env!("CARGO_PKG_VERSION"), "\"}");
    page.add_each("build_info", "The running release.", [(release.to_owned(), 1)]);
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], page.0).into_response())
}
