//! Where the time went: in the steps of payments, in nodes and wallets, and in their machines.

use std::{array, collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;
use thistle_fleet::{Machines, Percentiles, Ticks, Usage};
use thistle_lab::trace::{Payment, Trace};

use super::{
    cast::commonest,
    report::{Blow, is_in_aftermath, ratio},
    score::{Progress, Score},
};

/// Each ends where the next begins. The first begins when a payment is due, and the last ends when it is final.
const STEPS: [&str; 4] = ["thread", "intent", "spend", "settle"];

/// Shares are in percent.
#[derive(Serialize)]
pub struct Spent {
    #[serde(flatten)]
    slowest: Slowest,
    nodes: Loops,
    wallets: Loops,
}

/// The steps of payments whose recipients were online, and what the slowest 1% have in common.
#[derive(Serialize)]
pub struct Slowest {
    steps: Vec<Step>,
    /// For each trait: its share of all payments, and of the slowest.
    traits: BTreeMap<&'static str, [Option<f64>; 2]>,
}

#[derive(Serialize)]
struct Step {
    name: &'static str,
    ms: Option<Percentiles>,
    mean_ms_of_slowest: Option<f64>,
    /// The share of the slowest that lost more here, against the median, than in any other step.
    share_of_slowest: Option<f64>,
}

/// The time of an average node, or thread of wallets. The first three do not overlap, and for the rest it slept.
#[derive(Serialize)]
struct Loops {
    user: Option<f64>,
    kernel: Option<f64>,
    awaiting_core: Option<f64>,
    /// By the clock, so these two overlap the former.
    sending: Option<f64>,
    committing: Option<f64>,
    machines: Cores,
}

#[derive(Serialize)]
struct Cores {
    count: usize,
    #[serde(flatten)]
    states: BTreeMap<&'static str, Option<f64>>,
    /// Of the median machine, of the one that is busier than 90%, and of the busiest.
    busy: [Option<f64>; 3],
}

/// What may make a payment slower than others.
pub struct Suspects<'a> {
    faults: &'a [Blow],
    top_shop: Option<u32>,
    top_payer: Option<u32>,
}

impl<'a> Suspects<'a> {
    pub fn of(trace: &Trace, faults: &'a [Blow]) -> Self {
        let top_shop = commonest(trace, |it| it.to[0].0);
        Self { faults, top_shop, top_payer: commonest(trace, |it| it.from) }
    }

    pub fn is_to_top_shop(&self, payment: &Payment) -> bool {
        Some(payment.to[0].0) == self.top_shop
    }

    fn traits(&self, payment: &Payment) -> [(&'static str, bool); 4] {
        [
            ("after_a_fault", is_in_aftermath(self.faults, payment)),
            ("to_top_shop", self.is_to_top_shop(payment)),
            ("from_top_payer", Some(payment.from) == self.top_payer),
            ("to_many", payment.to.len() > 1),
        ]
    }
}

impl Spent {
    pub fn of(slowest: Slowest, nodes: &Usage, wallets: &Usage, length: Duration) -> Self {
        Self { slowest, nodes: Loops::of(nodes, length), wallets: Loops::of(wallets, length) }
    }
}

impl Slowest {
    pub fn of(trace: &Trace, score: &Score, payments: Range<usize>, suspects: &Suspects) -> Self {
        let mut timed: Vec<_> = (trace.payments[payments.clone()].iter())
            .zip(&score.payments[payments])
            .filter(|(payment, _)| payment.claim_after.is_zero())
            .filter_map(|(payment, progress)| Some((payment, steps(progress)?)))
            .collect();
        timed.sort_by_key(|(_, steps)| steps.iter().sum::<Duration>());
        let slowest = &timed[timed.len() * 99 / 100..];
        let spreads: [_; STEPS.len()] =
            array::from_fn(|step| Percentiles::of(timed.iter().map(|it| it.1[step]).collect()));
        let worst = |steps: &[Duration; STEPS.len()]| {
            let lost = |step: &usize| {
                steps[*step].as_secs_f64() * 1e3 - spreads[*step].map_or(0.0, |it| it.p50)
            };
            (0..STEPS.len()).max_by(|one, other| lost(one).total_cmp(&lost(other)))
        };
        let step = |(step, name)| Step {
            name,
            ms: spreads[step],
            mean_ms_of_slowest: ratio(
                slowest.iter().map(|it| it.1[step]).sum::<Duration>().as_secs_f64() * 1e3,
                slowest.len() as f64,
            ),
            share_of_slowest: percent(
                slowest.iter().filter(|it| worst(&it.1) == Some(step)).count() as f64,
                slowest.len() as f64,
            ),
        };
        let mut counts = BTreeMap::<_, [usize; 2]>::new();
        for (set, members) in [&timed[..], slowest].into_iter().enumerate() {
            for (name, has_it) in members.iter().flat_map(|it| suspects.traits(it.0)) {
                counts.entry(name).or_default()[set] += usize::from(has_it);
            }
        }
        let shares = |(name, [all, slow]): (_, [usize; 2])| {
            let pairs = [(all, timed.len()), (slow, slowest.len())];
            (name, pairs.map(|(count, of)| percent(count as f64, of as f64)))
        };
        Self {
            steps: STEPS.into_iter().enumerate().map(step).collect(),
            traits: counts.into_iter().map(shares).collect(),
        }
    }
}

/// They add up to the payment's wait, even if a recipient knew of it before its payer.
pub fn steps(progress: &Progress) -> Option<[Duration; STEPS.len()]> {
    let (at, due, finished) = (progress.milestones?, progress.due?.0, progress.finished?.0);
    let mut start = due;
    Some([at.ordered_us, at.signed_us, at.written_us, finished].map(|end| {
        let end = end.min(finished).max(start);
        Duration::from_micros(end - std::mem::replace(&mut start, end))
    }))
}

impl Loops {
    fn of(usage: &Usage, length: Duration) -> Self {
        let share = |time: Duration| {
            percent(time.as_secs_f64(), length.as_secs_f64() * usage.running as f64)
        };
        Self {
            user: share(usage.cpu.saturating_sub(usage.kernel)),
            kernel: share(usage.kernel),
            awaiting_core: share(usage.awaiting_core),
            sending: share(Duration::from_micros(usage.sent.totals.sending_us)),
            committing: share(Duration::from_micros(usage.sent.totals.committing_us)),
            machines: Cores::of(&usage.machines),
        }
    }
}

impl Cores {
    fn of(machines: &Machines) -> Self {
        let busy = |it: Ticks| percent(it.busy() as f64, it.total() as f64);
        let mut busy = Vec::from_iter(machines.ticks().filter_map(busy));
        busy.sort_by(f64::total_cmp);
        let total: u64 = machines.ticks().map(Ticks::total).sum();
        let state = |(state, name): (usize, _)| {
            let ticks: u64 = machines.ticks().map(|it| it.0[state]).sum();
            (name, percent(ticks as f64, total as f64))
        };
        let rank = |share: usize| busy.get((busy.len() * share).div_ceil(100).checked_sub(1)?);
        Self {
            count: busy.len(),
            states: Ticks::STATES.into_iter().enumerate().map(state).collect(),
            busy: [50, 90, 100].map(|share| rank(share).copied()),
        }
    }
}

/// To two decimals, since a node is mostly asleep.
pub fn percent(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| (part / whole * 1e4).round() / 100.0)
}

#[cfg(test)]
mod tests {
    use thistle_protocol::Time;

    use super::*;
    use crate::wallets::Milestones;

    #[test]
    fn the_slowest_are_blamed_on_the_step_that_was_unusual_and_not_the_longest() {
        let pay =
            |id| format!(r#"{{"op":"pay","id":{id},"at_ms":0,"from":{},"to":[[2,1]]}}"#, id / 199);
        let lines = [r#"{"op":"setup","wallets":3,"balance":500}"#.to_owned()];
        let text = Vec::from_iter(lines.into_iter().chain((0..200).map(pay))).join("\n");
        let trace = Trace::read(text.as_bytes()).unwrap();
        let mut score = Score::new(&trace);
        for (index, it) in score.payments.iter_mut().enumerate() {
            let written_us = if index < 198 { 30_000 } else { 70_000 };
            it.milestones = Some(Milestones { ordered_us: 0, signed_us: 20_000, written_us });
            (it.due, it.finished) = (Some(Time(0)), Some(Time(written_us + 90_000)));
        }
        let found = Slowest::of(&trace, &score, 0..200, &Suspects::of(&trace, &[]));
        let column = |figure: fn(&Step) -> Option<f64>| {
            Vec::from_iter(found.steps.iter().filter_map(figure))
        };
        assert_eq!(column(|it| Some(it.ms?.p50)), [0.0, 20.0, 10.0, 90.0]);
        assert_eq!(column(|it| it.mean_ms_of_slowest), [0.0, 20.0, 50.0, 90.0]);
        assert_eq!(column(|it| it.share_of_slowest), [0.0, 0.0, 100.0, 0.0]);
        assert_eq!(found.traits["from_top_payer"], [Some(99.5), Some(50.0)]);
    }
}
