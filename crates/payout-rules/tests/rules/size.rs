//! What a check reads.

use thistle_money::Amount;
use thistle_payout_rules::Row;

use crate::books::{Books, MAR, refused, row, staff};

#[test]
fn a_payroll_reads_no_item_of_ten_finished_years() {
    let (mut books, rows) = (Books::default(), staff(10));
    for month in 0..120 {
        books.pay(&format!("{}-{:02}", 2027 + month / 12, month % 12 + 1), &rows).unwrap();
    }
    assert_eq!(books.dealings_read.get(), 0);
    books.pay("bonus", &staff(3)[..1]).unwrap();
    assert_eq!(books.dealings_read.get(), 120);
}

/// An exchange's address is on many rows.
#[test]
fn an_address_on_40_000_rows_is_looked_up_once() {
    let (mut books, first) = (Books::default(), row(1, 1, ""));
    let rows =
        Vec::from_iter((1..=40_000).map(|it| Row { amount: Amount(it % 7), ..first.clone() }));
    books.pay(MAR, &rows).unwrap();
    let told = refused!(books.pay("slip", &rows), Repeats);
    assert!(told.starts_with("40000 of its rows") && told.lines().count() < 25, "{told}");
    assert_eq!(books.dealings_read.get(), 40_000);
    assert_eq!(books.compare(MAR, &rows).unwrap().len(), 40_000);
}
