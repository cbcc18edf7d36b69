//! Cancelling by name beside a batch that release 0.2.0 left waiting, whose id fits no whole file.

use thistle_money::Amount;
use thistle_store::{Store, Table};
use thistle_wallet::Cancelled;
use thistle_wallet::payout::{Digest, ROWS_PER_BATCH};

use super::earlier::{ALL, granted};
use super::{ALICE, scene, takings};
use crate::town::{Holder, Town};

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
