//! Everything at once, under load: copies that race, die and come back from any past, among nodes
//! that crash or lie. `WALLET_SEEDS=0..5000` searches further.

mod refusals;

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_client::Task;
use thistle_crypto::hash;
use thistle_liar::Plot;
use thistle_store::MemoryStore;
use thistle_wallet::{Kind, Payment, Receipt, SendError};
use thistle_world::Links;

use crate::town::{Holder, OLD, Town, named, seeds, settled};

const START_UNITS: u64 = 100_000;
const USUAL_SEEDS: u64 = 16;
const STEPS: u32 = 120;

type Sending = (Payment, Task<Result<Receipt, SendError>>);

/// A copy of one of the two wallets, which pay each other.
struct Copy {
    holder: Holder,
    backups: Vec<MemoryStore>,
    sending: Vec<Sending>,
}

struct Storm {
    town: Town,
    seed: u64,
    draws: u64,
    copies: Vec<Copy>,
    /// Each id, with its payer and its amount.
    orders: BTreeMap<String, (u32, Payment)>,
    receipts: BTreeMap<String, Receipt>,
    /// Whether ids are minted and prepared ahead, at any copy.
    has_early_ids: bool,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let [one, two] = if seed % 8 < 6 { [1, 2] } else { [OLD + 1, OLD + 2] };
        let grants = [(one, START_UNITS), (two, START_UNITS - 70), (two, 30), (two, 40)];
        let mut town = Town::new(seed, 10, &grants);
        let holders = [town.create(one), town.create(two), town.restore(one), town.restore(two)];
        let copies = holders.map(|holder| Copy {
            backups: vec![holder.disk.snapshot()],
            holder,
            sending: vec![],
        });
        if seed.is_multiple_of(2) {
            let liars = town.world.nodes()[..2].to_vec();
            let secrets: Vec<_> = liars.iter().map(|id| town.world.secret(*id).clone()).collect();
            liars.iter().for_each(|id| town.world.corrupt(*id, Plot::new(seed, secrets.clone())));
        }
        let (delay, jitter) = (Duration::from_millis(2), Duration::from_millis(40));
        town.world.set_links(Links { delay, jitter, loss: 0.03, duplication: 0.03 });
        let (orders, receipts) = Default::default();
        Self { town, seed, draws: 0, copies: copies.into(), orders, receipts, has_early_ids: false }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.draws += 1;
        let [low, high, ..] = hash("storm", &(self.seed, self.draws)).0;
        usize::from(u16::from_le_bytes([low, high])) % bound
    }

    fn pay(&mut self, copy: usize, payment: Payment) {
        let task = self.town.start(&self.copies[copy].holder, payment.clone());
        self.copies[copy].sending.push((payment, task));
    }

    fn id_for(&mut self, step: u32, copy: usize) -> String {
        if !self.has_early_ids {
            return format!("{step:03}");
        }
        let minter = [copy, copy, copy ^ 2][self.below(3)];
        let id = match self.below(2) {
            0 => self.copies[minter].holder.wallet.new_id().unwrap(),
            _ => format!("{step:03}"),
        };
        self.prepare_somewhere(&id, copy);
        id
    }

    /// Has either copy of a wallet begin to prepare the id, or both, or neither.
    fn prepare_somewhere(&mut self, id: &str, copy: usize) {
        if !self.has_early_ids {
            return;
        }
        for copy in [copy, copy ^ 2] {
            if self.below(2) == 0 {
                let Holder { id: machine, wallet, .. } = &self.copies[copy].holder;
                let (wallet, id) = (wallet.clone(), id.to_owned());
                self.town.world.spawn(*machine, async move { wallet.prepare_id(&id).await });
                let pause = Duration::from_millis([0, 20, 150][self.below(3)]);
                self.town.world.run_for(pause);
            }
        }
    }

    fn step(&mut self, step: u32) {
        let copy = self.below(4);
        match self.below(20) {
            0..12 => {
                let units = [1, 25, 90, 700][self.below(4)];
                let id = self.id_for(step, copy);
                let payment = named(&id, &self.copies[copy ^ 1].holder, units);
                self.orders.insert(id, (self.copies[copy].holder.name, payment.clone()));
                if self.below(3) == 0 {
                    self.pay(copy ^ 2, payment.clone());
                }
                self.pay(copy, payment);
            }
            12 | 13 => self.replace(copy),
            fault => self.disturb(copy, fault - 14),
        }
        let pause = Duration::from_millis([0, 5, 30, 120][self.below(4)]);
        self.town.world.run_for(pause);
    }

    fn disturb(&mut self, copy: usize, how: usize) {
        match how {
            0 => {
                let Copy { holder, backups, .. } = &mut self.copies[copy];
                backups.push(holder.disk.snapshot());
            }
            1 => self.copies[copy].holder.wallet.go_online(),
            2 => self.copies[copy].holder.wallet.go_offline(),
            3 => {
                let Holder { id, wallet, .. } = &self.copies[copy].holder;
                let wallet = wallet.clone();
                self.town.world.spawn(*id, async move { wallet.sync().await });
            }
            _ => {
                let node = self.town.world.nodes()[2 + self.below(8)];
                self.town.world.crash(node);
                self.town.world.restart(node);
            }
        }
    }

    /// Kills a copy, and starts a successor from its disk, a backup or the seed.
    fn restart(&mut self, copy: usize) {
        let (how, backup) = (self.below(3), self.below(self.copies[copy].backups.len()));
        let Copy { holder, backups, .. } = &mut self.copies[copy];
        self.town.crash(holder);
        *holder = match how {
            0 => self.town.open(holder.name, holder.disk.clone()),
            1 => self.town.open(holder.name, backups[backup].snapshot()),
            _ => self.town.seed_only(holder.name),
        };
        holder.wallet.go_online();
    }

    /// Kills a copy, and has its successor repeat what it was paying.
    fn replace(&mut self, copy: usize) {
        self.restart(copy);
        for (payment, mut task) in std::mem::take(&mut self.copies[copy].sending) {
            match task.try_take() {
                Some(Ok(receipt)) => self.note(&payment, receipt),
                _ => self.pay(copy, payment),
            }
        }
    }

    fn note(&mut self, payment: &Payment, receipt: Receipt) {
        let first = self.receipts.entry(payment.id.clone().unwrap()).or_insert(receipt.clone());
        assert_eq!(first.outputs, receipt.outputs, "seed {}: two receipts for one id", self.seed);
    }

    fn finish(&mut self) {
        for copy in 0..4 {
            for (payment, task) in std::mem::take(&mut self.copies[copy].sending) {
                let receipt = self.town.world.finish(task);
                self.note(
                    &payment,
                    receipt.unwrap_or_else(|error| panic!("seed {}: {error}", self.seed)),
                );
            }
        }
        assert_eq!(self.receipts.len(), self.orders.len());
        let [one, two] = [0, 1].map(|copy| self.copies[copy].holder.name);
        for (name, other) in [(one, two), (two, one)] {
            let paid_by = |payer| self.orders.iter().filter(move |(_, (from, _))| *from == payer);
            let sum =
                |payer| paid_by(payer).map(|(_, (_, it))| it.recipients[0].amount.0).sum::<u64>();
            let units = START_UNITS - sum(name) + sum(other);
            let ids: Vec<_> = paid_by(other).map(|(id, _)| id.clone()).collect();
            let restored = self.town.restore(name);
            let copies = self.copies.iter().map(|copy| &copy.holder).filter(|it| it.name == name);
            for holder in copies.chain([&restored]) {
                self.town.sync(holder);
                assert_eq!(holder.balance(), settled(units), "seed {}", self.seed);
                let mut received = holder.received();
                received.retain(|memo| !memo.is_empty());
                assert_eq!(received, ids, "seed {}", self.seed);
                let sent =
                    holder.history().into_iter().filter(|it| matches!(it.kind, Kind::Sent { .. }));
                assert_eq!(
                    sent.map(|entry| entry.amount.0).sum::<u64>(),
                    sum(name),
                    "seed {}",
                    self.seed
                );
            }
            self.town.drain(&restored, units);
        }
    }
}

fn for_each_seed(run: fn(Storm)) {
    let (seeds, threads) = (seeds("WALLET_SEEDS", 0..USUAL_SEEDS), 4);
    std::thread::scope(|scope| {
        for first in 0..threads {
            let share = seeds.clone().skip(first).step_by(threads);
            scope.spawn(move || share.map(Storm::new).for_each(run));
        }
    });
}

#[test]
fn every_id_pays_once_and_every_copy_ends_with_the_right_money() {
    for_each_seed(|mut storm| {
        (0..STEPS).for_each(|step| storm.step(step));
        storm.finish();
    });
}

#[test]
fn so_do_ids_that_are_minted_or_prepared_ahead() {
    for_each_seed(|mut storm| {
        storm.has_early_ids = true;
        (0..STEPS).for_each(|step| storm.step(step));
        storm.finish();
    });
}
