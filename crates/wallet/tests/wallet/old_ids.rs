//! An old seed's id may have been used by an earlier release, which recorded that in a slot of the id's own.

use std::time::Duration;

use thistle_money::{Address, Amount, WalletKeys};
use thistle_wallet::{Payment, SendError, Waiting};

use crate::town::{OLD, Town, named, plain, seed, settled};

fn slot(town: &Town, id: &str) -> Address {
    let keys = WalletKeys::from_seed(&seed(OLD).0);
    let tweak = keys.view().derive("thistle/lasting-slot", &(town.world.network().id(), (0u8, id)));
    Address::of(&keys.secret_of(0, &tweak).public())
}

#[test]
fn an_id_in_a_stall_is_unknown_holds_no_coin_and_pays_once_when_that_reopens() {
    let mut town = Town::new(1, 60, &[(OLD, 1000)]);
    let (payer, shop) = (town.create(OLD), town.create(2));
    let coin = town.world.group(payer.wallet.coins().unwrap()[0].key.address());
    let is_apart = |id: &String| !coin.contains(&town.world.group(slot(&town, id))[0]);
    let id = (0..).map(|number| format!("order-{number}")).find(is_apart).unwrap();
    let (lost, stalls) = town.make_stall(slot(&town, &id));
    for _ in 0..2 {
        let error = town.send(&payer, named(&id, &shop, 10)).unwrap_err();
        assert!(error == SendError::IdStalled && !error.is_refusal());
    }
    assert_eq!(town.send(&payer, named(&id, &shop, 20)), Err(SendError::IdInUse));
    assert_eq!(payer.wallet.orders().unwrap()[0].waiting, Waiting::Stalled);
    town.sync(&payer);
    assert_eq!(payer.balance().spendable, Amount(1000));

    // An id that the wallet makes has no old slot, wherever that would lie.
    let (mut payer, mut backups) = (town.run_again(&payer), Vec::new());
    let minted = std::iter::repeat_with(|| payer.wallet.new_id().unwrap())
        .find(|id| stalls.contains(&slot(&town, id)));
    let payment = Payment { id: minted, ..plain(&shop, 1) };
    let mut sending = town.start(&payer, payment);
    let sent = loop {
        town.world.run_for(Duration::from_millis(40));
        backups.push(payer.disk.snapshot());
        if let Some(sent) = sending.try_take() {
            break sent;
        }
    };
    sent.unwrap();

    town.reopen(&lost);
    payer = town.run_again(&payer);
    for backup in backups {
        let revived = town.open(OLD, backup);
        town.sync(&revived);
    }
    town.sync(&payer);
    town.sync(&shop);
    assert_eq!((payer.balance(), shop.balance()), (settled(989), settled(11)));
}

#[test]
fn a_wallet_that_slept_through_the_end_of_a_stall_calls_no_id_stalled() {
    for is_online in [false, true] {
        let mut town = Town::new(1, 60, &[(OLD, 1000)]);
        let (payer, shop) = (town.create(OLD), town.create(2));
        if is_online {
            town.go_online(&payer);
        }
        let (lost, stalls) = town.make_stall(slot(&town, "first"));
        let ids = (0..).map(|number| format!("order-{number}"));
        let ids = Vec::from_iter(ids.filter(|id| stalls.contains(&slot(&town, id))).take(3));
        assert_eq!(town.send(&payer, named("first", &shop, 10)), Err(SendError::IdStalled));

        town.world.pause(payer.id);
        town.reopen(&lost);
        let sends = Vec::from_iter(ids.iter().map(|id| town.start(&payer, named(id, &shop, 10))));
        town.world.resume(payer.id);
        for send in sends {
            town.world.finish(send).unwrap();
        }
    }
}

#[test]
fn a_cancelled_order_whose_id_is_in_a_stall_is_listed_as_being_refused() {
    let mut town = Town::new(1, 60, &[(OLD, 1000)]);
    let (payer, shop) = (town.create(OLD), town.create(2));
    town.make_stall(slot(&town, "rent"));
    assert_eq!(town.send(&payer, named("rent", &shop, 10)), Err(SendError::IdStalled));
    let wallet = payer.wallet.clone();
    let _cancel = town.world.spawn(payer.id, async move { wallet.cancel("rent".into()).await });
    town.world.run_for(Duration::from_secs(1));
    assert_eq!(payer.wallet.orders().unwrap()[0].waiting, Waiting::Refusal);
}
