//! Commands that make their first round trip while their keys are unlocked.

use std::time::Duration;

use thistle_money::Amount;
use thistle_wallet::{Clock, Config, HeadStart};

use crate::restoring::watch_only;
use crate::round_trips::{count_requests, in_round_trips, shown};
use crate::town::{Holder, Town, named, settled};

const UNLOCKING: Duration = Duration::from_millis(250);

struct Commands {
    town: Town,
    payer: Holder,
    shop: Holder,
    left: Option<HeadStart>,
}

impl Commands {
    /// The payer has paid once, and ended.
    fn new(nodes: usize, coins: &[(u32, u64)]) -> Self {
        let mut town = Town::new(1, nodes, coins);
        let (payer, shop) = (town.create(1), town.create(2));
        let mut commands = Self { town, payer, shop, left: None };
        commands.pay("first", 1);
        commands
    }

    /// A new process, a little later. It `expects` to pay that much, or makes no use of the head start.
    fn open(&mut self, expects: Option<u64>, unlocking: Duration) {
        let Self { town, payer, left, .. } = self;
        let routes = town.world.client(payer.id).save_routes();
        payer.wallet.flush().unwrap();
        town.crash(payer);
        town.world.run_for(Duration::from_secs(3));
        let clock = Clock::Simulated { unix_ms_at_open: town.world.now().as_millis() as u64 };
        *payer = town.open_with(1, payer.disk.clone(), Config { clock, ..Config::default() });
        let client = town.world.client(payer.id);
        client.load_routes(&routes).unwrap();
        if let Some((left, units)) = left.take().zip(expects) {
            payer.wallet.take_head_start(left.start(&client, Amount(units)));
        }
        town.world.run_for(unlocking);
    }

    /// The round trips until it may exit.
    fn pay(&mut self, id: &str, units: u64) -> f64 {
        let (start, payment) = (self.town.world.now(), named(id, &self.shop, units));
        self.left = self.town.ask(&self.payer, async |wallet| {
            wallet.send(payment).await.unwrap();
            wallet.archive().await.unwrap();
            wallet.end_turn().unwrap().await;
            wallet.head_start().unwrap()
        });
        in_round_trips(self.town.world.now() - start)
    }

    fn pay_each(&mut self, amounts: &[u64], has_head_start: bool) -> Vec<f64> {
        let pay = |&units: &u64| {
            self.open(has_head_start.then_some(units), UNLOCKING);
            self.pay(&format!("{units}"), units)
        };
        amounts.iter().map(pay).collect()
    }
}

#[test]
fn a_send_takes_four_round_trips_and_not_five_whichever_coins_it_needs() {
    for (has_head_start, trips) in [(false, 5.0), (true, 4.0)] {
        let mut commands = Commands::new(7, &[(1, 10), (1, 100), (1, 200), (1, 1000)]);
        assert_eq!(commands.pay_each(&[150, 5, 1040, 60], has_head_start), [trips; 4]);
        assert_eq!(commands.town.sync(&commands.shop).balance, settled(1256));
    }
}

#[test]
fn it_hides_lookups_too() {
    let amounts = Vec::from_iter(1000..1008);
    let [without, with] = [false, true].map(|has_head_start| {
        Commands::new(300, &[(1, 1_000_000)]).pay_each(&amounts, has_head_start)
    });
    assert_eq!(with, [4.0; 8]);
    assert!(without.contains(&6.0), "{without:?}");
}

#[test]
fn with_no_passphrase_to_stretch_nothing_is_asked_twice() {
    let [without, with] = [None, Some(50)].map(|expects| {
        let mut commands = Commands::new(7, &[(1, 1000)]);
        commands.open(expects, Duration::ZERO);
        let requests = count_requests(&mut commands.town, commands.payer.id);
        (commands.pay("a", 50), shown(&requests))
    });
    assert_eq!(with, without);
}

#[test]
fn a_wrong_guess_or_old_answers_have_the_coin_asked_after() {
    for (expects, unlocking) in [(5, UNLOCKING), (500, Duration::from_secs(3))] {
        let mut commands = Commands::new(7, &[(1, 10), (1, 1000)]);
        commands.open(Some(expects), unlocking);
        let requests = count_requests(&mut commands.town, commands.payer.id);
        assert_eq!(commands.pay("a", 500), 5.0);
        assert_eq!(requests.borrow()["Check"], 7);
    }
}

#[test]
fn a_wrong_passphrase_costs_a_view_key_no_receipt() {
    let mut commands = Commands::new(7, &[(1, 1000)]);
    commands.pay_each(&[50], true);
    commands.open(Some(60), UNLOCKING);
    let Commands { mut town, payer, .. } = commands;
    town.crash(&payer);
    let watcher = watch_only(&mut town, 1);
    assert_eq!(town.sync(&watcher).balance, settled(949));
    assert!(watcher.wallet.receipt("50").unwrap().is_some());
}
