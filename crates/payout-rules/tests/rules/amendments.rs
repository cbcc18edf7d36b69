//! Making a payout match a corrected file.

use thistle_payout_rules::State;

use crate::books::{APR, Books, FEB, MAR, join, refused, row, staff};

#[test]
fn a_correction_may_change_every_cell_of_the_unpaid_rows() {
    let mut books = Books::default();
    books.pay(FEB, &staff(10)).unwrap();
    books.half(MAR, &staff(10));
    let fixed = join(&[&staff(10)[..2], &[row(8, 11, "fixed"), row(9, 11, "fixed")]]);
    assert_eq!(books.amend(MAR, &fixed), Ok((2, 2)));
    assert_eq!(books.amend(MAR, &fixed), Ok((0, 0)));
    refused!(books.pay(MAR, &staff(10)), Differs);
    books.pay(MAR, &fixed).unwrap();
    books.pay(APR, &staff(10)).unwrap();
}

#[test]
fn an_unpaid_amount_is_corrected_without_again() {
    let mut books = Books::default();
    books.half(MAR, &staff(10));
    assert_eq!(books.amend(MAR, &join(&[&staff(10)[..2], &staff(11)[2..]])), Ok((2, 2)));
}

#[test]
fn a_paid_row_is_neither_changed_nor_left_out() {
    let mut books = Books::default();
    books.half(MAR, &staff(10));
    books.again = true;
    let told = refused!(books.amend(MAR, &staff(11)), TooLate);
    assert!(told.contains("row 2: the payout has paid its address 0.00001 tokens"), "{told}");
    refused!(books.amend(MAR, &staff(10)[2..]), TooLate);
}

#[test]
fn of_equal_rows_the_paid_one_stays() {
    let (mut books, twice) = (Books::default(), [row(1, 10, ""), row(1, 10, "")]);
    books.begin(MAR, Some(&twice), 1).unwrap();
    assert_eq!(books.amend(MAR, &twice[..1]), Ok((1, 0)));
    refused!(books.amend(MAR, &twice), Repeats);
}

#[test]
fn paid_people_are_not_pasted_over_the_unpaid() {
    let mut books = Books::default();
    books.half(MAR, &staff(10));
    let pasted = join(&[&staff(10)[..2], &staff(11)[..2]]);
    let told = refused!(books.amend(MAR, &pasted), Repeats);
    assert!(told.contains("would gain a row"), "{told}");
    assert_eq!(books.with_again(|it| it.amend(MAR, &pasted)), Ok((2, 2)));
}

#[test]
fn a_dropped_row_does_not_come_back_but_a_newcomer_is_added() {
    let mut books = Books::default();
    books.half(MAR, &staff(10));
    books.amend(MAR, &staff(10)[..3]).unwrap();
    books.finish(MAR).unwrap();
    refused!(books.amend(MAR, &staff(10)), Repeats);
    assert_eq!(books.amend(MAR, &join(&[&staff(10)[..3], &[row(9, 1, "")]])), Ok((0, 1)));
}

#[test]
fn an_added_row_is_compared_with_other_payouts() {
    let mut books = Books::default();
    books.pay("grant", &[row(8, 5, "")]).unwrap();
    books.begin("prize", Some(&[row(9, 5, "")]), 0).unwrap();
    books.half(MAR, &staff(10));
    refused!(books.amend(MAR, &join(&[&staff(10), &[row(8, 5, "")]])), Repeats);
    refused!(books.amend(MAR, &join(&[&staff(10), &[row(9, 6, "")]])), Owed);
}

#[test]
fn a_month_that_was_ended_by_mistake_is_filled_by_an_amendment() {
    let mut books = Books::default();
    books.pay(MAR, &staff(10)).unwrap();
    books.cancel_for_good(APR);
    refused!(books.pay(APR, &staff(10)), Differs);
    assert_eq!(books.amend(APR, &staff(10)), Ok((0, 4)));
    books.finish(APR).unwrap();
    books.pay("2027-05", &staff(10)).unwrap();
}

#[test]
fn two_memos_with_one_mark_are_two_rows() {
    let both = [row(1, 10, "100530"), row(1, 10, "134363")];
    assert_eq!(both[0].mark(), both[1].mark());
    for (kept, other) in [(0, 1), (1, 0)] {
        let mut books = Books::default();
        books.begin(MAR, Some(&both), 0).unwrap();
        assert_eq!(books.amend(MAR, &both[kept..=kept]), Ok((1, 0)));
        assert_eq!(books.payout(MAR).1[other].0.state, State::Dropped, "the wrong row stays");
        let told = refused!(books.pay(MAR, &both[other..=other]), Differs);
        assert!(told.contains("with another memo"), "{told}");
        books.finish(MAR).unwrap();
        refused!(books.compare(MAR, &both[other..=other]), Differs);
    }
}
