//! Rows that are payment requests.

use thistle_money::Counted;
use thistle_payout_rules::{Request, Row};

use crate::books::{APR, Books, FEB, MAR, refused, requested, row};

fn bill() -> Row {
    requested(row(7, 9, "rent"), None)
}

#[test]
fn a_row_gives_its_request_back() {
    for row in [bill(), requested(row(7, 9, ""), Some(5)), row(7, 9, "bare")] {
        assert_eq!(Request::of(&row.uri()), row.request);
    }
}

#[test]
fn a_request_that_was_sent_needs_again() {
    for sent in [bill(), row(7, 9, "rent")] {
        let mut books = Books::default();
        books.send(&sent);
        refused!(books.pay(MAR, &[bill()]), PaidRequests);
        books.with_again(|it| it.pay(MAR, &[bill()])).unwrap();
    }
}

#[test]
fn a_request_whose_id_has_paid_needs_again_even_if_its_payee_is_lost() {
    let mut books = Books::default();
    books.paid_requests.extend(bill().request_id());
    refused!(books.pay(MAR, &[bill()]), PaidRequests);
}

#[test]
fn a_request_with_no_memo_is_paid_under_any_memo_but_not_by_another_request() {
    let (mut books, any) = (Books::default(), requested(row(7, 9, ""), None));
    books.send(&bill());
    books.send(&row(7, 8, ""));
    books.pay(MAR, std::slice::from_ref(&any)).unwrap();
    books.send(&row(7, 9, "thanks"));
    refused!(books.pay(APR, &[any]), PaidRequests);
    books.pay(APR, &[requested(row(7, 9, "water"), None)]).unwrap();
}

#[test]
fn a_bare_row_is_no_request() {
    let mut books = Books::default();
    books.send(&bill());
    books.pay(MAR, &[row(7, 9, "rent"), row(7, 9, "rent")]).unwrap();
}

#[test]
fn a_monthly_request_needs_again_only_if_it_was_sent_since() {
    let mut books = Books::default();
    books.send(&bill());
    books.with_again(|it| it.pay(FEB, &[bill()])).unwrap();
    books.pay(MAR, &[bill()]).unwrap();
    books.send(&bill());
    refused!(books.pay(APR, &[bill()]), PaidRequests);
}

#[test]
fn a_monthly_request_that_was_sent_in_place_of_last_months_row_is_due_again() {
    let mut books = Books::default();
    books.pay(FEB, &[bill()]).unwrap();
    books.send(&bill());
    books.pay(MAR, &[row(1, 5, "")]).unwrap();
    books.pay(APR, &[bill()]).unwrap();
}

#[test]
fn a_request_that_was_dropped_and_sent_does_not_come_back_as_a_bare_row() {
    let (mut books, bare) = (Books::default(), [row(7, 9, "rent")]);
    books.cancel_for_good(MAR);
    books.amend(MAR, &[bill()]).unwrap();
    books.cancel_for_good(MAR);
    books.send(&bill());
    refused!(books.pay("rest", &bare), PaidRequests);
    books.with_again(|it| it.pay("rest", &bare)).unwrap();
}

#[test]
fn a_request_is_on_no_more_rows_than_an_earlier_month_had() {
    let (mut books, twice) = (Books::default(), [bill(), bill()]);
    let told = refused!(books.pay(FEB, &twice), PaidRequests);
    assert!(told.contains("on 2 rows, from row 2"), "{told}");
    books.with_again(|it| it.pay(FEB, &twice)).unwrap();
    refused!(books.pay(MAR, &[bill(), bill(), bill()]), PaidRequests);
    books.pay(MAR, &twice).unwrap();
}

#[test]
fn a_bare_row_matches_an_items_request_and_leaves_it_in_place() {
    let mut books = Books::default();
    books.begin(MAR, Some(&[bill()]), 0).unwrap();
    assert_eq!(books.amend(MAR, &[row(7, 9, "rent")]), Ok((0, 0)));
    books.pay(MAR, &[row(7, 9, "rent")]).unwrap();
    assert_eq!(books.payout(MAR).1[0].0.request, bill().request);
}

#[test]
fn an_expired_request_is_neither_added_nor_opened_until_an_amendment_renews_it() {
    let until = |end| [requested(row(7, 9, "rent"), Some(end))];
    let mut books = Books::default();
    books.now = 10;
    refused!(books.with_again(|it| it.pay(MAR, &until(10))), Expired);
    books.begin(MAR, Some(&until(11)), 0).unwrap();
    books.now = 11;
    books.begin(MAR, None, 0).unwrap();
    books.cancel(MAR);
    refused!(books.finish(MAR), Expired);
    refused!(books.pay(MAR, &[row(7, 9, "rent")]), Expired);
    refused!(books.pay(MAR, &until(12)), Differs);
    assert_eq!(books.amend(MAR, &until(12)), Ok((1, 1)));
    books.finish(MAR).unwrap();
    books.now = 13;
    books.cancel(MAR);
    books.pay(MAR, &until(11)).unwrap();
}

#[test]
fn the_rest_of_an_invoice_is_paid_after_an_equal_part_that_it_names() {
    for part in [bill(), row(7, 9, "rent")] {
        for is_rest_sent in [false, true] {
            let mut books = Books::default();
            let rest = [Row { counted: Counted::new([books.send(&part)]), ..bill() }];
            if is_rest_sent {
                books.send(&row(7, 9, "rent"));
                refused!(books.pay(MAR, &rest), PaidRequests);
            } else {
                books.pay(MAR, &rest).unwrap();
            }
        }
    }
}
