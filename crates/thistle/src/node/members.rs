//! `thistle node members`: the roster as a payout file.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_daemon::{NodeDirectory, SeatAges, control};
use thistle_money::{Amount, Deposit, MAX_MEMO_BYTES};
use thistle_overlay::{Position, Roster, Seat, Stage};
use thistle_program::output::{Format, notice};
use thistle_protocol::{Reply, Request};
use thistle_runtime::Driver;

/// Members asked at once, and how long each may take.
const WINDOW: usize = 512;
const PATIENCE: Duration = Duration::from_secs(5);
/// A silent node that is no member stops no payroll, since it may be dead. So a bad link gets more chances.
const ROUNDS_FOR_OUTSIDERS: usize = 4;
/// Of a node's key, in a memo.
const KEY_DIGITS: usize = 16;
const MAX_ID_BYTES: usize = MAX_MEMO_BYTES - "payout  for node ".len() - KEY_DIGITS;
const AGE_UNITS: [(char, u64); 4] = [('d', 86_400), ('h', 3600), ('m', 60), ('s', 1)];

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle node members --dir node --amount 2.5 --id 2027-03 > payout.csv
  thistle wallet --dir treasury payout payout.csv --id 2027-03

Each member is asked for its payout address, and so is each node that stands aside for others on its
machine. Those that give none are named on standard error, and so are nodes that were evicted or are joining.
If a member does not answer, it writes nothing and exits 1, since the fault may lie in this machine's link.")]
pub struct Args {
    /// What each member is to get, in tokens
    #[arg(long, value_name = "TOKENS", default_value = "1")]
    amount: Amount,
    /// The payout's --id, which each row's memo then names beside its node
    #[arg(long, value_name = "KEY", value_parser = parse_id)]
    id: Option<String>,
    /// Leave out the seats that this node has known for less than this, such as 30d, 12h, 5m or 90s
    #[arg(long, value_name = "AGE", value_parser = parse_age, default_value = "0s")]
    min_age: Duration,
    /// Leave out the nodes that stand aside, which serve nobody
    #[arg(long)]
    serving: bool,
    /// Leave out the members that do not answer, and whoever stands aside where no zone does
    #[arg(long)]
    skip_silent: bool,
}

fn parse_id(text: &str) -> Result<String, String> {
    let fits = (1..=MAX_ID_BYTES).contains(&text.len()) && !text.contains(char::is_control);
    let rule = || format!("to fit a memo, it is 1 to {MAX_ID_BYTES} bytes on one line");
    fits.then(|| text.to_owned()).ok_or_else(rule)
}

fn parse_age(text: &str) -> Result<Duration, &'static str> {
    let seconds = |(unit, length): (char, u64)| {
        text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(length)
    };
    let age = AGE_UNITS.into_iter().find_map(seconds).map(Duration::from_secs);
    age.ok_or("give a whole number of days, hours, minutes or seconds, such as 30d, 12h, 5m or 90s")
}

/// Rounded down to its largest unit.
fn show_age(age_s: u64) -> String {
    let (unit, length) = AGE_UNITS.into_iter().find(|it| age_s >= it.1).unwrap_or(('s', 1));
    format!("{}{unit}", age_s / length)
}

#[derive(Serialize)]
struct Member {
    key: PublicKey,
    address: std::net::SocketAddr,
    /// If not, its payout address is unknown.
    answered: bool,
    payout_address: Option<Deposit>,
    #[serde(skip)]
    position: Position,
    /// How long this node has known the seat.
    age_s: u64,
    /// It runs, and leaves its groups to members on its machine.
    stands_aside: bool,
    /// It is a member, and has answered.
    serves: bool,
}

/// A seat that is no member now, and may be one at any moment.
#[derive(Serialize)]
struct Away {
    key: PublicKey,
    address: std::net::SocketAddr,
    state: &'static str,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let node = NodeDirectory::open(directory)?;
    let (network, providers) = (node.network()?, node.config().read_providers()?);
    if let Some(why) = control::status(directory)?.node.waiting_for {
        bail!("the members are unknown, since this node has not started: {why}");
    }
    let (listing, ages) = (control::members(directory)?, SeatAges::read(directory)?);
    ensure!(
        ages.longest() >= args.min_age,
        "this node has watched the seats for only {}, so it cannot tell which are older than \
         --min-age; lower that, or ask a node that has run for longer",
        show_age(ages.longest().as_secs())
    );
    let (quorum, live_count, long_gone) = (network.quorum(), listing.live.len(), listing.long_gone);
    let would_crowd = |seat: &&Seat| {
        seat.would_crowd(&listing.live, quorum)
            || providers.would_crowd(seat, &listing.live, quorum)
    };
    let known = listing.live.iter().chain(listing.away.iter().filter(would_crowd));
    let mut seats = BTreeMap::from_iter(known.map(|seat| (seat.key, *seat)));
    let roster = Roster::new(quorum, listing.live.iter().copied());
    // No gateway forwards to a node that stands aside, which would then go unpaid.
    let (mut driver, mut host) = Driver::host(&network.with_gateways(&[])?)?;
    let client = host.client().with_patience(PATIENCE);
    let (mut members, silent_zones) = driver.block_on(&mut host, async move {
        let (aside, silent_zones) = client.seats_aside(&roster).await;
        for seat in aside {
            seats.entry(seat.key).or_insert(seat);
        }
        let asked = stream::iter(seats.into_values()).map(|seat| ask(&client, seat, &ages));
        (asked.buffer_unordered(WINDOW).collect::<Vec<_>>().await, silent_zones)
    })?;
    let is_unheard = |member: &mut Member| member.stands_aside && !member.answered;
    for Member { key, address, .. } in members.extract_if(.., is_unheard) {
        notice!("left out: {key} at {address} did not answer, and is dead or stands aside");
    }
    let found = Vec::from_iter(members.iter().map(|member| member.position));
    if let Err(error) = SeatAges::read(directory)?.introduce(directory, &found) {
        notice!("nodes that have long stood aside will not age here: {error}");
    }
    members.sort_unstable_by_key(|member| member.key);
    // From behind a broken link, the roster is as old as the break.
    let answers = members.iter().filter(|member| member.serves).count();
    ensure!(
        answers >= quorum.majority(),
        "the members are unknown, since only {answers} of the {live_count} in this node's roster answered"
    );

    let is_young = |member: &mut Member| member.age_s < args.min_age.as_secs();
    let young = Vec::from_iter(members.extract_if(.., is_young));
    for Member { key, address, age_s, .. } in &young {
        notice!("left out: {key} at {address} has been known here for only {}", show_age(*age_s));
    }
    let mut machines = BTreeMap::<_, usize>::new();
    for member in members.iter().filter(|member| member.stands_aside) {
        *machines.entry(member.address.ip()).or_default() += 1;
    }
    for (machine, count) in machines {
        match args.serving {
            true => notice!("left out: {count} nodes at {machine} stand aside"),
            false => notice!("{count} nodes at {machine} stand aside; --serving leaves them out"),
        }
    }
    let aside =
        Vec::from_iter(members.extract_if(.., |member| args.serving && member.stands_aside));
    let file = payout_file(&members, args);
    let silent = members.iter().filter(|member| !member.answered).count();
    let unasked = if args.serving { 0 } else { silent_zones };
    ensure!(
        args.skip_silent || silent + unasked == 0,
        "{silent} members and {unasked} zones did not answer, so their operators would go unpaid; try \
         again, or leave them out with --skip-silent"
    );
    let away = |Seat { key, address, stage, .. }| {
        let state = if stage == Stage::SEATED { "joining" } else { "evicted" };
        notice!("left out: {key} at {address} is {state}, and may be a member at any moment");
        Away { key, address, state }
    };
    let lacks = |list: &[Member], key| list.binary_search_by_key(&key, |it| it.key).is_err();
    let is_left_out = |seat: &Seat| [&members, &young, &aside].iter().all(|it| lacks(it, seat.key));
    let away: Vec<_> = listing.away.into_iter().filter(is_left_out).map(away).collect();
    if long_gone > 0 {
        notice!("left out: {long_gone} older seats that were retired or evicted");
    }
    if silent_zones > 0 {
        notice!(
            "left out: any node that has long stood aside in {silent_zones} zones that did not answer"
        );
    }
    let report = serde_json::json!({
        "members": members, "young": young, "aside": aside, "away": away,
        "long_gone": long_gone, "silent_zones": silent_zones
    });
    format.print(&report, file)
}

fn payout_file(members: &[Member], args: &Args) -> String {
    let payout = args.id.as_ref().map_or("payout".to_owned(), |id| format!("payout {id}"));
    let payout = payout.replace('"', "\"\"");
    let mut rows = vec!["address,amount,node,age_s,serves,memo".to_owned()];
    for Member { key, address, answered, payout_address, age_s, serves, .. } in members {
        match payout_address {
            Some(deposit) => {
                // An exchange needs its own memo. A request encodes that, so it needs no quoting.
                let memo = match deposit.memo.is_empty() {
                    true => format!("\"{payout} for node {}\"", short_key(key)),
                    false => String::new(),
                };
                rows.push(format!("{deposit},{},{key},{age_s},{serves},{memo}", args.amount));
            }
            None if *answered => notice!("left out: {key} at {address} has no payout address"),
            None => notice!("left out: {key} at {address} did not answer"),
        }
    }
    rows.join("\n")
}

async fn ask(client: &Client, seat: Seat, ages: &SeatAges) -> Member {
    let mut answer = None;
    for _ in 0..if seat.stage.is_live() { 1 } else { ROUNDS_FOR_OUTSIDERS } {
        if let Ok(Reply::Payout(address)) = client.call(seat.peer(), Request::Payout).await {
            answer = Some(address.map(|address| *address));
            break;
        }
    }
    // One address for another network would stop the whole payout.
    let is_payable = |deposit: &Deposit| deposit.is_payable_on(client.network().id());
    Member {
        key: seat.key,
        address: seat.address,
        answered: answer.is_some(),
        position: seat.position,
        age_s: ages.of(seat.position).as_secs(),
        serves: answer.is_some() && seat.stage.is_live(),
        payout_address: answer.flatten().filter(is_payable),
        stands_aside: !seat.stage.is_live(),
    }
}

/// What a memo calls the node with this `key`.
pub fn short_key(key: &PublicKey) -> String {
    key.to_string()[..KEY_DIGITS].to_owned()
}

/// The [`short_key`] in the memo of a row.
pub fn paid_node(memo: &str) -> Option<&str> {
    Some(memo.strip_prefix("payout")?.rsplit_once(" for node ")?.1)
}
