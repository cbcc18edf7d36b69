//! What became of the spends in groups that the loss of a machine pushed beyond the premise.
//!
//! Each read goes to the history, so one that lacks its spend is a violation. Here it only counts how
//! many had to wait, and for how long.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::future::join_all;
use serde::Serialize;
use thistle_client::Client;
use thistle_money::{Address, OneTimeKey};
use thistle_overlay::{GroupId, Position, Roster};
use thistle_protocol::{Time, position_of};

use super::{bystanders::ancestors, director::PROGRESS_PERIOD, game::Game, score::Score};

const SPENDS_PER_GROUP: usize = 2;
const MAX_GROUPS: usize = 128;
/// How many of the newest spends around a group are looked at to find its own.
const SEARCH: usize = 1000;
/// A read that has no quorum after this long counts as stalled.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize)]
pub struct Stall {
    at_s: f64,
    groups_beyond_premise: usize,
    spends_probed: usize,
    spends_stalled: usize,
    /// Those of the stalled that a quorum answered for later.
    spends_resumed: usize,
    /// From the fault until the last of those answers.
    stall_s_max: f64,
}

/// The groups that faults pushed beyond the premise, with when that was noticed and the rosters that had them.
#[derive(Default)]
pub struct Breaches(Vec<(Time, Arc<Roster>, BTreeSet<GroupId>)>);

impl Breaches {
    pub fn add(&mut self, now: Time, roster: Arc<Roster>, addresses: &[Position]) {
        let mut groups = BTreeSet::from_iter(addresses.iter().map(|at| roster.group(*at).id()));
        groups.retain(|group| self.0.iter().all(|(.., known)| !known.contains(group)));
        self.0.extend((!groups.is_empty()).then_some((now, roster, groups)));
    }

    /// Those that may have begun by `time`. A survey notices one up to a period later.
    fn begun_by(
        &self,
        time: Time,
    ) -> impl Iterator<Item = &(Time, Arc<Roster>, BTreeSet<GroupId>)> {
        self.0.iter().take_while(move |(noticed, ..)| *noticed <= time + PROGRESS_PERIOD)
    }

    pub fn has_any_begun_by(&self, time: Time) -> bool {
        self.begun_by(time).next().is_some()
    }

    /// Whether one of them has an inbox of that payment, an input or an input's parent. A breach that
    /// began after the payment was final does not count.
    pub fn touch(&self, game: &Game, score: &Score, payment: usize) -> bool {
        let end = score.payments[payment].finished.unwrap_or_else(thistle_runtime::now);
        let inboxes =
            game.trace.payments[payment].to.iter().map(|to| game.address(to.0).inbox_key());
        let coins = score.payments[payment].coins.iter().map(|key| key.0).collect();
        let coins = ancestors(coins, &game.saved.parents());
        inboxes.chain(coins).map(|key| position_of(&Address::of(&key))).any(|at| {
            self.begun_by(end).any(|(_, roster, groups)| groups.contains(&roster.group(at).id()))
        })
    }
}

/// Reads the newest spends of the groups at `addresses` until each is answered.
pub async fn probe(game: &Game, client: &Client, at: Time, addresses: &[Position]) -> Stall {
    let (roster, client) = (game.fleet.roster(), client.with_patience(PATIENCE));
    let newest_of = |address: &Position| {
        let group = roster.group(*address).id();
        let is_kept = |key: &OneTimeKey| roster.group(position_of(&key.address())).id() == group;
        let around = game.saved.near(&roster, [*address].into_iter()).into_iter().rev();
        Vec::from_iter(around.take(SEARCH).filter(is_kept).take(SPENDS_PER_GROUP))
    };
    let keys: BTreeSet<OneTimeKey> =
        addresses.iter().take(MAX_GROUPS).flat_map(newest_of).collect();
    let wait_for = async |key: &OneTimeKey| {
        let mut has_stalled = false;
        while client.read(*key).await.is_err() {
            has_stalled = true;
            let is_lost = game.is_ending.load(Ordering::SeqCst)
                && game.fleet.is_stalled(position_of(&key.address()));
            if is_lost || client.now() - at > game.patience {
                return Some(None);
            }
        }
        has_stalled.then(|| Some(client.now() - at))
    };
    let stalls = Vec::from_iter(join_all(keys.iter().map(wait_for)).await.into_iter().flatten());
    let seconds = |span: Duration| span.as_millis() as f64 / 1000.0;
    Stall {
        at_s: seconds(at - game.start),
        groups_beyond_premise: addresses.len(),
        spends_probed: keys.len(),
        spends_stalled: stalls.len(),
        spends_resumed: stalls.iter().flatten().count(),
        stall_s_max: seconds(stalls.into_iter().flatten().max().unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use thistle_overlay::Quorum;

    use super::*;

    #[test]
    fn a_breach_excuses_nothing_that_ended_before_it() {
        let second = |count: u64| Time(count * 1_000_000);
        let roster = Arc::new(Roster::new(Quorum::default(), []));
        let breaches = Breaches(vec![(second(100), roster, BTreeSet::new())]);
        assert_eq!([94, 95].map(|it| breaches.has_any_begun_by(second(it))), [false, true]);
    }
}
