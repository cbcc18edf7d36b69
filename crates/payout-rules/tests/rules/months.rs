//! Which ids say that the same people are due again.

use crate::books::{APR, Books, FEB, MAR, refused, staff};

#[test]
fn only_the_very_next_month_pays_the_same_rows_again() {
    let mut books = Books::default();
    books.pay(FEB, &staff(10)).unwrap();
    books.pay(MAR, &staff(10)).unwrap();
    for slip in ["2027-3", "2027-05", "2027-03-v2", "2027-01", "2028-03"] {
        refused!(books.pay(slip, &staff(10)), Repeats);
    }
    books.pay(APR, &staff(10)).unwrap();
}

#[test]
fn an_empty_month_excuses_nothing() {
    let mut books = Books::default();
    books.pay(MAR, &staff(10)).unwrap();
    books.cancel_for_good(APR);
    refused!(books.pay("2027-05", &staff(10)), Repeats);
}

#[test]
fn a_payout_with_no_month_is_excused_only_if_it_is_older_than_last_months() {
    let mut books = Books::default();
    books.pay("grant", &staff(7)).unwrap();
    books.pay(FEB, &staff(10)).unwrap();
    books.pay(MAR, &staff(7)).unwrap();
    books.pay("2027-4", &staff(12)).unwrap();
    refused!(books.pay(APR, &staff(12)), Repeats);
}

#[test]
fn a_late_row_for_an_earlier_month_is_excused_and_an_advance_on_this_one_is_not() {
    let mut books = Books::default();
    books.pay("2027-04-advance", &staff(2)).unwrap();
    books.pay(MAR, &staff(10)).unwrap();
    books.pay("2027-02-late", &staff(5)).unwrap();
    refused!(books.pay(APR, &staff(2)), Repeats);
    books.pay(APR, &staff(5)).unwrap();
}

#[test]
fn last_years_month_with_no_year_does_not_pass_for_this_years() {
    let mut books = Books::default();
    books.pay("pay-march", &staff(10)).unwrap();
    books.pay("pay-april", &staff(10)).unwrap();
    books.pay("pay-march", &staff(10)).unwrap();
    books.pay("pay-may", &staff(10)).unwrap();
    refused!(books.pay("pay-march", &staff(10)), MonthHasPassed);
    refused!(books.amend("pay-march", &staff(10)), MonthHasPassed);
    books.compare("pay-march", &staff(10)).unwrap();
}
