//! A payment request is paid once under its own id, whichever id has paid it before.

use thistle_money::Amount;
use thistle_store::{Store, Table};
use thistle_wallet::{Asking, Cancelled, Counted, Outcome, Payment, PaymentUri, SendError};

use crate::copies::kill_after;
use crate::orders::{SECOND, ask_and_give_up, assert_shop_has, scene};
use crate::payouts;
use crate::town::{Holder, Town, named, recipient};

/// Release 0.5.0 kept none.
const REMARKS: Table = Table(113);

/// A request for 10 units, under its own id.
pub fn request(shop: &Holder, memo: &str) -> Payment {
    let (address, amount) = (shop.wallet.address(), Some(Amount(10)));
    let id = PaymentUri { address, amount, memo: memo.into(), expires: None }.payment_id();
    Payment { id, recipients: vec![recipient(address, 10, memo)] }
}

#[test]
fn a_request_that_another_id_has_paid_is_refused_at_every_copy() {
    for other_rows in [0, 3] {
        let (mut town, [first, stale, shop, _]) = scene();
        // It believes that it still has the turn.
        town.attach(&stale, "turn", 1);
        town.world.run_for(5 * SECOND);
        let mut earlier = named("bill", &shop, 10);
        earlier.recipients.splice(0..0, vec![recipient(shop.wallet.address(), 1, ""); other_rows]);
        town.send(&first, earlier).unwrap();
        let restored = town.seed_only(1);
        for copy in [&stale, &first, &restored, &first] {
            let refusal = town.send(copy, request(&shop, "bill")).expect_err("it was paid again");
            assert!(refusal.is_refusal() && refusal.to_string().contains("already been paid"));
        }
        town.send(&first, request(&shop, "another bill")).unwrap();
        town.send(&first, Payment { id: Some("again".into()), ..request(&shop, "bill") }).unwrap();
        assert_shop_has(&mut town, &[&first, &stale], &shop, 30 + other_rows as u64);
    }
}

#[test]
fn a_copy_that_has_lost_its_turn_takes_back_a_proposal_whose_coin_is_still_free() {
    let mut town = crate::town::Town::new(1, 7, &[(1, 10), (1, 100)]);
    let (first, stale, shop) = (town.create(1), town.restore(1), town.create(2));
    town.attach(&stale, "turn", 1);
    town.world.run_for(SECOND);
    let mut earlier = named("bill", &shop, 10);
    earlier.recipients.push(recipient(shop.wallet.address(), 50, ""));
    town.send(&first, earlier).unwrap();
    town.send(&stale, request(&shop, "bill")).expect_err("it was paid again");
    assert_shop_has(&mut town, &[&first, &stale], &shop, 60);
}

#[test]
fn a_request_waits_for_an_equal_order_and_pays_only_if_that_does_not() {
    for (beside, paid) in [(1, 11), (5000, 10)] {
        let (mut town, [payer, _, shop, _]) = scene();
        let mut earlier = named("bill", &shop, 10);
        earlier.recipients.push(recipient(shop.wallet.address(), beside, ""));
        town.world.isolate(payer.id);
        ask_and_give_up(&mut town, &payer, earlier);
        let payer = town.run_again(&payer);
        let answer = town.send(&payer, request(&shop, "bill"));
        assert_eq!(answer.is_ok(), paid == 10, "it was paid again, or not at all");
        assert_shop_has(&mut town, &[&payer], &shop, paid);
    }
}

#[test]
fn a_request_with_no_memo_may_have_been_paid_with_any_but_not_as_another_request() {
    for is_other_request in [true, false] {
        let (mut town, [payer, _, shop, _]) = scene();
        let earlier = if is_other_request { request(&shop, "a") } else { named("a", &shop, 10) };
        town.send(&payer, earlier).unwrap();
        let answer = town.send(&payer, request(&shop, ""));
        assert_eq!(answer.is_ok(), is_other_request, "it was paid again, or not at all");
    }
}

#[test]
fn nobody_is_told_to_ask_for_a_new_request_if_another_id_has_paid_the_expired_one() {
    let (mut town, [first, second, shop, _]) = scene();
    town.send(&first, named("bill", &shop, 10)).unwrap();
    let (bill, late) = (request(&shop, "bill"), Asking { has_expired: true, ..Asking::default() });
    let answer = town.ask(&second, async |wallet| wallet.send_chosen(bill, late).await);
    assert_eq!(answer, Err(SendError::RequestPaid));
}

#[test]
fn a_copy_that_has_lost_its_turn_pays_no_request_that_a_killed_one_has_begun_to_pay() {
    let has_ended = (0..200).any(|messages| {
        let mut town = crate::town::Town::new(1, 7, &[(1, 10), (1, 100)]);
        let (first, stale, shop) = (town.create(1), town.restore(1), town.create(2));
        town.attach(&stale, "turn", 1);
        town.world.run_for(SECOND);
        let mut earlier = named("bill", &shop, 10);
        earlier.recipients.push(recipient(shop.wallet.address(), 50, ""));
        let was_cut = kill_after(&mut town, &first, messages, |it| it.start(&first, earlier));
        town.world.run_for(SECOND);
        let is_paid = town.send(&stale, request(&shop, "bill")).is_ok();
        town.sync(&stale);
        let is_paid_before = stale.wallet.is_id_taken("bill").unwrap();
        assert_ne!(is_paid, is_paid_before, "it was paid again, or not at all: {messages}");
        !was_cut
    });
    assert!(has_ended);
}

#[test]
fn a_view_key_shows_a_request_as_paid_once_its_maker_does_wherever_the_payer_is_killed() {
    for funds in [100, 5] {
        let has_ended = (0..400).step_by(3).any(|messages| {
            let mut town = crate::town::Town::new(1, 7, &[(1, funds)]);
            let (payer, shop) = (town.create(1), town.create(2));
            let was_cut = kill_after(&mut town, &payer, messages, |it| {
                it.start(&payer, request(&shop, "bill"))
            });
            town.world.run_for(SECOND);
            let watcher = crate::restoring::watch_only(&mut town, 1);
            [&shop, &watcher].into_iter().for_each(|it| _ = town.sync(it));
            assert!(watcher.balance().complete && town.read_archive(&watcher).is_ok());
            assert!(watcher.history().len() > shop.history().len(), "it lacks the send");
            !was_cut
        });
        assert!(has_ended);
    }
}

#[test]
#[should_panic(expected = "it passes for a sweep")] // Known bug: send-all-repeats-a-payment-of-the-library
fn an_amount_that_0_5_0_paid_is_not_taken_for_all() {
    let (mut town, [mut payer, _, shop]) = payouts::scene(1, 7);
    town.send(&payer, named("part", &shop, 5)).unwrap();
    town.crash(&payer);
    payer.disk.delete(REMARKS, b"part");
    payer.disk.sync().unwrap();
    let payer = payouts::open(&mut town, payer.disk);
    assert_eq!(payer.wallet.swept_by("part"), Ok(None), "it passes for a sweep");
}

/// Pays the request for a bill's rest under the id that this copy gives it.
fn pay_rest(
    town: &mut Town,
    copy: &Holder,
    shop: &Holder,
    counted: &Counted,
) -> Result<bool, SendError> {
    let (address, amount) = (shop.wallet.address(), Some(Amount(10)));
    let (uri, known) =
        (PaymentUri { address, amount, memo: "bill".into(), expires: None }, counted.clone());
    let id = town.ask(copy, async move |it| it.request_id(&uri, &known).await).unwrap();
    pay_counting(town, copy, Payment { id, ..request(shop, "bill") }, counted)
}

/// Says whether it had been paid before.
fn pay_counting(
    town: &mut Town,
    copy: &Holder,
    payment: Payment,
    counted: &Counted,
) -> Result<bool, SendError> {
    let asking = Asking { counted: counted.clone(), ..Asking::default() };
    town.ask(copy, async move |it| it.send_chosen(payment, asking).await).map(|it| it.repeated)
}

fn later(shop: &Holder, number: u32) -> Payment {
    let first = request(shop, "bill");
    Payment { id: first.id.as_ref().map(|it| PaymentUri::later_id(it, number)), ..first }
}

#[test]
fn the_rest_of_a_bill_is_paid_once_after_an_equal_part_under_the_requests_id() {
    let (mut town, [first, stale, shop, _]) = scene();
    let town = &mut town;
    let part = town.send(&first, request(&shop, "bill")).unwrap().outputs[0].key;
    let counted = Counted::new([part]);
    let answer = pay_counting(town, &first, request(&shop, "bill"), &counted);
    assert_eq!(answer, Err(SendError::PartPaid), "the rest is called paid");
    let cancelled = later(&shop, 2).id.unwrap();
    assert_eq!(town.ask(&first, async |it| it.cancel(cancelled).await), Ok(false));
    assert_eq!(pay_rest(town, &stale, &shop, &counted), Ok(false));
    let restored = town.seed_only(1);
    for copy in [&first, &stale, &restored] {
        assert_eq!(pay_rest(town, copy, &shop, &counted), Ok(true));
    }
    let answer = pay_counting(town, &first, request(&shop, "bill"), &counted);
    assert_eq!(answer, Err(SendError::RequestPaid));
    assert_shop_has(town, &[&first, &stale], &shop, 20);
}

#[test]
fn the_rest_of_a_bill_that_another_id_has_paid_is_refused_under_every_id_of_its_request() {
    let (mut town, [first, stale, shop, _]) = scene();
    let town = &mut town;
    let counted = Counted::new([town.send(&first, request(&shop, "bill")).unwrap().outputs[0].key]);
    town.send(&first, named("bill", &shop, 10)).unwrap();
    let answers = [
        pay_rest(town, &stale, &shop, &counted),
        pay_counting(town, &first, later(&shop, 2), &counted),
    ];
    assert_eq!(answers, [const { Err(SendError::RequestPaid) }; 2], "it was paid again");
    assert_shop_has(town, &[&first, &stale], &shop, 20);
}

#[test]
fn neither_a_look_nor_a_cancel_denies_a_request_that_another_id_has_paid() {
    let (mut town, [first, stale, shop, _]) = scene();
    town.send(&first, named("bill", &shop, 10)).unwrap();
    for (memo, outcome, cancelled) in [
        ("bill", Err(SendError::RequestPaid), Cancelled::RequestPaid),
        ("other", Ok(Outcome::NotYet { refusal: None }), Cancelled::Unpaid { batches: 0 }),
    ] {
        let id = request(&shop, memo).id.unwrap();
        let answers = town.ask(&stale, async move |it| {
            (it.outcome(&id, 30 * SECOND).await, it.cancel_by_name(&id).await.unwrap())
        });
        assert_eq!(answers, (outcome, cancelled));
    }
}
