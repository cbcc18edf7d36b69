//! A short life of a network that uses most of the protocol, with every message kept.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use thistle_money::{Amount, Source, WalletAddress, WalletKeys};
use thistle_protocol::Message;
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payment, Seed, Wallet};
use thistle_world::{Envelope, Id, PATIENCE, Plan, Purse, Verdict, World};

/// How many wallets take part.
pub const WALLETS: u8 = 3;
/// The memo of every payment.
pub const MEMO: &str = "for the thistledown mattress";
/// The start of every idempotency key.
pub const PAYMENT_ID: &str = "invoice-number-";

const FUNDS: Amount = Amount(1_000_000_000);
const ROUNDS: u64 = 8;

/// Given a message that was sent, makes another for its sender to send too.
pub type Forger = Box<dyn FnMut(&World, &Envelope) -> Option<Message>>;

/// The network after wallets have paid each other, a key has burnt, a node has lost its disk, another
/// has retired, and a wallet has been restored.
pub struct Scene {
    /// Still running.
    pub world: World,
    /// Wallet `n` has the seed [`Scene::seed`]`(n)`.
    pub wallets: Vec<(Id, Wallet)>,
    /// Every address that was paid.
    pub addresses: Vec<WalletAddress>,
    /// Everything that honest code sent.
    pub messages: Vec<Envelope>,
    tapped: Rc<RefCell<Vec<Envelope>>>,
    is_tapping: Rc<Cell<bool>>,
    forger: Forger,
}

impl Scene {
    /// The seed of a wallet.
    pub fn seed(wallet: u8) -> Seed {
        Seed::generate(thistle_crypto::hash("probe", &wallet).0)
    }

    /// The keys of a wallet.
    pub fn keys(wallet: u8) -> WalletKeys {
        WalletKeys::from_seed(&Self::seed(wallet).0)
    }

    /// Plays the scene with honest nodes.
    pub fn play() -> Scene {
        Self::play_with(1, Box::new(|_, _| None))
    }

    /// Plays the scene, and panics unless every wallet ends with the right balance.
    pub fn play_with(seed: u64, forger: Forger) -> Scene {
        Self::play_paying(seed, forger, ROUNDS, 0)
    }

    /// Plays it for longer. Each wallet pays one address the same amount again and again.
    pub fn play_long() -> Scene {
        Self::play_paying(1, Box::new(|_, _| None), 20, 0)
    }

    /// Plays it for longer, with a unit more in each round. A coin that fits a payment exactly leaves no change.
    pub fn play_with_change() -> Scene {
        Self::play_paying(1, Box::new(|_, _| None), 12, 1)
    }

    fn play_paying(seed: u64, forger: Forger, rounds: u64, rise: u64) -> Scene {
        let mut outputs = Purse::outputs(1);
        outputs.extend((0..WALLETS).map(|wallet| {
            Self::keys(wallet).view().own_output(Source::Genesis, 1 + u32::from(wallet), FUNDS)
        }));
        let mut world = World::found(Plan { seed, outputs, ..Plan::default() });
        let (tapped, is_tapping) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(true)));
        let (tap, is_on) = (Rc::clone(&tapped), Rc::clone(&is_tapping));
        world.filter(move |envelope| {
            tap.borrow_mut().extend(is_on.get().then(|| envelope.clone()));
            Verdict::Pass
        });
        let mut scene = Scene {
            world,
            wallets: Vec::new(),
            addresses: Vec::new(),
            messages: Vec::new(),
            tapped,
            is_tapping,
            forger,
        };
        scene.run_until(World::is_settled);
        for number in 0..WALLETS {
            let (id, wallet) = scene.open(number, Config::default());
            let (input, origin) = scene
                .world
                .genesis()
                .output(1 + u32::from(number))
                .expect("genesis pays each wallet");
            wallet
                .import_coin(wallet.view_keys().own_coin(input, origin).expect("it is ours"))
                .expect("it imports");
            wallet.go_online();
            scene.wallets.push((id, wallet));
        }
        (0..rounds / 2).for_each(|round| scene.pay_round(round, rise));
        scene.burn_and_churn();
        (rounds / 2..rounds).for_each(|round| scene.pay_round(round, rise));
        scene.restore();
        scene.is_tapping.set(false);
        scene
    }

    fn open(&mut self, number: u8, config: Config) -> (Id, Wallet) {
        let id = self.world.add_client();
        let store = Box::new(MemoryStore::new());
        (
            id,
            Wallet::open(self.world.client(id), store, &Self::seed(number), config)
                .expect("an empty store opens"),
        )
    }

    /// Each wallet pays the next the same amount, so all end as they began.
    fn pay_round(&mut self, round: u64, rise: u64) {
        for payer in 0..self.wallets.len() {
            let (id, recipient) = self.wallets[(payer + 1) % self.wallets.len()].clone();
            let address = match round % 4 {
                3 => self
                    .finish(id, async move { recipient.fresh_address().await })
                    .expect("there are addresses left"),
                _ => recipient.address(),
            };
            self.addresses.push(address);
            let mut payment = Payment::to(address, Amount(Amount::TOKEN.0 + round * rise));
            payment.id = round.is_multiple_of(2).then(|| format!("{PAYMENT_ID}{round}"));
            payment.recipients[0].memo = MEMO.to_owned();
            let (id, wallet) = self.wallets[payer].clone();
            self.finish(id, async move { wallet.send(payment).await })
                .expect("the payment is made");
        }
        let wallets = self.wallets.clone();
        self.run_until(|_| wallets.iter().all(|(_, wallet)| wallet.balance().spendable == FUNDS));
    }

    fn burn_and_churn(&mut self) {
        let cheat = self.world.add_client();
        for (payee, is_first) in [(100, true), (101, false)] {
            let (client, spend) = (self.world.client(cheat), self.world.purse(0).pay(payee).0);
            assert_eq!(
                self.finish(cheat, async move { client.write(&spend).await.is_ok() }),
                is_first
            );
        }
        let [.., wiped, retired] = self.world.nodes()[..] else { panic!("there are many nodes") };
        self.world.wipe(wiped);
        self.run_until(World::is_settled);
        self.world.retire(retired);
        self.run_until(|world| world.has_retired(retired) && world.is_settled());
    }

    fn restore(&mut self) {
        for (id, wallet) in self.wallets.clone() {
            self.finish(id, async move { wallet.archive().await }).expect("the archive is written");
        }
        let (id, copy) = self.open(0, Config { restoring: true, ..Config::default() });
        assert_eq!(
            self.finish(id, async move { copy.sync().await.map(|_| copy.balance().spendable) }),
            Ok(FUNDS)
        );
    }

    fn finish<T: 'static>(&mut self, id: Id, future: impl Future<Output = T> + 'static) -> T {
        let mut task = self.world.spawn(id, future);
        self.run_until(|_| task.is_finished());
        task.try_take().expect("the task has finished")
    }

    #[track_caller]
    fn run_until(&mut self, is_done: impl Fn(&World) -> bool) {
        let end: Duration = self.world.now() + PATIENCE;
        while !is_done(&self.world) {
            assert!(self.world.step() && self.world.now() < end, "the scene is stuck");
            assert_eq!(self.world.failures(), []);
            self.is_tapping.set(false);
            for envelope in self.tapped.take() {
                if let Some(forgery) = (self.forger)(&self.world, &envelope) {
                    self.world.send(envelope.from, envelope.to, forgery);
                }
                self.messages.push(envelope);
            }
            self.is_tapping.set(true);
        }
    }
}
