//! Many copies, or much junk, beside a served wallet.

use std::time::Duration;

use thistle_money::Input;

use crate::hostile::{loosen, post};
use crate::junk::{LATER_VERSION, parked, rubbish};
use crate::round_trips::count_requests;
use crate::town::{Holder, ROUND_TRIP, Town};
use crate::troubling_notes::{promise_of, unheard_of};

#[test]
fn many_busy_copies_let_a_far_one_write() {
    let mut town = Town::new(1, 7, &[(2, 1000)]);
    let (quiet, others) = (town.served(), [(); 5].map(|()| town.served()));
    town.move_away(&quiet, 5);
    others.iter().for_each(|copy| drop(town.keep_busy(copy)));
    for name in ["a", "b", "c"] {
        let took = town.attach(&quiet, name, 1);
        assert!(took < ROUND_TRIP * 5 * 60, "it was kept out for {took:?}");
    }
}

/// Three looks in a row must each be complete within 2 s.
pub fn serve_and_look(town: &mut Town, shop: &Holder) {
    town.go_online(shop);
    town.world.run_for(Duration::from_secs(5));
    for number in 0..3 {
        let balance = town.ask(shop, async |it| it.checked_balance(Duration::from_secs(2)).await);
        assert!(balance.complete, "it is not complete at look {number}");
    }
}

#[test]
fn thousands_of_junk_notes_leave_a_served_balance_complete() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let mut notes = Vec::from_iter((0..1500).map(|it| loose.promise(&town, &shop, it).1));
    notes.extend(rubbish(LATER_VERSION, 1500));
    post(&mut town, &shop, notes);
    town.sync(&shop);
    serve_and_look(&mut town, &shop);
}

/// A served shop that has met 3,000 unpaid notes, each with a parent of its own.
fn served_after_junk() -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let lead = loosen(&mut town, &payer, 100).coin.input;
    let junk = |it| promise_of(&town, &shop, vec![Input { key: unheard_of(it), ..lead }]).1;
    let notes = (0..3000).map(junk).collect();
    post(&mut town, &shop, notes);
    town.sync(&shop);
    assert_eq!(parked(&shop), 0);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(10));
    (town, shop)
}

#[test]
fn three_thousand_unpaid_parents_cost_later_looks_nothing_and_leave_each_complete() {
    let (mut town, shop) = served_after_junk();
    let (requests, client) = (count_requests(&mut town, shop.id), town.world.client(shop.id));
    town.ask(&shop, async move |wallet| {
        let end = client.now() + Duration::from_secs(40);
        while client.now() < end {
            assert!(wallet.has_all_receipts(Duration::from_secs(2)).await);
            client.sleep(Duration::from_millis(50)).await;
        }
    });
    let asks = |kind| requests.borrow().contains_key(kind);
    assert!(!["Settle", "Check", "Read"].into_iter().any(asks), "{requests:?}");
}
