//! A small network with wallets, in which no wallet's key may ever sign twice.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Stalls, Task};
use thistle_crypto::hash;
use thistle_money::{Address, Amount, OneTimeKey, Source, WalletAddress, WalletKeys};
use thistle_protocol::{Message, Request};
use thistle_store::{MemoryStore, Store, Table};
use thistle_wallet::{
    Balance, Config, Entry, Kind, Payee, Payment, Receipt, Recipient, Seed, SendError, SyncReport,
    Wallet,
};
use thistle_world::{Envelope, Filter, Id, Links, PATIENCE, Plan, Verdict, World};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);

pub struct Town {
    pub world: World,
    /// Each genesis output's owner.
    owners: Vec<u32>,
    /// Keys that a test signs with by hand.
    pub cheats: Rc<RefCell<Vec<OneTimeKey>>>,
}

/// One copy of a wallet, on a machine of its own.
pub struct Holder {
    pub id: Id,
    pub name: u32,
    pub wallet: Wallet,
    pub disk: MemoryStore,
}

/// Wallets of the next million names have seeds from before 0.5.0, and so look for what earlier releases left.
pub const OLD: u32 = 1_000_000;

pub fn seed(name: u32) -> Seed {
    let random = hash("test-seed", &name).0;
    if name / OLD == 1 { Seed(random) } else { Seed::generate(random) }
}

pub fn request(envelope: &Envelope) -> Option<&Request> {
    match &envelope.message {
        Message::Request { body, .. } => Some(body.inner()),
        _ => None,
    }
}

pub fn recipient(to: WalletAddress, units: u64, memo: &str) -> Recipient {
    Recipient { payee: Payee::Address(to), amount: Amount(units), memo: memo.to_owned() }
}

/// A payment whose memo is its id.
pub fn named(id: &str, to: &Holder, units: u64) -> Payment {
    Payment { id: Some(id.to_owned()), recipients: vec![recipient(to.wallet.address(), units, id)] }
}

pub fn plain(to: &Holder, units: u64) -> Payment {
    Payment::to(to.wallet.address(), Amount(units))
}

impl Town {
    /// `grants` are the genesis coins: a wallet's name, and an amount.
    pub fn new(world_seed: u64, nodes: usize, grants: &[(u32, u64)]) -> Town {
        Town::of(Plan { seed: world_seed, nodes, ..Plan::default() }, grants)
    }

    pub fn of(plan: Plan, grants: &[(u32, u64)]) -> Town {
        let outputs = (0..).zip(grants).map(|(index, &(name, units))| {
            WalletKeys::from_seed(&seed(name).0).view().own_output(
                Source::Genesis,
                index,
                Amount(units),
            )
        });
        let mut world = World::found(Plan { outputs: outputs.collect(), ..plan });
        world.settle();
        world.set_links(Links {
            delay: ROUND_TRIP / 2,
            jitter: Duration::ZERO,
            ..Links::default()
        });
        let cheats = Rc::<RefCell<Vec<OneTimeKey>>>::default();
        let (exempt, mut signed) = (Rc::clone(&cheats), BTreeMap::new());
        world.filter(move |envelope| {
            if let Some(Request::Write { spend, .. }) = request(envelope) {
                let first = *signed.entry(spend.key).or_insert(spend.signature);
                assert!(
                    first == spend.signature || exempt.borrow().contains(&spend.key),
                    "signed twice"
                );
            }
            Verdict::Pass
        });
        Town { world, owners: grants.iter().map(|(name, _)| *name).collect(), cheats }
    }

    pub fn open_with(&mut self, name: u32, disk: MemoryStore, config: Config) -> Holder {
        let id = self.world.add_client();
        let wallet =
            Wallet::open(self.world.client(id), Box::new(disk.clone()), &seed(name), config);
        Holder { id, name, wallet: wallet.unwrap(), disk }
    }

    pub fn open(&mut self, name: u32, disk: MemoryStore) -> Holder {
        self.open_with(name, disk, Config::default())
    }

    /// A new wallet with its genesis coins, synced.
    pub fn create(&mut self, name: u32) -> Holder {
        let holder = self.open(name, MemoryStore::new());
        let keys = WalletKeys::from_seed(&seed(name).0);
        for (index, _) in (0..).zip(&self.owners).filter(|(_, owner)| **owner == name) {
            let (input, origin) = self.world.genesis().output(index).unwrap();
            holder.wallet.import_coin(keys.view().own_coin(input, origin).unwrap()).unwrap();
        }
        self.sync(&holder);
        holder
    }

    /// A copy that has only the seed, and has not synced.
    pub fn seed_only(&mut self, name: u32) -> Holder {
        self.open_with(name, MemoryStore::new(), Config { restoring: true, ..Config::default() })
    }

    pub fn restore(&mut self, name: u32) -> Holder {
        let holder = self.seed_only(name);
        self.sync(&holder);
        holder
    }

    pub fn crash(&mut self, holder: &Holder) {
        holder.wallet.close();
        holder.disk.crash();
        self.world.crash(holder.id);
    }

    pub fn go_online(&mut self, holder: &Holder) {
        let wallet = holder.wallet.clone();
        self.world.block_on(holder.id, async move {
            wallet.go_online();
            wallet.ready().await;
        });
    }

    pub fn serve(&mut self, holder: &Holder) {
        self.ask(holder, async |wallet| {
            wallet.serve();
            wallet.ready().await;
        });
    }

    pub fn try_sync(&mut self, holder: &Holder) -> Result<SyncReport, thistle_wallet::WalletError> {
        let wallet = holder.wallet.clone();
        self.world.block_on(holder.id, async move { wallet.sync().await })
    }

    pub fn sync(&mut self, holder: &Holder) -> SyncReport {
        let report = self.try_sync(holder).unwrap();
        assert_eq!(report.unfinished, 0);
        report
    }

    pub fn start(&mut self, holder: &Holder, payment: Payment) -> Task<Result<Receipt, SendError>> {
        let wallet = holder.wallet.clone();
        self.world.spawn(holder.id, async move { wallet.send(payment).await })
    }

    pub fn send(&mut self, holder: &Holder, payment: Payment) -> Result<Receipt, SendError> {
        let task = self.start(holder, payment);
        self.world.finish(task)
    }

    pub fn send_after(
        &mut self,
        holder: &Holder,
        payment: Payment,
        refusal: Option<String>,
    ) -> Result<Receipt, SendError> {
        let wallet = holder.wallet.clone();
        self.world.block_on(holder.id, async move { wallet.send_after(payment, refusal).await })
    }

    pub fn prepare_id(&mut self, holder: &Holder, id: &str) -> bool {
        let (wallet, id) = (holder.wallet.clone(), id.to_owned());
        self.world.block_on(holder.id, async move { wallet.prepare_id(&id).await.unwrap() })
    }

    pub fn wait_for(&mut self, holder: &Holder, units: u64) {
        let reached = self.world.run_until(PATIENCE, |_| holder.balance() == settled(units));
        assert!(reached, "{:?} is not {units}", holder.balance());
    }

    /// Shows that no coin is stranded, by paying the whole balance, which must be `units`.
    pub fn drain(&mut self, holder: &Holder, units: u64) {
        self.sync(holder);
        assert_eq!(holder.balance(), settled(units));
        let nobody = thistle_wallet::address_of(&seed(u32::MAX), self.world.network().id());
        self.send(holder, Payment::to(nobody, Amount(units))).unwrap();
        assert_eq!(holder.balance(), settled(0));
    }
}

pub fn settled(units: u64) -> Balance {
    Balance {
        spendable: Amount(units),
        pending: Amount::ZERO,
        frozen: Amount::ZERO,
        has_stalled_records: false,
        complete: true,
        coins_checked_unix_ms: None,
    }
}

impl Holder {
    /// The last balance. It is `complete` here if the last search left nothing open.
    pub fn balance(&self) -> Balance {
        Balance { complete: self.wallet.was_up_to_date(), ..self.wallet.balance().into() }
    }

    pub fn history(&self) -> Vec<Entry> {
        self.wallet.history(0, usize::MAX).unwrap()
    }

    /// The tables that decide whether a record counts, which must be the same at every copy.
    pub fn logged(&self) -> Vec<(u8, Vec<u8>, Vec<u8>)> {
        self.wallet.flush().unwrap();
        let mut rows = Vec::new();
        for table in [70, 71, 72, 73, 74, 78, 145, 146, 147, 148, 149, 191] {
            let mut visit = |key: &[u8], value: &[u8]| {
                rows.push((table, key.to_vec(), value.to_vec()));
                ControlFlow::Continue(())
            };
            self.disk.snapshot().scan(Table(table), &[], &mut visit).unwrap();
        }
        rows
    }

    /// The memos of what it has received, sorted.
    pub fn received(&self) -> Vec<String> {
        let entries =
            self.history().into_iter().filter(|it| matches!(it.kind, Kind::Received { .. }));
        let mut memos: Vec<_> = entries.map(|entry| entry.memo).collect();
        memos.sort();
        memos
    }
}

/// The seeds that the environment variable `name` gives as `START..END`, or else `usual`.
pub fn seeds(name: &str, usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    std::env::var(name).map_or(usual, |text| {
        let (start, end) = text.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    })
}

const KNOWN_FOR: Duration = Duration::from_secs(120);

impl Town {
    /// Returns who is gone, and the cells that have stalled.
    pub fn make_stall(&mut self, address: Address) -> (Vec<Id>, Stalls) {
        let lost = self.world.group(address)[..3].to_vec();
        lost.iter().for_each(|node| self.world.crash(*node));
        self.world.run_for(KNOWN_FOR);
        let stalls = self.world.honest_nodes().next().unwrap().1.stalls().clone();
        assert!(stalls.contains(&address));
        (lost, stalls)
    }

    pub fn reopen(&mut self, lost: &[Id]) {
        lost.iter().for_each(|node| self.world.restart(*node));
        self.world.settle();
        self.world.run_for(Duration::from_secs(60));
    }

    /// Where the head of a wallet's log lies.
    pub fn homes(&self, name: u32) -> [Address; 3] {
        let keys = WalletKeys::from_seed(&seed(name).0);
        let secret = keys.view().derive("thistle/log", &self.world.network().id());
        thistle_log::Keys { secret, owner: keys.view().public().spend, signer: None }.homes()
    }

    pub fn ask<T: 'static>(
        &mut self,
        copy: &Holder,
        ask: impl AsyncFnOnce(Wallet) -> T + 'static,
    ) -> T {
        let wallet = copy.wallet.clone();
        self.world.block_on(copy.id, async move { ask(wallet).await })
    }

    /// The same folder in a new process, as for each command.
    pub fn run_again(&mut self, holder: &Holder) -> Holder {
        holder.wallet.flush().unwrap();
        self.crash(holder);
        self.open(holder.name, holder.disk.clone())
    }
}

/// Drops what `copy` asks about these addresses.
pub fn silence(town: &mut Town, copy: &Holder, addresses: Vec<Address>) -> Filter {
    let id = copy.id;
    town.world.filter(move |envelope| {
        let is_lost = envelope.from == id
            && request(envelope).is_some_and(|it| addresses.contains(&it.address()));
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    })
}

pub fn value(copy: &Holder, name: &str) -> Option<u8> {
    copy.wallet.attachment(name).unwrap().map(|it| it.value[0])
}

/// Finishes the task, while each message that `replace` gives arrives in place of the true one.
pub fn finish_with_replacements<T: 'static>(
    town: &mut Town,
    start: impl FnOnce(&mut Town) -> Task<T>,
    mut replace: impl FnMut(&Envelope) -> Option<Message> + 'static,
) -> T {
    let replaced = Rc::new(RefCell::new(Vec::new()));
    let queue = Rc::clone(&replaced);
    let filter = town.world.filter(move |envelope| match replace(envelope) {
        Some(message) if message != envelope.message => {
            queue.borrow_mut().push((envelope.from, envelope.to, message));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let mut task = start(town);
    while !task.is_finished() {
        town.world.step();
        replaced.take().into_iter().for_each(|(from, to, it)| town.world.send(from, to, it));
    }
    town.world.lift(filter);
    task.try_take().unwrap()
}
