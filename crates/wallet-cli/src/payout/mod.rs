//! `payout`: reads a file, has the wallet pay each of its rows once, and prints the results.

mod results;

use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::{ProgressBar, ProgressStyle};
use thistle_embed::local::{Directory, unix_ms};
use thistle_money::NetworkId;
use thistle_program::output::{Format, notice};
use thistle_sheets::{DecimalMark, Sheet};
use thistle_wallet::payout::{Booked, Digest, Leave, Payout, PayoutError, TakenOver};
use thistle_wallet::{OpenOrder, OrderState, SendError};

use self::results::Printer;
use crate::Session;
use crate::patience::Patience;
use crate::untold::{Batches, Untold, tell_unpaid};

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
    /// Take over any unfinished payout whose unpaid rows share an address, an amount or a memo with these: it ends for good
    #[arg(long)]
    ignore_unfinished: bool,
    /// Declare, for good, that what cannot be read of an earlier release's records holds no payout's rows
    #[arg(long, conflicts_with_all = ["dry_run", "status"])]
    waive_old_records: bool,
    #[command(flatten)]
    patience: Patience,
}

fn decimal_mark() -> impl TypedValueParser<Value = DecimalMark> {
    let mark = |name| if name == "point" { DecimalMark::Point } else { DecimalMark::Comma };
    PossibleValuesParser::new(["point", "comma"]).map(mark)
}

fn read_sheet(path: &Path, network: NetworkId, mark: Option<DecimalMark>) -> Result<Sheet> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "it is over {} MiB; split it",
        MAX_FILE_BYTES >> 20
    );
    Sheet::read(&bytes, network, mark)
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let began = directory.stops_heard();
    let sheet = read_sheet(&args.file, directory.network()?.id(), args.decimal)
        .with_context(|| format!("nothing was paid, because of {}", args.file.display()))?;
    let printer = Printer::new(&sheet, args.results.as_deref(), &args.file, &directory, format)
        .context("nothing was paid")?;
    let session = Session::open_in(args.patience.bound(directory))?;
    let rows = sheet.payments();
    let leave = Leave { again: args.again, ignore_unfinished: args.ignore_unfinished };
    let payout = Payout::new(&session.wallet, &rows, args.id.as_deref(), leave, began)?;
    let payout = sheet.brief(payout, unix_ms());
    let run = Run { session, payout, printer, args };
    match (args.dry_run, args.status) {
        (true, _) => run.rehearse(),
        (_, true) => run.show_status(),
        _ => run.pay(),
    }
}

/// One run of the command.
struct Run<'a> {
    session: Session,
    payout: Payout<'a>,
    printer: Printer<'a>,
    args: &'a Args,
}

impl<'a> Run<'a> {
    fn rehearse(mut self) -> Result<()> {
        if !self.session.wallet.is_imported()? {
            // A folder of an earlier release has yet to learn its own payouts from the network.
            let client = self.session.client();
            let learn = client.timeout(self.args.patience.for_payment(), self.payout.learn());
            self.session.block_on(learn)?.context("too few nodes answered in time")??;
        }
        let rehearsal = self.payout.rehearse().map_err(|error| self.args.blame(error));
        let rehearsal = rehearsal.context("nothing new was paid")?;
        self.printer.rehearsal(&rehearsal, self.session.wallet.balance())?;
        self.payout.note_reported(&rehearsal.results)?;
        self.session.wallet.flush()?;
        if let Some(obstacle) = rehearsal.obstacle {
            bail!(obstacle);
        }
        let lack = rehearsal.lack.map_or(Ok(()), Err);
        lack.context("the balance as of the last sync does not cover the unpaid rows")
    }

    fn show_status(mut self) -> Result<()> {
        if self.session.waiting()?.is_empty() {
            self.refresh()?;
        }
        let patience = || self.args.patience.for_payment();
        let survey = self.session.block_on(self.payout.status(patience))??;
        // A copy that cannot sign learns only from the log what this has finished.
        self.session.try_to_archive()?;
        self.printer.collection(survey)
    }

    fn pay(mut self) -> Result<()> {
        self.session.ensure_can_pay().context("nothing was paid")?;
        self.session.heed_cancels()?;
        let mut sends = Untold::list(&self.session).context("nothing was paid")?;
        let batches = Batches::list(&self.session).context("nothing was paid")?;
        let booked = self.book();
        let own: BTreeSet<_> = booked.iter().flat_map(Booked::ids).cloned().collect();
        let outcome = booked.and_then(|booked| self.pay_rows(&booked));
        if outcome.is_ok() && !self.session.waiting()?.is_empty() {
            // It has woken those, and must tell of their ends. Its own rows are paid even if this fails.
            let _ = self.session.sync(self.args.patience.for_sync());
        }
        // The run has told of its own batches, and of those that it has taken over.
        let is_news = |id: &str| match self.session.wallet.order(id) {
            Ok(OrderState::Refused(SendError::IdClosed)) => !self.args.ignore_unfinished,
            Ok(OrderState::Refused(_)) => !own.contains(id) && !self.payout.brings(id),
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

    /// An error says what became of the orders that were under way.
    fn book(&mut self) -> Result<Booked<'a>> {
        let mut under_way = self.session.wallet.orders()?;
        let mut has_refreshed = false;
        let mut attempt = || {
            let (args, client) = (self.args, self.session.client());
            let in_time = || args.patience.for_payment();
            let late = || anyhow!("too few nodes answered within --timeout");
            if args.waive_old_records {
                let waived = client.timeout(in_time(), self.payout.waive_old_doubts());
                self.session.block_on(waived)?.ok_or_else(late)??;
            }
            let vetted = self.session.block_on(client.timeout(in_time(), self.payout.vet()))?;
            vetted.ok_or_else(late)?.map_err(|error| args.blame(error))?;
            // Those that other copies have left in the log.
            let mut found = self.session.wallet.orders()?;
            found.retain(|it| under_way.iter().all(|known| known.id != it.id));
            under_way.extend(found);
            has_refreshed = true;
            self.refresh()?;
            let booked = self.session.block_on(client.timeout(in_time(), self.payout.book()))?;
            booked.ok_or_else(late)?.map_err(|error| args.blame(error))
        };
        attempt().with_context(|| self.fate_of(&under_way, has_refreshed))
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
            "this wallet has not found all its past payments yet; run `sync` until it has"
        );
        Ok(())
    }

    fn pay_rows(&mut self, booked: &Booked) -> Result<()> {
        for TakenOver { payout, rows } in &booked.taken_over {
            notice!("Took over from {payout}, which will never pay its {rows} unpaid rows.");
        }
        if let gone @ 1.. = booked.cut_rows() {
            notice!("{gone} rows that {} has paid are not in this file.", booked.payout());
        }
        let style = ProgressStyle::with_template("Paying {wide_bar} {pos}/{len} rows")?;
        let bar = ProgressBar::new(booked.rows() as u64).with_style(style);
        let patience = || self.args.patience.for_payment();
        let paying = self.payout.pay(booked, patience, |rows| bar.inc(rows as u64));
        let paid = self.session.block_on(paying);
        bar.finish_and_clear();
        let (results, failure) = paid??;
        let printed = self.printer.report(&results, self.session.wallet.balance());
        if printed.is_ok() {
            self.payout.note_reported(&results)?;
        }
        self.session.try_to_archive()?;
        failure.map_or(printed, |failure| Err(failure.into()))
    }
}

impl Args {
    fn blame(&self, error: PayoutError) -> anyhow::Error {
        match error {
            PayoutError::Refused(objection) => {
                anyhow!(objection).context(self.file.display().to_string())
            }
            PayoutError::Wallet(error) => error.into(),
        }
    }
}
