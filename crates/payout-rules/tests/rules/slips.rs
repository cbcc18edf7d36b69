//! An id that is mistyped or forgotten, alone and together with edits and kills.

use std::collections::HashSet;

use thistle_payout_rules::{Row, State};

use crate::books::{Books, join, refused, row, staff, with_memo};
use crate::payrolls::draws;

#[test]
fn a_counter_beside_a_year_is_no_month() {
    for name in ["bonus2027v#", "grants 2027 (#)", "03/0#/2027", "2027-#", "v0#-2027", "4711-0#"] {
        let mut books = Books::default();
        books.pay(&name.replace('#', "1"), &staff(10)).unwrap();
        refused!(books.pay(&name.replace('#', "2"), &staff(10)), Repeats);
    }
}

#[test]
fn a_late_row_or_a_fix_of_last_month_does_not_excuse_this_one() {
    for [february, march, slip] in [["2027-02", "2027-03", "2027-3"], ["feb", "mar", "Mar"]] {
        let mut books = Books::default();
        books.pay(february, &staff(10)).unwrap();
        books.pay(march, &staff(11)).unwrap();
        books.amend(february, &join(&[&staff(10), &[row(8, 5, "")]])).unwrap();
        books.finish(february).unwrap();
        refused!(books.pay(slip, &staff(11)), Repeats);
        books.pay(&format!("{february}-fix"), &[row(9, 5, "")]).unwrap();
        refused!(books.pay(&format!("{march}-fix"), &staff(11)), Repeats);
    }
}

#[test]
fn only_a_late_payout_that_names_an_earlier_month_is_followed_by_the_next() {
    let run = |last, late, next| {
        let mut books = Books::default();
        books.pay(last, &staff(10)).unwrap();
        books.with_again(|it| it.pay(late, &staff(10))).unwrap();
        books.pay(next, &staff(10))
    };
    for (last, next) in [("2027-12", "2028-01"), ("pay-december", "pay-january")] {
        for late in ["2027-12-late", "missed 11/2027", "Dec fix", "bonus-october"] {
            assert_eq!(run(last, late, next), Ok(()), "{late}");
        }
        for early in ["2028-01-advance", "2028-1", "jan", "2028-03", "late"] {
            refused!(run(last, early, next), Repeats);
        }
    }
}

/// What a command is: its id, its file, and how many rows it pays before it is killed.
type Command<'a> = (&'a str, &'a [Row], usize);

/// Each person is owed one row, however it is written.
fn play(commands: &[Command], amends: bool) {
    let mut books = Books::default();
    for &(id, file, paid) in commands {
        if amends {
            let _ = books.amend(id, file);
        }
        let _ = if paid > file.len() {
            books.pay(id, file)
        } else {
            books.begin(id, Some(file), paid).map(drop)
        };
    }
    let items = books.payouts.iter().flat_map(|(_, items)| items);
    let mut payees = HashSet::new();
    for (item, _) in items.filter(|(item, _)| item.state != State::Dropped) {
        assert!(payees.insert(item.mark.payee), "a row is due twice: {commands:?}");
    }
}

#[test]
fn no_edits_slips_or_kills_pay_a_row_twice() {
    let sheet = staff(10);
    let files = [
        sheet.clone(),
        join(&[&sheet[..3], &staff(11)[3..]]),
        join(&[&staff(11)[..1], &sheet[1..]]),
        sheet[2..].to_vec(),
        join(&[&sheet, &[row(9, 5, "")]]),
        with_memo(&sheet, "wages"),
    ];
    let mut all = Vec::new();
    for (id, paid) in ["m", "M", ""].into_iter().flat_map(|id| [0, 2, 9].map(|paid| (id, paid))) {
        all.extend(files.iter().map(|file| (id, &file[..], paid)));
    }
    for first in all.iter().filter(|it| it.1 == sheet) {
        for (second, third) in all.iter().flat_map(|it| all.iter().map(move |next| (it, next))) {
            [false, true].into_iter().for_each(|amends| play(&[*first, *second, *third], amends));
        }
    }
    // Longer runs, which may begin with any of the files.
    for mut draw in (0..2000).map(draws) {
        let commands = Vec::from_iter((0..7).map(|_| all[draw(all.len())]));
        [false, true].into_iter().for_each(|amends| play(&commands, amends));
    }
}
