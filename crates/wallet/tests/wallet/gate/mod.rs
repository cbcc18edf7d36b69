//! What happens between a payment's check and its place in the log.

mod orders;
mod payouts;
mod plans;
mod storm;

use std::time::Duration;

use thistle_client::{Stalls, Task};
use thistle_money::{Address, Amount, WalletAddress, WalletKeys};
use thistle_signing::{Journal, Signed, Unsigned};
use thistle_store::MemoryStore;
use thistle_wallet::payout::{Aim, Payout, PayoutError, PlanningError, Row};
use thistle_wallet::{
    Asking, Clock, Config, Kind, Payment, PaymentUri, Seen, SubmitError, address_of,
};

use crate::desks::open_desk;
use crate::orders::SECOND;
use crate::payouts::{PATIENCE, heard};
use crate::town::{Holder, Town, recipient, seed};

/// What each payment pays. It takes one of the small coins.
const UNITS: u64 = 10;
const SMALL_COIN: u64 = 15;

/// One wallet with a desk, a signer and two copies with the seed.
struct Firm {
    town: Town,
    desk: Holder,
    till: Holder,
    office: Holder,
}

/// Whether a `submit` was a repeat.
type Submitting = Task<Result<bool, SubmitError>>;

impl Firm {
    fn new(world_seed: u64, nodes: usize) -> Self {
        let mut grants = vec![(1, SMALL_COIN); 40];
        grants.extend([(1, 1_000_000); 3]);
        let mut town = Town::new(world_seed, nodes, &grants);
        let desk = open_desk(&mut town, 1, MemoryStore::new());
        for index in 0..grants.len() as u32 {
            let (input, origin) = town.world.genesis().output(index).unwrap();
            desk.wallet
                .import_coin(desk.wallet.view_keys().own_coin(input, origin).unwrap())
                .unwrap();
        }
        town.sync(&desk);
        let [till, office] = [(); 2].map(|()| {
            let clock = Clock::Simulated { unix_ms_at_open: town.world.now().as_millis() as u64 };
            let config = Config { clock, restoring: true, ..Config::default() };
            let copy = town.open_with(1, MemoryStore::new(), config);
            town.sync(&copy);
            copy
        });
        Self { town, desk, till, office }
    }

    fn payee(&self, number: u32) -> WalletAddress {
        address_of(&seed(100 + number), self.town.world.network().id())
    }

    /// So many seconds from now, as a request's expiry.
    fn in_seconds(&self, seconds: u64) -> Option<u64> {
        Some(self.town.world.now().as_secs() + seconds)
    }

    fn sign(&self, plan: Unsigned) -> Signed {
        let keys = WalletKeys::from_seed(&seed(1).0);
        let checked = plan.check(&self.town.world.genesis().genesis(), &keys).unwrap();
        Signed::from_bytes(&checked.sign(&keys, &Journal::default()).unwrap().to_bytes()).unwrap()
    }

    fn plan(&mut self, payment: &Payment, asking: &Asking) -> Result<Signed, PlanningError> {
        self.town.try_sync(&self.desk).unwrap();
        self.desk.wallet.plan_payment(payment, asking).map(|plan| self.sign(plan))
    }

    fn plan_payout(&mut self, id: &str, rows: &[Row]) -> Signed {
        self.town.try_sync(&self.desk).unwrap();
        let (id, rows, began) = (id.to_owned(), rows.to_vec(), heard(&self.desk));
        let plan = self.town.ask(&self.desk, async move |wallet| {
            let mut run = Payout::new(&wallet, Some(&rows), Some(&id), began).unwrap();
            let booked = run.book(Aim::Pay, || PATIENCE).await.unwrap();
            run.plan(&booked).unwrap()
        });
        self.sign(plan)
    }

    fn start_at(&self, desk: &Holder, signed: &Signed) -> Submitting {
        let (wallet, conditions) = (desk.wallet.clone(), signed.plan().conditions.clone());
        let file = signed.open(self.town.world.network().id(), wallet.view_keys()).unwrap();
        self.town.world.spawn(desk.id, async move {
            let submitted = wallet.submit(file, &conditions).await?;
            assert!(wallet.await_transactions(&submitted.transactions).await?);
            Ok(submitted.is_repeat)
        })
    }

    fn submit(&mut self, signed: &Signed) -> Result<bool, SubmitError> {
        let submitting = self.start_at(&self.desk, signed);
        self.town.world.finish(submitting)
    }

    /// A run that books the payout, and pays it if that is its aim.
    fn start_run(
        &self,
        copy: &Holder,
        (id, rows): (&str, &[Row]),
        aim: Aim,
        is_proposal: bool,
    ) -> Task<Result<(), PayoutError>> {
        let (wallet, id, rows, began) =
            (copy.wallet.clone(), id.to_owned(), rows.to_vec(), heard(copy));
        self.town.world.spawn(copy.id, async move {
            let run = Payout::new(&wallet, Some(&rows), Some(&id), began)?;
            let mut run = run.unless_opened(is_proposal);
            let booked = run.book(aim, || PATIENCE).await?;
            if aim == Aim::Pay {
                run.pay(&booked, || PATIENCE, |_| ()).await?;
            }
            Ok(())
        })
    }

    /// The office's own run, after it has heard of every hold.
    fn run(&mut self, payout: (&str, &[Row]), aim: Aim) -> Result<(), PayoutError> {
        self.town.try_sync(&self.office).unwrap();
        let running = self.start_run(&self.office, payout, aim, false);
        self.town.world.finish(running)
    }

    /// Has the office pay the same under another id. It takes a large coin, and so voids nothing by that.
    fn pay_otherwise(&mut self, payment: &Payment) {
        let mut recipients = payment.recipients.clone();
        recipients.push(recipient(self.payee(0), 1000, "filler"));
        let id = payment.id.as_ref().map(|id| format!("rival of {id}"));
        self.town.send(&self.office, Payment { id, recipients }).unwrap();
    }

    /// Has the office decide a head, after which no head that another copy has sent before can win.
    fn take_turn(&mut self) {
        let name = format!("turn {:?}", self.town.world.now());
        self.town.attach(&self.office, &name, 1);
    }

    /// How often the wallet has paid this memo, once all has ended.
    fn count_paid(&mut self, memo: &str) -> usize {
        self.town.world.run_for(5 * SECOND);
        self.town.try_sync(&self.office).unwrap();
        let history = self.office.history().into_iter();
        history.filter(|it| it.memo == memo && matches!(it.kind, Kind::Sent { .. })).count()
    }

    /// Stalls the first cell of these that leaves the log and the wallet's inbox alone.
    fn stall_one_of(&mut self, places: impl IntoIterator<Item = Address>) -> Option<Stalls> {
        let world = &self.town.world;
        let mut spared = self.town.homes(1).to_vec();
        spared.push(Address::of(&self.desk.wallet.address().inbox_key()));
        let is_harmless = |place: &Address| {
            let lost = &world.group(*place)[..3];
            spared.iter().all(|it| !lost.iter().all(|node| world.group(*it).contains(node)))
        };
        let place = places.into_iter().find(is_harmless)?;
        Some(self.town.make_stall(place).1)
    }
}

/// A payment whose memo is its id.
fn bill(to: WalletAddress, memo: &str) -> Payment {
    Payment { id: Some(memo.to_owned()), recipients: vec![recipient(to, UNITS, memo)] }
}

/// The same under the id of its request.
fn request(address: WalletAddress, memo: &str) -> Payment {
    let uri = PaymentUri { address, amount: Some(Amount(UNITS)), memo: memo.into(), expires: None };
    Payment { id: uri.payment_id(), ..bill(address, memo) }
}

fn unless_twin() -> Asking {
    Asking { unless_twin: Some(Seen::default()), ..Asking::default() }
}

fn row(to: WalletAddress, memo: &str) -> Vec<Row> {
    crate::payouts::rows([(to, UNITS, memo.to_owned())])
}

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
