//! A hint saves a round trip, and changes no answer.

use futures_util::future::try_join_all;
use thistle_client::Inbox;
use thistle_crypto::hash;
use thistle_money::{Address, Lock, Paid, Payee};
use thistle_protocol::Request;

use crate::completeness::look;
use crate::freshness::drop_requests;
use crate::hostile::{self, Loose, loosen, post};
use crate::orders::SECOND;
use crate::round_trips::{count_requests, pay, served_pair};
use crate::town::{Holder, ROUND_TRIP, Town, settled};

/// A stranger tells the shop to wait at these addresses.
fn hint_at(town: &mut Town, shop: &Holder, loose: &Loose, addresses: Vec<Address>) {
    let (address, amount) = (shop.wallet.address(), loose.coin.input.amount);
    let (network, coins) = (town.world.network().id(), std::slice::from_ref(&loose.coin));
    let payees = [Payee::Wallet { address, amount, memo: String::new() }];
    let payment = shop.wallet.view_keys().pay(network, coins, &payees, &hash("hint", &0));
    let Paid::Wallet { sealer, .. } = payment.unwrap().paid.remove(0) else { panic!("no note") };
    let (id, inbox) = (town.world.add_client(), Inbox::of(&address));
    let client = town.world.client(id);
    let hints = async move {
        try_join_all(addresses.iter().map(|it| client.hint(inbox, sealer.hint(*it)))).await
    };
    town.world.block_on(id, hints).unwrap();
    town.world.run_for(ROUND_TRIP * 2);
}

#[test]
fn a_hint_or_its_read_that_is_lost_costs_a_round_trip_or_little_more() {
    let (mut town, payer, shop) = served_pair(7);
    assert_eq!(pay(&mut town, &payer, &shop, "a"), 3.0);
    let filter = drop_requests(&mut town, &payer, |it| matches!(it, Request::Hint { .. }));
    assert_eq!(pay(&mut town, &payer, &shop, "b"), 4.0);
    town.world.lift(filter);
    drop_requests(&mut town, &shop, |it| matches!(it, Request::AwaitSettle(_)));
    assert_eq!(pay(&mut town, &payer, &shop, "c"), 4.5);
}

#[test]
fn a_hint_at_a_saved_settle_credits_nothing_but_that_settles_own_note() {
    let (mut town, payer, shop) = served_pair(7);
    let loose = loosen(&mut town, &payer, 100);
    let [(spend, note), (rival, junk)] = [0, 1].map(|variant| loose.promise(&town, &shop, variant));
    let locks = [&spend, &rival].map(|it| Lock { key: it.key, tx: it.signed().unwrap().tx });
    assert!(hostile::pay(&mut town, spend));
    hint_at(&mut town, &shop, &loose, locks.map(|it| it.address()).to_vec());
    post(&mut town, &shop, vec![junk]);
    assert_eq!((look(&mut town, &shop), shop.history()), (settled(0), vec![]));
    let requests = count_requests(&mut town, shop.id);
    post(&mut town, &shop, vec![note]);
    town.wait_for(&shop, 100);
    assert!(!requests.borrow().contains_key("Settle"), "the hint brought no certificate");
}

#[test]
fn a_flood_of_hints_costs_a_payment_little_and_the_shop_a_bounded_number_of_reads() {
    let (mut town, payer, shop) = served_pair(7);
    let loose = loosen(&mut town, &payer, 100);
    let requests = count_requests(&mut town, shop.id);
    for (round, count) in [300, 3000].into_iter().enumerate() {
        let addresses = (0..count).map(|it| Address(hash("nowhere", &(count, it))));
        hint_at(&mut town, &shop, &loose, addresses.collect());
        let taken = pay(&mut town, &payer, &shop, &count.to_string());
        assert!(taken <= 4.5, "{taken} round trips after {count} hints");
        assert_eq!(look(&mut town, &shop), settled(10 * (1 + round as u64)));
        town.world.run_for(5 * SECOND);
        let reads = requests.take()["AwaitSettle"];
        assert!(reads <= 7 * 512, "{reads} reads for {count} hints");
    }
    assert_eq!(pay(&mut town, &payer, &shop, "after"), 3.0);
}
