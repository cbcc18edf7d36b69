//! A payment request is paid once under its own id, whichever id has paid it before.

use std::cell::OnceCell;
use std::time::Duration;

use futures_util::future::join;
use thistle_money::Amount;
use thistle_protocol::Request;
use thistle_store::{Store, Table};
use thistle_wallet::payout::{Failure, Leave, Payout};
use thistle_wallet::{Asking, Payment, PaymentUri, SendError};

use crate::copies::kill_after;
use crate::freshness::drop_requests;
use crate::orders::{SECOND, ask_and_give_up, assert_shop_has, scene};
use crate::payouts::{self, TAKE_OVER};
use crate::town::{Holder, Town, named, recipient};

/// Release 0.5.0 kept none.
const REMARKS: Table = Table(113);

/// A request for 10 units, under its own id.
fn request(shop: &Holder, memo: &str) -> Payment {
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
fn a_send_stops_a_waiting_row_that_0_5_0_may_have_read_as_its_request() {
    for case in 0..8 {
        let [is_old, is_elsewhere, has_own_id] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut town, [first, second, shop]) = payouts::scene(1, 7);
        payouts::leave_wages_waiting(&mut town, &first, &shop);
        let mut first = payouts::open(&mut town, first.disk);
        if is_old {
            let batch = first.wallet.orders().unwrap().remove(0).id;
            town.crash(&first);
            first.disk.delete(REMARKS, batch.as_bytes());
            first.disk.sync().unwrap();
            first = payouts::open(&mut town, first.disk);
        }
        let payment = named("wages", &shop, 30);
        let (address, amount) = (shop.wallet.address(), Some(Amount(30)));
        let id = PaymentUri { address, amount, memo: "wages".into(), expires: None }.payment_id();
        let payment = if has_own_id { payment } else { Payment { id, ..payment } };
        let _ = town.send(if is_elsewhere { &second } else { &first }, payment);
        [&first, &shop].into_iter().for_each(|it| _ = town.sync(it));
        match shop.received().len() {
            // This release knows that the row is no request.
            count if !is_old && has_own_id => assert_eq!(count, 2, "a plain row was stopped"),
            count => assert_eq!(count, 1, "it was paid twice, or never: {case}"),
        }
    }
}

/// Books a row with the request "bill". Its batch is asked for `delay_ms` after the `payment`.
fn run_beside(
    town: &mut Town,
    payer: &Holder,
    shop: &Holder,
    payment: Payment,
    delay_ms: u64,
) -> (bool, Option<Failure>) {
    let rows = payouts::rows([(shop.wallet.address(), 10, "bill".to_owned())]);
    let (id, began) = (request(shop, "bill").id.unwrap(), payouts::heard(payer));
    let client = town.world.client(payer.id);
    town.sync(payer);
    town.ask(payer, async move |wallet| {
        let run = Payout::new(&wallet, &rows, Some("march"), Leave::default(), began).unwrap();
        let mut run = run.with_requests([(rows[0].line, id)]);
        let booked = run.book().await.unwrap();
        let pay = async {
            client.sleep(Duration::from_millis(delay_ms)).await;
            run.pay(&booked, || 60 * SECOND, |_| ()).await.unwrap().1
        };
        join(async { wallet.send(payment).await.is_ok() }, pay).await
    })
}

#[test]
fn a_batch_that_is_asked_for_late_does_not_follow_the_payment_of_its_request() {
    for delay_ms in (0..60).step_by(3).chain([100, 200, 400]) {
        let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
        let (is_sent, failure) =
            run_beside(&mut town, &payer, &shop, request(&shop, "bill"), delay_ms);
        [&payer, &shop].into_iter().for_each(|it| _ = town.sync(it));
        assert_eq!(shop.received(), ["bill"], "it was paid twice, or never: {delay_ms}");
        assert_eq!(failure, is_sent.then_some(Failure::Withdrawn));
    }
}

#[test]
fn a_payment_that_is_refused_stops_no_batch_with_its_request() {
    for is_cancelled in [true, false] {
        let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
        let mut payment = named("bill", &shop, 10);
        match is_cancelled {
            true => drop(payouts::cancel(&mut town, &payer, "bill")),
            false => payment.recipients.push(recipient(shop.wallet.address(), 9000, "")),
        }
        let outcome = run_beside(&mut town, &payer, &shop, payment, 0);
        assert_eq!(outcome, (false, None), "it stopped the payout");
    }
}

#[test]
fn nor_is_one_that_another_copy_has_cancelled_taken_for_its_payment() {
    let (mut town, [first, second, shop]) = payouts::scene(1, 7);
    town.world.isolate(first.id);
    ask_and_give_up(&mut town, &first, named("bill", &shop, 10));
    town.crash(&first);
    payouts::cancel(&mut town, &second, "bill");
    let first = payouts::open(&mut town, first.disk);
    let rows = payouts::rows([(shop.wallet.address(), 10, "bill".to_owned())]);
    let (id, began) = (request(&shop, "bill").id.unwrap(), payouts::heard(&first));
    let vetted = town.ask(&first, async move |wallet| {
        let run = Payout::new(&wallet, &rows, Some("march"), Leave::default(), began).unwrap();
        run.with_requests([(rows[0].line, id)]).vet().await
    });
    assert_eq!(vetted, Ok(()), "it is called paid");
}

#[test]
fn nor_do_its_ceaseless_repeats_hold_the_batch_up() {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    payouts::cancel(&mut town, &payer, "bill");
    let rows = payouts::rows([(shop.wallet.address(), 10, "bill".to_owned())]);
    let (id, began) = (request(&shop, "bill").id.unwrap(), payouts::heard(&payer));
    let payment = named("bill", &shop, 10);
    town.sync(&payer);
    let is_paid_first = town.ask(&payer, async move |wallet| {
        let run = Payout::new(&wallet, &rows, Some("march"), Leave::default(), began).unwrap();
        let mut run = run.with_requests([(rows[0].line, id)]);
        let booked = run.book().await.unwrap();
        let repeat = async {
            for _ in 0..200 {
                wallet.send(payment.clone()).await.unwrap_err();
            }
            wallet.is_id_taken(booked.ids().next().unwrap()).unwrap()
        };
        join(repeat, run.pay(&booked, || 60 * SECOND, |_| ())).await.0
    });
    assert!(is_paid_first, "the batch starves");
}

#[test]
fn a_request_that_is_sent_before_last_months_batch_has_ended_counts_as_sent_since() {
    let (mut town, [first, second, shop]) = payouts::scene(1, 7);
    let month = |copy: &Holder, name: &'static str| {
        let rows = payouts::rows([(shop.wallet.address(), 10, "rent".to_owned())]);
        let requests = [(rows[0].line, request(&shop, "rent").id.unwrap())];
        let (wallet, began) = (copy.wallet.clone(), payouts::heard(copy));
        async move {
            let run = Payout::new(&wallet, &rows, Some(name), Leave::default(), began);
            let mut run = run.unwrap().with_requests(requests);
            if let Ok(booked) = run.book().await {
                run.pay(&booked, || 60 * SECOND, |_| ()).await.unwrap();
            }
        }
    };
    let is_write = |it: &Request| matches!(it, Request::Write { .. });
    drop_requests(&mut town, &first, is_write);
    drop(town.world.spawn(first.id, month(&first, "2027-03")));
    town.world.run_for(5 * SECOND);
    town.crash(&first);
    // The first spend that it writes is the batch's.
    let batch = OnceCell::new();
    let slow = drop_requests(
        &mut town,
        &second,
        move |it| matches!(it, Request::Write { spend, .. } if *batch.get_or_init(|| spend.clone()) == *spend),
    );
    town.read_archive(&second).unwrap();
    town.world.run_for(5 * SECOND);
    town.send(&second, named("rent", &shop, 10)).unwrap();
    town.world.lift(slow);
    let first = payouts::open(&mut town, first.disk.clone());
    for copy in [&first, &second] {
        town.sync(copy);
        town.world.block_on(copy.id, month(copy, "2027-04"));
    }
    town.sync(&shop);
    assert!(shop.received().len() < 3, "two months have cost three rents");
    assert_eq!(shop.received(), ["rent"; 2]);
}

/// Pays a payout of one row, which may be the request "rent". Returns whether it was booked.
fn pay_rent(
    town: &mut Town,
    [copy, shop]: [&Holder; 2],
    name: &'static str,
    is_request: bool,
    leave: Leave,
) -> bool {
    let rows = payouts::rows([(shop.wallet.address(), 10, "rent".to_owned())]);
    let requests = is_request.then(|| (rows[0].line, request(shop, "rent").id.unwrap()));
    town.sync(copy);
    let began = payouts::heard(copy);
    town.ask(copy, async move |wallet| {
        let mut run =
            Payout::new(&wallet, &rows, Some(name), leave, began).unwrap().with_requests(requests);
        let Ok(booked) = run.book().await else { return false };
        run.pay(&booked, || 60 * SECOND, |_| ()).await.is_ok()
    })
}

#[test]
fn a_copy_that_was_idle_knows_that_a_request_was_sent_before_last_months_payout() {
    // No payment waits for another's change.
    let mut town = Town::new(1, 7, &[(1, 10); 4]);
    let (first, idle, shop) = (town.create(1), town.restore(1), town.create(2));
    assert!(pay_rent(&mut town, [&first, &shop], "2027-01", true, Leave::default()));
    town.send(&first, named("rent", &shop, 10)).unwrap();
    let (rows, began) =
        (payouts::rows([(shop.wallet.address(), 7, "pay".into())]), payouts::heard(&first));
    town.ask(&first, async move |it| {
        payouts::run(it, rows, "2027-02".into(), Leave::default(), began).await
    })
    .unwrap();
    town.sync(&first);
    assert!(
        pay_rent(&mut town, [&idle, &shop], "2027-03", true, Leave::default()),
        "it is refused"
    );
}

/// Books the row "rent", as a request with this memo.
fn book_rent(town: &mut Town, payer: &Holder, shop: &Holder, memo: &str) {
    let rows = payouts::rows([(shop.wallet.address(), 10, "rent".to_owned())]);
    let (requests, began) =
        ([(rows[0].line, request(shop, memo).id.unwrap())], payouts::heard(payer));
    town.ask(payer, async move |wallet| {
        let run = Payout::new(&wallet, &rows, Some("2027-03"), Leave::default(), began);
        run.unwrap().with_requests(requests).book().await.map(drop).unwrap();
    });
}

fn cancel_rent(town: &mut Town, payer: &Holder, shop: &Holder, memo: &str) {
    book_rent(town, payer, shop, memo);
    payouts::cancel(town, payer, "2027-03");
}

#[test]
fn a_takeover_knows_a_request_that_it_gives_as_a_plain_row() {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    cancel_rent(&mut town, &payer, &shop, "rent");
    town.send(&payer, request(&shop, "rent")).unwrap();
    pay_rent(&mut town, [&payer, &shop], "2027-03-fix", false, TAKE_OVER);
    town.sync(&shop);
    assert_eq!(shop.received(), ["rent"], "it was paid twice");
}

#[test]
fn nor_does_a_copy_that_never_ran_the_first_file_pay_it_again() {
    for (memo, id) in [("rent", None), ("", None), ("rent", Some("own")), ("", Some("own"))] {
        let (mut town, [first, second, shop]) = payouts::scene(1, 7);
        cancel_rent(&mut town, &first, &shop, memo);
        let payment = request(&shop, memo);
        town.send(&first, Payment { id: id.map(str::to_owned).or(payment.id), ..payment }).unwrap();
        pay_rent(&mut town, [&second, &shop], "2027-03-fix", false, TAKE_OVER);
        town.sync(&shop);
        assert_eq!(shop.received(), [memo], "it was paid twice");
        let again = Leave { again: true, ..TAKE_OVER };
        assert!(pay_rent(&mut town, [&second, &shop], "2027-03-fix", false, again));
    }
}

#[test]
fn nor_if_the_request_is_paid_once_the_takeover_is_booked() {
    let (mut town, [first, second, shop]) = payouts::scene(1, 7);
    cancel_rent(&mut town, &first, &shop, "rent");
    town.sync(&second);
    let rows = payouts::rows([(shop.wallet.address(), 10, "rent".to_owned())]);
    let (payment, began) = (request(&shop, "rent"), payouts::heard(&second));
    town.ask(&second, async move |wallet| {
        let mut run = Payout::new(&wallet, &rows, Some("2027-03-fix"), TAKE_OVER, began).unwrap();
        let booked = run.book().await.unwrap();
        wallet.send(payment).await.unwrap();
        run.pay(&booked, || 60 * SECOND, |_| ()).await.unwrap();
    });
    pay_rent(&mut town, [&second, &shop], "2027-03-fix", false, TAKE_OVER);
    town.sync(&shop);
    assert_eq!(shop.received(), ["rent"], "it was paid twice");
}

#[test]
fn a_takeover_says_that_a_plain_row_only_may_be_a_paid_request() {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    cancel_rent(&mut town, &payer, &shop, "");
    town.send(&payer, request(&shop, "")).unwrap();
    let rows = payouts::rows([(shop.wallet.address(), 10, "April".to_owned())]);
    let run =
        payouts::run(payer.wallet.clone(), rows, "rest".into(), TAKE_OVER, payouts::heard(&payer));
    let refusal = town.world.block_on(payer.id, run).unwrap_err().to_string();
    assert!(
        refusal.contains("may pay a request") && refusal.contains("it may be a request"),
        "{refusal}"
    );
}

/// A payout's request is sent, and the payout is then repeated with a plain row.
fn repeat_from_a_listing(is_cancelled: bool, is_elsewhere: bool) {
    let (mut town, [first, second, shop]) = payouts::scene(1, 7);
    book_rent(&mut town, &first, &shop, "rent");
    if is_cancelled {
        payouts::cancel(&mut town, &first, "2027-03");
    }
    town.send(&first, request(&shop, "rent")).unwrap();
    let copy = if is_elsewhere { &second } else { &first };
    for _ in 0..2 {
        pay_rent(&mut town, [copy, &shop], "2027-03", false, Leave::default());
    }
    town.sync(&shop);
    assert_eq!(shop.received(), ["rent"], "it was paid twice");
}

#[test]
fn a_repeat_pays_no_sent_request_that_it_gives_as_a_plain_row() {
    for (is_cancelled, is_elsewhere) in [(true, false), (false, false), (true, true)] {
        repeat_from_a_listing(is_cancelled, is_elsewhere);
    }
}

#[test]
#[should_panic(expected = "it was paid twice")] // Known bug: repeat-from-a-listing-pays-a-request-again
fn nor_with_no_cancel_at_a_copy_that_never_ran_the_first_file() {
    repeat_from_a_listing(false, true);
}

#[test]
fn nor_does_the_takeover_of_a_payout_that_was_never_booked() {
    take_over_unbooked_rent(request);
}

#[test]
#[should_panic(expected = "it was paid twice")] // Known bug: takeover-of-an-unbooked-payout-pays-a-request-again
fn nor_if_its_request_was_sent_under_another_id() {
    take_over_unbooked_rent(|shop, memo| named(memo, shop, 10));
}

#[test]
#[should_panic(expected = "it is refused")] // Known bug: cancelled-single-payment-blocks-a-payout
fn the_cancel_of_a_single_payment_puts_no_row_in_doubt() {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    town.send(&payer, request(&shop, "rent")).unwrap();
    payouts::cancel(&mut town, &payer, "water-2027-03");
    assert!(pay_rent(&mut town, [&payer, &shop], "2027-03", false, TAKE_OVER), "it is refused");
}

fn take_over_unbooked_rent(payment: fn(&Holder, &str) -> Payment) {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    payouts::cancel(&mut town, &payer, "2027-03");
    town.send(&payer, payment(&shop, "rent")).unwrap();
    pay_rent(&mut town, [&payer, &shop], "2027-03-fix", false, TAKE_OVER);
    town.sync(&shop);
    assert_eq!(shop.received(), ["rent"], "it was paid twice");
}

#[test]
#[should_panic(expected = "it is refused")] // Known bug: plain-payroll-is-refused-after-a-cancel
fn a_cancelled_payout_of_plain_rows_goes_on_beside_an_earlier_equal_payment() {
    repeat_wages_after_a_payment("February");
}

#[test]
#[should_panic(expected = "it is refused")] // Known bug: plain-payroll-is-refused-after-a-cancel
fn and_beside_one_with_no_memo() {
    repeat_wages_after_a_payment("");
}

#[test]
fn a_request_that_this_copy_knows_to_have_no_memo_is_paid_by_any() {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    cancel_rent(&mut town, &payer, &shop, "");
    town.send(&payer, named("urgent", &shop, 10)).unwrap();
    assert!(!pay_rent(&mut town, [&payer, &shop], "2027-03-fix", false, TAKE_OVER));
}

#[test]
fn and_so_is_one_that_another_copy_knows() {
    let (mut town, [first, second, shop]) = payouts::scene(1, 7);
    cancel_rent(&mut town, &first, &shop, "");
    town.send(&first, named("urgent", &shop, 10)).unwrap();
    let is_paid = pay_rent(&mut town, [&second, &shop], "2027-03-fix", false, TAKE_OVER);
    assert!(!is_paid, "it was paid twice");
}

#[test]
fn a_run_that_is_killed_at_its_booking_has_noted_its_requests() {
    let has_ended = (0..400).step_by(3).any(|messages| {
        let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
        town.sync(&payer);
        let rows = payouts::rows([(shop.wallet.address(), 10, "rent".to_owned())]);
        let requests = [(rows[0].line, request(&shop, "rent").id.unwrap())];
        let (wallet, began) = (payer.wallet.clone(), payouts::heard(&payer));
        let was_cut = kill_after(&mut town, &payer, messages, |it| {
            it.world.spawn(payer.id, async move {
                let run = Payout::new(&wallet, &rows, Some("2027-03"), Leave::default(), began);
                run.unwrap().with_requests(requests).book().await.is_ok()
            })
        });
        let payer = payouts::open(&mut town, payer.disk.clone());
        town.read_archive(&payer).unwrap();
        let is_booked = !pay_tip(&mut town, &payer, &shop);
        town.send(&payer, request(&shop, "rent")).unwrap();
        let is_paid = pay_rent(&mut town, [&payer, &shop], "2027-03", false, Leave::default());
        assert!(!(is_booked && is_paid), "it was paid twice: {messages}");
        !was_cut
    });
    assert!(has_ended);
}

/// Whether another payout may pay the shop, which it may not while one is unfinished.
fn pay_tip(town: &mut Town, payer: &Holder, shop: &Holder) -> bool {
    let rows = payouts::rows([(shop.wallet.address(), 1, "tip".to_owned())]);
    let began = payouts::heard(payer);
    let run = payouts::run(payer.wallet.clone(), rows, "tip".into(), Leave::default(), began);
    town.world.block_on(payer.id, run).is_ok()
}

fn repeat_wages_after_a_payment(memo: &str) {
    let (mut town, [payer, _, shop]) = payouts::scene(1, 7);
    let mut payment = named("by hand", &shop, 30);
    payment.recipients[0].memo = memo.to_owned();
    town.send(&payer, payment).unwrap();
    payouts::leave_wages_waiting(&mut town, &payer, &shop);
    let payer = payouts::open(&mut town, payer.disk);
    payouts::cancel(&mut town, &payer, "wages");
    let (rows, began) =
        (payouts::rows([(shop.wallet.address(), 30, "wages".into())]), payouts::heard(&payer));
    let run = payouts::run(payer.wallet.clone(), rows, "wages".into(), Leave::default(), began);
    town.world.block_on(payer.id, run).expect("it is refused");
}

#[test]
fn a_plain_row_that_replaces_none_is_paid_and_repeated_beside_an_equal_payment() {
    for leave in [Leave::default(), TAKE_OVER] {
        let (mut town, [first, second, shop]) = payouts::scene(1, 7);
        town.send(&first, named("rent", &shop, 10)).unwrap();
        let (rows, began) =
            (payouts::rows([(shop.wallet.address(), 10, "rent".into())]), payouts::heard(&first));
        town.ask(&first, async move |wallet| {
            let mut run = Payout::new(&wallet, &rows, Some("2027-03"), leave, began).unwrap();
            run.book().await.map(drop).unwrap();
        });
        assert!(pay_rent(&mut town, [&second, &shop], "2027-03", false, leave), "it is refused");
    }
}

#[test]
fn a_takeover_pays_a_plain_row_beside_payments_that_are_not_its_own() {
    let (mut town, [first, second, shop]) = payouts::scene(1, 7);
    town.send(&first, named("rent", &shop, 10)).unwrap();
    assert!(pay_rent(&mut town, [&first, &shop], "2027-02", false, Leave::default()));
    cancel_rent(&mut town, &first, &shop, "rent");
    town.send(&first, named("tip", &shop, 9)).unwrap();
    town.send(&first, request(&shop, "water")).unwrap();
    assert!(
        pay_rent(&mut town, [&second, &shop], "2027-03-fix", false, TAKE_OVER),
        "it is refused"
    );
    town.sync(&shop);
    assert_eq!(shop.received().len(), 5);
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
