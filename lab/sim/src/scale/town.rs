//! One district's script: its wallets, its orders, and the history of its one client machine.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_client::Task;
use thistle_crypto::hash;
use thistle_history::{Event, Recorder};
use thistle_money::{Amount, WalletAddress};
use thistle_overlay::Position;
use thistle_store::MemoryStore;
use thistle_ticket::Admission;
use thistle_wallet::{Config, Kind, Payment, Seed, Wallet};
use thistle_world::{Filter, Id, Script, World};

use super::costs::{Counts, count};
use super::incidents::{Incident, Undoing};
use super::link::Port;

/// The times between two polls of a quiet neighbour, and between two renewals of a watch.
const NODES_START_WITHIN: Duration = Duration::from_secs(6);
const WALLETS_START_WITHIN: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub enum Order {
    Start(Id),
    GoOnline(usize),
    /// One token from the town's wallet at this index.
    Pay {
        number: usize,
        wallet: usize,
        to: WalletAddress,
    },
    /// Starts a double spend, and soon after it the incident.
    Cheat(Incident),
    Strike(Incident),
    Undo(Id, Undoing),
    /// Kills a node near here for just long enough that it is evicted.
    Blink(Position),
    /// Kills a node, and restarts it after this long.
    Lose(Id, Duration),
}

/// What the town's clients have seen.
#[derive(Default)]
pub struct Diary {
    pub events: Vec<Event>,
    /// The numbers of the payments that were received, and when.
    pub arrivals: Vec<(usize, Duration)>,
    /// Breaches that the history does not show.
    pub complaints: Vec<String>,
}

pub struct Town {
    pub number: usize,
    pub random: ChaCha8Rng,
    pub client: Id,
    /// With their numbers in the country.
    pub wallets: Vec<(u32, Wallet)>,
    pub diary: Rc<RefCell<Diary>>,
    pub counts: Rc<RefCell<Counts>>,
    pub port: Option<(Rc<RefCell<Port>>, Filter)>,
    /// The name of each thing that was done to the fleet.
    pub done: Vec<String>,
    /// By time, and then in the order in which they were planned.
    orders: BTreeMap<(Duration, u64), Order>,
    planned: u64,
    pub buyers: Vec<(Id, Task<Admission>)>,
    /// Double spends and reads that go on.
    pub errands: Vec<Task<()>>,
    /// Until when each node counts as faulty.
    pub troubled: BTreeMap<Id, Duration>,
    /// Nodes that have vanished, or have been told to retire.
    pub leavers: Vec<Id>,
}

impl Town {
    /// The wallet numbered 0 has the genesis output `first_grant`.
    pub fn new<'a>(
        world: &mut World,
        (seed, number): (u64, usize),
        wallets: impl Iterator<Item = (&'a Seed, u32)>,
        first_grant: u32,
    ) -> Self {
        let (client, diary) = (world.add_client(), Rc::<RefCell<Diary>>::default());
        let (mut recorder, written) = (Recorder::new(world.network()), diary.clone());
        world.host(client).observe(move |report| {
            recorder.record(report, |event| written.borrow_mut().events.push(event));
        });
        let open = |(seed, number): (&Seed, u32)| {
            let config = Config { wait_for_funds: true, ..Config::default() };
            let wallet =
                Wallet::open(world.client(client), Box::new(MemoryStore::new()), seed, config)
                    .expect("an empty store opens");
            let grant = world.genesis().output(first_grant + number);
            let coin = grant.and_then(|(input, origin)| wallet.view_keys().own_coin(input, origin));
            wallet.import_coin(coin.expect("genesis pays the wallet")).expect("the coin is new");
            let (diary, clock) = (diary.clone(), world.client(client));
            wallet.observe(move |entry| {
                if let (Kind::Received { .. }, Ok(payment)) = (&entry.kind, entry.memo.parse()) {
                    let (at_us, key, amount) = (clock.now().0, entry.key.0, entry.amount.0);
                    let diary = &mut *diary.borrow_mut();
                    diary.events.push(Event::Credit { at_us, wallet: number, key, amount });
                    diary.arrivals.push((payment, Duration::from_micros(at_us)));
                }
            });
            (number, wallet)
        };
        let mut town = Self {
            number,
            random: ChaCha8Rng::from_seed(hash("thistle/town", &(seed, number as u64)).0),
            client,
            wallets: wallets.map(open).collect(),
            diary,
            counts: count(world),
            port: None,
            done: Vec::new(),
            orders: BTreeMap::new(),
            planned: 0,
            buyers: Vec::new(),
            errands: Vec::new(),
            troubled: BTreeMap::new(),
            leavers: Vec::new(),
        };
        // Machines that started together would do their periodic work together.
        for id in world.nodes() {
            let due = town.up_to(NODES_START_WITHIN);
            town.plan(due, Order::Start(id));
        }
        for wallet in 0..town.wallets.len() {
            let due = NODES_START_WITHIN + town.up_to(WALLETS_START_WITHIN);
            town.plan(due, Order::GoOnline(wallet));
        }
        town
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        longest.mul_f64(self.random.random())
    }

    pub fn addresses(&self) -> Vec<WalletAddress> {
        self.wallets.iter().map(|(_, wallet)| wallet.address()).collect()
    }

    pub fn plan(&mut self, due: Duration, order: Order) {
        self.planned += 1;
        self.orders.insert((due, self.planned), order);
    }

    /// Whether all that it was ordered to do has ended.
    pub fn is_done(&mut self) -> bool {
        self.errands.retain(|errand| !errand.is_finished());
        self.orders.is_empty() && self.buyers.is_empty() && self.errands.is_empty()
    }
}

impl Script for Town {
    fn act(&mut self, world: &mut World) {
        while let Some(next) = self.orders.first_entry().filter(|it| it.key().0 <= world.now()) {
            match next.remove() {
                Order::Start(id) => world.restart(id),
                Order::GoOnline(wallet) => self.wallets[wallet].1.go_online(),
                Order::Pay { number, wallet, to } => {
                    let (wallet, mut payment) =
                        (self.wallets[wallet].1.clone(), Payment::to(to, Amount::TOKEN));
                    payment.recipients[0].memo = number.to_string();
                    world.spawn(self.client, async move { wallet.send(payment).await });
                }
                Order::Cheat(incident) => self.cheat(world, incident),
                Order::Strike(incident) => self.strike(world, incident),
                Order::Blink(position) => self.blink(world, position),
                Order::Lose(id, absence) => self.lose(world, id, absence),
                Order::Undo(id, undoing) => self.undo(world, id, undoing),
            }
        }
        for (id, mut purchase) in self.buyers.extract_if(.., |(_, purchase)| purchase.is_finished())
        {
            world.start_with(id, purchase.try_take().expect("the purchase has finished"));
            self.done.push("join".to_owned());
        }
    }
}
