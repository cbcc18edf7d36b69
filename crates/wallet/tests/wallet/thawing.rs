//! A wallet has coins that a stalled cell has paid, and that lie elsewhere.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_money::{Address, Amount};
use thistle_protocol::{Message, Reply, Request};
use thistle_wallet::{Balance, Payment, SendError};
use thistle_world::{Filter, Id, Verdict};

use crate::completeness::inboxes;
use crate::town::{Holder, Town, plain, recipient, request, settled};

struct Scene {
    town: Town,
    payer: Holder,
    /// It has a genesis coin of 900, and three of 100 from one payment.
    shop: Holder,
    /// Where that payment's input lies.
    parent: Address,
}

/// Keys fall at random, and the scene is one in which a stall of the parent takes nothing else of the two wallets.
fn scene() -> Scene {
    let scene = |world_seed| {
        let mut town = Town::new(world_seed, 60, &[(1, 1000), (2, 900)]);
        let (payer, shop) = (town.create(1), town.create(2));
        let parent = payer.wallet.coins().unwrap()[0].key.address();
        let recipients = vec![recipient(shop.wallet.address(), 100, ""); 3];
        town.send(&payer, Payment { id: None, recipients }).unwrap();
        town.sync(&shop);
        let group = town.world.group(parent);
        let coins = shop.wallet.coins().unwrap().into_iter().map(|it| it.key.address());
        let mut used = coins.chain(inboxes(&town, 2, 0)).chain(town.homes(2));
        let is_apart = used.all(|at| town.world.group(at).iter().all(|it| !group.contains(it)));
        is_apart.then_some(Scene { town, payer, shop, parent })
    };
    (1..100).find_map(scene).unwrap()
}

/// Its members show no mark to those whom `is_deaf` names. Those of release 0.6.0 show none to anybody.
pub fn hush(town: &mut Town, cell: Address, is_deaf: impl Fn(Id) -> bool + 'static) -> Filter {
    let members = town.world.group(cell);
    let mut checks = std::collections::BTreeSet::new();
    town.world.filter(move |it| match &it.message {
        Message::Request { id, body: Request::Check(at), .. } if at.0.0[..8] == cell.0.0[..8] => {
            checks.insert(*id);
            Verdict::Pass
        }
        Message::Reply { id, body: Reply::State(_), .. }
            if checks.contains(id) && members.contains(&it.from) && is_deaf(it.to) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    })
}

fn partly_frozen() -> Balance {
    Balance { frozen: Amount(300), ..settled(900) }
}

#[test]
fn a_payment_frees_and_spends_them_beside_two_liars() {
    for tactic in [Tactic::Deny, Tactic::ForgeBurn, Tactic::Refuse, Tactic::Silent] {
        let Scene { mut town, payer, shop, parent } = scene();
        let survivors = town.world.group(parent)[3..].to_vec();
        town.make_stall(parent);
        for liar in &survivors[..2] {
            town.world.corrupt(*liar, Plot::new(1, Vec::new()).only(tactic));
        }
        let shop = town.run_again(&shop);
        town.send(&shop, plain(&payer, 1150)).unwrap();
        town.sync(&shop);
        assert_eq!(shop.balance(), settled(50), "{tactic:?}");
        assert_eq!(town.restore(2).balance(), settled(50), "{tactic:?}");
    }
}

#[test]
fn a_sync_just_after_the_listing_waits_for_the_lost_members_to_be_replaced() {
    let Scene { mut town, shop, parent, .. } = scene();
    let group = town.world.group(parent);
    group[..3].iter().for_each(|node| town.world.crash(*node));
    town.world.run_for(Duration::from_secs(41));
    assert!(town.world.honest_nodes().all(|(_, node)| node.stalls().contains(&parent)));
    assert_eq!(town.world.group(parent), group);
    let shop = town.run_again(&shop);
    assert_eq!(town.sync(&shop).balance, settled(1200));
}

#[test]
fn a_sync_over_a_slow_link_frees_them_too() {
    let Scene { mut town, shop, parent, .. } = scene();
    town.make_stall(parent);
    let shop = town.run_again(&shop);
    let id = shop.id;
    town.world.filter(move |it| match it.from == id {
        true => Verdict::Delay(Duration::from_millis(1200)),
        false => Verdict::Pass,
    });
    assert_eq!(town.sync(&shop).balance, settled(1200));
}

#[test]
fn two_online_copies_free_them_unasked_and_the_history_shows_nothing() {
    let Scene { mut town, shop, parent, .. } = scene();
    let (copy, history) = (town.restore(2), shop.history());
    [&shop, &copy].into_iter().for_each(|it| town.go_online(it));
    town.make_stall(parent);
    assert!([&shop, &copy].iter().any(|it| it.balance().spendable == Amount(1200)));
    for holder in [&shop, &copy] {
        town.sync(holder);
        assert_eq!(holder.balance(), settled(1200));
    }
    assert_eq!(shop.history(), history);
}

#[test]
fn nothing_is_signed_while_the_cell_repeats_no_settle() {
    let Scene { mut town, shop, parent, .. } = scene();
    let coins = shop.wallet.coins().unwrap();
    town.make_stall(parent);
    let (silence, writes) = (hush(&mut town, parent, |_| true), Rc::new(Cell::new(0)));
    let counter = Rc::clone(&writes);
    town.world.filter(move |it| {
        counter
            .update(|count| count + u32::from(matches!(request(it), Some(Request::Write { .. }))));
        Verdict::Pass
    });
    assert_eq!(town.sync(&shop).balance, partly_frozen());
    town.go_online(&shop);
    town.world.run_for(Duration::from_secs(60));
    assert_eq!((shop.wallet.coins().unwrap(), writes.get()), (coins, 0));

    town.world.lift(silence);
    town.wait_for(&shop, 1200);
}

#[test]
fn members_that_answer_only_the_wallet_tie_up_no_order_and_no_other_coin() {
    let Scene { mut town, payer, shop, parent } = scene();
    town.make_stall(parent);
    let nodes = town.world.nodes();
    let silence = hush(&mut town, parent, move |to| nodes.contains(&to));
    let [needed, available, frozen] = [1150, 900, 300].map(Amount);
    assert_eq!(
        town.send(&shop, plain(&payer, 1150)),
        Err(SendError::Frozen { needed, available, frozen })
    );
    let shop = town.run_again(&shop);
    let report = town.try_sync(&shop).unwrap();
    assert_eq!((report.balance, report.unfinished), (partly_frozen(), 3));
    town.send(&shop, plain(&payer, 900)).unwrap();

    town.world.lift(silence);
    let restored = town.restore(2);
    assert_eq!(restored.balance(), settled(300));
}
