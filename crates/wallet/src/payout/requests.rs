//! Rows that are payment requests with an amount. Each asks to be paid once, by a row or by itself.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::objection::{Objection, Problems};
use super::others::{Other, Others};
use super::past::Past;
use super::plan::{File, Plan};
use super::rows::{Mark, Name, Row};
use super::sent::Request;
use crate::PaymentUri;

/// A payee, an amount, and a memo unless the request leaves that to its payer.
type Terms = ([u8; 12], u64, Option<[u8; 4]>);

fn terms_of(request: &Request, mark: Mark, row: &Row) -> Terms {
    let (address, amount) = (row.address, Some(row.amount));
    let bare = PaymentUri { address, amount, memo: String::new(), expires: None };
    let has_memo = bare.payment_id().as_ref() != Some(request);
    (mark.payee, mark.units, has_memo.then_some(mark.memo))
}

/// What earlier months have paid for a request.
#[derive(Default)]
struct Habit {
    most_rows: usize,
    /// The place of its last row in the history.
    last_paid: u64,
}

/// A request that a `followed` payout has had too is one for every month: on as many rows as it had there,
/// and whatever was sent for those months.
pub fn check(
    file: &File,
    plan: &Plan,
    past: &Past,
    others: &Others,
    followed: &HashSet<&Name>,
) -> Result<(), Objection> {
    let asked = file.rows.iter().filter(|_| file.may_have_requests()).map(|(mark, row)| {
        let requests = file.requests_of(row).into_iter();
        (row.line, Vec::from_iter(requests.map(|it| (terms_of(&it, *mark, row), it))))
    });
    let asked: BTreeMap<_, _> = asked.collect();
    let months = others.all.iter().filter(|it| followed.contains(it.name));
    let habits = habits(&asked.values().flatten().map(|(terms, _)| *terms).collect(), months, past);
    let last_month = others.last_months(&plan.payout, followed).flat_map(|it| &it.bookings);
    let last_month = last_month.filter_map(|it| past.sent.batches.get(&it.id)).min();

    let is_sent = |(terms, request): &(Terms, Request)| {
        let last_paid = habits.get(terms).map(|it| it.last_paid);
        let excused = last_paid.map(|it| last_month.map_or(it, |at| it.max(*at)));
        past.sent.requests.get(request).copied() > excused
    };
    let mut lines = HashMap::<_, Vec<_>>::new();
    for line in asked.keys() {
        file.requests.get(line).inspect(|it| lines.entry(*it).or_default().push(*line));
    }

    let (mut problems, mut are_booked) = (Vec::new(), false);
    for batch in plan.unpaid() {
        for (_, Row { line, .. }) in batch.present() {
            let Some(requests) = asked.get(line) else { continue };
            let same = file.requests.get(line).map(|it| &lines[it]);
            if requests.iter().any(is_sent) {
                are_booked |= batch.place.is_some();
                let problem = match same {
                    Some(_) => "its request has a payment of its own, as `history` shows",
                    None => {
                        "it may be a request, and `history` has a single payment of its amount to its address"
                    }
                };
                problems.push((*line, problem.to_owned()));
            } else if let Some(same) = same.filter(|_| batch.place.is_none()) {
                let usual = habits.get(&requests[0].0).map_or(1, |it| it.most_rows);
                if same.get(usual).is_some_and(|first_repeat| line >= first_repeat) {
                    problems.push((*line, format!("its request is on row {} too", same[0])));
                }
            }
        }
    }
    let is_certain = problems.iter().all(|(line, _)| file.requests.contains_key(line));
    Problems::of(problems).refuse(|rows| Objection::PaidRequests { rows, are_booked, is_certain })
}

fn habits<'a>(
    asked: &HashSet<Terms>,
    months: impl Iterator<Item = &'a Other<'a>>,
    past: &Past,
) -> HashMap<Terms, Habit> {
    let mut habits = HashMap::<_, Habit>::new();
    for month in months.filter(|_| !asked.is_empty()) {
        let mut counts = HashMap::<_, usize>::new();
        for batch in month.bookings.iter().filter(|it| past.paid.contains(&it.id)) {
            let place = past.sent.batches.get(&batch.id).copied().unwrap_or_default();
            let marks = batch.rows.iter().map(|(mark, _)| mark);
            let met =
                marks.flat_map(|it| [Some(it.memo), None].map(|memo| (it.payee, it.units, memo)));
            for terms in met.filter(|it| asked.contains(it)) {
                let (count, habit) =
                    (counts.entry(terms).or_default(), habits.entry(terms).or_default());
                *count += 1;
                habit.most_rows = habit.most_rows.max(*count);
                habit.last_paid = habit.last_paid.max(place);
            }
        }
    }
    habits
}
