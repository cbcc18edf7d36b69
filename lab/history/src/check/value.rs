//! The graph of payments: every accepted spend has good parents, and no value is made.

use std::collections::{BTreeMap, HashMap, HashSet};

use thistle_crypto::{Hash, PublicKey};

use super::{
    Verdict,
    keys::{Keys, Spend},
    require,
    settles::Settles,
};
use crate::{Coin, Write};

pub struct Value {
    supply: u64,
    transactions: BTreeMap<Hash, Transaction>,
    /// What each offered spend, by key and transaction, claims to spend.
    coins: BTreeMap<(PublicKey, Hash), Coin>,
    credits: BTreeMap<PublicKey, Credit>,
}

struct Transaction {
    inputs: Vec<(PublicKey, u64)>,
    outputs: Vec<(PublicKey, u64)>,
}

struct Credit {
    at_us: u64,
    wallet: u32,
    amount: u64,
}

fn total(parts: &[(PublicKey, u64)]) -> u128 {
    parts.iter().map(|(_, amount)| u128::from(*amount)).sum()
}

impl Value {
    pub fn new(supply: u64) -> Self {
        Self {
            supply,
            transactions: BTreeMap::new(),
            coins: BTreeMap::new(),
            credits: BTreeMap::new(),
        }
    }

    pub fn write(&mut self, mut write: Write) {
        // A history of the full size has millions of each, and the path has been checked.
        write.coin.path = Vec::new();
        write.coin.parents.shrink_to_fit();
        write.outputs.iter_mut().chain([&mut write.inputs]).for_each(Vec::shrink_to_fit);
        // A refused write may carry a false witness for a spend that is later saved with a true one.
        let is_good = write.certificate.is_some();
        if is_good || !self.coins.contains_key(&(write.key, write.tx)) {
            self.coins.insert((write.key, write.tx), write.coin);
        }
        if let Some(outputs) = write.outputs {
            self.transactions.insert(write.tx, Transaction { inputs: write.inputs, outputs });
        }
    }

    pub fn credit(
        &mut self,
        at_us: u64,
        wallet: u32,
        key: PublicKey,
        amount: u64,
        verdict: &mut Verdict,
    ) {
        let is_first = self.credits.insert(key, Credit { at_us, wallet, amount }).is_none();
        require!(
            verdict,
            Finality,
            is_first,
            "coin {key} was credited twice, once to wallet {wallet}"
        );
    }

    /// Without `settles`, the rules are those of version 1.
    pub fn check(&self, keys: &Keys, settles: Option<&Settles>, verdict: &mut Verdict) {
        let mut spent = HashSet::new();
        let mut from_genesis = 0;
        for ((key, tx), coin) in &self.coins {
            let Some(spend) = keys.accepted(key, tx) else { continue };
            let is_first = spent.insert((coin.source, coin.index));
            require!(
                verdict,
                Supply,
                is_first,
                "key {key} spent an output that another accepted spend had spent"
            );
            match &coin.source {
                None => from_genesis += u128::from(coin.amount),
                Some(source) => {
                    self.check_source(key, coin, source, verdict);
                    check_parents(key, spend, coin, source, keys, settles, verdict);
                }
            }
        }
        let supply = self.supply;
        require!(
            verdict,
            Supply,
            from_genesis <= supply.into(),
            "{from_genesis} was spent from a genesis of {supply}"
        );
        self.check_transactions(keys, verdict);
        match settles {
            Some(settles) => self.check_credits(settles, verdict),
            None => self.check_collected_credits(keys, verdict),
        }
    }

    fn check_source(&self, key: &PublicKey, coin: &Coin, source: &Hash, verdict: &mut Verdict) {
        // A source that nobody offered is reported as a missing parent.
        let Some(paying) = self.transactions.get(source) else { return };
        let is_paid = paying.outputs.get(coin.index as usize) == Some(&(*key, coin.amount));
        require!(
            verdict,
            Supply,
            is_paid,
            "key {key} spent {}, which {source} did not pay it",
            coin.amount
        );
        let are_all = paying.inputs.iter().map(|(key, _)| key).eq(&coin.parents);
        require!(
            verdict,
            Parents,
            are_all,
            "key {key} named parents that are not the inputs of {source}"
        );
    }

    /// With each output spent at most once, transactions that make no value keep the supply.
    fn check_transactions(&self, keys: &Keys, verdict: &mut Verdict) {
        let mut paid = HashSet::new();
        for (tx, Transaction { inputs, outputs }) in &self.transactions {
            if !inputs.iter().all(|(key, _)| keys.accepted(key, tx).is_some()) {
                continue;
            }
            let distinct: BTreeMap<_, _> = inputs.iter().copied().collect();
            let spent = distinct.iter().map(|(key, claimed)| {
                self.coins.get(&(*key, *tx)).map_or(*claimed, |coin| coin.amount)
            });
            let (spent, made) = (spent.map(u128::from).sum::<u128>(), total(outputs));
            require!(
                verdict,
                Supply,
                made <= spent,
                "transaction {tx} spent {spent} and paid {made}"
            );
            for (key, _) in outputs {
                require!(verdict, KeyReuse, paid.insert(key), "key {key} was paid again by {tx}");
            }
        }
    }

    fn check_credits(&self, settles: &Settles, verdict: &mut Verdict) {
        let mut paid = HashMap::new();
        for (tx, Transaction { inputs, outputs }) in &self.transactions {
            let final_us = inputs.iter().map(|(key, _)| settles.accepted_us(*key, *tx)).max();
            let is_in_time = |key| {
                self.credits
                    .get(key)
                    .zip(final_us)
                    .is_some_and(|(it, final_us)| final_us <= it.at_us)
            };
            paid.extend(outputs.iter().filter(|(key, _)| is_in_time(key)).copied());
        }
        for (key, Credit { wallet, amount, .. }) in &self.credits {
            let paid = paid.get(key);
            require!(
                verdict,
                Finality,
                paid.is_some(),
                "wallet {wallet} showed coin {key} before its settles were saved"
            );
            require!(
                verdict,
                Finality,
                paid.is_none_or(|paid| paid == amount),
                "wallet {wallet} showed coin {key} as {amount}, which is not its amount"
            );
        }
    }

    /// Up to release 0.4.0 a payment was final once its recipient had spent the paid key.
    fn check_collected_credits(&self, keys: &Keys, verdict: &mut Verdict) {
        for (key, Credit { at_us, wallet, amount }) in &self.credits {
            let life = keys.get(key).filter(|life| life.accepted_us() <= *at_us);
            require!(
                verdict,
                Finality,
                life.is_some(),
                "wallet {wallet} showed coin {key} before its settle was saved"
            );
            let mut coins = life
                .iter()
                .flat_map(|life| &life.spends)
                .filter_map(|spend| self.coins.get(&(*key, spend.tx)));
            let is_right = coins.all(|coin| coin.amount == *amount);
            require!(
                verdict,
                Finality,
                is_right,
                "wallet {wallet} showed coin {key} as {amount}, which is not its amount"
            );
        }
    }
}

/// Nodes may save a parent without its client hearing of it, so only what rules that out counts.
fn check_parents(
    key: &PublicKey,
    spend: &Spend,
    coin: &Coin,
    source: &Hash,
    keys: &Keys,
    settles: Option<&Settles>,
    verdict: &mut Verdict,
) {
    require!(verdict, Parents, !coin.parents.is_empty(), "key {key} was accepted without parents");
    for parent in &coin.parents {
        let offered = keys
            .get(parent)
            .filter(|life| life.spend(source).is_some_and(|it| it.offered_us <= spend.accepted_us));
        let flaw = match offered {
            None => "was missing",
            Some(life) if settles.is_none() && life.burnt_us < spend.offered_us => "was burnt",
            Some(life) if life.lacked_after(source, spend.accepted_us).is_some() => "was not saved",
            Some(life)
                if life.spends.iter().any(|other| {
                    other.tx != *source && keys.accepted(parent, &other.tx).is_some()
                }) =>
            {
                "was saved for another transaction"
            }
            Some(_) => {
                match settles.and_then(|it| it.flaw(*parent, *source, spend.accepted_us, keys)) {
                    Some(flaw) => flaw,
                    None => continue,
                }
            }
        };
        require!(
            verdict,
            Parents,
            false,
            "key {key} was accepted though its parent {parent} {flaw}"
        );
    }
}
