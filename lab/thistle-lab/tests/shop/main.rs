//! The wallet's HTTP API, webhooks and page, over real node processes.

mod api;
mod browser;
mod copies;
mod derived_ids;
mod example;
mod fates;
mod invoices;
mod limits;
mod lost_payers;
mod market;
mod names;
mod orders;
mod page;
mod page_cancels;
mod page_forms;
mod page_orders;
mod page_outcomes;
mod payees;
mod phone;
mod phone_wallet;
mod proxy;
mod refused_requests;
mod stalls;
mod storm;
mod treasury;
mod webhooks;
