//! `thistle wallet serve`: a wallet behind an HTTP API, with invoices, events, webhooks and a page.
//!
//! Three parts run on threads of their own, so that none waits for another's fsync or signatures:
//! the wallet (behind its `Handle`), the shop's `books` (kept by the `clerk`), and HTTP
//! (`api` and `webhook`). `openapi.json` describes the API.

mod access;
mod api;
mod books;
mod clerk;
mod copying;
mod events;
mod failure;
mod invoice;
mod invoices;
mod listener;
mod page;
mod payments;
mod proofs;
mod requests;
mod server;
mod shop;
mod webhook;

use std::net::SocketAddr;

pub use server::Server;

/// The arguments of `thistle wallet serve`.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// Where to listen. The API speaks plain HTTP: beyond loopback, put a TLS proxy in front
    #[arg(long, default_value = "127.0.0.1:7420", value_name = "ADDRESS:PORT")]
    pub listen: SocketAddr,
    /// Post every event here, signed, and retry until the answer is 2xx
    #[arg(long, value_name = "URL")]
    pub webhook: Option<String>,
    /// Post this many events at once. With more than 1 they can arrive out of order
    // It multiplies the rate at which a distant receiver gets events. It is 1 because receivers may rely on
    // the order; raise it when `/v1/status` shows the webhook falling behind. See journal/shop-api.md.
    #[arg(long, default_value_t = 1, value_name = "N", requires = "webhook",
          value_parser = clap::value_parser!(u8).range(1..=64))]
    pub webhook_posts: u8,
}
