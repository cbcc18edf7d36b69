//! What the members of a stalled cell still say: that a settle is marked, and nothing else.

use std::time::Duration;

use thistle_client::Error;
use thistle_liar::{Plot, Tactic};
use thistle_money::{Address, Spend};
use thistle_overlay::GroupId;
use thistle_protocol::{Message, Refusal, Reply, Request, position_of};
use thistle_world::{Id, Plan, Purse, Verdict, World};

use crate::{SOON, Scene, lock, record};

const EVICTED_AND_LISTED: Duration = Duration::from_secs(90);

/// A payment, the coin that it pays, and its own group, which shares no member with the coin's.
struct Payment {
    spend: Spend,
    coin: Purse,
    group: Vec<Id>,
}

fn scene(seed: u64) -> (Scene, Payment) {
    let scene = Scene::of(Plan { seed, nodes: 48, outputs: Purse::outputs(1), ..Plan::default() });
    let (world, purse) = (&scene.world, scene.world.purse(0));
    let group = world.group(purse.key().address());
    let is_far =
        |coin: &Purse| world.group(coin.key().address()).iter().all(|it| !group.contains(it));
    let (spend, coin) = (100..).map(|name| purse.pay(name)).find(|it| is_far(&it.1)).unwrap();
    (scene, Payment { spend, coin, group })
}

fn stall(scene: &mut Scene, payment: &Payment) {
    payment.group[..3].iter().for_each(|node| scene.world.crash(*node));
    scene.world.run_for(EVICTED_AND_LISTED);
    assert!(is_shut(&scene.world, payment.spend.address()));
}

fn is_shut(world: &World, address: Address) -> bool {
    let is_sealed = |id| world.node(id).and_then(|it| it.sealed_group(position_of(&address)));
    world.group(address).into_iter().all(|id| is_sealed(id).is_none())
}

fn is_repeated(scene: &mut Scene, spend: &Spend) -> bool {
    let (client, lock) = (scene.world.client(scene.client), lock(spend));
    scene.world.block_on(scene.client, async move { client.count_repeaters(lock).await }) >= 5
}

#[test]
fn a_coin_that_a_stalled_cell_has_paid_is_spent_beside_two_liars() {
    for (seed, tactic) in (0..).zip(Tactic::ALL) {
        let (mut scene, payment) = scene(seed);
        scene.write(&payment.spend).unwrap();
        stall(&mut scene, &payment);
        for liar in &payment.group[3..5] {
            scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(tactic));
        }
        assert!(is_repeated(&mut scene, &payment.spend), "{tactic:?}");
        assert_eq!(scene.write(&payment.coin.pay(1).0), Ok(()), "{tactic:?}");
    }
}

/// Only two honest survivors have the mark, and it takes a standby's copy to make a third. Silent liars keep the
/// lost members from being evicted, which leaves four to answer.
#[test]
fn so_is_one_whose_payment_they_lied_about_unless_they_hold_up_the_evictions() {
    for (seed, tactic) in [(1, Tactic::Deny), (2, Tactic::ForgeSaved), (7, Tactic::Silent)] {
        let (mut scene, payment) = scene(seed);
        for liar in &payment.group[3..5] {
            scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(tactic));
        }
        scene.write(&payment.spend).unwrap();
        scene.world.run_for(2 * SOON);
        payment.group[..3].iter().for_each(|node| scene.world.crash(*node));
        scene.world.run_for(EVICTED_AND_LISTED);
        let is_held_up = scene.world.group(payment.spend.address()) == payment.group;
        assert_eq!(is_held_up, tactic == Tactic::Silent);
        assert_eq!(scene.write(&payment.coin.pay(1).0).is_err(), is_held_up, "{tactic:?}");
    }
}

#[test]
fn a_stalled_cell_shows_a_client_no_payment_final_and_signs_nothing() {
    let (mut scene, payment) = scene(1);
    scene.write(&payment.spend).unwrap();
    stall(&mut scene, &payment);
    let (id, lock) = (scene.world.add_client(), lock(&payment.spend));
    let members = scene.world.group(lock.address());
    scene.world.filter(move |envelope| {
        if let Message::Reply { group, body, .. } = &envelope.message
            && envelope.to == id
        {
            assert_eq!(*group, GroupId::NONE, "{body:?} counts towards a quorum");
        }
        Verdict::Pass
    });
    scene.client = id;
    for member in members {
        assert!(matches!(scene.ask(member, Request::Check(lock.address())), Reply::State(_)));
        for request in [
            Request::Check(payment.spend.address()),
            Request::Read(lock.address()),
            Request::AwaitSettle(lock.address()),
            Request::Settle { lock, vouches: None },
        ] {
            assert_eq!(scene.ask(member, request), Reply::Refused(Refusal::NotSealed));
        }
    }
}

/// Its members have marked the spend, and two liars say that they have marked the settle.
#[test]
fn a_stalled_cell_neither_passes_nor_refuses_the_child_of_a_settle_that_it_has_not_marked() {
    let (mut scene, payment) = scene(1);
    scene.vouches(&payment.spend);
    stall(&mut scene, &payment);
    for liar in &payment.group[3..5] {
        scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(Tactic::ForgeSaved));
        scene.offer(*liar, &payment.spend);
    }
    let child = payment.coin.pay(1).0;
    assert_eq!(scene.write(&child), Err(Error::Unknown));
    assert!(!is_repeated(&mut scene, &payment.spend));
    let members = scene.world.group(child.address());
    assert!(members.iter().all(|it| record(&scene.world, *it, child.address()).is_none()));
}

#[test]
fn a_cell_that_is_only_changing_hands_repeats_nothing() {
    let (mut scene, payment) = scene(1);
    scene.write(&payment.spend).unwrap();
    let member = payment.group[0];
    scene.world.filter(move |envelope| match envelope.message {
        Message::Handover(_) if envelope.to == member => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.world.restart(member);
    scene.world.run_for(SOON);
    let check = Request::Check(lock(&payment.spend).address());
    assert_eq!(scene.ask(member, check), Reply::Refused(Refusal::NotSealed));
}

#[test]
fn a_settle_is_repeated_after_every_member_that_saved_it_has_gone_and_is_saved_when_they_return() {
    let (mut scene, payment) = scene(1);
    scene.write(&payment.spend).unwrap();
    stall(&mut scene, &payment);
    let (address, mut gone) = (payment.spend.address(), payment.group[..3].to_vec());
    for survivor in &payment.group[3..] {
        scene.world.crash(*survivor);
        gone.push(*survivor);
        let is_out = |world: &World| !world.group(address).contains(survivor);
        assert!(scene.world.run_until(30 * SOON, is_out));
        scene.world.run_for(3 * SOON);
    }
    assert!(is_shut(&scene.world, address));
    assert_eq!(scene.write(&payment.coin.pay(1).0), Ok(()));

    gone.iter().for_each(|node| scene.world.restart(*node));
    scene.world.settle();
    scene.world.run_for(6 * SOON);
    let (client, lock) = (scene.world.client(scene.client), lock(&payment.spend));
    let is_settled = async move { client.is_settled(lock).await };
    assert_eq!(scene.world.block_on(scene.client, is_settled), Ok(true));
}

/// Three members are cut off, and miss a settle. The cheat spends its output in the stall, and burns the key.
/// Two others lie once the three are back. Gives whether the settle then reads as saved.
fn pass_an_unsaved_settle(seed: u64, tactic: Tactic) -> Result<bool, Error> {
    let (mut scene, payment) = scene(seed);
    let (lock, vouches) = (lock(&payment.spend), scene.vouches(&payment.spend));
    let (cut_off, rest) = payment.group.split_at(3);
    cut_off.iter().for_each(|node| scene.isolate(*node));
    assert!(rest[..3].iter().all(|member| scene.hand(*member, lock, &vouches)));
    scene.world.run_for(EVICTED_AND_LISTED);
    assert!(is_shut(&scene.world, lock.address()));
    assert_eq!(scene.write(&payment.coin.pay(1).0), Ok(()));

    let rival = scene.world.purse(0).pay(2).0;
    for member in payment.group.clone() {
        scene.send_write(member, &rival);
    }
    for liar in &rest[..2] {
        scene.world.corrupt(*liar, Plot::new(1, Vec::new()).only(tactic));
    }
    scene.world.heal();
    scene.world.run_for(12 * SOON);
    let client = scene.world.client(scene.client);
    scene.world.block_on(scene.client, async move { client.is_settled(lock).await })
}

#[test]
fn an_unsaved_settle_that_has_passed_a_child_is_saved_when_its_cell_reopens() {
    for (seed, tactic) in (0..).zip([Tactic::Deny, Tactic::Silent]) {
        assert_eq!(pass_an_unsaved_settle(seed, tactic), Ok(true), "{tactic:?}");
    }
}

#[test]
#[should_panic(expected = "it passes")] // Known bug: stalled-cell-repeats-an-unsaved-settle
fn no_child_passes_on_a_settle_that_only_three_members_have_marked() {
    let (mut scene, payment) = scene(0);
    let (lock, vouches) = (lock(&payment.spend), scene.vouches(&payment.spend));
    let (cut_off, rest) = payment.group.split_at(3);
    cut_off.iter().for_each(|node| scene.isolate(*node));
    assert!(rest[..3].iter().all(|member| scene.hand(*member, lock, &vouches)));
    scene.world.run_for(EVICTED_AND_LISTED);
    assert!(scene.write(&payment.coin.pay(1).0).is_err(), "it passes");
}
