//! Any cut of a log folds alike, whatever its writers believed.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use thistle_books::log::{Arrival, Income, Intent, Record};
use thistle_books::{Built, Kind, Life, Order, Payment, Plan, Seed, Stop};
use thistle_crypto::{Hash, hash};
use thistle_log::Cursor;
use thistle_money::{Amount, Coin, Source, Steering, WalletKeys};
use thistle_store::short::{List, Text};
use thistle_store::{MemoryStore, Store, Table};
use thistle_world::World;

use super::Wallet;
use crate::context::Config;

const COINS: u32 = 24;
const UNITS: u64 = 1000;

fn seed() -> Seed {
    Seed::generate([1; 32])
}

fn open(world: &mut World, disk: &MemoryStore) -> Wallet {
    let id = world.add_client();
    Wallet::open(world.client(id), Box::new(disk.clone()), &seed(), Config::default()).unwrap()
}

/// Writers that know nothing of each other: their coins and ids collide, and their entries repeat.
fn random_log(world: &World, wallet: &Wallet, number: u32) -> Vec<Vec<u8>> {
    let own = |index| {
        let (input, origin) = world.genesis().output(index).unwrap();
        wallet.view_keys().own_coin(input, origin).unwrap()
    };
    let coins = Vec::from_iter((0..COINS).map(own));
    let income =
        |coin: &Coin| Income::Genesis(Arrival::of(coin, String::new(), 1), Box::new(coin.clone()));
    let mut log = Vec::from_iter(coins.iter().map(|coin| Record::Received(income(coin))));
    let mut transactions = Vec::new();
    for step in 0..80u32 {
        let [what, first, second, third, ..] = hash("fold", &(number, step)).0;
        let (id, life) = (format!("{}", first % 12), Life::new(u32::from(second % 3)));
        let coin = usize::from(third) % (coins.len() - 1);
        log.push(match what % 12 {
            0..4 => {
                let inputs = &coins[coin..=coin + usize::from(second % 2)];
                let payment = Payment { id: Some(id), ..Payment::to(wallet.address(), Amount(7)) };
                let plan = Plan {
                    entropy: hash("entropy", &step),
                    unix_ms: 2,
                    inputs: inputs.iter().map(|coin| coin.input).collect(),
                    orders: vec![Order::new(&payment, wallet.0.keys.network).unwrap()],
                    change: vec![Amount(UNITS * inputs.len() as u64 - 7)],
                    steering: Steering::default(),
                };
                let built = Built::new(plan, inputs, &wallet.0.keys).unwrap();
                transactions.push(built.id());
                Record::Intent(Intent::new(&built, [life]))
            }
            4 | 5 if !transactions.is_empty() => {
                Record::Ended { transaction: transactions.remove(0), is_burnt: false }
            }
            6 => {
                let stop = if third % 4 == 0 { Stop::Close } else { Stop::Refuse };
                Record::Stopped { id: Text(id), life, stop, nonce: [third; 8] }
            }
            7 => Record::Address { number: u32::from(1 + first % 4), nonce: [second; 16] },
            8 => Record::Attached { name: Text(id), value: List(vec![second]) },
            9 if first % 4 == 0 => Record::Lost { coin: coins[coin].input, unix_ms: 3 },
            10 => Record::Dropped(Hash([first; 32])),
            _ => log[usize::from(first) % log.len()].clone(),
        });
    }
    log.extend(
        transactions.into_iter().map(|transaction| Record::Ended { transaction, is_burnt: false }),
    );
    log.iter().map(Record::encode).collect()
}

fn rows(disk: &MemoryStore) -> Vec<(u8, Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    for table in 0..=u8::MAX {
        let mut visit = |key: &[u8], value: &[u8]| {
            rows.push((table, key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        disk.scan(Table(table), &[], &mut visit).unwrap();
    }
    rows
}

#[test]
fn any_cut_of_a_log_folds_alike_and_pays_no_id_twice() {
    let view = WalletKeys::from_seed(&seed().0).view().clone();
    let outputs = (0..COINS).map(|index| view.own_output(Source::Genesis, index, Amount(UNITS)));
    let mut world =
        World::found(thistle_world::Plan { outputs: outputs.collect(), ..Default::default() });
    for number in 0..20 {
        let whole = MemoryStore::new();
        let wallet = open(&mut world, &whole);
        let log = random_log(&world, &wallet, number);
        wallet.0.fold(&log, &Cursor::default()).and(wallet.flush()).unwrap();

        let (mut ids, mut gone) = (BTreeSet::new(), 0);
        for entry in wallet.history(COINS.into(), usize::MAX).unwrap() {
            gone += entry.amount.0;
            assert!(!matches!(entry.kind, Kind::Sent { id, .. } if !ids.insert(id.clone())));
        }
        assert!(!ids.is_empty());
        assert_eq!(wallet.balance().spendable.0, UNITS * u64::from(COINS) - gone, "log {number}");

        for length in [1, 2, 7, 30] {
            let disk = MemoryStore::new();
            for cut in log.chunks(length) {
                // A run that dies with a cut half folded, and one that stores it.
                for (entries, is_stored) in [(&cut[..cut.len() / 2], false), (cut, true)] {
                    let run = open(&mut world, &disk);
                    run.0.fold(entries, &Cursor::default()).unwrap();
                    if is_stored {
                        run.flush().unwrap();
                    }
                    run.close();
                    disk.crash();
                }
            }
            assert!(rows(&disk) == rows(&whole), "log {number}, in cuts of {length}");
        }
    }
}
