//! Before the timed part, each payer pays its genesis coin to itself.
//!
//! A genesis coin has no parents to check, so a payment from one is quicker and cheaper than any
//! that a network in daily use sees.
//!
//! In a trace of phones every wallet does so, in two coins, and is then closed.

use std::{
    collections::{BTreeSet, HashSet},
    sync::mpsc::{Receiver, Sender},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use thistle_fleet::Fleet;

use super::{
    cast::Cast,
    mishaps::{Failures, Limit},
    troupe::Troupe,
};
use crate::wallets::{Cue, Tidings};
use thistle_lab::trace::Trace;

/// Keeps each cue far below the limit on a line, and shows progress about twice a minute.
const WALLETS_PER_CUE: usize = 4096;
/// Long enough for the nodes to have copied the last spends to each other.
const REST: Duration = Duration::from_secs(3);
/// A payment makes two coins, so on average it also spends two.
const COINS_OF_A_PHONE: u64 = 2;

/// With more than one lost thread or failed payer in so many, the run is not worth playing.
const PER_FAILURE: usize = 10;

/// Returns the wallets that it has opened. It leaves the news of lost threads in `tidings`.
pub fn give_parents(
    trace: &Trace,
    cast: &Cast,
    fleet: &Fleet,
    troupe: &Troupe,
    (sender, tidings): (&Sender<Tidings>, &Receiver<Tidings>),
    (limit, failures): (Limit, &Failures),
) -> Result<HashSet<u32>> {
    let cheats = trace.double_spends.iter().map(|cheat| cheat.from);
    let payers = trace.payments.iter().map(|payment| payment.from).chain(cheats);
    let (payers, coins): (BTreeSet<u32>, _) = if trace.has_phones {
        (cast.keys().copied().collect(), COINS_OF_A_PHONE)
    } else {
        (payers.filter(|it| cast[it].genesis_coin.is_some()).collect(), 1)
    };
    let mut shares = vec![Vec::new(); troupe.threads()];
    for &wallet in &payers {
        let part = &cast[&wallet];
        troupe.cue(part.thread, part.opening(wallet, fleet));
        shares[part.thread].extend(part.genesis_coin.is_some().then_some(wallet));
    }
    let mut awaited = vec![0; shares.len()];
    for (thread, share) in shares.iter().enumerate() {
        for wallets in share.chunks(WALLETS_PER_CUE) {
            troupe.cue(thread, Cue::PayThemselves { wallets: wallets.to_vec(), coins });
            awaited[thread] += 1;
        }
    }
    let left = |awaited: &[usize]| awaited.iter().sum::<usize>();
    let (cues, mut lost, mut failed) = (left(&awaited), Vec::new(), 0);
    while left(&awaited) > 0 {
        match tidings.recv_timeout(limit.left()).context("the prologue did not end in time")? {
            Tidings::PaidThemselves(thread, causes) => {
                awaited[thread] = awaited[thread].saturating_sub(1);
                failed += causes.len();
                ensure!(failed <= payers.len() / PER_FAILURE, causes[0].clone());
                causes.into_iter().for_each(|cause| failures.add(cause));
                if left(&awaited) % shares.len() == 0 {
                    eprintln!("the prologue is {}% done", 100 * (cues - left(&awaited)) / cues);
                }
            }
            Tidings::Ended(thread, Err(cause)) => {
                ensure!(lost.len() < shares.len() / PER_FAILURE, cause);
                awaited[thread] = 0;
                lost.push(Tidings::Ended(thread, Err(cause)));
            }
            _ => {}
        }
    }
    lost.into_iter().for_each(|news| _ = sender.send(news));
    if trace.has_phones {
        troupe.cue_all(|| Cue::BecomePhones);
    }
    thread::sleep(REST);
    Ok(payers.into_iter().collect())
}
