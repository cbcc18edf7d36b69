//! Asking to be paid.

use anyhow::Context;
use thistle_money::{PaymentUri, Serial};

/// The text of a new request. If it has an amount and no memo, its payers tell it from any other for that amount.
pub fn new_request(request: &PaymentUri) -> anyhow::Result<String> {
    let mut random = [0; 5];
    getrandom::fill(&mut random).context("the system gives no random numbers")?;
    Ok(Serial::new(random).text_of(request))
}
