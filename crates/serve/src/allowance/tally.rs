//! What one token has paid in the last 24 hours, and what it may yet pay.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};

/// Since 1970.
pub type Minute = u64;

/// A payment counts for the rest of its minute, and for this many more.
const DAY_MINUTES: Minute = 24 * 60;

/// A change to what is on disk. Zero units delete the record.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Paid { minute: Minute, units: u64 },
    Charged { id: String, minute: Minute, units: u64, needs_booking: bool },
}

/// What the wallet knows of an id.
#[derive(Clone, Copy)]
pub enum Fate {
    /// At most this much.
    Paid(u64),
    UnderWay,
    Stopped,
    Unheard,
    /// Nor did the log have a booking of it when this run began.
    Unbooked,
}

struct Charge {
    units: u64,
    /// Of its last request.
    minute: Minute,
    /// The calls that may still order it.
    callers: usize,
    /// An earlier run made it, and the store that had its order may be lost.
    is_inherited: bool,
    /// Only payouts have asked for it.
    needs_booking: bool,
}

#[derive(Default)]
pub struct Tally {
    paid: BTreeMap<Minute, u64>,
    charges: HashMap<String, Charge>,
    /// The sum of both.
    used: u128,
    /// They reach the disk together, and in order.
    pub unsaved: Vec<Record>,
}

impl Tally {
    pub fn load(&mut self, record: Record) {
        let (Record::Paid { units, .. } | Record::Charged { units, .. }) = record;
        self.used += u128::from(units);
        match record {
            Record::Paid { minute, .. } => drop(self.paid.insert(minute, units)),
            Record::Charged { id, minute, needs_booking, .. } => {
                self.charges.insert(
                    id,
                    Charge { units, minute, callers: 0, is_inherited: true, needs_booking },
                );
            }
        }
    }

    pub fn left_of(&mut self, limit: u64, now: Minute) -> u64 {
        while let Some(old) = self.paid.first_entry().filter(|it| it.key() + DAY_MINUTES < now) {
            let (minute, units) = old.remove_entry();
            self.used -= u128::from(units);
            self.unsaved.push(Record::Paid { minute, units: 0 });
        }
        u128::from(limit).saturating_sub(self.used) as u64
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
    pub fn charge(&mut self, id: &str, units: u64, minute: Minute, needs_booking: bool) {
        self.used += u128::from(self.cost_of(id, units));
        let new = Charge { units, minute, callers: 0, is_inherited: false, needs_booking };
        let charge = self.charges.entry(id.to_owned()).or_insert(new);
        (charge.units, charge.minute) = (charge.units.max(units), charge.minute.max(minute));
        charge.callers += 1;
        charge.needs_booking &= needs_booking;
        let Charge { units, minute, needs_booking, .. } = *charge;
        self.unsaved.push(Record::Charged { id: id.to_owned(), minute, units, needs_booking });
    }

    pub fn leave(&mut self, id: &str) {
        self.charges.get_mut(id).expect("a charge outlives its callers").callers -= 1;
    }

    /// Ends a charge if its `fate` allows. A payment is dated now, so one that waited for days
    /// does not pass beside that day's others.
    pub fn settle<E>(
        &mut self,
        id: &str,
        now: Minute,
        fate: impl FnOnce() -> Result<Fate, E>,
    ) -> Result<(), E> {
        let Some(charge) = self.charges.get(id).filter(|it| it.callers == 0) else { return Ok(()) };
        let paid = match fate()? {
            Fate::Paid(units) => units.min(charge.units),
            Fate::UnderWay => return Ok(()),
            Fate::Unbooked if charge.needs_booking => 0,
            Fate::Unheard | Fate::Unbooked
                if charge.is_inherited && now <= charge.minute + DAY_MINUTES =>
            {
                return Ok(());
            }
            Fate::Stopped | Fate::Unheard | Fate::Unbooked => 0,
        };
        self.used -= u128::from(charge.units - paid);
        if paid > 0 {
            // The clock may have been set back meanwhile.
            let minute = now.max(charge.minute);
            let units = self.paid.entry(minute).or_default();
            *units += paid;
            self.unsaved.push(Record::Paid { minute, units: *units });
        }
        self.charges.remove(id);
        self.unsaved.push(Record::Charged {
            id: id.to_owned(),
            minute: now,
            units: 0,
            needs_booking: false,
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(tally: &mut Tally, id: &str, now: Minute, fate: Fate) -> u64 {
        tally.settle(id, now, || Ok::<_, ()>(fate)).unwrap();
        tally.left_of(100, now)
    }

    #[test]
    fn a_payment_counts_from_its_request_until_a_day_after_it_is_made() {
        let mut tally = Tally::default();
        tally.charge("a", 60, 0, false);
        tally.leave("a");
        assert_eq!(settle(&mut tally, "a", 5000, Fate::UnderWay), 40);
        assert_eq!(settle(&mut tally, "a", 6000, Fate::Paid(60)), 40);
        assert_eq!([0, 7440, 7441].map(|now| tally.left_of(100, now)), [40, 40, 100]);
    }

    #[test]
    fn an_id_counts_once_with_its_highest_amount_and_is_freed_only_by_its_last_caller() {
        let mut tally = Tally::default();
        [30, 50, 30].into_iter().for_each(|units| tally.charge("a", units, 0, false));
        for _ in 0..2 {
            tally.leave("a");
            assert_eq!(settle(&mut tally, "a", 0, Fate::Stopped), 50);
        }
        tally.leave("a");
        assert_eq!(settle(&mut tally, "a", 0, Fate::Paid(30)), 70);
    }

    #[test]
    fn a_charge_whose_order_a_restart_may_have_lost_counts_for_a_day_unless_it_is_stopped() {
        let (mut before, mut tally) = (Tally::default(), Tally::default());
        ["a", "b"].into_iter().for_each(|id| before.charge(id, 20, 10, false));
        before.unsaved.into_iter().for_each(|record| tally.load(record));
        tally.charge("new", 20, 10, false);
        tally.leave("new");
        assert_eq!(settle(&mut tally, "new", 10, Fate::Unheard), 60);
        assert_eq!(settle(&mut tally, "a", 1450, Fate::Unheard), 60);
        assert_eq!(settle(&mut tally, "b", 1450, Fate::Stopped), 80);
        assert_eq!(settle(&mut tally, "a", 1451, Fate::Unheard), 100);
    }

    #[test]
    fn a_payout_that_was_killed_before_its_booking_costs_nothing() {
        let (mut before, mut tally) = (Tally::default(), Tally::default());
        before.charge("batch", 20, 0, true);
        before.charge("payment", 30, 0, false);
        before.unsaved.into_iter().for_each(|record| tally.load(record));
        tally.charge("payment", 30, 0, true);
        tally.leave("payment");
        assert_eq!(settle(&mut tally, "batch", 0, Fate::Unheard), 50);
        assert_eq!(settle(&mut tally, "batch", 0, Fate::Unbooked), 70);
        assert_eq!(settle(&mut tally, "payment", 0, Fate::Unbooked), 70);
    }
}
