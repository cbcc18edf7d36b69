//! Served payers pay a served shop at a fixed rate. Each is the product's own program, with its own disk.

mod caller;
mod load;
mod progress;

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures_util::future::try_join_all;
use rayon::prelude::*;
use serde::Serialize;
use thistle_fleet::{Fleet, Percentiles, Plan, Usage};
use thistle_money::{Amount, WalletKeys};
use thistle_program::open_files::raise_limit;

use self::caller::Caller;
use self::load::{Load, Times, price};
use crate::real::programs::{Folder, Server};
use crate::real::{Bank, expect_balance, genesis_output};
use crate::window::rounded;

const PAYER_BALANCE: Amount = Amount(60_000 * Amount::TOKEN.0);
/// The servers learn their zones meanwhile.
const WARM_UP: Duration = Duration::from_secs(2);
/// A run is also reported in so many parts, which shows any decay.
const PARTS: u32 = 10;
/// The shop's own payments that may wait at once. A server has room for these beside 3,000 invoices.
const REFUND_CONNECTIONS: usize = 400;

/// The arguments of `shop`.
#[derive(clap::Args)]
pub struct Args {
    /// Node processes.
    #[arg(long, default_value_t = 12)]
    nodes: usize,
    /// Payments a second, each for an invoice that is first made at the shop.
    #[arg(long, value_parser = value_parser!(u32).range(1..=20_000))]
    rate: u32,
    /// How long to keep that up.
    #[arg(long, value_parser = value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// Wallets that share the paying.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=16))]
    payers: u8,
    /// Make no invoices, and send 9 payments in 10 to this many offline wallets.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000))]
    payees: u32,
    /// Serve the shop from its view key. A second server has the seed, and clears the notes.
    #[arg(long)]
    watch_only: bool,
    /// Serve a second copy from the seed, which takes no invoices. Its events and balances are checked too.
    #[arg(long, conflicts_with = "watch_only")]
    standby: bool,
    /// Payments a second that the shop makes meanwhile.
    #[arg(long, default_value_t = 0, conflicts_with = "watch_only", value_parser = value_parser!(u32).range(..=20_000))]
    pays: u32,
    /// Milliseconds added to every round trip among nodes and wallets.
    #[arg(long, default_value_t = 0)]
    rtt_ms: u16,
    /// The most requests that wait at each server.
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// The `thistle` program. By default it is beside this one.
    #[arg(long)]
    program: Option<PathBuf>,
}

/// What `shop` prints. Waits run from when a payment was due.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Sends that failed, payments that the shop did not show exactly once, wrong balances, and unknown invoices.
    pub violations: u64,
    unknown_invoices: u64,
    payments_offered: u32,
    /// From the start until the last was answered.
    sent_per_s: f64,
    /// Each wallet is asked once a second.
    incomplete_balances: u32,
    /// Until the invoice was made.
    billed_ms: Option<Percentiles>,
    /// Until the payer's API had answered too.
    saved_ms: Option<Percentiles>,
    /// Until the shop's event list showed it paid.
    final_ms: Option<Percentiles>,
    /// The median and the 99th percentile of that, for each tenth of the run.
    final_ms_by_tenth: Vec<[f64; 2]>,
    /// From when the payer had the bill until that event.
    paid_ms: Option<Percentiles>,
    /// Until the standby's event list showed it paid.
    standby_ms: Option<Percentiles>,
    /// Until the shop's API had answered one of its own payments.
    pays_ms: Option<Percentiles>,
    /// The CPU time of the one thread that keeps the shop's wallet.
    serial_us_per_payment: f64,
    shop: Cost,
    payers: Cost,
    nodes: Cost,
}

#[derive(Debug, Serialize)]
struct Cost {
    cpu_us_per_payment: f64,
    rss_mib_max: f64,
}

/// How many requests may wait at each payer. A run that falls behind opens them all.
fn payer_connections(args: &Args) -> Result<usize> {
    let (payers, wanted) = (u64::from(args.payers), u64::from(args.connections));
    let others = wanted + 1024;
    let each = raise_limit(payers * wanted + others)?.saturating_sub(others) / payers;
    ensure!(each > 0, "this process may open too few files: lower --connections");
    if each < wanted {
        eprintln!("The limit on open files leaves {each} connections for each payer.");
    }
    Ok(each as usize)
}

/// From when each payment was due. With a `part`, only the payments of that part of the run count.
fn waits(load: &Load, times: &Times, part: Option<u32>) -> Option<Percentiles> {
    let part_of = |number| (u64::from(number) * u64::from(PARTS) / u64::from(load.count)) as u32;
    let times = times.iter().filter(|(number, _)| part.is_none_or(|it| it == part_of(*number)));
    Percentiles::of(times.map(|(number, at)| *at - load.due(*number)).collect())
}

/// The payments that a copy of the shop has not shown exactly once.
fn miscounted(load: &Load, paid: &Times) -> usize {
    let shown = BTreeSet::from_iter(paid.iter().map(|(number, _)| number)).len();
    (0..load.count).filter(|it| load.is_for_shop(*it)).count() - shown + paid.len() - shown
}

/// The shop, the funded payers and any standby, and the server that clears a watch-only shop's notes.
fn make_wallets(
    args: &Args,
    fleet: &Fleet,
    scratch: &Path,
) -> Result<(Vec<Folder>, Option<Server>)> {
    let program = args.program.clone().unwrap_or(fleet.program().with_file_name("thistle"));
    let network_file = scratch.join("network.toml");
    std::fs::write(&network_file, fleet.current_network().to_toml())?;
    let create = |it: u8| Folder::create(&program, scratch.join(it.to_string()), &network_file);
    let mut folders = (0..=args.payers).map(create).collect::<Result<Vec<_>>>()?;
    let mut keeper = None;
    if args.watch_only {
        let (key, path) = (folders[0].run(&["view-key"])?, scratch.join("watcher"));
        let key = key["view_key"].as_str().context("`view-key` gave none")?;
        let watcher = Folder::make(&program, path, &network_file, "watch", key)?;
        keeper = Some(std::mem::replace(&mut folders[0], watcher).serve(fleet.program())?);
    }
    let payers = Vec::from_iter(folders[1..].iter().map(|it| it.address));
    if args.standby {
        let (words, path) = (folders[0].run(&["seed-words"])?, scratch.join("standby"));
        let words = words["seed_words"].as_str().context("`seed-words` gave none")?;
        folders.push(Folder::make(&program, path, &network_file, "restore", words)?);
    }
    Bank::open(fleet, 0)?.pay(&payers, PAYER_BALANCE)?;
    Ok((folders, keeper))
}

/// Runs the benchmark. The nodes are at the `sites` that share the `token`, or here if there is none.
pub fn run(args: &Args, sites: Vec<SocketAddr>, token: String) -> Result<Report> {
    let payer_connections = payer_connections(args)?;
    let round_trip = Duration::from_millis(args.rtt_ms.into());
    let plan = Plan::new(args.nodes, vec![genesis_output(0)]);
    let fleet = Fleet::start(Plan { round_trip, has_outsiders: true, sites, token, ..plan })?;
    let scratch = tempfile::tempdir()?;
    let (folders, _keeper) = make_wallets(args, &fleet, scratch.path())?;
    let servers = folders.iter().map(|it| it.serve(fleet.program())).collect::<Result<Vec<_>>>()?;
    let (shop, (payers, standbys)) = (&servers[0], servers[1..].split_at(args.payers.into()));
    let expect = |server: &Server, units| expect_balance(units, || server.api.get("/v1/balance"));
    payers.iter().try_for_each(|payer| expect(payer, PAYER_BALANCE.0))?;

    let network = fleet.network().id();
    let stranger = |_| WalletKeys::from_seed(&rand::random::<[u8; 32]>()).view().address(network);
    let caller = |server: &Server| Caller::new(&server.api, args.connections.into());
    let load = Arc::new(Load {
        other_payees: (0..args.payees).into_par_iter().map(|it| stranger(it).to_string()).collect(),
        start: Instant::now() + WARM_UP,
        rate: args.rate,
        count: args.rate * args.seconds,
        shop: caller(shop),
        shop_address: folders[0].address.to_string(),
        payers: payers.iter().map(|it| Caller::new(&it.api, payer_connections)).collect(),
        takings: 0.into(),
        refund_rate: args.pays,
        refund_address: stranger(0).to_string(),
        refunded: 0.into(),
        unknown: 0.into(),
        billed: Default::default(),
        shown: Default::default(),
        shown_at_standby: Default::default(),
        refunds: Default::default(),
    });
    let usage = || {
        let payers = payers.iter().fold(Usage::default(), |sum, it| sum.plus(&it.usage()));
        anyhow::Ok([shop.usage(), payers, fleet.usage()?, shop.serial_usage()])
    };
    let before = usage()?;
    let threads = (args.rate / 1500).clamp(2, 6) as usize;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let play = async {
        let is_shop = |at| at == 0 || at > payers.len();
        let ask = |(at, it)| tokio::spawn(Arc::clone(&load).ask_balances(caller(it), is_shop(at)));
        let follow =
            |it, is_standby| tokio::spawn(Arc::clone(&load).follow(caller(it), is_standby));
        tokio::try_join!(
            tokio::spawn(Arc::clone(&load).offer()),
            tokio::spawn(Arc::clone(&load).refund(Caller::new(&shop.api, REFUND_CONNECTIONS))),
            follow(shop, false),
            try_join_all(standbys.iter().map(|it| follow(it, true))),
            try_join_all(servers.iter().enumerate().map(ask)),
        )
    };
    let ((billed, sent), refunds, paid, at_standby, incomplete) = std::thread::scope(|scope| {
        let (_playing, ended) = mpsc::channel();
        scope.spawn(|| progress::tell(&load, shop, usage, ended));
        runtime.block_on(play)
    })?;
    let (after, paid) = (usage()?, paid?);
    let at_standby = at_standby.into_iter().collect::<Result<Vec<_>>>()?;

    let numbers = || 0..load.count;
    let sold = numbers().filter(|it| load.is_for_shop(*it)).map(price).sum::<u64>();
    let spent = |payer| numbers().skip(payer).step_by(payers.len()).map(price).sum::<u64>();
    let balances = (0..payers.len()).map(|payer| PAYER_BALANCE.0.saturating_sub(spent(payer)));
    let kept = sold.saturating_sub(load.refunded.load(Ordering::Relaxed));
    let balances = std::iter::once(kept).chain(balances).chain([kept]);
    let wrong = servers.iter().zip(balances).filter_map(|(it, units)| expect(it, units).err());
    let wrong = wrong.inspect(|error| eprintln!("violation: {error:#}")).count();
    let miscounted =
        at_standby.iter().chain([&paid]).map(|it| miscounted(&load, it)).sum::<usize>();
    let failed =
        load.count as usize - sent.len() + refunds.iter().filter(|it| it.is_none()).count();
    let waits = |times, part| waits(&load, times, part);
    let length = sent.iter().map(|(_, at)| *at - load.start).max().unwrap_or(Duration::MAX);
    let [shop, payers, nodes, serial] = [0, 1, 2, 3].map(|at| Cost {
        cpu_us_per_payment: (after[at].since(&before[at]).cpu / load.count).as_micros() as f64,
        rss_mib_max: after[at].rss_mib_max,
    });
    let billed_at = HashMap::<u32, Instant>::from_iter(billed.iter().copied());
    let since_billed = paid.iter().filter_map(|(number, at)| Some(*at - *billed_at.get(number)?));
    let unknown_invoices = load.unknown.load(Ordering::Relaxed);
    Ok(Report {
        violations: (failed + miscounted + wrong) as u64 + unknown_invoices,
        unknown_invoices,
        payments_offered: load.count,
        sent_per_s: rounded(sent.len() as f64 / length.as_secs_f64()),
        incomplete_balances: incomplete.into_iter().sum::<Result<u32>>()?,
        billed_ms: waits(&billed, None),
        saved_ms: waits(&sent, None),
        final_ms: waits(&paid, None),
        final_ms_by_tenth: (0..PARTS)
            .filter_map(|part| waits(&paid, Some(part)).map(|it| [it.p50.round(), it.p99.round()]))
            .collect(),
        paid_ms: Percentiles::of(since_billed.collect()),
        standby_ms: at_standby.first().and_then(|it| waits(it, None)),
        pays_ms: Percentiles::of(refunds.into_iter().flatten().collect()),
        serial_us_per_payment: serial.cpu_us_per_payment,
        shop,
        payers,
        nodes,
    })
}
