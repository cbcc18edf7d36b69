//! Runs that are refused, barred or only look, beside a payout that waits.

use std::time::Duration;

use thistle_client::spare_inbox;
use thistle_crypto::hash;
use thistle_money::{Address, WalletAddress};
use thistle_wallet::payout::{Leave, Objection, Payout, PayoutError, Row};
use thistle_wallet::{Cancelled, OrderState, Payment, WalletError, address_of};

use crate::payouts::{TAKE_OVER, cancel, heard, leave_wages_waiting, open, rows, run, scene};
use crate::town::{Town, named, recipient, seed, seeds};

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
fn a_run_leaves_its_money_to_another_for_as_long_as_that_lasts() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let (payees, began) = ([shop.wallet.address(), town.create(3).wallet.address()], heard(&copy));
    town.sync(&copy);
    town.ask(&copy, async move |wallet| {
        let [wages, grants] = payees.map(|to| rows([(to, 2001, String::new())]));
        let start = |rows, id| Payout::new(&wallet, rows, Some(id), Leave::default(), began).unwrap();
        let running = start(&wages, "wages").book().await.unwrap();
        let repeated = start(&wages, "wages").book().await.unwrap();
        let refusal = start(&grants, "grants").book().await.err().expect("it was not refused");
        assert!(matches!(refusal, PayoutError::Refused(Objection::Promised { left, .. }) if left.0 == 1999));
        drop((running, repeated));
        start(&grants, "grants").book().await.unwrap();
    });
}

#[test]
fn a_batch_that_is_refused_for_one_rows_inboxes_names_that_row() {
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
        let run =
            run(copy.wallet.clone(), rows(payees), "wages".into(), Leave::default(), heard(&copy));
        let failure = town.world.block_on(copy.id, run).unwrap().1.unwrap().to_string();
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

#[test]
fn a_restarted_server_leaves_its_money_to_the_payout_that_it_was_paying() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let other = town.create(3).wallet.address();
    crate::payouts::leave_wages_waiting(&mut town, &copy, &shop);
    let copy = crate::payouts::open(&mut town, copy.disk);
    copy.wallet.hold_orders(std::time::Duration::from_secs(120));
    copy.wallet.go_online();
    let began = heard(&copy);
    town.ask(&copy, async move |wallet| {
        let grants = rows([(other, 3990, String::new())]);
        let mut run =
            Payout::new(&wallet, &grants, Some("grants"), Leave::default(), began).unwrap();
        wallet.refresh().await.unwrap();
        assert!(run.book().await.is_err(), "it was not refused");
    });
}

#[test]
fn also_for_the_batches_that_it_had_yet_to_order_until_the_payout_is_cancelled() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let [other, late] = [3, 4].map(|name| town.create(name).wallet.address());
    let wages = rows([(shop.wallet.address(), 30, "wages".into()), (late, 1000, "late".into())]);
    leave_wages_waiting(&mut town, &copy, &shop);
    let copy = open(&mut town, copy.disk);
    copy.wallet.hold_orders(Duration::from_secs(120));
    copy.wallet.go_online();
    let book = |town: &mut Town, rows: Vec<Row>, id| {
        let began = heard(&copy);
        town.ask(&copy, async move |wallet| {
            wallet.refresh().await.unwrap();
            Payout::new(&wallet, &rows, Some(id), Leave::default(), began)?.book().await.map(drop)
        })
    };
    book(&mut town, wages, "wages").unwrap();
    let grants = rows([(other, 3000, String::new())]);
    let refusal = book(&mut town, grants.clone(), "grants").expect_err("it was not refused");
    assert!(
        matches!(refusal, PayoutError::Refused(Objection::Promised { left, .. }) if left.0 == 2970)
    );
    cancel(&mut town, &copy, "wages");
    book(&mut town, grants, "grants").unwrap();
}

#[test]
fn a_correction_heeds_a_cancel_that_had_no_answer_or_named_a_batch() {
    for is_of_batch in [false, true] {
        let (mut town, [first, job, shop]) = scene(1, 7);
        let to = shop.wallet.address();
        leave_wages_waiting(&mut town, &first, &shop);
        let first = open(&mut town, first.disk);
        let name =
            if is_of_batch { first.wallet.orders().unwrap().remove(0).id } else { "wages".into() };
        if !is_of_batch {
            town.world.isolate(first.id);
        }
        let wallet = first.wallet.clone();
        drop(town.world.spawn(first.id, async move { wallet.cancel_by_name(&name).await }));
        town.world.run_for(PATIENCE);
        town.crash(&first);
        town.sync(&job);
        let wages = rows([(to, 30, "wages".into())]);
        let retry = run(job.wallet.clone(), wages, "wages".into(), Leave::default(), heard(&job));
        assert_eq!(town.world.block_on(job.id, retry).unwrap().1, None);
        town.sync(&job);
        let (first, fix) = (open(&mut town, first.disk), rows([(to, 33, "more wages".into())]));
        let takeover = run(first.wallet.clone(), fix, "wages-fix".into(), TAKE_OVER, heard(&first));
        let refusal = town.world.block_on(first.id, takeover).expect_err("it was paid twice");
        assert!(refusal.to_string().contains("nothing to take over"), "{refusal}");
    }
}
