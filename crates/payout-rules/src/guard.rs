//! Rows that may repeat a payment. A row is refused if its address:
//!
//! 1. is in an unpaid item of another payout;
//! 2. was paid by another payout, with this amount or memo, or at all if this one was given no id;
//! 3. was paid by a payout whose user may not know that;
//! 4. was paid in any way while this id was held;
//! 5. gains a row by an amendment, unless the payout never had it;
//! 6. is in a committed item with this memo, or with this amount if the row has no memo.
//!
//! `--again` lifts all but the first and the last. Rules 2 to 4 and 6 ignore the payouts that this one
//! [follows](crate::calendar::Calendar::followed).

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::calendar::Calendar;
use crate::objection::{Objection, Refusal, Subject, refuse};
use crate::past::{Dealing, Item, Past, Place, Single, State, Summary};
use crate::plan::Ask;
use crate::requests;
use crate::rows::{File, Mark, Payee, Request, Row};

/// A row or an item that would be paid.
#[derive(Clone, Copy)]
pub struct Due<'a> {
    pub mark: Mark,
    pub request: Option<Request>,
    pub row: Option<&'a Row>,
    pub novelty: Novelty,
}

/// Which rules have yet to judge a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Novelty {
    Added,
    /// An earlier release booked it, and a file now says what it is.
    Supplied,
    /// It was judged as it was added, and its payout is being opened.
    Held,
}

impl<'a> Due<'a> {
    pub fn of(row: &'a Row, novelty: Novelty) -> Self {
        Due { mark: row.mark(), request: row.request, row: Some(row), novelty }
    }

    pub fn subject(&self) -> Subject {
        self.row.map_or(Subject::Item(self.mark), |it| Subject::Line(it.line))
    }
}

/// One check of one payout.
pub struct Guard<'a, P> {
    pub past: &'a P,
    pub own: &'a Summary,
    pub followed: HashSet<u32>,
    pub last_month: Option<Place>,
    again: bool,
    others: HashMap<u32, &'a Summary>,
}

impl<'a, P: Past> Guard<'a, P> {
    pub fn new(past: &'a P, ask: &Ask, own: &'a Summary, payouts: &'a [Summary]) -> Self {
        let others = payouts.iter().filter(|it| it.name != own.name && it.items > 0);
        let others = others.map(|it| (it.number, it)).collect();
        let calendar = Calendar::new(&own.name, payouts);
        let (followed, last_month) = (calendar.followed(), calendar.last_month());
        Guard { past, own, followed, last_month, again: ask.again, others }
    }

    /// The payout has these `items`, and is to match the `file`.
    pub fn check(
        &self,
        due: &[Due],
        items: &[Item],
        file: Option<&File>,
    ) -> Result<(), Refusal<P::Error>> {
        let due = &self.with_dropped_requests(due).map_err(Refusal::Past)?;
        let mut by_payee = BTreeMap::<_, Vec<_>>::new();
        due.iter().for_each(|it| by_payee.entry(it.mark.payee).or_default().push(it));
        let singles = self.singles(due).map_err(Refusal::Past)?;
        let gainers = file.map(|file| gainers(file, items)).unwrap_or_default();
        // Years of finished months need not be read.
        let bearing =
            self.others.values().filter(|it| it.unpaid > 0 || self.is_compared(it.number));
        let from = bearing.map(|it| it.number).min();

        let (mut owed, mut repeats) = (Vec::new(), Vec::new());
        for (payee, due) in &by_payee {
            let dealings = from.map(|from| self.past.dealings(payee, from)).transpose();
            let dealings = dealings.map_err(Refusal::Past)?.unwrap_or_default();
            let singles = singles.get(payee).map_or(&[][..], Vec::as_slice);
            let account = Account::new(self, &dealings, singles);
            for it in due {
                if let Some(other) = account.owed_by.filter(|_| it.novelty != Novelty::Held) {
                    owed.push((it.subject(), owed_problem(other)));
                }
                let gain = || {
                    let is_gain = it.novelty == Novelty::Added && gainers.contains(payee);
                    is_gain.then(|| "its address would gain a row in this payout".to_owned())
                };
                let problem = self.repeat(it, &account).or_else(gain);
                repeats.extend(problem.map(|problem| (it.subject(), problem)));
            }
        }
        refuse(self.past, owed, |rows| Objection::Owed { rows })?;
        self.check_committed(due, items)?;
        if self.again {
            return Ok(());
        }
        let is_begun = self.own.born.is_some();
        refuse(self.past, repeats, |rows| Objection::Repeats { rows, is_begun })?;
        file.map_or(Ok(()), |file| requests::check(self, due, file, &singles))
    }

    /// Rule 6. Its user sees such an item unpaid, perhaps for months, and it may be paid at any time.
    fn check_committed(&self, due: &[Due], items: &[Item]) -> Result<(), Refusal<P::Error>> {
        let added = Vec::from_iter(due.iter().filter(|it| it.novelty == Novelty::Added));
        let (mut by_amount, mut by_memo) = (HashMap::new(), HashMap::new());
        let mut note = |payout: &'a Summary, items: &[Item]| {
            for Item { mark, .. } in items.iter().filter(|it| it.state == State::Committed) {
                by_amount.insert((mark.payee, mark.units), payout);
                by_memo.insert((mark.payee, mark.memo), payout);
            }
        };
        note(self.own, items);
        for other in self.others.values().filter(|it| !it.is_reported && !added.is_empty()) {
            if !self.followed.contains(&other.number) {
                note(other, &self.past.items(other.number).map_err(Refusal::Past)?);
            }
        }
        let problems = added.into_iter().filter_map(|it| {
            let other = match it.mark.has_memo() {
                true => by_memo.get(&(it.mark.payee, it.mark.memo)),
                false => by_amount.get(&(it.mark.payee, it.mark.units)),
            };
            Some((it.subject(), format!("a like row is committed in {}", other?.name)))
        });
        refuse(self.past, problems, |rows| Objection::Committed { rows })
    }

    /// A row is dropped so that its request can be sent. If it comes back bare, it is still that request.
    fn with_dropped_requests<'f>(&self, due: &[Due<'f>]) -> Result<Vec<Due<'f>>, P::Error> {
        let mut dropped = HashMap::new();
        for other in self.others.values().filter(|it| it.was_stopped && self.is_compared(it.number))
        {
            let items = self.past.items(other.number)?.into_iter();
            let items = items.filter(|it| it.state == State::Dropped);
            dropped.extend(items.filter_map(|it| Some((it.mark, it.request?))));
        }
        let recall =
            |it: &Due<'f>| Due { request: it.request.or(dropped.get(&it.mark).copied()), ..*it };
        Ok(due.iter().map(recall).collect())
    }

    fn is_compared(&self, payout: u32) -> bool {
        !self.again && !self.followed.contains(&payout)
    }

    fn singles(&self, due: &[Due]) -> Result<HashMap<Payee, Vec<Single>>, P::Error> {
        let is_held = self.own.held_since.is_some();
        let wanted = due.iter().filter(|it| is_held || requests::may_be_request(it));
        let payees = HashSet::from_iter(wanted.map(|it| it.mark.payee));
        let mut singles = HashMap::<_, Vec<_>>::new();
        if !payees.is_empty() && !self.again {
            for single in self.past.singles(&payees)? {
                singles.entry(single.mark.payee).or_default().push(single);
            }
        }
        Ok(singles)
    }

    /// Rules 2 to 4.
    fn repeat(&self, due: &Due, account: &Account) -> Option<String> {
        let is_old = due.novelty == Novelty::Supplied && self.own.is_from_archive;
        let is_unjudged = due.novelty == Novelty::Added || is_old;
        let alike = || account.alike(due.mark);
        let unnamed = || account.latest.filter(|_| !self.own.name.is_given()).map(address_paid);
        // A takeover of release 0.3.0 closed nothing.
        let overtaken = || account.youngest.filter(|it| is_old && it.born > self.own.born);
        let judge = || {
            let found = alike().or_else(unnamed).or_else(|| account.doubt(due.mark));
            found.or_else(|| overtaken().map(address_paid))
        };
        is_unjudged.then(judge).flatten().or_else(|| account.paid_since(self.own.held_since?))
    }
}

fn owed_problem(other: &Summary) -> String {
    match other.held_since {
        Some(_) => format!("its address is in {}, which was cancelled or is held", other.name),
        None => format!("its address is still to be paid by {}", other.name),
    }
}

fn address_paid(other: &Summary) -> String {
    format!("its address was paid by {}", other.name)
}

/// Rule 5: the addresses that the payout has had, and that the file has on more rows.
fn gainers(file: &File, items: &[Item]) -> HashSet<Payee> {
    let mut room = HashMap::<_, i64>::new();
    for item in items {
        *room.entry(item.mark.payee).or_default() += i64::from(item.state != State::Dropped);
    }
    for (mark, _) in file.rows() {
        room.entry(mark.payee).and_modify(|it| *it -= 1);
    }
    room.into_iter().filter(|(_, room)| *room < 0).map(|(payee, _)| payee).collect()
}

/// What others have paid to one address, arranged so that each row takes the same short time.
#[derive(Default)]
struct Account<'a> {
    owed_by: Option<&'a Summary>,
    by_mark: HashMap<Mark, &'a Summary>,
    by_amount: HashMap<u64, &'a Summary>,
    by_memo: HashMap<[u8; 4], &'a Summary>,
    /// The last payout to pay it, and when.
    latest: Option<&'a Summary>,
    latest_at: Option<Place>,
    /// Of those that have paid it, the last to begin.
    youngest: Option<&'a Summary>,
    /// One whose user may not know that it has paid.
    doubtful: Option<&'a Summary>,
    /// One of those that no memo can tell from a new payment.
    very_doubtful: Option<&'a Summary>,
    last_single: Option<Place>,
}

impl<'a> Account<'a> {
    fn new<P: Past>(guard: &Guard<'a, P>, dealings: &[Dealing], singles: &[Single]) -> Self {
        let last_single = singles.iter().map(|it| it.at).max();
        let (mut account, mut paid) = (Account { last_single, ..Account::default() }, Vec::new());
        for dealing in dealings {
            let Some(other) = guard.others.get(&dealing.payout).copied() else { continue };
            match dealing.committed {
                None => account.owed_by = Some(other),
                Some(at) if guard.is_compared(other.number) => paid.push((at, other, dealing.mark)),
                Some(_) => {}
            }
        }
        paid.sort_by_key(|(at, other, _)| (*at, other.born));
        (account.latest_at, account.latest) = paid.last().map(|it| (it.0, it.1)).unzip();
        account.youngest = paid.iter().map(|it| it.1).max_by_key(|it| it.born);
        for (_, other, mark) in paid {
            account.by_mark.insert(mark, other);
            account.by_amount.insert(mark.units, other);
            account.by_memo.extend(mark.has_memo().then_some((mark.memo, other)));
            if other.was_stopped || !other.is_reported {
                account.doubtful = Some(other);
                if !mark.has_memo() || account.latest.is_some_and(|it| it.number == other.number) {
                    account.very_doubtful = Some(other);
                }
            }
        }
        account
    }

    /// Rule 2.
    fn alike(&self, mark: Mark) -> Option<String> {
        let likenesses = [
            (self.by_mark.get(&mark), ""),
            (self.by_amount.get(&mark.units), " with another memo"),
            (self.by_memo.get(&mark.memo), " with another amount"),
        ];
        let (other, but) = likenesses.into_iter().find_map(|(it, but)| Some((it?, but)))?;
        Some(format!("the same row{but} was paid by {}", other.name))
    }

    /// Rule 3. Its user may be correcting a row, and not know that it has gone through.
    fn doubt(&self, mark: Mark) -> Option<String> {
        let other = if mark.has_memo() { self.very_doubtful } else { self.doubtful }?;
        let why = match other.was_stopped {
            true => "which was cancelled or corrected",
            false => "which no run has shown to be finished",
        };
        Some(format!("{}, {why}", address_paid(other)))
    }

    /// Rule 4.
    fn paid_since(&self, held: Place) -> Option<String> {
        let by = match self.latest.filter(|_| self.latest_at > Some(held)) {
            Some(other) => other.name.to_string(),
            None if self.last_single > Some(held) => "a single payment".to_owned(),
            None => return None,
        };
        Some(format!("its address was paid by {by} since this payout was cancelled or held"))
    }
}
