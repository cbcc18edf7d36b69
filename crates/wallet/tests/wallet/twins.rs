//! What a look for equal payments reads, and orders that are to be paid beside none.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Task;
use thistle_money::OneTimeKey;
use thistle_protocol::Request;
use thistle_store::{MemoryStore, Store, StoreError, Table, Visitor};
use thistle_wallet::{Asking, Config, Kind, OrderState, Payment, Receipt, Seen, SendError, Wallet};
use thistle_world::{PATIENCE, Verdict};

use crate::freshness::drop_requests;
use crate::town::{Holder, Town, plain, recipient, request, seed, seeds, silence};

/// Counts the rows that are read.
pub struct CountingDisk(pub MemoryStore, pub Rc<Cell<usize>>);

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

type Paying = Task<Result<Receipt, SendError>>;

fn start(town: &mut Town, copy: &Holder, payment: Payment, beside: &[&str]) -> Paying {
    let beside = beside.iter().map(|it| it.to_string()).collect();
    start_after(town, copy, payment, Seen { since: None, beside })
}

fn start_after(town: &mut Town, copy: &Holder, payment: Payment, seen: Seen) -> Paying {
    let refusal = copy.wallet.last_refusal(payment.id.as_ref().unwrap()).unwrap();
    let asking = Asking { refusal, unless_twin: Some(seen), ..Asking::default() };
    let wallet = copy.wallet.clone();
    town.world.spawn(copy.id, async move { wallet.send_chosen(payment, asking).await })
}

fn rent(id: &str, to: &Holder, units: u64) -> Payment {
    Payment { id: Some(id.to_owned()), ..plain(to, units) }
}

fn twin_of(id: &str) -> SendError {
    SendError::Twins(vec![id.to_owned()])
}

/// Either copy may hold the turn, or believe so, and they may want one coin or different ones.
#[test]
fn of_equal_payments_at_two_copies_one_is_paid_and_the_other_is_told_of_it() {
    for world_seed in seeds("TWIN_SEEDS", 0..48) {
        let mut town = Town::new(world_seed, 7, &[(1, 1000), (1, 900), (1, 800)]);
        let (copies, shop) = ([town.create(1), town.restore(1)], town.create(2));
        for copy in copies.iter().take(world_seed as usize % 3) {
            town.serve(copy);
            town.send(copy, plain(&shop, 1)).unwrap();
        }
        let first = start(&mut town, &copies[0], rent("a", &shop, 5), &[]);
        town.world.run_for(Duration::from_millis(world_seed / 3 % 16 * 15));
        let second = start(&mut town, &copies[1], rent("b", &shop, 5), &[]);
        let answers = [first, second].map(|it| town.world.finish(it).map(drop));
        let (loser, id, winner) = if answers[0].is_ok() { (1, "b", "a") } else { (0, "a", "b") };
        assert_eq!(answers[loser], Err(twin_of(winner)), "seed {world_seed}");
        assert_eq!(answers[1 - loser], Ok(()), "seed {world_seed}");
        town.sync(&shop);
        assert_eq!(shop.balance().spendable.0, 5 + world_seed % 3, "seed {world_seed}");

        let anyway = start(&mut town, &copies[loser], rent(id, &shop, 5), &[winner]);
        assert!(!town.world.finish(anyway).unwrap().repeated);
    }
}

#[test]
fn an_order_that_outlasts_its_run_is_not_paid_beside_a_twin_from_elsewhere() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (home, phone, shop) = (town.create(1), town.restore(1), town.create(2));
    let homes = town.homes(1).to_vec();
    let _cut = silence(&mut town, &home, homes);
    let _paying = start(&mut town, &home, rent("a", &shop, 5), &[]);
    town.world.run_for(Duration::from_secs(3));
    town.crash(&home);
    town.send(&phone, rent("b", &shop, 5)).unwrap();

    let home = town.open(1, home.disk.clone());
    assert!(matches!(home.wallet.order("a"), Ok(OrderState::UnderWay(_))));
    town.sync(&home);
    assert_eq!(home.wallet.order("a"), Ok(OrderState::Refused(twin_of("b"))));
    town.sync(&phone);
    assert_eq!(phone.wallet.order("a"), Ok(OrderState::Refused(twin_of("b"))));
    town.sync(&shop);
    assert_eq!(shop.balance().spendable.0, 5);
    // The condition ended with its order.
    town.send(&home, rent("a", &shop, 5)).unwrap();
}

#[test]
fn an_order_is_paid_beside_a_later_twin_that_was_wanted_beside_it() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let _paying = start(&mut town, &payer, rent("a", &shop, 5), &[]);
    assert!(town.world.run_until(PATIENCE, |_| !payer.wallet.orders().unwrap().is_empty()));
    let payer = town.run_again(&payer);
    payer.wallet.hold_orders(Duration::from_secs(3600));
    let second = start(&mut town, &payer, rent("b", &shop, 5), &["a"]);
    town.world.finish(second).unwrap();
    assert!(!payer.wallet.is_id_taken("a").unwrap());
    let payer = town.run_again(&payer);
    town.sync(&payer);
    assert!(matches!(payer.wallet.order("a"), Ok(OrderState::Paid(_))));
}

fn pay_since(
    town: &mut Town,
    copy: &Holder,
    payment: Payment,
    since: OneTimeKey,
) -> Result<(), SendError> {
    let paying = start_after(town, copy, payment, Seen { since: Some(since), beside: Vec::new() });
    town.world.finish(paying).map(drop)
}

#[test]
fn the_key_of_income_vouches_for_no_payment_and_that_of_a_later_payment_does() {
    let mut town = Town::new(1, 7, &[(1, 1000), (3, 10)]);
    let (payer, shop, friend) = (town.create(1), town.create(2), town.create(3));
    town.send(&payer, rent("a", &shop, 5)).unwrap();
    let income = town.send(&friend, plain(&payer, 1)).unwrap().outputs[0].key;
    town.sync(&payer);
    let answer = pay_since(&mut town, &payer, rent("b", &shop, 5), income);
    assert_eq!(answer, Err(twin_of("a")), "a twin is paid");
    let later = town.send(&payer, plain(&shop, 1)).unwrap().outputs[0].key;
    let other = town.restore(1);
    assert_eq!(pay_since(&mut town, &other, rent("b", &shop, 5), later), Ok(()));
}

#[test]
#[should_panic(expected = "it was seen")] // Known bug: seen-payment-is-called-a-twin
fn the_last_key_that_a_copy_lists_covers_the_payments_that_overlapped_with_it() {
    let mut town = Town::new(1, 7, &[(1, 1000), (1, 900)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let held = drop_requests(&mut town, &payer, |it| matches!(it, Request::Write { .. }));
    let paying = [("a", 5), ("b", 6)].map(|(id, units)| {
        let paying = town.start(&payer, rent(id, &shop, units));
        town.world.run_for(Duration::from_secs(2));
        paying
    });
    town.world.lift(held);
    paying.into_iter().for_each(|it| _ = town.world.finish(it).unwrap());
    town.sync(&payer);
    let mut sent = payer.history();
    sent.retain(|it| matches!(it.kind, Kind::Sent { .. }));
    let answer = pay_since(&mut town, &payer, rent("c", &shop, sent[0].amount.0), sent[1].key);
    assert_eq!(answer, Ok(()), "it was seen");
}

/// The first copy is cut off once it has listed its payment, and the second cannot see that saved until it has paid.
#[test]
fn a_key_from_one_copy_covers_nothing_at_another_that_the_first_lists_later() {
    let mut town = Town::new(1, 7, &[(1, 1000), (1, 900), (1, 800)]);
    let (copies, shop) = ([town.create(1), town.restore(1)], town.create(2));
    let (mut coins, is_cut) = (Vec::new(), Rc::new(Cell::new(false)));
    let (cut, ids) = (is_cut.clone(), copies.each_ref().map(|it| it.id));
    let filter = town.world.filter(move |envelope| {
        let Some(asked) = request(envelope) else { return Verdict::Pass };
        if envelope.from == ids[0] && !cut.get() && matches!(asked, Request::Write { .. }) {
            coins.push(asked.address());
        }
        let is_hidden = envelope.from == ids[0] || coins.contains(&asked.address());
        if cut.get() && is_hidden { Verdict::Drop } else { Verdict::Pass }
    });
    let (listed, first) =
        (copies[0].wallet.last_sequence(), town.start(&copies[0], rent("5", &shop, 5)));
    assert!(town.world.run_until(PATIENCE, |_| copies[0].wallet.last_sequence() > listed));
    is_cut.set(true);
    town.send(&copies[1], rent("6", &shop, 6)).unwrap();
    town.world.lift(filter);
    town.world.finish(first).unwrap();
    copies.iter().for_each(|it| _ = town.sync(it));
    let lists = copies.each_ref().map(|copy| {
        let mut entries = copy.wallet.history(0, 10).unwrap();
        entries.retain(|it| matches!(it.kind, Kind::Sent { .. }));
        entries
    });
    assert_ne!(lists[0][0].key, lists[1][0].key, "the copies list them alike");
    for (list, asked) in lists.iter().zip(copies.iter().rev()) {
        let (since, unseen) = (list[0].key, list[1].amount.0);
        let answer = pay_since(&mut town, asked, rent("again", &shop, unseen), since);
        assert_eq!(answer, Err(twin_of(&unseen.to_string())), "a twin is paid");
    }
}

#[test]
fn an_id_that_another_copy_has_paid_is_no_twin_of_an_order_that_waits_here() {
    let mut town = Town::new(1, 7, &[(1, 1000), (1, 900)]);
    let (home, phone, shop) = (town.create(1), town.restore(1), town.create(2));
    let homes = town.homes(1).to_vec();
    let cut = silence(&mut town, &phone, homes);
    let paid = town.send(&home, rent("a", &shop, 5)).unwrap();
    let _waiting = town.start(&phone, rent("b", &shop, 5));
    town.world.run_for(Duration::from_secs(1));
    let repeat = start(&mut town, &phone, rent("a", &shop, 5), &[]);
    town.world.run_for(Duration::from_secs(30));
    assert!(!repeat.is_finished(), "it is answered without the log");
    town.world.lift(cut);
    assert_eq!(town.world.finish(repeat).unwrap().transaction, paid.transaction);
}

#[test]
fn a_look_for_twins_finds_what_another_copy_has_just_paid() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (home, phone, shop) = (town.create(1), town.restore(1), town.create(2));
    let payment = rent("a", &shop, 5);
    town.send(&home, payment.clone()).unwrap();
    town.ask(&phone, async |it| it.learn_of_twins().await).unwrap();
    let twins = phone.wallet.twins(&payment.recipients[0], None).unwrap();
    assert_eq!([twins.waiting, twins.sent].concat(), ["a"]);
}
