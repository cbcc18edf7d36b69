//! More copies, or more waiting notes, than a served wallet keeps up with.

use std::time::Duration;

use crate::hostile::{loosen, post};
use crate::town::{ROUND_TRIP, Town};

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

#[test]
#[should_panic(expected = "it is not complete")] // Known bug: waiting-notes-make-invoices-unknown
fn thousands_of_waiting_notes_leave_a_served_balance_complete() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let notes = (0..1500).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    post(&mut town, &shop, notes);
    town.sync(&shop);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(5));
    for number in 0..3 {
        let wallet = shop.wallet.clone();
        let look = async move { wallet.checked_balance(Duration::from_secs(2)).await };
        assert!(town.world.block_on(shop.id, look).complete, "it is not complete at look {number}");
    }
}
