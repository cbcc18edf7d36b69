//! The five rules of the guard.

use thistle_payout_rules::{File, Name, Objection, State};

use crate::books::{APR, Books, FEB, MAR, join, refused, row, staff, with_memo};

#[test]
fn a_file_is_the_same_payout_in_any_order() {
    let (mut books, mut rows) = (Books::default(), staff(10));
    books.pay(MAR, &rows).unwrap();
    rows.reverse();
    books.pay(MAR, &rows).unwrap();
    assert_eq!(books.payout(MAR).1.len(), 4);
    assert_eq!(books.compare(MAR, &rows), Ok(vec![5, 4, 3, 2]));
}

#[test]
fn a_file_with_a_row_more_less_or_changed_is_refused_under_its_id() {
    let (mut books, rows) = (Books::default(), staff(10));
    books.begin(MAR, Some(&rows), 2).unwrap();
    let changed = join(&[&rows[..3], &staff(11)[3..]]);
    for (file, problem) in [
        (&join(&[&rows, &[row(9, 1, "")]])[..], "row 6: the payout lacks it"),
        (&join(&[&rows, &rows[..1]]), "row 6: the payout lacks it"),
        (&rows[1..], "the file lacks this paid row"),
        (&rows[..3], "the file lacks this unpaid row"),
        (&changed, "row 5: the payout owes its address 0.00001 tokens"),
        (&with_memo(&rows, "x"), "row 2: the payout has paid its address this amount with another"),
    ] {
        let told = refused!(books.with_again(|it| it.pay(MAR, file)), Differs);
        assert!(told.contains(problem) && told.contains("--amend"), "{told}");
        refused!(books.compare(MAR, file), Differs);
    }
}

#[test]
fn an_id_that_was_only_cancelled_is_no_payout() {
    let mut books = Books::default();
    books.cancel(MAR);
    for id in [MAR, APR] {
        refused!(books.finish(id), Unknown);
        refused!(books.amend(id, &staff(10)), Unknown);
        refused!(books.compare(id, &staff(10)), Unknown);
    }
}

#[test]
fn an_id_is_neither_blank_nor_endless() {
    let rows = staff(10);
    let file = File::new(&rows);
    assert_eq!(Name::new(" "), Err(Objection::NoName));
    assert_eq!(file.name(Some(&"x".repeat(1001))), Err(Objection::LongName));
    assert_eq!(file.name(Some(" ")), file.name(None));
    assert!(!file.name(None).unwrap().is_given() && Name::new("file-1").unwrap().is_given());
}

#[test]
fn not_even_again_pays_an_address_that_another_payout_owes() {
    let mut books = Books::default();
    books.half(MAR, &staff(10));
    for id in ["retry", APR] {
        let told = refused!(books.with_again(|it| it.pay(id, &staff(10))), Owed);
        assert!(told.starts_with("2 of its rows") && told.contains(MAR), "{told}");
        refused!(books.pay(id, &staff(10)), Owed);
    }
    books.pay(MAR, &staff(10)).unwrap();
}

#[test]
fn a_paid_amount_or_memo_under_a_new_id_needs_again() {
    let (mut books, paid) = (Books::default(), with_memo(&staff(10), "wages"));
    books.pay(MAR, &paid).unwrap();
    for (file, problem) in [
        (paid.clone(), "the same row was paid"),
        (staff(10), "the same row with another memo"),
        (with_memo(&staff(11), "wages"), "the same row with another amount"),
    ] {
        let told = refused!(books.pay("2027-03-v2", &file), Repeats);
        assert!(told.contains(problem), "{told}");
    }
    books.with_again(|it| it.pay("2027-03-v2", &paid)).unwrap();
}

#[test]
fn a_bonus_is_paid_unless_it_has_no_id() {
    let mut books = Books::default();
    books.pay(MAR, &staff(10)).unwrap();
    refused!(books.pay("", &staff(3)), Repeats);
    books.pay("bonus", &staff(3)).unwrap();
    books.pay("", &[row(9, 3, "")]).unwrap();
}

#[test]
fn a_committed_row_counts_as_paid() {
    let mut books = Books::default();
    books.pay(MAR, &staff(10)).unwrap();
    books.payout(MAR).1.iter_mut().for_each(|it| it.0.state = State::Committed);
    refused!(books.amend(MAR, &staff(11)), TooLate);
}

#[test]
fn a_run_that_was_killed_after_paying_is_not_corrected_under_a_new_id() {
    let mut books = Books::default();
    books.begin(MAR, Some(&staff(10)), 4).unwrap();
    let told = refused!(books.pay("2027-03-v2", &staff(11)), Repeats);
    assert!(told.contains("no run has shown"), "{told}");
    books.finish(MAR).unwrap();
    books.pay("bonus", &staff(11)).unwrap();
}

#[test]
fn the_whole_sheet_of_an_ended_payout_does_not_return_at_a_new_rate() {
    let mut books = Books::default();
    books.half(MAR, &staff(10));
    books.cancel_for_good(MAR);
    books.finish(MAR).unwrap();
    refused!(books.pay("2027-03-fix", &staff(11)), Repeats);
    let told = refused!(books.pay(MAR, &staff(10)), Differs);
    assert!(told.contains("row 4: it was dropped"), "{told}");
    books.pay(APR, &staff(10)).unwrap();
    refused!(books.pay("2027-03-fix", &staff(11)), Repeats);
}

#[test]
fn memos_clear_a_doubt_only_once_a_later_payout_has_paid_the_address() {
    let mut books = Books::default();
    let (march, bonus) = (with_memo(&staff(10), "March"), with_memo(&staff(3), "bonus"));
    books.begin(MAR, Some(&march), 4).unwrap();
    refused!(books.pay("bonus", &bonus), Repeats);
    books.pay(APR, &with_memo(&staff(10), "April")).unwrap();
    refused!(books.pay("bonus", &staff(3)), Repeats);
    books.pay("bonus", &bonus).unwrap();
}

#[test]
fn no_memo_clears_the_doubt_about_a_row_that_had_none() {
    let mut books = Books::default();
    books.begin(MAR, Some(&staff(10)), 4).unwrap();
    books.pay(APR, &with_memo(&staff(10), "April")).unwrap();
    refused!(books.pay("bonus", &with_memo(&staff(3), "bonus")), Repeats);
}

#[test]
fn an_old_job_does_not_pay_a_cancelled_id_that_was_corrected_under_another() {
    let mut books = Books::default();
    books.cancel(MAR);
    books.pay("2027-03-fix", &staff(11)).unwrap();
    let told = refused!(books.pay(MAR, &staff(10)), Repeats);
    assert!(told.contains("2027-03-fix"), "{told}");
}

#[test]
fn an_advance_from_before_the_cancel_blocks_nothing() {
    let mut books = Books::default();
    books.pay("2027-03-advance", &staff(2)).unwrap();
    books.send(&staff(1)[0]);
    books.cancel(MAR);
    books.pay(MAR, &staff(10)).unwrap();
}

#[test]
fn a_row_that_is_paid_by_hand_after_a_cancel_keeps_its_payout_from_opening() {
    let mut books = Books::default();
    books.pay(FEB, &staff(10)).unwrap();
    books.half(MAR, &staff(10));
    books.send(&staff(11)[3]);
    let told = refused!(books.pay(MAR, &staff(10)), Repeats);
    assert!(told.contains("row 5: its address was paid by a single payment"), "{told}");
    refused!(books.finish(MAR), Repeats);
    assert_eq!(books.amend(MAR, &staff(10)[..3]), Ok((1, 0)));
    books.finish(MAR).unwrap();
}

#[test]
fn a_payout_is_not_created_while_earlier_releases_may_hide_its_rows() {
    let mut books = Books::default();
    books.begin(MAR, Some(&staff(10)), 2).unwrap();
    (books.again, books.lost_plans) = (true, 1);
    refused!(books.pay("bonus", &[row(9, 1, "")]), LostPlans);
    books.hidden_payouts = 1;
    refused!(books.amend(MAR, &join(&[&staff(10), &[row(9, 1, "")]])), UnreadPages);
    books.finish(MAR).unwrap();
}

#[test]
fn an_old_job_does_not_pay_a_cancelled_id_whose_correction_shares_no_address() {
    let corrections: [fn(&mut Books); 3] = [
        |books| books.pay("2027-03-fix", &[row(9, 10, "")]).unwrap(),
        |books| _ = books.send(&row(9, 10, "")),
        |books| _ = books.amend("grant", &[row(8, 1, ""), row(9, 10, "")]).unwrap(),
    ];
    for correct in corrections {
        let mut books = Books::default();
        books.pay("grant", &[row(8, 1, "")]).unwrap();
        books.cancel(MAR);
        correct(&mut books);
        refused!(books.pay(MAR, &staff(10)), MayBeReplaced);
        books.with_again(|it| it.pay(MAR, &staff(10))).unwrap();
    }
}

#[test]
fn not_even_again_pays_the_like_of_a_committed_row() {
    let mut books = Books::default();
    let stuck = [row(1, 10, ""), row(2, 10, "wages")];
    books.begin(MAR, Some(&stuck), 2).unwrap();
    books.payout(MAR).1.iter_mut().for_each(|it| it.0.state = State::Committed);
    books.again = true;
    for like in [row(1, 10, ""), row(2, 10, "wages"), row(2, 11, "wages"), row(2, 10, "")] {
        let told = refused!(books.pay("retry", std::slice::from_ref(&like)), Committed);
        assert!(told.contains(MAR), "{told}");
        refused!(books.amend(MAR, &join(&[&stuck, &[like]])), Committed);
    }
    books.pay("bonus", &with_memo(&stuck, "bonus")).unwrap();
    books.pay(APR, &stuck).unwrap();
}
