//! How a run went over time: a short series, and the figures of each stage of its trace.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;
use thistle_fleet::{Eviction, Inquest, Kinds, Percentiles, Traffic, Usage};
use thistle_lab::trace::{Payment, Trace};
use thistle_protocol::Time;
use thistle_runtime::now;

use super::{
    cells::{Cells, Survey},
    classes::{Class, Classes},
    game::Game,
    largest::Large,
    report::{Blow, ratio, shares},
    score::{Progress, Score},
    stalls::Stall,
    threads::{self, Thread},
    time::{Slowest, Spent, Suspects, steps},
};

/// No payment within the premise should wait this long.
pub const SLOW: Duration = Duration::from_secs(5);
/// A backlog has cleared once it is no more than the payments that fell due in this time.
const CLEAR: Duration = Duration::from_secs(1);
const LONGEST_SHOWN: usize = 5;
const EVICTIONS_SHOWN: usize = 100;

/// The counts at one moment.
#[derive(Clone, Copy)]
pub struct Tally {
    pub at: Time,
    due: usize,
    finished: usize,
    pub spends: usize,
}

/// A tally with what the nodes had used. The wallets tell theirs later, under the mark's number.
#[derive(Clone)]
pub struct Mark {
    pub tally: Tally,
    pub nodes: Usage,
}

/// What happened between two tallies.
#[derive(Clone, Serialize)]
pub struct Flow {
    until_s: f64,
    offered_per_s: Option<f64>,
    final_per_s: Option<f64>,
    spends_per_s: Option<f64>,
    /// Payments that were due and not final at the end.
    pub backlog: usize,
    pub final_ms: Option<Percentiles>,
}

/// What nodes and wallets used together, upkeep included, for each payment that became final.
#[derive(Serialize)]
struct Price {
    messages: Option<f64>,
    datagrams: Option<f64>,
    bytes: Option<f64>,
    fsyncs: Option<f64>,
    disk_bytes: Option<f64>,
    node_turns: Option<f64>,
    key_agreements: Option<f64>,
    messages_by_kind: BTreeMap<String, f64>,
    node_cpu_us: Option<f64>,
    wallet_cpu_us: Option<f64>,
}

#[derive(Serialize)]
struct Stage {
    name: String,
    #[serde(flatten)]
    flow: Flow,
    slow_beyond_premise: usize,
    /// Never final, and may be waiting for a cell that is still stalled. The lab cannot tell which of its
    /// payer's coins each needs, so it does not know whether they are within the premise.
    unfinished: usize,
    /// Never final, since a thread of wallets was lost.
    lost_with_wallets: usize,
    slow_elsewhere: usize,
    /// Without the first three.
    final_ms_within_premise: Option<Percentiles>,
    /// The same, for all recipients but the one that is paid most often.
    final_ms_without_top_shop: Option<Percentiles>,
    /// What `final_ms_within_premise` is at worst: with the unfinished that touch no known breach.
    final_ms_with_unfinished: Option<Percentiles>,
    /// Within the premise.
    longest: Vec<Wait>,
    /// From its end until the backlog within the premise had cleared.
    clears_after_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cells: Option<Cells>,
    /// From when a payment was due until the run told its thread.
    cued_late_ms: Option<Percentiles>,
    /// From a credit until the run heard of it.
    heard_late_ms: Option<Percentiles>,
    threads: Vec<Thread>,
    running_evicted: usize,
    per_payment: Price,
    roster_events: Kinds,
    time: Spent,
}

/// One payment's.
#[derive(Serialize)]
struct Wait {
    id: String,
    at_s: f64,
    from: u32,
    to: u32,
    ms: u128,
    steps_ms: Option<[u128; 4]>,
}

/// The honest, running nodes that were evicted.
#[derive(Serialize)]
struct Evicted {
    count: usize,
    by_ground: Kinds,
    /// With the second of each.
    first: Vec<(u64, Eviction, Inquest)>,
}

#[derive(Serialize)]
pub struct Course {
    running_evicted: Evicted,
    largest_nodes: Vec<Large>,
    per_payment: Price,
    roster_events: Kinds,
    time: Spent,
    wallet_process_rss_mib_max: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stages: Vec<Stage>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stalls: Vec<Stall>,
    series: Vec<Flow>,
}

impl Tally {
    pub fn take(game: &Game) -> Self {
        let (spends, score) = (game.saved.keys().len(), game.score());
        Self { at: now(), due: score.due, finished: score.finished, spends }
    }

    pub fn flow_since(&self, before: &Self, start: Time, waits: Vec<Duration>) -> Flow {
        let seconds = (self.at - before.at.max(start)).as_secs_f64();
        let rate = |count: fn(&Self) -> usize| ratio((count(self) - count(before)) as f64, seconds);
        Flow {
            until_s: (self.at - start).as_millis() as f64 / 1000.0,
            offered_per_s: rate(|it| it.due),
            final_per_s: rate(|it| it.finished),
            spends_per_s: rate(|it| it.spends),
            backlog: self.due.saturating_sub(self.finished),
            final_ms: Percentiles::of(waits),
        }
    }
}

impl Price {
    fn of(nodes: &Usage, wallets: &Usage, payments: f64) -> Self {
        let Traffic { totals: sent, kinds, .. } = nodes.plus(wallets).sent;
        Self {
            messages: ratio(sent.messages as f64, payments),
            datagrams: ratio(sent.datagrams as f64, payments),
            bytes: ratio(sent.bytes as f64, payments),
            fsyncs: ratio(sent.fsyncs as f64, payments),
            disk_bytes: ratio(sent.added_bytes as f64 - sent.freed_bytes as f64, payments),
            node_turns: ratio(sent.turns as f64, payments),
            key_agreements: ratio(sent.agreements as f64, payments),
            messages_by_kind: shares(kinds, payments),
            node_cpu_us: ratio(nodes.cpu.as_micros() as f64, payments),
            wallet_cpu_us: ratio(wallets.cpu.as_micros() as f64, payments),
        }
    }
}

impl Wait {
    fn of(payment: &Payment, progress: &Progress, wait: Duration) -> Self {
        Self {
            id: payment.id.to_string(),
            at_s: payment.at.as_secs_f64(),
            from: payment.from,
            to: payment.to[0].0,
            ms: wait.as_millis(),
            steps_ms: steps(progress).map(|all| all.map(|it| it.as_millis())),
        }
    }
}

impl Evicted {
    fn of(evictions: &[Eviction], game: &Game) -> Self {
        let mut by_ground = Kinds::new();
        for ground in evictions.iter().flat_map(|it| &it.grounds) {
            *by_ground.entry(ground.clone()).or_default() += 1;
        }
        let timed = |it: &Eviction| {
            ((Time(it.at_us) - game.start).as_secs(), it.clone(), game.fleet.inquest(it))
        };
        let first = evictions.iter().take(EVICTIONS_SHOWN).map(timed).collect();
        Self { count: evictions.len(), by_ground, first }
    }
}

/// When payments fell due and when they became final, each in order.
struct Backlog {
    due: Vec<Time>,
    finished: Vec<Time>,
}

impl Backlog {
    fn of(payments: impl Iterator<Item = (Time, Time)>) -> Self {
        let (mut due, mut finished): (Vec<_>, Vec<_>) = payments.unzip();
        due.sort_unstable();
        finished.sort_unstable();
        Self { due, finished }
    }

    fn clears_after(&self, from: Time) -> Duration {
        let is_clear = |at: &Time| {
            self.due.partition_point(|it| *it + CLEAR <= *at)
                <= self.finished.partition_point(|it| it <= at)
        };
        let later = self.finished.iter().copied().filter(|at| *at > from);
        [from].into_iter().chain(later).find(is_clear).unwrap_or(from) - from
    }
}

/// Where `stage` begins among the `offered` payments, of a run in which `begun` stages have begun.
fn first_payment(trace: &Trace, offered: usize, begun: usize, stage: usize) -> usize {
    let start = trace.stages[..begun].get(stage);
    trace.payments[..offered].partition_point(|it| start.is_none_or(|(at, _)| it.at < *at))
}

fn roster_events(first: &Mark, last: &Mark) -> Kinds {
    let causes = last.nodes.since(&first.nodes).sent.causes;
    causes.into_iter().filter(|(_, count)| *count > 0).collect()
}

impl Course {
    /// The first mark is from before the trace and the last from after it. Each of the rest begins a stage.
    pub fn of(
        game: &Game,
        score: &Score,
        marks: &[Mark],
        series: Vec<Flow>,
        faults: &[Blow],
    ) -> Self {
        let (trace, last) = (&game.trace, marks.len() - 1);
        let (wallets, evictions) = (threads::totals(game, marks.len()), game.fleet.evictions());
        let used = |first: usize, last: usize| {
            (marks[last].nodes.since(&marks[first].nodes), wallets[last].since(&wallets[first]))
        };
        let suspects = Suspects::of(trace, faults);
        let time = |first: usize, last: usize, payments: Range<usize>| {
            let (nodes, wallets) = used(first, last);
            let length = marks[last].tally.at - marks[first].tally.at;
            Spent::of(Slowest::of(trace, score, payments, &suspects), &nodes, &wallets, length)
        };
        let price = |first: usize, last: usize| {
            let (nodes, wallets) = used(first, last);
            let payments = (marks[last].tally.finished - marks[first].tally.finished) as f64;
            Price::of(&nodes, &wallets, payments)
        };
        let roster_events = |first: usize, last: usize| roster_events(&marks[first], &marks[last]);
        let first_payment = |stage| first_payment(trace, score.payments.len(), last - 1, stage);
        let classes = &Classes::new(game, score);
        let wait = |index| classes.wait(index);
        let is_within = |it: &usize| classes.of(*it) == Class::WithinPremise;
        let staged = Vec::from_iter((first_payment(0)..score.payments.len()).filter(is_within));
        let backlog = Backlog::of(staged.iter().filter_map(|&index| {
            let due = score.payments[index].due? + trace.payments[index].claim_after;
            Some((due, due + wait(index)))
        }));
        let stage = |mark: usize| {
            let payments = first_payment(mark - 1)..first_payment(mark);
            let place = |index: usize| staged.partition_point(|it| *it < index);
            let mut within = staged[place(payments.start)..place(payments.end)].to_vec();
            within.sort_by_cached_key(|index| Reverse(wait(*index)));
            let describe =
                |it: &usize| Wait::of(&trace.payments[*it], &score.payments[*it], wait(*it));
            let longest = within.iter().take(LONGEST_SHOWN).map(describe).collect();
            let begins = |stage: usize| trace.stages.get(stage).map(|(at, _)| game.start + *at);
            let last_due = game.start + trace.payments.last().map(|it| it.at).unwrap_or_default();
            let span = begins(mark - 1).unwrap_or(last_due)..begins(mark).unwrap_or(last_due);
            let measured = marks[mark].tally.at..marks[mark + 1].tally.at;
            let others = within.iter().filter(|it| !suspects.is_to_top_shop(&trace.payments[**it]));
            let final_ms_without_top_shop = Percentiles::of(others.copied().map(wait).collect());
            let within = Vec::from_iter(within.into_iter().map(wait));
            let of_class = |class| payments.clone().filter(move |it| classes.of(*it) == class);
            let doubtful = of_class(Class::Unfinished).filter(|it| !classes.touches_a_breach(*it));
            let at_worst = within.iter().copied().chain(doubtful.map(wait)).collect();
            let late = |by: fn(&Progress) -> Duration| {
                Percentiles::of(score.payments[payments.clone()].iter().map(by).collect())
            };
            Stage {
                slow_beyond_premise: of_class(Class::BeyondPremise).count(),
                unfinished: of_class(Class::Unfinished).count(),
                lost_with_wallets: of_class(Class::LostWithWallets).count(),
                slow_elsewhere: within.iter().filter(|wait| **wait > SLOW).count(),
                final_ms_within_premise: Percentiles::of(within),
                final_ms_without_top_shop,
                final_ms_with_unfinished: Percentiles::of(at_worst),
                longest,
                clears_after_s: ratio(backlog.clears_after(span.end).as_secs_f64(), 1.0),
                cells: Survey::of(game).during(span),
                cued_late_ms: late(|it| it.cued_late),
                heard_late_ms: late(|it| it.heard_late),
                threads: threads::worst(
                    game,
                    score,
                    payments.clone(),
                    (mark, measured.end - measured.start),
                ),
                running_evicted: evictions
                    .iter()
                    .filter(|it| measured.contains(&Time(it.at_us)))
                    .count(),
                time: time(mark, mark + 1, payments.clone()),
                name: trace.stages[mark - 1].1.clone(),
                flow: marks[mark + 1].tally.flow_since(
                    &marks[mark].tally,
                    game.start,
                    payments.map(wait).collect(),
                ),
                per_payment: price(mark, mark + 1),
                roster_events: roster_events(mark, mark + 1),
            }
        };
        Self {
            running_evicted: Evicted::of(&evictions, game),
            largest_nodes: Large::all(game),
            per_payment: price(0, last),
            roster_events: roster_events(0, last),
            time: time(0, last, 0..score.payments.len()),
            wallet_process_rss_mib_max: wallets[last].rss_mib_max,
            stages: (1..last).map(stage).collect(),
            stalls: game.stalls.lock().expect("no holder panics").clone(),
            series,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_has_cleared_once_it_is_down_to_the_last_second() {
        // Two a second fall due for 10 s and then one, and three are served in two seconds.
        let due_ms = (0..20).map(|it| it * 500).chain((10..60).map(|it| it * 1000));
        let served = |(place, due_ms): (u64, u64)| {
            (Time(due_ms * 1000), Time(due_ms.max(place * 2000 / 3) * 1000 + 100_000))
        };
        let backlog = Backlog::of((0..).zip(due_ms).map(served));
        let clears_ms = |second: u64| backlog.clears_after(Time(second * 1_000_000)).as_millis();
        assert_eq!([10, 30].map(clears_ms), [6766, 0]);
    }
}
