//! A wallet works on while its disk syncs, and tells nobody of what that disk lacks.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use thistle_store::{MemoryStore, Store, StoreError, Table, Visitor};
use thistle_wallet::{Config, OrderState, Wallet};

use crate::town::{Holder, Town, named, seed};

#[derive(Default)]
struct Platter {
    durable: MemoryStore,
    under_way: Option<MemoryStore>,
    waker: Option<Waker>,
}

/// A sync that is started ends only when the test says so.
#[derive(Clone)]
struct SlowDisk(MemoryStore, Rc<RefCell<Platter>>);

impl SlowDisk {
    fn under(town: &mut Town, name: u32) -> (Holder, Self) {
        let before = town.create(name);
        town.crash(&before);
        let (mut disk, id) = (Self(before.disk.clone(), Rc::default()), town.world.add_client());
        disk.sync().unwrap();
        let (client, store) = (town.world.client(id), Box::new(disk.clone()));
        let wallet = Wallet::open(client, store, &seed(name), Config::default()).unwrap();
        wallet.go_online();
        (Holder { id, wallet, ..before }, disk)
    }

    fn end_sync(&self) {
        let platter = &mut *self.1.borrow_mut();
        platter.under_way.take().into_iter().for_each(|it| platter.durable = it);
        platter.waker.take().into_iter().for_each(Waker::wake);
    }

    fn after_power_cut(&self, town: &mut Town, name: u32) -> Holder {
        town.open(name, self.1.borrow().durable.snapshot())
    }
}

impl Store for SlowDisk {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Vec<u8>) {
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(table, key);
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut Visitor) -> Result<(), StoreError> {
        self.0.scan(table, from, visit)
    }

    fn is_dirty(&self) -> bool {
        self.0.is_dirty()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.start_sync().map(|()| self.end_sync())
    }

    fn start_sync(&mut self) -> Result<(), StoreError> {
        self.0.sync().map(|()| self.1.borrow_mut().under_way = Some(self.0.snapshot()))
    }

    fn poll_sync(&mut self, waker: &Waker) -> Poll<Result<(), StoreError>> {
        let platter = &mut *self.1.borrow_mut();
        platter.waker = Some(waker.clone());
        if platter.under_way.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

#[test]
fn nothing_is_paid_answered_or_listed_ahead_of_a_slow_disk() {
    const PAYMENTS: usize = 60;
    let mut town = Town::new(1, 7, &[(1, 1_000_000)]);
    let [(payer, payers_disk), (shop, shops_disk)] =
        [1, 2].map(|it| SlowDisk::under(&mut town, it));
    let mut sends = Vec::new();
    for step in 0..4 * PAYMENTS {
        if step < PAYMENTS {
            sends.push(town.start(&payer, named(&step.to_string(), &shop, 1)));
        }
        town.world.run_for(Duration::from_millis(30));
        let cut =
            [payers_disk.after_power_cut(&mut town, 1), shops_disk.after_power_cut(&mut town, 2)];
        assert!(shop.wallet.last_sequence() <= cut[1].wallet.last_sequence());
        for (number, send) in sends.iter().enumerate() {
            let id = number.to_string();
            let kept = cut[0].wallet.order(&id).unwrap();
            assert!(!send.is_finished() || matches!(kept, OrderState::Paid(_)), "{id} is answered");
            let is_paid = payer.wallet.receipt(&id).unwrap().is_some();
            assert!(!is_paid || !matches!(kept, OrderState::Unknown), "{id} is paid");
        }
        cut.iter().for_each(|holder| town.crash(holder));
        // That is longer than a payment takes.
        if step % 17 == 0 {
            [&payers_disk, &shops_disk].into_iter().for_each(SlowDisk::end_sync);
        }
    }
    assert!(sends.iter_mut().all(|send| send.try_take().is_some_and(|it| it.is_ok())));
    assert_eq!(shop.received().len(), PAYMENTS);
}
