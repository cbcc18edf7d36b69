//! Rows that are payment requests with an amount. Each asks to be paid once, by a row or by itself.
//!
//! A request that a followed payout has had too is one for every month, on as many rows as it had there.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use crate::guard::{Due, Guard, Novelty};
use crate::objection::{Objection, Refusal, Subject, refuse};
use crate::past::{Past, Place, Single};
use crate::rows::{File, Mark, Payee, Row};

/// An earlier release did not record requests, and its listings left them out.
pub fn may_be_request(due: &Due) -> bool {
    let is_request = due.request.is_some_and(|it| it.has_amount);
    due.novelty == Novelty::Supplied || (due.novelty == Novelty::Added && is_request)
}

pub fn check<P: Past>(
    guard: &Guard<P>,
    due: &[Due],
    file: &File,
    singles: &HashMap<Payee, Vec<Single>>,
) -> Result<(), Refusal<P::Error>> {
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    for (_, row) in file.rows() {
        row.request_id().into_iter().for_each(|id| lines.entry(id).or_default().push(row.line));
    }
    lines.values_mut().for_each(|it| it.sort_unstable());

    let (mut problems, mut is_certain, mut habits) = (Vec::new(), true, HashMap::new());
    for it in due.iter().filter(|it| may_be_request(it)) {
        let Some(row) = it.row else { continue };
        let row = &Row { request: it.request, ..row.clone() };
        let singles = singles.get(&it.mark.payee).map_or(&[][..], Vec::as_slice);
        let problem = match row.request_id() {
            Some(id) => {
                let habit = match habits.entry((id.clone(), row.counted.clone())) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => new.insert(
                        Habit::of(guard, &id, (it.mark, row), singles).map_err(Refusal::Past)?,
                    ),
                };
                habit.problem(it.novelty, lines.get(&id).map_or(&[], Vec::as_slice))
            }
            None => {
                let is_sent = singles.iter().any(|single| single.mark.units == it.mark.units);
                is_certain &= !is_sent;
                is_sent.then(|| MAY_BE_SENT.to_owned())
            }
        };
        problems.extend(problem.map(|problem| (Subject::Line(row.line), problem)));
    }
    let is_begun = guard.own.born.is_some();
    refuse(guard.past, problems, |rows| Objection::PaidRequests { rows, is_begun, is_certain })
}

const MAY_BE_SENT: &str =
    "it may be a request, and `history` has a single payment of its amount to its address";

/// How one request has been paid.
struct Habit {
    /// A single payment was the last to pay it.
    is_sent: bool,
    /// On how many rows a file may have it.
    usual_rows: usize,
}

impl Habit {
    fn of<P: Past>(
        guard: &Guard<P>,
        id: &str,
        (mark, row): (Mark, &Row),
        singles: &[Single],
    ) -> Result<Habit, P::Error> {
        let is_met = |payment| row.request.is_some_and(|it| it.is_met(mark, payment));
        let is_for_it = |it: &&Single| it.request.as_ref().is_none_or(|named| named == id);
        let met = singles.iter().filter(is_for_it).filter(|it| is_met(it.mark));
        let (counted, sent): (Vec<_>, Vec<_>) =
            met.partition(|it| it.paid.is_some_and(|(key, serial)| row.counted.has(&key, serial)));
        let is_id_spent =
            counted.iter().all(|it| it.request.is_none()) && guard.past.has_request_paid(id)?;
        let sent = sent.iter().map(|it| it.at).max().or(is_id_spent.then_some(Place::MIN));

        let (mut last_row, mut counts) = (None, HashMap::<_, usize>::new());
        for it in guard.past.dealings(&mark.payee, 0)? {
            if it.committed.is_some() && is_met(it.mark) && guard.followed.contains(&it.payout) {
                last_row = last_row.max(it.committed);
                *counts.entry(it.payout).or_default() += 1;
            }
        }
        // What was sent before last month's payout began was for that month.
        let excused = last_row.and(last_row.max(guard.last_month));
        Ok(Habit { is_sent: sent > excused, usual_rows: counts.into_values().max().unwrap_or(1) })
    }

    /// The file has the request on these `lines`.
    fn problem(&self, novelty: Novelty, lines: &[u64]) -> Option<String> {
        if self.is_sent {
            return Some("its request has a payment of its own, as `history` shows".to_owned());
        }
        let is_repeated = novelty == Novelty::Added && lines.len() > self.usual_rows;
        is_repeated
            .then(|| format!("its request is on {} rows, from row {}", lines.len(), lines[0]))
    }
}
