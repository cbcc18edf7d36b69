//! Why a payout pays nothing.

use std::fmt;

use thistle_money::Amount;

use super::rows::{MAX_NAME_BYTES, Name};

const MAX_PROBLEMS_SHOWN: usize = 20;

/// What is wrong with some rows, by their lines. It is shown as a list of the first few.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problems(Vec<(u64, String)>);

impl Problems {
    /// In any order.
    pub fn of(problems: impl IntoIterator<Item = (u64, String)>) -> Problems {
        let mut problems = Vec::from_iter(problems);
        problems.sort_unstable();
        Problems(problems)
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn refuse(self, because: impl FnOnce(Self) -> Objection) -> Result<(), Objection> {
        if self.is_empty() { Ok(()) } else { Err(because(self)) }
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self.0.iter().take(MAX_PROBLEMS_SHOWN);
        let lines: Vec<_> =
            shown.map(|(line, problem)| format!("  row {line}: {problem}")).collect();
        formatter.write_str(&lines.join("\n"))
    }
}

/// Why a run books and pays nothing. Each says what to do next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Objection {
    #[error("--id is at most {MAX_NAME_BYTES} bytes")]
    LongName,
    #[error("no row of this file is part of {0}; give the file and the --id that were paid")]
    NoRowBooked(Name),
    #[error(
        "{0} was taken over, and pays no more. --status lists the rows that it left unpaid. If the \
         takeover dropped some that are still owed, pay those from a file of their own, with a new --id"
    )]
    TakenOver(Name),
    #[error(
        "{0} is unfinished: it was cancelled after this run began, or at another copy of the wallet. \
         Only if its rows are still owed, run the same command again: that pays them, and no row twice"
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
        "{payout} is unfinished, and unpaid rows were changed or removed:\n{changes}\n{} put the rows \
         that --dry-run does not show as paid in a file of their own, correct them, and pay it with a \
         new --id and --ignore-unfinished",
        if *.is_cancelled {
            "It was cancelled, and the file as it was would pay it after all. To correct it,"
        } else {
            "If they are still owed, finish it with the file as it was. Or"
        }
    )]
    UnpaidRowsChanged { payout: Name, changes: String, is_cancelled: bool },
    #[error(
        "{} of its rows differ from those of {payout}:\n{rows}\nWhat is paid cannot be changed, and rows can be \
         added only to the whole file. Pay a difference, or another payout, from a file of its own \
         with a new --id",
        .rows.len()
    )]
    Edited { payout: Name, rows: Problems },
    #[error(
        "{} of its rows are those of another file, paid with Thistle 0.2.0 or earlier:\n{rows}\nThis file \
         may continue that one, or be a new payout. If these rows are not owed again, leave them out. \
         If they are, give a new --id and --again",
        .rows.len()
    )]
    OfAnOldFile { rows: Problems },
    #[error("{} of its rows come too late:\n{rows}\nAsk for new requests", .rows.len())]
    Expired { rows: Problems },
    #[error(
        "{} of its rows would be paid a second time:\n{rows}\n{}",
        .rows.len(),
        repeat_advice(*.is_begun, *.may_be_cancelled)
    )]
    Repeats { rows: Problems, is_begun: bool, may_be_cancelled: bool },
    #[error(
        "{} of its rows belong to a payout that is unfinished:\n{rows}\n{}",
        .rows.len(),
        if *.is_cancelled {
            "A cancelled payout pays after all if it is run again. Pass --ignore-unfinished to end it \
             for good"
        } else {
            "If it is still owed, finish that one first, with its file and its --id. If not, or if it \
             was cancelled, pass --ignore-unfinished to end it for good"
        }
    )]
    Unfinished { rows: Problems, is_cancelled: bool },
    #[error(
        "{} of its rows may correct rows that would not be closed:\n{rows}\n{doubt}. Only if these \
         rows correct none, add --again",
        .rows.len()
    )]
    MayCorrect { rows: Problems, doubt: Doubt },
    #[error(
        "{} of its rows {} pay a request a second time:\n{rows}\n{}. Only if they are still owed, \
         add --again",
        .rows.len(),
        if *.is_certain { "would" } else { "may" },
        if *.are_booked {
            "To leave them out, `cancel` the payout, put the other rows that --dry-run does not show as \
             paid in a file of their own, and pay it with a new --id and --ignore-unfinished"
        } else {
            "Leave them out"
        }
    )]
    PaidRequests { rows: Problems, are_booked: bool, is_certain: bool },
    #[error(
        "a payout of Thistle 0.2.0 or earlier is unfinished, and {rows} of its rows wait in this folder, \
         as `history` shows. If they are still owed, finish that one first, with its file and its --id. \
         If not, pass --ignore-unfinished to drop them"
    )]
    OldPayoutWaits { rows: usize },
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

/// Why a takeover pays no row that it has changed or added.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Doubt {
    #[error("Rows may be paid by {0}, whose end a stalled cell hides. Wait for that to reopen")]
    Silent(Name),
    #[error(
        "Some rows of {0} are paid, and no run has shown them so. To correct it, `cancel` it, list \
         it anew with --dry-run, and keep just the rows that are neither paid nor committed"
    )]
    Unreported(Name),
    #[error(
        "It would close {closed} unpaid rows, and has {rows}. To change any it must have one for each, \
         so put back those that were dropped, and pay new ones from a file of their own"
    )]
    Miscounted { rows: usize, closed: usize },
    #[error(
        "Some rows are paid, and these cannot be told from one of those with a new address or memo. \
         Leave them out, and pay those that --dry-run lists as unpaid from a file of their own"
    )]
    Moved,
    #[error(
        "--ignore-unfinished would not end {0}, which is unfinished: no row shares an address, an \
         amount or a memo with its unpaid ones. If these rows replace it, first `cancel` its --id. Then \
         pay them without the option"
    )]
    Spared(Name),
    #[error(
        "There is nothing to take over, and {0} has paid rows with such an address, amount or memo. Look at \
         that payout, and if these rows are new, pay them without --ignore-unfinished"
    )]
    Finished(Name),
    #[error(
        "They may be meant for {0}, which has paid all its rows, while the rows that would be closed are \
         another payout's. Look at both with --status"
    )]
    Astray(Name),
}

fn repeat_advice(is_begun: bool, may_be_cancelled: bool) -> &'static str {
    match (is_begun, may_be_cancelled) {
        (true, _) => "This payout is begun. If it is meant to pay them once more, add --again",
        (_, true) => {
            "To look at that payout, give its --id and --status. To pay these rows once more, give a \
             new --id and --again"
        }
        _ => {
            "To finish or look at that payout, give its --id. To pay these rows once more, give a new \
             --id and --again"
        }
    }
}
