//! Many wallets on one host whose thread is too slow for their payments. Each is online only around its own.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_client::sync::Notify;
use thistle_money::{Amount, WalletKeys};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Kind, Payment, Wallet};
use thistle_world::Id;

use crate::town::{ROUND_TRIP, Town, seed};

const WALLETS: u32 = 1500;
const SECOND: Duration = Duration::from_secs(1);
/// The thread can then finish about 25 payments a second.
const MESSAGE_TIME: Duration = Duration::from_micros(600);
/// A wallet is online from this long before a payment until this long after it.
const MARGIN: Duration = SECOND;

struct Visitor {
    wallet: Wallet,
    reasons: Cell<i32>,
    memos: Rc<RefCell<Vec<String>>>,
    credited: Notify,
}

impl Visitor {
    fn add_reasons(&self, change: i32) {
        self.reasons.update(|count| count + change);
        if self.reasons.get() > 0 { self.wallet.go_online() } else { self.wallet.go_offline() }
    }
}

struct Crowd {
    town: Town,
    host: Id,
    visitors: Vec<Rc<Visitor>>,
    /// For each payment that was offered: how long it took.
    ends: Rc<RefCell<Vec<Option<Duration>>>>,
}

impl Crowd {
    fn new() -> Self {
        let mut town = Town::new(1, 12, &Vec::from_iter((0..WALLETS).map(|it| (it, 1_000_000))));
        let host = town.world.add_client();
        let open = |name| {
            let config = Config { wait_for_funds: true, ..Config::default() };
            let (client, store) = (town.world.client(host), Box::new(MemoryStore::new()));
            let wallet = Wallet::open(client, store, &seed(name), config).unwrap();
            let (input, origin) = town.world.genesis().output(name).unwrap();
            let coin = WalletKeys::from_seed(&seed(name).0).view().own_coin(input, origin);
            wallet.import_coin(coin.unwrap()).unwrap();
            let (reasons, memos, credited) = Default::default();
            let visitor = Visitor { wallet, reasons, memos, credited };
            let (memos, credited) = (Rc::clone(&visitor.memos), visitor.credited.clone());
            visitor.wallet.observe(move |entry| {
                if matches!(entry.kind, Kind::Received { .. }) {
                    memos.borrow_mut().push(entry.memo.clone());
                    credited.notify_all();
                }
            });
            Rc::new(visitor)
        };
        let visitors: Vec<Rc<Visitor>> = (0..WALLETS).map(open).collect();
        // A wallet's first payment costs more than its later ones.
        let first = |visitor: &Rc<Visitor>| {
            let wallet = visitor.wallet.clone();
            town.world.spawn(host, async move {
                wallet.send(Payment::to(wallet.address(), Amount(1_000_000))).await.unwrap();
                wallet.sync().await.unwrap();
            })
        };
        Vec::from_iter(visitors.iter().map(first)).into_iter().for_each(|it| town.world.finish(it));
        town.world.set_message_time(host, MESSAGE_TIME);
        Self { town, host, visitors, ends: Rc::default() }
    }

    fn offer_one(&mut self) {
        let (client, ends) = (self.town.world.client(self.host), Rc::clone(&self.ends));
        let (number, due) = (ends.borrow().len(), self.town.world.now() + MARGIN);
        ends.borrow_mut().push(None);
        let payer = client.random_u64() % u64::from(WALLETS);
        let payee = (payer + 1 + client.random_u64() % u64::from(WALLETS - 1)) % u64::from(WALLETS);
        let [payer, payee] = [payer, payee].map(|it| Rc::clone(&self.visitors[it as usize]));
        let mut payment = Payment::to(payee.wallet.address(), Amount(10));
        payment.recipients[0].memo = number.to_string();
        self.town.world.spawn(self.host, async move {
            [&payer, &payee].iter().for_each(|it| it.add_reasons(1));
            client.sleep(MARGIN).await;
            payer.wallet.send(payment).await.unwrap();
            while !payee.memos.borrow().contains(&number.to_string()) {
                payee.credited.notified().await;
            }
            let now = Duration::from_micros(client.now().0);
            ends.borrow_mut()[number] = Some(now - due);
            client.sleep(MARGIN).await;
            [&payer, &payee].iter().for_each(|it| it.add_reasons(-1));
        });
    }

    /// Offers `rate` payments in each of so many `seconds`. The host is stopped for `pause` in every fourth.
    /// Gives how many a second were credited meanwhile.
    fn offer(&mut self, rate: u32, seconds: u32, pause: Duration) -> f64 {
        let before = self.credited();
        for tick in 0..seconds * 100 {
            match SECOND / 100 * (tick % 400) {
                Duration::ZERO if !pause.is_zero() => self.town.world.pause(self.host),
                time if time == pause && !pause.is_zero() => self.town.world.resume(self.host),
                _ => {}
            }
            (tick * rate / 100..(tick + 1) * rate / 100).for_each(|_| self.offer_one());
            self.town.world.run_for(SECOND / 100);
        }
        (self.credited() - before) as f64 / f64::from(seconds)
    }

    fn credited(&self) -> usize {
        self.ends.borrow().iter().flatten().count()
    }

    /// Gives the rate while there was a backlog.
    fn clear(&mut self) -> f64 {
        let (before, mut seconds) = (self.credited(), 0);
        while self.credited() < self.ends.borrow().len() {
            self.offer(0, 1, Duration::ZERO);
            seconds += 1;
            assert!(seconds < 300, "the backlog stays");
        }
        (self.credited() - before) as f64 / f64::from(seconds)
    }

    /// The longest wait of ten seconds' light load.
    fn calm_wait(&mut self) -> Duration {
        let first = self.ends.borrow().len();
        self.offer(5, 10, Duration::ZERO);
        self.clear();
        self.ends.borrow()[first..].iter().flatten().copied().max().unwrap()
    }
}

fn overload(pause: Duration) {
    let mut crowd = Crowd::new();
    let sent = |crowd: &Crowd| crowd.town.world.host(crowd.host).stats().requests;
    let (before, calm) = (sent(&crowd), crowd.calm_wait());
    let cost = MESSAGE_TIME * (sent(&crowd) - before) as u32 / crowd.credited() as u32;
    let capacity = SECOND.div_duration_f64(cost);
    let running = 1.0 - pause.div_duration_f64(4 * SECOND);
    let during = crowd.offer((2.0 * capacity) as u32, 60, pause) / running;
    // By then more payments share a transaction.
    let after = crowd.clear();
    let rates = format!("{during:.1} a second of {capacity:.1}, and then {after:.1}");
    assert!(during >= 0.9 * capacity && during >= 0.75 * after, "{rates}");
    crowd.offer(0, 10, Duration::ZERO);
    let later = crowd.calm_wait();
    println!("{rates}. Waits of {calm:?}, and then {later:?}");
    assert!(later < calm + 2 * ROUND_TRIP, "waits of {calm:?}, and then {later:?}");
}

#[test]
fn a_thread_that_is_offered_twice_its_capacity_keeps_its_rate_and_is_calm_afterwards() {
    overload(Duration::ZERO);
}

#[test]
fn a_thread_that_is_also_stopped_again_and_again_loses_only_those_seconds() {
    overload(SECOND);
}
