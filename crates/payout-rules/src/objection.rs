//! Why a payout pays nothing.

use std::fmt;

use thistle_money::Amount;

use crate::names::{MAX_NAME_BYTES, Name};
use crate::past::Past;
use crate::rows::Mark;

const MAX_PROBLEMS_SHOWN: usize = 20;

/// What a problem is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Line(u64),
    /// One that no file at hand has.
    Item(Mark),
}

/// What is wrong with some rows. It is shown as a list of the first few.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problems {
    count: usize,
    shown: Vec<String>,
}

impl Problems {
    /// By their lines, in any order.
    pub fn of(problems: impl IntoIterator<Item = (u64, String)>) -> Problems {
        let mut problems = Vec::from_iter(problems);
        problems.sort_unstable();
        let first = problems.iter().take(MAX_PROBLEMS_SHOWN);
        let shown = first.map(|(line, problem)| format!("  row {line}: {problem}")).collect();
        Problems { count: problems.len(), shown }
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.shown.join("\n"))
    }
}

/// Objects, unless there is no problem.
pub(crate) fn refuse<P: Past>(
    past: &P,
    problems: impl IntoIterator<Item = (Subject, String)>,
    because: impl FnOnce(Problems) -> Objection,
) -> Result<(), Refusal<P::Error>> {
    let (mut lines, mut items) = (Vec::new(), Vec::new());
    for (subject, problem) in problems {
        match subject {
            Subject::Line(line) => lines.push((line, problem)),
            Subject::Item(mark) => items.push((mark, problem)),
        }
    }
    let mut all = Problems::of(lines);
    all.count += items.len();
    for (mark, problem) in items.iter().take(MAX_PROBLEMS_SHOWN - all.shown.len()) {
        let address = past.address(&mark.payee).map_err(Refusal::Past)?;
        let to = address.map(|it| format!(" to {it}")).unwrap_or_default();
        all.shown.push(format!("  {} tokens{to}: {problem}", Amount(mark.units)));
    }
    if all.is_empty() { Ok(()) } else { Err(because(all).into()) }
}

/// Why there is no plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal<E> {
    /// The rules are against it.
    Objection(Objection),
    /// The [`Past`] could not be read.
    Past(E),
}

impl<E> From<Objection> for Refusal<E> {
    fn from(objection: Objection) -> Self {
        Refusal::Objection(objection)
    }
}

/// Why a command changes and pays nothing. Each says what to do next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Objection {
    #[error("--id is at most {MAX_NAME_BYTES} bytes")]
    LongName,
    #[error("{} of its rows cannot be paid:\n{rows}", .rows.len())]
    Invalid { rows: Problems },
    #[error("--id is blank; give the payout's id, which `payouts` lists")]
    NoName,
    #[error("{0} does not exist. `payouts` lists those that do, and `payout FILE` creates one")]
    Unknown(Name),
    #[error(
        "{0} was begun by an earlier release, which did not record whom it has yet to pay. Give its \
         whole file with this --id"
    )]
    NeedsFile(Name),
    #[error(
        "this wallet has desks, which could have changed the rows of payout `{0}`. So a copy with the seed pays \
         it only from its file: give the whole file with this --id, or plan it at a desk"
    )]
    Unchecked(Name),
    #[error(
        "payouts need `wallet upgrade` once, as an earlier release may still use this wallet. Upgrade \
         every copy of it first, since earlier releases stop working with it after that"
    )]
    NeedsUpgrade,
    #[error(
        "{0} is unfinished: it was cancelled or amended after this run began, or at another copy of the \
         wallet. Only if its rows are still owed, run the same command again: that pays them, and no row twice"
    )]
    Cancelled(Name),
    #[error(
        "{payout} is finished, and {}. Its name has no year, so this may be next year's. For that, \
         give an --id with the year, and --again. To look at the old one, pass --status",
        if *.is_certain {
            "later months have been paid since"
        } else {
            "a stalled cell hides whether later months have followed it"
        }
    )]
    MonthHasPassed { payout: Name, is_certain: bool },
    #[error(
        "the file differs from {payout} in {} of its rows:\n{rows}\nTo correct that payout or add to it, \
         give the whole corrected file with --amend. To finish it as it is, give its --id and no file. \
         Another payout needs a new --id",
        .rows.len()
    )]
    Differs { payout: Name, rows: Problems },
    #[error(
        "the file lacks or changes {} of the rows that {payout} has paid:\n{rows}\nWhat is paid cannot be \
         changed. List the payout with --status, keep every row that is paid or committed as it is, and \
         correct only the others. Pay a difference from a file of its own, with a new --id",
        .rows.len()
    )]
    TooLate { payout: Name, rows: Problems },
    #[error(
        "{} of its rows have addresses that an unfinished payout has yet to pay:\n{rows}\nIf that one is \
         still owed, finish it first, with its --id. To correct it, give the whole corrected file with its \
         --id and --amend. To end it, `cancel` it with --for-good",
        .rows.len()
    )]
    Owed { rows: Problems },
    #[error(
        "{} of its rows are like payments that are not final, but can no longer be stopped:\n{rows}\nThose are \
         paid once their nodes answer, so `sync`, or leave these rows out. Only if a row is for another debt, \
         give it a memo of its own",
        .rows.len()
    )]
    Committed { rows: Problems },
    #[error(
        "{0} was cancelled before it had stored its rows, and the wallet has paid others since, perhaps \
         in their place. Only if these rows are still owed, add --again"
    )]
    MayBeReplaced(Name),
    #[error(
        "release 0.2.0 may have paid only a part of a file, and did not record its id. This may be that file, \
         corrected. Finish that one first, with its own file and --id. Only if these rows are new, add --again, \
         or pass --waive-old-records once"
    )]
    HalfPaidFile,
    #[error(
        "the id {0:?} is a single payment's, which has paid or can no longer be stopped; see `history`"
    )]
    SinglePayment(String),
    #[error(
        "{} of its rows would be paid a second time:\n{rows}\n{}",
        .rows.len(),
        if *.is_begun {
            "Leave them out of the whole file, and give that with --amend. Only if they are owed once \
             more, add --again"
        } else {
            "To finish, correct or look at a payout, give its own --id. Only if these rows are owed once \
             more, give a new --id and --again"
        }
    )]
    Repeats { rows: Problems, is_begun: bool },
    #[error(
        "{} of its rows {} pay a request a second time:\n{rows}\nLeave them out{}. Only if they are \
         still owed, add --again",
        .rows.len(),
        if *.is_certain { "would" } else { "may" },
        if *.is_begun { " of the whole file, and give that with --amend" } else { "" }
    )]
    PaidRequests { rows: Problems, is_begun: bool, is_certain: bool },
    #[error(
        "{} of its rows come too late:\n{rows}\nAsk for new requests{}",
        .rows.len(),
        if *.is_begun { ", and give the whole file with those and --amend" } else { "" }
    )]
    Expired { rows: Problems, is_begun: bool },
    #[error(
        "a stalled cell holds part of what an earlier release recorded for this wallet, where these \
         rows may be booked or paid. Wait for it to reopen. Only if you know from your own records \
         that no payout there has them, pass --waive-old-records once"
    )]
    UnreadPages,
    #[error(
        "an earlier release made a payment from this wallet, and was killed before it had recorded to \
         whom. It may have paid these rows. Run `sync` in its folder, or repeat its payout with the \
         same file and --id. Or look at the amounts that `history` shows with no recipient, and only \
         if these rows are new, pass --waive-old-records once"
    )]
    LostPlans,
    #[error(
        "the unpaid rows need {needed} tokens, but the wallet has {funds}; add funds and run it again"
    )]
    Insufficient { needed: Amount, funds: Amount },
    #[error(
        "the unpaid rows need {needed} tokens, but only {at_hand} are spendable until an earlier \
         payment ends; add funds, or run it again later"
    )]
    ChangeIsOut { needed: Amount, at_hand: Amount },
    #[error(
        "the unpaid rows need {needed} tokens, but the wallet has {funds}, and {frozen} more that are \
         frozen in a stalled cell; run it again once that has reopened, or add funds"
    )]
    Frozen { needed: Amount, funds: Amount, frozen: Amount },
    #[error(
        "the unpaid rows need {needed} tokens, but the payments that wait in this wallet leave only \
         {left}; add funds, or `cancel` what `history` shows as waiting"
    )]
    Promised { needed: Amount, left: Amount },
}
