//! What a driver that can reach the network in several ways needs from its host.

use std::future::Future;
use std::net::SocketAddr;

use thistle_crypto::PublicKey;
use thistle_protocol::{Peer, Time};

use crate::Client;
use crate::sync::Notify;

#[derive(Default)]
pub(crate) struct Path {
    seeds: Vec<Peer>,
    changed: Notify,
}

impl Client {
    /// Since when this client has been lost, or more members of one group have been silent or busy
    /// than a quorum can do without. It looks at every open request.
    pub fn stuck_since(&self) -> Option<Time> {
        let unserved = self.links().unserved_since(self.quorum().witnesses());
        unserved.into_iter().chain(self.lost_since()).min()
    }

    /// The host's datagrams now leave from another address, so every open request is sent again.
    /// `seeds` is where a gateway says that the named seeds are.
    pub fn change_path(&self, seeds: Vec<Peer>) {
        self.links().send_all_again(self.now());
        let mut path = self.shared.path.borrow_mut();
        path.seeds = seeds;
        path.changed.notify_all();
    }

    /// Ends at the next [`Self::change_path`].
    pub fn path_changed(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.shared.path.borrow().changed.notified()
    }

    /// Where the gateway says that the named seed with this `key` is.
    pub fn seed_addresses(&self, key: &PublicKey) -> Vec<SocketAddr> {
        let path = self.shared.path.borrow();
        path.seeds.iter().filter(|seed| seed.key == *key).map(|seed| seed.address).collect()
    }
}
