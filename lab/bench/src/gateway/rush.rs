//! Payments to a gateway's wallets at a steady rate, which may be more than it carries.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use thistle_fleet::Fleet;

use super::crowd::Crowd;
use super::{PATIENCE, PRICE, Ways};
use crate::real::Bank;
use crate::window::rounded;

const SECONDS: usize = 60;
/// From the last payment's arrival until others are timed.
const RECOVERY: Duration = Duration::from_secs(10);

/// How the wallets fared.
#[derive(Debug, Serialize)]
pub struct Rush {
    /// Payments made a second. The payer may fall short of the rate that was asked for.
    pub offered_per_s: f64,
    /// Those that their wallets saw meanwhile.
    pub seen_per_s: f64,
    /// From the last payment until all were seen, or until that was given up.
    pub cleared_after_s: f64,
    /// Payments that were not seen by then.
    pub unseen: usize,
    /// Payments through the gateway, from 10 s later, unless one took over a minute.
    pub after: Option<Ways>,
}

pub(super) fn run(
    fleet: &Fleet,
    (bank, crowd): (&mut Bank, &Crowd),
    per_s: usize,
    time_ways: impl FnOnce() -> Result<Ways>,
) -> Result<Rush> {
    let (start, mut payees) = (Instant::now(), crowd.addresses.iter().copied().cycle());
    for second in 1..=SECONDS {
        bank.pay(&Vec::from_iter(payees.by_ref().take(per_s)), PRICE)?;
        thread::sleep(Duration::from_secs(second as u64).saturating_sub(start.elapsed()));
    }
    let (took, seen, offered) = (start.elapsed(), crowd.payments(), SECONDS * per_s);
    let _ =
        fleet.wait_until(3 * PATIENCE, "every payment is seen", |_| crowd.payments() == offered);
    let (cleared_after, unseen) = (start.elapsed() - took, offered.abs_diff(crowd.payments()));
    thread::sleep(RECOVERY);
    Ok(Rush {
        offered_per_s: rounded(offered as f64 / took.as_secs_f64()),
        seen_per_s: rounded(seen as f64 / took.as_secs_f64()),
        cleared_after_s: rounded(cleared_after.as_secs_f64()),
        unseen,
        after: time_ways().inspect_err(|error| eprintln!("after the rush: {error:#}")).ok(),
    })
}
