//! The first round trip of a command's payment, made while its keys are still being unlocked.
//!
//! That trip takes the turn at the log and [probes](super::probe) the coins, and neither needs a key that the last
//! command could not have used for it. What that one left is only a guess: a wrong one costs some requests.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_books::End;
use thistle_client::{Client, Error, SHORT_LINGER, Settled, Task};
use thistle_log::{Advance, SentAdvance};
use thistle_money::{Amount, Lock, MAX_INPUTS, OneTimeKey};
use thistle_protocol::Time;

use super::Dispatcher;
use super::choose::{Candidate, covering};
use crate::context::{Finality, Outcome, Result, finality};

/// A wallet with more coins leaves no head start.
const MAX_COINS: usize = 256;
/// Older answers about coins are asked for again.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// What one command leaves for the next. It holds no key. Beyond what the store shows, it names two of the log's homes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeadStart {
    advance: Advance,
    /// Smallest first, each with its parents.
    coins: Vec<(Candidate, Vec<Lock>)>,
}

/// A [`HeadStart`] whose requests are on their way, for [`Wallet::take_head_start`](crate::Wallet::take_head_start).
pub struct Started(SentAdvance, EarlyProbes);

#[derive(Default)]
pub(super) struct EarlyProbes {
    asked_at: Time,
    coins: BTreeMap<OneTimeKey, Task<Finality>>,
    parents: BTreeMap<Lock, Task<Result<Settled, Error>>>,
}

impl HeadStart {
    /// Sends what a payment of `amount` would ask first.
    pub fn start(self, client: &Client, amount: Amount) -> Started {
        let mut probes = EarlyProbes { asked_at: client.now(), ..EarlyProbes::default() };
        let (advance, chosen) = (self.advance.clone().send(client), self.inputs(amount.0));
        let coins = self.coins.iter().filter(|(coin, _)| chosen.contains(coin));
        for ((_, key), locks) in coins.take(MAX_INPUTS) {
            let (asker, key) = (client.clone(), *key);
            probes.coins.insert(key, client.spawn(async move { finality(&asker, key).await }));
            for &lock in locks.iter().take(MAX_INPUTS) {
                let asker = client.clone();
                let settle = async move { asker.settle(lock, None, SHORT_LINGER).await };
                probes.parents.entry(lock).or_insert_with(|| client.spawn(settle));
            }
        }
        Started(advance, probes)
    }

    /// What [`Dispatcher::choose_inputs`] will take.
    fn inputs(&self, units: u64) -> Vec<Candidate> {
        let coins = self.coins.iter().map(|(coin, _)| *coin);
        let largest = Vec::from_iter(coins.clone().rev().take(MAX_INPUTS));
        let single = coins.clone().find(|(held, _)| *held >= units);
        single.map_or_else(|| covering(&largest, units).0.to_vec(), |coin| vec![coin])
    }
}

impl Dispatcher {
    pub fn head_start(&self) -> Result<Option<HeadStart>> {
        let Some(advance) = self.log.sign_advance(&self.client()) else { return Ok(None) };
        let usable = self.usable_coins(End::Smallest, 0, MAX_COINS + 1)?;
        if !(1..=MAX_COINS).contains(&usable.len()) {
            return Ok(None);
        }
        let mut coins = Vec::new();
        for candidate in usable {
            let coin = self.read(|books| books.unspent(&candidate.1))?;
            coins.extend(coin.map(|it| (candidate, it.origin.locks(self.keys.network))));
        }
        Ok(Some(HeadStart { advance, coins }))
    }

    pub fn take_head_start(&self, Started(advance, probes): Started) {
        self.log.take_advance(advance);
        self.early_probes.replace(probes);
    }

    /// The same as [`finality`], which may have been asked ahead.
    pub(super) async fn probe_own(&self, client: &Client, key: OneTimeKey) -> Finality {
        match self.take_early(|probes| probes.coins.remove(&key)) {
            Some(asked) => asked.await,
            None => finality(client, key).await,
        }
    }

    /// The same as [`settle`](crate::context::Context::settle), which may have been asked ahead.
    pub(super) async fn probe_parent(&self, client: &Client, lock: Lock) -> Outcome {
        match self.take_early(|probes| probes.parents.remove(&lock)) {
            Some(asked) => self.certify(lock, async || asked.await).await,
            None => self.settle(client, lock, None).await,
        }
    }

    fn take_early<T>(&self, take: impl FnOnce(&mut EarlyProbes) -> Option<T>) -> Option<T> {
        let mut probes = self.early_probes.borrow_mut();
        take(&mut probes).filter(|_| self.since(probes.asked_at) < FRESH_FOR)
    }
}
