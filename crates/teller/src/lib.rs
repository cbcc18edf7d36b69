//! What a wallet answers its API and its page, as JSON.
//!
//! Nothing here has a socket, a file or a thread. `thistle wallet serve` gives these answers over HTTP, and
//! the wallet in a browser gives them to the same page from a Worker.

mod balance;
pub mod contacts;
pub mod failure;
#[cfg(feature = "http")]
mod http;
pub mod limits;
pub mod payments;
mod query;
pub mod requests;

pub use balance::{BalanceQuery, balance};
pub use query::check_query;
pub use thistle_embed::Search;
