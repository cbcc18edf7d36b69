//! How a file may differ from those that its payout has booked.

use std::collections::{HashMap, HashSet};

use thistle_money::Amount;

use super::objection::{Objection, Problems};
use super::past::Past;
use super::plan::{Batch, File, Plan};
use super::rows::{Mark, Row};

/// A batch pays all its rows or none, and another copy may be paying it now. Nor can a file that lacks
/// a whole batch be trusted: its rows may be just those, and equal to paid ones.
pub fn check(file: &File, plan: &Plan, past: &Past) -> Result<(), Objection> {
    let (edited, payout) = (Problems::of(edited_rows(file, plan)), plan.payout.clone());
    let mut missing = plan.unpaid().flat_map(Batch::missing);
    let Some(first) = missing.next() else {
        return edited.refuse(|rows| Objection::Edited { payout, rows });
    };
    let changes = match edited.is_empty() {
        true => format!("  {} is gone, and {} more", describe_old(first), missing.count()),
        false => edited.to_string(),
    };
    let is_cancelled = past.is_cancelled(&payout);
    Err(Objection::UnpaidRowsChanged { payout, changes, is_cancelled })
}

fn describe_old((mark, line): (Mark, u32)) -> String {
    let place = if line == 0 { "a row".to_owned() } else { format!("row {line}") };
    format!("{place} of the earlier file ({} tokens)", Amount(mark.units))
}

/// The lines that cannot be told from other rows of the payout, if [`check`] refuses the file.
pub fn doubtful_lines(plan: &Plan) -> HashSet<u64> {
    let unpaid: HashSet<_> = plan.unpaid().flat_map(Batch::missing).map(|(mark, _)| mark).collect();
    let mut lines = HashSet::new();
    for batch in &plan.batches {
        let is_doubtful = |mark| batch.place.is_none() || (batch.is_paid && unpaid.contains(&mark));
        lines.extend(batch.present().filter(|it| is_doubtful(it.0)).map(|(_, row)| row.line));
    }
    lines
}

/// A new row is a late addition only if its address is new, and no booked row is missing that it could
/// replace. What this very file has booked is the rest of the same rows, from a run that was killed.
fn edited_rows(file: &File, plan: &Plan) -> Vec<(u64, String)> {
    let booked = plan.batches.iter().filter(|it| it.place.is_some() && !file.brought(&it.booking));
    let missing = booked.clone().flat_map(Batch::missing);
    let payees: HashSet<_> =
        booked.clone().flat_map(Batch::present).map(|(mark, _)| mark.payee).collect();
    let by_payee: HashMap<_, _> = missing.clone().map(|old| (old.0.payee, old)).collect();
    let first_missing = missing.min_by_key(|(_, line)| *line);
    let lines: HashSet<_> = booked.flat_map(|batch| &batch.booking.rows).collect();
    let problem = |(mark, row): (Mark, &Row)| {
        let problem = if let Some(old) = by_payee.get(&mark.payee) {
            let cell = if old.0.units == mark.units { "memo" } else { "amount" };
            // Of several equal rows, it is most likely the one that stood here.
            let here = Some((old.0, row.line as u32)).filter(|here| lines.contains(here));
            format!("it is {} with another {cell}", describe_old(here.unwrap_or(*old)))
        } else if payees.contains(&mark.payee) {
            "it was added, but the payout has its address already".to_owned()
        } else {
            format!("it is new, and may replace one that is gone: {}", describe_old(first_missing?))
        };
        Some((row.line, problem))
    };
    let new = plan.batches.iter().filter(|batch| batch.place.is_none()).flat_map(Batch::present);
    new.filter_map(problem).collect()
}
