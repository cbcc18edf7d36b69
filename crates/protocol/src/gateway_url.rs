//! The entries of a network file's `gateways`.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::HostName;

/// The most gateways that a network file lists.
pub const MAX_GATEWAYS: usize = 256;
const MAX_URL_BYTES: usize = 512;

/// Where a gateway takes WebSockets, such as `wss://gateway.example.org/thistle`.
///
/// Only what every browser and library reads alike is taken: no user, query, fragment or escape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct GatewayUrl {
    text: String,
    host: String,
    port: u16,
}

/// Why text is not a [`GatewayUrl`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "a gateway is ws:// or wss://, a host, and perhaps a port and a plain path, such as \
     wss://gateway.example.org/thistle, in at most {MAX_URL_BYTES} bytes"
)]
pub struct GatewayUrlError;

impl GatewayUrl {
    /// The gateway that listens at `address`, without TLS.
    pub fn plain(address: SocketAddr) -> Self {
        Self {
            text: format!("ws://{address}"),
            host: address.ip().to_string(),
            port: address.port(),
        }
    }

    /// Whether it is reached through TLS.
    pub fn is_secure(&self) -> bool {
        self.text.starts_with("wss:")
    }

    /// A name or an IP address, without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// The TCP port.
    pub fn port(&self) -> u16 {
        self.port
    }
}

impl FromStr for GatewayUrl {
    type Err = GatewayUrlError;

    fn from_str(text: &str) -> Result<Self, GatewayUrlError> {
        let (usual_port, rest) = match text.split_once("://") {
            Some(("ws", rest)) => (80, rest),
            Some(("wss", rest)) => (443, rest),
            _ => return Err(GatewayUrlError),
        };
        let (place, path) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"/-_.~".contains(&byte);
        if text.len() > MAX_URL_BYTES || place.contains('%') || !path.bytes().all(is_plain) {
            return Err(GatewayUrlError);
        }
        let split = |place: &str| match place.parse::<SocketAddr>() {
            Ok(address) => Some((address.ip().to_string(), address.port())),
            Err(_) => place.parse().ok().map(|HostName { host, port }| (host, port)),
        };
        let parts = split(place).or_else(|| split(&format!("{place}:{usual_port}")));
        let (host, port) = parts.filter(|(_, port)| *port != 0).ok_or(GatewayUrlError)?;
        Ok(Self { text: text.to_owned(), host, port })
    }
}

impl fmt::Display for GatewayUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl TryFrom<String> for GatewayUrl {
    type Error = GatewayUrlError;

    fn try_from(text: String) -> Result<Self, GatewayUrlError> {
        text.parse()
    }
}

impl From<GatewayUrl> for String {
    fn from(url: GatewayUrl) -> Self {
        url.text
    }
}
