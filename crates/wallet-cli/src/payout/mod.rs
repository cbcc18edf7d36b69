//! `payout`: the rows of a file, each paid once.
//!
//! ```text
//! sheet     reads the rows
//! register  knows what earlier payouts booked and paid
//! plan      gives each row the id that pays it
//! others    knows which payouts a month's follows on purpose
//! repeats   refuses what may be a second payment
//! booking   takes over, and writes the plan in the register
//! results   reports each row
//! ```

mod booking;
mod form;
mod marker;
mod months;
mod numbers;
mod others;
mod plan;
#[cfg(test)]
mod races;
mod register;
mod repeats;
mod results;
pub mod sheet;
mod status;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use jiff::Timestamp;
use thistle_embed::local::Directory;
use thistle_money::{Amount, NetworkId};
use thistle_program::output::{Format, notice};
use thistle_wallet::{OrderState, Payment, SendError, WalletError};

use self::marker::Marker;
use self::numbers::DecimalMark;
use self::plan::{Batch, File, Plan};
use self::register::{Digest, MAX_NAME_BYTES, Past};
use self::repeats::Leave;
use self::results::{Outcome, Results, Status};
use self::sheet::Sheet;
use crate::Session;
use crate::patience::Patience;
use crate::untold::{Batches, Untold, tell_unpaid};

/// Enough to keep the network busy while the next batches are built.
const BATCHES_IN_FLIGHT: usize = 16;
const READS_IN_FLIGHT: usize = 512;
const MAX_FILE_BYTES: u64 = 256 << 20;
/// How long after `--timeout` a run that has paid every row waits for the archive.
const ARCHIVE_GRACE: Duration = Duration::from_secs(1);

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
    let began_unix_ms = Timestamp::now().as_millisecond().try_into()?;
    let id = args.id.as_deref();
    ensure!(id.map_or(0, str::len) <= MAX_NAME_BYTES, "--id is at most {MAX_NAME_BYTES} bytes");
    let sheet = read_sheet(&args.file, directory.network()?.id(), args.decimal)
        .with_context(|| format!("nothing was paid, because of {}", args.file.display()))?;
    let results = Results::new(&sheet, args.results.as_deref(), &args.file, &directory, format)
        .context("nothing was paid")?;
    let session = Session::open_in(args.patience.bound(directory))?;
    let marker =
        Marker::read(&session.directory.unfinished_payout()).context("nothing was paid")?;
    let file = File::new(&sheet.rows, id);
    let run = Run { session, file, marker, args, began_unix_ms, own_refusals: HashMap::new() };
    match (args.dry_run, args.status) {
        (true, _) => run.rehearse(&results),
        (_, true) => run.show_status(&results),
        _ => run.pay(&results),
    }
}

/// Why a batch got no receipt.
enum Failure {
    Send(SendError),
    Silence,
}

/// One run of the command.
struct Run<'a> {
    session: Session,
    file: File<'a>,
    marker: Option<Marker>,
    args: &'a Args,
    began_unix_ms: u64,
    /// For each id that this run has stopped, the refusal that it follows.
    own_refusals: HashMap<String, Option<String>>,
}

impl<'a> Run<'a> {
    fn rehearse(self, results: &Results) -> Result<()> {
        let mut past = self.load_past()?;
        // Only the network can tell which ids those paid.
        let has_untold = !std::mem::take(&mut past.untold).is_empty();
        let plan = Plan::new(&self.file, &past);
        let taken_over = plan.is_taken_over(&past).then(|| repeats::taken_over(&plan.payout));
        if taken_over.is_none() {
            self.check(&plan, &past).context("nothing new was paid")?;
        }
        let (mut outcomes, mut needed) = (self.outcomes(plan)?, Vec::new());
        for Outcome { batch, status } in &mut outcomes {
            if !matches!(status, Status::Unpaid) {
                continue;
            }
            let is_booked = batch.place.is_some() && past.is_open(&batch.booking.id);
            if is_booked {
                *status = Status::Unknown;
            }
            // What is under way, or was paid unseen, has left the balance already.
            if !(is_booked && has_untold) {
                needed.push(&*batch);
            }
        }
        let is_covered = results::total(needed.into_iter()) <= self.session.wallet.funds();
        results.rehearse(&outcomes, self.session.wallet.balance(), is_covered, taken_over)
    }

    fn pay(mut self, results: &Results) -> Result<()> {
        self.session.ensure_can_pay().context("nothing was paid")?;
        let mut sends = Untold::list(&self.session).context("nothing was paid")?;
        let batches = Batches::list(&self.session).context("nothing was paid")?;
        let plan = self.book();
        let own = plan.iter().flat_map(|plan| &plan.batches).map(|it| it.booking.id.clone());
        let own: BTreeSet<_> = own.collect();
        let outcome = plan.and_then(|plan| self.pay_rows(plan, results));
        // The run has told of its own batches, and of those that it has taken over.
        let is_news = |id: &str| match self.session.wallet.order(id) {
            Ok(OrderState::Refused(SendError::IdClosed)) if self.args.leave.ignore_unfinished => {
                false
            }
            Ok(OrderState::Refused(_)) => {
                !own.contains(id) && Digest::in_id(id) != Some(self.file.digest)
            }
            _ => false,
        };
        let _ = batches.tell_unpaid(&self.session, is_news);
        // A look at the other sends would wake the orders that a refused run leaves alone.
        sends.retain(|it| match Digest::in_id(&it.id) {
            Some(_) => is_news(&it.id),
            None => matches!(self.session.wallet.order(&it.id), Ok(OrderState::Refused(_))),
        });
        // The next sync tells of them if this fails.
        let _ = tell_unpaid(&mut self.session, &sends);
        outcome
    }

    fn pay_rows(&mut self, plan: Plan<'a>, results: &Results) -> Result<()> {
        if self.foreign_marker().is_some() {
            self.remove_marker()?;
        }
        let payout = plan.payout.clone();
        if let gone @ 1.. = plan.batches.iter().flat_map(Batch::missing).count() {
            notice!("{gone} rows that {payout} has paid are not in this file.");
        }
        let mut outcomes = self.outcomes(plan)?;
        let failure = self.send(&mut outcomes, |_| true)?;
        let printed = results.report(&outcomes, self.session.wallet.balance());
        self.session.archive_payments()?;
        let cause = match failure {
            None => return self.remove_marker().and(printed).and(self.archive_if_late()),
            Some(Failure::Send(SendError::IdClosed)) => bail!(repeats::taken_over(&payout)),
            Some(Failure::Send(SendError::Withdrawn)) => {
                bail!(
                    "the payout is unfinished: some rows were cancelled or refused, here or at another \
                     copy of the wallet. Only if they are still owed, run the same command again: that \
                     pays them, and no row twice"
                )
            }
            Some(Failure::Send(SendError::Insufficient { needed, available })) => {
                format!("a batch of its rows needs {needed} tokens, but the wallet has {available}")
            }
            Some(Failure::Send(SendError::Frozen { frozen, .. })) => {
                format!(
                    "some rows need part of the {frozen} tokens that are frozen in a stalled cell"
                )
            }
            Some(Failure::Send(SendError::Stalled)) => {
                "some rows cannot be kept out of the network's stalled cells for now".to_owned()
            }
            Some(Failure::Send(SendError::IdInUse)) => {
                "a batch's id is in a stalled cell, where its refusal has yet to be recorded"
                    .to_owned()
            }
            Some(Failure::Send(error)) => format!("for a batch of its rows, {error}"),
            Some(Failure::Silence) => "too few nodes answered in time".to_owned(),
        };
        bail!("the payout is unfinished: {cause}. Run the same command again; no row is paid twice")
    }

    /// Fails if `--timeout` has left the payees unrecorded.
    fn archive_if_late(&mut self) -> Result<()> {
        if self.patience().is_zero() {
            let (wallet, client) = (self.session.wallet.clone(), self.session.client());
            let archived =
                self.session.block_on(client.timeout(ARCHIVE_GRACE, wallet.archive()))?;
            ensure!(
                matches!(archived, Some(Ok(_))),
                "every row is paid, but --timeout came before the archive had recorded to whom. Run \
                 the same command again; no row is paid twice"
            );
        }
        Ok(())
    }

    /// The refusal that this run may ask past: one from before the command, or its own.
    fn followed_refusal(&self, id: &str) -> Result<Option<String>, WalletError> {
        match self.own_refusals.get(id) {
            Some(refusal) => Ok(refusal.clone()),
            None => self.session.wallet.last_refusal_before(id, self.began_unix_ms),
        }
    }

    fn load_past(&self) -> Result<Past> {
        let marked = self.marker.as_ref().map(Marker::digest);
        Past::load(&self.session.wallet, self.args.id.as_deref(), marked)
    }

    fn foreign_marker(&self) -> Option<&Marker> {
        self.marker.as_ref().filter(|marker| marker.digest() != self.file.digest)
    }

    fn remove_marker(&mut self) -> Result<()> {
        if self.marker.take().is_some() {
            thistle_program::files::remove(&self.session.directory.unfinished_payout())?;
        }
        Ok(())
    }

    fn check(&self, plan: &Plan, past: &Past) -> Result<BTreeSet<String>> {
        let is_in_the_way = !past.is_marked_paid && !self.args.leave.ignore_unfinished;
        if let Some(marker) = self.foreign_marker().filter(|_| is_in_the_way) {
            bail!(
                "a payout of {} with other rows or another --id is unfinished. If it is still owed, \
                 finish that one first. If not, pass --ignore-unfinished to end it for good",
                marker.file
            );
        }
        repeats::check(&self.file, plan, past, self.args.leave)
            .with_context(|| self.args.file.display().to_string())
    }

    /// The answers that come in time. A silent network must not cost a wait for every window of them.
    fn ask_each<K: Eq + Hash, T>(
        &mut self,
        keys: impl Iterator<Item = K>,
        question: impl AsyncFn(&K) -> Option<T>,
    ) -> Result<HashMap<K, T>> {
        let (client, patience) = (self.session.client(), &self.args.patience);
        let asks = stream::iter(keys).map(async |key| (question(&key).await, key));
        self.session.block_on(async {
            let (mut asks, mut answers) = (asks.buffer_unordered(READS_IN_FLIGHT), HashMap::new());
            let mut deadline = Instant::now() + patience.for_payment();
            while let Some(left) = deadline.checked_duration_since(Instant::now())
                && let Some(Some((answer, key))) = client.timeout(left, asks.next()).await
            {
                if let Some(answer) = answer {
                    answers.insert(key, answer);
                    deadline = Instant::now() + patience.for_payment();
                }
            }
            answers
        })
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
    /// are not paid. One that has a receipt is sent too, which shows that its id paid these very rows.
    fn send(
        &mut self,
        outcomes: &mut [Outcome],
        wanted: impl Fn(&Outcome) -> bool,
    ) -> Result<Option<Failure>> {
        let (wallet, client, patience) =
            (self.session.wallet.clone(), self.session.client(), &self.args.patience);
        let is_due = |it: &Outcome| wanted(it) && it.batch.is_whole();
        let rows = outcomes.iter().filter(|it| is_due(it)).map(|it| it.batch.rows.len() as u64);
        let style = ProgressStyle::with_template("Paying {wide_bar} {pos}/{len} rows")?;
        let bar = ProgressBar::new(rows.sum()).with_style(style);
        let due = outcomes.iter_mut().filter(|it| is_due(it));
        let due = due.map(|it| Ok((self.followed_refusal(&it.batch.booking.id)?, it)));
        let sends = due.collect::<Result<Vec<_>>>()?.into_iter().map(async |(refusal, outcome)| {
            let Outcome { batch, status } = outcome;
            let payment = Payment {
                id: Some(batch.booking.id.clone()),
                recipients: batch.present().map(|(_, row)| row.recipient()).collect(),
            };
            if matches!(status, Status::Unpaid) {
                *status = Status::Unknown;
            }
            let sent = wallet.send_after(payment, refusal).await;
            bar.inc(batch.rows.len() as u64);
            match &sent {
                Err(SendError::IdReused) => *status = Status::Unknown,
                Err(error) if error.is_refusal() && !batch.is_paid => *status = Status::Unpaid,
                _ => {}
            }
            sent.map(|receipt| *status = Status::Paid(receipt))
        });
        let failure = self.session.block_on(async {
            let mut sends = stream::iter(sends).buffer_unordered(BATCHES_IN_FLIGHT);
            let mut failure = None;
            loop {
                match client.timeout(patience.for_payment(), sends.next()).await {
                    Some(Some(Ok(()))) => {}
                    Some(Some(Err(_)))
                        if matches!(failure, Some(Failure::Send(SendError::IdClosed))) => {}
                    Some(Some(Err(error))) => failure = Some(Failure::Send(error)),
                    Some(None) => return failure,
                    None => return failure.or(Some(Failure::Silence)),
                }
            }
        });
        bar.finish_and_clear();
        failure
    }
}
