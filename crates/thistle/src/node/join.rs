//! `thistle node join`: from nothing to a seat. Each step can be interrupted and run again.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::select_ok;
use serde_json::json;
use thistle_client::Client;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_daemon::{
    Config, DaemonError, Hooks, KeptSeat, Keyring, Lease, NodeDirectory, control,
};
use thistle_join::{JoinError, is_unpaid, join, join_unmarked};
use thistle_money::{Address, OneTimeKey};
use thistle_node::{Node, Status, tombstone_key};
use thistle_overlay::{Peer, Position};
use thistle_program::files::{NETWORK_FILE, read_network};
use thistle_program::output::{Format, notice};
use thistle_runtime::{Driver, names, random_seed};
use thistle_store::{DiskStore, StoreError, damaged};
use thistle_wallet::Wallet;
use thistle_wallet_cli::Session;

use super::seats::{home_of, take_idle, take_named};
use super::setup::Settings;

/// The groups that are asked at once, of which one must answer. Some may be stalled.
const GROUPS_TRIED: usize = 8;
/// Enough to find a key that avoids every stalled cell, even if they hold half of all addresses.
const KEYS_TRIED: usize = 8192;
/// How long the neighbours get to accept the ticket, before the operator is told what is wrong.
const MOST_SEATING: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  thistle node join --dir node --wallet wallet --listen 192.0.2.1:7400

It takes an idle seat from the wallet's keyring, and buys a ticket only if there is none.
If it is interrupted, run it again, however much later: it does not pay twice.")]
pub struct Args {
    #[command(flatten)]
    purchase: Purchase,
    /// Take this seat of the keyring, whose node is gone although the network cannot tell
    #[arg(long, value_name = "KEY", conflicts_with = "new_seat")]
    seat: Option<PublicKey>,
    #[command(flatten)]
    settings: Settings,
}

/// Where a seat comes from.
#[derive(clap::Args)]
pub struct Purchase {
    /// The wallet that keeps the seat, and pays for its ticket
    #[arg(long, value_name = "DIR")]
    wallet: PathBuf,
    /// The network file, for newer seeds than the wallet has [default: the wallet's]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Buy a ticket even if the keyring has an idle seat
    #[arg(long)]
    new_seat: bool,
    /// Confirm that no other wallet was used for this join, which an earlier release began
    #[arg(long)]
    same_wallet: bool,
}

/// Which seat of the keyring a join may take.
#[derive(Clone, Copy)]
pub enum Choice<'a> {
    /// This one, on the operator's word.
    Named(PublicKey),
    /// An idle one, but none of these, whose nodes are at hand.
    AnyBut(&'a BTreeSet<PublicKey>),
}

impl Purchase {
    pub fn open_wallet(&self) -> Result<Session> {
        let session = Session::open(&self.wallet)?;
        session.ensure_can_pay()?;
        anyhow::ensure!(
            !session.wallet.is_desk(),
            "a desk cannot buy a seat; name a wallet with its seed"
        );
        Ok(session)
    }
}

pub fn run(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let config = args.settings.config();
    let node = match NodeDirectory::open(directory) {
        Err(DaemonError::NoNode(_)) => None,
        opened => Some(opened?),
    };
    let (node, inherited) = match node {
        Some(node) if args.seat.is_some_and(|key| key != node.peer().key) => {
            bail!("{} holds another seat; choose an empty directory", directory.display())
        }
        Some(node) if *node.config() != config => {
            bail!("{} has other settings; repeat them, or edit its node.toml", directory.display())
        }
        Some(node) if node.has_seat()? && !node.is_joining()? => {
            // After a long pause, the seeds that the join began with may all have gone.
            if let Some(file) = &args.purchase.network {
                node.renew_seeds(&read_network(file)?)?;
            }
            (node, None)
        }
        node => {
            let session = &mut args.purchase.open_wallet()?;
            let held = BTreeSet::new();
            let choice = args.seat.map_or(Choice::AnyBut(&held), Choice::Named);
            get_seat(session, directory, node, &config, &args.purchase, choice)?
        }
    };
    let position = inherited.map_or_else(|| seated_position(&node), Ok)?;
    format.print(
        &json!({"key": node.peer().key, "position": position, "reused": inherited.is_some()}),
        format_args!(
            "The node has its seat. Back up the wallet's keyring, and start the node:\n\n  thistle node run --dir {}",
            directory.display()
        ),
    )
}

fn is_outdated(status: &Status) -> bool {
    status.level.is_some_and(|it| it.is_outdated)
}

fn seated_position(node: &NodeDirectory) -> Result<Position> {
    let directory = node.path();
    let status = match control::status(directory) {
        Ok(running) => running.node,
        Err(_) => present_ticket(node)?,
    };
    ensure!(
        status.position.is_some() || !is_outdated(&status),
        "the network has switched to a level that this release does not speak, so the node has no \
         seat yet. Upgrade, and run this again, which does not pay twice"
    );
    status.position.with_context(|| {
        let reason = status.waiting_for.unwrap_or_default();
        format!(
            "the node has no seat yet ({reason}). Run this again, or start the node. If it is no \
             founder and has never joined, first remove {} and its store",
            directory.join(NETWORK_FILE).display()
        )
    })
}

/// Gives the node, and its position if its seat was idle until now.
pub fn get_seat(
    session: &mut Session,
    directory: &Path,
    node: Option<NodeDirectory>,
    config: &Config,
    args: &Purchase,
    choice: Choice,
) -> Result<(NodeDirectory, Option<Position>)> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let given = node.as_ref().filter(|node| node.has_seat().is_ok_and(|it| it));
    let network = match (&args.network, given) {
        (Some(file), _) => Some(read_network(file)?),
        (None, given) => given.map(NodeDirectory::network).transpose()?,
    };
    let network = network.unwrap_or_else(|| client.network().clone());
    ensure!(network.id() == client.network().id(), "the wallet is for another network");
    if network != *client.network() {
        let named = session.block_on(names::resolve(&client, &network, names::system))?;
        [&network.seeds, &named].into_iter().for_each(|peers| client.add_contacts(peers));
    }

    // Mistakes are cheapest before the price is paid.
    config.check_payout(network.id())?;
    config.read_providers()?;
    let group = session.block_on(working_group(&client))??;
    thistle_daemon::test_address(config, &network, &group)?;
    let (keyring, home) = (Keyring::beside(&args.wallet)?, home_of(directory, config.address())?);
    let find_idle = |session: &mut Session| match choice {
        Choice::Named(key) => {
            session.block_on(take_named(&client, &keyring, &home, &key))?.map(Some)
        }
        Choice::AnyBut(_) if args.new_seat => Ok(None),
        Choice::AnyBut(held) => session.block_on(take_idle(&client, &keyring, &home, held))?,
    };
    let mut inherited = None;
    let node = match node {
        Some(mut node) => {
            node.bind(&network)?;
            let may_buy = keyring.get(&node.peer().key)?.is_none();
            // First, so that the choice and the purchase go by one list of stalls.
            if may_buy {
                session.sync(None)?;
            }
            let has_choice = may_buy && !args.new_seat && keyring.path().try_exists()?;
            if has_choice
                && let Some(_lock) = lock_if_unpaid(session, &node, args)?
                && let Some(seat) = find_idle(session)?
            {
                node.replace_key(&seat)?;
                inherited = Some(seat.position);
            }
            node
        }
        None => {
            // Before a seat is taken, which would then wait for a node that cannot be made.
            NodeDirectory::prepare(directory, config)?;
            let idle = find_idle(session)?;
            inherited = idle.as_ref().map(|seat| seat.position);
            let seed = idle.map_or_else(|| clear_seed(&client, &wallet), |seat| Ok(seat.seed))?;
            let node = NodeDirectory::create_with_seed(directory, config, &seed)?;
            if inherited.is_none() {
                session.sync(None)?;
            }
            node
        }
    };
    node.bind(&network)?;
    let seat = match keyring.get(&node.peer().key)? {
        Some(seat) => {
            notice!("taking seat {} from the keyring, for free", node.peer().key);
            seat
        }
        None => buy_ticket(session, &node, args)?,
    };
    let tenant = session.block_on(thistle_join::register(&client, node.secret(), &home))??;
    keyring.add(&seat)?;
    Lease::write(&node, &keyring, tenant.number)?;
    node.note_handed_over(tenant.handed_over)?;
    // The wallet may have come this far on its routes alone, and the node has none.
    let renewed = match session.block_on(client.would_do_as_seeds(&network.seeds))? {
        true => None,
        false => session.block_on(client.renew_seeds(&network))?.ok(),
    };
    node.inherit(&renewed.unwrap_or(network), &seat)?;
    Ok((node, inherited))
}

/// If the node's key is worth nothing, gives what keeps other joins from paying for it.
fn lock_if_unpaid(
    session: &mut Session,
    node: &NodeDirectory,
    args: &Purchase,
) -> Result<Option<DiskStore>> {
    if !(node.is_marked()? || args.same_wallet) || DiskStore::exists(&node.store_path())? {
        return Ok(None);
    }
    let (wallet, client, lock) = (session.wallet.clone(), session.client(), lock_join(node)?);
    Ok(session.block_on(is_unpaid(&client, &wallet, node.secret()))??.then_some(lock))
}

/// Gives the record of the join, which one process has at a time.
fn lock_join(node: &NodeDirectory) -> Result<DiskStore> {
    let progress = open_progress(&node.ticket_path())?;
    ensure!(
        NodeDirectory::key_at(node.path()) == Some(node.peer().key),
        "another join has just given this node a seat, so nothing was paid; run this again"
    );
    Ok(progress)
}

fn buy_ticket(session: &mut Session, node: &NodeDirectory, args: &Purchase) -> Result<KeptSeat> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let is_marked = node.is_marked()? || args.same_wallet;
    let mut progress = lock_join(node)?;

    notice!("a ticket costs {} tokens", client.network().rules().ticket_price);
    let mut shown = None;
    let report = |step| {
        if shown.replace(step) != Some(step) {
            notice!("{step}");
        }
    };
    let secret = node.secret();
    let joined = if is_marked {
        session.block_on(join(&client, &wallet, secret, &mut progress, report))?
    } else {
        session.block_on(join_unmarked(&client, &wallet, secret, &mut progress, report))?
    };
    let admission = joined.map_err(explain)?;
    Ok(KeptSeat::of(node, client.network().id(), admission.position(), Some(admission))?)
}

/// The exit code goes by the wallet's own error, as that of `send` does.
fn explain(error: JoinError) -> anyhow::Error {
    match error {
        JoinError::UnknownWallet => anyhow!("{error}. If this is it, add --same-wallet"),
        JoinError::Payment(cause) if !cause.is_refusal() => anyhow!(cause).context(
            "whether the ticket's price is paid is unknown. Keep the node's directory and join \
             again in it, which does not pay twice",
        ),
        error => error.into(),
    }
}

/// The network has all that a join has done, so a damaged record of that gives way to an empty one.
fn open_progress(path: &Path) -> Result<DiskStore> {
    let open = || -> Result<_, StoreError> {
        match DiskStore::open(path) {
            Err(StoreError::Damaged(reason)) => {
                let place = damaged::set_aside_alone(path)?;
                notice!(
                    "the record of this join is damaged ({reason}), and has been moved to {}. The \
                     join goes on from what the network shows, and does not pay twice",
                    place.display()
                );
                DiskStore::open(path)
            }
            opened => opened,
        }
    };
    open().with_context(|| {
        format!("cannot open {}. Keep the node's directory, and join again in it", path.display())
    })
}

/// A group that has just answered. Saved routes may name members that have left since.
async fn working_group(client: &Client) -> Result<Vec<Peer>> {
    let ask = async || {
        let key = OneTimeKey(SecretKey::from_seed(&client.random_bytes()).public());
        client.read(key).await?;
        client.locate(key.address()).await
    };
    let (group, _) = select_ok((0..GROUPS_TRIED).map(|_| Box::pin(ask()))).await?;
    Ok(group.peers)
}

/// The seed of a node key whose join needs no stalled cell.
fn clear_seed(client: &Client, wallet: &Wallet) -> Result<[u8; 32]> {
    for _ in 0..KEYS_TRIED {
        let seed = random_seed()?;
        let secret = SecretKey::from_seed(&seed);
        // Few juries read the tombstone, so a key that exists already may do without.
        let is_clear = |key| !client.stalls().contains(&Address::of(&key));
        if thistle_join::avoids_stalls(client, wallet, &secret)
            && tombstone_key(&secret.public()).is_some_and(is_clear)
        {
            return Ok(seed);
        }
    }
    bail!("most of the network is stalled, so nothing was paid. Join once it has reopened")
}

/// Runs the node until its neighbours have seated it.
fn present_ticket(node: &NodeDirectory) -> Result<Status> {
    notice!("presenting the ticket");
    let mut status = None;
    thistle_daemon::run(node, UntilSeated { status: &mut status, started: Instant::now() })?;
    status.context("interrupted; run this again")
}

struct UntilSeated<'a> {
    status: &'a mut Option<Status>,
    started: Instant,
}

impl Hooks for UntilSeated<'_> {
    type Machine = Node;

    fn wrap(&mut self, node: Node, _driver: &mut Driver) -> Node {
        node
    }

    fn node(machine: &mut Node) -> &mut Node {
        machine
    }

    fn after_turn(&mut self, node: &mut Node, _driver: &mut Driver) -> ControlFlow<()> {
        let status = self.status.insert(node.status());
        if status.position.is_some() || is_outdated(status) || self.started.elapsed() > MOST_SEATING
        {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}

#[cfg(test)]
mod tests {
    use thistle_store::MemoryStore;
    use thistle_wallet::Seed;
    use thistle_world::{Plan, World};

    use super::*;

    #[test]
    fn a_join_whose_price_may_yet_be_paid_exits_3() {
        use std::process::ExitCode;

        use thistle_wallet::SendError;

        let code = |error| thistle_wallet_cli::exit_with(&explain(JoinError::Payment(error)));
        assert_eq!(code(SendError::IdInUse), ExitCode::from(3));
        assert_eq!(code(SendError::IdClosed), ExitCode::FAILURE);
    }

    #[test]
    fn a_new_key_has_its_tombstone_outside_stalled_cells() {
        let mut world = World::found(Plan { seed: 1, nodes: 30, ..Plan::default() });
        world.settle();
        let lost = world.group(Address::of(&SecretKey::from_seed(&[1; 32]).public()));
        lost[..3].iter().for_each(|member| world.crash(*member));
        world.run_for(Duration::from_secs(100));
        let machine = world.add_client();
        let (client, asker) = (world.client(machine), world.client(machine));
        world.block_on(machine, async move { working_group(&asker).await.unwrap() });
        assert!(world.run_until(Duration::from_secs(10), |_| !client.stalls().is_empty()));

        let disk = Box::new(MemoryStore::new());
        let wallet =
            Wallet::open(client.clone(), disk, &Seed([4; 32]), Default::default()).unwrap();
        for _ in 0..200 {
            let node = SecretKey::from_seed(&clear_seed(&client, &wallet).unwrap()).public();
            assert!(!client.stalls().contains(&Address::of(&tombstone_key(&node).unwrap())));
        }
    }
}
