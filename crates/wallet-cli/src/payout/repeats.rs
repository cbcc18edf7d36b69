//! Refusing a plan that may pay somebody a second time for the same thing.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use thistle_money::Amount;

use super::others::{Other, Others};
use super::plan::{Batch, File, Plan};
use super::register::{Mark, Name, Past};
use super::sheet::{Row, list_problems};

/// The least that a row can share with a paid one.
const ADDRESS: &str = "its address";
const ANOTHER_ADDRESS: &str = "the same row with another address";

/// What the user has said is meant.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Leave {
    /// Pay rows that another payout has paid too. Next month's --id needs no such leave
    #[arg(long, requires = "id")]
    pub again: bool,
    /// Take over any unfinished payout whose unpaid rows share an address, an amount or a memo with these: it ends for good
    #[arg(long)]
    pub ignore_unfinished: bool,
}

/// Checks every row that the plan would pay, in every run. Returns the open ids of the payouts that it
/// has leave to take over: they must be closed first, and the plan checked again.
pub fn check(file: &File, plan: &Plan, past: &Past, leave: Leave) -> Result<BTreeSet<String>> {
    if plan.is_taken_over(past) {
        bail!(taken_over(&plan.payout));
    }
    let others = Others::new(file, plan, past);
    ensure_one_payout(file, plan, past, &others)?;
    ensure_unpaid_rows_stand(file, plan, past)?;
    refuse(
        edited_rows(file, plan),
        &format!("differ from those of {}", plan.payout),
        "What is paid cannot be changed. Pay a difference, or another payout, from a file of its \
         own with a new --id",
    )?;
    let is_begun = plan.batches.iter().any(|it| it.place.is_some() && file.brought(&it.booking));
    if !is_begun {
        ensure_no_old_payout_continues(plan, past)?;
    }
    if plan.has_new_rows() && plan.extends_another(file) {
        ensure_name_may_be_shared(plan, past)?;
    }
    let due = Due::new(plan, past);
    // A takeover may correct an address too. Its closing is done before it books.
    let is_takeover = leave.ignore_unfinished && !is_begun;
    let amounts: HashSet<_> = due.rows().map(|(mark, _)| mark.units).collect();
    let memos: HashSet<_> = due.rows().map(|(mark, _)| mark.memo).collect();
    let is_alike =
        |it: Mark| amounts.contains(&it.units) || (it.has_memo() && memos.contains(&it.memo));
    let (mut unfinished, mut rivals) = (BTreeMap::new(), BTreeSet::new());
    let mut meets_cancelled = false;
    for other in &others.all {
        let awaited: HashSet<_> = other.rows(|id| past.is_open(id)).map(|it| it.payee).collect();
        let mut rows = awaited.iter().flat_map(|payee| due.to(payee)).peekable();
        if rows.peek().is_some() || (is_takeover && other.rows(|id| past.is_open(id)).any(is_alike))
        {
            rivals.extend(
                other.bookings.iter().map(|it| &it.id).filter(|id| past.is_open(id)).cloned(),
            );
        }
        let problem = match past.cancelled.contains(other.name) {
            true => format!("its address is in {}, which was cancelled", other.name),
            false => format!("its address is still to be paid by {}", other.name),
        };
        meets_cancelled |= rows.peek().is_some() && past.cancelled.contains(other.name);
        unfinished.extend(rows.map(|(_, row)| (row.line, problem.clone())));
    }
    if !leave.again {
        let advice = match is_begun {
            true => "This payout is begun. If it is meant to pay them once more, add --again",
            false if !past.cancelled.is_empty() => {
                "To look at that payout, give its --id and --status. To pay these rows once more, \
                 give a new --id and --again"
            }
            false => {
                "To finish or look at that payout, give its --id. To pay these rows once more, \
                 give a new --id and --again"
            }
        };
        refuse(
            due.repeats(&others, &rivals, leave, is_takeover),
            "would be paid a second time",
            advice,
        )?;
    }
    ensure_no_hidden_row_changes(plan, past, &others)?;
    if !leave.ignore_unfinished {
        let advice = match meets_cancelled {
            true => {
                "A cancelled payout pays after all if it is run again. Pass --ignore-unfinished to \
                 end it for good"
            }
            false => {
                "If it is still owed, finish that one first, with its file and its --id. If not, or \
                 if it was cancelled, pass --ignore-unfinished to end it for good"
            }
        };
        refuse(unfinished, "belong to a payout that is unfinished", advice)?;
        ensure!(
            !past.end.may_be_hidden || plan.to_register(past).is_empty(),
            "a stalled cell holds part of this wallet's archive, where another copy may have booked \
             a payout that is unfinished. Finish any such payout in that copy, and then pass \
             --ignore-unfinished. Later payouts will not need it"
        );
    }
    if is_takeover && !leave.again {
        ensure_takeover_spares_no_target(&due, &others, &rivals)?;
    }
    if !leave.again && !is_begun {
        ensure_none_untold(plan, past)?;
    }
    ensure!(
        // One place for its booking, and one for the record of its payments.
        leave.again || past.end.unread_places < 2 || plan.to_register(past).is_empty(),
        "a stalled cell holds so much of this wallet's archive that a whole payout may be hidden, \
         and may have paid these rows. Wait for it to reopen. Or, if you know that they are unpaid, \
         give an --id and add --again"
    );
    Ok(rivals)
}

/// What to do while a stall keeps a file from its `--id`. A file takes the name before it books, so an
/// earlier one may have left nothing else behind.
pub const WITHOUT_THE_NAME: &str = "Run this again when the stall has ended, or take two steps. An \
    earlier file may have stopped before it paid anything: if its rows are owed, first finish it as it \
    was, with its --id. Once that has succeeded, pay only the rows that no earlier file had, from a file \
    of their own with a new --id";

/// A second file of one name tells its new rows from the first file's only by the bookings, so it must
/// have read them all. No option waives this.
pub fn ensure_name_may_be_shared(plan: &Plan, past: &Past) -> Result<()> {
    ensure!(
        past.after_gaps.is_none(),
        "{} was begun with another file, and a stalled cell holds part of this wallet's archive, where \
         any of these rows may be booked. {WITHOUT_THE_NAME}",
        plan.payout
    );
    Ok(())
}

pub fn taken_over(payout: &Name) -> String {
    format!(
        "{payout} was taken over, and pays no more. --status lists the rows that it left unpaid. If \
         they are still owed, pay them from a file of their own, with a new --id and \
         --ignore-unfinished"
    )
}

fn refuse(
    problems: impl IntoIterator<Item = (u64, String)>,
    what: &str,
    advice: &str,
) -> Result<()> {
    let problems = Vec::from_iter(problems);
    match problems.len() {
        0 => Ok(()),
        count => bail!("{count} of its rows {what}:\n{}\n{advice}", list_problems(problems)),
    }
}

/// Refuses where the batches of this name may be those of an earlier payout, which would pass for ours.
fn ensure_one_payout(file: &File, plan: &Plan, past: &Past, others: &Others) -> Result<()> {
    let booked = plan.batches.iter().filter(|batch| batch.place.is_some());
    if let Some(began) = booked.clone().filter_map(|batch| batch.place).min()
        && booked.clone().all(|it| it.is_paid)
    {
        let have_passed = others.have_passed(&plan.payout, began);
        let since = match have_passed {
            Some(_) => "later months have been paid since",
            None => "a stalled cell hides whether later months have followed it",
        };
        ensure!(
            have_passed == Some(false),
            "{} is finished, and {since}. Its name has no year, so this may be next year's. For \
             that, give an --id with the year, and --again. To look at the old one, pass --status",
            plan.payout
        );
    }
    let unregistered = booked.map(|it| &it.booking).filter(|it| past.unregistered.contains(&it.id));
    let (own, foreign): (Vec<_>, Vec<_>) = unregistered.partition(|it| file.brought(it));
    ensure!(
        foreign.is_empty() || (own.is_empty() && past.marked != Some(file.digest)),
        "a stalled cell holds part of this wallet's archive, so this payout cannot be told from an \
         earlier one of its name until the cell reopens"
    );
    Ok(())
}

/// To release 0.2.0 each file was a payout of its own, and one that it began may have left no trace.
fn ensure_no_old_payout_continues(plan: &Plan, past: &Past) -> Result<()> {
    let old = plan.batches.iter().filter(|it| it.place.is_some_and(|place| place < past.undated));
    let problem = |(_, row): (Mark, &Row)| (row.line, format!("it was paid by {}", plan.payout));
    refuse(
        old.flat_map(Batch::present).map(problem).collect::<BTreeMap<_, _>>(),
        "are those of another file, paid with Thistle 0.2.0 or earlier or booked in a stalled cell",
        "This file may continue that one, or be a new payout. If these rows are not owed again, \
         leave them out. If they are, give a new --id and --again",
    )
}

/// A payout's name is on its page. So beside an unread place, batches with no name may be its own: late
/// rows if it had begun by then, or else a part of its first file. A whole one would have been recognised.
/// Neither `--again` nor a month's name waives this. Nor does a claim to the name: 0.3.0 made none.
fn ensure_no_hidden_row_changes(plan: &Plan, past: &Past, others: &Others) -> Result<()> {
    let Some(after_gaps) = past.after_gaps else { return Ok(()) };
    let had_begun = plan.batches.iter().any(|it| it.place.is_some_and(|at| at < after_gaps));
    let may_be_ours = |it: &&Other| match it.name {
        Name::Forgotten(digest) => had_begun || !it.is_whole_file(*digest),
        _ => false,
    };
    let new = plan.batches.iter().filter(|it| it.place.is_none()).flat_map(Batch::present);
    let hidden = others.all.iter().filter(may_be_ours).flat_map(|it| it.rows(|_| true));
    let (payees, amounts): (HashSet<_>, HashSet<_>) = hidden.map(|it| (it.payee, it.units)).unzip();
    let alike = new.filter(|(it, _)| payees.contains(&it.payee) || amounts.contains(&it.units));
    let problem = "its address or its amount was paid by a batch whose --id is not known";
    refuse(
        alike.map(|(_, row)| (row.line, problem.to_owned())),
        &format!("may change rows of {} that are booked in a stalled cell", plan.payout),
        "What is paid cannot be changed. If `history` shows that these rows are still owed, pay them \
         from a file of their own, with a new --id and --again. If that is refused too, an earlier \
         file may be paid in part: finish it as it was, with its --id, or wait for the cell to reopen, \
         or pay these rows with `send`",
    )
}

/// A row that corrects every cell of another shares nothing with it, and would be paid beside it. So
/// while a payout is spared, each row must stand for one that the takeover ends.
fn ensure_takeover_spares_no_target(
    due: &Due,
    others: &Others,
    rivals: &BTreeSet<String>,
) -> Result<()> {
    let is_ended = |id: &String| rivals.contains(id) || due.past.just_ended.contains(id);
    let is_spared = |id: &String| due.past.is_open(id) && !rivals.contains(id);
    let Some(spared) = others.all.iter().rfind(|it| it.rows(is_spared).next().is_some()) else {
        return Ok(());
    };
    let mut ended: Vec<Mark> = others.all.iter().flat_map(|it| it.rows(is_ended)).collect();
    let mut rows: Vec<_> = due.rows().collect();
    rows.sort_by_key(|(_, row)| row.line);
    cross_off(&mut rows, &mut ended, |mark| mark);
    cross_off(&mut rows, &mut ended, |mark| mark.payee);
    cross_off(&mut rows, &mut ended, |mark| mark.units);
    ended.retain(|mark| mark.has_memo());
    cross_off(&mut rows, &mut ended, |mark| mark.memo);
    let problem = "it stands for no row that would be ended";
    refuse(
        rows.into_iter().map(|(_, row)| (row.line, problem.to_owned())),
        "may correct a payout that is not taken over",
        &format!(
            "--ignore-unfinished would not end {}, which is unfinished: no row shares an address, an \
             amount or a memo with its unpaid ones. If these rows replace it, first `cancel` its \
             --id, or the ids that `history` shows as waiting, and pay them from a file of their own \
             without the option. If both are owed, pay them so too, or add --again",
            spared.name
        ),
    )
}

/// How many there are of each.
struct Tally<T>(HashMap<T, usize>);

impl<T: Eq + std::hash::Hash> Tally<T> {
    fn of(items: impl Iterator<Item = T>) -> Self {
        let mut counts = HashMap::new();
        items.for_each(|item| *counts.entry(item).or_default() += 1);
        Tally(counts)
    }

    /// Crosses one off, if there is one.
    fn take(&mut self, item: &T) -> bool {
        self.0.get_mut(item).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}

/// Removes the pairs of a row and a mark that have the same `key`, one for one.
fn cross_off<K: Eq + std::hash::Hash>(
    rows: &mut Vec<(Mark, &Row)>,
    marks: &mut Vec<Mark>,
    key: impl Fn(Mark) -> K,
) {
    let mut of_rows = Tally::of(rows.iter().map(|(mark, _)| key(*mark)));
    let mut of_marks = Tally::of(marks.iter().map(|mark| key(*mark)));
    rows.retain(|(mark, _)| !of_marks.take(&key(*mark)));
    marks.retain(|mark| !of_rows.take(&key(*mark)));
}

/// All of a row but its address.
fn terms(mark: Mark) -> (u64, [u8; 4]) {
    (mark.units, mark.memo)
}

/// The rows that a plan has yet to pay.
struct Due<'a> {
    by_payee: HashMap<[u8; 12], Vec<(Mark, &'a Row)>>,
    plan: &'a Plan<'a>,
    past: &'a Past,
}

impl<'a> Due<'a> {
    fn new(plan: &'a Plan, past: &'a Past) -> Self {
        let mut by_payee: HashMap<_, Vec<_>> = HashMap::new();
        for row in plan.batches.iter().filter(|it| !it.is_paid).flat_map(Batch::present) {
            by_payee.entry(row.0.payee).or_default().push(row);
        }
        Due { by_payee, plan, past }
    }

    fn rows(&self) -> impl Iterator<Item = (Mark, &'a Row)> {
        self.by_payee.values().flatten().copied()
    }

    fn to(&self, payee: &[u8; 12]) -> impl Iterator<Item = (Mark, &'a Row)> + use<'_, 'a> {
        self.by_payee.get(payee).into_iter().flatten().copied()
    }

    /// The plan's other rows, also those that were cut from the file.
    fn done(&self) -> impl Iterator<Item = Mark> {
        let paid = self.plan.batches.iter().filter(|it| it.is_paid);
        paid.flat_map(|it| it.booking.rows.iter().map(|(mark, _)| *mark))
    }

    /// The rows that another payout may have paid, if the `rivals` are closed unpaid.
    fn repeats(
        &self,
        others: &Others,
        rivals: &BTreeSet<String>,
        leave: Leave,
        is_takeover: bool,
    ) -> BTreeMap<u64, String> {
        let is_ended = |id: &String| rivals.contains(id) || self.past.closed.contains(id);
        let mut excuses = vec![(others.followed_by(&self.plan.payout), None)];
        let ended = others.all.iter().filter(|it| it.rows(is_ended).next().is_some());
        for ended in ended.filter(|it| !it.is_of_another_month(&self.plan.payout)) {
            let heirs = self.heirs(ended, others, is_ended, leave);
            excuses.push((others.followed_by(ended.name), Some(heirs)));
        }
        // The payout that the user means to take over may have been finished meanwhile.
        let meant = others.latest_with(|it| is_takeover && self.by_payee.contains_key(&it.payee));
        let ours: HashSet<_> = self.rows().map(|(mark, _)| terms(mark)).collect();
        let mistaken = others.latest_with(|it| is_takeover && ours.contains(&terms(it)));
        let mut problems = BTreeMap::new();
        for other in &others.all {
            let lines =
                excuses.iter().filter(|it| it.0.contains(other.name)).map(|it| it.1.as_ref());
            let Some(excused) = lines.collect::<Option<Vec<_>>>() else { continue };
            let found = is_takeover.then(|| self.found_paid_by(other)).into_iter().flatten();
            let moved =
                mistaken.contains(other.name).then(|| self.readdressed(other, others, is_ended));
            let found = found.chain(moved.into_iter().flatten());
            let is_veiled = other.rows(|id| self.past.veiled.contains(id)).next().is_some();
            let alike = self.paid_by(other, is_ended, meant.contains(other.name));
            for (line, shared) in found.chain(self.overtaken_by(other)).chain(alike) {
                let says_less = shared == ADDRESS && problems.contains_key(&line);
                if !says_less && !excused.iter().any(|lines| lines.contains(&line)) {
                    let name = other.name;
                    let problem = match is_veiled {
                        true => format!(
                            "{shared} may be paid by {name}, whose end a stalled cell hides"
                        ),
                        false => format!("{shared} was paid by {name}"),
                    };
                    problems.insert(line, problem);
                }
            }
        }
        problems
    }

    /// The lines that stand in for the rows which `ended` left unpaid, and so are of its month. Each
    /// such row has one heir among all later payouts. Only a takeover may change its amount.
    fn heirs(
        &self,
        ended: &Other,
        others: &Others,
        is_ended: impl Fn(&String) -> bool + Copy,
        leave: Leave,
    ) -> HashSet<u64> {
        let key = |mark: Mark| (mark.payee, mark.memo);
        let unpaid: HashSet<Mark> = ended.rows(is_ended).collect();
        let mut left = Tally::of(ended.rows(is_ended).map(key));
        let later = others.all.iter().filter(|it| self.past.may_be_after(it.began, ended.began));
        for mark in later.flat_map(|it| it.rows(move |id| !is_ended(id))).chain(self.done()) {
            left.take(&key(mark));
        }
        let rows = self.by_payee.values().flatten();
        let rows = rows.filter(|(mark, _)| leave.ignore_unfinished || unpaid.contains(mark));
        rows.filter(|(mark, _)| left.take(&key(*mark))).map(|(_, row)| row.line).collect()
    }

    /// The lines that may correct rows which a takeover has found paid, whatever their memos.
    fn found_paid_by(&self, other: &Other) -> Vec<(u64, &'static str)> {
        let found = || other.rows(|id| self.past.unreported.contains(id));
        let payees: HashSet<_> = found().map(|it| it.payee).collect();
        let paid: HashSet<_> = found().map(terms).collect();
        let mut closed = Tally::of(other.rows(|id| !self.past.paid.contains(id)));
        let problem = |(mark, row): (Mark, &Row)| match payees.contains(&mark.payee) {
            true => Some((row.line, ADDRESS)),
            false => paid.contains(&terms(mark)).then_some((row.line, ANOTHER_ADDRESS)),
        };
        self.rows().filter(|(mark, _)| !closed.take(mark)).filter_map(problem).collect()
    }

    /// The lines that may be rows which `other` has paid, with another address: those that correct no
    /// row which it, or a later one, has left unpaid. Each unpaid row has one correction.
    fn readdressed(
        &self,
        other: &Other,
        others: &Others,
        is_ended: impl Fn(&String) -> bool + Copy,
    ) -> Vec<(u64, &'static str)> {
        let since = others.all.iter().filter(|it| !self.past.may_be_after(other.began, it.began));
        let paid = other.rows(|id| self.past.paid.contains(id));
        let (paid_terms, paid_rows): (HashSet<_>, HashSet<_>) =
            paid.map(|it| (terms(it), it)).unzip();
        let mut unpaid: Vec<Mark> = since.flat_map(|it| it.rows(is_ended)).collect();
        let mut rows: Vec<_> = self.rows().collect();
        rows.sort_by_key(|(_, row)| row.line);
        cross_off(&mut rows, &mut unpaid, |mark| mark);
        // Those are refused as the same rows, unless they are excused.
        rows.retain(|(mark, _)| !paid_rows.contains(mark));
        cross_off(&mut rows, &mut unpaid, |mark| (mark.payee, mark.memo));
        cross_off(&mut rows, &mut unpaid, terms);
        let moved = rows.into_iter().filter(|(mark, _)| paid_terms.contains(&terms(*mark)));
        moved.map(|(_, row)| (row.line, ANOTHER_ADDRESS)).collect()
    }

    /// The booked lines whose addresses `other` has booked and paid since. It took them over, under
    /// release 0.3.0, which closed nothing.
    fn overtaken_by(&self, other: &Other) -> Vec<(u64, &'static str)> {
        let is_older = |it: &&Batch| {
            !it.is_paid && it.place.is_some_and(|at| self.past.may_be_after(other.began, at))
        };
        let mut rows =
            self.plan.batches.iter().filter(is_older).flat_map(Batch::present).peekable();
        if rows.peek().is_none() {
            return Vec::new();
        }
        let paid: HashSet<_> =
            other.rows(|id| self.past.paid.contains(id)).map(|it| it.payee).collect();
        let shared = match other.began < self.past.undated {
            true => "its address, perhaps in a takeover that a stalled cell hides,",
            false => ADDRESS,
        };
        rows.filter(|(it, _)| paid.contains(&it.payee)).map(|(_, it)| (it.line, shared)).collect()
    }

    /// The lines that may be rows which `other` has paid, each with what they share. Equal rows can
    /// only be counted: as many as it left unpaid are not among them.
    fn paid_by(
        &self,
        other: &Other,
        is_ended: impl Fn(&String) -> bool + Copy,
        is_meant: bool,
    ) -> Vec<(u64, &'static str)> {
        let mut paid: HashMap<_, HashSet<Mark>> = HashMap::new();
        for mark in other.rows(|id| self.past.paid.contains(id)) {
            if self.by_payee.contains_key(&mark.payee) {
                paid.entry(mark.payee).or_default().insert(mark);
            }
        }
        let mut unpaid = Tally::of(other.rows(is_ended));
        // Its user may be correcting a row, and not know that it has gone through.
        let is_cut_short = is_meant
            || other.rows(|id| is_ended(id) || self.past.unreported.contains(id)).next().is_some();
        if is_cut_short {
            self.done().for_each(|mark| _ = unpaid.take(&mark));
        }
        let mut lines = Vec::new();
        for (payee, paid) in paid {
            let amounts: HashSet<_> = paid.iter().map(|it| it.units).collect();
            let memos: HashSet<_> = paid.iter().map(|it| it.memo).collect();
            let all_have_memos = paid.iter().all(|it| it.has_memo());
            for (mark, row) in self.to(&payee).filter(|(mark, _)| !unpaid.take(mark)) {
                // Without an `--id` nothing says that a file is a new one.
                let shared = if matches!(self.plan.payout, Name::Unnamed(_)) {
                    ADDRESS
                } else if paid.contains(&mark) {
                    "the same row"
                } else if amounts.contains(&mark.units) {
                    "the same row with another memo"
                } else if mark.has_memo() && memos.contains(&mark.memo) {
                    "the same row with another amount"
                } else if is_cut_short && !(mark.has_memo() && all_have_memos) {
                    ADDRESS
                } else {
                    continue;
                };
                lines.push((row.line, shared));
            }
        }
        lines
    }
}

fn describe_old((mark, line): (Mark, u32)) -> String {
    let place = if line == 0 { "a row".to_owned() } else { format!("row {line}") };
    format!("{place} of the earlier file ({} tokens)", Amount(mark.units))
}

/// A batch pays all its rows or none, and another copy may be paying it now. Nor can a file that lacks
/// a whole batch be trusted: its rows may be just those, and equal to paid ones.
fn ensure_unpaid_rows_stand(file: &File, plan: &Plan, past: &Past) -> Result<()> {
    let mut missing = plan.batches.iter().filter(|it| !it.is_paid).flat_map(Batch::missing);
    let Some(first) = missing.next() else { return Ok(()) };
    let edited = edited_rows(file, plan);
    let changes = match edited.is_empty() {
        true => format!("  {} is gone, and {} more", describe_old(first), missing.count()),
        false => list_problems(edited),
    };
    let advice = match past.cancelled.contains(&plan.payout) {
        true => "It was cancelled, and the file as it was would pay it after all. To correct it,",
        false => "If they are still owed, finish it with the file as it was. Or",
    };
    bail!(
        "{} is unfinished, and unpaid rows were changed or removed:\n{changes}\n{advice} put the \
         rows that --dry-run does not show as paid in a file of their own, correct them, and pay it \
         with a new --id and --ignore-unfinished",
        plan.payout
    )
}

/// A new row is a late addition only if it cannot be a booked row with one cell changed, or a copy.
/// What this very file has booked is the rest of the same rows, from a run that was killed.
fn edited_rows(file: &File, plan: &Plan) -> Vec<(u64, String)> {
    let booked = plan.batches.iter().filter(|it| it.place.is_some() && !file.brought(&it.booking));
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

/// A run of 0.2.0 that was killed, and whose folder is not this one, left only amounts behind.
fn ensure_none_untold(plan: &Plan, past: &Past) -> Result<()> {
    if past.untold.is_empty() {
        return Ok(());
    }
    // What a later release has paid since was weighed against these amounts then.
    let dated = past.bookings[past.undated..].iter().flat_map(|it| &it.rows);
    let known: HashSet<_> = dated.map(|(mark, _)| (mark.payee, mark.units)).collect();
    let new = plan.batches.iter().filter(|it| it.place.is_none()).flat_map(Batch::present);
    let rows: Vec<_> = new.filter(|(it, _)| !known.contains(&(it.payee, it.units))).collect();
    let mut by_amount: HashMap<Amount, Vec<u64>> = HashMap::new();
    rows.iter().for_each(|(_, row)| by_amount.entry(row.amount).or_default().push(row.line));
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
        lines.into_iter().map(|line: u64| (line, cause.to_owned())),
        "may have been paid",
        "Run `sync` in that copy, or repeat its payout with the same file and --id. If these rows \
         are new, give an --id and --again",
    )
}
