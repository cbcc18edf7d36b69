use std::collections::BTreeMap;

use thistle_crypto::hash;
use thistle_wallet::Fingerprint;

use super::age::{Minute, Moment};
use super::tally::{Fate, Record, Tally};

const DAY: Minute = 24 * 60;
const TODAY: Minute = 20_000 * DAY;

fn at(minute: Minute) -> Moment {
    Moment { date: minute, run: minute }
}

fn request() -> Option<Fingerprint> {
    Some(borsh::from_slice(&[0; 36]).unwrap())
}

fn settle(tally: &mut Tally, id: &str, now: Minute, fate: Fate) -> u64 {
    tally.settle(id, at(now), |_| Ok::<_, ()>(fate)).unwrap();
    tally.left_of(100, at(now))
}

#[test]
fn a_payment_counts_from_its_request_until_a_day_after_it_is_made() {
    let mut tally = Tally::default();
    tally.charge("a", 60, at(0), request());
    tally.leave("a");
    assert_eq!(settle(&mut tally, "a", 5000, Fate::UnderWay), 40);
    assert_eq!(settle(&mut tally, "a", 6000, Fate::Paid(60)), 40);
    assert_eq!([0, 7440, 7441].map(|now| tally.left_of(100, at(now))), [40, 40, 100]);
}

#[test]
fn an_id_counts_once_with_its_highest_amount_and_is_freed_only_by_its_last_caller() {
    let mut tally = Tally::default();
    [30, 50, 30].into_iter().for_each(|units| tally.charge("a", units, at(0), request()));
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
    ["a", "b"].into_iter().for_each(|id| before.charge(id, 20, at(10), request()));
    before.unsaved.into_iter().for_each(|record| tally.load(record));
    tally.charge("new", 20, at(10), request());
    tally.leave("new");
    assert_eq!(settle(&mut tally, "new", 10, Fate::Unheard), 60);
    assert_eq!(settle(&mut tally, "a", 1450, Fate::Unheard), 60);
    assert_eq!(settle(&mut tally, "b", 1450, Fate::Stopped), 80);
    assert_eq!(settle(&mut tally, "a", 1451, Fate::Unheard), 100);
}

#[test]
fn a_payout_that_was_killed_before_its_booking_costs_nothing() {
    let (mut before, mut tally) = (Tally::default(), Tally::default());
    before.charge("batch", 20, at(0), None);
    before.charge("payment", 30, at(0), request());
    before.unsaved.into_iter().for_each(|record| tally.load(record));
    tally.charge("payment", 30, at(0), None);
    tally.leave("payment");
    assert_eq!(settle(&mut tally, "batch", 0, Fate::Unheard), 50);
    assert_eq!(settle(&mut tally, "batch", 0, Fate::Unbooked), 70);
    assert_eq!(settle(&mut tally, "payment", 0, Fate::Unbooked), 70);
}

#[derive(Clone, Default)]
struct Disk(BTreeMap<String, Record>);

impl Disk {
    /// A server runs for some `minutes` from `date`, and then pays `units` if it may. Returns what is left.
    fn run(&mut self, date: Minute, minutes: Minute, units: u64) -> u64 {
        let mut tally = Tally::default();
        self.0.values().for_each(|record| tally.load(record.clone()));
        let now = Moment { date: date + minutes, run: tally.run + minutes };
        if (1..=tally.left_of(100, now)).contains(&units) {
            tally.charge("paid", units, now, request());
            tally.leave("paid");
        }
        for (id, fate) in [("paid", Fate::Paid(units)), ("lost", Fate::Unheard)] {
            tally.settle(id, now, |_| Ok::<_, ()>(fate)).unwrap();
        }
        let left = tally.left_of(100, now);
        tally.unsaved.into_iter().for_each(|record| self.save(record));
        left
    }

    fn save(&mut self, record: Record) {
        match record.place() {
            (place, true) => self.0.remove(&place),
            (place, false) => self.0.insert(place, record),
        };
    }
}

#[test]
fn the_date_of_an_idle_run_changes_no_later_allowance() {
    for seed in 0..200_u32 {
        let (mut disk, mut date, mut paid) = (Disk::default(), TODAY, Vec::new());
        for step in 0..30_u32 {
            let [pause, minutes, units, wrong, ..] = hash("dates", &(seed, step)).0.map(u64::from);
            let wrong_dates = [0, date - 2 * DAY, date - 5, date, date + 2 * DAY, date + 365 * DAY];
            disk.run(wrong_dates[wrong as usize % wrong_dates.len()], minutes, 0);
            let start = date + minutes + pause;
            date = start + minutes;
            paid.retain(|(then, _)| date <= then + DAY);
            let mut left = 100 - paid.iter().map(|(_, units)| units).sum::<u64>();
            if units / 4 <= left {
                left -= units / 4;
                paid.push((date, units / 4));
            }
            assert_eq!(disk.run(start, minutes, units / 4), left, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn no_jumps_of_the_date_free_anything_in_their_run_or_after_it() {
    let dates = [0, TODAY - 2 * DAY, TODAY, TODAY + DAY / 2, TODAY + 2 * DAY, TODAY + 365 * DAY];
    for seed in 0..200_u32 {
        let (mut disk, mut tally) = (Disk::default(), Tally::default());
        disk.run(TODAY, 0, 10);
        disk.0.values().for_each(|record| tally.load(record.clone()));
        let mut now = Moment { date: TODAY, run: 0 };
        for (paid, pick) in (1..9).zip(hash("jumps", &seed).0) {
            assert_eq!(tally.left_of(100, now), 100 - 10 * paid, "seed {seed}");
            tally.charge("a", 10, now, request());
            tally.leave("a");
            tally.settle("a", now, |_| Ok::<_, ()>(Fate::Paid(10))).unwrap();
            now = Moment { date: dates[pick as usize % dates.len()] + 150 * paid, run: 150 * paid };
        }
        assert_eq!(tally.left_of(100, now), 10, "seed {seed}");
        tally.unsaved.into_iter().for_each(|record| disk.save(record));
        let date = TODAY + now.run;
        assert_eq!([0, DAY].map(|minutes| disk.run(date, minutes, 0)), [10, 100], "seed {seed}");
    }
}

#[test]
fn a_payment_from_before_the_date_was_set_still_counts_after_a_restart() {
    let (mut disk, mut tally) = (Disk::default(), Tally::default());
    tally.charge("a", 60, at(0), request());
    tally.leave("a");
    settle(&mut tally, "a", 0, Fate::Paid(60));
    tally.note_time(Moment { date: TODAY, run: 1 });
    tally.unsaved.into_iter().for_each(|record| disk.save(record));
    assert_eq!([1, DAY].map(|later| disk.run(TODAY + later, 0, 0)), [40, 100]);
}

#[test]
fn a_payment_under_a_future_date_counts_for_a_day_from_when_that_is_corrected() {
    let mut disk = Disk::default();
    assert_eq!(disk.run(TODAY + 365 * DAY, 0, 60), 40);
    assert_eq!([0, DAY, DAY + 1].map(|later| disk.run(TODAY + later, 0, 0)), [40, 40, 100]);
}

#[test]
fn a_machine_whose_date_is_ahead_and_then_behind_frees_nothing() {
    let mut disk = Disk::default();
    disk.run(TODAY + 365 * DAY, 0, 60);
    let mut tally = Tally::default();
    disk.0.values().for_each(|record| tally.load(record.clone()));
    tally.note_time(at(0));
    assert_eq!(tally.left_of(100, Moment { date: TODAY, run: 0 }), 40);
    tally.unsaved.into_iter().for_each(|record| disk.save(record));
    assert_eq!([DAY, DAY + 1].map(|later| disk.run(TODAY + later, 0, 0)), [40, 100]);
}

#[test]
fn until_the_date_is_known_no_time_has_passed_between_runs() {
    let (mut disk, mut tally) = (Disk::default(), Tally::default());
    assert_eq!(disk.run(TODAY, 10, 60), 40);
    disk.0.values().for_each(|record| tally.load(record.clone()));
    let left = [10, DAY + 10, DAY + 11].map(|run| tally.left_of(100, Moment::undated(run)));
    assert_eq!(left, [40, 40, 100]);
}

#[test]
fn what_is_paid_before_the_date_is_known_counts_for_a_day_from_when_it_is() {
    let (undated, dated) = (Moment::undated(0), Moment { date: TODAY, run: 0 });
    // The date comes in the next run, after the payment, or between it and its request.
    for (paid_at, last) in [(undated, undated), (undated, dated), (dated, dated)] {
        let (mut disk, mut tally) = (Disk::default(), Tally::default());
        tally.charge("a", 60, undated, request());
        tally.leave("a");
        tally.settle("a", paid_at, |_| Ok::<_, ()>(Fate::Paid(60))).unwrap();
        assert_eq!(tally.left_of(100, last), 40);
        tally.unsaved.into_iter().for_each(|record| disk.save(record));
        if last == undated {
            assert_eq!(disk.run(TODAY, 0, 0), 40);
        }
        assert_eq!([DAY, DAY + 1].map(|later| disk.run(TODAY + later, 0, 0)), [40, 100]);
    }
}

#[test]
fn the_records_of_release_0_5_0_count_until_a_day_of_running_time_has_deleted_them() {
    let mut disk = Disk::default();
    let paid = borsh::to_vec(&(0_u8, TODAY, 10_u64));
    let charged = borsh::to_vec(&(1_u8, "lost", TODAY, 20_u64, false));
    for (place, bytes) in [(format!("at {TODAY}"), paid), ("for lost".into(), charged)] {
        disk.0.insert(place, borsh::from_slice(&bytes.unwrap()).unwrap());
    }
    assert_eq!(
        [TODAY, TODAY + 2 * DAY, 0, TODAY].map(|it| disk.run(it, 360, 0)),
        [70, 100, 70, 70]
    );
    assert_eq!(disk.run(TODAY, 1, 0), 100);
    assert_eq!(Vec::from_iter(disk.0.keys()), ["run"]);
}
