//! A small fleet whose every node has a narrow link of its own, with a deep queue.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_money::{Amount, Source, WalletKeys};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Kind, Payment, Seed, Wallet};
use thistle_world::{Id, Plan, Verdict, Width, World};

const WALLETS: u32 = 12;
const COINS_EACH: u32 = 4;
const COIN: Amount = Amount(1000 * Amount::TOKEN.0);
const QUEUE: Duration = Duration::from_secs(1);

/// Wallets, each on a machine of its own, that pay each other.
struct Market {
    world: World,
    wallets: Vec<(Id, Wallet)>,
    random: ChaCha8Rng,
    /// Payments that were ordered, and that their payees have yet to show.
    open: Rc<Cell<u32>>,
    /// Whether payments have ids, as a server's do.
    has_ids: bool,
}

impl Market {
    fn new(nodes: usize, seed: u64) -> Self {
        let seed_of = |index: u32| Seed([(index / COINS_EACH) as u8; 32]);
        let grant = |index| {
            WalletKeys::from_seed(&seed_of(index).0).view().own_output(Source::Genesis, index, COIN)
        };
        let outputs = (0..WALLETS * COINS_EACH).map(grant).collect();
        let mut world = World::found(Plan { seed, nodes, outputs, ..Plan::default() });
        world.settle();
        let open = Rc::new(Cell::new(0));
        let wallet = |first: u32| {
            let (id, store) = (world.add_client(), Box::new(MemoryStore::new()));
            let config = Config { wait_for_funds: true, ..Config::default() };
            let wallet = Wallet::open(world.client(id), store, &seed_of(first), config).unwrap();
            for (input, origin) in
                (first..first + COINS_EACH).flat_map(|it| world.genesis().output(it))
            {
                wallet.import_coin(wallet.view_keys().own_coin(input, origin).unwrap()).unwrap();
            }
            let open = Rc::clone(&open);
            wallet.observe(move |entry| {
                if matches!(entry.kind, Kind::Received { .. }) && !entry.memo.is_empty() {
                    open.update(|count| count - 1);
                }
            });
            wallet.go_online();
            (id, wallet)
        };
        let wallets = (0..WALLETS).map(|number| number * COINS_EACH).map(wallet).collect();
        Self { world, wallets, random: ChaCha8Rng::seed_from_u64(seed), open, has_ids: false }
    }

    /// Orders a payment every `gap`, for ten seconds.
    fn trade(&mut self, gap: Duration) {
        for _ in 0..Duration::from_secs(10).div_duration_f64(gap) as u32 {
            let payer = self.random.random_range(0..self.wallets.len());
            let payee =
                (payer + self.random.random_range(1..self.wallets.len())) % self.wallets.len();
            let mut payment = Payment::to(self.wallets[payee].1.address(), Amount::TOKEN);
            payment.recipients[0].memo = "goods".to_owned();
            payment.id = self.has_ids.then(|| format!("p{}", self.random.random::<u64>()));
            let (id, wallet) = self.wallets[payer].clone();
            self.world.spawn(id, async move { wallet.send(payment).await });
            self.open.update(|count| count + 1);
            self.world.run_for(gap);
        }
    }
}

/// The payments take a third of the links. Those of 90 s pile up, and have 3 minutes to clear.
#[test]
fn a_fleet_on_narrow_links_with_deep_queues_recovers_from_a_choke() {
    let (mut market, gap) = (Market::new(16, 0), Duration::from_millis(200));
    let width = |kbit_per_s| Width { kbit_per_s, queue: QUEUE };
    let links = market.world.narrow(&market.world.nodes(), width(1000));
    market.trade(gap);
    assert!(market.open.get() < 10);
    links.set(width(20));
    (0..9).for_each(|_| market.trade(gap));
    assert!(market.open.get() > 200);
    links.set(width(1000));
    let has_recovered = (0..18).any(|_| {
        market.trade(gap);
        market.open.get() < 10
    });
    assert!(has_recovered, "{} payments still wait", market.open.get());
    (0..3).for_each(|_| market.trade(gap));
    assert!(market.open.get() < 10, "the links have filled again");
}

/// The same fleet is down for 5 minutes, and then has as many `minutes` to clear what has piled up.
fn recover_from_a_long_outage(mut market: Market, minutes: u32) {
    let (nodes, gap) = (market.world.nodes(), Duration::from_millis(200));
    market.world.narrow(&nodes, Width { kbit_per_s: 1000, queue: QUEUE });
    market.trade(gap);
    nodes.iter().for_each(|id| market.world.crash(*id));
    (0..30).for_each(|_| market.trade(gap));
    assert!(market.open.get() >= 1500);
    nodes.iter().for_each(|id| market.world.restart(*id));
    let has_recovered = (0..6 * minutes).any(|_| {
        market.trade(gap);
        market.open.get() < 10
    });
    assert!(has_recovered, "{} payments still wait", market.open.get());
}

#[test]
fn a_fleet_on_narrow_links_recovers_from_a_long_outage() {
    recover_from_a_long_outage(Market { has_ids: true, ..Market::new(16, 0) }, 5);
}

/// Orders without ids gather into transactions of a hundred and more.
#[test]
fn so_does_one_whose_orders_have_no_ids() {
    recover_from_a_long_outage(Market::new(16, 0), 5);
}

/// No link is full. With two members down, a quorum needs every datagram of the other five.
fn keep_up_on_a_long_lossy_path(delay_ms: fn(&mut ChaCha8Rng) -> u64) {
    let (mut market, gap) = (Market::new(7, 0), Duration::from_millis(200));
    market.trade(gap);
    let (nodes, mut random) = (market.world.nodes(), market.random.clone());
    nodes[..2].iter().for_each(|node| market.world.crash(*node));
    market.world.filter(move |envelope| {
        if nodes.contains(&envelope.from) && nodes.contains(&envelope.to) {
            Verdict::Pass
        } else if random.random_bool(0.02) {
            Verdict::Drop
        } else {
            Verdict::Delay(Duration::from_millis(delay_ms(&mut random)))
        }
    });
    (0..18).for_each(|_| market.trade(gap));
    // The orders of 20 s.
    assert!(market.open.get() < 100, "{} payments wait", market.open.get());
}

#[test]
fn wallets_whose_paths_grow_long_and_lose_a_little_keep_up() {
    keep_up_on_a_long_lossy_path(|_| 500);
}

#[test]
fn so_do_those_whose_round_trips_also_vary_by_a_third() {
    keep_up_on_a_long_lossy_path(|random| random.random_range(350..650));
}
