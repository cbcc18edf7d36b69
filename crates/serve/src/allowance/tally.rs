//! What one token has paid in the last 24 hours, and what it may yet pay.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_wallet::Fingerprint;

use super::age::{Age, Minute, Moment, Origins};

/// A charge with more kinds of request stands for any.
const MAX_REQUESTS: usize = 16;

/// A change to what is on disk. Zero units delete the record. Add variants at the end, and change nothing.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Of release 0.5.0, as is the next.
    OldPaid {
        minute: Minute,
        units: u64,
    },
    OldCharged {
        id: String,
        minute: Minute,
        units: u64,
        needs_booking: bool,
    },
    Paid(Sum),
    Charged {
        id: String,
        sum: Sum,
        asked: Asked,
    },
    /// The running time so far.
    Run(Minute),
}

impl Record {
    /// Which of a token's records it replaces, and whether it only deletes that.
    pub fn place(&self) -> (String, bool) {
        match self {
            Self::OldPaid { minute, units } => (format!("at {minute}"), *units == 0),
            Self::Paid(Sum { units, age }) => (format!("at {}", age.since.date), *units == 0),
            Self::OldCharged { id, units, .. }
            | Self::Charged { id, sum: Sum { units, .. }, .. } => {
                (format!("for {id}"), *units == 0)
            }
            Self::Run(_) => ("run".to_owned(), false),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Sum {
    units: u64,
    age: Age,
}

/// Who has asked for an id.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Asked {
    /// Only payouts, which order nothing that is not booked.
    ByPayouts,
    By(Vec<Fingerprint>),
    ByAny,
}

impl Asked {
    fn add(&mut self, request: Option<Fingerprint>) {
        match (&mut *self, request) {
            (Self::ByPayouts, None) => {}
            (Self::By(known), Some(it)) if known.contains(&it) => {}
            (Self::By(known), Some(it)) if known.len() < MAX_REQUESTS => known.push(it),
            _ => *self = Self::ByAny,
        }
    }
}

/// What the wallet knows of the requests for an id.
#[derive(Clone, Copy)]
pub enum Fate {
    /// At most this much.
    Paid(u64),
    /// The same, by a transaction that this store has not proposed.
    PaidElsewhere(u64),
    UnderWay,
    Stopped,
    Unheard,
    /// Nor did the log have a booking of it when this run began.
    Unbooked,
}

struct Charge {
    /// It is as old as its last request.
    sum: Sum,
    asked: Asked,
    /// The calls that may still order it.
    callers: usize,
    /// An earlier run made it, and the store that had its order may be lost.
    is_inherited: bool,
    /// So this store knows of all that it may have paid.
    is_of_this_run: bool,
    /// This store has no such order, so it counts only for a day.
    is_lost: bool,
}

impl Charge {
    fn new(sum: Sum, asked: Asked, is_inherited: bool) -> Self {
        Self { sum, asked, callers: 0, is_inherited, is_of_this_run: !is_inherited, is_lost: false }
    }

    fn units(&self, now: Moment) -> u64 {
        if self.is_lost && !self.sum.age.counts(now) { 0 } else { self.sum.units }
    }

    fn record(&self, id: &str) -> Record {
        Record::Charged { id: id.to_owned(), sum: self.sum, asked: self.asked.clone() }
    }
}

#[derive(Default)]
pub struct Tally {
    /// By date.
    paid: BTreeMap<Minute, Sum>,
    /// The dates under which this run has paid.
    own_dates: BTreeSet<Minute>,
    origins: Origins,
    charges: HashMap<String, Charge>,
    /// The running time that is on disk.
    pub run: Minute,
    /// They reach the disk together, and in order.
    pub unsaved: Vec<Record>,
}

impl Tally {
    pub fn load(&mut self, record: Record) {
        let old = |date, units| Sum { units, age: Age::new(Moment { date, run: 0 }) };
        match record {
            Record::OldPaid { minute, units } => self.load(Record::Paid(old(minute, units))),
            Record::OldCharged { id, minute, units, needs_booking } => {
                let asked = if needs_booking { Asked::ByPayouts } else { Asked::ByAny };
                self.load(Record::Charged { id, sum: old(minute, units), asked });
            }
            Record::Paid(sum) => drop(self.paid.insert(sum.age.since.date, sum)),
            Record::Charged { id, sum, asked } => {
                drop(self.charges.insert(id, Charge::new(sum, asked, true)))
            }
            Record::Run(run) => self.run = run,
        }
    }

    pub fn left_of(&mut self, limit: u64, now: Moment) -> u64 {
        self.note_time(now);
        self.paid.retain(|date, sum| {
            if sum.age.is_over(now) {
                sum.units = 0;
                self.own_dates.remove(date);
            }
            if sum.units == 0 || (!self.own_dates.contains(date) && sum.age.heed(now)) {
                self.unsaved.push(Record::Paid(*sum));
            }
            sum.units > 0
        });
        let now = self.origins.earliest(now);
        let paid = self.paid.values().filter(|it| it.age.counts(now)).map(|it| it.units);
        paid.chain(self.charges.values().map(|it| it.units(now))).fold(limit, u64::saturating_sub)
    }

    /// This run's payments move with a date that jumps ahead, or the next run would find them older.
    /// An empty tally writes nothing.
    pub fn note_time(&mut self, now: Moment) {
        if let jump @ 1.. = self.origins.add(now) {
            for date in std::mem::take(&mut self.own_dates).into_iter().rev() {
                let sum = self.paid.remove(&date).expect("a row takes its date with it");
                self.unsaved.push(Record::Paid(Sum { units: 0, ..sum }));
                self.add_paid(sum.units, Moment { date: date + jump, ..sum.age.since });
            }
        }
        if now.run > self.run && !(self.paid.is_empty() && self.charges.is_empty()) {
            self.run = now.run;
            self.unsaved.push(Record::Run(now.run));
        }
    }

    fn add_paid(&mut self, units: u64, since: Moment) {
        let sum = self.paid.entry(since.date).or_insert(Sum { units: 0, age: Age::new(since) });
        let age = Age::new(Moment { run: since.run.max(sum.age.since.run), ..since });
        *sum = Sum { units: sum.units.saturating_add(units), age };
        self.unsaved.push(Record::Paid(*sum));
        self.own_dates.extend(since.is_dated().then_some(since.date));
    }

    /// An id pays once, so it counts with the most that any request has named.
    pub fn cost_of(&self, id: &str, units: u64, now: Moment) -> u64 {
        units.saturating_sub(
            self.charges.get(id).map_or(0, |it| it.units(self.origins.earliest(now))),
        )
    }

    pub fn count_charges(&self) -> usize {
        self.charges.len()
    }

    pub fn charged_ids(&self) -> Vec<String> {
        self.charges.keys().cloned().collect()
    }

    /// The caller must [leave](Self::leave) once it can order no more.
    pub fn charge(&mut self, id: &str, units: u64, now: Moment, request: Option<Fingerprint>) {
        self.note_time(now);
        let (earliest, now) = (self.origins.earliest(now), self.origins.latest(now));
        let asked = request.map_or(Asked::ByPayouts, |_| Asked::By(Vec::new()));
        let new = Charge::new(Sum { units, age: Age::new(now) }, asked, false);
        let charge = self.charges.entry(id.to_owned()).or_insert(new);
        charge.sum =
            Sum { units: charge.units(earliest).max(units), age: charge.sum.age.renewed(now) };
        charge.asked.add(request);
        (charge.callers, charge.is_lost) = (charge.callers + 1, false);
        self.unsaved.push(charge.record(id));
        self.note_time(now);
    }

    pub fn leave(&mut self, id: &str) {
        self.charges.get_mut(id).expect("a charge outlives its callers").callers -= 1;
    }

    /// Ends a charge if its `fate` allows. A payment is dated now, so one that waited for days
    /// does not pass beside that day's others.
    pub fn settle<E>(
        &mut self,
        id: &str,
        now: Moment,
        fate: impl FnOnce(&Asked) -> Result<Fate, E>,
    ) -> Result<(), E> {
        self.note_time(now);
        let latest = self.origins.latest(now);
        let Some(charge) = self.charges.get_mut(id).filter(|it| it.callers == 0) else {
            return Ok(());
        };
        let paid = match fate(&charge.asked)? {
            Fate::PaidElsewhere(_) if charge.is_of_this_run => 0,
            Fate::Paid(units) | Fate::PaidElsewhere(units) => units.min(charge.sum.units),
            Fate::UnderWay => {
                // With no fingerprint to go by, this store's order is taken for the one that was charged.
                charge.is_inherited &= matches!(charge.asked, Asked::By(_));
                charge.is_lost = false;
                return Ok(());
            }
            Fate::Unbooked if charge.asked == Asked::ByPayouts => 0,
            Fate::Unheard | Fate::Unbooked
                if charge.is_inherited && !charge.sum.age.is_over(now) =>
            {
                charge.is_lost = true;
                self.unsaved.extend(charge.sum.age.heed(now).then(|| charge.record(id)));
                return Ok(());
            }
            Fate::Stopped | Fate::Unheard | Fate::Unbooked => 0,
        };
        let since = charge.sum.age.renewed(latest).since;
        charge.sum.units = 0;
        self.unsaved.push(charge.record(id));
        self.charges.remove(id);
        if paid > 0 {
            self.add_paid(paid, since);
        }
        Ok(())
    }
}
