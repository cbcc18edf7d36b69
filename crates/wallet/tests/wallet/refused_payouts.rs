//! Runs that are refused, barred or only look, beside a payout that waits.

use std::time::Duration;

use thistle_client::spare_inbox;
use thistle_crypto::hash;
use thistle_money::{Address, WalletAddress};
use thistle_wallet::payout::{Aim, Failure, Objection, Payout, PayoutError, Status};
use thistle_wallet::{Cancelled, OrderState, WalletError, address_of};

use crate::orders::ask_and_give_up;
use crate::payouts::{
    book, cancel, finish, heard, leave_wages_waiting, open, pay, rows, run, scene, statuses,
};
use crate::town::{Holder, Town, named, seed, seeds};

const PATIENCE: Duration = Duration::from_secs(30);

/// Leaves an order of 30 units in a copy that is down.
fn leave_a_bill_waiting(town: &mut Town, copy: &Holder, shop: &Holder) {
    town.world.isolate(copy.id);
    ask_and_give_up(town, copy, named("bill", shop, 30));
    town.crash(copy);
}

#[test]
fn a_run_that_is_not_accepted_changes_no_payout_and_starts_and_stops_no_order() {
    for world_seed in seeds("REFUSAL_SEEDS", 0..4) {
        let (mut town, [first, _, shop]) = scene(world_seed, 7);
        let payees = [shop.wallet.address(), town.create(3).wallet.address()];
        leave_wages_waiting(&mut town, &first, &shop);
        let first = open(&mut town, first.disk);
        let payouts = first.wallet.payouts().unwrap();
        leave_a_bill_waiting(&mut town, &first, &shop);
        for step in 0..16_u8 {
            let copy = open(&mut town, first.disk.clone());
            let draws = hash("request", &(world_seed, step)).0.map(usize::from);
            let row = (payees[draws[0] % 2], [30, 31, 9000][draws[1] % 3], "wages".to_owned());
            let (name, began) = (["wages", "grants"][draws[4] % 2], heard(&copy));
            town.ask(&copy, async move |wallet| {
                let rows = rows([row]);
                let payout = Payout::new(&wallet, Some(&rows), Some(name), began).unwrap();
                let mut payout = payout.again(draws[2] % 2 == 0);
                match draws[5] % 4 {
                    0 => drop(payout.rehearse([Aim::Pay, Aim::Amend][draws[3] % 2])),
                    1 => drop(payout.status(|| PATIENCE).await),
                    _ => {
                        wallet.refresh().await.unwrap();
                        let bar = async |_| Err(PayoutError::Wallet(WalletError::Closed));
                        assert!(payout.book_if(Aim::Pay, || PATIENCE, bar).await.is_err());
                    }
                }
            });
            town.world.run_for(Duration::from_secs(5));
            let state = copy.wallet.order("bill").unwrap();
            assert!(
                matches!(state, OrderState::UnderWay(_)),
                "{world_seed}: step {step} ended the waiting order: {state:?}"
            );
            assert_eq!(copy.wallet.payouts().unwrap(), payouts);
            town.crash(&copy);
        }
        town.sync(&shop);
        assert!(shop.received().is_empty());
        let copy = open(&mut town, first.disk);
        town.sync(&copy);
        town.sync(&shop);
        assert_eq!(shop.received(), ["bill"], "only a run pays a payout");
        assert_eq!(pay(&mut town, &copy, &[], "wages").unwrap().1, None);
    }
}

#[test]
fn a_run_leaves_their_money_to_the_orders_that_it_would_wake() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let payee = town.create(3).wallet.address();
    leave_a_bill_waiting(&mut town, &first, &shop);
    let copy = open(&mut town, first.disk);
    let mut pay = |units| pay(&mut town, &copy, &rows([(payee, units, String::new())]), "grants");
    let error = pay(3971).expect_err("it was not refused").to_string();
    assert!(error.contains("payments that wait"), "{error}");
    assert_eq!(pay(3970).unwrap().1, None);
}

#[test]
fn a_run_leaves_its_money_to_another_for_as_long_as_that_lasts() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let (payees, began) = ([shop.wallet.address(), town.create(3).wallet.address()], heard(&copy));
    town.sync(&copy);
    town.ask(&copy, async move |wallet| {
        let [wages, grants] = payees.map(|to| rows([(to, 2001, String::new())]));
        let start = |rows: _, id| Payout::new(&wallet, Some(rows), Some(id), began).unwrap();
        let running = start(&wages, "wages").book(Aim::Pay, || PATIENCE).await.unwrap();
        let repeated = start(&wages, "wages").book(Aim::Pay, || PATIENCE).await.unwrap();
        let refusal = start(&grants, "grants").book(Aim::Pay, || PATIENCE).await.expect_err("it was not refused");
        assert!(matches!(refusal, PayoutError::Refused(Objection::Promised { left, .. }) if left.0 == 1999));
        drop((running, repeated));
        start(&grants, "grants").book(Aim::Pay, || PATIENCE).await.unwrap();
    });
}

#[test]
fn a_run_skips_and_names_the_row_whose_inboxes_are_stalled() {
    let is_refused = (0..12).any(|world_seed| {
        let (mut town, [copy, ..]) = scene(world_seed, 60);
        let network = town.world.network().id();
        let inboxes = |to: &WalletAddress| {
            [to.inbox_key(), spare_inbox(&to.inbox_key()).1].map(|it| Address::of(&it))
        };
        let mut people = (9..99).map(|name| address_of(&seed(name), network));
        let cut_off = people.next().unwrap();
        let [_, (_, stalls)] = inboxes(&cut_off).map(|it| town.make_stall(it));
        let other = people.find(|it| !stalls.contains(&inboxes(it)[0])).unwrap();
        let payees = [other, cut_off].map(|to| (to, 5, String::new()));
        let _ = town.try_sync(&copy);
        if copy.wallet.funds().0 == 0 || copy.balance().has_stalled_records {
            return false;
        }
        let began = heard(&copy);
        let file = rows(payees.clone());
        let admitted = town.ask(&copy, async move |wallet| {
            let mut admitted = Vec::new();
            let admit = async |dues| {
                admitted = dues;
                Ok::<_, PayoutError>(())
            };
            let mut payout = Payout::new(&wallet, Some(&file), Some("wages"), began).unwrap();
            payout.book_if(Aim::Pay, || PATIENCE, admit).await.unwrap();
            admitted
        });
        let run = run(copy.wallet.clone(), rows(payees), "wages".into(), heard(&copy));
        let (results, failure) = town.world.block_on(copy.id, run).unwrap();
        assert_eq!(statuses(&results), [Status::Paid, Status::Unpaid]);
        // A daily limit has charged for the whole batch, whose own id has paid nothing.
        let [(whole, _)] = &admitted[..] else { panic!("{admitted:?}") };
        assert_eq!(copy.wallet.is_id_taken(whole), Ok(false));
        assert_eq!(copy.wallet.taken_of_batch(whole).unwrap().0, 5);
        let failure = failure.unwrap().to_string();
        assert!(
            failure.contains("row 3") && !failure.contains("row 2"),
            "it names no row: {failure}"
        );
        true
    });
    assert!(is_refused);
}

#[test]
fn a_run_that_needs_frozen_money_says_so() {
    let mut told = 0;
    for world_seed in 0..4 {
        let (mut town, [copy, _, shop]) = scene(world_seed, 24);
        town.sync(&copy);
        town.make_stall(copy.wallet.coins().unwrap()[0].key.address());
        let _ = town.try_sync(&copy);
        let (rows, began) = (rows([(shop.wallet.address(), 3000, String::new())]), heard(&copy));
        if copy.balance().frozen.0 > 0 {
            let booked = town.ask(&copy, async move |wallet| {
                let payout = Payout::new(&wallet, Some(&rows), Some("wages"), began);
                payout?.book(Aim::Pay, || PATIENCE).await.map(drop)
            });
            let Err(PayoutError::Refused(objection)) = booked else { panic!("{booked:?}") };
            assert!(Objection::to_string(&objection).contains("frozen"), "{objection}");
            told += 1;
        }
    }
    assert!(told > 0);
}

#[test]
fn a_batch_that_is_proposed_needs_no_more_funds() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let all = rows([(shop.wallet.address(), 4000, "wages".to_owned())]);
    let paying = run(copy.wallet.clone(), all.clone(), "wages".into(), heard(&copy));
    let _paying = town.world.spawn(copy.id, paying);
    assert!((0..10_000).any(|_| {
        town.world.run_for(Duration::from_millis(1));
        copy.wallet.funds().0 == 0
    }));
    assert_eq!(copy.wallet.paid_batches("wages"), Ok((0, 1)));
    let repeat = Payout::new(&copy.wallet, Some(&all), Some("wages"), heard(&copy)).unwrap();
    assert_eq!(repeat.rehearse(Aim::Pay).unwrap().lack, None);
}

#[test]
fn a_new_seed_takes_no_payment_for_a_payout_of_an_earlier_release() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    let (to, id) = (shop.wallet.address(), format!("payout-{:032x}-1", 17));
    town.send(&first, named(&id, &shop, 1)).unwrap();
    for copy in [&first, &second] {
        assert_eq!(cancel(&mut town, copy, "refund-17"), Cancelled::Unpaid { batches: 0 });
    }
    let (wallet, rows) = (first.wallet.clone(), rows([(to, 2, String::new())]));
    let run = run(wallet, rows, "wages".into(), heard(&first));
    assert_eq!(town.world.block_on(first.id, run).unwrap().1, None);
}

#[test]
fn a_restarted_server_leaves_its_money_to_the_orders_that_it_holds() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let grants = rows([(town.create(3).wallet.address(), 3990, String::new())]);
    leave_a_bill_waiting(&mut town, &copy, &shop);
    let copy = open(&mut town, copy.disk);
    copy.wallet.hold_orders(Duration::from_secs(120));
    copy.wallet.go_online();
    assert!(pay(&mut town, &copy, &grants, "grants").is_err(), "it was not refused");
}

#[test]
fn a_run_leaves_its_money_to_another_until_that_payout_is_cancelled() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let [other, late] = [3, 4].map(|name| town.create(name).wallet.address());
    let wages = rows([(shop.wallet.address(), 30, "wages".into()), (late, 1000, "late".into())]);
    let running = book(&mut town, &copy, &wages, "wages", Aim::Pay).unwrap();
    let grants = rows([(other, 3000, String::new())]);
    let refusal = pay(&mut town, &copy, &grants, "grants").expect_err("it was not refused");
    assert!(
        matches!(refusal, PayoutError::Refused(Objection::Promised { left, .. }) if left.0 == 2970)
    );
    cancel(&mut town, &copy, "wages");
    assert_eq!(pay(&mut town, &copy, &grants, "grants").unwrap().1, None);
    assert_eq!(finish(&mut town, &copy, "wages", running), Some(Failure::Withdrawn));
}

#[test]
fn a_correction_heeds_a_cancel_that_had_no_answer() {
    for (id, aim) in [("wages", Aim::Amend), ("wages-fix", Aim::Pay)] {
        let (mut town, [first, job, shop]) = scene(1, 7);
        let to = shop.wallet.address();
        leave_wages_waiting(&mut town, &first, &shop);
        let first = open(&mut town, first.disk);
        town.world.isolate(first.id);
        let wallet = first.wallet.clone();
        drop(town.world.spawn(first.id, async move { wallet.cancel_by_name("wages").await }));
        town.world.run_for(PATIENCE);
        town.crash(&first);
        assert_eq!(
            pay(&mut town, &job, &rows([(to, 30, "wages".into())]), "wages").unwrap().1,
            None
        );
        town.sync(&job);
        let (first, fix) = (open(&mut town, first.disk), rows([(to, 33, "more wages".into())]));
        let refusal = book(&mut town, &first, &fix, id, aim).err();
        assert!(
            matches!(
                refusal,
                Some(PayoutError::Refused(Objection::TooLate { .. } | Objection::Repeats { .. }))
            ),
            "it was paid twice: {refusal:?}"
        );
    }
}
