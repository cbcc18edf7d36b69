//! A line on stderr every few seconds, so that a run that falls behind shows when, and what grew.

use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use thistle_fleet::{Percentiles, Usage};

use super::load::Load;
use crate::real::programs::Server;

const PERIOD: Duration = Duration::from_secs(20);

/// The waits that have ended since the last line.
#[derive(Default)]
pub struct Recent(Mutex<Vec<Duration>>);

impl Recent {
    pub fn add(&self, wait: Duration) {
        self.0.lock().expect("no holder panics").push(wait);
    }

    fn is_empty(&self) -> bool {
        self.0.lock().expect("no holder panics").is_empty()
    }

    fn take(&self) -> String {
        let waits = std::mem::take(&mut *self.0.lock().expect("no holder panics"));
        let rate = waits.len() as u64 / PERIOD.as_secs();
        let (p50, p99) = Percentiles::of(waits).map_or((0.0, 0.0), |it| (it.p50, it.p99));
        format!("{rate}/s {p50:.0}/{p99:.0}")
    }
}

/// Prints until the sender of `ended` is dropped. `usage` is of the shop, the payers, the nodes and the shop's
/// wallet thread.
pub fn tell(
    load: &Load,
    shop: &Server,
    usage: impl Fn() -> anyhow::Result<[Usage; 4]>,
    ended: Receiver<()>,
) -> anyhow::Result<()> {
    let mut before = usage()?;
    for line in 1.. {
        let wait = (load.start + PERIOD * line).duration_since(std::time::Instant::now());
        if ended.recv_timeout(wait) != Err(RecvTimeoutError::Timeout) {
            break;
        }
        let (billed, shown, now) = (load.billed.take(), load.shown.take(), usage()?);
        let cores = [0, 1, 2, 3].map(|at| now[at].since(&before[at]).cpu.div_duration_f64(PERIOD));
        let others = [("standby", &load.shown_at_standby), ("pays", &load.refunds)];
        let others = others.into_iter().filter(|(_, it)| !it.is_empty());
        let others = String::from_iter(others.map(|(name, it)| format!("{name} {}, ", it.take())));
        eprintln!(
            "{} s: billed {billed}, final {shown}, {others}coins {}, cores {cores:.2?}, MiB {:.0?}",
            PERIOD.as_secs() * u64::from(line),
            coins(shop).unwrap_or("?".into()),
            [0, 1, 2].map(|at| now[at].rss_mib_max),
        );
        before = now;
    }
    Ok(())
}

fn coins(shop: &Server) -> Option<String> {
    let (_, page) = shop.api.call_raw("/metrics", None).ok()?;
    page.lines().find_map(|it| it.strip_prefix("thistle_wallet_coins ")).map(String::from)
}
