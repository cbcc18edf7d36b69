//! [Named seeds](names), with a resolver that blocks.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{io, thread};

use futures_channel::oneshot;
use futures_util::Stream;
use thistle_client::Client;
use thistle_client::names::{self, Lookup};
pub use thistle_client::names::{INTERVAL, MOST_ADDRESSES, NameError, usable};
use thistle_protocol::{HostName, NamedSeed, Network, Peer};

/// Gives the addresses of a name. It may block.
pub type Resolver = fn(&HostName) -> io::Result<Vec<SocketAddr>>;

/// The operating system's resolver.
pub fn system(name: &HostName) -> io::Result<Vec<SocketAddr>> {
    Ok((name.host.as_str(), name.port).to_socket_addrs()?.collect())
}

fn on_a_thread(resolver: Resolver) -> impl Lookup {
    async move |name: HostName| {
        let (sender, resolved) = oneshot::channel();
        thread::Builder::new()
            .name("resolver".into())
            .spawn(move || sender.send(resolver(&name)))?;
        resolved.await.map_err(io::Error::other)?
    }
}

/// See [`names::introductions`].
pub fn introductions<'a>(
    client: &Client,
    file: &'a Network,
    resolver: Resolver,
) -> impl Stream<Item = (&'a NamedSeed, Result<Peer, NameError>)> + Unpin + use<'a> {
    names::introductions(client, file, on_a_thread(resolver))
}

/// See [`names::resolve`].
pub async fn resolve(client: &Client, file: &Network, resolver: Resolver) -> Vec<Peer> {
    names::resolve(client, file, on_a_thread(resolver)).await
}

/// See [`names::pursue`].
pub async fn pursue(
    client: &Client,
    file: &Network,
    resolver: Resolver,
    again: impl AsyncFn() -> bool,
    take: impl Fn(Vec<Peer>),
) {
    names::pursue(client, file, on_a_thread(resolver), again, take).await;
}

/// See [`names::follow`].
pub async fn follow(client: Client, resolver: Resolver) {
    names::follow(client, on_a_thread(resolver)).await;
}
