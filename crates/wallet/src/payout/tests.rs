//! Plans and refusals, over a past that is kept in memory.

use std::collections::HashSet;

use proptest::prelude::*;
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, NetworkId, WalletAddress};

use super::objection::Objection;
use super::past::Past;
use super::plan::{File, Plan};
use super::rows::{Booking, Digest, Name, Row};
use super::rules::{self, Leave};
use crate::{Seed, address_of};

pub const NETWORK: NetworkId = NetworkId(Hash([1; 32]));
const AGAIN: Leave = Leave { again: true, ignore_unfinished: false };
pub const IGNORE: Leave = Leave { again: false, ignore_unfinished: true };
const BOTH: Leave = Leave { again: true, ignore_unfinished: true };

pub fn address(person: u8) -> WalletAddress {
    static ALL: std::sync::OnceLock<Vec<WalletAddress>> = std::sync::OnceLock::new();
    let address = |person| address_of(&Seed([person; 32]), NETWORK);
    ALL.get_or_init(|| (0..=u8::MAX).map(address).collect())[usize::from(person)]
}

pub fn rows(payments: &[(u8, u64)]) -> Vec<Row> {
    let row = |(line, (person, units)): (u64, &(u8, u64))| Row {
        line,
        address: address(*person),
        amount: Amount(*units),
        memo: String::new(),
    };
    (2..).zip(payments).map(row).collect()
}

#[derive(Default)]
struct Treasury {
    past: Past,
    paid: Vec<(WalletAddress, u64)>,
    /// Every row's, in the next run.
    memo: &'static str,
}

impl Treasury {
    /// Runs a payout that is killed after so many batches. Returns how many rows it paid.
    fn run(
        &mut self,
        id: &str,
        payments: &[(u8, u64)],
        leave: Leave,
        batches: usize,
    ) -> Result<usize, Objection> {
        let mut rows = rows(payments);
        rows.iter_mut().for_each(|row| row.memo = self.memo.to_owned());
        let file = File::new(&rows, Some(id).filter(|id| !id.is_empty()));
        let plan = Plan::new(&file, &self.past);
        let rivals = rules::check(&file, &plan, &self.past, leave)?;
        if let Some(book) = plan.entry(&self.past, &rivals, (0, 0)) {
            self.past.closed.extend(book.closes);
            let is_new = |it: &Booking| !self.past.unbooked.remove(&it.id);
            self.past.bookings.extend(book.bookings.into_iter().filter(is_new));
        }
        let before = self.paid.len();
        for batch in plan.batches.iter().filter(|it| !it.is_paid && it.is_whole()).take(batches) {
            self.record_payment(&batch.booking.id);
            self.paid.extend(batch.present().map(|(_, row)| (row.address, row.amount.0)));
        }
        Ok(self.paid.len() - before)
    }

    fn record_payment(&mut self, id: &str) {
        assert!(self.past.paid.insert(id.to_owned()));
    }

    fn pay(&mut self, id: &str, payments: &[(u8, u64)]) -> usize {
        self.run(id, payments, Leave::default(), usize::MAX).unwrap()
    }

    #[track_caller]
    fn refuses(&mut self, id: &str, payments: &[(u8, u64)], cause: &str) {
        let error = self.try_refusal(id, payments, Leave::default());
        assert!(error.contains(cause), "{error}");
    }

    #[track_caller]
    fn try_refusal(&mut self, id: &str, payments: &[(u8, u64)], leave: Leave) -> String {
        self.run(id, payments, leave, usize::MAX).expect_err("it was not refused").to_string()
    }

    /// An earlier release made all the bookings, and a gap holds this one and the record of its payment.
    fn hide_booking(&mut self, place: usize) {
        let booking = self.past.bookings.remove(place);
        self.past.paid.remove(&booking.id);
        self.add_gap();
    }

    fn add_gap(&mut self) {
        self.past.gaps += 1;
        self.past.imported = self.past.bookings.len();
    }

    fn pay_as_0_2_0(&mut self, id: &str, payments: &[(u8, u64)], batches: usize) {
        let rows = rows(payments);
        let file = File::new(&rows, Some(id).filter(|id| !id.is_empty()));
        let bookings = file.first_bookings();
        let is_finished = batches >= bookings.len();
        for mut booking in bookings.into_iter().take(batches) {
            if !is_finished {
                booking.payout = Name::Forgotten(file.digest);
            }
            self.record_payment(&booking.id);
            self.past.add_unbooked(booking);
        }
    }
}

fn many(count: u64) -> Vec<(u8, u64)> {
    (0..count).map(|row| ((row % 200) as u8, 1 + row)).collect()
}

#[test]
fn a_changed_file_pays_its_late_additions_and_nothing_else() {
    for id in ["march", ""] {
        let mut treasury = Treasury::default();
        assert_eq!(treasury.pay(id, &[(1, 10), (2, 20), (2, 20), (3, 30)]), 4);
        assert_eq!(treasury.pay(id, &[(3, 30), (2, 20), (1, 10), (2, 20)]), 0);
        assert_eq!(treasury.pay(id, &[(3, 30), (2, 20)]), 0);
        treasury.refuses(id, &[(2, 20), (1, 11)], "row 3: it is row 2 of the earlier file");
        treasury.refuses(id, &[(9, 10), (2, 20)], "row 2: it is new, and may replace one");
        treasury.refuses(id, &[(1, 10), (1, 10)], "row 3: it was added, but");
        assert_eq!(treasury.pay(id, &[(0, 10), (1, 10), (2, 20), (2, 20), (3, 30)]), 1);
        treasury.refuses(id, &[(0, 10), (1, 10), (4, 40)], "row 4: it is new, and may replace one");
        assert_eq!(treasury.paid.len(), 5);
    }
}

#[test]
fn the_same_rows_are_paid_again_only_next_month_or_with_leave() {
    let (mut treasury, payroll) = (Treasury::default(), [(1, 10), (2, 20)]);
    treasury.pay("2027-03", &payroll);
    for slip in ["", " ", "2027-3", "2027-30", "march", "2027-03-v2", "2027-02"] {
        treasury.refuses(slip, &payroll, "was paid by the payout with --id \"2027-03\"");
    }
    treasury.refuses("", &[(1, 11)], "row 2: its address was paid");
    assert_eq!(treasury.pay("2027-04", &payroll[..1]), 1);
    assert_eq!(treasury.pay("2027-05", &payroll), 2);
    assert_eq!(treasury.pay("bonus", &[(1, 5)]), 1);
    assert_eq!(treasury.run("june", &payroll, AGAIN, 9).unwrap(), 2);
    assert_eq!(treasury.run("june", &payroll, AGAIN, 9).unwrap(), 0);
    treasury.refuses("2027-06", &payroll, "--id \"june\"");
    assert_eq!(treasury.pay("", &[(7, 10)]), 1);
}

#[test]
fn a_slip_in_the_id_and_a_corrected_cell_together_pay_nothing_again() {
    let mut treasury = Treasury { memo: "Marhc", ..Treasury::default() };
    treasury.pay("2027-03", &[(1, 10), (2, 20)]);
    treasury.refuses("2027-3", &[(2, 21)], "row 2: the same row with another amount was paid");
    for memo in ["March", ""] {
        treasury.memo = memo;
        treasury.refuses("2027-3", &[(1, 10), (2, 20)], "row 3: the same row with another memo");
    }
    treasury.memo = "April";
    assert_eq!(treasury.pay("2027-04", &[(1, 10), (2, 20)]), 2);
    treasury.memo = "Bonus";
    assert_eq!(treasury.pay("bonus", &[(1, 5)]), 1);
    assert_eq!(treasury.run("bonus-2", &[(2, 20)], AGAIN, 9).unwrap(), 1);
}

#[test]
fn an_unfinished_payout_is_finished_or_taken_over_but_never_both() {
    let (mut treasury, all) = (Treasury::default(), many(1200));
    assert_eq!(treasury.run("march", &all, Leave::default(), 1).unwrap(), 500);
    let is_paid = |it: &(u8, u64)| treasury.paid.contains(&(address(it.0), it.1));
    let rest: Vec<_> = all.iter().copied().filter(|it| !is_paid(it)).collect();
    treasury.refuses("march", &rest[1..], "were changed or removed");
    let mut edited = rest.clone();
    edited[3].1 += 10_000;
    treasury.refuses("march", &edited, "or removed:\n  row 5: it is row");
    treasury.refuses("april", &all, "rows belong to a payout that is unfinished");
    treasury.refuses("rest", &rest, "still to be paid by the payout with --id \"march\"");
    assert!(treasury.run("rest", &all, IGNORE, 9).is_err());
    assert_eq!(treasury.run("rest", &rest, IGNORE, 9).unwrap(), 700);
    treasury.refuses("march", &all, "was taken over");
}

#[test]
fn a_file_gets_the_ids_that_the_last_release_gave_it_whichever_of_them_have_paid() {
    let rows = rows(&many(1700));
    let mut sorted: Vec<_> = rows.iter().map(Row::contents).collect();
    sorted.sort();
    let digest = hex::encode(&hash("thistle/payout", &(Some("march"), &sorted)).0[..16]);
    let file = File::new(&rows, Some("march"));
    let mut past = Past::default();
    let mut old = file.first_bookings().swap_remove(1);
    old.payout = Name::Forgotten(Digest::in_id(&old.id).unwrap());
    past.paid.insert(old.id.clone());
    past.add_unbooked(old);
    let mut plan = Plan::new(&file, &past);
    rules::check(&file, &plan, &past, Leave::default()).unwrap();
    plan.batches.sort_by(|left, right| left.booking.id.cmp(&right.booking.id));
    assert_eq!(plan.batches.len(), 4);
    for (number, (batch, cut)) in plan.batches.iter().zip(sorted.chunks(500)).enumerate() {
        assert_eq!(batch.booking.id, format!("payout-{digest}-{number}"));
        assert!(batch.present().map(|(_, row)| row.contents()).eq(cut.iter().copied()));
        assert_eq!(batch.is_paid, number == 1);
    }
}

#[test]
fn a_counter_beside_a_year_is_no_month() {
    for name in ["bonus2027v#", "grants 2027 (#)", "03/0#/2027", "2027-#", "v0#-2027", "4711-0#"] {
        let mut treasury = Treasury::default();
        treasury.pay(&name.replace('#', "1"), &[(1, 10)]);
        treasury.refuses(&name.replace('#', "2"), &[(1, 10)], "a second time");
    }
}

#[test]
fn a_late_row_or_a_fix_of_last_month_does_not_excuse_this_one() {
    for [february, march, slip] in [["2027-02", "2027-03", "2027-3"], ["feb", "mar", "Mar"]] {
        let mut treasury = Treasury::default();
        treasury.pay(february, &[(1, 10)]);
        treasury.pay(march, &[(1, 11)]);
        treasury.pay(february, &[(1, 10), (2, 5)]);
        treasury.refuses(slip, &[(1, 11)], "a second time");
        treasury.pay(&format!("{february}-fix"), &[(3, 5)]);
        treasury.refuses(&format!("{march}-fix"), &[(1, 11)], "a second time");
    }
}

#[test]
fn a_late_payout_that_names_an_earlier_month_does_not_hold_up_the_next() {
    let run = |last, late, next| {
        let mut treasury = Treasury::default();
        treasury.pay(last, &[(1, 10)]);
        treasury.run(late, &[(1, 10)], AGAIN, 9).unwrap();
        treasury.run(next, &[(1, 10), (1, 10)], Leave::default(), 9)
    };
    for (last, next) in [("2027-12", "2028-01"), ("pay-december", "pay-january")] {
        for late in ["2027-12-late", "missed 11/2027", "Dec fix", "bonus-october"] {
            assert_eq!(run(last, late, next), Ok(2), "{late}");
        }
        for early in ["2028-01-advance", "2028-1", "jan", "2028-03", "late"] {
            assert!(matches!(run(last, early, next), Err(Objection::Repeats { .. })), "{early}");
        }
    }
}

#[test]
fn a_takeover_that_names_its_month_does_not_hold_up_the_next() {
    let (mut treasury, payroll) = (Treasury::default(), [(1, 10), (2, 20)]);
    treasury.run("2027-03", &[(1, 10), (2, 200)], Leave::default(), 0).unwrap();
    assert_eq!(treasury.run("2027-03-fix", &payroll, IGNORE, 9), Ok(2));
    assert_eq!(treasury.pay("2027-04", &payroll), 2);
}

#[test]
fn an_expired_request_is_paid_only_if_it_was_booked_in_time() {
    let (mut treasury, rows) = (Treasury::default(), rows(&[(1, 10), (2, 20)]));
    let mut file = File::new(&rows, Some("march"));
    file.expired.insert(3);
    let check = |past: &Past| rules::check(&file, &Plan::new(&file, past), past, BOTH);
    let error = check(&treasury.past).unwrap_err().to_string();
    assert!(
        error.contains("row 3: its request has expired") && !error.contains("row 2"),
        "{error}"
    );
    treasury.run("march", &[(1, 10), (2, 20)], Leave::default(), 0).unwrap();
    check(&treasury.past).unwrap();
}

#[test]
fn a_month_with_no_year_is_refused_when_it_comes_round_again() {
    let mut treasury = Treasury::default();
    treasury.pay("pay-march", &[(1, 10)]);
    treasury.pay("pay-april", &[(1, 10)]);
    assert_eq!(treasury.pay("pay-march", &[(1, 10), (2, 20)]), 1);
    treasury.pay("pay-may", &[(1, 10)]);
    treasury.refuses("pay-march", &[(1, 10)], "has no year");
    treasury.refuses("pay-march", &[(1, 10), (3, 30)], "has no year");
}

#[test]
fn rows_that_equal_paid_ones_do_not_pass_for_the_whole_payout() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10); 1200], Leave::default(), 2).unwrap();
    treasury.refuses("march", &[(1, 10); 200], "were changed or removed");
    assert_eq!(treasury.pay("march", &[(1, 10); 1200]), 200);
}

#[test]
fn a_half_booked_file_is_checked_against_what_was_booked_since() {
    let mut treasury = Treasury::default();
    let (first, last) = if address(1) < address(2) { (1, 2) } else { (2, 1) };
    let file = |units| [vec![(first, 1); 500], vec![(last, units)]].concat();
    treasury.run("march", &file(200), Leave::default(), 0).unwrap();
    treasury.past.bookings.pop();
    assert_eq!(treasury.pay("march", &file(20)), 501);
    treasury.refuses("march", &file(200), "with another amount");
}

#[test]
fn a_takeover_pays_only_as_many_equal_rows_as_were_unpaid() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10); 1200], Leave::default(), 1).unwrap();
    let error = treasury.try_refusal("rest", &[(1, 10); 701], IGNORE);
    assert!(error.contains("1 of its rows would be paid a second time"), "{error}");
    assert_eq!(treasury.run("rest", &[(1, 10); 700], IGNORE, 1).unwrap(), 500);
    assert_eq!(treasury.pay("rest", &[(1, 10); 700]), 200);
}

#[test]
fn a_takeover_is_not_taken_back() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
    treasury.run("fix", &[(1, 10)], IGNORE, 0).unwrap();
    let error = treasury.try_refusal("march", &[(1, 10)], IGNORE);
    assert!(error.contains("was taken over"), "{error}");
    assert_eq!(treasury.pay("fix", &[(1, 10)]), 1);
}

#[test]
fn a_payout_that_0_2_0_began_is_not_taken_for_the_one_before_it() {
    for id in ["payroll", ""] {
        let mut treasury = Treasury::default();
        treasury.pay_as_0_2_0(id, &many(1200), usize::MAX);
        treasury.pay_as_0_2_0(id, &many(1201), 1);
        assert_eq!(treasury.pay(id, &many(1201)), 701, "other rows were paid");
        assert_eq!(treasury.pay(id, &many(1201)), 0);
    }
}

#[test]
fn no_row_is_skipped_of_a_file_that_0_2_0_may_have_begun() {
    for id in ["", "payroll"] {
        let mut treasury = Treasury::default();
        treasury.pay_as_0_2_0(id, &[(1, 10), (2, 20)], 1);
        for april in [&[(1, 10), (2, 20), (3, 30)][..], &[(1, 10)]] {
            treasury.refuses(id, april, "may continue that one, or be a new payout");
        }
        assert_eq!(treasury.pay(id, &[(1, 10), (2, 20)]), 0);
        let strangers = treasury.run(id, &[(3, 30)], Leave::default(), 9);
        assert_eq!(strangers.ok(), id.is_empty().then_some(1));
        assert_eq!(treasury.run("april", &[(1, 10), (2, 20), (3, 30)], AGAIN, 9).unwrap(), 3);
    }
}

#[test]
fn what_0_2_0_paid_after_it_began_a_file_is_not_paid_again() {
    let (mut treasury, all) = (Treasury::default(), many(600));
    treasury.pay_as_0_2_0("march", &all, 1);
    treasury.pay_as_0_2_0("march", &many(601), usize::MAX);
    treasury.refuses("march", &all, "100 of its rows would be paid a second time");
}

#[test]
fn a_takeover_of_a_monthly_payroll_pays_that_month_once() {
    let mut treasury = Treasury::default();
    treasury.pay("2027-02", &[(1, 10), (2, 20)]);
    treasury.run("2027-03", &[(1, 10), (2, 200)], Leave::default(), 0).unwrap();
    let error = treasury.try_refusal("fix", &[(1, 10), (1, 10), (2, 20)], IGNORE);
    assert!(error.contains("It would close 2 unpaid rows, and has 3"), "{error}");
    assert!(treasury.try_refusal("fix", &[(2, 21)], IGNORE).contains("and has 1"));
    assert_eq!(treasury.run("fix", &[(2, 200)], IGNORE, 9).unwrap(), 1);
    assert!(treasury.try_refusal("slip", &[(2, 20)], IGNORE).contains("\"2027-02\""));
    treasury.refuses("2027-02-fix", &[(1, 10)], "a second time");
    treasury.refuses("rest", &[(1, 10)], "a second time");
    assert_eq!(treasury.run("rest", &[(1, 10)], AGAIN, 9), Ok(1));
}

#[test]
fn a_corrected_row_with_no_memo_is_refused_if_the_wrong_one_went_through_unreported() {
    let mut treasury = Treasury::default();
    treasury.pay("march", &[(1, 200)]);
    treasury.past.add_unreported(treasury.past.bookings[0].id.clone());
    assert!(treasury.try_refusal("fix", &[(1, 20)], IGNORE).contains("its address was paid"));
}

#[test]
fn a_takeover_that_corrects_every_cell_does_not_pay_beside_the_wrong_row() {
    let mut treasury = Treasury { memo: "Marhc", ..Treasury::default() };
    treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
    treasury.memo = "March";
    let corrected = treasury.run("fix", &[(2, 11)], IGNORE, 9);
    treasury.memo = "Marhc";
    let wrong = treasury.run("march", &[(1, 10)], Leave::default(), 9);
    assert!(corrected.is_err() || wrong.is_err(), "both are paid");
}

#[test]
fn a_takeover_of_one_payout_does_not_pay_beside_the_wrong_row_of_another() {
    let mut treasury = Treasury { memo: "Marhc", ..Treasury::default() };
    treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
    treasury.memo = "March";
    treasury.run("bonus", &[(3, 30)], Leave::default(), 0).unwrap();
    let error = treasury.try_refusal("fix", &[(3, 31), (2, 11)], IGNORE);
    assert!(
        error.contains("row 3:") && error.contains("close 1 unpaid rows, and has 2"),
        "{error}"
    );
    assert_eq!(treasury.run("fix", &[(3, 31)], IGNORE, 9).unwrap(), 1);
    treasury.refuses("bonus", &[(3, 30)], "was taken over");
    assert_eq!(treasury.pay("rest", &[(2, 11)]), 1);
}

#[test]
fn a_takeover_that_corrects_an_address_ends_the_payout_of_the_wrong_one() {
    for (memo, units) in [("", 10), ("March", 10), ("March", 11)] {
        let mut treasury = Treasury { memo: "Bonus", ..Treasury::default() };
        treasury.run("bonus", &[(3, 30)], Leave::default(), 0).unwrap();
        treasury.memo = memo;
        treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
        assert_eq!(treasury.run("fix", &[(2, units)], IGNORE, 9).unwrap(), 1);
        treasury.refuses("march", &[(1, 10)], "was taken over");
        treasury.memo = "Bonus";
        assert_eq!(treasury.pay("bonus", &[(3, 30)]), 1);
    }
}

#[test]
fn a_takeover_refuses_the_correction_of_a_row_that_it_finds_paid() {
    let mut treasury = Treasury { memo: "February", ..Treasury::default() };
    treasury.pay("march", &[(1, 10)]);
    treasury.past.add_unreported(treasury.past.bookings[0].id.clone());
    assert!(treasury.try_refusal("fix", &[(2, 10)], IGNORE).contains("no run has shown them"));
    treasury.memo = "March";
    assert!(treasury.try_refusal("fix", &[(1, 11)], IGNORE).contains("no run has shown them"));
    assert_eq!(treasury.pay("bonus", &[(1, 5)]), 1);
}

#[test]
fn a_takeover_of_a_payout_that_has_finished_meanwhile_is_refused() {
    let mut treasury = Treasury::default();
    treasury.pay("march", &[(1, 10)]);
    assert!(treasury.try_refusal("fix", &[(1, 11)], IGNORE).contains("its address was paid"));
}

#[test]
fn a_row_that_0_3_0_took_over_is_not_paid_beside_its_correction() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 100)], Leave::default(), 0).unwrap();
    treasury.run("fix", &[(1, 10)], IGNORE, 9).unwrap();
    treasury.past.closed.clear();
    treasury.refuses("march", &[(1, 100)], "its address was paid by the payout with --id \"fix");
}

#[test]
fn a_takeover_refuses_a_corrected_address_whose_row_was_paid_meanwhile() {
    for memo in ["", "March"] {
        let mut treasury = Treasury { memo, ..Treasury::default() };
        treasury.pay("march", &[(1, 10)]);
        treasury.pay("bonus", &[(2, 5)]);
        let error = treasury.try_refusal("fix", &[(3, 10)], IGNORE);
        assert!(error.contains("nothing to take over"), "{error}");
    }
    // One batch is paid, and the other is not.
    let mut treasury = Treasury::default();
    treasury.run("march", &many(600), Leave::default(), 1).unwrap();
    let (paid, unpaid) = (treasury.paid[0].1, treasury.past.bookings[1].rows[0].0.units);
    let error = treasury.try_refusal("fix", &[(250, paid), (251, unpaid)], IGNORE);
    assert!(
        error.contains("row 2: ") && error.contains("close 100 unpaid rows, and has 2"),
        "{error}"
    );
}

#[test]
fn a_takeover_corrects_an_address_among_paid_rows_of_its_amount_only_with_leave() {
    let mut treasury = Treasury::default();
    treasury.pay("payroll", &[(2, 10)]);
    treasury.run("march", &[(1, 10); 501], Leave::default(), 1).unwrap();
    assert!(treasury.try_refusal("fix", &[(3, 10)], IGNORE).contains("cannot be told from"));
    assert_eq!(treasury.run("fix", &[(3, 10)], BOTH, 9).unwrap(), 1);
}

#[test]
fn a_takeover_refuses_a_paid_row_that_has_moved_to_another_of_the_payouts_addresses() {
    // Person 2 has a row of their own, which is paid, or left unpaid.
    for batches in [9, 0] {
        let mut treasury = Treasury { memo: "Ann", ..Treasury::default() };
        treasury.pay("march", &[(1, 5)]);
        let mut sheet = rows(&[(1, 5), (2, 6)]);
        (sheet[0].memo, sheet[1].memo) = ("Ann".to_owned(), "Bob".to_owned());
        let file = File::new(&sheet, Some("march"));
        let plan = Plan::new(&file, &treasury.past);
        let added = plan.entry(&treasury.past, &Default::default(), (0, 0)).unwrap().bookings;
        treasury.past.paid.extend(added.iter().take(batches).map(|it| it.id.clone()));
        treasury.past.bookings.extend(added);
        let error = treasury.try_refusal("fix", &[(2, 5)], IGNORE);
        assert!(error.contains("row 2: it is no copy of an unpaid row"), "{error}");
    }
}

#[test]
fn a_takeover_corrects_only_as_many_addresses_as_were_unpaid() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10); 501], Leave::default(), 1).unwrap();
    for fix in [[(2, 10), (3, 10)], [(1, 10), (3, 10)]] {
        let error = treasury.try_refusal("fix", &fix, IGNORE);
        assert!(error.contains("and has 2") && error.contains("row 3:"), "{error}");
    }
    let error = treasury.try_refusal("fix", &[(1, 11), (3, 10)], IGNORE);
    assert!(error.contains("row 2: its address was paid"), "{error}");
}

#[test]
fn a_takeover_that_would_end_nothing_pays_without_the_option_or_with_again() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
    let error = treasury.try_refusal("fix", &[(2, 11)], IGNORE);
    assert!(error.contains("would not end the payout with --id \"march\""), "{error}");
    assert_eq!(treasury.pay("bonus", &[(3, 12)]), 1);
    assert_eq!(treasury.run("more", &[(2, 11)], BOTH, 9).unwrap(), 1);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_edits_slips_or_kills_pay_a_row_twice(
        runs in prop::collection::vec((0..4usize, 0..6u8, 0..1100usize, 0..4usize), 1..8)
    ) {
        let (mut treasury, original) = (Treasury::default(), many(1100));
        for (id, edit, at, batches) in runs {
            let mut payments = original.clone();
            match edit {
                0 => payments[at].1 += 10_000,
                1 => drop(payments.remove(at)),
                2 => payments.push((250, 5000 + at as u64)),
                3 => payments.rotate_left(at),
                4 => treasury.memo = ["", "a", "b"][at % 3],
                _ => {}
            }
            let _ = treasury.run(["m", "m", "M", ""][id], &payments, Leave::default(), batches);
            // An edited amount stands for the row that it was.
            let rows: HashSet<_> = treasury.paid.iter().map(|(to, units)| (to, units % 10_000)).collect();
            prop_assert_eq!(rows.len(), treasury.paid.len());
        }
    }
}

#[test]
fn no_option_books_a_row_beside_a_gap() {
    for hidden in 0..2 {
        let mut treasury = Treasury::default();
        treasury.run("run-17", &[(1, 10)], AGAIN, 9).unwrap();
        treasury.run("run-17", &[(1, 10), (2, 20)], AGAIN, 9).unwrap();
        treasury.hide_booking(hidden);
        for leave in [Leave::default(), AGAIN, IGNORE, BOTH] {
            for id in ["run-17", "run-18", "2027-03", ""] {
                assert!(treasury.run(id, &[(1, 10), (2, 20), (3, 30)], leave, 9).is_err());
                // Its own payout takes a new row only beside the one that it is known to have.
                let file = &[(4, 40), [(2, 20), (1, 10)][hidden]][..=usize::from(id == "run-17")];
                assert_eq!(treasury.run(id, file, leave, 9), Err(Objection::UnreadPages));
            }
        }
        assert_eq!(treasury.paid.len(), 2);
    }
}

#[test]
fn no_option_books_a_row_beside_a_payment_whose_plan_is_lost() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
    treasury.past.lost_plans = 1;
    for leave in [Leave::default(), BOTH] {
        assert_eq!(treasury.run("bonus", &[(2, 20)], leave, 9), Err(Objection::LostPlans));
    }
    assert_eq!(treasury.pay("march", &[(1, 10)]), 1);
}

#[test]
fn a_killed_payout_is_finished_beside_an_unread_place_and_what_0_2_0_paid() {
    for raise in [0, 1] {
        let mut treasury = Treasury::default();
        treasury.pay_as_0_2_0("2027-02", &[(1, 10)], 1);
        treasury.pay("2027-03", &[(1, 10 + raise)]);
        let april = [(1, 10 + 2 * raise)];
        treasury.run("2027-04", &april, Leave::default(), 0).unwrap();
        treasury.add_gap();
        assert_eq!(treasury.pay("2027-04", &april), 1);
    }
}

#[test]
fn an_old_month_does_not_pass_for_paid_while_a_later_one_may_be_hidden() {
    let mut treasury = Treasury::default();
    ["january", "february"].iter().for_each(|month| _ = treasury.pay(month, &[(1, 10)]));
    treasury.add_gap();
    assert_eq!(treasury.pay("february", &[(1, 10)]), 0);
    treasury.refuses("january", &[(1, 10)], "a stalled cell hides whether");
}

#[test]
fn a_takeover_counts_a_silent_batch_as_paid_and_closes_it() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10), (2, 20)], Leave::default(), 0).unwrap();
    treasury.past.add_silent(treasury.past.bookings[0].id.clone());
    for fix in [(1, 10), (1, 11), (3, 10)] {
        let error = treasury.try_refusal("fix", &[fix], IGNORE);
        assert!(error.contains("whose end a stalled cell hides"), "{error}");
    }
    assert!(treasury.try_refusal("fix", &[(1, 11)], AGAIN).contains("is unfinished"));
    assert_eq!(treasury.run("fix", &[(1, 11)], BOTH, 9), Ok(1));
    treasury.refuses("march", &[(1, 10), (2, 20)], "was taken over");
}

#[test]
fn the_rows_of_a_burnt_batch_are_paid_from_another_file() {
    let mut treasury = Treasury::default();
    treasury.run("march", &[(1, 10)], Leave::default(), 0).unwrap();
    treasury.past.burnt.insert(treasury.past.bookings[0].id.clone());
    assert_eq!(treasury.pay("rest", &[(1, 10)]), 1);
}
