//! Payouts that an earlier release booked or paid.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::{Amount, Coin};
use thistle_store::{Store, StoreExt, Table};
use thistle_wallet::payout::{Digest, Leave, Objection, Payout, PayoutError, Row, Status};
use thistle_wallet::{Cancelled, Payment, SendError};

use super::earlier::{ALL, Bytes, Earlier, Intent, bytes, granted};
use super::gaps::Scene;
use super::{ALICE, scene, takings};
use crate::payouts::{cancel, heard, rows, run};
use crate::town::{Holder, Town, recipient};

const NAME: &str = "run-17";
const EVERY_LEAVE: Leave = Leave { again: true, ignore_unfinished: true };

/// The one batch of the payout, which pays Bob 30 for "wages".
fn batch(alice: &Earlier, coin: &Coin, bob: &Holder) -> Intent {
    let to = bob.wallet.address();
    let id = Digest::of(Some(NAME), &[(to, Amount(30), "wages")]).batch_id(0);
    alice.intent_with_memo(std::slice::from_ref(coin), &id, (to, 30, "wages"))
}

/// The item of a page that books it.
fn booked(batch: &Intent, bob: &Holder) -> Bytes {
    let payee = *hash("thistle/payout-payee", &bob.wallet.address()).0.first_chunk::<12>().unwrap();
    let memo = *hash("thistle/payout-memo", &"wages").0.first_chunk::<4>().unwrap();
    let booking = (0_u8, NAME, &batch.id, vec![(payee, 30_u64, memo, 2_u32)]);
    bytes(&(13_u8, bytes(&(0_u8, vec![booking]))))
}

fn wages(bob: &Holder) -> Vec<Row> {
    rows([(bob.wallet.address(), 30, "wages".to_owned())])
}

fn pay(
    town: &mut Town,
    copy: &Holder,
    rows: &[Row],
    id: &str,
    leave: Leave,
) -> Result<Vec<Status>, Objection> {
    let run = run(copy.wallet.clone(), rows.to_vec(), id.to_owned(), leave, heard(copy));
    match town.world.block_on(copy.id, run) {
        Ok((results, _)) => Ok(results.rows.iter().map(|row| row.status).collect()),
        Err(PayoutError::Refused(objection)) => Err(objection),
        Err(error) => panic!("{error}"),
    }
}

/// The payout is booked on the second of three pages, which also has its payment if it `is_paid`.
fn with_a_booking_at_place_one(is_paid: bool) -> (Scene, Intent) {
    let mut scene = Scene::with_room_for(|alice| alice.place(1));
    let Scene { town, alice, coins, bob } = &mut scene;
    let batch = batch(alice, &coins[1], bob);
    let mut page = vec![granted(&coins[1], ""), booked(&batch, bob)];
    if is_paid {
        alice.pay(town, &batch);
        alice.post(town, &batch);
        page.push(batch.sent());
    }
    alice.page(town, 0, &[granted(&coins[0], "")], ALL);
    alice.page(town, 1, &page, ALL);
    alice.page(town, 2, &[], ALL);
    (scene, batch)
}

#[test]
fn again_pays_no_row_twice_whose_booking_and_record_are_hidden() {
    let (Scene { mut town, alice, bob, .. }, _) = with_a_booking_at_place_one(true);
    let (town, late) = (&mut town, (bob.wallet.address(), 30, "wages"));
    let carol = town.create(3);
    let longer =
        rows([late, (carol.wallet.address(), 5, "late")].map(|it| (it.0, it.1, it.2.into())));
    let (lost, _) = town.make_stall(alice.place(1));
    let copy = town.restore(ALICE);
    for (id, leave) in [(NAME, Leave::default()), (NAME, EVERY_LEAVE), ("slip", EVERY_LEAVE)] {
        assert_eq!(pay(town, &copy, &longer, id, leave), Err(Objection::UnreadPages));
    }
    town.reopen(&lost);
    let statuses = pay(town, &copy, &longer, NAME, EVERY_LEAVE);
    assert_eq!(statuses, Ok(vec![Status::AlreadyPaid, Status::Paid]));
    assert_eq!(takings(town, &bob), ["wages"]);
}

#[test]
fn a_cancel_stops_a_payout_whose_booking_was_hidden_once_its_cell_reopens() {
    let (Scene { mut town, alice, bob, .. }, batch) = with_a_booking_at_place_one(false);
    let town = &mut town;
    let (lost, _) = town.make_stall(alice.place(1));
    let canceller = town.restore(ALICE);
    assert_eq!(cancel(town, &canceller, NAME), Cancelled::MayMissBatches);
    town.crash(&canceller);
    town.reopen(&lost);
    let other = town.restore(ALICE);
    let recipients = vec![recipient(bob.wallet.address(), 30, "wages")];
    let answer = town.send(&other, Payment { id: Some(batch.id), recipients });
    assert_eq!(answer, Err(SendError::Withdrawn), "the cancelled batch was paid");
    assert_eq!(cancel(town, &other, NAME), Cancelled::Unpaid { batches: 1 });
}

#[test]
fn a_batch_that_paid_unrecorded_stops_other_files_and_cancels_until_its_own_file_is_run() {
    for is_booked in [false, true] {
        let (mut town, alice, coins, bob) = scene(1, 7);
        let (town, batch) = (&mut town, batch(&alice, &coins[0], &bob));
        let mut page = Vec::from(coins.each_ref().map(|coin| granted(coin, "")));
        page.extend(is_booked.then(|| booked(&batch, &bob)));
        alice.page(town, 0, &page, ALL);
        alice.pay(town, &batch);
        alice.post(town, &batch);
        let copy = town.open(ALICE, alice.store(1, 0, &[], &[]));
        let expected = match is_booked {
            true => Cancelled::PayoutPaid { paid: 1, batches: 1 },
            false => Cancelled::MayBeOldPayout,
        };
        assert_eq!(cancel(town, &copy, NAME), expected);
        assert!(pay(town, &copy, &wages(&bob), "slip", Leave::default()).is_err());
        let statuses = pay(town, &copy, &wages(&bob), NAME, Leave::default());
        assert_eq!(statuses, Ok(vec![Status::AlreadyPaid]));
        let refusal = pay(town, &copy, &wages(&bob), "slip", Leave::default());
        assert!(matches!(refusal, Err(Objection::Repeats { .. })), "{refusal:?}");
        assert_eq!(takings(town, &bob), ["wages"]);
        assert_eq!(pay(town, &copy, &wages(&bob), "run-18", EVERY_LEAVE), Ok(vec![Status::Paid]));
    }
}

#[test]
fn no_cancel_denies_a_batch_that_0_2_0_had_decided_in_another_folder() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let (town, batch) = (&mut town, batch(&alice, &coins[0], &bob));
    alice.page(town, 0, &coins.each_ref().map(|coin| granted(coin, "")), ALL);
    alice.propose(town, &batch, &[ALL, ALL]);
    let copy = town.open(ALICE, alice.store(1, 1, &coins, &[]));
    assert_eq!(cancel(town, &copy, NAME), Cancelled::PayoutPaid { paid: 1, batches: 1 });
    assert_eq!(takings(town, &bob), ["wages"]);
}

#[test]
fn a_waiver_is_not_taken_for_an_equal_one_that_another_copy_logged_earlier() {
    let Scene { mut town, alice, coins, bob } = Scene::with_room_for(|alice| alice.place(1));
    let (town, unrecorded) = (&mut town, batch(&alice, &coins[0], &bob));
    alice.page(town, 0, &coins.each_ref().map(|coin| granted(coin, "")), ALL);
    alice.page(town, 2, &[], ALL);
    alice.pay(town, &unrecorded);
    town.make_stall(alice.place(1));
    let waive = |town: &mut Town, copy: &Holder| {
        town.ask(copy, async |wallet| wallet.waive_old_doubts().await).unwrap();
    };
    let [idle, other] = [(); 2].map(|()| town.open(ALICE, alice.store(1, 0, &[], &[])));
    // It still believes that it has the turn, and so proposes for the place that the other has filled.
    town.attach(&idle, "turn", 1);
    town.world.run_for(Duration::from_secs(5));
    waive(town, &other);
    let bonus = rows([(bob.wallet.address(), 7, "bonus".to_owned())]);
    assert_eq!(pay(town, &other, &bonus, "bonus", Leave::default()), Err(Objection::LostPlans));
    waive(town, &idle);
    assert_eq!(pay(town, &idle, &bonus, "bonus", Leave::default()), Ok(vec![Status::Paid]));
}

#[test]
fn a_runs_waiver_covers_the_lost_plan_that_its_own_sync_finds() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    alice.page(&mut town, 0, &coins.each_ref().map(|coin| granted(coin, "")), ALL);
    alice.pay(&mut town, &batch(&alice, &coins[0], &bob));
    let copy = town.open(ALICE, alice.store(1, 0, &[], &[]));
    let (bonus, began) = (rows([(bob.wallet.address(), 7, "bonus".to_owned())]), heard(&copy));
    let booked = town.ask(&copy, async move |wallet| {
        let mut payout = Payout::new(&wallet, &bonus, Some("bonus"), Leave::default(), began)?;
        payout.waive_old_doubts().await?;
        payout.vet().await?;
        wallet.sync().await?;
        payout.book().await.map(|booked| booked.rows())
    });
    assert_eq!(booked, Ok(1));
}

#[test]
fn a_look_at_a_payouts_status_finishes_no_interrupted_send() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let (town, batch) = (&mut town, batch(&alice, &coins[1], &bob));
    let mut page = Vec::from(coins.each_ref().map(|coin| granted(coin, "")));
    page.extend([booked(&batch, &bob), batch.sent()]);
    alice.pay(town, &batch);
    alice.post(town, &batch);
    alice.page(town, 0, &page, ALL);
    let slip = alice.intent(&coins[..1], "slip", bob.wallet.address(), 7);
    alice.propose(town, &slip, &[ALL; 2]);
    let mut disk = alice.store(1, 0, &[], &[]);
    disk.save(Table(1), &coins[0].input.key.0.0, &(1_u8, Some(&coins[0])));
    disk.put(Table(6), &slip.payment.assembled.id().0.0, [&[0], &slip.plan[..]].concat());
    disk.sync().unwrap();
    let copy = town.open(ALICE, disk);
    let (rows, began) = (wages(&bob), heard(&copy));
    let results = town.ask(&copy, async move |wallet| {
        let mut payout = Payout::new(&wallet, &rows, Some(NAME), Leave::default(), began)?;
        payout.status(|| Duration::from_secs(60)).await
    });
    assert_eq!(results.unwrap().results.rows[0].status, Status::Uncollected);
    town.world.run_for(Duration::from_secs(10));
    assert_eq!(takings(town, &bob), ["wages"]);
    town.sync(&copy);
    assert_eq!(takings(town, &bob), ["slip", "wages"]);
}

#[test]
fn an_old_seed_takes_no_payment_of_today_for_a_payout_of_an_earlier_release() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    alice.page(&mut town, 0, &coins.each_ref().map(|coin| granted(coin, "")), ALL);
    let copy = town.restore(ALICE);
    town.send(&copy, crate::town::named(&format!("payout-{:032x}-1", 17), &bob, 1)).unwrap();
    assert_eq!(cancel(&mut town, &copy, "refund-17"), Cancelled::Unpaid { batches: 0 });
}

#[test]
fn a_payout_that_has_the_old_ids_and_no_register_is_known_from_the_history() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let (town, to) = (&mut town, bob.wallet.address());
    let id = Digest::of(Some("march"), &[(to, Amount(1), "")]).batch_id(0);
    let batch = alice.intent_with_memo(&coins[..1], &id, (to, 1, ""));
    alice.pay(town, &batch);
    alice.post(town, &batch);
    alice.page(town, 0, &[granted(&coins[0], ""), granted(&coins[1], ""), batch.sent()], ALL);
    let (copy, file) = (town.restore(ALICE), |units| rows([(to, units, String::new())]));
    let old = "made with Thistle 0.2.0";
    for (units, id, cause) in [(2, "march", "with another amount"), (1, "", old), (1, "marhc", old)]
    {
        let error = pay(town, &copy, &file(units), id, Leave::default()).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    for (id, status) in [("march", Status::AlreadyPaid), ("april", Status::Paid)] {
        assert_eq!(pay(town, &copy, &file(1), id, Leave::default()), Ok(vec![status]));
    }
    town.sync(&bob);
    assert_eq!(bob.balance().spendable, Amount(102));
}
