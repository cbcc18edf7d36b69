//! The way of a payout's rows into the log.

use std::time::Duration;

use thistle_books::WalletError;
use thistle_books::log::Plain;
use thistle_books::payout::Part;

use super::Payouts;
use crate::context::Result;

const MAX_RECORDS_UNDER_WAY: usize = 64;
/// How much longer than one record's upload this copy's other entries should wait.
const MOST_DELAY: Duration = Duration::from_secs(1);

impl Payouts {
    /// Logs the parts, as many at a time as the link carries in about a second. It fails once no record
    /// has been decided within `patience`.
    pub(super) async fn log_rows(
        &self,
        mut parts: &[Part],
        patience: impl Fn() -> Duration,
        is_moot: impl Fn() -> Result<bool>,
    ) -> Result<()> {
        let (mut window, mut quickest) = (1, Duration::MAX);
        while !parts.is_empty() && !is_moot()? {
            let (start, mut appended) = (self.now(), Vec::new());
            for part in parts.split_off(..window.min(parts.len())).unwrap_or_default() {
                let rows = self.read(|books| books.rows_of(part))?;
                appended.push(self.append(Plain::Rows(rows))?);
            }
            for entry in &appended {
                self.in_time(patience(), entry.outcome()).await??;
            }
            let taken = self.since(start);
            quickest = quickest.min(taken);
            let fitting = (quickest + MOST_DELAY).div_duration_f64(taken) * window as f64;
            window = (fitting as usize).clamp(1, MAX_RECORDS_UNDER_WAY.min(4 * window));
            // A payment takes several round trips, and would wait behind a record in each.
            let is_idle = self.until([&self.dispatcher.signal, &self.written], || {
                Ok(self.dispatcher.moving_transfers() == 0)
            });
            self.client().timeout(taken, is_idle).await.transpose()?;
        }
        Ok(())
    }

    pub(super) async fn in_time<T>(
        &self,
        patience: Duration,
        step: impl Future<Output = T>,
    ) -> Result<T> {
        self.client().timeout(patience, step).await.ok_or(WalletError::Unavailable)
    }
}
