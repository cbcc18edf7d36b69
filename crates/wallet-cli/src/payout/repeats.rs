//! Refusing a plan that may pay somebody a second time for the same thing.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use thistle_crypto::Hash;
use thistle_money::Amount;

use super::months::month_before;
use super::plan::{Batch, File, Plan};
use super::register::{Booking, Digest, Likeness, Mark, Name, Past};
use super::sheet::{Row, list_problems};

/// What the user has said is meant.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Leave {
    /// Pay rows that another payout has paid too. Next month's --id needs no such leave
    #[arg(long, requires = "id")]
    pub again: bool,
    /// Pay rows that another, unfinished payout has yet to pay
    #[arg(long)]
    pub ignore_unfinished: bool,
}

/// Checks the rows that the plan would pay. Returns the ids of other payouts' unpaid batches that
/// it has leave to ignore: they must be stopped first.
pub fn check(file: &File, plan: &Plan, past: &Past, leave: Leave) -> Result<BTreeSet<String>> {
    // An earlier run of this very file was checked, and did not live to book all its rows.
    let own = plan.batches.iter().filter(|batch| file.brought(&batch.booking));
    let begun = own.filter_map(|batch| batch.place).min();
    ensure_unpaid_rows_stand(plan)?;
    if begun.is_none() {
        refuse(
            edited_rows(plan),
            &format!("differ from those of {}", plan.payout),
            "What is paid cannot be changed. Pay a difference, or another payout, from a file of \
             its own with a new --id",
        )?;
    }
    let others = Others::new(plan, past);
    let (mut repeated, mut unfinished, mut rivals) = (Vec::new(), Vec::new(), HashSet::new());
    let mut unregistered = Vec::new();
    for batch in plan.batches.iter().filter(|batch| !batch.is_paid) {
        let checked_at = batch.place.or(begun);
        for (mark, row) in batch.present() {
            let latest = others.latest_with(mark, checked_at.is_some());
            if checked_at.is_none() && latest.is_none_or(|place| place < past.unregistered) {
                unregistered.push(row);
            }
            // What is older than this batch was weighed when it was booked.
            let is_news = |place: &usize| Some(*place) > checked_at;
            let is_open = |place: &usize| {
                !past.paid.contains(&past.bookings[*place].id)
                    && Some(*place) >= others.last_month_start
            };
            let namesake =
                others.by_payee.get(&mark.payee).copied().filter(|_| checked_at.is_none());
            if let Some(place) = latest.into_iter().chain(namesake).filter(is_news).find(is_open) {
                let other = &past.bookings[place].payout;
                unfinished.push((row.line, format!("its address is still to be paid by {other}")));
                rivals.insert(other);
            }
            if let Some(place) = latest.filter(|place| is_news(place) && !is_open(place))
                && (Some(place) > others.last_month_end || checked_at.is_some())
            {
                let other = &past.bookings[place];
                let shared = others.shared(mark, other);
                repeated.push((row.line, format!("{shared} was paid by {}", other.payout)));
            }
        }
    }
    if !leave.again {
        refuse(
            repeated,
            "would be paid a second time",
            "To finish or look at that payout, give its --id. To pay these rows once more, give a \
             new --id and --again",
        )?;
    }
    if !leave.ignore_unfinished {
        refuse(
            unfinished,
            "belong to a payout that is unfinished",
            "Finish that one first, with its file and its --id, or pass --ignore-unfinished",
        )?;
        ensure!(
            !past.end.may_be_hidden || plan.to_register(past).is_empty(),
            "a stalled cell holds part of this wallet's archive, where another copy may have booked \
             a payout that is unfinished. Finish any such payout in that copy, and then pass \
             --ignore-unfinished. Later payouts will not need it"
        );
    }
    if !leave.again {
        ensure_none_untold(&unregistered, past)?;
    }
    let open = past.bookings.iter().filter(|it| !past.paid.contains(&it.id));
    Ok(open.filter(|it| rivals.contains(&it.payout)).map(|it| it.id.clone()).collect())
}

fn refuse(problems: Vec<(u64, String)>, what: &str, advice: &str) -> Result<()> {
    match problems.len() {
        0 => Ok(()),
        count => bail!("{count} of its rows {what}:\n{}\n{advice}", list_problems(problems)),
    }
}

/// The bookings of other payouts, by their places in the past.
struct Others {
    by_likeness: HashMap<Likeness, usize>,
    by_payee: HashMap<[u8; 12], usize>,
    /// Without an `--id` nothing says that a file is a new one, so a known address is a repeat.
    is_unnamed: bool,
    /// The span of last month's payout. A month's rows follow it on purpose: if the `--id` is a
    /// slip, they are paid early, and that month's own run finds them paid.
    last_month_start: Option<usize>,
    last_month_end: Option<usize>,
}

impl Others {
    fn new(plan: &Plan, past: &Past) -> Self {
        let ours: HashSet<usize> = plan.batches.iter().filter_map(|batch| batch.place).collect();
        let others = past.bookings.iter().enumerate().filter(|(place, _)| !ours.contains(place));
        let rows =
            others.clone().flat_map(|(place, it)| it.rows.iter().map(move |it| (it.0, place)));
        let months = match &plan.payout {
            Name::Given(name) => month_before(name).into_iter().map(Name::Given).collect(),
            _ => Vec::new(),
        };
        let last_month = others.filter(|(_, it)| months.contains(&it.payout)).map(|(at, _)| at);
        Others {
            by_payee: rows.clone().map(|(mark, place)| (mark.payee, place)).collect(),
            is_unnamed: matches!(plan.payout, Name::Unnamed(_)),
            by_likeness: rows
                .flat_map(|(mark, place)| mark.likenesses().map(move |it| (it, place)))
                .collect(),
            last_month_start: last_month.clone().min(),
            last_month_end: last_month.max(),
        }
    }

    fn latest_with(&self, mark: Mark, is_booked: bool) -> Option<usize> {
        match self.is_unnamed && !is_booked {
            true => self.by_payee.get(&mark.payee).copied(),
            false => mark.likenesses().filter_map(|it| self.by_likeness.get(&it).copied()).max(),
        }
    }

    fn shared(&self, mark: Mark, other: &Booking) -> &'static str {
        let mut rows = other.rows.iter().map(|(it, _)| it).filter(|it| it.payee == mark.payee);
        if self.is_unnamed {
            "its address"
        } else if rows.clone().any(|it| *it == mark) {
            "the same row"
        } else if rows.any(|it| it.units == mark.units) {
            "the same row with another memo"
        } else {
            "the same row with another amount"
        }
    }
}

fn describe_old((mark, line): (Mark, u32)) -> String {
    let place = if line == 0 { "a row".to_owned() } else { format!("row {line}") };
    format!("{place} of the earlier file ({} tokens)", Amount(mark.units))
}

/// A batch pays all its rows or none, and another copy may be paying it now.
fn ensure_unpaid_rows_stand(plan: &Plan) -> Result<()> {
    let adds_rows = plan.batches.iter().any(|batch| batch.place.is_none());
    let is_wanted = |it: &&Batch| !it.is_paid && (adds_rows || it.present().next().is_some());
    let mut missing = plan.batches.iter().filter(is_wanted).flat_map(Batch::missing);
    let Some(first) = missing.next() else { return Ok(()) };
    let edited = edited_rows(plan);
    let changes = match edited.is_empty() {
        true => format!("  {} is gone, and {} more", describe_old(first), missing.count()),
        false => list_problems(edited),
    };
    bail!(
        "{} is unfinished, and unpaid rows were changed or removed:\n{changes}\nFinish it with the \
         file as it was. Or put the rows that --dry-run does not show as paid in a file of their \
         own, correct them, and pay it with a new --id and --ignore-unfinished",
        plan.payout
    )
}

/// A new row is a late addition only if it cannot be a booked row with one cell changed, or a copy.
fn edited_rows(plan: &Plan) -> Vec<(u64, String)> {
    let booked = plan.batches.iter().filter(|batch| batch.place.is_some());
    let missing = booked.clone().flat_map(Batch::missing);
    let payees: HashSet<_> =
        booked.clone().flat_map(Batch::present).map(|(mark, _)| mark.payee).collect();
    let by_payee: HashMap<_, _> = missing.clone().map(|old| (old.0.payee, old)).collect();
    let by_amount: HashMap<_, _> = missing.map(|old| (old.0.units, old)).collect();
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
            format!("it may be {} with another address", describe_old(*by_amount.get(&mark.units)?))
        };
        Some((row.line, problem))
    };
    let new = plan.batches.iter().filter(|batch| batch.place.is_none()).flat_map(Batch::present);
    new.filter_map(problem).collect()
}

/// Release 0.2.0 kept this file in the wallet's folder while a payout was unfinished. It is all that
/// tells of that payout's unpaid rows until they are in the register.
pub fn ensure_no_old_marker(marker: &Path, digest: Digest) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Marker {
        payout: Hash,
        file: String,
    }
    match std::fs::read(marker).ok().and_then(|it| serde_json::from_slice::<Marker>(&it).ok()) {
        Some(earlier) if Digest::from(earlier.payout) != digest => bail!(
            "a payout of {} with other rows or another --id is unfinished. Nothing was paid. \
             Finish that one first, or pass --ignore-unfinished",
            earlier.file
        ),
        _ => Ok(()),
    }
}

/// A run of 0.2.0 that was killed, and whose folder is not this one, left only amounts behind.
fn ensure_none_untold(rows: &[&Row], past: &Past) -> Result<()> {
    let mut by_amount: HashMap<Amount, Vec<u64>> = HashMap::new();
    rows.iter().for_each(|row| by_amount.entry(row.amount).or_default().push(row.line));
    let mut lines = BTreeSet::new();
    for amounts in past.untold.values() {
        let mut taken: HashMap<Amount, usize> = HashMap::new();
        let take = |amount: &Amount| {
            let count = taken.entry(*amount).or_default();
            *count += 1;
            by_amount.get(amount)?.get(*count - 1)
        };
        let alike: Vec<&u64> = amounts.iter().filter_map(take).collect();
        // One like amount among many rows is chance.
        if alike.len() * 2 >= amounts.len() && (alike.len() > 1 || rows.len() <= 2) {
            lines.extend(alike);
        }
    }
    let cause = "another copy of the wallet paid this amount, and has not recorded to whom";
    refuse(
        lines.into_iter().map(|line: u64| (line, cause.to_owned())).collect(),
        "may have been paid",
        "Run `sync` in that copy, or repeat its payout with the same file and --id. If these rows \
         are new, give an --id and --again",
    )
}
