//! Ids that skip their Prepare, when another copy has been at them since.

use std::time::Duration;

use thistle_wallet::{OrderState, SendError};

use crate::town::{Holder, Town, named, settled};

/// Runs `scene` with two copies of a payer and a shop, for an id that the first has minted, and for one
/// that it has prepared. The scene returns what the shop should have.
fn for_both_kinds(scene: fn(&mut Town, [&Holder; 3], &str) -> u64) {
    for is_minted in [true, false] {
        let mut town = Town::new(1, 10, &[(1, 1000), (1, 1000)]);
        let (first, shop, second) = (town.create(1), town.create(2), town.restore(1));
        town.go_online(&first);
        let id = if is_minted { first.wallet.new_id().unwrap() } else { "order".into() };
        assert!(town.prepare_id(&first, &id));
        let units = scene(&mut town, [&first, &second, &shop], &id);
        town.world.run_for(Duration::from_secs(30));
        town.sync(&shop);
        assert_eq!(shop.balance(), settled(units));
        let restored = town.restore(1);
        town.drain(&restored, 2000 - units);
    }
}

fn cancel(town: &mut Town, holder: &Holder, id: &str) {
    let (wallet, id) = (holder.wallet.clone(), id.to_owned());
    assert_eq!(town.world.block_on(holder.id, async move { wallet.is_paid(id).await }), Ok(false));
}

#[test]
fn one_that_another_copy_has_paid_is_not_paid_again() {
    for_both_kinds(|town, [first, second, shop], id| {
        let paid = town.send(second, named(id, shop, 10)).unwrap();
        let again = town.send(first, named(id, shop, 10)).unwrap();
        assert!(again.repeated && again.outputs == paid.outputs);
        assert!(!town.prepare_id(first, id));
        10
    });
}

#[test]
fn one_that_has_paid_something_else_is_refused() {
    for_both_kinds(|town, [first, second, shop], id| {
        town.send(second, named(id, shop, 10)).unwrap();
        assert_eq!(town.send(first, named(id, shop, 11)), Err(SendError::IdReused));
        10
    });
}

#[test]
fn a_cancel_at_another_copy_binds_an_order_that_was_cut_off() {
    for_both_kinds(|town, [first, second, shop], id| {
        town.world.isolate(first.id);
        let sending = town.start(first, named(id, shop, 10));
        town.world.run_for(Duration::from_secs(5));
        cancel(town, second, id);
        town.world.reconnect(first.id);
        assert_eq!(town.world.finish(sending), Err(SendError::Withdrawn));
        0
    });
}

#[test]
fn a_request_that_follows_a_cancel_at_either_copy_is_paid() {
    for_both_kinds(|town, [first, second, shop], id| {
        cancel(town, second, id);
        town.send_after(first, named(id, shop, 10), second.wallet.last_refusal(id).unwrap())
            .unwrap();
        10
    });
    for_both_kinds(|town, [first, _, shop], id| {
        cancel(town, first, id);
        town.send(first, named(id, shop, 10)).unwrap();
        10
    });
}

#[test]
fn a_refusal_uses_up_the_ballot_and_binds_the_other_copy() {
    for_both_kinds(|town, [first, second, shop], id| {
        town.world.isolate(second.id);
        let sending = town.start(second, named(id, shop, 10));
        town.world.run_for(Duration::from_secs(5));
        assert!(town.send(first, named(id, shop, 5000)).unwrap_err().is_refusal());
        town.world.reconnect(second.id);
        assert_eq!(town.world.finish(sending), Err(SendError::Withdrawn));
        town.send_after(first, named(id, shop, 20), second.wallet.last_refusal(id).unwrap())
            .unwrap();
        20
    });
}

#[test]
fn one_that_is_never_ordered_pays_nothing_and_leaves_no_order() {
    for_both_kinds(|_, [first, ..], id| {
        assert_eq!(first.wallet.order(id), Ok(OrderState::Unknown));
        0
    });
}
