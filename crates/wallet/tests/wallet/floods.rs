//! Free notes, in either inbox, make a wallet write little junk, and leave it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use thistle_client::{Inbox, spare_inbox};
use thistle_crypto::{SecretKey, hash};
use thistle_money::{Amount, Delivery, Effect, Input, OneTimeKey, Source, Transaction};
use thistle_protocol::Request;
use thistle_world::Verdict;

use crate::completeness::look;
use crate::hostile::{loosen, post, write};
use crate::junk::{parked, visit};
use crate::town::{Holder, Town, plain, request, settled};

const NOTES: u32 = 600;

/// The keys whose spends the holder writes from now on.
fn written_by(town: &mut Town, holder: &Holder) -> Rc<RefCell<BTreeSet<OneTimeKey>>> {
    let (keys, id) = (Rc::<RefCell<BTreeSet<_>>>::default(), holder.id);
    let noted = Rc::clone(&keys);
    town.world.filter(move |envelope| {
        if let Some(Request::Write { spend, .. }) =
            request(envelope).filter(|_| envelope.from == id)
        {
            noted.borrow_mut().insert(spend.key());
        }
        Verdict::Pass
    });
    keys
}

#[test]
fn a_sync_writes_few_settles_for_empty_promises() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let loose = loosen(&mut town, &payer, 100);
    let notes = (0..NOTES).map(|variant| loose.promise(&town, &shop, variant).1).collect();
    post(&mut town, &shop, notes);
    (0..10).for_each(|_| drop(town.send(&payer, plain(&shop, 1))));
    let (written, start) = (written_by(&mut town, &shop), town.world.now());
    assert_eq!(town.sync(&shop).received, 10);
    assert!(written.borrow().len() < 100, "{} settles were written", written.borrow().len());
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
    let written = written_by(&mut town, &shop);
    let balance = look(&mut town, &shop);
    assert!(written.borrow().len() < 100, "{} settles were written", written.borrow().len());
    assert_eq!(balance, settled(50));
    let start = town.world.now();
    town.send(&shop, plain(&payer, 5)).unwrap();
    assert!(town.world.now() - start < Duration::from_secs(3));
}

#[test]
fn notes_of_a_transaction_that_is_half_saved_leave_the_store_too() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, mut shop) = (town.create(1), town.create(2));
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
    for day in [0, 1, 2] {
        shop = visit(&mut town, &shop, day);
    }
    assert_eq!(parked(&shop), 50);
    let shop = visit(&mut town, &shop, 31);
    assert_eq!((parked(&shop), shop.wallet.balance()), (0, settled(0)), "junk stays");
}
