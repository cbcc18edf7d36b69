//! What becomes of a note, and of `complete`, by how its settles turn out.

use thistle_liar::{Plot, Tactic};
use thistle_money::{Note, Spend};
use thistle_protocol::Request;
use thistle_world::Verdict;

use crate::completeness::look;
use crate::freshness::drop_requests;
use crate::hostile::{loosen, pay, post};
use crate::junk::{parked, visit};
use crate::orders::SECOND;
use crate::restoring::inbox;
use crate::town::{Holder, Town, request, settled};
use crate::troubling_notes::{contest, decide};

/// A shop, and a promise of 100 to it that is neither written nor posted.
fn scene() -> (Town, Holder, Spend, Note) {
    let mut town = Town::new(1, 7, &[(1, 1000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    let (spend, note) = loosen(&mut town, &payer, 100).promise(&town, &shop, 0);
    (town, shop, spend, note)
}

#[test]
fn a_valid_note_is_cleared_only_once_the_log_has_its_payment() {
    let (mut town, shop, spend, note) = scene();
    assert!(pay(&mut town, spend));
    post(&mut town, &shop, vec![note.clone()]);
    let no_log = drop_requests(&mut town, &shop, |it| matches!(it, Request::Accept { .. }));
    town.try_sync(&shop).unwrap_err();
    assert_eq!((shop.received(), inbox(&mut town, &shop)), (vec!["cheat".into()], vec![note]));
    town.world.lift(no_log);
    town.sync(&shop);
    assert_eq!((shop.balance(), inbox(&mut town, &shop)), (settled(100), vec![]));
}

#[test]
fn a_note_ahead_of_its_spend_is_junk_and_leaves_no_trace_that_would_keep_out_a_later_one() {
    let (mut town, shop, spend, note) = scene();
    post(&mut town, &shop, vec![note.clone()]);
    town.sync(&shop);
    let restored = town.restore(2);
    assert_eq!((parked(&shop), parked(&restored), inbox(&mut town, &shop)), (0, 0, vec![]));
    assert!(pay(&mut town, spend));
    let again = shop.wallet.view_keys().receiver(0).reseal(&note, [1; 8]).unwrap();
    post(&mut town, &shop, vec![again]);
    town.drain(&shop, 100);
}

#[test]
fn a_contested_note_holds_up_a_balance_for_30_s_and_then_for_one_answer() {
    let (mut town, shop, spend, note) = scene();
    contest(&mut town, spend);
    town.go_online(&shop);
    let start = town.world.now();
    post(&mut town, &shop, vec![note]);
    town.world.run_for(20 * SECOND);
    assert!(!look(&mut town, &shop).complete, "a mark may still be spreading");
    town.world.run_for(start + 31 * SECOND - town.world.now());
    assert_eq!(look(&mut town, &shop), settled(0));
    drop_requests(&mut town, &shop, |it| matches!(it, Request::Settle { .. }));
    assert!(!look(&mut town, &shop).complete, "an old answer stands in");
}

#[test]
fn the_log_keeps_a_contested_note_until_it_is_paid() {
    for is_restored in [false, true] {
        let (mut town, mut shop, spend, note) = scene();
        let contest = contest(&mut town, spend.clone());
        post(&mut town, &shop, vec![note]);
        for day in [0, 1, 400] {
            shop = visit(&mut town, &shop, day);
        }
        assert_eq!((look(&mut town, &shop), inbox(&mut town, &shop)), (settled(0), vec![]));
        decide(&mut town, contest, spend);
        assert!(!look(&mut town, &shop).complete, "a paid note waits");
        let shop = if is_restored { town.restore(2) } else { shop };
        town.drain(&shop, 100);
    }
}

/// Two members deny everything, and so many others take 8 s to answer for a settle.
fn lie_and_lag(town: &mut Town, slow: usize) {
    let nodes = town.world.nodes();
    for liar in &nodes[..2] {
        town.world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::Deny));
    }
    town.world.filter(move |it| match request(it) {
        Some(Request::Settle { .. }) if nodes[7 - slow..].contains(&it.to) => {
            Verdict::Delay(8 * SECOND)
        }
        _ => Verdict::Pass,
    });
}

#[test]
fn two_liars_and_two_slow_members_do_not_make_a_true_note_junk_or_a_balance_short() {
    for is_in_log in [false, true] {
        let (mut town, shop, spend, note) = scene();
        assert!(pay(&mut town, spend));
        let copy = town.restore(2);
        if is_in_log {
            shop.wallet.import(&note).unwrap();
            town.ask(&shop, async |it| it.archive().await).unwrap();
        } else {
            post(&mut town, &shop, vec![note]);
        }
        lie_and_lag(&mut town, 2);
        assert!(!look(&mut town, &copy).complete);
        town.sync(&copy);
        assert_eq!(copy.balance(), settled(100));
    }
}

/// The payer's view key can post a note while the payer's spend is undecided.
#[test]
fn an_early_note_that_was_contested_does_not_use_up_the_wait_of_the_true_one() {
    let (mut town, shop, spend, note) = scene();
    let contest = contest(&mut town, spend.clone());
    let early = shop.wallet.view_keys().receiver(0).reseal(&note, [1; 8]).unwrap();
    post(&mut town, &shop, vec![early]);
    assert_eq!(town.sync(&shop).waiting_notes, 1);
    contest.into_iter().for_each(|filter| town.world.lift(filter));
    assert!(pay(&mut town, spend));
    post(&mut town, &shop, vec![note]);
    lie_and_lag(&mut town, 1);
    town.sync(&shop);
    assert_eq!(shop.balance(), settled(100));
}
