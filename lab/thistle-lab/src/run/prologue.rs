//! Before the timed part, each payer pays its genesis coin to itself.
//!
//! A genesis coin has no parents to check, so a payment from one is quicker and cheaper than any
//! that a network in daily use sees.
//!
//! In a trace of phones every wallet does so, in two coins, and is then closed.

use std::{
    collections::{BTreeSet, HashSet},
    sync::mpsc::Receiver,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use thistle_fleet::Fleet;

use super::{cast::Cast, troupe::Troupe};
use crate::wallets::{Cue, Tidings};
use thistle_lab::trace::Trace;

/// Keeps each cue far below the limit on a line, and shows progress about twice a minute.
const WALLETS_PER_CUE: usize = 4096;
/// Long enough for the nodes to have copied the last spends to each other.
const REST: Duration = Duration::from_secs(3);
/// A payment makes two coins, so on average it also spends two.
const COINS_OF_A_PHONE: u64 = 2;

/// Returns the wallets that it has opened.
pub fn give_parents(
    trace: &Trace,
    cast: &Cast,
    fleet: &Fleet,
    troupe: &Troupe,
    tidings: &Receiver<Tidings>,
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
    let mut awaited = 0;
    for (thread, share) in shares.iter().enumerate() {
        for wallets in share.chunks(WALLETS_PER_CUE) {
            troupe.cue(thread, Cue::PayThemselves { wallets: wallets.to_vec(), coins });
            awaited += 1;
        }
    }
    let cues = awaited;
    while awaited > 0 {
        match tidings.recv().context("the wallets have gone")? {
            Tidings::PaidThemselves => {
                awaited -= 1;
                if awaited % shares.len() == 0 {
                    eprintln!("the prologue is {}% done", 100 * (cues - awaited) / cues);
                }
            }
            Tidings::Ended(Err(cause)) => bail!(cause),
            _ => {}
        }
    }
    if trace.has_phones {
        troupe.cue_all(|| Cue::BecomePhones);
    }
    thread::sleep(REST);
    Ok(payers.into_iter().collect())
}
