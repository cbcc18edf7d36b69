//! Benchmarks on real nodes. `saturate` and `repair` load them with bare spends, and `shop` with
//! payments through the wallet's HTTP API. `real` times the product's own programs beside a `run`.

mod backfill;
mod coin;
pub mod gateway;
mod generator;
pub mod real;
pub mod repair;
pub mod saturate;
mod served;
pub mod shop;
pub mod turnover;
mod window;

pub use coin::{Coin, pay};
pub use served::{Api, Served};
pub use window::Figures;
