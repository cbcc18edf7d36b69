//! Two treasurers edit, send, cancel and are killed. Each row stands for a debt, which no wallet sees.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::{Amount, WalletAddress};
use thistle_store::MemoryStore;
use thistle_wallet::payout::{Aim, Payout, Request, Results, Status};
use thistle_wallet::{Kind, Payment, PaymentUri, Wallet, address_of};

use crate::payouts::{open, rows, scene};
use crate::town::{Town, recipient, seed, seeds};

const PATIENCE: Duration = Duration::from_secs(60);
/// So many debts come back every month.
const STANDING: usize = 3;

/// How a debt is written at present.
#[derive(Clone, Debug)]
struct Debt {
    number: usize,
    address: WalletAddress,
    units: u64,
    memo: String,
    is_request: bool,
}

impl Debt {
    fn request_id(&self) -> Option<String> {
        let (address, amount, memo) = (self.address, Some(Amount(self.units)), self.memo.clone());
        let request = PaymentUri { address, amount, memo, expires: None };
        request.payment_id().filter(|_| self.is_request)
    }
}

#[derive(Clone, Debug, Default)]
struct Sheet {
    id: String,
    debts: Vec<Debt>,
    again: bool,
}

impl Sheet {
    async fn with_run<T>(&self, wallet: &Wallet, act: impl AsyncFnOnce(Payout) -> T) -> T {
        let mut rows = rows(self.debts.iter().map(|it| (it.address, it.units, it.memo.clone())));
        for (row, debt) in rows.iter_mut().zip(&self.debts) {
            let request = Request { has_amount: true, has_memo: true, expires: None };
            row.request = debt.is_request.then_some(request);
        }
        let began = wallet.stops_heard().unwrap();
        act(Payout::new(wallet, Some(&rows), Some(&self.id), began).unwrap().again(self.again))
            .await
    }
}

struct Office {
    town: Town,
    folders: [MemoryStore; 2],
    draws: (u64, u64),
    /// The last that a run has accepted.
    sheet: Sheet,
    /// The debt that each address has stood for.
    truth: HashMap<WalletAddress, usize>,
    /// The debts that this month's single payments were for.
    sends: HashSet<usize>,
    amendments: usize,
}

impl Office {
    fn draw(&mut self, below: u64) -> u64 {
        self.draws.1 += 1;
        u64::from_le_bytes(*hash("draw", &self.draws).0.first_chunk().unwrap()) % below
    }

    /// Runs in either folder, and ends as if killed.
    fn command<T: 'static>(&mut self, act: impl AsyncFnOnce(Wallet) -> T + 'static) -> T {
        let folder = self.draw(2) as usize;
        self.command_in(folder, act)
    }

    fn command_in<T: 'static>(
        &mut self,
        folder: usize,
        act: impl AsyncFnOnce(Wallet) -> T + 'static,
    ) -> T {
        let copy = open(&mut self.town, self.folders[folder].clone());
        let answer = self.town.ask(&copy, act);
        self.town.crash(&copy);
        self.town.world.run_for(Duration::from_secs(1));
        answer
    }

    fn new_address(&mut self, debt: usize) -> WalletAddress {
        let network = self.town.world.network().id();
        let address = address_of(&seed(10 + self.truth.len() as u32), network);
        self.truth.insert(address, debt);
        address
    }

    fn new_debt(&mut self) -> Debt {
        let number = self.truth.len();
        let (address, memo) = (self.new_address(number), format!("bill {number}"));
        Debt {
            number,
            address,
            units: 1 + self.draw(3),
            memo,
            is_request: number > 0 && self.draw(8) > 0,
        }
    }

    /// Nobody corrects what they have sent.
    fn edit(&mut self, sheet: &mut Sheet) {
        for debt in &mut sheet.debts {
            let cells =
                if self.sends.contains(&debt.number) { 0 } else { self.draw(8) & self.draw(8) };
            if cells & 1 > 0 {
                debt.address = self.new_address(debt.number);
            }
            debt.units += cells >> 1 & 1;
            debt.memo += ["", "+"][cells as usize >> 2];
        }
    }

    /// If it `is_killed`, that is soon after its booking, and perhaps with its link down.
    fn run(&mut self, sheet: Sheet, is_killed: bool) -> bool {
        let folder = self.draw(2) as usize;
        self.run_in(folder, sheet, is_killed)
    }

    fn run_in(&mut self, folder: usize, sheet: Sheet, is_killed: bool) -> bool {
        let copy = open(&mut self.town, self.folders[folder].clone());
        let (wallet, file) = (copy.wallet.clone(), sheet.clone());
        let (tell, mut booked) = futures_channel::oneshot::channel();
        let pay = async move |mut run: Payout<'_>| {
            wallet.refresh().await.unwrap();
            let plan = run.book(Aim::Pay, || PATIENCE).await.ok()?;
            tell.send(()).unwrap();
            let (results, _) = run.pay(&plan, || PATIENCE, |_| ()).await.unwrap();
            run.note_reported(&results).ok()
        };
        let wallet = copy.wallet.clone();
        let task = self.town.world.spawn(copy.id, async move { file.with_run(&wallet, pay).await });
        let is_accepted = loop {
            match booked.try_recv() {
                Ok(None) => self.town.world.run_for(Duration::from_millis(1)),
                answer => break answer.is_ok(),
            }
        };
        println!("accepted: {is_accepted}, in folder {folder}: {sheet:?}");
        if is_killed && is_accepted {
            if self.draw(2) == 0 {
                self.town.world.isolate(copy.id);
            }
            let time = Duration::from_millis(self.draw(300));
            self.town.world.run_for(time);
        } else {
            self.town.world.finish(task);
            copy.wallet.flush().unwrap();
        }
        self.town.crash(&copy);
        if is_accepted {
            self.sheet = sheet;
        }
        is_accepted
    }

    /// An id of one's own pays even a request that is paid, so its user first looks at the payout.
    fn send_a_request(&mut self, is_begun: bool) {
        let row = self.draw(self.sheet.debts.len() as u64) as usize;
        let (debt, sheet) = (self.sheet.debts[row].clone(), self.sheet.clone());
        let Some(mut id) = debt.request_id().filter(|_| !self.sends.contains(&debt.number)) else {
            return;
        };
        let look = async move |wallet| {
            sheet.with_run(&wallet, async |mut run| run.status(|| PATIENCE).await.unwrap()).await
        };
        // A request's own id pays only once, and not every month.
        if debt.number < STANDING || self.draw(2) == 0 {
            if is_begun && self.command(look).rows[row].status != Status::Unpaid {
                return;
            }
            id = format!("{}-{}", self.sheet.id, debt.number);
        }
        let recipients = vec![recipient(debt.address, debt.units, &debt.memo)];
        let payment = Payment { id: Some(id.clone()), recipients };
        let sent = self.command(async move |wallet| wallet.send(payment).await.map(drop));
        self.sends.extend(sent.is_ok().then_some(debt.number));
        println!("{id} for debt {}: {sent:?}", debt.number);
    }

    /// Amends the payout to this sheet, and then runs it.
    fn amend(&mut self, sheet: Sheet, is_killed: bool) -> bool {
        let (folder, file) = (self.draw(2) as usize, sheet.clone());
        let amend = async move |wallet: Wallet| {
            let amend =
                async |mut run: Payout<'_>| run.book(Aim::Amend, || PATIENCE).await.map(drop);
            let amended = file.with_run(&wallet, amend).await;
            wallet.flush().map(|()| amended).unwrap()
        };
        let amended = self.command_in(folder, amend);
        println!("amended: {amended:?}: {sheet:?}");
        if amended.is_ok() {
            (self.sheet, self.amendments) = (sheet.clone(), self.amendments + 1);
            assert!(self.run_in(folder, sheet, is_killed), "{:?}: it is refused", self.draws);
        }
        amended.is_ok()
    }

    /// The manual's steps: cancel, list, and correct or take out what is unpaid.
    fn correct(&mut self, is_last: bool) -> bool {
        let old = self.sheet.clone();
        let list = async move |wallet: Wallet| -> Results {
            wallet.cancel_by_name(&old.id).await.unwrap();
            let list = async |run: Payout<'_>| run.rehearse(Aim::Pay).unwrap().results;
            old.with_run(&wallet, list).await
        };
        let (listed, mut rest) = (self.command(list).rows, self.sheet.clone());
        let is_unpaid = |at: &usize| listed[*at].status == Status::Unpaid;
        let (unpaid, paid): (Vec<_>, Vec<_>) = (0..listed.len()).partition(is_unpaid);
        rest.debts = unpaid.iter().map(|at| self.sheet.debts[*at].clone()).collect();
        if !is_last {
            self.edit(&mut rest);
        }
        // The wallet sends no request that an unpaid row has, so one is taken out and paid by hand.
        let by_hand = rest.debts.pop_if(|it| it.number >= STANDING && is_last && self.draw(2) == 0);
        rest.debts.extend(paid.iter().map(|at| self.sheet.debts[*at].clone()));
        let is_amended = self.amend(rest, !is_last);
        if let Some(Debt { number, address, units, memo, .. }) = by_hand {
            let (id, recipients) =
                (Some(format!("hand-{number}")), vec![recipient(address, units, &memo)]);
            self.command(async move |wallet| {
                wallet.send(Payment { id, recipients }).await.unwrap()
            });
        }
        is_amended
    }

    /// Returns the debts that the month has had.
    fn live_through(&mut self, month: u32, standing: &[Debt], again: bool) -> Vec<usize> {
        self.sheet = Sheet { id: format!("2027-0{month}"), debts: standing.to_vec(), again: false };
        self.sends.clear();
        let mut owed = Vec::from_iter(standing.iter().map(|it| it.number));
        if self.draw(2) == 0 {
            self.send_a_request(false);
        }
        let (whole, mut unsent) = (self.sheet.clone(), self.sheet.clone());
        unsent.debts.retain(|it| !self.sends.contains(&it.number));
        let tries = [whole, unsent.clone(), Sheet { again, ..unsent }];
        assert!(tries.into_iter().any(|it| self.run(it, true)), "{:?}: it is refused", self.draws);
        self.sheet.again = false;
        for _ in 0..6 {
            let mut sheet = self.sheet.clone();
            match self.draw(8) {
                0 => drop(self.command(async |wallet| wallet.sync().await.unwrap())),
                1 => {
                    self.edit(&mut sheet);
                    if !self.run(sheet.clone(), true) {
                        self.amend(sheet, true);
                    }
                }
                2 | 3 => {
                    let late = self.new_debt();
                    sheet.debts.push(late.clone());
                    owed.extend(self.amend(sheet, true).then_some(late.number));
                }
                4 => drop(self.correct(false)),
                _ => self.send_a_request(true),
            }
        }
        if self.draw(2) == 0 {
            self.paid_debts();
        }
        assert!(self.correct(true), "{:?}: it cannot be finished", self.draws);
        owed
    }

    /// Oldest first. Syncs both folders.
    fn paid_debts(&mut self) -> Vec<usize> {
        let look = async |wallet: Wallet| {
            wallet.sync().await.unwrap();
            wallet.history(0, usize::MAX).unwrap()
        };
        let [_, history] = [0, 1].map(|folder| self.command_in(folder, look));
        let debt = |kind| match kind {
            Kind::Sent { to, .. } => Some(self.truth[&to.unwrap()]),
            _ => None,
        };
        history.into_iter().filter_map(|it| debt(it.kind)).collect()
    }

    /// Whether a monthly request was sent after this month's first row. That may as well be for the next.
    fn has_a_late_send(&self, paid_this_month: &[usize]) -> bool {
        let mut later = paid_this_month.iter().skip_while(|debt| self.sends.contains(debt));
        later.any(|debt| *debt < STANDING && self.sends.contains(debt))
    }
}

#[test]
fn each_debt_is_paid_once_whatever_is_edited_sent_or_killed() {
    let (mut amendments, mut sends) = (0, 0);
    for world_seed in seeds("TREASURER_SEEDS", 0..30) {
        let (mut town, [first, second, _]) = scene(world_seed, 7);
        let folders = [first, second].map(|copy| {
            town.crash(&copy);
            copy.disk
        });
        let (sheet, truth, draws) = (Sheet::default(), HashMap::new(), (world_seed, 0));
        let mut office =
            Office { town, folders, draws, sheet, truth, sends: HashSet::new(), amendments: 0 };
        let (standing, mut owed) = ([(); STANDING].map(|()| office.new_debt()), Vec::new());
        let first = Sheet { id: "2026-12".into(), debts: standing.to_vec(), ..Sheet::default() };
        assert!(office.run(first, false));
        owed.extend(0..STANDING);
        let mut again = false;
        for month in 1..=3 {
            let before = owed.len();
            owed.extend(office.live_through(month, &standing, again));
            let mut paid = office.paid_debts();
            again = office.has_a_late_send(&paid[before..]);
            owed.sort_unstable();
            paid.sort_unstable();
            assert_eq!(paid, owed, "seed {world_seed}, month {month}");
            sends += office.sends.len();
        }
        amendments += office.amendments;
    }
    assert!(amendments > 0 && sends > 0, "the load is idle");
}
