//! Holding, amending, ending and finishing a payout, from any copy, and behind a slow link.

use std::time::Duration;

use thistle_money::{Amount, WalletAddress};
use thistle_protocol::Request;
use thistle_store::{Store, Table};
use thistle_wallet::payout::{Aim, Ended, Failure, Objection, Payout, PayoutError, Row, Status};
use thistle_wallet::{InvalidPayment, Kind, SendError, StopsHeard, address_of};
use thistle_world::Width;

use crate::copies::kill_after;
use crate::freshness::drop_requests;
use crate::orders::SECOND;
use crate::payouts::{
    Outcome, PATIENCE, book, cancel, end, finish, heard, open, pay, rows, run, scene, statuses,
    wages,
};
use crate::restoring::watch_only;
use crate::town::{Holder, Town, named, seed};

const MARCH: &str = "2027-03";

fn people(town: &Town, count: u32) -> Vec<WalletAddress> {
    (10..10 + count).map(|name| address_of(&seed(name), town.world.network().id())).collect()
}

/// One row for each of these amounts, to the same people in turn.
fn staff(town: &Town, units: &[u64]) -> Vec<Row> {
    let people = people(town, units.len() as u32).into_iter().zip(units);
    rows(people.map(|(to, units)| (to, *units, String::new())))
}

/// The units of each payment that the wallet has made, sorted.
fn paid(town: &mut Town, copy: &Holder) -> Vec<u64> {
    town.sync(copy);
    let sent = copy.history().into_iter().filter(|it| matches!(it.kind, Kind::Sent { .. }));
    let mut units = Vec::from_iter(sent.map(|it| it.amount.0));
    units.sort_unstable();
    units
}

fn objection(outcome: Outcome) -> Objection {
    match outcome {
        Err(PayoutError::Refused(objection)) => objection,
        outcome => panic!("it was not refused: {outcome:?}"),
    }
}

#[test]
fn one_copy_holds_a_payout_another_amends_it_and_a_third_pays_it_with_no_file() {
    let (mut town, [first, second, _]) = scene(1, 7);
    let (draft, fixed) = (staff(&town, &[1, 2, 3]), staff(&town, &[1, 5, 3, 4]));
    assert!(book(&mut town, &first, &draft, MARCH, Aim::Hold).unwrap().is_held);
    let edits = book(&mut town, &second, &fixed, MARCH, Aim::Amend).unwrap().edits;
    assert_eq!(
        (edits.dropped.len(), edits.dropped[0].amount, edits.added),
        (1, Amount(2), vec![3, 5])
    );
    assert_eq!(paid(&mut town, &first), []);
    assert!(matches!(objection(pay(&mut town, &first, &draft, MARCH)), Objection::Differs { .. }));

    let (third, watcher) = (town.restore(1), watch_only(&mut town, 1));
    let [held] = &third.wallet.payouts().unwrap()[..] else { panic!("it lists no payout") };
    assert_eq!((held.is_held, held.unpaid, held.dropped, held.total), (true, 4, 1, Amount(13)));
    let (results, failure) = pay(&mut town, &third, &[], MARCH).unwrap();
    assert_eq!(
        (statuses(&results), results.listing.len(), failure),
        (vec![Status::Paid; 4], 4, None)
    );
    let repeat = pay(&mut town, &first, &results.listing, MARCH).unwrap().0;
    assert_eq!(statuses(&repeat), [Status::AlreadyPaid; 4]);
    assert_eq!(paid(&mut town, &second), [1, 3, 4, 5]);
    town.sync(&watcher);
    assert_eq!(watcher.wallet.payouts(), second.wallet.payouts());
    assert_eq!(watcher.wallet.payouts().unwrap()[0].paid, 4);
}

#[test]
fn a_run_that_races_an_amendment_pays_one_edition_of_each_row() {
    let mut editions = Vec::new();
    for delay_ms in (0..1200).step_by(30) {
        let (mut town, [first, second, _]) = scene(1, 7);
        let (draft, fixed) = (staff(&town, &[1, 2]), staff(&town, &[1, 5]));
        let booked = book(&mut town, &first, &draft, MARCH, Aim::Pay).unwrap();
        let (wallet, due) = (
            first.wallet.clone(),
            town.world.client(first.id).sleep(Duration::from_millis(delay_ms)),
        );
        let paying = town.world.spawn(first.id, async move {
            due.await;
            let run = Payout::new(&wallet, Some(&draft), Some(MARCH), StopsHeard(0)).unwrap();
            run.pay(&booked, || PATIENCE, |_| ()).await.unwrap().1
        });
        let is_amended = book(&mut town, &second, &fixed, MARCH, Aim::Amend).is_ok();
        assert_eq!(
            town.world.finish(paying),
            is_amended.then_some(Failure::Withdrawn),
            "{delay_ms}"
        );
        assert_eq!(pay(&mut town, &second, &[], MARCH).unwrap().1, None);
        assert_eq!(paid(&mut town, &first), [1, if is_amended { 5 } else { 2 }], "{delay_ms}");
        editions.push(is_amended);
    }
    assert!(editions.contains(&true) && editions.contains(&false));
}

#[test]
fn runs_at_one_copy_and_at_two_pay_each_row_once_under_one_id_or_two() {
    for case in 0..4 {
        let [is_elsewhere, is_same_id] = [1, 2].map(|bit| case & bit > 0);
        let (mut town, [first, second, shop]) = scene(1, 7);
        let all = rows((0..1200).map(|at| (shop.wallet.address(), 1, at.to_string())));
        let rival = (
            if is_elsewhere { &second } else { &first },
            if is_same_id { MARCH } else { "2027-3" },
        );
        let runs = [(&first, MARCH), rival].map(|(copy, id)| {
            town.world.spawn(copy.id, run(copy.wallet.clone(), all.clone(), id.into(), heard(copy)))
        });
        let ends = runs.map(|it| town.world.finish(it).map(|it| it.1));
        let finished = ends.iter().filter(|it| **it == Ok(None)).count();
        assert_eq!(finished, 1 + usize::from(is_same_id), "{case}: {ends:?}");
        assert_eq!(paid(&mut town, &second).len(), 1200);
    }
}

#[test]
fn a_payout_that_is_ended_for_good_matches_no_file_and_blocks_no_month() {
    for is_booked in [true, false] {
        let (mut town, [first, second, _]) = scene(1, 7);
        let file = staff(&town, &[1, 2]);
        let running = is_booked.then(|| book(&mut town, &first, &file, MARCH, Aim::Pay).unwrap());
        assert_eq!(
            end(&mut town, &second, MARCH),
            Ended { dropped: 2 * usize::from(is_booked), paid: 0 }
        );
        running.into_iter().for_each(|it| assert!(finish(&mut town, &first, MARCH, it).is_some()));
        assert!(matches!(
            objection(pay(&mut town, &first, &file, MARCH)),
            Objection::Differs { .. }
        ));
        assert_eq!(pay(&mut town, &first, &file, "2027-04").unwrap().1, None);
        assert_eq!(paid(&mut town, &second), [1, 2]);
    }
}

#[test]
fn a_correction_of_an_unbooked_payout_keeps_its_id_so_the_old_file_is_refused_and_next_month_paid()
{
    let (mut town, [first, job, _]) = scene(1, 7);
    let [advance, draft, fixed] = [[7, 8], [1, 2], [1, 5]].map(|it| staff(&town, &it));
    pay(&mut town, &first, &advance, "2027-03-advance").unwrap();
    cancel(&mut town, &first, MARCH);
    assert_eq!(pay(&mut town, &first, &fixed, MARCH).expect("the advance blocks it").1, None);
    for _ in 0..2 {
        assert!(matches!(
            objection(pay(&mut town, &job, &draft, MARCH)),
            Objection::Differs { .. }
        ));
    }
    assert_eq!(pay(&mut town, &job, &fixed, "2027-04").expect("next month is refused").1, None);
    assert_eq!(paid(&mut town, &first), [1, 1, 5, 5, 7, 8]);
}

#[test]
fn an_amendment_changes_only_its_own_month_however_often_earlier_ones_were_amended() {
    let (mut town, [first, second, _]) = scene(1, 7);
    let [draft, fixed, late] = [[1, 2], [1, 5], [3, 5]].map(|it| staff(&town, &it));
    for month in ["2027-02", MARCH] {
        book(&mut town, &first, &draft, month, Aim::Pay).unwrap();
        cancel(&mut town, &first, month);
        book(&mut town, &first, &fixed, month, Aim::Amend).expect("the correction is refused");
        assert_eq!(pay(&mut town, &first, &fixed, month).unwrap().1, None);
    }
    book(&mut town, &first, &fixed, "2027-04", Aim::Pay).unwrap();
    let refusal = book(&mut town, &second, &late, MARCH, Aim::Amend).err();
    assert!(
        matches!(refusal, Some(PayoutError::Refused(Objection::TooLate { .. }))),
        "{refusal:?}"
    );
    assert_eq!(pay(&mut town, &second, &[], "2027-04").unwrap().1, None);
    assert_eq!(paid(&mut town, &first), [1, 1, 1, 5, 5, 5]);
}

#[test]
fn a_program_opens_only_the_version_that_it_names() {
    let (mut town, [first, second, _]) = scene(1, 7);
    let [draft, fixed] = [[1, 2], [1, 5]].map(|it| staff(&town, &it));
    let hold = |copy: &Holder| copy.wallet.payout(MARCH).unwrap().unwrap().refusal.unwrap();
    book(&mut town, &first, &draft, MARCH, Aim::Hold).unwrap();
    let approved = hold(&first);
    book(&mut town, &second, &fixed, MARCH, Aim::Amend).unwrap();
    for (name, opens) in [(String::new(), false), (approved, false), (hold(&second), true)] {
        let opened = town.ask(&first, async move |wallet| {
            let run = Payout::new(&wallet, None, Some(MARCH), StopsHeard(0)).unwrap();
            run.after_refusal(&name).book(Aim::Pay, || PATIENCE).await.is_ok()
        });
        assert_eq!(opened, opens);
    }
}

#[test]
fn no_single_payment_takes_the_id_of_a_batch() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let id = format!("rows-{}-1-0-1", "ab".repeat(16));
    let answer = town.send(&first, named(&id, &shop, 1));
    assert_eq!(answer, Err(SendError::Invalid(InvalidPayment::BatchId)));
}

#[test]
fn a_row_that_can_never_be_paid_becomes_no_item() {
    let (mut town, [first, ..]) = scene(1, 7);
    let file = staff(&town, &[1, 0]);
    assert!(matches!(objection(pay(&mut town, &first, &file, MARCH)), Objection::Invalid { .. }));
    assert_eq!(first.wallet.payouts(), Ok(vec![]));
}

#[test]
fn only_a_payout_or_the_owner_fences_a_wallet_and_an_older_folder_asks_first() {
    let (mut town, [mut first, second, shop]) = scene(1, 7);
    town.crash(&first);
    first.disk.delete(Table(0), b"made-after-0.6");
    first.disk.sync().unwrap();
    let first = open(&mut town, first.disk);
    assert_eq!(objection(pay(&mut town, &first, &wages(&shop), MARCH)), Objection::NeedsUpgrade);
    assert!(town.ask(&first, async |wallet| wallet.end_payout(MARCH).await).is_err());
    town.send(&second, named("bill", &shop, 1)).unwrap();
    cancel(&mut town, &second, "other bill");
    let too_much = staff(&town, &[9000]);
    pay(&mut town, &second, &too_much, MARCH).unwrap_err();
    town.sync(&first);
    assert_eq!([&first, &second].map(|it| it.wallet.is_upgraded()), [Ok(false), Ok(false)]);
    town.ask(&first, async |wallet| wallet.upgrade().await).unwrap();
    assert_eq!(pay(&mut town, &first, &wages(&shop), MARCH).unwrap().1, None);
}

#[test]
fn a_run_that_is_killed_at_any_step_is_finished_by_another_copy() {
    let has_ended = (0..2000).step_by(7).any(|messages| {
        let (mut town, [first, second, _]) = scene(1, 7);
        let file = staff(&town, &[1, 2, 3]);
        let paying = run(first.wallet.clone(), file.clone(), MARCH.into(), heard(&first));
        let was_cut =
            kill_after(&mut town, &first, messages, |it| it.world.spawn(first.id, paying));
        assert_eq!(pay(&mut town, &second, &file, MARCH).unwrap().1, None, "{messages}");
        let first = open(&mut town, first.disk.clone());
        assert_eq!(paid(&mut town, &first), [1, 2, 3], "{messages}");
        !was_cut
    });
    assert!(has_ended);
}

const SLOW: Width = Width { kbit_per_s: 2000, queue: Duration::from_millis(256) };

/// A treasury with a server's coins, and a file of so many rows to different people.
fn large_payout(count: u32) -> (Town, [Holder; 2], Vec<Row>) {
    let mut town = Town::new(1, 7, &[(1, 100_000); 8]);
    let holders = [town.create(1), town.create(2)];
    let file = rows(people(&town, count).into_iter().map(|to| (to, 1, "March".to_owned())));
    (town, holders, file)
}

#[test]
fn a_large_payout_is_paid_behind_a_slow_link_and_a_single_payment_waits_little_beside_it() {
    let count = crate::town::seeds("SLOW_PAYOUT_ROWS", 0..4000).end;
    let (mut town, [server, shop], file) = large_payout(count as u32);
    town.go_online(&server);
    let (link, start) = (town.world.narrow(&[server.id], SLOW), town.world.now());
    let paying = run(server.wallet.clone(), file, MARCH.into(), heard(&server));
    let mut paying = town.world.spawn(server.id, paying);
    let (mut sends, mut longest) = (0, [Duration::ZERO; 2]);
    while !paying.is_finished() {
        town.world.run_for(3 * SECOND);
        let (asked, is_booked) =
            (town.world.now(), server.wallet.paid_batches(MARCH) != Ok((0, 0)));
        sends += 1;
        town.send(&server, named(&format!("bill {sends}"), &shop, 1)).unwrap();
        let longest = &mut longest[usize::from(is_booked)];
        *longest = (town.world.now() - asked).max(*longest);
    }
    let (took, bytes) = (town.world.now() - start, link.offered_bytes());
    println!(
        "{count} rows took {took:?} and {bytes} bytes, and {sends} payments at most {longest:?}"
    );
    assert_eq!(paying.try_take().unwrap().unwrap().1, None);
    assert!(longest.iter().all(|it| (SECOND / 10..5 * SECOND).contains(it)), "{longest:?}");
    town.wait_for(&server, 800_000 - count - sends);
    assert_eq!(town.sync(&shop).received, sends);
}

#[test]
fn an_upload_outlasts_its_patience_goes_on_after_a_kill_and_names_known_addresses_by_number() {
    let (mut town, [first, _], file) = large_payout(8000);
    // Says how many bytes a run sent, and whether it ended within `time`.
    let upload = |copy: &Holder, town: &mut Town, file: &[Row], aim, time| {
        let link = town.world.narrow(&[copy.id], SLOW);
        let (wallet, file) = (copy.wallet.clone(), file.to_vec());
        let mut booking = town.world.spawn(copy.id, async move {
            let run = Payout::new(&wallet, Some(&file), Some(MARCH), StopsHeard(0)).unwrap();
            run.again(true).book(aim, || 10 * SECOND).await.map(drop)
        });
        let _ = town.world.run_until(time, |_| booking.is_finished());
        town.crash(copy);
        (link.offered_bytes(), booking.try_take())
    };
    let (before, cut) = upload(&first, &mut town, &file, Aim::Hold, 40 * SECOND);
    let second = town.restore(1);
    let (after, ended) = upload(&second, &mut town, &file, Aim::Hold, 600 * SECOND);
    assert_eq!((cut, ended), (None, Some(Ok(()))));
    assert!(after < before, "it began anew: {before} and {after} bytes");
    let raised = Vec::from_iter(file.into_iter().map(|row| Row { amount: Amount(2), ..row }));
    let third = town.restore(1);
    let (again, ended) = upload(&third, &mut town, &raised, Aim::Amend, 600 * SECOND);
    assert_eq!(ended, Some(Ok(())));
    assert!(
        again < (before + after) / 2,
        "{again} bytes for known addresses, after {before} and {after}"
    );
}

#[test]
fn a_view_key_calls_no_row_unpaid_that_its_recipient_has_wherever_the_run_is_killed() {
    let has_ended = (0..2000).step_by(3).any(|messages| {
        let (mut town, [first, _, shop]) = scene(1, 7);
        let file = wages(&shop);
        let booked = book(&mut town, &first, &file, MARCH, Aim::Pay).unwrap();
        let wallet = first.wallet.clone();
        let paying = async move {
            let run = Payout::new(&wallet, None, Some(MARCH), StopsHeard(0)).unwrap();
            run.pay(&booked, || PATIENCE, |_| ()).await
        };
        let was_cut =
            kill_after(&mut town, &first, messages, |it| it.world.spawn(first.id, paying));
        town.sync(&shop);
        let watcher = watch_only(&mut town, 1);
        let status = town.ask(&watcher, async move |wallet| {
            Payout::new(&wallet, Some(&file), Some(MARCH), StopsHeard(0))?.status(|| PATIENCE).await
        });
        assert!(
            shop.received().is_empty() || statuses(&status.unwrap()) != [Status::Unpaid],
            "{messages}"
        );
        !was_cut
    });
    assert!(has_ended);
}

#[test]
fn a_batch_that_cannot_be_saved_holds_up_no_other() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let all = rows((0..1200).map(|at| (shop.wallet.address(), 1, at.to_string())));
    let stuck = std::cell::OnceCell::new();
    drop_requests(
        &mut town,
        &first,
        move |it| matches!(it, Request::Write { spend, .. } if *stuck.get_or_init(|| spend.clone()) == *spend),
    );
    let (results, failure) = pay(&mut town, &first, &all, MARCH).unwrap();
    let count = |status| results.rows.iter().filter(|it| it.status == status).count();
    assert_eq!(
        (count(Status::Paid), count(Status::Unknown), failure),
        (700, 500, Some(Failure::Silence))
    );
}

#[test]
fn a_burnt_batch_makes_its_rows_unpaid_and_holds_the_payout() {
    let mut town = Town::new(1, 7, &[(1, 10), (1, 100)]);
    let (first, second, shop) = (town.create(1), town.restore(1), town.create(2));
    let file = staff(&town, &[1, 2]);
    let unwritten = drop_requests(&mut town, &first, |it| matches!(it, Request::Write { .. }));
    let paying = run(first.wallet.clone(), file.clone(), MARCH.into(), heard(&first));
    let paying = town.world.spawn(first.id, paying);
    town.world.run_for(5 * SECOND);
    crate::hostile::burn_first_coin(&mut town, &shop);
    town.world.lift(unwritten);
    let (results, failure) = town.world.finish(paying).unwrap();
    assert_eq!(
        (statuses(&results), failure),
        (vec![Status::Unpaid; 2], Some(Failure::Batch(SendError::Burnt)))
    );
    town.sync(&first);
    assert!(matches!(objection(pay(&mut town, &second, &file, MARCH)), Objection::Cancelled(_)));
    assert_eq!(pay(&mut town, &second, &file, MARCH).unwrap().1, None);
    assert_eq!(paid(&mut town, &first), [1, 2]);
}
