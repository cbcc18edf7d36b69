//! Follows the full load on 40,000 scripted members, with the cache on a disk, and prints what each round cost.
//!
//!     cargo bench -p thistle-audit --bench follow -- ROUNDS [PAYMENTS]
//!
//! A round brings 60,000 payments by default. The times include the members' answers, but not the transport.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/audit/script.rs"]
mod script;

use std::{cell::Cell, collections::VecDeque, rc::Rc, time::Duration, time::Instant};

use rayon::prelude::*;
use thistle_audit::{Round, Walker};
use thistle_crypto::hash;
use thistle_money::{Amount, Coin, Lock, NetworkId, Payee, WalletKeys};
use thistle_protocol::{Held, Record, position_of};
use thistle_store::DiskStore;

use script::{Script, saved};

const NODES: usize = 40_000;
const GENESIS_COINS: u32 = 300_000;

/// The spends and settles of a payment of `coins`, and the two coins that it makes.
fn pay(keys: &WalletKeys, network: NetworkId, coins: &[Coin]) -> (Vec<Record>, Vec<Coin>) {
    let total: u64 = coins.iter().map(|coin| coin.input.amount.0).sum();
    let payees = [total / 2, total - total / 2].map(|part| Payee::Own(Amount(part)));
    let payment = keys.view().pay(network, coins, &payees, &hash("bench", &())).unwrap();
    let records = coins.iter().flat_map(|coin| {
        let spend = saved(&keys.sign(&payment.assembled, coin).unwrap());
        let lock = Lock { key: coin.input.key, tx: spend.tx };
        let held = Held::Settle { key: lock.key, is_marked: true };
        [spend, Record { held, ..Record::of_settle(lock) }]
    });
    (records.collect(), keys.view().own_coins(&payment.assembled))
}

/// Every third payment has two inputs, and the oldest coins go first.
fn rounds_of_payments(
    script: &mut Script,
    rounds: usize,
    payments: usize,
) -> VecDeque<Vec<Record>> {
    let mut coins = VecDeque::from(std::mem::take(&mut script.coins));
    let (keys, network) = (&script.keys, script.network);
    let round = |_| {
        let inputs = |it: usize| Vec::from_iter(coins.drain(..1 + usize::from(it % 3 == 2)));
        let inputs = Vec::from_iter((0..payments).map(inputs));
        let (records, paid): (Vec<_>, Vec<_>) =
            inputs.par_iter().map(|coins| pay(keys, network, coins)).unzip();
        coins.extend(paid.into_iter().flatten());
        records.into_iter().flatten().collect()
    };
    (0..rounds).map(round).collect()
}

/// The time that this thread has had on a core.
fn cpu() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(text.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0))
}

fn main() {
    // A run of the tests passes no number.
    let mut numbers = std::env::args().filter_map(|it| it.parse().ok());
    let Some(rounds) = numbers.next() else { return };
    let mut script = Script::of(NODES, GENESIS_COINS);
    let mut coming = rounds_of_payments(&mut script, rounds, numbers.next().unwrap_or(60_000));
    let (records, logs) = (Rc::clone(&script.records), Rc::clone(&script.logs));
    let (roster, genesis) = (script.roster.clone(), script.tree.clone());
    let traffic = Rc::new(Cell::new((0, 0)));
    let counted = Rc::clone(&traffic);
    script.lie = Box::new(move |_, _, reply| {
        counted.update(|(count, bytes)| (count + 1, bytes + borsh::object_length(&reply).unwrap()));
        Some(reply)
    });
    let folder = tempfile::tempdir().unwrap();
    let store = Box::new(DiskStore::open_large(folder.path()).unwrap());
    script.run_client(Duration::MAX, async move |client, _| {
        let (since, is_ending) = (Cell::new((Instant::now(), cpu())), Cell::new(false));
        let used =
            || format!("{:.1?}, {:.1?} on a core", since.get().0.elapsed(), cpu() - since.get().1);
        let on_round = |round: &Round| {
            let ((requests, bytes), spends) = (traffic.take(), round.this_run.spends_read);
            println!("{spends} spends: {}, {requests} requests, {bytes} bytes", used());
            is_ending.set(coming.is_empty());
            for record in coming.pop_front().into_iter().flatten() {
                for member in roster.group(position_of(&record.address())).members() {
                    logs.borrow_mut().entry(member.position).or_default().push(record.address());
                }
                records.borrow_mut().insert(record.address(), record);
            }
            since.set((Instant::now(), cpu()));
        };
        let walker = Walker::new(client, store, genesis).unwrap();
        let audit = walker.follow(on_round, || is_ending.get()).await.unwrap();
        println!("the count: {}\n{audit}", used());
    });
}
