//! The part of the API that the page uses.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use thistle_client::Client;
use thistle_embed::Handle;
use thistle_embed::local::unix_ms;
use thistle_teller::failure::{Code, Failure};
use thistle_teller::limits::{MAX_WAIT_S, NETWORK_PATIENCE};
use thistle_teller::{balance, contacts, payments, requests};
use thistle_wallet::{LastBalance, Waiting, Wallet};

use crate::history;
use crate::link::Trouble;

/// How often a page that waits for news has the wallet's memory looked at.
const GLANCE_GAP: Duration = Duration::from_millis(250);
/// Most orders end sooner, and each look that the page takes at their steps would ask the network.
const PASSING_ORDER_MS: u64 = 1000;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Query {
    id: String,
    text: String,
    search: String,
    after: u64,
    before: Option<u64>,
    limit: Option<usize>,
    wait: u64,
}

/// What a page shows, in short.
#[derive(PartialEq)]
struct Glance {
    last_entry: u64,
    balance: LastBalance,
    orders: Vec<Waiting>,
    trouble: Option<Trouble>,
    is_stuck: bool,
}

pub struct Routes {
    wallet: Wallet,
    client: Client,
    handle: Handle,
    /// What the page was last told to look at.
    told: RefCell<Option<Glance>>,
}

fn parse<T: DeserializeOwned>(query: &str) -> Result<T, Failure> {
    serde_urlencoded::from_str(query).map_err(|error| Code::Invalid.because(error))
}

fn parse_body<T: DeserializeOwned>(body: &str) -> Result<T, Failure> {
    serde_json::from_str(body).map_err(|error| Code::Invalid.because(error))
}

impl Routes {
    pub fn new(wallet: Wallet, client: Client, handle: Handle) -> Self {
        Self { wallet, client, handle, told: RefCell::default() }
    }

    pub async fn answer(
        &self,
        target: &str,
        body: &str,
        trouble: &Cell<Option<Trouble>>,
    ) -> Result<Value, Failure> {
        let (handle, (path, query)) =
            (&self.handle, target.split_once('?').unwrap_or((target, "")));
        let Query { id, text, search, after, before, limit, wait } = parse(query)?;
        let answer = match path {
            "status" => Ok(self.status(trouble).await),
            "balance" => balance(handle, parse(query)?).await,
            "address" => requests::make(handle.address(), parse(query)?),
            "request" => requests::read(handle, &text).await,
            "payment-ids" => payments::mint(handle).await,
            "payments" if body.is_empty() => payments::under_way(handle, limit, &search).await,
            "payments" => payments::send(handle, parse_body(body)?).await,
            "contacts" if body.is_empty() => contacts::list(handle).await,
            "contacts" => contacts::add(handle, parse_body(body)?).await,
            "contacts/remove" => contacts::remove(handle, parse_body(body)?).await,
            "twins" => payments::twins(handle, parse(query)?).await,
            "payment" => payments::find(handle, id).await,
            "payment/cancel" => payments::cancel(handle, id).await,
            "history" => history::page(&self.wallet, (after, before), limit, &search),
            "events" => self.await_news(wait, trouble).await,
            _ => Err(Code::NoSuchPath.because("a browser's wallet has no such path")),
        };
        if !body.is_empty() && (answer.is_err() || path == "payment/cancel") {
            // An order can come and end unpaid between two glances.
            self.told.take();
        }
        answer
    }

    async fn status(&self, trouble: &Cell<Option<Trouble>>) -> Value {
        let complete = self.wallet.has_all_receipts(NETWORK_PATIENCE).await
            && self.wallet.durable().await.is_ok();
        json!({
            "address": self.handle.address(),
            "access": "full",
            "watch_only": self.handle.is_watch_only(),
            // The page ends with its wallet, so it never meets another run.
            "run": "",
            "last_event": self.wallet.last_sequence(),
            "complete": complete,
            "trouble": trouble.get().map(Trouble::advice),
        })
    }

    /// Unlike a server, it ends at any change. So the page need not ask the network each second, on a phone's data.
    async fn await_news(
        &self,
        wait_s: u64,
        trouble: &Cell<Option<Trouble>>,
    ) -> Result<Value, Failure> {
        let (wallet, client) = (&self.wallet, &self.client);
        let end = client.now() + Duration::from_secs(wait_s.min(MAX_WAIT_S));
        loop {
            let last_entry = wallet.last_sequence();
            let orders = wallet.orders()?;
            let is_passing =
                orders.iter().any(|it| it.unix_ms.abs_diff(unix_ms()) < PASSING_ORDER_MS);
            let glance = Glance {
                last_entry,
                // It lapses with time alone.
                balance: wallet.balance(),
                orders: orders.iter().map(|order| order.waiting).collect(),
                trouble: trouble.get(),
                is_stuck: client
                    .stuck_since()
                    .is_some_and(|it| client.now() - it > NETWORK_PATIENCE),
            };
            if (!is_passing && self.told.borrow().as_ref() != Some(&glance)) || client.now() >= end
            {
                self.told.replace(Some(glance));
                return Ok(json!({}));
            }
            client.timeout(GLANCE_GAP, wallet.next_entries(last_entry, 1)).await.transpose()?;
        }
    }
}
