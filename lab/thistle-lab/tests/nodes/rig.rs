//! A fleet, a client of it, and the checks that end every test.

use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use thistle_bench::Coin;
use thistle_client::{Client, Error, Host, Marked, Reading, Settled, Written};
use thistle_fleet::{Fleet, Plan, Side};
use thistle_history::{Checker, Event, Recorder};
use thistle_money::{Address, Lock, NetworkId, Spend};
use thistle_protocol::{Peer, Reply, Request, ShortId};
use thistle_runtime::Driver;

/// For conditions that hold within seconds on an idle machine.
pub const LIMIT: Duration = Duration::from_secs(120);

const COINS: usize = 64;

pub fn lock_of(spend: &Spend) -> Lock {
    Lock { key: spend.key(), tx: spend.signed().unwrap().tx }
}

pub struct Rig {
    pub fleet: Fleet,
    pub network: NetworkId,
    driver: Driver,
    host: Host,
    coins: Vec<Coin>,
    history: Receiver<Event>,
}

impl Rig {
    pub fn start(nodes: usize, joiners: usize) -> Self {
        let (sender, history) = mpsc::channel();
        let (program, outputs) =
            (env!("CARGO_BIN_EXE_thistle-lab").into(), Coin::genesis_outputs(COINS));
        let fleet = Fleet::start(Plan {
            // Nodes join and retire without waiting for each other, so that a rush is one.
            is_hasty: true,
            joiners,
            program,
            history: Some(sender),
            ..Plan::new(nodes, outputs)
        })
        .unwrap();
        let (driver, host) = fleet.connect(Side::Main).unwrap();
        let coins = Coin::from_genesis(fleet.genesis()).collect();
        Self { network: fleet.network().id(), fleet, driver, host, coins, history }
    }

    /// An unused genesis coin.
    pub fn coin(&mut self) -> Coin {
        self.coins.pop().unwrap()
    }

    /// An unused coin whose payment is final, with that parent.
    pub fn paid_coin(&mut self) -> (Spend, Coin) {
        let (parent, coin) = self.coin().pass_on(self.network, 0);
        self.pay(&parent);
        (parent, coin)
    }

    /// The tests sign keys twice on purpose, which the checker must be told.
    pub fn client(&self) -> Client {
        self.host.client().with_label(Recorder::CHEAT).with_patience(LIMIT)
    }

    pub fn run<T>(&mut self, future: impl Future<Output = T>) -> T {
        self.driver.block_on(&mut self.host, future).unwrap()
    }

    pub fn write(&mut self, spend: &Spend) -> Result<Written, Error> {
        let client = self.client();
        self.run(client.write(spend))
    }

    /// Saves `spend` and its settle.
    pub fn pay(&mut self, spend: &Spend) {
        let client = self.client();
        self.run(client.write_and_settle(spend)).unwrap();
    }

    pub fn write_settle(&mut self, spend: &Spend) -> Settled {
        let client = self.client();
        self.run(client.settle(lock_of(spend), None, LIMIT)).unwrap()
    }

    pub fn read(&mut self, spend: &Spend) -> Reading {
        let client = self.client();
        self.run(client.read(spend.key())).unwrap()
    }

    /// Asserts that the key of `spend` is burnt, and that its group still has it, marked, with its parent.
    pub fn assert_marked_and_burnt(&mut self, client: &Client, spend: &Spend) {
        let reading = self.run(client.read(spend.key())).unwrap();
        assert!(matches!(reading, Reading::Burnt { .. }), "{reading:?}");
        let parent = spend.origin.summary.as_ref().map(|it| ShortId::of(it.id(self.network)));
        let marked = self.run(client.marked(spend.key(), ShortId::of(spend.signed().unwrap().tx)));
        assert_eq!(
            marked,
            Ok(Some(Marked { spend: spend.compact(), parent, is_after_settles: parent.is_some() }))
        );
    }

    /// The group of a spend's key.
    pub fn members(&mut self, spend: &Spend) -> Vec<Peer> {
        let client = self.client();
        self.run(client.locate(spend.address())).unwrap().peers
    }

    pub fn ask(&mut self, member: Peer, request: Request) -> Reply {
        let client = self.client();
        self.run(client.call(member, request)).unwrap()
    }

    /// Waits until one of `members` has a record at `address`.
    pub fn wait_for_record(&mut self, members: &[Peer], address: Address) {
        let (start, request) = (Instant::now(), Request::Read(address));
        for member in members.iter().cycle() {
            if matches!(self.ask(*member, request.clone()), Reply::Record(Some(_))) {
                return;
            }
            assert!(start.elapsed() < LIMIT, "the spend does not spread");
        }
    }

    pub fn settle(&self) {
        self.fleet.wait_until(LIMIT, "the fleet has settled", Fleet::is_settled).unwrap();
    }

    /// Checks that no node crashed, and the whole history against the promises.
    pub fn finish(self) {
        assert_eq!(self.fleet.crashes(), Vec::<String>::new());
        let network = self.fleet.network();
        let mut checker =
            Checker::new(self.network.0, network.quorum(), network.genesis().supply.0);
        self.history.try_iter().for_each(|event| checker.observe(event));
        let verdict = checker.finish();
        assert_eq!(verdict.violations, 0, "{:#?}", verdict.examples);
    }
}
