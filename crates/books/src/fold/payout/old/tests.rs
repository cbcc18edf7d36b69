//! Which entries of earlier releases count, and which items they become.

use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, NetworkId, TxId, WalletKeys};
use thistle_payout_rules::{Digest, Mark};
use thistle_store::MemoryStore;

use super::register::{Book, OldPage};
use super::rows::{Booking, Name};
use crate::books::Books;
use crate::fold::logged::IdState;
use crate::fold::payout::items::{Standing, State};
use crate::fold::payout::record::{Cancel, Record};
use crate::keyring::Keyring;
use crate::order::{Life, Refusal, Stop};
use crate::payment::{Destination, Line, Order};
use crate::{Seed, address_of};

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

fn books() -> Books {
    let view = WalletKeys::from_seed(&[0; 32]).view().clone();
    let keys = Keyring { is_new_seed: true, network: NETWORK, view, power: crate::Power::Watch };
    Books::open(Box::new(MemoryStore::new()), &keys, false).unwrap()
}

fn given(name: &str) -> Name {
    Name::Given(name.to_owned())
}

/// The one batch of a file that pays these people these amounts.
fn batch(name: &str, payments: &[(u8, u64)]) -> (Booking, Order) {
    let row = |(person, units): &(u8, u64)| {
        (address_of(&Seed([*person; 32]), NETWORK), Amount(*units), "")
    };
    let mut rows = Vec::from_iter(payments.iter().map(row));
    rows.sort();
    let id = Digest::of(Some(name), &rows).batch_id(0);
    let line = |(to, amount, _): &super::rows::Contents| Line {
        to: Destination::Wallet(to.keys_on(NETWORK).unwrap()),
        amount: *amount,
        memo: String::new(),
    };
    let order = Order { id: Some(id.clone()), lines: rows.iter().map(line).collect() };
    (
        Booking {
            payout: given(name),
            id,
            rows: rows.into_iter().map(Mark::of).zip(2..).collect(),
        },
        order,
    )
}

/// The entry that a run would make now.
fn draft(books: &Books, name: &str, payments: &[(u8, u64)], closes: &[&String]) -> Book {
    let bookings = Vec::from_iter((!payments.is_empty()).then(|| batch(name, payments).0));
    let (seen, closes) = (books.seen_by(&given(name)).unwrap(), closes.iter().copied().cloned());
    Book { seen, payout: given(name), closes: closes.collect(), bookings }
}

fn fold(books: &mut Books, book: Book) {
    books.fold_payout(Record::Book(book)).unwrap();
}

/// Returns the id of its batch.
fn book(books: &mut Books, name: &str, payments: &[(u8, u64)]) -> String {
    fold(books, draft(books, name, payments, &[]));
    batch(name, payments).0.id
}

fn take(books: &mut Books, id: &str) -> TxId {
    let transaction = TxId(hash("test", &id));
    books.log_id(id, IdState::Taken { transaction, order: Hash([0; 32]), total: Amount(1) });
    transaction
}

fn cancel(books: &mut Books, name: &str, closes_id: bool) {
    let cancel = Cancel { name: name.to_owned(), nonce: [1; 16], closes_id };
    books.fold_payout(Record::Cancel(cancel)).unwrap();
}

fn import(books: &mut Books, place: u64, page: &OldPage) {
    books.fold_old_register(place, &borsh::to_vec(page).unwrap()).unwrap();
}

fn import_paid(books: &mut Books, place: u64, order: &Order) {
    books.fold_old_rows(place, order.id.as_ref().unwrap(), &order.lines, true).unwrap();
}

/// The payouts as the fence would find them, oldest first.
fn payouts(books: &mut Books) -> Vec<Standing> {
    books.begin_items().unwrap();
    let mut all = books.standings().unwrap();
    all.retain(|it| it.born.is_some());
    all.sort_by_key(|it| it.born);
    all
}

fn names(books: &mut Books) -> Vec<String> {
    payouts(books).into_iter().map(|it| it.name.as_str().to_owned()).collect()
}

/// Of the first payout, by their initials.
fn states(books: &mut Books) -> String {
    let initial = |state| match state {
        State::Unpaid => 'u',
        State::Taken { .. } => 't',
        State::Dropped => 'd',
    };
    let first = payouts(books)[0].number;
    books.items(first).unwrap().into_iter().map(|it| initial(it.state)).collect()
}

#[test]
fn of_two_bookings_that_saw_the_same_past_only_the_first_counts() {
    let books = &mut books();
    let drafts = ["march", "slip"].map(|name| draft(books, name, &[(1, 10)], &[]));
    drafts.into_iter().for_each(|it| fold(books, it));
    assert_eq!(names(books), ["march"]);
}

#[test]
fn a_takeover_closes_and_books_together_or_does_neither() {
    for (is_overtaken, state, payouts) in [(false, "d", 2), (true, "t", 1)] {
        let books = &mut books();
        let old = book(books, "march", &[(1, 10)]);
        let takeover = draft(books, "fix", &[(1, 11)], &[&old]);
        if is_overtaken {
            take(books, &old);
        }
        fold(books, takeover);
        assert_eq!(books.payout_bar(&old).unwrap(), (!is_overtaken).then_some(Refusal::Closed));
        assert_eq!((states(books), names(books).len()), (state.to_owned(), payouts));
    }
}

#[test]
fn the_payments_and_cancels_of_others_void_no_booking() {
    let books = &mut books();
    let other = book(books, "march", &[(1, 10)]);
    let bonus = draft(books, "bonus", &[(2, 5)], &[]);
    take(books, &other);
    books.fold_paid_order(&batch("march", &[(1, 10)]).1).unwrap();
    cancel(books, "order-7", true);
    fold(books, bonus);
    assert_eq!(names(books), ["march", "bonus"]);
}

#[test]
fn a_booking_is_void_once_an_earlier_releases_payment_or_takeover_has_come_to_light() {
    let (booking, order) = batch("march", &[(1, 10)]);
    let takeover = OldPage::TakenOver(vec![(booking.id, true)]);
    let findings: [&dyn Fn(&mut Books); 3] = [
        &|books| import_paid(books, 1, &order),
        &|books| books.fold_paid_order(&order).unwrap(),
        &|books| import(books, 1, &takeover),
    ];
    for find in findings {
        let books = &mut books();
        let unaware = draft(books, "slip", &[(1, 10)], &[]);
        find(books);
        fold(books, unaware);
        assert!(names(books).is_empty());
    }
}

#[test]
fn a_booking_that_only_lifts_a_cancel_voids_the_takeover_that_had_not_seen_it() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    cancel(books, "march", true);
    let takeover = draft(books, "fix", &[(1, 11)], &[&id]);
    fold(books, draft(books, "march", &[], &[]));
    fold(books, takeover);
    assert_eq!((books.payout_bar(&id).unwrap(), states(books)), (None, "u".to_owned()));
}

#[test]
fn the_first_booking_of_an_id_holds() {
    let (books, (first, _)) = (&mut books(), batch("march", &[(1, 10)]));
    let second = Booking { id: first.id.clone(), ..batch("march", &[(2, 20)]).0 };
    import(books, 0, &OldPage::Bookings(vec![first.clone()]));
    import(books, 1, &OldPage::Bookings(vec![second]));
    assert_eq!(states(books), "u");
    assert_eq!(books.item(0, 0).unwrap().unwrap().mark, first.rows[0].0);
}

#[test]
fn a_cancel_that_may_not_close_its_id_stops_the_payout_all_the_same() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    cancel(books, "march", false);
    assert_eq!(books.payout_bar(&id).unwrap(), Some(Refusal::Withdrawn));
    assert!(books.admits_order("march", Life::FIRST).unwrap());
}

#[test]
fn a_cancel_holds_a_payout_until_a_booking_that_has_seen_it() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    let unaware = draft(books, "march", &[(2, 20)], &[]);
    cancel(books, "march", true);
    fold(books, unaware);
    assert_eq!(books.payout_bar(&id).unwrap(), Some(Refusal::Withdrawn));
    assert_eq!(books.id_state("march").unwrap(), IdState::Open(Life::CLOSED));
    assert!(payouts(books)[0].held_since.is_some());
    fold(books, draft(books, "march", &[], &[]));
    cancel(books, "march", true);
    assert!(books.admits_order(&id, Life::FIRST).unwrap(), "a repeat of the cancel counted");
    let march = &payouts(books)[0];
    assert_eq!((march.held_since, march.was_stopped), (None, true));
}

#[test]
fn a_cancel_holds_what_an_earlier_release_booked_in_a_gap_once_that_is_read() {
    for is_fenced in [false, true] {
        let (books, (booking, _)) = (&mut books(), batch("march", &[(1, 10)]));
        cancel(books, "march", true);
        if is_fenced {
            books.fold_fence().unwrap();
        }
        import(books, 3, &OldPage::Bookings(vec![booking.clone()]));
        assert!(books.payout_bar(&booking.id).unwrap().is_some());
        if is_fenced { books.adopt_late() } else { books.fold_fence() }.unwrap();
        let march = &books.standings().unwrap()[0];
        assert!(march.held_since.is_some() && march.unpaid == 1, "{march:?}");
    }
}

#[test]
fn a_batch_whose_own_id_was_cancelled_holds_its_payout() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    books.log_stop(&id, Life::FIRST, Stop::Refuse).unwrap();
    assert!(payouts(books)[0].held_since.is_some());
    assert_eq!(states(books), "u");
}

#[test]
fn an_intent_counts_as_paid_unless_it_has_ended_burnt() {
    let books = &mut books();
    let id = book(books, "march", &[(1, 10)]);
    let transaction = take(books, &id);
    assert_eq!(states(books), "t");
    books.log_burn(&transaction);
    assert_eq!(states(books), "d");
}

#[test]
fn a_payout_is_reported_once_all_its_batches_are() {
    let books = &mut books();
    let ids = [1, 2].map(|person| book(books, "march", &[(person, 10)]));
    for id in ids {
        take(books, &id);
        assert!(!payouts(books)[0].is_reported);
        books.fold_payout(Record::ReportedBatches(vec![id])).unwrap();
    }
    assert!(payouts(books)[0].is_reported);
}

#[test]
fn a_page_that_is_read_late_keeps_its_place() {
    let books = &mut books();
    let page = |name| OldPage::Bookings(vec![batch(name, &[(1, 10)]).0]);
    import(books, 7, &page("second"));
    book(books, "third", &[(2, 20)]);
    import(books, 2, &page("first"));
    assert_eq!(names(books), ["first", "second", "third"]);
}

#[test]
fn an_old_takeover_keeps_its_closed_batches_and_those_that_it_found_paid() {
    let books = &mut books();
    let [(closed, _), (found, order)] = [1, 2].map(|person| batch("march", &[(person, 10)]));
    import(books, 0, &OldPage::Bookings(vec![closed.clone(), found.clone()]));
    import(books, 1, &OldPage::TakenOver(vec![(closed.id.clone(), false), (found.id, true)]));
    import_paid(books, 2, &order);
    assert_eq!((states(books), payouts(books)[0].is_reported), ("dt".to_owned(), false));
    assert!(!books.admits_order(&closed.id, Life::FIRST).unwrap());
}

#[test]
fn a_payout_of_0_2_0_is_named_by_a_guess_also_if_its_rows_come_one_by_one() {
    let (books, (booking, order)) = (&mut books(), batch("2027-02", &[(1, 10), (2, 20)]));
    for line in order.lines.chunks(1) {
        books.fold_old_rows(4, &booking.id, line, false).unwrap();
    }
    let file = |books: &Books, guess: &str| {
        books.old_files(NETWORK, &[guess.to_owned()], &[]).unwrap().remove(0)
    };
    assert_eq!(file(books, "2027-02").payout, given("2027-02"));
    assert!(matches!(file(books, "bonus").payout, Name::Forgotten(_)));
    import_paid(books, 5, &order);
    books.fold_old_rows(6, &booking.id, &order.lines[..1], false).unwrap();
    assert_eq!(file(books, "bonus").batches[0].1.rows.len(), 2);
}

#[test]
fn a_late_booking_does_not_make_a_payout_of_0_2_0_younger() {
    let (books, (february, order)) = (&mut books(), batch("2027-02", &[(1, 10)]));
    import_paid(books, 0, &order);
    import(books, 1, &OldPage::Bookings(vec![batch("payroll", &[(1, 11)]).0]));
    import(books, 2, &OldPage::Bookings(vec![february]));
    assert_eq!(names(books), ["2027-02", "payroll"]);
}

#[test]
fn entries_and_old_pages_keep_their_encodings() {
    fn encode(value: &impl borsh::BorshSerialize) -> String {
        hex::encode(borsh::to_vec(value).unwrap())
    }
    let bookings = vec![batch("m", &[(1, 10)]).0];
    let booked = concat!(
        "0100000000010000006d290000007061796f75742d3463623362346163363831623730363662393234",
        "3035353339353933346238352d3001000000fc1d6f511c6337684e1e224f0a000000000000001a7ff0f5",
        "02000000"
    );
    assert_eq!(encode(&OldPage::Bookings(bookings.clone())), format!("00{booked}"));
    let fates = OldPage::TakenOver(vec![("a".to_owned(), false), ("b".to_owned(), true)]);
    assert_eq!(encode(&fates), "0102000000010000006100010000006201");
    let (payout, closes) = (given("m"), vec!["a".to_owned()]);
    let records = [
        Record::Book(Book { seen: (1, 2), payout, closes, bookings }),
        Record::Cancel(Cancel { name: "m".to_owned(), nonce: [7; 16], closes_id: true }),
        Record::ReportedBatches(vec!["a".to_owned()]),
    ];
    assert_eq!(
        records.map(|record| encode(&record)),
        [
            format!("000100000000000000020000000000000000010000006d010000000100000061{booked}"),
            format!("01010000006d{}01", "07".repeat(16)),
            "02010000000100000061".to_owned(),
        ]
    );
}
