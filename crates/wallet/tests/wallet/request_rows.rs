//! A request is paid once, by a payout's row or by itself.

use std::cell::OnceCell;
use std::time::Duration;

use futures_util::future::join;
use thistle_protocol::Request;
use thistle_wallet::payout::{self, Aim, Objection, Payout, PayoutError, Row};
use thistle_wallet::{Clock, Config, Payment, SendError};

use crate::copies::kill_after;
use crate::freshness::drop_requests;
use crate::orders::{SECOND, ask_and_give_up};
use crate::payouts::{
    PATIENCE, book, cancel, command, end, heard, leave_wages_waiting, open, pay, rows, run, scene,
    wages,
};
use crate::requests::request;
use crate::town::{Holder, Town, named, recipient};

const MARCH: &str = "2027-03";

/// The row "rent", with no request.
fn plain(shop: &Holder) -> Vec<Row> {
    rows([(shop.wallet.address(), 10, "rent".to_owned())])
}

/// The same row as a request, which has this memo or leaves it to its payer.
fn rent(shop: &Holder, memo: &str) -> Vec<Row> {
    let request = payout::Request { has_amount: true, has_memo: !memo.is_empty(), expires: None };
    plain(shop).into_iter().map(|row| Row { request: Some(request), ..row }).collect()
}

fn received(town: &mut Town, shop: &Holder) -> Vec<String> {
    town.sync(shop);
    shop.received()
}

/// Has the `payment` asked for `delay_ms` after a run of the request "rent" began, or before it if that is
/// negative. Says which of the two paid.
fn run_beside(
    town: &mut Town,
    [payer, sender, shop]: [&Holder; 3],
    payment: Payment,
    delay_ms: i64,
) -> [bool; 2] {
    let wait = |copy: &Holder, ms: i64| {
        town.world.client(copy.id).sleep(Duration::from_millis(ms.max(0) as u64))
    };
    let (run_is_due, send_is_due, wallet) =
        (wait(payer, -delay_ms), wait(sender, delay_ms), sender.wallet.clone());
    let paying = run(payer.wallet.clone(), rent(shop, "rent"), MARCH.into(), heard(payer));
    let paying = town.world.spawn(payer.id, async move {
        run_is_due.await;
        paying.await.is_ok_and(|(_, failure)| failure.is_none())
    });
    let sending = town.world.spawn(sender.id, async move {
        send_is_due.await;
        wallet.send(payment).await.is_ok()
    });
    [town.world.finish(paying), town.world.finish(sending)]
}

#[test]
fn a_row_and_a_send_of_its_request_pay_it_once_however_they_meet() {
    let mut winners = Vec::new();
    for (delay_ms, is_elsewhere) in
        (-200..2400).step_by(40).flat_map(|ms| [(ms, false), (ms, true)])
    {
        let (mut town, [payer, other, shop]) = scene(1, 7);
        let copies = [&payer, if is_elsewhere { &other } else { &payer }, &shop];
        let [has_row, is_sent] = run_beside(&mut town, copies, request(&shop, "rent"), delay_ms);
        town.sync(&payer);
        assert_eq!(received(&mut town, &shop), ["rent"], "it was paid twice, or never: {delay_ms}");
        assert_ne!(has_row, is_sent, "{delay_ms}");
        winners.push(is_sent);
    }
    assert!(winners.contains(&true) && winners.contains(&false));
}

#[test]
fn a_payment_that_is_refused_stops_no_row_with_its_request() {
    for is_cancelled in [true, false] {
        let (mut town, [payer, _, shop]) = scene(1, 7);
        let mut payment = named("rent", &shop, 10);
        match is_cancelled {
            true => drop(cancel(&mut town, &payer, "rent")),
            false => payment.recipients.push(recipient(shop.wallet.address(), 9000, "")),
        }
        book(&mut town, &payer, &rent(&shop, "rent"), MARCH, Aim::Pay).unwrap();
        assert_eq!(run_beside(&mut town, [&payer, &payer, &shop], payment, 0), [true, false]);
    }
}

#[test]
fn a_payment_that_another_copy_has_cancelled_has_paid_no_request() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    town.world.isolate(first.id);
    ask_and_give_up(&mut town, &first, named("rent", &shop, 10));
    town.crash(&first);
    let first = open(&mut town, first.disk);
    assert!(book(&mut town, &first, &rent(&shop, "rent"), MARCH, Aim::Pay).is_err());
    cancel(&mut town, &second, "rent");
    book(&mut town, &first, &rent(&shop, "rent"), MARCH, Aim::Pay).expect("it is called paid");
}

#[test]
fn ceaseless_repeats_of_a_refused_payment_hold_no_row_up() {
    let (mut town, [payer, _, shop]) = scene(1, 7);
    cancel(&mut town, &payer, "rent");
    let (rows, began, payment) = (rent(&shop, "rent"), heard(&payer), named("rent", &shop, 10));
    let paid = town.ask(&payer, async move |wallet| {
        let mut run = Payout::new(&wallet, Some(&rows), Some(MARCH), began).unwrap();
        let booked = run.book(Aim::Pay, || PATIENCE).await.unwrap();
        let repeat = async {
            for _ in 0..200 {
                wallet.send(payment.clone()).await.unwrap_err();
            }
            wallet.paid_batches(MARCH)
        };
        join(repeat, run.pay(&booked, || PATIENCE, |_| ())).await.0
    });
    assert_eq!(paid, Ok((1, 1)), "the batch starves");
}

#[test]
fn a_request_that_is_sent_before_last_months_batch_has_ended_counts_as_sent_since() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    drop_requests(&mut town, &first, |it| matches!(it, Request::Write { .. }));
    let march = run(first.wallet.clone(), rent(&shop, "rent"), MARCH.into(), heard(&first));
    drop(town.world.spawn(first.id, march));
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
    let first = open(&mut town, first.disk.clone());
    for copy in [&first, &second] {
        town.sync(copy);
        pay(&mut town, copy, &rent(&shop, "rent"), "2027-04")
            .expect_err("two months have cost three rents");
    }
    assert_eq!(received(&mut town, &shop), ["rent"; 2]);
}

#[test]
fn a_copy_that_was_idle_knows_that_a_request_was_sent_before_last_months_payout() {
    // No payment waits for another's change.
    let mut town = Town::new(1, 7, &[(1, 10); 4]);
    let (first, idle, shop) = (town.create(1), town.restore(1), town.create(2));
    pay(&mut town, &first, &rent(&shop, "rent"), "2027-01").unwrap();
    town.send(&first, named("rent", &shop, 10)).unwrap();
    pay(&mut town, &first, &rows([(shop.wallet.address(), 7, "pay".into())]), "2027-02").unwrap();
    town.sync(&first);
    pay(&mut town, &idle, &rent(&shop, "rent"), MARCH).expect("it is refused");
}

#[test]
fn no_copy_sends_a_request_that_an_unpaid_row_has_and_a_plain_row_keeps_it() {
    for case in 0..16 {
        let [is_cancelled, is_elsewhere, has_own_id, has_memo] =
            [1, 2, 4, 8].map(|bit| case & bit > 0);
        let (mut town, [first, second, shop]) = scene(1, 7);
        let (memo, copy) =
            (if has_memo { "rent" } else { "" }, if is_elsewhere { &second } else { &first });
        book(&mut town, &first, &rent(&shop, memo), MARCH, Aim::Pay).unwrap();
        if is_cancelled {
            cancel(&mut town, &first, MARCH);
        }
        let own = named(if has_memo { "rent" } else { "urgent" }, &shop, 10);
        let payment = if has_own_id { own } else { request(&shop, memo) };
        assert_eq!(town.send(copy, payment.clone()), Err(SendError::Reserved), "{case}");
        assert_eq!(town.send(copy, Payment { id: None, ..payment }), Err(SendError::Reserved));
        assert!(pay(&mut town, copy, &plain(&shop), "2027-03-fix").is_err());
        let (results, failure) = pay(&mut town, copy, &plain(&shop), MARCH).unwrap();
        assert_eq!((results.rows[0].request, failure), (rent(&shop, memo)[0].request, None));
        assert_eq!(town.send(&first, request(&shop, memo)), Err(SendError::RequestPaid));
        assert_eq!(received(&mut town, &shop), ["rent"], "it was paid twice: {case}");
    }
}

#[test]
fn no_copy_sends_a_request_that_a_plain_row_of_an_unfinished_payout_would_pay() {
    for (memo, is_elsewhere) in [("rent", false), ("rent", true), ("", true)] {
        let (mut town, [payer, other, shop]) = scene(1, 7);
        book(&mut town, &payer, &plain(&shop), MARCH, Aim::Pay).unwrap();
        let sender = if is_elsewhere { &other } else { &payer };
        let mut send = |payment| town.ask(sender, async move |it| it.send(payment).await.map(drop));
        assert_eq!(send(request(&shop, memo)), Err(SendError::Reserved));
        assert_eq!(send(request(&shop, "water")), Ok(()));
        assert_eq!(pay(&mut town, &payer, &plain(&shop), MARCH).unwrap().1, None);
        let mut memos = received(&mut town, &shop);
        memos.sort();
        assert_eq!(memos, ["rent", "water"]);
    }
}

#[test]
fn a_request_that_was_dropped_and_sent_comes_back_only_with_leave() {
    for case in 0..8 {
        let [has_own_id, has_memo, is_plain] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut town, [first, second, shop]) = scene(1, 7);
        let memo = if has_memo { "rent" } else { "" };
        book(&mut town, &first, &rent(&shop, memo), MARCH, Aim::Pay).unwrap();
        assert_eq!(end(&mut town, &first, MARCH).dropped, 1);
        let payment = request(&shop, memo);
        town.send(
            &first,
            Payment { id: has_own_id.then(|| "own".into()).or(payment.id), ..payment },
        )
        .unwrap();
        let file = if is_plain { plain(&shop) } else { rent(&shop, memo) };
        assert!(pay(&mut town, &second, &file, MARCH).is_err());
        assert!(book(&mut town, &second, &file, MARCH, Aim::Amend).is_err(), "{case}");
        assert!(
            pay(&mut town, &second, &file, "2027-03-fix").is_err(),
            "it was paid twice: {case}"
        );
        assert_eq!(received(&mut town, &shop), [memo]);
        let again = command(&mut town, &second, &file, "2027-03-fix", (Aim::Pay, true));
        assert_eq!(again.unwrap().1, None);
    }
}

#[test]
fn a_payout_that_was_cancelled_unbooked_pays_no_plain_row_that_was_sent_since() {
    for payment in [request, |shop: &Holder, memo: &str| named(memo, shop, 10)] {
        let (mut town, [payer, other, shop]) = scene(1, 7);
        cancel(&mut town, &payer, MARCH);
        town.send(&payer, payment(&shop, "rent")).unwrap();
        for copy in [&payer, &other, &other] {
            let refusal = pay(&mut town, copy, &plain(&shop), MARCH).err();
            assert!(
                matches!(refusal, Some(PayoutError::Refused(Objection::Repeats { .. }))),
                "{refusal:?}"
            );
        }
        assert_eq!(received(&mut town, &shop), ["rent"], "it was paid twice");
    }
}

#[test]
fn the_cancel_of_a_single_payment_puts_no_row_in_doubt() {
    let (mut town, [payer, _, shop]) = scene(1, 7);
    town.send(&payer, request(&shop, "rent")).unwrap();
    cancel(&mut town, &payer, "water-2027-03");
    pay(&mut town, &payer, &plain(&shop), MARCH).expect("it is refused");
}

#[test]
fn a_cancelled_payout_of_plain_rows_goes_on_beside_an_earlier_equal_payment() {
    for memo in ["February", "", "wages"] {
        let (mut town, [payer, _, shop]) = scene(1, 7);
        let mut payment = named("by hand", &shop, 30);
        payment.recipients[0].memo = memo.to_owned();
        town.send(&payer, payment).unwrap();
        leave_wages_waiting(&mut town, &payer, &shop);
        let payer = open(&mut town, payer.disk);
        cancel(&mut town, &payer, "wages");
        assert_eq!(pay(&mut town, &payer, &wages(&shop), "wages").expect("it is refused").1, None);
    }
}

#[test]
fn a_run_that_is_killed_at_any_step_of_its_booking_leaves_its_request_paid_once() {
    let has_ended = (0..600).step_by(3).any(|messages| {
        let (mut town, [payer, _, shop]) = scene(1, 7);
        let (wallet, rows, began) = (payer.wallet.clone(), rent(&shop, "rent"), heard(&payer));
        let was_cut = kill_after(&mut town, &payer, messages, |it| {
            it.world.spawn(payer.id, async move {
                let mut run = Payout::new(&wallet, Some(&rows), Some(MARCH), began).unwrap();
                run.book(Aim::Pay, || PATIENCE).await.is_ok()
            })
        });
        let payer = open(&mut town, payer.disk.clone());
        let is_sent = town.send(&payer, request(&shop, "rent")).is_ok();
        let has_row = pay(&mut town, &payer, &rent(&shop, "rent"), MARCH).is_ok();
        assert_ne!(is_sent, has_row, "{messages}");
        assert_eq!(received(&mut town, &shop), ["rent"], "it was paid twice: {messages}");
        !was_cut
    });
    assert!(has_ended);
}

#[test]
fn a_plain_row_is_paid_and_repeated_beside_an_earlier_equal_payment() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    town.send(&first, named("rent", &shop, 10)).unwrap();
    book(&mut town, &first, &plain(&shop), MARCH, Aim::Pay).unwrap();
    pay(&mut town, &second, &plain(&shop), MARCH).expect("it is refused");
}

#[test]
fn an_unpaid_row_holds_up_no_payment_but_its_requests() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    town.send(&first, named("rent", &shop, 10)).unwrap();
    pay(&mut town, &first, &plain(&shop), "2027-02").unwrap();
    book(&mut town, &first, &rent(&shop, "rent"), MARCH, Aim::Pay).unwrap();
    town.send(&first, named("tip", &shop, 9)).unwrap();
    town.send(&first, request(&shop, "water")).unwrap();
    pay(&mut town, &second, &plain(&shop), MARCH).expect("it is refused");
    assert_eq!(received(&mut town, &shop).len(), 5);
}

#[test]
fn a_held_payout_does_not_open_with_an_expired_request_until_that_is_renewed() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let until = |seconds| {
        let mut file = rent(&shop, "rent");
        file[0].request.as_mut().unwrap().expires = Some(seconds);
        file
    };
    book(&mut town, &first, &until(5000), MARCH, Aim::Hold).unwrap();
    town.crash(&first);
    let clock = Clock::Simulated { unix_ms_at_open: 6_000_000 };
    let first = town.open_with(1, first.disk, Config { clock, ..Config::default() });
    for file in [until(5000), plain(&shop), Vec::new()] {
        let refusal = pay(&mut town, &first, &file, MARCH).err();
        assert!(
            matches!(refusal, Some(PayoutError::Refused(Objection::Expired { .. }))),
            "{refusal:?}"
        );
    }
    book(&mut town, &first, &until(9000), MARCH, Aim::Amend).unwrap();
    assert_eq!(pay(&mut town, &first, &[], MARCH).unwrap().1, None);
    assert_eq!(received(&mut town, &shop), ["rent"]);
}
