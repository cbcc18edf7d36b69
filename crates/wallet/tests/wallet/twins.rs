//! What a look for equal payments reads.

use std::cell::Cell;
use std::rc::Rc;

use thistle_store::{MemoryStore, Store, StoreError, Table, Visitor};
use thistle_wallet::{Config, Payment, Wallet};
use thistle_world::PATIENCE;

use crate::town::{Holder, Town, recipient, seed};

/// Counts the rows that are read.
struct CountingDisk(MemoryStore, Rc<Cell<usize>>);

impl Store for CountingDisk {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.1.update(|rows| rows + 1);
        self.0.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        self.0.scan(table, from, &mut |key, value| {
            self.1.update(|rows| rows + 1);
            visit(key, value)
        })
    }

    fn is_dirty(&self) -> bool {
        self.0.is_dirty()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.0.sync()
    }
}

#[test]
fn a_second_look_reads_only_the_twins_and_what_is_new() {
    let mut town = Town::new(1, 7, &[(1, 100_000)]);
    let (payer, shop, other) = (town.create(1), town.create(2), town.create(3));
    let rent = recipient(shop.wallet.address(), 5, "rent");
    let pay = |town: &mut Town, payer: &Holder, id: &str, recipients| {
        town.send(payer, Payment { id: Some(id.to_owned()), recipients }).unwrap().outputs[0].key
    };
    let first = pay(&mut town, &payer, "first", vec![rent.clone()]);
    let mut others = vec![recipient(other.wallet.address(), 5, "rent"); 300];
    others.extend([(6, "rent"), (5, "")].map(|it| recipient(shop.wallet.address(), it.0, it.1)));
    pay(&mut town, &payer, "others", others);
    assert_eq!(payer.wallet.twins(&rent, None).unwrap().sent, ["first"]);
    payer.wallet.flush().unwrap();
    town.crash(&payer);

    let (id, rows) = (town.world.add_client(), Rc::default());
    let disk = Box::new(CountingDisk(payer.disk.clone(), Rc::clone(&rows)));
    let wallet = Wallet::open(town.world.client(id), disk, &seed(1), Config::default()).unwrap();
    let payer = Holder { id, wallet, ..payer };
    pay(&mut town, &payer, "second", vec![rent.clone()]);
    rows.set(0);
    assert_eq!(payer.wallet.twins(&rent, None).unwrap().sent, ["first", "second"]);
    assert_eq!(payer.wallet.twins(&rent, Some(first)).unwrap().sent, ["second"]);
    assert!(rows.get() < 30, "it read {} rows", rows.get());
}

/// It stops waiting before its entry is on disk.
#[test]
fn a_payment_is_a_twin_at_every_moment_of_its_life() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let rent = recipient(shop.wallet.address(), 5, "rent");
    let payment = Payment { id: Some("first".to_owned()), recipients: vec![rent.clone()] };
    let paying = town.start(&payer, payment);
    assert!(town.world.run_until(PATIENCE, |_| !payer.wallet.orders().unwrap().is_empty()));
    assert!(town.world.run_until(PATIENCE, |_| {
        let twins = payer.wallet.twins(&rent, None).unwrap();
        assert!(!(twins.waiting.is_empty() && twins.sent.is_empty()), "it is out of sight");
        paying.is_finished()
    }));
}
