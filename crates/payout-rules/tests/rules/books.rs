//! A treasury with no network, whose commands end at once.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;

use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Amount, NetworkId, OneTimeKey, WalletAddress, WalletKeys};
use thistle_payout_rules::{
    self as rules, Ask, Dealing, File, Item, Name, Objection, Past, Payee, Place, Plan, Refusal,
    Request, Row, Single, State, Summary, Wording,
};

pub const FEB: &str = "2027-02";
pub const MAR: &str = "2027-03";
pub const APR: &str = "2027-04";

pub fn address(person: u32) -> WalletAddress {
    WalletKeys::from_seed(&person.to_be_bytes()).view().address(NetworkId(Hash([1; 32])))
}

pub fn row(person: u32, units: u64, memo: &str) -> Row {
    let (address, amount) = (address(person), Amount(units));
    Row {
        line: 0,
        address,
        amount,
        memo: memo.to_owned(),
        request: None,
        counted: Default::default(),
    }
}

/// Four people, who get the same. A file lists them in the order in which they are paid.
pub fn staff(units: u64) -> Vec<Row> {
    let mut rows = Vec::from_iter((1..=4).map(|person| row(person, units, "")));
    rows.sort_by_key(|it| it.address);
    rows
}

pub fn with_memo(rows: &[Row], memo: &str) -> Vec<Row> {
    rows.iter().map(|it| Row { memo: memo.to_owned(), ..it.clone() }).collect()
}

/// The row as a request with its amount and any memo.
pub fn requested(row: Row, expires: Option<u64>) -> Row {
    let request = Request { has_amount: true, has_memo: !row.memo.is_empty(), expires };
    Row { request: Some(request), ..row }
}

pub fn join(parts: &[&[Row]]) -> Vec<Row> {
    parts.concat()
}

fn numbered(rows: &[Row]) -> Vec<Row> {
    (2..).zip(rows).map(|(line, it)| Row { line, ..it.clone() }).collect()
}

pub type Answer = Result<(), Objection>;

/// Asserts that the answer is this objection.
macro_rules! refused {
    ($answer:expr, $variant:ident) => {
        match $answer {
            Err(objection @ thistle_payout_rules::Objection::$variant { .. }) => {
                objection.to_string()
            }
            other => panic!("expected {}, and got {other:?}", stringify!($variant)),
        }
    };
}
pub(crate) use refused;

#[derive(Default)]
pub struct Books {
    pub payouts: Vec<(Summary, Vec<(Item, Place)>)>,
    by_payee: HashMap<Payee, Vec<(u32, usize)>>,
    singles: Vec<Single>,
    place: Place,
    last_rows: Place,
    pub again: bool,
    pub now: u64,
    pub hidden_payouts: usize,
    pub lost_plans: usize,
    pub paid_requests: Vec<String>,
    pub dealings_read: Cell<usize>,
}

impl Past for Books {
    type Error = Infallible;

    fn payouts(&self) -> Result<Vec<Summary>, Infallible> {
        let count = |(summary, items): &(Summary, Vec<(Item, Place)>)| Summary {
            items: items.len() as u32,
            unpaid: items.iter().filter(|it| it.0.state == State::Unpaid).count() as u32,
            ..summary.clone()
        };
        Ok(self.payouts.iter().map(count).collect())
    }

    fn items(&self, payout: u32) -> Result<Vec<Item>, Infallible> {
        Ok(self.payouts[payout as usize].1.iter().map(|it| it.0).collect())
    }

    fn dealings(&self, payee: &Payee, from: u32) -> Result<Vec<Dealing>, Infallible> {
        let mut found = Vec::new();
        for (payout, at) in self.by_payee.get(payee).into_iter().flatten().filter(|it| it.0 >= from)
        {
            let (Item { mark, state, .. }, place) = self.payouts[*payout as usize].1[*at];
            let committed = (state != State::Unpaid).then_some(place);
            found.extend((state != State::Dropped).then_some(Dealing {
                payout: *payout,
                mark,
                committed,
            }));
        }
        self.dealings_read.set(self.dealings_read.get() + found.len());
        Ok(found)
    }

    fn singles(&self, payees: &HashSet<Payee>) -> Result<Vec<Single>, Infallible> {
        Ok(self.singles.iter().filter(|it| payees.contains(&it.mark.payee)).cloned().collect())
    }

    fn last_single(&self) -> Result<Place, Infallible> {
        Ok(self.singles.last().map_or(0, |it| it.at))
    }

    fn last_rows(&self) -> Result<Place, Infallible> {
        Ok(self.last_rows)
    }

    fn has_request_paid(&self, id: &str) -> Result<bool, Infallible> {
        Ok(self.paid_requests.iter().any(|it| it == id))
    }

    fn hidden_payouts(&self) -> Result<usize, Infallible> {
        Ok(self.hidden_payouts)
    }

    fn lost_plans(&self) -> Result<usize, Infallible> {
        Ok(self.lost_plans)
    }
}

fn objection(refusal: Refusal<Infallible>) -> Objection {
    let Refusal::Objection(objection) = refusal;
    objection
}

impl Books {
    fn tick(&mut self) -> Place {
        self.place += 1;
        self.place
    }

    pub fn payout(&mut self, id: &str) -> &mut (Summary, Vec<(Item, Place)>) {
        let at = self.payouts.iter().position(|it| it.0.name.as_str() == id).unwrap_or_else(|| {
            let (name, number) = (Name::new(id).unwrap(), self.payouts.len() as u32);
            self.payouts.push((Summary { name, number, ..Summary::default() }, Vec::new()));
            number as usize
        });
        &mut self.payouts[at]
    }

    fn change(&mut self, id: &str, plan: &Plan) {
        let place = self.tick();
        self.last_rows = if plan.adds.is_empty() { self.last_rows } else { place };
        let (summary, items) = self.payout(id);
        summary.born.get_or_insert(place);
        summary.was_stopped |= !plan.drops.is_empty();
        summary.is_reported &= plan.adds.is_empty();
        plan.drops.iter().for_each(|it| items[*it as usize].0.state = State::Dropped);
        for (number, row) in &plan.supplies {
            let item = &mut items[*number as usize].0;
            (item.wording, item.request) = (Some(Wording::of(row.contents())), row.request);
        }
        let (number, first) = (summary.number, items.len());
        for (at, row) in (first..).zip(&plan.adds) {
            let (mark, request) = (row.mark(), row.request);
            let wording = Some(Wording::of(row.contents()));
            let item = Item { mark, state: State::Unpaid, request, wording };
            self.payouts[number as usize].1.push((item, 0));
            self.by_payee.entry(mark.payee).or_default().push((number, at));
        }
    }

    fn hold(&mut self, id: &str) {
        let place = self.tick();
        self.payout(id).0.held_since.get_or_insert(place);
    }

    /// A run that is killed once it has paid so many rows.
    pub fn begin(
        &mut self,
        id: &str,
        rows: Option<&[Row]>,
        paid: usize,
    ) -> Result<Name, Objection> {
        let rows = rows.map(numbered);
        let file = rows.as_deref().map(File::new);
        let name = file.as_ref().map_or(Name::new(id), |it| it.name(Some(id)))?;
        let ask = Ask { name: &name, again: self.again, now: self.now };
        let plan = rules::run(self, &ask, file.as_ref()).map_err(objection)?;
        self.change(name.as_str(), &plan);
        let place = self.tick();
        let (summary, items) = self.payout(name.as_str());
        summary.held_since = None;
        for (item, at) in items.iter_mut().filter(|it| it.0.state == State::Unpaid).take(paid) {
            (item.state, *at) = (State::Paid, place);
        }
        Ok(name)
    }

    fn finish_with(&mut self, id: &str, rows: Option<&[Row]>) -> Answer {
        let name = self.begin(id, rows, usize::MAX)?;
        self.payout(name.as_str()).0.is_reported = true;
        Ok(())
    }

    pub fn pay(&mut self, id: &str, rows: &[Row]) -> Answer {
        self.finish_with(id, Some(rows))
    }

    pub fn finish(&mut self, id: &str) -> Answer {
        self.finish_with(id, None)
    }

    /// Pays two rows, and is cancelled.
    pub fn half(&mut self, id: &str, rows: &[Row]) {
        self.begin(id, Some(rows), 2).unwrap();
        self.cancel(id);
    }

    /// Gives how many items it drops and adds.
    pub fn amend(&mut self, id: &str, rows: &[Row]) -> Result<(usize, usize), Objection> {
        let (rows, name) = (numbered(rows), Name::new(id)?);
        let ask = Ask { name: &name, again: self.again, now: self.now };
        let plan = rules::amend(self, &ask, &File::new(&rows)).map_err(objection)?;
        self.change(id, &plan);
        self.hold(id);
        Ok((plan.drops.len(), plan.adds.len()))
    }

    /// Gives the line of each item.
    pub fn compare(&self, id: &str, rows: &[Row]) -> Result<Vec<u64>, Objection> {
        let rows = numbered(rows);
        let plan = rules::compare(self, &Name::new(id)?, &File::new(&rows)).map_err(objection)?;
        Ok(plan.kept.iter().map(|(_, row)| row.line).collect())
    }

    pub fn cancel(&mut self, id: &str) {
        self.hold(id);
        self.payout(id).0.was_stopped = true;
    }

    pub fn cancel_for_good(&mut self, id: &str) {
        self.cancel(id);
        let unpaid = (0..).zip(&self.payout(id).1).filter(|it| it.1.0.state == State::Unpaid);
        let drops = unpaid.map(|it| it.0).collect();
        self.change(id, &Plan { drops, ..Plan::default() });
    }

    pub fn send(&mut self, row: &Row) -> OneTimeKey {
        let (at, request) = (self.tick(), row.request_id());
        let key = OneTimeKey(PublicKey([at as u8; 32]));
        self.paid_requests.extend(request.clone());
        self.singles.push(Single { mark: row.mark(), at, request, paid: Some((key, None)) });
        key
    }

    pub fn with_again<T>(&mut self, command: impl FnOnce(&mut Books) -> T) -> T {
        self.again = true;
        let answer = command(self);
        self.again = false;
        answer
    }

    /// Enters a payout with no check, as an earlier release left it.
    pub fn inherit(&mut self, id: &str, rows: &[Row], paid: usize) -> &mut Summary {
        self.change(id, &Plan { adds: rows.iter().collect(), ..Plan::default() });
        let place = self.tick();
        let (summary, items) = self.payout(id);
        for (number, (item, at)) in items.iter_mut().enumerate() {
            (item.wording, item.request) = (None, None);
            if number < paid {
                (item.state, *at) = (State::Paid, place);
            }
        }
        summary.is_reported = paid >= rows.len();
        summary
    }
}
