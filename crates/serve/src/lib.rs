//! `thistle wallet serve`: a wallet behind an HTTP API, with invoices, events, webhooks and a page.
//!
//! Three parts run on threads of their own, so that none waits for another's fsync or signatures:
//! the wallet (behind its `Handle`), the shop's `books` (kept by the `clerk`), and HTTP
//! (`api` and `webhook`). `openapi.json` describes the API.

mod access;
mod allowance;
mod api;
mod bodies;
mod books;
mod clerk;
mod contacts;
mod copying;
mod events;
mod invoice;
mod invoices;
mod listener;
mod log_order;
mod measured;
mod monitoring;
mod names;
mod page;
mod payments;
mod payouts;
mod plans;
mod proofs;
mod requests;
mod routes;
mod server;
mod share;
mod shop;
mod socket;
mod sweeping;
mod webhook;

use std::net::SocketAddr;

pub use access::DailyLimit;
pub use server::Server;
pub use socket::ask;
pub use sweeping::Sweeping;
use thistle_teller::failure;

/// The arguments of `thistle wallet serve`.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// Where to listen. The API speaks plain HTTP: beyond loopback, put a TLS proxy in front
    #[arg(long, default_value = "127.0.0.1:7420", value_name = "ADDRESS:PORT")]
    pub listen: SocketAddr,
    /// Post every event here, signed, and retry until the answer is 2xx
    #[arg(long, value_name = "URL")]
    pub webhook: Option<String>,
    /// Put up to this many waiting events in one post. The receiver must then skip repeats by each
    /// event's `id`, not by the `webhook-id` header
    // It multiplies the rate at which a slow receiver gets events, in order. It is 1 because Standard Webhooks
    // has receivers skip by the header, and lost books would then have them credit a payment twice. Raise
    // it when `/v1/status` shows the webhook falling behind. See journal/shop-api.md.
    #[arg(long, default_value_t = 1, value_name = "N", requires = "webhook",
          value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub webhook_events: u16,
    /// Also take shop/NAME.token, which can pay at most this much in any 24 hours. May be repeated
    #[arg(long, value_name = "NAME=TOKENS")]
    pub daily_limit: Vec<DailyLimit>,
    /// Where the money above a threshold goes.
    #[command(flatten)]
    pub sweeping: Sweeping,
}
