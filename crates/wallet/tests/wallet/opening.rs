//! What a wallet sends between its opening and its closing.

use std::time::Duration;

use thistle_wallet::{Clock, Config};

use crate::completeness::look;
use crate::freshness::drop_requests;
use crate::moments::pay_into_the_spare;
use crate::restoring::watch_only;
use crate::round_trips::{count_requests, pay, shown};
use crate::town::{Holder, ROUND_TRIP, Town, named, settled};

const SECOND: Duration = Duration::from_secs(1);

/// A payer that has just been started from its folder, and a served shop.
fn reopened() -> (Town, Holder, Holder) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.serve(&shop);
    payer.wallet.flush().unwrap();
    town.crash(&payer);
    let an_hour_later = Clock::Simulated { unix_ms_at_open: 3_600_000 };
    let payer = town.open_with(1, payer.disk, Config { clock: an_hour_later, ..Config::default() });
    (town, payer, shop)
}

fn has_receipt(town: &mut Town, watcher: &Holder, id: &str) -> bool {
    town.sync(watcher);
    watcher.wallet.receipt(id).unwrap().is_some()
}

#[test]
fn an_opening_writes_no_head_and_the_first_payment_takes_three_round_trips_and_one_head() {
    let (mut town, payer, shop) = reopened();
    let requests = count_requests(&mut town, payer.id);
    town.go_online(&payer);
    town.world.run_for(SECOND / 2);
    // Both inboxes, and a watch on the first. The bid is also the reading of the log.
    requests.borrow_mut().remove("Locate");
    assert_eq!(shown(&requests), "List 19, Prepare 14");
    assert!(payer.wallet.was_up_to_date());
    assert_eq!(pay(&mut town, &payer, &shop, "a"), 3.0);
    // The third home gets it a second later.
    assert_eq!(requests.borrow()["Accept"], 14 + 7);
}

#[test]
fn the_first_question_about_the_balance_has_a_head_decided() {
    let (mut town, payer, _) = reopened();
    town.go_online(&payer);
    let requests = count_requests(&mut town, payer.id);
    for accepts in [Some(14), None] {
        assert_eq!(look(&mut town, &payer), settled(1000));
        assert_eq!(requests.take().get("Accept").copied(), accepts);
    }
}

#[test]
fn the_end_of_a_payment_goes_with_the_next_record_or_within_a_minute() {
    let (mut town, payer, shop) = reopened();
    let watcher = watch_only(&mut town, 1);
    town.go_online(&payer);
    for id in ["a", "b"] {
        town.send(&payer, named(id, &shop, 1)).unwrap();
        town.world.run_for(SECOND);
    }
    assert_eq!(["a", "b"].map(|id| has_receipt(&mut town, &watcher, id)), [true, false]);
    town.world.run_for(60 * SECOND);
    assert!(has_receipt(&mut town, &watcher, "b"));
}

#[test]
fn a_tab_logs_it_at_once() {
    let (mut town, payer, shop) = reopened();
    let watcher = watch_only(&mut town, 1);
    payer.wallet.expect_sudden_close();
    town.go_online(&payer);
    town.send(&payer, named("a", &shop, 1)).unwrap();
    town.world.run_for(SECOND / 4);
    town.crash(&payer);
    assert!(has_receipt(&mut town, &watcher, "a"));
}

#[test]
fn a_server_logs_it_at_once_and_a_command_before_it_leaves() {
    let (mut town, payer, shop) = reopened();
    let watcher = watch_only(&mut town, 1);
    town.send(&payer, named("a", &shop, 1)).unwrap();
    town.ask(&payer, async |wallet| wallet.archive().await).unwrap();
    let payer = town.run_again(&payer);
    assert!(has_receipt(&mut town, &watcher, "a"));
    town.serve(&payer);
    town.send(&payer, named("b", &shop, 1)).unwrap();
    town.world.run_for(SECOND / 4);
    assert!(has_receipt(&mut town, &watcher, "b"));
}

#[test]
fn a_wallet_that_is_opened_to_be_paid_leaves_the_log_to_its_next_payment() {
    let (mut town, payer, shop) = reopened();
    let person = town.open(3, thistle_store::MemoryStore::new());
    let requests = count_requests(&mut town, person.id);
    town.go_online(&person);
    town.send(&payer, named("a", &person, 10)).unwrap();
    town.world.run_for(SECOND);
    person.wallet.go_offline();
    town.world.run_for(120 * SECOND);
    assert!(!requests.take().contains_key("Prepare"), "it has taken a turn");
    assert_eq!(town.restore(3).balance(), settled(10));
    town.go_online(&person);
    town.send(&person, named("b", &shop, 10)).unwrap();
}

#[test]
fn one_that_stays_watches_its_spare_and_takes_the_turn() {
    let (mut town, payer, shop) = reopened();
    let person = town.open(3, thistle_store::MemoryStore::new());
    town.go_online(&person);
    pay_into_the_spare(&mut town, &payer, &person);
    town.world.run_for(SECOND);
    assert_eq!(person.balance(), settled(0));
    town.world.run_for(10 * SECOND);
    assert_eq!(person.balance(), settled(100));
    assert_eq!(pay(&mut town, &person, &shop, "a"), 3.0);
}

#[test]
fn a_command_logs_it_although_its_last_head_is_lost() {
    let (mut town, payer, shop) = reopened();
    let watcher = watch_only(&mut town, 1);
    town.send(&payer, named("a", &shop, 1)).unwrap();
    let loss = drop_requests(&mut town, &payer, |_| true);
    let wallet = payer.wallet.clone();
    let exit = town.world.spawn(payer.id, async move {
        wallet.archive().await.unwrap();
        wallet.close();
    });
    let _ = town.world.run_until(ROUND_TRIP, |_| exit.is_finished());
    town.world.lift(loss);
    town.world.finish(exit);
    town.crash(&payer);
    assert!(has_receipt(&mut town, &watcher, "a"));
}

#[test]
fn one_that_does_not_stay_counts_and_spends_what_its_spare_has() {
    for spent in [0, 60] {
        let (mut town, payer, shop) = reopened();
        let person = town.open(3, thistle_store::MemoryStore::new());
        town.go_online(&person);
        let start = town.world.now();
        pay_into_the_spare(&mut town, &payer, &person);
        if spent > 0 {
            town.send(&person, named("a", &shop, spent)).unwrap();
        }
        assert_eq!(look(&mut town, &person), settled(100 - spent));
        assert!(town.world.now() - start < 5 * SECOND, "it has stayed");
    }
}

#[test]
fn the_words_end_a_payment_whose_end_was_put_off_and_lost() {
    let (mut town, payer, shop) = reopened();
    let watcher = watch_only(&mut town, 1);
    town.go_online(&payer);
    let receipt = town.send(&payer, named("a", &shop, 100)).unwrap();
    town.crash(&payer);
    assert_eq!(town.try_sync(&watcher).unwrap().balance, settled(900));
    let heir = town.restore(1);
    assert_eq!(town.send(&heir, named("a", &shop, 100)).unwrap().outputs, receipt.outputs);
    assert!(has_receipt(&mut town, &watcher, "a"));
    town.drain(&heir, 900);
    assert_eq!(look(&mut town, &shop), settled(100));
}
