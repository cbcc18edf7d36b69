//! `payout`: has the wallet create, correct or pay a payout, and prints the results.

mod list;
mod results;

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use thistle_embed::digest_of;
use thistle_embed::local::{Directory, check_desk, with_errands};
use thistle_money::{Amount, NetworkId};
use thistle_program::files::read_network;
use thistle_program::output::{Format, notice};
use thistle_sheets::{Collection, DecimalMark, Report, Sheet};
use thistle_teller::failure::Code;
use thistle_wallet::payout::{
    Aim, Booked, Objection, Payout, PayoutError, Results, Row, Status, is_batch,
};
use thistle_wallet::{OpenOrder, OrderState};

pub use self::list::{list, tell_unfinished};
use self::results::Printer;
use crate::Session;
use crate::desk::PlanOutput;
use crate::failure::{because, beside_open_payments, is_for_its_terms, of_payment, unless_coded};
use crate::patience::Patience;
use crate::untold::{Batches, Untold, tell_unpaid};

const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
The file needs the columns `address` and `amount` (in tokens), and may have `memo`.
Running it again pays only what is still unpaid. The same rows are paid anew under the next month's
--id (2027-04 after 2027-03, april after march), or under any new --id with --again.

To correct a payout, `cancel` it, give the whole corrected file with --amend, and run it again.")]
pub struct Args {
    /// The CSV file. Without one, the payout with this --id is meant as it stands
    #[arg(required_unless_present = "id")]
    file: Option<PathBuf>,
    /// Make the payout with this --id match the whole corrected file, and pay nothing
    #[arg(long, requires_all = ["file", "id"], conflicts_with = "status")]
    amend: bool,
    /// Create the payout, and pay nothing until it is run
    #[arg(long, requires = "file", conflicts_with_all = ["amend", "status"])]
    hold: bool,
    /// At a desk: create or open the payout, write a plan for the signer to this file, and pay nothing
    #[arg(long, value_name = "PLAN", conflicts_with_all = ["amend", "hold", "dry_run", "status", "results"])]
    unsigned: Option<PathBuf>,
    /// Only print the digest of the file's rows, to compare with what `sign` shows
    #[arg(long, requires = "file", conflicts_with_all = ["amend", "hold", "dry_run", "status", "results", "unsigned"])]
    pub digest: bool,
    /// With --digest, the network's network.toml in place of a wallet
    #[arg(long, value_name = "FILE", requires = "digest")]
    network: Option<PathBuf>,
    /// Check the file and show the totals, but pay and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Show which rows are final (`collected`), and start no payment. It fails unless all are paid
    #[arg(long, conflicts_with = "dry_run")]
    status: bool,
    /// A name for this payout, such as the month
    #[arg(long, value_name = "KEY")]
    id: Option<String>,
    /// What comes before the decimals, where the file leaves that open: 1,234.5 or 1.234,5
    #[arg(long, value_name = "MARK", value_parser = decimal_mark())]
    decimal: Option<DecimalMark>,
    /// Write each row's result to this CSV file, not to the screen
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Pay rows that another payout has paid too. Next month's --id needs no such leave
    #[arg(long, requires = "id")]
    again: bool,
    #[arg(long, hide = true)]
    ignore_unfinished: bool,
    /// Declare, for good, that what cannot be read of an earlier release's records holds no payout's rows
    #[arg(long, conflicts_with_all = ["dry_run", "status"])]
    waive_old_records: bool,
    #[command(flatten)]
    patience: Patience,
}

/// Reads the value of `--decimal`.
pub fn decimal_mark() -> impl TypedValueParser<Value = DecimalMark> {
    let mark = |name| if name == "point" { DecimalMark::Point } else { DecimalMark::Comma };
    PossibleValuesParser::new(["point", "comma"]).map(mark)
}

/// Reads a payout file.
pub fn read_sheet(path: &Path, network: NetworkId, mark: Option<DecimalMark>) -> Result<Sheet> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "it is over {} MiB; split it",
        MAX_FILE_BYTES >> 20
    );
    Sheet::read(&bytes, network, mark)
}

pub fn digest(directory: Result<Directory>, args: &Args, format: Format) -> Result<()> {
    let network = match &args.network {
        Some(file) => read_network(file)?,
        None => directory.context("give --network, or a wallet")?.network()?,
    };
    let file = args.file.as_deref().context("give the payout's file")?;
    let sheet = read_sheet(file, network.id(), args.decimal);
    let sheet = sheet.with_context(|| format!("cannot use {}", file.display()))?;
    let digest = digest_of(sheet.rows().iter().map(|row| (row.address, row.amount, &*row.memo)));
    let (rows, total) =
        (sheet.rows().len(), Amount(sheet.rows().iter().map(|row| row.amount.0).sum()));
    format.print(
        &json!({ "rows": rows, "total": total, "digest": digest }),
        format_args!("Rows    {rows}\nTotal   {total} tokens\nDigest  {digest}"),
    )
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let outcome = perform(directory, args, format);
    let pays_nothing = args.dry_run || args.status || args.unsigned.is_some();
    if pays_nothing { outcome } else { outcome.map_err(of_payment) }
}

fn perform(directory: Directory, args: &Args, format: Format) -> Result<()> {
    ensure!(
        !args.ignore_unfinished,
        because(
            Code::Invalid,
            "nothing was paid: --ignore-unfinished is gone. To correct a payout, give its own --id and the \
         whole corrected file, paid rows included, with --amend. To end one, `cancel` it with --for-good"
        )
    );
    let (began, network) = (directory.stops_heard(), directory.network()?.id());
    let read = |file: &Path| {
        read_sheet(file, network, args.decimal)
            .map_err(unless_coded(Code::Invalid))
            .with_context(|| format!("nothing was paid, because of {}", file.display()))
    };
    let file = args.file.as_deref();
    let sheet = file.map(read).transpose()?;
    let printer = Printer::new(sheet.as_ref(), args.results.as_deref(), file, &directory, format)
        .map_err(unless_coded(Code::Invalid))
        .context("nothing was paid")?;
    let output = |path| PlanOutput::check(path, file, &directory, format);
    let output = args.unsigned.as_deref().map(output).transpose()?;
    let session = Session::open_in(args.patience.bound(directory))?;
    let rows = sheet.as_ref().map(Sheet::payments);
    let rows = rows.as_deref();
    let payout = Payout::new(&session.wallet, rows, args.id.as_deref(), began)?.again(args.again);
    let run = Run { session, payout, rows, printer, args };
    if let Some(output) = output {
        return run.plan(&output);
    }
    match (args.dry_run, args.status, args.aim()) {
        (true, ..) => run.rehearse(),
        (_, true, _) => run.show_status(),
        (.., Aim::Pay) => run.pay(),
        (.., Aim::Hold | Aim::Amend) => run.hold(),
    }
}

/// One run of the command.
struct Run<'a> {
    session: Session,
    payout: Payout<'a>,
    rows: Option<&'a [Row]>,
    printer: Printer<'a>,
    args: &'a Args,
}

impl Run<'_> {
    fn report(&self, results: &Results) -> Report {
        Report::of(self.rows, results, self.session.wallet.balance().spendable, self.args.dry_run)
    }

    fn rehearse(mut self) -> Result<()> {
        if !self.session.wallet.is_imported()? {
            // A folder of an earlier release has yet to learn its own payouts from the network.
            self.learn()?;
        }
        let aim = self.args.aim();
        let rehearsal = self.payout.rehearse(aim).map_err(|error| self.args.blame(error));
        let rehearsal = rehearsal.context("nothing new was paid")?;
        let report = self.report(&rehearsal.results).with_changes(aim, &rehearsal.edits);
        let lack = |it: Objection| {
            anyhow!(it).context("the balance as of the last sync does not cover the unpaid rows")
        };
        let failure =
            rehearsal.obstacle.clone().map(Into::into).or_else(|| rehearsal.lack.clone().map(lack));
        self.printer.rehearsal(report, &rehearsal, failure.as_ref())?;
        self.payout.note_reported(&rehearsal.results)?;
        self.session.wallet.flush()?;
        failure.map_or(Ok(()), Err)
    }

    fn show_status(mut self) -> Result<()> {
        if self.session.waiting()?.is_empty() {
            self.refresh()?;
        }
        let patience = || self.args.patience.for_payment();
        let results = self.session.block_on(self.payout.status(patience))?;
        let results = results.map_err(|error| self.args.blame(error))?;
        // A copy that cannot sign learns only from the log what this has finished.
        self.session.try_to_archive()?;
        self.printer.collection(Collection::of(self.rows, &results), results.are_all_paid())
    }

    /// Creates or amends the payout.
    fn hold(mut self) -> Result<()> {
        self.session.ensure_can_pay().context("nothing was changed")?;
        self.session.heed_cancels()?;
        let aim = self.args.aim();
        let booked = self.waive().and_then(|()| self.book()).map_err(|error| {
            let fate = match error.is::<Objection>() {
                true => "nothing was changed",
                false => {
                    "nothing was paid, but the payout may have changed; run the same command again"
                }
            };
            error.context(fate)
        })?;
        let mut report = self.report(&self.payout.results(&booked)?);
        report.refusal = self.payout.last_refusal()?;
        self.printer.hold(report.with_changes(aim, &booked.edits), self.payout.name())
    }

    fn plan(mut self, output: &PlanOutput) -> Result<()> {
        check_desk(&self.session.wallet)?;
        self.session.heed_cancels()?;
        let booked = self.open()?;
        // It asks after every coin, since a plan with one that is gone would waste a trip.
        self.session.sync(self.args.patience.for_sync()).context("no plan was made")?;
        let plan = self.payout.plan(&booked).context("no plan was made")?;
        if let left @ 1.. = booked.rows().saturating_sub(plan.purpose.rows().count()) {
            notice!(
                "{left} unpaid rows are left for a later plan: a stalled cell cuts them off, or this one is full."
            );
        }
        let wallet = self.session.wallet.clone();
        output.write(&self.session.block_on(with_errands(&wallet, plan))?)
    }

    fn pay(mut self) -> Result<()> {
        self.session.ensure_can_pay().context("nothing was paid")?;
        self.session.heed_cancels()?;
        let mut sends = Untold::list(&self.session).context("nothing was paid")?;
        let batches = Batches::list(&self.session).context("nothing was paid")?;
        let opened = self.open().map_err(|error| self.mind_committed_rows(error));
        let outcome = opened.and_then(|booked| self.pay_rows(&booked));
        if outcome.is_ok() && !self.session.waiting()?.is_empty() {
            // It has woken those, and must tell of their ends. Its own rows are paid even if this fails.
            let _ = self.session.sync(self.args.patience.for_sync());
        }
        // A look at the other payments would wake the orders that a refused run leaves alone.
        let is_news = |id: &str| {
            !is_batch(id) && matches!(self.session.wallet.order(id), Ok(OrderState::Refused(_)))
        };
        let _ = batches.tell_unpaid(&self.session, is_news);
        sends.retain(|it| is_news(&it.id));
        // The next sync tells of them if this fails.
        let _ = tell_unpaid(&mut self.session, &sends);
        outcome
    }

    /// No refusal stops the rows that an earlier run has had decided.
    fn mind_committed_rows(&self, error: anyhow::Error) -> anyhow::Error {
        let payout = self.session.wallet.payout(self.payout.name().as_str());
        let has_none = payout.is_ok_and(|it| it.is_none_or(|it| it.committed == 0));
        if has_none || is_for_its_terms(&error) { error } else { beside_open_payments(error) }
    }

    /// Creates the payout or opens it. An error says what became of the orders that were under way.
    fn open(&mut self) -> Result<Booked> {
        let mut under_way = self.session.wallet.orders()?;
        let mut has_refreshed = false;
        let mut attempt = || {
            self.waive()?;
            self.vet()?;
            // Those that other copies have left in the log.
            let mut found = self.session.wallet.orders()?;
            found.retain(|it| under_way.iter().all(|known| known.id != it.id));
            under_way.extend(found);
            has_refreshed = true;
            self.refresh()?;
            self.book()
        };
        attempt().with_context(|| self.fate_of(&under_way, has_refreshed))
    }

    fn waive(&mut self) -> Result<()> {
        if self.args.waive_old_records {
            in_time(&mut self.session, self.args, self.payout.waive_old_doubts())??;
        }
        Ok(())
    }

    fn learn(&mut self) -> Result<()> {
        Ok(in_time(&mut self.session, self.args, self.payout.learn())??)
    }

    /// Refuses what it can before the refresh, which finishes the payments that are under way.
    fn vet(&mut self) -> Result<()> {
        self.learn()?;
        ensure!(self.session.wallet.may_upgrade()?, Objection::NeedsUpgrade);
        let obstacle = |it: Option<Objection>| it.map_or(Ok(()), |it| Err(it.into()));
        let rehearsal = self.payout.rehearse(Aim::Pay);
        rehearsal.and_then(|it| obstacle(it.obstacle)).map_err(|error| self.args.blame(error))
    }

    fn book(&mut self) -> Result<Booked> {
        let args = self.args;
        let booking = self.payout.book(args.aim(), || args.patience.for_payment());
        self.session.block_on(booking)?.map_err(|error| args.blame(error))
    }

    fn fate_of(&self, under_way: &[OpenOrder], has_refreshed: bool) -> String {
        let (mut paid, mut woken) = (0, 0);
        for order in under_way {
            match self.session.wallet.order(&order.id) {
                Ok(OrderState::Paid(receipt)) => paid += receipt.outputs.len(),
                Ok(OrderState::Refused(_)) => {}
                _ if has_refreshed && self.session.wallet.is_id_taken(&order.id) != Ok(false) => {
                    woken += 1
                }
                _ => {}
            }
        }
        match (paid, woken) {
            (0, 0) => "nothing new was paid".to_owned(),
            (_, 0) => {
                format!("this run began no payment, but {paid} that were under way are now paid")
            }
            _ => format!(
                "this run began no payment, but {paid} that were under way are now paid, and more may be"
            ),
        }
    }

    fn refresh(&mut self) -> Result<()> {
        self.session.refresh(self.args.patience.for_sync())?;
        ensure!(
            !self.session.wallet.is_restoring(),
            because(
                Code::Unavailable,
                "this wallet has not found all its past payments yet; run `sync` until it has"
            )
        );
        Ok(())
    }

    fn pay_rows(&mut self, booked: &Booked) -> Result<()> {
        let style = ProgressStyle::with_template("Paying {wide_bar} {pos}/{len} rows")?;
        let bar = ProgressBar::new(booked.rows() as u64).with_style(style);
        let patience = || self.args.patience.for_payment();
        let paying = self.payout.pay(booked, patience, |rows| bar.inc(rows as u64));
        let paid = self.session.block_on(paying);
        bar.finish_and_clear();
        let (results, failure) = paid??;
        let is_open = results.rows.iter().any(|row| row.status == Status::Unknown);
        let failure = failure.map(anyhow::Error::from);
        let failure = if is_open { failure.map(beside_open_payments) } else { failure };
        let printed =
            self.printer.report(self.report(&results), self.payout.name(), failure.as_ref());
        // The report is out, so nothing that follows may change the outcome.
        let noted = printed.as_ref().map_or(Ok(()), |()| self.payout.note_reported(&results));
        if let Err(error) = noted.map_err(Into::into).and_then(|()| self.session.try_to_archive()) {
            notice!(
                "That outcome stands, but the wallet could not record that you saw it: {error:#}"
            );
        }
        failure.map_or(printed, Err)
    }
}

fn in_time<T>(session: &mut Session, args: &Args, step: impl Future<Output = T>) -> Result<T> {
    let client = session.client();
    let answer = session.block_on(client.timeout(args.patience.for_payment(), step))?;
    answer.ok_or_else(|| because(Code::Unavailable, "too few nodes answered within --timeout"))
}

impl Args {
    fn aim(&self) -> Aim {
        match (self.amend, self.hold) {
            (true, _) => Aim::Amend,
            (_, true) => Aim::Hold,
            _ => Aim::Pay,
        }
    }

    fn blame(&self, error: PayoutError) -> anyhow::Error {
        match (error, &self.file) {
            (PayoutError::Refused(objection), Some(file)) => {
                anyhow!(objection).context(file.display().to_string())
            }
            (PayoutError::Refused(objection), None) => objection.into(),
            (PayoutError::Wallet(error), _) => error.into(),
            (opened @ PayoutError::Opened, _) => opened.into(),
        }
    }
}
