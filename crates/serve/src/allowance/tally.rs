//! What one token has paid in the last 24 hours, and what it may yet pay.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_wallet::Fingerprint;

use super::clock::{Clock, Minute, Reading, is_over};
use super::record::{OldSum, Record};

/// A charge with more kinds of request stands for any.
const MAX_REQUESTS: usize = 16;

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
    units: u64,
    /// Its last request.
    since: Minute,
    asked: Asked,
    /// The calls that may still order it.
    callers: usize,
    /// An earlier run made it, and the store that had its order may be lost.
    is_inherited: bool,
    /// So this store knows of all that it may have paid.
    is_of_this_run: bool,
    was_asked_in_this_run: bool,
}

impl Charge {
    fn new(units: u64, since: Minute, asked: Asked, is_inherited: bool) -> Self {
        let (is_of_this_run, was_asked_in_this_run) = (!is_inherited, !is_inherited);
        Self {
            units,
            since,
            asked,
            callers: 0,
            is_inherited,
            is_of_this_run,
            was_asked_in_this_run,
        }
    }

    fn record(&self, id: &str) -> Record {
        let Self { units, since, .. } = *self;
        Record::Charged { id: id.to_owned(), since, units, asked: self.asked.clone() }
    }
}

#[derive(Default)]
pub struct Tally {
    clock: Clock,
    paid: BTreeMap<Minute, u64>,
    /// This run's part of that.
    paid_in_this_run: BTreeMap<Minute, u64>,
    charges: HashMap<String, Charge>,
    unsaved: Vec<Record>,
}

impl Tally {
    /// From all of a token's records.
    pub fn of(records: impl IntoIterator<Item = Record>) -> Self {
        let (mut tally, mut old_paid) = (Self::default(), Vec::new());
        for record in records {
            let mut inherit = |id, units, since, asked| {
                tally.charges.insert(id, Charge::new(units, since, asked, true));
            };
            match record {
                Record::OldestPaid { date, units } => old_paid.push((date, 0, units)),
                Record::OldestCharged { id, units, needs_booking, .. } => inherit(
                    id,
                    units,
                    0,
                    if needs_booking { Asked::ByPayouts } else { Asked::ByAny },
                ),
                Record::OldPaid(OldSum { date, running_time, units, .. }) => {
                    old_paid.push((date, running_time, units))
                }
                Record::OldCharged { id, sum, asked } => {
                    inherit(id, sum.units, sum.running_time, asked)
                }
                Record::OldRunningTime(minutes) => tally.clock = Clock::after_running(minutes),
                Record::Paid { since, units } => drop(tally.paid.insert(since, units)),
                Record::Charged { id, since, units, asked } => inherit(id, units, since, asked),
                Record::Clock(kept) => tally.clock = Clock::of(kept),
            }
        }
        for (date, since, units) in old_paid {
            tally.change_paid(since, |it| it.saturating_add(units));
            tally.unsaved.push(Record::OldestPaid { date, units: 0 });
        }
        tally
    }

    /// Goes on to the present. Time that turns out to lie before this run makes nothing of this run older.
    pub fn advance(&mut self, reading: Reading) {
        if let gap @ 1.. = self.clock.advance(reading) {
            for (since, units) in std::mem::take(&mut self.paid_in_this_run) {
                self.change_paid(since, |it| it.saturating_sub(units));
                self.add_paid(since + gap, units);
            }
            for (id, charge) in self.charges.iter_mut().filter(|it| it.1.was_asked_in_this_run) {
                charge.since += gap;
                self.unsaved.push(charge.record(id));
            }
        }
        while let Some((&since, _)) = self.paid.first_key_value()
            && is_over(since, self.clock.now())
        {
            self.change_paid(since, |_| 0);
            self.paid_in_this_run.remove(&since);
        }
    }

    /// They must reach the disk together, and in order. An empty tally writes nothing.
    pub fn take_unsaved(&mut self) -> Vec<Record> {
        if !(self.paid.is_empty() && self.charges.is_empty()) {
            self.unsaved.splice(..0, self.clock.take_news().map(Record::Clock));
        }
        std::mem::take(&mut self.unsaved)
    }

    pub fn left_of(&self, limit: u64) -> u64 {
        let charged = self.charges.values().map(|it| it.units);
        self.paid.values().copied().chain(charged).fold(limit, u64::saturating_sub)
    }

    fn change_paid(&mut self, since: Minute, change: impl FnOnce(u64) -> u64) {
        let units = change(self.paid.remove(&since).unwrap_or(0));
        self.paid.extend((units > 0).then_some((since, units)));
        self.unsaved.push(Record::Paid { since, units });
    }

    fn add_paid(&mut self, since: Minute, units: u64) {
        self.change_paid(since, |it| it.saturating_add(units));
        let own = self.paid_in_this_run.entry(since).or_default();
        *own = own.saturating_add(units);
    }

    /// An id pays once, so it counts with the most that any request has named.
    pub fn cost_of(&self, id: &str, units: u64) -> u64 {
        units.saturating_sub(self.charges.get(id).map_or(0, |it| it.units))
    }

    pub fn count_charges(&self) -> usize {
        self.charges.len()
    }

    pub fn charged_ids(&self) -> Vec<String> {
        self.charges.keys().cloned().collect()
    }

    /// The caller must [leave](Self::leave) once it can order no more.
    pub fn charge(&mut self, id: &str, units: u64, request: Option<Fingerprint>) {
        let (now, asked) =
            (self.clock.now(), request.map_or(Asked::ByPayouts, |_| Asked::By(Vec::new())));
        let charge = self.charges.entry(id.to_owned()).or_insert(Charge::new(0, now, asked, false));
        (charge.units, charge.since) = (charge.units.max(units), now);
        charge.asked.add(request);
        (charge.callers, charge.was_asked_in_this_run) = (charge.callers + 1, true);
        self.unsaved.push(charge.record(id));
    }

    pub fn leave(&mut self, id: &str) {
        self.charges.get_mut(id).expect("a charge outlives its callers").callers -= 1;
    }

    /// Ends a charge if its `fate` allows. A payment is dated now, so one that waited for days
    /// does not pass beside that day's others.
    pub fn settle<E>(
        &mut self,
        id: &str,
        fate: impl FnOnce(&Asked) -> Result<Fate, E>,
    ) -> Result<(), E> {
        let now = self.clock.now();
        let Some(charge) = self.charges.get_mut(id).filter(|it| it.callers == 0) else {
            return Ok(());
        };
        let paid = match fate(&charge.asked)? {
            Fate::PaidElsewhere(_) if charge.is_of_this_run => 0,
            Fate::Paid(units) | Fate::PaidElsewhere(units) => units.min(charge.units),
            Fate::UnderWay => {
                // With no fingerprint to go by, this store's order is taken for the one that was charged.
                charge.is_inherited &= matches!(charge.asked, Asked::By(_));
                return Ok(());
            }
            Fate::Unbooked if charge.asked == Asked::ByPayouts => 0,
            Fate::Unheard | Fate::Unbooked
                if charge.is_inherited && !is_over(charge.since, now) =>
            {
                return Ok(());
            }
            Fate::Stopped | Fate::Unheard | Fate::Unbooked => 0,
        };
        charge.units = 0;
        let ended = charge.record(id);
        self.charges.remove(id);
        if paid > 0 {
            self.add_paid(now, paid);
        }
        self.unsaved.push(ended);
        Ok(())
    }
}
