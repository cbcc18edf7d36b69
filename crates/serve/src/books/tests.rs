use serde_json::{Value, json};
use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Amount, NetworkId, OneTimeKey};
use thistle_store::DiskStore;
use thistle_wallet::{Entry, Kind, Past, Seed, Terms, address_of};

use super::*;
use crate::invoice::Invoice;

fn address(seed: u8) -> WalletAddress {
    address_of(&Seed([seed; 32]), NetworkId(Hash([1; 32])))
}

fn open(folder: &tempfile::TempDir, seed: u8) -> anyhow::Result<Books> {
    Books::open(Box::new(DiskStore::open(folder.path())?), address(seed))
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

#[test]
fn exactly_one_payment_completes_an_invoice_however_often_the_history_is_copied() {
    let folder = tempfile::tempdir().unwrap();
    let history = [(4, "invoice:a"), (9, "a"), (6, "invoice:a"), (1, "invoice:a"), (3, "invoice:")];
    for _ in 0..2 {
        let mut books = open(&folder, 1).unwrap();
        books.adopt("a", terms(10)).unwrap();
        for (key, (amount, memo)) in (0..).zip(history) {
            books.record(received(key, amount, memo)).unwrap();
        }
        books.sync().unwrap();
        let completes = field(&books.page(0, 100, false).unwrap(), "completes_invoice");
        assert_eq!(completes, json!([false, false, true, false, false]));
        assert_eq!(books.invoice("a").unwrap().unwrap().received, Amount(11));
    }
    assert!(open(&folder, 2).is_err_and(|error| error.to_string().contains("another wallet")));
}

#[test]
fn one_event_completes_an_invoice_and_no_money_counts_twice_whenever_it_is_made() {
    for made_after in 0..=3 {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        for key in 0..4 {
            if key == made_after {
                books.adopt("a", terms(10)).unwrap();
            }
            books.record(received(key, 5, "invoice:a")).unwrap();
        }
        let page = books.page(0, 100, true).unwrap();
        let column = |name| field(&page, name).as_array().unwrap().clone();
        assert_eq!(column("completes_invoice").iter().filter(|it| **it == true).count(), 1);
        assert_eq!(column("amount").iter().filter_map(Value::as_u64).sum::<u64>(), 20);
        assert_eq!(books.invoice("a").unwrap().unwrap().received, Amount(20));
    }
}

#[test]
fn terms_of_the_first_format_that_come_late_complete_the_invoice_unless_their_books_have() {
    for (adopt, expected) in [
        (Books::adopt as fn(&mut Books, &str, Terms) -> _, json!([false, true, false])),
        (Books::adopt_completed, json!([false, false])),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        books.record(received(0, 10, "invoice:a")).unwrap();
        adopt(&mut books, "a", terms(10)).unwrap();
        books.record(received(1, 1, "invoice:a")).unwrap();
        assert_eq!(field(&books.page(0, 9, true).unwrap(), "completes_invoice"), expected);
    }
}

#[test]
#[should_panic(expected = "no event completes it")] // Known bug: old-books-never-complete
fn books_that_have_an_old_payment_get_an_event_that_completes_its_invoice() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    books.record(received(0, 10, "invoice:a")).unwrap();
    books.adopt_completed("a", terms(10)).unwrap();
    let completes = field(&books.page(0, 9, true).unwrap(), "completes_invoice");
    assert!(completes.as_array().unwrap().contains(&json!(true)), "no event completes it");
}

#[test]
fn a_foreseen_invoice_shows_its_money_at_once_and_gets_the_same_events_later() {
    let made = Terms { created_unix_ms: 1, ..terms(10) };
    for made_after in 0..=2 {
        let lists = [true, false].map(|is_foreseen| {
            let folder = tempfile::tempdir().unwrap();
            let mut books = open(&folder, 1).unwrap();
            // The second round is a restart.
            for round in 0..2 {
                if is_foreseen {
                    books.foresee("a", made, Amount(5)).unwrap();
                    let received = books.invoice("a").unwrap().unwrap().received;
                    assert_eq!(received, Amount([5, 15][round]));
                }
                for key in 0..3 {
                    if key == made_after {
                        books.adopt("a", made).unwrap();
                    }
                    books.record(received(key, 5, "invoice:a")).unwrap();
                }
            }
            assert_eq!(past(&books), None);
            serde_json::to_value(books.page(0, 9, true).unwrap()).unwrap()
        });
        assert_eq!(lists[0], lists[1]);
    }
}

#[test]
fn terms_that_were_made_twice_with_one_amount_make_no_event() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    let made = |created_unix_ms| Terms { created_unix_ms, ..terms(10) };
    books.adopt("a", made(2)).unwrap();
    books.record(received(0, 10, "invoice:a")).unwrap();
    books.adopt("a", made(1)).unwrap();
    let all = books.invoices(None, 9, |_| true).unwrap().0;
    assert_eq!((books.cursors.last_event, all.len(), all[0].terms), (1, 1, made(1)));
}

#[test]
fn a_sent_event_that_lacked_its_payee_is_followed_by_one_that_names_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    let (transaction, w) = (thistle_money::TxId(Hash([2; 32])), Some("w"));
    for (key, id) in [(0, None), (0, None), (1, w), (0, w), (0, w), (1, w), (0, None)] {
        let kind = Kind::Sent { transaction, to: None, id: id.map(str::to_owned) };
        books.record(Entry { kind, ..received(key, 7, "") }).unwrap();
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
        books.record(entry).unwrap();
        books.store.put(EVENT_IDS, id.as_bytes(), Vec::new());
    }
    books.store.save(HEAD, b"head", &(2_u8, &books.owner, books.cursors));
    books.sync().unwrap();
    drop(books);
    let mut books = open(&folder, 1).unwrap();
    books.record(sent(0, Some("w"))).unwrap();
    books.record(sent(1, Some("v"))).unwrap();
    assert_eq!(field(&books.page(0, 9, false).unwrap(), "payment_id"), json!([null, "v", "w"]));
}

/// What the books would archive of invoice `a`, beside its terms.
fn past(books: &Books) -> Option<Past> {
    let value = books.to_archive(&books.invoice("a").unwrap().unwrap()).unwrap();
    Past::of(&thistle_wallet::Attachment { name: String::new(), value, is_archived: true })
}

#[test]
fn upgraded_books_and_others_give_an_open_invoice_the_same_events_whenever_it_is_archived() {
    for archived_after in 0..=3 {
        let lists = [true, false].map(|is_upgraded| {
            let folder = tempfile::tempdir().unwrap();
            if is_upgraded {
                let mut store = DiskStore::open(folder.path()).unwrap();
                store.save(FIRST_INVOICES, b"a", &(Amount(10), Amount(0)));
                store.sync().unwrap();
            }
            let mut books = open(&folder, 1).unwrap();
            for key in 0..4 {
                if key == archived_after {
                    assert!(!is_upgraded || past(&books) == Some(Past::Open));
                    books.adopt("a", terms(10)).unwrap();
                }
                books.record(received(key, 5, "invoice:a")).unwrap();
            }
            serde_json::to_value(books.page(0, 9, true).unwrap()).unwrap()
        });
        assert_eq!(lists[0], lists[1]);
    }
}

#[test]
fn paging_reaches_every_event_and_every_invoice_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    for number in 1..=4500 {
        let created_unix_ms = u64::from(number / 3);
        books.adopt(&number.to_string(), Terms { created_unix_ms, ..terms(2) }).unwrap();
        let memo = if number % 4400 == 1 { "Rare Tea" } else { "coffee" };
        books.record(received(number, number.into(), memo)).unwrap();
    }
    let search = |text: &str| {
        let (mut found, mut before) = (Vec::new(), Some(u64::MAX));
        while let Some(end) = before {
            let page = books.history((0, end), 300, text, false).unwrap();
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
        books.record(received(0, 4, "invoice:a")).unwrap();
        let all = books.invoices(None, 10, |_| true).unwrap().0;
        let all = Vec::from_iter(all.iter().map(|it| (&*it.reference, it.terms, it.received.0)));
        assert_eq!(all, [("a", terms(10), 4), ("b", terms(7), 0)]);
        assert_eq!((books.cursors.last_event, books.cursors.delivered), (1, 1));
        assert_eq!(books.page(0, 9, false).unwrap().events[0].get(), first_event());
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
            assert_eq!(
                past(&books),
                Some(if has_completed { Past::Completed } else { Past::Open })
            );
            let page = books.page(0, 9, false).unwrap();
            let expected = if has_completed { json!([true]) } else { json!([false, true]) };
            assert_eq!(field(&page, "completes_invoice"), expected, "no event completes it");
        }
    }
}

/// Release 0.3.0 has counted an early payment of 0.2.0, and has archived the terms with no [`Past`].
#[test]
#[should_panic(expected = "another event completes it")] // Known bug: old-books-never-complete
fn books_that_went_through_each_release_complete_an_invoice_as_restored_ones_do() {
    let [upgraded, restored] = [true, false].map(|is_upgraded| {
        let folder = tempfile::tempdir().unwrap();
        let mut books = open(&folder, 1).unwrap();
        if is_upgraded {
            books.record(received(0, 10, "invoice:a")).unwrap();
            books.put_terms("a", terms(10));
            books.store.save(HEAD, b"head", &(2_u8, &books.owner, books.cursors));
            books.sync().unwrap();
            drop(books);
            books = open(&folder, 1).unwrap();
        }
        books.adopt("a", terms(10)).unwrap();
        books.record(received(0, 10, "invoice:a")).unwrap();
        field(&books.page(0, 9, true).unwrap(), "completes_invoice")
    });
    assert_eq!(upgraded, restored, "another event completes it");
}

#[test]
fn the_stored_format_is_pinned() {
    let folder = tempfile::tempdir().unwrap();
    let mut books = open(&folder, 1).unwrap();
    books.adopt("a", terms(10)).unwrap();
    books.record(received(0, 4, "invoice:a")).unwrap();
    let stored = |table, key: &[u8]| books.store.get(table, key).unwrap().unwrap();
    assert_eq!(hex::encode(stored(TERMS, b"a")), "010a00000000000000000000000000000000");
    assert_eq!(hex::encode(stored(TAKINGS, b"a")), format!("04{}", "0".repeat(80)));
    assert_eq!(stored(LISTED, b"\xff\xff\xff\xff\xff\xff\xff\xffa"), b"\x01\0\0\0a");
    let head = stored(HEAD, b"head");
    assert_eq!(
        (head[0], hex::encode(&head[head.len() - 24..])),
        (3, format!("01{}", "0".repeat(46)))
    );
    assert_eq!(
        stored(EVENTS, &1_u64.to_be_bytes()),
        borsh::to_vec(&(1_u64, true, first_event())).unwrap()
    );
}
