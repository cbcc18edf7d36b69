use serde_json::{Value, json};
use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Amount, NetworkId, OneTimeKey};
use thistle_store::DiskStore;
use thistle_wallet::{Completion, Entry, Kind, Past, Seed, Terms, address_of};

use super::migrate::FIRST_INVOICES;
use super::*;
use crate::invoice::Invoice;

fn address(seed: u8) -> WalletAddress {
    address_of(&Seed([seed; 32]), NetworkId(Hash([1; 32])))
}

fn open(folder: &tempfile::TempDir, seed: u8) -> anyhow::Result<Books> {
    Books::open(Box::new(DiskStore::open(folder.path())?), move |_| address(seed))
}

fn terms(amount: u64) -> Terms {
    Terms { amount: Some(Amount(amount)), lifetime_s: None, created_unix_ms: 0 }
}

fn received(number: u16, amount: u64, memo: &str) -> Entry {
    let mut key = [0; 32];
    key[..2].copy_from_slice(&number.to_be_bytes());
    let (kind, key) = (Kind::Received { address_index: 0 }, OneTimeKey(PublicKey(key)));
    Entry { sequence: 1, unix_ms: 5, kind, amount: Amount(amount), key, memo: memo.into() }
}

fn field(list: &impl serde::Serialize, name: &str) -> Value {
    let list = serde_json::to_value(list).unwrap();
    list["events"].as_array().unwrap().iter().map(|event| event[name].clone()).collect()
}

fn first_event() -> String {
    let key = "0".repeat(64);
    format!(
        r#"{{"sequence":1,"id":"received-{key}","unix_ms":5,"type":"received","invoice":{{"reference":"a","amount":10,"received":4,"status":"underpaid"}},"completes_invoice":false,"amount":4,"key":"{key}","memo":"invoice:a"}}"#
    )
}

/// The type and the id of each event that completes an invoice.
fn completions(books: &Books) -> Vec<[String; 2]> {
    let page = serde_json::to_value(books.page(0, 1000, true).unwrap()).unwrap();
    let events = page["events"].as_array().unwrap().iter();
    let told = |event: &Value| ["type", "id"].map(|it| event[it].as_str().unwrap().to_owned());
    events.filter(|event| event["completes_invoice"] == true).map(told).collect()
}

/// Payments 0 to 2 of 5 each in this order, with the terms of 10 after `made_after` of them. It is all
/// copied twice, as after a restart.
fn sell(books: &mut Books, order: [u16; 3], made_after: usize, past: Past) {
    for _ in 0..2 {
        for place in 0..=order.len() {
            if place == made_after {
                books.adopt("a", terms(10), past, 9).unwrap();
            }
            if let Some(number) = order.get(place) {
                books.record(received(*number, 5, "invoice:a"), past).unwrap();
            }
        }
    }
}

fn by_payment(number: u16) -> Past {
    Past::Completed(Completion::Payment(received(number, 0, "").key))
}

fn id_of(number: u16) -> String {
    format!("received-{}", received(number, 0, "").key)
}

/// Makes the books those of a release with this format, and opens them.
fn upgraded(mut books: Books, folder: &tempfile::TempDir, version: u8) -> Books {
    books.store.save(HEAD, b"head", &(version, &books.owner, books.cursors));
    books.sync().unwrap();
    drop(books);
    open(folder, 1).unwrap()
}

#[test]
fn one_event_with_one_id_completes_an_invoice_in_whatever_order_a_copy_learns_of_it() {
    let name = borsh::to_vec(&(address(1).to_string(), "a")).unwrap();
    let paid = format!("paid-{}", hex::encode(<sha2::Sha256 as sha2::Digest>::digest(name)));
    for (order, made_after) in
        [[0, 1, 2], [2, 0, 1]].into_iter().flat_map(|it| (0..=3).map(move |at| (it, at)))
    {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        books.record(received(8, 10, "a"), Past::Open).unwrap();
        books.record(received(9, 10, "invoice:"), Past::Open).unwrap();
        sell(&mut books, order, made_after, Past::Open);
        assert_eq!(completions(&books), [["matched", &paid]]);
        let amounts = field(&books.page(2, 9, true).unwrap(), "amount");
        assert_eq!(amounts.as_array().unwrap().iter().flat_map(Value::as_u64).sum::<u64>(), 15);
        assert_eq!(books.invoice("a").unwrap().unwrap().received, Amount(15));
        books.sync().unwrap();
        drop(books);
        assert!(open(&folder, 2).is_err_and(|error| error.to_string().contains("another wallet")));
    }
}

#[test]
fn terms_that_follow_a_part_are_told_and_complete_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    sell(&mut books, [0, 1, 2], 1, Past::Open);
    let page = books.page(0, 9, true).unwrap();
    let types = json!(["received", "matched", "received", "matched", "received"]);
    assert_eq!(field(&page, "type"), types);
    assert_eq!(field(&page, "completes_invoice"), json!([false, false, false, true, false]));
    assert_eq!(field(&page, "invoice")[1]["status"], "underpaid");
}

/// A watch-only server has told of a part that the log then gets after the terms.
#[test]
#[should_panic(expected = "they have other events")] // Known bug: watch-only-has-other-events
fn books_that_learn_of_a_part_before_and_after_its_terms_have_the_same_events() {
    let [watcher, other] = [1, 0].map(|made_after| {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        sell(&mut books, [0, 1, 2], made_after, Past::Open);
        (completions(&books), field(&books.page(0, 9, true).unwrap(), "id"))
    });
    assert_eq!(watcher.0, other.0);
    assert_eq!(watcher.1, other.1, "they have other events");
}

#[test]
fn an_invoice_whose_terms_give_way_is_not_completed_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    sell(&mut books, [0, 1, 2], 0, Past::Open);
    books.adopt("a", terms(20), Past::Open, 9).unwrap();
    books.record(received(3, 5, "invoice:a"), Past::Open).unwrap();
    assert_eq!(completions(&books).len(), 1);
}

#[test]
fn rebuilt_books_complete_an_old_invoice_under_its_old_id_in_any_order() {
    let name = borsh::to_vec(&(address(1).to_string(), "invoice:a", Some(10_u64))).unwrap();
    let matched = format!("matched-{}", hex::encode(<sha2::Sha256 as sha2::Digest>::digest(name)));
    for order in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        for (past, expected) in [
            (by_payment(1), ["received", &id_of(1)]),
            (Past::Completed(Completion::Terms), ["matched", &matched]),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let mut books = open(&folder, 1).unwrap();
            sell(&mut books, order, 0, past);
            assert_eq!(completions(&books), [expected]);
            let page = books.page(0, 9, true).unwrap();
            let completes = field(&page, "completes_invoice");
            let place = completes.as_array().unwrap().iter().position(|it| it == true).unwrap();
            assert_eq!(field(&page, "invoice")[place]["status"], "paid");
        }
    }
}

#[test]
fn an_unknown_past_holds_back_events_but_no_sum_and_no_deposit() {
    for (past, prefix) in [(by_payment(1), &*id_of(1)), (Past::Open, "paid-")] {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        sell(&mut books, [0, 1, 2], 0, Past::Unknown);
        books.adopt("b", Terms { amount: None, ..terms(0) }, Past::Unknown, 9).unwrap();
        assert!(books.record(received(7, 1, "invoice:b"), Past::Unknown).unwrap());
        assert!(!books.record(received(0, 5, "invoice:a"), Past::Unknown).unwrap());
        assert_eq!(books.cursors.last_event, 1);
        assert_eq!(books.invoice("a").unwrap().unwrap().received, Amount(15));

        sell(&mut books, [0, 1, 2], 0, past);
        let [[_, id]] = &completions(&books)[..] else { panic!("it is not completed once") };
        assert!(id.starts_with(prefix), "{id}");
        let amounts = field(&books.page(1, 9, true).unwrap(), "amount");
        assert_eq!(amounts.as_array().unwrap().iter().flat_map(Value::as_u64).sum::<u64>(), 15);
        assert_eq!(books.invoice("a").unwrap().unwrap().received, Amount(15));
    }
}

#[test]
fn books_that_have_an_old_payment_get_an_event_that_completes_its_invoice() {
    // 0.4.0 took the terms, and the invoice for completed. Earlier releases lacked them.
    for version in 1..=3 {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        books.record(received(0, 10, "invoice:a"), Past::Open).unwrap();
        match version {
            1 => books.store.delete(TAKINGS, b"a"),
            2 => {}
            _ => {
                books.put_terms("a", terms(10));
                books.store.save(TAKINGS, b"a", &(Amount(10), received(0, 0, "").key, true));
            }
        }
        let mut books = upgraded(books, &folder, version);
        for _ in 0..2 {
            books.adopt("a", terms(10), by_payment(0), 9).unwrap();
            books.record(received(0, 10, "invoice:a"), by_payment(0)).unwrap();
        }
        // Under another id, a shop that had heard the first server would deliver again.
        assert_eq!(completions(&books), [["matched", &id_of(0)]], "no event completes it");
        let page = books.page(0, 9, true).unwrap();
        assert_eq!(field(&page, "amount"), json!([10, 0]));
        // So a shop that heard only these books, and skips every id that it knows, never delivers.
        assert_eq!(field(&page, "id"), json!([id_of(0), id_of(0)]));
    }
}

#[test]
fn an_invoice_that_earlier_books_completed_is_not_completed_again_whatever_the_log_says() {
    let pasts = [Past::Open, Past::Unknown, by_payment(0), Past::Completed(Completion::Terms)];
    for (then, now) in pasts[2..].iter().flat_map(|then| pasts.map(|now| (*then, now))) {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        sell(&mut books, [0, 1, 2], 0, then);
        books.move_cursors(|cursors| cursors.delivered = 2);
        let (before, last_event) = (completions(&books), books.cursors.last_event);
        let mut books = upgraded(books, &folder, 3);
        assert_eq!(books.old_completion("a").unwrap().map(Past::Completed), Some(then));
        sell(&mut books, [0, 1, 2], 0, now);
        assert_eq!((books.cursors.last_event, books.cursors.delivered), (last_event, 2));
        assert!(books.record(received(3, 5, "invoice:a"), now).unwrap());
        assert_eq!(completions(&books), before);
    }
}

#[test]
fn an_upgrade_that_finds_an_invoice_paid_completes_it_unless_an_event_has() {
    for has_completed in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut store = DiskStore::open(folder.path()).unwrap();
        let event = first_event().replace("false", &has_completed.to_string());
        store.save(FIRST_INVOICES, b"a", &(Amount(4), Amount(0)));
        store.save(HEAD, b"head", &(1_u8, address(1).to_string(), [1_u64; 3]));
        store.save(EVENTS, &1_u64.to_be_bytes(), &(1_u64, true, event));
        store.sync().unwrap();
        drop(store);
        for _ in 0..2 {
            let books = open(&folder, 1).unwrap();
            let page = books.page(0, 9, false).unwrap();
            let expected = if has_completed { json!([true]) } else { json!([false, true]) };
            assert_eq!(field(&page, "completes_invoice"), expected, "no event completes it");
            // Other books complete it under the same id, once they are told.
            let past = Past::Completed(books.old_completion("a").unwrap().unwrap());
            let other = tempfile::tempdir().unwrap();
            let mut restored = open(&other, 1).unwrap();
            restored.adopt("a", terms(4), past, 9).unwrap();
            restored.record(received(0, 4, "invoice:a"), past).unwrap();
            assert_eq!(completions(&restored), completions(&books));
        }
    }
}

/// Release 0.3.0 has counted an early payment of 0.2.0, and its archive has the invoice as made before that.
#[test]
fn a_shop_that_went_through_each_release_delivers_once_although_it_then_hears_restored_books() {
    let lists = [true, false].map(|is_upgraded| {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        if is_upgraded {
            books.record(received(0, 10, "invoice:a"), Past::Open).unwrap();
            books.put_terms("a", terms(10));
            books = upgraded(books, &folder, 2);
        }
        books.adopt("a", terms(10), by_payment(0), 9).unwrap();
        books.record(received(0, 10, "invoice:a"), by_payment(0)).unwrap();
        assert_eq!(completions(&books).len(), 1);
        books.events(0, 9).unwrap()
    });
    let deliveries = |heard: [usize; 2]| {
        let mut known = std::collections::BTreeSet::new();
        let facts = heard.iter().flat_map(|it| &lists[*it]).map(|event| event.facts().unwrap());
        facts.filter(|event| known.insert(event.id.clone()) && event.completes_invoice).count()
    };
    assert_eq!(deliveries([0, 1]), 1);
    // A stated limit: 0.3.0 gave out both completions, at an upgrade and at a restore.
    assert_eq!(deliveries([1, 0]), 2);
}

#[test]
fn terms_that_were_made_twice_with_one_amount_make_no_event() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    let made = |created_unix_ms| Terms { created_unix_ms, ..terms(10) };
    books.adopt("a", made(2), Past::Open, 9).unwrap();
    books.record(received(0, 10, "invoice:a"), Past::Open).unwrap();
    books.adopt("a", made(1), Past::Open, 9).unwrap();
    let all = books.invoices(None, 9, |_| true).unwrap().0;
    assert_eq!((books.cursors.last_event, all.len(), all[0].terms), (2, 1, made(1)));
}

#[test]
fn a_sent_event_that_lacked_its_payee_is_followed_by_one_that_names_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    let (transaction, w) = (thistle_money::TxId(Hash([2; 32])), Some("w"));
    for (key, id) in [(0, None), (0, None), (1, w), (0, w), (0, w), (1, w), (0, None)] {
        let kind = Kind::Sent { transaction, to: None, id: id.map(str::to_owned) };
        books.record(Entry { kind, ..received(key, 7, "") }, Past::Open).unwrap();
    }
    let page = books.page(0, 9, false).unwrap();
    assert_eq!(field(&page, "type"), json!(["sent", "sent", "named"]));
    assert_eq!(field(&page, "amount"), json!([7, 7, 0]));
    assert_eq!(field(&page, "payment_id"), json!([null, "w", "w"]));
    assert!(books.page(0, 9, true).unwrap().events.is_empty());
}

#[test]
fn a_nameless_sent_event_of_an_earlier_release_is_named_after_the_upgrade() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    let transaction = thistle_money::TxId(Hash([2; 32]));
    let sent = |key, id: Option<&str>| Entry {
        kind: Kind::Sent { transaction, to: None, id: id.map(str::to_owned) },
        ..received(key, 7, "")
    };
    for entry in [sent(0, None), sent(1, Some("v"))] {
        let id = format!("sent-{}", entry.key);
        books.record(entry, Past::Open).unwrap();
        books.store.put(EVENT_IDS, id.as_bytes(), Vec::new());
    }
    books.store.save(HEAD, b"head", &(2_u8, &books.owner, books.cursors));
    books.sync().unwrap();
    drop(books);
    let mut books = open(&folder, 1).unwrap();
    books.record(sent(0, Some("w")), Past::Open).unwrap();
    books.record(sent(1, Some("v")), Past::Open).unwrap();
    assert_eq!(field(&books.page(0, 9, false).unwrap(), "payment_id"), json!([null, "v", "w"]));
}

#[test]
fn paging_reaches_every_event_and_every_invoice_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    for number in 1..=4500 {
        let created_unix_ms = u64::from(number / 3);
        books
            .adopt(&number.to_string(), Terms { created_unix_ms, ..terms(2) }, Past::Open, 9)
            .unwrap();
        let memo = if number % 4400 == 1 { "Rare Tea" } else { "coffee" };
        books.record(received(number, number.into(), memo), Past::Open).unwrap();
    }
    let search = |text: &str| {
        let (mut found, mut before) = (Vec::new(), Some(u64::MAX));
        while let Some(end) = before {
            let page =
                books.history((0, end), 300, &thistle_teller::Search::new(text), false).unwrap();
            found.extend(
                field(&page, "sequence").as_array().unwrap().iter().flat_map(Value::as_u64),
            );
            before = serde_json::to_value(&page).unwrap()["next"].as_u64();
        }
        found
    };
    assert_eq!(search(""), Vec::from_iter((1..=4500).rev()));
    assert_eq!((search(" re tE"), search("0.000017")), (vec![4401, 1], vec![17]));
    assert_eq!((search("00120000"), search("received")), (vec![18], vec![]));

    let list = |is_wanted: fn(&Invoice) -> bool| {
        let (mut found, mut after) = books.invoices(None, 300, is_wanted).unwrap();
        while let Some(last) = after {
            let more;
            (more, after) = books.invoices(Some(&last), 300, is_wanted).unwrap();
            found.extend(more);
        }
        found
    };
    let all = list(|_| true);
    assert!(all.len() == 4500 && all.is_sorted_by_key(|it| !it.terms.created_unix_ms));
    assert_eq!(list(|invoice| invoice.reference == "1").len(), 1);
}

#[test]
fn books_of_the_first_format_open_whole() {
    let folder = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(folder.path()).unwrap();
    store.put(FIRST_INVOICES, b"a", hex::decode("0a000000000000000400000000000000").unwrap());
    store.put(FIRST_INVOICES, b"b", hex::decode("07000000000000000000000000000000").unwrap());
    store.save(HEAD, b"head", &(1_u8, address(1).to_string(), [1_u64; 3]));
    store.save(EVENTS, &1_u64.to_be_bytes(), &(1_u64, true, first_event()));
    store.put(EVENT_IDS, format!("received-{}", "0".repeat(64)).as_bytes(), Vec::new());
    store.sync().unwrap();
    drop(store);
    for _ in 0..2 {
        let mut books = open(&folder, 1).unwrap();
        books.record(received(0, 4, "invoice:a"), Past::Open).unwrap();
        let all = books.invoices(None, 10, |_| true).unwrap().0;
        let all = Vec::from_iter(all.iter().map(|it| (&*it.reference, it.terms, it.received.0)));
        assert_eq!(all, [("a", terms(10), 4), ("b", terms(7), 0)]);
        assert_eq!((books.cursors.last_event, books.cursors.delivered), (1, 1));
        assert_eq!(books.page(0, 9, false).unwrap().events[0].get(), first_event());
    }
}

#[test]
fn the_stored_format_is_pinned() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    books.adopt("a", terms(10), Past::Open, 9).unwrap();
    books.record(received(0, 4, "invoice:a"), Past::Open).unwrap();
    let stored = |table, key: &[u8]| books.store.get(table, key).unwrap().unwrap();
    assert_eq!(hex::encode(stored(TERMS, b"a")), "010a00000000000000000000000000000000");
    assert_eq!(hex::encode(stored(TAKINGS, b"a")), format!("04{}", "0".repeat(80)));
    assert_eq!(stored(LISTED, b"\xff\xff\xff\xff\xff\xff\xff\xffa"), b"\x01\0\0\0a");
    let head = stored(HEAD, b"head");
    assert_eq!(
        (head[0], hex::encode(&head[head.len() - 24..])),
        (6, format!("01{}", "0".repeat(46)))
    );
    assert_eq!(
        stored(EVENTS, &1_u64.to_be_bytes()),
        borsh::to_vec(&(1_u64, true, first_event())).unwrap()
    );
    books.set_aside(2, "a");
    let mut place = Place::default();
    place.pass(&"a");
    let aside = books.store.get(ASIDES, &2_u64.to_be_bytes()).unwrap().unwrap();
    assert_eq!(aside, [2, place.digest].map(u64::to_le_bytes).concat());
}

#[test]
fn no_later_terms_reopen_an_invoice_that_an_event_has_completed() {
    for (later, amount) in [(Some(20), 10), (None, 10), (Some(7), 7)] {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        books.adopt("a", terms(10), Past::Open, 9).unwrap();
        books.record(received(0, 10, "invoice:a"), Past::Open).unwrap();
        books.adopt("a", Terms { amount: later.map(Amount), ..terms(0) }, Past::Open, 9).unwrap();
        let invoice = books.invoice("a").unwrap().unwrap();
        assert_eq!(
            (invoice.terms, invoice.owed()),
            (terms(amount), Some(Amount::ZERO)),
            "it was paid"
        );
        assert_eq!(completions(&books).len(), 1);
    }
}

#[test]
fn books_of_the_fourth_format_give_the_cursors_that_new_ones_do() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    sell(&mut books, [0, 1, 2], 0, Past::Open);
    let (end, page) = (books.end, serde_json::to_value(books.page(0, 2, false).unwrap()).unwrap());
    (1..=end.count).for_each(|count| books.store.delete(DIGESTS, &count.to_be_bytes()));
    books.store.save(HEAD, b"head", &(4_u8, &books.owner, books.cursors));
    books.sync().unwrap();
    drop(books);
    for _ in 0..2 {
        let books = open(&folder, 1).unwrap();
        assert_eq!(books.end, end);
        assert_eq!(serde_json::to_value(books.page(0, 2, false).unwrap()).unwrap(), page);
    }
}

/// Books that have told of three payments, with the terms after `made_after` of them.
fn sold(folder: &tempfile::TempDir, made_after: usize) -> Books {
    let mut books = open(folder, 1).unwrap();
    sell(&mut books, [0, 1, 2], made_after, Past::Open);
    books
}

#[test]
fn a_cursor_holds_at_books_that_lack_a_matched_event_which_completes_nothing() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (watcher, other) = (sold(&folders[0], 1), sold(&folders[1], 0));
    let found = |giver: &Books, taker: &Books| {
        let sequences = 0..=giver.cursors.last_event;
        Vec::from_iter(sequences.map(|it| taker.locate(giver.cursor(it).unwrap()).unwrap()))
    };
    // The watcher's second event is the one that the other lacks.
    assert_eq!(found(&watcher, &other), [0, 1, 1, 2, 3, 4].map(Some));
    assert_eq!(found(&other, &watcher), [0, 1, 3, 4, 5].map(Some));
    assert_eq!(found(&watcher, &watcher), [0, 1, 2, 3, 4, 5].map(Some));

    let third = tempfile::tempdir().unwrap();
    let mut shuffled = open(&third, 1).unwrap();
    sell(&mut shuffled, [2, 0, 1], 1, Past::Open);
    assert_eq!(found(&watcher, &shuffled), [Some(0), None, None, None, None, Some(5)]);
}

#[test]
fn the_cursors_of_0_6_0_hold_and_upgraded_books_give_those_of_new_ones() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = sold(&folder, 1);
    let cursors = |books: &Books| Vec::from_iter((0..=5).map(|it| books.cursor(it).unwrap()));
    let (before, ids) = (cursors(&books), field(&books.page(0, 9, false).unwrap(), "id"));
    books.store.delete(ASIDES, &2_u64.to_be_bytes());
    let books = upgraded(books, &folder, 5);
    assert_eq!(cursors(&books), before);
    let mut old = Place::default();
    for id in ids.as_array().unwrap() {
        old.pass(&id.as_str().unwrap());
        assert_eq!(books.locate(old.cursor()).unwrap(), Some(old.count));
    }
}
