//! Items that are known only by their marks.

use crate::books::{APR, Books, MAR, join, refused, requested, row, staff};

#[test]
fn an_old_payout_is_finished_with_its_file() {
    let mut books = Books::default();
    books.inherit(MAR, &staff(10), 2);
    refused!(books.finish(MAR), NeedsFile);
    refused!(books.pay(MAR, &staff(10)[2..]), Differs);
    books.begin(MAR, Some(&staff(10)), 1).unwrap();
    books.finish(MAR).unwrap();
}

#[test]
fn an_old_payout_is_amended_like_any() {
    let mut books = Books::default();
    books.inherit(MAR, &staff(10), 2);
    assert_eq!(books.amend(MAR, &join(&[&staff(10)[..3], &staff(11)[3..]])), Ok((1, 1)));
    books.finish(MAR).unwrap();
}

#[test]
fn an_old_row_that_may_be_a_sent_request_needs_again() {
    let bill = requested(row(7, 9, "rent"), None);
    for (given, verb) in [(bill.clone(), "would pay"), (row(7, 9, "rent"), "may pay")] {
        let (mut books, file) = (Books::default(), [given]);
        books.send(&bill);
        books.inherit(MAR, &file, 0);
        let told = refused!(books.pay(MAR, &file), PaidRequests);
        assert!(told.contains(verb), "{told}");
        refused!(books.amend(MAR, &file), PaidRequests);
        books.with_again(|it| it.pay(MAR, &file)).unwrap();
    }
}

#[test]
fn a_payout_that_0_3_0_took_over_pays_no_address_that_its_correction_has() {
    let mut books = Books::default();
    books.inherit(MAR, &staff(10), 2).is_from_archive = true;
    books.inherit("fix", &staff(11)[2..], 1).is_from_archive = true;
    refused!(books.with_again(|it| it.pay(MAR, &staff(10))), Owed);
    books.cancel_for_good("fix");
    let fix = &mut books.payout("fix").0;
    (fix.was_stopped, fix.is_reported) = (false, true);
    let told = refused!(books.pay(MAR, &staff(10)), Repeats);
    assert!(told.contains("row 4: its address was paid"), "{told}");
}

#[test]
fn rows_that_the_log_has_judged_are_not_judged_again() {
    for is_from_archive in [false, true] {
        let mut books = Books::default();
        books.inherit("first", &staff(10), 4);
        books.inherit("second", &staff(10), 0).is_from_archive = is_from_archive;
        assert_eq!(books.pay("second", &staff(10)).is_err(), is_from_archive);
    }
}

#[test]
fn an_old_month_is_followed_like_any() {
    let mut books = Books::default();
    books.inherit(MAR, &staff(10), 4);
    refused!(books.pay("slip", &staff(10)), Repeats);
    books.pay(APR, &staff(10)).unwrap();
}

#[test]
fn hidden_pages_may_hold_the_months_after_one_with_no_year() {
    let mut books = Books::default();
    books.inherit("march", &staff(10), 4).is_from_archive = true;
    books.hidden_payouts = 2;
    let told = refused!(books.pay("march", &staff(10)), MonthHasPassed);
    assert!(told.contains("a stalled cell hides"), "{told}");
}

#[test]
fn a_request_that_was_sent_after_an_old_month_is_not_taken_for_that_months() {
    let (mut books, bill) = (Books::default(), [requested(row(7, 9, "rent"), None)]);
    let march = books.inherit(MAR, &bill, 1);
    (march.born, march.is_undated) = (Some(1 << 46), true);
    books.send(&bill[0]);
    refused!(books.pay(APR, &bill), PaidRequests);
}
