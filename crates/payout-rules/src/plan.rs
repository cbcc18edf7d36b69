//! What a run, an amendment or a look makes of a file.

use std::collections::{HashMap, HashSet};

use thistle_money::Amount;

use crate::calendar::Calendar;
use crate::guard::{Due, Guard, Novelty};
use crate::matching::Matching;
use crate::names::Name;
use crate::objection::{Objection, Refusal, Subject, refuse};
use crate::past::{Item, Past, State, Summary};
use crate::rows::{File, Row, Wording};

/// What a command is about.
#[derive(Clone, Copy, Debug)]
pub struct Ask<'a> {
    /// The payout.
    pub name: &'a Name,
    /// The user says that rows which look like repeats are owed.
    pub again: bool,
    /// Seconds since 1970.
    pub now: u64,
}

/// What makes a payout match a file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan<'a> {
    /// The items that the file has, by their numbers, each with its row.
    pub kept: Vec<(u32, &'a Row)>,
    /// Those of them that are unpaid, and lack their terms.
    pub supplies: Vec<(u32, &'a Row)>,
    /// The unpaid items that the file lacks.
    pub drops: Vec<u32>,
    /// The rows that the payout lacks, in an order that depends on no file.
    pub adds: Vec<&'a Row>,
}

/// Checks a run. It creates a payout from the file, or else needs none, or one with just the payout's
/// undropped rows. If the payout is held, this checks its opening too.
pub fn run<'a, P: Past>(
    past: &P,
    ask: &Ask,
    file: Option<&File<'a>>,
) -> Result<Plan<'a>, Refusal<P::Error>> {
    let case = Case::load(past, ask.name)?;
    let plan = match file {
        Some(file) => {
            case.ensure_month_has_not_passed()?;
            let matching = Matching::of(file, &case.items);
            if case.own.born.is_some() {
                case.ensure_same(&matching)?;
            }
            case.plan(matching)
        }
        None => {
            case.ensure_born()?;
            if case.items.iter().any(lacks_terms) {
                return Err(Objection::NeedsFile(ask.name.clone()).into());
            }
            Plan::default()
        }
    };
    case.judge(ask, &plan, file, case.own.held_since.is_some())?;
    Ok(plan)
}

/// Checks an amendment, which makes the payout match the whole file, and pays nothing.
pub fn amend<'a, P: Past>(
    past: &P,
    ask: &Ask,
    file: &File<'a>,
) -> Result<Plan<'a>, Refusal<P::Error>> {
    let case = Case::load(past, ask.name)?;
    case.ensure_born()?;
    case.ensure_month_has_not_passed()?;
    let matching = Matching::of(file, &case.items);
    case.ensure_paid_rows_stay(&matching)?;
    let plan = case.plan(matching);
    case.judge(ask, &plan, Some(file), false)?;
    Ok(plan)
}

/// Finds the item of each row, if the file has just the payout's undropped rows.
pub fn compare<'a, P: Past>(
    past: &P,
    name: &Name,
    file: &File<'a>,
) -> Result<Plan<'a>, Refusal<P::Error>> {
    let case = Case::load(past, name)?;
    case.ensure_born()?;
    let matching = Matching::of(file, &case.items);
    case.ensure_same(&matching)?;
    Ok(case.plan(matching))
}

fn lacks_terms(item: &Item) -> bool {
    item.state == State::Unpaid && item.wording.is_none()
}

/// The payout in hand, among the others.
struct Case<'a, P> {
    past: &'a P,
    payouts: Vec<Summary>,
    own: Summary,
    items: Vec<Item>,
}

impl<'a, P: Past> Case<'a, P> {
    fn load(past: &'a P, name: &Name) -> Result<Self, Refusal<P::Error>> {
        let payouts = past.payouts().map_err(Refusal::Past)?;
        let own = payouts.iter().find(|it| it.name == *name).cloned();
        let items = own.as_ref().map(|it| past.items(it.number)).transpose();
        let items = items.map_err(Refusal::Past)?.unwrap_or_default();
        let own = own.unwrap_or_else(|| Summary { name: name.clone(), ..Summary::default() });
        Ok(Case { past, payouts, own, items })
    }

    fn plan<'f>(&self, Matching { kept, missing, new }: Matching<'f>) -> Plan<'f> {
        let supplies = kept.iter().filter(|(number, _)| lacks_terms(&self.items[*number as usize]));
        Plan {
            supplies: supplies.copied().collect(),
            drops: missing.into_iter().map(|(number, _)| number).collect(),
            adds: new.into_iter().map(|(_, row)| row).collect(),
            kept,
        }
    }

    /// Judges the rows that the plan brings, and if it `opens` the payout, all that are unpaid.
    fn judge(
        &self,
        ask: &Ask,
        plan: &Plan,
        file: Option<&File>,
        opens: bool,
    ) -> Result<(), Refusal<P::Error>> {
        let mut due = Vec::from_iter(plan.adds.iter().map(|row| Due::of(row, Novelty::Added)));
        due.extend(plan.supplies.iter().map(|(_, row)| Due::of(row, Novelty::Supplied)));
        let rows = HashMap::<_, _>::from_iter(plan.kept.iter().copied());
        for (number, Item { mark, state, request, wording }) in (0..).zip(&self.items) {
            if opens && *state == State::Unpaid && wording.is_some() {
                let row = rows.get(&number).copied();
                due.push(Due { mark: *mark, request: *request, row, novelty: Novelty::Held });
            }
        }
        // A row that was admitted in time stands until it is stopped, as an order does.
        let expired = due.iter().filter(|it| opens || it.novelty == Novelty::Added);
        let expired = expired.filter(|it| it.request.is_some_and(|it| it.has_expired(ask.now)));
        let expired = expired.map(|it| (it.subject(), "its request has expired".to_owned()));
        let is_begun = self.own.born.is_some();
        refuse(self.past, expired, |rows| Objection::Expired { rows, is_begun })?;
        Guard::new(self.past, ask, &self.own, &self.payouts).check(&due, &self.items, file)?;
        if plan.adds.is_empty() {
            return Ok(());
        }
        self.ensure_nothing_is_hidden()?;
        if ask.again { Ok(()) } else { self.ensure_not_replaced() }
    }

    /// The log never had the rows of an id that was cancelled first, so anything since may have taken their place.
    fn ensure_not_replaced(&self) -> Result<(), Refusal<P::Error>> {
        let Some(cancelled) = self.own.held_since.filter(|_| self.own.born.is_none()) else {
            return Ok(());
        };
        let followed = Calendar::new(&self.own.name, &self.payouts).followed();
        let (earlier_months, others): (Vec<_>, Vec<_>) = self
            .payouts
            .iter()
            .filter(|it| it.items > 0)
            .partition(|it| followed.contains(&it.number));
        let last_rows = self.past.last_rows().map_err(Refusal::Past)?;
        if others.iter().any(|it| it.born > Some(cancelled))
            || last_rows > cancelled && earlier_months.iter().all(|it| it.born != Some(last_rows))
            || self.past.last_single().map_err(Refusal::Past)? > cancelled
        {
            return Err(Objection::MayBeReplaced(self.own.name.clone()).into());
        }
        Ok(())
    }

    fn ensure_born(&self) -> Result<(), Objection> {
        self.own.born.map(drop).ok_or_else(|| Objection::Unknown(self.own.name.clone()))
    }

    fn ensure_same(&self, matching: &Matching) -> Result<(), Refusal<P::Error>> {
        let dropped = self.items.iter().filter(|it| it.state == State::Dropped);
        let dropped = HashSet::<_>::from_iter(dropped.map(|it| it.mark));
        let mut missing = Vec::from_iter(matching.missing.iter().map(|(_, item)| *item));
        let mut problems = changed_rows(matching, &mut missing);
        let changed = HashSet::<_>::from_iter(problems.iter().map(|(line, _)| *line));
        for (mark, row) in matching.new.iter().filter(|it| !changed.contains(&it.1.line)) {
            let problem =
                if dropped.contains(mark) { "it was dropped" } else { "the payout lacks it" };
            problems.push((row.line, problem.to_owned()));
        }
        let payout = self.own.name.clone();
        refuse(self.past, subjects(problems, missing), |rows| Objection::Differs { payout, rows })
    }

    fn ensure_paid_rows_stay(&self, matching: &Matching) -> Result<(), Refusal<P::Error>> {
        let missing = matching.missing.iter().map(|(_, item)| *item);
        let mut paid = Vec::from_iter(missing.filter(|it| it.state != State::Unpaid));
        let (changed, payout) = (changed_rows(matching, &mut paid), self.own.name.clone());
        refuse(self.past, subjects(changed, paid), |rows| Objection::TooLate { payout, rows })
    }

    /// The items of a month with no year may be last year's, which would pass for ours.
    fn ensure_month_has_not_passed(&self) -> Result<(), Refusal<P::Error>> {
        let is_finished = self.own.items > 0 && self.own.unpaid == 0;
        let Some(born) = self.own.born.filter(|_| is_finished) else { return Ok(()) };
        let Some(later) = Calendar::new(&self.own.name, &self.payouts).months_since(born) else {
            return Ok(());
        };
        // Each gap may hold a month, but none that follows a payout of the log.
        let hidden = match self.own.is_from_archive {
            true => self.past.hidden_payouts().map_err(Refusal::Past)?,
            false => 0,
        };
        if later + hidden < 2 {
            return Ok(());
        }
        Err(Objection::MonthHasPassed { payout: self.own.name.clone(), is_certain: later >= 2 }
            .into())
    }

    fn ensure_nothing_is_hidden(&self) -> Result<(), Refusal<P::Error>> {
        if self.past.hidden_payouts().map_err(Refusal::Past)? > 0 {
            return Err(Objection::UnreadPages.into());
        }
        if self.past.lost_plans().map_err(Refusal::Past)? > 0 {
            return Err(Objection::LostPlans.into());
        }
        Ok(())
    }
}

/// The lines that have the address of a `missing` item, which is taken out. This only words a message.
fn changed_rows(matching: &Matching, missing: &mut Vec<Item>) -> Vec<(u64, String)> {
    let mut rows = HashMap::<_, Vec<_>>::new();
    matching.new.iter().rev().for_each(|it| rows.entry(it.0.payee).or_default().push(it));
    let mut problems = Vec::new();
    missing.retain(|item| {
        let Some((mark, row)) = rows.get_mut(&item.mark.payee).and_then(Vec::pop) else {
            return true;
        };
        let (has, was) = (if item.state == State::Unpaid { "owes" } else { "has paid" }, item.mark);
        let has_memo =
            item.wording.map_or(mark.memo == was.memo, |it| it == Wording::of(row.contents()));
        let what = match (mark.units == was.units, has_memo) {
            (false, _) => format!("{} tokens", Amount(was.units)),
            (true, false) => "this amount with another memo".to_owned(),
            (true, true) => "this amount without this request".to_owned(),
        };
        problems.push((row.line, format!("the payout {has} its address {what}")));
        false
    });
    problems
}

fn subjects(lines: Vec<(u64, String)>, missing: Vec<Item>) -> Vec<(Subject, String)> {
    let lacking = missing.into_iter().map(|it| {
        let state = if it.state == State::Unpaid { "unpaid" } else { "paid" };
        (Subject::Item(it.mark), format!("the file lacks this {state} row"))
    });
    lines.into_iter().map(|(line, problem)| (Subject::Line(line), problem)).chain(lacking).collect()
}
