//! The entries of a network file's `seeds`.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use thistle_crypto::PublicKey;
use thistle_overlay::Peer;

const MAX_HOST_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

/// A host name and a port, such as `seed.example.org:7401`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HostName {
    /// What a resolver is asked.
    pub host: String,
    /// The UDP port.
    pub port: u16,
}

/// Why text is not a [`HostName`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "this is no host name with a port, such as seed.example.org:7401 (write other letters than \
     ASCII in their xn-- form)"
)]
pub struct HostNameError;

impl FromStr for HostName {
    type Err = HostNameError;

    fn from_str(text: &str) -> Result<Self, HostNameError> {
        let (host, port) = text.rsplit_once(':').ok_or(HostNameError)?;
        let port = port.parse().ok().filter(|port| *port != 0).ok_or(HostNameError)?;
        let labels = host.strip_suffix('.').unwrap_or(host);
        let is_label = |label: &str| {
            (1..=MAX_LABEL_BYTES).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        // A resolver would read a mistyped IP address, such as `192.0.2`, as some other one.
        let is_number = labels.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        if labels.len() > MAX_HOST_BYTES || !labels.split('.').all(is_label) || is_number {
            return Err(HostNameError);
        }
        Ok(Self { host: host.to_owned(), port })
    }
}

impl fmt::Display for HostName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl TryFrom<String> for HostName {
    type Error = HostNameError;

    fn try_from(text: String) -> Result<Self, HostNameError> {
        text.parse()
    }
}

impl From<HostName> for String {
    fn from(name: HostName) -> Self {
        name.to_string()
    }
}

/// A seed that is found by name, and then [introduces](crate::Request::Introduce) a node.
///
/// The name is not trusted. Only the holder of the key is heard, wherever the name leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedSeed {
    /// A node's own key, or one that an operator hands on from node to node.
    pub key: PublicKey,
    /// Where it answers.
    pub address: HostName,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
enum Place {
    Fixed(SocketAddr),
    Named(HostName),
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self::Fixed).or_else(|_| text.parse().map(Self::Named)).map_err(|_| {
            "a seed's address is an IP address or a host name, with a port, such as \
             192.0.2.1:7400 or seed.example.org:7401"
        })
    }
}

impl From<Place> for String {
    fn from(place: Place) -> Self {
        match place {
            Place::Fixed(address) => address.to_string(),
            Place::Named(name) => name.to_string(),
        }
    }
}

/// A seed of either kind, as a file has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    key: PublicKey,
    address: Place,
}

pub(crate) fn entries(fixed: Vec<Peer>, named: Vec<NamedSeed>) -> Vec<Entry> {
    let fixed = fixed.into_iter().map(|seed| (seed.key, Place::Fixed(seed.address)));
    let named = named.into_iter().map(|seed| (seed.key, Place::Named(seed.address)));
    fixed.chain(named).map(|(key, address)| Entry { key, address }).collect()
}

pub(crate) fn by_kind(entries: Vec<Entry>) -> (Vec<Peer>, Vec<NamedSeed>) {
    let (mut fixed, mut named) = (Vec::new(), Vec::new());
    for Entry { key, address } in entries {
        match address {
            Place::Fixed(address) => fixed.push(Peer { key, address }),
            Place::Named(address) => named.push(NamedSeed { key, address }),
        }
    }
    (fixed, named)
}

/// The first `count` of `listed` that have distinct keys.
pub(crate) fn first_distinct<T>(listed: Vec<T>, count: usize, key: fn(&T) -> PublicKey) -> Vec<T> {
    let mut kept: Vec<T> = Vec::new();
    for seed in listed {
        if kept.len() < count && kept.iter().all(|other| key(other) != key(&seed)) {
            kept.push(seed);
        }
    }
    kept
}
