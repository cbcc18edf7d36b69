//! `rescue`.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use thistle_embed::local::Directory;
use thistle_money::{Amount, WalletAddress};
use thistle_program::output::Format;
use thistle_teller::failure::Code;
use thistle_wallet::{RescueReport, Risk, UnpaidPayout, Untold};

use crate::Session;
use crate::failure::{because, of_payment, print_before};
use crate::receive::read_notes;

const WARNING: &str = "Go on only if no other copy of this wallet runs, or ever will: one that pays meanwhile \
    can burn its coins. This folder can then do nothing but `rescue` again.";
/// The text names no more untold payees than this.
const MAX_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The address of a new wallet. Give the same one each time
    address: WalletAddress,
    /// Vouch, without being asked, that no other copy of this wallet runs or ever will
    #[arg(long)]
    yes: bool,
    /// Also move the coins that the report calls at risk. One burns if a copy died as it began to spend it
    #[arg(long)]
    risk_burns: bool,
    /// A desk's key was stolen, so believe nothing that desks have recorded. Run this in a new folder, after `restore --offline`
    #[arg(long)]
    stolen_desk: bool,
    /// Files with a note on each line: those in the signer's journal/notes, and any that were imported by hand
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "stolen_desk")]
    notes: Vec<PathBuf>,
}

pub fn run(directory: Directory, args: &Args, format: Format) -> Result<()> {
    let mut session = Session::open_in(directory)?;
    let wallet = session.wallet.clone();
    let mut notes = Vec::new();
    for path in &args.notes {
        let read = read_notes(path, |note| {
            notes.push(note);
            Ok(())
        });
        let read = read.and_then(|damage| damage.map_or(Ok(()), Err));
        read.with_context(|| format!("nothing was changed: cannot use {}", path.display()))?;
    }
    match args.stolen_desk {
        true => wallet.check_rescue_from_thief(args.address)?,
        false => session.block_on(wallet.check_rescue(args.address))??,
    }
    if !args.yes {
        confirm()?;
    }
    let risk = if args.risk_burns { Risk::Accepted } else { Risk::Refused };
    let report = match args.stolen_desk {
        true => session.block_on(wallet.rescue_from_thief(args.address, &notes, risk)),
        false => session.block_on(wallet.rescue_with(args.address, risk)),
    };
    let report = report.and_then(|it| Ok(it?)).map_err(of_payment)?;
    let untold = report.untold.iter().map(|Untold { id, to, amount, note }| {
        json!({ "id": id, "to": to.to_string(), "amount": amount, "note": note.to_string() })
    });
    let [dropped_payouts, unknown_payouts] = [&report.dropped_payouts, &report.unknown_payouts]
        .map(|all| Vec::from_iter(all.iter().map(|it| json!({ "id": it.id, "rows": it.rows }))));
    let value = json!({
        "moved": report.moved, "paid": report.paid, "unfinished": report.unfinished,
        "frozen": report.frozen, "withheld": report.withheld, "unknown": report.unknown,
        "at_risk": report.at_risk, "unknown_notes": report.unknown_notes,
        "open_orders": report.open_orders, "untold": Vec::from_iter(untold),
        "dropped_payouts": dropped_payouts, "unknown_payouts": unknown_payouts,
        "has_stalled_records": report.has_stalled_records, "lacks_records": report.lacks_records,
        "dropped_orders": report.dropped_orders, "unknown_orders": report.unknown_orders,
    });
    let left = "money may be left in this wallet, or a payment unfinished. Keep its folder and its words, and run this again later";
    let code = if report.is_under_way() { Code::OutcomeUnknown } else { Code::Unavailable };
    let failure = (!report.is_whole()).then(|| because(code, left));
    print_before(failure.as_ref(), format, &value, describe(&report, args))?;
    failure.map_or(Ok(()), Err)
}

fn confirm() -> Result<()> {
    ensure!(stdin().is_terminal(), "nothing was changed. {WARNING} Add --yes to go on");
    eprint!("{WARNING} Type `rescue` to go on: ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "rescue", "nothing was changed");
    Ok(())
}

fn describe(report: &RescueReport, args: &Args) -> String {
    let mut lines = vec![format!("Moved: {} tokens in all. `sync` the new wallet.", report.moved)];
    for (label, amount, why) in [
        ("Paid", report.paid, "in all of this wallet's payments"),
        ("Unfinished", report.unfinished, "whose nodes have yet to answer"),
        ("Frozen", report.frozen, "until a stalled cell of the network reopens"),
        ("Withheld", report.withheld, "which may have signed another payment"),
        ("Unknown", report.unknown, "some or all of which may have been spent"),
    ] {
        lines.extend((amount > Amount::ZERO).then(|| format!("{label}: {amount} tokens, {why}.")));
    }
    if report.at_risk > Amount::ZERO {
        lines.push(format!(
            "For {} of the withheld tokens, it is only that nothing rules a signature out: as a rule, one of their \
             nodes is silent. Run this again in a few minutes. --risk-burns moves them regardless.",
            report.at_risk
        ));
    }
    if let notes @ 1.. = report.unknown_notes {
        lines.push(format!("{notes} announced payments could not be checked."));
    }
    if report.has_stalled_records {
        lines.push("A stalled cell may hide payments to this wallet.".to_owned());
    }
    if args.stolen_desk {
        let advice = "Compare that with the wallet's last known balance. If some is missing, run this again \
            with --notes for each payment whose note was cleared or handed over.";
        lines.push(advice.to_owned());
    } else if report.lacks_records {
        let advice = "This folder may lack the wallet's last payments, so some coins may be unknown to it. \
            Run this in the folder of every other copy too.";
        lines.push(advice.to_owned());
    }
    for id in &report.dropped_orders {
        lines.push(format!(
            "The waiting payment with the id {id:?} will never be paid from this folder."
        ));
    }
    for id in &report.unknown_orders {
        lines.push(format!(
            "This folder will never pay the id {id:?}, but another may have. Ask its payee before you pay again."
        ));
    }
    for (payouts, doubt) in [
        (&report.dropped_payouts, ""),
        (&report.unknown_payouts, ", but another may have. Ask their payees before you pay again"),
    ] {
        lines.extend(payouts.iter().map(|UnpaidPayout { id, rows }| {
            format!(
                "This folder will never pay {rows} rows of the payout {id:?}{doubt}. \
                 `payout --dry-run` with that --id lists the rows."
            )
        }));
    }
    for id in &report.open_orders {
        lines.push(format!("The payment with the id {id:?} has not ended. Do not pay it again."));
    }
    for Untold { to, amount, note, .. } in report.untold.iter().take(MAX_SHOWN) {
        lines.push(format!("{to} was paid {amount} tokens, and has not been told. Give them this note to `import`:\n{note}"));
    }
    if let more @ 1.. = report.untold.len().saturating_sub(MAX_SHOWN) {
        lines.push(format!("{more} more payees have not been told. --json lists them all."));
    }
    lines.join("\n")
}
