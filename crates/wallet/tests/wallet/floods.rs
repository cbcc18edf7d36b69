//! Free notes, in either inbox, make a wallet write little junk, and leave it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use thistle_client::{Inbox, spare_inbox};
use thistle_crypto::{SecretKey, hash};
use thistle_money::{Amount, Delivery, Effect, Input, OneTimeKey, Source, Transaction};

use crate::completeness::look;
use crate::hostile::{loosen, post, write};
use crate::junk::parked;
use crate::restoring::inbox;
use crate::round_trips::count_requests;
use crate::town::{Town, plain, settled};

const NOTES: u32 = 600;

/// Each note has cost one question at most, and nothing that a node would store.
fn assert_few(requests: &RefCell<BTreeMap<String, u32>>, notes: u32) {
    let requests = requests.borrow();
    assert!(!requests.contains_key("Write") && requests["Settle"] <= 7 * notes, "{requests:?}");
}

#[test]
fn a_sync_writes_few_settles_for_empty_promises() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let notes = (0..NOTES).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    post(&mut town, &shop, notes);
    (0..10).for_each(|_| drop(town.send(&payer, plain(&shop, 1))));
    let (requests, start) = (count_requests(&mut town, shop.id), town.world.now());
    assert_eq!(town.sync(&shop).received, 10);
    assert_few(&requests, NOTES + 10);
    assert!(town.world.now() - start < Duration::from_secs(5));
}

#[test]
fn nor_does_a_server_that_finds_them_in_its_spare() {
    let mut town = Town::new(1, 7, &[(1, 1000), (2, 50)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(5));
    let notes = Vec::from_iter((0..NOTES).map(|variant| loose.promise(&town, &shop, variant).1));
    let (client, first) = (town.world.client(payer.id), Inbox::of(&shop.wallet.address()));
    let spare = Inbox { key: spare_inbox(&first.key).1, ..first };
    let posts = async move { try_join_all(notes.iter().map(|it| client.post(spare, it))).await };
    town.world.block_on(payer.id, posts).unwrap();
    let requests = count_requests(&mut town, shop.id);
    let balance = look(&mut town, &shop);
    assert_few(&requests, NOTES);
    assert_eq!(balance, settled(50));
    let start = town.world.now();
    town.send(&shop, plain(&payer, 5)).unwrap();
    assert!(town.world.now() - start < Duration::from_secs(3));
}

#[test]
fn notes_of_a_transaction_that_is_half_saved_leave_the_store_too() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (loose, network) = (loosen(&mut town, &payer, 1), town.world.network().id());
    let (lead, to) = (loose.coin.input, shop.wallet.view_keys().public());
    let missing = Input { key: OneTimeKey(SecretKey::from_seed(&[7; 32]).public()), ..lead };
    let delivery =
        Delivery::with_memo(&to, &hash("secret", &0), Source::Lead(lead.key), 0, Amount(2), "");
    let delivery = delivery.unwrap();
    let effect = Effect::Pay(vec![delivery.input().output()]);
    let assembled = Transaction { inputs: vec![lead, missing], effect }.assemble(network).unwrap();
    assert!(write(&mut town, assembled.spend(&loose.secret, loose.coin.origin.clone()).unwrap()));
    let note = |depth| {
        let (_, mut origin) = assembled.output(0).unwrap();
        origin.trail.depth = depth;
        delivery.note(origin, "").unwrap()
    };
    post(&mut town, &shop, (0..50).map(note).collect());
    town.sync(&shop);
    assert_eq!(inbox(&mut town, &shop), []);
    assert_eq!((parked(&shop), shop.balance()), (0, settled(0)), "junk stays");
}
