//! Which records count, one rule at a time. `lab/mutants` takes each of them out.

use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, NetworkId, TxId, WalletKeys};
use thistle_payout_rules::{Digest, Name, Request};
use thistle_store::MemoryStore;
use thistle_store::short::List;

use super::batch::Batch;
use super::items::{Standing, State, Terms, key_of};
use super::record::{Cancel, Change, Numbers, Record};
use super::rows::Part;
use crate::books::Books;
use crate::keyring::Keyring;
use crate::order::Life;
use crate::payment::Order;

const MARCH: &str = "2027-03";

fn row(units: u64) -> Terms {
    let to = WalletKeys::from_seed(&[1; 32]).view().public();
    Terms { to, amount: Amount(units), memo: String::new(), request: None }
}

fn bill() -> Terms {
    Terms { request: Some(Request { has_amount: true, has_memo: false, expires: None }), ..row(9) }
}

fn sent(row: &Terms) -> Order {
    Order { id: Some("by hand".to_owned()), lines: vec![row.line()] }
}

struct Log(Books);

impl Log {
    fn unfenced() -> Log {
        let (network, view) =
            (NetworkId(Hash([1; 32])), WalletKeys::from_seed(&[0; 32]).view().clone());
        let keys = Keyring { is_new_seed: true, network, view, power: crate::Power::Watch };
        Log(Books::open(Box::new(MemoryStore::new()), &keys, false).unwrap())
    }

    /// March is open, with these rows.
    fn with(rows: &[Terms]) -> Log {
        let mut log = Log::unfenced();
        log.0.fold_fence().unwrap();
        let creation = log.draft(MARCH, &[], rows);
        assert!(log.counts(&Change { opens: true, ..creation }));
        log
    }

    fn standing(&self, id: &str) -> Standing {
        self.0.standing_or_new(&Name::new(id).unwrap()).unwrap()
    }

    /// Logs the rows, and gives the change that a writer would make now.
    fn draft(&mut self, id: &str, drops: &[u32], adds: &[Terms]) -> Change {
        let (parts, Standing { name, version, .. }) = (Part::cut(adds.to_vec()), self.standing(id));
        for part in &parts {
            self.0.fold_payout(Record::Rows(self.0.rows_of(part).unwrap())).unwrap();
        }
        Change {
            payout: name,
            version,
            seen: self.0.last_place().unwrap(),
            drops: drops.iter().copied().collect(),
            supplies: Numbers::from_iter([]),
            rows: parts.iter().map(|it| it.hash).collect(),
            opens: false,
        }
    }

    fn counts(&mut self, change: &Change) -> bool {
        let before = self.0.last_place().unwrap();
        self.0.fold_payout(Record::Change(change.clone())).unwrap();
        self.0.last_place().unwrap() > before
    }

    fn open(&mut self) {
        let opening = Change { opens: true, ..self.draft(MARCH, &[], &[]) };
        assert!(self.counts(&opening));
    }

    fn cancel(&mut self, nonce: u8) {
        let cancel = Cancel { name: MARCH.to_owned(), nonce: [nonce; 16], closes_id: true };
        self.0.fold_payout(Record::Cancel(cancel)).unwrap();
    }

    fn batch(&self, items: std::ops::Range<u32>) -> Order {
        let Standing { name, version, .. } = self.standing(MARCH);
        let batch = Batch { payout: key_of(&name), version, items };
        Order { id: Some(batch.to_string()), lines: self.0.lines_of(&batch).unwrap() }
    }

    /// Folds an intent with these orders, and gives its transaction if it counts.
    fn pays(&mut self, orders: &[Order]) -> Option<TxId> {
        let is_admitted = |it: &Order| self.0.admits_order(it.id.as_ref().unwrap(), Life::FIRST);
        let counts = orders.iter().all(|it| is_admitted(it).unwrap())
            && self.0.admits_together(orders).unwrap();
        let transaction = counts.then(|| TxId(hash("test", &self.0.last_place().unwrap())))?;
        orders.iter().for_each(|it| self.0.fold_order(it, transaction).unwrap());
        Some(transaction)
    }

    fn pays_items(&mut self, items: std::ops::Range<u32>) -> Option<TxId> {
        self.pays(&[self.batch(items)])
    }
}

#[test]
fn one_trip_does_not_take_an_item_twice() {
    let log = Log::with(&[row(1), row(2), row(3)]);
    let admits = |batches: [std::ops::Range<u32>; 2]| {
        let plan = |items| crate::Plan {
            entropy: Hash([0; 32]),
            unix_ms: 0,
            inputs: Vec::new(),
            orders: vec![log.batch(items)],
            change: Vec::new(),
            steering: Default::default(),
        };
        log.0.admits_all(&batches.map(|items| (plan(items), vec![Life::FIRST]))).unwrap()
    };
    assert!(admits([0..1, 1..3]) && !admits([0..2, 1..3]), "an item pays twice");
}

#[test]
fn an_item_is_taken_once() {
    let mut log = Log::with(&[row(1), row(2), row(3)]);
    log.pays_items(0..2).unwrap();
    assert_eq!(log.pays_items(1..3), None, "an item pays twice");
    assert_eq!(log.pays_items(2..4), None, "an item that does not exist pays");
    log.pays_items(2..3).unwrap();
}

#[test]
fn one_intent_does_not_take_an_item_twice() {
    let mut log = Log::with(&[row(1), row(2), row(3)]);
    assert_eq!(log.pays(&[log.batch(0..2), log.batch(1..3)]), None, "an item pays twice");
    log.pays(&[log.batch(0..2), log.batch(2..3)]).unwrap();
}

#[test]
fn a_held_payout_pays_nothing() {
    let mut log = Log::with(&[row(1)]);
    log.cancel(1);
    assert_eq!(log.pays_items(0..1), None, "a held payout pays");
    log.open();
    log.pays_items(0..1).unwrap();
}

#[test]
fn a_batch_from_before_a_cancel_is_void_even_once_the_payout_is_open_again() {
    let mut log = Log::with(&[row(1)]);
    let late = log.batch(0..1);
    log.cancel(1);
    log.open();
    assert_eq!(log.pays(&[late]), None, "a cancelled run pays");
}

#[test]
fn a_cancel_from_a_backup_stops_nothing() {
    let mut log = Log::with(&[row(1)]);
    log.cancel(1);
    log.open();
    log.cancel(1);
    assert!(log.pays_items(0..1).is_some(), "a cancel counts twice");
}

#[test]
fn an_opening_from_before_a_cancel_is_void() {
    let mut log = Log::with(&[row(1)]);
    log.cancel(1);
    let opening = Change { opens: true, ..log.draft(MARCH, &[], &[]) };
    log.cancel(2);
    assert!(!log.counts(&opening), "an outdated change counts");
}

#[test]
fn an_amendment_drops_and_adds_and_holds() {
    let mut log = Log::with(&[row(1), row(2)]);
    let amendment = log.draft(MARCH, &[0], &[row(3)]);
    assert!(log.counts(&amendment));
    assert_eq!(log.pays_items(1..3), None, "an amended payout pays unasked");
    log.open();
    assert_eq!(log.pays_items(0..1), None, "a dropped item pays");
    log.pays_items(1..3).unwrap();
}

#[test]
fn an_amendment_is_void_if_what_it_drops_was_taken_meanwhile() {
    let mut log = Log::with(&[row(1), row(2)]);
    let amendment = log.draft(MARCH, &[0, 1], &[row(3)]);
    log.pays_items(1..2).unwrap();
    assert!(!log.counts(&amendment), "a paid item is replaced");
    assert_eq!((log.standing(MARCH).items, log.standing(MARCH).unpaid), (2, 1));
}

#[test]
fn of_two_payouts_that_were_checked_side_by_side_only_the_first_counts() {
    let mut log = Log::with(&[row(1)]);
    let [first, second] = ["2027-04", "2027-4"].map(|id| log.draft(id, &[], &[row(2)]));
    assert!(log.counts(&first));
    assert!(!log.counts(&second), "rows count that no guard has compared");
}

#[test]
fn a_change_is_void_if_a_request_of_its_rows_was_sent_since_its_check() {
    let mut log = Log::with(&[row(1)]);
    let change = log.draft("bills", &[], &[bill()]);
    log.pays(&[sent(&bill())]).unwrap();
    assert!(!log.counts(&change), "a sent request becomes an item");
    let change = log.draft("bills", &[], &[bill()]);
    assert!(log.counts(&change));
}

#[test]
fn a_change_whose_rows_the_log_lacks_is_void() {
    let mut log = Log::with(&[row(1)]);
    let change = Change { rows: List(vec![[0; 16]]), ..log.draft(MARCH, &[0], &[]) };
    assert!(!log.counts(&change));
}

#[test]
fn an_unpaid_item_keeps_its_request_from_being_sent() {
    let mut log = Log::with(&[bill(), row(1)]);
    assert_eq!(log.pays(&[sent(&bill())]), None, "a reserved request is sent");
    log.pays(&[sent(&row(1))]).unwrap();
    let amendment = log.draft(MARCH, &[0], &[]);
    assert!(log.counts(&amendment));
    log.pays(&[sent(&bill())]).unwrap();
}

#[test]
fn a_burn_makes_items_unpaid_and_holds_their_payout() {
    let mut log = Log::with(&[row(1)]);
    let burnt = log.pays_items(0..1).unwrap();
    log.0.fold_end(&burnt, true).unwrap();
    assert_eq!(log.pays_items(0..1), None, "burnt items pay again unasked");
    log.open();
    log.pays_items(0..1).unwrap();
    log.0.fold_end(&burnt, true).unwrap();
    assert_eq!(log.standing(MARCH).unpaid, 0, "a repeated end frees paid items");
}

#[test]
fn a_payment_that_has_gone_through_frees_no_item() {
    let mut log = Log::with(&[row(1)]);
    let paid = log.pays_items(0..1).unwrap();
    log.0.fold_end(&paid, false).unwrap();
    log.0.fold_end(&paid, true).unwrap();
    assert_eq!(log.standing(MARCH).unpaid, 0, "a paid item is unpaid again");
}

#[test]
fn a_report_counts_only_for_the_version_that_it_has_shown() {
    let mut log = Log::with(&[row(1)]);
    let Standing { name, version, .. } = log.standing(MARCH);
    let amendment = log.draft(MARCH, &[], &[row(2)]);
    assert!(log.counts(&amendment));
    for (version, is_reported) in [(version, false), (version + 1, true)] {
        log.0.fold_payout(Record::Reported { payout: name.clone(), version }).unwrap();
        assert_eq!(log.standing(MARCH).is_reported, is_reported, "an outdated report counts");
    }
}

/// An entry as release 0.6.0 wrote it, which books one batch of March with this row. Gives the batch's order.
fn book_as_0_6_0(log: &mut Log, version: u64, row: &Terms) -> Order {
    let id = Digest::from(hash("test", &row.amount)).batch_id(0);
    let (name, rows) = ((0_u8, MARCH), vec![(row.mark(log.0.network), 2_u32)]);
    let book = (0_u8, (version, 0_u64), name, Vec::<String>::new(), vec![(name, &id, rows)]);
    log.0.fold_payout(borsh::from_slice(&borsh::to_vec(&book).unwrap()).unwrap()).unwrap();
    Order { id: Some(id), lines: vec![row.line()] }
}

#[test]
fn after_the_fence_a_copy_of_0_6_0_neither_pays_nor_books() {
    let mut log = Log::unfenced();
    let batch = book_as_0_6_0(&mut log, 0, &row(1));
    assert!(log.0.admits_order(batch.id.as_ref().unwrap(), Life::FIRST).unwrap());
    log.0.fold_fence().unwrap();
    assert_eq!(log.pays(&[batch]), None, "an old batch pays beside its items");
    book_as_0_6_0(&mut log, 2, &row(2));
    log.0.adopt_late().unwrap();
    assert_eq!(log.standing(MARCH).items, 1, "an old booking counts");
}

#[test]
fn an_old_item_pays_only_the_terms_that_its_mark_stands_for() {
    let mut log = Log::unfenced();
    book_as_0_6_0(&mut log, 0, &row(1));
    log.0.fold_fence().unwrap();
    assert_eq!(log.pays_items(0..1), None);
    for (units, counts) in [(2, false), (1, true), (1, false)] {
        let change = log.draft(MARCH, &[], &[row(units)]);
        let change = Change { supplies: Numbers::from_iter([0]), ..change };
        assert_eq!(log.counts(&change), counts, "an old item gets other terms");
    }
    log.pays_items(0..1).unwrap();
}

#[test]
fn an_old_batch_keeps_its_items_until_the_log_has_seen_its_slot() {
    let mut log = Log::unfenced();
    log.0.import.is_needless = false;
    let id = book_as_0_6_0(&mut log, 0, &row(1)).id.unwrap();
    log.0.fold_fence().unwrap();
    let state = |log: &Log| log.0.item(0, 0).unwrap().unwrap().state;
    assert!(
        matches!(state(&log), State::Taken { .. }),
        "an item may pay that an old slot has paid"
    );
    log.0.log_unpaid(&id, Life::FIRST).unwrap();
    log.0.adopt_late().unwrap();
    assert_eq!(state(&log), State::Unpaid);
}

#[test]
fn a_change_that_names_more_items_than_its_payout_has_is_void_with_no_look_at_each() {
    let mut log = Log::with(&[row(1)]);
    let change = log.draft(MARCH, &[0, 0], &[]);
    assert!(!log.counts(&change), "a few bytes can ask for any number of look-ups");
    let run = (thistle_store::short::Number(0u32), thistle_store::short::Number(u32::MAX));
    let all: Numbers = borsh::from_slice(&thistle_store::encode(&List(vec![run; 1000]))).unwrap();
    let empty = log.draft(MARCH, &[], &[]);
    assert!(!log.counts(&Change { drops: all.clone(), ..empty.clone() }));
    assert!(!log.counts(&Change { supplies: all, ..empty.clone() }));
    assert!(log.counts(&Change { drops: Numbers::from_iter([0]), ..empty }));
}
