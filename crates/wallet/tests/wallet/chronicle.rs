//! The order of payments and attachments that all copies share.

use std::ops::ControlFlow;
use std::time::Duration;

use thistle_store::{MemoryStore, Store, StoreExt, Table};
use thistle_wallet::{Attachment, Fact, Payment};
use thistle_world::{Id, Verdict};

use crate::completeness::look;
use crate::holes::lasting;
use crate::restoring::{watch_only, watch_only_on};
use crate::town::{Holder, Town, named, request};

fn names(copy: &Holder) -> Vec<String> {
    let name = |fact| match fact {
        Fact::Received(entry) => entry.memo,
        Fact::Attached(attachment) | Fact::Held(attachment, _) => attachment.name,
    };
    copy.wallet.chronicle(0, usize::MAX).unwrap().into_iter().map(name).collect()
}

/// The store as 0.3.0 would have left it, with these names attached.
fn in_first_format(copy: &Holder, attached: &[&str]) -> MemoryStore {
    copy.wallet.flush().unwrap();
    let mut disk = copy.disk.snapshot();
    disk.save(Table(0), b"format", &1_u32);
    disk.delete(Table(0), b"chronicle-length");
    for table in [Table(33), Table(34), Table(36)] {
        let mut keys = Vec::new();
        let mut visit = |key: &[u8], _: &[u8]| {
            keys.push(key.to_vec());
            ControlFlow::Continue(())
        };
        disk.scan(table, &[], &mut visit).unwrap();
        keys.iter().for_each(|key| disk.delete(table, key));
    }
    for (serial, name) in (1_u64..).zip(attached) {
        disk.save(Table(31), &serial.to_be_bytes(), name);
        disk.save(Table(31), b"last", &serial);
    }
    disk.sync().unwrap();
    disk
}

#[test]
fn a_standby_that_collects_long_before_it_has_read_the_archive_keeps_the_archives_order() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (payer, main, standby) = (town.create(2), town.create(1), town.restore(1));
    town.send(&payer, named("early", &main, 1)).unwrap();
    town.sync(&main);
    town.attach(&main, "terms", 1);
    town.crash(&main);
    let (from, page) = (standby.id, lasting(&town, 1, (1u8, 0u64)));
    let slow = town.world.filter(move |it| match request(it) {
        Some(request) if it.from == from && request.address() == page => Verdict::Drop,
        _ => Verdict::Pass,
    });
    town.go_online(&standby);
    town.send(&payer, named("deposit", &standby, 1)).unwrap();
    town.world.run_for(Duration::from_secs(90));
    assert_eq!((standby.received(), names(&standby)), (vec!["deposit".to_owned()], vec![]));

    town.world.lift(slow);
    town.sync(&standby);
    assert_eq!(names(&standby), ["early", "terms", "deposit"]);
    for copy in [town.restore(1), watch_only(&mut town, 1)] {
        town.sync(&copy);
        assert_eq!(copy.wallet.chronicle(0, 9), standby.wallet.chronicle(0, 9));
    }
}

#[test]
fn an_old_store_gets_a_chronicle_of_what_the_archive_has() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (payer, shop) = (town.create(2), town.create(1));
    town.go_online(&shop);
    town.send(&payer, named("archived", &shop, 1)).unwrap();
    town.wait_for(&shop, 1);
    town.attach(&shop, "terms", 1);
    town.send(&payer, named("not yet", &shop, 1)).unwrap();
    town.wait_for(&shop, 2);
    let disk = in_first_format(&shop, &["terms"]);
    town.crash(&shop);

    let upgraded = town.open(1, disk);
    assert_eq!(names(&upgraded), ["terms", "archived"]);
    let upgraded = town.run_again(&upgraded);
    town.sync(&upgraded);
    assert_eq!(names(&upgraded), ["terms", "archived", "not yet"]);
}

#[test]
fn an_old_watch_only_store_keeps_its_own_values_and_reads_the_archives_again() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (payer, shop, watcher) = (town.create(2), town.create(1), watch_only(&mut town, 1));
    town.attach(&watcher, "own", 1);
    town.send(&payer, named("paid", &shop, 1)).unwrap();
    town.sync(&shop);
    town.attach(&shop, "terms", 2);
    town.sync(&watcher);
    let terms = |value| Attachment { name: "terms".into(), value: vec![value], is_archived: true };
    let mut disk = in_first_format(&watcher, &["own", "terms"]);
    // From a page that lost its place.
    disk.save(Table(30), b"terms", &terms(1));

    let upgraded = watch_only_on(&mut town, 1, disk);
    town.sync(&upgraded);
    assert_eq!(upgraded.wallet.attachment("terms"), Ok(Some(terms(2))));
    assert_eq!(names(&upgraded), ["own", "paid", "terms"]);
    assert_eq!(upgraded.history(), watcher.history());
}

#[test]
fn an_old_watch_only_store_reads_its_bookings_again() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (payer, shop, watcher) = (town.create(2), town.create(1), watch_only(&mut town, 1));
    for memo in ["first", "second"] {
        town.send(&payer, named(memo, &shop, 1)).unwrap();
        town.sync(&shop);
    }
    town.sync(&watcher);
    let mut disk = in_first_format(&watcher, &[]);
    // From a page that lost its place.
    disk.save(Table(41), &1_u64.to_be_bytes(), &vec![9_u8]);
    let wallet = shop.wallet.clone();
    let book = async move { wallet.extend_register(wallet.register()?.1, vec![1]).await };
    town.world.block_on(shop.id, book).unwrap().unwrap();
    town.sync(&watcher);
    let later = in_first_format(&watcher, &[]);

    for disk in [disk, later] {
        let upgraded = watch_only_on(&mut town, 1, disk);
        town.sync(&upgraded);
        assert_eq!(upgraded.wallet.register().unwrap().0, [[1]]);
        assert_eq!(names(&upgraded), ["first", "second"]);
    }
}

#[test]
fn an_old_watch_only_store_chronicles_a_payment_that_it_met_just_before_its_page() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (payer, shop, watcher) = (town.create(2), town.create(1), watch_only(&mut town, 1));
    town.go_online(&shop);
    town.go_online(&watcher);
    town.send(&payer, named("paid", &shop, 1)).unwrap();
    town.wait_for(&watcher, 1);
    town.sync(&shop);
    look(&mut town, &watcher);
    assert_eq!(names(&watcher), ["paid"]);
    let disk = in_first_format(&watcher, &[]);

    let upgraded = watch_only_on(&mut town, 1, disk);
    town.sync(&upgraded);
    assert_eq!(names(&upgraded), ["paid"], "it skips the payment");
}

/// A watcher has read a payment's page and the next, and is upgraded once the cell of `place` has stalled.
fn upgrade_watcher_beside_a_hole(place: u64, attached: &[&str]) {
    let mut town = Town::new(1, 100, &[(2, 1000)]);
    let (payer, shop, watcher) = (town.create(2), town.create(1), watch_only(&mut town, 1));
    town.send(&payer, named("paid", &shop, 1)).unwrap();
    town.sync(&shop);
    for name in attached {
        town.attach(&shop, name, 1);
    }
    town.send(&payer, named("later", &shop, 1)).unwrap();
    town.sync(&shop);
    town.sync(&watcher);
    let disk = in_first_format(&watcher, attached);
    town.make_hole(lasting(&town, 1, (1u8, place)));

    let upgraded = watch_only_on(&mut town, 1, disk);
    town.sync(&upgraded);
    assert!(!upgraded.wallet.balance().has_stalled_records, "it lacks a page that it had");
    assert_eq!(names(&upgraded), names(&watcher));
}

#[test]
fn an_old_watch_only_store_without_values_needs_no_page_again() {
    upgrade_watcher_beside_a_hole(0, &[]);
}

#[test]
fn an_old_watch_only_store_chronicles_a_payment_to_anothers_invoice_only_from_its_page() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (payer, shop, watcher) = (town.create(2), town.create(1), watch_only(&mut town, 1));
    town.send(&payer, named("invoice:a", &shop, 1)).unwrap();
    town.go_online(&shop);
    town.wait_for(&shop, 1);
    town.sync(&watcher);
    assert_eq!(watcher.received(), ["invoice:a"]);
    let upgraded = watch_only_on(&mut town, 1, in_first_format(&watcher, &[]));
    assert_eq!(names(&upgraded), [""; 0], "no page has given its place");
    town.sync(&shop);
    town.sync(&upgraded);
    assert_eq!(names(&upgraded), ["invoice:a"]);
}

#[test]
#[should_panic(expected = "lacks a page that it had")] // Known bug: watch-only-loses-pages
fn an_old_watch_only_store_keeps_a_value_whose_page_is_stalled() {
    upgrade_watcher_beside_a_hole(1, &["terms"]);
}

#[test]
fn a_copy_that_lacks_a_page_still_chronicles_new_invoices_and_their_payments() {
    let mut town = Town::new(1, 100, &[(2, 1000)]);
    let (payer, one, other) = (town.create(2), town.restore(1), town.restore(1));
    town.attach(&one, "hidden", 1);
    town.make_hole(lasting(&town, 1, (1u8, 0u64)));
    town.attach(&other, "terms", 1);
    town.go_online(&payer);
    town.world.run_for(Duration::from_secs(60));
    town.send(&payer, named("paid", &other, 1)).unwrap();
    town.sync(&other);
    assert!(other.wallet.balance().has_stalled_records);
    assert_eq!(names(&other), ["terms", "paid"]);
}

/// The first page, which has the terms of `invoice:old`, is hidden from a copy that is restored after
/// that invoice was paid. Returns the payer, the first copy, the restored one and the lost nodes.
fn restore_beside_hidden_terms(town: &mut Town) -> (Holder, Holder, Holder, Vec<Id>) {
    let (payer, first) = (town.create(2), town.restore(1));
    town.attach(&first, "invoice:old", 1);
    pay(town, &payer, &first, "invoice:old");
    let (lost, _) = town.make_hole(lasting(town, 1, (1u8, 0u64)));
    town.go_online(&payer);
    town.world.run_for(Duration::from_secs(60));
    let restored = town.restore(1);
    assert!(restored.wallet.balance().has_stalled_records);
    (payer, first, restored, lost)
}

fn pay(town: &mut Town, payer: &Holder, copy: &Holder, memo: &str) {
    town.send(payer, Payment { id: None, ..named(memo, copy, 1) }).unwrap();
    town.sync(copy);
}

#[test]
fn a_restored_copy_puts_no_payment_before_terms_that_a_hole_hid() {
    let mut town = Town::new(1, 100, &[(2, 1000); 4]);
    let (payer, first, restored, lost) = restore_beside_hidden_terms(&mut town);
    let watcher = watch_only(&mut town, 1);
    pay(&mut town, &payer, &restored, "invoice:old");
    town.sync(&watcher);
    let restored = town.run_again(&restored);
    town.reopen(&lost);
    for copy in [&first, &restored, &watcher] {
        town.sync(copy);
        assert_eq!(copy.wallet.chronicle(0, 9), first.wallet.chronicle(0, 9), "before its terms");
    }
    assert_eq!(names(&first).len(), 3);
}

#[test]
fn a_copy_that_lacks_a_page_holds_back_only_payments_whose_terms_it_lacks() {
    let mut town = Town::new(1, 100, &[(2, 1000); 6]);
    let (payer, _, restored, lost) = restore_beside_hidden_terms(&mut town);
    town.attach(&restored, "invoice:new", 1);
    for memo in ["invoice:new", "gift", "invoice:early", "invoice:never"] {
        pay(&mut town, &payer, &restored, memo);
    }
    let told = ["invoice:new", "invoice:new", "gift", "invoice:early", "invoice:never"];
    assert_eq!(names(&restored), told);
    town.attach(&restored, "invoice:early", 1);
    let early = restored.wallet.chronicle(3, 9).unwrap();
    assert!(matches!(early[..], [Fact::Received(_), _, Fact::Attached(_)]), "{early:?}");

    town.reopen(&lost);
    town.sync(&restored);
    assert_eq!(names(&restored)[5..], ["invoice:early", "invoice:old", "invoice:old"]);
}

#[test]
fn a_payment_waits_no_longer_for_a_place_that_reopens_empty() {
    let mut town = Town::new(1, 100, &[(2, 1000); 4]);
    let (payer, shop, watcher) = (town.create(2), town.restore(1), watch_only(&mut town, 1));
    let (lost, _) = town.make_hole(lasting(&town, 1, (1u8, 0u64)));
    town.go_online(&payer);
    town.world.run_for(Duration::from_secs(60));
    pay(&mut town, &payer, &shop, "invoice:never");
    town.sync(&watcher);
    assert_eq!((names(&shop), names(&watcher)), (vec![], vec![]));
    town.reopen(&lost);
    for copy in [&watcher, &shop] {
        town.sync(copy);
        assert_eq!(names(copy), ["invoice:never"]);
    }
}
