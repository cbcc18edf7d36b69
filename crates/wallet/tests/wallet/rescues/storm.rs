//! Random histories at two copies, random stalls, and a rescue from a folder, a backup or the words.
//!
//! The truth comes from the network, once all its nodes are back: which transactions are final, and what each payee has.

use std::cell::RefCell;
use std::collections::BTreeMap;

use thistle_books::StopsHeard;
use thistle_client::{Reading, SHORT_LINGER, Settled};
use thistle_crypto::hash;
use thistle_money::WalletKeys;
use thistle_store::MemoryStore;
use thistle_wallet::Kind;
use thistle_wallet::payout::{Aim, Payout};
use thistle_world::{Filter, PATIENCE};

use super::*;
use crate::copies::kill_after;
use crate::payouts::rows;
use crate::town::seed;

const PAYEES: [u32; 3] = [2, 3, 4];
const HEIRS: std::ops::Range<u32> = 10..20;

struct Storm {
    town: Town,
    /// The seed, and how many numbers have been drawn.
    dice: (u64, u64),
    name: u32,
    bank: Holder,
    payees: [Holder; 3],
    copies: [Holder; 2],
    /// What keeps each copy from the last home.
    silences: [Option<Filter>; 2],
    /// The copy was killed, or kept from the last home, in a payment.
    has_hidden: [bool; 2],
    backup: MemoryStore,
    income: u64,
    /// Every key that has signed since the wallet was made.
    signers: Rc<RefCell<BTreeSet<OneTimeKey>>>,
}

impl Storm {
    fn new(number: u64) -> Storm {
        let name = 100 + number as u32;
        let mut town = Town::new(number, 40, &[(name, 3000), (name, 2000), (BANK, 100_000)]);
        let (bank, payees) = (town.create(BANK), PAYEES.map(|it| town.create(it)));
        let copies = [town.create(name), town.restore(name)];
        let (signers, id) = (Rc::<RefCell<BTreeSet<_>>>::default(), bank.id);
        let seen = Rc::clone(&signers);
        town.world.filter(move |it| {
            if let Some(Request::Write { spend, .. }) = request(it).filter(|_| it.from != id) {
                seen.borrow_mut().insert(spend.key);
            }
            Verdict::Pass
        });
        copies[0].wallet.flush().unwrap();
        let (backup, dice, income) = (copies[0].disk.snapshot(), (number, 0), 5000);
        let (silences, has_hidden) = Default::default();
        Storm {
            town,
            dice,
            name,
            bank,
            payees,
            copies,
            silences,
            has_hidden,
            backup,
            income,
            signers,
        }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.dice.1 += 1;
        let [low, high, ..] = hash("dice", &self.dice).0;
        usize::from(u16::from_le_bytes([low, high])) % bound
    }

    fn restart(&mut self, at: usize) {
        self.copies[at] = self.town.open(self.name, self.copies[at].disk.clone());
        self.silences[at] = None;
    }

    fn step(&mut self, step: usize) {
        let (at, units) = (self.below(2), 1 + self.below(900) as u64);
        match self.below(11) {
            0 | 1 => {
                let mut to = self.copies[at].wallet.address();
                if self.below(3) == 0 {
                    to = self
                        .town
                        .ask(&self.copies[at], async |it| it.fresh_address().await)
                        .unwrap_or(to);
                }
                self.town.send(&self.bank, Payment::to(to, Amount(units))).unwrap();
                self.income += units;
                if self.below(3) > 0 {
                    self.town.try_sync(&self.copies[at]).unwrap();
                }
            }
            2 => match self.silences[at].take() {
                Some(silent) => self.town.world.lift(silent),
                None => {
                    let last = self.town.homes(self.name)[2..].to_vec();
                    self.silences[at] = Some(silence(&mut self.town, &self.copies[at], last));
                }
            },
            3 => {
                self.copies[at].wallet.flush().unwrap();
                self.backup = self.copies[at].disk.snapshot();
            }
            4 => {
                self.town.serve(&self.copies[at]);
                self.town.world.run_for(70 * SECOND);
            }
            kind => self.pay(at, format!("id{step}"), units, kind == 5),
        }
    }

    /// Pays one to three payees, with the id as their memo. One time in three, the copy dies in it.
    fn pay(&mut self, at: usize, id: String, units: u64, is_payout: bool) {
        let count = 1 + self.below(3);
        let payees = Vec::from_iter(self.payees[..count].iter().map(|it| it.wallet.address()));
        let wallet = self.copies[at].wallet.clone();
        let paying = async move {
            if is_payout {
                let rows = rows(payees.into_iter().map(|to| (to, units, id.clone())));
                let mut run = Payout::new(&wallet, Some(&rows), Some(&id), StopsHeard(0)).unwrap();
                if let Ok(booked) = run.book(Aim::Pay, || PATIENCE).await {
                    run.pay(&booked, || PATIENCE, |_| {}).await.unwrap();
                }
            } else {
                let recipients = payees.into_iter().map(|to| recipient(to, units, &id)).collect();
                // It may lack the funds.
                let _ = wallet.send(Payment { id: Some(id), recipients }).await;
            }
            wallet.archive().await.unwrap();
        };
        let host = self.copies[at].id;
        self.has_hidden[at] |= self.silences[at].is_some();
        if self.below(3) == 0 {
            if self.below(2) == 0 {
                let is_post = |it: &Request| matches!(it, Request::Post { .. });
                drop_requests(&mut self.town, &self.copies[at], is_post);
            }
            let messages = self.below(130) as u32;
            kill_after(&mut self.town, &self.copies[at], messages, |it| {
                it.world.spawn(host, paying)
            });
            self.has_hidden[at] = true;
            self.restart(at);
        } else {
            self.town.world.block_on(host, paying);
        }
        self.town.world.run_for(3 * SECOND);
    }

    /// A last payment, whose notes reach nobody.
    fn pay_untold(&mut self) {
        let at = self.below(2);
        for copy in &self.copies {
            drop_requests(&mut self.town, copy, |it| matches!(it, Request::Post { .. }));
        }
        let recipients = self.payees.iter().map(|it| recipient(it.wallet.address(), 5, "last"));
        let payment = Payment { id: Some("last".to_owned()), recipients: recipients.collect() };
        let _killed = self.town.start(&self.copies[at], payment);
        self.town.world.run_for(5 * SECOND);
        self.has_hidden[at] |= self.silences[at].is_some();
    }

    /// Two homes stall, and in half of the storms perhaps the third and some coins. Returns who is lost.
    fn freeze(&mut self, hides_payee: bool) -> Vec<Id> {
        let homes = self.town.homes(self.name);
        let mut cells = homes[..2].to_vec();
        if hides_payee {
            cells.extend(&records(&self.town, PAYEES[0])[3..]);
        }
        let signers = Vec::from_iter(self.signers.borrow().iter().map(OneTimeKey::address));
        for _ in 0..self.below(2) * (1 + self.below(2)) {
            match self.below(3) {
                0 => cells.push(homes[2]),
                _ => cells.extend(signers.get(self.below(signers.len().max(1)))),
            }
        }
        let lost = BTreeSet::from_iter(cells.into_iter().flat_map(|it| self.narrowest_loss(it)));
        lost.iter().for_each(|node| self.town.world.crash(*node));
        self.town.world.run_for(120 * SECOND);
        lost.into_iter().collect()
    }

    /// The three members whose loss stalls the cell, and little else.
    fn narrowest_loss(&self, cell: Address) -> [Id; 3] {
        let world = &self.town.world;
        let groups =
            Vec::from_iter((0..200u32).map(|it| world.group(Address(hash("sample", &it)))));
        let group = world.group(cell);
        let triples = (0..7).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c])));
        let width = |lost: &[Id; 3]| {
            groups.iter().filter(|it| lost.iter().all(|id| it.contains(id))).count()
        };
        triples.map(|it| it.map(|at| group[at])).min_by_key(width).unwrap()
    }

    /// One of the two folders, the backup, or the words. A rescue fails while a home is silent and not listed, as one
    /// may stay when over a third of the nodes are lost.
    fn rescue(&mut self, store: usize) -> Option<(RescueReport, u32)> {
        let listers = |home| {
            self.town.world.honest_nodes().filter(|it| it.1.stalls().contains(&home)).count()
        };
        let nodes = self.town.world.honest_nodes().count();
        let is_disputed =
            self.town.homes(self.name).into_iter().any(|it| (1..nodes).contains(&listers(it)));
        let copy = match store {
            0 | 1 => self.town.open(self.name, self.copies[store].disk.clone()),
            2 => self.town.open(self.name, self.backup.clone()),
            _ => self.town.seed_only(self.name),
        };
        let network = self.town.world.network().id();
        let attempt = |heir| {
            let to = thistle_wallet::address_of(&seed(heir), network);
            match self.town.ask(&copy, async move |it| it.rescue(to).await) {
                Err(RescueError::Unreachable) => None,
                Err(RescueError::Wallet(WalletError::Unavailable)) if is_disputed => Some(None),
                report => Some(Some((report.unwrap(), heir))),
            }
        };
        let rescued = HEIRS.into_iter().find_map(attempt).unwrap();
        self.town.crash(&copy);
        rescued
    }

    /// What final transactions have taken out of the wallet.
    fn gone(&mut self) -> u64 {
        let (client, network) =
            (self.town.world.client(self.bank.id), self.town.world.network().id());
        let (signers, keys) = (self.signers.take(), WalletKeys::from_seed(&seed(self.name).0));
        self.town.world.block_on(self.bank.id, async move {
            let mut gone = 0;
            for key in signers {
                let Reading::Valid(spend) = client.read(key).await.unwrap() else { continue };
                let Some(transaction) = spend.transaction() else { continue };
                let (whole, mut is_final) = (transaction.clone().assemble(network).unwrap(), true);
                for lock in whole.locks() {
                    let settled = client.peek_at_settle(lock, SHORT_LINGER).await.unwrap();
                    is_final &= matches!(settled, Settled::Saved(_));
                }
                let spent: u64 = transaction.inputs.iter().map(|it| it.amount.0).sum();
                let change: u64 =
                    keys.view().own_coins(&whole).iter().map(|it| it.input.amount.0).sum();
                gone += if is_final { spent - change } else { 0 };
            }
            gone
        })
    }

    /// What the payees have, by the id that paid it.
    fn takings(&mut self) -> BTreeMap<String, u64> {
        let mut takings = BTreeMap::new();
        for payee in &self.payees {
            self.town.sync(payee);
            for entry in payee.history() {
                *takings.entry(entry.memo).or_default() += entry.amount.0;
            }
        }
        takings
    }
}

/// Whether the report called the rescue whole.
fn storm(number: u64) -> bool {
    let mut storm = Storm::new(number);
    (0..4 + storm.below(10)).for_each(|step| storm.step(step));
    let is_cut_short = storm.below(3) == 0;
    if is_cut_short {
        storm.pay_untold();
    }
    let taken_in = storm.copies.each_ref().map(|copy| {
        let income =
            copy.history().into_iter().filter(|it| matches!(it.kind, Kind::Received { .. }));
        income.map(|it| it.amount.0).sum::<u64>()
    });
    for at in 0..2 {
        storm.town.crash(&storm.copies[at]);
    }
    let lost = storm.freeze(is_cut_short);
    if storm.below(4) == 0 {
        let store = storm.below(4);
        storm.rescue(store);
    }
    let store = storm.below(4);
    let Some((report, heir)) = storm.rescue(store) else { return false };
    storm.town.reopen(&lost);
    let (gone, income) = (storm.gone(), storm.income);
    let heir = storm.town.restore(heir).balance().spendable.0;
    let case =
        format!("{number}: {gone} of {income} gone, {heir} to the heir, store {store}: {report:?}");
    println!("{case}");

    let RescueReport { moved, paid, unfinished, frozen, withheld, unknown, .. } = report;
    assert!(moved.0 <= heir && moved.0 + paid.0 <= gone, "it counts too much as gone: {case}");
    // Nothing shows that a frozen coin is spent, if only the stalled homes and another folder know of that.
    let may_be_misled =
        !report.lacks_records && (0..2).any(|at| at != store && storm.has_hidden[at]);
    let left = unfinished.0 + withheld.0 + if may_be_misled { 0 } else { frozen.0 };
    assert!(left <= income - gone, "it counts spent coins as left: {case}");
    let knows_all =
        !(report.lacks_records || report.has_stalled_records || report.unknown_notes > 0);
    let placed = moved.0 + paid.0 + unfinished.0 + frozen.0 + withheld.0;
    // Most storms stall an inbox too, which hides nothing that the folder has taken in.
    if let Some(known) = taken_in.get(store).filter(|_| !report.lacks_records) {
        assert!(placed + unknown.0 >= *known, "of {known}, money is in no field: {case}");
    }
    if knows_all {
        assert!((placed..=placed + unknown.0).contains(&income), "money is in no field: {case}");
    }

    let told: u64 = storm.takings().values().sum();
    if report.is_whole() {
        assert_eq!((gone, heir + told), (income, income), "it is not whole: {case}");
    }
    for untold in &report.untold {
        let payee = storm.payees.iter().find(|it| it.wallet.address() == untold.to).unwrap();
        payee.wallet.import(&untold.note).unwrap();
    }
    let takings = storm.takings();
    if !report.lacks_records {
        assert!(takings.values().sum::<u64>() >= paid.0, "an untold payee is not named: {case}");
    }
    let is_paid = |id: &String| takings.contains_key(id);
    assert!(!report.dropped_orders.iter().any(is_paid), "a paid id is called dropped: {case}");
    report.is_whole()
}

#[test]
fn a_report_accounts_for_all_and_is_whole_only_if_nothing_is_left() {
    let numbers = seeds("RESCUE_SEEDS", 0..32);
    let count_whole = |part| numbers.clone().filter(|it| it % 4 == part && storm(*it)).count();
    let whole: usize = std::thread::scope(|scope| {
        let parts = [0, 1, 2, 3].map(|part| scope.spawn(move || count_whole(part)));
        parts.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert!(whole > 0, "none was whole, so that rule was not tried");
}
