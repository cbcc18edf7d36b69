//! A desk's plans beside cells that are silent, or stalled.

use thistle_money::{Amount, WalletKeys};
use thistle_protocol::Request;
use thistle_signing::{File, Journal, Signed};
use thistle_wallet::payout::{Aim, PayoutError, PlanningError};
use thistle_wallet::{Asking, SendError, WalletError};

use super::{COLD, scene, scene_on, sign_payment, submit};
use crate::completeness::records;
use crate::freshness::drop_requests;
use crate::payouts::{book, rows};
use crate::town::{named, plain, seed, settled};

#[test]
fn an_upkeep_trip_frees_the_change_that_a_stalled_cell_has_paid() {
    let scene = |world_seed| {
        let (mut town, coins, desk, shop) = scene_on(world_seed, 60, &[1000]);
        let file = sign_payment(&town, &coins, "first", &shop, 10);
        submit(&mut town, &desk, &file).unwrap();
        let (parent, change) = (coins[0].input.key.address(), desk.wallet.coins().unwrap()[0].key);
        let group = town.world.group(parent);
        let mut used = records(&town, COLD).into_iter().chain([change.address()]);
        let is_apart = used.all(|at| town.world.group(at).iter().all(|it| !group.contains(it)));
        is_apart.then_some((town, desk, parent))
    };
    let (mut town, desk, parent) = (1..100).find_map(scene).unwrap();
    town.make_stall(parent);
    assert_eq!(town.sync(&desk).balance.frozen, Amount(990));

    let plan = town.ask(&desk, async |it| it.plan_upkeep().await.unwrap()).to_bytes();
    assert!(plan.starts_with(b"thistle plan 2\n"), "a signer of 0.7.0 must ask for an upgrade");
    let (keys, network) = (WalletKeys::from_seed(&seed(COLD).0), town.world.network().clone());
    let checked = File::from_bytes(&plan).unwrap().into_plan().check(network.genesis(), &keys);
    let signed = checked.unwrap().sign(&keys, &Journal::default()).unwrap().to_bytes();
    let file = Signed::from_bytes(&signed).unwrap().open(network.id(), keys.view()).unwrap();
    submit(&mut town, &desk, &file).unwrap();
    assert_eq!(town.sync(&desk).balance, settled(990));
}

#[test]
fn a_desk_that_could_not_check_its_income_does_not_say_that_it_lacks_funds() {
    let (mut town, coins, desk, shop) = scene(1, &[510]);
    let file = sign_payment(&town, &coins, "loan", &shop, 500);
    submit(&mut town, &desk, &file).unwrap();
    town.sync(&shop);
    town.send(&shop, plain(&desk, 400)).unwrap();
    let silence = drop_requests(&mut town, &desk, |it| matches!(it, Request::Settle { .. }));
    assert_eq!(town.try_sync(&desk).unwrap().unknown_notes, 1);
    let plan = |units| desk.wallet.plan_payment(&named("rent", &shop, units), &Asking::default());
    assert_eq!(plan(100), Err(WalletError::Unavailable.into()));
    let wages = rows([(shop.wallet.address(), 100, String::new())]);
    let booked = book(&mut town, &desk, &wages, "wages", Aim::Pay);
    assert!(matches!(booked, Err(PayoutError::Wallet(WalletError::Unavailable))));

    town.world.lift(silence);
    town.sync(&desk);
    assert!(plan(100).is_ok());
    assert!(matches!(plan(500), Err(PlanningError::Refused(SendError::Insufficient { .. }))));
}
