//! A peer of another wire version, which seals as `docs/transport.md` says.

use std::net::{ToSocketAddrs, UdpSocket};
use std::time::Duration;

use aegis::aegis128l::Aegis128L;
use thistle_crypto::{PublicKey, SecretKey, hash};
use thistle_money::NetworkId;
use thistle_protocol::Peer;

/// Only a broken client is silent this long.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Foreigner {
    secret: SecretKey,
    pub socket: UdpSocket,
}

impl Foreigner {
    pub fn new(secret: SecretKey, address: impl ToSocketAddrs) -> Self {
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self { secret, socket }
    }

    pub fn peer(&self) -> Peer {
        Peer { key: self.secret.public(), address: self.socket.local_addr().unwrap() }
    }

    pub fn say(&self, version: u8, network: NetworkId, to: Peer, frames: &[u8]) {
        let (own, shared) = (self.secret.public(), self.secret.shared(&to.key).unwrap());
        let key = hash("thistle/transport/key", &(version, network.0, shared, own, to.key));
        let header = [&[version], &own.0[..], &[9; 16]].concat();
        let cipher = Aegis128L::<16>::new(key.0.first_chunk().unwrap(), &[9; 16]);
        let (sealed, tag) = cipher.encrypt(frames, &header);
        self.socket.send_to(&[&header, &sealed, &tag[..]].concat(), to.address).unwrap();
    }

    /// Ignores all but the first datagram in the version `heard`, and answers that.
    pub fn answer(&self, heard: u8, version: u8, network: NetworkId) {
        let mut datagram = [0; 1_500];
        loop {
            let (_, address) = self.socket.recv_from(&mut datagram).unwrap();
            if datagram[0] == heard {
                let key = PublicKey(*datagram[1..].first_chunk().unwrap());
                return self.say(version, network, Peer { key, address }, &[]);
            }
        }
    }
}
