//! Passes many seats through a small fleet, to see whether it slows down with age.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::value_parser;
use serde::Serialize;
use thistle_fleet::{Fleet, Plan, Traffic};
use thistle_history::FaultKind;

use crate::window::rounded;

/// Longer than a leaver waits for zones in which it holds nothing.
const STEP_LIMIT: Duration = Duration::from_secs(300);

/// The arguments of `turnover`.
#[derive(clap::Args)]
pub struct Args {
    /// Node processes between two waves.
    #[arg(long, default_value_t = 14)]
    nodes: usize,
    /// How many nodes join in all. As many retire, the oldest first.
    #[arg(long, default_value_t = 1500, value_parser = value_parser!(u32).range(1..=50_000))]
    seats: u32,
    /// How many join at once, and then retire at once.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=100))]
    wave: u32,
    /// The first and the last so many seats are compared.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(2..))]
    window: u32,
    /// Nodes come and go without waiting their turn. That wait is most of the time otherwise, and
    /// would hide work that grows.
    #[arg(long)]
    hasty: bool,
}

const KINDS_TOLD: usize = 8;
/// Marks are taken this often in a window.
const MARKS_PER_WINDOW: u32 = 2;

/// Some waves in a row.
#[derive(Debug, Serialize)]
pub struct Stretch {
    seats_per_s: f64,
    /// Of all nodes, for one join and one retirement.
    cpu_ms_per_seat: f64,
    sent_kib_per_seat: f64,
    /// The commonest kinds of message, each with its count for a seat.
    most_sent: Vec<(String, u64)>,
}

/// What `turnover` prints.
#[derive(Debug, Serialize)]
pub struct Report {
    /// 1 if a node crashed, failed to join or did not exit. The run ends there.
    violations: u64,
    /// How many passed through.
    seats: u32,
    first: Stretch,
    last: Stretch,
    /// The last stretch's rate over the first's.
    ratio: f64,
    slowest_wave_s: f64,
    node_rss_mib_max: f64,
    node_disk_mib_max: f64,
}

/// The totals so far. Taking them reads every store, so it is done seldom.
struct Mark {
    seats: u32,
    at: Instant,
    cpu: Duration,
    sent: Traffic,
}

impl Mark {
    fn take(fleet: &Fleet, seats: u32) -> Result<Self> {
        let usage = fleet.usage()?;
        Ok(Self { seats, at: Instant::now(), cpu: usage.cpu, sent: usage.sent })
    }

    fn since(&self, start: &Self) -> Stretch {
        let seats = f64::from(self.seats - start.seats);
        let per_seat = |(kind, count): (&String, &u64)| {
            let before = start.sent.kinds.get(kind).copied().unwrap_or(0);
            (kind.clone(), (count.saturating_sub(before) as f64 / seats) as u64)
        };
        let mut most_sent: Vec<_> = self.sent.kinds.iter().map(per_seat).collect();
        most_sent.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        most_sent.truncate(KINDS_TOLD);
        Stretch {
            most_sent,
            seats_per_s: rounded(seats / (self.at - start.at).as_secs_f64()),
            cpu_ms_per_seat: rounded(
                self.cpu.saturating_sub(start.cpu).as_secs_f64() * 1e3 / seats,
            ),
            sent_kib_per_seat: rounded(
                self.sent.totals.bytes.saturating_sub(start.sent.totals.bytes) as f64
                    / 1024.0
                    / seats,
            ),
        }
    }
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let plan = Plan::new(args.nodes, Vec::new());
    let fleet = Fleet::start(Plan { joiners: args.seats as usize, is_hasty: args.hasty, ..plan })?;
    fleet.stop_on_signal()?;
    let mut members: VecDeque<_> = fleet.roster().live().iter().map(|seat| seat.key).collect();
    let mut replace = |count: usize| {
        members.extend(fleet.join(count)?);
        fleet.wait_until(STEP_LIMIT, "the joiners are sealed", Fleet::is_settled)?;
        fleet.strike(FaultKind::Retire, &Vec::from_iter(members.drain(..count)))?;
        fleet.wait_until(STEP_LIMIT, "the leavers have exited", Fleet::is_settled)
    };
    let (mut marks, mut seats, mut violations) = (vec![Mark::take(&fleet, 0)?], 0, 0);
    let (step, mut slowest) = (args.window / MARKS_PER_WINDOW, Duration::ZERO);
    while seats < args.seats {
        let (count, started) = (args.wave.min(args.seats - seats), Instant::now());
        if let Err(error) = replace(count as usize) {
            eprintln!("after {seats} seats: {error:#}");
            violations = 1;
            break;
        }
        (seats, slowest) = (seats + count, slowest.max(started.elapsed()));
        let before = &marks[marks.len() - 1];
        if seats - before.seats >= step || seats == args.seats {
            let mark = Mark::take(&fleet, seats)?;
            eprintln!("{seats} seats: {:?}", mark.since(before));
            marks.push(mark);
        }
    }
    let (start, end) = (&marks[0], &marks[marks.len() - 1]);
    let first = marks.iter().find(|mark| mark.seats >= args.window).unwrap_or(end).since(start);
    let last = marks.iter().rfind(|mark| end.seats - mark.seats >= args.window);
    let last = end.since(last.unwrap_or(start));
    let usage = fleet.usage()?;
    Ok(Report {
        violations,
        seats,
        ratio: rounded(last.seats_per_s / first.seats_per_s),
        first,
        last,
        slowest_wave_s: rounded(slowest.as_secs_f64()),
        node_rss_mib_max: rounded(usage.rss_mib_max),
        node_disk_mib_max: rounded(usage.disk_mib_max),
    })
}
