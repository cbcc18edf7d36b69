//! The keyring: `thistle node keep`, `thistle node seats`, and a join's search for an idle seat.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_daemon::{KeptSeat, Keyring, Lease, NodeDirectory, control};
use thistle_embed::local::Directory;
use thistle_join::vacancies::{self, Owned, State};
use thistle_join::{Home, JoinError};
use thistle_node::Phase;
use thistle_program::files::{NETWORK_FILE, nobody_answers};
use thistle_program::home;
use thistle_program::output::{Format, notice};
use thistle_runtime::Driver;

/// How long a command other than `join` waits for the network.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often a node that is no member yet is asked how far it has come.
const START_POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The wallet beside which the keyring lies
    #[arg(long, value_name = "DIR")]
    wallet: PathBuf,
}

/// Runs `work` with a client that has the seeds and routes of `folder`, which is a node's or a wallet's.
pub fn online<T>(
    folder: &Path,
    work: impl AsyncFnOnce(Client) -> Result<T, JoinError>,
) -> Result<T> {
    let (mut driver, mut host) = Driver::host(&home::network(folder)?)?;
    let client = host.client();
    Directory::new(folder.to_owned()).load_routes(&client);
    let result = driver.block_on(&mut host, client.timeout(PATIENCE, work(client.clone())))?;
    Ok(result.with_context(|| match client.lost_since() {
        Some(_) => nobody_answers(&folder.join(NETWORK_FILE)) + &client.gateway_failures(),
        None => "the network does not answer".into(),
    })??)
}

/// Waits for `node` to start, and sees to it that the network knows that it has.
pub fn report_start(node: &NodeDirectory) -> Result<()> {
    let Some(number) = tenancy_of(node)? else { return Ok(()) };
    loop {
        std::thread::sleep(START_POLL);
        let address = match control::status(node.path()).map(|status| status.node) {
            Ok(status) if status.phase == Phase::Member => return Ok(()),
            Ok(status) if status.phase != Phase::Starting => status.whereabouts.address,
            _ => continue,
        };
        let note =
            async |client| thistle_join::note_start(&client, node.secret(), number, address).await;
        if online(node.path(), note).is_ok() {
            return Ok(());
        }
        std::thread::sleep(PATIENCE);
    }
}

fn tenancy_of(node: &NodeDirectory) -> Result<Option<u32>> {
    let lease = Lease::read(node.path())?.filter(|lease| lease.key == node.peer().key);
    Ok(lease.and_then(|lease| lease.tenancy))
}

/// A start is recorded for one tenancy, and a node that has run is no newer for getting the `next`.
fn renew_start(node: &NodeDirectory, last: Option<u32>, next: u32) -> Result<()> {
    let running = match control::status(node.path()).map(|status| status.node) {
        Ok(status) if status.phase == Phase::Member => return Ok(()),
        Ok(status) if status.phase != Phase::Starting => Some(status.whereabouts.address),
        _ => None,
    };
    online(node.path(), async |client| {
        let address = match (running, last) {
            (None, Some(last)) => {
                let start = thistle_join::first_address(&client, node.secret(), last).await?;
                start.map(|_| node.peer().address)
            }
            _ => running,
        };
        let Some(address) = address else { return Ok(()) };
        thistle_join::note_start(&client, node.secret(), next, address).await
    })
}

pub fn home_of(directory: &Path, address: SocketAddr) -> Result<Home> {
    Ok(Home { directory: std::path::absolute(directory)?.to_string_lossy().into(), address })
}

fn owned(seat: &KeptSeat) -> Owned<'static> {
    let secret = seat.secret();
    let key = secret.public();
    let is_in = Box::new(move |directory: &str| Lease::may_be_in(directory.as_ref(), &key));
    Owned { secret, position: seat.position, is_in }
}

/// A name for programs, and a sentence for people.
fn describe(state: &State) -> (&'static str, String) {
    match state {
        State::Idle => ("idle", "is idle".into()),
        State::Here(directory) => ("here", format!("belongs to the node in {directory}")),
        State::Running(address) => {
            ("running", format!("belongs to the node that runs at {address}"))
        }
        State::Silent(address) => {
            ("silent", format!("belongs to a member at {address}, which does not answer"))
        }
        State::Unstarted(Home { directory, address }) => (
            "unstarted",
            format!("belongs to a node in {directory}, at {address}, that has never run"),
        ),
        State::Retiring => ("retiring", "belongs to a node that was told to retire".into()),
        State::Retired => ("retired", "was retired, so its key is deleted".into()),
        State::Stalled => ("stalled", "needs a cell that is stalled".into()),
        State::Unreachable(address) => (
            "unknown",
            format!(
                "may belong to a node at {address}, which only UDP can ask. If that node is gone, \
                 `thistle node join --seat` takes the seat"
            ),
        ),
    }
}

pub fn keep(directory: &Path, args: &Args, format: Format) -> Result<()> {
    let (node, keyring) = (NodeDirectory::open(directory)?, Keyring::beside(&args.wallet)?);
    let (network, key) = (node.network()?, node.peer().key);
    ensure!(home::network(&args.wallet)?.id() == network.id(), "the wallet is for another network");
    let is_retiring = control::status(directory).is_ok_and(|it| it.node.phase == Phase::Retiring);
    ensure!(!is_retiring, JoinError::Retiring);
    let admission = node.sound_admission(&network)?;
    let kept = keyring.get(&key).ok().flatten().map(|seat| seat.position);
    let position = match admission.as_ref().map(|it| it.position()).or(kept) {
        Some(position) => position,
        None => {
            let status = control::status(directory).context("a founder must run to be kept")?;
            status
                .node
                .position
                .context("the node has not started yet; run this again once it has")?
        }
    };
    // The network hears first, or a join could take the seat of a node that is only stopped.
    let home = home_of(directory, node.peer().address)?;
    let register = async |client| thistle_join::register(&client, node.secret(), &home).await;
    let tenancy = online(directory, register)?.number;
    if kept.is_none() {
        keyring.add(&KeptSeat::of(&node, network.id(), position, admission)?)?;
    }
    // A damaged lease is replaced.
    let last = tenancy_of(&node).ok().flatten();
    Lease::write(&node, &keyring, tenancy)?;
    if tenancy.is_some_and(|next| renew_start(&node, last, next).is_err()) {
        notice!(
            "the network was not told whether this node has run. It is at the node's next start"
        );
    }
    format.print(
        &json!({"key": key, "position": position, "keyring": keyring.path()}),
        format_args!(
            "The seat is in the keyring {}. Back that up, and keep it private.",
            keyring.path().display()
        ),
    )
}

pub fn list(args: &Args, format: Format) -> Result<()> {
    let (keyring, network) = (Keyring::beside(&args.wallet)?, home::network(&args.wallet)?);
    let seats = Vec::from_iter(keyring.seats(network.id())?.iter().map(owned));
    let states = online(&args.wallet, async |client| vacancies::survey(&client, &seats).await)?;
    let (mut rows, mut lines) = (Vec::new(), Vec::new());
    for (seat, state) in seats.iter().zip(&states) {
        let (key, (name, sentence)) = (seat.secret.public(), describe(state));
        if *state == State::Retired {
            keyring.remove(&key)?;
        }
        lines.push(format!("{key} {sentence}"));
        rows.push(json!({"key": key, "position": seat.position, "state": name}));
    }
    let seats = if rows.len() == 1 { "seat" } else { "seats" };
    lines.push(format!("{} {seats} in {}", rows.len(), keyring.path().display()));
    format.print(&json!({"seats": rows}), lines.join("\n"))
}

/// Takes an idle seat of `keyring` for the node at `home`, if there is one. Those in `held` have nodes.
pub async fn take_idle(
    client: &Client,
    keyring: &Keyring,
    home: &Home,
    held: &BTreeSet<PublicKey>,
) -> Result<Option<KeptSeat>> {
    let mut kept = keyring.seats(client.network().id())?;
    kept.retain(|seat| !held.contains(&seat.secret().public()));
    let seats = Vec::from_iter(kept.iter().map(owned));
    let report = |index: usize, state: &State| {
        let (key, (_, sentence)) = (seats[index].secret.public(), describe(state));
        match state {
            State::Idle | State::Here(_) | State::Running(_) => {}
            State::Silent(_) => notice!("seat {key} {sentence}; waiting to see if it is evicted"),
            State::Stalled => notice!("seat {key} {sentence}; waiting to see if it reopens"),
            State::Unstarted(_) | State::Retiring | State::Unreachable(_) => {
                notice!("seat {key} {sentence}")
            }
            State::Retired => match keyring.remove(&key) {
                Ok(()) => notice!("seat {key} {sentence}"),
                Err(error) => notice!("seat {key} was retired, but {error}"),
            },
        }
    };
    let taken = vacancies::take_any(client, &seats, home, report).await?;
    Ok(taken.map(|index| kept.swap_remove(index)))
}

/// Takes the seat of `key`, on the operator's word that its node is gone.
pub async fn take_named(
    client: &Client,
    keyring: &Keyring,
    home: &Home,
    key: &PublicKey,
) -> Result<KeptSeat> {
    let kept = keyring.get(key)?.filter(|seat| seat.network == client.network().id());
    let kept = kept.with_context(|| format!("{} has no seat {key}", keyring.path().display()))?;
    let seat = owned(&kept);
    let sighting = seat.look(client, Some(home)).await?;
    if sighting.state == State::Retired {
        keyring.remove(key)?;
    }
    if !matches!(
        sighting.state,
        State::Idle
            | State::Silent(_)
            | State::Unstarted(_)
            | State::Retiring
            | State::Unreachable(_)
    ) {
        bail!("no node was made: seat {key} {}", describe(&sighting.state).1);
    }
    ensure!(seat.take(client, &sighting, home).await?, "another join has just taken seat {key}");
    Ok(kept)
}
