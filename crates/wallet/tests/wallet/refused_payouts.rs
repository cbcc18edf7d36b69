//! Runs that are refused, barred or only look, beside a payout that waits.

use std::time::Duration;

use thistle_crypto::hash;
use thistle_wallet::payout::{Leave, Objection, Payout, PayoutError};
use thistle_wallet::{Cancelled, OrderState, Payment, WalletError};

use crate::payouts::{cancel, heard, leave_wages_waiting, open, rows, run, scene};
use crate::town::{named, recipient, seeds};

const PATIENCE: Duration = Duration::from_secs(30);

#[test]
fn a_run_that_is_not_accepted_starts_and_stops_no_order() {
    for world_seed in seeds("REFUSAL_SEEDS", 0..4) {
        let (mut town, [first, _, shop]) = scene(world_seed, 7);
        let payees = [shop.wallet.address(), town.create(3).wallet.address()];
        leave_wages_waiting(&mut town, &first, &shop);
        for step in 0..16_u8 {
            let copy = open(&mut town, first.disk.clone());
            let draws = hash("request", &(world_seed, step)).0.map(usize::from);
            let row = (payees[draws[0] % 2], [30, 31, 9000][draws[1] % 3], "wages".to_owned());
            let leave = Leave { again: draws[2] % 2 == 0, ignore_unfinished: draws[3] % 2 == 0 };
            let (name, began) = (["wages", "grants"][draws[4] % 2], heard(&copy));
            let waiting = copy.wallet.orders().unwrap().remove(0).id;
            town.ask(&copy, async move |wallet| {
                let rows = rows([row]);
                let mut payout = Payout::new(&wallet, &rows, Some(name), leave, began).unwrap();
                match draws[5] % 4 {
                    0 => drop(payout.rehearse()),
                    1 => drop(payout.status(|| PATIENCE).await),
                    _ if payout.vet().await.is_err() => {}
                    _ => {
                        wallet.refresh().await.unwrap();
                        let bar = async |_| Err(PayoutError::Wallet(WalletError::Closed));
                        assert!(payout.book_if(bar).await.is_err());
                    }
                }
            });
            town.world.run_for(Duration::from_secs(5));
            let state = copy.wallet.order(&waiting).unwrap();
            assert!(
                matches!(state, OrderState::UnderWay(_)),
                "{world_seed}: step {step} ended the waiting order: {state:?}"
            );
            town.crash(&copy);
        }
        town.sync(&shop);
        assert!(shop.received().is_empty());
        let copy = open(&mut town, first.disk);
        town.sync(&copy);
        town.sync(&shop);
        assert_eq!(shop.received(), ["wages"]);
    }
}

#[test]
fn a_run_leaves_their_money_to_the_orders_that_it_would_wake() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let payee = town.create(3).wallet.address();
    leave_wages_waiting(&mut town, &first, &shop);
    let copy = open(&mut town, first.disk);
    let mut pay = |units| {
        let (rows, leave) = (rows([(payee, units, String::new())]), Leave::default());
        let run = run(copy.wallet.clone(), rows, "grants".into(), leave, heard(&copy));
        town.world.block_on(copy.id, run)
    };
    let error = pay(3971).expect_err("it was not refused").to_string();
    assert!(error.contains("payments that wait"), "{error}");
    assert_eq!(pay(3970).unwrap().1, None);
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
        if copy.wallet.balance().frozen.0 > 0 {
            let booked = town.ask(&copy, async move |wallet| {
                let payout = Payout::new(&wallet, &rows, Some("wages"), Leave::default(), began);
                payout?.book().await.map(drop)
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
    let (to, began) = (shop.wallet.address(), heard(&copy));
    let book = async move |wallet| {
        let rows = rows([(to, 4000, "wages".to_owned())]);
        let mut payout =
            Payout::new(&wallet, &rows, Some("wages"), Leave::default(), began).unwrap();
        payout.book().await.unwrap().ids().next().cloned()
    };
    let id = town.ask(&copy, book);
    let recipients = vec![recipient(to, 4000, "wages")];
    let _sending = town.start(&copy, Payment { id: id.clone(), recipients });
    assert!((0..10_000).any(|_| {
        town.world.run_for(Duration::from_millis(1));
        copy.wallet.funds().0 == 0
    }));
    town.world.isolate(copy.id);
    assert_eq!(copy.wallet.is_id_taken(id.as_ref().unwrap()), Ok(false));
    assert_eq!(town.ask(&copy, book), id);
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
    let run = run(wallet, rows, "wages".into(), Leave::default(), heard(&first));
    assert_eq!(town.world.block_on(first.id, run).unwrap().1, None);
}
