//! How every copy learns which event of an earlier release completed an invoice.

use thistle_money::Amount;
use thistle_store::{Store, StoreExt, Table};
use thistle_wallet::{Completion, Past, Terms};

use super::earlier::{ALL, Bytes, bytes, granted};
use super::gaps::Scene;
use super::{ALICE, scene};
use crate::restoring::{watch_only, watch_only_on};
use crate::town::Holder;

fn billed(memo: &str, units: u64) -> Bytes {
    let terms = Terms { amount: Some(Amount(units)), lifetime_s: None, created_unix_ms: 1 };
    bytes(&(6_u8, memo, terms.to_bytes()))
}

fn pasts<const N: usize>(copy: &Holder, memos: [&str; N]) -> [Past; N] {
    memos.map(|memo| copy.wallet.past_of_invoice(memo).unwrap())
}

#[test]
fn an_invoice_whose_completing_part_is_hidden_waits_for_it_and_a_new_one_does_not() {
    let Scene { mut town, alice, coins, .. } = Scene::with_room_for(|alice| alice.place(1));
    let (town, memos) = (&mut town, ["invoice:old", "invoice:new"]);
    alice.page(town, 0, &[billed(memos[0], 1000), granted(&coins[0], memos[0])], ALL);
    alice.page(town, 1, &[granted(&coins[1], memos[0])], ALL);
    alice.page(town, 2, &[], ALL);
    let (lost, _) = town.make_hole(alice.place(1));
    let copy = town.restore(ALICE);
    assert_eq!(pasts(&copy, memos), [Past::Unknown, Past::Open]);

    town.reopen(&lost);
    town.sync(&copy);
    let completed = Past::Completed(Completion::Payment(coins[1].input.key));
    for copy in [&copy, &town.restore(ALICE)] {
        assert_eq!(pasts(copy, memos), [completed, Past::Open]);
    }
}

/// A shop knows every payment's id, but may never have heard a standby's `matched` event.
#[test]
fn old_books_tell_other_copies_of_their_completion_unless_the_pages_name_a_payment() {
    let (mut town, alice, coins, _) = scene(1, 7);
    let (town, memos) = (&mut town, ["invoice:paged", "invoice:unpaged"]);
    let page = [billed(memos[0], 600), granted(&coins[0], memos[0]), granted(&coins[1], memos[1])];
    alice.page(town, 0, &page, ALL);
    let upgraded = town.restore(ALICE);
    for memo in memos {
        upgraded.wallet.share_completion(memo, Completion::Terms).unwrap();
    }
    town.sync(&upgraded);
    let expected = [Completion::Payment(coins[0].input.key), Completion::Terms];
    assert_eq!(pasts(&town.restore(ALICE), memos), expected.map(Past::Completed));
}

#[test]
fn a_sale_that_0_3_0_never_archived_keeps_its_completion_although_its_folder_is_lost() {
    let (mut town, alice, coins, _) = scene(1, 7);
    let (town, memos) = (&mut town, ["invoice:settled", "invoice:uncollected"]);
    alice.page(town, 0, &memos.map(|memo| billed(memo, 50)), ALL);
    let own = alice.keys.view().address(town.world.network().id());
    let sales = [0, 1].map(|at| alice.intent(&coins[at..=at], memos[at], own, 50));
    for sale in &sales {
        alice.sign(town, sale, 0);
        alice.post(town, sale);
    }
    alice.collect(town, &sales[0]);
    let receiver = alice.keys.view().receiver(0);
    let paid = receiver.open(&sales[0].note(), town.world.network().genesis()).unwrap().coin;
    let expected = [Past::Completed(Completion::Payment(paid.input.key)), Past::Open];
    let standby = town.open(ALICE, alice.store(1, 0, &[], &[]));
    for copy in [watch_only(town, ALICE), standby, town.seed_only(ALICE)] {
        town.sync(&copy);
        assert_eq!(pasts(&copy, memos), expected);
    }
}

/// No inbox has the note, and a watch-only server's terms are on no page.
#[test]
fn so_does_one_that_only_its_store_shows() {
    for is_watch_only in [false, true] {
        let (mut town, alice, coins, _) = scene(1, 7);
        let (town, memo) = (&mut town, "invoice:a");
        let (mut disk, terms) = (alice.store(1, 0, &coins[..1], &[]), billed(memo, 600));
        disk.save(Table(8), &1_u64.to_be_bytes(), &(1_u64, coins[0].input, memo, 0_u8, 0_u32));
        match is_watch_only {
            true => disk.put(Table(30), memo.as_bytes(), [&terms[1..], &[0]].concat()),
            false => alice.page(town, 0, &[terms], ALL),
        }
        disk.sync().unwrap();
        let copy =
            if is_watch_only { watch_only_on(town, ALICE, disk) } else { town.open(ALICE, disk) };
        town.sync(&copy);
        assert_eq!(
            pasts(&copy, [memo]),
            [Past::Completed(Completion::Payment(coins[0].input.key))]
        );
    }
}
