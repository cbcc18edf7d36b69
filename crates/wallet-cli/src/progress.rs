//! How far a sync has come, on standard error.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish};
use thistle_program::output::notice;
use thistle_wallet::Wallet;

/// Away from a terminal, it prints a line once this long has passed, and so many payments or coins are done.
const LINE_GAP: Duration = Duration::from_secs(5);
const ITEMS_PER_LINE: u64 = 10_000;
/// Fewer coins are not worth a word.
const MANY_COINS: u64 = 1000;

pub struct Progress {
    spinner: ProgressBar,
    /// When the last line was printed, and the payments and coins then.
    printed: (Instant, u64, u64),
}

impl Progress {
    pub fn new(wallet: &Wallet) -> Self {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        Self { spinner, printed: (Instant::now(), wallet.entries_made(), wallet.count_coins()) }
    }

    pub fn show(&mut self, wallet: &Wallet) {
        let (payments, coins) = (wallet.entries_made(), wallet.count_coins());
        let text = describe(wallet.percent_read(), payments, coins);
        let (at, earlier_payments, earlier_coins) = self.printed;
        let done = (payments - earlier_payments).max(coins.abs_diff(earlier_coins));
        if self.spinner.is_hidden() && at.elapsed() >= LINE_GAP && done >= ITEMS_PER_LINE {
            notice!("{text}");
            self.printed = (Instant::now(), payments, coins);
        }
        self.spinner.set_message(text);
    }
}

fn describe(percent_read: Option<u64>, payments: u64, coins: u64) -> String {
    let rest = match percent_read {
        Some(percent) => format!(", {percent}% of the log read"),
        None if coins >= MANY_COINS => format!(", {coins} coins to merge or check"),
        None => String::new(),
    };
    format!("Syncing: {payments} payments found{rest}")
}
