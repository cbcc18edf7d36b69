//! Three copies run, amend, cancel and end one payout at once, with any edition of its sheet. They are
//! killed, cut off, and put back from backups. Each row stands for a debt, which its memo names.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::hash;
use thistle_protocol::Request;
use thistle_store::MemoryStore;
use thistle_wallet::Kind;
use thistle_wallet::payout::{Aim, Objection, Payout, PayoutError, Row};
use thistle_world::{Filter, Links, Verdict};

use crate::payouts::{PATIENCE, cancel, command, heard, open, pay, rows, run_as};
use crate::town::{Holder, ROUND_TRIP, Town, request, seeds, settled};

const ID: &str = "2027-03";
const FUNDS: u64 = 4000;
const STEPS: usize = 150;

/// Which of the shops gets how much, and for which debt.
type Payment = (usize, u64, String);

/// What the commands have told their users.
#[derive(Default)]
struct Told {
    paid: BTreeSet<Payment>,
    amendments: usize,
    dropped: usize,
}

struct Storm {
    town: Town,
    copies: Vec<Holder>,
    shops: [Holder; 2],
    backups: Vec<MemoryStore>,
    editions: Vec<Vec<Payment>>,
    told: Rc<RefCell<Told>>,
    /// Each keeps one copy's entries out of the log.
    delays: Vec<Filter>,
    draws: (u64, u64),
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut town = Town::new(seed, 7, &[(1, FUNDS / 4); 4]);
        let copies = vec![town.create(1), town.restore(1), town.restore(1)];
        let shops = [2, 3].map(|name| town.create(name));
        let (delay, jitter) = (ROUND_TRIP / 4, ROUND_TRIP / 2);
        town.world.set_links(Links { delay, jitter, ..Links::default() });
        let editions = vec![vec![(0, 1, "first".to_owned()), (1, 1, "second".to_owned())]];
        let (backups, told) = (Vec::new(), Rc::default());
        Self { town, copies, shops, backups, editions, told, delays: Vec::new(), draws: (seed, 0) }
    }

    fn draw(&mut self, below: usize) -> usize {
        self.draws.1 += 1;
        u32::from_le_bytes(*hash("draw", &self.draws).0.first_chunk().unwrap()) as usize % below
    }

    /// Mostly one of the last.
    fn edition(&mut self) -> Vec<Payment> {
        let age = self.draw(self.editions.len()).min(self.draw(3));
        self.editions[self.editions.len() - 1 - age].clone()
    }

    /// Adds a debt, and may correct or drop one of the last.
    fn edit(&mut self) -> Vec<Payment> {
        let mut sheet = self.edition();
        let at = sheet.len() - 1 - self.draw(2).min(sheet.len() - 1);
        match self.draw(6) {
            0 => sheet[at].0 ^= 1,
            1 => sheet[at].1 += 1,
            2 => drop(sheet.remove(at)),
            _ => {}
        }
        sheet.push((self.draw(2), 1, format!("debt {}", self.editions.len())));
        self.editions.push(sheet.clone());
        sheet
    }

    fn file(&self, sheet: &[Payment]) -> Vec<Row> {
        let address = |shop: usize| self.shops[shop].wallet.address();
        rows(sheet.iter().map(|(shop, units, memo)| (address(*shop), *units, memo.clone())))
    }

    /// Every command has `--again`, so that little but the fold protects it. An empty sheet is no file.
    fn start(&mut self, copy: usize, sheet: Vec<Payment>, aim: Aim) {
        let (copy, told) = (&self.copies[copy], Rc::clone(&self.told));
        let run =
            run_as(copy.wallet.clone(), self.file(&sheet), ID.into(), (aim, true), heard(copy));
        self.town.world.spawn(copy.id, async move {
            let Ok((results, _)) = run.await else { return };
            let mut told = told.borrow_mut();
            told.amendments += usize::from(aim == Aim::Amend);
            let paid = sheet.into_iter().zip(results.rows).filter(|(_, it)| it.status.is_paid());
            told.paid.extend(paid.map(|(payment, _)| payment));
        });
    }

    /// What the treasurer does once a listing shows that the last edition is not the payout's.
    fn list(&mut self, copy: usize) {
        let (wallet, began) = (&self.copies[copy].wallet, heard(&self.copies[copy]));
        let Ok(listed) = Payout::new(wallet, None, Some(ID), began).unwrap().rehearse(Aim::Pay)
        else {
            return;
        };
        let sheet = Vec::from_iter(listed.results.listing.iter().map(|it| self.payment(it)));
        self.editions.extend(Some(sheet).filter(|it| !it.is_empty()));
    }

    fn payment(&self, row: &Row) -> Payment {
        (usize::from(row.address == self.shops[1].wallet.address()), row.amount.0, row.memo.clone())
    }

    fn restart(&mut self, copy: usize, backup: Option<MemoryStore>) {
        self.town.crash(&self.copies[copy]);
        self.town.world.run_for(Duration::from_millis(2));
        let disk = backup.unwrap_or_else(|| self.copies[copy].disk.clone());
        self.copies[copy] = open(&mut self.town, disk);
    }

    /// The copy reads on, but only a few more of its writes arrive. So what it has checked comes late.
    fn delay(&mut self, copy: usize) {
        let (from, mut left) = (self.copies[copy].id, self.draw(4) * 21);
        self.delays.push(self.town.world.filter(move |it| {
            if it.from != from || !matches!(request(it), Some(Request::Accept { .. })) {
                return Verdict::Pass;
            }
            left.checked_sub(1).map_or(Verdict::Drop, |rest| {
                left = rest;
                Verdict::Pass
            })
        }));
    }

    fn end_delays(&mut self) {
        self.delays.drain(..).for_each(|it| self.town.world.lift(it));
    }

    fn step(&mut self) {
        let copy = self.draw(3);
        match self.draw(8) {
            0 | 1 => self.delay(copy),
            2 | 3 => self.end_delays(),
            _ => {}
        }
        let (id, wallet) = (self.copies[copy].id, self.copies[copy].wallet.clone());
        match self.draw(24) {
            0..3 => {
                let sheet = self.edition();
                self.start(copy, sheet, Aim::Pay);
            }
            3..8 => self.start(copy, Vec::new(), Aim::Pay),
            8..14 => {
                if self.draw(3) > 0 {
                    self.list(copy);
                }
                let sheet = self.edit();
                self.start(copy, sheet, Aim::Amend);
            }
            14 | 15 => {
                drop(self.town.world.spawn(id, async move { wallet.cancel_by_name(ID).await }))
            }
            16 => {
                let told = Rc::clone(&self.told);
                self.town.world.spawn(id, async move {
                    let ended = wallet.end_payout(ID).await;
                    told.borrow_mut().dropped += ended.map_or(0, |it| it.dropped);
                });
            }
            17 | 18 => drop(self.town.world.spawn(id, async move { wallet.sync().await })),
            19 => self.town.world.isolate(id),
            20 | 21 => self.restart(copy, None),
            22 => self.backups.push(self.copies[copy].disk.snapshot()),
            _ if self.backups.is_empty() => self.restart(copy, Some(MemoryStore::new())),
            _ => {
                let backup = self.draw(self.backups.len());
                self.restart(copy, Some(self.backups[backup].snapshot()));
            }
        }
        let pause = self.draw(30) * self.draw(60);
        self.town.world.run_for(Duration::from_millis(pause as u64));
    }

    /// What the shops have, which no debt may be in twice.
    fn received(&mut self) -> BTreeSet<Payment> {
        let (mut received, mut debts) = (BTreeSet::new(), BTreeSet::new());
        for (at, shop) in self.shops.iter().enumerate() {
            self.town.sync(shop);
            for entry in
                shop.history().into_iter().filter(|it| matches!(it.kind, Kind::Received { .. }))
            {
                assert!(debts.insert(entry.memo.clone()), "{:?} is paid twice", entry.memo);
                received.insert((at, entry.amount.0, entry.memo));
            }
        }
        received
    }

    /// A new copy cancels beside whatever still runs. All that pays from then on was committed by then.
    fn cancel_holds(&mut self) -> Holder {
        let (judge, copy) = (self.town.restore(1), self.draw(3));
        self.delay(copy);
        self.start(copy, Vec::new(), Aim::Pay);
        self.town.world.run_for(Duration::from_secs(1));
        cancel(&mut self.town, &judge, ID);
        self.end_delays();
        let taken = judge.wallet.payout(ID).unwrap().map_or(0, |it| it.paid + it.committed);
        self.town.world.run_for(3 * PATIENCE);
        for copy in 0..3 {
            self.restart(copy, None);
            self.town.sync(&self.copies[copy]);
        }
        assert_eq!(self.received().len(), taken, "a cancelled payout has paid");
        judge
    }

    /// With no more faults, the payout's id is enough to pay just its rows.
    fn finish(&mut self, judge: &Holder) -> usize {
        self.town.sync(judge);
        let (results, failure) = match command(&mut self.town, judge, &[], ID, (Aim::Pay, true)) {
            Err(PayoutError::Refused(Objection::Unknown(_))) => return 0,
            outcome => outcome.expect("it cannot be finished"),
        };
        assert_eq!(failure, None);
        let listed = BTreeSet::from_iter(results.listing.iter().map(|it| self.payment(it)));
        assert_eq!(self.received(), listed, "the shops lack a row, or have a dropped one");
        assert!(self.told.borrow().paid.is_subset(&listed), "a row that was called paid is not");
        let left = FUNDS - listed.iter().map(|(_, units, _)| units).sum::<u64>();
        self.town.ask(judge, async |wallet| wallet.await_archive().await).unwrap();
        for copy in self.copies.iter().chain([judge]) {
            self.town.sync(copy);
            assert_eq!(copy.balance(), settled(left));
            assert_eq!(copy.wallet.payouts(), judge.wallet.payouts());
        }
        listed.len()
    }
}

#[test]
fn an_item_pays_at_most_once_whatever_three_copies_do() {
    let (mut paid, mut amendments, mut dropped) = (0, 0, 0);
    for seed in seeds("PAYOUT_SEEDS", 0..24) {
        println!("seed {seed}");
        let mut storm = Storm::new(seed);
        if seed % 2 == 0 {
            let file = storm.file(&storm.editions[0]);
            pay(&mut storm.town, &storm.copies[0], &file, ID).unwrap();
        }
        (0..STEPS).for_each(|_| storm.step());
        let judge = storm.cancel_holds();
        paid += storm.finish(&judge);
        amendments += storm.told.borrow().amendments;
        dropped += storm.told.borrow().dropped;
    }
    println!("{paid} rows paid, {amendments} amendments, {dropped} rows dropped for good");
    assert!(paid > 0 && amendments > 0 && dropped > 0, "the storm is idle");
}
