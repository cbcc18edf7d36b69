//! Turning named seeds into nodes.
//!
//! The resolver only says where to ask. The transport opens no answer but that of the seed's key, so
//! a false address is no worse than a silent one.

use std::{cell::RefCell, collections::BTreeMap, io, net::SocketAddr, pin::pin, time::Duration};

use futures_util::{
    Stream, StreamExt,
    future::{Either, join_all, select},
    stream::FuturesUnordered,
};
use thistle_protocol::{Family, HostName, NamedSeed, Network, Peer, Reply, Request, Time};

use crate::Client;

/// How many addresses of one name are tried.
pub const MOST_ADDRESSES: usize = 4;
/// The least time between two questions to the resolver about one name. Its addresses share all of it,
/// so that a silent seed is being asked whenever it comes back.
pub const INTERVAL: Duration = Duration::from_secs(5);

/// Gives the addresses of a name.
pub trait Lookup: AsyncFn(HostName) -> io::Result<Vec<SocketAddr>> + Copy {}

impl<T: AsyncFn(HostName) -> io::Result<Vec<SocketAddr>> + Copy> Lookup for T {}

/// Those of a name's `addresses` that are tried in a network of `family`.
pub fn usable(addresses: Vec<SocketAddr>, family: Family) -> impl Iterator<Item = SocketAddr> {
    let usable = addresses.into_iter().filter(move |address| Family::of(*address) == family);
    usable.take(MOST_ADDRESSES).map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()))
}

/// Why a named seed introduced no node.
#[derive(Debug, thiserror::Error)]
pub enum NameError {
    /// The resolver failed.
    #[error("the name does not resolve: {0}")]
    Unresolved(#[from] io::Error),
    /// It has only addresses that this network cannot use.
    #[error("the name has no {0} address")]
    Family(Family),
    /// Its node is down, or another one has the address.
    #[error("nobody at {0} answers with the seed's key")]
    Silent(SocketAddr),
}

async fn introduce(
    client: &Client,
    seed: &NamedSeed,
    family: Family,
    resolver: impl Lookup,
) -> Result<Peer, NameError> {
    // Where UDP is blocked the resolver may be too, so a gateway says where the names lead.
    let mut addresses = client.seed_addresses(&seed.key);
    if addresses.is_empty() {
        addresses = resolver(seed.address.clone()).await?;
    }
    let usable = Vec::from_iter(usable(addresses, family));
    let client = client.with_patience(INTERVAL / usable.len().max(1) as u32);
    let mut error = NameError::Family(family);
    // One after the other, since the transport keeps one address for a key.
    for address in usable {
        let peer = Peer { key: seed.key, address };
        match client.call(peer, Request::Introduce).await {
            Ok(Reply::Introduced { other, .. }) => return Ok(other.unwrap_or(peer)),
            _ => error = NameError::Silent(address),
        }
    }
    Err(error)
}

/// What each named seed of `file` says, as the answers come.
pub fn introductions<'a, L: Lookup>(
    client: &Client,
    file: &'a Network,
    resolver: L,
) -> impl Stream<Item = (&'a NamedSeed, Result<Peer, NameError>)> + Unpin + use<'a, L> {
    let ask = |seed| {
        let client = client.clone();
        async move { (seed, introduce(&client, seed, file.family(), resolver).await) }
    };
    file.named_seeds().iter().map(ask).collect::<FuturesUnordered<_>>()
}

/// The [group that the named seeds make](Network::named_group), as soon as enough of them have answered.
pub async fn resolve(client: &Client, file: &Network, resolver: impl Lookup) -> Vec<Peer> {
    let (mut answers, mut nodes) = (introductions(client, file, resolver), BTreeMap::new());
    let (quorum, end) = (file.quorum(), client.now() + INTERVAL);
    while nodes.len() < quorum.majority() {
        let next = match nodes.len() < quorum.witnesses() {
            true => answers.next().await,
            false => client.timeout(end - client.now(), answers.next()).await.flatten(),
        };
        let Some((seed, answer)) = next else { break };
        nodes.extend(usable_answer(seed, answer).map(|node| (seed.key, node)));
    }
    file.named_group(nodes.into_values())
}

fn usable_answer(seed: &NamedSeed, answer: Result<Peer, NameError>) -> Option<Peer> {
    let log = |error: &_| tracing::info!(seed = %seed.address, %error, "a named seed is of no use");
    answer.inspect_err(log).ok()
}

/// Asks each named seed now, and then for as long as it is told to go `again`. Gives `take` their group
/// at each answer. Each name keeps its own pace, so one that hangs holds up no other.
pub async fn pursue(
    client: &Client,
    file: &Network,
    resolver: impl Lookup,
    again: impl AsyncFn() -> bool,
    take: impl Fn(Vec<Peer>),
) {
    let nodes = RefCell::new(BTreeMap::new());
    let round = async |seed: &NamedSeed, start: Time| {
        let answer = usable_answer(seed, introduce(client, seed, file.family(), resolver).await);
        nodes.borrow_mut().insert(seed.key, answer);
        if answer.is_some() {
            take(file.named_group(nodes.borrow().values().flatten().copied()));
        }
        client.sleep_until(start + INTERVAL).await;
    };
    let ask = async |seed| loop {
        let start = client.now();
        while let Either::Right(_) = select(pin!(round(seed, start)), client.path_changed()).await {
        }
        if !again().await {
            return;
        }
    };
    join_all(file.named_seeds().iter().map(ask)).await;
}

/// Resolves the named seeds whenever `client` needs them, and never while a known group answers.
pub async fn follow(client: Client, resolver: impl Lookup) {
    client.needs_seeds().await;
    loop {
        let file = client.network_file();
        let again = async || {
            client.needs_seeds().await;
            client.network_file() == file
        };
        let take = |group: Vec<Peer>| {
            if client.network_file() == file {
                client.set_named_group(&group);
            }
        };
        let replaced = pin!(async { while again().await {} });
        let asking = pin!(pursue(&client, &file, resolver, again, take));
        if let Either::Right(((), replaced)) = select(replaced, asking).await {
            replaced.await;
        }
    }
}
