//! Cancelling by name beside the payouts of 0.2.0 and earlier, which paid under derived ids and booked nothing.

use thistle_money::Amount;
use thistle_wallet::bookings::{Digest, ROWS_PER_BATCH};
use thistle_wallet::{Cancelled, Payment};

use crate::orders::{ask_and_give_up, assert_shop_has};
use crate::town::{Holder, Town, named, recipient};

/// Two copies of a wallet, and a shop.
fn scene() -> (Town, [Holder; 3]) {
    let mut town = Town::new(1, 7, &[(1, 2000)]);
    let holders = [town.create(1), town.restore(1), town.create(2)];
    (town, holders)
}

/// The batches of a file that pays the shop one unit in each row.
fn batches(name: &str, rows: usize, shop: &Holder) -> Vec<Payment> {
    let to = shop.wallet.address();
    let digest = Digest::of(Some(name), &vec![(to, Amount(1), ""); rows]);
    let batch = |(number, rows): (usize, &[_])| Payment {
        id: Some(digest.batch_id(number)),
        recipients: rows.to_vec(),
    };
    vec![recipient(to, 1, ""); rows].chunks(ROWS_PER_BATCH).enumerate().map(batch).collect()
}

fn pay(town: &mut Town, payer: &Holder, batch: Payment) {
    town.send(payer, batch).unwrap();
    town.sync(payer);
}

/// Leaves the payment waiting in a copy that has been killed, and is opened again.
fn leave_waiting(town: &mut Town, payer: Holder, payment: Payment) -> Holder {
    town.world.isolate(payer.id);
    ask_and_give_up(town, &payer, payment);
    town.crash(&payer);
    town.open(payer.name, payer.disk)
}

fn cancel(town: &mut Town, holder: &Holder, name: &str) -> Cancelled {
    let (wallet, name) = (holder.wallet.clone(), name.to_owned());
    town.world.block_on(holder.id, async move { wallet.cancel_by_name(&name).await }).unwrap()
}

#[test]
fn a_finished_payout_is_known_by_its_name_at_every_copy() {
    let (mut town, [first, second, shop]) = scene();
    for batch in batches("march", ROWS_PER_BATCH + 1, &shop) {
        pay(&mut town, &first, batch);
    }
    for copy in [&first, &second] {
        assert_eq!(cancel(&mut town, copy, "march"), Cancelled::PayoutPaid { paid: 2, batches: 2 });
        assert_eq!(cancel(&mut town, copy, "april"), Cancelled::Unpaid { batches: 0 });
    }
}

#[test]
fn the_batch_that_waits_is_stopped_by_its_payouts_name_and_by_no_other() {
    let (mut town, [payer, _, shop]) = scene();
    let payer = leave_waiting(&mut town, payer, batches("march", 2, &shop).remove(0));
    assert_eq!(cancel(&mut town, &payer, "april"), Cancelled::Unpaid { batches: 0 });
    assert_eq!(payer.wallet.orders().unwrap().len(), 1);
    assert_eq!(cancel(&mut town, &payer, "march"), Cancelled::Unpaid { batches: 1 });
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
fn a_payout_that_is_paid_in_part_is_never_said_to_be_unpaid() {
    let (mut town, [first, second, shop]) = scene();
    let mut march = batches("march", ROWS_PER_BATCH + 1, &shop);
    pay(&mut town, &first, march.remove(0));
    let first = leave_waiting(&mut town, first, march.remove(0));
    assert_eq!(cancel(&mut town, &second, "march"), Cancelled::MayBeOldPayout);
    assert_eq!(cancel(&mut town, &first, "march"), Cancelled::PayoutPaid { paid: 1, batches: 2 });
    town.sync(&first);
    assert_eq!(cancel(&mut town, &first, "march"), Cancelled::MayBeOldPayout);

    let second = leave_waiting(&mut town, second, named("rent", &shop, 30));
    for _ in 0..2 {
        assert_eq!(cancel(&mut town, &second, "rent"), Cancelled::Unpaid { batches: 0 });
    }
    assert_shop_has(&mut town, &[&first, &second], &shop, ROWS_PER_BATCH as u64);
}

#[test]
fn a_waiting_batch_whose_name_cannot_be_checked_is_in_doubt_until_its_id_is_cancelled() {
    let (mut town, [payer, _, shop]) = scene();
    let batch = batches("march", ROWS_PER_BATCH + 1, &shop).remove(0);
    let payer = leave_waiting(&mut town, payer, batch.clone());
    assert_eq!(cancel(&mut town, &payer, "march"), Cancelled::MayBeOldPayout);
    for name in [&batch.id.unwrap(), "march"] {
        assert_eq!(cancel(&mut town, &payer, name), Cancelled::Unpaid { batches: 0 });
    }
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
fn a_finished_file_of_the_name_hides_no_doubt_about_another() {
    let (mut town, [payer, _, shop]) = scene();
    pay(&mut town, &payer, batches("wages", 2, &shop).remove(0));
    let batch = batches("wages", ROWS_PER_BATCH + 1, &shop).remove(0);
    let payer = leave_waiting(&mut town, payer, batch);
    let answer = cancel(&mut town, &payer, "wages");
    assert_eq!(answer, Cancelled::MayBeOldPayout, "it said that all else was stopped");
}

#[test]
#[should_panic(expected = "it paid after the cancel")] // Known bug: cancel-denies-old-payout
fn a_cancel_at_another_copy_stops_the_batch_that_waits() {
    let (mut town, [first, second, shop]) = scene();
    let first = leave_waiting(&mut town, first, batches("march", 2, &shop).remove(0));
    assert!(matches!(cancel(&mut town, &second, "march"), Cancelled::Unpaid { .. }));
    town.sync(&first);
    town.sync(&shop);
    assert_eq!(shop.wallet.balance().spendable, Amount(0), "it paid after the cancel");
}
