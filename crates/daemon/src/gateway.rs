//! Runs the node's gateway, and keeps it told of the members.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use thistle_crypto::PublicKey;
use thistle_gateway::{Gateway, Gauge};
use thistle_overlay::Roster;
use thistle_protocol::Network;
use thistle_runtime::{Driver, RuntimeError, names};

use crate::{Config, DaemonError};

/// The roster is copied at most this often, since that takes a millisecond in a large network.
const INTERVAL: Duration = Duration::from_millis(200);

/// A named seed, and its node's address if it answered.
type Introduction = (PublicKey, Option<SocketAddr>);

pub struct NodeGateway {
    gateway: Gateway,
    /// The node's address and the roster's version when it was last told, and when it may be again.
    told: Option<(IpAddr, u64)>,
    due: Instant,
    /// Where each named seed's node was last. One that stands aside is no member, but wallets still ask it.
    named: BTreeMap<PublicKey, SocketAddr>,
    introductions: Receiver<Introduction>,
}

impl NodeGateway {
    /// Starts, if the settings have a gateway.
    pub fn start(config: &Config, network: &Network) -> Result<Option<Self>, DaemonError> {
        let Some(settings) = &config.gateway else { return Ok(None) };
        let ip = config.socket(network.family())?.ip();
        let gateway = Gateway::start(settings, network, ip, names::system)
            .map_err(|cause| DaemonError::Gateway { address: settings.listen, cause })?;
        let ((sender, introductions), file) = (channel(), network.clone());
        if !file.named_seeds().is_empty() {
            let log = |error: &RuntimeError| tracing::warn!(%error, "cannot ask the named seeds");
            thread::Builder::new()
                .name("gateway-seeds".into())
                .spawn(move || ask_names(ip, &file, &sender).inspect_err(log))
                .map_err(|cause| DaemonError::Gateway { address: settings.listen, cause })?;
        }
        Ok(Some(Self {
            gateway,
            told: None,
            due: Instant::now(),
            named: BTreeMap::new(),
            introductions,
        }))
    }

    pub fn gauge(&self) -> Gauge {
        self.gateway.gauge()
    }

    pub fn follow(&mut self, home: IpAddr, roster: &Roster) {
        for (seed, node) in self.introductions.try_iter() {
            if node.is_some_and(|node| self.named.insert(seed, node) != Some(node)) {
                self.told = None;
            }
        }
        let state = Some((home, roster.version()));
        if self.told != state && self.due <= Instant::now() {
            (self.told, self.due) = (state, Instant::now() + INTERVAL);
            let members = roster.live().iter().map(|seat| seat.address);
            self.gateway.set_members(home, members.chain(self.named.values().copied()).collect());
        }
    }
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
                if answers.send((seed.key, node.ok().map(|node| node.address))).is_err() {
                    return;
                }
            }
            client.sleep(names::INTERVAL).await;
        }
    })
}
