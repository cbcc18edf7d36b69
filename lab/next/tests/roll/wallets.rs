//! Wallets of either release, each on a socket of its own.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use thistle_client::{Client, Host};
use thistle_money::{Amount, GenesisTree, Output, Source, WalletKeys};
use thistle_next::NextWallet;
use thistle_protocol::{Machine, Network};
use thistle_runtime::Driver;
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payment, Seed, Wallet};

use crate::fleet::{PATIENCE, Release};

pub const WALLETS: usize = 4;
const PAUSE: Duration = Duration::from_millis(100);

pub struct Program {
    driver: Driver,
    pub machine: NextWallet<Host>,
    release: Release,
}

impl Program {
    pub fn new(network: &Network, release: Release) -> Self {
        let (driver, host) = Driver::host(network).unwrap();
        Self { driver, machine: NextWallet::new(host), release }
    }

    pub fn client(&self) -> Client {
        self.machine.host.client()
    }

    pub fn run<T: 'static>(&mut self, future: impl Future<Output = T> + 'static) -> T {
        self.machine.advance(self.driver.now());
        let (mut task, start) = (pin!(self.client().spawn(future)), Instant::now());
        loop {
            if let Poll::Ready(output) = task.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                assert_eq!(self.machine.host.take_outdated(), None);
                return output;
            }
            assert!(start.elapsed() < PATIENCE, "a wallet hangs");
            let machine: &mut dyn Machine = match self.release {
                Release::Present => &mut self.machine.host,
                Release::Next => &mut self.machine,
            };
            self.driver.turn(machine, PAUSE).unwrap();
        }
    }
}

/// Wallets that each pay the next, one unit at a time. Every second one is of the next release.
#[derive(Default)]
pub struct Ring {
    paid: [AtomicU64; WALLETS],
    has_ended: [AtomicBool; WALLETS],
    is_closing: AtomicBool,
}

fn seed(number: usize) -> Seed {
    Seed::generate([(number % WALLETS) as u8; 32])
}

impl Ring {
    /// The genesis outputs from `first` on.
    pub fn outputs(first: u32) -> impl Iterator<Item = Output> {
        (first..).zip(0..WALLETS).map(|(index, number)| {
            WalletKeys::from_seed(&seed(number).0).view().own_output(
                Source::Genesis,
                index,
                Amount::TOKEN,
            )
        })
    }

    /// Pays until [`Self::close`], and then checks the balance. Any payment that fails is a panic.
    pub fn trade(&self, number: usize, network: &Network, genesis: &GenesisTree, first: u32) {
        let release = [Release::Present, Release::Next][number % 2];
        let mut program = Program::new(network, release);
        let store = Box::new(MemoryStore::new());
        let wallet =
            Wallet::open(program.client(), store, &seed(number), Config::default()).unwrap();
        let (input, origin) = genesis.output(first + number as u32).unwrap();
        let coin = WalletKeys::from_seed(&seed(number).0).view().own_coin(input, origin);
        wallet.import_coin(coin.unwrap()).unwrap();
        let online = wallet.clone();
        program.run(async move {
            online.go_online();
            online.sync().await.unwrap()
        });

        let (payee, mut slowest) =
            (thistle_wallet::address_of(&seed(number + 1), network.id()), Duration::ZERO);
        while !self.is_closing.load(Ordering::SeqCst) {
            let (wallet, start) = (wallet.clone(), Instant::now());
            program.run(async move { wallet.send(Payment::to(payee, Amount(1))).await }).unwrap();
            slowest = slowest.max(start.elapsed());
            self.paid[number].fetch_add(1, Ordering::SeqCst);
            program.run(program.client().sleep(PAUSE));
        }
        self.has_ended[number].store(true, Ordering::SeqCst);

        let (payer, start) = ((number + WALLETS - 1) % WALLETS, Instant::now());
        while !self.has_ended[payer].load(Ordering::SeqCst) {
            assert!(start.elapsed() < PATIENCE, "wallet {payer} has failed");
            program.run(program.client().sleep(PAUSE));
        }
        let synced = wallet.clone();
        program.run(async move { synced.sync().await }).unwrap();
        let [paid, received] = [number, payer].map(|it| self.paid[it].load(Ordering::SeqCst));
        let balance = wallet.balance();
        assert_eq!(balance.spendable.0 + balance.pending.0, Amount::TOKEN.0 + received - paid);
        let NextWallet { refusals, packed_replies, .. } = program.machine;
        assert_eq!([refusals > 0, packed_replies > 0], [release == Release::Next; 2]);
        println!("wallet {number} paid {paid} times, the slowest in {slowest:?}");
    }

    /// Waits until each wallet has made `count` more payments.
    pub fn await_payments(&self, count: u64) {
        let (start, before) =
            (Instant::now(), self.paid.each_ref().map(|it| it.load(Ordering::SeqCst)));
        while self
            .paid
            .iter()
            .zip(before)
            .any(|(it, before)| it.load(Ordering::SeqCst) < before + count)
        {
            assert!(start.elapsed() < PATIENCE, "a wallet has stopped paying");
            std::thread::sleep(PAUSE / 10);
        }
    }

    pub fn close(&self) {
        self.is_closing.store(true, Ordering::SeqCst);
    }
}
