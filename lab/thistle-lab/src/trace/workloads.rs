//! The `trace` command: our own workloads, by name.

use std::io::{BufWriter, Write};

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use thistle_history::FaultKind::{
    self, Join, Kill, Leave, Lie, Partition, Pause, Retire, Rollback, Wipe,
};

use super::{
    FloodKind,
    generator::{Generator, MIN_WALLETS},
};

/// Asks for more than the premise allows, so that the runner takes as many nodes as it can.
const TWO_OF_SEVEN: f64 = 2.0 / 7.0;

/// Each payment between phones takes two wallets, and genesis holds 3,000,000.
const MAX_PHONE_PAYMENTS: u64 = 1_000_000;

/// The whole collective has 1,000 shops and 500 busy payers.
const WALLETS_PER_TOWN: u32 = 30_000;

/// Options of `trace`.
#[derive(clap::Args)]
pub struct Args {
    /// The workload.
    name: Workload,
    /// The same seed gives the same trace.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Payments a second, instead of the workload's own rate.
    #[arg(long, value_parser = value_parser!(u64).range(1..=100_000))]
    rate: Option<u64>,
    /// How long the load lasts, instead of the workload's own length. Faults keep their share of it.
    #[arg(long, value_parser = value_parser!(u64).range(1..=3600))]
    seconds: Option<u64>,
    /// Wallets in genesis. [default: 10000, or 3000000 for collective and target]
    #[arg(long, value_parser = value_parser!(u32).range(i64::from(MIN_WALLETS)..=3_000_000))]
    wallets: Option<u32>,
    #[command(flatten)]
    target: Target,
}

/// Options of `trace target`.
#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "For target")]
struct Target {
    /// How many of the fleet's machines make the one that is lost. [default: 1]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    lost_machines: Option<u16>,
    /// Add a last stage, which begins with the loss of a provider with so many machines.
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    provider_machines: Option<u16>,
    /// The seconds of each stage: RAMP,CALM,LOSS,BURST,AFTER, and then PROVIDER if there is one.
    #[arg(long, value_delimiter = ',', conflicts_with = "seconds", value_parser = value_parser!(u64).range(1..=3600))]
    stages_s: Vec<u64>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Workload {
    /// Everyday traffic with a few very busy shops and payers, and no faults.
    Calm,
    /// Payments between two phones, with all that they cost: the turn at the log, two inputs, the
    /// parent's certificate, the records, the clearing and a transport key for each wallet.
    Phones,
    /// Calm, plus wide payouts, a long chain and double spends.
    Market,
    /// Calm, with every person who is paid starting without caches.
    Cold,
    /// Calm at 1,000 payments a second, with 5% of the recipients cold and a burst to twice the rate.
    Shops,
    /// A payout to 1,000 people every second.
    Payouts,
    /// One sum handed on and on, each payment waiting for the last.
    Chain,
    /// Market, with up to 2 of each 7 killed, and later paused.
    Crashes,
    /// Market, with every node killed at once and restarted. Needs --beyond-premise.
    Blackout,
    /// Market, with up to 2 of each 7 cut off, twice, and many double spends across the cut.
    Partition,
    /// Market, with nodes that come back with empty and with old disks.
    Disks,
    /// Market, with up to 2 liars in each group.
    Liars,
    /// Market, with 3% of the nodes replaced each minute, and liars.
    Churn,
    /// The busiest hour: 1,000 payments a second, churn, and as many faulty nodes as the premise allows.
    Peak,
    /// Market, while the fleet grows to 8 times its size and shrinks back.
    Breathe,
    /// Market, with 5% of the nodes lost for good without notice.
    Loss,
    /// Calm, with one machine destroyed, then a third of the nodes replaced, then another machine
    /// destroyed. Needs --machines or --site.
    Machines,
    /// Market, with 40% of the nodes lost and restored. Needs --beyond-premise.
    Outage,
    /// Market, with an even partition and then an uneven one. Needs --beyond-premise.
    Split,
    /// Market, with one-way partitions in each direction, and then packet loss.
    OneWay,
    /// Market, with a partition that comes and goes every second.
    Flapping,
    /// Market, with every kind of fault striking while nodes join and retire. Needs --beyond-premise.
    Storm,
    /// Calm, with ten times the load for a fifth of the time.
    Surge,
    /// Calm, while junk spends, reads, notes and self-payments flood one cell in turn.
    Flood,
    /// The full size: 6,000 spends a second for 10 minutes with churn, liars and a machine lost, then
    /// steps to 6,000 payments a second and beyond. Needs --site.
    Collective,
    /// The goal: 6,000 payments a second for 10 minutes, 30% of them to one shop, with churn, liars and
    /// a machine destroyed, then twice as many for a minute. Needs --site or --machines.
    Target,
}

impl Workload {
    /// Payments a second, and seconds.
    fn size(self) -> (u64, u64) {
        match self {
            Self::Phones => (15, 60),
            Self::Churn => (500, 600),
            Self::Peak | Self::Shops => (1000, 60),
            Self::Machines => (200, 300),
            Self::Collective => (3000, 600),
            Self::Target => (6000, 600),
            Self::Breathe => (100, 240),
            Self::Storm => (200, 90),
            Self::Flood => (200, 60),
            Self::Chain | Self::Payouts => (50, 20),
            _ => (500, 30),
        }
    }

    fn add_load(self, trace: &mut Generator, rate: u64, options: &Target) {
        let (length_ms, per_second) = (trace.length_ms, rate as f64);
        match self {
            Self::Chain => return trace.chain(rate * length_ms / 1000),
            Self::Phones => return trace.phones(per_second),
            Self::Collective => return collective(trace, rate),
            Self::Target => return target(trace, rate, options),
            Self::Shops => {
                // People are the recipients of 45% of the payments.
                let cold_share = 0.05 / 0.45;
                trace.market(per_second, 0, length_ms, cold_share);
                return trace.market(per_second, length_ms / 2, length_ms * 2 / 3, cold_share);
            }
            Self::Cold => return trace.market(per_second, 0, length_ms, 1.0),
            _ => trace.market(per_second, 0, length_ms, 0.0),
        }
        match self {
            Self::Calm | Self::Flood | Self::Machines => {}
            Self::Peak => trace.double_spends(500),
            Self::Payouts => trace.payouts(1000, 1000),
            Self::Surge => trace.market(9.0 * per_second, length_ms / 5, length_ms * 2 / 5, 0.0),
            _ => {
                trace.payouts((rate as usize / 5).max(2), 5000);
                trace.chain(length_ms / 500);
                trace.double_spends(if matches!(self, Self::Partition | Self::Split) {
                    100
                } else {
                    500
                });
            }
        }
    }

    fn add_faults(self, trace: &mut Generator) {
        match self {
            Self::Calm
            | Self::Phones
            | Self::Market
            | Self::Cold
            | Self::Shops
            | Self::Payouts
            | Self::Chain
            | Self::Surge => {}
            Self::Collective | Self::Target => trace.fault(0, Lie, 0.01),
            Self::Crashes => {
                trace.outage([15, 45], Kill, TWO_OF_SEVEN);
                trace.outage([60, 90], Pause, TWO_OF_SEVEN);
            }
            Self::Flood => {
                trace.flood([10, 25], FloodKind::JunkSpends, 10_000);
                trace.flood([30, 45], FloodKind::Reads, 50_000);
                trace.flood([50, 65], FloodKind::Notes, 10_000);
                trace.flood([70, 85], FloodKind::SelfPayments, 2_000);
            }
            Self::Blackout => trace.outage([40, 50], Kill, 1.0),
            Self::Partition => {
                trace.outage([10, 45], Partition, TWO_OF_SEVEN);
                trace.outage([60, 95], Partition, TWO_OF_SEVEN);
            }
            Self::Disks => {
                trace.fault(25, Wipe, 0.1);
                trace.fault(65, Rollback, 0.1);
            }
            Self::Liars => trace.fault(0, Lie, TWO_OF_SEVEN),
            Self::Churn => {
                trace.fault(0, Lie, 0.05);
                trace.churn(0.01, 20_000);
            }
            Self::Peak => {
                trace.fault(0, Lie, 0.05);
                trace.churn(0.01, 20_000);
                trace.outage([25, 75], Kill, TWO_OF_SEVEN);
            }
            Self::Breathe => {
                for step in 0..14 {
                    trace.fault(2 + 3 * step, Join, 0.48);
                    trace.fault(55 + 3 * step, Retire, 0.48);
                }
                trace.fault(44, Join, 0.28);
                trace.fault(97, Retire, 0.28);
            }
            Self::Loss => trace.fault(30, Leave, 0.05),
            Self::Machines => {
                trace.destroy_machine(10);
                for step in 0..11 {
                    trace.fault(35 + 2 * step, Join, 0.03);
                    trace.fault(36 + 2 * step, Retire, 0.03);
                }
                trace.destroy_machine(70);
            }
            Self::Outage => trace.outage([25, 60], Kill, 0.4),
            Self::Split => {
                trace.outage([15, 40], Partition, 0.5);
                trace.outage([60, 85], Partition, 0.3);
            }
            Self::OneWay => {
                trace.outage([10, 35], FaultKind::Mute, TWO_OF_SEVEN);
                trace.outage([45, 70], FaultKind::Deafen, TWO_OF_SEVEN);
                trace.fault(75, FaultKind::Loss, 0.05);
                trace.fault(95, FaultKind::Loss, 0.0);
            }
            Self::Flapping => {
                for at_ms in (1000..trace.length_ms).step_by(2000) {
                    trace.fault_at(at_ms, Partition, TWO_OF_SEVEN);
                    trace.fault_at(at_ms + 1000, FaultKind::Heal, 0.0);
                }
            }
            Self::Storm => {
                let blows = [
                    (Kill, 0.4),
                    (Partition, 0.5),
                    (Pause, 0.3),
                    (FaultKind::Mute, 0.3),
                    (Kill, 1.0),
                ];
                for (round, (kind, fraction)) in (0..).zip(blows) {
                    let percent = 5 + 18 * round;
                    let at_ms = trace.length_ms * percent / 100;
                    trace.fault_at(at_ms.saturating_sub(500), Join, 0.1);
                    trace.fault_at(at_ms.saturating_sub(50), Retire, 0.1);
                    trace.outage([percent, percent + 6], kind, fraction);
                }
            }
        }
    }
}

/// The trace's length is that of the hold. The ramp before it lets wallets find their first groups.
fn collective(trace: &mut Generator, rate: u64) {
    let (hold_ms, mut at_ms) = (trace.length_ms, 0);
    for (name, percent, thirtieths) in [
        ("ramp", 50, 1),
        ("hold", 100, 30),
        ("step", 150, 1),
        ("step", 210, 3),
        ("step", 270, 2),
        ("step", 350, 2),
    ] {
        let (per_second, until_ms) = (rate * percent / 100, at_ms + hold_ms * thirtieths / 30);
        trace.stage(at_ms, format!("{name} {per_second}/s"));
        trace.market(per_second as f64, at_ms, until_ms, 0.01);
        at_ms = until_ms;
    }
    // Churn stops before the last steps, or the run would end with a wait for an eviction.
    trace.length_ms = hold_ms * 35 / 30;
    trace.churn(0.03 / 240.0, 15_000);
    trace.length_ms = at_ms;
    trace.lose_machine(hold_ms * 2 / 5, hold_ms * 3 / 5);
    trace.payouts((rate as usize / 5).max(2), 30_000);
    trace.chain(at_ms / 2000);
    trace.double_spends(500);
}

/// The name of each stage, its load in percent, and its length in thirtieths of the trace's.
const TARGET_STAGES: [(&str, u32, u64); 6] = [
    ("ramp", 50, 1),
    ("calm", 100, 15),
    ("loss", 100, 15),
    ("burst", 200, 3),
    ("after", 100, 3),
    ("provider", 100, 12),
];

impl Target {
    fn stages(&self) -> &'static [(&'static str, u32, u64)] {
        &TARGET_STAGES[..TARGET_STAGES.len() - usize::from(self.provider_machines.is_none())]
    }
}

/// The trace's length is that of the calm and the loss together.
fn target(trace: &mut Generator, rate: u64, options: &Target) {
    let (part_ms, mut at_ms, mut starts_ms) = (trace.length_ms / 30, 0, Vec::new());
    for (stage, &(name, percent, parts)) in options.stages().iter().enumerate() {
        let length_ms = options.stages_s.get(stage).map_or(part_ms * parts, |it| it * 1000);
        trace.stage(at_ms, name.to_owned());
        trace.sale(rate as f64 * f64::from(percent) / 100.0, at_ms..at_ms + length_ms, 0.01);
        starts_ms.push(at_ms);
        at_ms += length_ms;
    }
    let [_, calm_ms, loss_ms, burst_ms, ..] = starts_ms[..] else {
        unreachable!("there are at least five stages")
    };
    // Churn stops before the burst, or the run would end with a wait for an eviction.
    trace.length_ms = burst_ms;
    trace.churn(0.03 / 120.0, 30_000);
    trace.length_ms = at_ms;
    trace.payday(calm_ms + (loss_ms - calm_ms) * 7 / 15, (rate as usize * 20 / 3).min(40_000));
    trace.destroy_machines_at(loss_ms, options.lost_machines.unwrap_or(1));
    if let Some((machines, at_ms)) = options.provider_machines.zip(starts_ms.last()) {
        trace.destroy_provider_at(*at_ms, machines);
    }
    trace.chain(at_ms / 2000);
    trace.double_spends(500);
}

/// Prints the workload as a trace.
pub fn run(args: &Args, output: impl Write) -> Result<()> {
    let (rate, seconds) = args.name.size();
    let (rate, seconds) = (args.rate.unwrap_or(rate), args.seconds.unwrap_or(seconds));
    ensure!(
        !matches!(args.name, Workload::Phones) || rate * seconds <= MAX_PHONE_PAYMENTS,
        "for phones, --rate times --seconds may be at most {MAX_PHONE_PAYMENTS}"
    );
    let (target, stages) = (&args.target, args.target.stages().len());
    ensure!(
        matches!(args.name, Workload::Target) || *target == Target::default(),
        "--lost-machines, --provider-machines and --stages-s are only for target"
    );
    ensure!(
        [0, stages].contains(&target.stages_s.len()),
        "--stages-s needs {stages} numbers, one for each stage"
    );
    let is_collective = matches!(args.name, Workload::Collective | Workload::Target);
    let wallets = args.wallets.unwrap_or(if is_collective { 3_000_000 } else { 10_000 });
    let towns = if is_collective { wallets.div_ceil(WALLETS_PER_TOWN) } else { 1 };
    let mut trace = Generator::new(args.seed, wallets, towns, seconds);
    args.name.add_load(&mut trace, rate, target);
    args.name.add_faults(&mut trace);
    let mut output = BufWriter::new(output);
    for line in trace.finish() {
        writeln!(output, "{}", serde_json::to_string(&line)?)?;
    }
    Ok(output.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::Trace;

    fn print(name: Workload, seed: u64) -> Vec<u8> {
        let mut output = Vec::new();
        run(
            &Args {
                name,
                seed,
                rate: Some(100),
                seconds: Some(20),
                wallets: Some(1000),
                target: Target::default(),
            },
            &mut output,
        )
        .unwrap();
        output
    }

    #[test]
    fn every_workload_is_a_valid_trace_that_depends_only_on_its_seed() {
        for &name in Workload::value_variants() {
            let text = print(name, 1);
            let trace =
                Trace::read(&text[..]).unwrap_or_else(|error| panic!("{name:?}: {error:#}"));
            assert!(trace.payments.len() > 1800 && trace.unknown_fields.is_empty(), "{name:?}");
            assert!(text == print(name, 1), "{name:?}");
        }
        assert!(print(Workload::Market, 1) != print(Workload::Market, 2));
    }

    #[test]
    fn the_target_has_its_skew_in_a_crowd_of_any_size() {
        for (wallets, towns) in [(1000, 1), (3_000_000, 100)] {
            let mut trace = Generator::new(1, wallets, towns, 10);
            trace.sale(2000.0, 0..10_000, 0.0);
            let parties = Vec::from_iter(trace.finish().filter_map(|line| match line {
                crate::trace::Line::Pay { from, to, .. } => Some((from, to[0].0)),
                _ => None,
            }));
            let to_shop = parties.iter().filter(|(_, to)| *to == 0).count();
            let from_payer = parties.iter().filter(|(from, _)| *from == 10 * towns).count();
            assert!((19_500..20_500).contains(&parties.len()), "{}", parties.len());
            assert!((5800..6200).contains(&to_shop), "{to_shop}");
            assert!((900..1100).contains(&from_payer), "{from_payer}");
        }
    }

    #[test]
    fn the_target_can_end_with_a_lost_provider_whose_machines_are_not_the_lost_ones() {
        let print = |name, stages_s: &[u64]| {
            let (lost_machines, provider_machines) = (Some(2), Some(32));
            let target = Target { lost_machines, provider_machines, stages_s: stages_s.to_vec() };
            let args =
                Args { name, seed: 1, rate: Some(9), seconds: None, wallets: Some(999), target };
            let mut output = Vec::new();
            run(&args, &mut output).and_then(|()| Trace::read(&output[..]))
        };
        let trace = print(Workload::Target, &[1, 2, 3, 4, 5, 6]).unwrap();
        let starts = Vec::from_iter(trace.stages.iter().map(|(at, _)| at.as_secs()));
        let losses = trace.faults.iter().filter(|it| it.machines > 0);
        let losses = Vec::from_iter(losses.map(|it| (it.at.as_secs(), it.machines)));
        assert_eq!(starts, [0, 1, 3, 6, 10, 15]);
        assert_eq!((losses, trace.provider), (vec![(3, 2), (15, 32)], Some(2..34)));
        assert!(print(Workload::Target, &[1; 5]).is_err() && print(Workload::Calm, &[]).is_err());
    }

    #[test]
    fn one_shop_takes_over_a_tenth_of_all_payments() {
        let trace = Trace::read(&print(Workload::Calm, 1)[..]).unwrap();
        let to_shop = trace.payments.iter().filter(|payment| payment.to[0].0 == 0).count();
        assert!(to_shop * 10 > trace.payments.len());
    }
}
