//! A running wallet with many coins asks after them in the background, and merges them as it goes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_overlay::GroupId;
use thistle_protocol::{Levels, Message, Refusal, Reply, Request};
use thistle_wallet::{Balance, Payment};
use thistle_world::{Envelope, Verdict};

use crate::completeness::look;
use crate::freshness::shower;
use crate::moments::spend_the_first_coin;
use crate::restoring::watch_only;
use crate::town::{
    Holder, ROUND_TRIP, Town, finish_with_replacements, plain, recipient, request, settled, silence,
};

const SECOND: Duration = Duration::from_secs(1);
const AT_REST: u64 = 192;

pub fn recent(town: &mut Town, holder: &Holder) -> Balance {
    town.ask(holder, async |wallet| wallet.recent_balance(2 * SECOND).await)
}

pub fn undated(balance: Balance) -> Balance {
    Balance { coins_checked_unix_ms: None, ..balance }
}

pub fn count_requests(
    town: &mut Town,
    from: &Holder,
    is_meant: fn(&Request) -> bool,
) -> Rc<Cell<u64>> {
    let (requests, id) = (Rc::new(Cell::new(0)), from.id);
    let count = Rc::clone(&requests);
    town.world.filter(move |it| {
        count.update(|count| count + u64::from(it.from == id && request(it).is_some_and(is_meant)));
        Verdict::Pass
    });
    requests
}

pub fn is_question(request: &Request) -> bool {
    matches!(request, Request::Check(_))
}

/// Wallet 1 has a coin of 900, and so many of 1. Its view key is served.
pub fn watched_shop(coins: usize) -> (Town, Holder) {
    let mut town = Town::new(1, 7, &[(1, 900), (3, 1_000_000)]);
    let (owner, payer) = (town.create(1), town.create(3));
    shower(&mut town, &payer, &owner, coins, 1);
    let shop = watch_only(&mut town, 1);
    town.serve(&shop);
    town.world.run_for(20 * SECOND);
    (town, shop)
}

#[test]
fn a_served_balance_asks_after_few_coins_and_dates_many() {
    let (mut town, shop) = watched_shop(255);
    let start = town.world.now();
    assert_eq!(recent(&mut town, &shop), settled(1155));
    let with_few = town.world.now() - start;
    spend_the_first_coin(&mut town);
    assert_eq!(recent(&mut town, &shop), settled(255));

    let (mut town, shop) = watched_shop(1500);
    let (questions, start) = (count_requests(&mut town, &shop, is_question), town.world.now());
    let balance = recent(&mut town, &shop);
    assert_eq!((undated(balance), questions.get()), (settled(2400), 0));
    assert!(balance.coins_checked_unix_ms.is_some_and(|it| it < 20_000), "{balance:?}");
    assert!(town.world.now() - start < with_few);
}

#[test]
fn a_pass_finds_what_other_software_has_spent_at_a_bounded_pace() {
    let (mut town, shop) = watched_shop(1500);
    let questions = count_requests(&mut town, &shop, is_question);
    spend_the_first_coin(&mut town);
    let before = recent(&mut town, &shop);
    assert_eq!(undated(before), settled(2400));
    let mut total = 0;
    for _ in 0..70 {
        town.world.run_for(SECOND);
        assert!(questions.get() <= 7 * 256, "{questions:?}");
        total += questions.take();
    }
    assert_eq!(total, 7 * 1501);
    let after = recent(&mut town, &shop);
    assert_eq!(undated(after), settled(1500));
    assert!(after.coins_checked_unix_ms >= before.coins_checked_unix_ms.map(|it| it + 60_000));
}

#[test]
fn a_caller_can_have_every_coin_asked_after_now() {
    let (mut town, shop) = watched_shop(1500);
    spend_the_first_coin(&mut town);
    assert_eq!(look(&mut town, &shop), settled(1500));
    assert!(recent(&mut town, &shop).coins_checked_unix_ms > Some(20_000));
}

#[test]
fn a_check_outlasts_its_caller() {
    let (mut town, shop) = watched_shop(3000);
    let hurried = town.ask(&shop, async |wallet| wallet.checked_balance(5 * ROUND_TRIP).await);
    assert!(!hurried.complete);
    town.world.run_for(2 * SECOND);
    assert!(recent(&mut town, &shop).coins_checked_unix_ms >= Some(20_000));
}

#[test]
fn a_silent_coin_keeps_the_date_old_and_a_new_run_incomplete() {
    let (mut town, shop) = watched_shop(300);
    let coin = vec![shop.wallet.coins().unwrap()[200].key.address()];
    let before = recent(&mut town, &shop);
    silence(&mut town, &shop, coin.clone());
    town.world.run_for(150 * SECOND);
    assert_eq!(recent(&mut town, &shop), before);

    let again = crate::restoring::watch_only_on(&mut town, 1, shop.disk.snapshot());
    let filter = silence(&mut town, &again, coin);
    town.serve(&again);
    assert_eq!(recent(&mut town, &again), Balance { complete: false, ..settled(1200) });
    town.world.lift(filter);
    town.world.run_for(20 * SECOND);
    assert_eq!(undated(recent(&mut town, &again)), settled(1200));
}

#[test]
fn a_silent_coin_holds_up_no_question_after_another() {
    for silent_for in [0, 200] {
        let mut town = Town::new(1, 7, &[(1, 900), (3, 1_000_000)]);
        let (owner, payer) = (town.create(1), town.create(3));
        // A pass begins with the largest coins.
        shower(&mut town, &payer, &owner, 300, 1000);
        let shop = watch_only(&mut town, 1);
        town.serve(&shop);
        town.world.run_for(20 * SECOND);
        let coins = shop.wallet.coins().unwrap().into_iter().filter(|it| it.amount.0 == 1000);
        let first = coins.map(|it| it.key).min().unwrap();
        let before = recent(&mut town, &shop).coins_checked_unix_ms;
        let filter = silence(&mut town, &shop, vec![first.address()]);
        town.world.run_for(silent_for * SECOND);
        spend_the_first_coin(&mut town);
        town.world.run_for(150 * SECOND);
        let balance = recent(&mut town, &shop);
        assert_eq!(balance, Balance { coins_checked_unix_ms: before, ..settled(300_000) });
        town.world.lift(filter);
        town.world.run_for(60 * SECOND);
        assert!(recent(&mut town, &shop).coins_checked_unix_ms > before);
    }
}

fn is_page(request: &Request) -> bool {
    matches!(request, Request::List { watch: false, .. })
}

/// No push reaches it, so only a look can find a payment.
pub fn deafen(town: &mut Town, shop: &Holder) {
    let (id, mut takes) = (shop.id, BTreeSet::new());
    town.world.filter(move |it| match &it.message {
        Message::Request { id: call, body: Request::Take { .. }, .. } if it.from == id => {
            takes.insert(*call);
            Verdict::Pass
        }
        Message::Reply { id: call, body: Reply::Notes(_), .. }
            if it.to == id && !takes.contains(call) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
}

#[test]
fn a_look_at_a_long_inbox_reads_only_what_is_new_whichever_members_are_lost() {
    let (mut town, shop) = watched_shop(3000);
    let payer = town.restore(3);
    deafen(&mut town, &shop);
    assert_eq!(undated(recent(&mut town, &shop)), settled(3900));
    let (pages, nodes) = (count_requests(&mut town, &shop, is_page), town.world.nodes());
    let mut units = 3900;
    let mut pay_and_look = |town: &mut Town, coins: usize| {
        shower(town, &payer, &shop, coins, 1);
        units += coins as u64;
        assert_eq!(undated(recent(town, &shop)), settled(units));
        pages.take()
    };
    // The spare is empty, and is listed.
    assert_eq!(pay_and_look(&mut town, 1), 7);
    assert!(pay_and_look(&mut town, 1100) <= 2 * 7);
    for (restarted, node) in nodes[..3].iter().enumerate() {
        town.world.crash(*node);
        pay_and_look(&mut town, 1);
        town.world.restart(*node);
        town.world.settle();
        town.world.run_for(10 * SECOND);
        pay_and_look(&mut town, 1);
        assert!(pay_and_look(&mut town, 1) <= 7, "after {restarted}");
    }
    // The watch has bookmarks of its own, and has lost them too.
    town.world.run_for(60 * SECOND);
    pages.take();
    town.world.run_for(120 * SECOND);
    assert_eq!(pages.get(), 0, "its watch lists the inbox");
}

#[test]
fn a_look_at_a_busy_inbox_reads_only_what_is_new_however_short_that_is() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.serve(&shop);
    let recipients = vec![recipient(shop.wallet.address(), 1, ""); 700];
    let _sends =
        [(); 3].map(|()| town.start(&payer, Payment { id: None, recipients: recipients.clone() }));
    town.wait_for(&shop, 2100);
    town.world.run_for(Duration::from_millis(700));
    let look =
        |town: &mut Town| town.ask(&shop, async |it| it.has_receipts_with("a", SECOND).await);
    assert!(look(&mut town));
    let arrivals = count_requests(&mut town, &shop, |it| matches!(it, Request::Arrivals { .. }));
    let pages = count_requests(&mut town, &shop, is_page);
    assert!(look(&mut town));
    assert_eq!((arrivals.get(), pages.get()), (7, 7), "only the spare is to be listed");
}

#[test]
fn a_view_key_checks_its_unlogged_notes_at_a_bounded_pace() {
    let (mut town, shop) = watched_shop(3000);
    let takes = count_requests(&mut town, &shop, |it| matches!(it, Request::Take { .. }));
    let mut total = 0;
    for _ in 0..60 {
        town.world.run_for(SECOND);
        assert!(takes.get() <= 7 * 512 / 16, "{takes:?}");
        total += takes.take();
    }
    assert!(total >= 7 * 3000 / 16, "{total}");
}

#[test]
fn a_long_inbox_is_read_whole_despite_two_liars() {
    let (mut town, shop) = watched_shop(2500);
    let payer = town.restore(3);
    deafen(&mut town, &shop);
    recent(&mut town, &shop);
    crate::other_spenders::corrupt_two(&mut town, 1);
    for sold in 1..=10 {
        town.send(&payer, plain(&shop, 1)).unwrap();
        assert_eq!(undated(recent(&mut town, &shop)), settled(3400 + sold));
    }
}

#[test]
fn and_from_members_that_know_no_bookmarks() {
    let (mut town, shop) = watched_shop(2500);
    let (payer, mut asked) = (town.restore(3), BTreeSet::new());
    deafen(&mut town, &shop);
    town.send(&payer, plain(&shop, 1)).unwrap();
    let (wallet, refusal) = (shop.wallet.clone(), Refusal::Unsupported(Levels::SPOKEN));
    let look = async move { wallet.recent_balance(2 * SECOND).await };
    let refuse = move |it: &Envelope| match it.message {
        Message::Request { id, body: Request::Arrivals { .. }, .. } => {
            asked.insert(id);
            None
        }
        Message::Reply { id, .. } if asked.contains(&id) => {
            Some(Message::Reply { id, group: GroupId::NONE, body: Reply::Refused(refusal.clone()) })
        }
        _ => None,
    };
    let balance =
        finish_with_replacements(&mut town, |town| town.world.spawn(shop.id, look), refuse);
    assert_eq!(undated(balance), settled(3401));
}

#[test]
fn one_sync_merges_all_and_so_does_an_idle_one() {
    let mut town = Town::new(1, 7, &[(1, 1_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &shop, 2500, 1);
    assert_eq!(town.sync(&shop).balance, settled(2500));
    assert!(shop.wallet.count_coins() <= AT_REST);

    shower(&mut town, &payer, &shop, 1500, 1);
    town.ask(&shop, async |wallet| wallet.refresh().await.unwrap());
    assert!(shop.wallet.count_coins() > 2 * AT_REST);
    assert_eq!(town.sync(&shop).balance, settled(4000));
    assert!(shop.wallet.count_coins() <= AT_REST);
}

#[test]
fn a_sync_goes_on_after_merges_that_were_late() {
    let mut town = Town::new(1, 7, &[(1, 1_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &shop, 1500, 1);
    let is_spend = |it: &Request| matches!(it, Request::Write { .. });
    let filter = crate::freshness::drop_requests(&mut town, &shop, is_spend);
    let wallet = shop.wallet.clone();
    let sync = town.world.spawn(shop.id, async move { wallet.sync().await });
    town.world.run_for(11 * SECOND);
    town.world.lift(filter);
    assert_eq!(town.world.finish(sync).unwrap().balance, settled(1500));
    assert!(shop.wallet.count_coins() <= AT_REST);
}

/// Pays the shop so many coins each second.
fn sell(town: &mut Town, payer: &Holder, shop: &Holder, seconds: u32, each: usize) {
    for _ in 0..seconds {
        let recipients = vec![recipient(shop.wallet.address(), 10, ""); each];
        drop(town.start(payer, Payment { id: None, recipients }));
        town.world.run_for(SECOND);
    }
}

#[test]
fn steady_income_is_merged_and_a_short_rush_is_left_for_the_lull() {
    let mut town = Town::new(1, 7, &[(1, 10_000_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.serve(&payer);
    town.serve(&shop);
    let spends = count_requests(&mut town, &shop, |it| matches!(it, Request::Write { .. }));
    sell(&mut town, &payer, &shop, 30, 15);
    assert_eq!((shop.wallet.count_coins(), spends.get()), (450, 0));
    sell(&mut town, &payer, &shop, 100, 15);
    assert!(shop.wallet.count_coins() < 500, "{}", shop.wallet.count_coins());

    let start = town.world.now();
    town.send(&shop, plain(&payer, 5)).unwrap();
    assert!(town.world.now() - start < 4 * ROUND_TRIP);
    town.world.run_for(20 * SECOND);
    assert!(shop.wallet.count_coins() <= AT_REST);
    assert_eq!(recent(&mut town, &shop), settled(130 * 150 - 5));
    assert!(spends.get() < 7 * 130 * 15 * 16 / 15);
}
