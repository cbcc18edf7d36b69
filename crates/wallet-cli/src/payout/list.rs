//! `payouts`.

use std::fmt::Write;

use anyhow::Result;
use thistle_embed::local::{Directory, list_payouts};
use thistle_program::output::{Format, notice};
use thistle_sheets::Summary;
use thistle_wallet::Wallet;

use crate::Session;
use crate::patience::Patience;

pub fn list(directory: Directory, patience: &Patience, format: Format) -> Result<()> {
    let mut session = Session::open_in(patience.bound(directory))?;
    let (wallet, client) = (session.wallet.clone(), session.client());
    let all = session.block_on(list_payouts(&wallet, &client, patience.for_payment()))??;
    let mut text = String::new();
    for payout in &all.payouts {
        let Summary { id, rows, total, paid, committed, unpaid, unpaid_total, dropped, .. } =
            payout;
        let state = match (unpaid + committed, payout.held && *unpaid > 0) {
            (0, _) => "finished",
            (_, true) => "held",
            (_, false) => "unfinished",
        };
        writeln!(
            text,
            "{state:<10} {id:?}: {rows} rows, {total} tokens. {paid} paid, {committed} committed, \
             {unpaid} unpaid ({unpaid_total} tokens), {dropped} dropped"
        )?;
    }
    if !all.complete {
        text += "NOT UP TO DATE: the wallet's log could not be read to its end.";
    }
    format.print(&all, if text.is_empty() { "There are no payouts." } else { text.trim_end() })
}

/// For a command that finishes what waits, and which a user may expect to finish these too.
pub fn tell_unfinished(wallet: &Wallet) -> Result<()> {
    for name in wallet.unstopped_payouts()? {
        let id = name.as_str();
        notice!(
            "UNFINISHED: the payout {id:?} has unpaid rows, which only a run pays. Unless one is \
             going on, finish it with `payout --id`, or `cancel` it."
        );
    }
    Ok(())
}
