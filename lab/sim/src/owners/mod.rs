//! People with real wallets, who pay each other, crash, restore backups and run second copies.

pub mod scripts;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use thistle_client::Task;
use thistle_crypto::{Hash, PublicKey};
use thistle_history::Event;
use thistle_money::{Amount, Delivery, OneTimeKey, Output, PublicKeys, Source, TxId, WalletKeys};
use thistle_store::MemoryStore;
use thistle_wallet::{
    Config, Entry, Kind, Payee, Payment, Receipt, Recipient, Seed, SendError, SyncReport, Wallet,
    WalletError,
};
use thistle_world::{Id, World};

use crate::failure::{Checked, require};
use crate::recovery::REPAIR_LIMIT;
use crate::trial::Trial;

/// Far more than an owner pays in one trial.
const GRANT: Amount = Amount(100 * Amount::TOKEN.0);
const GRANT_MEMO: &str = "genesis";
const MAX_ORDERS: usize = 8;
const MAX_COPIES: usize = 5;

struct Owner {
    seed: Seed,
    keys: WalletKeys,
    grant: Delivery,
}

/// One installation of an owner's wallet, on a machine of its own.
struct Copy {
    owner: usize,
    host: Id,
    disk: MemoryStore,
    wallet: Wallet,
}

/// A payment that an owner wants made.
struct Order {
    from: usize,
    to: usize,
    amount: Amount,
    /// With an id it is repeated after a crash, and must be paid exactly once. Without, at most once.
    has_id: bool,
    /// The copies that were told to pay it since they last started.
    attempts: Vec<(usize, Task<Result<Receipt, SendError>>)>,
    is_sent: bool,
    /// It says whether the order had paid.
    cancel: Option<Task<Result<bool, WalletError>>>,
    is_stopped: bool,
}

impl Order {
    fn new(from: usize, to: usize, amount: Amount, has_id: bool) -> Self {
        let (attempts, cancel) = Default::default();
        Self { from, to, amount, has_id, attempts, is_sent: false, cancel, is_stopped: false }
    }
}

/// What any copy ever showed as received: to whom, how much, and with which memo.
type Credits = BTreeMap<OneTimeKey, (usize, Amount, String)>;

pub struct Owners {
    owners: Vec<Owner>,
    copies: Vec<Copy>,
    orders: Vec<Order>,
    credits: Rc<RefCell<Credits>>,
    /// The transactions that payers have reported since the last turn.
    reported: Rc<RefCell<Vec<TxId>>>,
}

impl Owners {
    /// Makes `count` owners, and adds their grants to the genesis outputs.
    pub fn new(count: usize, random: &mut ChaCha8Rng, outputs: &mut Vec<Output>) -> Self {
        let owner = |number| {
            // Some have seeds of earlier releases, whose wallets must look for old records.
            let seed = if number % 4 == 1 { Seed } else { Seed::generate }(random.random());
            let keys = WalletKeys::from_seed(&seed.0);
            let grant = Delivery::new(
                &keys.view().public(),
                &Hash(random.random()),
                Source::Genesis,
                outputs.len() as u32,
                GRANT,
            );
            let grant = grant.expect("a wallet's keys are usable");
            outputs.push(grant.input().output());
            Owner { seed, keys, grant }
        };
        Self {
            owners: (0..count).map(owner).collect(),
            copies: Vec::new(),
            orders: Vec::new(),
            credits: Rc::default(),
            reported: Rc::default(),
        }
    }

    fn any(&self, random: &mut ChaCha8Rng) -> Option<usize> {
        Some(random.random_range(0..=self.owners.len().checked_sub(1)?))
    }

    pub fn any_keys(&self, random: &mut ChaCha8Rng) -> Option<(usize, PublicKeys)> {
        self.any(random).map(|owner| (owner, self.owners[owner].keys.view().public()))
    }

    /// The keys that would give an owner away, if a message ever held one.
    pub fn public_keys(&self) -> Vec<PublicKey> {
        let keys = self.owners.iter().map(|owner| owner.keys.view().public());
        keys.flat_map(|keys| [keys.scan, keys.spend]).collect()
    }

    pub fn inbox(&self, owner: usize, world: &World) -> PublicKey {
        self.owners[owner].keys.view().inbox_secret(world.network().id()).public()
    }

    fn times_paid(&self, number: usize) -> usize {
        self.credits.borrow().values().filter(|(.., memo)| *memo == number.to_string()).count()
    }

    /// What the credits so far leave an owner with.
    fn due(&self, owner: usize) -> u64 {
        let credits = self.credits.borrow();
        let received: u64 =
            credits.values().filter(|(to, ..)| *to == owner).map(|(_, amount, _)| amount.0).sum();
        let orders = self.orders.iter().enumerate().filter(|(_, order)| order.from == owner);
        let sent: u64 =
            orders.map(|(number, order)| order.amount.0 * self.times_paid(number) as u64).sum();
        GRANT.0 + received - sent
    }
}

impl Trial {
    /// Grants arrive through the inbox, so that the seed alone leads to them.
    pub fn open_wallets(&mut self) {
        for owner in 0..self.owners.owners.len() {
            let grant = &self.owners.owners[owner].grant;
            let (_, origin) =
                self.world.genesis().output(grant.input().index).expect("genesis pays the grant");
            let note = grant.note(origin, GRANT_MEMO).expect("the memo fits");
            let (client, inbox) = (
                self.world.client(self.duels.honest_client),
                self.owners.inbox(owner, &self.world),
            );
            client.clone().spawn(async move { while client.post(inbox, &note).await.is_err() {} });
            self.install(owner, MemoryStore::new(), false);
        }
    }

    fn install(&mut self, owner: usize, disk: MemoryStore, restoring: bool) {
        let host = self.world.add_client();
        self.journal.overhear(&mut self.world, host);
        let wallet = self.start_wallet(owner, host, &disk, restoring);
        self.owners.copies.push(Copy { owner, host, disk, wallet });
    }

    fn start_wallet(&self, owner: usize, host: Id, disk: &MemoryStore, restoring: bool) -> Wallet {
        self.world.trace(format_args!("owner {owner} opens a wallet on {host:?}"));
        self.journal.follow(&self.world, host);
        let (client, config) = (
            self.world.client(host),
            Config { wait_for_funds: true, restoring, ..Config::default() },
        );
        let wallet = Wallet::open(
            client.clone(),
            Box::new(disk.clone()),
            &self.owners.owners[owner].seed,
            config,
        );
        let wallet = wallet.expect("a wallet opens its own store");
        let (credits, journal) = (self.owners.credits.clone(), self.journal.clone());
        wallet.observe(move |Entry { kind, key, amount, memo, .. }| {
            let is_payment = matches!(kind, Kind::Received { .. }) && memo != GRANT_MEMO;
            if is_payment
                && credits.borrow_mut().insert(*key, (owner, *amount, memo.clone())).is_none()
            {
                journal.add(Event::Credit {
                    at_us: client.now().0,
                    wallet: owner as u32,
                    key: key.0,
                    amount: amount.0,
                });
            }
        });
        wallet.go_online();
        wallet
    }

    fn any_copy(&mut self) -> Option<usize> {
        Some(self.random.random_range(0..=self.owners.copies.len().checked_sub(1)?))
    }

    pub fn pay(&mut self) -> Option<()> {
        let copy = self.any_copy().filter(|_| self.owners.orders.len() < MAX_ORDERS)?;
        let (from, count) = (self.owners.copies[copy].owner, self.owners.owners.len());
        let to = (from + self.random.random_range(1..count)) % count;
        let amount = Amount(self.random.random_range(1..=10 * Amount::TOKEN.0));
        let (number, has_id) = (self.owners.orders.len(), self.random.random());
        self.owners.orders.push(Order::new(from, to, amount, has_id));
        self.attempt(number, copy);
        // An impatient owner tries the same payment on another machine too.
        let twin = self
            .owners
            .copies
            .iter()
            .rposition(|other| other.owner == from)
            .filter(|twin| *twin != copy);
        twin.filter(|_| has_id).into_iter().for_each(|twin| self.attempt(number, twin));
        Some(())
    }

    fn attempt(&mut self, number: usize, copy: usize) {
        let (Copy { host, wallet, .. }, order) =
            (&self.owners.copies[copy], &mut self.owners.orders[number]);
        self.world.trace(format_args!(
            "{host:?} pays order {number}: {} to owner {}, id {}",
            order.amount, order.to, order.has_id
        ));
        let address = self.owners.owners[order.to].keys.view().address(self.world.network().id());
        let recipient = Recipient {
            payee: Payee::Address(address),
            amount: order.amount,
            memo: number.to_string(),
        };
        let payment =
            Payment { id: order.has_id.then(|| number.to_string()), recipients: vec![recipient] };
        let (wallet, reported) = (wallet.clone(), Rc::clone(&self.owners.reported));
        let send = async move {
            wallet.send(payment).await.inspect(|it| reported.borrow_mut().push(it.transaction))
        };
        order.attempts.push((copy, self.world.spawn(*host, send)));
    }

    /// A payment is final by the time that its payer reports it.
    pub fn check_receipts(&self) -> Checked {
        for tx in self.owners.reported.take() {
            require!("not_final", self.oracle.is_final(tx), "{tx} was reported, and is not final");
        }
        Ok(())
    }

    pub fn crash_wallet(&mut self) -> Option<()> {
        let copy = self.any_copy()?;
        let Copy { owner, host, disk, wallet } = &self.owners.copies[copy];
        let (owner, host, disk) = (*owner, *host, disk.clone());
        wallet.close();
        disk.crash();
        self.world.restart(host);
        self.owners.copies[copy].wallet = self.start_wallet(owner, host, &disk, false);
        for number in 0..self.owners.orders.len() {
            let order = &mut self.owners.orders[number];
            let cut_short = order
                .attempts
                .extract_if(.., |(on, task)| *on == copy && !task.is_finished())
                .count();
            if cut_short > 0 && order.has_id {
                self.attempt(number, copy);
            }
        }
        Some(())
    }

    /// Starts a second copy from a backup, or from the seed alone.
    pub fn copy_wallet(&mut self) -> Option<()> {
        let copy = self.any_copy().filter(|_| self.owners.copies.len() < MAX_COPIES)?;
        let (Copy { owner, disk, .. }, restoring) =
            (&self.owners.copies[copy], self.random.random());
        self.install(
            *owner,
            if restoring { MemoryStore::new() } else { disk.snapshot() },
            restoring,
        );
        Some(())
    }

    /// Every payment ends, and every copy comes to the right balance, as does one made from the
    /// seed alone.
    pub fn finish_payments(&mut self) -> Checked {
        self.wait_until("unpaid", REPAIR_LIMIT, |trial| {
            let is_open = |order: &Order| {
                order.attempts.iter().any(|(_, task)| !task.is_finished())
                    || order.cancel.as_ref().is_some_and(|task| !task.is_finished())
            };
            trial
                .owners
                .orders
                .iter()
                .position(is_open)
                .map(|number| format!("order {number} is still being sent"))
        })?;
        for (number, order) in self.owners.orders.iter_mut().enumerate() {
            if let Some(had_paid) = order.cancel.take().and_then(|mut task| task.try_take()) {
                require!("unpaid", had_paid.is_ok(), "cancel {number} failed: {had_paid:?}");
                order.is_stopped = had_paid == Ok(false);
                order.is_sent |= had_paid == Ok(true);
            }
            for result in order.attempts.drain(..).filter_map(|(_, mut task)| task.try_take()) {
                let is_right =
                    result.is_ok() || (order.is_stopped && result == Err(SendError::IdClosed));
                require!("unpaid", is_right, "order {number} failed: {result:?}");
                order.is_sent |= result.is_ok();
            }
        }
        self.balance_all()?;
        if let Some(owner) = self.owners.any(&mut self.random) {
            self.install(owner, MemoryStore::new(), true);
            self.balance_all()?;
        }
        let excused = self.owners.copies.iter().filter(|copy| !copy.wallet.was_up_to_date());
        self.outcome.tally.add("undecided_wallets", excused.count() as u64);
        let mut paid = 0;
        for (number, Order { to, amount, is_sent, is_stopped, .. }) in
            self.owners.orders.iter().enumerate()
        {
            let times = self.owners.times_paid(number);
            require!("paid_twice", times <= 1, "order {number} was paid {times} times");
            require!(
                "false_cancel",
                times == 0 || !is_stopped,
                "order {number} paid after its cancel"
            );
            let is_right = self
                .owners
                .credits
                .borrow()
                .values()
                .any(|credit| *credit == (*to, *amount, number.to_string()));
            require!(
                "unpaid",
                is_right || !is_sent,
                "order {number} was sent, and owner {to} never got it"
            );
            paid += times as u64;
        }
        self.outcome.payments_offered = self.owners.orders.len() as u64;
        self.outcome.payments_final = paid;
        Ok(())
    }

    /// Whether all that a sync has left open is notes, and no more of them than no wallet could decide.
    fn doubts_only_baits(&self, owner: usize, report: SyncReport) -> bool {
        (1..=self.undecidable_baits(owner)).contains(&report.unknown_notes)
            && report.unfinished == report.unknown_notes
            && report.stalled_notes == 0
            && !report.balance.has_stalled_records
    }

    /// Syncs all copies until each shows what is due to its owner.
    fn balance_all(&mut self) -> Checked {
        let end = self.world.now() + REPAIR_LIMIT;
        for round in 0.. {
            let sync = |Copy { host, wallet, .. }: &Copy| {
                let wallet = wallet.clone();
                self.world.spawn(*host, async move { wallet.sync().await })
            };
            let syncs: Vec<_> = self.owners.copies.iter().map(sync).collect();
            self.wait_until("unpaid", REPAIR_LIMIT, |_| {
                syncs
                    .iter()
                    .position(|sync| !sync.is_finished())
                    .map(|copy| format!("copy {copy} is still syncing"))
            })?;
            let reports = syncs.into_iter().map(|mut sync| sync.try_take().and_then(Result::ok));
            let is_wrong = |(copy, report): &(&Copy, Option<SyncReport>)| {
                let balance = copy.wallet.balance();
                let is_sure = copy.wallet.was_up_to_date()
                    || report.is_some_and(|it| self.doubts_only_baits(copy.owner, it));
                (balance.spendable.0, balance.pending, is_sure)
                    != (self.owners.due(copy.owner), Amount::ZERO, true)
            };
            let is_missing = |(number, order): (usize, &Order)| {
                order.is_sent && self.owners.times_paid(number) == 0
            };
            let wrong = self.owners.copies.iter().zip(reports).find(is_wrong).map(
                |(Copy { owner, host, wallet, .. }, report)| {
                    format!(
                        "owner {owner} on {host:?} has {:?}, not {}, after {report:?}",
                        wallet.balance(),
                        self.owners.due(*owner)
                    )
                },
            );
            let missing = self
                .owners
                .orders
                .iter()
                .enumerate()
                .position(is_missing)
                .map(|number| format!("order {number} has not arrived"));
            let Some(flaw) = wrong.or(missing) else { break };
            require!("balance", self.world.now() < end, "{flaw}");
            self.run_for(std::time::Duration::from_millis(200 << round.min(9)))?;
        }
        Ok(())
    }
}
