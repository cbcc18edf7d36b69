//! Two desks, a signer and a copy with the seed work at once, while nodes and desks fail and a cell stalls.
//! What each was told is then checked against what arrived. The town checks that no key signs twice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Client;
use thistle_money::{Genesis, WalletKeys};
use thistle_signing::{Conflict, Journal, Signed, Unsigned};
use thistle_wallet::Asking;
use thistle_wallet::payout::Payout;
use thistle_world::Links;

use super::*;
use crate::payouts::{PATIENCE, heard, run_as};
use crate::town::{plain, seeds, settled};

const ROUNDS: u8 = 60;
const COINS: [u64; 24] = [100; 24];
const UNITS: u64 = 150;

/// The signer, and all that the copies have been told. Each memo is owed once.
struct Office {
    keys: WalletKeys,
    genesis: Genesis,
    journal: RefCell<Vec<Signed>>,
    /// Every file that was ever signed.
    drawer: RefCell<Vec<Signed>>,
    paid: RefCell<BTreeSet<String>>,
    cancelled: RefCell<BTreeSet<String>>,
    trips: Cell<u32>,
}

impl Office {
    /// Its user is careless, and forgets whatever stands in the way.
    fn sign(&self, plan: &Unsigned) -> Signed {
        loop {
            let mut journal = Journal::default();
            self.journal.borrow().iter().for_each(|it| journal.add(it));
            let checked = plan.clone().check(&self.genesis, &self.keys).unwrap();
            match checked.sign(&self.keys, &journal) {
                Ok(signed) => {
                    self.journal.borrow_mut().push(signed.clone());
                    self.drawer.borrow_mut().push(signed.clone());
                    return signed;
                }
                Err(Conflict(others)) => {
                    self.journal.borrow_mut().retain(|it| it.name() != others[0].0);
                }
            }
        }
    }

    async fn submit(&self, desk: &Wallet, signed: &Signed) -> Option<()> {
        let file = signed.open(self.genesis.id(), self.keys.view()).unwrap();
        let submitted = desk.submit(file, &signed.plan().conditions).await;
        assert!(!matches!(submitted, Err(SubmitError::Invalid(_))), "{submitted:?}");
        let submitted = submitted.ok()?;
        assert!(desk.await_transactions(&submitted.transactions).await.ok()?, "it is burnt");
        self.trips.update(|trips| trips + u32::from(!submitted.is_repeat));
        self.paid.borrow_mut().extend(signed.plan().purpose.rows().map(|it| it.memo.clone()));
        Some(())
    }

    async fn trip(
        &self,
        desk: &Wallet,
        plan: Unsigned,
        client: Client,
        way: Duration,
    ) -> Option<()> {
        let signed = self.sign(&Unsigned { errands: desk.errands().await.ok()?, ..plan });
        client.sleep(way).await;
        self.submit(desk, &signed).await?;
        desk.run_errands(signed.errands()).await.ok()
    }
}

/// Has one of the copies begin something, and does not wait for it.
fn begin(town: &mut Town, office: &Rc<Office>, copies: [&Holder; 3], round: u8, dice: [u8; 4]) {
    let ([desk, hot, shop], [what, which, way, rows]) = (copies, dice);
    let copy = if matches!(what % 12, 0 | 1) { hot } else { desk };
    let (wallet, client, office) =
        (copy.wallet.clone(), town.world.client(copy.id), office.clone());
    let (id, month) =
        (format!("bill {}", round / 12 + which % 2), format!("2027-0{}", round / 20 + 1));
    let (payment, began) = (named(&id, shop, UNITS), heard(copy));
    // The second version of the file has lost its first row, and gained another.
    let first = u32::from(rows % 4 == 0);
    let wage = |row| (shop.wallet.address(), 1, format!("{month} row {row}"));
    let file = crate::payouts::rows((first..first + 70).map(wage));
    let way = Duration::from_millis(16 * u64::from(way));
    drop(town.world.spawn(copy.id, async move {
        match what % 12 {
            0 => {
                wallet.send(payment).await.ok()?;
                office.paid.borrow_mut().insert(id);
            }
            1 => {
                let memos = Vec::from_iter(file.iter().map(|it| it.memo.clone()));
                let (_, failure) =
                    run_as(wallet, file, month, (Aim::Pay, true), began).await.ok()?;
                office.paid.borrow_mut().extend(memos.into_iter().filter(|_| failure.is_none()));
            }
            2..=4 => {
                wallet.sync().await.ok()?;
                let plan = wallet.plan_payment(&payment, &Asking::default()).ok()?;
                office.trip(&wallet, plan, client, way).await?;
            }
            5..=7 => {
                let mut run =
                    Payout::new(&wallet, Some(&file), Some(&month), began).ok()?.again(true);
                wallet.sync().await.ok()?;
                let booked = run.book(Aim::Pay, || PATIENCE).await.ok()?;
                office.trip(&wallet, run.plan(&booked).ok()?, client, way).await?;
            }
            8 => drop(run_as(wallet, file, month, (Aim::Amend, true), began).await),
            9 if rows % 2 == 0 => drop(wallet.cancel_by_name(&month).await),
            9 => {
                if !wallet.cancel(id.clone()).await.ok()? {
                    office.cancelled.borrow_mut().insert(id);
                }
            }
            _ => {
                let old = office.drawer.borrow().iter().rev().nth(usize::from(which % 4))?.clone();
                office.submit(&wallet, &old).await?;
            }
        }
        Some(())
    }));
}

/// Returns how many trips have paid.
fn storm(world_seed: u64) -> u32 {
    let mut grants = Vec::from_iter(COINS.map(|units| (COLD, units)));
    grants.push((3, 1000));
    let mut town = Town::new(world_seed, 30, &grants);
    let (coins, first) =
        (super::grants(&town, COINS.len()), open_desk(&mut town, COLD, MemoryStore::new()));
    coins.iter().for_each(|coin| first.wallet.import_coin(coin.clone()).unwrap());
    town.sync(&first);
    let mut backup = first.disk.snapshot();
    let mut desks = [first, new_desk(&mut town, COLD)];
    let (hot, shop, customer) = (town.restore(COLD), town.create(2), town.create(3));
    town.serve(&customer);
    let (keys, genesis) = (WalletKeys::from_seed(&seed(COLD).0), town.world.genesis().genesis());
    let (journal, drawer, paid, cancelled, trips) = Default::default();
    let office = Rc::new(Office { keys, genesis, journal, drawer, paid, cancelled, trips });
    let (delay, jitter) = (Duration::from_millis(20), Duration::from_millis(40));
    town.world.set_links(Links { delay, jitter, loss: 0.02, ..Links::default() });

    let (mut income, mut lost) = (Vec::new(), Vec::new());
    for round in 0..ROUNDS {
        let [what, which, way, rows, desk, node, pause, fault, ..] =
            hash("storm", &(world_seed, round)).0;
        let (desk, coin) =
            (&mut desks[usize::from(desk % 2)], &coins[usize::from(node) % coins.len()]);
        begin(&mut town, &office, [desk, &hot, &shop], round, [what, which, way, rows]);
        income.push(town.start(&customer, plain(desk, 1)));
        let group = town.world.group(coin.input.key.address());
        let down = &group[..if lost.is_empty() && fault % 3 == 0 { 2 } else { 0 }];
        down.iter().for_each(|node| town.world.crash(*node));
        town.world.run_for(Duration::from_millis(8 * u64::from(pause)));
        down.iter().for_each(|node| town.world.restart(*node));
        if fault % 16 < 3 {
            town.crash(desk);
            let older = std::mem::replace(&mut backup, desk.disk.snapshot());
            let disk =
                [desk.disk.clone(), older, MemoryStore::new()][usize::from(fault % 16)].clone();
            *desk = open_desk(&mut town, COLD, disk);
        }
        if world_seed % 2 == 1 && round == ROUNDS / 2 {
            lost = town.make_stall(coin.input.key.address()).0;
        }
    }
    town.reopen(&lost);
    let income = income.into_iter().map(|it| town.world.finish(it)).filter(Result::is_ok).count();
    town.world.run_for(Duration::from_secs(120));
    for copy in [&desks[0], &desks[1], &hot] {
        town.sync(copy);
    }

    let arrived = takings(&mut town, &shop);
    let once = BTreeSet::from_iter(arrived.iter().cloned());
    assert_eq!(once.len(), arrived.len(), "{world_seed}: paid twice");
    assert!(once.is_superset(&office.paid.borrow()), "{world_seed}: falsely told that it was paid");
    assert!(once.is_disjoint(&office.cancelled.borrow()), "{world_seed}: paid after a cancel");
    let left = COINS.iter().sum::<u64>() + income as u64 - shop.balance().spendable.0;
    for copy in [&desks[0], &desks[1], &new_desk(&mut town, COLD)] {
        town.sync(copy);
        assert_eq!((copy.balance(), count_sent(copy)), (settled(left), once.len()), "{world_seed}");
    }
    town.drain(&hot, left);
    office.trips.get()
}

#[test]
fn what_desks_and_a_copy_with_the_seed_are_told_in_a_storm_is_true() {
    assert!(seeds("THISTLE_DESK_SEEDS", 0..4).map(storm).sum::<u32>() > 0);
}
