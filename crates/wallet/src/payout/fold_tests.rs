//! Which entries count, and what earlier releases' pages become.

use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, TxId, WalletKeys};
use thistle_store::MemoryStore;

use super::objection::Objection;
use super::past::Past;
use super::plan::{File, Plan};
use super::register::{Book, Cancel, OldPage, Record};
use super::rows::{Booking, Name};
use super::rules::{self, Leave};
use super::tests::{IGNORE, NETWORK, rows};
use crate::books::{Books, IdState};
use crate::keyring::Keyring;
use crate::migrate::OldDoubts;
use crate::order::{Life, Refusal};
use crate::payment::Order;

pub fn books() -> Books {
    thread_local!(static KEYS: WalletKeys = WalletKeys::from_seed(&[0; 32]));
    let keys = Keyring {
        is_new_seed: true,
        network: NETWORK,
        view: KEYS.with(|it| it.view().clone()),
        spending: None,
    };
    Books::open(Box::new(MemoryStore::new()), &keys, false).unwrap()
}

/// Has an intent take the id.
pub fn take(books: &mut Books, id: &str) -> TxId {
    let transaction = TxId(hash("test", &id));
    books.log_id(id, IdState::Taken { transaction, order: Hash([0; 32]), total: Amount(1) });
    transaction
}

/// Cancels of one time are repeats of each other.
pub fn cancel(books: &mut Books, name: &str, now: u64) {
    let nonce = u128::from(now).to_le_bytes();
    let cancel = Cancel { name: name.to_owned(), nonce, closes_id: true };
    books.fold_payout(Record::Cancel(cancel)).unwrap();
}

fn draft(books: &Books, id: &str, payments: &[(u8, u64)], leave: Leave) -> Result<Book, Objection> {
    let (rows, past) = (rows(payments), Past::load(books, NETWORK, Some(id)).unwrap());
    let file = File::new(&rows, Some(id));
    let plan = Plan::new(&file, &past);
    let rivals = rules::check(&file, &plan, &past, leave)?;
    Ok(plan.entry(&past, &rivals, books.seen_by(&plan.payout).unwrap()).expect("nothing to book"))
}

fn fold(books: &mut Books, book: &Book) {
    books.fold_payout(Record::Book(book.clone())).unwrap();
}

/// Returns the id of its first batch.
fn book(books: &mut Books, id: &str, payments: &[(u8, u64)]) -> String {
    let book = draft(books, id, payments, Leave::default()).unwrap();
    fold(books, &book);
    book.bookings[0].id.clone()
}

fn names(books: &Books, id: Option<&str>) -> Vec<Name> {
    Past::load(books, NETWORK, id).unwrap().bookings.into_iter().map(|it| it.payout).collect()
}

fn given(name: &str) -> Name {
    Name::Given(name.to_owned())
}

fn first_batch(id: &str, payments: &[(u8, u64)]) -> (Booking, Order) {
    let rows = rows(payments);
    let batch = Plan::new(&File::new(&rows, Some(id)), &Past::default()).batches.remove(0);
    let order = Order::new(&batch.payment(), NETWORK).unwrap();
    (batch.booking, order)
}

fn import(books: &mut Books, place: u64, page: &OldPage) {
    books.fold_old_register(place, &borsh::to_vec(page).unwrap()).unwrap();
}

fn import_paid(books: &mut Books, place: u64, order: &Order) {
    books.fold_old_rows(place, order.id.as_ref().unwrap(), &order.lines, true).unwrap();
}

#[test]
fn of_two_bookings_that_saw_the_same_past_only_the_first_counts() {
    let books = &mut books();
    let drafts =
        ["march", "slip"].map(|id| draft(books, id, &[(1, 10)], Leave::default()).unwrap());
    drafts.iter().for_each(|it| fold(books, it));
    assert_eq!(names(books, None), [given("march")]);
}

#[test]
fn a_takeover_closes_and_books_together_or_does_neither() {
    for is_overtaken in [false, true] {
        let books = &mut books();
        let old = book(books, "march", &[(1, 10)]);
        let takeover = draft(books, "fix", &[(1, 11)], IGNORE).unwrap();
        if is_overtaken {
            take(books, &old);
        }
        fold(books, &takeover);
        assert_eq!(books.payout_bar(&old).unwrap(), (!is_overtaken).then_some(Refusal::Closed));
        assert_eq!(names(books, None).contains(&given("fix")), !is_overtaken);
    }
}

#[test]
fn the_payments_and_cancels_of_others_void_no_booking() {
    let books = &mut books();
    let other = book(books, "march", &[(1, 10)]);
    let bonus = draft(books, "bonus", &[(2, 5)], Leave::default()).unwrap();
    take(books, &other);
    books.fold_paid_order(&first_batch("march", &[(1, 10)]).1).unwrap();
    cancel(books, "order-7", 1);
    fold(books, &bonus);
    assert_eq!(names(books, None), [given("march"), given("bonus")]);
}

#[test]
fn a_booking_is_void_once_an_earlier_releases_payment_or_takeover_has_come_to_light() {
    let (_, order) = first_batch("march", &[(1, 10)]);
    let takeover = OldPage::TakenOver(vec![(order.id.clone().unwrap(), true)]);
    let findings: [&dyn Fn(&mut Books); 3] = [
        &|books| import_paid(books, 1, &order),
        &|books| books.fold_paid_order(&order).unwrap(),
        &|books| import(books, 1, &takeover),
    ];
    for find in findings {
        let books = &mut books();
        let unaware = draft(books, "slip", &[(1, 10)], Leave::default()).unwrap();
        find(books);
        fold(books, &unaware);
        assert!(!names(books, None).contains(&given("slip")));
    }
}

#[test]
fn a_booking_that_only_lifts_a_cancel_voids_the_takeover_that_had_not_seen_it() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    cancel(books, "march", 1);
    let takeover = draft(books, "fix", &[(1, 11)], IGNORE).unwrap();
    fold(books, &draft(books, "march", &[(1, 10)], Leave::default()).unwrap());
    fold(books, &takeover);
    assert_eq!(books.payout_bar(&id).unwrap(), None);
}

#[test]
fn the_first_booking_of_an_id_holds() {
    let (books, (first, _)) = (&mut books(), first_batch("march", &[(1, 10)]));
    let second = Booking { id: first.id.clone(), ..first_batch("march", &[(2, 20)]).0 };
    import(books, 0, &OldPage::Bookings(vec![first.clone()]));
    import(books, 1, &OldPage::Bookings(vec![second]));
    let rows = Past::load(books, NETWORK, None).unwrap().bookings.into_iter().map(|it| it.rows);
    assert_eq!(Vec::from_iter(rows), [first.rows]);
    assert_eq!(books.standing(&given("march")).unwrap().batches, [(first.id, 0)]);
}

#[test]
fn a_cancel_that_may_not_close_its_id_stops_the_payout_all_the_same() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    let cancel = Cancel { name: "march".to_owned(), nonce: [1; 16], closes_id: false };
    books.fold_payout(Record::Cancel(cancel)).unwrap();
    assert_eq!(books.payout_bar(&id).unwrap(), Some(Refusal::Withdrawn));
    assert!(books.admits_order("march", Life::FIRST).unwrap());
}

#[test]
fn a_cancel_stops_a_payout_until_a_booking_that_has_seen_it() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    let unaware = draft(books, "march", &[(1, 10), (2, 20)], Leave::default()).unwrap();
    cancel(books, "march", 1);
    fold(books, &unaware);
    assert_eq!(books.payout_bar(&id).unwrap(), Some(Refusal::Withdrawn));
    assert_eq!(books.id_state("march").unwrap(), IdState::Open(Life::CLOSED));
    fold(books, &draft(books, "march", &[(1, 10)], Leave::default()).unwrap());
    assert!(books.admits_order(&id, Life::FIRST).unwrap());
    cancel(books, "march", 1);
    assert!(books.admits_order(&id, Life::FIRST).unwrap(), "a repeat of the cancel counted");
}

#[test]
fn a_cancel_stops_what_an_earlier_release_booked_in_a_gap_once_that_is_read() {
    let (books, (booking, _)) = (&mut books(), first_batch("march", &[(1, 10)]));
    cancel(books, "march", 1);
    import(books, 3, &OldPage::Bookings(vec![booking.clone()]));
    assert_eq!(books.payout_bar(&booking.id).unwrap(), Some(Refusal::Withdrawn));
}

#[test]
fn an_intent_counts_as_paid_unless_it_ends_burnt() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    let transaction = take(books, &id);
    assert!(matches!(draft(books, "fix", &[(1, 10)], IGNORE), Err(Objection::Repeats { .. })));
    books.log_burn(&transaction);
    assert!(draft(books, "fix", &[(1, 10)], Leave::default()).is_ok());
}

#[test]
fn only_a_report_lets_a_new_amount_pass_for_a_new_payment() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 200)]);
    take(books, &id);
    assert!(draft(books, "bonus", &[(1, 20)], Leave::default()).is_err());
    books.fold_payout(Record::Reported(vec![id])).unwrap();
    assert!(draft(books, "bonus", &[(1, 20)], Leave::default()).is_ok());
}

#[test]
fn a_page_that_is_read_late_keeps_its_place() {
    let books = &mut books();
    let page = |id| OldPage::Bookings(vec![first_batch(id, &[(1, 10)]).0]);
    import(books, 7, &page("second"));
    book(books, "third", &[(2, 20)]);
    import(books, 2, &page("first"));
    assert_eq!(names(books, None), ["first", "second", "third"].map(given));
}

#[test]
fn an_old_takeover_keeps_its_closed_batches_and_those_that_it_found_paid() {
    let books = &mut books();
    let [(closed, _), (found, order)] = [1, 2].map(|person| first_batch("march", &[(person, 10)]));
    import(books, 0, &OldPage::Bookings(vec![closed.clone(), found.clone()]));
    import(
        books,
        1,
        &OldPage::TakenOver(vec![(closed.id.clone(), false), (found.id.clone(), true)]),
    );
    import_paid(books, 2, &order);
    let past = Past::load(books, NETWORK, None).unwrap();
    assert_eq!((past.closed, past.unreported), ([closed.id.clone()].into(), [found.id].into()));
    assert!(!books.admits_order(&closed.id, Life::FIRST).unwrap());
}

#[test]
fn a_payout_of_0_2_0_is_named_by_a_guess_also_if_its_rows_come_one_by_one() {
    let (books, (booking, order)) = (&mut books(), first_batch("2027-02", &[(1, 10), (2, 20)]));
    for line in order.lines.chunks(1) {
        books.fold_old_rows(4, &booking.id, line, false).unwrap();
    }
    assert_eq!(names(books, Some("2027-03")), [given("2027-02")]);
    assert!(matches!(names(books, Some("bonus"))[..], [Name::Forgotten(_)]));
    import_paid(books, 5, &order);
    books.fold_old_rows(6, &booking.id, &order.lines[..1], false).unwrap();
    assert_eq!(Past::load(books, NETWORK, None).unwrap().bookings[0].rows.len(), 2);
}

#[test]
fn a_late_row_does_not_make_a_payout_of_0_2_0_younger() {
    let books = &mut books();
    let (mut february, order) = first_batch("2027-02", &[(1, 10)]);
    import_paid(books, 0, &order);
    import_paid(books, 1, &first_batch("payroll", &[(1, 11)]).1);
    february.rows[0].1 = 0;
    import(books, 2, &OldPage::Bookings(vec![february]));
    let refusal = draft(books, "2027-03", &[(1, 11)], Leave::default());
    assert!(matches!(refusal, Err(Objection::Repeats { .. })), "{refusal:?}");
}

/// An earlier release booked "bonus" at place 5 and was killed. It paid the same address at `place`, with no
/// booking that can be read.
fn rerun_beside_a_gap(place: u64) -> Result<(), Objection> {
    let books = &mut books();
    import(books, 5, &OldPage::Bookings(vec![first_batch("bonus", &[(1, 5)]).0]));
    import_paid(books, place, &first_batch("rent", &[(1, 10)]).1);
    let doubts = OldDoubts { unread: 1, gaps: 1, ..OldDoubts::default() };
    let (rows, past) =
        (rows(&[(1, 5)]), Past::beside(&doubts, books, NETWORK, Some("bonus")).unwrap());
    let file = File::new(&rows, Some("bonus"));
    rules::check(&file, &Plan::new(&file, &past), &past, Leave::default()).map(drop)
}

#[test]
fn the_first_killed_payout_since_0_2_0_is_finished_beside_an_unread_place() {
    assert_eq!(rerun_beside_a_gap(2), Ok(()));
}

#[test]
fn a_row_that_0_3_0_took_over_is_not_paid_beside_a_hidden_correction() {
    assert!(matches!(rerun_beside_a_gap(7), Err(Objection::Repeats { .. })));
}

#[test]
fn entries_and_old_pages_keep_their_encodings() {
    let encode = |value: &dyn Fn() -> std::io::Result<Vec<u8>>| hex::encode(value().unwrap());
    let bookings = vec![first_batch("m", &[(1, 10)]).0];
    let booked = concat!(
        "0100000000010000006d290000007061796f75742d3463623362346163363831623730363662393234",
        "3035353339353933346238352d3001000000fc1d6f511c6337684e1e224f0a000000000000001a7ff0f5",
        "02000000"
    );
    assert_eq!(
        encode(&|| borsh::to_vec(&OldPage::Bookings(bookings.clone()))),
        format!("00{booked}")
    );
    let fates = OldPage::TakenOver(vec![("a".to_owned(), false), ("b".to_owned(), true)]);
    assert_eq!(encode(&|| borsh::to_vec(&fates)), "0102000000010000006100010000006201");
    let (payout, closes) = (given("m"), vec!["a".to_owned()]);
    let records = [
        Record::Book(Book { seen: (1, 2), payout, closes, bookings }),
        Record::Cancel(Cancel { name: "m".to_owned(), nonce: [7; 16], closes_id: true }),
        Record::Reported(vec!["a".to_owned()]),
    ];
    assert_eq!(
        records.map(|record| encode(&|| borsh::to_vec(&record))),
        [
            format!("000100000000000000020000000000000000010000006d010000000100000061{booked}"),
            format!("01010000006d{}01", "07".repeat(16)),
            "02010000000100000061".to_owned(),
        ]
    );
}
