//! Connections from their accept to the end of their HTTP request.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry};
use socket2::SockRef;
use thistle_protocol::Subnet;
use tungstenite::handshake::machine::TryParse;
use tungstenite::handshake::server::{Request, create_response, write_response};
use tungstenite::http::StatusCode;

use crate::connection::Id;
use crate::limits::{HANDSHAKE_BYTES, HANDSHAKE_PATIENCE, HANDSHAKES};

/// So that a flood of connections cannot keep the open ones from their turns.
const ACCEPTS_PER_ROUND: usize = 32;
/// Enough for the wallets of a gateway that has failed, which all come at once.
const BACKLOG: i32 = 4096;

/// Why a request is turned down.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Refusal(pub StatusCode, pub &'static str);

const NO_WEBSOCKET: Refusal = Refusal(
    StatusCode::BAD_REQUEST,
    "this is a Thistle gateway, and takes only short WebSocket requests",
);
pub(crate) const NO_ADDRESS: Refusal = Refusal(
    StatusCode::BAD_REQUEST,
    "the proxy must put the wallet's IP address last in X-Forwarded-For",
);

impl Refusal {
    pub fn send(self, mut stream: TcpStream) {
        let (Self(code, reason), length) = (self, self.1.len() + 1);
        let text = format!(
            "HTTP/1.1 {code}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n{reason}\n"
        );
        // Whoever does not take it learns as much from the close.
        let _ = stream.write_all(text.as_bytes());
    }
}

/// A good request, that has not been answered.
pub(crate) struct Visitor {
    pub subnet: Subnet,
    /// The answer that lets it in.
    pub response: Vec<u8>,
}

struct Handshake {
    stream: TcpStream,
    source: IpAddr,
    began: Instant,
    request: Vec<u8>,
}

pub(crate) struct Door {
    pub listener: TcpListener,
    /// Connections may be waiting to be accepted.
    pub has_callers: bool,
    proxy: Option<IpAddr>,
    /// The oldest is first.
    handshakes: BTreeMap<Id, Handshake>,
    last_id: Id,
}

impl Door {
    pub fn open(address: SocketAddr, proxy: Option<IpAddr>) -> io::Result<Self> {
        let (listener, proxy) = (TcpListener::bind(address)?, proxy.map(|ip| ip.to_canonical()));
        SockRef::from(&listener).listen(BACKLOG)?;
        Ok(Self {
            listener,
            has_callers: false,
            proxy,
            handshakes: BTreeMap::new(),
            last_id: Id::OWN,
        })
    }

    pub fn accept(&mut self, now: Instant, registry: &Registry) {
        for _ in 0..ACCEPTS_PER_ROUND {
            let (mut stream, source) = match self.listener.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                // If files have run out, the next sweep tries again.
                Err(_) => return self.has_callers = false,
            };
            self.last_id.0 += 1;
            let interest = Interest::READABLE | Interest::WRITABLE;
            if registry.register(&mut stream, self.last_id.tcp(), interest).is_ok() {
                self.make_room();
                let (source, request) = (source.ip().to_canonical(), Vec::new());
                self.handshakes
                    .insert(self.last_id, Handshake { stream, source, began: now, request });
            }
        }
    }

    fn make_room(&mut self) {
        if self.handshakes.len() >= HANDSHAKES {
            let mut subnets = HashMap::new();
            for (id, handshake) in &self.handshakes {
                let oldest = std::cmp::Reverse(*id);
                subnets.entry(Subnet::around(handshake.source)).or_insert((0, oldest)).0 += 1;
            }
            subnets.into_values().max().map(|(_, oldest)| self.handshakes.remove(&oldest.0));
        }
    }

    /// Reads what has come, and gives the connection up once its request is whole or wrong.
    pub fn read(&mut self, id: Id) -> Option<(TcpStream, Result<Visitor, Refusal>)> {
        let Handshake { stream, source, request, .. } = self.handshakes.get_mut(&id)?;
        let room = (HANDSHAKE_BYTES - request.len()) as u64;
        let end = Read::take(&*stream, room).read_to_end(request);
        let verdict = match Request::try_parse(request) {
            Ok(None) if end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock) => {
                return None;
            }
            Ok(Some((length, parsed))) if length == request.len() => {
                judge(&parsed, *source, self.proxy)
            }
            _ => Err(NO_WEBSOCKET),
        };
        Some((self.handshakes.remove(&id)?.stream, verdict))
    }

    pub fn sweep(&mut self, now: Instant) {
        self.handshakes.retain(|_, handshake| now - handshake.began < HANDSHAKE_PATIENCE);
        self.has_callers = true;
    }
}

/// Any origin is welcome: a page gains nothing here that its own server could not do by UDP.
fn judge(request: &Request, mut source: IpAddr, proxy: Option<IpAddr>) -> Result<Visitor, Refusal> {
    let mut response = Vec::new();
    let accepted = create_response(request).map_err(|_| NO_WEBSOCKET)?;
    write_response(&mut response, &accepted).map_err(|_| NO_WEBSOCKET)?;
    if Some(source) == proxy {
        // Only the last is the proxy's own word. The wallet may have written the others.
        let header = request.headers().get_all("x-forwarded-for").iter().next_back();
        let last = header.and_then(|value| value.to_str().ok()?.rsplit(',').next());
        source = last.and_then(|text| forwarded_ip(text.trim())).ok_or(NO_ADDRESS)?;
    }
    Ok(Visitor { subnet: Subnet::around(source), response })
}

/// Some proxies add the wallet's port, or brackets.
fn forwarded_ip(text: &str) -> Option<IpAddr> {
    let with_port = text.parse().map(|address: SocketAddr| address.ip());
    with_port.or_else(|_| text.trim_matches(['[', ']']).parse()).ok()
}
