//! `payout`: the rows of a file, paid in batches whose ids follow from the rows themselves.

mod numbers;
mod results;
pub mod sheet;

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, NetworkId, WalletAddress};
use thistle_program::files::{Readers, replace};
use thistle_program::output::Format;
use thistle_wallet::Payment;

use self::numbers::DecimalMark;
use self::results::Status;
use self::sheet::Row;
use crate::Session;
use crate::directory::Directory;
use crate::patience::Patience;

/// Never change it: a payout that is run again must cut the same batches, or rows are paid twice.
const ROWS_PER_BATCH: usize = 500;
/// Enough to keep the network busy while the next batches are built.
const BATCHES_IN_FLIGHT: usize = 16;
const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
The file needs the columns `address` and `amount` (in tokens), and may have `memo`.
Running it again pays only what is still unpaid. To pay the same rows anew, give a new --id.")]
pub struct Args {
    /// The CSV file
    file: PathBuf,
    /// Check the file and show the totals, but pay nothing
    #[arg(long)]
    dry_run: bool,
    /// A name for this payout, such as the month
    #[arg(long, value_name = "KEY")]
    id: Option<String>,
    /// What comes before the decimals, where the file leaves that open
    #[arg(long, value_name = "MARK")]
    decimal: Option<DecimalMark>,
    /// Write each row's result to this CSV file, not to the screen
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Start although an earlier, different payout is unfinished
    #[arg(long)]
    ignore_unfinished: bool,
    #[command(flatten)]
    patience: Patience,
}

/// Rows that one transaction pays, or does not.
struct Batch {
    id: String,
    rows: Vec<Row>,
    status: Status,
}

/// Kept while a payout is unfinished. An edited file is another payout, which would pay every row again.
#[derive(Serialize, Deserialize)]
struct Marker {
    payout: Hash,
    file: String,
}

fn total<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Option<Amount> {
    let rows = batches.into_iter().flat_map(|batch| &batch.rows);
    Amount::checked_sum(rows.map(|row| row.amount))
}

fn read_rows(path: &Path, network: NetworkId, mark: Option<DecimalMark>) -> Result<Vec<Row>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "it is over {} MiB; split it",
        MAX_FILE_BYTES >> 20
    );
    sheet::read(&bytes, network, mark)
}

/// Names the payout by its rows, in an order of their own: sorting or saving the file again changes nothing.
fn cut(mut rows: Vec<Row>, name: Option<&str>) -> (Hash, Vec<Batch>) {
    fn contents(row: &Row) -> (WalletAddress, Amount, &str) {
        (row.address, row.amount, &row.memo)
    }
    rows.sort_by(|left, right| contents(left).cmp(&contents(right)));
    let payout = hash("thistle/payout", &(name, rows.iter().map(contents).collect::<Vec<_>>()));
    let mut rows = rows.into_iter();
    let batches = (0..rows.len().div_ceil(ROWS_PER_BATCH)).map(|number| Batch {
        id: format!("payout-{}-{number}", hex::encode(&payout.0[..16])),
        rows: rows.by_ref().take(ROWS_PER_BATCH).collect(),
        status: Status::Unpaid,
    });
    (payout, batches.collect())
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let rows = read_rows(&args.file, directory.network()?.id(), args.decimal)
        .with_context(|| format!("nothing was paid, because of {}", args.file.display()))?;
    let (payout, mut batches) = cut(rows, args.id.as_deref());
    total(&batches).context("nothing was paid: the amounts add up to more money than can exist")?;
    let mut session = Session::open_in(directory)?;
    let marker = session.directory.unfinished_payout();
    if !args.ignore_unfinished {
        ensure_no_other(&marker, payout)?;
    }
    let results =
        args.results.as_deref().map(|path| results::open(path, &args.file)).transpose()?;
    if !args.dry_run {
        session.ensure_can_pay().context("nothing was paid")?;
        session.sync(args.patience.for_sync()).context("nothing new was paid")?;
    }
    for batch in &mut batches {
        if let Some(receipt) = session.wallet.receipt(&batch.id)? {
            batch.status = Status::Paid(receipt);
        }
    }
    if args.dry_run {
        let balance = session.wallet.balance();
        results::print(&batches, balance, true, results, format)?;
        ensure!(
            total(batches.iter().filter(|batch| !batch.status.is_paid()))
                <= Some(balance.spendable),
            "the balance as of the last sync does not cover the unpaid rows"
        );
        return Ok(());
    }
    ensure_funds(&mut session, &batches, args.patience.for_payment())?;
    let file = args.file.display().to_string();
    replace(&marker, &serde_json::to_vec(&Marker { payout, file })?, Readers::Owner)?;
    let (batches, failure) = pay(&mut session, batches, args.patience.for_payment())?;
    if failure.is_none() {
        fs::remove_file(&marker)?;
    }
    let printed = results::print(&batches, session.wallet.balance(), false, results, format);
    session.archive_payments()?;
    if let Some(failure) = failure {
        bail!(
            "the payout is unfinished: {failure}. Run the same command again; no row is paid twice"
        );
    }
    printed
}

fn ensure_no_other(marker: &Path, payout: Hash) -> Result<()> {
    let earlier = fs::read(marker).ok().and_then(|it| serde_json::from_slice::<Marker>(&it).ok());
    match earlier {
        Some(earlier) if earlier.payout != payout => bail!(
            "a payout of {} with other rows or another --id is unfinished, and this one would pay \
             any rows that they share again. Nothing was paid. Finish that one first, or pass \
             --ignore-unfinished",
            earlier.file
        ),
        _ => Ok(()),
    }
}

fn ensure_funds(session: &mut Session, batches: &[Batch], patience: Duration) -> Result<()> {
    let mut unpaid: Vec<_> = batches.iter().filter(|batch| !batch.status.is_paid()).collect();
    if total(unpaid.iter().copied()) > Some(session.wallet.balance().spendable) {
        // Another copy of the wallet may have paid some, and not archived that.
        let (wallet, client) = (session.wallet.clone(), session.client());
        let ids: Vec<_> = unpaid.iter().map(|batch| batch.id.clone()).collect();
        let asked = session.block_on(async move {
            client
                .timeout(patience, try_join_all(ids.into_iter().map(|id| wallet.is_paid(id))))
                .await
        })?;
        let mut is_paid =
            asked.context("too few nodes answered; nothing new was paid")??.into_iter();
        unpaid.retain(|_| is_paid.next() == Some(false));
    }
    let (needed, spendable) =
        (total(unpaid).unwrap_or_default(), session.wallet.balance().spendable);
    ensure!(
        needed <= spendable,
        "the unpaid rows need {needed} tokens, but the wallet has {spendable}. Nothing new was paid; \
         add funds and run it again"
    );
    Ok(())
}

/// Pays the unpaid batches. Returns them all, and why some are not paid.
fn pay(
    session: &mut Session,
    mut batches: Vec<Batch>,
    patience: Duration,
) -> Result<(Vec<Batch>, Option<String>)> {
    let (wallet, client) = (session.wallet.clone(), session.client());
    let unpaid = batches.iter().filter(|batch| !batch.status.is_paid());
    let style = ProgressStyle::with_template("Paying {wide_bar} {pos}/{len} rows")?;
    let bar = ProgressBar::new(unpaid.map(|batch| batch.rows.len() as u64).sum()).with_style(style);
    session.block_on(async move {
        let sends = batches.iter_mut().filter(|batch| !batch.status.is_paid()).map(async |batch| {
            let recipients = batch.rows.iter().map(Row::recipient).collect();
            batch.status = Status::Unknown;
            let sent = wallet.send(Payment { id: Some(batch.id.clone()), recipients }).await;
            bar.inc(batch.rows.len() as u64);
            sent.map(|receipt| batch.status = Status::Paid(receipt))
        });
        let mut sends = stream::iter(sends).buffer_unordered(BATCHES_IN_FLIGHT);
        let mut failure = None;
        loop {
            match client.timeout(patience, sends.next()).await {
                Some(Some(Ok(()))) => {}
                Some(Some(Err(error))) => failure = Some(error.to_string()),
                Some(None) => break,
                None => {
                    failure = Some("too few nodes answered in time".to_owned());
                    break;
                }
            }
        }
        drop(sends);
        bar.finish_and_clear();
        (batches, failure)
    })
}
