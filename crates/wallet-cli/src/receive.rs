//! Being paid: addresses, requests, notes and `sync`.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qrcode::QrCode;
use qrcode::render::unicode::Dense1x2;
use serde_json::json;
use thistle_embed::local::Directory;
use thistle_money::{Amount, Note, NoteError};
use thistle_program::output::{Format, notice};
use thistle_teller::failure::Code;
use thistle_wallet::{
    Payee, PaymentProof, PaymentUri, Recipient, SyncReport, Waiting, WalletError,
};

use crate::failure::{print_before, unless_coded};
use crate::passphrase::ask_passphrase;
use crate::patience::Patience;
use crate::untold::{Batches, Untold, tell_unpaid};
use crate::{Session, report};

/// No note is half as long.
const MAX_LINE_BYTES: u64 = 4096;

#[derive(clap::Args)]
pub struct AddressArgs {
    /// Make a new address, which nobody can link to your others
    #[arg(long)]
    fresh: bool,
    /// Ask for this many tokens
    #[arg(long)]
    amount: Option<Amount>,
    /// Ask for this memo on the payment
    #[arg(long)]
    memo: Option<String>,
    /// Show a QR code too
    #[arg(long)]
    qr: bool,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The note, which begins with `thistlenote:`, or the payer's proof
    #[arg(required_unless_present = "file")]
    note: Option<String>,
    /// Take this wallet's notes from a file that has one on each line, such as genesis-notes.txt
    #[arg(long, value_name = "FILE", conflicts_with = "note")]
    file: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

pub fn address(directory: &Directory, args: AddressArgs, format: Format) -> Result<()> {
    let network = directory.network()?.id();
    let is_request = args.amount.is_some() || args.memo.is_some();
    let (amount, memo) = (args.amount, args.memo.unwrap_or_default());
    let check = |address| {
        let (payee, amount) = (Payee::Address(address), amount.unwrap_or(Amount::TOKEN));
        Recipient { payee, amount, memo: memo.clone() }.check(network).map(|_| address)
    };
    let address = if args.fresh {
        let mut session = Session::open_in(directory.clone())?;
        let wallet = session.wallet.clone();
        check(wallet.address())?;
        session.block_on(async move { wallet.fresh_address().await })??
    } else {
        check(directory.unlock(ask_passphrase)?.view()?.address(network))?
    };
    let uri = thistle_embed::new_request(&PaymentUri { address, amount, memo, expires: None })?;
    let mut text = if is_request { uri.clone() } else { address.to_string() };
    if args.qr {
        // Terminals are light on dark, and a scanner wants dark on light.
        let mut code = QrCode::new(&uri)?
            .render::<Dense1x2>()
            .dark_color(Dense1x2::Light)
            .light_color(Dense1x2::Dark)
            .build();
        code.push('\n');
        text.insert_str(0, &code);
    }
    format.print(&json!({ "address": address, "uri": uri }), text)
}

/// Prints what it knows even if the sync fails. Counts that it could not learn are `null`.
pub fn sync(session: &mut Session, patience: &Patience, format: Format) -> Result<()> {
    let (earlier, batches) = (Untold::list(session)?, Batches::list(session)?);
    let synced = session.sync(patience.for_sync());
    let report = synced.as_ref().ok();
    let balance = report.map_or_else(|| session.wallet.balance().into(), |report| report.balance);
    let mut text = report::describe(balance);
    if let Some(SyncReport { received, waiting_notes, unknown_notes, stalled_notes, .. }) = report {
        text.insert_str(0, &format!("Payments received: {received}\n"));
        if *waiting_notes > 0 {
            text +=
                &format!("\n{waiting_notes} announced payments are not final, and may never be.");
        }
        if *stalled_notes > 0 {
            text += &format!(
                "\n{stalled_notes} announced payments cannot arrive until a stalled cell reopens."
            );
        }
        if *unknown_notes > 0 {
            text += &format!(
                "\n{unknown_notes} announced payments could not be checked, and may well be paid."
            );
        }
    }
    let mut value = report::balance_json(balance);
    value["address"] = json!(session.wallet.address());
    value["received"] = json!(report.map(|report| report.received));
    value["unfinished"] = json!(report.map(|report| report.unfinished));
    value["waiting_notes"] = json!(report.map(|report| report.waiting_notes));
    value["unknown_notes"] = json!(report.map(|report| report.unknown_notes));
    value["stalled_notes"] = json!(report.map(|report| report.stalled_notes));
    batches.tell_unpaid(session, |_| true)?;
    crate::payout::tell_unfinished(&session.wallet)?;
    let outcome = synced.and_then(|report| ensure_finished(session, &report));
    let outcome = outcome.map_err(unless_coded(Code::Unavailable));
    print_before(outcome.as_ref().err(), format, &value, text)?;
    tell_unpaid(session, &earlier)?;
    outcome
}

fn ensure_finished(session: &Session, report: &SyncReport) -> Result<()> {
    let SyncReport { balance, unfinished, .. } = *report;
    // Such a payment is unfinished too, but to sync again will not help it.
    if let Some(order) = session.wallet.orders()?.iter().find(|it| it.waiting == Waiting::Stalled) {
        bail!(
            "the payment with the id {:?} is not finished, and waits for a stalled cell. It goes on \
             if that reopens. `history` shows all that wait",
            order.id
        );
    }
    ensure!(
        unfinished == 0,
        "part of the network did not answer, so some coins or payments are unfinished. \
         Nothing is lost, and the rest can be spent; run `sync` again later"
    );
    ensure!(!balance.has_stalled_records, report::STALLED_RECORDS);
    ensure!(
        balance.complete,
        "the balance could not be brought up to date. Nothing is lost; run `sync` again"
    );
    Ok(())
}

pub fn import(directory: Directory, args: &ImportArgs, format: Format) -> Result<()> {
    let open = || Session::open_in(args.patience.bound(directory));
    if let Some(file) = &args.file {
        let mut session = open()?;
        import_file(&session, file).with_context(|| format!("cannot use {}", file.display()))?;
        return collect(&mut session, &args.patience, format);
    }
    let text = &thistle_embed::local::unwrapped(args.note.as_deref().unwrap_or_default());
    let (note, mut session) = if text.starts_with("thistleproof") {
        let (proof, mut session) = (text.parse::<PaymentProof>()?, open()?);
        let client = session.client();
        (session.block_on(proof.note(&client))??, session)
    } else {
        (text.parse::<Note>()?, open()?)
    };
    match session.wallet.import(&note) {
        // Another copy may have given out its address.
        Err(WalletError::Note(NoteError::NotOurs)) => {
            let may_sync = session.ensure_nothing_waits("import");
            let synced = may_sync.and_then(|()| session.sync(args.patience.for_sync()));
            synced.context("the note is for no address that this copy knows, and was not taken")?;
            session.wallet.import(&note)?;
        }
        imported => imported?,
    }
    collect(&mut session, &args.patience, format)
}

/// Visits the notes of a file that has one on each line. If some lines hold none, it gives an error that names them.
pub fn read_notes(
    path: &Path,
    mut visit: impl FnMut(Note) -> Result<()>,
) -> Result<Option<anyhow::Error>> {
    let (mut file, mut first, mut count) = (BufReader::new(File::open(path)?), None, 0_u64);
    for number in 1u64.. {
        let mut line = Vec::new();
        match file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64 {
            0 => break,
            length => ensure!(length < MAX_LINE_BYTES, "line {number} is far too long for a note"),
        }
        let line = String::from_utf8_lossy(&line);
        let line = line.trim_start_matches('\u{feff}').trim();
        match line.parse::<Note>() {
            Ok(note) => visit(note).with_context(|| format!("line {number}"))?,
            Err(_) if line.is_empty() => {}
            Err(error) => (first, count) = (first.or(Some((number, error))), count + 1),
        }
    }
    Ok(first.map(|(number, error)| match count {
        1 => anyhow!("line {number}: {error}"),
        _ => anyhow!("line {number} and {} others: {error}", count - 1),
    }))
}

fn import_file(session: &Session, path: &Path) -> Result<()> {
    let mut has_any = false;
    let damage = read_notes(path, |note| match session.wallet.import(&note) {
        Err(WalletError::Note(NoteError::NotOurs)) => Ok(()),
        imported => Ok(imported.map(|()| has_any = true)?),
    })?;
    match damage {
        Some(damage) if has_any => notice!("Left out, although it may be this wallet's: {damage}."),
        Some(damage) => return Err(damage.context("none of its whole notes is for this wallet")),
        None => ensure!(has_any, "none of its notes is for this wallet"),
    }
    Ok(())
}

/// Syncs after an import.
fn collect(session: &mut Session, patience: &Patience, format: Format) -> Result<()> {
    session.wallet.flush()?;
    session.ensure_nothing_waits("import").context("the note is kept for the next `sync`")?;
    sync(session, patience, format)
}
