//! How a run went over time: a short series, and the figures of each stage of its trace.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;
use thistle_fleet::{Kinds, Percentiles, Traffic, Usage};
use thistle_protocol::Time;
use thistle_runtime::now;

use super::{
    game::Game,
    report::{Blow, ratio, shares},
    stalls::Stall,
    time::{Slowest, Spent, Suspects},
};

/// No payment within the premise should wait this long.
const SLOW: Duration = Duration::from_secs(5);

/// The counts at one moment.
#[derive(Clone, Copy)]
pub struct Tally {
    pub at: Time,
    due: usize,
    finished: usize,
    pub spends: usize,
}

/// A tally with what the nodes had used. The wallets tell theirs later, under the mark's number.
pub struct Mark {
    pub tally: Tally,
    pub nodes: Usage,
}

/// What happened between two tallies.
#[derive(Serialize)]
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
    slow_elsewhere: usize,
    /// Without the former.
    final_ms_within_premise: Option<Percentiles>,
    /// The same, for all recipients but the one that is paid most often.
    final_ms_without_top_shop: Option<Percentiles>,
    per_payment: Price,
    roster_events: Kinds,
    time: Spent,
}

#[derive(Serialize)]
pub struct Course {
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

impl Course {
    /// The first mark is from before the trace and the last from after it. Each of the rest begins a stage.
    pub fn of(game: &Game, marks: &[Mark], series: Vec<Flow>, faults: &[Blow]) -> Self {
        let (trace, score, last) = (&game.trace, game.score(), marks.len() - 1);
        let wallets = game.wallet_usage();
        let used = |first: usize, last: usize| {
            (marks[last].nodes.since(&marks[first].nodes), wallets[last].since(&wallets[first]))
        };
        let suspects = Suspects::of(trace, faults);
        let time = |first: usize, last: usize, payments: Range<usize>| {
            let (nodes, wallets) = used(first, last);
            let length = marks[last].tally.at - marks[first].tally.at;
            Spent::of(Slowest::of(trace, &score, payments, &suspects), &nodes, &wallets, length)
        };
        let price = |first: usize, last: usize| {
            let (nodes, wallets) = used(first, last);
            let payments = (marks[last].tally.finished - marks[first].tally.finished) as f64;
            let Traffic { totals: sent, kinds, .. } = nodes.plus(&wallets).sent;
            Price {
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
        };
        let roster_events = |first: usize, last: usize| {
            let causes = marks[last].nodes.since(&marks[first].nodes).sent.causes;
            causes.into_iter().filter(|(_, count)| *count > 0).collect()
        };
        // A payment that never finishes has waited for longer than the whole run.
        let never = now() - game.start;
        let first_payment = |stage: usize| {
            let offered = &trace.payments[..score.payments.len()];
            let begun = &trace.stages[..last - 1];
            offered.partition_point(|it| begun.get(stage).is_none_or(|(at, _)| it.at < *at))
        };
        let breaches = game.breaches.lock().expect("no holder panics");
        let stage = |mark: usize| {
            let payments = first_payment(mark - 1)..first_payment(mark);
            let wait = |index| score.final_wait(trace, index).unwrap_or(never);
            let is_within = |it: &usize| wait(*it) <= SLOW || !breaches.touch(game, &score, *it);
            let within = Vec::from_iter(payments.clone().filter(is_within));
            let others = within.iter().filter(|it| !suspects.is_to_top_shop(&trace.payments[**it]));
            let final_ms_without_top_shop = Percentiles::of(others.copied().map(wait).collect());
            let within = Vec::from_iter(within.into_iter().map(wait));
            Stage {
                slow_beyond_premise: payments.len() - within.len(),
                slow_elsewhere: within.iter().filter(|wait| **wait > SLOW).count(),
                final_ms_within_premise: Percentiles::of(within),
                final_ms_without_top_shop,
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
            per_payment: price(0, last),
            roster_events: roster_events(0, last),
            time: time(0, last, 0..score.payments.len()),
            wallet_process_rss_mib_max: wallets[last].rss_mib_max,
            stages: (1..last).map(stage).collect(),
            stalls: std::mem::take(&mut game.stalls.lock().expect("no holder panics")),
            series,
        }
    }
}
