//! How every copy learns which event of an earlier release completed an invoice.

use thistle_money::Amount;
use thistle_wallet::{Completion, Past, Terms};

use super::earlier::{ALL, Bytes, bytes, granted};
use super::gaps::Scene;
use super::{ALICE, scene};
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
