//! A cancel is stored, pays nothing, and binds the requests that were made before it.

use std::time::Duration;

use thistle_protocol::Request;
use thistle_wallet::SendError;
use thistle_world::Verdict;

use crate::orders::{SECOND, ask_and_give_up, assert_shop_has, is_paid, scene, scene_of};
use crate::town::{Holder, Town, named, request};

fn restart(town: &mut Town, holder: Holder) -> Holder {
    town.crash(&holder);
    town.open(holder.name, holder.disk)
}

/// Leaves the order proposed, with no member knowing. Its Accepts are lost until `meanwhile` is over.
fn propose_unheard(town: &mut Town, payer: &Holder, shop: &Holder, meanwhile: impl Fn(&mut Town)) {
    let filter = town.world.filter(|envelope| match request(envelope) {
        Some(Request::Accept { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    ask_and_give_up(town, payer, named("rent", shop, 30));
    meanwhile(town);
    town.world.lift(filter);
}

fn cancel_and_give_up(town: &mut Town, holder: &Holder) {
    let (wallet, client) = (holder.wallet.clone(), town.world.client(holder.id));
    let asked = async move { client.timeout(SECOND, wallet.is_paid("rent".into())).await };
    assert_eq!(town.world.block_on(holder.id, asked), None);
}

#[test]
#[should_panic(expected = "the other order was paid")] // Known bug: cancel-pays-the-other-order
fn a_cancel_leaves_the_other_waiting_orders_alone() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.world.isolate(payer.id);
    ask_and_give_up(&mut town, &payer, named("first", &shop, 10));
    ask_and_give_up(&mut town, &payer, named("second", &shop, 20));
    let payer = restart(&mut town, payer);
    assert!(!is_paid(&mut town, &payer, "first"));
    town.world.run_for(30 * SECOND);
    assert!(!is_paid(&mut town, &payer, "second"), "the other order was paid");
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
#[should_panic(expected = "the cancel paid it")] // Known bug: cancel-pays-its-own-order
fn a_cancel_ends_a_stored_proposal_that_no_member_has() {
    for world_seed in 0..8 {
        let (mut town, [payer, _, shop, _]) = scene_of(world_seed);
        propose_unheard(&mut town, &payer, &shop, |town| town.crash(&payer));
        let payer = town.open(1, payer.disk);
        assert!(!is_paid(&mut town, &payer, "rent"), "the cancel paid it");
        let payer = restart(&mut town, payer);
        assert_eq!(payer.wallet.balance().spendable.0, 100, "the cancel paid it, or kept its coin");
        assert_shop_has(&mut town, &[&payer], &shop, 0);
    }
}

#[test]
#[should_panic(expected = "the proposal went on")] // Known bug: cancel-offered-too-late
fn a_cancel_stops_a_proposal_that_is_being_repeated() {
    let (mut town, [payer, _, shop, _]) = scene();
    propose_unheard(&mut town, &payer, &shop, |town| cancel_and_give_up(town, &payer));
    assert!(!is_paid(&mut town, &payer, "rent"), "the proposal went on");
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
#[should_panic(expected = "the cancel was forgotten")] // Known bug: cancel-forgotten-at-restart
fn a_cancel_that_the_network_never_heard_outlives_a_restart() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.world.isolate(payer.id);
    ask_and_give_up(&mut town, &payer, named("rent", &shop, 30));
    cancel_and_give_up(&mut town, &payer);
    let payer = restart(&mut town, payer);
    town.sync(&payer);
    assert_eq!(payer.wallet.receipt("rent"), Ok(None), "the cancel was forgotten");
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
#[should_panic(expected = "it had been proposed")] // Known bug: cancel-offered-too-late
fn an_order_with_a_new_id_proposes_nothing_in_an_outage() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.go_online(&payer);
    let id = payer.wallet.new_id().unwrap();
    town.world.run_for(SECOND);
    town.world.isolate(payer.id);
    ask_and_give_up(&mut town, &payer, named(&id, &shop, 30));
    let waiting = payer.wallet.orders().unwrap()[0].waiting;
    assert_eq!(waiting, thistle_wallet::Waiting::Network, "it had been proposed");
}

#[test]
#[should_panic(expected = "it revived the id")] // Known bug: paid-after-cancel
fn a_request_made_just_before_a_cancel_elsewhere_is_refused() {
    let (mut town, [first, second, shop, _]) = scene();
    town.world.isolate(first.id);
    let early = town.start(&first, named("rent", &shop, 30));
    town.world.run_for(Duration::from_millis(10));
    assert!(!is_paid(&mut town, &second, "rent"));
    town.world.reconnect(first.id);
    assert_eq!(town.world.finish(early), Err(SendError::Withdrawn), "it revived the id");
    assert_shop_has(&mut town, &[&first, &second], &shop, 0);
}
