//! A trace's payments, made by real wallets that come and go as the lab's do.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::Duration;

use serde_json::Value;
use thistle_client::{Client, Operation};
use thistle_crypto::hash;
use thistle_money::{Address, Amount, OneTimeKey, Output, Source, TxId, WalletKeys};
use thistle_protocol::Time;
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Kind, Payee, Payment, Recipient, Seed, Wallet};
use thistle_world::World;

use crate::LEAD;

const HOSTS: usize = 8;
const LINGER: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(20);

/// One write, from its first try to its last.
#[derive(Clone, Copy)]
pub struct Write {
    pub address: Address,
    pub start: Time,
    pub end: Time,
}

#[derive(Clone, Default)]
pub struct Timing {
    pub from: u64,
    pub to: u64,
    pub units: u64,
    pub is_cold: bool,
    pub offline: Duration,
    pub at: Duration,
    pub due: Time,
    pub finished: Option<Time>,
    pub spend: Option<Write>,
    pub settle: Option<Write>,
    paid: Option<(TxId, OneTimeKey)>,
}

struct Holder {
    wallet: Wallet,
    client: Client,
    reasons: Cell<i64>,
}

impl Holder {
    fn add_reasons(&self, change: i64) {
        self.reasons.update(|count| count + change);
        if self.reasons.get() > 0 { self.wallet.go_online() } else { self.wallet.go_offline() }
    }

    fn later(self: &Rc<Self>, time: Time, act: impl FnOnce(&Self) + 'static) {
        let holder = Rc::clone(self);
        self.client.spawn(async move {
            holder.client.sleep_until(time).await;
            act(&holder);
        });
    }
}

#[derive(Default)]
pub struct Payments {
    timings: Rc<RefCell<Vec<Timing>>>,
    writes: Rc<RefCell<HashMap<OneTimeKey, (TxId, Write)>>>,
    /// Each wallet's genesis output.
    indexes: BTreeMap<u64, u32>,
    holders: HashMap<u64, Rc<Holder>>,
    clients: Vec<Client>,
    cued: usize,
}

fn keys(name: u64) -> (Seed, WalletKeys) {
    let seed = hash("waits", &name).0;
    (Seed(seed), WalletKeys::from_seed(&seed))
}

impl Payments {
    pub fn read(lines: &[Value]) -> Self {
        let number = |value: &Value| value.as_u64().unwrap_or(0);
        let timing = |line: &Value| Timing {
            from: number(&line["from"]),
            to: number(&line["to"][0][0]),
            units: number(&line["to"][0][1]),
            is_cold: line["cold"] == true,
            offline: Duration::from_millis(number(&line["claim_after_ms"])),
            at: Duration::from_millis(number(&line["at_ms"])),
            ..Timing::default()
        };
        let timings = lines.iter().filter(|line| line["op"] == "pay").map(timing);
        Self { timings: Rc::new(RefCell::new(timings.collect())), ..Self::default() }
    }

    pub fn genesis(&mut self, first_index: u32) -> Vec<Output> {
        self.indexes =
            self.timings.borrow().iter().flat_map(|it| [(it.from, 0), (it.to, 0)]).collect();
        let output = |((name, place), index): ((&u64, &mut u32), u32)| {
            *place = index;
            keys(*name).1.view().own_output(Source::Genesis, index, Amount(1_000_000_000_000))
        };
        self.indexes.iter_mut().zip(first_index..).map(output).collect()
    }

    pub fn connect(&mut self, world: &mut World, start: Duration) {
        self.timings.borrow_mut().iter_mut().for_each(|it| it.due = Time(0) + start + it.at);
        for _ in 0..HOSTS {
            let (id, writes) = (world.add_client(), Rc::clone(&self.writes));
            world.host(id).observe(move |report| {
                if let Operation::Write { tx, .. } = report.operation {
                    let (address, start, end) = (report.key.address(), report.start, report.end);
                    let first = (tx, Write { address, start, end });
                    writes.borrow_mut().entry(report.key).or_insert(first).1.end = end;
                }
            });
            self.clients.push(world.client(id));
        }
    }

    fn holder(&mut self, world: &World, name: u64) -> Rc<Holder> {
        let open = || {
            let ((seed, keys), client) = (keys(name), self.clients[name as usize % HOSTS].clone());
            let config = Config { wait_for_funds: true, ..Config::default() };
            let wallet = Wallet::open(client.clone(), Box::new(MemoryStore::new()), &seed, config);
            let wallet = wallet.unwrap();
            let (input, origin) = world.genesis().output(self.indexes[&name]).unwrap();
            wallet.import_coin(keys.view().own_coin(input, origin).unwrap()).unwrap();
            let (timings, clock) = (Rc::clone(&self.timings), client.clone());
            wallet.hold_notes(move |memo| {
                let timing = &timings.borrow()[memo.parse::<usize>().unwrap()];
                clock.now() < timing.due + timing.offline
            });
            let (timings, clock) = (Rc::clone(&self.timings), client.clone());
            wallet.observe(move |entry| {
                if let (Kind::Received { .. }, Ok(index)) =
                    (&entry.kind, entry.memo.parse::<usize>())
                {
                    timings.borrow_mut()[index].finished = Some(clock.now());
                }
            });
            Rc::new(Holder { wallet, client, reasons: Cell::new(0) })
        };
        Rc::clone(self.holders.entry(name).or_insert_with(open))
    }

    pub fn cue(&mut self, world: &World) {
        let (timings, horizon) = (Rc::clone(&self.timings), Time(0) + world.now() + LEAD);
        let next =
            |index: usize| timings.borrow().get(index).filter(|it| it.due <= horizon).cloned();
        while let Some(Timing { from, to, units, is_cold, offline, due, .. }) = next(self.cued) {
            let (payer, payee) = (self.holder(world, from), self.holder(world, to));
            let is_expected = !is_cold && offline.is_zero();
            payee.later(if is_expected { Time(0) } else { due + offline }, move |payee| {
                if is_cold {
                    payee.wallet.set_client(payee.client.cold());
                }
                payee.add_reasons(1);
                payee.wallet.release_notes();
            });
            payee.later(due + offline + LINGER * 2, |payee| {
                payee.wallet.set_client(payee.client.clone());
                payee.add_reasons(-1);
            });
            let (index, timings) = (self.cued, Rc::clone(&timings));
            let (payee, amount) = (Payee::Address(payee.wallet.address()), Amount(units));
            let recipients = vec![Recipient { payee, amount, memo: index.to_string() }];
            payer.client.clone().spawn(async move {
                payer.add_reasons(1);
                payer.client.sleep_until(due).await;
                let receipt = payer.wallet.send(Payment { id: None, recipients }).await.unwrap();
                timings.borrow_mut()[index].paid =
                    Some((receipt.transaction, receipt.outputs[0].key));
                payer.later(payer.client.now() + LINGER, |payer| payer.add_reasons(-1));
            });
            self.cued += 1;
        }
    }

    pub fn are_over(&self, now: Duration) -> bool {
        let timings = self.timings.borrow();
        let is_done = || timings.iter().rev().all(|it| it.finished.is_some() && it.paid.is_some());
        timings.last().is_none_or(|last| last.due + PATIENCE < Time(0) + now) || is_done()
    }

    pub fn timings(&self) -> Vec<Timing> {
        let (writes, mut timings) = (self.writes.borrow(), self.timings.take());
        let mut by_end = Vec::from_iter(writes.values().copied());
        by_end.sort_by_key(|(_, write)| write.end);
        let last_spends: HashMap<TxId, Write> = by_end.into_iter().collect();
        for timing in &mut timings {
            if let Some((tx, key)) = timing.paid {
                timing.spend = last_spends.get(&tx).copied();
                timing.settle = writes.get(&key).map(|(_, write)| *write);
            }
        }
        timings
    }
}
