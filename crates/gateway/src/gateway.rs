//! Starting and stopping a gateway, and telling it who the members are.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};

use mio::{Poll, Waker};
use thistle_program::open_files;
use thistle_protocol::Network;
use thistle_runtime::names::Resolver;

use crate::destinations::{Update, follow_name};
use crate::door::Door;
use crate::limits::{HANDSHAKES, NODE_FILES};
use crate::relay::Relay;
use crate::server::{Server, WAKER};
use crate::{Gauge, Settings, Status};

/// Serves until it is dropped. It refuses everyone until it has been given members.
pub struct Gateway {
    updates: Sender<Update>,
    /// Stands for the network file whose names are followed.
    file: Arc<()>,
    resolver: Resolver,
    gauge: Gauge,
    stop: Arc<AtomicBool>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Gateway {
    /// Starts one for `network`, whose wallets get their ports at `udp_ip`.
    pub fn start(
        settings: &Settings,
        network: &Network,
        udp_ip: IpAddr,
        resolver: Resolver,
    ) -> io::Result<Self> {
        let max_connections = places(settings.max_connections.get().into())?;
        let (door, poll) = (Door::open(settings.listen, settings.proxy)?, Poll::new()?);
        let (address, waker) = (door.listener.local_addr()?, Waker::new(poll.registry(), WAKER)?);
        let ((updates, received), gauge, stop) = (channel(), Gauge::default(), Arc::default());
        gauge.write(Status { address: Some(address), max_connections, ..Status::default() });
        let relay = Relay::new(network.id(), udp_ip, settings.bytes_per_s(), gauge.read());
        let mut server = Server {
            poll,
            door,
            relay,
            updates: received,
            gauge: gauge.clone(),
            stop: Arc::clone(&stop),
        };
        let serve = move || {
            if let Err(error) = server.run() {
                tracing::error!(%error, "the gateway has stopped; restart the node");
            }
        };
        let thread = Some(thread::Builder::new().name("gateway".into()).spawn(serve)?);
        tracing::info!(%address, max_connections, "serving a gateway");
        let mut gateway =
            Self { updates, file: Arc::default(), resolver, gauge, stop, waker, thread };
        gateway.set_names(network).map(|()| gateway)
    }

    /// From now on it forwards to the named seeds of this file.
    pub fn set_names(&mut self, network: &Network) -> io::Result<()> {
        self.file = Arc::new(());
        let _ = self.updates.send(Update::NewFile);
        network.named_seeds().iter().cloned().enumerate().try_for_each(|seed| {
            let file = Arc::downgrade(&self.file);
            follow_name(seed, file, network.family(), self.resolver, self.updates.clone())
        })
    }

    /// From now on it forwards to these `members`, but for any that are more private than `home`,
    /// which is the address that its own node is known by.
    pub fn set_members(&self, home: IpAddr, members: Vec<SocketAddr>) {
        // Each round begins with these. A gateway that has stopped has said so already.
        let _ = self.updates.send(Update::Members(home, members));
    }

    /// What shows its status.
    pub fn gauge(&self) -> Gauge {
        self.gauge.clone()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Release);
        // Otherwise it stops at its next sweep.
        let _ = self.waker.wake();
        self.thread.take().map(JoinHandle::join);
    }
}

/// How many of the `wanted` connections there are files for, beside those of the node's store.
fn places(wanted: u64) -> io::Result<usize> {
    let reserved = NODE_FILES + HANDSHAKES as u64;
    let needed = reserved + 2 * wanted;
    let places = open_files::raise_limit(needed)?.saturating_sub(reserved) / 2;
    if places == 0 {
        return Err(io::Error::other(format!(
            "too few files may be open; set `ulimit -n {needed}`"
        )));
    } else if places < wanted {
        tracing::warn!(
            places,
            needed,
            "the gateway is smaller than set; raise `ulimit -n` as needed"
        );
    }
    Ok(places as usize)
}
