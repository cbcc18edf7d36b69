//! The wallets of a trace: their keys, their genesis coins, and which thread plays each.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use rayon::prelude::*;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_fleet::Fleet;
use thistle_money::{Amount, Delivery, OneTimeKey, Output, PublicKeys, Source, WalletKeys};
use thistle_wallet::Seed;

use crate::wallets::{Cue, Encoded};
use thistle_lab::trace::Trace;

/// The payer of more rows at once gets a thread to itself, or other wallets would queue behind them.
const WIDE_PAYOUT: usize = 2000;

/// A wallet that the trace uses.
pub struct Part {
    pub seed: Hash,
    pub keys: PublicKeys,
    /// None if it starts empty.
    pub genesis_coin: Option<Delivery>,
    pub thread: usize,
}

impl Part {
    /// The cue that opens it, as wallet number `wallet`.
    pub fn opening(&self, wallet: u32, fleet: &Fleet) -> Cue {
        let genesis_note = self.genesis_coin.as_ref().map(|coin| {
            let (_, origin) =
                fleet.genesis().output(coin.input().index).expect("genesis has the coin");
            Encoded(Box::new(coin.note(origin, "").expect("a genesis proof fits in a note")))
        });
        Cue::Open { wallet, seed: self.seed, genesis_note }
    }
}

/// The wallets that the trace uses, by number.
pub type Cast = HashMap<u32, Part>;

/// Casts the wallets, and lists the genesis outputs of all of them, used or not.
pub fn cast(trace: &Trace, seed: u64, threads: usize) -> Result<(Cast, Vec<Output>)> {
    // Deriving keys for millions of wallets that nobody opens would take minutes. Their coins go to
    // keys that nobody has, which gives genesis the same size and its proofs the same depth.
    let funded: Vec<u32> =
        (0..trace.wallets).filter(|wallet| trace.balance_of(*wallet) > 0).collect();
    let unowned = |wallet: &u32| Output {
        key: OneTimeKey(PublicKey(hash("thistle-lab/unused", &(seed, wallet)).0)),
        amount: Amount(trace.balance_of(*wallet)),
    };
    let mut outputs: Vec<Output> = funded.par_iter().map(unowned).collect();
    let part = |(wallet, thread): (u32, usize)| {
        let secret = Hash(Seed::generate(hash("thistle-lab/wallet", &(seed, wallet)).0).0);
        let keys = WalletKeys::from_seed(&secret.0).view().public();
        let deliver = |index: usize| {
            Delivery::new(
                &keys,
                &hash("thistle-lab/genesis", &secret),
                Source::Genesis,
                index as u32,
                outputs[index].amount,
            )
        };
        let genesis_coin = funded.binary_search(&wallet).ok().map(deliver).transpose()?;
        Ok((wallet, Part { seed: secret, keys, genesis_coin, thread }))
    };
    let cast = share_out(trace, threads).into_par_iter().map(part).collect::<Result<Cast>>()?;
    for coin in cast.values().flat_map(|part| &part.genesis_coin).map(Delivery::input) {
        outputs[coin.index as usize] = coin.output();
    }
    Ok((cast, outputs))
}

/// Gives each wallet, the busiest first, to the thread with the least work so far.
fn share_out(trace: &Trace, threads: usize) -> Vec<(u32, usize)> {
    let mut work: BTreeMap<u32, u64> = BTreeMap::new();
    let honest = trace.payments.iter().map(|payment| (payment.from, &payment.to[..]));
    for (from, to) in
        honest.chain(trace.double_spends.iter().map(|cheat| (cheat.from, &cheat.to[..])))
    {
        for wallet in to.iter().flat_map(|(wallet, _)| [from, *wallet]) {
            *work.entry(wallet).or_default() += 1;
        }
        if to.len() > WIDE_PAYOUT {
            *work.entry(from).or_default() += trace.payments.len() as u64;
        }
    }
    let mut wallets = Vec::from_iter(work);
    wallets.sort_by_key(|(_, work)| std::cmp::Reverse(*work));
    let mut loads = vec![0; threads];
    let assign = |(wallet, work)| {
        let thread = (0..threads).min_by_key(|thread| loads[*thread]).expect("there is a thread");
        loads[thread] += work;
        (wallet, thread)
    };
    wallets.into_iter().map(assign).collect()
}
