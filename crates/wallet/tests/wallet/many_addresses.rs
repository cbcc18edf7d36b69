//! A wallet with the most addresses answers as one with a single address does.

use std::time::Duration;

use thistle_client::Inbox;
use thistle_money::Amount;
use thistle_wallet::{MAX_ADDRESSES, Payment};

use crate::completeness::{are_apart, inboxes, records};
use crate::restoring::watch_only;
use crate::town::{OLD, Town, settled};

/// What a server allows a question.
const PATIENCE: Duration = Duration::from_secs(2);

#[test]
fn every_answer_is_complete_however_soon_it_follows_the_last() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let last = town.ask(&shop, async |wallet| {
        for _ in 2..MAX_ADDRESSES {
            wallet.fresh_address().await.unwrap();
        }
        wallet.fresh_address().await.unwrap()
    });
    town.go_online(&shop);
    town.send(&payer, Payment::to(last, Amount(5))).unwrap();
    town.wait_for(&shop, 5);
    for _ in 0..2 {
        let balance = town.ask(&shop, async |wallet| wallet.checked_balance(PATIENCE).await);
        assert_eq!(balance, settled(5));
    }
    for _ in 0..2 {
        assert!(town.ask(&shop, async |wallet| wallet.has_receipts_with("a", PATIENCE).await));
    }
}

#[test]
fn a_fresh_address_avoids_a_listed_cell_and_leaves_every_copy_complete() {
    give_out_an_address_beside_a_stall(2);
}

#[test]
#[should_panic(expected = "it is incomplete")] // Known bug: fresh-address-in-a-stall-makes-invoices-unknown
fn so_it_does_for_an_old_seed() {
    give_out_an_address_beside_a_stall(OLD);
}

fn give_out_an_address_beside_a_stall(name: u32) {
    let scene = |world_seed| {
        let town = Town::new(world_seed, 60, &[(1, 1000)]);
        let next = inboxes(&town, name, 1)[0];
        are_apart(&town, &[next], &records(&town, name)).then_some((town, next))
    };
    let (mut town, next) = (1..100).find_map(scene).unwrap();
    let shop = town.create(name);
    let (_, stalls) = town.make_stall(next);
    assert!(town.sync(&shop).balance.complete);
    let address = town.ask(&shop, async |it| it.fresh_address().await.unwrap());
    assert!(!stalls.contains(&Inbox::of(&address).address()));
    assert!(town.sync(&shop).balance.complete, "it is incomplete");
    let copies = [town.restore(name), watch_only(&mut town, name)];
    assert!(copies.iter().all(|it| town.sync(it).balance.complete));
}
