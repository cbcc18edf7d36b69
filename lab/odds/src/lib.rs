//! `thistle-lab odds`: the tables of `docs/threat-model.md`.

mod freeze;
mod stall;

use clap::value_parser;
use serde::Serialize;
use thistle_capture::{Model, Tickets};
use thistle_overlay::{MachineShare, Quorum};

/// Compute, for each f, how many tickets capture a group and how often churn stalls one or freezes it for good.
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
    /// The sizes of machine, in nodes, for which to tabulate freezes. Those over --nodes are left out.
    #[arg(long, value_delimiter = ',', default_value = "1,40,156,500", value_parser = value_parser!(u32).range(1..))]
    machine_nodes: Vec<u32>,
    /// How often a year each machine loses all its disks at once, beside the churn.
    #[arg(long, default_value_t = 1)]
    machine_losses: u16,
    #[command(flatten)]
    windows: freeze::Windows,
    /// Random networks over which the median is taken.
    #[arg(long, default_value_t = Model::TRIALS, value_parser = value_parser!(u64).range(1..=255))]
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
    /// For each size of machine.
    pub freezes_per_year: Vec<Freezes>,
}

/// Cells that freeze for good in a year, if every departure loses its disk without notice.
#[derive(Debug, Serialize)]
pub struct Freezes {
    /// The nodes on each machine.
    pub machine_nodes: u32,
    /// The churn takes nodes one by one, and whole machines are lost besides.
    pub by_nodes: f64,
    /// All of the churn takes whole machines.
    pub by_machines: f64,
}

/// Prints the table as Markdown, and returns the same figures.
pub fn run(mut args: Args) -> anyhow::Result<Report> {
    let quorums =
        args.faults.iter().map(|&faults| Quorum::new(faults)).collect::<Result<Vec<_>, _>>()?;
    args.machine_nodes.retain(|nodes| *nodes <= args.nodes);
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
        let freezes = |&machine_nodes: &u32| {
            let (here, churn) = (machine_nodes as usize, churn_per_hour * 24.0 * 365.0);
            let share = MachineShare { here, elsewhere: model.nodes - here };
            let with = |node_losses, machine_losses| {
                let fleet = freeze::Fleet { quorum, groups, share, node_losses, machine_losses };
                fleet.freezes_per_year(args.windows)
            };
            let by_nodes = with(churn, args.machine_losses.into());
            Freezes { machine_nodes, by_nodes, by_machines: with(0.0, churn) }
        };
        let freezes_per_year = args.machine_nodes.iter().map(freezes).collect();
        Row { f: quorum.faults(), groups, tickets, stalls_per_day, freezes_per_year }
    };
    let rows: Vec<Row> =
        quorums.iter().zip(model.medians(&quorums, args.trials)).map(row).collect();
    print_table(&args, &rows);
    print_freezes(&rows);
    Ok(Report { violations: 0, rows })
}

fn print_table(args: &Args, rows: &[Row]) {
    let Args { days, forced_out, repair_seconds, .. } = args;
    print!(
        "| f | Groups | Tickets: at once | within {days} days | forcing out {forced_out} | both |"
    );
    repair_seconds.iter().for_each(|seconds| print!(" Stalls a day: {seconds} s |"));
    println!("\n{}|", "|---".repeat(6 + repair_seconds.len()));
    for Row { f, groups, tickets, stalls_per_day, .. } in rows {
        let Tickets { at_once, patient, forcing, both } = tickets;
        print!("| {f} | {groups} | {at_once} | {patient} | {forcing} | {both} |");
        stalls_per_day.iter().for_each(|stalls| print!(" {stalls:.1e} |"));
        println!();
    }
}

fn print_freezes(rows: &[Row]) {
    println!("\n| f | Nodes on a machine | Freezes a year: nodes go singly | whole machines go |");
    println!("{}|", "|---".repeat(4));
    for Row { f, freezes_per_year, .. } in rows {
        for Freezes { machine_nodes, by_nodes, by_machines } in freezes_per_year {
            println!("| {f} | {machine_nodes} | {by_nodes:.2e} | {by_machines:.2e} |");
        }
    }
}
