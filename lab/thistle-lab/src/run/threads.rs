//! Which threads of wallets were late or full, and whom they played. Such a thread measures the lab.

use std::{cmp::Reverse, collections::BTreeMap, net::SocketAddr, ops::Range, time::Duration};

use serde::Serialize;
use thistle_fleet::{Percentiles, Usage};

use super::{
    game::Game,
    score::Score,
    time::{percent, steps},
};

/// So many of the latest threads are shown, and as many of the fullest.
const THREADS_SHOWN: usize = 4;
const WALLETS_SHOWN: usize = 3;

#[derive(Serialize)]
pub struct Thread {
    thread: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    site: Option<SocketAddr>,
    /// From when an order was due until its wallet was told to pay.
    late_ms: Option<Percentiles>,
    /// In percent of the time.
    running: Option<f64>,
    awaiting_core: Option<f64>,
    wallets: usize,
    busiest: Vec<Work>,
}

#[derive(Clone, Copy, Serialize)]
struct Work {
    wallet: u32,
    sends: usize,
    receipts: usize,
}

/// What a thread had used at a mark. One that has not told of that yet, or is lost, has used no more.
fn used_at(told: Option<&Vec<Usage>>, mark: usize) -> Usage {
    told.and_then(|it| it.get(mark).or(it.last())).cloned().unwrap_or_default()
}

/// What all threads together had used at each of so many marks.
pub fn totals(game: &Game, marks: usize) -> Vec<Usage> {
    let usage = game.wallet_usage().clone();
    let total =
        |mark| usage.values().fold(Usage::default(), |sum, it| sum.plus(&used_at(Some(it), mark)));
    (0..marks).map(total).collect()
}

/// The worst threads for these `payments`, which fell due in the `length` from `mark` to the next.
pub fn worst(
    game: &Game,
    score: &Score,
    payments: Range<usize>,
    (mark, length): (usize, Duration),
) -> Vec<Thread> {
    let mut parts = vec![(Vec::new(), BTreeMap::new()); game.troupe.threads()];
    for index in payments {
        let payment = &game.trace.payments[index];
        let late = steps(&score.payments[index]).map(|steps| steps[0]);
        parts[game.cast[&payment.from].thread].0.extend(late);
        let recipients = payment.to.iter().map(|(wallet, _)| (*wallet, 0, 1));
        for (wallet, sends, receipts) in recipients.chain([(payment.from, payment.to.len(), 0)]) {
            let work = parts[game.cast[&wallet].thread].1.entry(wallet);
            let work = work.or_insert(Work { wallet, sends: 0, receipts: 0 });
            (work.sends, work.receipts) = (work.sends + sends, work.receipts + receipts);
        }
    }
    let usage = game.wallet_usage().clone();
    let describe = |(thread, (late, work)): (usize, (_, BTreeMap<u32, Work>))| {
        let used = used_at(usage.get(&thread), mark + 1).since(&used_at(usage.get(&thread), mark));
        let share = |time: Duration| percent(time.as_secs_f64(), length.as_secs_f64());
        let (wallets, mut busiest) = (work.len(), Vec::from_iter(work.into_values()));
        busiest.sort_by_key(|it| Reverse(it.sends + it.receipts));
        busiest.truncate(WALLETS_SHOWN);
        Thread {
            thread,
            site: game.troupe.site_of(thread),
            late_ms: Percentiles::of(late),
            running: share(used.cpu),
            awaiting_core: share(used.awaiting_core),
            wallets,
            busiest,
        }
    };
    let mut rest = Vec::from_iter(parts.into_iter().enumerate().map(describe));
    let mut take = |badness: fn(&Thread) -> Option<f64>| {
        rest.sort_by(|one, other| {
            badness(other).unwrap_or(0.0).total_cmp(&badness(one).unwrap_or(0.0))
        });
        Vec::from_iter(rest.drain(..THREADS_SHOWN.min(rest.len())))
    };
    let latest = take(|it| Some(it.late_ms?.p99));
    latest.into_iter().chain(take(|it| it.running)).collect()
}
