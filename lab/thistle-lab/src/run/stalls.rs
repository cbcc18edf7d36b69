//! What became of the spends in groups that the loss of a machine pushed beyond the premise.
//!
//! Each read goes to the history, so one that lacks its spend is a violation. Here it only counts how
//! many had to wait, and for how long.

mod excuses;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::future::join_all;
use serde::Serialize;
use thistle_client::Client;
use thistle_money::{Address, OneTimeKey};
use thistle_overlay::{GroupId, Position, Roster};
use thistle_protocol::{Time, position_of};

pub use self::excuses::Excuses;
use super::{bystanders::ancestors, director::PROGRESS_PERIOD, game::Game, score::Score};

const SPENDS_PER_GROUP: usize = 2;
const MAX_GROUPS: usize = 128;
/// How many of the newest spends around a group are looked at to find its own.
const SEARCH: usize = 1000;
/// A read that has no quorum after this long counts as stalled.
const PATIENCE: Duration = Duration::from_secs(3);
/// In a cell that is listed as stalled, a read fails at once.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Serialize)]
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

/// The groups that faults pushed beyond the premise, in the order in which that was noticed.
#[derive(Clone, Default)]
pub struct Breaches(Vec<Breach>);

#[derive(Clone)]
struct Breach {
    noticed: Time,
    roster: Arc<Roster>,
    /// An address of each, and when it was found within the premise again.
    groups: BTreeMap<GroupId, (Position, Option<Time>)>,
}

impl Breaches {
    pub fn add(&mut self, now: Time, roster: Arc<Roster>, addresses: &[Position]) {
        let found = addresses.iter().map(|at| (roster.group(*at).id(), (*at, None)));
        let mut groups = BTreeMap::from_iter(found);
        let is_open = |group: &GroupId| {
            self.0.iter().any(|it| it.groups.get(group).is_some_and(|(_, end)| end.is_none()))
        };
        groups.retain(|group, _| !is_open(group));
        self.0.extend((!groups.is_empty()).then_some(Breach { noticed: now, roster, groups }));
    }

    /// Ends those whose addresses `still_open` leaves out.
    pub fn close(&mut self, now: Time, still_open: impl Fn(&[Position]) -> BTreeSet<Position>) {
        let groups = self.0.iter_mut().flat_map(|it| it.groups.values_mut());
        let open = Vec::from_iter(groups.filter(|(_, end)| end.is_none()));
        let left = still_open(&Vec::from_iter(open.iter().map(|(at, _)| *at)));
        open.into_iter().filter(|(at, _)| !left.contains(at)).for_each(|it| it.1 = Some(now));
    }

    /// Those that may have begun by `time`. A survey notices one up to a period later.
    fn begun_by(&self, time: Time) -> impl Iterator<Item = &Breach> {
        self.0.iter().take_while(move |it| it.noticed <= time + PROGRESS_PERIOD)
    }

    pub fn has_any_during(&self, span: Range<Time>) -> bool {
        let mut groups = self.begun_by(span.end).flat_map(|it| it.groups.values());
        groups.any(|(_, end)| end.is_none_or(|end| end >= span.start))
    }

    fn hold(&self, at: Position, span: &Range<Time>) -> bool {
        let mut groups =
            self.begun_by(span.end).filter_map(|it| it.groups.get(&it.roster.group(at).id()));
        groups.any(|(_, end)| end.is_none_or(|end| end >= span.start))
    }

    /// Whether one of them had an inbox of that payment, an input or an input's parent, while the payment
    /// was waiting. One that never finished is excused only by those that never ended.
    pub fn touch(&self, game: &Game, score: &Score, payment: usize) -> bool {
        let (progress, now) = (&score.payments[payment], thistle_runtime::now());
        let span = progress.due.zip(progress.finished).map_or(now..now, |(due, end)| due..end);
        let inboxes =
            game.trace.payments[payment].to.iter().map(|to| game.address(to.0).inbox_key());
        let coins = progress.coins.iter().map(|key| key.0).collect();
        let coins = ancestors(coins, &game.saved.parents());
        inboxes.chain(coins).any(|key| self.hold(position_of(&Address::of(&key)), &span))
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
            client.sleep(RETRY_PAUSE).await;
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

    fn second(count: u64) -> Time {
        Time(count * 1_000_000)
    }

    fn breach_at(breaches: &mut Breaches, count: u64) {
        breaches.add(second(count), Arc::new(Roster::new(Quorum::default(), [])), &[Position(7)]);
    }

    #[test]
    fn a_breach_excuses_nothing_that_ended_before_it() {
        let mut breaches = Breaches::default();
        breach_at(&mut breaches, 100);
        let has_any = |end| breaches.has_any_during(second(0)..second(end));
        assert_eq!([94, 95].map(has_any), [false, true]);
    }

    #[test]
    fn a_repaired_breach_excuses_no_later_wait_until_its_group_breaks_again() {
        let mut breaches = Breaches::default();
        breach_at(&mut breaches, 100);
        breaches.close(second(110), |open| open.iter().copied().collect());
        breaches.close(second(120), |_| BTreeSet::new());
        breach_at(&mut breaches, 200);
        for (due, is_excused) in [(115, true), (121, false), (180, false), (300, true)] {
            let wait = second(due)..second(due + 10);
            assert_eq!(breaches.hold(Position(7), &wait), is_excused, "due at {due}");
            assert_eq!(breaches.has_any_during(wait), is_excused, "due at {due}");
        }
    }
}
