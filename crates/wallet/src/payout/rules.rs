//! Refusing a plan that may pay somebody a second time for the same thing.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::months::Month;
use super::objection::{Objection, Problems};
use super::others::{Other, Others};
use super::past::Past;
use super::plan::{Batch, File, Plan};
use super::repeats::{Due, Tally};
use super::rows::Mark;
use super::takeover::Takeover;
use super::{edits, requests};

/// What the user has said is meant.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leave {
    /// Pay rows that another payout has paid too.
    pub again: bool,
    /// End any unfinished payout whose unpaid rows share an address, an amount or a memo with these.
    pub ignore_unfinished: bool,
}

/// Checks every row that the plan would pay, in every run. Returns the open ids of the payouts that it
/// has leave to take over: the entry that books the plan must close them.
pub fn check(
    file: &File,
    plan: &Plan,
    past: &Past,
    leave: Leave,
) -> Result<BTreeSet<String>, Objection> {
    if plan.is_taken_over(past) {
        return Err(Objection::TakenOver(plan.payout.clone()));
    }
    let others = Others::new(file, plan, past);
    ensure_month_has_not_passed(plan, past, &others)?;
    edits::check(file, plan, past)?;
    ensure_no_new_row_has_expired(file, plan, past)?;
    let is_begun = plan.batches.iter().any(|it| it.place.is_some() && file.brought(&it.booking));
    if !is_begun {
        ensure_no_old_payout_continues(plan, past)?;
    }
    let (due, new) = (Due::new(plan, past), Due::unjudged(plan, past));
    let is_takeover = leave.ignore_unfinished && !is_begun;
    // A takeover may correct an address too, so for it an amount or a memo is enough.
    let is_alike = new.likeness();
    let rivals = rivals(&others, past, |it| due.has_payee(it) || (is_takeover && is_alike(it)));
    if !leave.again {
        let mut followed = others.followed_by(&plan.payout);
        let takeover = Takeover::new(&new, &others, past, &rivals, &followed);
        if takeover.replaces_rows() || (leave.ignore_unfinished && is_begun) {
            followed.extend(takeover.inherited(&plan.payout));
        }
        let is_cancelled = |it: &Other| past.is_cancelled(it.name) && it.is_unfinished(past);
        let may_be_cancelled = others.all.iter().any(is_cancelled);
        Problems::of(new.repeats(&others, &followed, &rivals, is_takeover))
            .refuse(|rows| Objection::Repeats { rows, is_begun, may_be_cancelled })?;
        ensure_no_correction_has_paid(plan, &due, &others, past)?;
        requests::check(file, plan, past, &others, &followed)?;
        if is_takeover {
            takeover.check(&plan.payout, &followed)?;
        }
    }
    if !leave.ignore_unfinished {
        ensure_no_payee_is_awaited(&due, &others, past)?;
    }
    match plan.has_new_rows() {
        true if past.gaps > 0 => Err(Objection::UnreadPages),
        true if past.lost_plans > 0 => Err(Objection::LostPlans),
        _ => Ok(rivals),
    }
}

/// A row that was booked in time stands until it is stopped, as an order does.
fn ensure_no_new_row_has_expired(file: &File, plan: &Plan, past: &Past) -> Result<(), Objection> {
    let is_stopped = |id| past.is_cancelled(&plan.payout) || past.refused.contains(id);
    let new = plan.unpaid().filter(|it| it.place.is_none() || is_stopped(&it.booking.id));
    let new = new.flat_map(Batch::present);
    let late = new.map(|(_, row)| row.line).filter(|line| file.expired.contains(line));
    Problems::of(late.map(|line| (line, "its request has expired".to_owned())))
        .refuse(|rows| Objection::Expired { rows })
}

/// A payout that was cancelled before its booking left its takeover nothing to close.
fn ensure_no_correction_has_paid(
    plan: &Plan,
    due: &Due,
    others: &Others,
    past: &Past,
) -> Result<(), Objection> {
    let is_unbooked = plan.batches.iter().all(|it| it.place.is_none());
    let is_open = is_unbooked && past.once_cancelled.contains(&plan.payout);
    let Some(name) = plan.payout.given().filter(|it| is_open && Month::of(it).is_some()) else {
        return Ok(());
    };
    let is_correction = |other: &&Other| {
        let mut paid = Tally::of(other.rows(|id| past.paid.contains(id)).map(|it| it.payee));
        other.name.given().is_some_and(|it| it != name && it.starts_with(name))
            && other.rows(|_| true).count() == due.rows().count()
            && due.rows().all(|(mark, _)| paid.take(&mark.payee))
    };
    let Some(other) = others.all.iter().rfind(is_correction) else { return Ok(()) };
    let problem = format!(
        "{} has paid its address, and may have corrected this cancelled payout",
        other.name
    );
    let lines = BTreeSet::from_iter(due.rows().map(|(_, row)| row.line));
    Problems::of(lines.into_iter().map(|line| (line, problem.clone())))
        .refuse(|rows| Objection::Repeats { rows, is_begun: false, may_be_cancelled: true })
}

/// The open ids of the payouts that have yet to pay a row which `is_met`.
fn rivals(others: &Others, past: &Past, is_met: impl Fn(Mark) -> bool) -> BTreeSet<String> {
    let met = others.all.iter().filter(|other| other.rows(|id| past.is_open(id)).any(&is_met));
    let ids = met.flat_map(|other| &other.bookings).map(|it| &it.id);
    ids.filter(|id| past.is_open(id)).cloned().collect()
}

fn ensure_no_payee_is_awaited(due: &Due, others: &Others, past: &Past) -> Result<(), Objection> {
    let (mut problems, mut is_cancelled) = (BTreeMap::new(), false);
    for other in &others.all {
        let awaited: HashSet<_> = other.rows(|id| past.is_open(id)).map(|it| it.payee).collect();
        let problem = match past.is_cancelled(other.name) {
            true => format!("its address is in {}, which was cancelled", other.name),
            false => format!("its address is still to be paid by {}", other.name),
        };
        for (_, row) in awaited.iter().flat_map(|payee| due.to(payee)) {
            is_cancelled |= past.is_cancelled(other.name);
            problems.insert(row.line, problem.clone());
        }
    }
    Problems::of(problems).refuse(|rows| Objection::Unfinished { rows, is_cancelled })
}

/// The batches of a month with no year may be last year's, which would pass for ours.
fn ensure_month_has_not_passed(plan: &Plan, past: &Past, others: &Others) -> Result<(), Objection> {
    let booked = plan.batches.iter().filter(|batch| batch.place.is_some());
    if let Some(began) = booked.clone().filter_map(|batch| batch.place).min()
        && booked.clone().all(|it| it.is_paid)
        && let Some(later) = others.months_since(&plan.payout, began)
        // Each gap may hold a month, but none that follows a booking of the log.
        && later + if began < past.imported { past.gaps } else { 0 } >= 2
    {
        return Err(Objection::MonthHasPassed {
            payout: plan.payout.clone(),
            is_certain: later >= 2,
        });
    }
    Ok(())
}

/// To release 0.2.0 each file was a payout of its own, and one that it began may have left no trace.
fn ensure_no_old_payout_continues(plan: &Plan, past: &Past) -> Result<(), Objection> {
    let old = plan.batches.iter().filter(|it| it.place.is_some_and(|place| place < past.undated));
    let lines = old.flat_map(Batch::present).map(|(_, row)| row.line);
    Problems::of(lines.map(|line| (line, format!("it was paid by {}", plan.payout))))
        .refuse(|rows| Objection::OfAnOldFile { rows })
}
