//! What has become of an id is for the log to say, and so is the same at every copy.

use std::mem::discriminant;

use thistle_crypto::hash;
use thistle_protocol::Request;
use thistle_wallet::payout::{Aim, Objection, PayoutError};
use thistle_wallet::{OrderState, Outcome, SendError};
use thistle_world::Verdict;

use crate::freshness::drop_requests;
use crate::orders::{SECOND, is_paid, scene, scene_of};
use crate::payouts::{book, cancel, heard, rows, run};
use crate::restoring::watch_only;
use crate::town::{Holder, named, request, seeds};

/// All but a refusal's reason, which only the copy that gave it has.
fn view(copy: &Holder, id: &str) -> impl PartialEq + std::fmt::Debug + use<> {
    let state = copy.wallet.order(id).unwrap();
    let is_closed = state == OrderState::Refused(SendError::IdClosed);
    (discriminant(&state), is_closed, copy.wallet.last_refusal(id), copy.wallet.receipt(id))
}

#[test]
fn synced_copies_agree_on_every_id_and_any_of_them_can_ask_again() {
    for seed in seeds("FATE_SEEDS", 0..12) {
        let (mut town, [first, second, shop, _]) = scene_of(seed);
        let mut copies = [first, second, town.restore(1)];
        let ids = ["a", "b", "c", "d", "e", "f"];
        for step in 0..16_u8 {
            let [copy, id, act, ..] = hash("fates", &(seed, step)).0.map(usize::from);
            let (copy, id) = (&mut copies[copy % 3], ids[id % ids.len()]);
            match act % 8 {
                0..3 => _ = town.send(copy, named(id, &shop, 5000)),
                3 => _ = town.send(copy, named(id, &shop, 1)),
                4 => _ = is_paid(&mut town, copy, id),
                5 => _ = town.ask(copy, async move |it| it.cancel_by_name(id).await).unwrap(),
                6 => *copy = town.run_again(copy),
                _ => *copy = town.seed_only(1),
            }
        }
        for (turn, id) in ids.into_iter().enumerate() {
            town.world.run_for(SECOND);
            copies.iter().for_each(|copy| _ = town.sync(copy));
            for copy in &copies {
                assert_eq!(view(copy, id), view(&copies[0], id), "seed {seed}: copies disagree");
            }
            let answer = town.send(&copies[turn % 3], named(id, &shop, 1));
            assert!(matches!(answer, Ok(_) | Err(SendError::IdClosed)), "seed {seed}: {answer:?}");
        }
    }
}

#[test]
fn a_look_does_not_pass_over_a_cancel_that_a_bid_has_left_open() {
    let (mut town, [first, second, ..]) = scene();
    let (bidder, watcher) = (town.restore(1), watch_only(&mut town, 1));
    let bidder = town.run_again(&bidder);
    town.ask(&first, async |it| it.cancel_by_name("rent").await).unwrap();
    town.crash(&first);
    drop_requests(&mut town, &bidder, |it| matches!(it, Request::Accept { .. }));
    let wallet = bidder.wallet.clone();
    town.world.spawn(bidder.id, async move { wallet.prepare_id("other").await });
    town.world.run_for(5 * SECOND);
    town.crash(&bidder);
    let [watched, seen] = [&watcher, &second]
        .map(|copy| town.ask(copy, async |it| it.outcome("rent", thistle_world::PATIENCE).await));
    assert!(!matches!(watched, Ok(Outcome::NotYet { .. })), "the cancel is passed over");
    assert_eq!(seen, Ok(Outcome::Never(SendError::IdClosed)));
}

#[test]
fn a_payout_that_had_not_heard_of_a_refusal_does_not_outdate_the_copy_that_had() {
    let (mut town, [first, second, shop, _]) = scene();
    let file = rows([(shop.wallet.address(), 10, String::new())]);
    book(&mut town, &first, &file, "a", Aim::Pay).unwrap();
    cancel(&mut town, &first, "a");
    let failures = [second, first].map(|copy| {
        let copy = town.run_again(&copy);
        let paying = run(copy.wallet.clone(), file.clone(), "a".into(), heard(&copy));
        town.world.block_on(copy.id, paying).map(|it| it.1)
    });
    let is_outdated = matches!(failures[0], Err(PayoutError::Refused(Objection::Cancelled(_))));
    assert!(is_outdated && failures[1] == Ok(None), "they refuse each other: {failures:?}");
}

/// Its intent has yet to say whether that amount stood for all.
#[test]
fn a_payment_that_is_only_proposed_may_have_paid_and_has_no_amount_yet() {
    let mut open_looks = 0;
    for mut accepts in 1..14 {
        let (mut town, [payer, other, shop, _]) = scene();
        // With the turn, its next head is the intent's.
        town.attach(&payer, "turn", 1);
        town.world.run_for(SECOND);
        let id = payer.id;
        town.world.filter(move |envelope| {
            let is_accept = matches!(request(envelope), Some(Request::Accept { .. }));
            accepts -= i32::from(envelope.from == id && is_accept);
            if envelope.from == id && accepts < 0 { Verdict::Drop } else { Verdict::Pass }
        });
        let _paying = town.start(&payer, named("rent", &shop, 30));
        town.world.run_for(2 * SECOND);
        let look = town.ask(&other, async |it| it.look_at_id("rent").await).unwrap();
        assert_eq!(look.paid().is_some(), other.wallet.is_id_taken("rent").unwrap());
        open_looks += usize::from(look.may_have_paid() && look.paid().is_none());
    }
    assert!(open_looks > 0, "no look has met the intent undecided");
}
