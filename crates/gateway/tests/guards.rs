//! A gateway between wallets and "members" that are all sockets of this test, on loopback.

use std::io::{ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use thistle_gateway::limits::{HANDSHAKE_BYTES, HANDSHAKES, PUSHED_AFTER, SUBNET_CONNECTIONS};
use thistle_gateway::{Gateway, Settings, Status};
use thistle_protocol::Network;
use thistle_tunnel::{DATAGRAM_BYTES, Frame, Welcome};
use tungstenite::client::ClientRequestBuilder;
use tungstenite::{Error, HandshakeError, Message, WebSocket};

const NETWORK: &str = include_str!("../../protocol/tests/vectors/network.toml");
const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn socket() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind((HERE, 0)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn receive(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 2000];
    let (length, from) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..length].to_vec(), from)
}

fn has_nothing(socket: &UdpSocket) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.recv(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

struct Rig {
    gateway: Gateway,
    member: UdpSocket,
    address: SocketAddr,
}

struct Wallet(WebSocket<TcpStream>, Welcome);

impl Rig {
    fn new(change: impl FnOnce(&mut Settings)) -> Self {
        Self::of(NETWORK, change)
    }

    fn of(file: &str, change: impl FnOnce(&mut Settings)) -> Self {
        let (mut settings, (member, address)) = (Settings::new((HERE, 0).into()), socket());
        change(&mut settings);
        let network = Network::from_toml(file).unwrap();
        let gateway =
            Gateway::start(&settings, &network, HERE, |name| Ok(vec![(HERE, name.port).into()]))
                .unwrap();
        gateway.set_members(HERE, vec![address]);
        Self { gateway, member, address }
    }

    fn status(&self) -> Status {
        self.gateway.gauge().read()
    }

    fn wait_until(&self, condition: impl Fn(Status) -> bool) {
        let start = Instant::now();
        while !condition(self.status()) {
            assert!(start.elapsed() < PATIENCE, "{:?}", self.status());
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// A connection from 127.0.0.`host`.
    fn tcp(&self, host: u8) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
        socket.connect(&self.status().address.unwrap().into()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.into()
    }

    /// Fails with the status of the refusal.
    fn wallet(&self, host: u8, forwarded_for: Option<&str>) -> Result<Wallet, u16> {
        let request = ClientRequestBuilder::new("ws://gateway.test".parse().unwrap());
        let request =
            forwarded_for.into_iter().fold(request, |it, ip| it.with_header("X-Forwarded-For", ip));
        let mut socket = match tungstenite::client(request, self.tcp(host)) {
            Err(HandshakeError::Failure(Error::Http(refusal))) => {
                return Err(refusal.status().as_u16());
            }
            outcome => outcome.unwrap().0,
        };
        let Ok(Frame::Welcome(welcome)) = Frame::decode(&socket.read().unwrap().into_data()) else {
            panic!("no welcome");
        };
        Ok(Wallet(socket, welcome))
    }

    /// A datagram goes to the member, and its answer comes back. Returns the wallet's port.
    fn round_trip(&self, wallet: &mut Wallet) -> SocketAddr {
        wallet.send(self.address, &[1; DATAGRAM_BYTES]);
        let (datagram, port) = receive(&self.member);
        assert_eq!(datagram, [1; DATAGRAM_BYTES]);
        self.member.send_to(b"answer", port).unwrap();
        wallet.expect(self.address, b"answer");
        port
    }
}

impl Wallet {
    fn send(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.0.send(Message::binary(Frame::Datagram(to, datagram).encode())).unwrap();
    }

    fn mark(&mut self, mark: u64) {
        self.0.send(Message::binary(Frame::Mark(mark).encode())).unwrap();
    }

    /// Returns how many messages came before it.
    fn await_mark(&mut self, mark: u64) -> usize {
        let mut marks = std::iter::repeat_with(|| self.0.read().unwrap().into_data());
        marks.position(|bytes| Frame::decode(&bytes) == Ok(Frame::Mark(mark))).unwrap()
    }

    fn expect(&mut self, from: SocketAddr, datagram: &[u8]) {
        let bytes = self.0.read().unwrap().into_data();
        assert_eq!(Frame::decode(&bytes), Ok(Frame::Datagram(from, datagram)));
    }
}

#[test]
fn only_members_are_sent_to_and_heard_and_each_wallet_has_its_own_port() {
    let (rig, (stranger, elsewhere)) = (Rig::new(|_| {}), socket());
    let [mut wallet, mut other] = [1, 1].map(|host| rig.wallet(host, None).unwrap());
    wallet.send(elsewhere, b"relay this");
    let port = rig.round_trip(&mut wallet);
    assert_ne!(port, rig.round_trip(&mut other));
    stranger.send_to(b"unasked", port).unwrap();
    rig.member.send_to(&[0; DATAGRAM_BYTES + 1], port).unwrap();
    rig.round_trip(&mut wallet);

    // The member leaves.
    let (_newcomer, address) = socket();
    rig.gateway.set_members(HERE, vec![address]);
    wallet.send(rig.address, b"too late");
    rig.wait_until(|status| status.forbidden_datagrams == 3);
    assert!(has_nothing(&stranger) && has_nothing(&rig.member));
}

#[test]
fn a_named_seed_is_resolved_and_served_but_no_seat_or_name_leads_a_public_gateway_inwards() {
    let (seed, at) = socket();
    let entry = format!(
        "\n[[seeds]]\nkey = \"{}\"\naddress = \"seed.test:{}\"\n",
        "1".repeat(64),
        at.port()
    );
    let rig = Rig::of(&(NETWORK.to_owned() + &entry), |_| {});
    rig.wait_until(|_| rig.wallet(2, None).is_ok_and(|wallet| !wallet.1.seeds.is_empty()));
    let mut wallet = rig.wallet(1, None).unwrap();
    assert_eq!(wallet.1.seeds[0].address, at);
    wallet.send(at, b"introduce");
    seed.send_to(b"a node", receive(&seed).1).unwrap();
    wallet.expect(at, b"a node");

    // Nothing is sent to a home. It only says how private the gateway's own node is.
    for (home, forbidden) in [([10, 0, 0, 1], 2), ([192, 0, 2, 1], 4)] {
        rig.gateway.set_members(home.into(), vec![rig.address]);
        wallet.send(at, b"inwards");
        wallet.send(rig.address, b"inwards");
        rig.wait_until(|status| status.forbidden_datagrams == forbidden);
        assert_eq!(rig.wallet(1, None).unwrap().1.seeds, []);
    }
    assert!(has_nothing(&seed) && has_nothing(&rig.member));
}

#[test]
fn bad_requests_and_bad_messages_end_only_their_own_connections() {
    let rig = Rig::new(|_| {});
    let mut honest = rig.wallet(1, None).unwrap();
    let endless = format!("{:a<HANDSHAKE_BYTES$}", "GET / HTTP/1.1\r\nLong: ");
    for request in ["GET / HTTP/1.1\r\n\r\n", "\x16\x03\x01", &endless] {
        let (mut tcp, mut answer) = (rig.tcp(1), String::new());
        tcp.write_all(request.as_bytes()).unwrap();
        tcp.read_to_string(&mut answer).unwrap();
        assert!(
            answer.starts_with("HTTP/1.1 400") && answer.contains("Thistle gateway"),
            "{answer}"
        );
    }
    let long = |size| Message::binary(Frame::Datagram(rig.address, &vec![0; size]).encode());
    let welcome = Message::binary(Frame::Welcome(honest.1.clone()).encode());
    for message in [
        Message::text("hello"),
        Message::binary(vec![]),
        welcome,
        long(0),
        long(DATAGRAM_BYTES + 1),
        long(2000),
    ] {
        let mut wallet = rig.wallet(1, None).unwrap();
        wallet.0.send(message).unwrap();
        assert!(wallet.0.read().unwrap().to_string().contains("an address and a datagram"));
    }
    rig.round_trip(&mut honest);
    rig.wait_until(|status| status.connections == 1);
    rig.gateway.set_members(HERE, Vec::new());
    assert_eq!(rig.wallet(1, None).err(), Some(503));
}

#[test]
fn connections_that_say_nothing_displace_each_other_and_are_closed() {
    let rig = Rig::new(|_| {});
    let slow = rig.tcp(2);
    let mut silent = Vec::from_iter((0..HANDSHAKES).map(|_| rig.tcp(1)));
    assert_eq!(silent[0].read(&mut [0]).unwrap(), 0);
    tungstenite::client("ws://gateway.test", slow).unwrap();
    assert_eq!(silent[HANDSHAKES - 1].read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_subnets_connections_are_capped_and_only_the_proxy_is_believed_about_subnets() {
    let rig = Rig::new(|settings| settings.proxy = Some([127, 0, 0, 9].into()));
    let pose = |number| rig.wallet(1, Some(&format!("192.0.2.{number}")));
    let _held = Vec::from_iter((0..SUBNET_CONNECTIONS).map(|number| pose(number).unwrap()));
    assert_eq!(pose(200).err(), Some(429));
    assert_eq!(rig.wallet(9, Some("192.0.2.200, 127.0.0.1")).err(), Some(429));
    assert_eq!(rig.wallet(9, Some("unknown")).err(), Some(400));
    assert_eq!(rig.wallet(9, None).err(), Some(400));
    rig.round_trip(&mut rig.wallet(9, Some("127.0.0.1, 192.0.2.200")).unwrap());
    assert_eq!((0..5000).find_map(|_| rig.wallet(3, None).err()), Some(429));
}

#[test]
fn a_full_gateway_takes_a_place_from_the_subnet_with_most_and_otherwise_refuses() {
    let rig = Rig::new(|settings| settings.max_connections = 3.try_into().unwrap());
    let mut hog = [1, 1, 1].map(|host| rig.wallet(host, None).unwrap());
    assert_eq!(rig.wallet(1, None).err(), Some(503));
    let mut others = [2, 3].map(|host| rig.wallet(host, None).unwrap());
    assert_eq!(rig.wallet(4, None).err(), Some(503));
    assert!(hog[1].0.read().is_err() && hog[2].0.read().is_err());
    for wallet in others.iter_mut().chain(&mut hog[..1]) {
        rig.round_trip(wallet);
    }
}

#[test]
fn floods_get_no_more_than_their_allowance_and_an_honest_wallet_loses_nothing() {
    // One connection, one subnet, and enough subnets to fill the gateway, with their bytes a second.
    for (hosts, rate) in [(&[1][..], 250_000.0), (&[1; 6], 500_000.0), (&[1, 2, 3, 4, 5, 6], 1e6)] {
        let rig = Rig::new(|settings| settings.max_mbit_per_s = 8.try_into().unwrap());
        let ((_victim, victim), start) = (socket(), Instant::now());
        rig.gateway.set_members(HERE, vec![rig.address, victim]);
        for host in hosts {
            let mut flooder = rig.wallet(*host, None).unwrap().0;
            let junk = Message::binary(Frame::Datagram(victim, &[0; DATAGRAM_BYTES]).encode());
            std::thread::spawn(move || while flooder.send(junk.clone()).is_ok() {});
        }
        // Empty fragments of a message that never ends.
        let mut endless = rig.wallet(7, None).unwrap().0.into_inner();
        endless.write_all(&[2, 0x80, 0, 0, 0, 0]).unwrap();
        std::thread::spawn(
            move || while endless.write_all(&[0, 0x80, 0, 0, 0, 0].repeat(999)).is_ok() {},
        );

        let mut honest = rig.wallet(1, None).unwrap();
        rig.wait_until(|status| status.forwarded_bytes as f64 > rate);
        while (rig.status().forwarded_bytes as f64) < 2.0 * rate {
            rig.round_trip(&mut honest);
            assert!(start.elapsed() < PATIENCE);
        }
        let status = rig.status();
        let honest_bytes =
            (status.returned_bytes / b"answer".len() as u64 + 1) * DATAGRAM_BYTES as u64;
        let flood_bytes = (status.forwarded_bytes - honest_bytes) as f64;
        assert!(flood_bytes < rate * (1.0 + start.elapsed().as_secs_f64()), "{status:?}");
    }
}

#[test]
fn replies_that_a_wallet_does_not_read_are_dropped_and_count_against_its_requests() {
    let rig = Rig::new(|settings| settings.max_mbit_per_s = 1.try_into().unwrap());
    let mut greedy = rig.wallet(1, None).unwrap();
    let port = rig.round_trip(&mut greedy);
    rig.wait_until(|status| {
        (0..100).for_each(|_| drop(rig.member.send_to(&[0; DATAGRAM_BYTES], port)));
        status.dropped_datagrams > 3000
    });
    drop(greedy);
    let mut again = rig.wallet(1, None).unwrap();
    again.send(rig.address, b"more");
    // The member hears nothing before these.
    let mut honest = rig.wallet(2, None).unwrap();
    rig.round_trip(&mut honest);
    rig.round_trip(&mut honest);
}

#[test]
fn an_overloaded_gateway_drops_old_requests_instead_of_falling_behind() {
    let rig = Rig::new(|settings| settings.max_mbit_per_s = 1.try_into().unwrap());
    let mut wallets = Vec::from_iter((1..=100).map(|host| rig.wallet(host, None).unwrap()));
    // Half a minute's worth.
    for wallet in &mut wallets {
        (0..40).for_each(|_| wallet.send(rig.address, &[0; 1000]));
    }
    rig.wait_until(|status| status.forwarded_bytes / 1000 + status.dropped_datagrams == 4000);
    assert!(rig.status().dropped_datagrams > 2000, "{:?}", rig.status());
}

#[test]
fn an_overloaded_gateway_keeps_what_patient_wallets_send_and_get_and_still_serves_the_others() {
    let rig = Rig::new(|settings| settings.max_mbit_per_s = 1.try_into().unwrap());
    let (_sink, sink) = socket();
    rig.gateway.set_members(HERE, vec![rig.address, sink]);
    let mut wallets = Vec::from_iter((1..=100).map(|host| rig.wallet(host, None).unwrap()));
    let ports = Vec::from_iter(wallets.iter_mut().map(|wallet| {
        wallet.mark(0);
        wallet.await_mark(0);
        wallet.send(rig.address, b"here");
        receive(&rig.member).1
    }));
    // Five seconds' worth of requests, and then two of replies.
    for wallet in &mut wallets {
        (0..6).for_each(|_| wallet.send(sink, &[0; 1000]));
        wallet.mark(1);
    }
    let mut older = rig.wallet(101, None).unwrap();
    older.send(rig.address, b"no marks");
    assert_eq!(receive(&rig.member).0, b"no marks");
    let told = wallets.iter_mut().map(|wallet| wallet.await_mark(1)).sum::<usize>();
    assert!(told > 0, "nobody has heard that it is in line");
    for port in ports.iter().chain(&ports) {
        rig.member.send_to(&[1; 1000], port).unwrap();
    }
    wallets.iter_mut().for_each(|it| (0..2).for_each(|_| it.expect(rig.address, &[1; 1000])));
    let status = rig.status();
    assert_eq!((status.forwarded_bytes / 1000, status.dropped_datagrams), (600, 0));
}

#[test]
fn a_full_gateway_passes_on_few_copies_of_a_push_and_one_with_room_all() {
    let rig = Rig::new(|settings| settings.max_mbit_per_s = 1.try_into().unwrap());
    let (_sink, sink) = socket();
    rig.gateway.set_members(HERE, vec![rig.address, sink]);
    let mut wallet = rig.wallet(1, None).unwrap();
    wallet.mark(0);
    wallet.await_mark(0);
    let port = rig.round_trip(&mut wallet);
    let push = || (0..7).for_each(|_| drop(rig.member.send_to(&[1; 1100], port)));
    std::thread::sleep(PUSHED_AFTER);
    push();
    (0..7).for_each(|_| wallet.expect(rig.address, &[1; 1100]));

    let mut others = Vec::from_iter((2..100).map(|host| rig.wallet(host, None).unwrap()));
    for other in &mut others {
        other.mark(0);
        other.await_mark(0);
    }
    // Half a minute's worth.
    others.iter_mut().for_each(|other| (0..40).for_each(|_| other.send(sink, &[0; 1000])));
    rig.wait_until(|status| status.forwarded_bytes > 100_000);
    push();
    wallet.expect(rig.address, &[1; 1100]);
    rig.wait_until(|status| status.dropped_datagrams > 0);
}

#[test]
fn a_proxy_may_name_the_wallets_port_too_and_one_that_names_nobody_shows_in_the_status() {
    let rig = Rig::new(|settings| settings.proxy = Some([127, 0, 0, 9].into()));
    assert_eq!(rig.wallet(9, Some("192.0.2.1:port")).err(), Some(400));
    rig.wait_until(|status| status.lacks_forwarded_address);
    for address in ["192.0.2.1:50123", "[2001:db8::1]:50123", "[2001:db8::1]", "2001:db8::1"] {
        rig.round_trip(&mut rig.wallet(9, Some(address)).unwrap());
    }
    rig.wait_until(|status| !status.lacks_forwarded_address);
}
