//! Orders that a server takes while its link is down.

use thistle_protocol::Request;
use thistle_wallet::SendError;

use super::*;
use crate::freshness::drop_requests;

/// A server that holds the turn, and a place where a cell can stall without stopping it.
fn serving(world_seed: u64) -> Firm {
    let mut firm = Firm::new(world_seed, 40);
    firm.town.serve(&firm.till);
    firm.town.send(&firm.till, bill(firm.payee(1), "first")).unwrap();
    firm.town.world.run_for(10 * SECOND);
    firm
}

#[test]
fn an_order_from_an_outage_pays_into_no_cell_that_was_listed_meanwhile() {
    for comes_last in [false, true] {
        let mut firm = serving(1);
        let mut wide = bill(firm.payee(1), "wide");
        wide.recipients = vec![wide.recipients[0].clone(); 30];
        firm.town.world.isolate(firm.till.id);
        let early = (!comes_last).then(|| firm.town.start(&firm.till, wide.clone()));
        let small = firm.till.wallet.coins().unwrap().into_iter().map(|it| it.key.address());
        let stalls = firm.stall_one_of(small).unwrap();
        let mut paying = early.unwrap_or_else(|| firm.town.start(&firm.till, wide));
        firm.town.world.run_for(millis(300));
        firm.town.world.reconnect(firm.till.id);
        firm.town.world.run_for(60 * SECOND);
        let outputs = paying.try_take().expect("a frozen coin is taken").unwrap().outputs;
        assert!(
            !outputs.iter().any(|it| stalls.contains(&it.key.address())),
            "a stall is paid into"
        );
    }
}

#[test]
fn an_order_from_an_outage_takes_no_coin_that_has_frozen_meanwhile() {
    let scene = |world_seed| {
        let mut firm = serving(world_seed);
        firm.town.world.isolate(firm.till.id);
        let coins = firm.till.wallet.coins().unwrap().into_iter();
        let chosen = coins.filter(|it| it.amount.0 >= UNITS).min_by_key(|it| (it.amount, it.key));
        let paying = firm.town.start(&firm.till, bill(firm.payee(1), "rent"));
        firm.stall_one_of([chosen.unwrap().key.address()]).map(|_| (firm, paying))
    };
    for (mut firm, mut paying) in (0..).filter_map(scene).take(3) {
        firm.town.world.reconnect(firm.till.id);
        firm.town.world.run_for(60 * SECOND);
        assert!(matches!(paying.try_take(), Some(Ok(_))), "a frozen coin is taken");
    }
}

#[test]
fn a_sweep_from_an_outage_leaves_the_money_of_a_payout_that_was_opened_meanwhile() {
    let mut firm = Firm::new(1, 7);
    firm.town.serve(&firm.till);
    firm.town.send(&firm.till, bill(firm.payee(1), "first")).unwrap();
    firm.town.world.run_for(10 * SECOND);
    firm.town.world.isolate(firm.till.id);
    let (wallet, kept) = (firm.till.wallet.clone(), 2_000_000);
    let most = wallet.balance().spendable.0 - kept;
    let sweep =
        Payment { id: Some("sweep:1".into()), ..Payment::to(firm.payee(1), Amount(most - 1000)) };
    let asking = Asking { is_all: true, ..Asking::default() };
    let sweeping =
        firm.town.world.spawn(firm.till.id, async move { wallet.send_chosen(sweep, asking).await });
    let wages = crate::payouts::rows([(firm.payee(2), kept + 2000, "wages".to_owned())]);
    firm.town.world.run_for(SECOND);
    firm.plan_payout("2027-03", &wages);
    firm.town.world.reconnect(firm.till.id);
    assert!(firm.town.world.finish(sweeping).is_err(), "a payout's money is swept");
}

/// The rival is proposed first, and is undecided as the log comes to the order.
#[test]
fn an_order_waits_for_a_rival_of_its_own_copy_that_has_overtaken_it() {
    let mut firm = Firm::new(1, 7);
    firm.town.serve(&firm.till);
    firm.town.send(&firm.till, bill(firm.payee(1), "first")).unwrap();
    firm.town.world.run_for(10 * SECOND);
    let (rent, wallet) = (bill(firm.payee(1), "rent"), firm.till.wallet.clone());
    // This has it wait for a reading of the log, which comes sooner than the rival's head.
    wallet.check_before_paying("rent".into());
    let cut = drop_requests(&mut firm.town, &firm.till, |it| matches!(it, Request::Accept { .. }));
    let rival = Payment { id: Some("rival".into()), ..rent.clone() };
    let careful = firm
        .town
        .world
        .spawn(firm.till.id, async move { wallet.send_chosen(rent, unless_twin()).await });
    firm.town.world.run_for(millis(10));
    let rival = firm.town.start(&firm.till, rival);
    firm.town.world.run_for(millis(500));
    firm.town.world.lift(cut);
    firm.town.world.finish(rival).unwrap();
    let twins = SendError::Twins(vec!["rival".into()]);
    assert_eq!(firm.town.world.finish(careful), Err(twins), "a twin is paid");
}
