//! What one token has paid in the last 24 hours, and what it may yet pay.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_wallet::Fingerprint;

use super::clock::{Clock, Moment, Reading};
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
    since: Moment,
    asked: Asked,
    /// The calls that may still order it.
    callers: usize,
    /// An earlier run made it, and the store that had its order may be lost.
    is_inherited: bool,
    /// So this store knows of all that it may have paid.
    is_of_this_run: bool,
    /// Its order was lost, and the dates of some boot have shown a day since. It counts again if others do not.
    has_lapsed: bool,
}

impl Charge {
    fn new(units: u64, since: Moment, asked: Asked, is_inherited: bool) -> Self {
        let is_of_this_run = !is_inherited;
        Self { units, since, asked, callers: 0, is_inherited, is_of_this_run, has_lapsed: false }
    }

    fn counts(&self, clock: &Clock) -> bool {
        !self.has_lapsed || clock.counts(self.since)
    }

    fn record(&self, id: &str) -> Record {
        let Self { units, since, has_lapsed, .. } = *self;
        Record::Charged { id: id.to_owned(), since, units, asked: self.asked.clone(), has_lapsed }
    }
}

#[derive(Default)]
pub struct Tally {
    clock: Clock,
    paid: BTreeMap<Moment, u64>,
    charges: HashMap<String, Charge>,
    unsaved: Vec<Record>,
}

impl Tally {
    /// From all of a token's records.
    pub fn of(records: impl IntoIterator<Item = Record>) -> Self {
        let (mut tally, mut old_paid) = (Self::default(), Vec::new());
        let old = |minute| Moment { minute, era: 0 };
        for record in records {
            let mut inherit = |id, units, since, asked| {
                tally.charges.insert(id, Charge::new(units, since, asked, true));
            };
            match record {
                Record::OldestPaid { date, units } => old_paid.push((date, 0, units)),
                Record::OldestCharged { id, units, needs_booking, .. } => inherit(
                    id,
                    units,
                    old(0),
                    if needs_booking { Asked::ByPayouts } else { Asked::ByAny },
                ),
                Record::OldPaid(OldSum { date, running_time, units, .. }) => {
                    old_paid.push((date, running_time, units))
                }
                Record::OldCharged { id, sum, asked } => {
                    inherit(id, sum.units, old(sum.running_time), asked)
                }
                Record::OldRunningTime(minutes) => tally.clock = Clock::after_running(minutes),
                Record::Paid { since, units } => drop(tally.paid.insert(since, units)),
                Record::Charged { id, since, units, asked, has_lapsed } => {
                    let charge = Charge { has_lapsed, ..Charge::new(units, since, asked, true) };
                    tally.charges.insert(id, charge);
                }
                Record::Clock(kept) => tally.clock = Clock::of(kept),
            }
        }
        for (date, since, units) in old_paid {
            tally.add_paid(old(since), units);
            tally.unsaved.push(Record::OldestPaid { date, units: 0 });
        }
        tally
    }

    /// Goes on to the present. No date deletes a row.
    pub fn advance(&mut self, reading: Reading) {
        let rows = || self.paid.keys().chain(self.charges.values().map(|it| &it.since));
        self.clock.advance(reading, |era| rows().any(|it| it.era == era));
        while let Some(row) = self.paid.first_entry()
            && self.clock.has_outlived(*row.key())
        {
            self.unsaved.push(Record::Paid { since: row.remove_entry().0, units: 0 });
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
        let charged = self.charges.values().filter(|it| it.counts(&self.clock)).map(|it| it.units);
        let paid = self.paid.iter().filter(|it| self.clock.counts(*it.0)).map(|it| *it.1);
        paid.chain(charged).fold(limit, u64::saturating_sub)
    }

    fn add_paid(&mut self, since: Moment, units: u64) {
        let sum = self.paid.entry(since).or_default();
        *sum = sum.saturating_add(units);
        self.unsaved.push(Record::Paid { since, units: *sum });
    }

    /// An id pays once, so it counts with the most that any request has named.
    pub fn cost_of(&self, id: &str, units: u64) -> u64 {
        let charge = self.charges.get(id).filter(|it| it.counts(&self.clock));
        units.saturating_sub(charge.map_or(0, |it| it.units))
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
        if self.charges.get(id).is_some_and(|it| !it.counts(&self.clock)) {
            self.charges.remove(id);
        }
        let charge = self.charges.entry(id.to_owned()).or_insert(Charge::new(0, now, asked, false));
        (charge.units, charge.since) = (charge.units.max(units), now);
        charge.asked.add(request);
        (charge.callers, charge.has_lapsed) = (charge.callers + 1, false);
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
                if std::mem::take(&mut charge.has_lapsed) {
                    self.unsaved.push(charge.record(id));
                }
                return Ok(());
            }
            Fate::Unbooked if charge.asked == Asked::ByPayouts => 0,
            Fate::Unheard | Fate::Unbooked
                if charge.is_inherited && !self.clock.has_outlived(charge.since) =>
            {
                if !charge.has_lapsed && !self.clock.counts(charge.since) {
                    charge.has_lapsed = true;
                    self.unsaved.push(charge.record(id));
                }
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
