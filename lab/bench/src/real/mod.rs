//! Real wallets: the product's own programs, each with its own process, disk, routes and ids.
//!
//! A round times commands between two lasting wallets, and then the API on wallets that are new, so
//! that no route is known only because the benchmark has run for long.

mod bank;
pub(crate) mod programs;
mod till;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use thistle_fleet::{Fleet, Kinds, Percentiles};
use thistle_money::Amount;

pub(crate) use self::bank::Bank;
pub use self::bank::genesis_output;
use self::programs::Folder;
use self::till::{Bill, Till};
use crate::Api;
use crate::window::rounded;

/// How long anything may take. It outlasts an eviction.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A server has run for this long when it is first timed.
const WARM_UP: Duration = Duration::from_secs(5);
/// In a round: pairs of served wallets, and payments of each sort by each pair and by the commands.
const PAIRS: usize = 5;
const SERVED_REPEATS: usize = 2;
const COMMAND_REPEATS: usize = 4;
const FUNDS: Amount = Amount(100 * Amount::TOKEN.0);

/// What is timed. The first seven last until the shop's events show the payment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Row {
    PostNewShop,
    PostKnownShop,
    PostMintedId,
    PostPreparedId,
    PostToViewKey,
    PostOldSeeds,
    Send,
    SendUntilExit,
    Sync,
    Unlock,
}

#[derive(Serialize)]
struct Waits {
    count: usize,
    #[serde(flatten)]
    waits: Option<Percentiles>,
}

/// What the real wallets saw.
#[derive(Serialize)]
pub struct Report {
    /// The wrong answer or the failure that ended the rounds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub violation: Option<String>,
    /// The rounds ended at a request that kept failing while groups were beyond the premise.
    pub is_stalled: bool,
    rounds: usize,
    /// The commands' waits are less the median unlock.
    ms: BTreeMap<Row, Waits>,
    /// What reached the nodes from one `send` and one `sync`, and the mean of each kind.
    requests: Vec<u64>,
    send_requests_by_kind: BTreeMap<String, f64>,
    sync_requests_by_kind: BTreeMap<String, f64>,
}

/// Where real wallets run.
pub struct Stage<'a> {
    /// It must have been planned with `has_outsiders`.
    pub fleet: &'a Fleet,
    /// The `thistle` program.
    pub program: &'a Path,
    /// The wallets' folders go in a new one here.
    pub directory: &'a Path,
    /// Where genesis has [`genesis_output`].
    pub genesis_index: u32,
}

struct Rounds<'a> {
    stage: &'a Stage<'a>,
    folder: PathBuf,
    wallets: AtomicU32,
    waits: Mutex<BTreeMap<Row, Vec<Duration>>>,
}

/// The two lasting wallets that only commands use.
struct People {
    payer: Folder,
    recipient: Folder,
    paid: u64,
    received: u64,
    /// Of each `send`, and its `sync`.
    requests: Vec<[Kinds; 2]>,
}

/// Plays one round, and more while `goes_on`.
pub fn run(stage: &Stage, goes_on: impl Fn() -> bool) -> Result<Report> {
    let scratch = tempfile::tempdir_in(stage.directory)?;
    let folder = scratch.path().to_owned();
    let rounds = Rounds { stage, folder, wallets: 0.into(), waits: Mutex::default() };
    let mut bank = Bank::open(stage.fleet, stage.genesis_index)?;
    let (payer, recipient) = (rounds.create()?, rounds.create()?);
    let mut people = People { payer, recipient, paid: 0, received: 0, requests: Vec::new() };
    let mut count = 0;
    let mut play = || {
        bank.pay(&[people.payer.address], FUNDS)?;
        persist(|| people.payer.run(&["sync"]))?;
        persist(|| people.recipient.run(&["sync"]))?;
        while count == 0 || goes_on() {
            (0..COMMAND_REPEATS).try_for_each(|_| rounds.send_and_sync(&mut people))?;
            rounds.serve(&mut bank, &mut people)?;
            count += 1;
        }
        expect_balance(FUNDS.0 - people.paid, || people.payer.run(&["sync"]))
    };
    let error = play().err();
    let is_stalled =
        error.as_ref().is_some_and(|it| it.is::<GaveUp>()) && stage.fleet.has_stalled_groups();
    let violation = error.map(|error| format!("{error:#}"));
    Ok(Report { is_stalled, ..rounds.report(count, violation, &people.requests) })
}

#[derive(Debug)]
struct GaveUp;

impl std::fmt::Display for GaveUp {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "it still failed after {PATIENCE:?}")
    }
}

/// Repeats what the docs call safe to repeat, until it succeeds.
fn persist<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Err(error) if Instant::now() < deadline => {
                eprintln!("a real wallet repeats: {error:#}")
            }
            outcome => return outcome.map_err(|error| error.context(GaveUp)),
        }
        thread::sleep(RETRY_PAUSE);
    }
}

/// Only an answer that calls itself complete, with nothing pending, is held to it.
pub(crate) fn expect_balance(expected: u64, ask: impl Fn() -> Result<Value>) -> Result<()> {
    let balance = persist(|| {
        let balance = ask()?;
        ensure!(balance["complete"] == true && balance["pending"] == 0, "not at rest: {balance}");
        Ok(balance)
    })?;
    ensure!(balance["spendable"] == expected, "a wallet with {expected} showed {balance}");
    Ok(())
}

/// Only an attempt after one that failed may find its id paid.
fn pay_once(amount: u64, mut attempt: impl FnMut() -> Result<Value>) -> Result<()> {
    let mut attempts = 0;
    let answer = persist(|| {
        attempts += 1;
        attempt()
    })?;
    let is_right = answer["amount"] == amount && (attempts > 1 || answer["repeated"] == false);
    ensure!(is_right, "a first payment of {amount} was answered with {answer}");
    Ok(())
}

fn payment(id: &Value, bill: &Bill) -> Value {
    json!({ "id": id, "to": bill.uri, "amount": bill.amount })
}

impl Rounds<'_> {
    fn create(&self) -> Result<Folder> {
        self.make("create", "")
    }

    /// Releases before 0.5.0 made plain BIP-39 words.
    fn restore_old_seed(&self) -> Result<Folder> {
        self.make(
            "restore",
            &bip39::Mnemonic::from_entropy(&rand::random::<[u8; 32]>())?.to_string(),
        )
    }

    fn watch_new_seed(&self) -> Result<Folder> {
        let shown = self.create()?.run(&["view-key"])?;
        self.make("watch", shown["view_key"].as_str().context("no view key was shown")?)
    }

    fn make(&self, command: &str, input: &str) -> Result<Folder> {
        let name = self.wallets.fetch_add(1, Ordering::Relaxed).to_string();
        let network_file = self.folder.join(format!("{name}.toml"));
        std::fs::write(&network_file, self.stage.fleet.current_network().to_toml())?;
        persist(|| {
            Folder::make(self.stage.program, self.folder.join(&name), &network_file, command, input)
        })
    }

    fn note(&self, row: Row, wait: Duration) {
        self.waits.lock().expect("no holder panics").entry(row).or_default().push(wait);
    }

    fn time<T>(&self, row: Row, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let start = Instant::now();
        work().inspect(|_| self.note(row, start.elapsed()))
    }

    /// No server runs meanwhile, so the requests from outside are those of the commands.
    fn send_and_sync(&self, people: &mut People) -> Result<()> {
        let (fleet, People { payer, recipient, .. }) = (self.stage.fleet, &*people);
        let usage = || {
            thread::sleep(fleet.conditions().delay * 4 + RETRY_PAUSE);
            fleet.usage()
        };
        let amount = Amount(1000 + people.requests.len() as u64);
        let (to, tokens, id) =
            (recipient.address.to_string(), amount.to_string(), amount.0.to_string());
        let before = usage()?;
        self.time(Row::Unlock, || payer.run(&["address"]))?;
        let send = || payer.run(&["send", &to, &tokens, "--id", &id]);
        self.time(Row::SendUntilExit, || pay_once(amount.0, send))?;
        let between = usage()?;
        let synced = self.time(Row::Sync, || persist(|| recipient.run(&["sync"])))?;
        let after = usage()?;
        (people.paid, people.received) = (people.paid + amount.0, people.received + amount.0);
        let held = people.received;
        ensure!(synced["spendable"] == held, "a wallet with {held} synced to {synced}");
        let counts = [between.since(&before), after.since(&between)];
        people.requests.push(counts.map(|usage| usage.sent.from_outside));
        Ok(())
    }

    /// The pairs run side by side, and beside them the payer's command pays one more shop.
    fn serve(&self, bank: &mut Bank, people: &mut People) -> Result<()> {
        let pair = |_| anyhow::Ok((self.create()?, self.create()?, None));
        let mut pairs = (0..PAIRS).map(pair).collect::<Result<Vec<_>>>()?;
        pairs.push((self.create()?, self.watch_new_seed()?, Some(Row::PostToViewKey)));
        pairs.push((self.restore_old_seed()?, self.restore_old_seed()?, Some(Row::PostOldSeeds)));
        bank.pay(&Vec::from_iter(pairs.iter().map(|(payer, ..)| payer.address)), FUNDS)?;
        thread::scope(|scope| {
            let pairs = pairs
                .iter()
                .map(|(payer, shop, row)| scope.spawn(|| self.serve_pair(payer, shop, *row)));
            let pairs = Vec::from_iter(pairs);
            let mut till = self.open_till(&self.create()?)?;
            thread::sleep(WARM_UP);
            for _ in 0..COMMAND_REPEATS {
                let (bill, payer) = (till.bill()?, &people.payer);
                self.time(Row::Unlock, || payer.run(&["address"]))?;
                let send = || payer.run(&["send", &bill.uri, "--id", &bill.reference]);
                self.note(Row::Send, till.time(&bill, || pay_once(bill.amount, send))?);
            }
            people.paid += till.takings;
            till.close()?;
            pairs
                .into_iter()
                .try_for_each(|it| it.join().map_err(|_| anyhow!("a pair panicked"))?)
        })
    }

    fn open_till(&self, shop: &Folder) -> Result<Till> {
        Ok(Till::new(shop.serve(self.stage.fleet.program())?))
    }

    /// It times each kind of id in turn, or `only` one row.
    fn serve_pair(&self, payer: &Folder, shop: &Folder, only: Option<Row>) -> Result<()> {
        let (mut till, server) = (self.open_till(shop)?, payer.serve(self.stage.fleet.program())?);
        thread::sleep(WARM_UP);
        let later = [Row::PostKnownShop, Row::PostMintedId, Row::PostPreparedId];
        let mut payments = Vec::new();
        for row in [Row::PostNewShop].into_iter().chain(later.repeat(SERVED_REPEATS)) {
            payments.extend(self.post(only.unwrap_or(row), &server.api, &mut till)?);
        }
        for payment in &payments {
            let answer = persist(|| server.api.post("/v1/payments", payment))?;
            ensure!(answer["repeated"] == true, "{payment} was repeated, and answered {answer}");
        }
        expect_balance(FUNDS.0 - till.takings, || server.api.get("/v1/balance"))?;
        till.close()
    }

    /// Gives the request, or none if the program has no route for such ids.
    fn post(&self, row: Row, payer: &Api, till: &mut Till) -> Result<Option<Value>> {
        let has_new_ids =
            || anyhow::Ok(payer.get("/openapi.json")?["paths"]["/v1/payment-ids"].is_object());
        if matches!(row, Row::PostMintedId | Row::PostPreparedId) && !has_new_ids()? {
            return Ok(None);
        }
        let bill = till.bill()?;
        let mut id = json!(bill.reference);
        if row == Row::PostPreparedId {
            persist(|| {
                payer.post(&format!("/v1/payments/{}/prepare", bill.reference), &json!({}))
            })?;
        }
        let pay = || {
            if row == Row::PostMintedId {
                let mut minted = payer.post("/v1/payment-ids", &json!({}))?;
                id = minted.get_mut("id").context("no id was minted")?.take();
            }
            pay_once(bill.amount, || payer.post("/v1/payments", &payment(&id, &bill)))
        };
        self.note(row, till.time(&bill, pay)?);
        Ok(Some(payment(&id, &bill)))
    }

    fn report(self, rounds: usize, violation: Option<String>, requests: &[[Kinds; 2]]) -> Report {
        let waits = self.waits.into_inner().expect("no holder panics");
        let unlock = Percentiles::of(waits.get(&Row::Unlock).cloned().unwrap_or_default());
        let unlock = Duration::from_secs_f64(unlock.map_or(0.0, |it| it.p50 / 1000.0));
        let figures = |(row, mut waits): (Row, Vec<Duration>)| {
            if matches!(row, Row::Send | Row::SendUntilExit | Row::Sync) {
                waits.iter_mut().for_each(|wait| *wait = wait.saturating_sub(unlock));
            }
            (row, Waits { count: waits.len(), waits: Percentiles::of(waits) })
        };
        let [send_requests_by_kind, sync_requests_by_kind] = [0, 1].map(|command| {
            let mut sums = Kinds::new();
            for (name, count) in requests.iter().flat_map(|pair| &pair[command]) {
                *sums.entry(name.clone()).or_default() += count;
            }
            let mean = |(name, sum)| (name, rounded(sum as f64 / requests.len() as f64));
            sums.into_iter().filter(|(_, sum)| *sum > 0).map(mean).collect()
        });
        Report {
            is_stalled: false,
            violation,
            rounds,
            ms: waits.into_iter().map(figures).collect(),
            requests: requests
                .iter()
                .map(|pair| pair.iter().flat_map(Kinds::values).sum())
                .collect(),
            send_requests_by_kind,
            sync_requests_by_kind,
        }
    }
}
