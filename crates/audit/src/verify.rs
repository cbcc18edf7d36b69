//! The walk from some coins back to genesis.

use std::{collections::BTreeMap, fmt};

use futures_util::{
    StreamExt, TryStreamExt,
    future::{try_join, try_join_all},
    stream,
};
use serde::Serialize;
use thistle_money::{Amount, Input, OneTimeKey, Source};

use crate::{
    Error, Fault, Progress, Walker, cache::Verdict, judge::pays, reader::READ_WINDOW,
    walker::beside,
};

/// What a walk found out about one coin, from good to bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It comes from genesis, and can be spent.
    Sound,
    /// It comes from genesis, but its key has a saved spend.
    Spent,
    /// No finished transaction pays it, so far.
    Unpaid,
    /// Its key is burnt, or one that pays it was burnt before its settle. Other burns do no harm.
    Burnt,
    /// An ancestor has a fault.
    Tainted,
}

/// One coin of a [`Verification`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CoinReport {
    /// The coin's key.
    pub key: OneTimeKey,
    /// Its value.
    pub amount: Amount,
    /// What was found.
    pub standing: Standing,
}

/// The outcome of [`Walker::verify`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verification {
    /// In the order given.
    pub coins: Vec<CoinReport>,
    /// Why some are tainted.
    pub faults: Vec<Fault>,
    /// What this run added to the cache.
    pub this_run: Progress,
}

impl Verification {
    /// Whether every coin comes from genesis and can be spent.
    pub fn is_sound(&self) -> bool {
        self.problem().is_none()
    }

    /// The worst that was found, in a sentence. Only a tainted coin has broken a rule.
    pub fn problem(&self) -> Option<&'static str> {
        match self.coins.iter().map(|coin| coin.standing).max()? {
            Standing::Sound => None,
            Standing::Spent => Some(
                "some of these coins have been spent, and no rule is broken; sync, and verify again",
            ),
            Standing::Unpaid => {
                Some("no finished transaction pays some of these coins; sync, and verify again")
            }
            Standing::Burnt => Some("some of this wallet's money is burnt, and cannot be spent"),
            Standing::Tainted => {
                Some("some of this wallet's money does not come from genesis by the rules")
            }
        }
    }
}

impl fmt::Display for Verification {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut sound = 0;
        for CoinReport { key, amount, standing } in &self.coins {
            let problem = match standing {
                Standing::Sound => {
                    sound += 1;
                    continue;
                }
                Standing::Spent => "is already spent; sync the wallet",
                Standing::Burnt => "is burnt, and can never be spent",
                Standing::Unpaid => "is not paid by any finished transaction; sync the wallet",
                Standing::Tainted => "descends from a spend that the rules forbid",
            };
            writeln!(formatter, "The coin {key} of {amount} tokens {problem}.")?;
        }
        self.faults.iter().try_for_each(|fault| writeln!(formatter, "FAULT: {fault}"))?;
        let (coins, checked) = (self.coins.len(), self.this_run.transactions_checked);
        write!(
            formatter,
            "{sound} of {coins} coins are sound back to genesis ({checked} transactions newly checked)."
        )
    }
}

impl Walker {
    /// Checks every ancestor of `coins`.
    pub async fn verify(&self, coins: &[Input]) -> Result<Verification, Error> {
        self.run(true, async {
            let coins = beside(self.report_on(coins), self.read_ahead()).await?;
            self.cache_mut().clear_hints();
            // A false shortcut may have led to a bad spend that is no ancestor of these coins.
            let is_tainted = coins.iter().any(|coin| coin.standing == Standing::Tainted);
            let faults = if is_tainted { self.faults() } else { Vec::new() };
            Ok(Verification { coins, faults, this_run: self.progress() })
        })
        .await
    }

    /// The coins and their direct parents are always read afresh, since they may have been burnt. One
    /// transaction may pay a thousand of them, and is read once.
    async fn report_on(&self, coins: &[Input]) -> Result<Vec<CoinReport>, Error> {
        let mut siblings = BTreeMap::<OneTimeKey, Vec<&Input>>::new();
        for coin in coins {
            if let Source::Lead(lead) = coin.source {
                siblings.entry(lead).or_default().push(coin);
            }
        }
        let trace =
            async |(lead, coins): (_, Vec<_>)| Ok((lead, self.ancestry(lead, &coins).await?));
        let traced = stream::iter(siblings).map(trace).buffer_unordered(READ_WINDOW / 4);
        let read = stream::iter(coins).map(|coin| self.refresh(coin.key));
        let read = read.buffer_unordered(READ_WINDOW / 2).try_for_each(async |_| Ok(()));
        let (traced, ()) = try_join(traced.try_collect::<BTreeMap<_, _>>(), read).await?;
        let mut reports = Vec::with_capacity(coins.len());
        for coin in coins {
            self.rest.step(&self.client).await;
            let standing = match coin.source {
                Source::Lead(lead) => {
                    let Ancestry { verdict, parents, unpaid } = &traced[&lead];
                    self.standing(coin, verdict.filter(|_| !unpaid.contains(coin)), parents)?
                }
                _ => {
                    self.standing(coin, pays(&self.genesis, coin).then_some(Verdict::Sound), &[])?
                }
            };
            reports.push(CoinReport { key: coin.key, amount: coin.amount, standing });
        }
        Ok(reports)
    }

    fn standing(
        &self,
        coin: &Input,
        verdict: Option<Verdict>,
        parents: &[OneTimeKey],
    ) -> Result<Standing, Error> {
        let cache = self.cache();
        if verdict == Some(Verdict::Tainted) {
            return Ok(Standing::Tainted);
        }
        if verdict.is_some() && cache.has_saved(coin.key)? {
            return Ok(Standing::Spent);
        }
        if parents.iter().try_fold(cache.is_burnt(coin.key), |any, key| {
            cache.blocks_children(*key).map(|it| any || it)
        })? {
            return Ok(Standing::Burnt);
        }
        Ok(if verdict.is_some() { Standing::Sound } else { Standing::Unpaid })
    }

    async fn ancestry(&self, lead: OneTimeKey, coins: &[&Input]) -> Result<Ancestry, Error> {
        let pays_none = |parents| Ancestry { verdict: None, parents, unpaid: Vec::new() };
        self.refresh(lead).await?;
        let Some(saved) = self.cache().saved(lead)? else { return Ok(pays_none(vec![lead])) };
        let inputs = saved.transaction.iter().flat_map(|transaction| &transaction.inputs);
        let parents: Vec<OneTimeKey> = inputs.map(|input| input.key).collect();
        try_join_all(parents.iter().skip(1).map(|&key| self.refresh(key))).await?;
        let Some(transaction) = self.finished(saved)? else { return Ok(pays_none(parents)) };
        let unpaid = coins.iter().filter(|coin| !pays(transaction.outputs(), coin));
        let unpaid = Vec::from_iter(unpaid.map(|coin| **coin));
        if unpaid.len() == coins.len() {
            return Ok(pays_none(parents));
        }
        let known = self.cache().verdict(lead)?;
        let verdict = match known {
            Some(verdict) => verdict,
            None => self.judge(transaction).await?,
        };
        Ok(Ancestry { verdict: Some(verdict), parents, unpaid })
    }
}

/// What is known of the transaction that some coins name as their source.
struct Ancestry {
    /// `None` unless it is finished, and pays one of them.
    verdict: Option<Verdict>,
    /// Its known input keys.
    parents: Vec<OneTimeKey>,
    /// The coins that it does not pay, although it pays others.
    unpaid: Vec<Input>,
}
