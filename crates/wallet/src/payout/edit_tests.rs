//! A treasurer who edits rows. Each has an identity, which the rules never see.

use std::collections::{BTreeMap, HashSet};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use thistle_money::Amount;

use super::objection::Objection;
use super::past::Past;
use super::plan::{File, Plan};
use super::rows::{Name, Row};
use super::rules::{self, Leave};
use super::tests::{IGNORE, address};

const PLAIN: Leave = Leave { again: false, ignore_unfinished: false };
const MEMOS: [&str; 4] = ["", "a", "b", "c"];

/// A person, an amount and a memo.
type Cells = (u8, u64, &'static str);
/// What a row is owed for, and how it is written.
type Debt = (usize, Cells);

#[derive(Default)]
struct Treasury {
    past: Past,
    /// The debts of each batch.
    booked: BTreeMap<String, Vec<usize>>,
    settled: HashSet<usize>,
}

fn with_file<T>(id: &str, sheet: &[Debt], act: impl FnOnce(&mut File) -> T) -> T {
    let row = |(line, (_, (person, units, memo))): (u64, &Debt)| Row {
        line,
        address: address(*person),
        amount: Amount(*units),
        memo: (*memo).to_owned(),
    };
    let rows: Vec<_> = (1..).zip(sheet).map(row).collect();
    let mut file = File::new(&rows, Some(id));
    file.rows_per_batch = 2;
    act(&mut file)
}

impl Treasury {
    /// A run that is killed before it pays.
    fn book(&mut self, id: &str, sheet: &[Debt], leave: Leave) -> Result<(), Objection> {
        with_file(id, sheet, |file| {
            let plan = Plan::new(file, &self.past);
            let rivals = rules::check(file, &plan, &self.past, leave)?;
            let Some(book) = plan.entry(&self.past, &rivals, (0, 0)) else { return Ok(()) };
            self.past.closed.extend(book.closes);
            for booking in book.bookings {
                let debts = booking.rows.iter().map(|(_, line)| sheet[*line as usize - 1].0);
                self.booked.insert(booking.id.clone(), debts.collect());
                self.past.bookings.push(booking);
            }
            Ok(())
        })
    }

    /// Has the open batches whose bits are set go through unseen.
    fn pay(&mut self, batches: u8) {
        let open = self.past.bookings.iter().map(|it| it.id.clone());
        let open: Vec<_> = open.filter(|id| self.past.is_open(id)).collect();
        for (_, id) in open.into_iter().enumerate().filter(|(at, _)| batches >> (at % 8) & 1 == 1) {
            for debt in &self.booked[&id] {
                assert!(self.settled.insert(*debt), "a row was paid twice");
            }
            self.past.add_unreported(id);
        }
    }

    /// The rows that a dry run does not show as paid.
    fn list(&mut self, id: &str, sheet: &[Debt]) -> Vec<Debt> {
        with_file(id, sheet, |file| {
            for batch in Plan::new(file, &self.past).batches {
                self.past.unreported.remove(&batch.booking.id);
            }
        });
        sheet.iter().filter(|(debt, _)| !self.settled.contains(debt)).copied().collect()
    }

    fn finish(&mut self, id: &str, sheet: &[Debt], leave: Leave) -> Result<(), Objection> {
        self.book(id, sheet, leave)?;
        self.pay(u8::MAX);
        self.list(id, sheet);
        Ok(())
    }
}

#[test]
fn under_one_id_no_row_is_added_while_a_booked_one_is_missing() {
    for corrected in [(3, 210, "node 17"), (3, 210, "node 18")] {
        let mut treasury = Treasury::default();
        let mut sheet = [(0, (1, 5, "node 16")), (1, (2, 200, "node 17"))];
        treasury.finish("2027-03", &sheet, PLAIN).unwrap();
        sheet[1].1 = corrected;
        let error = treasury.finish("2027-03", &sheet, PLAIN).unwrap_err().to_string();
        assert!(error.contains("row 2: ") && !error.contains("row 1: "), "{error}");
    }
}

#[test]
fn a_takeover_corrects_nothing_while_a_paid_row_is_unreported() {
    for corrected in [(2, 137, "deposit 9902"), (2, 138, "deposit 9902")] {
        let mut treasury = Treasury::default();
        treasury.book("2027-03", &[(0, (1, 137, "deposit 4471"))], PLAIN).unwrap();
        treasury.pay(1);
        treasury.finish("2027-03-fix", &[(0, corrected)], IGNORE).unwrap_err();
    }
}

#[test]
fn a_takeover_has_no_more_rows_than_it_closes() {
    for is_second in [false, true] {
        let mut treasury = Treasury::default();
        let sheet = [0, 1, 2].map(|debt| (debt, (debt as u8, 25, "March")));
        treasury.book("2027-03", &sheet, PLAIN).unwrap();
        treasury.pay(1);
        let mut rest = treasury.list("2027-03", &sheet);
        match is_second {
            true => treasury.book("2027-03-rest", &rest, IGNORE).unwrap(),
            false => rest[0].1.1 = 26,
        }
        let paid = ((rest[0].0 + 1) % 3, (9, 25, "March"));
        let error = treasury.finish("2027-03-fix", &[paid, rest[0]], IGNORE).unwrap_err();
        assert!(error.to_string().contains("close 1 unpaid rows, and has 2"), "{error}");
        treasury.finish("2027-03-fix", &rest, IGNORE).unwrap();
    }
}

#[test]
fn a_takeover_follows_the_months_that_its_payout_followed() {
    let mut treasury = Treasury::default();
    treasury.finish("2027-03", &[(0, (1, 25, "March"))], PLAIN).unwrap();
    treasury.book("2027-04", &[(1, (1, 25, "March"))], PLAIN).unwrap();
    treasury.book("2027-04-fix", &[(1, (1, 25, "Apirl"))], IGNORE).unwrap();
    treasury.book("2027-04-fix-2", &[(1, (1, 25, "April"))], IGNORE).unwrap();
    treasury.finish("2027-04-fix-2", &[(1, (1, 25, "April"))], PLAIN).unwrap();
    assert_eq!(treasury.settled.len(), 2);
}

#[test]
fn next_months_payout_may_end_this_ones_with_any_rows() {
    let mut treasury = Treasury::default();
    treasury.book("2027-03", &[(0, (1, 25, "March"))], PLAIN).unwrap();
    treasury.finish("2027-04", &[(1, (1, 25, "April")), (2, (2, 25, "April"))], IGNORE).unwrap();
    assert_eq!(treasury.settled, [1, 2].into());
}

#[test]
fn a_row_that_was_shown_as_paid_cannot_be_corrected_in_the_place_of_an_unpaid_one() {
    for person in 1..=3 {
        for (units, memo) in [(5, "Ann"), (7, "Ann"), (5, "Anne"), (7, "Anne"), (7, "")] {
            let swapped = [(0, (person, units, memo))];
            owing_bob(6).finish("2027-03-fix", &swapped, IGNORE).unwrap_err();
        }
    }
    for corrected in [(3, 6, "Bob"), (2, 5, "Bob")] {
        owing_bob(6).finish("2027-03-fix", &[(1, corrected)], IGNORE).unwrap();
    }
}

/// Ann has had her 5 units.
fn owing_bob(units: u64) -> Treasury {
    let mut treasury = Treasury::default();
    let sheet = [(0, (1, 5, "Ann")), (1, (2, units, "Bob"))];
    treasury.finish("2027-03", &sheet[..1], PLAIN).unwrap();
    treasury.book("2027-03", &sheet, PLAIN).unwrap();
    treasury
}

#[test]
fn nor_if_it_then_reads_as_the_unpaid_rows_new_request() {
    // Bob's address may be an exchange's, to which Ann has moved.
    for (person, units) in [(3, 5), (2, 5), (3, 6), (2, 6)] {
        let swapped = [(0, (person, units, "deposit 7"))];
        owing_bob(units).finish("2027-03-fix", &swapped, IGNORE).unwrap_err();
    }
    owing_bob(5).finish("2027-03-fix", &[(0, (3, 5, "Bob"))], IGNORE).unwrap_err();
}

#[test]
fn an_unpaid_rows_new_request_is_paid_as_the_refusal_advises() {
    for person in [2, 3] {
        let mut treasury = owing_bob(5);
        let sheet = [(0, (1, 5, "Ann")), (1, (2, 5, "Bob")), (2, (4, 5, "Cy"))];
        treasury.book("2027-03", &sheet, PLAIN).unwrap();
        let bob = (1, (person, 5, "deposit 7"));
        let error = treasury.finish("2027-03-fix", &[sheet[2], bob], IGNORE).unwrap_err();
        assert!(error.to_string().contains(":\n  row 2: "), "{error}");
        treasury.finish("2027-03-fix", &sheet[2..], IGNORE).unwrap();
        treasury.finish("2027-03-bob", &[bob], PLAIN).unwrap();
        assert_eq!(treasury.settled, [0, 1, 2].into());
    }
}

#[test]
fn a_takeover_corrects_nothing_of_a_cancelled_payout_that_a_retry_has_finished() {
    let mut treasury = Treasury::default();
    treasury.finish("2027-03", &[(0, (1, 50, "50 GB"))], PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
    treasury.finish("2027-03-fix", &[(0, (1, 55, "55 GB"))], IGNORE).unwrap_err();
    treasury.finish("2027-03-bonus", &[(1, (1, 9, "bonus"))], PLAIN).unwrap();
}

#[test]
fn nor_of_one_whose_rows_another_takeover_has_paid() {
    let (mut treasury, rows) = (Treasury::default(), [(0, (1, 50, "50 GB"))]);
    treasury.book("2027-03", &rows, PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
    treasury.finish("2027-03-rest", &rows, IGNORE).unwrap();
    treasury.finish("2027-03-fix", &[(0, (1, 55, "55 GB"))], IGNORE).unwrap_err();
}

#[test]
fn nor_if_another_unfinished_payout_has_as_many_rows() {
    for (payer, other) in
        ["2027-03", "2027-03-rest"].into_iter().flat_map(|it| [(it, "2027-04"), (it, "bonus")])
    {
        let (mut treasury, rows) = (Treasury::default(), [(0, (1, 50, "50 GB"))]);
        treasury.book("2027-03", &rows, PLAIN).unwrap();
        treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
        treasury.finish(payer, &rows, IGNORE).unwrap();
        treasury.book(other, &[(1, (1, 52, "52 GB"))], PLAIN).unwrap();
        treasury.finish("2027-03-fix", &[(0, (1, 55, "55 GB"))], IGNORE).unwrap_err();
        if other == "2027-04" {
            treasury.finish("2027-04-fix", &[(1, (1, 53, "53 GB"))], IGNORE).unwrap();
        }
    }
}

#[test]
#[should_panic(expected = "a row was paid twice")] // Known bug: takeover-closes-another-month-and-pays-again
fn nor_once_yet_another_payout_has_paid_those_people() {
    let mut treasury = Treasury::default();
    treasury.finish("first", &[(0, (1, 50, "50 GB"))], PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("first".into()));
    treasury.finish("second", &[(1, (1, 51, "51 GB"))], PLAIN).unwrap();
    treasury.book("third", &[(2, (1, 52, "52 GB"))], PLAIN).unwrap();
    treasury.finish("first-fix", &[(0, (1, 53, "53 GB"))], IGNORE).unwrap_err();
}

#[test]
fn no_small_payout_lets_a_correction_close_another_month() {
    let mut treasury = Treasury::default();
    treasury.finish("2027-03", &[(0, (1, 50, ""))], PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
    treasury.finish("2027-03-late", &[(1, (2, 55, ""))], PLAIN).unwrap();
    treasury.book("2027-04", &[(2, (1, 52, ""))], PLAIN).unwrap();
    let error = treasury.finish("2027-03-fix", &[(0, (1, 55, ""))], IGNORE).unwrap_err();
    assert!(!error.to_string().contains("late"), "{error}");
    treasury.finish("2027-04-fix", &[(2, (1, 53, ""))], IGNORE).unwrap();
}

#[test]
#[should_panic(expected = "it is refused")] // Known bug: correction-is-refused-after-an-earlier-takeover
fn a_second_payout_of_a_month_is_corrected_too() {
    let mut treasury = Treasury::default();
    treasury.book("2027-03", &[(0, (1, 50, "March"))], PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
    treasury.finish("2027-03-fix", &[(0, (1, 55, "March"))], IGNORE).unwrap();
    treasury.book("2027-03-late", &[(1, (2, 80, "March"))], PLAIN).unwrap();
    treasury.finish("2027-03-late-fix", &[(1, (2, 85, "March"))], IGNORE).expect("it is refused");
}

#[test]
fn a_cancel_of_long_ago_stops_no_correction() {
    let mut treasury = Treasury::default();
    treasury.finish("first", &[(0, (1, 50, "50 GB"))], PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("first".into()));
    treasury.finish("second", &[(1, (1, 51, "51 GB"))], PLAIN).unwrap();
    treasury.book("third", &[(2, (1, 52, "52 GB"))], PLAIN).unwrap();
    treasury.finish("third-fix", &[(2, (1, 53, "53 GB"))], IGNORE).unwrap();
}

/// March is cancelled before its booking, a takeover pays this row, and March is run again.
fn retry_after(name: &str, row: Debt) -> Result<(), Objection> {
    let mut treasury = Treasury::default();
    treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
    treasury.finish(name, &[row], IGNORE).unwrap();
    treasury.finish("2027-03", &[(0, (1, 50, ""))], PLAIN)
}

#[test]
fn a_payout_that_was_corrected_before_it_was_booked_pays_no_more() {
    retry_after("2027-03-fix", (0, (1, 55, ""))).unwrap_err();
    retry_after("2027-03-late", (1, (2, 55, ""))).unwrap();
    retry_after("2027-02", (1, (1, 55, ""))).unwrap();
}

#[test]
#[should_panic(expected = "a row was paid twice")] // Known bug: takeover-of-an-unbooked-payout-ends-nothing
fn nor_if_its_correction_has_another_address_or_name() {
    retry_after("fix-2027-03", (0, (2, 55, ""))).unwrap_err();
}

#[test]
#[should_panic(expected = "March is refused")] // Known bug: advance-blocks-a-cancelled-month
fn an_advance_from_before_its_cancel_is_no_correction() {
    let mut treasury = Treasury::default();
    treasury.finish("2027-03-advance", &[(0, (1, 20, "advance"))], PLAIN).unwrap();
    treasury.past.once_cancelled.insert(Name::Given("2027-03".into()));
    treasury.finish("2027-03", &[(1, (1, 50, "March"))], PLAIN).expect("March is refused");
}

#[test]
#[should_panic(expected = "April is refused")] // Known bug: next-month-is-refused-after-an-unbooked-takeover
fn and_the_next_month_follows_its_correction() {
    let mut treasury = Treasury::default();
    treasury.finish("2027-03-fix", &[(0, (1, 55, "March"))], IGNORE).unwrap();
    treasury.finish("2027-04", &[(1, (1, 55, "April"))], PLAIN).expect("April is refused");
}

/// What becomes of a row. `None` drops it, and otherwise each cell may change.
type Edit = Option<(Option<u8>, Option<u64>, Option<&'static str>)>;

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    use prop::option::weighted;
    let memo = weighted(0.15, prop::sample::select(&MEMOS[..]));
    prop::collection::vec(weighted(0.9, (weighted(0.15, 0..9u8), weighted(0.15, 1..9u64), memo)), 6)
}

fn edited(sheet: &[Debt], edits: &[Edit]) -> Vec<Debt> {
    let edit = |((debt, old), edit): (&Debt, &Edit)| {
        let (person, units, memo) = (*edit)?;
        Some((*debt, (person.unwrap_or(old.0), units.unwrap_or(old.1), memo.unwrap_or(old.2))))
    };
    let new = sheet.iter().zip(edits).filter_map(edit);
    // A row that becomes the very copy of another is that other, for all that anybody can tell.
    new.filter(|it| sheet.contains(it) || sheet.iter().all(|old| old.1 != it.1)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(3000)
    })]

    #[test]
    fn who_follows_the_manual_pays_no_row_twice_whatever_is_edited_or_killed(
        payroll in prop::collection::vec((0..4u8, 1..4u64, prop::sample::select(&MEMOS[..])), 1..7),
        months in prop::collection::vec(
            prop::collection::vec((any::<[u8; 3]>(), edits(), prop::bool::weighted(0.7)), 0..4), 1..4),
    ) {
        let mut treasury = Treasury::default();
        for (month, mishaps) in (1..).zip(months) {
            let mut id = format!("2027-0{month}");
            let mut sheet: Vec<Debt> = (10 * month..).zip(payroll.clone()).collect();
            treasury.book(&id, &sheet, PLAIN).unwrap();
            for (number, (kills, edits, takes_over)) in mishaps.into_iter().enumerate() {
                treasury.pay(kills[0] & kills[1]);
                if !takes_over {
                    let _ = treasury.book(&id, &edited(&sheet, &edits), PLAIN);
                    continue;
                }
                let rest = edited(&treasury.list(&id, &sheet), &edits);
                treasury.pay(kills[1] & kills[2]);
                let new_id = format!("2027-0{month}-fix-{month}{number}");
                if !rest.is_empty() && treasury.book(&new_id, &rest, IGNORE).is_ok() {
                    (id, sheet) = (new_id, rest);
                }
            }
            let leave = if id.contains("fix") { IGNORE } else { PLAIN };
            prop_assert_eq!(treasury.finish(&id, &sheet, leave), Ok(()));
            prop_assert!(sheet.iter().all(|(debt, _)| treasury.settled.contains(debt)));
        }
    }
}

#[test]
fn a_cancelled_payout_pays_no_request_that_has_expired_since() {
    let (mut treasury, sheet) = (Treasury::default(), [(0, (1, 25, "order 17"))]);
    treasury.book("2027-03", &sheet, PLAIN).unwrap();
    let past = &mut treasury.past;
    past.cancelled.insert(past.bookings[0].payout.clone());
    let checked = with_file("2027-03", &sheet, |file| {
        file.expired.insert(1);
        rules::check(file, &Plan::new(file, past), past, PLAIN)
    });
    assert!(matches!(checked, Err(Objection::Expired { .. })), "it would pay");
}
