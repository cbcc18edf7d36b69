//! Payouts that an earlier release booked or paid.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_money::{Address, Amount, Coin, WalletAddress};
use thistle_store::{Store, StoreExt, Table};
use thistle_wallet::payout::{
    Aim, Digest, Name, Objection, Payout, PayoutError, ROWS_PER_BATCH, Row, Status,
};
use thistle_wallet::{Cancelled, Payment, SendError, address_of};

use super::earlier::{ALL, Bytes, Earlier, Intent, bytes, granted};
use super::gaps::Scene;
use super::{ALICE, scene, takings};
use crate::payouts::{cancel, end, heard, rows, statuses};
use crate::town::{Holder, Town, recipient, seed};

const NAME: &str = "run-17";

/// The one batch of the payout, which pays Bob 30 for "wages".
fn batch(alice: &Earlier, coin: &Coin, bob: &Holder) -> Intent {
    let to = bob.wallet.address();
    alice.intent_with_memo(std::slice::from_ref(coin), &wages_id(to), (to, 30, "wages"))
}

fn wages_id(to: WalletAddress) -> String {
    Digest::of(Some(NAME), &[(to, Amount(30), "wages")]).batch_id(0)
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

/// A command, after `wallet upgrade`.
fn command(
    town: &mut Town,
    copy: &Holder,
    rows: &[Row],
    id: &str,
    how: (Aim, bool),
) -> Result<Vec<Status>, Objection> {
    town.ask(copy, async |wallet| wallet.upgrade().await).unwrap();
    match crate::payouts::command(town, copy, rows, id, how) {
        Ok((results, _)) => Ok(statuses(&results)),
        Err(PayoutError::Refused(objection)) => Err(objection),
        Err(error) => panic!("{error}"),
    }
}

fn pay(
    town: &mut Town,
    copy: &Holder,
    rows: &[Row],
    id: &str,
    again: bool,
) -> Result<Vec<Status>, Objection> {
    command(town, copy, rows, id, (Aim::Pay, again))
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
    for (id, again) in [(NAME, false), (NAME, true), ("slip", true)] {
        assert_eq!(pay(town, &copy, &longer, id, again), Err(Objection::UnreadPages));
    }
    town.reopen(&lost);
    command(town, &copy, &longer, NAME, (Aim::Amend, true)).unwrap();
    let statuses = pay(town, &copy, &longer, NAME, true);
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
        assert!(pay(town, &copy, &wages(&bob), "slip", false).is_err());
        let statuses = pay(town, &copy, &wages(&bob), NAME, false);
        assert_eq!(statuses, Ok(vec![Status::AlreadyPaid]));
        let refusal = pay(town, &copy, &wages(&bob), "slip", false);
        assert!(matches!(refusal, Err(Objection::Repeats { .. })), "{refusal:?}");
        assert_eq!(takings(town, &bob), ["wages"]);
        assert_eq!(pay(town, &copy, &wages(&bob), "run-18", true), Ok(vec![Status::Paid]));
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
    assert_eq!(pay(town, &other, &bonus, "bonus", false), Err(Objection::LostPlans));
    waive(town, &idle);
    assert_eq!(pay(town, &idle, &bonus, "bonus", false), Ok(vec![Status::Paid]));
}

#[test]
fn a_runs_waiver_covers_the_lost_plan_that_its_own_sync_finds() {
    let (mut town, alice, coins, bob) = scene(1, 7);
    alice.page(&mut town, 0, &coins.each_ref().map(|coin| granted(coin, "")), ALL);
    alice.pay(&mut town, &batch(&alice, &coins[0], &bob));
    let copy = town.open(ALICE, alice.store(1, 0, &[], &[]));
    let (bonus, began) = (rows([(bob.wallet.address(), 7, "bonus".to_owned())]), heard(&copy));
    let booked = town.ask(&copy, async move |wallet| {
        let mut payout = Payout::new(&wallet, Some(&bonus), Some("bonus"), began)?;
        payout.waive_old_doubts().await?;
        wallet.upgrade().await?;
        wallet.sync().await?;
        payout.book(Aim::Pay, || crate::payouts::PATIENCE).await.map(|booked| booked.rows())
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
        let mut payout = Payout::new(&wallet, Some(&rows), Some(NAME), began)?;
        payout.status(|| Duration::from_secs(60)).await
    });
    assert_eq!(results.unwrap().rows[0].status, Status::Uncollected);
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
    let (address, row) = ("its address was paid by", "the same row was paid by");
    for (units, id, cause) in [(2, "march", address), (1, "", row), (1, "marhc", row)] {
        let error = pay(town, &copy, &file(units), id, false).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    let moved = rows([(town.create(3).wallet.address(), 1, String::new())]);
    let error = pay(town, &copy, &moved, "march", false).unwrap_err().to_string();
    assert!(error.contains("another file under this id"), "{error}");
    for (id, status) in [("march", Status::AlreadyPaid), ("april", Status::Paid)] {
        assert_eq!(pay(town, &copy, &file(1), id, false), Ok(vec![status]));
    }
    town.sync(&bob);
    assert_eq!(bob.balance().spendable, Amount(102));
}

/// Release 0.2.0 has paid the first of the two batches of "march". Before or after that, another of its
/// payouts has paid the last row too.
fn half_of_march(other_place: Option<u64>) -> (Town, Vec<Row>, [Holder; 2]) {
    let (mut town, alice, coins, bob) = scene(1, 7);
    let mut payees = [bob, town.create(3)];
    payees.sort_by_key(|it| it.wallet.address());
    let [many, last] = payees.each_ref().map(|it| (it.wallet.address(), 1, "wages".to_owned()));
    let file = rows(std::iter::repeat_n(many.clone(), ROWS_PER_BATCH).chain([last.clone()]));
    let id = Digest::of(Some("march"), &Vec::from_iter(file.iter().map(Row::contents))).batch_id(0);
    let batch = alice.intent_of_rows(&coins[..1], &id, (many.0, 1, "wages"), ROWS_PER_BATCH);
    alice.pay(&mut town, &batch);
    alice.post(&mut town, &batch);
    let mut pages =
        [coins.each_ref().map(|it| granted(it, "")).to_vec(), vec![batch.sent()], vec![]];
    if let Some(place) = other_place {
        let id = Digest::of(Some("other"), &[(last.0, Amount(1), "wages")]).batch_id(0);
        let other = alice.intent_with_memo(&coins[1..], &id, (last.0, 1, "wages"));
        alice.pay(&mut town, &other);
        pages[place as usize].push(other.sent());
    }
    (0..).zip(&pages).for_each(|(place, page)| alice.page(&mut town, place, page, ALL));
    (town, file, payees)
}

#[test]
fn a_file_that_0_2_0_half_paid_is_listed_and_finished_at_any_copy() {
    let (mut town, file, payees) = half_of_march(None);
    let (town, mut expected) = (&mut town, vec![Status::AlreadyPaid; ROWS_PER_BATCH]);
    let [copy, other] = [(); 2].map(|()| town.restore(ALICE));
    let look = Payout::new(&copy.wallet, Some(&file), Some("march"), heard(&copy)).unwrap();
    expected.push(Status::Unknown);
    assert_eq!(statuses(&look.rehearse(Aim::Pay).unwrap().results), expected);
    let corrected = rows([(file[0].address, 2, String::new())]);
    for slip in [&file, &corrected] {
        let refusal = pay(town, &copy, slip, "fix", false);
        assert!(matches!(refusal, Err(Objection::Repeats { .. })), "{refusal:?}");
    }
    for (copy, last) in [(&copy, Status::Paid), (&other, Status::AlreadyPaid)] {
        expected[ROWS_PER_BATCH] = last;
        assert_eq!(pay(town, copy, &file, "march", false), Ok(expected.clone()));
    }
    assert_eq!(payees.each_ref().map(|it| takings(town, it).len()), [ROWS_PER_BATCH, 1]);
    assert_eq!(copy.wallet.payouts(), town.restore(ALICE).wallet.payouts());
}

#[test]
fn a_file_that_0_2_0_half_paid_is_not_paid_again_with_corrected_addresses() {
    let (mut town, ..) = half_of_march(None);
    let town = &mut town;
    let copy = town.restore(ALICE);
    let mut files = Vec::from_iter(
        (4..6).map(|it| rows([(town.create(it).wallet.address(), 1, String::new())])),
    );
    let mut pay_next = |town: &mut Town, copy: &Holder, id, again| {
        let paid = pay(town, copy, &files[0], id, again);
        paid.inspect(|_| drop(files.remove(0)))
    };
    assert_eq!(pay_next(town, &copy, "march", false), Err(Objection::HalfPaidFile));
    assert_eq!(pay_next(town, &copy, "grant", true), Ok(vec![Status::Paid]));
    assert_eq!(pay_next(town, &copy, "march", false), Err(Objection::HalfPaidFile));
    let began = heard(&copy);
    town.ask(&copy, async move |it| {
        Payout::new(&it, None, Some("prize"), began).unwrap().waive_old_doubts().await
    })
    .unwrap();
    let other = town.restore(ALICE);
    assert_eq!(pay_next(town, &other, "prize", false), Ok(vec![Status::Paid]));
}

fn missed_by_end(town: &mut Town, copy: &Holder, id: &'static str) -> Option<Cancelled> {
    town.ask(copy, async move |wallet| wallet.missed_by_end(id).await).unwrap()
}

#[test]
fn an_end_beside_a_hidden_booking_is_not_whole_until_it_is_repeated_with_the_cell_open() {
    let (Scene { mut town, alice, bob, .. }, _) = with_a_booking_at_place_one(false);
    let town = &mut town;
    let (lost, _) = town.make_stall(alice.place(1));
    let copy = town.restore(ALICE);
    assert_eq!(end(town, &copy, NAME).dropped, 0);
    assert_eq!(missed_by_end(town, &copy, NAME), Some(Cancelled::MayMissBatches));
    town.reopen(&lost);
    town.sync(&copy);
    assert_eq!((end(town, &copy, NAME).dropped, missed_by_end(town, &copy, NAME)), (1, None));
    let refusal = pay(town, &copy, &wages(&bob), NAME, true);
    assert!(matches!(refusal, Err(Objection::Differs { .. })), "{refusal:?}");
}

#[test]
fn a_file_that_0_2_0_half_paid_pays_no_more_once_its_id_is_ended() {
    let (mut town, file, [_, last]) = half_of_march(None);
    let copy = town.restore(ALICE);
    end(&mut town, &copy, "march");
    assert_eq!(missed_by_end(&mut town, &copy, "march"), Some(Cancelled::MayBeOldPayout));
    let refusal = pay(&mut town, &copy, &file, "march", true);
    assert!(matches!(refusal, Err(Objection::Differs { .. })), "{refusal:?}");
    assert!(takings(&mut town, &last).is_empty());
}

#[test]
fn a_file_that_0_2_0_began_is_compared_only_with_what_that_release_paid_after_it() {
    for (place, is_refused) in [(0, false), (2, true)] {
        let (mut town, file, _) = half_of_march(Some(place));
        let copy = town.restore(ALICE);
        match pay(&mut town, &copy, &file, "march", false) {
            Err(Objection::Repeats { rows, .. }) => assert!(is_refused && rows.len() == 1),
            statuses => assert!(!is_refused && statuses.unwrap().ends_with(&[Status::Paid])),
        }
    }
}

/// The payout is booked, and a stalled cell has the old slot of its batch. Gives the lost nodes too.
fn with_a_silent_slot(is_paid: bool) -> (Scene, Holder, Vec<thistle_world::Id>) {
    let slot = |alice: &Earlier| {
        let id = wages_id(address_of(&seed(2), alice.network));
        Address::of(&alice.id_slot(&id).public())
    };
    let mut scene = Scene::with_room_for(slot);
    let Scene { town, alice, coins, bob } = &mut scene;
    let batch = batch(alice, &coins[1], bob);
    alice.page(
        town,
        0,
        &[granted(&coins[0], ""), granted(&coins[1], ""), booked(&batch, bob)],
        ALL,
    );
    if is_paid {
        alice.pay(town, &batch);
        alice.post(town, &batch);
    }
    let (lost, _) = town.make_stall(slot(alice));
    let copy = town.restore(ALICE);
    (scene, copy, lost)
}

#[test]
fn a_row_whose_old_slot_is_silent_is_neither_paid_nor_dropped_until_it_answers() {
    for (is_paid, status) in [(true, Status::AlreadyPaid), (false, Status::Paid)] {
        let (Scene { mut town, bob, .. }, copy, lost) = with_a_silent_slot(is_paid);
        let (town, mut corrected) = (&mut town, wages(&bob));
        corrected[0].amount = Amount(31);
        assert_eq!(pay(town, &copy, &wages(&bob), NAME, true), Ok(vec![Status::Unknown]));
        let refusal = command(town, &copy, &corrected, NAME, (Aim::Amend, true));
        assert!(matches!(refusal, Err(Objection::TooLate { .. })), "{refusal:?}");
        for again in [false, true] {
            let refusal = pay(town, &copy, &corrected, "fix", again);
            assert!(matches!(refusal, Err(Objection::Committed { .. })), "{refusal:?}");
        }
        town.reopen(&lost);
        assert_eq!(pay(town, &copy, &wages(&bob), NAME, false), Ok(vec![status]));
        assert_eq!(takings(town, &bob), ["wages"]);
    }
}

#[test]
fn a_booking_that_is_read_after_the_fence_becomes_a_payout_at_every_copy() {
    let (Scene { mut town, alice, bob, .. }, _) = with_a_booking_at_place_one(false);
    let town = &mut town;
    let (lost, _) = town.make_stall(alice.place(1));
    let copy = town.restore(ALICE);
    assert_eq!(pay(town, &copy, &wages(&bob), NAME, true), Err(Objection::UnreadPages));
    town.reopen(&lost);
    let refusal = pay(town, &copy, &wages(&bob), "slip", true);
    assert!(matches!(refusal, Err(Objection::Owed { .. })), "{refusal:?}");
    assert_eq!(
        pay(town, &copy, &[], NAME, false),
        Err(Objection::NeedsFile(Name::new(NAME).unwrap()))
    );
    assert_eq!(pay(town, &copy, &wages(&bob), NAME, false), Ok(vec![Status::Paid]));
    assert_eq!(copy.wallet.payouts(), town.restore(ALICE).wallet.payouts());
    assert_eq!(takings(town, &bob), ["wages"]);
}
