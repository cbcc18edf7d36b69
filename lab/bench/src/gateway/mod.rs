//! What a gateway adds to a payment, and whether one holds thousands of wallets.

mod crowd;
mod rush;

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::value_parser;
use serde::Serialize;
use thistle_client::Client;
use thistle_daemon::{GatewaySettings, GatewayStatus, control};
use thistle_fleet::{Fleet, Percentiles, Plan, Side};
use thistle_money::{Amount, Source, WalletKeys};
use thistle_protocol::{GatewayUrl, Network};
use thistle_runtime::Driver;
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payee, Payment, Recipient, Seed, Wallet};

use self::crowd::Crowd;
pub use self::rush::Rush;
use crate::real::{Bank, genesis_output};
use crate::window::rounded;

const PRICE: Amount = Amount(1000);
const PATIENCE: Duration = Duration::from_secs(60);
/// Between one pair's payments, so that each finds the wallets at rest.
const PAUSE: Duration = Duration::from_millis(500);
/// Three ways, timed up to three times. Genesis funds each one's payer, and then the bank.
const PAYERS: u32 = 9;
const RECIPIENTS_PER_PAYMENT: usize = 100;

/// The arguments of `gateway`.
#[derive(clap::Args)]
pub struct Args {
    /// Node processes, of which one offers a gateway.
    #[arg(long, default_value_t = 12)]
    nodes: usize,
    /// Wallets that stay online through it, each on its own connection, and are each paid at the end.
    #[arg(long, default_value_t = 5000, value_parser = value_parser!(u16).range(..=20_000))]
    wallets: u16,
    /// Payments timed in each way, before those wallets come and beside them.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u64).range(1..=10_000))]
    payments: u64,
    /// Milliseconds of every round trip to a node, from a node, a wallet or the gateway.
    #[arg(long, default_value_t = 0)]
    rtt_ms: u16,
    /// Milliseconds of the round trip from a timed wallet to the gateway.
    #[arg(long, default_value_t = 0)]
    hop_ms: u16,
    /// The gateway's `max_mbit_per_s`, if not its default.
    #[arg(long)]
    mbit_per_s: Option<NonZeroU16>,
    /// At the very end, pays the wallets in turn for a minute, so many times a second.
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    rush_per_s: Option<u16>,
}

/// What `gateway` prints.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Wallets that did not see exactly their payment, and nodes that crashed.
    pub violations: usize,
    /// Payments through an empty gateway.
    pub alone: Ways,
    /// The same while it holds the wallets.
    pub crowded: Ways,
    /// Wallets that saw their payment, on the connection that they began with.
    pub wallets_paid: usize,
    /// From the first of those payments until all were seen, or until two minutes after the last was made.
    pub payday_s: f64,
    /// What the gateway forwarded meanwhile.
    pub payday_bytes: u64,
    /// What `--rush-per-s` showed.
    pub rush: Option<Rush>,
    /// What the gateway forwarded during `crowded`, both ways together.
    pub crowded_mbit_per_s: f64,
    /// The gateway's status at the end.
    pub gateway: GatewayStatus,
    /// The largest node's memory before the wallets came, and at the end.
    pub node_rss_mib_max: [f64; 2],
    /// The machine's load over the last 1, 5 and 15 minutes.
    pub load_average: Vec<f64>,
}

/// From the start of a payment until its recipient can spend it. The three ways run side by side.
#[derive(Debug, Serialize)]
pub struct Ways {
    /// Both wallets use UDP.
    pub udp_ms: Option<Percentiles>,
    /// The same with the hop added to each round trip: what a gateway that cost nothing would give.
    pub udp_with_hop_ms: Option<Percentiles>,
    /// Both use the gateway.
    pub gateway_ms: Option<Percentiles>,
}

/// Runs the benchmark.
pub fn run(args: &Args) -> Result<Report> {
    let funds = |number| {
        let keys = WalletKeys::from_seed(&seed(number).0);
        keys.view().own_output(Source::Genesis, number, Amount(100 * Amount::TOKEN.0))
    };
    let outputs = (0..PAYERS).map(funds).chain([genesis_output(PAYERS)]).collect();
    let round_trip = Duration::from_millis(args.rtt_ms.into());
    let mut offered = None;
    let fleet =
        Fleet::start_with(Plan { round_trip, ..Plan::new(args.nodes, outputs) }, |_, nodes| {
            let node = offered.insert(nodes[0].clone());
            let usual = GatewaySettings::new(SocketAddr::new(node.peer().address.ip(), 0));
            // The timed wallets need a place too.
            let max_connections = (args.wallets + 1).try_into()?;
            let max_mbit_per_s = args.mbit_per_s.unwrap_or(usual.max_mbit_per_s);
            Ok(node.set_gateway(GatewaySettings { max_connections, max_mbit_per_s, ..usual })?)
        })?;
    fleet.stop_on_signal()?;
    let node = offered.context("no node offers a gateway")?;
    let status = || control::status(node.path())?.gateway.context("the node has no gateway");
    let address = status()?.address.context("the gateway has stopped")?;
    let network = fleet.network().clone().with_gateways(&[GatewayUrl::plain(address)])?;

    let (alone, rss_mib) = (time_ways(args, &fleet, &network, 0)?, fleet.usage()?.rss_mib_max);
    let crowd = Crowd::gather(&network, address, args.wallets)?;
    let bytes = || status().map(|it| it.forwarded_bytes + it.returned_bytes);
    let (start, bytes_before) = (Instant::now(), bytes()?);
    let crowded = time_ways(args, &fleet, &network, 3)?;
    let bits_per_s = 8.0 * (bytes()? - bytes_before) as f64 / start.elapsed().as_secs_f64();
    let mut bank = Bank::open(&fleet, PAYERS)?;
    let (start, bytes_before) = (Instant::now(), bytes()?);
    crowd.addresses.chunks(RECIPIENTS_PER_PAYMENT).try_for_each(|some| bank.pay(some, PRICE))?;
    let unpaid = || usize::from(args.wallets) - crowd.paid();
    // Those that are left count as violations.
    let _ = fleet.wait_until(2 * PATIENCE, "every wallet is paid", |_| unpaid() == 0);
    let (wallets_paid, unpaid) = (crowd.paid(), unpaid());
    let (payday, payday_bytes) = (start.elapsed(), bytes()? - bytes_before);
    let after = || time_ways(args, &fleet, &network, 6);
    let rush = |per_s: u16| rush::run(&fleet, (&mut bank, &crowd), per_s.into(), after);
    let rush = args.rush_per_s.filter(|_| unpaid == 0 && args.wallets > 0).map(rush).transpose()?;
    Ok(Report {
        violations: unpaid + rush.as_ref().map_or(0, |it| it.unseen) + fleet.crashes().len(),
        alone,
        crowded,
        wallets_paid,
        payday_s: rounded(payday.as_secs_f64()),
        payday_bytes,
        rush,
        crowded_mbit_per_s: rounded(bits_per_s / 1e6),
        gateway: status()?,
        node_rss_mib_max: [rss_mib, fleet.usage()?.rss_mib_max],
        load_average: std::fs::read_to_string("/proc/loadavg")?
            .split(' ')
            .take(3)
            .flat_map(str::parse)
            .collect(),
    })
}

fn seed(number: u32) -> Seed {
    Seed::generate(thistle_crypto::hash("thistle-lab/gateway", &number).0)
}

fn open_wallet(client: Client, number: u32) -> Result<Wallet> {
    let wallet =
        Wallet::open(client, Box::new(MemoryStore::new()), &seed(number), Config::default())?;
    wallet.go_online();
    Ok(wallet)
}

fn time_ways(args: &Args, fleet: &Fleet, network: &Network, first_payer: u32) -> Result<Ways> {
    let time = |way: u32| {
        let (mut driver, mut host) = if way == 2 {
            Driver::host_without_udp(network)?
        } else {
            fleet.connect(Side::Main)?
        };
        // The lab delays what arrives, so the whole hop is added on the way back.
        let hop = Duration::from_millis(if way == 0 { 0 } else { args.hop_ms.into() });
        let delay = fleet.conditions().delay + hop;
        // TCP gives no time of arrival, so a driver that put off reading would add that to the delay.
        driver.set_link(Box::new(move |_| Some(delay)), Duration::ZERO);
        let payments = time_payments(fleet, host.client(), first_payer + way, args.payments);
        driver.block_on(&mut host, payments)?.map(Percentiles::of)
    };
    let [udp, with_hop, gateway] = thread::scope(|scope| {
        let ways = [0, 1, 2].map(|way| scope.spawn(move || time(way)));
        ways.map(|way| way.join().map_err(|_| anyhow!("a payer panicked"))?)
    });
    Ok(Ways { udp_ms: udp?, udp_with_hop_ms: with_hop?, gateway_ms: gateway? })
}

async fn time_payments(
    fleet: &Fleet,
    client: Client,
    number: u32,
    count: u64,
) -> Result<Vec<Duration>> {
    let (payer, payee) =
        (open_wallet(client.clone(), number)?, open_wallet(client.clone(), PAYERS + number)?);
    let coin = fleet.genesis().output(number);
    let coin = coin.and_then(|(input, origin)| payer.view_keys().own_coin(input, origin));
    payer.import_coin(coin.context("genesis does not fund a payer")?)?;
    let mut waits = Vec::new();
    for paid in 1..=count + 1 {
        client.sleep(PAUSE).await;
        let to = Recipient {
            payee: Payee::Address(payee.address()),
            amount: PRICE,
            memo: String::new(),
        };
        let (start, send) =
            (Instant::now(), payer.send(Payment { id: None, recipients: vec![to] }));
        let receive = async {
            while payee.balance().spendable.0 != paid * PRICE.0 {
                payee.next_entries(payee.last_sequence(), 1).await?;
            }
            Ok(start.elapsed())
        };
        let both = client.timeout(PATIENCE, futures_util::future::try_join(send, receive));
        waits.push(both.await.context("a timed payment never became final")??.1);
    }
    // The first finds the routes.
    Ok(waits.split_off(1))
}
