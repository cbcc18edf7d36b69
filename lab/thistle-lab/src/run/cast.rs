//! The wallets of a trace: their keys, their genesis coins, and which thread plays each.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use rayon::prelude::*;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_fleet::Fleet;
use thistle_money::{Amount, Delivery, OneTimeKey, Output, PublicKeys, Source, WalletKeys};
use thistle_wallet::Seed;

use crate::wallets::{Cue, Encoded};
use thistle_lab::trace::{Payment, Trace};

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

/// Casts the wallets, and lists the genesis outputs of all of them, used or not. After the shared
/// `threads` come `solos` with one wallet each.
pub fn cast(trace: &Trace, seed: u64, threads: usize, solos: usize) -> Result<(Cast, Vec<Output>)> {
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
    let cast =
        share_out(trace, threads, solos).into_par_iter().map(part).collect::<Result<Cast>>()?;
    for coin in cast.values().flat_map(|part| &part.genesis_coin).map(Delivery::input) {
        outputs[coin.index as usize] = coin.output();
    }
    Ok((cast, outputs))
}

/// Gives the `solos` to the top shop, the top payer, the payer of a wide payout and then the next busiest.
/// Each other wallet, the busiest first, goes to the thread with the least work so far.
fn share_out(trace: &Trace, threads: usize, solos: usize) -> Vec<(u32, usize)> {
    let mut work: BTreeMap<u32, u64> = BTreeMap::new();
    let mut wide_payer = None;
    let honest = trace.payments.iter().map(|payment| (payment.from, &payment.to[..]));
    for (from, to) in
        honest.chain(trace.double_spends.iter().map(|cheat| (cheat.from, &cheat.to[..])))
    {
        for wallet in to.iter().flat_map(|(wallet, _)| [from, *wallet]) {
            *work.entry(wallet).or_default() += 1;
        }
        if to.len() > WIDE_PAYOUT {
            *work.entry(from).or_default() += trace.payments.len() as u64;
            wide_payer.get_or_insert(from);
        }
    }
    let mut wallets = Vec::from_iter(work);
    wallets.sort_by_key(|(_, work)| std::cmp::Reverse(*work));
    let stars = [commonest(trace, |it| it.to[0].0), commonest(trace, |it| it.from), wide_payer];
    let mut alone = Vec::new();
    for thread in threads..threads + solos.min(wallets.len()) {
        let place = |star: &u32| wallets.iter().position(|(wallet, _)| wallet == star);
        let next = stars.iter().flatten().find_map(place).unwrap_or(0);
        alone.push((wallets.remove(next).0, thread));
    }
    let mut loads = vec![0; threads];
    let assign = |(wallet, work)| {
        let thread = (0..threads).min_by_key(|thread| loads[*thread]).expect("there is a thread");
        loads[thread] += work;
        (wallet, thread)
    };
    wallets.into_iter().map(assign).chain(alone).collect()
}

/// The `wallet` of the most payments.
pub fn commonest(trace: &Trace, wallet: fn(&Payment) -> u32) -> Option<u32> {
    let mut counts = BTreeMap::<u32, usize>::new();
    trace.payments.iter().for_each(|it| *counts.entry(wallet(it)).or_default() += 1);
    counts.into_iter().max_by_key(|(_, count)| *count).map(|(wallet, _)| wallet)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_top_shop_and_the_top_payer_get_the_first_sites_of_their_own() {
        let parties = [(0, 1), (0, 2), (3, 4), (5, 4), (6, 4), (1, 7), (2, 1)];
        let pay = |(id, (from, to))| {
            format!(r#"{{"op":"pay","id":{id},"at_ms":0,"from":{from},"to":[[{to},1]]}}"#)
        };
        let setup = r#"{"op":"setup","wallets":8,"balance":9}"#.to_owned();
        let lines = [setup].into_iter().chain(parties.into_iter().enumerate().map(pay));
        let trace = Trace::read(Vec::from_iter(lines).join("\n").as_bytes()).unwrap();
        let (alone, shared): (Vec<_>, Vec<_>) =
            share_out(&trace, 2, 3).into_iter().partition(|(_, thread)| *thread >= 2);
        assert_eq!((alone, shared.len()), (vec![(4, 2), (0, 3), (1, 4)], 5));
    }
}
