//! Payments of all, beside stalls, outages and other claims on the money.

use std::time::Duration;

use thistle_client::Task;
use thistle_money::{Address, Amount};
use thistle_wallet::payout::{Aim, Payout};
use thistle_wallet::{Asking, Leaving, OrderState, Payment, SendError, Sweep, Waiting};

use crate::completeness::records;
use crate::orders::{SECOND, ask_and_give_up};
use crate::payouts::{book, open, pay, rows, scene};
use crate::town::{Holder, Town, named, recipient};

const fn keeping(units: u64) -> Sweep {
    Sweep { leaving: Leaving::PaymentsAndPayouts, keep: Amount(units), gap: Duration::ZERO }
}

fn count(town: &mut Town, copy: &Holder, sweep: Sweep) -> Option<(String, u64)> {
    let due = town.ask(copy, async move |wallet| wallet.next_sweep(sweep).await.unwrap());
    due.map(|(id, amount)| (id, amount.0))
}

fn start(
    town: &mut Town,
    copy: &Holder,
    to: &Holder,
    (id, units): (String, u64),
) -> Task<Result<(), SendError>> {
    let payment =
        Payment { id: Some(id), recipients: vec![recipient(to.wallet.address(), units, "")] };
    let (wallet, asking) = (copy.wallet.clone(), Asking { is_all: true, ..Asking::default() });
    town.world.spawn(copy.id, async move { wallet.send_chosen(payment, asking).await.map(drop) })
}

/// Counts and pays, and returns the id and the amount.
fn sweep(town: &mut Town, copy: &Holder, to: &Holder, how: Sweep) -> Option<(String, u64)> {
    let due = count(town, copy, how)?;
    let paying = start(town, copy, to, due.clone());
    town.world.finish(paying).unwrap();
    Some(due)
}

fn due(number: u64, units: u64) -> Option<(String, u64)> {
    Some((format!("sweep:{number}"), units))
}

/// A till with coins of 100 and 900, its payee, and the address of the first coin, whose stall takes nothing else of theirs.
fn till_beside_a_stall() -> (Town, [Holder; 2], Address) {
    let scene = |world_seed| {
        let mut town = Town::new(world_seed, 60, &[(1, 100), (1, 900)]);
        let [small, large] =
            [0, 1].map(|it| town.world.genesis().output(it).unwrap().0.key.address());
        let lost = town.world.group(small)[..3].to_vec();
        let mut needed = records(&town, 1).into_iter().chain(records(&town, 2)).chain([large]);
        needed.all(|at| town.world.group(at).iter().all(|it| !lost.contains(it))).then(|| {
            let holders = [town.create(1), town.create(2)];
            (town, holders, small)
        })
    };
    (1..200).find_map(scene).unwrap()
}

#[test]
fn a_wallet_that_was_closed_during_a_stall_counts_no_frozen_coin() {
    let (mut town, [till, cold], coin) = till_beside_a_stall();
    till.wallet.flush().unwrap();
    town.crash(&till);
    town.make_stall(coin);
    let till = town.open(1, till.disk.clone());
    assert_eq!(sweep(&mut town, &till, &cold, Sweep::MOVE), due(1, 900));
}

#[test]
fn a_sweep_that_needs_a_coin_which_then_freezes_is_refused_and_the_next_takes_the_rest() {
    let (mut town, [till, cold], coin) = till_beside_a_stall();
    town.serve(&till);
    let early = count(&mut town, &till, keeping(10));
    assert_eq!(early, due(1, 990));
    town.world.group(coin)[..3].iter().for_each(|node| town.world.crash(*node));
    town.world.run_for(10 * SECOND);
    let mut paying = start(&mut town, &till, &cold, early.unwrap());
    town.world.run_for(120 * SECOND);
    assert!(paying.try_take().expect("it waits for the cell").unwrap_err().is_refusal());
    assert_eq!(sweep(&mut town, &till, &cold, keeping(10)), due(2, 890));
    assert_eq!(till.balance().spendable, Amount(10));
}

#[test]
fn all_leaves_the_money_of_a_payment_that_waits_for_a_frozen_coin() {
    let (mut town, [till, landlord], coin) = till_beside_a_stall();
    town.make_stall(coin);
    town.try_sync(&till).unwrap();
    ask_and_give_up(&mut town, &till, named("rent", &landlord, 950));
    town.world.run_for(20 * SECOND);
    assert_eq!(till.wallet.orders().unwrap()[0].waiting, Waiting::Stalled);
    assert_eq!(till.balance().spendable, Amount(900));
    assert_eq!(till.wallet.free_funds(Leaving::Payments), Ok(Amount::ZERO));
}

#[test]
fn a_sweep_that_an_earlier_run_left_waiting_is_never_paid() {
    let (mut town, [till, _, old_address]) = scene(1, 7);
    let first = count(&mut town, &till, keeping(10)).unwrap();
    town.world.isolate(till.id);
    let _unanswered = start(&mut town, &till, &old_address, first);
    town.world.run_for(SECOND);
    let (till, new_address) = (town.run_again(&till), town.create(3));
    town.sync(&till);
    assert!(matches!(till.wallet.order("sweep:1"), Ok(OrderState::Refused(_))));
    assert_eq!(sweep(&mut town, &till, &new_address, keeping(10)), due(2, 3990));
}

#[test]
fn a_sweep_gives_way_to_a_payout_that_is_opened_after_its_count_but_a_move_does_not() {
    for how in [keeping(500), Sweep::MOVE] {
        let (mut town, [till, office, cold]) = scene(1, 7);
        let counted = count(&mut town, &till, how).unwrap();
        let wages = rows([(cold.wallet.address(), 1200, "wages".to_owned())]);
        book(&mut town, &office, &wages, "march", Aim::Pay).unwrap();
        let paying = start(&mut town, &till, &cold, counted);
        let is_paid = town.world.finish(paying).is_ok();
        assert_eq!(is_paid, how.leaving == Leaving::Payments);
        assert_eq!(count(&mut town, &till, how), due(2, 2300).filter(|_| !is_paid));
    }
}

#[test]
fn so_does_a_payment_of_all_under_its_callers_id() {
    let (mut town, [till, office, cold]) = scene(1, 7);
    let wages = rows([(cold.wallet.address(), 1200, "wages".to_owned())]);
    book(&mut town, &office, &wages, "march", Aim::Pay).unwrap();
    for (id, units, is_paid) in [("monday", 3500, false), ("tuesday", 2800, true)] {
        let paying = start(&mut town, &till, &cold, (id.to_owned(), units));
        assert_eq!(town.world.finish(paying).is_ok(), is_paid);
    }
}

#[test]
fn a_payment_of_all_that_waits_does_not_leave_that_payout_unfunded() {
    let (mut town, [till, office, cold]) = scene(1, 7);
    town.world.isolate(till.id);
    let _unanswered = start(&mut town, &till, &cold, ("monday".to_owned(), 4000));
    town.world.run_for(SECOND);
    let till = town.run_again(&till);
    till.wallet.hold_orders(120 * SECOND);
    let wages = rows([(cold.wallet.address(), 1200, "wages".to_owned())]);
    assert!(pay(&mut town, &till, &wages, "march").is_err(), "the later one came first");
    book(&mut town, &office, &wages, "march", Aim::Pay).unwrap();
    assert_eq!(pay(&mut town, &till, &wages, "march").unwrap().1, None);
}

#[test]
fn a_dry_run_counts_a_waiting_payment_of_all_that_has_left_an_open_payout_its_money() {
    let (mut town, [till, _, cold]) = scene(1, 7);
    let wages = |to: &Holder, units| rows([(to.wallet.address(), units, "wages".to_owned())]);
    let april = wages(&town.create(3), 2000);
    book(&mut town, &till, &wages(&cold, 1200), "march", Aim::Pay).unwrap();
    town.world.isolate(till.id);
    let _unanswered = start(&mut town, &till, &cold, ("monday".to_owned(), 2800));
    town.world.run_for(SECOND);
    let till = town.run_again(&till);
    let payout = Payout::new(&till.wallet, Some(&april), Some("april"), Default::default());
    assert!(payout.unwrap().rehearse(Aim::Pay).unwrap().lack.is_some(), "it is overlooked");
}

#[test]
fn cancelled_ids_do_not_end_the_sweeps() {
    let (mut town, [till, _, cold]) = scene(1, 7);
    let numbers = (0..63).flat_map(|bit| [1_u64 << bit, (1 << 62) - (1 << bit)]);
    for id in numbers.map(|number| format!("sweep:{number}")) {
        town.ask(&till, async move |wallet| wallet.cancel(id).await.unwrap());
    }
    for keep in [3000, 2000, 1000] {
        assert_eq!(sweep(&mut town, &till, &cold, keeping(keep)).unwrap().1, 1000);
    }
}

#[test]
fn the_gap_between_sweeps_holds_across_copies_and_restarts() {
    let (mut town, [till, standby, cold]) = scene(1, 7);
    let each_minute = |keep| Sweep { gap: 60 * SECOND, ..keeping(keep) };
    assert_eq!(sweep(&mut town, &till, &cold, each_minute(3000)), due(1, 1000));
    till.wallet.flush().unwrap();
    town.crash(&till);
    town.world.run_for(30 * SECOND);
    let till = open(&mut town, till.disk.clone());
    for copy in [&till, &standby] {
        assert_eq!(count(&mut town, copy, each_minute(10)), None);
    }
    town.world.run_for(30 * SECOND);
    town.sync(&standby);
    assert_eq!(sweep(&mut town, &standby, &cold, each_minute(10)), due(2, 2990));
}
