//! `thistle-lab odds`: the tables of `docs/threat-model.md`.

mod stall;

use clap::value_parser;
use serde::Serialize;
use thistle_capture::{Model, Tickets};
use thistle_overlay::Quorum;

/// Compute, for each f, how many tickets capture a group and how often churn stalls one.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// Honest nodes.
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(100..=1_000_000))]
    nodes: u32,
    /// The values of f to tabulate.
    #[arg(long, value_delimiter = ',', default_value = "1,2,3,4,6,10")]
    faults: Vec<u8>,
    /// Percent of honest nodes replaced each hour.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=15))]
    churn_percent: u8,
    /// How long a patient attacker waits for honest neighbours to leave.
    #[arg(long, default_value_t = Model::DAYS, value_parser = value_parser!(u32).range(..=3_650))]
    days: u32,
    /// How many honest neighbours an attacker can keep offline until they are evicted.
    #[arg(long, default_value_t = Model::FORCED_OUT)]
    forced_out: u8,
    /// Times from an unannounced loss to full repair, in seconds.
    #[arg(long, value_delimiter = ',', default_value = "30,120,600")]
    repair_seconds: Vec<u16>,
    /// Random networks over which the median is taken.
    #[arg(long, default_value_t = 31, value_parser = value_parser!(u64).range(1..=255))]
    trials: u64,
}

/// What `odds` found.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Always 0, since nothing is run that could break a promise.
    pub violations: u64,
    /// One for each `f`.
    pub rows: Vec<Row>,
}

/// The odds for one group size.
#[derive(Debug, Serialize)]
pub struct Row {
    /// Liars tolerated in a group.
    pub f: usize,
    /// Distinct groups among the honest nodes.
    pub groups: usize,
    /// The tickets that give an even chance of `f+1` seats in some group.
    pub tickets: Tickets,
    /// Groups a day that lose `f+1` members at once, for each repair time.
    pub stalls_per_day: Vec<f64>,
}

/// Prints the table as Markdown, and returns the same figures.
pub fn run(args: Args) -> anyhow::Result<Report> {
    let quorums =
        args.faults.iter().map(|&faults| Quorum::new(faults)).collect::<Result<Vec<_>, _>>()?;
    let churn_per_hour = f64::from(args.churn_percent) / 100.0;
    let model = Model {
        nodes: args.nodes as usize,
        churn_per_hour,
        days: args.days,
        forced_out: args.forced_out,
    };
    let row = |(&quorum, tickets): (&Quorum, Tickets)| {
        let groups = stall::distinct_groups(model.nodes, quorum);
        let stalls =
            |&seconds: &u16| stall::per_day(groups, quorum, churn_per_hour, seconds.into());
        let stalls_per_day = args.repair_seconds.iter().map(stalls).collect();
        Row { f: quorum.faults(), groups, tickets, stalls_per_day }
    };
    let rows: Vec<Row> =
        quorums.iter().zip(model.medians(&quorums, args.trials)).map(row).collect();
    print_table(&args, &rows);
    Ok(Report { violations: 0, rows })
}

fn print_table(args: &Args, rows: &[Row]) {
    let Args { days, forced_out, repair_seconds, .. } = args;
    print!(
        "| f | Groups | Tickets: at once | within {days} days | forcing out {forced_out} | both |"
    );
    repair_seconds.iter().for_each(|seconds| print!(" Stalls a day: {seconds} s |"));
    println!("\n{}|", "|---".repeat(6 + repair_seconds.len()));
    for Row { f, groups, tickets, stalls_per_day } in rows {
        let Tickets { at_once, patient, forcing, both } = tickets;
        print!("| {f} | {groups} | {at_once} | {patient} | {forcing} | {both} |");
        stalls_per_day.iter().for_each(|stalls| print!(" {stalls:.1e} |"));
        println!();
    }
}
