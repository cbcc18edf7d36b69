//! How long an answer may take, and how long it may be.

use std::time::Duration;

use crate::failure::{Code, Failure};

/// How long a request waits for its payment: less than most HTTP clients and proxies wait.
pub const PATIENCE: Duration = Duration::from_secs(25);
/// The longest that a request may ask to wait for an event.
pub const MAX_WAIT_S: u64 = 30;
/// How long the last run's orders wait for cancels that found no wallet. The page repeats those, and
/// from a tab that is out of sight only once a second.
pub const CANCEL_GRACE: Duration = Duration::from_secs(3);
/// How long a question waits for the network, before its answer says what is unknown.
pub const NETWORK_PATIENCE: Duration = Duration::from_secs(2);

const DEFAULT_PAGE_ITEMS: usize = 100;
/// The most items in one answer.
pub const MAX_PAGE_ITEMS: usize = 1000;

/// How many items to list.
pub fn page_limit(asked: Option<usize>) -> Result<usize, Failure> {
    Some(asked.unwrap_or(DEFAULT_PAGE_ITEMS))
        .filter(|limit| (1..=MAX_PAGE_ITEMS).contains(limit))
        .ok_or_else(|| Code::Invalid.because(format!("`limit` is 1 to {MAX_PAGE_ITEMS}")))
}
