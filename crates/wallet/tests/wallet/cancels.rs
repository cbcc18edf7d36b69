//! A cancel is stored, pays nothing, and binds the requests that were made before it.

use std::time::Duration;

use thistle_money::Amount;
use thistle_protocol::Request;
use thistle_wallet::{Config, InvalidPayment, Look, MAX_REFUSED_ORDERS, SendError, Wallet};
use thistle_world::Verdict;

use crate::orders::{SECOND, ask_and_give_up, assert_shop_has, is_paid, scene, scene_of};
use crate::town::{Holder, Town, named, plain, request, seed};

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
fn a_held_order_ends_as_soon_as_another_copy_has_cancelled_it() {
    let (mut town, [payer, copy, shop, _]) = scene();
    town.world.isolate(payer.id);
    ask_and_give_up(&mut town, &payer, named("rent", &shop, 10));
    let payer = restart(&mut town, payer);
    payer.wallet.hold_orders(120 * SECOND);
    payer.wallet.go_online();
    town.world.run_for(10 * SECOND);
    assert!(!is_paid(&mut town, &copy, "rent"));
    town.sync(&payer);
    town.world.run_for(SECOND);
    assert!(payer.wallet.orders().unwrap().is_empty(), "it is still under way");
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
fn a_cancel_ends_a_stored_proposal_that_no_member_has() {
    for world_seed in 0..8 {
        let (mut town, [payer, _, shop, _]) = scene_of(world_seed);
        propose_unheard(&mut town, &payer, &shop, |town| town.crash(&payer));
        let payer = town.open(1, payer.disk);
        assert!(!is_paid(&mut town, &payer, "rent"), "the cancel paid it");
        let payer = restart(&mut town, payer);
        assert_eq!(payer.balance().spendable.0, 100, "the cancel paid it, or kept its coin");
        assert_shop_has(&mut town, &[&payer], &shop, 0);
    }
}

#[test]
fn a_cancel_stops_a_proposal_that_is_being_repeated() {
    let (mut town, [payer, _, shop, _]) = scene();
    propose_unheard(&mut town, &payer, &shop, |town| cancel_and_give_up(town, &payer));
    assert!(!is_paid(&mut town, &payer, "rent"), "the proposal went on");
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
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
fn a_server_that_is_cut_off_proposes_only_its_first_order_and_can_cancel_both() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.go_online(&payer);
    let ids = [(); 2].map(|()| payer.wallet.new_id().unwrap());
    town.world.run_for(SECOND);
    town.world.isolate(payer.id);
    for id in &ids {
        ask_and_give_up(&mut town, &payer, named(id, &shop, 30));
        town.world.run_for(SECOND);
    }
    let waiting = payer.wallet.orders().unwrap()[1].waiting;
    assert_eq!(waiting, thistle_wallet::Waiting::Network, "it had been proposed");
    let cancels = ids.map(|id| {
        let wallet = payer.wallet.clone();
        town.world.spawn(payer.id, async move { wallet.cancel(id).await })
    });
    town.world.run_for(SECOND);
    town.world.reconnect(payer.id);
    assert_eq!(cancels.map(|task| town.world.finish(task)), [Ok(false), Ok(false)]);
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
#[should_panic(expected = "it had been proposed")] // Known bug: order-is-proposed-into-an-outage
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
fn an_order_that_checks_first_proposes_nothing_in_an_outage() {
    for heard_by in [0, 4] {
        let (mut town, [payer, _, shop, _]) = scene();
        town.go_online(&payer);
        let id = payer.wallet.new_id().unwrap();
        town.world.run_for(SECOND);
        town.world.partition(&[payer.id], &town.world.nodes()[heard_by..]);
        payer.wallet.check_before_paying(id.clone());
        ask_and_give_up(&mut town, &payer, named(&id, &shop, 30));
        let waiting = payer.wallet.orders().unwrap()[0].waiting;
        assert_eq!(waiting, thistle_wallet::Waiting::Network, "it had been proposed");
        let wallet = payer.wallet.clone();
        let cancel = town.world.spawn(payer.id, async move { wallet.cancel(id).await });
        town.world.run_for(SECOND);
        town.world.heal();
        assert_eq!(town.world.finish(cancel), Ok(false));
        assert_shop_has(&mut town, &[&payer], &shop, 0);
    }
}

#[test]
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

fn cancel(town: &mut Town, holder: &Holder, id: &str) -> bool {
    let (wallet, id) = (holder.wallet.clone(), id.to_owned());
    town.world.block_on(holder.id, async move { wallet.cancel(id).await }).unwrap()
}

fn is_open(look: Look) -> bool {
    !look.may_have_paid() && !look.is_closed()
}

fn look_at(town: &mut Town, holder: &Holder, id: &str) -> Look {
    let (wallet, id) = (holder.wallet.clone(), id.to_owned());
    town.world.block_on(holder.id, async move { wallet.look_at_id(&id).await }).unwrap()
}

#[test]
fn a_cancelled_id_never_pays_unless_its_user_cannot_take_another() {
    let (mut town, [first, second, shop, _]) = scene();
    assert!(!is_paid(&mut town, &first, "rent"));
    let refusal = first.wallet.last_refusal("rent").unwrap();
    assert!(!cancel(&mut town, &first, "rent"));
    assert_eq!(first.wallet.last_refusal("rent"), Ok(None));
    assert!(look_at(&mut town, &second, "rent").is_closed());
    for copy in [&first, &second, &second] {
        let rent = named("rent", &shop, 30);
        assert_eq!(town.send_after(copy, rent.clone(), refusal.clone()), Err(SendError::IdClosed));
        assert_eq!(town.send(copy, rent), Err(SendError::IdClosed));
    }
    let derived = format!("request-{}", "1".repeat(32));
    assert!(!cancel(&mut town, &first, &derived));
    town.send(&first, named(&derived, &shop, 5)).unwrap();
    assert!(cancel(&mut town, &second, &derived));
    assert_shop_has(&mut town, &[&first, &second], &shop, 5);
}

#[test]
fn a_late_request_never_revives_a_refused_id() {
    let (mut town, [first, second, shop, bank]) = scene();
    let rent = named("rent", &shop, 500);
    assert!(town.send(&first, rent.clone()).unwrap_err().is_refusal());
    let old = first.wallet.last_refusal("rent").unwrap();
    assert!(town.send(&first, rent.clone()).unwrap_err().is_refusal());
    town.send(&bank, plain(&first, 1000)).unwrap();
    for (copy, refusal) in [(&first, None), (&second, None), (&first, old.clone()), (&second, old)]
    {
        assert_eq!(town.send_after(copy, rent.clone(), refusal), Err(SendError::Withdrawn));
    }
    assert_shop_has(&mut town, &[&first, &second], &shop, 0);

    let last = second.wallet.last_refusal("rent").unwrap().unwrap();
    let guessed = format!("1{last}");
    let invalid = Err(SendError::Invalid(InvalidPayment::Refusal));
    assert_eq!(town.send_after(&first, rent.clone(), Some(guessed)), invalid);
    assert_eq!(town.send_after(&first, named("other", &shop, 1), Some(last.clone())), invalid);
    town.send_after(&first, rent.clone(), Some(last)).unwrap();
    assert!(town.send_after(&second, rent, None).unwrap().repeated);
    assert_shop_has(&mut town, &[&first, &second], &shop, 500);
}

#[test]
fn a_look_tells_what_an_id_paid_after_a_lost_disk_and_stops_nothing() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.send(&payer, named("rent", &shop, 30)).unwrap();
    town.world.isolate(payer.id);
    ask_and_give_up(&mut town, &payer, named("gas", &shop, 5));
    let (payer, restored) = (restart(&mut town, payer), town.seed_only(1));
    assert_eq!(look_at(&mut town, &restored, "rent").paid(), Some(Amount(30)));
    assert!(is_open(look_at(&mut town, &payer, "gas")));
    town.world.run_for(30 * SECOND);
    assert!(is_open(look_at(&mut town, &restored, "gas")));
    assert_shop_has(&mut town, &[&payer], &shop, 35);
}

#[test]
fn the_last_refused_orders_outlive_a_restart_until_their_ids_are_paid() {
    let (mut town, [payer, _, shop, _]) = scene();
    for number in 0..=MAX_REFUSED_ORDERS {
        town.send(&payer, named(&number.to_string(), &shop, 500)).unwrap_err();
    }
    town.send(&payer, named("2", &shop, 5)).unwrap();
    let refused = restart(&mut town, payer).wallet.refused_orders().unwrap();
    let ids = Vec::from_iter(refused.iter().map(|order| order.id.parse::<usize>().unwrap()));
    assert_eq!(ids, Vec::from_iter((1..=MAX_REFUSED_ORDERS).rev().filter(|id| *id != 2)));
    let (needed, available) = (Amount(500), Amount(100));
    assert_eq!(refused[0].reason, SendError::Insufficient { needed, available });
    assert_eq!(refused[0].first_recipient, named(&refused[0].id, &shop, 500).recipients[0]);
}

#[test]
fn a_cancel_closes_an_id_that_only_begins_like_a_derived_one() {
    let (mut town, [payer, _, shop, _]) = scene();
    let digits = "0123456789abcdef".repeat(2);
    let own = ["payout-1042", "request-7", "ticket:12", &format!("payout-{digits}-march")];
    for id in own {
        assert!(!cancel(&mut town, &payer, id));
        let repeat = town.send(&payer, named(id, &shop, 1));
        assert_eq!(repeat, Err(SendError::IdClosed), "it was left open: {id}");
    }
    let key = thistle_crypto::SecretKey::from_seed(&[1; 32]).public();
    for id in [format!("request-{digits}"), format!("payout-{digits}-12"), format!("ticket:{key}")]
    {
        assert!(!cancel(&mut town, &payer, &id));
        town.send(&payer, named(&id, &shop, 1)).unwrap();
    }
    assert_shop_has(&mut town, &[&payer], &shop, 3);
}

#[test]
fn a_request_that_follows_the_last_refusal_pays_at_a_copy_that_holds_the_refused_order() {
    let (mut town, [first, second, shop, _]) = scene();
    let rent = named("rent", &shop, 30);
    town.world.isolate(second.id);
    ask_and_give_up(&mut town, &second, rent.clone());
    assert!(!is_paid(&mut town, &first, "rent"));
    let second = restart(&mut town, second);
    let answer = town.send_after(&second, rent, first.wallet.last_refusal("rent").unwrap());
    assert!(answer.is_ok(), "it joined the stale order: {answer:?}");
    assert_shop_has(&mut town, &[&first, &second], &shop, 30);
}

#[test]
fn a_refusal_is_not_taken_for_an_equal_one_that_another_copy_logged_earlier() {
    let (mut town, [idle, second, shop, _]) = scene();
    // It still believes that it has the turn, and so proposes for the place that the other has filled.
    town.attach(&idle, "turn", 1);
    town.world.run_for(5 * SECOND);
    assert!(!is_paid(&mut town, &second, "rent"));
    town.world.isolate(second.id);
    ask_and_give_up(&mut town, &second, named("rent", &shop, 30));
    assert!(!is_paid(&mut town, &idle, "rent"));
    town.world.reconnect(second.id);
    assert_shop_has(&mut town, &[&idle, &second], &shop, 0);
}

#[test]
fn an_id_that_no_payment_can_have_is_unpaid_and_stays_out_of_the_log() {
    let (mut town, [payer, ..]) = scene();
    let before = payer.logged();
    for id in [String::new(), "x".repeat(20 << 20)] {
        assert!(!cancel(&mut town, &payer, &id));
    }
    assert!(payer.logged() == before);
}

#[test]
fn a_cancel_that_is_too_late_says_paid_only_once_the_spends_are_saved() {
    let (mut town, [payer, _, shop, _]) = scene();
    let unwritten = crate::freshness::drop_requests(&mut town, &payer, |request| {
        matches!(request, Request::Write { .. })
    });
    ask_and_give_up(&mut town, &payer, named("rent", &shop, 30));
    let (plain, by_name) = (payer.wallet.clone(), payer.wallet.clone());
    let plain = town.world.spawn(payer.id, async move { plain.cancel("rent".into()).await });
    let by_name = town.world.spawn(payer.id, async move { by_name.cancel_by_name("rent").await });
    town.world.run_for(60 * SECOND);
    assert!(!plain.is_finished() && !by_name.is_finished());
    town.world.lift(unwritten);
    assert_eq!(town.world.finish(plain), Ok(true));
    assert_eq!(town.world.finish(by_name), Ok(thistle_wallet::Cancelled::Paid));
}

#[test]
fn a_cancel_reads_no_more_after_many_than_after_few() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, id, rows) = (town.create(1), town.world.add_client(), std::rc::Rc::default());
    town.crash(&payer);
    let disk = Box::new(crate::twins::CountingDisk(payer.disk.clone(), Clone::clone(&rows)));
    let wallet = Wallet::open(town.world.client(id), disk, &seed(1), Config::default()).unwrap();
    let payer = Holder { id, wallet, ..payer };
    let read = Vec::from_iter((0..100).map(|number| {
        town.ask(&payer, async move |it| it.cancel_by_name(&format!("order-{number}")).await)
            .unwrap();
        rows.take()
    }));
    let [early, late] = [&read[5..10], &read[95..]].map(|it| it.iter().sum::<usize>());
    assert!(late < 2 * early, "{early} rows at first, and {late} in the end");
}
