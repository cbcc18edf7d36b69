//! Opening a WebSocket to a gateway, on a thread of its own, since the resolver may block.

use std::{
    error::Error,
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream, ToSocketAddrs},
    sync::{Arc, OnceLock, Weak, mpsc},
    thread,
};

use thistle_protocol::GatewayUrl;
use thistle_tunnel::{DIAL_PATIENCE, Frame, MAX_FRAME_BYTES, Welcome};
use tungstenite::{HandshakeError, WebSocket, protocol::WebSocketConfig};

use crate::{Waker, metered::Metered, names::MOST_ADDRESSES};

/// What may wait for a slow gateway. More is dropped, as by any full link.
const UNSENT_BYTES: usize = 1 << 20;
/// The most that a gateway may send up to the end of its welcome.
const HANDSHAKE_BYTES: usize = 64 * 1024;
pub(crate) const BUFFER_BYTES: usize = 16 * 1024;

pub(crate) type DialError = Box<dyn Error + Send + Sync>;

pub(crate) trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// An open WebSocket that does not block.
pub(crate) struct Tunnel {
    pub socket: WebSocket<Metered<Box<dyn Stream>>>,
    /// The connection beneath it, to wait on.
    pub tcp: TcpStream,
}

/// Dropping this ends the attempt.
pub(crate) struct Dial {
    pub url: GatewayUrl,
    outcome: mpsc::Receiver<Result<(Tunnel, Welcome), DialError>>,
    tcp: Arc<OnceLock<TcpStream>>,
}

impl Dial {
    pub fn start(url: GatewayUrl, waker: Waker) -> Self {
        let ((sender, outcome), tcp) = (mpsc::channel(), Arc::default());
        let (slot, failure, bell) = (Arc::downgrade(&tcp), sender.clone(), waker.clone());
        let dial = Self { url: url.clone(), outcome, tcp };
        let work = move || {
            let log = |error: &_| tracing::info!(%url, %error, "a gateway is of no use");
            drop(sender.send(open(&url, &slot).inspect_err(log)));
            bell.wake();
        };
        if let Err(error) = thread::Builder::new().name("dial".into()).spawn(work) {
            drop(failure.send(Err(error.into())));
            waker.wake();
        }
        dial
    }

    pub fn outcome(&mut self) -> Option<Result<(Tunnel, Welcome), DialError>> {
        self.outcome.try_recv().ok().inspect(|_| self.tcp = Arc::default())
    }
}

impl Drop for Dial {
    fn drop(&mut self) {
        // Otherwise a gateway could keep the thread for ever, with a byte now and then.
        let _ = self.tcp.get().map(|tcp| tcp.shutdown(Shutdown::Both));
    }
}

fn open(
    url: &GatewayUrl,
    slot: &Weak<OnceLock<TcpStream>>,
) -> Result<(Tunnel, Welcome), DialError> {
    let tcp = connect(url)?;
    tcp.set_nodelay(true)?;
    // Requests then wait in the host, which knows that they have not left.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(BUFFER_BYTES as u32);
    tcp.set_read_timeout(Some(DIAL_PATIENCE))?;
    tcp.set_write_timeout(Some(DIAL_PATIENCE))?;
    drop(slot.upgrade().ok_or("it is no longer needed")?.set(tcp.try_clone()?));
    let stream: Box<dyn Stream> = match url.is_secure() {
        false => Box::new(tcp.try_clone()?),
        #[cfg(feature = "wss")]
        true => Box::new(crate::tls::Tls::connect(url.host(), tcp.try_clone()?)?),
        #[cfg(not(feature = "wss"))]
        true => return Err("this program was built without the feature `wss`".into()),
    };
    let stream = Metered { stream, allowance_bytes: HANDSHAKE_BYTES };
    let config = WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_write_buffer_size(UNSENT_BYTES)
        .max_frame_size(Some(MAX_FRAME_BYTES))
        .max_message_size(Some(MAX_FRAME_BYTES));
    let mut socket =
        match tungstenite::client::client_with_config(url.to_string(), stream, Some(config)) {
            Ok((socket, _)) => socket,
            Err(HandshakeError::Failure(error)) => return Err(error.into()),
            Err(HandshakeError::Interrupted(_)) => return Err("it does not answer".into()),
        };
    let Ok(Frame::Welcome(welcome)) = Frame::decode(&socket.read()?.into_data()) else {
        return Err("its first message is no welcome".into());
    };
    tcp.set_nonblocking(true)?;
    Ok((Tunnel { socket, tcp }, welcome))
}

fn connect(url: &GatewayUrl) -> io::Result<TcpStream> {
    let addresses = worth_trying((url.host(), url.port()).to_socket_addrs()?);
    let mut outcome = Err(io::ErrorKind::NotFound.into());
    for address in &addresses {
        let patience = DIAL_PATIENCE / 2 / addresses.len() as u32;
        outcome = outcome.or_else(|_| TcpStream::connect_timeout(address, patience));
    }
    outcome
}

/// The families take turns, since a resolver lists all of one first, and the route to that may be broken.
fn worth_trying(resolved: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0; 2];
    let mut turns = Vec::from_iter(resolved.map(|address| {
        let count = &mut counts[usize::from(address.is_ipv4())];
        *count += 1;
        (*count, address)
    }));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, address)| address).take(MOST_ADDRESSES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_other_family_is_tried_second_however_many_addresses_the_first_has() {
        let (v6, v4) = (|it| SocketAddr::from(([it; 16], 1)), SocketAddr::from(([1; 4], 1)));
        assert_eq!(worth_trying((1..9u8).map(v6).chain([v4])), [v6(1), v4, v6(2), v6(3)]);
    }
}
