//! The same storm with partitions, callers that give up, and orders that the money does not cover.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_wallet::Payment;
use thistle_world::Verdict;

use super::{Copy, START_UNITS, STEPS, Storm, USUAL_SEEDS, for_each_seed};
use crate::town::{Town, named, plain, request, settled};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Paid,
    Refused,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ask {
    Send,
    IsPaid,
    Cancel,
}

/// One call. Times count the starts and ends of all calls.
#[derive(Debug)]
struct Call {
    id: String,
    copy: usize,
    ask: Ask,
    start: usize,
    end: Option<usize>,
    told: Told,
}

#[derive(Default)]
struct Record {
    calls: Vec<Call>,
    clock: usize,
}

impl Record {
    fn begin(&mut self, id: &str, copy: usize, ask: Ask) -> usize {
        self.clock += 1;
        let (id, start) = (id.to_owned(), self.clock);
        self.calls.push(Call { id, copy, ask, start, end: None, told: Told::Nothing });
        self.calls.len() - 1
    }

    fn end(&mut self, call: usize, told: Told) {
        self.clock += 1;
        (self.calls[call].end, self.calls[call].told) = (Some(self.clock), told);
    }

    fn hang_up(&mut self, copy: usize) {
        for call in 0..self.calls.len() {
            if self.calls[call].copy == copy && self.calls[call].end.is_none() {
                self.end(call, Told::Nothing);
            }
        }
    }

    /// Whether all that callers were told about `id` agrees with whether it paid.
    fn is_truthful(&self, id: &str, has_paid: bool) -> bool {
        let calls = || self.calls.iter().filter(|call| call.id == id);
        if has_paid && calls().any(|call| call.ask == Ask::Cancel && call.told == Told::Refused) {
            return false;
        }
        let mut receipts = calls().filter(|call| call.told == Told::Paid);
        let Some(refusal) = calls().rfind(|call| call.told == Told::Refused) else {
            return has_paid || receipts.next().is_none();
        };
        let outlasts_refusal = |call: &Call| call.end.is_none_or(|end| end > refusal.start);
        let is_asked_again = calls()
            .any(|it| it.ask == Ask::Send && it.told != Told::Refused && it.start > refusal.start);
        receipts.all(|it| has_paid && outlasts_refusal(it)) && (is_asked_again || !has_paid)
    }
}

/// The even copies pay. Copy 1 is paid, and now and then sends the money back.
struct Refusals {
    storm: Storm,
    orders: BTreeMap<String, Payment>,
    /// The ids, oldest first.
    latest: Vec<String>,
    record: Rc<RefCell<Record>>,
}

impl Refusals {
    fn call(&mut self, copy: usize, id: &str, ask: Ask) {
        self.storm.prepare_somewhere(id, copy);
        let patience = Duration::from_millis([20, 150, 1000, 20_000][self.storm.below(4)]);
        self.call_for(patience, copy, id, ask);
    }

    fn call_for(&self, patience: Duration, copy: usize, id: &str, ask: Ask) {
        let (holder, world) = (&self.storm.copies[copy].holder, &self.storm.town.world);
        let (wallet, client) = (holder.wallet.clone(), world.client(holder.id));
        let (record, payment, id) = (self.record.clone(), self.orders[id].clone(), id.to_owned());
        world.spawn(holder.id, async move {
            let call = record.borrow_mut().begin(&id, copy, ask);
            let is_paid = client.timeout(patience, async {
                let sent = match ask {
                    Ask::IsPaid => return wallet.is_paid(id).await.ok(),
                    Ask::Cancel => return wallet.cancel(id).await.ok(),
                    Ask::Send => wallet.send(payment).await,
                };
                sent.map_or_else(|error| error.is_refusal().then_some(false), |_| Some(true))
            });
            let told = match is_paid.await.flatten() {
                Some(true) => Told::Paid,
                Some(false) => Told::Refused,
                None => Told::Nothing,
            };
            record.borrow_mut().end(call, told);
        });
    }

    fn step(&mut self, step: u32) {
        let copy = 2 * self.storm.below(self.storm.copies.len().div_ceil(2));
        let recent = self.latest.iter().rev().take(3).cycle().nth(self.storm.below(3)).cloned();
        let (machine, nodes) = (self.storm.copies[copy].holder.id, self.storm.town.world.nodes());
        match (self.storm.below(24), recent) {
            (0..6, _) | (_, None) => {
                let units = [700, 9_000, 45_000, 95_000][self.storm.below(4)];
                let id = self.storm.id_for(step, copy);
                self.latest.push(id.clone());
                self.orders.insert(id.clone(), named(&id, &self.storm.copies[1].holder, units));
                self.call(copy, &id, Ask::Send);
            }
            (6..10, Some(id)) => self.call(copy, &id, Ask::Send),
            (12, Some(id)) if self.storm.copies.len() > 4 => self.call(copy, &id, Ask::Cancel),
            (10..13, Some(id)) => self.call(copy, &id, Ask::IsPaid),
            (13 | 14, _) => {
                let [payer, shop] = [0, 1].map(|copy| &self.storm.copies[copy].holder);
                let units = shop.balance().spendable.0.saturating_sub(START_UNITS / 2);
                self.storm.town.start(shop, plain(payer, units));
            }
            (15, _) => self.storm.town.world.partition(&[machine], &nodes),
            (16, _) => {
                // Its proposals reach only a minority.
                self.storm.town.world.cut(&[machine], &nodes[4..]);
            }
            (17 | 18, _) => self.storm.town.world.heal(),
            (19, _) => {
                self.storm.restart(copy);
                self.record.borrow_mut().hang_up(copy);
            }
            _ => {
                let how = self.storm.below(5);
                self.storm.disturb(copy, how);
            }
        }
        let pause = Duration::from_millis([0, 30, 200, 800][self.storm.below(4)]);
        self.storm.town.world.run_for(pause);
    }

    /// In some storms every order happens to be affordable, so each also ends with one that is not.
    fn refuse_behind_a_copys_back(&mut self, patience: Duration) {
        let all_the_money = named("last", &self.storm.copies[1].holder, 2 * START_UNITS);
        self.orders.insert("last".into(), all_the_money);
        let machine = self.storm.copies[2].holder.id;
        self.storm.town.world.isolate(machine);
        for (copy, patience) in [(2, Duration::from_secs(1)), (0, patience)] {
            self.call_for(patience, copy, "last", Ask::Send);
            self.storm.town.world.run_for(patience * 2);
        }
        self.storm.disturb(2, 0);
        self.storm.town.world.reconnect(machine);
    }

    /// Returns whether the storm itself, before its scripted end, had an order refused.
    fn finish(mut self) -> bool {
        let minute = Duration::from_secs(60);
        self.storm.town.world.heal();
        self.storm.town.world.run_for(minute);
        self.orders.keys().step_by(2).for_each(|id| self.call_for(minute, 0, id, Ask::IsPaid));
        self.refuse_behind_a_copys_back(minute);
        let Storm { mut town, seed, copies, .. } = self.storm;
        town.world.run_for(minute);
        let (name, shop) = (copies[0].holder.name, &copies[1].holder);
        // With this, every order that can still be paid is affordable. Each backup gets its chance.
        town.sync(shop);
        town.send(shop, plain(&copies[0].holder, shop.balance().spendable.0)).unwrap();
        let backups = copies.iter().step_by(2).flat_map(|copy| &copy.backups);
        let revived: Vec<_> = backups.map(|backup| town.open(name, backup.snapshot())).collect();
        let payers =
            Vec::from_iter(revived.iter().chain(copies.iter().step_by(2).map(|it| &it.holder)));
        for holder in &payers {
            town.sync(holder);
            assert_eq!(holder.wallet.orders(), Ok(vec![]), "seed {seed}");
        }
        town.sync(shop);
        let (received, record) = (shop.received(), self.record.borrow());
        for id in self.orders.keys() {
            let times = received.iter().filter(|memo| *memo == id).count();
            let calls: Vec<_> = record.calls.iter().filter(|call| call.id == *id).collect();
            assert!(
                times <= 1 && record.is_truthful(id, times == 1),
                "seed {seed}: {id} paid {times} times, after {calls:#?}"
            );
        }
        let refusals = || record.calls.iter().filter(|call| call.told == Told::Refused);
        assert!(refusals().any(|call| call.id == "last"), "seed {seed}");
        let payer = town.restore(name);
        let left = 2 * START_UNITS - shop.balance().spendable.0;
        assert_eq!(payer.balance(), settled(left), "seed {seed}");
        for holder in payers {
            town.sync(holder);
            assert_eq!(holder.balance(), settled(left), "seed {seed}");
            assert!(holder.logged() == payer.logged(), "seed {seed}: two folds differ");
        }
        refusals().any(|call| call.id != "last")
    }
}

fn run(storm: Storm) {
    run_with(storm, |_, _| {});
}

fn run_with(mut storm: Storm, before_step: impl Fn(&mut Town, u32)) {
    let seed = storm.seed;
    storm.town.go_online(&storm.copies[1].holder);
    let (orders, latest, record) = Default::default();
    let mut refusals = Refusals { storm, orders, latest, record };
    for step in 0..STEPS {
        before_step(&mut refusals.storm.town, step);
        refusals.step(step);
    }
    // In a search, one seed in 400 can afford all its orders. None of the usual ones may.
    assert!(refusals.finish() || seed >= USUAL_SEEDS, "seed {seed} tests no refusal of its own");
}

#[test]
fn a_refused_id_is_paid_by_no_copy_unless_it_is_asked_for_again() {
    for_each_seed(run);
}

#[test]
fn nor_is_one_that_was_minted_or_prepared_ahead() {
    for_each_seed(|storm| run(Storm { has_early_ids: true, ..storm }));
}

#[test]
fn nor_among_three_copies_that_also_cancel_beside_a_home_that_may_be_silent() {
    for_each_seed(|mut storm| {
        let name = storm.copies[0].holder.name;
        let holder = storm.town.restore(name);
        storm.copies.push(Copy { backups: vec![holder.disk.snapshot()], holder, sending: vec![] });
        let silent = storm.town.homes(name).get(storm.seed as usize / 2 % 6).copied();
        storm.town.world.filter(move |it| match request(it) {
            Some(request) if Some(request.address()) == silent => Verdict::Drop,
            _ => Verdict::Pass,
        });
        run(storm);
    });
}

/// The stall is listed half way through it.
#[test]
fn nor_while_cells_stall_and_reopen() {
    for_each_seed(|storm| {
        let lost = storm.town.world.nodes()[2 + storm.seed as usize % 6..][..3].to_vec();
        run_with(storm, |town, step| match step {
            30..90 => {
                lost.iter().for_each(|node| town.world.crash(*node));
                town.world.run_for(Duration::from_secs(if step == 60 { 60 } else { 0 }));
            }
            90 => lost.iter().for_each(|node| town.world.restart(*node)),
            _ => {}
        });
    });
}

#[test]
fn the_rule_catches_a_payment_after_a_refusal_and_a_refusal_after_a_payment() {
    let verdicts = |answers: &[Told]| {
        let mut record = Record::default();
        for told in answers {
            let call = record.begin("id", 0, Ask::Send);
            record.end(call, *told);
        }
        [false, true].map(|has_paid| record.is_truthful("id", has_paid))
    };
    assert_eq!(verdicts(&[Told::Nothing, Told::Refused]), [true, false]);
    assert_eq!(verdicts(&[Told::Refused, Told::Nothing]), [true, true]);
    assert_eq!(verdicts(&[Told::Refused, Told::Paid]), [false, true]);
    assert_eq!(verdicts(&[Told::Paid, Told::Refused, Told::Nothing]), [false, false]);
}
