//! `thistle node members`: the roster as a payout file.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_daemon::{NodeDirectory, control};
use thistle_money::{Amount, WalletAddress};
use thistle_overlay::{Roster, Seat, Stage};
use thistle_program::output::{Format, notice};
use thistle_protocol::{Reply, Request};
use thistle_runtime::Driver;

/// Members asked at once, and how long each may take.
const WINDOW: usize = 512;
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle node members --dir node --amount 2.5 > payout.csv
  thistle wallet --dir treasury payout payout.csv --id 2027-03

Each member is asked for its payout address, and so is each node that stands aside for others on its
machine. Those that give none are named on standard error, and so are nodes that were evicted or are joining.")]
pub struct Args {
    /// What each member is to get, in tokens
    #[arg(long, value_name = "TOKENS", default_value = "1")]
    amount: Amount,
}

#[derive(Serialize)]
struct Member {
    key: PublicKey,
    address: std::net::SocketAddr,
    /// If not, its payout address is unknown.
    answered: bool,
    payout_address: Option<WalletAddress>,
    /// It runs, and leaves its groups to members on its machine.
    stands_aside: bool,
}

/// A seat that is no member now, and may be one at any moment.
#[derive(Serialize)]
struct Away {
    key: PublicKey,
    address: std::net::SocketAddr,
    state: &'static str,
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let network = NodeDirectory::open(directory)?.network()?;
    if let Some(why) = control::status(directory)?.node.waiting_for {
        bail!("the members are unknown, since this node has not started: {why}");
    }
    let listing = control::members(directory)?;
    let (quorum, live_count, long_gone) = (network.quorum(), listing.live.len(), listing.long_gone);
    let would_crowd = |seat: &&Seat| seat.would_crowd(&listing.live, quorum);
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
        let asked = stream::iter(seats.into_values()).map(|seat| ask(&client, seat));
        (asked.buffer_unordered(WINDOW).collect::<Vec<_>>().await, silent_zones)
    })?;
    members.retain(|member| member.answered || !member.stands_aside);
    members.sort_unstable_by_key(|member| member.key);
    // From behind a broken link, the roster is as old as the break.
    let answers = members.iter().filter(|member| member.answered && !member.stands_aside).count();
    ensure!(
        answers >= quorum.majority(),
        "the members are unknown, since only {answers} of the {live_count} in this node's roster answered"
    );

    // Addresses, amounts and keys are letters, digits and points, so no cell needs quoting.
    let mut rows = vec!["address,amount,node".to_owned()];
    for Member { key, address, answered, payout_address, .. } in &members {
        match payout_address {
            Some(payout) => rows.push(format!("{payout},{},{key}", args.amount)),
            None if *answered => notice!("left out: {key} at {address} has no payout address"),
            None => notice!("left out: {key} at {address} did not answer"),
        }
    }
    let away = |Seat { key, address, stage, .. }| {
        let state = if stage == Stage::SEATED { "joining" } else { "evicted" };
        notice!("left out: {key} at {address} is {state}, and may be a member at any moment");
        Away { key, address, state }
    };
    let is_left_out = |seat: &Seat| members.binary_search_by_key(&seat.key, |it| it.key).is_err();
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
        "members": members, "away": away, "long_gone": long_gone, "silent_zones": silent_zones
    });
    format.print(&report, rows.join("\n"))
}

async fn ask(client: &Client, seat: Seat) -> Member {
    let answer = match client.call(seat.peer(), Request::Payout).await {
        Ok(Reply::Payout(address)) => Some(address.map(|address| *address)),
        _ => None,
    };
    // One address for another network would stop the whole payout.
    let is_payable = |address: &WalletAddress| address.keys_on(client.network().id()).is_ok();
    Member {
        key: seat.key,
        address: seat.address,
        answered: answer.is_some(),
        payout_address: answer.flatten().filter(is_payable),
        stands_aside: !seat.stage.is_live(),
    }
}
