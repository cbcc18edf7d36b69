//! What a shop holds back while it is behind, and what still goes ahead.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_protocol::Request;
use thistle_wallet::Payment;

use crate::completeness::{are_apart, has_receipts_with, look, records};
use crate::freshness::{drop_requests, shower};
use crate::many_coins::{count_requests, deafen, is_question, recent, undated, watched_shop};
use crate::restoring::watch_only;
use crate::town::{Holder, ROUND_TRIP, Town, recipient, settled};

const SECOND: Duration = Duration::from_secs(1);

fn served_shop() -> (Town, Holder, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.serve(&shop);
    (town, payer, shop)
}

#[test]
fn a_shop_that_is_behind_merges_slowly_and_catches_up_afterwards() {
    let (mut town, payer, shop) = served_shop();
    let backlog = town.world.client(shop.id).backlog();
    shower(&mut town, &payer, &shop, 5000, 1);
    town.world.run_for(15 * SECOND);
    let left = shop.wallet.count_coins();
    // One merge at a time takes at least four round trips.
    assert!((4500..4900).contains(&left), "{left} coins");
    drop(backlog);
    town.world.run_for(120 * SECOND);
    assert!(shop.wallet.count_coins() <= 192, "{} coins", shop.wallet.count_coins());
}

#[test]
fn a_pass_gives_way_while_the_host_is_behind() {
    let (mut town, shop) = watched_shop(1500);
    let before = recent(&mut town, &shop).coins_checked_unix_ms;
    let _backlog = town.world.client(shop.id).backlog();
    let questions = count_requests(&mut town, &shop, is_question);
    for _ in 0..100 {
        town.world.run_for(SECOND);
        assert!(questions.take() <= 7 * 36);
    }
    assert!(recent(&mut town, &shop).coins_checked_unix_ms > before);
}

#[test]
fn a_pass_asks_after_no_payment_that_came_in_meanwhile() {
    let (mut town, shop) = watched_shop(1500);
    let (payer, before) = (town.restore(3), recent(&mut town, &shop).coins_checked_unix_ms);
    let questions = count_requests(&mut town, &shop, is_question);
    assert!(town.world.run_until(60 * SECOND, |_| questions.get() > 0));
    shower(&mut town, &payer, &shop, 1000, 1);
    town.world.run_for(30 * SECOND);
    assert!(recent(&mut town, &shop).coins_checked_unix_ms > before);
    assert_eq!(questions.get(), 7 * 1501);
}

#[test]
fn a_new_invoice_waits_for_no_attempt_at_other_notes() {
    let (mut town, payer, shop) = served_shop();
    deafen(&mut town, &shop);
    let is_of_settle =
        |it: &Request| matches!(it, Request::Settle { .. } | Request::AwaitSettle { .. });
    let filter = drop_requests(&mut town, &shop, is_of_settle);
    // More than it tries at once.
    shower(&mut town, &payer, &shop, 4200, 1);
    let recipients = vec![recipient(shop.wallet.address(), 5, "paid")];
    town.send(&payer, Payment { id: None, recipients }).unwrap();
    assert!(has_receipts_with(&mut town, &shop, "new"));
    let start = town.world.now();
    assert!(has_receipts_with(&mut town, &shop, "newer"));
    assert!(town.world.now() - start < 5 * ROUND_TRIP, "{:?}", town.world.now() - start);
    assert!(!has_receipts_with(&mut town, &shop, "paid") && shop.received().is_empty());
    town.world.lift(filter);
    town.wait_for(&shop, 4205);
    assert!(has_receipts_with(&mut town, &shop, "paid"));
    assert_eq!(shop.received().len(), 4201);
}

#[test]
fn looks_that_overlap_show_each_payment_that_was_final_before_their_question() {
    let (mut town, payer, shop) = served_shop();
    // The other copy moves notes into the log.
    let other = town.restore(2);
    town.serve(&other);
    deafen(&mut town, &shop);
    let (client, wallet, answers) =
        (town.world.client(shop.id), shop.wallet.clone(), Rc::new(Cell::new(0)));
    for caller in 0..400 {
        let (client, wallet, answers) = (client.clone(), wallet.clone(), Rc::clone(&answers));
        drop(town.world.spawn(shop.id, async move {
            client.sleep(Duration::from_millis(caller)).await;
            while wallet.has_receipts_with("new", 3 * SECOND).await {
                answers.update(|count| count + 1);
                client.sleep(Duration::from_millis(caller % 100)).await;
            }
        }));
    }
    let (lists, start) = (
        count_requests(&mut town, &shop, |it| matches!(it, Request::List { .. })),
        town.world.now(),
    );
    for sale in 1..=20 {
        let recipients = vec![recipient(shop.wallet.address(), 1, "account")];
        town.send(&payer, Payment { id: None, recipients }).unwrap();
        assert!(has_receipts_with(&mut town, &shop, "account"));
        assert_eq!(shop.received().len(), sale);
    }
    // Each lists two inboxes at 7 members. One at a time would take over two round trips.
    let each = (town.world.now() - start) / (lists.get() / 14) as u32;
    assert!(each < 2 * ROUND_TRIP && answers.get() > 4000, "{each:?}, {answers:?}");
}

#[test]
fn few_invoices_are_made_at_once_while_many_sales_wait_for_the_log() {
    let (mut town, payer, shop) = served_shop();
    let is_of_log = |it: &Request| matches!(it.inner(), Request::Accept { .. });
    let filter = drop_requests(&mut town, &shop, is_of_log);
    let most_at_once = |town: &mut Town| {
        let client = town.world.client(shop.id);
        let invoice = |_| {
            let (client, wallet) = (client.clone(), shop.wallet.clone());
            town.world.spawn(shop.id, async move {
                let _place = wallet.await_invoice_place().await;
                client.sleep(SECOND).await;
            })
        };
        let invoices = Vec::from_iter((0..4000).map(invoice));
        town.world.run_for(SECOND * 3 / 2);
        let first = invoices.iter().filter(|it| it.is_finished()).count();
        invoices.into_iter().for_each(|it| town.world.finish(it));
        first
    };
    assert_eq!(most_at_once(&mut town), 4000);
    shower(&mut town, &payer, &shop, 6000, 1);
    town.wait_for(&shop, 6000);
    assert!((2000..2200).contains(&most_at_once(&mut town)));
    town.world.lift(filter);
    town.ask(&shop, async |it| it.await_archive().await.unwrap());
    assert_eq!(most_at_once(&mut town), 4000);
}

#[test]
fn a_running_wallet_with_many_coins_finds_all_that_the_first_stall_freezes() {
    let mut town = Town::new(1, 60, &[(1, 1_000_000)]);
    let (payer, owner) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &owner, 700, 1);
    let shop = watch_only(&mut town, 2);
    town.serve(&shop);
    town.world.run_for(20 * SECOND);
    assert_eq!(undated(recent(&mut town, &shop)), settled(700));
    let (coins, records) = (shop.wallet.coins().unwrap(), records(&town, 2));
    let mut places = coins.iter().map(|it| it.key.address());
    let place = places.find(|it| are_apart(&town, &[*it], &records)).unwrap();
    let (_, stalls) = town.make_stall(place);
    let frozen = coins.iter().filter(|it| stalls.contains(&it.key.address())).count() as u64;
    let balance = look(&mut town, &shop);
    assert!(balance.complete && balance.frozen.0 >= frozen && frozen > 0, "{balance:?}");
    assert_eq!(balance.spendable.0 + balance.frozen.0, 700);
}

#[test]
fn a_new_invoice_does_not_wait_for_leisure_with_the_chores_before_it() {
    let (mut town, payer, shop) = served_shop();
    let client = town.world.client(shop.id);
    let _backlog = client.backlog();
    // Other upkeep, for over four minutes.
    for _ in 0..1000 {
        let client = client.clone();
        drop(town.world.spawn(shop.id, async move { client.await_leisure().await }));
    }
    shower(&mut town, &payer, &shop, 1, 1);
    town.world.run_for(65 * SECOND);
    assert!(!shop.wallet.is_logged(&shop.history()[0].key).unwrap());
    let start = town.world.now();
    town.attach(&shop, "invoice:next", 1);
    assert!(town.world.now() - start < 2 * SECOND, "{:?}", town.world.now() - start);
}

#[test]
fn chores_that_were_hurried_hold_up_no_later_upkeep() {
    let (mut town, payer, shop) = served_shop();
    let client = town.world.client(shop.id);
    let (_backlog, start) = (client.backlog(), town.world.now());
    let (wallet, own) = (shop.wallet.clone(), client.clone());
    drop(town.world.spawn(shop.id, async move {
        for _ in 0..3000 {
            wallet.hurry_archive();
            own.sleep(SECOND / 100).await;
        }
    }));
    let sale = Payment { id: None, recipients: vec![recipient(shop.wallet.address(), 1, "")] };
    let (wallet, own) = (payer.wallet.clone(), town.world.client(payer.id));
    for number in 0..180 {
        let (wallet, own, sale) = (wallet.clone(), own.clone(), sale.clone());
        drop(town.world.spawn(payer.id, async move {
            own.sleep(SECOND / 20 * number).await;
            wallet.send(sale).await.unwrap();
        }));
    }
    town.wait_for(&shop, 180);
    town.world.run_for((start + 62 * SECOND) - town.world.now());
    let start = town.world.now();
    town.world.block_on(shop.id, async move { client.await_leisure().await });
    assert!(town.world.now() - start < SECOND, "{:?}", town.world.now() - start);
}
