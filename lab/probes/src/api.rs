//! An input is a request to a served wallet: whose, the method and the path on one line, and then the body.
//!
//! The servers listen on loopback, and their wallets are in a simulated network.

use std::cell::RefCell;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::{Duration, Instant};
use std::{fs, future, thread};

use tempfile::TempDir;
use thistle_money::{Amount, Source, WalletAddress};
use thistle_serve::{Args, Server};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, DeskKey, Wallet};
use thistle_world::{Plan, World};

use crate::Scene;

/// A network that has taken this many inputs is replaced, since they spend its money.
const INPUTS_PER_RIG: usize = 500;
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(90);
const STEP: Duration = Duration::from_millis(10);
const FUNDS: Amount = Amount(1_000_000_000);

/// The first byte of an input names one of these.
const WITH_SEED: u8 = 0;
const DESK: u8 = 1;

struct Served {
    address: String,
    token: String,
    _folder: TempDir,
}

struct Rig {
    world: World,
    servers: [Served; 2],
    inputs: usize,
}

thread_local! {
    static RIG: RefCell<Option<Rig>> = const { RefCell::new(None) };
}

fn network() -> World {
    let output = |it| Scene::keys(it).view().own_output(Source::Genesis, it.into(), FUNDS);
    let outputs = [WITH_SEED, DESK].map(output).into();
    World::found(Plan { nodes: 4, faults: 1, outputs, ..Plan::default() })
}

fn serve(world: &mut World, whose: u8) -> Served {
    let (id, seed, store) = (world.add_client(), Scene::seed(whose), Box::new(MemoryStore::new()));
    let wallet = if whose == DESK {
        let key = DeskKey::new(&seed, world.network().id());
        Wallet::open_desk(world.client(id), store, &key, Config::default())
    } else {
        Wallet::open(world.client(id), store, &seed, Config::default())
    };
    let wallet = wallet.expect("an empty store opens");
    let (input, origin) = world.genesis().output(whose.into()).expect("genesis pays each wallet");
    let coin = wallet.view_keys().own_coin(input, origin).expect("it is ours");
    wallet.import_coin(coin).expect("it imports");
    let args = Args {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        webhook: None,
        webhook_events: 1,
        daily_limit: Vec::new(),
        sweeping: Default::default(),
    };
    let folder = tempfile::tempdir().expect("there is a temporary folder");
    let server = Server::start(&args, folder.path(), wallet, world.client(id)).expect("it starts");
    let token = fs::read_to_string(server.folder().join("full.token")).expect("it has a token");
    let address = server.url().replace("http://", "");
    world.spawn(id, async move {
        let ended = server.run_until(future::pending()).await;
        panic!("the server has stopped: {ended:?}")
    });
    Served { address, token: token.trim().to_owned(), _folder: folder }
}

impl Rig {
    fn new() -> Self {
        let mut world = network();
        world.settle();
        let servers = [WITH_SEED, DESK].map(|whose| serve(&mut world, whose));
        Self { world, servers, inputs: 0 }
    }

    fn call(&mut self, whose: u8, line: &[u8], body: &[u8]) -> Vec<u8> {
        let Served { address, token, .. } = &self.servers[usize::from(whose % 2)];
        let headers = format!(
            " HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        let mut tcp = TcpStream::connect(address).expect("the server listens");
        _ = tcp.write_all(&[line, headers.as_bytes(), body].concat());
        tcp.set_nonblocking(true).expect("it is a socket");
        let (start, mut answer) = (Instant::now(), Vec::new());
        while tcp.read_to_end(&mut answer).is_err_and(|it| it.kind() == ErrorKind::WouldBlock) {
            assert!(start.elapsed() < PATIENCE, "the server hangs");
            self.world.run_for(STEP);
            thread::yield_now();
        }
        assert_eq!(self.world.failures(), []);
        answer
    }
}

/// A handler that panics leaves its request without an answer.
pub fn feed(input: &[u8]) -> bool {
    let [whose, request @ ..] = input else { return false };
    let Some(end) = request.iter().position(|it| *it == b'\n') else { return false };
    let (line, body) = (&request[..end], &request[end + 1..]);
    // That asks for a delay, in real time.
    if line.windows(5).any(|it| it == b"wait=") {
        return false;
    }
    RIG.with_borrow_mut(|rig| {
        rig.take_if(|rig| rig.inputs == INPUTS_PER_RIG);
        let rig = rig.get_or_insert_with(Rig::new);
        rig.inputs += 1;
        let answer = rig.call(*whose, line, body);
        assert!(answer.starts_with(b"HTTP/1."), "a request has no answer");
        answer.starts_with(b"HTTP/1.1 2")
    })
}

fn payouts([to, other, third, fourth]: [WalletAddress; 4]) -> Vec<String> {
    let row = |to, amount| format!(r#"{{"to":"{to}","amount":{amount},"memo":"March"}}"#);
    let rows =
        [row(to.to_string(), 7), row(format!("thistle:{other}?amount=1"), 1_000_000)].join(",");
    let file = format!("name;address;amount\r\n\"Ada\";{third};1,25\r\n");
    let amended = row(fourth.to_string(), 9);
    vec![
        format!("POST /v1/payouts\n{{\"id\":\"2027-03\",\"mode\":\"hold\",\"rows\":[{rows}]}}"),
        "POST /v1/payouts\n{\"id\":\"2027-03\",\"mode\":\"status\"}".to_owned(),
        format!("POST /v1/payouts/file?id=bonus&mode=hold&decimal=comma\n{file}"),
        format!("POST /v1/payouts/file?id=bonus&mode=amend_dry_run\n{file}Bo;{fourth};4\r\n"),
        format!("POST /v1/payouts\n{{\"id\":\"bonus\",\"mode\":\"amend\",\"rows\":[{amended}]}}"),
        "POST /v1/payouts/end\n{\"id\":\"bonus\"}".to_owned(),
        "GET /v1/payouts\n".to_owned(),
    ]
}

/// In an order in which each succeeds.
pub fn examples() -> Vec<Vec<u8>> {
    let network = network().network().id();
    let payees @ [to, _, third, _] = [2, 3, 4, 5].map(|it| Scene::keys(it).view().address(network));
    let tipped = Scene::keys(6).view().address(network);
    let payment = format!(r#""id":"rent","to":"{third}","amount":1500000,"memo":"café""#);
    let mut with_seed = vec!["POST /v1/upgrade\n".to_owned()];
    with_seed.extend(payouts(payees));
    with_seed.extend([
        format!("POST /v1/payouts/file?id=tips&again=true\naddress,amount\n{tipped},2\n"),
        format!("POST /v1/contacts\n{{\"name\":\"Zoë\",\"address\":\"{to}\"}}"),
        "GET /v1/contacts\n".to_owned(),
        format!("POST /v1/payments\n{{{payment},\"unless_twin\":{{\"beside\":[\"gas\"]}}}}"),
        format!("GET /v1/twins?to={third}&amount=1500000&memo=caf%C3%A9\n"),
        format!("POST /v1/sweeps\n{{\"id\":\"cold\",\"to\":\"{to}\",\"keep\":900000000}}"),
        "POST /v1/invoices\n{\"reference\":\"a+7\",\"amount\":5,\"expires_in_s\":60}".to_owned(),
        "GET /v1/invoice?reference=a%2B7\n".to_owned(),
        "GET /v1/invoices?limit=5&overpaid=false\n".to_owned(),
        "GET /v1/payment?id=rent\n".to_owned(),
        "POST /v1/payments/gas/cancel\n".to_owned(),
        "GET /v1/proof?id=rent\n".to_owned(),
        "GET /v1/balance?check_coins=true\n".to_owned(),
        format!("GET /v1/request?text=thistle:{to}%3Famount=1%26x-counted=0101010101010101\n"),
        "GET /v1/events?order=log&after=0&limit=10\n".to_owned(),
        "GET /v1/history?search=1,5+cafe&before=9\n".to_owned(),
        "GET /v1/history.csv?from=1970-01-01&to=2027-03-31&search=zoe\n".to_owned(),
        format!("GET /v1/history.json?after=1&address={tipped}&payout=tips\n"),
        "GET /v1/history.txt?to=9998-12-31\n".to_owned(),
        "POST /v1/contacts/remove\n{\"name\":\"zoë\"}".to_owned(),
    ]);
    let mut desk = payouts(payees);
    desk.push(format!("POST /v1/plans\n{{\"payment\":{{{payment}}}}}"));
    let of = |whose| move |request: String| [vec![whose], request.into_bytes()].concat();
    with_seed.into_iter().map(of(WITH_SEED)).chain(desk.into_iter().map(of(DESK))).collect()
}
