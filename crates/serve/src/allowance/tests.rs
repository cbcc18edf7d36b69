use std::collections::BTreeMap;

use thistle_crypto::hash;
use thistle_wallet::Fingerprint;

use super::clock::{Minute, Reading};
use super::record::Record;
use super::tally::{Fate, Tally};

const DAY: Minute = 24 * 60;
const TODAY: Minute = 20_000 * DAY;
const WRONG_DATES: [Minute; 5] =
    [0, TODAY - 2 * DAY, TODAY + DAY / 2, TODAY + 2 * DAY, TODAY + 365 * DAY];

fn request() -> Option<Fingerprint> {
    Some(borsh::from_slice(&[0; 36]).unwrap())
}

/// A machine with a token whose limit is 100. Its two dates are what those clocks said at the true minute 0.
struct Till {
    disk: BTreeMap<String, Record>,
    tally: Tally,
    minute: Minute,
    booted: Minute,
    boots: u8,
    own_date: Minute,
    nodes_date: Option<Minute>,
}

impl Till {
    fn new() -> Self {
        let (disk, tally) = Default::default();
        Self {
            disk,
            tally,
            minute: 0,
            booted: 0,
            boots: 1,
            own_date: TODAY,
            nodes_date: Some(TODAY),
        }
    }

    fn tally(&mut self) -> &mut Tally {
        let date_s = |date| (date + self.minute) * 60;
        self.tally.advance(Reading {
            boot: [self.boots; 32],
            uptime_s: (self.minute - self.booted) * 60,
            machines_date_s: date_s(self.own_date),
            nodes_date_s: self.nodes_date.map(date_s),
        });
        &mut self.tally
    }

    fn left_after(&mut self, minutes: Minute) -> u64 {
        self.minute += minutes;
        self.tally().left_of(100)
    }

    fn charge(&mut self, id: &str, units: u64, request: Option<Fingerprint>) {
        self.tally().charge(id, units, request);
        self.tally.leave(id);
    }

    fn settle(&mut self, id: &str, fate: Fate) -> u64 {
        self.tally().settle(id, |_| Ok::<_, ()>(fate)).unwrap();
        self.left_after(0)
    }

    fn pay(&mut self, units: u64) -> u64 {
        self.charge("paid", units, request());
        self.settle("paid", Fate::Paid(units))
    }

    /// The server is stopped for some `minutes`.
    fn restart(&mut self, minutes: Minute) {
        for record in self.tally.take_unsaved() {
            match record.place() {
                (place, true) => self.disk.remove(&place),
                (place, false) => self.disk.insert(place, record),
            };
        }
        self.tally = Tally::of(self.disk.values().cloned());
        self.minute += minutes;
    }

    fn reboot(&mut self, minutes: Minute) {
        self.restart(minutes);
        (self.booted, self.boots) = (self.minute, self.boots + 1);
    }
}

#[test]
fn a_payment_counts_from_its_request_until_a_day_after_it_is_made() {
    let mut till = Till::new();
    till.charge("a", 60, request());
    till.minute = 5000;
    assert_eq!(till.settle("a", Fate::UnderWay), 40, "it passes its limit");
    till.minute = 6000;
    assert_eq!(till.settle("a", Fate::Paid(60)), 40, "it passes its limit");
    assert_eq!([DAY, 1].map(|it| till.left_after(it)), [40, 100], "it passes its limit");
}

#[test]
fn an_id_counts_once_with_its_highest_amount_and_is_freed_only_by_its_last_caller() {
    let mut till = Till::new();
    [30, 50, 30].into_iter().for_each(|units| till.tally().charge("a", units, request()));
    for _ in 0..2 {
        till.tally.leave("a");
        assert_eq!(till.settle("a", Fate::Stopped), 50, "it passes its limit");
    }
    till.tally.leave("a");
    assert_eq!(till.settle("a", Fate::Paid(30)), 70);
}

#[test]
fn a_charge_whose_order_a_restart_may_have_lost_counts_for_a_day_unless_it_is_stopped() {
    let mut till = Till::new();
    ["a", "b"].into_iter().for_each(|id| till.charge(id, 20, request()));
    till.restart(0);
    till.charge("new", 20, request());
    assert_eq!(till.settle("new", Fate::Unheard), 60);
    till.minute = DAY;
    assert_eq!(till.settle("a", Fate::Unheard), 60, "it passes its limit");
    assert_eq!(till.settle("b", Fate::Stopped), 80);
    till.minute += 1;
    assert_eq!(till.settle("a", Fate::Unheard), 100);
}

#[test]
fn a_payout_that_was_killed_before_its_booking_costs_nothing() {
    let mut till = Till::new();
    till.charge("batch", 20, None);
    till.charge("payment", 30, request());
    till.restart(0);
    till.charge("payment", 30, None);
    assert_eq!(till.settle("batch", Fate::Unheard), 50);
    assert_eq!(till.settle("batch", Fate::Unbooked), 70);
    assert_eq!(till.settle("payment", Fate::Unbooked), 70);
}

#[test]
fn while_the_machine_is_up_no_date_frees_or_holds_anything_even_if_both_are_wrong() {
    for (before, after) in WRONG_DATES.into_iter().flat_map(|it| [(it, TODAY), (TODAY, it)]) {
        for tells_date in [true, false] {
            let mut till = Till::new();
            (till.own_date, till.nodes_date) = (before, tells_date.then_some(before));
            till.pay(60);
            (till.own_date, till.nodes_date) = (after, tells_date.then_some(after));
            assert_eq!(till.left_after(0), 40, "it passes its limit");
            till.restart(DAY);
            assert_eq!([0, 1].map(|it| till.left_after(it)), [40, 100], "it passes its limit");
        }
    }
}

#[test]
fn nor_does_any_series_of_wrong_dates_and_restarts() {
    for seed in 0..200_u32 {
        let (mut till, mut paid) = (Till::new(), Vec::new());
        for step in 0..30_u32 {
            let [pause, minutes, units, own, nodes, ..] =
                hash("jumps", &(seed, step)).0.map(usize::from);
            if pause % 2 == 0 {
                till.restart(pause as Minute);
            }
            till.own_date = WRONG_DATES[own % 5];
            till.nodes_date = WRONG_DATES.get(nodes % 6).copied();
            let (left, units) = (till.left_after(minutes as Minute), units as u64 / 4);
            paid.retain(|(then, _)| till.minute <= then + DAY);
            let due = 100 - paid.iter().map(|(_, units)| units).sum::<u64>();
            assert_eq!(left, due, "it passes its limit at seed {seed}, step {step}");
            if (1..=left).contains(&units) {
                till.pay(units);
                paid.push((till.minute, units));
            }
        }
    }
}

#[test]
fn no_single_wrong_date_frees_anything_across_a_reboot() {
    let dates = WRONG_DATES.map(|it| [(it, Some(TODAY)), (TODAY, Some(it)), (it, None)]).concat();
    for (before, after) in dates.iter().flat_map(|one| dates.iter().map(move |it| (*one, *it))) {
        // The nodes may tell their date only after the payment.
        for at_first in [before.1, None] {
            let mut till = Till::new();
            (till.own_date, till.nodes_date) = (before.0, at_first);
            till.pay(60);
            till.nodes_date = before.1;
            till.left_after(0);
            till.reboot(1);
            (till.own_date, till.nodes_date) = after;
            assert_eq!(till.left_after(0), 40, "it passes its limit from {before:?} to {after:?}");
            assert_eq!(till.left_after(DAY + 1), 100);
        }
    }
}

#[test]
#[should_panic(expected = "it passes its limit")] // Known bug: request-under-a-future-date-passes-the-limit
fn nor_do_two_wrong_dates() {
    let mut till = Till::new();
    till.pay(60);
    till.reboot(1);
    (till.own_date, till.nodes_date) = (TODAY + DAY, Some(TODAY + DAY));
    assert_eq!(till.left_after(0), 40, "it passes its limit");
}

#[test]
fn an_idle_boot_under_two_wrong_dates_changes_no_later_allowance() {
    let mut till = Till::new();
    till.pay(60);
    let [_, left] = [TODAY + 2 * DAY, TODAY].map(|date| {
        till.reboot(1);
        (till.own_date, till.nodes_date) = (date, Some(date));
        till.left_after(0)
    });
    assert_eq!(left, 40, "it passes its limit");
}

#[test]
fn no_series_of_idle_boots_under_wrong_dates_frees_a_payment_or_a_lost_charge() {
    for seed in 0..200_u32 {
        let mut till = Till::new();
        till.pay(40);
        till.charge("lost", 20, request());
        for step in 0..4_u32 {
            let [own, nodes, minutes, ..] = hash("idle", &(seed, step)).0.map(usize::from);
            till.reboot(1);
            till.own_date = WRONG_DATES[own % 5];
            till.nodes_date = WRONG_DATES.get(nodes % 6).copied();
            till.settle("lost", Fate::Unheard);
            till.left_after(minutes as Minute);
        }
        if seed % 2 == 0 {
            till.reboot(1);
        }
        (till.own_date, till.nodes_date) = (TODAY, Some(TODAY));
        assert_eq!(till.settle("lost", Fate::Unheard), 40, "it passes its limit at seed {seed}");
    }
}

#[test]
fn a_lost_charge_that_a_night_has_ended_covers_no_new_request() {
    let mut till = Till::new();
    till.charge("lost", 90, request());
    till.reboot(DAY + 1);
    assert_eq!(till.settle("lost", Fate::Unheard), 100);
    assert_eq!(till.tally().cost_of("lost", 90), 90, "it passes its limit");
    till.charge("lost", 10, request());
    assert_eq!((till.left_after(0), till.tally.cost_of("lost", 90)), (90, 80));
}

#[test]
fn the_time_of_a_reboot_counts_once_the_nodes_answer_but_not_for_what_is_asked_meanwhile() {
    let mut till = Till::new();
    till.pay(40);
    till.charge("lost", 5, request());
    till.reboot(DAY + 1);
    till.nodes_date = None;
    assert_eq!(till.pay(20), 35);
    till.charge("waits", 10, request());
    till.nodes_date = Some(TODAY);
    assert_eq!(till.settle("lost", Fate::Unheard), 70, "it passes its limit");
    till.restart(DAY);
    assert_eq!(till.settle("waits", Fate::Unheard), 70, "it passes its limit");
    till.minute += 1;
    assert_eq!(till.settle("waits", Fate::Unheard), 100);
}

#[test]
fn with_right_dates_the_count_is_exact_and_with_one_wrong_it_is_never_too_low() {
    for seed in 0..400_u32 {
        let (mut till, mut paid, are_right) = (Till::new(), Vec::new(), seed % 2 == 0);
        for step in 0..40_u32 {
            let [pause, minutes, units, stop, wrong, which, ..] =
                hash("dates", &(seed, step)).0.map(u64::from);
            if stop % 2 == 0 {
                till.reboot(4 * pause)
            } else {
                till.restart(pause)
            }
            let wrong = if are_right { TODAY } else { WRONG_DATES[wrong as usize % 5] };
            (till.own_date, till.nodes_date) = match which % 3 {
                0 => (wrong, Some(TODAY)),
                1 => (TODAY, Some(wrong)),
                _ => (TODAY, are_right.then_some(TODAY)),
            };
            till.left_after(0);
            let left = till.left_after(minutes);
            paid.retain(|(then, _)| till.minute <= then + DAY);
            let due = 100 - paid.iter().map(|(_, units)| units).sum::<u64>();
            assert!(left <= due, "it passes its limit at seed {seed}, step {step}");
            assert!(left == due || !are_right, "seed {seed}, step {step}");
            if (1..=left).contains(&(units / 4)) {
                till.pay(units / 4);
                paid.push((till.minute, units / 4));
            }
        }
    }
}

#[test]
fn the_records_of_earlier_releases_count_for_a_day_of_running_time_whatever_their_dates() {
    let (mut till, sum) = (Till::new(), |units: u64| (units, 5_u64, 100_u64, None::<u64>));
    for (place, bytes) in [
        ("at 7", borsh::to_vec(&(0_u8, 7_u64, 1_u64))),
        ("for oldest", borsh::to_vec(&(1_u8, "oldest", TODAY, 2_u64, false))),
        ("at 5", borsh::to_vec(&(2_u8, sum(10)))),
        ("for old", borsh::to_vec(&(3_u8, "old", sum(20), 2_u8))),
        ("run", borsh::to_vec(&(4_u8, 200_u64))),
    ] {
        till.disk.insert(place.to_owned(), borsh::from_slice(&bytes.unwrap()).unwrap());
    }
    let left = [0, DAY - 200, 1, 99, 1].map(|minutes| {
        till.restart(minutes);
        till.settle("oldest", Fate::Unheard);
        till.settle("old", Fate::Unheard)
    });
    assert_eq!(left, [67, 67, 70, 70, 100]);
    till.restart(0);
    assert_eq!(Vec::from_iter(till.disk.keys()), ["run"]);
}
