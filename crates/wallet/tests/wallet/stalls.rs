//! Groups that do not answer.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Address;
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Refusal, Reply, Request};
use thistle_wallet::{Balance, Payment, Waiting, WalletError};
use thistle_world::{Filter, Purse, Verdict};

use crate::freshness::shower;
use crate::town::{Town, named, plain, recipient, request, settled};
use crate::troubling_notes::unheard_of;

/// Nothing that clients ask about `address` arrives, nor about an inbox that begins like it.
fn stall(town: &mut Town, address: Address) -> Filter {
    town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Locate(_)) | None => Verdict::Pass,
        Some(request) if request.address().0.0[..16] == address.0.0[..16] => Verdict::Drop,
        Some(_) => Verdict::Pass,
    })
}

#[test]
fn a_stuck_coin_blocks_no_other() {
    let mut town = Town::new(1, 7, &[(1, 900), (1, 100)]);
    let (alice, shop) = (town.create(1), town.create(2));
    let stuck = town.world.genesis().output(0).unwrap().0.key;
    let filter = stall(&mut town, stuck.address());
    let large = town.start(&alice, plain(&shop, 500));
    let start = town.world.now();
    town.send(&alice, plain(&shop, 40)).unwrap();
    assert!(town.world.now() - start < Duration::from_secs(3));
    let restored = town.seed_only(1);
    assert_eq!(town.try_sync(&restored).unwrap().unfinished, 1, "the silent coin may be spent");
    assert_eq!(restored.balance(), Balance { complete: false, ..settled(960) });
    town.send(&restored, plain(&shop, 10)).unwrap();
    town.world.lift(filter);
    town.world.finish(large).unwrap();
    town.drain(&restored, 450);
}

#[test]
fn a_stuck_inbox_blocks_no_other_recipient_and_its_note_outlives_the_payers_disk() {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, near, far) = (town.create(1), town.create(2), town.create(3));
    let filter = stall(&mut town, Address::of(&far.wallet.address().inbox_key()));
    let recipients = [&near, &far].map(|to| recipient(to.wallet.address(), 100, "")).to_vec();
    let sending = town.start(&payer, Payment { id: None, recipients });
    town.world.run_for(Duration::from_secs(2));
    assert!(!sending.is_finished(), "it succeeded with a recipient untold");
    assert_eq!(payer.wallet.unnamed_orders().unwrap()[0].waiting, Waiting::Telling);
    town.crash(&payer);
    town.drain(&near, 100);
    assert_eq!(town.try_sync(&far), Err(WalletError::Unavailable));
    town.world.lift(filter);
    let restored = town.restore(1);
    assert_eq!(restored.balance(), settled(800));
    town.drain(&far, 100);
}

#[test]
fn payments_made_during_an_outage_are_final_soon_after_it() {
    let mut town = Town::new(1, 9, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    town.go_online(&payer);
    town.go_online(&shop);
    for number in 0..8 {
        town.start(&payer, named(&number.to_string(), &shop, 10));
        town.world.run_for(Duration::from_millis(60));
    }
    let nodes = town.world.nodes();
    nodes.iter().for_each(|node| town.world.crash(*node));
    town.start(&payer, plain(&shop, 20));
    town.world.run_for(Duration::from_secs(40));
    nodes.iter().for_each(|node| town.world.restart(*node));
    let start = town.world.now();
    town.wait_for(&shop, 100);
    assert!(town.world.now() - start < Duration::from_secs(45), "{:?}", town.world.now() - start);
    town.drain(&payer, 900);
}

#[test]
fn a_payers_write_does_not_queue_behind_reads_that_wait_for_their_settles() {
    let mut town = Town::new(1, 7, &[(1, 900)]);
    let (alice, shop) = (town.create(1), town.create(2));
    for number in 0..200 {
        let (client, address) = (town.world.client(alice.id), unheard_of(number).address());
        town.world.spawn(alice.id, async move { client.await_settle(address).await });
    }
    let start = town.world.now();
    town.send(&alice, plain(&shop, 40)).unwrap();
    assert!(town.world.now() - start < Duration::from_secs(1));
}

#[test]
fn under_overload_a_note_waits_for_its_intent_and_watches_are_renewed_rarely() {
    let mut town = Town::new(1, 7, &[(1, 900)]);
    let (alice, shop) = (town.create(1), town.create(2));
    town.go_online(&alice);
    let (held, others) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(0)));
    let (accepts, counter) = (Rc::clone(&held), Rc::clone(&others));
    let filter = town.world.filter(move |envelope| match &envelope.message {
        Message::Request { id, body, .. }
            if matches!(body.inner(), Request::Accept { .. } | Request::Prepare { .. }) =>
        {
            accepts.borrow_mut().push((envelope.to, *id));
            Verdict::Drop
        }
        Message::Request { body: Request::Post { .. } | Request::List { .. }, .. } => {
            counter.update(|count| count + 1);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    let refuse_for = |town: &mut Town, tenths| {
        for _ in 0..tenths {
            town.world.run_for(Duration::from_millis(100));
            for (node, id) in held.take() {
                let (group, body) = (GroupId::NONE, Reply::Refused(Refusal::Busy));
                town.world.send(node, alice.id, Message::Reply { id, group, body });
            }
        }
    };
    // The wallet learns of the overload from a slot of no consequence.
    let client = town.world.client(alice.id);
    town.world.spawn(alice.id, async move { client.prepare(&Purse::secret(0), 0).await });
    refuse_for(&mut town, 5);
    others.set(0);
    let payment = town.start(&alice, plain(&shop, 40));
    refuse_for(&mut town, 80);
    assert_eq!(others.get(), 0);
    town.world.lift(filter);
    town.world.finish(payment).unwrap();
    town.drain(&shop, 40);
}

#[test]
fn a_sync_that_logs_slowly_does_not_give_up() {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    shower(&mut town, &payer, &shop, 8000, 1);
    let id = shop.id;
    town.world.filter(move |it| match request(it) {
        Some(Request::Accept { .. }) if it.from == id => Verdict::Delay(Duration::from_secs(2)),
        _ => Verdict::Pass,
    });
    assert_eq!(town.try_sync(&shop).map(|it| it.received), Ok(8000));
}
