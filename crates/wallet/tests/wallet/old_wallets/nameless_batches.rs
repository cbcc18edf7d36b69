//! Cancelling by name beside the batches of release 0.2.0, whose name only a whole file confirms.

use std::time::Duration;

use thistle_money::Amount;
use thistle_store::{Store, Table};
use thistle_wallet::payout::{Digest, ROWS_PER_BATCH};
use thistle_wallet::{Cancelled, OrderState, SendError};

use super::earlier::{ALL, Earlier, Intent, granted};
use super::{ALICE, scene, spendings, takings};
use crate::orders::ask_and_give_up;
use crate::town::{Holder, Town, named, settled};

/// The last batch of a file "wages" waits. Gives its id, the upgraded copy and the payee.
fn leave_a_batch(has_paid_another_file: bool) -> (Town, String, Holder, Holder) {
    let (mut town, alice, coins, bob) = scene(1, 7);
    alice.page(&mut town, 0, &[granted(&coins[0], ""), granted(&coins[1], "")], ALL);
    let to = bob.wallet.address();
    let last_batch = |coin: usize, memo, rows: usize| {
        let digest = Digest::of(Some("wages"), &vec![(to, Amount(1), memo); rows]);
        let id = digest.batch_id(rows / ROWS_PER_BATCH);
        alice.intent_with_memo(&coins[coin..=coin], &id, (to, 1, memo))
    };
    if has_paid_another_file {
        let paid = last_batch(1, "paid", 1);
        alice.pay(&mut town, &paid);
        alice.page(&mut town, 1, &[paid.sent()], ALL);
    }
    let waiting = last_batch(0, "waiting", ROWS_PER_BATCH + 1);
    let mut disk = alice.store(1, 1, &coins, &[]);
    disk.put(Table(5), &waiting.plan[..32], waiting.value()[1..].to_vec());
    disk.sync().unwrap();
    let copy = town.open(ALICE, disk);
    (town, waiting.id, copy, bob)
}

fn cancel(town: &mut Town, copy: &Holder, name: &str) -> Cancelled {
    let name = name.to_owned();
    town.ask(copy, async move |wallet| wallet.cancel_by_name(&name).await).unwrap()
}

#[test]
fn a_waiting_batch_whose_name_cannot_be_checked_is_in_doubt_until_its_id_is_cancelled() {
    let (mut town, id, copy, bob) = leave_a_batch(false);
    assert_eq!(cancel(&mut town, &copy, "wages"), Cancelled::MayBeOldPayout);
    assert_eq!(cancel(&mut town, &copy, &id), Cancelled::Unpaid { batches: 0 });
    assert_eq!(cancel(&mut town, &copy, "wages"), Cancelled::Unpaid { batches: 0 });
    town.sync(&copy);
    assert!(takings(&mut town, &bob).is_empty());
}

#[test]
fn a_finished_file_of_the_name_hides_no_doubt_about_another() {
    let (mut town, _, copy, _) = leave_a_batch(true);
    let answer = cancel(&mut town, &copy, "wages");
    assert_eq!(answer, Cancelled::MayBeOldPayout, "it said that all else was stopped");
}

/// So many of the two batches of "march" are paid. Gives two copies, the payee, and the batches.
fn pay_march(batches: usize) -> (Town, [Holder; 3], Vec<Intent>) {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let to = bob.wallet.address();
    let digest = Digest::of(Some("march"), &vec![(to, Amount(1), ""); ROWS_PER_BATCH + 1]);
    let mut page = Vec::from(coins.each_ref().map(|coin| granted(coin, "")));
    let mut paid = Vec::new();
    for (at, rows) in [ROWS_PER_BATCH, 1].into_iter().enumerate().take(batches) {
        let batch = alice.intent_of_rows(&coins[at..=at], &digest.batch_id(at), (to, 1, ""), rows);
        alice.pay(&mut town, &batch);
        page.push(batch.sent());
        paid.push(batch);
    }
    alice.page(&mut town, 0, &page, ALL);
    let [first, second] = [(); 2].map(|()| town.restore(ALICE));
    (town, [first, second, bob], paid)
}

/// The copy, after it was killed with an order waiting.
fn with_an_order(town: &mut Town, copy: &Holder, id: &str, bob: &Holder) -> Holder {
    town.world.isolate(copy.id);
    ask_and_give_up(town, copy, named(id, bob, 30));
    town.crash(copy);
    town.open(ALICE, copy.disk.clone())
}

#[test]
fn a_finished_payout_with_no_booking_is_known_by_its_name_at_every_copy() {
    let (mut town, [first, second, _], _) = pay_march(2);
    for copy in [&first, &second] {
        assert_eq!(cancel(&mut town, copy, "march"), Cancelled::PayoutPaid { paid: 2, batches: 2 });
        assert_eq!(cancel(&mut town, copy, "april"), Cancelled::Unpaid { batches: 0 });
    }
}

#[test]
fn a_payout_with_no_booking_that_is_paid_in_part_is_never_said_to_be_unpaid() {
    let (mut town, [first, second, bob], paid) = pay_march(1);
    for copy in [&first, &second] {
        assert_eq!(cancel(&mut town, copy, "march"), Cancelled::MayBeOldPayout);
    }
    let second = with_an_order(&mut town, &second, "rent", &bob);
    for _ in 0..2 {
        assert_eq!(cancel(&mut town, &second, "rent"), Cancelled::MayBeOldPayout);
        assert_eq!(second.wallet.order("rent"), Ok(OrderState::Refused(SendError::IdClosed)));
    }
    town.world.run_for(Duration::from_secs(30));
    for copy in [&second, &first] {
        town.sync(copy);
        assert_eq!(copy.wallet.orders(), Ok(vec![]));
        assert_eq!(spendings(copy).len(), ROWS_PER_BATCH);
    }
    Earlier::new(&mut town, ALICE).post(&mut town, &paid[0]);
    town.sync(&bob);
    assert_eq!(bob.balance(), settled(600));
}

#[test]
fn nor_if_this_copy_has_ordered_a_payment_under_its_name() {
    let (mut town, [_, second, bob], _) = pay_march(1);
    let second = with_an_order(&mut town, &second, "march", &bob);
    let is_denied = matches!(cancel(&mut town, &second, "march"), Cancelled::Unpaid { .. });
    assert!(!is_denied, "a payout that has paid is called unpaid");
}
