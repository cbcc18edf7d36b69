//! `payout`: the rows of a file, each paid once.
//!
//! ```text
//! sheet     reads the rows
//! register  knows what earlier payouts booked and paid
//! plan      gives each row the id that pays it
//! repeats   refuses what may be a second payment
//! results   reports each row
//! ```

mod months;
mod numbers;
mod plan;
mod register;
mod repeats;
mod results;
pub mod sheet;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use thistle_embed::local::Directory;
use thistle_money::{Amount, NetworkId};
use thistle_program::output::{Format, notice};
use thistle_wallet::{Finality, OrderState, Payment, SendError, Wallet, WalletError, finality};

use self::numbers::DecimalMark;
use self::plan::{Batch, File, Plan};
pub use self::register::names;
use self::register::{Digest, MAX_NAME_BYTES, Past};
use self::repeats::Leave;
use self::results::{Outcome, Results, Status};
use self::sheet::Sheet;
use crate::Session;
use crate::patience::Patience;

/// Enough to keep the network busy while the next batches are built.
const BATCHES_IN_FLIGHT: usize = 16;
const READS_IN_FLIGHT: usize = 512;
const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
The file needs the columns `address` and `amount` (in tokens), and may have `memo`.
Running it again pays only what is still unpaid. The same rows are paid anew under the next month's
--id (2027-04 after 2027-03, april after march), or under any new --id with --again.")]
pub struct Args {
    /// The CSV file
    file: PathBuf,
    /// Check the file and show the totals, but pay nothing
    #[arg(long)]
    dry_run: bool,
    /// Show which rows their recipients have collected, and start no payment
    #[arg(long, conflicts_with = "dry_run")]
    status: bool,
    /// A name for this payout, such as the month
    #[arg(long, value_name = "KEY")]
    id: Option<String>,
    /// What comes before the decimals, where the file leaves that open
    #[arg(long, value_name = "MARK")]
    decimal: Option<DecimalMark>,
    /// Write each row's result to this CSV file, not to the screen
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    #[command(flatten)]
    leave: Leave,
    #[command(flatten)]
    patience: Patience,
}

fn read_sheet(path: &Path, network: NetworkId, mark: Option<DecimalMark>) -> Result<Sheet> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "it is over {} MiB; split it",
        MAX_FILE_BYTES >> 20
    );
    let sheet = sheet::read(&bytes, network, mark)?;
    Amount::checked_sum(sheet.rows.iter().map(|row| row.amount))
        .context("the amounts add up to more money than can exist")?;
    Ok(sheet)
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let id = args.id.as_deref();
    ensure!(id.map_or(0, str::len) <= MAX_NAME_BYTES, "--id is at most {MAX_NAME_BYTES} bytes");
    let sheet = read_sheet(&args.file, directory.network()?.id(), args.decimal)
        .with_context(|| format!("nothing was paid, because of {}", args.file.display()))?;
    let results = Results::new(&sheet, args.results.as_deref(), &args.file, &directory, format)
        .context("nothing was paid")?;
    let run = Run { session: Session::open_in(directory)?, file: File::new(&sheet.rows, id), args };
    match (args.dry_run, args.status) {
        (true, _) => run.rehearse(&results),
        (_, true) => run.show_status(&results),
        _ => run.pay(&results),
    }
}

/// One run of the command.
struct Run<'a> {
    session: Session,
    file: File<'a>,
    args: &'a Args,
}

impl<'a> Run<'a> {
    fn rehearse(self, results: &Results) -> Result<()> {
        let mut past = Past::load(&self.session.wallet, self.args.id.as_deref())?;
        // Only the network can tell which ids those paid.
        past.untold.clear();
        let plan = Plan::new(&self.file, &past);
        self.check(&plan, &past)?;
        let balance = self.session.wallet.balance();
        results.rehearse(&self.outcomes(plan)?, balance)
    }

    fn pay(mut self, results: &Results) -> Result<()> {
        self.session.ensure_can_pay().context("nothing was paid")?;
        let marker = self.session.directory.unfinished_payout();
        match self.args.leave.ignore_unfinished {
            true => self.stop_other_payouts()?,
            false => repeats::ensure_no_old_marker(&marker, self.file.digest)?,
        }
        let plan = self.book()?;
        if marker.exists() {
            std::fs::remove_file(marker)?;
        }
        if let gone @ 1.. = plan.batches.iter().flat_map(Batch::missing).count() {
            notice!(
                "{gone} rows of {} are not in this file, and are left as they are.",
                plan.payout
            );
        }
        let mut outcomes = self.outcomes(plan)?;
        let failure = self.send(&mut outcomes, |_| true)?;
        let printed = results.report(&outcomes, self.session.wallet.balance());
        self.session.archive_payments()?;
        if let Some(failure) = failure {
            bail!(
                "the payout is unfinished: {failure}. Run the same command again; no row is paid twice"
            );
        }
        printed
    }

    fn show_status(mut self, results: &Results) -> Result<()> {
        let past = self.learn_past()?;
        let plan = Plan::new(&self.file, &past);
        let is_whole = self.session.wallet.check_archive().is_ok();
        ensure!(
            !is_whole
                || plan
                    .batches
                    .iter()
                    .any(|it| it.place.is_some() && it.present().next().is_some()),
            "no row of this file is part of {}; give the file and the --id that were paid",
            plan.payout
        );
        let mut outcomes = self.outcomes(plan)?;
        // Repeating an id that has paid only fetches its receipt. Without one, its rows are unknown.
        self.send(&mut outcomes, |it| it.batch.is_paid)?;
        for Outcome { batch, status } in &mut outcomes {
            let may_be_paid = !is_whole || (batch.place.is_some() && !past.untold.is_empty());
            if matches!(status, Status::Unpaid) && may_be_paid {
                *status = Status::Unknown;
            }
        }
        let (client, patience) = (self.session.client(), self.patience());
        let ask = async |key| (key, finality(&client, key).await);
        let asks = stream::iter(outcomes.iter().flat_map(Outcome::keys)).map(ask);
        let answers = self.session.block_on(async {
            let (mut asks, mut answers) = (asks.buffer_unordered(READS_IN_FLIGHT), HashMap::new());
            // A silent network must not cost a wait for every window of keys.
            let mut deadline = Instant::now() + patience;
            while let Some(left) = deadline.checked_duration_since(Instant::now())
                && let Some(Some((key, answer))) = client.timeout(left, asks.next()).await
            {
                if answer != Finality::Unknown {
                    answers.insert(key, answer != Finality::NotYet);
                    deadline = Instant::now() + patience;
                }
            }
            answers
        })?;
        results.report_collection(&outcomes, &answers)
    }

    fn check(&self, plan: &Plan, past: &Past) -> Result<BTreeSet<String>> {
        repeats::check(&self.file, plan, past, self.args.leave).with_context(|| {
            format!("nothing new was paid, because of {}", self.args.file.display())
        })
    }

    /// Makes a plan that is safe and affordable, and has it in the register before anything is paid.
    fn book(&mut self) -> Result<Plan<'a>> {
        let mut paid = HashSet::new();
        'plan: loop {
            let mut past = self.learn_past().context("nothing new was paid")?;
            past.paid.extend(paid.iter().cloned());
            let plan = Plan::new(&self.file, &past);
            let rivals = self.check(&plan, &past)?;
            let unpaid = plan.batches.iter().filter(|batch| !batch.is_paid);
            let needed = results::total(unpaid.clone());
            let doubtful = match needed <= self.funds() {
                true => rivals,
                // Another copy may be paying them now, with the money that seems to be lacking.
                false => {
                    unpaid.filter(|it| it.place.is_some()).map(|it| it.booking.id.clone()).collect()
                }
            };
            let found = self.stop_unless_paid(doubtful)?;
            if !found.is_empty() {
                paid.extend(found);
                continue;
            }
            let funds = self.funds();
            ensure!(
                needed <= funds,
                "the unpaid rows need {needed} tokens, but the wallet has {funds}. Nothing new \
                 was paid; add funds and run it again"
            );
            let mut end = past.end;
            for page in register::pages(&plan.to_register(&past))? {
                match self.ask(async |wallet| wallet.extend_register(end, page).await)? {
                    Some(new_end) => end = new_end,
                    None => continue 'plan,
                }
            }
            return Ok(plan);
        }
    }

    /// What is spendable, with the change that is on its way back.
    fn funds(&self) -> Amount {
        let balance = self.session.wallet.balance();
        Amount(balance.spendable.0.saturating_add(balance.pending.0))
    }

    /// Stops the batches that other payouts have under way here, since a sync would finish them.
    fn stop_other_payouts(&mut self) -> Result<()> {
        let ids = self.session.wallet.orders()?.into_iter().map(|order| order.id);
        let others = ids.filter(|id| Digest::in_id(id).is_some_and(|it| it != self.file.digest));
        self.stop_unless_paid(others.collect()).map(drop)
    }

    /// What every copy of the wallet has booked and paid.
    fn learn_past(&mut self) -> Result<Past> {
        self.session.sync(self.args.patience.for_sync())?;
        ensure!(
            !self.session.wallet.is_restoring(),
            "this wallet has not found all its past payments yet; run `sync` until it has"
        );
        let wallet = self.session.wallet.clone();
        let mut past = Past::load(&wallet, self.args.id.as_deref())?;
        if past.untold.is_empty() {
            return Ok(past);
        }
        let booked: HashSet<String> = past.bookings.iter().map(|it| it.id.clone()).collect();
        let mut unbooked = self.file.first_bookings();
        unbooked.retain(|booking| !booked.contains(&booking.id));
        let ids = booked.iter().chain(unbooked.iter().map(|booking| &booking.id));
        let peek = async |id: &String| Some((id.clone(), wallet.untold_payer_of(id).await.ok()??));
        // An id that does not answer counts as unpaid, which pays nothing twice.
        let peeks = stream::iter(ids.filter(|id| !past.paid.contains(*id))).map(peek);
        let payers: Vec<_> =
            self.session.block_on(peeks.buffer_unordered(READS_IN_FLIGHT).collect())?;
        for (id, transaction) in payers.into_iter().flatten() {
            past.untold.remove(&transaction);
            past.paid.insert(id);
        }
        unbooked.retain(|booking| past.paid.contains(&booking.id));
        unbooked.into_iter().for_each(|booking| past.add_unregistered(booking));
        Ok(past)
    }

    /// Those of the ids that have paid. The others will not, until they are asked for again.
    fn stop_unless_paid(&mut self, ids: BTreeSet<String>) -> Result<Vec<String>> {
        let paid = self.ask(async |wallet| {
            try_join_all(ids.iter().map(|id| wallet.is_paid(id.clone()))).await
        })?;
        Ok(ids.into_iter().zip(paid).filter_map(|(id, is_paid)| is_paid.then_some(id)).collect())
    }

    /// Waits for an answer that is needed before anything is paid.
    fn ask<T>(
        &mut self,
        question: impl AsyncFnOnce(Wallet) -> Result<T, WalletError>,
    ) -> Result<T> {
        let (wallet, client) = (self.session.wallet.clone(), self.session.client());
        let asked = client.timeout(self.patience(), question(wallet));
        let answer = self.session.block_on(asked)?;
        Ok(answer.context("too few nodes answered in time; nothing new was paid")??)
    }

    fn patience(&self) -> Duration {
        self.args.patience.for_payment()
    }

    /// The batches that have rows in the file, each with what this copy knows of it.
    fn outcomes(&self, plan: Plan<'a>) -> Result<Vec<Outcome<'a>>> {
        let outcome = |batch: Batch<'a>| {
            let status = match self.session.wallet.order(&batch.booking.id)? {
                OrderState::Paid(receipt) => Status::Paid(receipt),
                _ if batch.is_paid => Status::PaidElsewhere,
                OrderState::UnderWay(_) => Status::Unknown,
                OrderState::Refused(_) | OrderState::Unknown => Status::Unpaid,
            };
            Ok(Outcome { batch, status })
        };
        plan.batches.into_iter().filter(|it| it.present().next().is_some()).map(outcome).collect()
    }

    /// Gets a receipt for each `wanted` batch, by paying it unless its id has paid. Returns why some
    /// are not paid.
    fn send(
        &mut self,
        outcomes: &mut [Outcome],
        wanted: impl Fn(&Outcome) -> bool,
    ) -> Result<Option<String>> {
        let (wallet, client, patience) =
            (self.session.wallet.clone(), self.session.client(), self.patience());
        let is_due = |it: &Outcome| {
            wanted(it) && !matches!(it.status, Status::Paid(_)) && it.batch.is_whole()
        };
        let rows = outcomes.iter().filter(|it| is_due(it)).map(|it| it.batch.rows.len() as u64);
        let style = ProgressStyle::with_template("Paying {wide_bar} {pos}/{len} rows")?;
        let bar = ProgressBar::new(rows.sum()).with_style(style);
        let sends = outcomes.iter_mut().filter(|it| is_due(it)).map(async |outcome| {
            let Outcome { batch, status } = outcome;
            let recipients = batch.present().map(|(_, row)| row.recipient()).collect();
            if !batch.is_paid {
                *status = Status::Unknown;
            }
            let sent =
                wallet.send(Payment { id: Some(batch.booking.id.clone()), recipients }).await;
            bar.inc(batch.rows.len() as u64);
            if !batch.is_paid && sent.as_ref().is_err_and(SendError::is_refusal) {
                *status = Status::Unpaid;
            }
            sent.map(|receipt| *status = Status::Paid(receipt))
        });
        let failure = self.session.block_on(async {
            let mut sends = stream::iter(sends).buffer_unordered(BATCHES_IN_FLIGHT);
            let mut failure = None;
            loop {
                match client.timeout(patience, sends.next()).await {
                    Some(Some(Ok(()))) => {}
                    Some(Some(Err(error))) => failure = Some(error.to_string()),
                    Some(None) => return failure,
                    None => return Some("too few nodes answered in time".to_owned()),
                }
            }
        });
        bar.finish_and_clear();
        failure
    }
}
