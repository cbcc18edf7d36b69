//! Months of one payroll, with the mistakes that a treasurer makes.

use thistle_crypto::hash;
use thistle_payout_rules::{Row, State};

use crate::books::{APR, Books, FEB, MAR, refused, row, staff};

#[test]
fn the_same_rows_are_paid_again_only_next_month_or_with_leave() {
    let (mut books, payroll) = (Books::default(), staff(10));
    books.pay(MAR, &payroll).unwrap();
    for slip in ["", " ", "2027-3", "2027-30", "march", "2027-03-v2", FEB] {
        let told = refused!(books.pay(slip, &payroll), Repeats);
        assert!(told.contains("was paid by the payout with --id \"2027-03\""), "{told}");
    }
    books.pay(APR, &payroll[..1]).unwrap();
    books.pay("2027-05", &payroll).unwrap();
    for _ in 0..2 {
        books.with_again(|it| it.pay("june", &payroll)).unwrap();
    }
    assert_eq!(books.payout("june").1.len(), payroll.len(), "its repeat has paid");
    let told = refused!(books.pay("2027-06", &payroll), Repeats);
    assert!(told.contains("--id \"june\""), "{told}");
}

#[test]
fn rows_that_equal_paid_ones_do_not_pass_for_the_whole_payout() {
    let (mut books, rows) = (Books::default(), vec![row(1, 10, ""); 12]);
    books.begin(MAR, Some(&rows), 10).unwrap();
    refused!(books.pay(MAR, &rows[..2]), Differs);
    refused!(books.amend(MAR, &rows[..2]), TooLate);
    refused!(books.with_again(|it| it.pay("rest", &rows[..2])), Owed);
    books.pay(MAR, &rows).unwrap();
    assert_eq!(books.payout(MAR).1.len(), rows.len());
}

#[test]
fn a_month_that_was_cancelled_unbooked_is_paid_after_last_month() {
    let mut books = Books::default();
    books.cancel(MAR);
    books.pay(FEB, &[row(1, 55, "")]).unwrap();
    books.pay(MAR, &[row(1, 50, "")]).unwrap();
}

/// Numbers below a bound, which the seed fixes.
pub fn draws(seed: u32) -> impl FnMut(usize) -> usize {
    let mut count = 0_u32;
    move |bound| {
        count += 1;
        usize::from(hash("draw", &(seed, count)).0[0]) % bound
    }
}

/// Which rows of the sheet the payout has paid. Of equal rows, those are the first.
fn are_paid(books: &mut Books, id: &str, sheet: &[Row]) -> Vec<bool> {
    let items = books.payout(id).1.iter().filter(|(item, _)| item.state == State::Paid);
    let mut paid = Vec::from_iter(items.map(|(item, _)| item.mark));
    let mut take =
        |row: &Row| paid.iter().position(|it| *it == row.mark()).map(|at| paid.remove(at));
    let found = Vec::from_iter(sheet.iter().map(|row| take(row).is_some()));
    assert!(paid.is_empty(), "{id} has paid rows that its sheet lacks");
    found
}

#[test]
fn who_follows_the_manual_pays_each_row_once_whatever_is_edited_or_killed() {
    // Few of each, so that rows are often alike.
    let kinds = (0..4).flat_map(|person| (1..4).map(move |units| (person, units)));
    let kinds = kinds.flat_map(|(person, units)| ["", "a", "b"].map(|it| row(person, units, it)));
    let (kinds, mut answers) = (Vec::from_iter(kinds), [0; 2]);
    for seed in 0..500 {
        let (mut books, mut draw) = (Books::default(), draws(seed));
        let payroll = Vec::from_iter((0..=draw(6)).map(|_| kinds[draw(kinds.len())].clone()));
        for id in [FEB, MAR, APR] {
            let mut sheet = payroll.clone();
            let begun = books.begin(id, Some(&sheet), draw(4));
            assert!(begun.is_ok(), "seed {seed}: {id} is refused: {begun:?}");
            for _ in 0..draw(4) {
                let mut edited = Vec::new();
                for (row, is_paid) in sheet.iter().zip(are_paid(&mut books, id, &sheet)) {
                    match draw(4) {
                        0 if !is_paid => edited.push(kinds[draw(kinds.len())].clone()),
                        1 if !is_paid && !edited.is_empty() => {}
                        _ => edited.push(row.clone()),
                    }
                }
                // A run goes on meanwhile, and the edited file may be run by mistake.
                books.begin(id, None, draw(2)).unwrap();
                let _ = books.begin(id, Some(&edited), draw(2));
                are_paid(&mut books, id, &sheet);
                books.cancel(id);
                let is_amended = books.amend(id, &edited).is_ok();
                answers[usize::from(is_amended)] += 1;
                sheet = if is_amended { edited } else { sheet };
            }
            assert_eq!(books.finish(id), Ok(()), "seed {seed}");
            let are_paid = are_paid(&mut books, id, &sheet);
            assert!(!are_paid.contains(&false), "seed {seed}: {id} leaves a row unpaid");
        }
    }
    assert!(answers.iter().all(|count| *count > 100), "the load is one-sided: {answers:?}");
}
