//! A payer whose knowledge is old learns what it needs before it pays, refuses or counts.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use thistle_money::Amount;
use thistle_protocol::Request;
use thistle_wallet::{Kind, Payment};
use thistle_world::Verdict;

use crate::orders::{SECOND, scene};
use crate::town::{Town, named, plain, request};
use crate::troubling_notes::unheard_of;

#[test]
fn an_idle_offline_wallet_has_the_list_of_stalls_before_it_proposes() {
    let mut town = Town::new(1, 40, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    // Its change is ready for the next payment.
    town.send(&payer, plain(&shop, 1)).unwrap();
    let coin = town.world.group(payer.wallet.coins().unwrap()[0].key.address());
    let mut places = (0..).map(|number| unheard_of(number).address());
    let place = places.find(|it| town.world.group(*it).iter().all(|node| !coin.contains(node)));
    town.make_stall(place.unwrap());
    let (is_proposed, id) = (Rc::new(Cell::new(false)), payer.id);
    let seen = Rc::clone(&is_proposed);
    town.world.filter(move |envelope| {
        if envelope.from == id && matches!(request(envelope), Some(Request::Accept { .. })) {
            seen.set(true);
        }
        Verdict::Pass
    });
    let client = town.world.client(id);
    town.start(&payer, plain(&shop, 1));
    assert!(town.world.run_until(10 * SECOND, |_| is_proposed.get()));
    assert!(!client.stalls().is_empty(), "it paid with no list");
}

#[test]
fn an_online_wallet_looks_before_it_refuses_for_funds() {
    let (mut town, [server, office, shop, bank]) = scene();
    town.go_online(&server);
    town.world.run_for(5 * SECOND);
    let wallet = office.wallet.clone();
    let fresh = town.world.block_on(office.id, async move { wallet.fresh_address().await });
    town.send(&bank, Payment::to(fresh.unwrap(), Amount(500))).unwrap();
    town.sync(&office);
    town.send(&server, named("rent", &shop, 550)).expect("it had the money");
}

#[test]
fn an_order_that_another_copy_has_paid_is_taken_off_the_balance_once() {
    let (mut town, [first, second, shop, _]) = scene();
    town.go_online(&second);
    let id = second.id;
    town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Accept { .. }) if envelope.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    // The first holds the only coin, and the other waits behind it.
    for (id, units) in [("small", 1), ("shared", 10)] {
        town.start(&second, named(id, &shop, units));
        town.world.run_for(SECOND);
    }
    town.send(&first, named("shared", &shop, 10)).unwrap();
    town.sync(&first);
    for _ in 0..40 {
        let wallet = second.wallet.clone();
        let balance = town.world.block_on(id, async move { wallet.checked_balance(SECOND).await });
        let left = balance.spendable.0 + balance.pending.0;
        assert!(!balance.complete || left >= 89, "it was taken off twice: {balance:?}");
        town.world.run_for(SECOND / 4);
    }
}

#[test]
fn an_online_wallet_that_dies_as_it_signs_still_archives_whom_it_paid() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.go_online(&payer);
    town.world.run_for(SECOND);
    payer.wallet.flush().unwrap();
    // Members can answer sooner than the next fsync comes, so the disk may stay as it is at the proposal.
    let (image, disk) = (Rc::new(OnceCell::new()), payer.disk.clone());
    let taken = Rc::clone(&image);
    town.world.filter(move |envelope| {
        if matches!(request(envelope), Some(Request::Accept { .. })) {
            taken.get_or_init(|| disk.snapshot());
        }
        Verdict::Pass
    });
    town.send(&payer, plain(&shop, 30)).unwrap();
    town.crash(&payer);
    let payer = town.open(1, image.get().unwrap().clone());
    town.sync(&payer);
    let entry = town.restore(1).history().pop().unwrap();
    let Kind::Sent { to, .. } = entry.kind else { panic!("{entry:?}") };
    assert_eq!(to, Some(shop.wallet.address()), "the payee was lost");
}

#[test]
fn so_is_one_whose_spend_is_seen_before_the_archive_names_its_id() {
    let (mut town, [first, second, shop, bank]) = scene();
    town.go_online(&second);
    let id = second.id;
    town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Accept { .. }) if envelope.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    town.start(&second, named("shared", &shop, 10));
    town.world.run_for(SECOND);
    // The other copy pays with a coin that the proposal does not have.
    town.send(&bank, plain(&first, 1000)).unwrap();
    town.sync(&first);
    town.send(&first, named("shared", &shop, 10)).unwrap();
    let wallet = second.wallet.clone();
    let balance = town.world.block_on(id, async move { wallet.checked_balance(5 * SECOND).await });
    assert!(balance.complete, "{balance:?}");
    assert_eq!(balance.spendable.0 + balance.pending.0, 1090, "it was taken off twice");
}
