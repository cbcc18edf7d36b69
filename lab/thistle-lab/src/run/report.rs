//! The report of a run.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use serde::Serialize;
use thistle_fleet::{Kinds, Percentiles, Usage};
use thistle_history::{Event, FaultKind, Verdict};
use thistle_lab::trace::Payment;
use thistle_money::OneTimeKey;
use thistle_overlay::Prefix;
use thistle_protocol::Time;

use super::{audit::Audited, bystanders::Floods, course::Course, game::Game, stalls::Excuses};

/// Payments that fall due this soon after a fault are also reported apart.
const AFTERMATH: Duration = Duration::from_secs(5);
const FROZEN_SHOWN: usize = 100;

/// What the history shows, and what was measured. A figure that does not apply is null.
#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub verdict: Verdict,
    #[serde(flatten)]
    pub measured: Measured,
}

/// All that needs no check of the history.
#[derive(Serialize)]
pub struct Measured {
    /// Of the lab itself. Each is a violation.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub failures: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub absent_sites: Vec<SocketAddr>,
    #[serde(flatten)]
    pub figures: Figures,
    #[serde(flatten)]
    pub course: Course,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub real_wallets: Option<thistle_bench::real::Report>,
}

#[derive(Serialize)]
pub struct Figures {
    spends_before_start: usize,
    spends_per_s: Option<f64>,
    final_ms: Option<Percentiles>,
    saved_ms: Option<Percentiles>,
    final_ms_after_faults: Option<Percentiles>,
    final_ms_during_floods: Option<Percentiles>,
    #[serde(flatten)]
    floods: Option<Floods>,
    cold_verify_ms: Option<Percentiles>,
    backlog_max: usize,
    departures: u32,
    final_by_second: Vec<usize>,
    node_cpu_us_per_spend: Option<f64>,
    wallet_cpu_us_per_payment: Option<f64>,
    node_rss_mib_max: f64,
    node_rss_mib_mean: Option<f64>,
    node_own_mib_max: f64,
    node_disk_mib_max: f64,
    wallets_checked: usize,
    wallets_synced: usize,
    spends_reread: usize,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub frozen_wallets: Vec<Frozen>,
    #[serde(flatten)]
    audit: Audited,
    faults: Vec<Blow>,
    notes: Vec<String>,
}

/// A wallet that ended with frozen coins.
#[derive(Serialize)]
pub struct Frozen {
    pub wallet: u32,
    pub amount: u64,
    /// When it told its balance.
    pub at_s: f64,
    /// Otherwise it may still have gone by an old list of stalled cells.
    pub has_synced: bool,
    pub is_excused: bool,
    #[serde(skip)]
    pub coins: Vec<OneTimeKey>,
}

/// One fault, as it really struck.
#[derive(Clone, Serialize)]
pub struct Blow {
    pub at_s: f64,
    pub kind: FaultKind,
    /// It struck whole machines, or a site stopped answering or came back.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_site: bool,
    pub nodes: usize,
    pub groups_beyond_premise: usize,
}

/// What was used from the end of the prologue until the last payment was final.
pub struct Costs {
    pub end: Time,
    pub spends: usize,
    pub spends_before: usize,
    pub node_cpu: Duration,
    pub wallet_cpu: Duration,
    /// At the very end.
    pub nodes: Usage,
}

pub fn is_in_aftermath(faults: &[Blow], payment: &Payment) -> bool {
    let at_s = payment.at.as_secs_f64();
    let before = &faults[..faults.partition_point(|fault| fault.at_s <= at_s)];
    before.last().is_some_and(|fault| at_s - fault.at_s <= AFTERMATH.as_secs_f64())
}

/// Whether a balance is too low, and would be right with `frozen`.
fn lacks_only(balance: &Event, frozen: u64) -> bool {
    matches!(*balance, Event::Balance { spendable, least, most, .. }
        if spendable < least && (least..=most).contains(&(spendable + frozen)))
}

/// Adds each payment's fate to the history, and the balances that have frozen coins. Returns some of
/// those, the unexcused first.
pub fn record_payments(game: &Game) -> Vec<Frozen> {
    let (excuses, mut score) = (Excuses::of(game), game.score());
    score.mark_lost(&game.trace, &game.cast);
    let mut frozen = Vec::new();
    for (mut event, mut wallet) in std::mem::take(&mut score.frozen_balances) {
        game.note("a wallet ended with frozen coins".to_owned());
        wallet.is_excused = excuses.cover_frozen_coins(wallet.wallet);
        if let (Event::Balance { spendable, .. }, true) = (&mut event, wallet.is_excused) {
            *spendable += wallet.amount;
        } else if lacks_only(&event, wallet.amount) {
            game.note("a wrong balance lacks only frozen coins that have no excuse".to_owned());
        }
        frozen.push(wallet);
        game.fleet.record(event);
    }
    for (index, payment) in game.trace.payments[..score.payments.len()].iter().enumerate() {
        let is_excused = excuses.cover(game, &score, index);
        if is_excused {
            game.note("an unfinished payment may wait for a stalled cell".to_owned());
        }
        let owed = !is_excused && score.is_owed(&game.trace, index);
        let progress = &mut score.payments[index];
        progress.is_excused = is_excused;
        game.fleet.record(Event::Payment {
            id: payment.id.to_string(),
            due_us: progress.due.unwrap_or(game.start + payment.at).0,
            final_us: progress.finished.map(|time| time.0),
            owed,
        });
    }
    frozen.sort_by_key(|it| it.is_excused);
    frozen.truncate(FROZEN_SHOWN);
    frozen
}

impl Figures {
    pub fn of(
        game: &Game,
        costs: &Costs,
        faults: Vec<Blow>,
        (audit, frozen_wallets): (Audited, Vec<Frozen>),
    ) -> Self {
        let (trace, score) = (&game.trace, game.score());
        let all = || 0..score.payments.len();
        let is_after_fault = |index: &usize| is_in_aftermath(&faults, &trace.payments[*index]);
        let is_in_flood = |index: &usize| {
            trace.floods.iter().any(|flood| {
                (flood.at..flood.at + flood.length).contains(&trace.payments[*index].at)
            })
        };
        let length = costs.end - game.start;
        let longest =
            all().filter_map(|index| score.final_wait(trace, index)).max().unwrap_or_default();
        // A payment that never finishes counts as slower than all others.
        let never = length.max(longest) + Duration::from_millis(1);
        let final_wait = |index| score.final_wait(trace, index).unwrap_or(never);
        let saved_wait = |it: &super::score::Progress| {
            it.saved.zip(it.due).map_or(never, |(saved, due)| saved - due)
        };
        let mut final_by_second = vec![0; length.as_secs() as usize + 1];
        for finished in score.payments.iter().filter_map(|progress| progress.finished) {
            let second = (finished.min(costs.end) - game.start).as_secs();
            final_by_second[second as usize] += 1;
        }
        let notes = game.notes.lock().expect("no holder panics");
        Self {
            spends_before_start: costs.spends_before,
            spends_per_s: ratio(costs.spends as f64, length.as_secs_f64()),
            final_ms: Percentiles::of(all().map(final_wait).collect()),
            saved_ms: Percentiles::of(score.payments.iter().map(saved_wait).collect()),
            final_ms_after_faults: Percentiles::of(
                all().filter(is_after_fault).map(final_wait).collect(),
            ),
            final_ms_during_floods: Percentiles::of(
                all().filter(is_in_flood).map(final_wait).collect(),
            ),
            floods: Floods::of(game, &score, final_wait),
            cold_verify_ms: Percentiles::of(score.cold_verifications.clone()),
            backlog_max: score.backlog_max,
            departures: (game.fleet.roster().seats_under(Prefix::ROOT))
                .map(|seat| seat.stage.incarnations() - u32::from(seat.stage.is_live()))
                .sum(),
            final_by_second,
            node_cpu_us_per_spend: ratio(costs.node_cpu.as_micros() as f64, costs.spends as f64),
            wallet_cpu_us_per_payment: ratio(
                costs.wallet_cpu.as_micros() as f64,
                score.finished as f64,
            ),
            node_rss_mib_max: costs.nodes.rss_mib_max,
            node_rss_mib_mean: ratio(costs.nodes.rss_mib_sum, costs.nodes.running as f64),
            node_own_mib_max: costs.nodes.own_mib_max,
            node_disk_mib_max: costs.nodes.disk_mib_max,
            wallets_checked: score.wallets_checked,
            wallets_synced: score.wallets_synced,
            spends_reread: score.spends_reread,
            frozen_wallets,
            audit,
            faults,
            notes: notes
                .iter()
                .map(
                    |(text, count)| {
                        if *count == 1 { text.clone() } else { format!("{text} ({count} times)") }
                    },
                )
                .collect(),
        }
    }
}

/// Each count divided by `per`. Those that round to nothing are left out.
pub fn shares(kinds: Kinds, per: f64) -> BTreeMap<String, f64> {
    let share = |(name, count)| Some((name, ratio(count as f64, per).filter(|it| *it > 0.0)?));
    kinds.into_iter().filter_map(share).collect()
}

/// From `start`, to the millisecond. It may be negative.
pub fn seconds(start: Time, at: Time) -> f64 {
    ((at.0 as i64 - start.0 as i64) / 1000) as f64 / 1000.0
}

pub fn ratio(amount: f64, per: f64) -> Option<f64> {
    (per > 0.0).then(|| (amount / per * 10.0).round() / 10.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frozen_coins_explain_a_wrong_balance_only_if_they_make_it_right() {
        let of = |spendable| Event::Balance { wallet: 0, spendable, pending: 0, least: 5, most: 6 };
        let cases = [(2, 2), (2, 3), (2, 4), (2, 5), (5, 1)];
        let found = cases.map(|(spendable, frozen)| lacks_only(&of(spendable), frozen));
        assert_eq!(found, [false, true, true, false, false]);
    }
}
