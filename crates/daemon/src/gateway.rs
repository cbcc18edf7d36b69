//! Runs the node's gateway, and keeps it told of the members.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

use futures_util::StreamExt;
use thistle_crypto::PublicKey;
use thistle_gateway::{Gateway, Gauge};
use thistle_overlay::Roster;
use thistle_program::home;
use thistle_protocol::Network;
use thistle_runtime::names::{self, NameError};
use thistle_runtime::{Driver, RuntimeError};

use crate::{Config, DaemonError};

/// The roster is copied at most this often, since that takes a millisecond in a large network.
const INTERVAL: Duration = Duration::from_millis(200);

/// A named seed, and its node's address if it answered.
type Introduction = (PublicKey, Result<SocketAddr, NameError>);

/// Where each named seed's node is, while it answers. One that stands aside is no member, but wallets still ask it.
#[derive(Default)]
struct NamedNodes(BTreeMap<PublicKey, SocketAddr>);

impl NamedNodes {
    /// Returns whether that has changed anything.
    fn note(&mut self, (seed, node): Introduction) -> bool {
        match node {
            Ok(node) => self.0.insert(seed, node) != Some(node),
            // Nobody was asked, and the gateway still reaches the seed where its name last led.
            Err(NameError::Unresolved(_)) => false,
            Err(NameError::Family(_) | NameError::Silent(_)) => self.0.remove(&seed).is_some(),
        }
    }
}

pub struct NodeGateway {
    gateway: Gateway,
    ip: IpAddr,
    file: Network,
    /// The node's address and the roster's version when it was last told, and when it may be again.
    told: Option<(IpAddr, u64)>,
    due: Instant,
    named: NamedNodes,
    introductions: Receiver<Introduction>,
}

impl NodeGateway {
    /// Starts, if the settings have a gateway.
    pub fn start(config: &Config, network: &Network) -> Result<Option<Self>, DaemonError> {
        let Some(settings) = &config.gateway else { return Ok(None) };
        let ip = config.socket(network.family())?.ip();
        let blame = |cause| DaemonError::Gateway { address: settings.listen, cause };
        let gateway = Gateway::start(settings, network, ip, names::system).map_err(blame)?;
        let introductions = start_asking(ip, network.clone()).map_err(blame)?;
        let (file, named, due) = (network.clone(), NamedNodes::default(), Instant::now());
        Ok(Some(Self { gateway, ip, file, told: None, due, named, introductions }))
    }

    /// Takes the names of a new network file in `folder`. A wrong file is named at the next start.
    pub fn follow_file(&mut self, folder: &Path) {
        let is_new =
            |it: &Network| it.id() == self.file.id() && it.named_seeds() != self.file.named_seeds();
        let Some(file) = home::network(folder).ok().filter(is_new) else { return };
        match self.gateway.set_names(&file).and_then(|()| start_asking(self.ip, file.clone())) {
            Ok(introductions) => {
                (self.file, self.introductions, self.told) = (file, introductions, None);
                self.named.0.clear();
            }
            Err(error) => tracing::warn!(%error, "the gateway cannot follow the new named seeds"),
        }
    }

    pub fn gauge(&self) -> Gauge {
        self.gateway.gauge()
    }

    pub fn follow(&mut self, home: IpAddr, roster: &Roster) {
        for introduction in self.introductions.try_iter() {
            if self.named.note(introduction) {
                self.told = None;
            }
        }
        let state = Some((home, roster.version()));
        if self.told != state && self.due <= Instant::now() {
            (self.told, self.due) = (state, Instant::now() + INTERVAL);
            let members = roster.live().iter().map(|seat| seat.address);
            self.gateway.set_members(home, members.chain(self.named.0.values().copied()).collect());
        }
    }
}

fn start_asking(ip: IpAddr, file: Network) -> io::Result<Receiver<Introduction>> {
    let (sender, introductions) = channel();
    if !file.named_seeds().is_empty() {
        let log = |error: &RuntimeError| tracing::warn!(%error, "cannot ask the named seeds");
        let work = move || ask_names(ip, &file, &sender).inspect_err(log);
        thread::Builder::new().name("gateway-seeds".into()).spawn(work)?;
    }
    Ok(introductions)
}

/// Goes on until nobody takes the answers.
fn ask_names(
    ip: IpAddr,
    file: &Network,
    answers: &Sender<Introduction>,
) -> Result<(), RuntimeError> {
    let (mut driver, mut host) = Driver::host_at((ip, 0).into(), file)?;
    let client = host.client();
    driver.block_on(&mut host, async {
        loop {
            let mut round = names::introductions(&client, file, names::system);
            while let Some((seed, node)) = round.next().await {
                if answers.send((seed.key, node.map(|node| node.address))).is_err() {
                    return;
                }
            }
            client.sleep(names::INTERVAL).await;
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_named_node_is_forgotten_when_its_seed_is_silent_and_not_when_the_resolver_fails() {
        let (seed, node) = (PublicKey([1; 32]), SocketAddr::from(([192, 0, 2, 1], 7400)));
        let mut named = NamedNodes::default();
        assert!(named.note((seed, Ok(node))));
        assert!(!named.note((seed, Err(io::Error::other("no answer").into()))));
        assert_eq!(named.0.get(&seed), Some(&node));
        assert!(named.note((seed, Err(NameError::Silent(node)))) && named.0.is_empty());
    }
}
