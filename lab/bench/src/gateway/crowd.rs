//! Thousands of real wallets on one thread, each with its own key, routes, IP address and WebSocket.
//!
//! A `Driver` for each would take a thread and four files.

use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{AddressFamily, SocketType};
use thistle_client::Host;
use thistle_crypto::SecretKey;
use thistle_money::WalletAddress;
use thistle_protocol::{Machine, Message, Network, Peer};
use thistle_runtime::metered::would_block;
use thistle_runtime::{now, random_seed};
use thistle_transport::{Delivery, Endpoint, Origin, Remote, Role, claimed_sender};
use thistle_tunnel::Frame;
use thistle_wallet::Wallet;
use tungstenite::WebSocket;
use tungstenite::protocol::WebSocketConfig;

use super::{PAYERS, PRICE, open_wallet};

const ARRIVAL_GAP: Duration = Duration::from_millis(20);
const ROUND: Duration = Duration::from_millis(5);
/// What a wallet sends in one turn, as under a driver.
const ROOM_BYTES: usize = 16 * 1024;

/// Dropping this ends them.
pub struct Crowd {
    pub addresses: Vec<WalletAddress>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    paid: AtomicUsize,
    payments: AtomicUsize,
}

impl Crowd {
    /// Returns once a majority watches each one's inbox.
    pub fn gather(network: &Network, gateway: SocketAddr, count: u16) -> Result<Self> {
        thistle_program::open_files::raise_limit(u64::from(count) + 1024)?;
        let ((sender, ready), counts) = (mpsc::channel(), Arc::default());
        let (network, counter) = (network.clone(), Arc::clone(&counts));
        std::thread::spawn(move || {
            let join = |number| Holder::join(&network, gateway, number, sender.clone());
            drive(count, join, &counter)
                .inspect_err(|error| eprintln!("the wallets have stopped: {error:#}"))
        });
        let addresses = (0..count).map(|_| ready.recv_timeout(super::PATIENCE));
        Ok(Self {
            addresses: addresses
                .collect::<Result<_, _>>()
                .context("a wallet did not get online")?,
            counts,
        })
    }

    /// How many can spend exactly one payment.
    pub fn paid(&self) -> usize {
        self.counts.paid.load(Ordering::Relaxed)
    }

    /// How many payments they can spend, beyond each one's first.
    pub fn payments(&self) -> usize {
        self.counts.payments.load(Ordering::Relaxed)
    }
}

fn drive(count: u16, join: impl Fn(u16) -> Result<Holder>, counts: &Arc<Counts>) -> Result<()> {
    let (start, mut holders) = (now(), Vec::<Holder>::new());
    while Arc::strong_count(counts) > 1 {
        let due = ((now() - start).div_duration_f64(ARRIVAL_GAP) as u16).min(count);
        for number in holders.len() as u16..due {
            holders.push(join(number)?);
        }
        std::thread::sleep(ROUND);
        let mut sockets = Vec::from_iter(
            holders.iter().map(|it| PollFd::new(it.socket.get_ref(), PollFlags::IN)),
        );
        poll(&mut sockets, Some(&Timespec::default()))?;
        let are_readable =
            Vec::from_iter(sockets.iter().map(|socket| !socket.revents().is_empty()));
        for (holder, is_readable) in holders.iter_mut().zip(are_readable) {
            if is_readable || holder.host.next_deadline().is_some_and(|due| due <= now()) {
                holder.turn().context("a wallet lost its connection")?;
            }
        }
        let later = holders.iter().map(|it| (it.spendable / PRICE.0).saturating_sub(1) as usize);
        counts.payments.store(later.sum(), Ordering::Relaxed);
        let paid = holders.iter().filter(|holder| holder.spendable == PRICE.0);
        counts.paid.store(paid.count(), Ordering::Relaxed);
    }
    Ok(())
}

struct Holder {
    wallet: Wallet,
    host: Host,
    endpoint: Endpoint,
    socket: WebSocket<TcpStream>,
    marks: Vec<u64>,
    spendable: u64,
}

impl Holder {
    fn join(
        network: &Network,
        gateway: SocketAddr,
        number: u16,
        ready: mpsc::Sender<WalletAddress>,
    ) -> Result<Self> {
        let [high, low] = number.to_be_bytes();
        let tcp =
            TcpStream::from(rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None)?);
        rustix::net::bind(&tcp, &SocketAddr::from(([127, 99, high, low], 0)))?;
        rustix::net::connect(&tcp, &gateway)?;
        tcp.set_nodelay(true)?;
        let config = Some(WebSocketConfig::default().read_buffer_size(4096));
        let (socket, _) =
            tungstenite::client::client_with_config(format!("ws://{gateway}"), tcp, config)?;
        socket.get_ref().set_nonblocking(true)?;
        let secret = SecretKey::from_seed(&random_seed()?);
        let endpoint = Endpoint::new(secret, network.id().0, Role::Client, random_seed()?);
        let host = Host::new(network, endpoint.key(), random_seed()?, now());
        let wallet = open_wallet(host.client(), 2 * PAYERS + u32::from(number))?;
        let waiting = wallet.clone();
        drop(host.client().spawn(async move {
            waiting.ready().await;
            ready.send(waiting.address()).is_ok()
        }));
        Ok(Self { wallet, host, endpoint, socket, marks: Vec::new(), spendable: 0 })
    }

    fn turn(&mut self) -> Result<()> {
        loop {
            match self.socket.read() {
                Err(error) if would_block(&error) => break,
                message => self.take(&message?.into_data())?,
            }
        }
        self.host.advance(now());
        let client = self.host.client();
        client.set_room(Some(ROOM_BYTES));
        self.marks.drain(..).for_each(|mark| _ = client.pass_mark(mark));
        while let Some((Peer { key, address }, message)) = self.host.poll_transmit() {
            self.endpoint.send(
                now().0,
                Remote { key, address, trusted: true },
                &message.encode(),
            )?;
        }
        let mut frames = Vec::new();
        while let Some(transmit) = self.endpoint.poll_transmit(now().0) {
            for datagram in transmit.datagrams() {
                frames.push(Frame::Datagram(transmit.address, datagram).encode());
            }
        }
        frames.extend(client.take_mark().map(|mark| Frame::Mark(mark).encode()));
        let written = frames.into_iter().try_for_each(|frame| self.socket.write(frame.into()));
        match written.and_then(|()| self.socket.flush()) {
            Err(error) if !would_block(&error) => bail!(error),
            _ => {}
        }
        self.spendable = self.wallet.balance().spendable.0;
        Ok(())
    }

    fn take(&mut self, frame: &[u8]) -> Result<()> {
        let (address, datagram) = match Frame::decode(frame)? {
            Frame::Datagram(address, datagram) => (address, datagram),
            Frame::Mark(mark) => {
                self.marks.push(mark);
                return Ok(());
            }
            Frame::Welcome(_) => return Ok(()),
        };
        let from = Peer { key: claimed_sender(datagram)?.0, address };
        let origin = Origin { address, trusted: true, asked: None };
        // A wallet only counts a datagram that it rejects.
        let _ = self.endpoint.receive(now().0, origin, &mut datagram.to_vec(), |delivery| {
            if let Delivery::Message(bytes) = delivery
                && let Ok(message) = Message::decode(bytes)
            {
                self.host.handle(now(), from, message);
            }
        });
        Ok(())
    }
}
